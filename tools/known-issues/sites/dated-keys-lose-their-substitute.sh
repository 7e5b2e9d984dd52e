#!/usr/bin/env bash
# Under dated keys, a delta that has lost its base restores from the next backup. Two more nights end that, though the
# backup with the same content is still there. CONTROL=1 uses one key.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"
key() { if is_control; then echo db; else echo "db/2027-01-0$1"; fi; }
change() { /usr/bin/python3 -c "
import os
f = os.open('db', os.O_WRONLY)
for at in range($1 * 1000, 8 << 20, 30000): os.pwrite(f, b'changed', at)"; }
night() { quietly at first put "$(key "$1")" db; }
restores() { at first get "$(key 2)" --version "$(is_control && echo 2 || echo 1)" | cmp -s - second; }
up first
noise 9M >db; night 1
quietly gridvault local down --dir first
files=(first/data/node-0[1-4]/disk-1/chains/*/container-*)
up first
change 2; night 2; cp db second
for file in "${files[@]}"; do noise 40000 | must dd of="$file" bs=1000 seek=300 conv=notrunc status=none; done
at first verify >/dev/null 2>&1 && exit 2
night 3
must restores
for n in 4 5; do change $n; night $n; done
restores || bug "the second night no longer restores, though the third has the same content"
echo ok
