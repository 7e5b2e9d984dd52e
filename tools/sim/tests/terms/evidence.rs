//! R6, R13 and R20: writers, the margin, the urgency of repair and releases rely only on disks that work and answer
//! now. Repair tries whatever any disk has, block by block and in any term.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use gridvault_api::{AdminCommand, Answer, Health, Pace, QueryIntent, Root};
use gridvault_block::{Address, Compressed};
use gridvault_sim::{DiskFault, Hardware, Leg, Past, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::{Append, Fill};

use crate::{grid, interrupt_write, is_offered, leaf, parent_of, read, write};

const A_MINUTE: Duration = Duration::from_secs(60);

/// Twelve nodes, whose leader dies just after it has acknowledged a leaf. No later batch vouches for that leaf, and no
/// later term can write. Returns the leaf, and the disks as they were before it.
fn read_only_after_a_write(shares_a_container: bool) -> (SimGrid, Address, Bytes, Past) {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.container_bytes = 1 << 20;
    let grid = SimGrid::new(7, shape);
    if shares_a_container {
        grid.back_up("monday", &grid.data(2_000));
    }
    grid.wait(Duration::from_secs(5));
    let (peers, data) = (grid.peers(), grid.data(500));
    let (block, past) = (leaf(&data, Compressed::raw(data.clone())), grid.snapshot(&peers[1..2]));
    write(&grid, &peers[11], &block).unwrap();
    grid.strike(&peers[..1], ProcessFault::Kill);
    grid.wait(Duration::from_secs(5));
    grid.assert_reached("an unconfirmed batch");
    (grid, block.address, data, past)
}

fn living_peers(grid: &SimGrid) -> Vec<String> {
    let status = grid.status();
    status.nodes.into_iter().filter(|node| node.up).map(|node| node.name).collect()
}

/// A leader that merely gets too few attestations answers with an error instead.
fn is_reported_missing(grid: &SimGrid, gateway: &str, address: Address) -> bool {
    grid.call(gateway, async |gateway| gateway.query(vec![address], QueryIntent::Find).await)
        == Ok(vec![Answer::Missing])
}

#[test]
fn r6_a_read_only_term_repairs_the_last_batch_of_the_term_before() {
    for shares_a_container in [false, true] {
        let (grid, block, data, _) = read_only_after_a_write(shares_a_container);
        let living = living_peers(&grid);
        for node in living.chunks(1).take(4) {
            grid.wipe(node);
            grid.revive(node);
            grid.wait(A_MINUTE);
            assert_eq!((grid.status().margin.nodes, grid.holders_of(block).len()), (2, 12));
        }
        assert_eq!(read(&grid, &living[10], block), Ok(data));
    }
}

#[test]
fn r6_the_margin_counts_a_last_batch_that_a_disk_lacks_until_it_is_repaired() {
    for shares_a_container in [false, true] {
        let (grid, block, _, past) = read_only_after_a_write(shares_a_container);
        let dead = grid.nodes().into_iter().filter(|node| !living_peers(&grid).contains(node)).collect::<Vec<_>>();
        grid.hold(Leg::Request, |_, fill: Fill| fill.wanted.iter().any(|wanted| wanted.damaged));
        grid.roll_back(past);
        grid.revive(&grid.nodes().into_iter().filter(|node| !dead.contains(node)).collect::<Vec<_>>());
        grid.wait(Duration::from_secs(5));
        assert_eq!(grid.holders_of(block).len(), 11);
        assert!(grid.status().margin.nodes <= 1, "only ten of the nodes that are up have the block");
        grid.let_go();
        grid.wait(A_MINUTE);
        assert_eq!((grid.status().margin.nodes, grid.holders_of(block).len()), (2, 12));
    }
}

#[test]
fn r6_there_is_no_margin_while_dead_and_rolled_back_disks_hide_a_last_batch() {
    for dead in 1..=2 {
        let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
        grid.expect_losses(true);
        grid.wait(Duration::from_secs(5));
        let (peers, data) = (grid.peers(), grid.data(500));
        let (block, past) = (leaf(&data, Compressed::raw(data.clone())), grid.snapshot(&peers[dead..4]));
        write(&grid, &peers[11], &block).unwrap();
        grid.strike(&peers[..dead], ProcessFault::Kill);
        grid.wait(Duration::from_secs(5));
        grid.roll_back(past);
        grid.revive(&peers[dead..4]);
        grid.wait(A_MINUTE);
        assert!(read(&grid, &peers[11], block.address).is_err());
        assert_eq!(grid.status().margin.nodes, 0, "{dead} dead");
        grid.revive(&peers[..dead]);
        grid.wait_until_healthy();
        assert_eq!((grid.status().margin.nodes, read(&grid, &peers[11], block.address)), (3, Ok(data)));
    }
}

#[test]
fn r6_there_is_no_margin_once_stand_ins_have_joined_or_four_disks_that_answer_lack_an_acknowledged_batch() {
    for dead in 0..=2 {
        let grid = SimGrid::new(7, Shape { nodes: 16, ..Shape::default() });
        grid.expect_losses(true);
        grid.wait(Duration::from_secs(5));
        let (peers, data) = (grid.peers(), grid.data(500));
        let (block, past) = (leaf(&data, Compressed::raw(data.clone())), grid.snapshot(&peers[dead..4]));
        grid.strike(&grid.coordinators(), ProcessFault::Kill);
        write(&grid, &peers[11], &block).unwrap();
        grid.strike(&peers[..4], ProcessFault::Kill);
        grid.roll_back(past);
        grid.revive(&[&peers[dead..4], &grid.coordinators()].concat());
        for turn in 0..2 {
            grid.wait(A_MINUTE);
            let status = grid.status();
            assert!(status.writable && read(&grid, &peers[11], block.address).is_err());
            assert_eq!(status.margin.nodes, 0, "{dead} dead, turn {turn}");
            // The next coordinator and the next term have seen no disk restart.
            grid.strike(&[&grid.coordinators(), &peers[10..11]].concat(), ProcessFault::Kill);
            grid.revive(&[&grid.coordinators(), &peers[10..11]].concat());
        }
        grid.revive(&peers[..dead]);
        if dead == 0 {
            grid.collect();
        }
        assert_eq!(grid.settle().margin.nodes, 3, "{dead} dead");
    }
}

#[test]
fn r6_a_batch_that_was_never_acknowledged_takes_nothing_from_the_margin_of_a_read_only_term() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    grid.wait(Duration::from_secs(5));
    let (peers, data) = (grid.peers(), grid.data(500));
    let (block, lacking) = (leaf(&data, Compressed::raw(data.clone())), peers[7..].to_vec());
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.hold(Leg::Request, move |to, _: Append| lacking.iter().any(|node| node == to));
    assert!(write(&grid, &peers[0], &block).is_err());
    grid.strike(&peers[11..], ProcessFault::Kill);
    grid.revive(&grid.coordinators());
    grid.wait(A_MINUTE);
    let status = grid.status();
    assert_eq!((status.health, status.lost_blocks, status.margin.nodes), (Health::Degraded, 0, 2));
}

