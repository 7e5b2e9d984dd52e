# Deterministic simulation, and the bugs that it found

*2027-01-04*

> **Partly overturned.** A seed's range no longer decides its kind of plan: each theme is drawn on its own
> ([078](078-simulating-access-control.md)).

## The problem

The design review found ten ways to lose data, all of them between the parts and none inside the modelled core. Tests on
real processes take minutes each and never repeat. We needed the real node, coordinator and client under faults, many
thousands of times, with each failure replayable. `docs/testing.md` says how to use the result.

## Choices

Only the first column was built; the others were weighed on paper.

| Chosen | Instead of | Why |
|---|---|---|
| Our own traits on tokio's paused clock | turmoil, madsim | The code already reaches the world through four traits. Their disks do not lose single sectors or lie after a failed sync in the way that we wanted, and they bring sockets that we would only have to put gRPC on. |
| The async code as it is | Only the pure state machines | Every bug below is in a driver or between two parts. |
| Each seed takes some of the faults | All faults in every seed | A grid that is always cut in two never gets as far as a split. |
| Ambushes at a step drawn from the *kinds* seen | Crashes at random times | The moment after a rename or a swap is a microsecond wide. A rare kind of message is drawn as often as a heartbeat. |
| Harm is forgiven when `status` says healthy | A fixed 3 nodes for each run | It makes the status part of what is tested, and a run can harm many more than 3. |
| Calls are recorded at the gateway | At the client | The intervals are shorter, so the check is stricter, and it sees replies that were lost. |
| Platters are inspected during the storm | Reading only at the end | With 12 fragments, one that is wrongly dropped harms no read, and repair soon hides it. Bug 9 shows in no other way. |

tokio wakes the receivers of a `watch` in a random order, which can be seeded only under `--cfg tokio_unstable`.

## Cost

A seed covers about 53 virtual seconds in 1.4 s of CPU (40 seeds, release build of e862ef5, on a machine with a load of
about 70 on 32 cores). We had aimed for well under 1 s. The profile is flat: about a fifth is the allocator, and an
eighth the coordinator's loop. Nothing has been tuned.

## Bugs found

Of the first 48 seeds, 10 failed. Seeds mean nothing on another commit, so the causes are given instead.

| | What happened | Fix |
|---|---|---|
| 1 | With a dead node, each status waited a second, and then judged the reports by a map that had come meanwhile. On a grid with short epochs it never said `settled`. | 33bc835 |
| 2 | The registry was lost seconds after the grid was formed. Registrations from before were still fresh, so a **second grid** was formed over the first. | e692a5e |
| 3 | A disk was fenced for a term that was in no saved map yet. A registry rebuilt from the maps named the term before, which nobody could end. (Inferred from the logs of runs that also had bug 6.) | 92e0cba |
| 4 | With 13 nodes, one dead, the only spare was still a former of another slot. It could be let go only after a re-examination, which needs 12 peers. **No writes, for ever.** | 49fe45f |
| 5 | `rm` gave up when its request expired in doubt, though repeating it is harmless. | e4d02e3 |
| 6 | A rebuild that waited for a silent node stored a map that had been overtaken, if the registry was lost again meanwhile. Terms went backwards. | b72f272, 8e44b31 |
| 7 | A node that had been drained was made a stand-in just as it was taken away. | 8e6035d |
| 8 | A late fence left a promise that no sweep removed. | ee44ee4 |
| 9 | A bit rotted in the journal, and the process was killed. Replay stopped at the rot and deleted the journal. Later fragments were only in the machine's cache, **were verified there and counted**, and would have gone with the next power cut. | 1fdfd67 |
| 10 | An unconfirmed block with 8 fragments and a dead owner failed every repair of its container, so no former was freed to stand in. No writes, for ever. | b203f26 |
| 11 | Scrubs did not mend a disk's identity or promises, so rot gathered there (a story). | 0e9ebfe |
| 12 | A grid that was full of small blocks had no room for a checkpoint, and could never collect (a story). | 9ffbb25 |
| 13 | The fix of 1 went too far. While a status waited for a dead node, that node was handed a slot back, and the status said healthy by the map before. Three more losses then left a term that could not be ended. | `gateway/admin.rs` |

No seed has returned wrong bytes or a history that is not linearizable.

## Wrong guesses

- Two failures were the simulator's own. An order that no node has heard of is lost with the registry, and a drain is
  rightly refused while a forgotten node leaves fewer than 12. The operator in a storm now gives the order again; what
  must then happen is unchanged.
- The first stories for R5 to R11 all passed, and five of them **still passed with their rule broken**. Repair was so
  quick that it mended the damage before the story looked, or a later term hid a missing fence. They now cut repair off,
  or starve it. A story proves nothing until its mutation has failed it: see `scripts/mutations`.
