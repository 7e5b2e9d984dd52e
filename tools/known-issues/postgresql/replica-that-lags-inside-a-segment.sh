#!/bin/bash
# A replica has half of the old primary's last archived segment, and is promoted. Wrong: a recovery to the end opens without the order
# in the other half, with no "timeline 2 lacks". CONTROL: the replica lags by one more segment, and the recovery stops as it should.
. "$(dirname "$0")/postgresql.sh"; give_token --prefix db1/; new_server real; base_backup || broken "$(cat base.log)"
archive_orders 1; replica r; sql "insert into orders values (2)"; sleep 1; stop_server r fast
archive_orders 3; is_control && archive_orders 33
stop_server real; export PGPORT=5002; start_server r; sql "select pg_promote()" >/dev/null; archive_orders 4; stop_server r fast
recover new || { grep -q 'timeline 2 lacks' pg/new.log && right "it stopped, and said why"; broken "$(why_not new)"; }
fault "order 3 was archived, and the server opened with $(orders)"
