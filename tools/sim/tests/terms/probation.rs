//! A disk that is sidelined for having hung, and works again, stands in for one that hangs now.

use std::time::Duration;

use gridvault_sim::{DiskFault, ProcessFault, Shape, SimGrid};

fn back_up_after(has_hung: bool, fault: impl Fn(&SimGrid, &[String])) -> Result<(), String> {
    let grid = SimGrid::new(7, Shape { nodes: 13, ..Shape::default() });
    grid.back_up("monday", &grid.data(20_000));
    grid.settle();
    let peers = grid.peers();
    if has_hung {
        grid.inject_disk_fault(&peers[4..5], DiskFault::Stalled);
        grid.back_up("hang", &grid.data(2_000));
        grid.calm();
    }
    grid.wait(Duration::from_secs(2));
    assert_eq!(grid.map().sidelined.len(), usize::from(has_hung));
    fault(&grid, &peers[8..9]);
    let backup = grid.begin_back_up("tuesday", &grid.data(2_000), Duration::ZERO);
    grid.wait(Duration::from_secs(20));
    if !backup.is_finished() {
        return Err("the backup still waits after 20 s".into());
    }
    grid.finish(backup).map(drop).map_err(|error| error.to_string())
}

#[test]
fn backups_go_on_though_a_disk_hangs_while_the_only_spare_is_on_probation() {
    let hang = |grid: &SimGrid, node: &[String]| grid.inject_disk_fault(node, DiskFault::Stalled);
    assert_eq!(back_up_after(false, hang), Ok(()), "even if no disk is on probation");
    assert_eq!(
        back_up_after(true, |grid, node| grid.strike(node, ProcessFault::Kill)),
        Ok(()),
        "even if the node dies"
    );
    assert_eq!(back_up_after(true, hang), Ok(()));
}
