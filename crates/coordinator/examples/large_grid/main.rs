//! What a full grid costs its coordinator: first as it runs among nodes that only answer, and then piece by piece.
//!
//! `cargo run --release -p gridvault-coordinator --example large_grid -- NODES DISKS_PER_NODE SUPERNODES`

mod aged;
mod running;

use std::{collections::BTreeMap, time::Duration};

use gridvault_coordinator::{decode_map, encode_map};
use gridvault_protocol::{
    SLOTS,
    delta::MapDelta,
    frame,
    map::*,
    placement::{self, Cause, HealthView, Layout},
    report::*,
    status::status,
};
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_64;

use crate::aged::node;

fn main() {
    let numbers: Vec<u64> = std::env::args().skip(1).map(|number| number.parse().expect("a number")).collect();
    let [nodes, disks, supernodes] = numbers[..] else { panic!("give NODES DISKS_PER_NODE SUPERNODES") };
    let (mut map, mut reports) = aged::grid(nodes, disks, supernodes);
    let newcomers = Vec::from_iter((nodes..nodes + nodes / 6).map(|it| node(it, disks)));
    running::measure(&map, &reports, &newcomers);

    let (founders, settings) = (Vec::from_iter(reports.values().cloned()), Settings::default());
    let settings = Settings { slots_per_node: (supernodes * SLOTS as u64 / nodes) as u32, ..settings };
    timed("forming", || placement::form(map.grid, map.receipt_key.clone(), map.salt, settings, 0, &founders));

    println!("{} supernodes; the map is {} kB", map.supernodes.len(), frame::encode(&map).len() / 1000);
    let stored = timed("storing it", || encode_map(&map).expect("it can be stored"));
    assert_eq!(*timed("reading it", || decode_map(&stored).expect("it can be read")), map);
    println!("in the registry: {} kB", stored.len() / 1000);
    timed("status", || status(&map, &reports, Default::default()));
    let health_view = timed("a health view", || HealthView::new(&map, &reports));
    timed("a layout", || Layout::new(&map, &health_view));
    timed("a plan", || placement::plan(&map, &health_view));
    let heartbeats: Vec<_> = reports.values().map(frame::encode).collect();
    println!("a heartbeat's answer: {} bytes", heartbeats.iter().map(Vec::len).sum::<usize>() / heartbeats.len());
    let decode = |answer: &Vec<u8>| frame::decode::<NodeReport>(answer).expect("it can be read");
    timed("reading every node's", || heartbeats.iter().map(decode).collect::<Vec<_>>());

    let (mut grown, mut all) = (map.clone(), reports.clone());
    let admitted = timed("admitting a sixth more nodes", || placement::admit_all(&mut grown, &newcomers, |_| true));
    all.extend(admitted.into_iter().map(|node| node.expect("it is new")).zip(newcomers));
    let health_view = HealthView::new(&grown, &all);
    let moves = timed("a plan for a sixth more nodes", || placement::plan(&grown, &health_view)).moves;
    println!("its moves: {}, {:016x}", moves.len(), xxh3_64(format!("{moves:?}").as_bytes()));

    reports.pop_first();
    let after = timed("new terms for a dead node's supernodes", || fail_over(&map, &reports));
    println!("their delta: {} kB", frame::encode(&MapDelta::between(&map, &after)).len() / 1000);

    let spare = node(nodes, disks);
    let drained = placement::admit(&mut map, &spare, |_| true).expect("it is new");
    map.nodes[&drained].membership = Membership::Draining;
    reports.insert(drained, spare);
    timed("the same beside a drained node", || fail_over(&map, &reports));
}

/// The map with a new term for each supernode that lacks a peer.
fn fail_over(map: &Map, reports: &BTreeMap<NodeId, NodeReport>) -> Map {
    let (health_view, mut after, cause) = (HealthView::new(map, reports), map.clone(), Cause::default());
    let mut layout = Layout::new(map, &health_view);
    for ended in map.supernodes.values().filter(|it| !health_view.all_serve(&it.slots)) {
        placement::end_term(&mut after, &health_view, &mut layout, (ended.prefix, ended.term), ended.start, &cause);
    }
    after
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, result) = (cpu_time(ClockId::ThreadCPUTime), std::hint::black_box(work()));
    println!("{what}: {:.1?}", cpu_time(ClockId::ThreadCPUTime) - began);
    result
}

/// Other work on the machine disturbs this less than it does the clock.
fn cpu_time(of: ClockId) -> Duration {
    clock_gettime(of).try_into().expect("it is not negative")
}
