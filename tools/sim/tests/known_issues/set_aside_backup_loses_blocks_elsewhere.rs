//! One supernode goes back in time on an old copy of a disk. Its other disks return, and set a later backup aside. But
//! that backup's data lies in another supernode, whose disks set nothing aside, and it is collected. See journal 940.

use std::time::Duration;

use gridvault_api::{AdminCommand, Key};
use gridvault_sim::{ProcessFault, Shape, SimGrid};

const A_WHILE: Duration = Duration::from_secs(20);

#[test]
#[ignore = "a known issue"]
fn a_backup_that_is_set_aside_keeps_its_blocks_in_other_supernodes() {
    let mut shape = Shape { nodes: 24, ..Shape::default() };
    (shape.settings.slots_per_node, shape.settings.rebuild_after) = (1, Duration::from_secs(2));
    let grid = SimGrid::new(7, shape);
    grid.settle();
    let (peers, cut) = (grid.peers(), grid.supernode().prefix);
    let (old, others) = peers.split_at(1);
    let past = grid.snapshot(old);
    // The first backup whose root lies in the supernode that will be cut, and whose one leaf does not.
    let keys = (0..100).map(|day| format!("day{day}").parse::<Key>().unwrap());
    let mut leaves = keys.filter(|key| cut.contains(&key.address())).map(|key| {
        grid.expect_cut_off(key.as_str());
        grid.first_leaf(&grid.back_up(key.as_str(), &grid.data(20)))
    });
    let leaf = leaves.find(|leaf| !cut.contains(leaf)).unwrap();
    grid.settle();

    grid.expect_losses(true);
    grid.strike(&peers, ProcessFault::PowerOff);
    grid.roll_back(past);
    grid.revive(old);
    grid.wait(A_WHILE);
    grid.forget_accepting_loss(others);
    others.iter().for_each(|_| grid.add_node());
    grid.wait(A_WHILE);
    grid.revive(others);
    grid.wait(A_WHILE);
    grid.assert_reached("a disk that sets its files aside");
    assert_eq!(grid.holders_of(leaf).len(), 12);

    grid.carry_out(AdminCommand::Collect { audit: false });
    assert!(!grid.holders_of(leaf).is_empty(), "the data of a backup that was set aside has been collected");
}
