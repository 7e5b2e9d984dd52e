//! With 12 nodes up, writes must go on: "the thirteenth lets writes go on when a node fails".

use std::time::Duration;

use gridvault_api::AdminCommand;
use gridvault_sim::{DiskFault, Shape, SimGrid};

/// For how many seconds small backups fail. Each attempt lasts for at least 30 s.
fn stall(grid: &SimGrid) -> u64 {
    let failures = (0..60).take_while(|_| grid.try_back_up("now", &grid.data(10_000)).is_err()).count();
    30 * failures as u64
}

#[test]
#[ignore = "a known issue"]
fn a_node_dies_while_a_slot_moves_to_a_new_node() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.slots_per_node = 12;
    let grid = SimGrid::new(7, shape);
    grid.back_up("monday", &grid.data(800_000));
    grid.settle();
    // The moves then take some minutes, as those of real slots do.
    grid.execute(AdminCommand::SetBudget { bytes_per_second: 4 << 10 });
    grid.add_node();
    grid.wait_for_map(|map| map.slots().any(|slot| !slot.previous_owners.is_empty()));
    grid.wait(Duration::from_secs(3));
    grid.destroy(&grid.nodes()[6..7]);
    let seconds = stall(&grid);
    assert!(seconds <= 30, "with 12 of 13 nodes up, writes were refused for at least {seconds} s");
}

#[test]
#[ignore = "a known issue"]
fn a_node_dies_while_another_is_replaced_for_being_slow() {
    let grid = SimGrid::new(7, Shape { nodes: 13, ..Shape::default() });
    grid.back_up("monday", &grid.data(20_000));
    let peers = grid.peers();
    grid.inject_disk_fault(&peers[3..4], DiskFault::Sluggish(150));
    while grid.peers().contains(&peers[3]) {
        grid.back_up("tuesday", &grid.data(2_000));
    }
    grid.wait(Duration::from_secs(3));
    grid.destroy(&peers[6..7]);
    let seconds = stall(&grid);
    assert!(seconds <= 30, "with 12 of 13 nodes up, writes were refused for at least {seconds} s");
}
