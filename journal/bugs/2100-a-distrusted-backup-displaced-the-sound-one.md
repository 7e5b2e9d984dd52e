# 2100. A distrusted backup displaced the sound one

**Found by** an independent test of deletion by policy, on real processes.

**How it showed.** A backup of a file that kept changing said that it "replaces no other", and exited 1. So did `put --replace`
from a pipe whose writer had failed. `expire` and the grid's policy then deleted the last sound version in its favour.

**Cause.** The client's doubt was a flag in its memory, which only `--replace` read. The root said `Complete`.

**Fix.** `Facts::doubt` stores the reason, in disk format 11. `--replace` asks `Facts::is_sound`, and retention asks
`Root::is_good`, which builds on it. `ls` shows the doubt. Roots of older formats have none.

| Option | Why it lost |
|---|---|
| Store such a version as `Incomplete` | `get` and `verify` fail on those, and a torn file or an unproven pipe may be whole |
| A new variant of `Completeness` | A seal's MAC covers that field, so a client of 0.2.0 would call the version forged |
| Let a distrusted `--replace` delete older distrusted versions | A whole dump and a cut one look alike, and `put` says that the older are kept |

**Tests.** `a_pipe_replaces_nothing_unless_it_is_trusted`, and
`a_file_that_keeps_changing_is_stored_marked_and_named_and_retires_nothing`.

**Cost.** Format 11 takes three more bytes for each root.
