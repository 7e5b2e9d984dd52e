# 690. A rebuild by root left a registry that the coordinator could not read

**How it showed.** Found by a tester, on real processes. With the registry in a folder, the guide's recipe exited 0, and the
coordinator then logged "Permission denied".

**Cause.** The new file was root's, and private.

**Fix.** `rebuild` refuses a folder that belongs to another user, or would be made in one, and says whom to run it as. The
guide says so too.

**Test.** `bad_input::root_rebuilds_no_registry_that_its_coordinator_could_not_read`.

**Cost.** None.

**Attacked.** A second tester found the same with a folder of root's that the coordinator writes by its group. Refusing all such
folders was wrong too, as a third showed: the coordinator may be root. The owner of the old files there now decides. If root's
folder is empty or gone, nothing tells whose it should be, and only the guide does.
A folder that a group may write tells nothing either. The test had an empty one of root's for a while, and lost that case with the
rule that refused it.
[901](901-rebuild-in-a-groups-folder.md) mends that case.
