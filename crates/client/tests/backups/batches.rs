//! How many writes a backup takes, with the default sizes, and where it sends them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use gridvault_api::{Error, Root};
use gridvault_client::{Chunking, MemoryCache, Options, PutOptions};
use tokio::time::timeout;

use crate::{
    grid::{Fault, Grid},
    ledger, noise, put,
    secrets::sealing,
    slow_links::Link,
};

const MIB: usize = 1 << 20;

fn grouped() -> Grid {
    let grid = Grid::default();
    grid.state().is_grouped = true;
    grid
}

/// A batch takes the blocks of one write that share a home.
pub fn batches(grid: &Grid) -> usize {
    let writes = std::mem::take(&mut grid.state().writes);
    writes.iter().map(|(_, blocks)| BTreeSet::from_iter(blocks.iter().map(|it| it.address.home())).len()).sum()
}

#[tokio::test(start_paused = true)]
async fn a_later_night_from_a_slow_source_is_one_batch_of_leaves_and_deltas_and_one_of_pointer_blocks() {
    for sealing in [None, Some(sealing(1))] {
        let (grid, cache, mut data) = (grouped(), Arc::new(MemoryCache::default()), noise("database", 48 * MIB));
        Link::attach(&grid, 1 << 30, Duration::from_secs(100_000));
        let night = async |data: &[u8]| {
            let pieces = Vec::from_iter(data.chunks(MIB).map(Bytes::copy_from_slice));
            let paced = stream::iter(pieces).then(async |piece| {
                tokio::time::sleep(Duration::from_millis(100)).await;
                Ok(piece)
            });
            // Each night is a process of its own, which knows nothing of its link.
            let number = grid.state().calls.len() as u64;
            let client = grid.client_number(number);
            let client = client.with_options(Options::default()).with_sealing(sealing.clone());
            let client = client.with_own_token(Some(Root::blank(ledger()).token));
            let options = PutOptions { cache: Some(cache.clone()), ..PutOptions::default() };
            let root = client.put(&ledger(), paced, options).await.unwrap().root;
            assert!(client.get_bytes(&root).await.unwrap() == data);
            root
        };
        night(&data).await;
        for number in 1..3 {
            data.iter_mut().skip(number * 97).step_by(100_001).for_each(|byte| *byte ^= 1);
            data[number * 9 * MIB..][..MIB].copy_from_slice(&noise(&number.to_string(), MIB));
            batches(&grid);
            assert!(night(&data).await.facts.has_deltas);
            assert_eq!(batches(&grid), 2, "night {number}");
        }
        // The cuts of a plain stream's segments follow its deltas a night later.
        let top = night(&data).await.address;
        batches(&grid);
        assert_eq!((night(&data).await.address, batches(&grid)), (top, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_fast_stream_goes_to_its_leaders_unless_they_are_out_of_reach_or_not_to_be_discovered() {
    let data = noise("fast", 96 * MIB);
    for (discover, is_in_reach) in [(true, true), (true, false), (false, true)] {
        let grid = grouped();
        let is_a_leader = |name: &str| name == "low" || name == "high";
        grid.fail(move |_, name, _| match name {
            "low" if !is_in_reach => Fault::Hang,
            "high" if !is_in_reach => Fault::Refuse(Error::Unavailable("no route".into())),
            _ => Fault::None,
        });
        let client = grid.client().with_options(Options { discover, ..Options::default() });
        let stored = put(&client, &data).await.unwrap();
        assert!(client.get_bytes(&stored.root).await.unwrap() == data && stored.longest_wait < Duration::from_secs(1));

        let writes = std::mem::take(&mut grid.state().writes);
        let direct = Vec::from_iter(writes.iter().filter(|(name, _)| is_a_leader(name)));
        assert!(direct.iter().all(|(name, blocks)| (blocks[0].address.home().0[0] < 128) == (name == "low")));
        assert_eq!(direct.len() >= 6, discover && is_in_reach);
        assert_eq!(direct.is_empty(), !(discover && is_in_reach));
    }
}

/// The most new data that has been on its way at once.
async fn most_in_flight(data: &Bytes, window_bytes: usize, is_file: bool, write_ms: u64) -> usize {
    let (grid, options, file) = (grouped(), PutOptions::default(), data.clone());
    grid.state().write_time = Duration::from_millis(write_ms);
    // A leaf keeps 256 bytes of the window until its parent is stored. With tiny leaves, that would be the limit.
    let sizes = Options { chunking: Chunking::new(8 << 10, 4), window_bytes, ..Options::default() };
    let (client, key, progress) = (grid.client().with_options(sizes), ledger(), options.progress.clone());
    let read = move |at: u64, bytes| Ok(file.slice(file.len().min(at as usize)..file.len().min(at as usize + bytes)));
    let mut putting = match is_file {
        true => client.put_seekable(&key, read, options).boxed(),
        false => client.put_bytes(&key, data.clone(), options).boxed(),
    };
    let mut most = 0;
    let stored = loop {
        let Ok(stored) = timeout(Duration::from_millis(10), &mut putting).await else {
            let state = grid.state();
            let blocks = state.blocks.values().map(|(block, _)| block.compressed.bytes.len() as u64);
            most = most.max(progress.new_bytes().saturating_sub(blocks.sum()) as usize);
            continue;
        };
        break stored.unwrap();
    };
    assert!(client.get_bytes(&stored.root).await.unwrap() == *data);
    most
}

#[tokio::test(start_paused = true)]
async fn only_a_file_on_a_quick_grid_has_more_in_flight() {
    for seed in 0..4 {
        let data = Bytes::from(noise(&format!("file {seed}"), 12 * MIB));
        let quick = most_in_flight(&data, MIB, true, 100).await;
        let slow = most_in_flight(&data, MIB, true, 1000).await;
        let stream = most_in_flight(&data, MIB, false, 100).await;
        assert!(slow.max(stream) * 3 / 2 < quick && quick <= 2 * MIB, "seed {seed}: {quick}, {slow}, {stream}");
    }
}
