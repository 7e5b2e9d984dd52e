//! One of two supernodes goes back in time on an old copy of a disk. The other has roots and pointer blocks whose
//! children the first no longer knows. Garbage collection stops, even once those backups are deleted. See journal 947.

use std::time::Duration;

use gridvault_api::AdminCommand;
use gridvault_sim::{ProcessFault, Shape, SimGrid};

const A_WHILE: Duration = Duration::from_secs(20);

#[test]
#[ignore = "a known issue"]
fn garbage_is_collected_after_one_supernode_has_gone_back_in_time() {
    let mut shape = Shape { nodes: 24, ..Shape::default() };
    (shape.settings.slots_per_node, shape.settings.rebuild_after) = (1, Duration::from_secs(2));
    let grid = SimGrid::new(7, shape);
    grid.settle();
    let (peers, cut) = (grid.peers(), grid.supernode().prefix);
    let (old, others) = peers.split_at(1);
    let past = grid.snapshot(old);
    let back_up = |day| {
        let name = format!("day{day}");
        grid.expect_cut_off(&name);
        grid.back_up(&name, &grid.data(5_000))
    };
    let roots = Vec::from_iter((0..40).map(back_up));
    grid.settle();

    grid.expect_losses(true);
    grid.strike(&peers, ProcessFault::PowerOff);
    grid.roll_back(past);
    grid.revive(old);
    grid.wait(A_WHILE);
    grid.forget_accepting_loss(others);
    others.iter().for_each(|_| grid.add_node());
    grid.wait(A_WHILE);
    roots.iter().filter(|root| !cut.contains(&root.key.address())).for_each(|root| grid.delete(root.key.as_str()));
    grid.execute(AdminCommand::Collect { audit: true });
    // An aborted round is tried again every ten minutes.
    (0..7).for_each(|_| grid.wait(Duration::from_secs(300)));

    assert!(!grid.map().collection.audit_failed, "garbage collection is still stopped after 35 minutes");
}
