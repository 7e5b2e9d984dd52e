//! Pages that fail their reads for a while, on a grid with no node to spare. First the disks must write into them, and
//! then slots move away from them. No byte is harmed, so all must be whole once the errors have passed (R11, R12, R20).

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use gridvault_api::{AdminCommand, Placement};
use gridvault_protocol::{QUORUM, SLOTS, map::Settings};
use tokio::time::sleep;

use crate::{
    Check,
    grid::{Grid, Shape, within},
    outage::{wait_for_all_fragments, wait_for_all_nodes},
    run::collect_exactly,
    user::{HEALING_TIME, User, key},
    world::{Dice, DiskFault, ProcessFault, SimDisk},
};

const TIMEOUT: Duration = Duration::from_secs(60);
/// After this the journals are empty, and cannot write a bad page again.
const FLUSHED: Duration = Duration::from_secs(3);
const PAGE_BYTES: u64 = 512;

pub fn shape(seed: u64) -> Shape {
    let (dice, usual) = (Dice::new(seed ^ 0xbad_9a9e5), Shape::default());
    let settings = Settings {
        placement: if dice.chance(0.5) { Placement::Exact } else { Placement::Grouped },
        slots_per_node: dice.within(1..=4),
        container_bytes: dice.scale(64 << 10..=1 << 20),
        checkpoint_after_bytes: dice.scale(1 << 10..=64 << 10),
        ..usual.settings
    };
    Shape { nodes: SLOTS, leaf_bytes: dice.scale(1 << 10..=8 << 10) as usize, settings, ..usual }
}

pub async fn live_with_bad_pages(grid: &Arc<Grid>) -> Check {
    tracing::info!("a grid that is to have bad pages: {:?}", grid.shape);
    let (user, dice) = (User::new(grid, "checker", TIMEOUT), &grid.world.dice);
    user.wait_until_settled().await?;
    for _ in 0..dice.within(3..=6) {
        back_up(&user, 50_000).await?;
    }
    for _ in 0..dice.within(0..=2) {
        write_into_bad_pages(&user).await?;
    }
    move_away_from_bad_pages(&user).await?;
    collect_exactly(&user).await
}

/// Every disk must come back by itself once its pages can be read.
async fn write_into_bad_pages(user: &User) -> Check {
    let (grid, dice) = (&user.grid, &user.grid.world.dice);
    sleep(FLUSHED).await;
    grid.world.mark("fault: writes that must first read a bad page");
    let nodes = dice.several(dice.within(1..=SLOTS), grid.nodes());
    let (file, pages) = (dice.pick(["/log", "/log", "/promise", "map", "container"]), dice.scale(1..=256));
    for disk in disks_of(grid, &nodes) {
        disk.set_fault(Some(DiskFault::ReadsBeforeWriting));
        file.iter().for_each(|file| (0..pages).for_each(|page| disk.spoil_each(file, page * PAGE_BYTES)));
    }
    // Bad containers on more than three nodes are a loss for as long as they last.
    grid.transcript.set_beyond_the_promise(true);
    let hasty = User::new(grid, "hasty", Duration::from_secs(5));
    for _ in 0..dice.within(1..=3) {
        match dice.within(0..4) {
            0 => drop(hasty.client.execute(AdminCommand::Scrub).await),
            1 => dice.several(dice.within(1..=SLOTS), grid.nodes()).iter().for_each(|node| {
                grid.strike(node, ProcessFault::Kill);
                grid.revive(node);
            }),
            _ => drop(back_up(&hasty, 1_500).await),
        }
        sleep(dice.millis(100..=20_000)).await;
    }
    let_the_errors_pass(user).await?;
    user.wait_until("rid of failed disks", |status| status.nodes.iter().all(|node| node.failed_disks == 0)).await?;
    back_up(user, 1_500).await
}

/// Four disks cannot read the ends of their containers. Each has one more bad page, which can be mended, so it replaces
/// its files. Then nodes are added one by one, and each old node that is drained has only that one to go to.
async fn move_away_from_bad_pages(user: &User) -> Check {
    let (grid, dice) = (&user.grid, &user.grid.world.dice);
    sleep(FLUSHED).await;
    grid.world.mark("fault: slots that move while their pages cannot be read");
    grid.transcript.set_beyond_the_promise(true);
    let (old, victims) = (grid.nodes(), dice.several(SLOTS - QUORUM + 1, grid.nodes()));
    let start = dice.within(5..=8) * PAGE_BYTES;
    for (page, disk) in (0..).zip(disks_of(grid, &victims)) {
        disk.spoil_each("container", page * PAGE_BYTES);
        disk.set_fault(Some(DiskFault::ContainersUnreadableFrom(start)));
    }
    user.carry_out(AdminCommand::Scrub).await?;
    for node in dice.several(dice.within(1..=4), if dice.chance(0.5) { victims } else { old }) {
        grid.add_node();
        sleep(dice.millis(1_000..=60_000)).await;
        user.carry_out(AdminCommand::Drain { node }).await?;
    }
    back_up(user, 1_500).await?;
    let_the_errors_pass(user).await
}

async fn let_the_errors_pass(user: &User) -> Check {
    let grid = &user.grid;
    disks_of(grid, &grid.nodes()).iter().for_each(|disk| disk.unspoil());
    grid.calm();
    wait_for_all_nodes(grid, user).await?;
    user.carry_out(AdminCommand::Scrub).await?;
    let what = "R20: getting back all that errors had only hidden";
    within(HEALING_TIME, what, wait_for_all_fragments(grid, user)).await?;
    grid.transcript.set_beyond_the_promise(false);
    user.wait_until_settled().await.map(drop)
}

fn disks_of(grid: &Grid, nodes: &[String]) -> Vec<Arc<SimDisk>> {
    nodes.iter().flat_map(|node| grid.disks(node)).collect()
}

async fn back_up(user: &User, bytes: usize) -> Check {
    let made = user.back_up(&key("among bad pages"), &Bytes::from(user.grid.world.dice.bytes(bytes))).await;
    made.map(drop).map_err(|error| format!("P4: a backup failed: {error}"))
}
