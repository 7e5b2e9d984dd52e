//! `gridvault clock`: shows the grid's time, and confirms the nodes' clocks.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use futures::TryStreamExt;
use gridvault_api::{AdminCommand, ClockStatus, Error, Root, rfc3339};
use gridvault_client::Client;

use super::console::{count, note, print};

/// The nodes hear of a confirmation within a few heartbeats.
const POLLS: usize = 50;
const PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// Vouch that the nodes' clocks are right. Every lock and probation that has ended by them then ends, for good
    // Off by default, since only a person can tell a long outage from a wrong time server (journal 1281).
    #[arg(long)]
    confirm: bool,
    /// Confirm even if versions may have been stored or locked while the clocks were behind. They are then kept for that
    /// much less
    // Off by default, since it ends their locks early. Turn it on once those have been lengthened (journal 2303).
    #[arg(long, requires = "confirm")]
    accept_misdated: bool,
}

pub async fn run(client: &Client, args: Args) -> anyhow::Result<()> {
    if args.confirm {
        if !args.accept_misdated {
            check_nothing_is_misdated(client).await?;
        }
        let time_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
        client.execute(AdminCommand::ConfirmClocks { time_ms }).await.context("cannot confirm the clocks")?;
    }
    for _ in 0..POLLS {
        let clock = read_clock(client).await?;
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

async fn read_clock(client: &Client) -> anyhow::Result<ClockStatus> {
    let too_few = || Error::Unavailable("too few nodes answer to tell the grid's time".into());
    Ok(client.status().await?.clock.ok_or_else(too_few)?)
}

/// A confirmation ages every version by the difference of the two times. That is wrong for those that were stored or locked
/// after an outage, while the clocks had yet to make up for it.
async fn check_nothing_is_misdated(client: &Client) -> anyhow::Result<()> {
    /// A node notices at its next heartbeat that its clock was set, and a leader's clock may differ a little.
    const SLACK_MS: u64 = 60_000;
    let clock @ ClockStatus { wall_ms, guarded_ms, misdated_ms } = read_clock(client).await?;
    let hours = wall_ms.saturating_sub(guarded_ms).div_ceil(3_600_000);
    if hours == 0 || clock.doubt().is_none() {
        return Ok(());
    }
    let Some((from_ms, until_ms)) = misdated_ms else {
        // Clocks that were mended before a restart look just like an outage.
        let locked = count_versions(client, |root| root.is_locked(guarded_ms)).await?;
        ensure!(
            locked == 0,
            "the locks of {} would end up to {hours} hours sooner. That is right if the grid was off for that long, but \
             not if its clocks were behind when the locks were set. In that case lock those versions again (`gridvault ls \
             --versions`, `gridvault lock`). Then add --accept-misdated",
            count(locked, "version")
        );
        return Ok(());
    };
    // A version does not say when it was locked.
    let is_misdated =
        |root: &Root| root.arrived_ms <= until_ms + SLACK_MS && (root.arrived_ms >= from_ms || root.is_locked(from_ms));
    let misdated = count_versions(client, is_misdated).await?;
    ensure!(
        misdated == 0,
        "if the clocks are right now, they were up to {hours} hours behind after the nodes' start, while they said {} to {}. {} \
         may have been stored or locked then, and would be kept for that much less. Lock those for as long as they \
         must stay (`gridvault ls --versions`, `gridvault lock`), and then add --accept-misdated",
        rfc3339(from_ms),
        rfc3339(until_ms),
        count(misdated, "version")
    );
    Ok(())
}

async fn count_versions(client: &Client, counts: impl Fn(&Root) -> bool) -> anyhow::Result<usize> {
    let add = async |sum, root: Root| Ok(sum + usize::from(counts(&root)));
    client.list("", true).try_fold(0, add).await.context("cannot look for misdated versions")
}
