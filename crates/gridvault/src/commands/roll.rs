//! `gridvault node roll`: a rolling restart. Each node is restarted only while every block has all 12 fragments.

use std::{ffi::OsString, process::Command, time::Duration};

use anyhow::{Context, bail, ensure};
use gridvault_api::{Error, Health, NodeStatus, Status};
use gridvault_client::Client;
use tokio::time::{Instant, sleep};

use super::console::{self, note};
use crate::units::parse_duration;

#[derive(clap::Args)]
pub struct Args {
    /// The nodes to restart, in this order [default: all that are up]
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// How long to wait for the grid to be healthy, before each node and after the last
    #[arg(long, default_value = "1h", value_parser = parse_duration, value_name = "DURATION")]
    wait: Duration,
    /// The command that restarts one node, with {} for its name, such as: ssh {} systemctl restart gridvault-node
    #[arg(last = true, required = true, value_name = "COMMAND")]
    command: Vec<String>,
}

pub async fn run(client: &Client, Args { mut names, wait, command }: Args) -> anyhow::Result<()> {
    let nodes = client.status().await?.nodes;
    if let Some(unknown) = names.iter().find(|name| nodes.iter().all(|node| node.name != **name)) {
        bail!("there is no node named {unknown}");
    }
    let mut status = until_whole(client, None, wait).await.context("no node has been restarted")?;
    ensure!(
        status.nodes.iter().all(|node| !node.up || !node.mounts.is_empty()),
        "this grid's release does not show whether a node has restarted; use the `gridvault` of that release"
    );
    if names.is_empty() {
        let those = |up| status.nodes.iter().filter(move |node| node.up == up).map(|node| node.name.clone());
        names.extend(those(true));
        if names.len() < status.nodes.len() {
            note(format_args!(
                "These are down, and will not be restarted: {}",
                Vec::from_iter(those(false)).join(", ")
            ));
        }
    }
    for (done, name) in names.iter().enumerate() {
        let before = status.nodes.iter().find(|node| node.name == *name).cloned();
        let before = before.with_context(|| format!("{name} has left the grid"))?;
        note(format_args!("Restarting {name} ({} of {})", done + 1, names.len()));
        let words: Vec<OsString> = command.iter().map(|word| word.replace("{}", name).into()).collect();
        let restart = tokio::task::spawn_blocking(move || Command::new(&words[0]).args(&words[1..]).status());
        let ended = restart.await?.with_context(|| format!("cannot run {}", command[0]))?;
        ensure!(ended.success(), "the command for {name} ended with {ended}; no other node has been touched since");
        status = until_whole(client, Some(&before), wait).await.with_context(|| format!("stopped after {name}"))?;
    }
    note(format_args!("Restarted {} of {} nodes, and the grid is healthy.", names.len(), status.nodes.len()));
    Ok(())
}

/// Waits until the next node may be restarted. `restarted` is the last one, as it was before its restart.
async fn until_whole(client: &Client, restarted: Option<&NodeStatus>, timeout: Duration) -> anyhow::Result<Status> {
    let began = Instant::now();
    loop {
        let mut status = client.status().await?;
        if obstacle(&status, restarted).is_none() {
            // A status comes from memory, and so counts a drive that has died since it was last read.
            client.call_the_roll().await?;
            status = client.status().await?;
        }
        let Some(why) = obstacle(&status, restarted) else { return Ok(status) };
        ensure!(began.elapsed() < timeout, Error::Unavailable(format!("{why}; see `gridvault status`")));
        console::waiting(&why, began.elapsed());
        sleep(Duration::from_millis(200)).await;
    }
}

fn obstacle(status: &Status, restarted: Option<&NodeStatus>) -> Option<String> {
    if let Some(before) = restarted {
        // The command may return long before its node goes down, as `reboot` does.
        let is_new = |now: &NodeStatus| now.up && now.mounts.iter().all(|mount| !before.mounts.contains(mount));
        if !status.nodes.iter().any(|now| now.name == before.name && is_new(now)) {
            return Some(format!("{} has not been seen to start again", before.name));
        }
    }
    if status.coordinator.is_none() {
        return Some("no coordinator is active, and a restarted node cannot rejoin without one".into());
    }
    // A restarted node must have its slots back first, or the next restart could take down its stand-ins.
    // Versions that lack abandoned blocks make the grid unavailable, and a restart no riskier.
    let is_whole = status.supernodes.iter().all(|one| one.health == Health::Healthy && one.moving_slots == 0);
    (!is_whole).then(|| "the grid has not recovered".into())
}

#[cfg(test)]
mod tests {
    use gridvault_api::SupernodeStatus;

    use super::*;

    #[test]
    fn a_roll_waits_for_supernodes_and_not_for_versions_that_lack_abandoned_blocks() {
        let waits = |health| {
            let (supernodes, coordinator) = (vec![SupernodeStatus { health, ..Default::default() }], Some("c1".into()));
            obstacle(&Status { health: Health::Unavailable, supernodes, coordinator, ..Status::default() }, None)
                .is_some()
        };
        assert_eq!([Health::Healthy, Health::Degraded].map(waits), [false, true]);
    }
}
