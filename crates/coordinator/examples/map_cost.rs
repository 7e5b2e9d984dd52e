//! What the map of a full grid costs: its bytes, and the coordinator's time for one look at it.
//!
//! `cargo run --release -p gridvault-coordinator --example map_cost -- NODES DISKS_PER_NODE SUPERNODES`

use std::{collections::BTreeMap, time::Instant};

use gridvault_block::ReceiptKey;
use gridvault_coordinator::{decode_map, encode_map};
use gridvault_protocol::{
    SLOTS,
    delta::MapDelta,
    frame,
    map::*,
    placement::{self, Cause, HealthView, Layout},
    prefix::Prefix,
    report::*,
    status::status,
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
    timed("status", || status(&map, &reports, None));
    let health_view = timed("a health view", || HealthView::new(&map, &reports));
    let layout = timed("a layout", || Layout::new(&map, &health_view));
    timed("a plan", || placement::plan(&map, &health_view));
    let cause = Cause::default();
    let next = |supernode| placement::successor(&map, &health_view, &layout, supernode, &cause);
    timed("every successor", || map.supernodes.values().map(next).filter(|next| next.leader == 0).count());

    let (mut grown, mut all) = (map.clone(), reports.clone());
    for report in (nodes..nodes + nodes / 6).map(|number| node(number, disks)) {
        all.insert(placement::admit(&mut grown, &report, |_| true).expect("it is new"), report);
    }
    let health_view = HealthView::new(&grown, &all);
    let moves = timed("a plan for a sixth more nodes", || placement::plan(&grown, &health_view)).moves;
    println!("its moves: {}, {:016x}", moves.len(), xxh3_64(format!("{moves:?}").as_bytes()));

    reports.pop_first();
    let (health_view, mut after) = (HealthView::new(&map, &reports), map.clone());
    let mut layout = Layout::new(&map, &health_view);
    timed("new terms for a dead node's supernodes", || {
        for ended in map.supernodes.values().filter(|it| it.slots.iter().any(|slot| !health_view.serves(slot))) {
            placement::end_term(&mut after, &health_view, &mut layout, (ended.prefix, ended.term), ended.start, &cause);
        }
    });
    println!("their delta: {} kB", frame::encode(&MapDelta::between(&map, &after)).len() / 1000);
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
        leading,
        oldest_receipt,
        coordinator,
        sweep_due,
        usage,
        served,
        pinged: Vec::new(),
        governance: Default::default(),
    }
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), std::hint::black_box(work()));
    println!("{what}: {:.1?}", began.elapsed());
    result
}
