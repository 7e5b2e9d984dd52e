//! A setting that a stalled link delivers late undoes no later one.

use std::sync::Arc;

use gridvault_api::{AdminCommand, DEFAULT_DOMAIN, Placement};
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::control::Submit;
use parking_lot::Mutex;

fn budget(mebibytes: u64) -> AdminCommand {
    AdminCommand::SetBudget { bytes_per_second: mebibytes << 20 }
}

fn placement(placement: Placement) -> AdminCommand {
    AdminCommand::SetPlacement { domain: DEFAULT_DOMAIN.into(), number: None, placement }
}

/// Returns a copy of each request that the commands have caused.
fn execute_and_copy(grid: &SimGrid, commands: [AdminCommand; 2]) -> Vec<Submit> {
    let copies = Arc::new(Mutex::new(Vec::new()));
    let copying = copies.clone();
    grid.hold(Leg::Request, move |_, submit: Submit| {
        copying.lock().push(submit);
        false
    });
    commands.into_iter().for_each(|command| grid.execute(command));
    grid.let_go();
    std::mem::take(&mut *copies.lock())
}

#[test]
fn a_late_copy_of_a_setting_undoes_no_later_one() {
    for restarts in [false, true] {
        let grid = SimGrid::new(7, Shape::default());
        let copies = execute_and_copy(&grid, [budget(1), placement(Placement::Exact)]);
        assert!(!copies.is_empty());
        [budget(2), placement(Placement::Grouped)].into_iter().for_each(|command| grid.execute(command));
        if restarts {
            grid.strike(&grid.coordinators(), ProcessFault::Kill);
            grid.revive(&grid.coordinators());
            grid.execute(AdminCommand::Scrub);
        }

        // The link that stalls may be the gateway's, or the client's.
        for copy in copies {
            assert!(grid.coordinators().iter().any(|coordinator| grid.ask(coordinator, &copy).is_ok()));
            grid.call(&grid.nodes()[0], async |gateway| gateway.execute(copy.command).await).unwrap();
        }
        let map = grid.map();
        assert_eq!(map.settings.budget_bytes_per_second, 2 << 20);
        assert_eq!(Vec::from_iter(map.access.placements.values()), [&Placement::Grouped]);
    }
}
