//! No home serves a share of the clients that stays as they become more. One home is one supernode however large the grid is.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroUsize,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use gridvault_block::{Address, Home, Salt};
use gridvault_client::{Chunking, Client, MemoryCache, Options, PutOptions, Sealing};

use crate::{
    batches::batches,
    grid::{Grid, State},
    noise,
    secrets::sealing,
};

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

/// The client that has first written each block, or asked for it. Those that follow it cost a home no disk's time.
#[derive(Default)]
struct Crowds(BTreeMap<Address, usize>);

impl Crowds {
    fn note(&mut self, blocks: &mut Vec<Address>, client: usize) {
        blocks.drain(..).for_each(|block| _ = self.0.entry(block).or_insert(client));
    }

    #[track_caller]
    fn assert_spread(&self, what: &str) {
        let mut crowds = BTreeMap::<_, BTreeSet<_>>::new();
        self.0.iter().for_each(|(block, client)| _ = crowds.entry(block.home()).or_default().insert(client));
        let largest = crowds.values().map(BTreeSet::len).max().unwrap_or(0);
        assert!(largest <= MOST_AT_A_HOME, "{largest} of {CLIENTS} clients {what} at one home");
    }
}

/// Clients that back up one after another.
struct Fleet {
    grid: Grid,
    caches: [MemoryCache; CLIENTS],
    /// The secret that all share.
    sealing: Option<Sealing>,
}

impl Fleet {
    fn new(sealing: Option<Sealing>) -> Self {
        let grid = Grid::default();
        grid.state().is_grouped = true;
        Self { grid, caches: [(); CLIENTS].map(|()| MemoryCache::default()), sealing }
    }

    /// The usual sizes, to scale.
    fn client(&self) -> Client {
        let (usual, scale) = (Options::default(), (64 << 10) / LEAF_BYTES);
        let options = Options {
            chunking: Chunking::new(LEAF_BYTES, 64),
            window_bytes: usual.window_bytes / scale,
            write_bytes: usual.write_bytes / scale,
            permit_bytes: NonZeroUsize::MIN,
            ..usual
        };
        let number = self.grid.state().calls.len() as u64;
        self.grid.client_number(number).with_options(options).with_sealing(self.sealing.clone())
    }

    /// Returns what has been written, asked for and read. `data` is given the client's number.
    async fn night(&self, data: impl Fn(usize) -> Vec<u8>) -> [Crowds; 3] {
        let [mut written, mut asked, mut read] = Default::default();
        for (number, cache) in self.caches.iter().enumerate() {
            let (client, data, key) = (self.client(), data(number), format!("host {number}").parse().unwrap());
            let options = PutOptions { cache: Some(Arc::new(cache.clone())), ..PutOptions::default() };
            let root = client.put_bytes(&key, data.clone(), options).await.unwrap().root;
            {
                let state = &mut *self.grid.state();
                state.announced.clear();
                Crowds::note(&mut written, &mut state.written, number);
                Crowds::note(&mut asked, &mut state.asked, number);
                Crowds::note(&mut read, &mut state.read, number);
            }
            assert!(client.get_bytes(&root).await.unwrap() == data);
            self.grid.state().read.clear();
        }
        [written, asked, read]
    }
}

/// `data` is given a seed, the client's number and the night.
async fn assert_no_crowds(data: impl Fn(usize, usize, usize) -> Vec<u8>) {
    for seed in 0..4 {
        let fleet = Fleet::new((seed % 2 == 1).then(|| sealing(1)));
        for night in 0..3 {
            let [written, _, read] = fleet.night(|client| data(seed, client, night)).await;
            written.assert_spread(&format!("write in night {night} of seed {seed}"));
            read.assert_spread(&format!("read in night {night} of seed {seed}"));
        }
    }
}

fn image_and_own(seed: usize, client: usize, night: usize) -> Vec<u8> {
    [aged(&format!("image {seed}"), 100, night), aged(&format!("{seed} {client}"), 300, night)].concat()
}

#[tokio::test(start_paused = true)]
async fn clients_of_one_image_do_not_crowd_a_home() {
    assert_no_crowds(image_and_own).await;
}

