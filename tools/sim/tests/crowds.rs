//! Crowds of restores. However many there are, they wait for their turns and all finish, and no work is done twice.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::{NewBlock, Pace, Placement, Root};
use gridvault_block::{Block, Compressed, Salt};
use gridvault_sim::{DiskFault, Hardware, Leg, ProcessFault, Readers, Shape, SimGrid};
use gridvault_wire::peer::ReadFragments;

const TIMEOUT: Duration = Duration::from_secs(30);
/// Links of 25 Mbit/s, to scale.
const NARROW_LINKS: Hardware =
    Hardware { link_bytes_per_second: (3 << 20) / 64, disk_iops: 5_000, ..Hardware::HARD_DISK };
/// A disk that takes as long for a run of fragments as a hard disk does if each lies apart.
const SCATTERED: Hardware = Hardware { disk_bytes_per_second: 12_000, ..Hardware::HARD_DISK };

fn grid_with_a_backup(hardware: Hardware, nodes: usize, leaves: usize, down: usize) -> (SimGrid, Root) {
    let mut shape = Shape { nodes, replies_trickle: true, ..Shape::to_scale(hardware) };
    shape.settings.placement = Placement::Exact;
    let grid = SimGrid::new(7, shape);
    let root = grid.back_up_to_scale("kept", leaves);
    grid.settle();
    grid.strike(&grid.peers()[..down], ProcessFault::Kill);
    (grid, root)
}

/// Nine fragments are enough, and a hedged read may take twelve. Their framing is not to scale.
fn assert_all_finish(grid: &SimGrid, root: &Root, readers: Readers) {
    let (failures, took) = grid.finish(grid.begin_restores(root, readers));
    let moved = grid.bytes_replied::<ReadFragments>();
    let times_read = moved as f64 / (root.bytes * readers.count as u64) as f64;
    println!("{readers:?}: {took:.0?}, {} failed, read {times_read:.2} times", failures.len());
    assert!(failures.is_empty(), "{} restores failed, such as: {}", failures.len(), failures[0]);
    assert!(times_read < 1.5, "the bytes were read {times_read:.2} times");
    assert!(!grid.has_reached("a read that is sent on by a slow gateway"));
}

fn crowd(count: usize) -> Readers {
    Readers { count, tokens: 1, timeout: TIMEOUT }
}

#[test]
fn p1_large_restores_from_hard_disks_all_finish() {
    for down in [3, 0] {
        let (grid, root) = grid_with_a_backup(SCATTERED, 12, 200, down);
        assert_all_finish(&grid, &root, crowd(100));
    }
}

/// Most gateways get two or three of the restores, and see the others only in the queues at the disks.
#[test]
fn p1_a_crowd_that_is_spread_thinly_over_the_gateways_keeps_its_places() {
    for down in [3, 0] {
        let (grid, root) = grid_with_a_backup(SCATTERED, 12, 200, down);
        assert_all_finish(&grid, &root, crowd(30));
    }
}

#[test]
fn p1_600_small_restores_from_hard_disks_all_finish() {
    for down in [3, 0] {
        let (grid, root) = grid_with_a_backup(SCATTERED, 12, 16, down);
        assert_all_finish(&grid, &root, crowd(600));
    }
}

#[test]
fn p1_restores_over_narrow_links_all_finish() {
    for (down, leaves, count) in [(3, 200, 200), (0, 200, 200), (3, 24, 600)] {
        let (grid, root) = grid_with_a_backup(NARROW_LINKS, 12, leaves, down);
        assert_all_finish(&grid, &root, crowd(count));
    }
}

#[test]
fn p1_restores_that_each_have_a_token_all_finish_without_a_coordinator() {
    for hardware in [SCATTERED, NARROW_LINKS] {
        let (grid, root) = grid_with_a_backup(hardware, 12, 200, 0);
        grid.strike(&grid.coordinators(), ProcessFault::Kill);
        grid.strike(&grid.peers()[..3], ProcessFault::Kill);
        let readers = Readers { tokens: 100, ..crowd(100) };
        assert_all_finish(&grid, &root, readers);
    }
}

/// The hardware on which random run 70011728 once failed, with 400 small backups and three of 12 nodes down.
#[test]
fn p1_restores_from_nodes_that_are_short_of_cpu_all_finish() {
    let hardware = Hardware {
        cores: 2,
        message_time: Duration::from_micros(99),
        copy_bytes_per_second: 136_388,
        coding_bytes_per_second: 28_565,
        link_bytes_per_second: 678_897,
        disk_iops: 78,
        disk_bytes_per_second: 4_066_530,
        has_exact_disk_times: false,
    };
    let mut shape = Shape { nodes: 12, hardware: Some(hardware), ..Shape::default() };
    shape.settings.container_bytes = 1803;
    let grid = SimGrid::new(7, shape);
    let roots: Vec<_> = (0..400).map(|number| grid.back_up(&format!("host{number}"), &grid.data(2500))).collect();
    grid.settle();
    grid.strike(&grid.peers()[..3], ProcessFault::PowerOff);
    assert_eq!(grid.restore_all(), Ok(roots.len()));
}

