//! Losses beyond P1 that a leader could overlook or overstate: drives that fail in nodes that stay up, and four disks
//! that come back old, and losses that last. A disk that was replaced before may return meanwhile, with last copies
//! (R20).

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use gridvault_api::{AdminCommand, Deletion, Health, Root, Status};
use gridvault_protocol::{QUORUM, SLOTS};
use tokio::time::{sleep, timeout};

use crate::{
    Check, access,
    grid::{Grid, within},
    inspector,
    outage::{wait_for_all_fragments, wait_for_all_nodes},
    user::{HEALING_TIME, User, key},
    world::{DiskFault, ProcessFault},
};

const TOO_MANY: usize = SLOTS - QUORUM + 1;

/// Four drives fail, the last during the repair of the others, and the same data is backed up again. That backup may be
/// refused, but once acknowledged it must be readable at once (R6, R10). `checker` must have a long timeout.
pub async fn fail_drives(grid: &Arc<Grid>, checker: &User) -> Check {
    let (dice, hasty) = (&grid.world.dice, User::new(grid, "hasty", Duration::from_secs(5)));
    let stage = Stage::set(grid, checker, "before the drives fail").await?;
    let failing = stage.victims(grid)?;
    let budget = |bytes_per_second| checker.client.execute(AdminCommand::SetBudget { bytes_per_second });
    budget(dice.scale(64..=4 << 10)).await.map_err(|error| format!("the budget could not be lowered: {error}"))?;

    grid.world.mark("fault: four drives fail in nodes that stay up");
    grid.transcript.set_beyond_the_promise(true);
    let faults = dice.several(dice.within(1..=2), [DiskFault::Dead, DiskFault::Failing(1.0)]);
    for nodes in failing.chunks(dice.within(1..=TOO_MANY)) {
        nodes.iter().flat_map(|node| grid.disks(node)).for_each(|disk| disk.set_fault(dice.pick(faults.clone())));
        // A drive notices only when it is written to.
        drop(timeout(Duration::from_secs(5), hasty.back_up(&key("small"), &dice.bytes(500).into())).await);
        sleep(dice.millis(3_000..=10_000)).await;
    }
    grid.watch_releases(true);
    if dice.chance(0.7) {
        let forget =
            |node: &String| hasty.client.execute(AdminCommand::Forget { node: node.clone(), accept_data_loss: true });
        join_all(failing.iter().map(forget)).await;
        sleep(dice.millis(1_000..=10_000)).await;
    }
    stage.bring_back_and_restart(grid).await?;
    let again = timeout(Duration::from_secs(30), hasty.back_up(&key("after the drives fail"), &stage.content)).await;
    if let Ok(Ok(root)) = again {
        grid.world.mark("a backup that is acknowledged while four drives have failed");
        let restored = checker.restore(&root).await;
        restored.map_err(|error| format!("R6: a backup relies on drives that have failed: {error}"))?;
    }

    grid.watch_releases(false);
    failing.iter().for_each(|node| grid.strike(node, ProcessFault::PowerOff));
    grid.calm();
    wait_for_all_nodes(grid, checker).await?;
    let restored = budget(grid.shape.settings.budget_bytes_per_second).await;
    restored.map_err(|error| format!("the budget could not be raised: {error}"))?;
    within(HEALING_TIME, "R20: mending every backup", wait_for_all_fragments(grid, checker)).await?;
    end(grid, checker).await
}

