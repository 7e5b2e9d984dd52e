//! Bootstrapping: the first map of a new grid.

use std::{collections::BTreeMap, sync::Arc};

use gridvault_api::{Level, Serial};
use gridvault_block::{Epoch, ReceiptKey, Salt};

use super::{HealthView, Layout, admit, layout::sort_key, preview::settle_at_once};
use crate::{
    QUORUM, SLOTS,
    access::Access,
    lineage::Lineage,
    map::{Collection, GridId, Holder, Map, Position, Scrub, Settings, Slot, Supernode, Term},
    prefix::Prefix,
    report::NodeReport,
};

/// The first map of a grid, or `None` if fewer than 12 of `nodes` have a disk. Its author is the grid's own number.
pub fn form(
    grid: GridId,
    receipt_key: ReceiptKey,
    salt: Salt,
    settings: Settings,
    now_ms: u64,
    nodes: &[NodeReport],
) -> Option<Map> {
    let mut map = Map {
        level: Level::OLDEST,
        grid,
        version: 1,
        lineage: Lineage::first(grid.0),
        receipt_key,
        salt,
        settings,
        nodes: Default::default(),
        supernodes: Default::default(),
        collection: Collection { epoch: Epoch::FIRST, opened_ms: now_ms, ..Collection::default() },
        scrub: Scrub { started_ms: now_ms, ..Scrub::default() },
        loss_suspected: false,
        absent_since_ms: Default::default(),
        sidelined: Default::default(),
        failed_reads: Default::default(),
        cuts: Vec::new(),
        erasure: Epoch::default(),
        time: Default::default(),
        domains: Default::default(),
        abandonments: Arc::default(),
        access: Arc::new(Access { revoked: [Serial::NAMELESS].into(), ..Access::default() }),
    };
    map.time.refresh(nodes);
    let admitted = nodes.iter().filter_map(|report| Some((admit(&mut map, report, |_| true).ok()?, report)));
    let reports: Vec<_> = admitted.collect();
    let health_view = HealthView::new(&map, reports.iter().map(|(node, report)| (node, *report)));
    place_supernodes(&mut map, &health_view)?;
    // While there is no data, the balancer's plan costs nothing.
    settle_at_once(&mut map, &health_view);
    Some(map)
}

fn place_supernodes(map: &mut Map, health_view: &HealthView) -> Option<()> {
    let mut layout = Layout::new(map, health_view);
    // For each disk, how many more data slots (the first nine) it has than its fair share, in twelfths.
    let mut surplus = BTreeMap::<Holder, i32>::new();
    let mut prefixes = vec![Prefix::ALL];
    while prefixes.len() < map.settings.supernodes_for(map.nodes.len()) {
        prefixes = prefixes.into_iter().filter_map(Prefix::children).flatten().collect();
    }
    for prefix in prefixes {
        let mut owners: Vec<Holder> = Vec::new();
        while owners.len() < SLOTS {
            let vacancy = layout.vacancy_beside(prefix, owners.iter().map(|owner| owner.node));
            owners.push(vacancy.choose(health_view, |_, disk| disk.counts.then_some(((), ())))?);
        }
        // Restores read the first nine slots, so every disk should have its share of those.
        owners.sort_by_key(|owner| surplus.get(owner).copied().unwrap_or(0));
        for (index, owner) in owners.iter().enumerate() {
            *surplus.entry(*owner).or_default() += if index < QUORUM { SLOTS as i32 } else { 0 } - QUORUM as i32;
        }
        let leader = (0..SLOTS).min_by_key(|index| sort_key(layout.leads(owners[*index].node)))? as u8;
        let slot = |owner| Slot::new(owner, health_view.mount(owner));
        let slots = std::array::from_fn(|index| slot(owners[index]));
        let supernode =
            Supernode { predecessor: None, prefix, term: Term(1), start: Position::default(), leader, slots };
        layout.add(&supernode, health_view);
        map.supernodes.insert(prefix, supernode);
    }
    Some(())
}
