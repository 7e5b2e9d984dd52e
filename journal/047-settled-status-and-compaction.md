# The `settled` status and pending compaction

*2027-01-04*

`settled` counted repairs, splits and moves, but neither compaction nor regrouping. A regrouping waits for an ordered
collection to end, so it began just after the grid had said that all was done. A storm that looked at the disks in that
moment found a container that no chain named yet: "a needless file".

## Choices

- **Count only a rewrite that is under way.** That leaves the gap between the end of a collection and the regrouping.
- **Count every regrouping that will ever be due.** Then `status --wait` takes five minutes after each backup, and a
  grid that always has clients never settles.
- **Count what is due,** even if it waits for other work, until its sources are deleted. We took this. It is one more
  flag in each survey, so it is as old as that: more can fall due with the next backup, epoch or quiet time.

The price is that a grid under load is not settled while it compacts.

## Figures

The failure was too rare to show a fix: once in 2,200 seeds. So we made it likelier, with containers of 1 to 2 KiB and a
`LEAST_GAIN` of 2, and failed any run that rewrote a container within 8 s of being settled after a collection. Of the
seeds 1000000..1000400, 167 then regrouped, and 3 failed without the flag. With it 168 regrouped, and none failed. With
only the stricter check, the seeds 0..400 passed either way.
