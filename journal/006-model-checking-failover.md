# Model checking of leader failover and fencing

*2027-01-04*

## The problem

R5 had been reviewed but not modelled, and it is where an acknowledged batch could vanish: two coordinators may both
think themselves active, either may die halfway, and a disk may come back with less than it had promised.

## The model

`crates/protocol/tests/ending_model.rs` (58f2122) has 4 peers, a quorum of 3 and two batches. The old leader goes on
appending and confirming while two candidates fence, choose, adopt and record, and crash at any step. One disk is rolled
back at any moment to any length, and forgets its fence. A peer that never joined the term shows a long void tail of the
term before. The end is chosen by the coordinator's own `Ending`, with a smaller quorum.

All 727,166 states keep four promises, and the search reaches the races that matter: candidates that choose different
ends, an unacknowledged batch that is adopted, and a term that ends after a disk has lost an acknowledged batch.

| Shortcut | What it breaks | Steps |
|---|---|---|
| End at the shortest log | An acknowledged batch is lost | 17 |
| Take the highest number, whatever its term | The same: a void tail wins | 13 |
| Choose after one answer | The same: that disk was rolled back | 13 |
| A fence does not stop appends | The same | 12 |
| Record the end before it is durable on a quorum | The end is on too few disks | 6 |
| The last end recorded stands | The end changes | 17 |
| A leader trusts one peer's confirmation | A deposed leader answers a lookup | 9 |

## What went wrong on the way

- We expected that letting a rolled-back disk rejoin its term would let a deposed leader confirm it. The search of the
  first version found nothing, and is right: 3 unfenced and 3 forgetful peers are still fewer than 9. Mounts earn their
  place elsewhere, in knowing which fragments have been checked (R8). That row was replaced by the last one.
- That version told peers apart, and took 8.5 million states and minutes. Sorting the peers brought it to 7 seconds.

## Not in the model

Forgotten disks, splits, several terms in a row, and the copying of logs. Unit tests and the simulator cover those. Nor
does it cover a lost registry. Thinking that through showed that the lost map may have given term *T + 1* to a few nodes
that the rebuild did not hear, and that a second *T + 1* would have a second author. So a rebuild raises the map's
version to the next multiple of 10^9, and new terms start from there.
