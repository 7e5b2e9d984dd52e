# 3980. Guards under numbered keys

**Problem.** Without `--series`, `web/night-8` and `web/night-9` are two series ([3430](3430-a-series-is-stated.md)). Three guards
failed there. Each showed on real processes at 1fa3cd80:

| Case | What happened |
|---|---|
| A token is replaced, and the new one's job lacks `--secret` | Plain text was stored, with exit 0 |
| The path changes each night too, and a mount is missing | Exit 0, and `expire --together` deleted the good night |
| A tree under 2 MiB lacks its mount on the first night after the upgrade | The same |

No cure may guess from digits, or list keys that others wrote.

## The secret

| Option | Why not |
|---|---|
| The machine remembers, in a file or a trail | A container has a new name and no home each night. Versions from before the upgrade name no machine. |
| The key's folder is marked | `night-9/db` has a new folder each night. |
| Any plain backup under a prefix that has sealed needs `--unsealed` | The first job to seal would stop all the plain jobs beside it. |
| **A token's first plain backup asks whether any token that could write its key has sealed** | Chosen |

The old token could write last night's key, so its prefix covers tonight's too, whatever the new token's prefix is. A token's first
sealed backup marks its prefix, cut to four folders, so a key has five marks at most to ask about. A token whose plain backup has
passed, or that has said `--unsealed`, gets a mark beside its own. One reply has both, so later nights make no more calls than they
did. The upgrade marks the tokens of plain versions, and the whole domain of a sealed one, since a root does not tell its token's
prefix. A second site marks the prefix of the token that copies sealed versions.

*The price:* where a token without a prefix has sealed, each new plain job of that domain needs `--unsealed` once. A token that
already stores plain text is not new. If it takes over a sealed job under numbered keys, its requests are those of a second plain job.

## A new key and a new path

**No design can fail this backup.** Take a machine that has backed up `/a`, with a mount at `media`, as `k/1`. It now backs up `/b`,
where `media` is an empty folder, as `k/2`. Either `/b` is tonight's snapshot and lacks its mount, or it is another user's home. The
file system, the command and the grid are the same in both worlds, and in the second a failure is wrong
(`a_neighbours_first_backup_expects_no_mount`). The first word that the two are one source is `--together`. So retention has to compare.

| Option | Why not |
|---|---|
| A first backup is unproved | If the path changes each night, nothing would ever expire. If it changed once, the second night would displace. |
| The machine's last 8 backups are compared, and a doubtful one is unproved | The good night leaves the trail after 8 others. |
| Versions that share a series, a path or their mounts are joined transitively | One with `{a}` would displace one with `{a, b}`, through an older one of that path with `{a}`. |
| **A version with mounts goes only if it also goes among those with its key, its series, its path, or its mounts** | Chosen |

A root has a hash of its mounts for that. Old roots have none, and a backup that was compared with such a root leaves its own out, as
does one with `--allow-empty`. So they go on displacing each other, and no backup that could not find them does. *The price:* if key and
path both vary, the versions from before the upgrade or before a change of mounts stay until `rm`, and `expire` says why.

## The first night after the upgrade

An old backup is found through hints, and accepted if its metadata names this machine and path. A small tree had no hint under a stem
without its number. Now the upgrade leaves one for the newest old directory with mounts under each such stem, and a gateway does so
for old clients. Where hints still fail, the rule above keeps the old versions.

**Tests.** `crates/gridvault/tests/grid/numbered_keys.rs`, and the last of `tools/sim/tests/trails.rs`.
