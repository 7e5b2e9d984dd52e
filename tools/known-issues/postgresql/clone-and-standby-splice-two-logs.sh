#!/bin/bash
# The first site is away, and the real server stores a segment at the standby. When it is back, a short-lived clone stores the same name
# there. Wrong: the recovery takes the clone's without a look at the standby, and opens with a splice of both logs. CONTROL: no clone.
. "$(dirname "$0")/postgresql.sh"; grid_up second; give_token --prefix db1/ --standby second/client.toml
new_server real; base_backup || broken "$(cat base.log)"; archive_orders 1
stop_server real fast; cp -a pg/real pg/clone; start_server real
gridvault sync --to second/client.toml >sync.log 2>&1 || broken "$(cat sync.log)"
gridvault local down --dir "$T/grid" >/dev/null 2>&1; archive_orders 2 3 4
gridvault local up --dir "$T/grid" >/dev/null 2>&1 || broken "the first site does not return"
is_control || { PGPORT=5002 start_server clone; PGPORT=5002 order 92; PGPORT=5002 wait_for 30 is_archived; stop_server clone; }
archive_orders 5; stop_server real
recover new || { is_control && broken "$(why_not new)"; right "it stopped: $(why_not new)"; }
[ "$(orders)" = "1 2 3 4 5" ] || fault "orders 1 to 5 were archived, and the server opened with $(orders)"
right "all are back"
