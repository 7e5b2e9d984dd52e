# 5012. A parked slot counted, and nobody read it

**Found by:** Tests of the storage core and of the operator's tools, on real processes.

**How it showed.** The margin counted a sidelined disk that had rot, or could send no fragment. No scheduled scrub read it. It was
never rebuilt if it was cut off, if its drive failed after its node had starved, or if the coordinator kept changing. `node
preview` planned without it.

**Cause.** Parking was a state of its own, with its own timer, and each reader of the map had its own exception for it. Scrubs
left its files to a move that never came. A reader reported only an owner's bad fragment, and read a rotten stripe from other
slots.

**Fix.** Parking is gone ([5001](../5001-a-slow-disk-is-an-absent-home.md)). Scrubs read every file that counts. Readers report
any holder, and a client's read of a rotten stripe begins with the data slots. A leader reads 32 KiB from an absent home in each
survey, and the home counts only if that arrives.

**Tests:** `tools/sim/tests/sidelines.rs`, the last two of `tools/sim/tests/room.rs`, and
`a_preview_plans_as_if_a_sidelined_disk_had_its_slots_back`.
