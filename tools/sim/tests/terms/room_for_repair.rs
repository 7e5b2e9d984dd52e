//! R13: repair takes no more of a disk than it may, or needs.

use std::time::Duration;

use gridvault_api::{AdminCommand, Health, Obstacle};
use gridvault_sim::{Shape, SimGrid};

const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn r13_repair_stays_within_a_capacity_that_is_less_than_the_file_system_and_ends_once_nodes_are_added() {
    const CAPACITY: u64 = 1 << 20;
    let mut shape = Shape { nodes: 18, capacity_bytes: Some(CAPACITY), leaf_bytes: 16 << 10, ..Shape::default() };
    shape.settings.slots_per_node = 4;
    let (grid, mut roots) = (SimGrid::new(1, shape), Vec::new());
    let nodes = grid.nodes();
    while let Ok(root) = grid.try_back_up(&format!("night {}", roots.len()), &grid.data(200_000)) {
        roots.push(root);
    }
    grid.destroy(&nodes[..3]);
    // Full disks have stand-ins, and only a leader can show what those hold.
    grid.wait_for_status(|status| status.unreported_supernodes == 0 && status.nodes_up() == 15);
    grid.forget(&nodes[..3]);
    grid.wait(2 * MINUTE);
    let used = nodes[3..]
        .iter()
        .map(|node| ["container", "log", "run"].iter().map(|kind| grid.bytes_of(node, kind)).sum::<u64>())
        .max()
        .unwrap();
    assert!(used <= CAPACITY * 31 / 32, "{used} bytes");
    (0..4).for_each(|_| grid.add_node());
    // The slots of a grid that was full to the brim may not fit into one node more, but then the status must say so.
    grid.wait(5 * MINUTE);
    let status = grid.status();
    if status.health != Health::Healthy {
        assert_eq!(status.obstacle, Some(Obstacle::Room));
        grid.add_node();
    }
    grid.wait_until_healthy();
    roots.iter().for_each(|root| assert_eq!(grid.read(root), Ok(())));
}

#[test]
fn tries_at_lost_blocks_in_bad_sectors_keep_each_old_file_once() {
    for (seed, bytes, down) in [(1, 60_000, 0), (3, 3_000, 1)] {
        let grid = SimGrid::new(seed, Shape { nodes: 12, ..Shape::default() });
        for key in ["monday", "tuesday", "wednesday"] {
            grid.back_up(key, &grid.data(bytes));
        }
        grid.wait(Duration::from_secs(5));
        grid.expect_losses(true);
        let peers = grid.peers();
        grid.destroy(&peers[12 - down..]);
        grid.spoil(&peers[1..5 - down], "container", 0);
        let kept = [(); 4].map(|()| {
            grid.execute(AdminCommand::Scrub);
            grid.wait(MINUTE);
            let files = grid.chain_files(&peers[1], grid.supernode().prefix);
            files.into_iter().filter(|file| file.starts_with("unread")).count()
        });
        assert!(kept[0] > 0 && kept == [kept[0]; 4], "{kept:?}");
    }
}
