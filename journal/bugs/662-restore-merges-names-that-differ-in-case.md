# A restore merged names that differ in case

*2027-01-05*

**How it showed.** `Makefile` and `makefile` were restored to a file system that ignores case. One replaced the other, and
`restore` exited 0.

**Cause.** A name that exists is replaced, and nothing asked whether the restore had itself just made it.

**Fix.** Each directory is listed at the end. A restored name that is not there is an error if another differs from it only
in case, or if the directory has fewer names than were restored. A name that only kept an earlier spelling is none.

**Test.** `odd_files::a_restore_fails_if_the_file_system_takes_two_names_for_one`.

**Cost.** One listing for each directory (not measured).

## Attacked

Names that differ only in their Unicode form were still merged in silence, in a directory that held other files before.

**Fix.** A name that is not listed is also an error if it leads to the inode of another restored name, and was no link to that.
That needs no knowledge of the file system's rules, only that it gives one file one inode number.

**Test.** `odd_files::a_restore_fails_if_the_file_system_takes_two_forms_of_a_letter_for_one`.

**Cost.** A `stat` of each name, only in a directory that does not list them all.
