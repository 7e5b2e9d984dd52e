//! Placement when clients choose homes, so that bytes are not spread evenly over the addresses.

use super::*;

fn home(number: u64) -> Prefix {
    format!("{:016b}", xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes()) as u16).parse().unwrap()
}

/// The bytes on the fullest disk, as a multiple of the mean.
fn fullest_in_bytes(grid: &Grid) -> f64 {
    let used: Vec<_> = grid.up.values().map(|report| report.disks[0].used_bytes as f64).collect();
    used.iter().copied().fold(0.0, f64::max) * used.len() as f64 / used.iter().sum::<f64>()
}

/// A grid in which one client has stored `aimed` bytes under one prefix, in ten nights, and the others `spread` bytes.
fn aim(nodes: u64, under: Prefix, aimed: u64, spread: u64) -> Grid {
    let mut grid = Grid::new(alike(0..nodes));
    grid.map.settings.split_at_bytes = TB / 4;
    for night in 1..=10 {
        (grid.clusters, grid.compressed_bytes) = (vec![(under, aimed / 10 * night)], spread / 10 * night);
        grid.settle();
    }
    grid
}

#[test]
fn a_crowded_home_splits_a_bounded_number_of_times_and_is_spread_over_all_disks() {
    for (nodes, aimed, spread) in [(48, 8 * TB, 0), (48, 8 * TB, 8 * TB), (240, 30 * TB, 60 * TB)] {
        let grid = aim(nodes, home(0), aimed, spread);
        let (supernodes, fullest) = (grid.map.supernodes.len() as u64, fullest_in_bytes(&grid));
        println!("{nodes} nodes: {supernodes} supernodes, fullest {fullest:.2}, by share {:.2}", grid.fullest());
        // No supernode is made but by a split of one with over three quarters of `split_at_bytes`.
        assert!(supernodes <= nodes + 16 + 3 * (aimed + spread) / grid.map.settings.split_at_bytes);
        assert!(fullest <= 1.1);
    }
}

#[test]
fn a_home_splits_even_if_its_client_has_searched_for_hashes_that_agree_in_20_bits() {
    let under = format!("{}{}", home(0), "0".repeat(20)).parse().unwrap();
    let grid = aim(48, under, 2 * TB, 0);
    assert!(grid.map.descendants(under).count() >= 8);
}

#[test]
fn the_supernodes_of_a_crowded_home_do_not_keep_a_growing_grid_from_splitting_the_others() {
    let mut grid = aim(16, home(0), 4 * TB, 0);
    grid.add(alike(16..32));
    grid.settle();
    assert!(grid.map.supernodes.keys().all(|prefix| prefix.length() >= 5));
}

#[test]
fn no_slot_is_moved_for_balance_while_the_size_of_a_narrow_supernode_is_unknown() {
    let mut grid = aim(48, home(0), 8 * TB, 8 * TB);
    grid.up.values_mut().for_each(|report| report.leading.retain(|chain| chain.prefix.length() < 16));
    let health_view = grid.health_view();
    let planned = plan(&grid.map, &health_view).planned_changes(&grid.map, &health_view);
    assert!(!planned.values().any(|change| matches!(change, PlannedChange::Move(_))));
}

#[test]
fn bundles_that_are_larger_than_the_size_for_a_split_make_few_empty_supernodes() {
    let mut grid = Grid::new(alike(0..16));
    grid.map.settings.split_at_bytes = 2 << 20;
    for bundle in 0..50 {
        grid.clusters.push((home(bundle), 4 << 20));
        grid.settle();
    }
    println!("{} supernodes, moved {}", grid.map.supernodes.len(), grid.moved);
    assert!((50..=200).contains(&grid.map.supernodes.len()));
}
