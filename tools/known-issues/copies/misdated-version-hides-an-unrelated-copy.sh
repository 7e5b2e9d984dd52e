#!/bin/bash
# The first site's clocks were ahead for Monday's backup, and right for Tuesday's. The second site has only Wednesday's.
# A sync back, after the wrong date has passed, puts that behind both. In the control, Monday's date is right.
# shellcheck source=lib.sh
. "$(dirname "$(realpath "$0")")/lib.sh"
up second
if is_control; then up first; else ahead_by 1h up first; fi
quietly at first put db -- echo monday
down first; up first
quietly at first put db -- echo tuesday
quietly at second put db -- echo wednesday
down first; ahead_by 2h up first
quietly at second sync --to first/client.toml
[[ $(at first get db) == wednesday ]] || bug "get gives $(at first get db), though wednesday is later by date and by number"