/// Four disks go back to a snapshot, and so lack the ends of containers. Only the blocks that they have really lost may
/// be counted, and the others must still be repaired (R6). `checker` must have a long timeout.
pub async fn roll_four_back(grid: &Arc<Grid>, checker: &User) -> Check {
    let dice = &grid.world.dice;
    let stage = Stage::set(grid, checker, "before the snapshot").await?;
    let disks = |node: &String| grid.disks(node).into_iter().map(|disk| (disk.snapshot(), disk)).collect::<Vec<_>>();
    let snapshots: Vec<_> = stage.victims(grid)?.into_iter().map(|node| (disks(&node), node)).collect();
    for _ in 0..dice.within(1..=3) {
        back_up(checker, "after the snapshot", &dice.bytes(dice.scale(64..=2_000) as usize).into()).await?;
    }
    sleep(dice.millis(1..=2_000)).await;

    grid.world.mark("fault: four disks are rolled back");
    grid.transcript.set_beyond_the_promise(true);
    for (disks, node) in snapshots {
        grid.strike(&node, ProcessFault::PowerOff);
        disks.into_iter().for_each(|(snapshot, disk)| disk.roll_back(snapshot));
        grid.revive(&node);
    }
    wait_until_only_the_lost_are_short(grid, checker).await?;
    grid.watch_releases(true);
    stage.bring_back_and_restart(grid).await?;
    grid.watch_releases(false);
    if let Some(node) = dice.pick(grid.nodes()) {
        grid.strike(&node, ProcessFault::PowerOff);
        grid.disks(&node).iter().for_each(|disk| disk.roll_back(Default::default()));
        grid.revive(&node);
    }
    wait_until_only_the_lost_are_short(grid, checker).await?;

    // Deleting the broken backups must end the alarm, though the files stay short.
    delete_the_broken(grid, checker).await?;
    end(grid, checker).await
}

/// Blocks stay lost while the grid grows, drains nodes and collects garbage. Each of those must end, leave the lost
/// blocks all their fragments (R20), and let the grid come to rest. `checker` must have a long timeout.
pub async fn live_with_a_loss(grid: &Arc<Grid>, checker: &User) -> Check {
    let dice = &grid.world.dice;
    let stage = Stage::set(grid, checker, "before the loss").await?;
    stage.replaced.iter().for_each(|node| grid.revive(node));
    wait_for_all_nodes(grid, checker).await?;
    checker.wait_until_settled().await?;
    // The journals must be empty, or they would undo the rot.
    sleep(Duration::from_secs(3)).await;

    grid.world.mark("fault: a loss that lasts");
    grid.transcript.set_beyond_the_promise(true);
    let victims = stage.victims(grid)?;
    if dice.chance(0.5) {
        victims.iter().flat_map(|node| grid.disks(node)).for_each(|disk| disk.spoil_each("container", 0));
        checker.carry_out(AdminCommand::Scrub).await?;
    } else {
        victims.iter().for_each(|node| grid.destroy(node));
        victims.iter().for_each(|_| drop(grid.add_node()));
        give_up(checker, &victims).await?;
    }
    wait_until_only_the_lost_are_short(grid, checker).await?;
    let before = inspector::count_fragments(grid);

    for _ in 0..dice.within(1..=2) {
        let bytes = grid.shape.settings.split_at_bytes.min(dice.scale(1_000..=30_000));
        back_up(checker, "during the loss", &dice.bytes(bytes as usize).into()).await?;
        let leaving = dice.several(1, stage.peers(grid)?);
        grid.add_node();
        checker.carry_out(AdminCommand::Drain { node: leaving[0].clone() }).await?;
        grid.destroy(&leaving[0]);
        let now = inspector::count_fragments(grid);
        let has_shrunk = |(address, had): &(_, &usize)| now.get(*address).is_some_and(|has| *has < QUORUM.min(**had));
        if let Some((address, had)) = before.iter().find(has_shrunk) {
            return Err(format!("R20: a drain has left {address:?} {} of its {had} fragments", now[address]));
        }
        give_up(checker, &leaving).await?;
    }
    checker.carry_out(AdminCommand::Collect { audit: true }).await?;
    wait_until_only_the_lost_are_short(grid, checker).await?;
    within(HEALING_TIME, "coming to rest while blocks are lost", wait_until_at_rest(checker)).await?;
    delete_the_broken(grid, checker).await?;
    end(grid, checker).await
}

