//! `gridvault status`: the grid's health, space, garbage collection and nodes, with advice on what to do next.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridvault_api::{Error, Health, Margin, NodeStatus, Obstacle, Place, Status, SupernodeStatus};
use gridvault_client::{Client, Options};
use gridvault_protocol::SLOTS;
use tokio::time::{Instant, sleep};

use super::console::{self, count, print, size, table};
use crate::daemon::node::DEFAULT_RACK;
use crate::{
    connect::{self, GridArgs},
    units::parse_duration,
};

/// The most rows in a table. A grid with more nodes shows only those that need attention.
const MAX_ROWS: usize = 32;
/// Longer than an ordinary round takes, and than clocks differ.
const OVERDUE_AFTER: Duration = Duration::from_secs(600);
const FULL_DISKS_ADVICE: &str = "Some disks are full. If other files take the space on their file systems, remove those \
    first: garbage collection needs free space too, and a disk that failed for lack of space comes back by itself. \
    Otherwise add nodes, or remove old backups and run `gridvault gc`.";
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// The grid gets at least this long to answer, however short `--wait` is.
const SHORTEST_TIMEOUT: Duration = Duration::from_secs(4);
/// How long to try if no gateway answers, unless `--wait` or `--timeout` asks for more. It is short, because the
/// operator wants to know that at once.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// Print everything, as one JSON object
    // Off by default, since people read the output; turn it on in scripts. Not measured, and no journal entry.
    #[arg(long)]
    json: bool,
    /// Wait up to this long for the grid to be healthy and settled, and exit with 75 if it is not
    // Off by default, so that a status answers at once. Turn it on in a script that must not go on before repair and
    // moves have ended. Journal 047 says what counts as settled. The gain was not measured.
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    wait: Option<Duration>,
    /// List every node and supernode, however many there are
    // Off by default, to keep a large grid's status short; turn it on to find one node or supernode. Nothing was
    // measured, and there is no journal entry.
    #[arg(long)]
    all: bool,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let config = grid.config()?;
    let client = grid.client_with(&config, Arc::default())?;
    let unreachable_timeout = grid.timeout.unwrap_or(UNREACHABLE_TIMEOUT);
    let status = match args.wait {
        Some(limit) => wait(&client, limit).await?,
        None => client.with_options(Options { unreachable_timeout, ..client.options() }).status().await?,
    };
    print(if args.json { serde_json::to_string(&status)? } else { render(&status, args.all) })?;
    // With `discover` off, the single address belongs to a load balancer, and needs no warning.
    if !args.json
        && config.discover
        && let Some(warning) = connect::too_few(&config.gateways)
    {
        console::note(format_args!("\nIn this client's configuration, {warning}"));
    }
    if status.cannot_tell {
        let (up, all) = (status.nodes_up(), status.nodes.len());
        let why = format!("the gateway hears only {up} of {all} nodes, and may itself be cut off");
        return Err(Error::Unavailable(why).into());
    }
    if args.wait.is_some() && !is_at_rest(&status) {
        return Err(Error::Unavailable(format!("the grid is still {}", why_unsettled(&status))).into());
    }
    Ok(())
}

fn is_at_rest(status: &Status) -> bool {
    status.health == Health::Healthy && status.settled
}

/// Polls until the grid is healthy and settled, or until `limit` has passed. Returns the last status.
async fn wait(client: &Client, limit: Duration) -> gridvault_client::Result<Status> {
    let (started, spinner) = (Instant::now(), console::spinner());
    let left = || limit.saturating_sub(started.elapsed());
    let mut pause = FIRST_PAUSE;
    loop {
        let options = Options { timeout: left().max(SHORTEST_TIMEOUT), ..client.options() };
        let status = client.with_options(options).status().await?;
        if is_at_rest(&status) || left().is_zero() {
            return Ok(status);
        }
        match spinner.is_hidden() {
            true => console::waiting(&format_args!("it is {}", why_unsettled(&status)), started.elapsed()),
            false => spinner.set_message(why_unsettled(&status)),
        }
        sleep(pause.min(left())).await;
        pause = LONGEST_PAUSE.min(pause * 5 / 4);
    }
}

