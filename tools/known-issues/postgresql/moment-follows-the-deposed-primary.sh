#!/bin/bash
# A replica is promoted, and the old primary stays up for a while, and commits once (ANALYZE). A recovery to a moment between the two
# follows `current`. Wrong: it opens without the new primary's orders, and the hook's check for two servers never runs.
# CONTROL: the old primary is stopped at the promotion.
. "$(dirname "$0")/postgresql.sh"; give_token --prefix db1/; new_server real; base_backup || broken "$(cat base.log)"
archive_orders 1; replica r; is_control && stop_server real
export PGPORT=5002; sql "select pg_promote()" >/dev/null; archive_orders 2 3; wanted=$(now); archive_orders 4; stop_server r fast
is_control || { PGPORT=5001 sql "analyze orders"; stop_server real fast; }
recover new "$wanted" || recover other "$wanted" 's/= current/= latest/' || { is_control && broken "$(why_not other)"; right "it stopped: $(why_not other)"; }
[ "$(orders)" = "1 2 3" ] || fault "orders 1 to 3 were archived before the moment, and the server opened with $(orders)"
right "all are back"
