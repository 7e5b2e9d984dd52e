//! The map and the reports of a large, healthy grid that has run for years.

use std::collections::BTreeMap;

use gridvault_block::ReceiptKey;
use gridvault_protocol::{SLOTS, map::*, placement, prefix::Prefix, report::*};
use xxhash_rust::xxh3::xxh3_64;

pub fn grid(nodes: u64, disks: u64, supernodes: u64) -> (Map, BTreeMap<NodeId, NodeReport>) {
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
    let each = nodes / SLOTS as u64;
    // As after years: each supernode on its own peers, at its own term and place in its chain.
    for (number, prefix) in (0..).zip(prefixes) {
        let slots = std::array::from_fn(|index| {
            // Each node as often as any other, with other partners each time round.
            let node = index as u64 * each + (number + noise(number / each * 16 + index as u64) % each) % each;
            let disk = reports[&NodeId(node as u32)].disks[(number / each % disks) as usize];
            let owner = Holder { node: NodeId(node as u32), disk: disk.id };
            Slot::new(owner, Some(disk.mount))
        });
        let (term, leader) = (Term(noise(number) % 1000), (number / each % SLOTS as u64) as u8);
        let start = Position { term, number: noise(number) >> 20 };
        let supernode = Supernode { prefix, term, start, leader, slots, predecessor: None };
        let spread = supernode.slots.each_ref().map(|slot| Some((slot.owner, slot.mount?)));
        let survey = Some(Survey { spreads: vec![spread], caught_up: [true; SLOTS], ..Survey::default() });
        let (term, condition, contents) = (supernode.term, Condition::Open, Some(Contents::default()));
        let leader = reports.get_mut(&supernode.leading_slot().owner.node).expect("it was admitted");
        leader.leading.push(ChainReport { prefix, term, condition, contents, survey, ..ChainReport::default() });
        map.supernodes.insert(prefix, supernode);
    }
    (map, reports)
}

/// What the leader of an open term reports.
pub fn chain_report(supernode: &Supernode) -> ChainReport {
    let Supernode { prefix, term, ref slots, .. } = *supernode;
    let spread = slots.each_ref().map(|slot| Some((slot.owner, slot.mount?)));
    let survey = Survey { spreads: vec![spread], caught_up: [true; SLOTS], ..Survey::default() };
    ChainReport {
        prefix,
        term,
        condition: Condition::Open,
        acknowledged: Position { term, number: 0 },
        contents: Some(Contents::default()),
        survey: Some(survey),
        ..ChainReport::default()
    }
}

pub fn noise(number: u64) -> u64 {
    xxh3_64(&number.to_le_bytes())
}

pub fn node(number: u64, disks: u64) -> NodeReport {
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
            remounting: false,
            is_alias: false,
            timing: Default::default(),
        }
    };
    let info =
        NodeInfo { host: name.clone(), rack: format!("rack-{}", number / 20), name, peer_endpoint, gateway_endpoint };
    let (map, leading, oldest_receipt, coordinator, sweep_due, usage, served) = Default::default();
    let disks = (0..disks).map(disk).collect();
    NodeReport {
        unclosable: Vec::new(),
        program: Default::default(),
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
        kept_files: Vec::new(),
        unswept: Vec::new(),
        governance: Default::default(),
        clock: Default::default(),
    }
}
