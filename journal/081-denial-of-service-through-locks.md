# Denial of service through retention locks

*2027-01-05*

## A refusal that looked at every version

Remembered refusals are bounded in bytes, but nothing bounded the work of one. A deletion of all versions up to some
number collected them, looked for a lock, and only then was refused. A leader did so on arrival, in its batch, and when
it applied the record.

A `write` token with the usual limits wrote 110,000 versions of one key in 9 s, locked the last, and sent the deletion
from 960 tasks for 20 s, on a local grid of 16 nodes. Another domain's `put` failed after its 15 s. The leader's node
stopped answering, its terms were ended, and the attack went on to the next leader. Five nodes passed 800 MiB, since
each waiting request held its list of versions.

| Option | Why it lost |
|---|---|
| Charge a refusal for the versions that it names | A client that hangs up before its turn is never charged. |
| Limit the versions that one deletion may name | A deletion would no longer be refused as a whole. |
| Keep the locks in the order of their ends | Locks outside the named range have to be passed over, and a client can make as many. |
| **A tree over the locked versions, whose nodes know their latest end** | Chosen. It follows from the roots, so no format changes. |

None of the losers was built. On arrival a leader now tries only the one version that decides the request, since copies
of a deletion that will succeed cost as much while they wait.

With that, and in a debug build, the same attack got 83,000 refusals in its 20 s. The other domain's `put` took 0.5 s,
no term ended, and the leader's node stayed under 250 MiB.

## A hold in the request

The S3 endpoint wrote a version, and then held it by an amendment. A token with room for one request shows the gap: the
put failed, and its version stayed without its legal hold. A root request now carries the hold.

That lets any `append` token hold what it writes, so the token's longest lock bounds it. A legal hold has no end. For
one of those the endpoint signs itself a token without the bound, and checks any retention of that put by its own clock.
The same check closes a way round the bound: a `write` token could give a bucket a default of 100 years in compliance
mode, for an administrator's puts to carry out.

## What was tried and left

| Attack, by one token | Another domain's `put` of 5 MB |
|---|---|
| None | 0.1 s |
| Listings that pass over 110,000 versions of another domain | 0.4 s |
| Reads of 4,096 blocks of four bytes | 0.2 s |
| 12,000 pointer blocks of 1,024 children, all to one supernode | Up to 12 s. Its `get` and `rm` took under 0.2 s. |

The last needs a fair share of the log for each token, which is a quota, and there are none yet.