#[test]
fn r6_after_a_blackout_a_batch_that_five_disks_lack_leaves_the_margin_unknown_since_they_may_be_old_copies() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let data = grid.data(500);
    let peers = interrupt_write(&grid, &leaf(&data, Compressed::raw(data.clone())), 5);
    grid.strike(&peers[11..], ProcessFault::Kill);
    grid.wait(A_MINUTE);
    let status = grid.status();
    assert_eq!((status.health, status.lost_blocks, status.margin_unknown), (Health::Degraded, 0, true));
}

#[test]
fn r6_a_block_is_no_hit_while_four_of_its_holders_are_dead_and_its_leader_is_not() {
    for only_disks_fail in [false, true] {
        let grid = grid();
        grid.expect_losses(true);
        let leaf = grid.first_leaf(&grid.back_up("monday", &grid.data(5_000)));
        grid.settle();
        let peers = grid.peers();
        if only_disks_fail {
            grid.inject_disk_fault(&peers[1..5], DiskFault::Dead);
            // The write makes each dead disk notice that it is dead.
            drop(grid.try_back_up("something else", &grid.data(10)));
        } else {
            grid.destroy(&peers[1..5]);
        }
        // Far less than the pause between the surveys of an idle leader.
        grid.wait(Duration::from_secs(8));
        assert!(is_reported_missing(&grid, &peers[0], leaf));
        assert!(read(&grid, &peers[0], leaf).is_err());
    }
}

