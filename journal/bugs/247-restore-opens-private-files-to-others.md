# A restore opened private files to others

*2027-01-05*

**How it showed.** A file inherited its folder's default ACL; one path of a private home went into a new folder of mode
755; and `get` over a file with an ACL gave the mask's rights to the group.

**Cause.** Inherited ACLs were never removed, the top was left out when a path was given, and `get` copied only the
mode.

**Fix.** A restore removes the ACLs that an entry lacks, and a new top gets the backup's mode. `get` copies the old
file's ACL. Where the group or the ACL cannot be set, both narrow the mode. An existing folder is narrowed before it is
filled.

**Test.** `odd_files::a_restore_lets_nobody_read_what_they_could_not`, and
`an_ordinary_user_gets_attributes_back_and_opens_nothing_to_their_own_group`.

**Cost.** One more system call for each file (not measured). An ordinary user's restore may have narrower modes than the
original.

**Folders that exist** kept their modes at first, whomever that let in. To give them the backup's would be wrong for
`/tmp` or `/home`. Now one that lets in more users than its original is made private if it is empty and not sticky, and
otherwise the restore is refused before it writes anything (`directory/privacy.rs`).

**Test.** `odd_files::a_restore_into_a_directory_that_exists_opens_no_private_tree`.

**Cost.** A private tree can no longer be restored straight into `/tmp`, only into a new folder there.

## Attacked

Only the right to enter was compared. So a folder of mode 711, whose files are protected by names that cannot be guessed,
was restored into one of 755, where all could list them. The right to list is now compared too.

**Test.** `odd_files::a_restore_into_a_directory_that_exists_shows_no_names_that_were_secret`.

The owner of the folder that is restored into is still let in: to restore into somebody's folder is to hand it to them.
