# 1003. A pipe replaces nothing, and a prefix needs a domain

**`failing-command | gridvault put KEY --replace`** stored a quarter of a dump, deleted the only whole version, and exited
0. A pipe ends alike whether its writer has finished or died, so no check can tell.

| Option | Verdict |
|---|---|
| Refuse at once | The cron job of an earlier release would store nothing at all. |
| Mark the version as incomplete | Most pipes are whole, and `get` would fail on all of them. |
| Store it, delete nothing, and exit 1 | Chosen. Nothing is lost, and the job's owner hears of it. `--trust-pipe` is the old behaviour. |

It goes by the input's type, so a named pipe, `<(...)` and a socket count too. The cut version is still the newest, and
`expire` takes it for good. Only `put KEY -- COMMAND` knows better.

**A token with `--prefix` and no domain** learnt from `new_bytes` that another prefix holds a file that it had guessed. A
domain for each such token by default would silently end deduplication across a fleet, which is the larger surprise. So
the command must be told. The API is unchanged, since only the command had a default.
