# 5402. A read asks both sites

## The problem

After a failover the first site's newest version is stale until a sync back, and it cannot know that (bug 5422).

## Options

| Option | Why not |
|---|---|
| The client remembers that it has turned | A restore mostly runs on another machine, with nothing but the client's file |
| Ask the standby, and only warn if it is silent | A script gets a stale version with exit 0 |
| Take the standby's newest version, whoever wrote it | A stolen `copy` token there could then choose what a client restores |
| **List the key at both sites, and count what this client has signed** | Chosen |

A version that the first site has, or has a tombstone of, is its own to judge. Of the others, the standby's order decides if it has
a copy of the first site's newest. Otherwise the writer's uptime does, if the dates agree. Where neither tells, the read names both.

## The cost

A read of the newest version needs both sites, or a flag. It lists the key's versions at each, and `ls` all versions under its
prefix. A mount asks only as it starts.

A signature does not cover a version's id or date, since a grid assigns those. So another token at the standby could store an old
version of the client's anew. An original therefore counts only if the twin has written it, and a copy only if no other version at
either site bears its signature. A `copy` token that has kept a version which both sites have since deleted can still do so.
