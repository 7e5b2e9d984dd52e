//! Compaction erasure codes blocks in stripes. They must be read, repaired and erased as surely as any other.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::AdminCommand;
use gridvault_block::Address;
use gridvault_protocol::manifest::Location;
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::{Fill, ReadFragments};

const MINUTE: Duration = Duration::from_secs(60);

/// A grid whose one stripe has the backups `kept` and `other`, and the content of the first.
fn striped(mut shape: Shape) -> (SimGrid, Bytes) {
    shape.settings.container_bytes = 1 << 20;
    let grid = SimGrid::new(7, shape);
    let content = grid.data(40_000);
    grid.back_up("old", &grid.data(5_000));
    grid.back_up("kept", &content);
    grid.back_up("other", &grid.data(5_000));
    grid.delete("old");
    grid.collect();
    let leaves = leaves(&grid);
    assert!(leaves.iter().all(|(_, at)| at.shares_fragments_with(&leaves[0].1)));
    (grid, content)
}

/// The blocks with data, in the order in which they lie.
fn leaves(grid: &SimGrid) -> Vec<(Address, Location)> {
    let state = grid.durable_copy(&grid.peers()[11]).state(grid.supernode().prefix).unwrap().unwrap();
    let mut all = Vec::from_iter(state.index.range(..).map(|(address, entry)| (address, entry.location)));
    all.retain(|(_, at)| at.payload.compressed_bytes > 0);
    all.sort_by_key(|(_, at)| (at.container, at.order()));
    all
}

fn is_read_within(grid: &SimGrid, leaf: Address, time: Duration) -> bool {
    let read = async |gateway: &dyn gridvault_api::Gateway| {
        Ok(tokio::time::timeout(time, gateway.read(vec![leaf], &|_| Ok(()))).await)
    };
    matches!(grid.call(&grid.peers()[11], read), Ok(Ok(Ok(_))))
}

#[test]
fn a_striped_leaf_is_read_from_one_disk() {
    let (grid, _) = striped(Shape::default());
    grid.hold(Leg::Request, |_, read: ReadFragments| {
        read.spans.iter().any(|span| span.slot != 0 || span.length > 2048)
    });
    assert!(is_read_within(&grid, leaves(&grid)[0].0, Duration::from_secs(1)));
    assert!(!grid.has_reached("a held request"));
}

#[test]
fn a_striped_leaf_does_not_wait_for_its_disk_nor_for_two_more() {
    let (grid, _) = striped(Shape::default());
    grid.hold(Leg::Request, |_, read: ReadFragments| read.spans[0].slot < 3);
    assert!(is_read_within(&grid, leaves(&grid)[0].0, Duration::from_secs(1)));
    grid.assert_reached("a piece that is decoded from other slots");
}

#[test]
fn a_restore_finds_the_rot_in_three_of_a_stripes_fragments_and_has_it_mended() {
    let (grid, content) = striped(Shape::default());
    grid.spoil(&grid.peers()[2..5], "container", 1024);
    assert_eq!(grid.holders_of(leaves(&grid)[0].0).len(), 9);
    assert_eq!(grid.restore("kept"), Ok(content));
    grid.assert_reached("a whole stripe that is read for a corrupt piece");
    grid.wait(MINUTE);
    assert_eq!(grid.holders_of(leaves(&grid)[0].0).len(), 12);
}

#[test]
fn bad_sectors_in_five_of_a_stripes_fragments_cost_nothing_if_they_lie_apart() {
    let (grid, content) = striped(Shape::default());
    // Until the blocks have been moved, no count of good fragments shows that they are safe.
    grid.expect_losses(true);
    (1..).zip(grid.peers()[..5].chunks(1)).for_each(|(at, node)| grid.spoil(node, "container", at * 1024));
    assert_eq!(grid.restore("kept").as_ref(), Ok(&content));
    grid.execute(AdminCommand::Scrub);
    grid.wait(2 * MINUTE);
    grid.expect_losses(false);
    grid.settle();
    assert_eq!(grid.holders_of(leaves(&grid)[0].0).len(), 12);
    assert_eq!(grid.restore("kept"), Ok(content));
}

#[test]
fn a_stripes_dead_blocks_are_repaired_with_it_until_compaction_drops_them() {
    let mut shape = Shape { nodes: 18, ..Shape::default() };
    (shape.settings.epoch_every, shape.settings.rebuild_after) = (MINUTE / 4, Duration::from_secs(2));
    let (grid, content) = striped(shape);
    let before = leaves(&grid);
    grid.delete("other");
    let killed = grid.epoch().0 + 5;
    grid.wait_for_map(|map| map.collection.epoch.0 > killed);
    assert!(leaves(&grid).len() < before.len() && leaves(&grid)[0] == before[0]);
    for slots in [6..9, 0..3] {
        let victims = &grid.peers()[slots];
        grid.destroy(victims);
        assert_eq!(grid.restore("kept").as_ref(), Ok(&content));
        grid.forget(victims);
        grid.settle();
    }
    grid.collect();
    assert!(leaves(&grid)[0].1.end() < before[0].1.end());
    assert_eq!(grid.restore("kept"), Ok(content));
}

