#!/bin/bash
# An ordinary user restores one file into a read-only folder of their own, and the restore gets SIGKILL. The folder is left
# writable, and stays so after the restore has been run again. CONTROL=1 sends SIGTERM.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
up first
mkdir -p in/sealed; head -c 20M /dev/urandom >in/sealed/file; chmod 555 in/sealed; chown -R 1234:1234 in
must gridvault backup tree in
rm in/sealed/file
must install -m 644 "$GRIDVAULT_CONFIG" user.toml
must install "$GRIDVAULT_BIN" program
restore=(setpriv --reuid 1234 --regid 1234 --clear-groups ./program --config user.toml restore tree in sealed/file)

"${restore[@]}" --limit 50KiB &
is_writing() { [[ $(readlink "/proc/$!"/fd/*) == *sealed/* ]]; }
eventually is_writing
if is_control; then kill -TERM $!; else kill -KILL $!; fi
wait $!
must "${restore[@]}"
mode=$(stat -c %a in/sealed)
[[ $mode == 555 ]] || bug "the folder's mode was 555, and is $mode"
