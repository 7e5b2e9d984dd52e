//! What a grid says to itself must not grow with the square of its size.

use std::time::Duration;

use gridvault_api::{Gateway, ListRequest};
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid, run_large};
use gridvault_wire::{
    control::{Deltas, Probe},
    leader::{List, ListConfirmed},
    names::ReadNames,
    peer::{Confirm, ConfirmAll},
    round::{Pull, Step},
};
use tracing::level_filters::LevelFilter;

#[test]
fn a_large_grid_is_told_only_what_changes_and_pulls_only_what_is_sent() {
    const NODES: u64 = 36;
    let mut stages = Vec::new();
    run_large(1, NODES as usize, 12, LevelFilter::OFF, &mut |stage| stages.push(stage)).unwrap();
    let stage = |name: &str| stages.iter().find(|stage| stage.name.starts_with(name)).unwrap();

    let collection = stage("collection");
    let ((deltas, delta_bytes), (probes, probed_bytes)) = (collection.of::<Deltas>(), collection.of::<Probe>());
    assert!(deltas >= collection.maps * NODES / 2 && delta_bytes / deltas < 1000, "{collection}");
    assert!(probed_bytes / probes < 1000, "whole maps were sent: {collection}");
    assert!(collection.of::<Pull>().0 < collection.of::<Step>().0, "{collection}");

    let listing = stage("listing");
    assert!(listing.of::<ConfirmAll>().0 <= NODES && listing.of::<ListConfirmed>().0 <= NODES, "{listing}");
    assert_eq!(listing.of::<List>().0 + listing.of::<Confirm>().0, 0, "{listing}");

    let idle = stage("idle");
    let calls: u64 = idle.traffic.values().map(|(calls, _)| calls).sum();
    assert!(calls < 3 * NODES * idle.virtual_time.as_secs(), "{idle}");
}

#[test]
fn a_page_is_whole_though_one_supernode_has_most_of_it() {
    let mut shape = Shape::default();
    shape.settings.slots_per_node = 12;
    let (grid, mut expected) = (SimGrid::new(7, shape), Vec::new());
    for name in ["a", "b", "c"].into_iter().chain(["d"; 30]).chain(["e", "f", "g"]) {
        expected.push(grid.back_up(name, &grid.data(10)));
    }
    for limit in [1, 20, 35, 36, 0] {
        let request = ListRequest { all_versions: true, limit, ..ListRequest::default() };
        let size = request.page_size().min(expected.len());
        let page = grid.call("node00", async |gateway: &dyn Gateway| gateway.list(request).await).unwrap();
        assert_eq!((&page.roots[..], page.more), (&expected[..size], size < expected.len()));
    }
}

/// Sixteen supernodes, of which most have a key, once the coordinator has read their names.
fn grid_of_many_keys() -> SimGrid {
    let mut shape = Shape::default();
    shape.settings.slots_per_node = 12;
    let grid = SimGrid::new(7, shape);
    (0..30).for_each(|number| drop(grid.back_up(&format!("host{number}/etc"), &grid.data(10))));
    grid.wait(Duration::from_secs(5));
    grid
}

fn list_patiently(grid: &SimGrid, prefix: &str) -> Vec<String> {
    let request = ListRequest { prefix: prefix.into(), is_patient: true, ..ListRequest::default() };
    let page = grid.call("node00", async |gateway: &dyn Gateway| gateway.list(request).await).unwrap();
    page.roots.iter().map(|root| root.key.to_string()).collect()
}

#[test]
fn a_prefix_is_listed_without_asking_every_node_unless_no_coordinator_runs() {
    let grid = grid_of_many_keys();
    assert_eq!(list_patiently(&grid, "host7"), ["host7/etc"]);
    assert_eq!(list_patiently(&grid, "host7/var"), [""; 0]);
    assert_eq!(grid.bytes_replied::<ConfirmAll>() + grid.bytes_replied::<ListConfirmed>(), 0);
    assert_eq!(list_patiently(&grid, "host").len(), 30);

    grid.strike(&grid.coordinators(), ProcessFault::PowerOff);
    grid.back_up("host7/var", &grid.data(10));
    assert_eq!(list_patiently(&grid, "host7"), ["host7/etc", "host7/var"]);
}

#[test]
fn r7_a_listing_shows_a_key_that_the_coordinator_has_not_heard_of() {
    let grid = grid_of_many_keys();
    grid.hold::<ReadNames>(Leg::Request, |_, _| true);
    grid.back_up("host7/var", &grid.data(10));
    assert_eq!(list_patiently(&grid, "host7/var"), ["host7/var"]);
    assert_eq!(grid.bytes_replied::<ListConfirmed>(), 0);
    grid.assert_reached("a listing that asks only some supernodes");
}
