//! Tests of where a few new leaves go: those of a small stream, and the sparse changes of a later night.

use std::{collections::BTreeSet, sync::Arc};

use gridvault_block::Home;
use gridvault_client::{Chunking, MemoryCache, Options, PutOptions, Stored};

use crate::{grid::Grid, noise};

const LEAF_BYTES: usize = 256;

fn grouped() -> Grid {
    let grid = Grid::default();
    grid.state().is_grouped = true;
    grid
}

/// Checks that `data` comes back. Also returns the homes of the leaves that were written.
async fn back_up(grid: &Grid, key: &str, cache: &MemoryCache, data: &[u8]) -> (Stored, BTreeSet<Home>) {
    let options = Options { chunking: Chunking::new(LEAF_BYTES, 64), ..Options::default() };
    let client = grid.client_number(grid.state().roots.len() as u64).with_options(options);
    let options = PutOptions { cache: Some(Arc::new(cache.clone())), ..PutOptions::default() };
    grid.state().written.clear();
    let stored = client.put_bytes(&key.parse().unwrap(), data.to_vec(), options).await.unwrap();
    assert!(client.get_bytes(&stored.root).await.unwrap() == data);
    let state = grid.state();
    let leaves = state.written.iter().filter(|block| state.blocks[block].0.children.is_empty());
    (stored, leaves.map(|leaf| leaf.home()).collect())
}

fn overwrite(data: &mut [u8], at_leaf: usize, seed: &str) {
    data[at_leaf * LEAF_BYTES..][..3 * LEAF_BYTES].copy_from_slice(&noise(seed, 3 * LEAF_BYTES));
}

#[tokio::test(start_paused = true)]
async fn a_small_stream_has_one_home_where_another_key_finds_it() {
    let (grid, cache) = (grouped(), MemoryCache::default());
    for leaves in 1..60 {
        let data = noise(&format!("small {leaves}"), leaves * LEAF_BYTES);
        let (first, homes) = back_up(&grid, &format!("first {leaves}"), &cache, &data).await;
        assert_eq!(homes.len(), 1);
        let (second, _) = back_up(&grid, &format!("second {leaves}"), &cache, &data).await;
        assert!(second.root.address == first.root.address && grid.state().written.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_stream_that_lies_at_its_own_hashes_is_not_stored_again() {
    let (grid, cache) = (Grid::default(), MemoryCache::default());
    for leaves in 3..16 {
        let data = noise(&format!("exact {leaves}"), leaves * LEAF_BYTES);
        grid.state().is_grouped = false;
        assert!(back_up(&grid, "ledger", &cache, &data).await.1.len() > 1);
        grid.state().is_grouped = true;
        assert_eq!(back_up(&grid, "ledger", &cache, &data).await.0.new_bytes, 0);
    }
}

type Machine = (&'static str, MemoryCache, Vec<u8>);

/// Six machines after their first nights. Each has an image of so many leaves, and twice as many of its own.
async fn clones(grid: &Grid, leaves: usize) -> [Machine; 6] {
    let data = |name| [noise("image", leaves * LEAF_BYTES), noise(name, 2 * leaves * LEAF_BYTES)].concat();
    let machines = ["a", "b", "c", "d", "e", "f"].map(|name| (name, MemoryCache::default(), data(name)));
    for (name, cache, data) in &machines {
        back_up(grid, name, cache, data).await;
    }
    machines
}

#[tokio::test(start_paused = true)]
async fn a_short_streams_own_changes_share_a_home() {
    let grid = grouped();
    for (name, cache, data) in &mut clones(&grid, 150).await {
        overwrite(data, 300, &format!("{name} on Tuesday"));
        assert_eq!(back_up(&grid, name, cache, data).await.1.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_update_of_clones_is_stored_once_or_twice_if_their_streams_are_short() {
    for (leaves, most_copies) in [(150, 2), (400, 1)] {
        let grid = grouped();
        let mut machines = clones(&grid, leaves).await;
        let before = BTreeSet::from_iter(grid.state().leaves());
        for (name, cache, data) in &mut machines {
            overwrite(data, 50, "update");
            overwrite(data, 2 * leaves, &format!("{name} on Tuesday"));
            back_up(&grid, name, cache, data).await;
        }
        let new = Vec::from_iter(grid.state().leaves().filter(|leaf| !before.contains(leaf)).map(|leaf| leaf.hash()));
        assert!(new.iter().all(|leaf| new.iter().filter(|other| *other == leaf).count() <= most_copies), "{leaves}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_stream_completes_the_bundle_that_another_client_is_writing() {
    let (grid, data) = (grouped(), noise("small", 17 * LEAF_BYTES));
    let (_, homes) = back_up(&grid, "first", &MemoryCache::default(), &data).await;
    {
        let state = &mut *grid.state();
        let mut leaves =
            Vec::from_iter(state.blocks.iter().filter(|(_, it)| it.0.children.is_empty()).map(|(it, _)| *it));
        leaves.sort_by_key(|leaf| leaf.hash());
        state.blocks.retain(|address, _| leaves[..8].contains(address));
        state.roots.clear();
    }
    assert_eq!(back_up(&grid, "second", &MemoryCache::default(), &data).await.1, homes);
}
