//! A grid whose domains have all chosen 8+4 loses four nodes for good, and no backup.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use gridvault_api::{AdminCommand, AdminReply, DomainChange, Parity};
use gridvault_client::Error;
use gridvault_protocol::SLOTS;
use tokio::time::sleep;

use crate::{
    Check,
    grid::{Grid, within},
    inspector,
    outage::{wait_for_all_fragments, wait_for_all_nodes},
    user::{HEALING_TIME, User, key},
    world::ProcessFault,
};

const FOUR: usize = Parity::Four.fragments();

/// Gives each domain the parity that `choose` returns for it.
pub async fn set_parities(user: &User, choose: impl Fn() -> Parity) -> Result<(), Error> {
    if let AdminReply::Domains(domains) = user.client.execute(AdminCommand::ListDomains).await? {
        for domain in domains.into_keys() {
            let changes = vec![DomainChange::Parity(choose())];
            user.client.execute(AdminCommand::SetDomain { domain, number: None, changes }).await?;
        }
    }
    Ok(())
}

async fn convert_all(checker: &User, parity: Parity) -> Check {
    set_parities(checker, || parity).await.map_err(|error| format!("the parity could not be set: {error}"))?;
    match checker.wait_until_settled().await?.margin.nodes as usize {
        margin if margin == parity.fragments() => Ok(()),
        margin => Err(format!("the grid has settled at {parity} with a margin of {margin}")),
    }
}

/// Leaves all blocks coded 9+3, on which the later stages count. `checker` must have a long timeout.
pub async fn convert_and_lose_four(grid: &Arc<Grid>, checker: &User) -> Check {
    let dice = &grid.world.dice;
    while grid.nodes().len() < SLOTS + FOUR {
        grid.add_node();
    }
    wait_for_all_nodes(grid, checker).await?;
    // `node forget` wants its flag for as long as an interrupted write has left blocks that cannot be read.
    checker.wait_until_settled().await?;
    checker.carry_out(AdminCommand::Collect { audit: false }).await?;
    convert_all(checker, Parity::Four).await?;

    let root = checker.back_up(&key("before four are lost"), &Bytes::from(dice.bytes(1500))).await;
    let root = root.map_err(|error| format!("P4: a settled grid took no backup: {error}"))?;
    let (roots, map) = (checker.roots().await?, grid.map().ok_or("there is no map")?);
    let supernode = map.supernode_of(&root.address).ok_or("an address has no supernode")?;
    let lost = dice.several(FOUR, supernode.slots.iter().map(|slot| map.nodes[&slot.owner.node].info.name.clone()));
    grid.world.mark("fault: four nodes with 8+4 data are destroyed");
    lost.iter().for_each(|node| grid.destroy(node));
    if dice.chance(0.3) {
        grid.machines().iter().for_each(|name| grid.strike(name, ProcessFault::PowerOff));
        grid.calm();
    }
    sleep(dice.millis(16..=30_000)).await;
    for root in &roots {
        checker.restore(root).await.map_err(|error| format!("P1: 8+4 data did not survive four losses: {error}"))?;
    }

    checker.wait_until("governed", |status| status.coordinator.is_some()).await?;
    sleep(Duration::from_secs(5)).await;
    for node in lost {
        let forgotten = checker.client.execute(AdminCommand::Forget { node, accept_data_loss: false }).await;
        forgotten.map_err(|error| format!("R20: nothing is lost, yet {error}"))?;
        sleep(dice.millis(1..=4_000)).await;
    }
    within(HEALING_TIME, "repairing 8+4 data from eight fragments", wait_for_all_fragments(grid, checker)).await?;
    checker.wait_until_settled().await?;
    inspector::check_margin(grid, &[])?;
    convert_all(checker, Parity::Three).await
}
