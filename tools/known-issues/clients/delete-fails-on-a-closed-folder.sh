#!/bin/bash
# An ordinary user rolls back a tree in which they have made a folder that they cannot enter. CONTROL=1 leaves it open.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
up first
mkdir in; echo text >in/file; chown -R 1234:1234 in
must gridvault backup tree in
mkdir in/new; touch in/new/file; chown -R 1234:1234 in
is_control || chmod 644 in/new
must install -m 644 "$GRIDVAULT_CONFIG" user.toml
must install "$GRIDVAULT_BIN" program
setpriv --reuid 1234 --regid 1234 --clear-groups ./program --config user.toml restore tree in --delete || bug "it exits $?"
