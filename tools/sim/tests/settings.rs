//! A setting that a stalled link delivers late undoes no later one, and one that is acknowledged is not lost.

use std::{sync::Arc, time::Duration};

use gridvault_api::{AdminCommand, AdminReply, DEFAULT_DOMAIN, Error, Placement};
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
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

#[test]
fn a_command_without_a_ticket_is_refused_and_changes_nothing() {
    let grid = SimGrid::new(7, Shape::default());
    let (nodes, dead) = (grid.nodes(), grid.nodes().split_off(15));
    grid.strike(&dead, ProcessFault::Kill);
    grid.wait(Duration::from_secs(5));
    let drain = AdminCommand::Drain { node: nodes[1].clone() };
    let forget = AdminCommand::Forget { node: dead[0].clone(), accept_data_loss: true };
    for command in [budget(1), placement(Placement::Exact), forget, drain] {
        let outcome = || (grid.map().settings.clone(), grid.map().access.placements.clone(), grid.map().nodes.clone());
        let before = outcome();
        let answer = grid.call(&nodes[0], async |gateway| gateway.execute(command.clone()).await);
        assert!(matches!(&answer, Err(Error::Invalid(why)) if why.contains("needs a ticket")), "{answer:?}");
        assert_eq!(outcome(), before);
        grid.execute(command);
        assert_ne!(outcome(), before);
    }
}

#[test]
fn a_late_copy_of_a_forget_does_not_give_up_a_node_that_has_come_back_and_is_restarting() {
    let grid = SimGrid::new(7, Shape::default());
    let (gateway, node) = (&grid.nodes()[0], grid.nodes().split_off(15));
    let forget = AdminCommand::Forget { node: node[0].clone(), accept_data_loss: true };
    let send = |command: &AdminCommand| grid.call(gateway, async |gateway| gateway.execute(command.clone()).await);
    let with_ticket = || {
        let set = |ticket| AdminCommand::Set { setting: forget.setting().unwrap(), ticket };
        let Ok(AdminReply::Ticket(ticket)) = send(&set(None)) else { panic!("no ticket") };
        set(Some(ticket))
    };
    // Its first copy is carried out, or is refused, or never arrives.
    for (is_down, arrives) in [(true, true), (false, true), (true, false)] {
        grid.strike(if is_down { &node } else { &[] }, ProcessFault::Kill);
        grid.wait(Duration::from_secs(5));
        let request = with_ticket();
        if arrives {
            assert_eq!(send(&request).is_ok(), is_down);
        }
        grid.revive(&node);
        grid.wait(Duration::from_secs(if arrives { 5 } else { 61 }));

        grid.strike(&node, ProcessFault::Kill);
        grid.wait(Duration::from_secs(5));
        assert!(matches!(send(&request), Ok(AdminReply::Ticket(_))));
        assert!(grid.status().nodes.iter().any(|it| it.name == node[0]));
        grid.revive(&node);
    }
}

#[test]
fn a_budget_that_is_acknowledged_outlasts_a_power_cut_and_the_loss_of_the_registry() {
    let grid = SimGrid::new(7, Shape::default());
    let (ledger, command) = (grid.data(100), AdminCommand::SetBudget { bytes_per_second: 123 << 20 });
    grid.back_up("ledger", &ledger);
    grid.inject_disk_fault(&grid.nodes(), DiskFault::Stalled);
    let answer = grid.call(&grid.nodes()[0], async |gateway| gateway.execute_with_ticket(command).await);
    grid.strike(&grid.coordinators(), ProcessFault::PowerOff);
    grid.lose_all_unsynced(&grid.nodes());
    grid.lose_registry();
    grid.calm();
    grid.lose_and_rebuild_registry();
    grid.settle();
    assert_eq!(grid.restore("ledger"), Ok(ledger));

    let budget = grid.map().settings.budget_bytes_per_second;
    assert!(answer.is_err() || budget == 123 << 20, "the command succeeded, but the budget is {budget}");
}

/// The coordinators reach too few nodes, and so hand each other the lease. Each call waits for the dead peers' clocks.
#[test]
fn commands_are_answered_while_most_nodes_are_silent() {
    let grid = SimGrid::new(7, Shape { coordinators: 2, ..Shape::default() });
    grid.back_up("ledger", &grid.data(100));
    let dead = grid.peers().split_off(5);
    grid.strike(&dead, ProcessFault::PowerOff);
    grid.wait(Duration::from_secs(10));
    let gateway = &grid.peers()[0];
    // An operator may have to repeat a command that meets a change of coordinators, but only once.
    let give = |command: AdminCommand| {
        let attempt = || grid.call(gateway, async |gateway| gateway.execute_with_ticket(command.clone()).await);
        attempt().or_else(|error| if matches!(error, Error::Unavailable(_)) { attempt() } else { Err(error) })
    };
    for mebibytes in 1..=10 {
        assert_eq!(give(budget(mebibytes)), Ok(AdminReply::Done));
        assert_eq!(grid.map().settings.budget_bytes_per_second, mebibytes << 20);
        let answer = give(AdminCommand::Forget { node: dead[0].clone(), accept_data_loss: false });
        assert!(matches!(answer, Err(Error::Invalid(_))), "{answer:?}");
        grid.wait(Duration::from_millis(700 * mebibytes));
    }
}
