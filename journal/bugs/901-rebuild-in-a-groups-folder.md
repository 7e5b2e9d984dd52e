# 901. A rebuild in a group's folder locked the coordinator out (partly open)

**How it showed.** Three testers, on real processes, rebuilt the registry in an empty folder that the coordinator writes by its
group, as root or as another member. The command exited 0, and the coordinator logged "Permission denied".

**Cause.** The new file was private. [690](690-rebuild-as-root-locks-the-coordinator-out.md) tried to tell from the folder who
the coordinator is, and to refuse all others. Each such rule refused somebody who was right.

**Fix.** There is no need to know. If the folder's group may write it, and others may not, the rebuilt file belongs to that group
and is open to it. The mode is set as the file is made, so root changes no file that a member could have put in its place.

**Test.** `failures::what_root_rebuilds_in_a_folder_that_a_group_may_write_is_open_to_that_group_alone`, which needs root.

**Cost.** Until the coordinator next writes the map, the group can read it, and with it the key that signs receipts. It could
already replace it.

**Attacked.** A tester, on real processes, found that a folder with an ACL passed too, since its mode shows the ACL's mask. A group
that could not write the folder could then read and overwrite the map. Folders with an ACL or the sticky bit are now left out, and
the test has both.

**Still open.** The folder may be missing or sticky, or writable by anybody or through an ACL. Or it is not set-group-ID, and its group is not
the first of a user other than root. The secrets of the map must not be opened to all, nor to the group of some folder further up. And to
refuse would stop a coordinator's own user, who looks just the same. The guide says whom to run the command as. An empty folder
that only root may write is no such case: no other user's coordinator could use it. The expected failure is
`tools/known-issues/operations/rebuild-in-a-folder-of-everybody.sh`.
