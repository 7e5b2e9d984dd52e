//! The checks that come before each release must not use up the disks that they check.

use std::time::Duration;

use gridvault_sim::{Hardware, Shape, SimGrid};
use gridvault_wire::peer::{CheckDisk, Shard};

#[test]
fn r11_a_slow_disk_answers_the_checks_of_many_leaders_before_they_give_up() {
    let hardware = Hardware { disk_iops: 25, ..Hardware::HARD_DISK };
    let grid = SimGrid::new(7, Shape { hardware: Some(hardware), ..Shape::default() });
    grid.back_up("monday", &grid.data(3000));
    grid.settle();
    let shard = Shard::all_of(&grid.supernode()).next().unwrap();
    let node = grid.map().nodes[&shard.holder.node].info.name.clone();
    // A read for each would take eight seconds.
    assert_eq!(grid.ask_at_once(&node, &CheckDisk(shard), 200, Duration::from_secs(2)), 200);
}
