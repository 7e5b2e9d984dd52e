#!/bin/bash
# The clocks were ahead for the first of four versions. Three are copied late, and one of those once more. It lands before
# its older neighbour. In the control, the clocks are always right.
# shellcheck source=lib.sh
. "$(dirname "$(realpath "$0")")/lib.sh"
sync_again() { quietly at first sync --to second/client.toml --again; }
remove_copy_of() {
    quietly at second rm db --version "$(at second ls --versions --json | jq "select(.origin.version == $1) | .version")"
}
up second
if is_control; then up first; else ahead_by 5m up first; fi
quietly at first put db -- echo monday
down first; up first
for day in tuesday wednesday thursday; do quietly at first put db -- echo $day; done
sync_again
for version in 1 2 3; do remove_copy_of $version; done
sync_again
remove_copy_of 2
sync_again
for version in 3 4; do remove_copy_of $version; done
[[ $(at second get db) == tuesday ]] || bug "of monday's and tuesday's copies, monday's passes for the newer"
