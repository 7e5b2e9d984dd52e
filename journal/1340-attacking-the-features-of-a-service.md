# 1340. Attacking secrets, the cache, sync, tenants and abandonment

Someone who wrote none of it read the changes with a promise in hand, and tried them on real processes. Each feature held by
itself. Nearly every finding needed two mechanisms at once.

## What broke

| What was done | What happened | Outcome |
|---|---|---|
| `XDG_CACHE_HOME` above a folder `gridvault` with the user's own files | The cache marked the folder, and `backup` left all of it out, with exit 0 | Mended |
| `--replace` at the source, a full quota at the target, and `sync --deletions` | The key's last copy was deleted | Mended |
| `expire` of 0.1.0 beside a copy that came late | It went by the numbers, and deleted the newest version | Mended |
| S3 beside such a copy | The older version was `IsLatest`, and came back after `DeleteObject` | Mended |
| `domain rm` at the second grid | That domain could never be synced there again | Mended |
| Three deaths during a write, and a slow repair | The commit waited for a block of the last batch until it timed out | 2 of 5 tries, and at 554dd05b too. After the mend, 2 of 20 tries still took over 40 s, with a budget of 1 MiB; why is not known. |
| The guide's way out of an unreadable journal, on three disks, with rot on a fourth | 12 of 13 backups were lost. None is, if the old file is kept as `journal/unread-N`. | The guide says so |
| Two nodes exchange addresses, and the name server is 10 s late | One was still down after 100 s | A link ends when its name stands for another address |
| `put --passphrase-file` without a secret | It stored plain text | Mended |
| `recover.py --secret`, installed as the guide says | It lacked a library | Mended |

## What held

| Subject | What was tried |
|---|---|
| `--last-known` | After splits and deletions, with no coordinator and 3 to 15 of 16 nodes down; tenants, prefixes, a revoked token |
| Bad sectors in journals | On three and five disks whose containers lacked the last writes; errors that pass |
| `rejoined/` | A drive from before a compaction, four losses, a restart, collection, and the return of the four |
| Name servers | All silent; no such name; six nodes and the coordinator at new addresses |
| Revocation | During a restore and a backup with three nodes down, and after a restart without a coordinator |
| Commands with 10 of 16 nodes frozen | Answered in under 9 s |
| A commit while a supernode is lost | 4 GiB took 4.8 s, against 2.5 s before, and restored |
| The cache, with a secret and without | 70 random nights each, from files, pipes and NBD, with holes and racing puts; a full cache disk |
| A second night of a directory | A writer through `mmap`, also another user's; a snapshot that is refreshed on one device |
| Secrets | Plain, two secrets and 0.1.0 in turn on one key; `mount`, `diff`, `sync`, healing |
| Deltas | 264 random nights with deletions, collections and syncs between. After four losses the next backup from a pipe was whole, and a sync back mended the older ones. `recover.py` read them. |
| `sync` | Three grids in a ring, writes at both ends, locks, prefix tokens, data of 0.1.0, kills with collections between |
| Policies, quotas, `gc --erase` | Prefixes, locks, junk of an `append` token; erasing under load, with restarts, and on drained and returned nodes |
| Abandonment | The supernode with the tokens, with and without its disks returning, then `sync --deletions` and a sync back |
| `mount`, `diff`, `--at` | 12,800 files, odd keys, three deaths during a read; 0.1.0 on the indexed catalog |

Not tried: a flood of the audit log, a revoked token at a node that is cut off, wrong clocks, S3's lifecycle rules (only read), and the mends of 1158, 1181
and 1182 beyond what the outside check does.

## Changed fault tests

Each was read by someone who had not changed it.

| Change | Verdict |
|---|---|
| The wait in `a_block_that_is_killed_while_it_is_being_rewritten_stays_dead` | As strict. It still proves that it reached the race. |
| `last_known.rs` on full disks | As strict. A scenario of its own forces the refusal that had been left to chance. |
| A remembered refusal in `link.rs` | Stricter: such a write must have had no effect. |
| The drill reads two pages | The same commands, and one more |
| The oracle, the history and disasters know of abandonment | Unchanged without one. The oracle would miss a healed block that is collected again; the restores after it would not. |
| `end_locks` skips another hour | Looser, but only about when a lock ends after five wrong clocks, which is the new promise |
| Wrong clocks in `expiring.rs` | Stricter |
| A restart in two tests of late writes | They no longer cover bytes that change under one mounting, which no writer can cause. |
| A disaster backs a sealed version up again with its secret | As strict |
| A disaster need not heal a delta | Looser, as the promise is. All other leaves must still heal. |
| A majority of either term of a handover may go on | Looser: only the check of histories would see the wrong one chosen. |
| Two new scenarios of abandonment were corrected | Accepted. That no full disk fails then has no test. |

The model of a term's end never takes the new step, by which seven disks will do for a term that has added nothing.

## The outside check

It has 16 more promises. Their clients run under every fault, and each run ends with an abandonment under load.

| Seed | Commit | Calls | Result |
|---|---|--:|---|
| 1340, 1341 | | | A few phases, to mend the new checks themselves |
| 1342 | 92fc353f, a debug build | 22,597 | 62 of 64 kept. One sealed put timed out in `crowd`, which broke `writes-go-on` and `sealed`: the slow repair above. |
| 1343 | ba560272, a debug build | 20,592 | All 65 kept, at a load average of 118 on 32 cores |

## Two later runs of the outside check

| Seed | Commit | Broken |
|---|---|---|
| 1344 | b2988aa6, with the larger batches of 1242 | `abandon-goes-on` |
| 1345, six phases | d3671e0f | `abandon-goes-on`, `no-false-alarm` |

Neither lost data or gave a wrong byte. After the abandonment the grid never turned healthy. That is very likely the check's fault: it left one
broken backup of 12 MiB that it neither read nor removed, and the counts of bytes show just that one. The check has not been mended and run again.
The false alarm was one `status` that said `unavailable`, and listed seven healthy nodes as down, while a partition of three nodes healed.
