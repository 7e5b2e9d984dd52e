//! A disaster: 4 to 8 nodes are destroyed at once, and an operator gives them up.
//!
//! A supernode goes on without five of its disks. From six it must refuse (R5), until some of them have been salvaged.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use gridvault_api::{AdminCommand, Root};
use gridvault_protocol::{
    MAJORITY, SLOTS,
    map::{DiskId, Map, Slot, Term},
    prefix::Prefix,
};
use tokio::time::sleep;

use crate::{
    Check,
    user::User,
    world::{ProcessFault, Snapshot},
};

/// Long enough for new nodes to be admitted, and for any term that can end to do so.
const A_WHILE: Duration = Duration::from_secs(10);

/// Returns once the grid has given the nodes up, and can be written to again.
pub async fn destroy_nodes(user: &User, roots: &[Root]) -> Check {
    let (grid, dice) = (&user.grid, &user.grid.world.dice);
    let map = || grid.map().ok_or("the grid has no map");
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
        sleep(A_WHILE).await;
        if without_majority(&*map()?, &lost_disks) != stopped {
            return Err(format!("R5: one of {stopped:?} has gone on without a majority"));
        }
        wrecks.drain(SLOTS - MAJORITY..).for_each(|contents| grid.add_node_with(contents));
        sleep(A_WHILE).await;
        if forget(user, &lost).await? {
            return Err("R5: `forget` is refused though only five nodes' disks are still missing".into());
        }
    }
    user.wait_until("writable after a disaster", |status| status.writable).await.map(drop)
}

/// The terms that have lost six disks or more, or that take over from one that has.
fn without_majority(map: &Map, lost: &BTreeSet<DiskId>) -> Vec<(Prefix, Term)> {
    let is_short = |slots: &[Slot]| slots.iter().filter(|slot| !lost.contains(&slot.owner.disk)).count() < MAJORITY;
    let supernodes = map.supernodes.values();
    let short = supernodes.filter(|it| is_short(&it.slots) || it.predecessor.iter().any(|it| is_short(&it.slots)));
    short.map(|supernode| (supernode.prefix, supernode.term)).collect()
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