#[test]
fn backups_beside_a_crowd_of_restores_do_not_fail() {
    for hardware in [SCATTERED, NARROW_LINKS] {
        let (grid, root) = grid_with_a_backup(hardware, 16, 200, 3);
        let restores = grid.begin_restores(&root, crowd(150));
        for number in 0..5 {
            grid.wait(Duration::from_secs(5));
            grid.back_up_to_scale(&format!("beside{number}"), 50);
        }
        assert_eq!(grid.finish(restores).0, Vec::<String>::new());
    }
}

/// A client takes its gateway by chance, so it takes many restores to meet one of the two.
#[test]
fn a_lone_restore_leaves_a_gateway_that_loses_packets() {
    let (grid, root) = grid_with_a_backup(Hardware { disk_iops: 5_000, ..Hardware::HARD_DISK }, 12, 3000, 0);
    grid.lose_packets(&grid.peers()[10..], Duration::from_secs(4));
    let restore = |_| {
        let (failures, took) = grid.finish(grid.begin_restores(&root, crowd(1)));
        assert_eq!(failures, Vec::<String>::new());
        took
    };
    let times = Vec::from_iter((0..20).map(restore));
    assert!(times.iter().all(|took| *took < Duration::from_secs(45)), "the restores took {times:.0?}");
    grid.assert_reached("a read that is sent on by a slow gateway");
}

#[test]
fn several_restores_leave_a_gateway_that_loses_packets() {
    let hardware = Hardware { disk_iops: 5_000, ..Hardware::HARD_DISK };
    let mut shape = Shape { nodes: 12, ..Shape::to_scale(hardware) };
    shape.settings.placement = Placement::Exact;
    let grid = SimGrid::new(7, shape);
    let root = grid.back_up_to_scale("kept", 1000);
    grid.settle();
    let readers = Readers { count: 40, tokens: 1, timeout: Duration::from_secs(300) };
    let (_, usual) = grid.finish(grid.begin_restores(&root, readers));
    grid.wait(Duration::from_secs(600));
    grid.lose_packets(&grid.peers()[10..], Duration::from_secs(4));
    let (failures, took) = grid.finish(grid.begin_restores(&root, readers));
    assert_eq!(failures, Vec::<String>::new());
    assert!(took < usual + Duration::from_secs(45), "the restores took {took:.0?}, and {usual:.0?} without the fault");
}

/// Three nodes are down. The fragments take long, and the ninth of each block then cannot be read for a moment.
#[test]
fn a_read_keeps_its_fragments_while_one_holder_fails_for_a_moment() {
    let (grid, root) = grid_with_a_backup(Hardware::HARD_DISK, 12, 40, 3);
    let (peers, leaves) = (grid.peers(), vec![grid.first_leaf(&root); 40]);
    let running: Vec<_> = peers.iter().filter(|peer| grid.is_running(peer)).cloned().collect();
    grid.hold(Leg::Request, |_, _: ReadFragments| true);
    let read = grid.begin_read_at(&running[0], leaves);
    grid.wait(Duration::from_secs(3));
    grid.inject_disk_fault(&running[1..2], DiskFault::OutOfMemory("container"));
    grid.let_go();
    grid.wait(Duration::from_secs(1));
    grid.inject_disk_fault(&running[1..2], DiskFault::Quick);
    assert_eq!(grid.finish(read).map(|blocks| blocks.len()), Ok(40));
}

/// Each holder's reply takes the gateway's link more than a minute.
#[test]
fn a_read_waits_for_fragments_that_are_arriving_however_long_they_take() {
    let hardware = Hardware { link_bytes_per_second: 20_000, ..Hardware::HARD_DISK };
    let grid = SimGrid::new(7, Shape { nodes: 12, hardware: Some(hardware), ..Shape::default() });
    let (peers, data) = (grid.peers(), |_| grid.data(30_000));
    let leaf = |data: Bytes| NewBlock {
        address: Block::leaf(data.clone()).address(Salt::default()),
        children: Vec::new(),
        compressed: Compressed::raw(data),
    };
    let blocks: Vec<_> = (0..60).map(data).map(leaf).collect();
    for block in &blocks {
        grid.call(&peers[0], async |gateway| gateway.write(vec![block.clone()], Pace::Prompt).await).unwrap();
    }
    grid.strike(&peers[9..], ProcessFault::Kill);
    let read = grid.begin_read_at(&peers[0], blocks.iter().map(|block| block.address).collect());
    assert_eq!(grid.finish(read).map(|blocks| blocks.len()), Ok(60));
}

/// A queue that stands still is no progress, and the error does not blame the three nodes that a read can do without.
#[test]
fn a_crowd_gives_up_when_its_reads_cannot_finish() {
    for fault in [DiskFault::Stalled, DiskFault::OutOfMemory("container")] {
        let (grid, root) = grid_with_a_backup(Hardware::HARD_DISK, 12, 200, 3);
        grid.wait(Duration::from_secs(5));
        let fourth = grid.nodes().into_iter().rfind(|node| grid.is_running(node)).unwrap();
        grid.inject_disk_fault(&[fourth], fault);
        let (failures, took) = grid.finish(grid.begin_restores(&root, crowd(100)));
        assert_eq!(failures.len(), 100, "with {fault:?}");
        assert!(took < 4 * TIMEOUT, "they gave up after {took:?}, with {fault:?}");
        assert_eq!(failures.iter().find(|failure| failure.contains("writing")), None);
    }
}
