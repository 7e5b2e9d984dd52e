#!/bin/bash
# The first site's clocks were once ahead, and have long been right again. Every backup that a sync back brings is put behind
# that one version, and so behind all that followed it: `get` gives an older one. CONTROL=1 leaves the clocks alone.
# Needs Debian's libfaketime.
. "$(dirname "$0")/lib.sh"
library=$(echo /usr/lib/*/faketime/libfaketimeMT.so.1)
must test -e "$library"
if is_control; then up first; else LD_PRELOAD=$library FAKETIME=+400d FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 up first; fi
echo monday | must at first put db
down first; up first; up second
for day in tuesday wednesday; do echo $day | must at first put db; done
must sync_to first second
echo thursday | must at second put db
must sync_to second first
at first ls --versions
at first expire --keep-last 1 --now --dry-run db
[[ $(at first get db) == thursday ]] || bug "after the way back, get gives $(at first get db), which is older than thursday by date and by number"
