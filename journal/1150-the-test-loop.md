# 1150. A quicker test loop, and 60 mutations in place of 539

**The problem.** `.ci/run` took 32 minutes on 32 cores. `cargo test` ran 73 programs in turn, and waited for the slowest test of each. The
tests on real processes ran four grids at a time, and mostly waited. Up to 15 minutes went to expected failures, none of whose outcomes could fail the run.
And 76 of 167 commits had to rewrite mutation patches, which CI only checked to apply.

**What changed.** No test, seed or limit did.

| Change | What it gives |
|---|---|
| `cargo nextest`, with the longest tests first | All programs share one pool. The overload tests lose their shared calm runs, and take 19 CPU minutes. |
| The simulator runs at the lowest priority, beside the real processes | Simulated time does not notice a busy machine, and real tests mostly wait. |
| Eight grids at a time on 32 cores, not four | The tests on real processes took 387 s, beside the simulator and other work. |
| Clippy, the Python example and the check of the fuzzers run beside the tests | They are off the critical path. |
| The expected failures run at night | Up to 15 minutes |

Each change was not timed by itself. The whole took 13.5 minutes, on a machine that other builds and tests shared.

**A trap.** The fault test and the Python example each ran `cargo build --bin gridvault`. Without the tests' features that is another program,
and it would replace the one that other tests were running. They now build it as its own tests do.

**Skips.** A test that cannot run prints a line, and `scripts/test` finds such lines in nextest's report. A shared helper would have needed a
crate that all others depend on.

**Mutations.** Sixty were kept, for R1 to R21, as a text and its replacement, whatever their indentation. Each was checked to give the same code as
its patch. The rest are at 128ae735, and their tests stay. Through the commits that followed, which rewrote the commit and the handling of
losses, two of the sixty needed new text.

**Lint.** The files that are older than the check are listed by name. Asking git would fail in a shallow clone.

**Still slow.** The 1,000 seeds take 90 CPU minutes, and are the critical path. A few scenarios hold only for most schedules
([158](bugs/158-overload-tests-fail-with-other-seeds.md)), so any change of a message can fail one.
