# 5780. PostgreSQL's hook reads the records, and the recovery's target

**The problem.** The hook of [5500](5500-an-archive-that-answers-on-evidence.md) judged by names and dates. Seven scripts still opened a server
without archived transactions (bugs 5781 to 5785). The hook knew neither what a segment holds, nor what the recovery wants.
Three rules cure all seven:

1. A segment is handed over only if PostgreSQL can read all of it, and both sites agree on it.
2. A fork is judged by the commits on the way that is not taken.
3. A recovery heads for the timeline that was in use at its moment. Without a target, that is the latest.

The options were weighed on paper, and only the chosen ones were built.

## Finding a damaged record

| Option | Why not, or why |
|---|---|
| `recovery_end_command` | It runs after the new timeline has begun and `recovery.signal` is gone, so the next start opens. Steps that were copied from an earlier page lack it. |
| Run `pg_waldump` | It is not on the path under Debian, and reports the end of each sound segment as an error too. It would not give commits' times in a form that is meant for programs. |
| Refuse to archive the segment | PostgreSQL archives in order, so all later segments would stay out, and `pg_wal` would fill. |
| **Read the records in the hook** | Some 150 lines. The format has not changed from 9.5 to 17. The same reader finds the commits for rules 2 and 3. |

A record may span segments. The earlier ones are in `pg_wal`, where the server keeps what it was given, so the hook needs no state
and no second fetch. If a later PostgreSQL changes the format, each archived segment warns from its first day.

A false alarm would stop a recovery, so the reader was tried on real logs: `pgbench`, prepared transactions and records of 2.5 MB,
through nine crashes and three recoveries that took over. The 137, 174 and 200 files of PostgreSQL 12.3, 15.18 and 17.10 raised none.
One of them had a record that a crash had cut.

## Choosing the timeline

| Option | Why not, or why |
|---|---|
| The page has the reader name it | That was the state before. A wrong choice was silent. |
| Hide later histories, so that `latest` finds the right one | PostgreSQL asks for the same files to number its new timeline, and would take a number twice. |
| Stop at each fork that is passed by | It needs no target, but stops hours into a replay, and cannot tell a wanted `latest` from a wrong one. |
| Parse `postgresql.auto.conf` | The target may lie in any included file, in `/etc`, or in an argument. |
| **Ask `postgres -C`, with the server's own arguments** | It knows all of those. It runs only as a recovery begins or is taken up again, and only if a later timeline exists. |

"In use" first went by the date at which the history was stored. But a replica that is promoted while the grid is away stores that
late, and the hook would have advised the deposed primary. So a timeline has also begun once it has a commit.

A trial that archived looks like a failover. So an earlier timeline that is named by its number is believed, and `current` is not.

The target's time is parsed in the common forms only. Any other stops the recovery, and the message shows a form that works. The
first run on PostgreSQL 12 stopped that way, since its `timezone` was a POSIX rule and not a name.

PostgreSQL 15 reads ahead, so its asking for a segment beyond the last does not prove that the target was missed. Only 12 is stopped for that.

## Costs

- Each restored segment is checksummed together with the one before it, and each archived one alone.
- With a standby, each file takes one more lookup, and a silent standby now stops a recovery at its first file, and not at its last.
- A recovery lists the archive once or twice more. For each timeline whose history was stored after the moment, it reads
  segments up to the first commit, which is mostly one.
- A recovery stops for damage that lies behind its target in the same segment, until `--accept`.

## What it cannot know

A target that is no time says nothing about the timeline. A record's length that is damaged in the last page of the last segment can
look like a record that goes on in a segment which was never archived.
