use std::time::Duration;

use anyhow::Context;
use gridvault_api::{Key, Until, Version};
use gridvault_client::Client;

use super::console::{named, note, shown};
use crate::units::parse_duration;

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name
    key: Key,
    /// How long from now nobody, an administrator included, can retire it
    #[arg(long = "for", value_name = "DURATION", value_parser = parse_duration)]
    length: Duration,
    /// Which version [default: the newest]
    #[arg(long, value_name = "V")]
    version: Option<u64>,
}

pub async fn run(client: &Client, Args { key, length, version }: Args) -> anyhow::Result<()> {
    let lock = async {
        let found = client.look_up(&key, version.map(Version)).await?;
        client.lock(&key, found.version, Until::After(length)).await
    };
    let root = lock.await.with_context(|| format!("cannot lock {}", shown(&key)))?;
    note(format_args!("Locked {} until {}", named(&root), root.lock_ends()));
    Ok(())
}
