//! A grid of a few servers with several nodes each. Its nodes pause in turn, restart in turn while repair is slow, and are
//! added and drained. Whenever the status allows it, a whole host or rack is taken away (R12).

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use gridvault_api::{AdminCommand, NodeStatus, Place};
use gridvault_protocol::{
    SLOTS,
    map::{Holder, Slot},
};
use tokio::time::sleep;

use crate::{
    Check,
    grid::{Grid, Shape, within},
    inspector,
    user::{User, key},
    world::{Dice, ProcessFault},
};

const LONGEST_STALL: Duration = Duration::from_secs(60);
const SLOW_BUDGET: u64 = 1 << 10;

pub fn shape(seed: u64) -> Shape {
    let dice = Dice::new(seed ^ 0x5e_27e25);
    let hosts = dice.within(4..=6);
    let mut shape = Shape {
        nodes: dice.within(13..=20),
        hosts: Some(hosts),
        racks: dice.within(1..=hosts),
        most_disks: dice.within(1..=2),
        ..Shape::default()
    };
    shape.settings.slots_per_node = dice.within(1..=3);
    if dice.chance(0.5) {
        shape.settings.rebuild_after = dice.millis(2_000..=10_000);
    }
    shape
}

pub async fn pause_grow_and_lose_servers(grid: &Arc<Grid>) -> Check {
    let (user, dice) = (User::new(grid, "checker", 5 * LONGEST_STALL), &grid.world.dice);
    user.wait_until("formed", |status| status.writable).await?;
    back_up(&user, 30_000).await?;
    let budget = user.wait_until_settled().await?.budget_bytes_per_second;
    for _ in 0..3 {
        match dice.within(0..=3) {
            0 => pause_in_turn(&user).await?,
            1 => restart_in_turn(&user, budget).await?,
            2 => (0..dice.within(1..=4)).for_each(|_| drop(grid.add_node())),
            _ => drain(&user).await?,
        }
        sleep(dice.millis(16..=8_000)).await;
        take_a_place_away(&user).await?;
        let status = user.wait_until_settled().await?;
        if let Some(place) = Place::ALL.into_iter().find(|place| status.overcrowded_supernodes(*place) > 0) {
            return Err(format!("R12: on a settled grid, a {} has over three slots of a supernode", place.name()));
        }
    }
    take_a_place_away(&user).await?;
    user.wait_until_settled().await?;
    inspector::check_fragments(grid, &grid.transcript.reachable_from(&user.roots().await?), 0)
}

async fn back_up(user: &User, bytes: usize) -> Check {
    let dice = &user.grid.world.dice;
    let (name, content) = (key(&format!("backup {}", dice.within(0..=999))), Bytes::from(dice.bytes(bytes)));
    let made = async { user.back_up(&name, &content).await.map(drop).map_err(|error| format!("P4: {error}")) };
    within(LONGEST_STALL, "P4: a backup", made).await
}

fn homes(grid: &Grid) -> Vec<Holder> {
    Vec::from_iter(grid.map().iter().flat_map(|map| map.slots().map(Slot::home)))
}

/// No home changes, unless `rebuild_after` is as short as a probation.
async fn pause_in_turn(user: &User) -> Check {
    let (grid, dice, before) = (&user.grid, &user.grid.world.dice, homes(&user.grid));
    grid.world.mark("fault: pauses in turn");
    let nodes = dice.several(dice.within(4..=SLOTS), grid.nodes());
    for node in nodes.iter().cycle().take(dice.within(1..=2) * nodes.len()) {
        grid.strike(node, ProcessFault::Freeze);
        let pause = async {
            sleep(dice.millis(1_500..=3_000)).await;
            grid.revive(node);
        };
        futures::future::join(back_up(user, 1500), pause).await.0?;
        inspector::check_margin(grid, &[])?;
        sleep(dice.millis(100..=1_000)).await;
    }
    user.wait_until("rid of stand-ins", |_| grid.map().is_some_and(|it| it.slots().all(|it| it.owner == it.home())))
        .await?;
    let may_change = grid.shape.settings.rebuild_after < LONGEST_STALL;
    (may_change || homes(grid) == before)
        .then_some(())
        .ok_or_else(|| "R12: short pauses have changed a slot's home".into())
}

/// With a short `rebuild_after` this makes a line of stand-ins, each of which has yet to pass its old slot on.
async fn restart_in_turn(user: &User, budget: u64) -> Check {
    let (grid, dice) = (&user.grid, &user.grid.world.dice);
    grid.world.mark("fault: a line of stand-ins");
    user.carry_out(AdminCommand::SetBudget { bytes_per_second: SLOW_BUDGET }).await?;
    for node in dice.several(dice.within(2..=4), grid.nodes()) {
        grid.strike(&node, ProcessFault::Kill);
        sleep(dice.millis(1_000..=15_000)).await;
        grid.revive(&node);
        back_up(user, 1500).await?;
        inspector::check_margin(grid, &[])?;
        inspector::check_fragments(grid, &grid.transcript.reachable_from(&user.roots().await?), 0)?;
    }
    user.carry_out(AdminCommand::SetBudget { bytes_per_second: budget }).await.map(drop)
}

async fn drain(user: &User) -> Check {
    let status = user.wait_until_settled().await?;
    let staying = Vec::from_iter(status.nodes.iter().filter(|node| !node.draining).map(|node| node.name.clone()));
    let is_harmless = |node: &String| status.margin_lost_without(std::slice::from_ref(node)).is_none();
    let Some(node) = user.grid.world.dice.pick(staying.clone()).filter(is_harmless) else { return Ok(()) };
    if staying.len() > SLOTS + 1 {
        user.carry_out(AdminCommand::Drain { node }).await?;
    }
    Ok(())
}

async fn take_a_place_away(user: &User) -> Check {
    let (grid, dice) = (&user.grid, &user.grid.world.dice);
    let status = user.wait_until("there", |_| true).await?;
    let (place, [reads, writes]): (fn(&NodeStatus) -> &String, _) = match dice.chance(0.5) && status.margin.racks > 0 {
        true => (|node| &node.rack, [status.margin.racks, status.write_margin.racks]),
        false => (|node| &node.host, [status.margin.hosts, status.write_margin.hosts]),
    };
    let Some(lost) = dice.pick(&status.nodes).filter(|_| reads > 0).map(place) else { return Ok(()) };
    grid.world.mark("fault: a host or rack that the margin allows");
    let nodes = || status.nodes.iter().filter(|node| place(node) == lost);
    nodes().for_each(|node| grid.strike(&node.name, ProcessFault::PowerOff));
    user.restore_all().await.map_err(|error| format!("R12: the margin allowed the loss of {lost}, and {error}"))?;
    if writes > 0 {
        back_up(user, 1500).await?;
    }
    sleep(dice.millis(16..=15_000)).await;
    nodes().for_each(|node| grid.revive(&node.name));
    Ok(())
}
