#!/bin/bash
# The first site's clocks were ahead for Monday's backup, and right for Tuesday's. The second site has only Wednesday's.
# After a sync back, `get` refuses to choose, but S3 and a mount give Tuesday's. In the control, Monday's date is right.
# shellcheck source=lib.sh
. "$(dirname "$(realpath "$0")")/lib.sh"
up second
if is_control; then up first; else ahead_by 1h up first; fi
quietly at first put dumps/db -- echo monday
down first; up first
quietly at first put dumps/db -- echo tuesday
quietly at second put dumps/db -- echo wednesday
down first; ahead_by 2h up first
quietly at second sync --to first/client.toml
mkdir shown; at first mount shown 2>/dev/null &
eventually mountpoint -q shown
by_mount=$(cat shown/dumps/db/latest)
by_s3=$(ahead_by 2h s3 first <<<'print(s3.get_object(Bucket="dumps", Key="db")["Body"].read().decode())')
[[ "$by_mount $by_s3" != *tuesday* ]] || bug "the mount gives '$by_mount' and S3 '$by_s3', though wednesday is later"
