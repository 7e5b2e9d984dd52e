//! Maps and reports that no sound grid makes. Most of these began as findings of `scripts/check/fuzz`.

use super::*;
use crate::{frame, map::Term};

#[test]
fn a_status_holds_sizes_that_add_up_to_more_than_64_bits() {
    let mut grid = Grid::new(alike(0..12));
    for report in grid.up.values_mut() {
        report.disks[0].used_bytes = u64::MAX;
        for contents in report.leading.iter_mut().flat_map(|chain| &mut chain.contents) {
            (contents.logical_bytes, contents.inherited_bytes) = (1 << 63, u64::MAX);
        }
    }
    let status = grid.status();
    assert_eq!((status.logical_bytes, status.stored_bytes), (u64::MAX, u64::MAX));
    assert_eq!(Term(u64::MAX).next(), Term(u64::MAX));
}

#[test]
fn a_map_is_read_only_if_its_supernodes_cover_every_address_once() {
    let sound = Grid::new(alike(0..12)).map;
    let is_read = |change: fn(&mut imbl::OrdMap<Prefix, Supernode>, Supernode)| {
        let mut map = sound.clone();
        let first = map.supernodes.remove(&map.supernodes.keys().copied().next().unwrap()).unwrap();
        change(&mut map.supernodes, first);
        frame::decode::<Map>(&frame::encode(&map)).is_ok()
    };
    assert!(is_read(|all, first| _ = all.insert(first.prefix, first)));
    assert!(!is_read(|_, _| {}));
    assert!(!is_read(|all, first| _ = all.insert(Prefix::ALL, Supernode { prefix: Prefix::ALL, ..first })));
    assert!(!is_read(|all, first| _ = all.insert(first.prefix, Supernode { prefix: Prefix::ALL, ..first })));
    assert!(!is_read(|all, first| _ = all.insert(first.prefix, Supernode { leader: 12, ..first })));
}

#[test]
fn no_setting_asks_for_millions_of_supernodes() {
    let settings = Settings { slots_per_node: u32::MAX, ..Settings::default() };
    let map = form(GridId(1), ReceiptKey([0; 32]), Default::default(), settings, 0, &alike(0..12).collect::<Vec<_>>())
        .unwrap();
    assert_eq!(map.supernodes.len(), 256);
}

#[test]
fn a_map_that_claims_more_entries_than_memory_holds_is_not_read() {
    let map = Grid::new(alike(0..12)).map;
    let head = (map.grid, map.version, &map.lineage, &map.receipt_key, map.salt, &map.settings);
    assert!(frame::decode::<Map>(&frame::encode(&(head, u64::MAX / 2))).is_err());
    assert!(frame::decode::<Map>(&frame::encode(&(head, &map.nodes, u64::MAX / 2))).is_err());
}
