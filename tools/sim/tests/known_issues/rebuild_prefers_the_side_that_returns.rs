//! The grid goes back to three stale disks and an old copy of the registry, and acknowledges a backup. Then the nodes
//! that were given up return, and a rebuild prefers their higher terms. The stale side's disks meet no cut that is new to
//! them, so they set nothing aside, and their backup is gone. See journal 940.

use std::time::Duration;

use gridvault_sim::{ProcessFault, Shape, SimGrid};

const A_WHILE: Duration = Duration::from_secs(20);

fn rebuild_with(grid: &SimGrid, nodes: &[String]) {
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.lose_registry();
    grid.revive(nodes);
    grid.wait(Duration::from_secs(1));
    grid.finish(grid.begin_forced_rebuild()).unwrap();
    grid.revive(&grid.coordinators());
    grid.wait(A_WHILE);
}

#[test]
#[ignore = "a known issue"]
fn a_backup_of_the_stale_side_is_kept_when_a_rebuild_prefers_the_other() {
    let mut shape = Shape { nodes: 15, ..Shape::default() };
    shape.settings.rebuild_after = Duration::from_secs(2);
    let grid = SimGrid::new(7, shape);
    grid.expect_losses(true);
    grid.settle();
    let (old_map, stale) = (grid.map(), &grid.peers()[9..]);
    let others = Vec::from_iter(grid.nodes().into_iter().filter(|node| !stale.contains(node)));
    grid.strike(&grid.nodes(), ProcessFault::PowerOff);
    rebuild_with(&grid, &others);
    grid.strike(&others, ProcessFault::PowerOff);

    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.restore_registry(&old_map);
    grid.revive(&[stale, &grid.coordinators()].concat());
    grid.wait(A_WHILE);
    grid.forget_accepting_loss(&others);
    others.iter().for_each(|_| grid.add_node());
    grid.wait(A_WHILE);
    let ledger = grid.data(20_000);
    grid.expect_cut_off("monday");
    grid.back_up("monday", &ledger);
    grid.wait(A_WHILE);

    rebuild_with(&grid, &others);
    grid.wait(3 * A_WHILE);
    let restored = grid.restore("monday");
    let is_set_aside = grid.inspect_set_aside().is_some_and(|(_, kept)| kept.roots == 1 && kept.unreadable_blocks == 0);
    assert!(restored == Ok(ledger) || is_set_aside, "the backup was not set aside, and {:?}", restored.err());
}
