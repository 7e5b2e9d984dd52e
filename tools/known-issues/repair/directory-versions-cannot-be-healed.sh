#!/usr/bin/env bash
# Directories of small files get a full and an incremental backup. After a loss, each is backed up again, unchanged.
. "$(dirname "$(realpath "$0")")/lib.sh"
up
for d in {1..6}; do mkdir dir$d; head -c 20M /dev/urandom | split -b 10K -a 4 -d - dir$d/; done
for night in 1 2; do sleep 3; for d in {1..6}; do gv backup dir$d dir$d 2>/dev/null || no_setup "no backup"; done; done
for d in {1..6}; do for file in dir$d/*0; do head -c 10K /dev/urandom >$file; done; done
sleep 3; for d in {1..6}; do
    gv backup dir$d dir$d --json 2>/dev/null | jq -e '.read_files < 1000' >/dev/null || no_setup "the third backup is not incremental"
done
destroy_nodes $(peers 0 4)

broken=0 unhealed=0
for d in {1..6}; do
    gv verify dir$d --version 3 >/dev/null 2>&1 && continue
    broken=$((broken + 1))
    gv backup dir$d dir$d --base-version 3 2>backup.log || tail -1 backup.log
    gv verify dir$d --version 3 >/dev/null 2>&1 || unhealed=$((unhealed + 1))
done
[ $broken -gt 0 ] || no_setup "no version has lost a block"
echo "still broken after a backup of the very same directory with --base-version 3: $unhealed of $broken versions"
[ $unhealed = 0 ]
