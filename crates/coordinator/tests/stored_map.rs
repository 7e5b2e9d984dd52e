//! The formats in which the registry and the disks store the map.

use std::{sync::Arc, time::Duration};

use gridvault_api::{Parity, Placement, Serial};
use gridvault_coordinator::{decode_map, encode_map};
use gridvault_protocol::map::{Map, Membership};

/// 0.2.0 wrote both, on a grid of 14 nodes with a tenant, a revoked token and a drained node, after `gc --erase`,
/// `verify` and `clock --confirm`. The disk's file has deltas.
const REGISTRY_OF_0_2_0: &[u8] = include_bytes!("fixtures/8b3531ea.registry");
const SAVED_BY_0_2_0: &[u8] = include_bytes!("fixtures/8b3531ea.saved");
/// The release that had format 7 wrote these, on a grid of the same kind.
const REGISTRY_IN_FORMAT_7: &[u8] = include_bytes!("fixtures/9d180e52.registry");
const SAVED_IN_FORMAT_7: &[u8] = include_bytes!("fixtures/9d180e52.saved");

#[test]
fn the_maps_that_0_2_0_stored_are_read_whole_and_stored_again() {
    read_whole_and_store_again(REGISTRY_OF_0_2_0, SAVED_BY_0_2_0);
}

#[test]
fn the_maps_of_format_7_are_read_whole_and_stored_again() {
    let map = read_whole_and_store_again(REGISTRY_IN_FORMAT_7, SAVED_IN_FORMAT_7);
    let revoked_ms = Vec::from_iter(map.access.revoked_ms.values());
    assert!(matches!(revoked_ms[..], [time_ms] if time_ms.abs_diff(map.scrub.started_ms) < 60_000), "{revoked_ms:?}");
}

fn read_whole_and_store_again(registry: &[u8], saved: &[u8]) -> Arc<Map> {
    const DAY: Duration = Duration::from_secs(86_400);
    let map = decode_map(registry).unwrap();
    assert_eq!(Map::from_saved(saved).as_ref(), Ok(&*map));

    let draining = map.nodes.values().filter(|member| member.membership == Membership::Draining);
    assert_eq!((map.nodes.len(), Vec::from_iter(draining.map(|it| &*it.info.name))), (14, vec!["node-14"]));
    assert_eq!((map.scrub.pass, map.access.revoked.len()), (1, 2));
    assert!(map.access.revoked.contains(&Serial::NAMELESS));
    assert!(map.erasure.0 > 0 && map.erasure == map.collection.requested);
    assert!(map.time.beside(0).guarded_ms.abs_diff(map.scrub.started_ms) < 60_000);
    let (domain, settings) = map.domains.iter().next().unwrap();
    assert_eq!((settings.quota_bytes, settings.lock_for, settings.requires_secret), (Some(1 << 30), Some(DAY), true));
    assert_eq!((settings.parity, map.placement(domain)), (Parity::Four, Placement::Exact));
    let keep = settings.policies[""].keep;
    assert_eq!((keep.last, keep.daily, keep.within), (3, 7, Some(2 * DAY)));

    assert_eq!(decode_map(&encode_map(&map).unwrap()).unwrap(), map);
    assert_eq!(Map::from_saved(&map.to_saved()).as_ref(), Ok(&*map));
    map
}

#[test]
fn a_stored_map_that_decompresses_to_terabytes_is_refused() {
    let bomb = [vec![4], zstd::bulk::compress(&vec![0; 64 << 20], 1).unwrap().repeat(20_000)].concat();
    assert!(decode_map(&bomb).unwrap_err().to_string().ends_with("it is too long"));
}

#[test]
fn a_stored_map_of_another_format_says_so() {
    let error = decode_map(&[99, 0, 0]).unwrap_err().to_string();
    assert!(error.contains("its format is version 99") && error.ends_with("upgrade this program"), "{error}");
}