/// Fewer than 12 nodes are up, so no loss can be recorded, and rot leaves some blocks with eight fragments on them. The
/// status must say so (R6), and all must be mended once the other nodes are back. `checker` must have a long timeout.
pub async fn rot_among_too_few(grid: &Arc<Grid>, checker: &User) -> Check {
    let dice = &grid.world.dice;
    let stage = Stage::set(grid, checker, "before too few are left").await?;
    stage.replaced.iter().for_each(|node| grid.revive(node));
    wait_for_all_nodes(grid, checker).await?;
    checker.wait_until_settled().await?;
    // The journals must be empty, or they would undo the rot.
    sleep(Duration::from_secs(3)).await;

    grid.world.mark("fault: rot while fewer than 12 nodes are up");
    grid.transcript.set_beyond_the_promise(true);
    let (mut left, rotting) = (stage.peers(grid)?, dice.within(1..=TOO_MANY - 1));
    left.truncate(QUORUM - 1 + rotting);
    let disks = dice.several(rotting, left.clone()).into_iter().flat_map(|node| grid.disks(&node));
    disks.for_each(|disk| disk.spoil_each("container", 0));
    let (map, leaf) = (grid.map().ok_or("there is no map")?, grid.transcript.first_leaf(stage.root.address));
    let prefix_of = |address: &_| map.supernode_of(address).map(|supernode| supernode.prefix.to_string());
    let (prefix, fragments) = (prefix_of(&leaf), inspector::count_fragments(grid));
    let has_rotted = |address: &_| prefix_of(address) == prefix && fragments.get(address) == Some(&(SLOTS - rotting));
    let is_lost = grid.transcript.reachable_from(&grid.transcript.certainly_live()).iter().any(has_rotted);
    let off = Vec::from_iter(grid.nodes().into_iter().filter(|node| !left.contains(node)));
    off.iter().for_each(|node| grid.strike(node, ProcessFault::PowerOff));
    if is_lost && checker.client.execute(AdminCommand::Scrub).await.is_ok() {
        let is_reported = |status: &Status| {
            let mut supernodes = status.supernodes.iter();
            supernodes.any(|it| Some(&it.prefix) == prefix.as_ref() && it.health == Health::Unavailable)
        };
        checker.wait_until("reporting a loss that it cannot record (R6)", is_reported).await?;
    }

    off.iter().for_each(|node| grid.revive(node));
    wait_for_all_nodes(grid, checker).await?;
    checker.carry_out(AdminCommand::Scrub).await?;
    end(grid, checker).await
}

/// Rot takes blocks, reads fail on them while repair is slow, and the same data is backed up again, perhaps under a new
/// leader. Once acknowledged, that backup must be readable (R10). `checker` must have a long timeout.
pub async fn back_up_after_failed_reads(grid: &Arc<Grid>, checker: &User) -> Check {
    let (dice, hasty) = (&grid.world.dice, User::new(grid, "hasty", Duration::from_secs(5)));
    let stage = Stage::set(grid, checker, "before the reads fail").await?;
    stage.replaced.iter().for_each(|node| grid.revive(node));
    wait_for_all_nodes(grid, checker).await?;
    checker.wait_until_settled().await?;
    let budget = |bytes_per_second| checker.client.execute(AdminCommand::SetBudget { bytes_per_second });
    budget(dice.scale(64..=4 << 10)).await.map_err(|error| format!("the budget could not be lowered: {error}"))?;
    // The journals must be empty, or they would undo the rot.
    sleep(Duration::from_secs(3)).await;

    grid.world.mark("fault: rot that reads find before repair does");
    grid.transcript.set_beyond_the_promise(true);
    stage.victims(grid)?.iter().flat_map(|node| grid.disks(node)).for_each(|disk| disk.spoil_each("container", 0));
    let leader = &stage.peers(grid)?[0];
    let (process, gateway) = grid.gateway(leader).ok_or("a settled grid lacks a leader")?;
    let blocks = grid.transcript.reachable_from(std::slice::from_ref(&stage.root));
    process.run(join_all(blocks.into_iter().map(|address| gateway.read(vec![address], &|_| Ok(()))))).await;
    if dice.chance(0.5) {
        grid.strike(leader, ProcessFault::Kill);
        grid.revive(leader);
    }
    let again = timeout(Duration::from_secs(30), hasty.back_up(&key("after the reads fail"), &stage.content)).await;
    if let Ok(Ok(root)) = again {
        grid.world.mark("a backup that is acknowledged after reads have failed");
        let restored = checker.restore(&root).await;
        restored.map_err(|error| format!("R10: a backup relies on a block that a read has failed on: {error}"))?;
    }

    let restored = budget(grid.shape.settings.budget_bytes_per_second).await;
    restored.map_err(|error| format!("the budget could not be raised: {error}"))?;
    checker.carry_out(AdminCommand::Scrub).await?;
    wait_until_only_the_lost_are_short(grid, checker).await?;
    delete_the_broken(grid, checker).await?;
    end(grid, checker).await
}

