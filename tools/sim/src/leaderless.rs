//! A time without coordinators, in which leaders and peers die, restart and are rolled back, while users write and look
//! up. The check of histories judges what they are told (R7).

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::{join, join_all};
use gridvault_api::{BlockApi, Key, ListRequest};
use gridvault_protocol::{QUORUM, SLOTS};
use gridvault_wire::{Request, control::SavedMap};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::{
    Check,
    grid::Grid,
    user::{User, key},
    world::{Leg, ProcessFault, Snapshot},
};

const KEYS: usize = 3;
const PREFIX: &str = "leaderless/";

/// `checker` must have a long timeout.
pub async fn without_coordinators(grid: &Arc<Grid>, checker: &User) -> Check {
    checker.wait_until_settled().await?;
    let old = checker.back_up(&key("before the coordinators die"), &Bytes::from(grid.world.dice.bytes(500))).await;
    let old = old.map_err(|error| format!("P4: a settled grid took no backup: {error}"))?;
    checker.wait_until_settled().await?;

    let over = CancellationToken::new();
    let users = join_all((0..4).map(|number| keep_using(grid, number, &over)));
    let faults = async {
        let _over = over.clone().drop_guard();
        let is_readable = strike(grid).await;
        match timeout(Duration::from_secs(20), checker.client.look_up(&old.key, None)).await {
            Ok(Ok(found)) if found == old => {}
            outcome if is_readable => {
                return Err(format!("R7: with no coordinator, {old:?} was not found: {outcome:?}"));
            }
            _ => {}
        }
        // The lookups go on while the coordinators decide what was in doubt.
        grid.calm();
        sleep(grid.world.dice.millis(1_000..=5_000)).await;
        Ok(())
    };
    join(users, faults).await.1?;
    checker.wait_until_settled().await?;
    checker.restore_all().await.map(drop).map_err(|error| format!("R7: after a time without coordinators, {error}"))
}

/// The first user writes, and the others read.
async fn keep_using(grid: &Arc<Grid>, number: usize, over: &CancellationToken) {
    let (dice, user) = (&grid.world.dice, User::new(grid, &format!("leaderless{number}"), Duration::from_secs(2)));
    while !over.is_cancelled() {
        let key: &Key = &key(&format!("{PREFIX}{}", dice.within(0..KEYS)));
        let list = || ListRequest { prefix: PREFIX.into(), all_versions: true, ..ListRequest::default() };
        match (number, dice.chance(0.2)) {
            (0, true) => drop(user.client.remove(key, None).await),
            (0, false) => drop(user.back_up(key, &Bytes::from(vec![dice.within(0..2); 100])).await),
            (_, true) => drop(user.call(|link| async move { link.list(list()).await }).await),
            (_, false) => drop(user.call(|link| async move { link.look_up(key.clone(), None).await }).await),
        }
        sleep(dice.millis(4..=500)).await;
    }
}

/// Returns whether an old backup must still be found: at most three nodes are down, and no failover was cut short.
async fn strike(grid: &Arc<Grid>) -> bool {
    let (dice, wires) = (&grid.world.dice, &grid.world.wires);
    let any_fault = || dice.pick([ProcessFault::Freeze, ProcessFault::Kill, ProcessFault::PowerOff]);
    let snapshot = |node: String| (grid.disks(&node).iter().map(|disk| disk.snapshot()).collect(), node);
    let pasts: Vec<(Vec<Snapshot>, _)> = dice.several(SLOTS - QUORUM, grid.nodes()).into_iter().map(snapshot).collect();
    sleep(dice.millis(200..=2_000)).await;

    // Perhaps some nodes miss a failover or two, and the last is cut short at any step.
    let (mut down, is_interrupted) = (Vec::new(), dice.chance(0.5));
    let mut cuts = Vec::new();
    if is_interrupted && dice.chance(0.5) {
        // Those nodes then keep their old maps, though they reach the others again.
        wires.hold(Leg::Request, |_, request| request.get(1) == Some(&SavedMap::KIND));
    }
    for _ in 0..if is_interrupted { dice.within(1..=2) } else { 0 } {
        let side = [Vec::from_iter(leader(grid)), dice.several(dice.within(0..=2), grid.nodes())].concat();
        let others: Vec<_> = grid.machines().into_iter().filter(|name| !side.contains(name)).collect();
        cuts.extend([wires.cut(&side, &others), wires.cut(&others, &side)]);
        sleep(dice.millis(500..=4_000)).await;
        if dice.chance(0.3) {
            grid.registry.process.strike(ProcessFault::Freeze);
        }
    }
    grid.world.mark("fault: no coordinator");
    grid.coordinators().iter().for_each(|name| grid.strike(name, ProcessFault::Kill));

    if dice.chance(0.5) {
        cuts.drain(..).for_each(|cut| wires.mend(cut));
    }

    let mut pasts = pasts.into_iter();
    for _ in 0..dice.within(2..=10) {
        let victim = if dice.chance(0.5) { leader(grid) } else { dice.pick(grid.nodes()) };
        match (dice.within(0..6), victim, any_fault()) {
            (0 | 1, Some(node), Some(fault)) if down.len() < SLOTS - QUORUM => {
                grid.strike(&node, fault);
                down.push(node);
            }
            (2, ..) => down.pop().iter().for_each(|node| grid.revive(node)),
            (3, ..) => {
                for (snapshots, node) in pasts.by_ref().take(dice.within(1..=3)) {
                    grid.strike(&node, ProcessFault::PowerOff);
                    grid.disks(&node).iter().zip(snapshots).for_each(|(disk, snapshot)| disk.roll_back(snapshot));
                    grid.revive(&node);
                }
            }
            (4, ..) if !cuts.is_empty() => cuts.drain(..2).for_each(|cut| wires.mend(cut)),
            (_, victim, _) => {
                for node in victim.into_iter().chain(dice.several(dice.scale(1..=16) as usize - 1, grid.nodes())) {
                    grid.strike(&node, ProcessFault::PowerOff);
                    grid.revive(&node);
                }
            }
        }
        sleep(dice.millis(16..=3_000)).await;
    }
    !is_interrupted
}

/// The leader of one of the keys, by the registry's map.
fn leader(grid: &Grid) -> Option<String> {
    let (map, key) = (grid.map()?, key(&format!("{PREFIX}{}", grid.world.dice.within(0..KEYS))));
    let (node, _) = map.supernode_of(&key.address())?.leader()?;
    Some(map.nodes.get(&node)?.info.name.clone()).filter(|name| grid.nodes().contains(name))
}
