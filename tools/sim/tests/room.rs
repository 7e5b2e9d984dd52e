//! One disk's lack of room stops no backup while other disks have some, and repair leaves backups theirs (R13).

use std::time::Duration;

use gridvault_api::{AdminCommand, Obstacle};
use gridvault_sim::{DiskFault, Shape, SimGrid};

use crate::full::{fill, fullest_percent, small_disks};

const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn r13_a_full_disk_gets_stand_ins_that_have_no_room_for_all_of_its_slots() {
    let mut shape = small_disks(16);
    shape.settings.rebuild_after = 10 * MINUTE;
    let grid = SimGrid::new(7, shape);
    fill(&grid, |status| fullest_percent(status) >= 64);
    grid.execute(AdminCommand::SetBudget { bytes_per_second: 1 << 10 });
    grid.inject_disk_fault(&grid.nodes()[3..4], DiskFault::KeptFull);
    grid.wait(MINUTE);
    grid.back_up("afterwards", &grid.data(200_000));
    assert!(grid.status().writable);
}

#[test]
fn r13_a_repair_that_cannot_end_leaves_backups_their_room_and_the_margin_of_writes_foresees_it() {
    let grid = SimGrid::new(7, small_disks(14));
    assert_eq!(grid.settle().write_margin.nodes, 2);
    fill(&grid, |status| status.logical_bytes >= 5_800_000);
    grid.wait(MINUTE);
    let status = grid.status();
    assert!(status.write_margin.nodes < 2 && status.writable && status.margin.nodes == 3, "{status:?}");
    grid.destroy(&grid.nodes()[..2]);
    grid.wait(2 * MINUTE);
    assert_eq!(grid.status().obstacle, Some(Obstacle::Room));
    grid.back_up("afterwards", &grid.data(3_000));
}

#[test]
fn r13_the_slots_of_a_dead_node_do_not_fill_the_other_nodes_of_its_host() {
    let grid = SimGrid::new(7, Shape { hosts: Some(6), ..small_disks(18) });
    fill(&grid, |status| 100 * status.stored_bytes / status.usable_bytes() >= 58);
    grid.destroy(&grid.nodes()[3..4]);
    grid.wait(MINUTE);
    assert_eq!(grid.settle().margin.hosts, 1);
    grid.back_up("afterwards", &grid.data(200_000));
}

#[test]
fn r13_a_disk_that_is_nearly_full_deletes_each_container_as_soon_as_it_has_passed_it_on() {
    let mut shape = Shape { nodes: 13, disk_bytes: 8 << 20, ..Shape::default() };
    shape.settings.rebuild_after = Duration::from_secs(5);
    let grid = SimGrid::new(7, shape);
    let ledger = grid.data(300_000);
    grid.back_up("monday", &ledger);
    grid.settle();
    let full = grid.peers()[5..6].to_vec();
    let before = grid.bytes_of(&full[0], "container");
    grid.execute(AdminCommand::SetBudget { bytes_per_second: 1 << 10 });
    grid.inject_disk_fault(&full, DiskFault::Crowded(400_000));
    let has_deleted = |_| {
        grid.wait(Duration::from_millis(200));
        grid.bytes_of(&full[0], "container") < before * 3 / 4
    };
    assert!((0..1500).any(has_deleted));
    assert!(grid.supernode().holders().count() > 12, "it has kept all until the move was over");
    assert_eq!(grid.status().margin.nodes, 3);
    grid.watch_fragments(Duration::from_millis(100));
    grid.destroy(&grid.peers()[1..4]);
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn a_scheduled_scrub_reads_the_files_of_a_home_that_has_a_stand_in() {
    let mut shape = Shape { nodes: 13, disk_bytes: 8 << 20, ..Shape::default() };
    (shape.settings.rebuild_after, shape.settings.scrub_every) = (60 * MINUTE, MINUTE);
    let grid = SimGrid::new(7, shape);
    grid.back_up("monday", &grid.data(20_000));
    let slot = grid.supernode().slots[5].owner.node;
    let home = vec![grid.map().nodes[&slot].info.name.clone()];
    grid.inject_disk_fault(&home, DiskFault::Crowded(400_000));
    grid.wait(MINUTE);
    grid.back_up("tuesday", &grid.data(20_000));
    assert!(!grid.peers().contains(&home[0]));
    let (passes, stand_in) = (grid.status().scrubbed, grid.map().nodes[&grid.supernode().slots[5].owner.node].clone());
    let held = grid.bytes_of(&stand_in.info.name, "container");
    grid.rot_containers(&home);
    grid.wait(5 * MINUTE);
    assert!(grid.status().scrubbed >= passes + 3);
    assert!(grid.bytes_of(&stand_in.info.name, "container") > held, "the rot has not been mended");
}

#[test]
fn rot_that_a_restore_meets_in_a_stripe_on_a_home_that_has_a_stand_in_is_mended() {
    let mut shape = Shape { nodes: 13, disk_bytes: 8 << 20, ..Shape::default() };
    (shape.limits.stripe_from_bytes, shape.limits.stripe_after) = (8 << 10, Duration::ZERO);
    (shape.settings.rebuild_after, shape.settings.container_bytes) = (60 * MINUTE, 64 << 10);
    let grid = SimGrid::new(7, shape);
    grid.back_up("monday", &grid.data(60_000));
    grid.wait(2 * MINUTE);
    grid.assert_reached("striping at an idle time");
    let owner = || grid.map().nodes[&grid.supernode().slots[3].owner.node].info.name.clone();
    let home = [owner()];
    grid.inject_disk_fault(&home, DiskFault::Crowded(400_000));
    grid.wait(MINUTE);
    let held = grid.bytes_of(&owner(), "container");
    // A restore reads no list of leaves, and the stripe has some.
    [100, 2_000, 4_000].into_iter().for_each(|offset| grid.flip(&home, "container", offset));
    assert!(owner() != home[0] && grid.restore("monday").is_ok());
    grid.wait(MINUTE);
    assert!(grid.bytes_of(&owner(), "container") > held, "the rot has not been mended");
}

#[test]
fn r13_no_slot_goes_back_and_forth_between_a_full_home_and_its_stand_in() {
    for seed in 1..=3 {
        let grid = SimGrid::new(seed, small_disks(18));
        fill(&grid, |_| false);
        grid.wait(2 * MINUTE);
        let terms = || Vec::from_iter(grid.map().supernodes.values().map(|supernode| supernode.term));
        let before = terms();
        grid.wait(2 * MINUTE);
        assert_eq!(terms(), before, "seed {seed}");
    }
}
