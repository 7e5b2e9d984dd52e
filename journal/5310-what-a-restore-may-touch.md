# 5310. What a restore may touch, and what a rollback refuses

**The problem.** Tests of rollbacks on real processes found six ways to harm what no backup had ([5304](bugs/5304-a-restore-took-a-stand-in-for-the-real-folder.md),
[5305](bugs/5305-a-rollback-destroyed-what-was-not-meant.md)). A restore guessed from the target alone whether a folder was real, and `--delete` judged only the version.

**The record.** The omissions now end with the mounts and subvolumes that were entered, and the top's path. Older readers ignore those bytes, so no level is needed. A restore
compares that record with the target before it changes anything, and `--dry-run` is the same code up to that point.

| A mount with files, where the version had none | Verdict |
|---|---|
| Write, as before | It replaced a live database by the old files that its disk covers. |
| Skip it, and exit 0 | The target is then not the version. |
| Skip it, and exit 1 | `--delete` deletes nothing after a failure, so the rollback is half done. |
| **Refuse, unless `--into-mounts`** | Chosen. It costs a flag for a folder that has moved to its own disk, and for resuming a restore onto new disks. |

A subvolume covers nothing, so one that is new since the backup is written to, and only spared from deletion. To refuse it would have refused every version of
1870718e on a tree with subvolumes.

| `--delete` in the wrong folder | Verdict |
|---|---|
| Refuse a target that holds the backup's path | Alone, it refuses every rollback of `/` from `/.snapshots/1`. |
| The same, only if that path still exists | It misses the very case in which the folder was lost. |
| Refuse a target with none of the version's names | Alone, it lets `/usr` be rolled back onto `/`, which shares `bin` and `lib`, and refuses a folder that ransomware has renamed. |
| Both, unless most names agree or the path is the backup's own | A test on real processes emptied `/srv` with the backup of a snapshot, whose path lay elsewhere, since both had `logs`. |
| **The same, but half of the version's names are too few if more are foreign** | Chosen. It is still a guess: two trees that look alike pass. |

Patterns with `--delete` are refused. To match them against the target would take a second walk with all the rules for sparing, and `*` would get round the guard.

**Cost.** A restore reads the omissions, which is at most one more leaf, and makes two more calls for each folder that exists. A mount that the backup did not enter no longer
gets the version's mode when it is empty, so a new disk at `/tmp` needs its `chmod`. Versions of 1870718e have no record: their empty mounts and subvolumes are left alone.

**Left open.** To delete first where room is short would destroy what may be the only copy of a file whose restore then fails. To open a user's closed folder would take a change
that `--dry-run` cannot make, so the two would differ. Both fail aloud, and are [known issues](../docs/known-issues.md).
