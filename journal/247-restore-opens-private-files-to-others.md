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

**What is left.** A top folder that exists keeps its own mode, as do existing folders above a single path.