#[test]
fn a_split_gives_each_child_its_own_part_of_a_stripe() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.split_at_bytes = 300_000;
    let (grid, content) = striped(shape);
    let before = leaves(&grid)[0].1;
    grid.back_up("more", &grid.data(200_000));
    grid.wait_for_map(|map| map.supernodes.len() > 1);
    grid.settle();
    let mut striped = leaves(&grid).into_iter().filter(|(_, at)| at.payload.stripe.is_some()).peekable();
    assert!(striped.peek().is_some() && striped.all(|(_, at)| at.payload.fragment_bytes() < before.end()));
    grid.strike(&grid.peers()[..3], ProcessFault::Kill);
    assert_eq!(grid.restore("kept"), Ok(content));
}

#[test]
fn a_bad_sector_beside_three_lost_disks_costs_only_the_blocks_that_depend_on_it() {
    let (grid, _) = striped(Shape { nodes: 18, ..Shape::default() });
    let (before, peers) = (leaves(&grid), grid.peers());
    grid.expect_losses(true);
    grid.spoil(&peers[3..4], "container", 0);
    grid.destroy(&peers[..3]);
    grid.forget_accepting_loss(&peers[..3]);
    grid.wait(2 * MINUTE);
    grid.assert_reached("blocks that are rescued from a broken stripe");

    let depends_on_it =
        |at: &Location| at.payload.pieces().any(|piece| piece.slot <= 3 && at.offset + piece.offset < 512);
    let (lost, saved): (Vec<_>, Vec<_>) = before.iter().copied().partition(|(_, at)| depends_on_it(at));
    assert!(5 * lost.len() < saved.len());
    assert_eq!(Vec::from_iter(leaves(&grid).into_iter().filter(|it| before.contains(it))), lost);
    assert_eq!(grid.holders_of(saved[0].0).len(), 12);
    assert!(grid.restore("other").is_ok());
}

#[test]
fn blocks_that_are_being_rescued_are_neither_called_lost_nor_relied_on() {
    let (grid, content) = striped(Shape::default());
    grid.expect_losses(true);
    let stripe = leaves(&grid)[0].1.container;
    (1..).zip(grid.peers()[..5].chunks(1)).for_each(|(at, node)| grid.spoil(node, "container", at * 1024));
    grid.hold(Leg::Request, move |_, fill: Fill| fill.container != stripe && !fill.recoded.row.is_empty());
    grid.execute(AdminCommand::Scrub);
    grid.wait(MINUTE / 2);
    grid.assert_reached("a held request");
    let status = grid.status();
    assert_eq!((status.lost_blocks, status.loss_ruled_out), (0, false));
    grid.let_go();
    grid.settle();
    assert_eq!(grid.restore("kept"), Ok(content));
}

#[test]
fn blocks_that_outlast_four_lost_disks_are_rescued_and_outlast_three_more() {
    let (grid, _) = striped(Shape { nodes: 20, ..Shape::default() });
    let (before, peers) = (leaves(&grid), grid.peers());
    grid.expect_losses(true);
    grid.spoil(&peers[4..5], "container", 0);
    grid.destroy(&peers[..4]);
    grid.forget_accepting_loss(&peers[..4]);
    grid.wait(2 * MINUTE);

    let is_lost =
        |at: &Location| at.payload.pieces().any(|it| it.slot < 4 || (it.slot == 4 && at.offset + it.offset < 512));
    let (lost, saved): (Vec<_>, Vec<_>) = before.iter().copied().partition(|(_, at)| is_lost(at));
    assert!(2 * saved.len() > lost.len());
    assert_eq!(grid.status().lost_blocks, lost.len() as u64);
    let tries = grid.times_reached("a whole stripe that is read for a corrupt piece");
    grid.wait(MINUTE);
    assert_eq!(grid.times_reached("a whole stripe that is read for a corrupt piece"), tries);

    grid.destroy(&peers[6..9]);
    assert!(saved.iter().all(|(leaf, _)| is_read_within(&grid, *leaf, MINUTE)));
    assert!(grid.restore("other").is_ok());
}

#[test]
fn a_rescue_spoils_nothing_for_four_disks_that_return() {
    let (grid, content) = striped(Shape { nodes: 18, ..Shape::default() });
    let away = &grid.peers()[..4];
    grid.expect_losses(true);
    grid.strike(away, ProcessFault::PowerOff);
    grid.forget_accepting_loss(away);
    grid.wait(2 * MINUTE);
    grid.assert_reached("blocks that are rescued from a broken stripe");
    grid.revive(away);
    grid.wait(2 * MINUTE);
    grid.expect_losses(false);
    grid.settle();
    grid.collect();
    assert_eq!(grid.restore("kept"), Ok(content));
}

#[test]
fn r13_a_rescue_leaves_the_last_room_to_backups_and_goes_on_once_there_is_more() {
    [3, 4].into_iter().for_each(rescue_with_little_room);
}

