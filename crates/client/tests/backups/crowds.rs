//! No home serves a share of the clients that stays as they become more. One home is one supernode however large the grid is.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridvault_block::Address;
use gridvault_client::{Chunking, MemoryCache, Options, PutOptions};

use crate::{grid::Grid, noise};

const LEAF_BYTES: usize = 256;
const CLIENTS: usize = 24;
/// Chance brings two or three clients to one of the 65,536 homes, and the first ones store what all share.
const MOST_AT_A_HOME: usize = 5;

fn number(seed: &str, below: usize) -> usize {
    u32::from_le_bytes(noise(seed, 4).try_into().unwrap()) as usize % below
}

/// Data of so many leaves. Each night changes some bytes, which gives deltas, and inserts one run.
fn aged(seed: &str, leaves: usize, night: usize) -> Vec<u8> {
    let mut data = noise(seed, leaves * LEAF_BYTES);
    for night in 1..=night {
        let draw = |what: usize, below: usize| number(&format!("{seed} {night} {what}"), below);
        for change in 0..leaves / 12 {
            let at = draw(change, data.len());
            data[at] ^= 1;
        }
        let at = draw(usize::MAX, data.len());
        data.splice(at..at, noise(&format!("{seed} run {night}"), leaves * LEAF_BYTES / 24));
    }
    data
}

/// The client that has first written each block.
#[derive(Default)]
struct Crowds(BTreeMap<Address, usize>);

impl Crowds {
    fn note(&mut self, grid: &Grid, client: usize) {
        for block in std::mem::take(&mut grid.state().written) {
            self.0.entry(block).or_insert(client);
        }
    }

    fn largest(&self) -> usize {
        let mut crowds = BTreeMap::<_, BTreeSet<_>>::new();
        self.0.iter().for_each(|(block, client)| _ = crowds.entry(block.home()).or_default().insert(client));
        crowds.values().map(BTreeSet::len).max().unwrap()
    }
}

/// The most clients that write at one home in one of the `nights`. `data` is given the client and the night.
async fn largest_crowd(nights: usize, data: impl Fn(usize, usize) -> Vec<u8>) -> usize {
    let (grid, caches, mut largest) = (Grid::default(), [(); CLIENTS].map(|()| MemoryCache::default()), 0);
    grid.state().is_grouped = true;
    let options = Options { chunking: Chunking::new(LEAF_BYTES, 64), ..Options::default() };
    for night in 0..nights {
        let mut crowds = Crowds::default();
        for (number, cache) in caches.iter().enumerate() {
            let (client, data) = (grid.client_number((night * CLIENTS + number) as u64), data(number, night));
            let (client, key) = (client.with_options(options), format!("host {number}").parse().unwrap());
            let options = PutOptions { cache: Some(Arc::new(cache.clone())), ..PutOptions::default() };
            let root = client.put_bytes(&key, data.clone(), options).await.unwrap().root;
            assert!(client.get_bytes(&root).await.unwrap() == data);
            grid.state().announced.clear();
            crowds.note(&grid, number);
        }
        largest = largest.max(crowds.largest());
    }
    largest
}

#[tokio::test(start_paused = true)]
async fn clients_of_one_image_do_not_crowd_a_home() {
    for seed in 0..3 {
        let data = |client, night| {
            [aged(&format!("image {seed}"), 100, night), aged(&format!("{seed} {client}"), 500, night)].concat()
        };
        let largest = largest_crowd(4, data).await;
        assert!(largest <= MOST_AT_A_HOME, "seed {seed}: {largest} of {CLIENTS} clients write at one home");
    }
}
