//! `gridvault lock`: makes a version undeletable for a time (a retention lock).

use std::time::Duration;

use anyhow::Context;
use gridvault_api::{Key, Until, Version};

use super::{
    console::{named, note, shown},
    target::{DomainArg, parse_version},
};
use crate::{connect::GridArgs, units::parse_lock_duration};

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name
    key: Key,
    /// For this long from now, nobody can delete the version, not even an administrator
    #[arg(long = "for", value_name = "DURATION", value_parser = parse_lock_duration)]
    length: Duration,
    /// Which version [default: the newest]
    #[arg(long, value_name = "V", value_parser = parse_version)]
    version: Option<Version>,
    #[command(flatten)]
    domain: DomainArg,
}

pub async fn run(grid: &GridArgs, Args { key, length, version, domain }: Args) -> anyhow::Result<()> {
    let scope = domain.connect(grid).await?;
    let client = &scope.client;
    let lock = async {
        let found = scope.look_up(&key, version).await?;
        client.lock(&key, found.version, Until::After(length)).await
    };
    let root = lock.await.with_context(|| format!("cannot lock {}", shown(&key)))?;
    note(format_args!("Locked {} until {}", named(&root), root.lock_ends()));
    Ok(())
}
