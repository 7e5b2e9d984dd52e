//! `gridvault lock`: makes a version undeletable for a time (a retention lock).

use std::time::Duration;

use anyhow::Context;
use gridvault_api::{Key, Until};

use super::{
    console::{named, note, shown},
    target::{DomainArg, VersionArg},
};
use crate::{connect::GridArgs, units::parse_lock_duration};

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name
    key: Key,
    /// For this long from now, nobody can delete the version, not even an administrator
    #[arg(long = "for", value_name = "DURATION", value_parser = parse_lock_duration)]
    length: Duration,
    #[command(flatten)]
    version: VersionArg,
    #[command(flatten)]
    domain: DomainArg,
}

pub async fn run(grid: &GridArgs, Args { key, length, version, domain }: Args) -> anyhow::Result<()> {
    let scope = domain.connect(grid).await?;
    if let Some(until_ms) = version.newest_until_ms() {
        let among = gridvault_client::Among::Key(&key, until_ms);
        scope.refuse_if_behind(grid, among).await.with_context(|| format!("cannot lock {}", shown(&key)))?;
    }
    let (client, version) = (&scope.client, version.resolve(&scope, &key, false).await?);
    let lock = async {
        let found = scope.look_up(&key, version).await?;
        client.lock(&key, found.version, Until::After(length)).await
    };
    let root = lock.await.with_context(|| format!("cannot lock {}", shown(&key)))?;
    note(format_args!("Locked {} until {}", named(&root), root.lock_ends()));
    Ok(())
}
