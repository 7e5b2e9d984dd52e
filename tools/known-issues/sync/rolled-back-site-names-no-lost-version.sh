#!/bin/bash
# A site is rolled back to before it took copies. `sync --deletions` from it should name the version that it has lost, and
# exit 1, but says nothing. CONTROL=1 takes the snapshot after the first sync.
. "$(dirname "$0")/lib.sh"
up first; up second
is_control || snapshot second
echo monday | must at first put db
must sync_to first second
is_control && snapshot second
echo tuesday | must at second put db
must sync_to second first
roll_back second
sync_to second first --deletions && bug "the source has lost a version, and sync exits 0"
exit 0
