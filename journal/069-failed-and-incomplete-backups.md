# Failed, empty and incomplete backups

*2027-01-05*

A review of 5139007 showed by hand that a failed `pg_dump`, a closed stdin and an empty mount point each became the
newest version, after which `--replace` or `expire` retired the good one. A directory backup that had missed files bore
no mark. The options below were weighed on paper; nothing here was timed.

**A producer that fails.** A pipe ends in the same way whether its writer succeeded or not, so `put` runs the command
itself, and turns a bad exit status into an error at the end of the stream. The client already writes no root after an
error of its source. We catch no signal: a handler would have to decide what to do about a root request that is under
way, and could not cover `SIGKILL`. The kernel's parent-death signal ends the command instead, however `put` ends.

**Empty input.** The client looks the key up only if the stream turns out empty, so a normal night makes no further
call. An empty directory is refused even under a new key, because `expire --together` judges such keys as one series.
A threshold, such as "much smaller than last night", would catch more, and would also refuse honest backups.

**Closed descriptors.** Rust opens `/dev/null` on them before `main`.

| Option | Against |
|---|---|
| Take `/dev/null` opened for reading and writing as the sign | Python's `subprocess.DEVNULL` opens it in just that way |
| Refuse `/dev/null` altogether | `get KEY >/dev/null` is a fair way to time a restore |
| Look before the runtime does, from `.init_array` | Three uses of `unsafe` |

We chose the third. A flag alone would leave `put KEY /dev/stdin <&-` reading `/dev/null`, so the gap is also filled with
a socket that cannot be used. `std::io::stdout` hides `EBADF` too, so results are written through a `File`.

**Incomplete directories.** A listing has only roots, so the mark is in the metadata, and is defined in `api` for any
client and any retention to use. The list of what is missing can be long, so it is in the catalog, after the places. A
complete backup's bytes are as they were.

| Retention | Against |
|---|---|
| Retire every incomplete version | It may be the only copy of today's work |
| Keep all that are newer than the newest complete one | One unreadable file, and nothing ever expires |
| Judge the complete ones alone, and keep an incomplete one if the rules would among all | Up to twice as many are kept |

We chose the third.

**The local grid's own folder** is known by its files, and by a configuration that leads to the same grid. Its default
path would miss `--dir`, and the folder of `--config` would miss a client that has its own token.