fn health(health: Health) -> &'static str {
    match health {
        Health::Healthy => "healthy",
        Health::Degraded => "degraded",
        Health::Unavailable => "unavailable",
    }
}

fn headline(status: &Status) -> String {
    if status.cannot_tell {
        return "unknown: most nodes are down, or the gateway is cut off".into();
    }
    let work = match (status.settled, status.bytes_left()) {
        _ if status.ungoverned.is_some() => "but NOT GOVERNED".into(),
        (true, _) if status.coordinator.is_none() => "but WITHOUT A COORDINATOR".into(),
        (true, _) => "settled".into(),
        (false, 0) => "not settled".into(),
        (false, bytes) => format!("{} to rebuild or move", size(bytes)),
    };
    format!("{}, {work}{}", health(status.health), if status.writable { "" } else { ", not taking writes" })
}

/// Why a wait for a healthy, settled grid is not over.
fn why_unsettled(status: &Status) -> String {
    headline(status) + &delay(status).map(|why| format!("; repair {why}")).unwrap_or_default()
}

fn render(status: &Status, all: bool) -> String {
    let mut parts = vec![table(&summary(status), &[])];

    let is_notable = |node: &&NodeStatus| !node.up || node.draining || node.failed_disks > 0 || node.full_disks > 0;
    let nodes = status.nodes.iter().filter(|node| all || status.nodes.len() <= MAX_ROWS || is_notable(node));
    let header = ["NODE", "STATE", "USED", "CAPACITY", "SLOTS", "DISKS", "HOST", "RACK"];
    parts.extend(listing(&header, nodes.map(node_row).collect(), &[2, 3, 4, 5], all));
    parts.extend(listing(
        &["NODE", "FAILED DISK", "WHY"],
        status.nodes.iter().flat_map(folder_rows).collect(),
        &[],
        all,
    ));

    let slow_rows =
        |node: &NodeStatus| Vec::from_iter(node.slow_folders.iter().map(|it| vec![node.name.clone(), it.clone()]));
    parts.extend(listing(&["NODE", "SLOW DISK"], status.nodes.iter().flat_map(slow_rows).collect(), &[], all));

    let is_notable = |one: &&SupernodeStatus| one.health != Health::Healthy || !one.writable || one.moving_slots > 0;
    let mut supernodes: Vec<_> = status.supernodes.iter().filter(|one| all || is_notable(one)).collect();
    supernodes.sort_by_key(|supernode| supernode.fragments);
    let header = ["SUPERNODE", "STATE", "FRAGMENTS", "MOVING", "BLOCKS", "SIZE", "TERM", "LEADER"];
    parts.extend(listing(&header, supernodes.into_iter().map(supernode_row).collect(), &[2, 3, 4, 5, 6], all));

    parts.extend(status.ungoverned.as_ref().map(|ungoverned| ungoverned.advice.clone()));
    parts.extend(full_disks(status));
    let standstill = status.standstill.as_ref().map(|why| format!("Some data cannot be read: {why}."));
    parts.extend(standstill.or_else(|| advice(status).map(str::to_owned)));
    parts.extend(status.clock.and_then(|clock| clock.doubt()).map(|doubt| format!("Warning: {doubt}.")));
    parts.extend(status.crowding.as_ref().map(|crowding| format!("Warning: {crowding}.")));
    parts.extend(super::supernode::notices(status));
    parts.extend(overcrowding_warning(status));
    parts.extend(rack_warning(status));
    parts.join("\n\n")
}

