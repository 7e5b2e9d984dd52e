# The trial release is a value, and not a build

An upgrade cannot be tested without a second release, and there is none yet.

| Option | For | Against |
|---|---|---|
| A cargo feature, built twice | The old program really lacks the code | Every crate from `api` up is built again, which is nearly all of CI's build. The simulator links one build, and could mix nothing. |
| A patch that a test applies | Nothing ships | The same, and it rots |
| A value, honoured only with debug assertions | Users cannot reach it | The shipped program is not the tested one, and the drill could not use it |
| A value in every build | One program. A simulated machine gets it as any other setting. | About 100 lines ship, and the old program can decode what it should not |

The last was built. `Program::trial()` speaks 12 and 255. A daemon runs it only if `GRIDVAULT_TRIAL_RELEASE` is exactly
`throwaway-grid`, warns of that, and refuses any other value. Even then a grid is bound only by `upgrade --finish`, with the
variable on every daemon, or by being formed so. The number 255 keeps a real level 13 from ever misreading such a grid.

| It changes | How |
|---|---|
| A message | `TrialWriteRoot` replaces `WriteRoot` |
| A record | `TrialRoot` replaces `Root`, so a misread log would lose backups |
| A rule | Tokens get even numbers, which a listing shows |
| The map | A counter between the level and the other fields |
| A file | Checkpoints store containers as `TrialContainer` |
| A feature | The command `trial`. Its audit event is new to maps and logs alike. |

The feature found a gap in the plan. A gateway can have the raised map before a leader's log has taken the level, and would have
had the new event stored under the old one. So a record knows its level, and the sequencer holds it back.

**The price:** a test in which the old program merely goes on working proves little, since that program is the same code. So
the tests look at what is written. The simulator fails a run in which a request of the new level is sent before the raise, or a
record of it reaches a disk that does not bear it. The test on real processes reads a disk of the new release half way. That
level 12 itself stays what it is, is the job of the [golden bytes](4253-golden-bytes-are-drawn-from-the-types.md).

## What the tests showed

- Rolls were at first two more faults among a seed's own. Only 12 of 40 seeds then got to finish, and the other faults became
  rarer. An operator now rolls beside the faults: of 140 seeds, 64 had a supernode take the level, 31 had an old program refuse to
  run, and none failed. The theme is in no ordinary plan, so the thousand seeds keep their workloads.
- A checkpoint that forgot its level passed every scenario, since the next leader just takes the level again. It shows only in a
  token that is made between that checkpoint and a restart, which the scenario now has.
- An endpoint went by its address, which is `127.0.0.1:7413` on every machine behind a proxy. One that was upgraded would have hidden
  the others. That was found by reading, and the name now has the host.
- A model that wrote none of this tried 16 grids of real processes, and found no loss and no two peers that differed. With the
  coordinator killed just after the raise, `--finish` said that it could not finish, in 5 of 13 runs, though the way back was gone.
  It now says that this is not known. No test asserts that text.
- The drill takes the manual's upgrade with the trial as its new package: forward, two nodes back, a refused finish, and the finish.
- By hand, once: a client of 9d180e52 backs up and restores at both levels, and it and today's take turns on one cache across the
  conversion. Its `log` fails once that has the event of a finished upgrade, which no real grid can have before the next release.