/// If the fourth peer is not lost, it has a bad sector.
fn rescue_with_little_room(lost: usize) {
    let (grid, _) = striped(Shape { nodes: 12 + lost, disk_bytes: 8 << 20, ..Shape::default() });
    let peers = grid.peers();
    grid.expect_losses(true);
    grid.inject_disk_fault(&peers[4..5], gridvault_sim::DiskFault::Crowded(5 << 18));
    grid.spoil(&peers[3..4], "container", 0);
    grid.destroy(&peers[..lost]);
    grid.forget_accepting_loss(&peers[..lost]);
    grid.wait(2 * MINUTE);
    let waiting = grid.status();
    assert!(waiting.writable && !grid.has_reached("blocks that are rescued from a broken stripe"));
    grid.calm();
    grid.wait(2 * MINUTE);
    let short = |status: &gridvault_api::Status| status.lost_blocks + status.weak_blocks;
    assert!(short(&grid.status()) < short(&waiting));
    grid.destroy(&peers[6..9]);
    assert!(grid.restore("other").is_ok());
}

#[test]
fn blocks_that_wait_for_their_rescue_do_not_count_as_lost() {
    let (grid, _) = striped(Shape { nodes: 16, disk_bytes: 8 << 20, ..Shape::default() });
    let (before, peers) = (leaves(&grid), grid.peers());
    grid.expect_losses(true);
    grid.inject_disk_fault(&peers[4..5], gridvault_sim::DiskFault::Crowded(5 << 18));
    grid.destroy(&peers[..4]);
    grid.forget_accepting_loss(&peers[..4]);
    grid.wait(2 * MINUTE);
    let lost = before.iter().filter(|(_, at)| at.payload.pieces().any(|it| it.slot < 4));
    assert_eq!(grid.status().lost_blocks, lost.count() as u64);
}

/// A grid that stripes at idle times, with one backup that it has yet to get to.
fn about_to_stripe() -> (SimGrid, Bytes) {
    let mut shape = Shape::default();
    (shape.settings.container_bytes, shape.limits.stripe_from_bytes) = (1 << 20, 20_000);
    let grid = SimGrid::new(7, shape);
    let content = grid.data(40_000);
    grid.back_up("kept", &content);
    (grid, content)
}

fn is_one_stripe(grid: &SimGrid) -> bool {
    let leaves = leaves(grid);
    leaves.iter().all(|(_, at)| at.shares_fragments_with(&leaves[0].1))
}

#[test]
fn an_idle_grid_stripes_its_new_blocks_once_and_a_busy_one_does_not() {
    let (grid, _) = about_to_stripe();
    for _ in 0..10 {
        grid.back_up("trickle", &grid.data(50));
        grid.wait(Duration::from_secs(40));
    }
    assert!(!grid.has_reached("striping at an idle time"));
    grid.wait(2 * MINUTE);
    assert!(is_one_stripe(&grid));
    let before = leaves(&grid);

    // Neither a little new data nor a new leader has it recoded again.
    grid.back_up("small", &grid.data(2_000));
    grid.blackout();
    grid.settle();
    grid.wait(5 * MINUTE);
    let after = leaves(&grid);
    assert!(before.iter().all(|leaf| after.contains(leaf)) && !is_one_stripe(&grid));
    grid.restore_all().unwrap();
}

#[test]
fn a_grid_that_takes_a_small_backup_every_other_second_stripes_its_full_containers() {
    let mut shape = Shape::default();
    (shape.settings.container_bytes, shape.limits.stripe_from_bytes) = (64 << 10, 4_000);
    let grid = SimGrid::new(7, shape);
    grid.back_up("kept", &grid.data(400_000));
    let first = Vec::from_iter(leaves(&grid).into_iter().map(|(address, _)| address));
    for _ in 0..100 {
        grid.back_up("trickle", &grid.data(50));
        grid.wait(Duration::from_secs(2));
    }
    let striped =
        leaves(&grid).into_iter().filter(|(address, at)| first.contains(address) && at.payload.stripe.is_some());
    assert!(striped.count() > first.len() / 2);
    grid.restore_all().unwrap();
}

#[test]
fn r11_striping_that_is_cut_short_holds_nobody_up_and_loses_nothing() {
    let (grid, _) = about_to_stripe();
    grid.hold(Leg::Request, |_, fill: Fill| fill.shard.slot == 5 && !fill.recoded.row.is_empty());
    grid.wait(2 * MINUTE);
    grid.assert_reached("a held request");
    assert!(grid.status().settled && !is_one_stripe(&grid));
    grid.strike(&grid.peers()[..3], ProcessFault::Kill);
    grid.wait(Duration::from_secs(10));
    assert_eq!(grid.restore_all(), Ok(1));
    grid.let_go();
    grid.blackout();
    grid.settle();
    grid.wait(2 * MINUTE);
    assert!(is_one_stripe(&grid));
    assert_eq!(grid.restore_all(), Ok(1));
}
