#!/bin/bash
# Ransomware has renamed the files of a disk that is over half full. The rollback deletes only after all is restored, so it fails
# for lack of room each time. CONTROL=1 has a larger disk.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
up first
mkdir home; must mount -t tmpfs -o "size=$(is_control && echo 30 || echo 10)M" none home
head -c 6M /dev/urandom >home/thesis
must gridvault backup home home
mv home/thesis home/thesis.locked
for _ in 1 2; do gridvault restore home home --delete && exit; done
bug "two rollbacks have failed, and left: $(ls home)"
