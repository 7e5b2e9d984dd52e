# 1720. A block can be lost and yet readable

**Problem.** At 72a89dcd, seed 536 never became healthy after its disaster. Nine bases of deltas were counted as lost, in one stripe with 7 fragments, and yet every version restored.
A striped block ([1500](1500-compaction-makes-stripes.md)) is read from its own slot, with no decoding, so it outlives its stripe.

`verify` judged a version only by reading it. So it would have said that every backup is whole, while the status stayed `unavailable`, and while
one more failed disk could end the version.

| Option | Why, or why not |
|---|---|
| Refuse to read a block that counts as lost. | That withholds data that could be saved. |
| Have repair move such blocks out of the stripe. | The better cure, since it needs no operator. Not built: salvage starts from nine fragments. |
| **`verify` also puts each version to the check of a commit (R10).** | `sync` and `expire` already go by that check. It reads no data. |

`verify` names such a version, says that it can still be read, and exits 1. `sync` needed no change. `verify KEY` takes up to a second longer, and
up to 30 s if the grid cannot answer, after which it warns. Without a key, such a version is among those that could not be judged.

The simulator's operator asks for the same check if blocks are still lost after the collection, so other runs keep their schedules. It gives up only versions
with deltas, and only if the grid vouches for each of their leaves that is no delta.
