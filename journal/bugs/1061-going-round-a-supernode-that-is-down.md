# 1061. Going round a supernode that is down

*2027-01-08*

**The problem** is that of [570](570-unchanged-data-in-a-dead-supernode.md). With a check at the commit
([1060](1060-a-backup-is-checked-as-it-commits.md)), one dead supernode would have failed nearly every large backup.

**The decision.** `Hello` names the homes that are down, and a backup maps each to another by a fixed step. That is one
function, applied where leaves and pointer blocks get their addresses. 570 feared that moved pointer blocks would end
deduplication. They do not: a base is matched by hashes, whatever the homes. With five of 40 nodes killed, an unchanged
200 MiB sent 2.8 MiB and restored, and the next night sent 159 KiB.

| Option | Why not |
|---|---|
| Move a block when its query is `Stalled` | Every failover and overload says that, and each would store shared data twice. |
| Take the homes from a roll call | `Hello` would wait for one, also before a restore. The coordinator's view costs nothing. |
| Go round a supernode that fails during the backup | What was stored there before is gone from the client, so the commit waits anyway. |

**What random runs and real processes found.**

- A small version that had gone round was never healed, since the healer skipped streams too short to have been bundled.
  It now looks at every stream while a loss is suspected.
- Right after `node forget`, a backup went round a supernode that was about to get a new term, and so healed nothing there.
  Owners that have been given up no longer count as missing, and a change of the list is sent to gateways at once.
- A directory waited for last night's catalog. While a supernode is down it gives that up after 10 s, and reads all files.

**What it costs.** While a supernode is down no receipts are derived, and a directory or a disk that would reuse a block
there is read in full. Blocks that went round stay where they went. A client of 128ae735 still waits.
