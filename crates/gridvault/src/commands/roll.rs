//! `gridvault node roll`: a rolling restart. Each node is restarted only while every block has all 12 fragments.

use std::{process::Command, time::Duration};

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use gridvault_api::{Error, Health, NodeStatus, Status};
use gridvault_client::Client;
use tokio::time::{Instant, sleep};

use super::console::{self, note};
use crate::units::parse_duration;

/// A node may seem down for a moment while the grid is busy.
const HARM_LASTS: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Args {
    /// The nodes to restart, in this order [default: all that are up]
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// How long to wait for the grid to be healthy, before each node and after the last
    #[arg(long, default_value = "1h", value_parser = parse_duration, value_name = "DURATION")]
    wait: Duration,
    /// Restart a host's nodes together, whenever the grid could lose any host and still take backups
    #[arg(long, value_enum, default_value_t = Unit::Node)]
    by: Unit,
    /// The command that restarts one node, with {} for its name and {host} for its host's, such as: ssh {} systemctl restart gridvault-node
    #[arg(last = true, required = true, value_name = "COMMAND")]
    command: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Unit {
    Node,
    Host,
}

pub async fn run(client: &Client, Args { mut names, wait, by, command }: Args) -> anyhow::Result<()> {
    let nodes = client.status().await?.nodes;
    if let Some(unknown) = names.iter().find(|name| nodes.iter().all(|node| node.name != **name)) {
        bail!("there is no node named {unknown}");
    }
    let mut status = until_whole(client, &[], 0, wait).await.context("no node has been restarted")?;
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
    let (mut left, mut restarted) = (names.clone(), Vec::new());
    while !left.is_empty() {
        let done = names.len() - left.len();
        let group = take_next(&mut left, by, &status)?;
        let shown = Vec::from_iter(group.iter().map(|node| node.name.as_str())).join(", ");
        note(format_args!("Restarting {shown} ({} of {})", done + group.len(), names.len()));
        // Each command is waited for, even if another has failed.
        join_all(group.iter().map(|node| restart(&command, node))).await.into_iter().collect::<anyhow::Result<()>>()?;
        restarted.extend_from_slice(&group);
        status = until_whole(client, &restarted, group.len(), wait)
            .await
            .with_context(|| format!("stopped after {shown}"))?;
    }
    note(format_args!("Restarted {} of {} nodes, and the grid is healthy.", names.len(), status.nodes.len()));
    Ok(())
}

/// Takes the nodes to restart next: the first, and the others of its host if the margins allow that just now.
fn take_next(left: &mut Vec<String>, by: Unit, status: &Status) -> anyhow::Result<Vec<NodeStatus>> {
    let named = |name: &String| status.nodes.iter().find(|node| node.name == *name);
    let first = left.remove(0);
    let first = named(&first).with_context(|| format!("{first} has left the grid"))?;
    let is_beside = |name: &String| named(name).is_some_and(|it| it.host == first.host && it.name != first.name);
    let mut group = vec![first.clone()];
    if by == Unit::Host && left.iter().any(is_beside) {
        if status.margin.hosts.min(status.write_margin.hosts) > 0 {
            group.extend(status.nodes.iter().filter(|it| is_beside(&it.name) && left.contains(&it.name)).cloned());
            left.retain(|name| !is_beside(name));
        } else {
            note(format_args!("{} goes alone, since backups or restores could stop without a whole host", first.name));
        }
    }
    Ok(group)
}

async fn restart(command: &[String], NodeStatus { name, host, .. }: &NodeStatus) -> anyhow::Result<()> {
    let fill = |word: &String| Vec::from_iter(word.split("{}").map(|part| part.replace("{host}", host))).join(name);
    let words = Vec::from_iter(command.iter().map(fill));
    let restart = tokio::task::spawn_blocking(move || Command::new(&words[0]).args(&words[1..]).status());
    let ended = restart.await?.with_context(|| format!("cannot run {}", command[0]))?;
    ensure!(ended.success(), "the command for {name} ended with {ended}; no other node has been touched since");
    Ok(())
}

/// Waits until the next nodes may be restarted. `restarted` has all so far, as they were before their restart. The
/// `last` of them may have yet to go down.
async fn until_whole(
    client: &Client,
    restarted: &[NodeStatus],
    last: usize,
    timeout: Duration,
) -> anyhow::Result<Status> {
    let (began, mut harmed_since) = (Instant::now(), None);
    loop {
        let mut status = client.status().await?;
        if obstacle(&status, &restarted[restarted.len() - last..]).is_none() {
            // A status comes from memory, and so counts a drive that has died since it was last read.
            client.call_the_roll().await?;
            status = client.status().await?;
        }
        // Repair makes the grid whole again without that node or disk, so the roll must look for itself.
        let harm = harm(&status, restarted, last);
        harmed_since = harm.as_ref().map(|_| harmed_since.unwrap_or_else(Instant::now));
        if let Some(harm) = harm.as_ref().filter(|_| harmed_since.is_some_and(|at| at.elapsed() > HARM_LASTS)) {
            bail!("{harm}; see `gridvault status`");
        }
        let Some(why) = harm.or_else(|| obstacle(&status, &restarted[restarted.len() - last..])) else {
            return Ok(status);
        };
        ensure!(began.elapsed() < timeout, Error::Unavailable(format!("{why}; see `gridvault status`")));
        console::waiting(&why, began.elapsed());
        sleep(Duration::from_millis(200)).await;
    }
}

/// What a restart has cost: a disk, or a node that had come back.
fn harm(status: &Status, restarted: &[NodeStatus], last: usize) -> Option<String> {
    let working = |node: &NodeStatus| node.disks.saturating_sub(node.failed_disks);
    restarted.iter().rev().enumerate().find_map(|(age, before)| {
        match status.nodes.iter().find(|now| now.name == before.name && now.up) {
            None => (age >= last).then(|| format!("{} has gone down since its restart", before.name)),
            Some(now) => (working(now) < working(before))
                .then(|| format!("{} has fewer working disks than before its restart", before.name)),
        }
    })
}

fn obstacle(status: &Status, restarted: &[NodeStatus]) -> Option<String> {
    for before in restarted {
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
    // A slot that two sound disks share for lack of room would be waited for in vain.
    let has_no_room = status.obstacle == Some(gridvault_api::Obstacle::Room);
    let is_whole =
        status.supernodes.iter().all(|one| one.health == Health::Healthy && (one.moving_slots == 0 || has_no_room));
    (!is_whole).then(|| "the grid has not recovered".into())
}

#[cfg(test)]
mod tests {
    use gridvault_api::{Margin, SupernodeStatus};

    use super::*;

    #[test]
    fn a_hosts_nodes_go_together_only_while_reads_and_writes_would_both_outlast_any_host() {
        let groups = |by, [reads, writes]: [u32; 2], names: &str| {
            let node = |name: &str| NodeStatus { name: name.into(), host: name[..1].into(), ..Default::default() };
            let [margin, write_margin] = [reads, writes].map(|hosts| Margin { hosts, ..Margin::default() });
            let nodes = ["a1", "b1", "a2", "b2", "a3"].map(node).into();
            let status = Status { nodes, margin, write_margin, ..Status::default() };
            let mut left = Vec::from_iter(names.split(' ').map(String::from));
            let groups = std::iter::from_fn(|| (!left.is_empty()).then(|| take_next(&mut left, by, &status).unwrap()));
            Vec::from_iter(groups.map(|group| String::from_iter(group.into_iter().map(|node| node.name)))).join(" ")
        };
        assert_eq!(groups(Unit::Host, [1, 1], "a1 b1 a2 b2 a3"), "a1a2a3 b1b2");
        assert_eq!(groups(Unit::Host, [1, 1], "b2 a3 a1"), "b2 a3a1");
        for (by, margins) in [(Unit::Host, [1, 0]), (Unit::Host, [0, 1]), (Unit::Node, [1, 1])] {
            assert_eq!(groups(by, margins, "a1 b1 a2"), "a1 b1 a2");
        }
    }

    #[test]
    fn a_roll_waits_for_supernodes_and_not_for_versions_that_lack_abandoned_blocks() {
        let waits = |health| {
            let (supernodes, coordinator) = (vec![SupernodeStatus { health, ..Default::default() }], Some("c1".into()));
            obstacle(&Status { health: Health::Unavailable, supernodes, coordinator, ..Status::default() }, &[])
                .is_some()
        };
        assert_eq!([Health::Healthy, Health::Degraded].map(waits), [false, true]);
    }
}