/// Gives up nodes that have been destroyed, once the grid has noticed.
async fn give_up(checker: &User, nodes: &[String]) -> Check {
    for node in nodes {
        let command = AdminCommand::Forget { node: node.clone(), accept_data_loss: true };
        let forget = async {
            while checker.client.execute(command.clone()).await.is_err() {
                sleep(Duration::from_secs(1)).await;
            }
            Ok(())
        };
        within(HEALING_TIME, "giving a node up", forget).await?;
    }
    Ok(())
}

/// Returns once no split or move is planned or under way, and no term has ended for a while.
async fn wait_until_at_rest(checker: &User) -> Check {
    let is_at_rest = |status: &Status| {
        let is_busy = status.supernodes.iter().any(|supernode| supernode.splitting);
        status.writable && !is_busy && status.planned.splits + status.planned.moves == 0
    };
    let terms = |status: Status| Vec::from_iter(status.supernodes.into_iter().map(|supernode| supernode.term));
    loop {
        let before = checker.wait_until("at rest while blocks are lost", is_at_rest).await?;
        sleep(Duration::from_secs(10)).await;
        if terms(checker.wait_until("at rest while blocks are lost", is_at_rest).await?) == terms(before) {
            return Ok(());
        }
    }
}

async fn delete_the_broken(grid: &Grid, checker: &User) -> Check {
    let (mut broken, fragments) = (checker.roots().await?, inspector::count_fragments(grid));
    let is_lost = |address| fragments.get(&address).is_some_and(|count| *count < QUORUM);
    broken.retain(|root| grid.transcript.reachable_from(std::slice::from_ref(root)).into_iter().any(is_lost));
    access::end_locks(checker, &broken).await?;
    for root in broken {
        grid.world.mark("a backup that is lost with the end of a container");
        let deleted = checker.client.delete(&root.key, Deletion::Only(root.version)).await;
        deleted.map_err(|error| format!("after a loss, {root:?} cannot be deleted: {error}"))?;
    }
    Ok(())
}

/// A settled grid with spare nodes, and a backup on it.
struct Stage {
    content: Bytes,
    root: Root,
    /// A node that has been off since before that backup's containers were compacted.
    replaced: Option<String>,
}

