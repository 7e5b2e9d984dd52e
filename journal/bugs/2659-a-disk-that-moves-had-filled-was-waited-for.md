# 2659. A disk that moves had filled was waited for

**Who found it.** The simulator: `r20_disks_with_rot_give_up_all_files_but_those_with_lost_blocks` failed after unrelated changes. It passed with ten other seeds.

**How it showed.** A full grid with lost blocks got six more nodes. After 10 s all moves stopped for the whole of `rebuild_after`, with one disk still full.

**Cause.** That disk was full though it reported under three quarters in use, so other programs seemed to have filled it. Its slots got stand-ins that wait for it, and nothing of those
supernodes moves meanwhile. Such a disk keeps old files in `rejoined/`. That those made the difference is a guess.

**Fix.** A disk that turns full while slots move is not waited for. To ask only whether slots are arriving at that very disk changed nothing.

**Cost.** If other programs fill a disk for a moment during a rebalance, its slots move for good.
