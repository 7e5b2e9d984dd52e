//! An operator who trusts the status: after the random run, nodes are harmed one after another for as long as the margin
//! allows it, whether or not the grid has become healthy in between. The margin must be true all along, and no backup
//! may be lost.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use gridvault_protocol::SLOTS;
use tokio::time::{sleep, timeout};

use crate::{
    Check,
    grid::Grid,
    inspector,
    user::{User, key},
    world::{DiskFault, ProcessFault, Snapshot},
};

#[derive(Clone, Copy, Debug)]
enum Harm {
    /// The node stays down until the margin is used up.
    Stop(ProcessFault),
    /// Its drives die, and stay so until then.
    KillDisks,
    Wipe,
    RollBack,
}

/// `checker` must have a long timeout.
pub async fn attrition(grid: &Arc<Grid>, checker: &User) -> Check {
    let dice = &grid.world.dice;
    checker.wait_until_settled().await?;
    let snapshots = |node: &str| Vec::from_iter(grid.disks(node).iter().map(|disk| disk.snapshot()));
    let past: BTreeMap<_, _> = grid.nodes().into_iter().map(|node| (node.clone(), snapshots(&node))).collect();
    let (hasty, mut away) = (User::new(grid, "hasty", Duration::from_secs(2)), Vec::<String>::new());
    for _ in 0..dice.within(8..=20) {
        // A leader that dies right after a backup leaves that backup's blocks unconfirmed.
        let mut leader = None;
        if dice.chance(0.5) {
            let (key, content) = (key("in the attrition"), Bytes::from(dice.bytes(1500)));
            if let Ok(Ok(root)) = timeout(Duration::from_secs(3), hasty.back_up(&key, &content)).await {
                leader = grid.map().and_then(|map| {
                    let (leader, _) = map.supernode_of(&grid.transcript.first_leaf(root.address))?.leader()?;
                    Some(map.nodes.get(&leader)?.info.name.clone())
                });
            }
        }
        if inspector::check_margin(grid, &[])? == 0 {
            if let Some(node) = dice.pick(away.clone()) {
                away.retain(|other| *other != node);
                restart(grid, &node);
            }
        } else if let Some(node) = leader.or_else(|| dice.pick(grid.nodes())).filter(|node| !away.contains(node)) {
            let harms = [
                Harm::Stop(ProcessFault::Freeze),
                Harm::Stop(ProcessFault::Kill),
                Harm::Stop(ProcessFault::PowerOff),
                Harm::KillDisks,
                Harm::Wipe,
                Harm::Wipe,
                Harm::RollBack,
                Harm::RollBack,
            ];
            let harm = dice.pick(harms).unwrap_or(Harm::Wipe);
            tracing::info!("the margin allows {harm:?} of {node}");
            grid.world.mark("fault: harm that the margin allows");
            let replace_disks = |snapshots: Vec<Snapshot>| {
                grid.strike(&node, ProcessFault::PowerOff);
                grid.disks(&node).iter().zip(snapshots).for_each(|(disk, snapshot)| disk.roll_back(snapshot));
                grid.revive(&node);
            };
            match harm {
                Harm::Stop(fault) => grid.strike(&node, fault),
                Harm::KillDisks => grid.disks(&node).iter().for_each(|disk| disk.set_fault(Some(DiskFault::Dead))),
                Harm::Wipe => replace_disks(vec![Snapshot::default(); SLOTS]),
                Harm::RollBack => replace_disks(past[&node].clone()),
            }
            away.extend(matches!(harm, Harm::Stop(_) | Harm::KillDisks).then_some(node));
        }
        sleep(dice.millis(20..=8_000)).await;
    }
    away.iter().for_each(|node| restart(grid, node));
    checker.wait_until_settled().await?;
    checker.restore_all().await.map(drop).map_err(|error| format!("after harm that the margin allowed, {error}"))
}

fn restart(grid: &Arc<Grid>, node: &str) {
    grid.strike(node, ProcessFault::PowerOff);
    grid.disks(node).iter().for_each(|disk| disk.set_fault(None));
    grid.revive(node);
}