- Storms alone caught two broken parts of R11 within 21 seeds: a release by one heir, and the release of a rewrite that
  was under way. In 45 s of seeds they did not catch a holder that acts on a release which a later term has voided.

## A second look at the tests

Somebody who had not written them checked the two tests that were changed after they failed.

- **The operator who repeats an order.** The old test was wrong, but the new one was laxer than it had to be. It retried
  any refusal of any order, began its 300 s anew after that, and repeated an order after every rebuild, even one that
  the rebuilt map had. Now it retries only a drain that lacks a twelfth node, within one deadline, and repeats only an
  order that the map lacks. A third reader found two gaps left. A lost order still began its 300 s anew; now they run
  from the first time, as in the old test. And a rebuild that dropped orders would have been excused; a story now
  forbids that. None of seeds 0..600 loses an order, so storms say little about either.
- **The full grid** had its backups cut from 200 KB to 20 KB along with the fix of bug 12. That was not needed: it
  passes at 200 KB, which is restored, and in 10 seeds each at 20, 100, 200 and 300 KB. With backups of 500 KB to 3 MB
  on these disks of 1 MiB, 7 of 30 seeds end with a needless file. In the one that we looked at, the disks had run out
  of space, and a stand-in's never recovered: a failed disk deletes nothing. Nothing bounds the writes under way by the
  room that is left, so a reserve must be larger than they are. **That is not fixed.**

Two things that we took the storms to do, they did not.

- Only the last collection of a run was compared with a mark and sweep. Now `oracle.rs` judges every round. The trace
  hashes of 60 seeds are the same with it and without.
- None of 300 seeds split a child that was still unfinished, and none struck just after a rewrite or a release. Of 200
  seeds about growth, 91, 21 and 36 do. None of them failed.

## The large batches

Each is `gridvault-sim --seeds A..B`, spread over several machines. Growth seeds are those from 1,000,000 on.

| Commit | Seeds | Failed | Cause, and what was done |
|---|---|---|---|
| 1847f1f | 3,000 | 9 or more | Among them bugs 6 to 9 above. |
| 8e44b31 | 5,000 | 2 | Bugs 9 and 13. |
| a187aaf | 3,000 | 2 | A read-only term that had been fenced never said so. The balancer counted on supernodes with lost blocks, and shuffled the others for ever. Both ca34837. |
| fae0633 | 10,000 | 2 | A disk that was never fenced took a late batch into a file that it was deleting, and failed itself (c6c92f5). A disk too full to open was never tried again (c58ce37). |
| 7d3e22a | 10,000 | 0 | |
| cdfeaf3 | 6,000 of growth | 1 | A client tried dead gateways one after another until its receipts expired (e8dbcf9). |
| e8dbcf9 | 20,000 | 4 | A false alarm of lost blocks, and a balancer that starved most of its plan (both c548a48). `settled` with a batch stuck in flight. One was the test's own fault: see below. |
| 64334f7 | 20,000 | 1 | A hold of 0.5 s was shorter than any client takes to renew. It is now at least 3 s (44e0bfb). |
| 44e0bfb | 20,000 | 0 | |

None of these lost an acknowledged block or gave a wrong answer, but for the fragments of bugs 6, 7 and 9.

**Two tests were replaced, and reviewed by somebody who had not written the change.**

- A write that the weather had delayed by 8 s arrived after the final collection had been ordered, and spoilt the exact
  count. Our first replacement delivered slow messages at once when the storm ends. The review found that weaker, since
  they no longer landed during recovery. Now they take their time again, and the count waits for them.
- "A kill during a rewrite" is reached by fewer than one seed in a hundred, and one day by none of the 300 in
  `cargo test`. That now runs 600, which is stricter on the promises and looser on coverage. As the review asked, a
  story now reaches the race on purpose, and fails under its mutation. The range is not to be widened again.

## Two late findings

- **Seed 56** (on a draft of e659426) left three blocks after an exact collection. A gateway sent a write again whenever
  its supernode's term had ended, with no limit, and so did it 30 s after a message was lost, for a client that had long
  gone. It now does that for 5 s. We first suspected the new index, and then a task of the client's.
- **Seed 23514**, one of 10,000 at 2896efa, stayed degraded for 280 s. A block was unconfirmed and short of fragments,
  and a former holder was dead and silent. Each fill waited 20 s for it, while holding one of its disk's three turns.
  Others gave up after 30 s in the queue, their chores began again, and the queue never emptied. Background reads now
  give a former up when it answers no ping. The wrong guess was that holes were being reported as rot, back and forth.
