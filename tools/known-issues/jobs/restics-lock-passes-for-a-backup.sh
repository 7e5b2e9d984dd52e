#!/bin/bash
# Wrong: restic writes a lock file before it does anything, and then deletes it. The morning check counts that as the
# bucket's backup. So a client whose every backup fails, or that only runs `check` or `snapshots`, is "done" for ever.
# Right: the job is overdue, since nothing that has been stored in its time is still there. The control runs no restic
# after the first night.
. "$(dirname "$0")/lib.sh"
up
token web1 --role write --domain acme --expect-every 15s
set -a
# shellcheck source=/dev/null
. grid/s3.env
eval "$(gridvault s3 env --config web1.toml)"
set +a
export RESTIC_PASSWORD=x RESTIC_REPOSITORY=s3:$AWS_ENDPOINT_URL/restic
mkdir data; seq 1000 >data/ledger
must timeout 60 restic -q init
must timeout 60 restic -q backup data
sleep 17
gridvault overdue && { echo "it was never overdue" >&2; exit 2; }
if ! is_control; then
    # A run that fails once it has its lock.
    timeout 60 restic -q backup data --parent 0123456789abcdef && exit 2
fi
gridvault overdue --all
! gridvault overdue || bug "a failed restic run has made the overdue job done, though the bucket has no new object"
