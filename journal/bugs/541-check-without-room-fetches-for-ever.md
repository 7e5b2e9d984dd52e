# A check that had no room fetched fragments for ever

**The suspicion** was that critical repairs take the room that the check of a term's last batch needs
([505](505-full-grid-leaves-no-fragment-to-spare.md)). They can, but that is no worse than any repair that has no room.
The check waits only if an owner lacks the container, so the supernode is not whole, and could neither move nor release
that slot anyway. The status names `room`, compaction goes on, and deleting backups healed all of 10 such grids.

**What showed instead.** The owners fetched and decoded the whole container before they found that it had no room, three
times a second. A grid of 15 MiB sent up to 250 MB a minute for as long as it stayed full.

**Fix.** An owner looks at its room first.

**Test.** `r13_a_full_grid_that_has_no_room_to_check…`, in `tools/sim/tests/full.rs`.

**Cost.** None known. The owners that have the container still read it at each try, within their budgets.
