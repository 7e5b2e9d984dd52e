# 4101. What a failover made every backup wait for

**Problem.** With room on the disks ([4100](4100-the-night-fell-because-one-disk-was-full.md)), backups still stalled for 4 to 10 s when nodes starved, froze
or joined. `GRIDVAULT_LOG=info,late=debug` now logs each call, commit check and opening of a term that takes over half a second, in nodes and in clients.

Each commit waits for a roll call of the whole grid. So whatever holds up one supernode holds up every backup. Nearly all of these waits were for the
very node that had just been replaced.

| Who waited | For what | Seen | Cure |
|---|---|--:|---|
| A term's first survey | A frozen stand-in. Only absent owners were left out. | 1.8 s | Each previous owner has 0.3 s, unless the others have too little. |
| A roll call | Holders of a supernode that had already failed; a leader whose term had ended | 0.7 s; 2 s | It stops once each supernode is decided, or has a new term. |
| Every commit | The repair of a last batch on all 12 owners, behind other background work. Inferred, and not traced. | 6.1 s | See below. |
| The new owner in a move | It asked for the log before any peer had the closing batch, and then waited for a sidelined holder. Inferred from the time, which was the timeout's. | 2 s | It asks only peers. |
| Large writes | They gave way for half as long again as the failover had taken | 1.7 s | At most 0.4 s and eight commits |
| The verdict | Heartbeats fell into step with a starved node's turns on its core | 2.3 to 4.5 s | A late answer is followed by the next heartbeat at once. |
| A client of a starved gateway | A sideline in the map, of which that gateway had not heard | 9.4 s | Gateways name each node that has just been late, and a client greets its own twice. |

## A last batch that can be read

[3862](3862-where-the-nights-stalls-came-from.md) left this unbuilt, since a failed read of an unconfirmed block quarantines nothing. The new leader now reads
those blocks once, as a client would. If that succeeds, the supernode may pass the roll, with the disks that hold the batch among those that must attest. Any
failed read or repair ends that for the term. No note is needed, since the next leader reads them anew.

P1 to P4 stand. A batch that a receipt names was on all 12 disks, and has the same evidence as any other, and a fresh read too. It stays unconfirmed in
the log, so no hit, release or margin changes.

## The runs

`night timetable --rate 118` on 32 quiet cores, **one run each,** with a new seed. Each column also has other changes of the time. The cures were not run one by one.

| | 2efa0bf9, the best | The planner, first surveys and rolls; an early 425dda88 | The last batch, giving way | Heartbeats, gateways; d27869af | Moves' logs, ended terms | Nine copies |
|---|--:|--:|--:|--:|--:|--:|
| Bytes done, % | 70.7 | 93.2 | 89.0 | 97.6 | 96.9 | 97.6 |
| Worst 10 s, % | 8.4 | 44.5 | 24.7 | 75.4 | 74.2 | 82.8 |
| The two starved nodes are out after, s | | 2.3, 3.4 | 3.3, 4.3 | 1.1, 1.9 | 1.3, 2.6 | |
| Longest stall at the starving, s | | 5.9 | 10.0 | 4.1 | 4.3 | 4.3 |
| … at the freeze | | 6.5 | 4.7 | 3.4 | 3.4 | 3.3 |
| … in the growth, while no disk was full | | | | 4.1 | 1.9 | 2.0 |
| … in all | 51.2 | 11.9 | 21.3 | 4.1 | 8.1 | 4.3 |
| Most disks full at once | | 1 | 3 | 0 | 3 | 0 |
| Terms ended | 67 | 65 | 67 | 65 | 66 | 66 |

## What failed

- **A ping does not tell whether to wait for a holder.** A starved node answers some at once. The second run had that rule, and it is one suspect for its 10 s.
- **Finding one starved node sooner cost a term,** since the other was not yet late, and stood in. A node that is a little late is now no stand-in. The scenario
  of starved nodes still ends 33 terms for 32 slots with one of eight shifts of its seeds. Asking again after a yet smaller delay (8d51660e) changed nothing.
- Twelve of 120 nodes that starved together were replaced one by one. Up to a tenth may now starve at once, and that test is no longer ignored.

**Left.** A sidelined disk's files are not scrubbed, and its supernodes compact only when room is short or `gc` asks.