fn summary(status: &Status) -> Vec<Vec<String>> {
    let Status { collection, nodes, .. } = status;
    let up = || nodes.iter().filter(|node| node.up);
    let (used, capacity) = (up().map(|node| node.used_bytes).fold(0, u64::saturating_add), status.usable_bytes());
    let fullest = up().map(|node| percent(node.used_bytes, node.capacity_bytes)).max().unwrap_or(0);
    let [logical, compressed, stored] = [status.logical_bytes, status.compressed_bytes, status.stored_bytes].map(size);
    let supernodes = count(status.supernodes.len(), "supernode");
    let blocks = count(status.blocks as usize, "block");
    let coordinator = status.coordinator.as_deref().unwrap_or("none");
    let waiting = size(collection.condemned_bytes + collection.garbage_bytes);
    let round = match collection.round_results as usize {
        done if done == status.supernodes.len() => format!("round {} has finished", status.epoch),
        done => format!("round {} has finished on {done} of {supernodes}", status.epoch),
    };
    let mut rows = vec![
        ("Health", headline(status)),
        ("Nodes", format!("{} of {} up; {supernodes}; coordinator: {coordinator}", up().count(), nodes.len())),
        ("Backups", format!("{logical}; {compressed} deduplicated and compressed ({blocks}); {stored} on disk")),
        (
            "Space",
            format!("{} of {} ({}%; fullest node {fullest}%)", size(used), size(capacity), percent(used, capacity)),
        ),
        ("Garbage", format!("{waiting} waiting to be freed; garbage collection {round}")),
        ("Budget", format!("{}/s a node for repair, rebalancing and scrubbing", size(status.budget_bytes_per_second))),
    ];
    rows.splice(1..1, ["May lose", ""].into_iter().zip(margins(status)));
    let splitting = status.supernodes.iter().filter(|one| one.splitting).count() + status.planned.splits as usize;
    let moving = status.supernodes.iter().map(|one| one.moving_slots).sum::<u32>() + status.planned.moves;
    if splitting > 0 || moving > 0 {
        let (splitting, moving) = (count(splitting, "supernode"), count(moving as usize, "slot"));
        let left =
            status.seconds_left.filter(|left| *left > 0).map(|left| format!("; at least {} more", least_time(left)));
        rows.push(("To do", format!("{splitting} to split, {moving} to move or rebuild{}", left.unwrap_or_default())));
    }
    rows.extend(delay(status).map(|why| ("Repair", why)));
    let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    rows.extend(overdue_collection(status, now).map(|why| ("Overdue", why)));
    if status.unreported_supernodes > 0 {
        let what = format!("what {} of {supernodes} hold or have lost", status.unreported_supernodes);
        rows.insert(1, ("Not known", what + "; the figures below may leave that out"));
    }
    if status.unconfirmed_blocks > 0 {
        let blocks = count(status.unconfirmed_blocks as usize, "block");
        rows.insert(1, ("Unconfirmed", format!("{blocks} of interrupted writes, kept until sent again or collected")));
    }
    if status.doubtful_blocks > 0 {
        rows.insert(1, ("In doubt", format!("{} cannot be checked", count(status.doubtful_blocks as usize, "block"))));
    }
    if status.weak_blocks > 0 {
        let blocks = count(status.weak_blocks as usize, "block");
        rows.insert(
            1,
            ("Weak", format!("{blocks} with too few fragments, which can still be read or no backup needs")),
        );
    }
    if status.lost_blocks > 0 {
        rows.insert(1, ("Lost", format!("{} out of reach", count(status.lost_blocks as usize, "block"))));
    }
    rows.into_iter().map(|(name, value)| vec![name.to_owned(), value]).collect()
}

fn words(Margin { nodes, hosts, racks }: Margin) -> String {
    let [nodes, hosts, racks] =
        [(nodes, "node"), (hosts, "host"), (racks, "rack")].map(|(number, thing)| count(number as usize, thing));
    format!("{nodes}, {hosts} or {racks}")
}

