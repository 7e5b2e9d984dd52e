//! A node that was drained and forgotten stays out, and one that was given up for dead does not.

use gridvault_api::AdminCommand;
use gridvault_sim::{ProcessFault, SimGrid};

use crate::majorities::{A_WHILE, grid_of};

fn is_member(grid: &SimGrid, node: &[String]) -> bool {
    grid.wait(A_WHILE);
    grid.status().nodes.iter().any(|it| it.name == node[0])
}

#[test]
fn a_node_that_was_drained_and_forgotten_gets_in_again_only_with_new_disks() {
    let grid = grid_of(14, 0);
    let node = &grid.peers()[3..4];
    grid.carry_out(AdminCommand::Drain { node: node[0].clone() });
    grid.strike(node, ProcessFault::Kill);
    grid.forget(node);
    grid.forget(node);
    grid.revive(node);
    assert!(!is_member(&grid, node));
    grid.lose_and_rebuild_registry();
    grid.blackout();
    assert!(!is_member(&grid, node));
    grid.back_up("without it", &grid.data(20_000));

    grid.wipe(node);
    grid.revive(node);
    assert!(is_member(&grid, node));
    grid.settle();
}

#[test]
fn r20_a_node_that_is_given_up_for_dead_brings_its_disks_back_though_its_drain_had_begun() {
    for is_draining in [false, true] {
        let grid = grid_of(13, 0);
        let (peers, early) = (grid.peers(), grid.restore("early"));
        grid.expect_losses(true);
        grid.strike(&peers[..4], ProcessFault::PowerOff);
        if is_draining {
            grid.execute(AdminCommand::Drain { node: peers[3].clone() });
        }
        grid.forget_accepting_loss(&peers[..4]);
        grid.wait(A_WHILE);
        grid.revive(&peers[3..4]);
        assert!(is_member(&grid, &peers[3..4]));
        assert_eq!(grid.restore("early"), early);
    }
}
