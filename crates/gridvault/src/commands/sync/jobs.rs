//! Tells the target what the clients that have a token of both grids have done at the source, for its morning check.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::bail;
use futures::try_join;
use gridvault_api::{AdminCommand, AdminReply, JobRecord, SiteCommand};
use gridvault_block::Domain;
use gridvault_client::Client;

use super::{batches, marks::Before};

/// The records that the target lacks, under its own tokens. Ask before the versions are copied, so that no job is done there
/// whose backup has yet to come.
pub async fn news([source, target]: [&Client; 2], before: &Before) -> anyhow::Result<Vec<JobRecord>> {
    // The target's own word counts for which token is whose twin.
    let twins = BTreeMap::from_iter(before.target.tokens.iter().filter(|it| !it.revoked).filter_map(|token| {
        let twin = before.target.sites.twins.get(&token.grant.serial).filter(|twin| twin.grid == before.source.grid)?;
        Some((twin.serial, &token.grant))
    }));
    if twins.is_empty() {
        return Ok(Vec::new());
    }
    let (records, known) = try_join!(list(source), list(target))?;
    let known = BTreeMap::from_iter(known.iter().map(|it| ((it.token, it.name.as_str()), it)));
    let renamed = records.into_iter().filter_map(|record| {
        let twin = twins.get(&record.token)?;
        Some(JobRecord { token: twin.serial, domain: twin.domain, ..record })
    });
    Ok(renamed.filter(|it| known.get(&(it.token, it.name.as_str())).is_none_or(|known| it.adds_to(known))).collect())
}

/// Copies the records of the target's domains whose sync is `complete`.
pub async fn copy(target: &Client, mut news: Vec<JobRecord>, complete: &BTreeSet<Domain>) -> anyhow::Result<()> {
    news.retain(|record| complete.contains(&record.domain));
    Ok(batches::send(target, &news, SiteCommand::MAX_ITEMS, SiteCommand::CopyJobs).await?)
}

async fn list(client: &Client) -> anyhow::Result<Vec<JobRecord>> {
    match client.execute(AdminCommand::Sites(SiteCommand::ListJobs)).await? {
        AdminReply::JobRecords(records) => Ok(records),
        _ => bail!("the grid did not answer with its jobs"),
    }
}
