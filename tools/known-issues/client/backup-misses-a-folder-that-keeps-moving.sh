#!/bin/bash
# A folder is moved back and forth between two directories all the time. A backup must hold its files, or fail.
. "$(dirname "$0")/lib.sh"
mkdir -p home/{a/project,z}; echo x >home/notes
for n in {1..20}; do echo $n >home/a/project/file$n; done
python3 -c '
import os, time
while True:
    for old, new in ("az", "za"):
        os.rename(f"home/{old}/project", f"home/{new}/project")
        time.sleep(0.0005)' &
for ((try = 1; SECONDS < 45; try++)); do
    gv backup "home-$try" home >/dev/null 2>&1 || continue
    names=$(gv files "home-$try") || no_setup "cannot list the files"
    held=$(grep -o 'file[0-9]*$' <<<"$names" | sort -u | wc -l)
    ((held == 20)) || verdict 1 "backup $try exited 0 with $held of the 20 files"
done
verdict 0 "none of $((try - 1)) backups lacked a file in silence"
