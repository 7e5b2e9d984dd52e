#!/bin/bash
# While `put --replace` reads a block device, another program overwrites it. Some whole state must remain in the grid.
. "$(dirname "$0")/lib.sh"
need losetup
for night in 1 2 3; do head -c 200M /dev/urandom >state$night; done
must gv put disk state1
cp state2 image
device=$(losetup --find --show image) || no_setup "no loop device"
exec 3<"$device"
must losetup --detach "$device" # It goes once this script has closed it.
"$GRIDVAULT_BIN" put disk "$device" --replace & put=$!
stop_after $put 20000000
must dd if=state3 of="$device" bs=1M status=none
kill -CONT $put; wait $put; code=$?
must gv get disk got
for night in 1 2 3; do cmp -s got state$night && verdict 0 "put exited $code, and the newest version is state $night"; done
verdict 1 "put exited $code, and the only version is part of one state and part of the next"
