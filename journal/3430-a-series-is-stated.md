# 3430. A series is stated, and guards read trails

**Problem.** Three guards (a forgotten secret, a missing mount, an empty dump) and the record of jobs had to know which
earlier backup was "of the same source". They guessed from the key, with eleven patterns and five meanings of sameness.
Each cure of a wrong guess (2051, 2653, 3151, 3306) bred the next: nine were open, each shown by a script or by the code.
No pattern can tell whether `ct/101` and `ct/102` are nights or machines. In doubt a backup listed every supernode: one
small file under `host-5000/night-3` received 4.6 kB in an empty grid, and 3.4 MB beside 20,000 keys of other hosts.

**Decision.** The writer states the series, or it is the key with its whole dates starred. The root stores it. Each guard
then got the simplest rule that needs no guess:

| Guard | Rule | Price |
|---|---|---|
| Empty input | Only the key's own newest version excuses it | A source that may be empty needs `--allow-empty` under new keys |
| Secret | The token has sealed, or the last backup of the key or series is sealed | A token for both kinds needs `--unsealed` |
| Mounts | The series' newest version, and without `--series` the last backup of the machine and path | Sources that share a path need `--series` |

Stems still suggest bases, unchanged, so later nights under numbered keys send what they did.

## Where the memory lives

None of the options that lost was built. The figures are arithmetic, for 18 nodes of which 4 are down: a supernode is then
down with a probability of 16%.

| Option | Why not |
|---|---|
| The hints as they are | They are written after the root, for two seconds at most, and read without a quorum. That is how an outage hid a secret. |
| One reserved root for each token | Its supernode would stop all plain backups of a fleet that shares a token, in 16% of such outages. A root also needs a block, and exceptions in prefixes, quotas, locks, `sync` and listings. |
| The tokens that seal, in the map | It is free to read. But a gateway that is cut off has an old map and would answer "no", and each first seal would need a coordinator. |
| A mark in every supernode | A plain backup would ask only its own. But the first sealed backup would need all of them, and 12,000 tokens would take 12,000 records in each. |
| The last backup of a path in a file on the client | A container or a unit without a home loses it, in silence. |
| **Three homes, of which writers and readers need two** | Chosen. One supernode that is down stops nothing, and 7% of names have two homes down in that outage. A question costs two small calls, and a third after half a second. Always asking all three took a dated directory's night to 60 calls, which a test forbids. |

A *trail* holds the last 8 keys of a series or a path, in the table that hints use. The gateway adds the step before it
sends the root, beside the commit check, so clients of the last release are noted too. If a step that raises a guard cannot
be written in two seconds, the key's own supernode logs that it owes the step, and adds it within a second of the trail's
return. One that lowers a guard may be lost, which errs on the safe side. Such a step is not logged
into an empty trail, so plain dumps and directories without mounts cost no write.

**Wrong guesses.**

- At first such a commit waited for its trails. The test of an outage of 4 nodes in 18 failed at once: 3 of 12 directories
  waited though their keys' supernodes were up, since the outage took far more supernodes than my 16%. Hence the owed steps,
  and a second set of marks which says that the first is complete, so that later sealed backups need only one home of three.
  A backup whose path is out of reach now goes by its series alone, states no place, and is unproved.
  With `--replace` it is not, since an unproved version replaces nothing, and the key's own versions have been compared.
- I meant to skip a step whose key is already the newest. With quorums that is wrong: a home that missed another key's step
  would skip, and a reader could then take that other key for the newer.
- I took "the last backup of the path" at its word, and wrote down as a limit that a job with `-x` hides a mount from another
  job of that path. An independent test showed retention deleting the good night, which the last release had kept. Making the
  exclusions part of the place would lose the guard whenever they change. So a place has two trails: of the path, and of the
  path with those exclusions.
- Two keys, as hints have, seemed enough. But whoever removes a week of incomplete versions would remove the expectation
  with them. So a trail has 8, and one that is full and leads to no checked version gives "unknown".
- "The last backup of the path" failed two jobs with different secrets on every night, since neither can read the other's
  catalog. A backup that cannot be read now counts only if nothing else is known.

## Old data

At its first term in the new format, each leader sends the steps of its dated versions and marks the tokens of its sealed
ones. The grid is not settled until all have. Asking every supernode at each token's first question would need no such pass,
but would make every new token's first backup depend on all of them.

A path has no trail before the upgrade, since the grid cannot read it from the metadata. The first backup after it looks at
the bases that hints offer, and takes one whose metadata names the same path. A tree under 2 MiB whose key has a number
and no date has no hint, and so is not compared on that one night.

Release 0.2.0 recorded no mount at or above the top, only the top's volume. If that is not provably the same, the backup
expects a nearer mount than it finds. On tmpfs, FUSE and new snapshots nothing is provable, so a directory below such a
mount's point needs `--allow-empty` once.

## What stays

Without `--series`, nothing links two backups whose keys and paths both differ in a number. `backup` says so whenever it
stores mounts and has none to compare. The patterns for times of day stay too, for bases and for a restore's substitutes.

**Tests.** `crates/gridvault/tests/grid/series.rs`, the last two of `sealed.rs`, and `tools/sim/tests/trails.rs`.
