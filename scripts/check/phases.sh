# Sourced by .ci/run and scripts/check/nightly: runs checks, times them, and keeps their output in the folder $1.
# shellcheck shell=bash

phases=$1
rm -rf "$phases"
mkdir -p "$phases"

# The CPU seconds of the whole machine. A phase's own leave out the grids' daemons, which are no children of it.
busy_seconds() {
    awk -v ticks="$(getconf CLK_TCK)" '$1 == "cpu" { print int(($2 + $3 + $4 + $7 + $8) / ticks) }' /proc/stat
}
busy_at_first=$(busy_seconds)

# loud_phase NAME COMMAND...: shows the output as it comes.
loud_phase() (
    local log=$phases/$1.log began=$SECONDS outcome=passed TIMEFORMAT='%0U %0S' user system
    { time { ("${@:2}") 2>&1 | tee "$log" >&3 || outcome=FAILED; }; } 3>&1 2>"$log.cpu"
    read -r user system <"$log.cpu"
    rm "$log.cpu"
    printf '%-18s %6d %6d %6d  %s\n' "$1" "$began" $((SECONDS - began)) $((user + system)) $outcome >>"$phases/phases"
    [[ $outcome == passed ]]
)

# phase NAME COMMAND...: shows the output only after a failure, so that several can run at once.
phase() {
    loud_phase "$@" >/dev/null || { cat "$phases/$1.log" && echo "The phase $1 has failed" && false; } >&2
}

print_phases() {
    printf '%-18s %6s %6s %6s\n' "In seconds" began took CPU
    sort -k2 -n "$phases/phases"
    printf '%-18s %6d %6d %6d  on %d cores\n' machine 0 $SECONDS $(($(busy_seconds) - busy_at_first)) "$(nproc)"
}

no_phase_has_failed() {
    ! grep -q FAILED "$phases/phases"
}
