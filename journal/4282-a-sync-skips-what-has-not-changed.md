# 4282. A sync skips what has not changed

## The problem

A sync with nothing to do took 0.25 s for each tenant. Most of that was one check for lost blocks in each domain, which waits up to
a second. Without it, each domain still cost two connections and a dozen listings of every supernode.

## Options

| Option | Why not |
|---|---|
| Compare the two grids' digests for all domains in one call | Sites with different retention differ for ever, so those domains would be listed in every run |
| A change feed with a cursor | A cursor for each supernode, through splits, abandonments and rollbacks |
| Remember the last state in the sync's process or cache | A single run, or a restart, pays for every tenant |
| **A fingerprint for each domain, and a mark at the target** | Chosen |

Each supernode keeps, for each domain, the sum of a hash of every live version with its lock, hold and annotation. It is derived
as roots come and go, and is not stored. After a domain's sync has had nothing to say, the target stores a hash of both sums, both
domains' settings, their tokens' revocations and the grids' abandonments, with the time at which the next probation ends. A later
run skips the domain while all that holds. A wrong or lost mark costs a look. The exception is a change at the target in the
very run that marks it, which is seen with the domain's next change.

The same marks tell a client at the standby how old the last complete sync is. One mark for the whole grid dates all that are in
step, so an idle run writes one record.

A first sync had steps that grew with the square of the tenants: pairing searched all domains for each, and making one domain listed
all of them again. Domains are now made 32 at a time, and get their salts 64 to a command.

## Figures

`scripts/bench/second-site --nights 1`: 12,000 tenants with a twin each, two local grids in memory, 12 cores at high priority on a
busy machine. One run.

| Sync | Seconds |
|---|---|
| The first | 259 |
| Nothing to do, three times | 0.7, 0.7, 0.7 |
| One new version | 0.7 |

The run was stopped before its sync of a whole night had ended, and so before its check that both grids agree. With 500 tenants
such a night took 6.0 s, and that check passed.

The first try, with 500 tenants, skipped nothing and took 3.7 to 6.3 s. Its marks were over a gateway's limit of 128 KiB for a
command, and the warning went unread. Lists are now sent by size.

Later nights of a dump, a disk and a directory, sealed and plain, with 6 to 16 MB changed: the sync sent 0.98, 0.98 and 0.99 times
what the clients had. With versions of 200 bytes it sends about 6 KB for each, mostly for its connections.

## What still grows

An idle run reads each grid's lists of tokens, domains, marks and jobs, at about 60 µs a tenant. The look at a changed domain passes
over every other domain's keys and tombstones in each supernode, though no longer over their versions.
