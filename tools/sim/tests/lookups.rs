//! Floods of lookups of pointer blocks, which all lie at one leader's hard disk.

use std::time::Duration;

use gridvault_block::{Address, Domain};
use gridvault_sim::{DiskFault, Hardware, Shape, SimGrid};
use gridvault_wire::leader::Locate;

const SECOND: Duration = Duration::from_secs(1);

/// One supernode, whose disks each manage 50 reads a second, and the tops of its 400 small backups.
fn crowded_grid() -> (SimGrid, Vec<Address>) {
    let mut shape = Shape { nodes: 12, ..Shape::to_scale(Hardware::EXACT_HARD_DISK) };
    shape.settings.slots_per_node = 0;
    let grid = SimGrid::new(1, shape);
    let tops = (0..400).map(|number| grid.back_up_to_scale(&format!("old{number}"), 8).address).collect();
    grid.settle();
    grid.inject_disk_fault(&grid.peers(), DiskFault::SlowReads(20));
    (grid, tops)
}

#[test]
fn lookups_whose_callers_have_given_up_hold_up_no_backup() {
    let (grid, tops) = crowded_grid();
    let (node, supernode) = (grid.peers()[usize::from(grid.supernode().leader)].clone(), grid.supernode());
    let (_, leader) = supernode.leader().unwrap();
    let locate = |top: &Address| Locate { leader, domain: Domain::SHARED, addresses: vec![*top], confirm: false };
    let flood = grid.begin_asking(&node, tops.iter().cycle().take(3000).map(locate).collect(), SECOND / 150);
    for number in 0..5 {
        grid.wait(2 * SECOND);
        let took = grid.finish(grid.begin_timed_back_up(&format!("beside{number}")));
        assert!(took < 3 * SECOND, "backup {number} took {took:?}");
    }
    grid.finish(flood);
    assert!(grid.ask(&node, &locate(&tops[0])).is_ok());
    assert_eq!(grid.supernode().term, supernode.term);
}
