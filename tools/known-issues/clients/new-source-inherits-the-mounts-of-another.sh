#!/bin/bash
# Two sources are mounted at one path in turn, and backed up as ct/101 and ct/102. Only the first has a mount within it. The
# second's backup is incomplete for lacking that. CONTROL=1 gives the second a path of its own.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
up first
mkdir -p one/media other/media snapshot elsewhere
must mount -t tmpfs none one/media
echo 1 | tee one/media/file one/file other/file >/dev/null
must mount --rbind one snapshot
must gridvault backup ct/101 snapshot
must umount -R snapshot
path=snapshot
is_control && path=elsewhere
must mount --rbind other $path
gridvault backup ct/102 $path 2>said && exit 0
cat said
must grep -q -e --allow-empty said
bug "ct/102 is expected to have the mount of ct/101"
