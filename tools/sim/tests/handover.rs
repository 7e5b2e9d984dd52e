//! Scenarios of terms that are handed over: splits, moves and hand-backs that nothing forced.

use std::{collections::BTreeSet, time::Duration};

use gridvault_api::AdminCommand;
use gridvault_sim::{Shape, SimGrid};

#[test]
fn writes_go_on_whenever_the_registry_fails_during_a_move() {
    let begin = || {
        let grid = SimGrid::new(7, Shape::default());
        let term = grid.supernode().term;
        grid.execute(AdminCommand::Drain { node: grid.peers().remove(5) });
        (grid, term)
    };
    let step = Duration::from_millis(2);
    let (grid, term) = begin();
    let mut steps_to_move = 0u32;
    while grid.supernode().term == term {
        grid.wait(step);
        steps_to_move += 1;
    }

    let mut moved = BTreeSet::new();
    for steps in steps_to_move.saturating_sub(25)..steps_to_move + 10 {
        let (grid, term) = begin();
        (0..steps).for_each(|_| grid.wait(step));
        grid.cut(&["registry".into()], &grid.coordinators());
        grid.wait(Duration::from_secs(1));
        let content = grid.data(3000);
        grid.back_up("during the outage", &content);
        assert_eq!(grid.restore("during the outage"), Ok(content));
        moved.insert(grid.supernode().term != term);
    }
    assert_eq!(moved.len(), 2, "the outage came both before the move and after it");
}
