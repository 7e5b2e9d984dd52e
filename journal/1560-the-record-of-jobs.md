# 1560. The record of jobs

## The problem

Tried as a provider would use it, the page said "Healthy" while four servers had missed the night. Finding them took a `join` of two
`jq` pipelines, which still missed a server of whose two backups one had stopped. A failed or running backup appeared nowhere.

## Where to keep it

| Option | Why not, or why |
|---|---|
| Scan all roots at each question | It needs no state, and covers old data. But every scrape would walk every S3 object, and failures still need a home. Not built. |
| The coordinator's memory | Lost at each failover, and absent while none is active. Not built. |
| A root under a reserved key for each report | Clients may not write those, and each would need a block, and a remembered answer. Not built. |
| One table in the supernode that keeps the tokens | Every backup of the grid would make a second write, all to the same 12 disks. Not built. |
| **A table in each supernode, filled by the record that writes the root** | No call and no byte of log for a backup that succeeds within 3 s. It is replicated, and its peers answer without a leader. |

A job's parts add up in any order and any number of times, so a late or repeated report changes nothing. Reports are dated by the
grid's signed time, and not by the client. A running backup reports after 3 s, and then at pauses that grow from 20 s to 5 minutes: at
one a minute, 12,000 running clients would cost 200 writes a second. Three missed pauses count as a failure.

`NewToken` and `Issued` are stored types, so the schedule is a second command, with a compare-and-set against late copies. That also gave
existing tokens `token set`. How much of a version is new is a fact of its root: a separate report would have cost a call, and could be lost.

## Wrong guesses

- The first version joined keys by the guess that finds a base. `home/jan` and `home/may` became one job, and either could stop
  unnoticed. A false alarm is loud and a missed one is silent, so only whole dates join keys, or `--together`.
- Any deletion of a key ended its job, so a stolen `write` token could silence the alarm. Only an administrator's does, or retention's.
- I took it that a job's script would overwrite its backup's reason with an exit status, and let the inner report win (0269a284). The job
  passes the reason on, and may add one, so that rule went again.
- As one state for each job, "failed" would have been empty by morning, since a failed job is overdue by then. The groups overlap.

## The flags

A nightly `pg_dump` counts about 72% new, and an encrypted stream 100%, so a threshold alone would flag them each night. A backup is
flagged at 80% only if the one before had at most half of that, or was the first. The thresholds are reasoned, and not fitted to real fleets.

## What it costs

- About 300 bytes for each job in a supernode's state, and at most 128 KiB for a token.
- Backups from before the upgrade are not in it. Abandoning a supernode loses its part, and with the tokens' supernode, all schedules.
- A full grid takes no reports, since its reserve is for freeing space.
- The share that is new is the client's word. Malware that replaces the client can lie about it.
