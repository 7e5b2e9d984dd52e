//! What a grid says to itself must not grow with the square of its size.

use gridvault_api::{Gateway, ListRequest};
use gridvault_sim::{Shape, SimGrid, run_large};
use gridvault_wire::{
    control::{Deltas, Probe},
    leader::{List, ListConfirmed},
    peer::{Confirm, ConfirmAll},
    round::{Pull, Step},
};
use tracing::level_filters::LevelFilter;

#[test]
fn a_large_grid_is_told_only_what_changes_and_pulls_only_what_is_sent() {
    const NODES: u64 = 36;
    let mut stages = Vec::new();
    run_large(1, NODES as usize, 12, LevelFilter::OFF, |stage| stages.push(stage)).unwrap();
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
