//! A full grid has lost blocks, and gets as many nodes again. Its slots move, but R20 keeps all their old files, so it
//! stays full. Without the loss, the old disks are half empty by then. See journal 543.

use std::time::Duration;

use gridvault_api::{AdminCommand, Placement};
use gridvault_sim::{Shape, SimGrid};

const A_MINUTE: Duration = Duration::from_secs(60);

#[test]
#[ignore = "a known issue"]
fn new_nodes_make_a_full_grid_writable_though_it_has_lost_blocks() {
    let mut shape = Shape { nodes: 12, disk_bytes: 1 << 20, leaf_bytes: 16 << 10, ..Shape::default() };
    let settings = &mut shape.settings;
    (settings.slots_per_node, settings.placement) = (6, Placement::Exact);
    (settings.container_bytes, settings.checkpoint_after_bytes) = (64 << 10, 1 << 10);
    settings.rebuild_after = Duration::from_secs(2);
    let grid = SimGrid::new(7, shape);
    grid.expect_losses(true);
    (0..).find(|night| grid.try_back_up(&format!("night {night}"), &grid.data(200_000)).is_err());
    grid.wait(A_MINUTE);
    grid.spoil(&grid.nodes()[1..5], "container", 0);
    grid.execute(AdminCommand::Scrub);
    grid.wait(A_MINUTE);
    assert!(grid.status().lost_blocks > 0);

    (0..12).for_each(|_| grid.add_node());
    grid.wait(3 * A_MINUTE);
    let backup = grid.try_back_up("afterwards", &grid.data(200_000));
    assert!(backup.is_ok(), "the grid is still full: {backup:?}");
}
