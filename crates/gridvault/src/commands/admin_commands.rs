//! Admin commands: `gc`, `budget`, and `node drain`, `forget`, `roll` and `preview`. Once the grid has accepted an
//! admin command, it carries it out even if this process is interrupted.

use std::{
    collections::BTreeSet,
    pin::pin,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::{
    AdminCommand, AdminReply, Deletion, ForgetCost, Health, Issued, Key, NodeStatus, Planned, Root, Serial, Status,
};
use gridvault_client::Client;
use gridvault_protocol::SLOTS;

use super::{
    console::{self, count, named, note, print, shown, size},
    remains,
    target::{DomainArg, Scope},
};
use crate::{connect::GridArgs, units::parse_size};

/// A node that has not deleted its old files by then is most likely waiting for a disk to catch up (R11).
const SWEEP_TAKES: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct GcArgs {
    /// Also recount every reference from the roots, and fail if the counts disagree
    // Off by default: a recount reads all trees, and every 42nd round is audited anyway. Turn it on to check the counts
    // now, as after a failed audit. The gain was not measured. With 1.6 million new blocks in a supernode, `gc --audit`
    // took 9.7 s on tmpfs (journal 080); at full size it is estimated at hours (journal 380).
    #[arg(long)]
    audit: bool,
    /// Leave no byte of a deleted backup's blocks on any disk that works, however little space that frees. It implies
    /// --free-orphans, and frees all unfinished backups, which then start again. It exits 1 if any such byte may be left
    // Off by default, since it copies a whole container to be rid of one block. Turn it on when data must be gone, as
    // when a tenant has left (journal 1285).
    #[arg(long)]
    erase: bool,
    /// Also free what is left of the backups that were lost with an abandoned supernode, which is kept for 30 days
    // Off by default: `sync`, and the recovery tool with disks that return, need those blocks. Turn it on if the space
    // is needed sooner (journal 1300).
    #[arg(long)]
    free_orphans: bool,
}

pub async fn gc(grid: &GridArgs, args: GcArgs) -> anyhow::Result<()> {
    let scope = DomainArg::default().connect(grid).await?;
    let client = &scope.client;
    let before = client.status().await?;
    if args.free_orphans || args.erase {
        client.execute(AdminCommand::FreeOrphans).await.context("cannot free the orphans")?;
    }
    let GcArgs { audit, erase, .. } = args;
    let (mut suspects, mut uploads) = (Vec::new(), Vec::new());
    if erase {
        suspects = remains::suspects(client).await.context("cannot list the versions")?;
        free_unfinished(client).await.context("cannot free the unfinished backups")?;
        uploads = free_surplus_parts(client).await.context("cannot free the parts of S3's uploads")?;
    }
    let command = if erase { AdminCommand::Erase { audit } } else { AdminCommand::Collect { audit } };
    let admin_reply = client.execute(command).await.context("cannot start garbage collection")?;
    let spinner = console::spinner();
    let mut backups = BTreeSet::new();
    let waiting = client.wait_unless(&admin_reply, |status| {
        let Status { epoch, collection, .. } = status;
        // A gateway that restarts forgets them. Before the first new epoch, one with an old map may tell of an earlier erasure.
        backups.extend(collection.erasure_kept_by.iter().copied().filter(|_| *epoch > before.epoch));
        let waiting = size(collection.condemned_bytes + collection.garbage_bytes);
        spinner.set_message(format!("collecting garbage: round {epoch}, {waiting} waiting to be freed"));
        collection.audit_failed && matches!(admin_reply, AdminReply::Collected { epoch: last } if *epoch > last)
    });
    let after = waiting.await.context("garbage collection has not finished")?;
    drop(spinner);
    ensure!(
        !after.collection.audit_failed,
        "an audit found reference counts that disagree with the roots, so no block is being deleted; \
         run `gridvault verify`, and keep the nodes' logs"
    );
    let (freed, left) = (size(before.stored_bytes.saturating_sub(after.stored_bytes)), size(after.stored_bytes));
    let audited = if args.audit { ", and the audit agrees" } else { "" };
    note(format_args!("Collected garbage{audited}: freed {freed}; {} blocks take {left}", after.blocks));
    if erase { finish_erasing(&scope, &admin_reply, suspects, uploads, backups).await } else { Ok(()) }
}

/// An unfinished backup keeps the blocks that it shares with a deleted version.
async fn free_unfinished(client: &Client) -> anyhow::Result<()> {
    const AT_ONCE: usize = 32;
    let deletions = client.list_unfinished("").map_ok(async |root| {
        if let Some((key, version)) = root.spare_of() {
            match client.look_up(&key, Some(version)).await {
                Err(gridvault_client::Error::Refused(gridvault_api::Error::NotFound(_))) => {}
                Ok(other) if other.domain != root.domain => {}
                still_needed => return still_needed.map(|_| 0),
            }
        }
        client.delete(&root.key, Deletion::of(&root)).await.map(|()| 1)
    });
    let freed = deletions.try_buffer_unordered(AT_ONCE).try_fold(0, async |sum, one| Ok(sum + one)).await?;
    if freed > 0 {
        note(format_args!("Freed {}", count(freed, "unfinished backup")));
    }
    Ok(())
}

/// An S3 endpoint would sweep the parts of an upload that has ended only within an hour. Returns the objects whose open
/// uploads keep parts, which may be all that is left of a deleted object.
async fn free_surplus_parts(client: &Client) -> anyhow::Result<Vec<Key>> {
    let upload_of = |root: &Root| gridvault_s3::upload_of(root);
    // An upload's record is written before its parts, so it is looked for after them.
    let parts: Vec<_> = client.list(gridvault_s3::PARTS, true).try_collect().await?;
    let open: BTreeSet<_> = client.list(gridvault_s3::UPLOADS, false).map_ok(|it| upload_of(&it)).try_collect().await?;
    for part in parts.iter().filter(|part| !open.contains(&upload_of(part))) {
        client.delete(&part.key, Deletion::of(part)).await?;
    }
    let kept = parts.iter().map(upload_of).filter(|upload| open.contains(upload)).flatten();
    Ok(Vec::from_iter(BTreeSet::from_iter(kept.map(|(object, _)| object))))
}

/// Waits until the files that splits and moves have left behind are gone too, and fails for what may not have been erased.
async fn finish_erasing(
    scope: &Scope,
    collected: &AdminReply,
    suspects: Vec<Root>,
    uploads: Vec<Key>,
    mut backups: BTreeSet<Serial>,
) -> anyhow::Result<()> {
    let lacks_a_disk = |node: &NodeStatus| !node.up || node.failed_disks > 0;
    let (began, patience) = (Instant::now(), SWEEP_TAKES.min(scope.client.options().timeout / 2));
    let is_over = |status: &Status| {
        // A grid does not settle while it waits for a disk, or for room.
        let is_held_up = status.obstacle.is_some() || status.repair_wait_seconds > 0;
        let waits = status.health != Health::Healthy || is_held_up || status.nodes.iter().any(lacks_a_disk);
        let has_swept = status.nodes.iter().all(|node| !node.sweep_due) || began.elapsed() >= patience;
        status.settled || (waits && has_swept && status.supernodes.iter().all(|it| !it.splitting))
    };
    let status = scope.client.wait_until(collected, is_over).await.context("the erasure has not finished")?;
    ensure!(
        status.lost_blocks + status.doubtful_blocks + status.weak_blocks == 0,
        "containers with blocks that cannot be read were left as they are; see `gridvault verify`, then erase again"
    );
    if status.lost_lists > 0 {
        if let Err(error) = name_versions_without_a_list(scope).await {
            note(format_args!("warning: cannot name all versions that have lost a list: {error:#}"));
        }
        bail!(
            "the containers of {} of leaves were left as they are, with any deleted data in them. No restore needs a \
             list. Heal the versions that lack one with `put` or `backup --base-version`, or remove them, and erase again",
            count(status.lost_lists as usize, "lost list")
        );
    }
    let upload = |object| format!("an open S3 upload of {} was not erased; abort or complete it", shown(object));
    let mut left = Vec::from_iter(uploads.iter().map(upload));
    backups.extend(&status.collection.erasure_kept_by);
    left.extend(name_backups(&scope.client, backups).await.context("cannot name the backups that were running")?);
    for node @ NodeStatus { name, failed_folders, kept_files, .. } in &status.nodes {
        left.extend(lacks_a_disk(node).then(|| format!("{name} is down or has a failed disk, which was not erased")));
        let may_keep_files = || format!("{name} may keep old files until the grid is healthy, and was not erased");
        left.extend((node.sweep_due && !lacks_a_disk(node)).then(may_keep_files));
        let unerased = failed_folders.iter().map(|it| &it.folder).chain(kept_files);
        left.extend(unerased.map(|path| format!("{} on {name} was not erased", path.escape_debug())));
    }
    left.iter().for_each(|what| note(format_args!("warning: {what}")));
    let on_disks =
        (!left.is_empty()).then(|| "deleted bytes may be left in the places that are named above".to_owned());
    let in_versions = remains::name_keepers(scope, suspects).await.context("cannot tell whether all is erased")?;
    let failures = Vec::from_iter(on_disks.into_iter().chain(in_versions));
    ensure!(failures.is_empty(), "all else is erased, but {}", failures.join("; and "));
    note(format_args!("Erased all bytes that no version shows."));
    Ok(())
}

/// A running backup keeps the whole of its base, even if that version has been deleted.
async fn name_backups(client: &Client, tokens: BTreeSet<Serial>) -> anyhow::Result<Vec<String>> {
    let issued = if tokens.is_empty() { Vec::new() } else { client.tokens().await? };
    let name = |token: Serial| match issued.iter().find(|it| it.grant.serial == token) {
        Some(Issued { grant, domain: Some(domain), .. }) => format!("{} (domain {domain})", grant.name),
        Some(Issued { grant, .. }) => grant.name.clone(),
        None => format!("#{}", token.0),
    };
    let what = "was running, and kept any deleted version that it builds on; erase again once it has ended";
    Ok(tokens.into_iter().map(|token| format!("a backup by the token {} {what}", name(token))).collect())
}

/// `verify` calls these versions whole, so nothing else tells the operator which they are.
async fn name_versions_without_a_list(scope: &Scope) -> anyhow::Result<()> {
    const AT_ONCE: usize = 8;
    let (roots, mut domains) = (scope.client.list_all("", true).await?, scope.domain_names());
    let checks = stream::iter(&roots).map(async |root| (root, scope.client.lacks_a_list(root).await));
    let mut checks = pin!(checks.buffered(AT_ONCE));
    while let Some((root, lacks_a_list)) = checks.next().await {
        if lacks_a_list.with_context(|| format!("cannot read {}", named(root)))? {
            print(format_args!("{}: it has lost a list{}", named(root), domains.suffix(root.domain).await?))?;
        }
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct BudgetArgs {
    /// Bytes a second for each node, such as 50MiB [default: show the current limit]
    #[arg(value_parser = parse_rate)]
    rate: Option<u64>,
}

fn parse_rate(text: &str) -> Result<u64, String> {
    match parse_size(text.trim_end_matches("/s"))? {
        0 => Err("with no budget at all, nothing would ever be repaired".into()),
        rate => Ok(rate),
    }
}

pub async fn budget(client: &Client, args: BudgetArgs) -> anyhow::Result<()> {
    match args.rate {
        Some(bytes_per_second) => {
            client.execute(AdminCommand::SetBudget { bytes_per_second }).await?;
            note(format_args!("Each node may now do {}/s of background work", size(bytes_per_second)));
        }
        None => drop(print(format_args!("{}/s", size(client.status().await?.budget_bytes_per_second)))?),
    }
    Ok(())
}

#[derive(clap::Subcommand)]
pub enum NodeAdmin {
    /// Move all data off a live node, and return once the node can be switched off
    Drain {
        name: String,
        /// Return as soon as draining has begun
        // Off by default, so that success means that the node can be switched off. Turn it on to begin several drains,
        // and follow them with `status`. Nothing was measured, and there is no journal entry.
        #[arg(long)]
        no_wait: bool,
        /// Go ahead even if the grid could then no longer survive the loss of a host, or of a rack
        // Off by default, since no drain can be taken back. Turn it on to shrink a grid below four hosts or racks of three
        // nodes (journal 5000). It has no gain to measure.
        #[arg(long)]
        accept_no_margin: bool,
    },
    /// Give up a dead node, or the failed disks of a live node, and rebuild their data elsewhere
    ///
    /// Nothing on those disks is deleted. If they come back, in any node, the grid uses what they hold. A supernode
    /// needs 7 of its 12 disks, so its sixth cannot be given up.
    Forget {
        name: String,
        /// Go ahead even if some blocks have too few fragments on live nodes to be rebuilt
        // Off by default: the node may hold the last copies of acknowledged backups. It lets the grid go on without
        // them. Turn it on only if the disks are gone for good, or have been moved to other nodes (journal 161). The
        // gain was not measured.
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Rolling restart: restart nodes one at a time, and wait for the grid to be healthy after each
    Roll(super::roll::Args),
    /// Show what adding or draining nodes would move, and change nothing
    Preview {
        /// How many nodes would join. They are assumed to be like the current nodes, and in the same racks
        #[arg(long, default_value_t = 0, value_name = "N")]
        add: u32,
        /// A node that would be drained; may be repeated
        #[arg(long, value_name = "NAME")]
        drain: Vec<String>,
    },
}

impl NodeAdmin {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::Drain { name, no_wait, accept_no_margin } => {
                let status = client.status().await?;
                refuse_a_drain_that_needs_absent_nodes(&status, &name)?;
                if let Some(cost) = cost_in_margin(&status, std::slice::from_ref(&name)).filter(|_| !accept_no_margin) {
                    bail!("{cost}; add nodes first, or pass --accept-no-margin");
                }
                let admin_reply = execute_by_name(client, AdminCommand::Drain { node: name.clone() }).await?;
                if no_wait {
                    note(format_args!("Draining {name}; `gridvault status` shows when it is drained"));
                    return Ok(());
                }
                let spinner = console::spinner();
                let show = |status: &Status| spinner.set_message(format!("{} to move", size(status.bytes_left())));
                let waiting = client.wait_for(&admin_reply, show);
                let status = waiting.await.with_context(|| format!("{name} is not drained yet"))?;
                drop(spinner);
                ensure!(
                    status.health == Health::Healthy || status.nodes.iter().any(|node| node.name == name),
                    "{name} has been given up, and not drained; keep its disks until the grid is healthy"
                );
                note(format_args!("{name} is drained. {}", after_a_drain(&status, &name)));
            }
            Self::Roll(args) => super::roll::run(client, args).await?,
            Self::Preview { add, drain } => {
                // Which hosts the new nodes would be on is not known.
                let cost = cost_in_margin(&client.status().await?, &drain);
                let AdminReply::Previewed(preview) =
                    execute_by_name(client, AdminCommand::Preview { add, drain }).await?
                else {
                    bail!("the grid did not answer with a preview");
                };
                let Planned { splits, moves, bytes } = preview.planned;
                let (splits, moves) = (count(splits as usize, "supernode"), count(moves as usize, "slot"));
                print(format_args!("This would split {splits} and move {moves}, or {}.", size(bytes)))?;
                print(format_args!("The fullest disk would then be {}% full.", preview.fullest_percent))?;
                if let Some(cost) = cost {
                    print(format_args!(
                        "Warning: {cost}{}.",
                        if add > 0 { ", unless new nodes take their place" } else { "" }
                    ))?;
                }
                ensure!(
                    preview.stranded_slots == 0,
                    "{} would not fit on the remaining nodes; add nodes first",
                    count(preview.stranded_slots as usize, "slot")
                );
            }
            Self::Forget { name, accept_data_loss } => forget(client, name, accept_data_loss).await?,
        }
        Ok(())
    }
}

/// R20: while any block cannot be read, `node forget` refuses every node, since it cannot ask one that is stopped.
fn after_a_drain(status: &Status, name: &str) -> String {
    let forget = format!("run `gridvault node forget {name}`");
    if status.lost_blocks + status.doubtful_blocks + status.weak_blocks > 0 {
        format!(
            "It can be stopped, but keep its disks while blocks are lost. Heal or remove the backups that `gridvault \
             verify` names, and only then {forget}."
        )
    } else if status.unconfirmed_blocks > 0 {
        format!("Clear the remains of interrupted writes with `gridvault gc`. Stop it, then {forget}.")
    } else {
        format!("Stop it, then {forget}.")
    }
}

/// What it would cost to drain these nodes, unless that is refused anyway for leaving too few.
fn cost_in_margin(status: &Status, nodes: &[String]) -> Option<String> {
    let staying = status.nodes.iter().filter(|node| !node.draining && !nodes.contains(&node.name)).count();
    let place = status.margin_lost_without(nodes).filter(|_| staying >= SLOTS)?.name();
    Some(format!(
        "without {}, the margin of {place}s would be 0: the loss of one {place} would put backups out of reach",
        nodes.join(", ")
    ))
}

/// The coordinator counts the members, up or not. Only the operator knows whether one will return, and no drain can be
/// taken back.
fn refuse_a_drain_that_needs_absent_nodes(status: &Status, name: &str) -> anyhow::Result<()> {
    let staying = || status.nodes.iter().filter(|node| !node.draining);
    let (working, absent): (Vec<_>, Vec<_>) =
        staying().filter(|node| node.name != name).partition(|node| node.up && node.failed_disks < node.disks);
    ensure!(
        staying().all(|node| node.name != name) || working.len() >= SLOTS || working.len() + absent.len() < SLOTS,
        "without {name}, fewer than {SLOTS} nodes would be up with a working disk; first bring back {}, or add nodes",
        Vec::from_iter(absent.iter().map(|node| node.name.as_str())).join(", ")
    );
    Ok(())
}

async fn forget(client: &Client, name: String, accept_data_loss: bool) -> anyhow::Result<()> {
    let AdminReply::Forgotten(cost) =
        execute_by_name(client, AdminCommand::Forget { node: name.clone(), accept_data_loss }).await?
    else {
        bail!("the grid did not say what it gave up");
    };
    let is_up = client.status().await.is_ok_and(|now| now.nodes.iter().any(|it| it.name == name && it.up));
    let what = if is_up { format!("the failed disks of {name}") } else { name };
    let supernodes = |number: u32| count(number as usize, "supernode");
    match cost {
        ForgetCost { supernodes: 0, .. } => note(format_args!("Gave up {what}. No data is lost.")),
        ForgetCost { unreadable_supernodes: 0, fewest_fragments, .. } => note(format_args!(
            "Gave up {what}. Every block still has {fewest_fragments} or more of its 12 fragments, which is enough. \
             `gridvault status --wait 1h` returns once the rest are rebuilt, in {}.",
            supernodes(cost.supernodes)
        )),
        ForgetCost { unreadable_supernodes, .. } => note(format_args!(
            "Gave up {what}. Some blocks of {} may be unreadable; `gridvault verify` names the backups affected. \
             Keep the disks: if they ever work again, in any node, the grid repairs those blocks from them.",
            supernodes(unreadable_supernodes)
        )),
    }
    Ok(())
}

/// Executes an admin command that names a node or a token. An unknown name exits with 1, because exit code 3 is
/// reserved for keys and versions.
pub(super) async fn execute_by_name(client: &Client, command: AdminCommand) -> anyhow::Result<AdminReply> {
    client
        .execute(command)
        .await
        .map_err(|error| if error.is_not_found() { anyhow::anyhow!("{error}") } else { error.into() })
}
