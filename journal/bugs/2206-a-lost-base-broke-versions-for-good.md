# 2206. A lost base broke versions whose data the grid had again

**Who found it.** Random runs of the simulator ([1380](../1380-deltas-from-sums-of-slivers.md)), and then an independent test on real processes.

**How it showed.** Seven leaves of a deleted first night were lost. Three later versions had deltas on them, and no backup brought those back, not
even one of their very own data.

**Cause.** Healing writes a block again. A base has bytes that were overwritten since, so nobody can.

| Option | Why, or why not |
|---|---|
| Give the version a new tree | A version's tree never changes: locks, seals and copies rest on that. The grid cannot compare sealed trees, so it would have to take a writer's word for the content of an old backup. |
| Give the version a second tree, which readers check against the first | It would cure the rest. But it changes roots, garbage collection, quotas, the commit check and `sync`, for a user who has the data and can store it as a new version. Not built. |
| Code bases 8+4 | That makes a loss rarer, and heals none. |
| **Read the same content from another version** | Chosen. It changes nothing that is stored. |

**Fix.** A delta has a 128-bit hash of its content, under the version's own address. A restore that meets a lost base looks for a leaf of the same
size in up to 16 other versions of the series, nearest offsets first and up to 1 GiB away, and takes it only if it has that hash. The first backup after a
loss stores such leaves whole. So it brings back what it would have healed without deltas, for as long as it is kept.

**Test.** `a_delta_that_has_lost_its_base_is_read_from_any_version_with_the_same_content`.

**Left.** The version still counts as broken, since it depends on another. `put --base-version` cannot heal it, as it keeps no version to read from. A delta
that is itself lost has taken its hash along. Only `sync` cures those.

**Cost.** None until a read has failed. A restore that fails all the same reads some thousands of pointer blocks first.
