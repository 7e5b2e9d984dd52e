#!/bin/bash
# `domain rm` and `gc --erase` at the second site, while an administrators' sync is copying. The copy lands afterwards in a
# domain without a name. CONTROL=1 lets the sync end first.
. "$(dirname "$0")/lib.sh"
up first; up second
must at first token create acme --role append --domain acme --out acme.toml
echo x | must as acme put small
must sync_to first second
noise 8M | must as acme put db
sync_to first second --limit 1MiB &
sleep 2
is_control && wait
must at second domain rm acme
wait
must at first domain rm acme
must at second gc --erase
at second domain list
sync_to first second --deletions
at second domain rm acme
at second ls | grep . && bug "the removed tenant's backup is still at the second site"
exit 0
