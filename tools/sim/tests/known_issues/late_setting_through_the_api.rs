//! A program sends `set_budget` through the public API, without a ticket. A copy of that request which a stalled link
//! delivers late undoes a later setting. See journal 891.

use gridvault_api::AdminCommand;
use gridvault_sim::{Shape, SimGrid};

#[test]
#[ignore = "a known issue"]
fn a_late_copy_of_a_setting_without_a_ticket_undoes_no_later_one() {
    let grid = SimGrid::new(7, Shape::default());
    let budget = |mebibytes: u64| AdminCommand::SetBudget { bytes_per_second: mebibytes << 20 };
    let send_first = || grid.call(&grid.nodes()[0], async move |gateway| gateway.execute(budget(1)).await).is_ok();
    send_first();
    grid.execute(budget(2));

    send_first();
    assert!(grid.map().settings.budget_bytes_per_second == 2 << 20, "the first budget is back");
}
