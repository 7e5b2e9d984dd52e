#!/bin/bash
# One token backs up a user's tree, which has a mount, as uid/DATE/1001. The first backup of another user's is incomplete for
# lacking that mount, since 1002 passes for a time of day. CONTROL=1 has numbers that are no times.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
up first
one=1001 other=1002
is_control && one=7001 other=7002
mkdir -p one/media other/media
must mount -t tmpfs none one/media
echo 1 | tee one/media/file one/file other/file >/dev/null
must gridvault backup "uid/2026-03-01/$one" one
gridvault backup "uid/2026-03-01/$other" other 2>said && exit 0
cat said
must grep -q -e --allow-empty said
bug "the first backup of $other was taken for a later one of $one"