/// What may fail with restores going on and, if anything may, with backups going on too.
fn margins(status: &Status) -> Vec<String> {
    let only = |words: &str| vec![words.to_owned()];
    match status.margin_unknown {
        _ if status.cannot_tell => only("unknown"),
        _ if status.health == Health::Unavailable => only("nothing: some data cannot be read as it is"),
        true if status.unconfirmed_blocks > 0 => only(
            "unknown: an interrupted write may have been acknowledged, and cannot be read; `gridvault gc` finds out",
        ),
        true => only("unknown, until the leaders have found that every block can be read"),
        false => vec![
            format!("at least {}, and still restore every backup", words(status.margin)),
            match status.writable {
                true => format!("at least {}, and still take new backups", words(status.write_margin)),
                false => "but some new backups are not taken as it is".into(),
            },
        ],
    }
}

/// Why repair is not running, if it is blocked or waiting.
fn delay(status: &Status) -> Option<String> {
    match (status.obstacle, status.repair_wait_seconds) {
        _ if is_four_down(status) => Some("waits until the nodes that are down return or are given up".into()),
        (Some(obstacle), _) => Some(format!("cannot finish: {obstacle}")),
        (None, 0) => None,
        (None, wait) => Some(format!("begins in {}, unless what is down returns (rebuild_after)", time(wait))),
    }
}

/// Whether the nodes that are down leave eight fragments: too few to go on with, but enough for data that is coded 8+4.
fn is_four_down(status: &Status) -> bool {
    status.obstacle == Some(Obstacle::Fragments)
        && status.lost_blocks + status.weak_blocks == 0
        && status.supernodes.iter().map(|supernode| supernode.fragments).min() == Some(8)
        && status.nodes.iter().any(|node| !node.up && !node.drained)
}

/// What the next epoch is waiting for, if it is well overdue at `now`, the time since 1970.
fn overdue_collection(status: &Status, now: Duration) -> Option<String> {
    let (collection, due) = (&status.collection, Duration::from_millis(status.collection.next_epoch_ms));
    let late = now.checked_sub(due).filter(|late| !due.is_zero() && *late > OVERDUE_AFTER)?;
    let awaited = match status.supernodes.len().saturating_sub(collection.round_results as usize) {
        _ if status.coordinator.is_none() => "a coordinator".to_owned(),
        0 => "the audit of its round, or for running backups to renew their receipts".to_owned(),
        left => format!("its round on {}", count(left, "supernode")),
    };
    Some(format!("garbage collection is {} late, and waits for {awaited}", time(late.as_secs())))
}

fn time(seconds: u64) -> indicatif::HumanDuration {
    indicatif::HumanDuration(Duration::from_secs(seconds))
}

/// A lower bound must not be rounded up.
fn least_time(seconds: u64) -> String {
    let units = [(86_400, "day"), (3600, "hour"), (60, "minute")];
    let (length, unit) = units.into_iter().find(|(length, _)| seconds >= 2 * length).unwrap_or((1, "second"));
    count((seconds / length) as usize, unit)
}

fn percent(part: u64, whole: u64) -> u128 {
    (100 * u128::from(part)).checked_div(whole.into()).unwrap_or(0)
}

fn listing(header: &[&str], mut rows: Vec<Vec<String>>, numeric: &[usize], all: bool) -> Option<String> {
    let hidden = if all { 0 } else { rows.len().saturating_sub(MAX_ROWS) };
    rows.truncate(rows.len() - hidden);
    rows.insert(0, header.iter().map(|&name| name.to_owned()).collect());
    let more = if hidden > 0 { format!("\n... and {hidden} more; --all shows them") } else { String::new() };
    (rows.len() > 1).then(|| table(&rows, numeric) + &more)
}

