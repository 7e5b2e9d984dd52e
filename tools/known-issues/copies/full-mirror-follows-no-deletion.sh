#!/bin/bash
# A mirror is over its quota. The source deletes what has filled it, and writes a small version. However often it is synced
# and collected, the mirror keeps the old copy and refuses the new. CONTROL=1 sets a quota that has room for both.
# shellcheck source=lib.sh
. "$(dirname "$(realpath "$0")")/lib.sh"
sync_them() { at first sync --to second/client.toml --deletions; }
up first; up second
must at first put monday -- head -c 4M /dev/urandom
must sync_them
quota=2MiB
is_control && quota=20MiB
must at second domain set default --quota $quota
must at first put tuesday -- head -c 1M /dev/urandom
must at first rm monday
for _ in 1 2 3; do
    sleep 3
    sync_them
    must at second gc
done
keys=$(at second ls --json | jq -r .key | xargs)
[[ $keys == tuesday ]] || bug "the source has only tuesday, and its mirror has $keys"
