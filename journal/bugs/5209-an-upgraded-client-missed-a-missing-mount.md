# 5209. An upgraded client missed a missing mount

**Found by** a test of the upgrade from 9d180e52 on real processes, with keys such as `web/270104_0317` and `mail/Mon`.

**How it showed.** The new client's first backup exited 0 without its mount, and so did each later one.

**The cause.** An old version is in no trail of a path, and had hints only under stems that lack one number.

**The fix.** The upgrade and the gateways note such versions under their token and under their folder. A backup that has found no other
predecessor reads both trails, and takes what names its machine and path. A listing of the key's kin would have cost each first backup of a
fleet all of the fleet's keys.

**Test.** `an_old_clients_backup_is_found_under_a_key_that_is_unlike_the_next` in `grid/numbered_keys.rs`.
