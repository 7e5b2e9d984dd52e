#!/bin/bash
# 0.2.0 copies an object with a legal hold. After the upgrade the hold is lifted at the source, and the mirror keeps it.
# CONTROL=1 makes the copy after the upgrade.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
sync_them() { must at first sync --to second/client.toml --deletions; }
hold() { must s3 first <<<"s3.put_object_legal_hold(Bucket='books', Key='a', LegalHold={'Status': '$1'})"; }
of_old up first; of_old up second
must s3 first <<<"s3.create_bucket(Bucket='books', ObjectLockEnabledForBucket=True); s3.put_object(Bucket='books', Key='a', Body=b'x')"
hold ON
is_control || of_old sync_them
upgrade first; upgrade second
sync_them
hold OFF
sync_them
status=$(s3 second <<<"print(s3.head_object(Bucket='books', Key='a').get('ObjectLockLegalHoldStatus'))") || exit 2
[[ $status == OFF ]] || bug "the copy is still held"
