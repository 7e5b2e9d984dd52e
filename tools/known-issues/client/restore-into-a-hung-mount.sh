#!/bin/bash
# A restore into a mount that hangs ignores --timeout. CONTROL=1 lets the mount answer.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"
need bindfs
mkdir nas remote in; echo 1 >in/file
must gridvault backup plain in
bindfs -f -o attr_timeout=0 remote nas & server=$!
until mountpoint -q nas; do must kill -0 $server; sleep 0.1; done
is_control || kill -STOP $server
timeout -s KILL 30 gridvault --timeout 3s restore plain nas/out; code=$?
kill -9 $server
verdict $((code == 137)) "the restore exits $code (137: killed after 30 s)"
