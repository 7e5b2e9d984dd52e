# 2257. Commits counted disks whose files were deleted

**Found by** an independent test of the known issues. 30 s after one container had been deleted on four disks, a backup that needed it exited 0. The
limit had been thought to be 5 s, but that held only if the identity went too.

**Cause.** A disk lists its files from memory, and its checks read only a control file.

**Fix.** Each attestation, also one by a sync, and each routine check looks at the times of the chains' folders, and lists those that have changed. If a
container, a log or a run is gone, the disk stops and is mounted again. A new mount voids all evidence of the old one and shows what is left, so this needs
no new state.

| Other option | Why not |
|---|---|
| inotify | A user has 128 instances by default, so it would need a fallback |
| List the folder for each survey | Surveys are up to 30 s apart |

**Tests.** `r10_no_commit_counts_on_containers_that_were_deleted_under_their_nodes`, `containers_that_were_deleted_under_idle_nodes_are_rebuilt`.

**Cost.** A `stat` of each chain's folder for each attestation, and a listing of one after a file was made in it. Neither needs the device while the kernel
has the folder. Not timed. A deleted file that the node had open is no longer read for repair.
