# 4910. Opening level 13

1870718e is released, so level 12 is frozen, and several fixes need new records. The trial release (4251) stood in for a second level, and goes.

| How to test two releases | For | Against |
|---|---|---|
| Keep the trial, as level 255 above 13 | Every test stays | It ships made-up records, and never meets the real release |
| The simulator's old release is this code, told that it speaks only level 12 | Seeds, and no second build | It has today's rules, so it cannot show that the real program misreads something |
| Build 1870718e from the history | The real thing | A second build of some minutes, and a full clone |

The last two were chosen. CI has the simulator's runs, and a grid that 1870718e wrote, opened at level 12 and again after `upgrade --finish`.
`scripts/check/upgrade` rolls a grid of the real program forward, back and forward under load, each night. That test was in CI while it used the trial. It no longer restarts the
coordinator and a peer before its last restore.

Two variants of the trial stood before `Site` and `Sites` in their enums, so each leaves an `Unused` to keep the numbers.

What went wrong: a disk's refusal compared its format with this code's newest level, and not with its program's. With the trial's 255 that made no
difference. And the simulator knew an old program's refusal by the text "version 255", so a seed left such nodes dead.
