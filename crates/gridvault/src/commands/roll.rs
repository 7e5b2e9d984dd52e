//! `gridvault node roll`: a rolling restart. Each node is restarted only while every block has all 12 fragments.

use std::{ffi::OsString, process::Command, time::Duration};

use anyhow::{Context, bail, ensure};
use gridvault_api::{Error, Health, Status};
use gridvault_client::Client;
use tokio::time::{Instant, sleep};

use super::console::note;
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
    if names.is_empty() {
        names = nodes.into_iter().filter(|node| node.up).map(|node| node.name).collect();
    }
    until_whole(client, None, wait).await.context("no node has been restarted")?;
    for (done, name) in names.iter().enumerate() {
        note(format_args!("Restarting {name} ({} of {})", done + 1, names.len()));
        let words: Vec<OsString> = command.iter().map(|word| word.replace("{}", name).into()).collect();
        let restart = tokio::task::spawn_blocking(move || Command::new(&words[0]).args(&words[1..]).status());
        let ended = restart.await?.with_context(|| format!("cannot run {}", command[0]))?;
        ensure!(ended.success(), "the command for {name} ended with {ended}; no other node has been touched since");
        until_whole(client, Some(name), wait).await.with_context(|| format!("stopped after {name}"))?;
    }
    note(format_args!("All have been restarted, and the grid is healthy."));
    Ok(())
}

/// Waits until the grid is healthy and no slot is moving. A restarted node must have its slots back first, or the next
/// restart could take down its stand-ins.
async fn until_whole(client: &Client, restarted: Option<&str>, timeout: Duration) -> anyhow::Result<()> {
    let is_whole = |status: &Status| {
        status.health == Health::Healthy
            && status.supernodes.iter().all(|supernode| supernode.moving_slots == 0)
            && restarted.is_none_or(|name| status.nodes.iter().any(|node| node.name == name && node.up))
    };
    let began = Instant::now();
    while !is_whole(&client.status().await?) {
        ensure!(
            began.elapsed() < timeout,
            Error::Unavailable("the grid has not recovered; see `gridvault status`".into())
        );
        sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}