#[tokio::test(start_paused = true)]
async fn later_nights_do_not_ask_the_homes_of_an_image_for_their_own_changes() {
    let fleet = Fleet::new(None);
    fleet.night(|client| image_and_own(0, client, 0)).await;
    for night in 1..4 {
        let [_, asked, _] = fleet.night(|client| image_and_own(0, client, night)).await;
        asked.assert_spread(&format!("ask in night {night}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_night_of_an_images_client_takes_two_batches_and_no_read_however_slow_its_source() {
    let fleet = Fleet::new(None);
    let data = |client, night| [aged("image", 30, night), aged(&format!("own {client}"), 200, night)].concat();
    for night in 0..4 {
        for (client, cache) in fleet.caches.iter().enumerate().take(16) {
            let (data, key) = (data(client, night), format!("host {client}").parse().unwrap());
            let pieces = stream::iter(data.chunks(16 * LEAF_BYTES)).then(async |piece| {
                tokio::time::sleep(Duration::from_secs(client as u64 % 8)).await;
                Ok(piece.to_vec().into())
            });
            let options =
                PutOptions { cache: Some(Arc::new(cache.clone())), is_resumable: true, ..PutOptions::default() };
            fleet.client().put(&key, pieces, options).await.unwrap();
            fleet.grid.state().announced.clear();
            let (batches, reads) = (batches(&fleet.grid), std::mem::take(&mut fleet.grid.state().read).len());
            // The first clients store the image's update too.
            assert!(
                night == 0 || client < 8 || (batches, reads) == (2, 0),
                "{client} in night {night}: {batches}, {reads}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn zeros_do_not_draw_a_crowd() {
    let zeros = vec![0; 300 * LEAF_BYTES];
    let own = |seed, client, part, night| aged(&format!("{seed} {client} {part}"), 60, night);
    assert_no_crowds(|seed, client, night| {
        (0..3).flat_map(|part| [zeros.clone(), own(seed, client, part, night)].concat()).collect()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn clones_do_not_crowd_a_home_with_or_without_changes_of_their_own() {
    assert_no_crowds(|seed, client, night| {
        let mut data = aged(&format!("clone {seed}"), 400, night);
        for change in 0..(night + 1) * (client % 3) * 10 {
            let at = number(&format!("{seed} {client} {change}"), data.len());
            data[at] ^= 1 + client as u8;
        }
        data
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn shared_files_among_a_clients_own_do_not_draw_a_crowd() {
    assert_no_crowds(|seed, client, night| {
        let file = |file| {
            let shared = aged(&format!("{seed} file {file}"), 2 + number(&format!("{seed} {file}"), 6), night);
            [shared, aged(&format!("{seed} {client} {file}"), 60, night)].concat()
        };
        (0..6).flat_map(file).collect()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn objects_and_parts_of_one_key_that_begin_alike_do_not_crowd_a_home() {
    for (seed, own_leaves) in (0..12).zip([2, 6, 30, 150].into_iter().cycle()) {
        let (fleet, key, mut written) = (Fleet::new(None), "bucket/object".parse().unwrap(), Crowds::default());
        let header = noise(&format!("header {seed}"), (2 + seed * 3) * LEAF_BYTES);
        for object in 0..CLIENTS {
            let data = [header.clone(), noise(&format!("{seed} {object}"), own_leaves * LEAF_BYTES)].concat();
            fleet.client().store(&key, stream::iter([Ok(data.into())])).await.unwrap();
            let state = &mut *fleet.grid.state();
            state.announced.clear();
            written.note(&mut state.written, object);
        }
        written.assert_spread(&format!("write with seed {seed}"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_stream_has_no_home_with_a_share_of_its_blocks() {
    let (grid, data) = (Fleet::new(None).grid, noise("long", 4000 * LEAF_BYTES));
    crate::put(&grid.client(), &data).await.unwrap();
    let mut blocks = BTreeMap::<_, usize>::new();
    grid.state().written.iter().for_each(|block| *blocks.entry(block.home()).or_default() += 1);
    assert!(blocks.values().all(|&count| count < 100));
}

/// Copies the pointer blocks of a tree to one `home`, as 1870718e could place them. Returns the new top.
fn crowd(state: &mut State, block: Address, home: Home) -> Address {
    let (mut stored, subtree) = state.blocks[&block].clone();
    if stored.children.is_empty() {
        return block;
    }
    stored.children.iter_mut().for_each(|child| child.address = crowd(state, child.address, home));
    let address = Address::of(Salt::default(), &stored.children, &[]).at(home);
    state.blocks.insert(address, (stored, subtree));
    address
}

#[tokio::test(start_paused = true)]
async fn later_nights_leave_a_home_that_is_crowded_already() {
    let (fleet, crowded) = (Fleet::new(None), Home([7, 7]));
    // Most of each stream never changes, so its pointer blocks stay where they are.
    let data =
        |client, night| [image_and_own(0, client, night), noise(&format!("still {client}"), 500 * LEAF_BYTES)].concat();
    fleet.night(|client| data(client, 0)).await;
    for client in 0..CLIENTS {
        let state = &mut *fleet.grid.state();
        state.roots[client].address = crowd(state, state.roots[client].address, crowded);
    }
    for night in 1..3 {
        let [written, asked, read] = fleet.night(|client| data(client, night)).await;
        assert!(written.0.keys().all(|block| block.home() != crowded));
        // The first has to read its base.
        assert_eq!(read.0.is_empty(), night > 1);
        assert_eq!(asked.0.keys().any(|block| block.home() == crowded), night == 1);
    }
}
