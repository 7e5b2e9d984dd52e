#!/bin/bash
# The mirror's domain is over its quota. The source deletes what filled it, but no sync follows that, since one new version
# is refused. CONTROL=1 writes no new version until the deletion has been followed.
. "$(dirname "$0")/lib.sh"
up first; up second
noise 20M | must at first put big
must sync_to first second
must at second domain set default --quota 10MiB
must at second gc
must at first rm big
is_control && { must sync_to first second --deletions; must at second gc; }
noise 2M | must at first put small
for _ in 1 2 3; do sync_to first second --deletions && exit 0; must at second gc; sleep 3; done
bug "the source has 2 MiB, and its mirror stays over a quota of 10 MiB"