fn node_row(node: &NodeStatus) -> Vec<String> {
    let state = match node {
        NodeStatus { drained: true, .. } => "drained",
        NodeStatus { up: false, .. } => "DOWN",
        NodeStatus { draining: true, .. } => "draining",
        _ => "up",
    };
    let disks = match (node.failed_disks, node.full_disks) {
        (0, 0) => node.disks.to_string(),
        (failed, 0) => format!("{} ({failed} FAILED)", node.disks),
        (0, full) => format!("{} ({full} FULL)", node.disks),
        (failed, full) => format!("{} ({failed} FAILED, {full} FULL)", node.disks),
    };
    let [used, capacity] = [node.used_bytes, node.capacity_bytes].map(size);
    vec![
        node.name.clone(),
        state.into(),
        used,
        capacity,
        node.slots.to_string(),
        disks,
        node.host.clone(),
        node.rack.clone(),
    ]
}

fn folder_rows(node: &NodeStatus) -> impl Iterator<Item = Vec<String>> {
    node.failed_folders.iter().map(|it| vec![node.name.clone(), it.folder.clone(), it.reason.clone()])
}

fn supernode_row(supernode: &SupernodeStatus) -> Vec<String> {
    vec![
        format!("{}*", supernode.prefix),
        format!("{}{}", health(supernode.health), if supernode.writable { "" } else { ", no writes" }),
        if supernode.fragments_unknown { "?".into() } else { supernode.fragments.to_string() },
        supernode.moving_slots.to_string(),
        supernode.blocks.to_string(),
        size(supernode.compressed_bytes),
        supernode.term.to_string(),
        supernode.leader.clone(),
    ]
}

/// The most urgent thing for the operator to do, if there is any.
/// A small grid may well stand in one rack, and could then do nothing about it.
fn rack_warning(status: &Status) -> Option<String> {
    const LARGE: usize = 2 * SLOTS;
    let without = status.nodes.iter().filter(|node| node.rack == DEFAULT_RACK).count();
    (status.nodes.len() >= LARGE && without > 0).then(|| {
        format!(
            "Warning: no rack is set for {}. One rack may so have four fragments of a block, and its failure would then \
             put data out of reach. Set `rack` for each node, and restart it.",
            count(without, "node")
        )
    })
}

/// Names the hosts that need room, unless all do. No host takes a fourth fragment for the sake of another's room.
fn full_disks(status: &Status) -> Option<String> {
    const MOST_NAMED: usize = 8;
    let full = BTreeSet::from_iter(status.nodes.iter().filter(|node| node.full_disks > 0).map(|node| &*node.host));
    let are_all_full = status.nodes.iter().all(|node| full.contains(&*node.host));
    let named = Vec::from_iter(full.iter().copied().take(MOST_NAMED)).join(", ");
    match full.len() {
        0 => None,
        _ if are_all_full => Some(FULL_DISKS_ADVICE.to_owned()),
        1..=MOST_NAMED => Some(format!("{FULL_DISKS_ADVICE} Room is needed on {named}.")),
        more => Some(format!("{FULL_DISKS_ADVICE} Room is needed on {named} and {} more.", more - MOST_NAMED)),
    }
}

fn overcrowding_warning(status: &Status) -> Option<String> {
    let counts = Place::ALL.map(|place| (place.name(), status.overcrowded_supernodes(place)));
    counts.into_iter().find(|(_, supernodes)| *supernodes > 0).map(|(place, supernodes)| {
        format!(
            "Warning: one {place} has over three slots in {}, so its loss would put data out of reach. The grid undoes \
             that as soon as the other {place}s have nodes up, with room.",
            count(supernodes, "supernode")
        )
    })
}

