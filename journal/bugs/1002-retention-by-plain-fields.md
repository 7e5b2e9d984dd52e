# 1002. Retention by plain fields, the grid's time and the user's days

## The problems

| Seen at 128ae735 | Cause |
|---|---|
| `--keep-daily 7` deleted nights of a job that starts at 01:00 in Berlin and takes 50 or 70 minutes in turn. | A backup was dated by its end, in UTC. |
| A client whose clock was two minutes fast stopped at a lock with a minute left, and left other keys unexpired. | `expire` judged locks by its own clock, and gave up at the first refusal. |
| Three junk versions of an `append` token made `--keep-last 3` delete the good one. | Nothing knew who had written a version. |
| 12,000 versions cost the nodes over 15 times the CPU of listing them. | One query for each version that was kept, key after key. |
| With no coordinator and a dead node, a dry run waited out its timeout for each key. | That query is a write. |

The logic lay half in the client and half in the command, where the grid could not use it.

## The cure

`api/expiry` is one pure function of the [plain fields](1000-typed-roots.md), a time and a zone. The command gathers those,
and checks what stays.

**When a backup began.**

| Option | Verdict |
|---|---|
| The client states a time, or how long it has run | No. A stolen token could backdate one junk version into each of the last 12 months. |
| The oldest receipt's epoch | Good only to four hours. |
| Each `Hello` signs its gateway's clock | One wrong clock would misdate a backup, and a long-lived client says hello once. |
| `Time` signs the median of nine clocks, for a token and a key | Chosen. It costs one call, which reads 12 clocks. |

My first version waited for that answer before it opened its input. A test of a file that shrinks caught that: `put` must
look at its input before it waits for the grid. The call runs beside the backup, and a backup that ends first is dated by
its end.

A thief can save up signed times. I first meant to cap a backup's length at a week. A simpler rule needs no constant: a
version that began before its predecessor's date is dated by its end. That also keeps a backup of three days from taking
the place of a quick one that overtook it.

**Probation.** Locking an `append` token's versions for a week would protect the new versions, and it is the old ones that
need it. So the rules run a second time, in which such versions take no place, and what either run keeps stays. A nightly
series keeps up to seven more versions. A seeded test floods 2,000 series, and no version that would have stayed goes.

**Checking what stays.** Checking only each series' newest version would have been cheap, but a broken one in the middle
would then push a whole one out. Instead the commit's check takes up to 4,096 trees, for one roll call. Only if it finds a
loss does the client divide them. The 12,000 versions cost the nodes the same CPU as their listing (a ratio of 1), and the
dry run without a coordinator takes 0.7 s. Both were run once, on a busy machine.

**Time zones** come from `jiff`, with its own copy of the database for machines that have none. An unknown `TZ` is refused,
where the C library would silently take UTC.

**`1y6m`** is a year and a half to restic, and was a year and six minutes here. Where a duration says how long to keep
something, `m` is refused unless it follows hours or comes before seconds. A bare `--lock-for 6m` stays six minutes with its
warning: the manual promised that, `10m` mostly does mean minutes, and a refusal would cost that night's backup.
