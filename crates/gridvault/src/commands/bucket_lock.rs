//! Gives a backup the default retention of the S3 bucket that its key lies in, as the endpoint does for an object.

use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use gridvault_api::{Grant, Key, Until};
use gridvault_client::{Client, LateProtection, Protection};
use gridvault_s3::{DefaultLock, Mode};

use super::console::{note, shown};

/// How long a backup that is ready to commit waits for the answer. Most keys lie in no bucket, so it does not fail without one.
const PATIENCE: Duration = Duration::from_secs(60);

/// Asks beside the backup. `None` if no bucket can have this key.
pub fn ask(client: &Client, grant: Option<Grant>, key: &Key, replaces: bool) -> Option<LateProtection> {
    let record = gridvault_s3::key_of_bucket_record(key)?;
    let asking = tokio::spawn(default_lock(client.clone(), record));
    let (client, key) = (client.clone(), key.clone());
    let deciding = async move {
        let answering = async {
            let Some(lock) = asking.await?? else { return Ok(None) };
            let length = allowed_length(lock, grant, &key);
            anyhow::Ok(Some(match lock.mode {
                Mode::Compliance => Protection::Lock(Until::After(length)),
                Mode::Governance => {
                    let now_ms = client.grid_time(&key).await?.latest_ms;
                    Protection::Hold { until_ms: now_ms.saturating_add(length.as_millis() as u64) }
                }
            }))
        };
        match tokio::time::timeout(PATIENCE, answering).await.context("the grid is slow to answer").flatten() {
            Ok(protection) => protection.inspect(|_| {
                if replaces {
                    note("warning: the bucket has a default retention, so the older versions stay");
                }
            }),
            Err(why) => {
                note(format_args!(
                    "warning: if {} lies in an S3 bucket, it gets no default retention: {why:#}",
                    shown(&key)
                ));
                None
            }
        }
    };
    Some(deciding.boxed().shared())
}

async fn default_lock(client: Client, record: Key) -> gridvault_client::Result<Option<DefaultLock>> {
    let record = client.for_optional_reads().await?.client.newest_own(&record).await?;
    Ok(record.as_ref().and_then(gridvault_s3::default_lock_in))
}

/// The grid would refuse the whole backup for a lock that is too long.
fn allowed_length(lock: DefaultLock, grant: Option<Grant>, key: &Key) -> Duration {
    let wanted = Duration::from_hours(24 * lock.days());
    let Some(longest) = grant.and_then(|grant| grant.longest_lock).filter(|longest| *longest < wanted) else {
        return wanted;
    };
    note(format_args!(
        "warning: {} gets less than its bucket's default retention of {} days, since the token's --longest-lock is shorter",
        shown(key),
        lock.days()
    ));
    longest
}
