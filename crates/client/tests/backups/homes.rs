//! Tests of where a few new leaves go: those of a small stream, and the sparse changes of a later night.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use gridvault_block::Home;
use gridvault_client::{Chunking, MemoryCache, Options, PutOptions, Stored};
use tokio::time::{Instant, timeout};

use crate::{
    grid::{Fault, Grid},
    noise,
};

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
    for (seed, hanging) in (0..6).flat_map(|seed| (0..4).map(move |hanging| (seed, hanging))) {
        let (grid, data, mut writes) = (grouped(), noise(&format!("small {seed}"), 17 * LEAF_BYTES), 0);
        grid.fail(move |_, _, call| {
            writes += usize::from(call == "write");
            if call == "write" && writes == hanging + 1 { Fault::Hang } else { Fault::None }
        });
        let options =
            Options { chunking: Chunking::new(LEAF_BYTES, 64), write_bytes: 5 * LEAF_BYTES, ..Options::default() };
        let (first, key) = (grid.client_number(9).with_options(options), "first".parse().unwrap());
        let putting = first.put_bytes(&key, data.clone(), PutOptions::default());
        assert!(timeout(Duration::from_millis(100), putting).await.is_err());
        let begun = BTreeSet::from_iter(grid.state().leaves().map(|leaf| leaf.home()));
        assert_eq!(
            back_up(&grid, "second", &MemoryCache::default(), &data).await.1,
            begun,
            "seed {seed}, write {hanging}"
        );
    }
}

/// How many copies are stored of a stream of so many leaves, which eight clients write at about the same time.
async fn copies_of_twins(seed: u64, leaves: usize, longest_call_ms: u64) -> f64 {
    let draw = move |what: String| {
        let number = u64::from_le_bytes(noise(&format!("{seed} {what}"), 8).try_into().unwrap());
        Duration::from_millis(number % longest_call_ms)
    };
    let (grid, data) = (grouped(), noise(&format!("twins {seed}"), leaves * LEAF_BYTES));
    let mut cleared = Instant::now();
    grid.fail(move |state, _, call| {
        if cleared.elapsed() > Duration::from_secs(2) {
            (state.announced, cleared) = (BTreeSet::new(), Instant::now());
        }
        Fault::DelayRequest(draw(format!("call {}", state.calls.len())) / if call == "write" { 1 } else { 8 })
    });
    // As in the defaults, a wave has three bundles. Most of those take several writes, as on a new connection.
    let options = Options {
        chunking: Chunking::new(LEAF_BYTES, 64),
        window_bytes: 1152 * LEAF_BYTES,
        write_bytes: 64 * LEAF_BYTES,
        ..Options::default()
    };
    let twin = async |number: u64| {
        tokio::time::sleep(draw(format!("start {number}"))).await;
        let (client, key) = (grid.client_number(number).with_options(options), format!("twin {number}"));
        let stored = client.put_bytes(&key.parse().unwrap(), data.clone(), PutOptions::default()).await.unwrap();
        assert!(client.get_bytes(&stored.root).await.unwrap() == data);
    };
    join_all((0..8).map(twin)).await;
    let state = grid.state();
    state.leaves().count() as f64 / BTreeSet::from_iter(state.leaves().map(|leaf| leaf.hash())).len() as f64
}

#[tokio::test(start_paused = true)]
async fn clients_that_write_one_short_stream_at_once_choose_the_same_homes_however_slow_the_grid() {
    for (seed, leaves) in (0..24).zip([17, 100, 256, 450].into_iter().cycle()) {
        for longest_call_ms in [30, 300, 3000] {
            assert_eq!(copies_of_twins(seed, leaves, longest_call_ms).await, 1.0, "seed {seed}, {longest_call_ms} ms");
        }
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "known issue: a client that is first with a long stream cuts it unlike those that follow"]
async fn a_slow_grid_stores_a_long_stream_of_several_clients_about_once() {
    assert!(copies_of_twins(0, 2000, 3000).await < 1.1);
}
