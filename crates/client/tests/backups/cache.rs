//! The cache saves cutting and hashing, and changes no leaf.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream;
use gridvault_client::{Chunking, Client, MemoryCache, Options, PutOptions};

use crate::{grid::Grid, ledger, noise, random::Dice};

fn with(cache: &MemoryCache) -> PutOptions {
    PutOptions { cache: Some(Arc::new(cache.clone())), ..PutOptions::default() }
}

/// Returns how many bytes were hashed.
async fn put(client: &Client, cache: &MemoryCache, key: &str, data: &[u8]) -> usize {
    let options = with(cache);
    let root = client.put_bytes(&key.parse().unwrap(), data.to_vec(), options.clone()).await.unwrap().root;
    assert!(client.get_bytes(&root).await.unwrap() == data);
    options.progress.hashed_bytes() as usize
}

#[tokio::test(start_paused = true)]
async fn a_later_night_hashes_only_what_has_changed() {
    let (client, cache, monday) = (Grid::default().client(), MemoryCache::default(), noise("monday", 400_000));
    assert_eq!(put(&client, &cache, "db", &monday).await, monday.len());
    assert_eq!(put(&client, &cache, "db", &monday).await, 0);
    let tuesday = [&monday[..100_000], b"new", &monday[100_000..300_000], &monday[310_000..]].concat();
    assert!((1..5000).contains(&put(&client, &cache, "db", &tuesday).await));
}

#[tokio::test(start_paused = true)]
async fn a_file_that_was_made_with_another_chunking_is_not_believed() {
    let (client, cache, data) = (Grid::default().client(), MemoryCache::default(), noise("data", 400_000));
    put(&client, &cache, "db", &data).await;
    let other = client.with_options(Options { chunking: Chunking::new(257, 4), ..client.options() });
    assert_eq!(put(&other, &cache, "db", &data).await, data.len());
}

/// The top's address on an empty grid stands for every cut and every name.
#[tokio::test(start_paused = true)]
async fn the_leaves_are_those_of_a_plain_scan_with_any_cache_and_in_any_order_of_the_jobs() {
    let (mut read_bytes, mut hashed_bytes) = (0, 0);
    for seed in 0..std::env::var("SEEDS").map_or(40, |seeds| seeds.parse().unwrap()) {
        let (mut dice, cache) = (Dice(seed), MemoryCache::default());
        let leaf_bytes = dice.pick(&[16, 64, 255, 256]);
        let (chunking, most) = (Chunking::new(leaf_bytes, 16), leaf_bytes * dice.pick(&[4, 30, 200]));
        let mut data = Vec::new();
        while data.len() < 400 * leaf_bytes {
            let mask = dice.pick(&[1, 3, 255, 255]);
            data.extend(dice.data(most).iter().map(|byte| byte & mask));
        }
        for night in 0..5 {
            (0..dice.below(8)).for_each(|_| dice.edit(&mut data, most));
            cache.with_files(|files| {
                for file in files.values_mut().filter(|_| night == 3) {
                    dice.edit(file, 100);
                }
            });
            let options = Options { chunking, window_bytes: dice.pick(&[0, 64 << 10, 1 << 20]), ..Options::default() };
            let sealing = (seed % 3 == 2).then(|| crate::secrets::sealing(1));
            let (plain, file) = (
                Grid::default().client().with_options(options).with_sealing(sealing.clone()),
                Bytes::from(data.clone()),
            );
            let expected = plain.put_bytes(&ledger(), file.clone(), PutOptions::default()).await.unwrap();

            let (client, put) = (
                Grid::default().client_with_shuffled_jobs(seed).with_options(options).with_sealing(sealing),
                with(&cache),
            );
            let stored = if dice.one_in(2) {
                let clamp = |offset: usize, file: &Bytes| offset.min(file.len());
                let read =
                    move |at, bytes| Ok(file.slice(clamp(at as usize, &file)..clamp(at as usize + bytes, &file)));
                client.put_seekable(&ledger(), read, put.clone()).await
            } else {
                let pieces = Vec::from_iter(file.chunks(1 + dice.below(most)).map(|piece| Ok(file.slice_ref(piece))));
                client.put(&ledger(), stream::iter(pieces), put.clone()).await
            };
            assert_eq!(stored.unwrap().root.address, expected.root.address, "seed {seed}, night {night}");
            read_bytes += put.progress.read_bytes();
            hashed_bytes += put.progress.hashed_bytes();
        }
    }
    assert!(hashed_bytes < read_bytes / 2, "the cache was of little use: {hashed_bytes} of {read_bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_base_is_read_from_the_grid_only_where_the_cache_has_lost_it() {
    let (grid, cache, mut data) = (Grid::default(), MemoryCache::default(), noise("base", 100_000));
    let (client, mut dice, mut reads) = (grid.client(), Dice(1), Vec::new());
    for night in 0..40 {
        dice.edit(&mut data, 500);
        if night % 2 == 1 {
            cache.with_files(|files| files.values_mut().for_each(|file| dice.edit(file, 100)));
        }
        grid.state().read.clear();
        let root =
            client.put_bytes(&ledger(), data.clone(), PutOptions { whole: true, ..with(&cache) }).await.unwrap().root;
        reads.push(grid.state().read.len());
        assert!(client.get_bytes(&root).await.unwrap() == data, "night {night}");
    }
    assert!(reads.iter().step_by(2).all(|reads| *reads == 0) && reads.iter().any(|reads| *reads > 0), "{reads:?}");
}
