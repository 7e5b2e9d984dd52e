//! P1: stories in which a disk keeps all its bytes, and a mistake about it could have them deleted.

use std::time::Duration;

use gridvault_api::Order;
use gridvault_sim::{Ailment, Shape, SimGrid};

const A_WHILE: Duration = Duration::from_secs(30);

#[test]
fn a_disk_that_is_moved_to_another_node_deletes_nothing_that_is_counted_on() {
    let mut shape = Shape { nodes: 14, ..Shape::default() };
    (shape.settings.slots_per_node, shape.settings.rebuild_after) = (4, Duration::from_secs(1));
    let grid = SimGrid::new(7, shape);
    let (nodes, ledger) = (grid.nodes(), grid.data(40_000));
    grid.back_up("monday", &ledger);
    grid.salvage(&nodes[0], &nodes[13]);
    grid.wait(A_WHILE);
    grid.watch_fragments(A_WHILE / 3);

    grid.order(Order::Forget { node: nodes[0].clone() });
    grid.wait_for_map(|map| map.nodes.values().any(|member| member.disks.len() == 2));
    grid.settle();
    grid.watch_fragments(A_WHILE / 10);
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn a_file_that_cannot_be_read_for_a_while_is_not_replaced_by_holes() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let (peers, ledger) = (grid.peers(), grid.data(500));
    grid.back_up("monday", &ledger);
    grid.settle();
    grid.ail(&peers[1..5], Ailment::Unreadable(1.0));
    assert!(grid.restore("monday").is_err());
    grid.wait(A_WHILE);
    grid.calm();
    grid.wait(A_WHILE);
    assert_eq!(grid.restore("monday"), Ok(ledger));
    grid.settle();
}
