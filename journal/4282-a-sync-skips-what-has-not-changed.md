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
