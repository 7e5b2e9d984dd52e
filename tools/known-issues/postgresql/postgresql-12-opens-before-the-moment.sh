#!/bin/bash
# Needs PGBIN=<bin of PostgreSQL 12> (micromamba create -p DIR -c conda-forge postgresql=12). The page is "for PostgreSQL 12 and later",
# but only 13 fails if the target is not reached. A replica is promoted; a recovery to a later moment follows `current`.
# Wrong: it opens at the promotion. CONTROL: no promotion.
grep -q 'PostgreSQL 13 and later' "${PROJECT:-.}/docs/postgresql.md" && { echo "Right: the page is not for 12"; exit 0; }
. "$(dirname "$0")/postgresql.sh"; give_token --prefix db1/; new_server real; base_backup || broken "$(cat base.log)"
postgres -V | grep -q ' 12\.' || broken "set PGBIN"
archive_orders 1; last=real
is_control || { replica r; stop_server real; last=r; export PGPORT=5002; sql "select pg_promote()" >/dev/null; }
archive_orders 2 3; wanted=$(now); archive_orders 4; stop_server $last fast
recover new "$wanted" || { is_control && broken "$(why_not new)"; right "it stopped: $(why_not new)"; }
[ "$(orders)" = "1 2 3" ] || fault "orders 1 to 3 were archived before the moment, and the server opened with $(orders)"
right "all are back"
