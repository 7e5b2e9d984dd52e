#!/bin/bash
# 0.2.0 locks a copy at the second site. After the upgrade a sync back exits 0, and the original can still be deleted.
# CONTROL=1 sets the lock after the upgrade.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
of_old up first; of_old up second
must of_old at first put db -- echo good
must of_old at first sync --to second/client.toml
is_control || must of_old at second lock db --for 30d
upgrade first; upgrade second
is_control && must at second lock db --for 30d
at second sync --to first/client.toml || exit 0
at first rm db
case $? in 77) ;; 0) bug "the copy is locked, sync exited 0, and the original has been deleted" ;; *) exit 2 ;; esac
