#!/bin/bash
# A backup could not read a file. A copy of its folder from a mount exits 0 without that file. CONTROL=1 lets the backup read
# it.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
up first
mkdir in view; echo 1 >in/open; echo 2 >in/closed
is_control || chmod 0 in/closed
setpriv --bounding-set=-dac_override,-dac_read_search "$GRIDVAULT_BIN" backup tree in
gridvault mount view &
is_there() { folder=$(find view -name open -printf '%h\n' -quit 2>/dev/null); [[ $folder ]]; }
eventually is_there
cp -a "$folder/." out || exit 0
[[ -e out/closed ]] || bug "cp -a exited 0 without the file"
