//! A disaster: 4 to 8 nodes are destroyed at once, and an operator gives them up.
//!
//! A supernode goes on without five of its disks. From six it must refuse (R5), until some of them have been salvaged,
//! or it has been abandoned (R22).

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use gridvault_api::{AdminCommand, Deletion, Health, Obstacle, Place, Root, Status};
use gridvault_protocol::{
    MAJORITY, SLOTS,
    map::{DiskId, Map, Slot, Term},
    prefix::Prefix,
};
use tokio::time::sleep;

use crate::{
    Check,
    abandoning::{OffSite, abandon},
    access,
    user::User,
    world::{ProcessFault, Snapshot},
};

/// Long enough for new nodes to be admitted, and for any term that can end to do so.
const A_WHILE: Duration = Duration::from_secs(10);

/// Returns once the grid has given the nodes up, and can be written to again.
pub async fn destroy_nodes(user: &User, roots: &[Root]) -> Check {
    let (grid, dice) = (&user.grid, &user.grid.world.dice);
    let map = || grid.map().ok_or("the grid has no map");
    let known = Vec::from_iter(user.roots().await?.into_iter().filter(|it| grid.transcript.content_of(it).is_some()));
    let off_site = if dice.chance(0.6) { Some(OffSite::copy(user, &known).await?) } else { None };
    grid.world.mark("fault: disaster");
    grid.transcript.set_beyond_the_promise(true);
    let (lost, before) = (dice.several(dice.within(4..=8), grid.nodes()), map()?);
    let members = before.nodes.values().filter(|member| lost.contains(&member.info.name));
    let lost_disks: BTreeSet<_> = members.flat_map(|member| member.disks.keys().copied()).collect();
    let mut wrecks = Vec::new();
    for node in &lost {
        grid.strike(node, ProcessFault::PowerOff);
        wrecks.push(Vec::from_iter(grid.disks(node).iter().map(|disk| disk.snapshot())));
        if dice.chance(0.5) {
            grid.destroy(node);
            grid.add_node();
        } else {
            grid.disks(node).iter().for_each(|disk| disk.roll_back(Snapshot::default()));
            grid.revive(node);
        }
    }
    sleep(dice.millis(1_000..=4_000)).await;
    let hasty = User::new(grid, "hasty", Duration::from_secs(2));
    join_all(roots.iter().map(|root| hasty.restore(root))).await;

    let stopped = without_majority(&*map()?, &lost_disks);
    if forget(user, &lost).await? == stopped.is_empty() {
        return Err(format!("R5: `forget` does not agree that the supernodes without a majority are {stopped:?}"));
    }
    if !stopped.is_empty() {
        grid.world.mark("fault: six disks of a supernode are destroyed");
        let (at_first, short) = (map()?, stopped);
        sleep(A_WHILE).await;
        let stopped = without_majority(&*map()?, &lost_disks);
        // A handover's new term may have opened before the map says so. It then needs nothing of the old one.
        let may_go_on = |prefix| !is_short(&at_first.supernodes[prefix].slots, &lost_disks);
        if !short.iter().filter(|it| stopped.contains(it) || !may_go_on(&it.0)).eq(&stopped) {
            return Err(format!("R5: one of {short:?} has gone on without a majority"));
        }
        if let Some(off_site) = off_site.filter(|_| !stopped.is_empty()) {
            return go_on_without(user, &stopped, &lost, &known, &off_site).await;
        }
        wrecks.drain(SLOTS - MAJORITY..).for_each(|contents| grid.add_node_with(contents));
        sleep(A_WHILE).await;
        if forget(user, &lost).await? {
            return Err("R5: `forget` is refused though only five nodes' disks are still missing".into());
        }
    }
    user.wait_until("writable after a disaster", |status| status.writable).await.map(drop)
}