#[test]
fn r6_a_leader_that_is_waiting_for_a_repair_notices_that_four_of_its_peers_have_died() {
    let grid = grid();
    let leaf = grid.first_leaf(&grid.back_up("monday", &grid.data(5_000)));
    grid.settle();
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.execute(AdminCommand::Scrub);
    grid.wait(Duration::from_secs(2));
    grid.assert_reached("a held request");
    let peers = grid.peers();
    grid.destroy(&peers[1..5]);
    grid.wait(Duration::from_secs(8));
    assert!(is_reported_missing(&grid, &peers[0], leaf));
}

/// Three drives fail, and a fourth before their repair has got anywhere. Their nodes stay up.
fn fail_four_drives(fault: DiskFault) -> (SimGrid, Bytes, Vec<String>) {
    let grid = grid();
    let data = grid.data(200_000);
    grid.back_up("monday", &data);
    grid.settle();
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.expect_losses(true);
    let peers = grid.peers();
    for failing in [&peers[1..4], &peers[4..5]] {
        grid.inject_disk_fault(failing, fault);
        // The write makes each of them notice.
        drop(grid.try_back_up("small", &grid.data(10)));
        grid.wait(Duration::from_secs(10));
    }
    (grid, data, peers[1..5].to_vec())
}

#[test]
fn r6_a_backup_that_is_made_after_four_drives_have_died_in_living_nodes_is_whole() {
    let (grid, data, failed) = fail_four_drives(DiskFault::Dead);
    grid.forget_accepting_loss(&failed);
    grid.wait(Duration::from_secs(5));
    let lost_blocks = grid.status().lost_blocks;
    grid.back_up("tuesday", &data);
    assert_eq!(grid.restore("tuesday").map(|restored| restored == data), Ok(true));
    assert!(lost_blocks > 0, "the status hid the loss");
}

#[test]
fn r6_four_disks_that_fail_only_to_write_are_repaired_from_and_not_relied_on() {
    let (grid, data, failed) = fail_four_drives(DiskFault::Failing(1.0));
    assert_eq!(grid.status().lost_blocks, 0);
    grid.let_go();
    grid.wait(5 * A_MINUTE);
    grid.destroy(&failed);
    assert_eq!(grid.restore("monday").map(|restored| restored == data), Ok(true));

    // What only such disks complete is stored again, since they may go altogether at any moment.
    let (grid, data, failed) = fail_four_drives(DiskFault::Failing(1.0));
    grid.back_up("tuesday", &data);
    grid.destroy(&failed);
    assert_eq!(grid.restore("tuesday").map(|restored| restored == data), Ok(true));
}

#[test]
fn r20_failed_disks_that_were_given_up_are_still_repaired_from_after_other_nodes_were_away() {
    let (grid, data, failed) = fail_four_drives(DiskFault::Failing(1.0));
    grid.forget_accepting_loss(&failed);
    grid.wait(Duration::from_secs(5));
    // While these are away, even the failed disks do not make nine fragments.
    let away = grid.peers()[5..9].to_vec();
    grid.strike(&away, ProcessFault::Kill);
    grid.wait(3 * A_MINUTE);
    grid.revive(&away);
    grid.let_go();
    grid.wait(5 * A_MINUTE);
    grid.destroy(&failed);
    assert_eq!(grid.restore("monday").map(|restored| restored == data), Ok(true));
}

#[test]
fn r13_a_stand_in_is_filled_at_once_when_two_more_peers_die() {
    let grid = SimGrid::new(7, Shape { nodes: 13, ..Shape::default() });
    let leaf = grid.first_leaf(&grid.back_up("monday", &grid.data(5_000)));
    grid.settle();
    let peers = grid.peers();
    grid.destroy(&peers[1..2]);
    grid.wait(Duration::from_secs(10));
    grid.destroy(&peers[2..4]);
    grid.wait(A_MINUTE);
    assert_eq!(grid.slots_with_a_fragment_of(leaf), 10);
}

