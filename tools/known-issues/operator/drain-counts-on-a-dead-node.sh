#!/usr/bin/env bash
# One of 13 nodes is dead, and its data has been rebuilt. `node preview --drain` says that another's slots would not fit,
# but `node drain`, which cannot be taken back, is accepted and never ends. CONTROL=1 leaves all nodes up.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"
up 13 'rebuild_after = "2s"'
must gridvault put key -- head -c 20M /dev/urandom
if ! is_control; then
    stop n1
    must within 90 status_is '.health == "healthy" and any(.nodes[]; (.up | not) and .slots == 0)'
fi
gridvault node preview --drain n2
gridvault node drain n2 --timeout 15s && { echo "ok: it is drained"; exit 0; }
status_is 'any(.nodes[]; .draining)' && bug "the drain was accepted, and cannot finish"
echo "ok: it is refused"
