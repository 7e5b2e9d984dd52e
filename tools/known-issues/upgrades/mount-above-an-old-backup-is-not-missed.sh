#!/bin/bash
# 0.2.0 backs up home/alice, where home is a mount. After the upgrade that mount fails, and a stale folder shows beneath it.
# Its backup exits 0. CONTROL=1 makes the first backup after the upgrade.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
first_night() { must gridvault backup alice home/alice; }
mkdir -p home/alice; echo stale >home/alice/.profile
must mount -t tmpfs none home
mkdir home/alice; echo work >home/alice/thesis
of_old up first
is_control || of_old first_night
upgrade first
is_control && first_night
must umount home
gridvault backup alice home/alice 2>said && bug "the backup exited 0 without the mount"
cat said
must grep -q -e --allow-empty said
