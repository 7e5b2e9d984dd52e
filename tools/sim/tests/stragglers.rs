//! A disk that answers every batch in time, and yet far later than the others.

use std::time::Duration;

use gridvault_sim::{DiskFault, Shape, SimGrid};

fn back_up_for_a_while(grid: &SimGrid) {
    for number in 0..12 {
        grid.back_up(&format!("backup{number}"), &grid.data(2000));
    }
}

#[test]
fn a_straggler_gets_a_stand_in_and_its_slot_back_once_it_is_well() {
    let grid = SimGrid::new(1, Shape::default());
    let straggler = &grid.peers()[5..6];
    grid.inject_disk_fault(straggler, DiskFault::Sluggish(300));
    back_up_for_a_while(&grid);
    grid.wait(Duration::from_secs(10));
    assert!(!grid.peers().contains(&straggler[0]));

    grid.calm();
    grid.wait_for_map(|_| grid.peers().contains(&straggler[0]));
    grid.settle();
    assert!(grid.peers().contains(&straggler[0]));
}

#[test]
fn a_straggler_is_put_up_with_when_there_is_no_stand_in() {
    let grid = SimGrid::new(2, Shape { nodes: 12, ..Shape::default() });
    let term = grid.supernode().term;
    grid.inject_disk_fault(&grid.peers()[5..6], DiskFault::Sluggish(300));
    back_up_for_a_while(&grid);
    assert_eq!(grid.supernode().term, term);
}

#[test]
fn nobody_is_blamed_when_all_disks_are_slow() {
    let grid = SimGrid::new(3, Shape::default());
    let term = grid.supernode().term;
    grid.inject_disk_fault(&grid.nodes(), DiskFault::Sluggish(300));
    back_up_for_a_while(&grid);
    assert_eq!(grid.supernode().term, term);
}
