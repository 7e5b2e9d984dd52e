# 5206. Guards that need no memory

**Problem.** Retention took two directories with one key, series or path for compared. That held only while the trails remembered. An
abandonment, a jump of the clocks and a new `--series` each broke it, and a backup without its mount then displaced the whole one.

## Mounts

A root has one hash of all its mounts, so retention can tell equal sets, and no superset.

| Option | Verdict |
|---|---|
| Only equal hashes displace | Each mount that is added would keep the versions before it for ever. |
| A backup that has gained a mount drops its hash, as one with `--allow-empty` does | Two mounts are missing on the night of a new series, and one returns: that backup displaces the whole one. |
| A hash for each mount, in a new field | It needs the new level, and says nothing of the versions that exist. |
| **A backup names the hashes of the versions that it was compared with and lacks nothing of** | Built. They go into `missing_mounts`, which means nothing while no mount is in doubt. |

The list has 8 places. After more changes than that, the chain counts as accepted, as before. A backup that misses a mount keeps the hash
that it would have with it, so the next whole one fits. But it has no room for the list, so versions from before an earlier change may stay,
and `expire` says why. A root of 1870718e has no list. It is taken at its word as before, except by its path under a stated series.

## Secrets

| Option | Verdict |
|---|---|
| Keep "seals" with the tokens | One supernode would then stop all plain backups, and it can be abandoned too. In the map, each of 12,000 tokens is a change. Both need the new level. |
| A home that has been abandoned says "unknown" for good | After the abandonment of a small grid's only supernode, every plain backup would fail. |
| **An abandoned home is no witness, and the roots that are left fill it again** | Built |
| Under a prefix that has sealed, each new plain series needs `--unsealed` | Plain jobs under numbered keys that work today would fail every night. |
| A mark for each shape of key | Marks have no quota. |
| **A trail for each shape. The refusal spares a token that has a plain version of that shape.** | Built. Jobs that exist go on, and released clients are guarded too. |

*The price.* A key that varies in more than a whole date costs a plain backup two more reads, and a sealed one three more writes. Where plain
and sealed keys share a shape, a plain backup also lists up to three pages. A directory without any predecessor reads two more trails. A memory
with an abandoned home needs both others for good, so one supernode that is down then makes some plain backups exit 75.

*Not caught:* a forgotten secret where the keys differ in words, or in a number beside a whole date, if the token has stored plain text before.
