//! Three nodes restart one at a time, and have yet to fetch what they missed. Then another program fills the file system
//! of a fourth. Twelve sound nodes are up, but the full disk gets no stand-in. See journal 950.

use std::time::Duration;

use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::Fill;

fn back_up_beside_a_full_disk(restarts: usize) -> Result<(), String> {
    let grid = SimGrid::new(7, Shape { nodes: 13, ..Shape::default() });
    grid.back_up("monday", &grid.data(20_000));
    grid.settle();
    let peers = grid.peers();
    // As if there were hours of catching up to do.
    grid.hold(Leg::Request, |_, _: Fill| true);
    for node in peers[1..=restarts].chunks(1) {
        grid.strike(node, ProcessFault::Kill);
        grid.back_up(&format!("without {}", node[0]), &grid.data(20_000));
        grid.revive(node);
        grid.wait(Duration::from_secs(20));
        assert_eq!(grid.peers(), peers, "the node was to get its slot back");
    }
    grid.inject_disk_fault(&peers[8..9], DiskFault::KeptFull);
    grid.wait(Duration::from_secs(60));
    grid.try_back_up("tuesday", &grid.data(20_000)).map(drop).map_err(|error| error.to_string())
}

#[test]
#[ignore = "a known issue"]
fn backups_go_on_though_a_disk_is_full_while_three_slots_catch_up() {
    assert_eq!(back_up_beside_a_full_disk(2), Ok(()), "even while only two slots catch up");
    assert_eq!(back_up_beside_a_full_disk(3), Ok(()));
}
