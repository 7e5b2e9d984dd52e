#!/bin/bash
# The second site gives a copy a governance retention of its own. A legal hold on the original then follows, but its end
# does not, and `sync` exits 0. CONTROL=1 leaves the retention out.
# shellcheck source=lib.sh
. "$(dirname "$(realpath "$0")")/lib.sh"
sync_them() { must at first sync --to second/client.toml --deletions; }
up first; up second
must s3 first <<<"s3.create_bucket(Bucket='books', ObjectLockEnabledForBucket=True); s3.put_object(Bucket='books', Key='a', Body=b'x')"
sync_them
is_control || must s3 second <<'END'
from datetime import datetime, timedelta, timezone
until = datetime.now(timezone.utc) + timedelta(seconds=3)
s3.put_object_retention(Bucket='books', Key='a', Retention={'Mode': 'GOVERNANCE', 'RetainUntilDate': until})
END
sleep 5
sync_them
for status in ON OFF; do
    must s3 first <<<"s3.put_object_legal_hold(Bucket='books', Key='a', LegalHold={'Status': '$status'})"
    sync_them
done
hold=$(s3 second <<<"print(s3.head_object(Bucket='books', Key='a').get('ObjectLockLegalHoldStatus'))") || exit 2
[[ $hold == OFF ]] || bug "the copy has not followed its original, and sync exited 0"