/// R22: only the stopped supernodes can be abandoned, and only their keys go. Collection resumes, and spares the backups
/// that are healed, whether that is before the counts have been rebuilt or after.
async fn go_on_without(
    user: &User,
    stopped: &[(Prefix, Term)],
    nodes: &[String],
    before: &[Root],
    off_site: &OffSite,
) -> Check {
    let (grid, dice) = (&user.grid, &user.grid.world.dice);
    for &prefix in grid.map().ok_or("the grid has no map")?.supernodes.keys() {
        let outcome = abandon(user, prefix).await;
        match (stopped.iter().any(|(it, _)| *it == prefix), &outcome) {
            (true, Ok(_)) | (false, Err(gridvault_client::Error::Refused(_))) => sleep(dice.millis(1..=300)).await,
            _ => return Err(format!("R22: {stopped:?} have stopped, and abandoning {prefix:?} gave {outcome:?}")),
        }
    }
    if forget(user, nodes).await? {
        return Err("R22: `forget` is refused for the sake of an abandoned supernode".into());
    }
    user.wait_until("writable after an abandonment", |status| status.writable).await?;

    let is_left = |root: &&Root| !stopped.iter().any(|(prefix, _)| prefix.contains(&root.key.address()));
    let (left, listed) = (Vec::from_iter(before.iter().filter(is_left).cloned()), user.roots().await?);
    if let Some(wrong) = before.iter().find(|root| left.contains(root) != listed.contains(root)) {
        return Err(format!("R22: after {stopped:?} were abandoned, the listing is wrong about {wrong:?}"));
    }
    let (given_up, healed): (Vec<_>, Vec<_>) = left.into_iter().partition(|_| dice.chance(0.3));
    let (early, late) = healed.split_at(dice.within(0..=healed.len()));
    for roots in [early, late] {
        for root in roots {
            off_site.heal(user, root).await?;
        }
        user.carry_out(AdminCommand::Collect { audit: false }).await?;
    }
    access::end_locks(user, &given_up).await?;
    for root in given_up {
        let deleted = user.client.delete(&root.key, Deletion::Only(root.version)).await;
        deleted.map_err(|error| format!("after an abandonment, {root:?} cannot be deleted: {error}"))?;
    }
    user.carry_out(AdminCommand::FreeOrphans).await?;
    user.carry_out(AdminCommand::Collect { audit: true }).await?;
    for root in healed {
        user.restore(&root).await.map_err(|error| format!("R22: {root:?} was healed, and is broken: {error}"))?;
    }
    Ok(())
}

/// The terms that have lost six disks or more, or that take over from one that has.
fn without_majority(map: &Map, lost: &BTreeSet<DiskId>) -> Vec<(Prefix, Term)> {
    let short = map.supernodes.values().filter(|it| terms_of(it).any(|slots| is_short(slots, lost)));
    short.map(|supernode| (supernode.prefix, supernode.term)).collect()
}

fn terms_of(supernode: &gridvault_protocol::map::Supernode) -> impl Iterator<Item = &[Slot; SLOTS]> {
    supernode.predecessor.iter().map(|before| &before.slots).chain([&supernode.slots])
}

fn is_short(slots: &[Slot], lost: &BTreeSet<DiskId>) -> bool {
    slots.iter().filter(|slot| !lost.contains(&slot.owner.disk)).count() < MAJORITY
}

/// Returns whether some node was kept for the sake of a majority.
async fn forget(user: &User, nodes: &[String]) -> Check<bool> {
    let mut is_refused = false;
    for node in nodes {
        match user.client.execute(AdminCommand::Forget { node: node.clone(), accept_data_loss: true }).await {
            Ok(_) => {}
            // A node that is up, and whose old disks the grid has done with, has nothing to forget.
            Err(gridvault_client::Error::Refused(why)) => is_refused |= why.to_string().contains("under 7 of its 12"),
            Err(error) => return Err(format!("a node could not be forgotten: {error}")),
        }
    }
    Ok(is_refused)
}

/// A rack that has lost nodes leaves the others overcrowded, and the grid says so until those are back or
/// given up (R12). Once their data has been rebuilt, this operator starts them, or gives them up if they are destroyed.
pub async fn forget_if_overcrowded(user: &User, status: Option<Status>) {
    let is_asked_to = |status: &Status| {
        (status.health, status.obstacle) == (Health::Healthy, Some(Obstacle::Nodes))
            && Place::ALL.iter().any(|place| status.overcrowded_supernodes(*place) > 0)
    };
    let accept_data_loss = status.as_ref().is_some_and(|status| status.unconfirmed_blocks > 0);
    let (nodes, living) = (status.filter(is_asked_to).map(|status| status.nodes), user.grid.nodes());
    for node in nodes.into_iter().flatten().filter(|node| !node.up) {
        if living.contains(&node.name) {
            user.grid.revive(&node.name);
            continue;
        }
        user.grid.world.mark("a dead node that is given up because the others are overcrowded");
        // Nothing is left on it, so only the remains of an interrupted write need the flag. A wrong refusal fails the wait.
        drop(user.client.execute(AdminCommand::Forget { node: node.name, accept_data_loss }).await);
    }
}
