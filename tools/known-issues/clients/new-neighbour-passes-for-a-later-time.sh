#!/bin/bash
# One token backs up a user's sealed tree as uid/DATE/1001. The first backup of another user's, in plain text, is refused,
# since 1002 passes for a time of day. CONTROL=1 has numbers that are no times.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
up first
one=1001 other=1002
is_control && one=7001 other=7002
mkdir one other; echo 1 >one/file; echo 2 >other/file
echo "a long passphrase" >passphrase
quietly gridvault secret create secret --passphrase-file passphrase
must gridvault --secret secret --passphrase-file passphrase backup "uid/2026-03-01/$one" one
gridvault backup "uid/2026-03-01/$other" other
case $? in 0) ;; 77) bug "the first backup of $other was taken for a later one of $one" ;; *) exit 2 ;; esac
