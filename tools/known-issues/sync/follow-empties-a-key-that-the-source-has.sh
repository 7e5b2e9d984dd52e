#!/bin/bash
# After a failover and the way back, the first site keeps only the failover's version, and the second deletes that one.
# `--follow --deletions` then deletes the key's last copy without a word, and never copies the other. CONTROL=1 runs it once.
. "$(dirname "$0")/lib.sh"
up first; up second
echo monday | must at first put db
must sync_to first second
echo tuesday | must at second put db
must sync_to second first
must at first expire --keep-last 1 --now db
must at second rm db --version 2
if is_control; then sync_to first second --deletions; else sync_to first second --deletions --follow --every 1s & sleep 6; fi
must at first get db
at second get db || bug "the mirror has deleted the last copy of a key that the source still has"