fn advice(status: &Status) -> Option<&'static str> {
    let is_missed = |node: &NodeStatus| !node.up && !node.drained;
    let has_failed_disks = status.nodes.iter().any(|node| node.failed_disks > 0);
    Some(if status.cannot_tell {
        "Ask a gateway on another machine. If the nodes are really down, bring them back, and any coordinator too."
    } else if status.nodes.iter().filter(|node| !node.drained).count() < SLOTS {
        "Writes need 12 nodes, and fewer are left. Add nodes, or start those that were given up."
    } else if has_failed_disks && (status.lost_blocks > 0 || status.health == Health::Unavailable) {
        "Some data cannot be read, and may be on the disks that are missing or have failed. Mount them again, or copy \
         their folders to drives that work, and start any node that is down. Wipe nothing."
    } else if !status.nodes.iter().any(is_missed) && status.lost_blocks > 0 {
        "Some blocks are lost; `gridvault verify` names any backup that needs them. Any old disk that comes back is used \
         to repair them, and so is a new backup of the same data."
    } else if is_four_down(status) {
        "Some data cannot be read. Bring back the nodes that are down. Data that is coded 8+4 still has enough fragments: \
         `--last-known` restores it, and it is repaired after `gridvault node forget NAME` for each node that is gone."
    } else if status.lost_blocks > 0 || status.health == Health::Unavailable {
        "Some data cannot be read. Bring back the nodes that are down; `gridvault verify` names the backups affected."
    } else if status.doubtful_blocks > 0 {
        "Some nodes that are up do not reach each other, which holds up repair. Look at the network between them."
    } else if status.collection.audit_failed {
        "An audit disagreed with the reference counts, so no block is being deleted. Keep the nodes' logs."
    } else if status.coordinator.is_none() && status.ungoverned.is_none() && !status.writable {
        "No coordinator is active, and backups fail until one is started: nothing else can replace a peer that has failed \
         or restarted. Restores go on."
    } else if status.coordinator.is_none() && status.ungoverned.is_none() {
        "No coordinator is active. Restores go on, and so do backups until a node fails or restarts. Failover, repair and \
         garbage collection wait until one is started."
    } else if status.nodes.iter().any(is_missed) {
        "Start the nodes that are down. One that runs may be waiting for its drives, and its log then names them. One that \
         is gone for good can be given up with `gridvault node forget NAME`."
    } else if has_failed_disks {
        "Some disks are missing or have failed. Mount those that are missing. Fix or replace the others, and restart \
         their nodes."
    } else if status.nodes.iter().any(|node| !node.slow_folders.is_empty()) {
        "Some disks are slow, and other disks stand in for them where they can. Look at their drives, and at the load on \
         their nodes. One that has been replaced is tried again after an hour, or once its node is restarted."
    } else {
        return None;
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grid(nodes: usize) -> Status {
        let node = |number| NodeStatus { name: format!("node-{number}"), up: true, ..NodeStatus::default() };
        Status { health: Health::Healthy, nodes: (0..nodes).map(node).collect(), ..Status::default() }
    }

    #[test]
    fn what_is_left_to_move_includes_the_planned_moves() {
        let mut status = Status { pending_bytes: 40 << 20, writable: true, ..grid(12) };
        status.planned.bytes = 90 << 20;
        assert_eq!(headline(&status), "healthy, 130.0 MiB to rebuild or move");
    }

    #[test]
    fn an_epoch_that_is_overdue_says_what_it_waits_for() {
        let mut status = Status { coordinator: Some("one".into()), supernodes: vec![Default::default()], ..grid(12) };
        status.collection.next_epoch_ms = 1_000;
        let says = |status: &Status, seconds| overdue_collection(status, Duration::from_secs(seconds));
        assert_eq!(says(&status, 60), None);
        assert!(says(&status, 7_200).is_some_and(|why| why.ends_with("its round on 1 supernode")));
        status.collection.round_results = 1;
        assert!(says(&status, 7_200).is_some_and(|why| why.contains("the audit")));
    }

    #[test]
    fn a_large_grid_without_racks_is_warned_of_and_stays_healthy() {
        for (nodes, rack, is_warned) in [(24, DEFAULT_RACK, true), (24, "east", false), (16, DEFAULT_RACK, false)] {
            let mut status = grid(nodes);
            status.nodes.iter_mut().for_each(|node| node.rack = rack.into());
            let shown = render(&status, false);
            assert_eq!(shown.contains("no rack is set for 24 nodes"), is_warned, "{shown}");
            assert!(shown.contains("healthy"));
        }
    }

    #[test]
    fn the_margin_is_said_for_restores_and_for_backups_or_else_to_be_unknown() {
        let status = Status { margin: Margin { nodes: 3, hosts: 1, racks: 0 }, writable: true, ..grid(12) };
        let shown = render(&status, false);
        assert!(shown.contains("at least 3 nodes, 1 host or 0 racks, and still restore"), "{shown}");
        assert!(shown.contains("at least 0 nodes, 0 hosts or 0 racks, and still take new backups"), "{shown}");
        let shown = render(&Status { margin_unknown: true, ..grid(12) }, false);
        assert!(shown.contains("unknown") && !shown.contains("at least"), "{shown}");
        assert!(!render(&Status { health: Health::Unavailable, ..status.clone() }, false).contains("still restore"));
        assert!(!render(&Status { writable: false, ..status }, false).contains("still take"));
    }

    #[test]
    fn the_least_time_that_work_takes_is_rounded_down() {
        assert_eq!([1, 119, 10_799].map(least_time), ["1 second", "119 seconds", "2 hours"]);
    }

    #[test]
    fn a_small_grid_is_shown_whole() {
        assert_eq!(render(&grid(16), false).matches("node-").count(), 16);
    }

    #[test]
    fn without_a_coordinator_backups_are_said_to_go_on_only_if_they_do() {
        assert!(headline(&Status { settled: true, ..grid(14) }).contains("WITHOUT A COORDINATOR"));
        assert!(advice(&Status { writable: true, ..grid(14) }).unwrap().contains("so do backups"));
        assert!(advice(&Status { writable: false, ..grid(14) }).unwrap().contains("backups fail"));
    }

    #[test]
    fn with_eight_fragments_left_the_status_gives_the_way_out() {
        let shown = |fragments, lost_blocks| {
            let mut status = Status { health: Health::Unavailable, lost_blocks, ..grid(16) };
            status.obstacle = Some(Obstacle::Fragments);
            status.supernodes = vec![SupernodeStatus { fragments, ..Default::default() }];
            status.nodes[..4].iter_mut().for_each(|node| node.up = false);
            let shown = render(&status, false);
            ["cannot finish", "--last-known", "node forget"].map(|part| shown.contains(part))
        };
        assert_eq!(shown(8, 0), [false, true, true]);
        assert_eq!([shown(7, 0), shown(8, 1)], [[true, false, false]; 2]);
    }

    #[test]
    fn figures_that_leave_supernodes_out_say_so() {
        assert!(!render(&grid(14), false).contains("Not known"));
        assert!(render(&Status { unreported_supernodes: 1, ..grid(14) }, false).contains("Not known"));
    }

    #[test]
    fn a_full_disk_is_named_though_the_grid_has_stored_little_on_it() {
        let mut status = grid(1000);
        status.nodes[777].full_disks = 1;
        let shown = render(&status, false);
        assert!(["node-777", "(1 FULL)", "other files"].iter().all(|part| shown.contains(part)), "{shown}");
    }

    #[test]
    fn a_slow_disk_is_named_by_its_node_and_its_folder() {
        let mut status = Status { coordinator: Some("one".into()), ..grid(1000) };
        status.nodes[777].slow_folders.push("/srv/disk7".into());
        let shown = render(&status, false);
        assert!(["node-777  /srv/disk7", "Some disks are slow"].iter().all(|part| shown.contains(part)), "{shown}");
    }

    #[test]
    fn a_large_grid_fits_a_screen_and_shows_what_is_wrong() {
        let mut status = grid(1000);
        status.nodes[777].up = false;
        let shown = render(&status, false);
        assert!(shown.lines().count() < 24 && shown.contains("node-777  DOWN"), "{shown}");
        assert_eq!(render(&status, true).matches("node-").count(), 1000);
    }
}