impl Stage {
    async fn set(grid: &Arc<Grid>, checker: &User, name: &str) -> Check<Self> {
        let dice = &grid.world.dice;
        for _ in grid.nodes().len()..SLOTS + TOO_MANY + 1 {
            grid.add_node();
        }
        wait_for_all_nodes(grid, checker).await?;
        checker.wait_until_settled().await?;
        let garbage = back_up(checker, "garbage", &dice.bytes(1_000).into()).await?;
        let content = Bytes::from(dice.bytes(dice.scale(1_000..=8_000) as usize));
        let mut stage = Self { root: back_up(checker, name, &content).await?, content, replaced: None };
        if dice.chance(0.5) {
            stage.replaced = dice.pick(stage.peers(grid)?);
            stage.replaced.iter().for_each(|node| grid.strike(node, ProcessFault::PowerOff));
            let deleted = checker.client.delete(&garbage.key, Deletion::Only(garbage.version)).await;
            deleted.map_err(|error| format!("P4: a backup could not be deleted: {error}"))?;
            checker.carry_out(AdminCommand::Collect { audit: false }).await?;
        }
        checker.wait_until_settled().await?;
        Ok(stage)
    }

    /// The peers that have the backup's first leaf, with their leader first.
    fn peers(&self, grid: &Grid) -> Check<Vec<String>> {
        let (map, leaf) = (grid.map().ok_or("there is no map")?, grid.transcript.first_leaf(self.root.address));
        let supernode = map.supernode_of(&leaf).ok_or("an address has no supernode")?;
        let mut peers = supernode.slots.each_ref().map(|slot| map.nodes[&slot.owner.node].info.name.clone());
        peers.rotate_left(supernode.leader.into());
        Ok(peers.into())
    }

    fn victims(&self, grid: &Grid) -> Check<Vec<String>> {
        Ok(grid.world.dice.several(TOO_MANY, self.peers(grid)?))
    }

    /// The node that was replaced returns, and asks which files it may delete. Then it has to ask a new leader.
    async fn bring_back_and_restart(&self, grid: &Arc<Grid>) -> Check {
        let Some(replaced) = &self.replaced else { return Ok(()) };
        grid.world.mark("fault: a disk that was replaced returns to a loss");
        grid.revive(replaced);
        sleep(grid.world.dice.millis(100..=10_000)).await;
        let leader = &self.peers(grid)?[0];
        // A node whose drives have failed would not start again.
        if grid.disks(leader).iter().all(|disk| disk.fault().is_none()) {
            grid.strike(leader, ProcessFault::Kill);
            grid.revive(leader);
        }
        sleep(grid.world.dice.millis(2_000..=10_000)).await;
        Ok(())
    }
}

async fn back_up(checker: &User, name: &str, content: &Bytes) -> Check<Root> {
    checker.back_up(&key(name), content).await.map_err(|error| format!("P4: a sound grid took no backup: {error}"))
}

/// Waits until each live block has all its fragments or too few to be read, and the status counts no more than those.
async fn wait_until_only_the_lost_are_short(grid: &Grid, checker: &User) -> Check {
    let mut complaint = String::new();
    let wait = async {
        loop {
            sleep(Duration::from_secs(3)).await;
            let counted = checker.wait_until("writable after a loss", |status| status.writable).await?;
            let fragments = inspector::count_fragments(grid);
            let lost = fragments.values().filter(|count| **count < QUORUM).count() as u64;
            let live = grid.transcript.reachable_from(&grid.transcript.certainly_live());
            let mut short = fragments.iter().filter(|(it, count)| live.contains(it) && (QUORUM..SLOTS).contains(count));
            complaint = match short.next() {
                Some((address, count)) => format!("{address:?} has {count} fragments, and is not repaired"),
                None if counted.lost_blocks > lost => {
                    format!("{} blocks count as lost, of {lost}", counted.lost_blocks)
                }
                None => return Ok(()),
            };
        }
    };
    timeout(HEALING_TIME, wait).await.unwrap_or_else(|_| Err(format!("R6: after a loss, {complaint}")))
}

async fn end(grid: &Grid, checker: &User) -> Check {
    // R6: even a block that was never acknowledged may count as lost until it is collected.
    checker.carry_out(AdminCommand::Collect { audit: true }).await?;
    checker.wait_until_settled().await?;
    grid.transcript.set_beyond_the_promise(false);
    checker.restore_all().await.map(drop)
}
