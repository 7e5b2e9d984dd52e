#!/bin/bash
# After a user's restore was interrupted
# with Ctrl-C and run again, their read-only folder stays writable. CONTROL=1 has no -x, and no interruption.
# shellcheck source=/dev/null
. "$(dirname "$0")/lib.sh"
mkdir -p srv/spool in/sealed own; touch srv/motd; head -c 20M /dev/urandom >in/sealed/file
must mount -t tmpfs -o mode=2770,gid=50 none srv/spool
option=(-x); is_control && option=()
must gridvault backup srv srv "${option[@]}"
must gridvault restore srv srv
chmod 555 in/sealed; chown -R 1234:1234 in own
must gridvault backup tree in
install -m 644 grid/client.toml user.toml; cp "$(command -v gridvault)" program; rm in/sealed/file
restore=(setpriv --reuid 1234 --regid 1234 --clear-groups env --default-signal "XDG_CACHE_HOME=$PWD/own"
    ./program --config user.toml restore tree in sealed/file)
is_control || timeout -s INT 3 "${restore[@]}" --limit 100KiB
must "${restore[@]}"
modes=$(stat -c %a srv/spool in/sealed | xargs); bad=1; [[ $modes == '2770 555' ]] && bad=0
verdict $bad "the modes were 2770 555, and are $modes"
