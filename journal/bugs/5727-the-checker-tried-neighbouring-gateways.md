# 5727. The checker tried neighbouring gateways

**Who found it.** The fault test's checker, beside a night on 240 separate nodes.

**How it showed.** It reported three reads as unserved for 20 to 22 s, where 15 are allowed. Two ended with "no answer in 10s".

**The cause** is inferred, since the record was not kept. The checker's raw caller tried the gateways in the order of their numbers, for 10 s each. The two starved nodes were neighbours in that order, and the killed
one came next. The third report's last error came just when the coordinator found the fourth cut off. A real client shuffles its gateways, and leaves those that the grid calls slow.

**The fix** is in the checker, which now tries them in a random order. Its limits are as they were. That has not been run on separate machines.

**Beside it.** Those four nodes shared a machine with two more. While the starved ones had traffic, that machine resent 250 to 790 segments a second, and otherwise under ten. Single connections hung for over 6 s while
pings passed, so all six nodes were rightly called slow, one after another. A backup that met several of them stalled for 19 s. A peer that answers pings is still waited for 6 s.
