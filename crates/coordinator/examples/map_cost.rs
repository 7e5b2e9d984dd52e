//! What the map of a full grid costs: its bytes, and the coordinator's time for one look at it.
//!
//! `cargo run --release -p gridvault-coordinator --example map_cost -- NODES DISKS_PER_NODE SUPERNODES`

use std::{collections::BTreeMap, time::Duration};

use gridvault_block::ReceiptKey;
use gridvault_coordinator::{decode_map, encode_map};
use gridvault_protocol::{
    SLOTS,
    delta::MapDelta,
    detector::Detector,
    frame,
    map::*,
    placement::{self, Cause, HealthView, Layout, Losses},
    prefix::Prefix,
    report::*,
    status::{Outage, status},
};
use xxhash_rust::xxh3::xxh3_64;

fn main() {
    let numbers: Vec<u64> = std::env::args().skip(1).map(|number| number.parse().expect("a number")).collect();
    let [nodes, disks, supernodes] = numbers[..] else { panic!("give NODES DISKS_PER_NODE SUPERNODES") };
    let reports: Vec<_> = (0..nodes).map(|number| node(number, disks)).collect();
    let mut map = placement::form(
        GridId(1),
        ReceiptKey([7; 32]),
        Default::default(),
        Settings { slots_per_node: 0, ..Settings::default() },
        0,
        &reports,
    )
    .expect("enough nodes");
    let mut reports: BTreeMap<_, _> = map.nodes.keys().copied().zip(reports).collect();
    let mut prefixes = vec![Prefix::ALL];
    while (prefixes.len() as u64) < supernodes {
        prefixes = prefixes.into_iter().filter_map(Prefix::children).flatten().collect();
    }
    map.supernodes.clear();
    // As after years: each supernode on its own peers, at its own term and place in its chain.
    for (number, prefix) in (0..).zip(prefixes) {
        let slots = std::array::from_fn(|index| {
            // Each node as often as any other, with other partners each time round.
            let each = nodes / SLOTS as u64;
            let node = index as u64 * each + (number + noise(number / each * 16 + index as u64) % each) % each;
            let disk = reports[&NodeId(node as u32)].disks[(number / each % disks) as usize];
            let owner = Holder { node: NodeId(node as u32), disk: disk.id };
            Slot::new(owner, Some(disk.mount))
        });
        let (term, leader) = (Term(noise(number) % 1000), (number % SLOTS as u64) as u8);
        let start = Position { term, number: noise(number) >> 20 };
        let supernode = Supernode { prefix, term, start, leader, slots, predecessor: None };
        let spread = supernode.slots.each_ref().map(|slot| Some((slot.owner, slot.mount?)));
        let survey = Some(Survey { spreads: vec![spread], caught_up: [true; SLOTS], ..Survey::default() });
        let (term, condition, contents) = (supernode.term, Condition::Open, Some(Contents::default()));
        let leader = reports.get_mut(&supernode.leading_slot().owner.node).expect("it was admitted");
        leader.leading.push(ChainReport { prefix, term, condition, contents, survey, ..ChainReport::default() });
        map.supernodes.insert(prefix, supernode);
    }

    println!("{} supernodes; the map is {} kB", map.supernodes.len(), frame::encode(&map).len() / 1000);
    let stored = timed("storing it", || encode_map(&map).expect("it can be stored"));
    assert_eq!(*timed("reading it", || decode_map(&stored).expect("it can be read")), map);
    println!("in the registry: {} kB", stored.len() / 1000);
    timed("status", || status(&map, &reports, Default::default()));
    let health_view = timed("a health view", || HealthView::new(&map, &reports));
    timed("a layout", || Layout::new(&map, &health_view));
    timed("a plan", || placement::plan(&map, &health_view));
    timed("the scans of one step", || step(&map, &reports));
    let heartbeats: Vec<_> = reports.values().map(frame::encode).collect();
    println!("a heartbeat's answer: {} bytes", heartbeats.iter().map(Vec::len).sum::<usize>() / heartbeats.len());
    let decode = |answer: &Vec<u8>| frame::decode::<NodeReport>(answer).expect("it can be read");
    timed("reading every node's", || heartbeats.iter().map(decode).collect::<Vec<_>>());

    let mut full = reports.clone();
    for (number, disk) in full.values_mut().flat_map(|report| &mut report.disks).enumerate() {
        (disk.used_bytes, disk.full) = (disk.capacity_bytes / 10 * 9, number % 100 == 0);
    }
    timed("a step with one disk in 100 full", || step(&map, &full));

    let (mut grown, mut all) = (map.clone(), reports.clone());
    let admit = |report| (placement::admit(&mut grown, &report, |_| true).expect("it is new"), report);
    timed("admitting a sixth more nodes", || {
        all.extend((nodes..nodes + nodes / 6).map(|it| node(it, disks)).map(admit))
    });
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

/// The scans of the whole grid that the coordinator makes in each step of its loop, even if nothing is due.
fn step(map: &Map, reports: &BTreeMap<NodeId, NodeReport>) -> usize {
    let (mut draft, mut losses, cause) = (map.clone(), Losses::new(map), Cause::default());
    placement::refresh(&mut draft, &reports.clone());
    let health_view = HealthView::new(map, reports);
    losses.review(map, &health_view);
    placement::drop_previous_owners(&mut draft, &health_view, &Layout::new(map, &health_view), |_, _| false);
    losses.review(map, &health_view);

    let health_view = HealthView::new(map, &reports.clone());
    std::hint::black_box((Detector::default().find_slowness(map, &health_view), Outage::of(map, &health_view, false)));
    let layout = Layout::new(map, &health_view);
    map.supernodes.values().filter(|it| placement::successor(map, &health_view, &layout, it, &cause) != **it).count()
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

fn noise(number: u64) -> u64 {
    xxh3_64(&number.to_le_bytes())
}

fn node(number: u64, disks: u64) -> NodeReport {
    let name = format!("node-{number:04}.backup.example.org");
    let (peer_endpoint, gateway_endpoint) = (format!("{name}:7411"), format!("{name}:7412"));
    let disk = |disk: u64| {
        let id = noise(number << 16 | disk);
        let (id, mount) = (DiskId(id), Mount(noise(id)));
        DiskReport {
            id,
            mount,
            capacity_bytes: 5 << 40,
            used_bytes: 0,
            headroom_bytes: 0,
            limit_bytes: 5 << 40,
            full: false,
            failed: false,
            timing: Default::default(),
        }
    };
    let info =
        NodeInfo { host: name.clone(), rack: format!("rack-{}", number / 20), name, peer_endpoint, gateway_endpoint };
    let (map, leading, oldest_receipt, coordinator, sweep_due, usage, served) = Default::default();
    let disks = (0..disks).map(disk).collect();
    NodeReport {
        info,
        map,
        disks,
        failed_folders: Vec::new(),
        leading,
        oldest_receipt,
        coordinator,
        sweep_due,
        usage,
        served,
        pinged: Vec::new(),
        unnoted: Default::default(),
        slow_folders: Vec::new(),
        unswept: Vec::new(),
        governance: Default::default(),
        clock: Default::default(),
    }
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, result) = (cpu_time(), std::hint::black_box(work()));
    println!("{what}: {:.1?}", cpu_time() - began);
    result
}

/// Other work on the machine disturbs this less than it does the clock.
fn cpu_time() -> Duration {
    let figures = std::fs::read_to_string("/proc/thread-self/schedstat").expect("this is Linux");
    Duration::from_nanos(figures.split(' ').next().and_then(|it| it.parse().ok()).expect("it begins with a number"))
}
