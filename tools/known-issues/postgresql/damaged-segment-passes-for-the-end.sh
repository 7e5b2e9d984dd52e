#!/bin/bash
# One byte of a segment goes bad in pg_wal while it waits for the grid. Wrong: the recovery to the end opens with no error, although
# sound segments follow in the archive. Right: the hook refuses the segment, or the recovery stops. CONTROL: no bad byte.
. "$(dirname "$0")/postgresql.sh"; give_token --prefix db1/; new_server real; base_backup || broken "$(cat base.log)"
archive_orders 1
gridvault local down --dir "$T/grid" >/dev/null 2>&1
segment=$(sql "select pg_walfile_name(pg_current_wal_insert_lsn())"); order 2
is_control || printf '\xA5' | dd of="pg/real/pg_wal/$segment" bs=1 seek=60 conv=notrunc status=none
gridvault local up --dir "$T/grid" >/dev/null 2>&1 || broken "the grid does not return"
order 3; order 4; wait_for 90 is_archived || { is_control && broken "not archived"; right "the hook refused it"; }
stop_server real
recover new || { is_control && broken "$(why_not new)"; right "it stopped: $(why_not new)"; }
[ "$(orders)" = "1 2 3 4" ] || fault "orders 1 to 4 were archived, and the server opened with $(orders)"
right "all are back"
