//! Backups that build on a base which has been deleted, lost or put out of reach (R10, R21).

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::{AdminCommand, Health, Placement};
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::Fill;

const NIGHT_BYTES: usize = 60_000;

fn grid(placement: Placement, nodes: usize, slots_per_node: u32) -> SimGrid {
    let mut shape = Shape { nodes, window_bytes: 48 << 10, ..Shape::default() };
    (shape.settings.placement, shape.settings.slots_per_node) = (placement, slots_per_node);
    shape.limits.hint_from_bytes = 1 << 10;
    SimGrid::new(7, shape)
}

/// `content` with 5,000 new bytes at `offset`.
fn overwritten(grid: &SimGrid, content: &Bytes, offset: usize) -> Bytes {
    [&content[..offset], &grid.data(5000), &content[offset + 5000..]].concat().into()
}

#[test]
fn r10_one_more_night_heals_the_older_versions_and_clears_the_loss() {
    for placement in [Placement::Exact, Placement::Grouped] {
        for keys in [["db"; 4], ["db/2027-01-04", "db/2027-01-05", "db/2027-01-06", "db/2027-01-07"]] {
            let grid = grid(placement, 12, 2);
            let mut content = grid.data(NIGHT_BYTES);
            grid.back_up(keys[0], &content);
            let past = grid.snapshot(&grid.nodes()[..4]);
            // What these two nights add is lost. The last night has all their leaves, but not their pointer blocks.
            let damaged = [(keys[1], 5_000), (keys[2], 25_000)].map(|(key, offset)| {
                content = overwritten(&grid, &content, offset);
                grid.back_up(key, &content)
            });
            grid.expect_losses(true);
            grid.roll_back(past);
            grid.calm();
            grid.wait(Duration::from_secs(10));
            assert!(grid.map().loss_suspected && damaged.iter().all(|root| grid.read(root).is_err()));

            let tonight = grid.back_up(keys[3], &overwritten(&grid, &content, 45_000));
            assert_eq!(grid.read(&tonight), Ok(()), "the loss has spread");
            damaged.iter().for_each(|root| assert_eq!(grid.read(root), Ok(()), "{placement:?}, {keys:?}"));
            assert_eq!(grid.settle().health, Health::Healthy);
            assert!(!grid.map().loss_suspected);
        }
    }
}

/// The case of seed 71002006: the versions share nothing, so none is another's base.
#[test]
fn r6_the_same_data_heals_a_version_that_is_not_its_base() {
    for (keys, again) in [(["db"; 3], "db"), (["db/2027-01-04", "db/2027-01-05", "db/2027-01-06"], "db/2027-01-07")] {
        let grid = grid(Placement::Grouped, 16, 6);
        grid.back_up("other", &grid.data(100));
        // Only some supernodes lose blocks. The leaves near those that are left then go to other homes than before.
        let past = grid.snapshot(&grid.nodes()[..5]);
        let nights = keys.map(|key| {
            let content = grid.data(NIGHT_BYTES);
            (grid.back_up(key, &content), content)
        });
        grid.expect_losses(true);
        grid.roll_back(past);
        grid.calm();
        grid.wait(Duration::from_secs(10));
        for (root, content) in &nights {
            assert!(grid.read(root).is_err());
            let tonight = grid.back_up(again, content);
            assert_eq!([grid.read(root), grid.read(&tonight)], [Ok(()), Ok(())], "{keys:?}");
        }
        assert_eq!(grid.settle().health, Health::Healthy);
    }
}

#[test]
fn r21_a_backup_holds_its_base_through_garbage_collection() {
    let grid = grid(Placement::Grouped, 12, 2);
    let monday = grid.data(NIGHT_BYTES);
    grid.back_up("db", &monday);
    grid.wait(Duration::from_secs(1));
    let (tuesday, sent) = (overwritten(&grid, &monday, 40_000), grid.leaf_bytes_sent());
    let backup = grid.begin_back_up("db", &tuesday, Duration::from_secs(120));
    grid.wait(Duration::from_secs(1));
    grid.delete("db");
    grid.carry_out(AdminCommand::Collect { audit: true });
    assert!(!backup.is_finished());

    grid.finish(backup).unwrap();
    assert!(grid.leaf_bytes_sent() - sent < 7000, "the second half of the base was sent again");
    grid.collect();
    assert_eq!(grid.restore("db"), Ok(tuesday));
}

#[test]
fn a_backup_does_not_wait_for_an_earlier_version_that_is_out_of_reach() {
    for bytes in [100, NIGHT_BYTES] {
        let grid = grid(Placement::Grouped, 20, 0);
        let (monday, peers) = (grid.data(bytes), grid.peers());
        let root = grid.back_up("db", &monday);
        // Repair begins once the third has failed, and would save the version.
        grid.hold(Leg::Request, |_, _: Fill| true);
        for peer in peers[..4].chunks(1) {
            grid.strike(peer, ProcessFault::PowerOff);
            grid.wait(Duration::from_secs(4));
        }
        grid.let_go();
        assert!(grid.read(&root).is_err());

        let tuesday = [monday, grid.data(NIGHT_BYTES)].concat().into();
        grid.back_up("db", &tuesday);
        assert_eq!(grid.restore("db"), Ok(tuesday));
    }
}
