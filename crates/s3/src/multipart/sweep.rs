//! Deletes uploads that nobody will complete, and parts whose upload is gone. Every endpoint does, to no harm.

use std::{convert::Infallible, pin::pin, time::Duration};

use futures::TryStreamExt;
use gridvault_client::Client;
use s3s::S3Result;
use tokio::time::sleep;

use super::discard;
use crate::{
    errors::InS3Terms,
    names::{PARTS, UPLOADS, UploadName},
    record::now_ms,
};

const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

pub async fn sweep_for_ever(clerk: Client, abandon_after: Duration) -> Infallible {
    loop {
        // At random, so that many endpoints do not sweep together.
        sleep((abandon_after / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE).mul_f64(rand::random_range(0.5..1.0))).await;
        let idle_since_ms = now_ms().saturating_sub(abandon_after.as_millis().try_into().unwrap_or(u64::MAX));
        if let Err(error) = sweep(&clerk, idle_since_ms).await {
            tracing::warn!(%error, "cannot sweep away abandoned uploads");
        }
    }
}

async fn sweep(clerk: &Client, idle_since_ms: u64) -> S3Result<()> {
    let mut records = pin!(clerk.list(UPLOADS, false));
    while let Some(record) = records.try_next().await.s3()? {
        let Some(name) = UploadName::of_record(&record.key).filter(|_| record.time_ms < idle_since_ms) else {
            continue;
        };
        let parts = clerk.list(&name.parts(), false);
        if parts.try_all(|part| async move { part.time_ms < idle_since_ms }).await.s3()? {
            tracing::info!(object = ?name.object, name.id, "an upload has been abandoned");
            discard(clerk, &name, Some(&record)).await?;
        }
    }
    // A part is stored after its upload's record, so one without a record is not merely early.
    let (mut parts, mut last) = (pin!(clerk.list(PARTS, false)), None);
    while let Some(part) = parts.try_next().await.s3()? {
        let Some((name, _)) = UploadName::of_part(&part.key).filter(|(it, _)| last.as_ref() != Some(it)) else {
            continue;
        };
        if clerk.look_up(&name.record()?, None).await.if_found()?.is_none() {
            discard(clerk, &name, None).await?;
        }
        last = Some(name);
    }
    Ok(())
}
