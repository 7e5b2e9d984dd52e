//! `gridvault clock`: shows the grid's time, and confirms the nodes' clocks.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, bail};
use gridvault_api::{AdminCommand, Error, rfc3339};
use gridvault_client::Client;

use super::console::{note, print};

/// The nodes hear of a confirmation within a few heartbeats.
const POLLS: usize = 50;
const PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// Vouch that the nodes' clocks are right. Every lock and probation that has ended by them then ends, for good
    // Off by default, since only a person can tell a long outage from a wrong time server (journal 1281).
    #[arg(long)]
    confirm: bool,
}

pub async fn run(client: &Client, args: Args) -> anyhow::Result<()> {
    if args.confirm {
        let time_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
        client.execute(AdminCommand::ConfirmClocks { time_ms }).await.context("cannot confirm the clocks")?;
    }
    for _ in 0..POLLS {
        let too_few = || Error::Unavailable("too few nodes answer to tell the grid's time".into());
        let clock = client.status().await?.clock.ok_or_else(too_few)?;
        if args.confirm && clock.doubt().is_some() {
            tokio::time::sleep(PAUSE).await;
            continue;
        }
        print(format_args!("Nodes' clocks  {}\nGuarded time   {}", rfc3339(clock.wall_ms), rfc3339(clock.guarded_ms)))?;
        clock.doubt().into_iter().for_each(|doubt| note(format_args!("warning: {doubt}")));
        return Ok(());
    }
    bail!("the confirmation is recorded, but the nodes do not go by it yet; see `gridvault status`")
}
