# 4280. A backup turns to a standby

## The problem

`sync` kept the backups safe, but not the service. A client's file was useless at the second site, and a new token there
believed no earlier backup: in a trial the first night read all 45,672 files and a whole disk.

## The design

No state is kept on a client, and the sites elect nothing. Versions already merge both ways (R23).

- **One file, two tokens.** `ClientConfig::turned` swaps the sites, so every command runs unchanged at either.
- **Every command tries the first site first.** That is the whole of returning. It costs each backup a minute while the
  first site is gone. A file that remembers the outage would save that minute, and would be a state that can be wrong.
- **Silence** is the client's existing `unreachable_timeout`, set to a minute. A grid that answers and cannot serve ends in the
  same error after `--timeout`. `Full`, `Overloaded` and `Denied` are answers.
- **The turn is the error path of the first attempt,** and then a second attempt in the same process. A watchdog that drops the
  backup's future was the first idea. It would not have told a disk's hook that its export had failed.

## The proof

| Option | Why not |
|---|---|
| The twin's record names the first token, and a copy states its writer | A `copy` token states whatever it likes |
| The first grid signs each version, and the second checks | A key pair for each grid, its exchange, and a signature in each commit |
| The seal | Plain backups have none, and a tenant's clients share the secret |
| The client's cache remembers its last top | The cache may be deleted at any moment |
| **The client signs with a key derived from both of its tokens' secrets** | Chosen: 16 bytes in `Facts`, which no server reads |

A `copy` token can still replay a signed version as the newest. That is harmless: a catalog's stamps are true of the content
beside them whenever they are met, and a bitmap's name is recorded by one version only.

## What a rerun must not do

`cat dump | gridvault put k -- gzip` would have been rerun on the rest of its pipe, and stored half a dump with exit 0. So a
command is rerun only if its stdin is a file, a terminal, `/dev/null`, or a pipe that had ended before it began, as cron's has,
and if no argument names a pipe. Whether anybody has read an open pipe cannot be learnt: `poll` is racy, inotify and the pipe's
times depend on the kernel, and a relay would eat the input of a surrounding `while read` loop.

## What else had to follow

- The bitmaps' prefix names the first grid at both sites. Otherwise the hook takes the first site's bitmap for another backup's.
- The copies of a sealed neighbour mark the whole domain as sealing, so a plain twin's first backup would have exited 77. A
  client whose signed versions are all plain now counts as known.
- `--standby` is not a global flag, since `token create --standby CONFIG` has the same name.

## Figures

The test on real processes changes 512 KiB of each of a dump, a disk and a directory of 6 MiB. Four tenants lose their first
site in that night, and two controls do not. In one run, by the commands' own `--json`:

| At the standby, over at home | Sent | Read |
|---|---|---|
| Stream, plain and sealed | 1.000 to 1.005 | All, at either site |
| Disk | 0.989 to 1.001 | 1.00 to 1.11; the bitmap's sample is drawn at random |
| Directory | 0.992 to 1.020 | 1.00 |

What the interrupted attempt had read and sent to the first site comes on top.

The test's first version gave the three sources the same bytes, and showed 1.8 times the traffic. That was the test's fault. A
backup makes deltas only against blocks that it wrote itself, and which of the three had was a race.

## A rerun that stored wrong bytes

The first version stopped only the command's own process. A tester who had written none of this saw what follows: the children of
`sh -c` live on, share stdin's offset with the second run, and take pieces of it. The standby then stored a dump with holes, with
exit 0. The process now adopts orphans, and ends all its descendants first. If any outlives that, the backup exits 75. Windows has
no such step yet, and so reruns no command.

The same tester then showed that no check can make a rerun safe. A first `tar --listed-incremental` notes what it has seen, so the
second exits 0 without tonight's changes, and no later version has them either. A file on another descriptor does the same. Only
the user can know, so a command that has begun is now rerun only with `--rerun`, and the backup otherwise exits 75. That is narrower
than the goal, which was to rerun every command: a failed job is seen in the morning, and a hollow version is not.
