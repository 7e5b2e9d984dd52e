//! Deletes abandoned multipart uploads, and parts whose upload is gone, after applying the lifecycle rules. Every
//! endpoint does so, which is harmless.

use std::{convert::Infallible, pin::pin, time::Duration};

use futures::TryStreamExt;
use gridvault_block::Domain;
use gridvault_client::Client;
use s3s::S3Result;
use tokio::time::sleep;

use super::{discard, discard_parts};
use crate::{
    caller::Caller,
    errors::InS3Terms,
    lifecycle::apply::apply_all,
    names::{PARTS, UPLOADS, UploadName},
};

const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

pub async fn sweep_for_ever(
    records_client: Client,
    caller_in: impl Fn(Domain) -> Caller + Sync,
    abandon_after: Duration,
) -> Infallible {
    loop {
        // Add jitter, so that the endpoints do not all sweep at once.
        sleep((abandon_after / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE).mul_f64(rand::random_range(0.5..1.0))).await;
        if let Err(error) = apply_all(&records_client, &caller_in).await {
            tracing::warn!(%error, "cannot apply lifecycle rules");
        }
        if let Err(error) = sweep(&records_client, &caller_in, abandon_after).await {
            tracing::warn!(%error, "cannot sweep away abandoned uploads");
        }
    }
}

async fn sweep(
    records_client: &Client,
    caller_in: &(impl Fn(Domain) -> Caller + Sync),
    abandon_after: Duration,
) -> S3Result<()> {
    let mut records = pin!(records_client.list(UPLOADS, false));
    while let Some(record) = records.try_next().await.s3()? {
        // The grid has dated the upload and its parts, so only the grid's time says how old they are.
        let now_ms = records_client.grid_time(&record.key).await.s3()?.earliest_ms;
        let idle_since_ms = now_ms.saturating_sub(abandon_after.as_millis().try_into().unwrap_or(u64::MAX));
        let Some(name) = UploadName::of_record(&record.key).filter(|_| record.arrived_ms < idle_since_ms) else {
            continue;
        };
        // A part may come while this endpoint stalls.
        let caller = caller_in(record.domain);
        let ticket = caller.lapsing(caller.records_client.ticket(&record.key).await.s3()?);
        let parts = records_client.list(&name.parts(), false);
        if parts.try_all(|part| async move { part.arrived_ms < idle_since_ms }).await.s3()? {
            tracing::info!(object = ?name.object, name.id, "an upload has been abandoned");
            discard(&caller.records_client, &name, record.version, Some(ticket)).await?;
        }
    }
    // An upload's record is written before its parts, so a part without a record is an orphan.
    let (mut parts, mut last) = (pin!(records_client.list(PARTS, false)), None);
    while let Some(part) = parts.try_next().await.s3()? {
        let Some((name, _)) = UploadName::of_part(&part.key).filter(|(it, _)| last.as_ref() != Some(it)) else {
            continue;
        };
        if records_client.look_up(&name.record()?, None).await.if_found()?.is_none() {
            discard_parts(records_client, &name).await?;
        }
        last = Some(name);
    }
    Ok(())
}
