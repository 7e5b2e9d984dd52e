# An archive for PostgreSQL that answers on evidence

**The problem.** The hook was 35 lines of bash around `get` and `put`, and no test had run it with a server. Fourteen
scripts that ran the page's commands on PostgreSQL 15 showed twelve bugs (5510 to 5521). In five of the scripts a server opened
without archived transactions and with no error. PostgreSQL cannot help that: any exit code under 126 from `restore_command`, and
any file that it cannot parse, is the end of the log to it.

The options below were weighed on paper, by what each can and cannot do. Only the chosen ones were built.

## Where the logic lies

| Option | Why not, or why |
|---|---|
| More bash | It needs a conditional `put`, a way to report a failure, and a way to turn the morning check's comparison off: three public flags for one user. It would parse listings without `jq`, and segments' headers with `od`. |
| **A hidden command of the program** | It needs two fields in `PutOptions`, and no change of format. The verdicts are pure functions with unit tests. The hook keeps its name, and only maps exit codes. |

"No such file" has an exit code that no error has, so a crash, a usage error or a program that is too old stops a recovery.

## Whose archive it is

pgBackRest keeps the system's identifier with its archive, and checks each segment's header against it. So does this.

- A record whose *content* names the owner was the first design. But it cannot be read once the tenant adds or changes a secret,
  and archiving would stop for good.
- A key whose *name* has the identifier needs no secret, but two first claims would not meet.
- So there are both. The conditional write of `owner` decides, and the winner stores `system-N`, which is all that later runs look up.

A recovery at first judged the owner by the last segment's header. A test showed that one junk file then stopped every recovery
before it began, so it goes by `system-N` too.

A copy of a server has the same identifier. Two copies on one timeline meet at one name, and the conditional write decides.

## A copy on a timeline of its own

To the archive, a trial that archives looks just like a failover or a real recovery.

| Option | Why not, or why |
|---|---|
| Refuse each new timeline until somebody allows it | A promoted replica, or a server recovered by the old page, would stop archiving. |
| Refuse the old timeline once a new one has begun | One careless trial would end the real server's archiving. |
| `archive_mode = off` in the steps | It takes a restart to undo, and PostgreSQL then never archives the new timeline's history. |
| **`archive_command = ''` in the steps** | The server keeps each file as ready, and archives them all after a reload. |

If a copy archives all the same, both logs are kept, the job fails, and a recovery stops at the fork. The sign is a segment
off the followed path that was stored after the new timeline's history, or one beyond a fork that had no target. The first of
these goes by the grid's dates, and only ever stops a recovery. The stop is at the fork's segment, and not at the history, since
PostgreSQL also asks for histories to choose a new number. It is not at the end, which a recovery to a moment never reaches.

A recovery to a moment follows the base backup's timeline. With `latest`, a second try at a later moment would follow the first
try's timeline, and silently end at the first moment. With `current`, the wrong case is PostgreSQL's own fatal error.

## Retention

WAL-G and pgBackRest both cut the log by the oldest backup that stays. Dates would do that badly here, since a segment may be
archived days late. The hook reads each base backup's label, which is the first entry of its tar file, and compares places in the
log. "All before the least start" was a wrong first guess: after a recovery to a moment, the live timeline can lie before every
base backup that is left. So nothing goes that follows the latest base backup by name. A base backup frees nothing unless the log
has its `.backup` file, so a mistyped key deletes nothing.

## Costs

- A segment takes three lookups before its `put`, and not one. On a later timeline it takes two more, and a small read.
- A recovery lists the archive for each file that it lacks, and at each fork. That is three or four times in all. A replica that
  polls with this hook lists it at each poll.
- A recovery stops while either site is silent, until a flag chooses one.
- A site that stalls for 8 seconds fails a try, or sends a minute of log to the standby.
- A base backup has no log of its own, and cannot be opened without the archive.

## What it cannot know

If somebody deletes the last segments, nothing follows them, and the log ends there. Nor can a token without a standby know what
another has stored at one. A clone on the same timeline can store a name at the first site while the real server stores it at the
standby. Until a sync has brought the two together, a recovery takes the clone's, and may even open with rows of both.

A test from the page alone then showed that `current` is not always loud when it is wrong. PostgreSQL 12 has no error for a target
that is not reached, and a deposed primary may have committed after the moment. The page's advice of `latest` was wrong too. The
page now asks for 13, and has the timeline named by number. The hook does not check that choice yet. Nor does it look inside a
segment, for a damaged record or for what follows a fork.
