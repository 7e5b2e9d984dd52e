//! A disk that has many files to delete goes on serving.

use std::time::Duration;

use gridvault_api::{AdminCommand, Placement};
use gridvault_sim::{DiskFault, Hardware, Leg, Shape, SimGrid};
use gridvault_wire::leader::AskRelease;

#[test]
fn a_new_term_takes_writes_while_its_disks_delete_the_files_of_many_supernodes() {
    let hardware = Hardware {
        cores: 8,
        message_time: Duration::from_micros(10),
        copy_bytes_per_second: 1 << 30,
        coding_bytes_per_second: 1 << 30,
        link_bytes_per_second: 1 << 30,
        disk_iops: 2000,
        disk_bytes_per_second: 1 << 30,
        has_exact_disk_times: false,
    };
    let mut shape = Shape { nodes: 12, hardware: Some(hardware), ..Shape::default() };
    (shape.settings.slots_per_node, shape.settings.container_bytes) = (32, 512);
    shape.settings.placement = Placement::Exact;
    let grid = SimGrid::new(1, shape);
    for night in 0..10 {
        grid.back_up(&format!("night {night}"), &grid.data(30_000));
    }
    (0..10).for_each(|night| grid.delete(&format!("night {night}")));
    grid.hold(Leg::Request, |_, _: AskRelease| true);
    grid.execute(AdminCommand::Collect { audit: false });
    grid.wait(Duration::from_secs(30));

    // One deletion for each supernode now takes longer than a leader waits for an inventory.
    grid.inject_disk_fault(&grid.nodes(), DiskFault::Slower(200));
    let (term, deleted) = (grid.supernode().term, || grid.times_reached("a released container"));
    grid.let_go();
    grid.wait(Duration::from_secs(1));
    grid.fence(3);
    let outcome = grid.try_back_up("today", &grid.data(30_000));
    let meanwhile = deleted();
    assert!(grid.supernode().term > term);
    grid.calm();
    grid.settle();
    assert!(outcome.is_ok() && meanwhile < deleted() / 2, "{outcome:?}, after {meanwhile} of {} deletions", deleted());
}