/// Four disks come back without the end of a container, where Tuesday's backup lay. Returns Monday's data, and both
/// roots.
fn roll_four_back() -> (SimGrid, Bytes, [Root; 2]) {
    let mut shape = Shape::default();
    shape.settings.container_bytes = 1 << 20;
    shape.settings.rebuild_after = Duration::from_secs(5);
    let grid = SimGrid::new(1, shape);
    let data = grid.data(20_000);
    let monday = grid.back_up("monday", &data);
    grid.wait(Duration::from_secs(5));
    let past = grid.snapshot(&grid.peers()[1..5]);
    let tuesday = grid.back_up("tuesday", &grid.data(500));
    grid.back_up("empty", &Bytes::new());
    grid.expect_losses(true);
    grid.roll_back(past);
    grid.calm();
    grid.wait(Duration::from_secs(30));
    (grid, data, [monday, tuesday])
}

#[test]
fn r6_short_files_raise_no_alarm_once_the_blocks_that_they_lack_have_been_collected() {
    let (grid, data, _) = roll_four_back();
    grid.delete("tuesday");
    grid.execute(AdminCommand::Collect { audit: true });
    grid.wait(2 * A_MINUTE);
    let status = grid.status();
    assert_eq!((status.health, status.lost_blocks), (Health::Healthy, 0));
    assert_eq!(grid.restore("monday"), Ok(data));
}

#[test]
fn r6_the_blocks_before_the_end_of_short_files_are_offered_scrubbed_and_repaired() {
    let (grid, data, [monday, tuesday]) = roll_four_back();
    let offered = [&monday, &tuesday].map(|root| is_offered(&grid, &grid.peers()[0], grid.first_leaf(root)));
    for node in grid.peers()[5..9].chunks(1) {
        grid.destroy(node);
        grid.add_node();
        grid.wait(2 * A_MINUTE);
    }
    for nodes in grid.peers().chunks(3) {
        grid.rot_containers(nodes);
        grid.execute(AdminCommand::Scrub);
        grid.wait(A_MINUTE);
    }
    assert_eq!(grid.restore("monday").map(|restored| restored == data), Ok(true));
    assert_eq!(offered, [true, false]);
}

/// Pointer blocks need no fragments, so every block can be tried.
fn unreadable_blocks(grid: &SimGrid, roots: &[Root]) -> u64 {
    let (mut addresses, mut unreadable) = (Vec::from_iter(roots.iter().map(|root| root.address)), 0);
    while let Some(address) = addresses.pop() {
        match grid.finish(grid.begin_read_at(&grid.peers()[11], vec![address])) {
            Ok(blocks) => addresses.extend(blocks[0].children.iter().map(|child| child.address)),
            Err(_) => unreadable += 1,
        }
    }
    unreadable
}

#[test]
fn r6_exactly_the_blocks_that_cannot_be_read_are_counted_as_lost() {
    let (grid, _, roots) = roll_four_back();
    assert_eq!(grid.status().lost_blocks, unreadable_blocks(&grid, &roots), "after four rollbacks");

    let dead = &grid.peers()[5..9];
    grid.destroy(dead);
    grid.wait(Duration::from_secs(5));
    grid.forget_accepting_loss(dead);
    grid.wait(A_MINUTE);
    assert_eq!(grid.status().lost_blocks, unreadable_blocks(&grid, &roots), "after four deaths");
}

