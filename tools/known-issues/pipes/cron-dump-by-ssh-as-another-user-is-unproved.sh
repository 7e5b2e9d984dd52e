#!/bin/bash
# Root's crontab has `runuser -u backup -- gridvault put KEY --replace -- ssh db1 pg_dump` (or sudo -u, or setpriv). cron gives
# a new session an empty pipe, and ssh reads its stdin unasked. Here `cat >/dev/null` stands for that.
# Wrong: every night's dump is unproved, so --replace exits 1 and retention deletes nothing. put may not look at root's /proc/PID/fd/0.
# Right: it is proved. The control stays root.
. "$(dirname "$0")/lib.sh"
chmod -R a+rX "$T/grid"; mkdir -m 777 home; cp "$PROGRAM" home/gridvault
is_control && user=root || user=nobody
line="runuser -u $user -- env HOME=$T/home XDG_CACHE_HOME=$T/home XDG_STATE_HOME=$T/home $T/home/gridvault put db1/dump --replace -- sh -c 'cat >/dev/null; date +%N'"
for _ in 1 2 3; do
    python3 -c 'import subprocess, sys; subprocess.run(["/bin/sh", "-c", sys.argv[1]], input=b"", start_new_session=True)' "$line && echo done" 2>put.log
    grep -q Stored put.log || broken "$(cat put.log)"
done
must gridvault ls db1/dump --versions
grep -q unproved must.log && fault "$(grep -c unproved must.log) of 3 nights are unproved: $(tail -n 1 put.log)"
right "the dumps are proved"