#[test]
fn r13_the_repair_of_a_container_with_a_block_that_cannot_be_decoded_ends() {
    // On quick machines, two sets of slots that report each other in turn soon meet by chance.
    let hardware = Hardware {
        cores: 2,
        message_time: Duration::from_micros(48),
        copy_bytes_per_second: 146_924,
        coding_bytes_per_second: 1 << 20,
        link_bytes_per_second: 448_269,
        disk_iops: 108,
        disk_bytes_per_second: 492_185,
        has_exact_disk_times: false,
    };
    let mut shape = Shape { hardware: Some(hardware), ..Shape::default() };
    shape.settings.container_bytes = 1 << 20;
    let grid = SimGrid::new(1, shape);
    let (peers, monday) = (grid.peers(), grid.data(15_000));
    grid.back_up("monday", &monday);

    // The last batch has a leaf and then a pointer block, and reaches only the leader's disk. The pointer block needs
    // no fragments, and is found whole, so the other eleven files get zeros in the place of the leaf.
    let write = |blocks| grid.call(&peers[0], async |gateway| gateway.write(blocks, Pace::Prompt).await);
    let [child, other] =
        [30, 20].map(|length| grid.data(length)).map(|data| leaf(&data, Compressed::raw(data.clone())));
    let parent = parent_of(write(vec![child]).unwrap()[0]);
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.inject_disk_fault(&peers[1..], DiskFault::Stalled);
    assert!(write(vec![other, parent]).is_err());
    grid.blackout();
    grid.settle();

    let fills = Arc::new(AtomicU64::new(0));
    let counter = fills.clone();
    grid.hold(Leg::Request, move |_, _: Fill| counter.fetch_add(1, Relaxed) == u64::MAX);
    grid.rot_containers(&peers[2..5]);
    assert!(grid.restore("monday") == Ok(monday));
    grid.wait(5 * A_MINUTE);
    // A look at the unconfirmed block every 20 s makes 180 fills.
    let (fills, health) = (fills.load(Relaxed), grid.status().health);
    assert!(fills < 500 && health == Health::Healthy, "{fills} fills of one container, and {health:?}");
}

fn containers(grid: &SimGrid, node: &str) -> usize {
    grid.chain_files(node, grid.supernode().prefix).iter().filter(|file| file.starts_with("container-")).count()
}

/// One disk leaves, and Monday's blocks are compacted into other containers. Returns that disk's node.
fn compact_while_one_is_away(seed: u64, mut shape: Shape, rebuild_after: Duration) -> (SimGrid, Vec<String>) {
    shape.nodes = 19;
    shape.settings.rebuild_after = rebuild_after;
    let grid = SimGrid::new(seed, shape);
    grid.back_up("sunday", &grid.data(60_000));
    grid.back_up("monday", &grid.data(20_000));
    grid.wait(A_MINUTE);
    let old = grid.peers()[1..2].to_vec();
    grid.strike(&old, ProcessFault::PowerOff);
    grid.delete("sunday");
    grid.execute(AdminCommand::Collect { audit: false });
    grid.wait(A_MINUTE);
    (grid, old)
}

#[test]
fn r20_a_leader_that_has_yet_to_survey_releases_no_last_copy() {
    for seed in 0..3 {
        // Both backups lie in one container, so all of Monday's blocks are moved, wherever the batches happen to end.
        let mut shape = Shape::default();
        shape.settings.container_bytes = 1 << 20;
        let (grid, old) = compact_while_one_is_away(seed, shape, Duration::from_secs(2));
        grid.assert_reached("a rewritten container");
        let dead = grid.peers()[1..5].to_vec();
        grid.destroy(&dead);
        grid.forget_accepting_loss(&dead);
        grid.wait(A_MINUTE);
        grid.revive(&old);
        grid.wait(A_MINUTE);
        let (before, leader) = (containers(&grid, &old[0]), grid.peers()[..1].to_vec());
        assert!(grid.status().lost_blocks > 0 && before > 0);

        grid.strike(&leader, ProcessFault::Kill);
        grid.revive(&leader);
        grid.wait(A_MINUTE);
        assert_eq!(containers(&grid, &old[0]), before, "seed {seed}");
    }
}

#[test]
fn r20_a_leader_whose_peers_have_died_releases_no_last_copy() {
    for is_noticed in [true, false] {
        let (grid, old) = compact_while_one_is_away(7, Shape::default(), 10 * A_MINUTE);
        let (before, dead) = (containers(&grid, &old[0]), &grid.peers()[1..5]);
        if is_noticed {
            grid.destroy(dead);
            grid.wait(A_MINUTE);
        } else {
            // A dead disk that nobody has written to still lists its files, and no coordinator says otherwise.
            grid.strike(&grid.coordinators(), ProcessFault::Kill);
            grid.inject_disk_fault(dead, DiskFault::Dead);
        }
        grid.revive(&old);
        grid.wait(A_MINUTE);
        assert_eq!(containers(&grid, &old[0]), before, "noticed: {is_noticed}");
    }
}
