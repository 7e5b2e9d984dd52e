//! Writing deltas: what they save, when a leaf stays whole, and that no state of the cache or the grid spoils a backup.

use std::sync::Arc;

use bytes::Bytes;
use gridvault_api::{Key, Root};
use gridvault_block::{Address, MAX_DEPTH};
use gridvault_client::{Chunking, Client, MemoryCache, Options, PutOptions, Sealing};
use gridvault_seal::Secret;

use crate::{
    grid::{Fault, Grid},
    ledger, noise,
    random::Dice,
    secrets::sealing,
};

const LEAF_BYTES: usize = 4096;

/// A client with a cache and some data.
struct Machine {
    grid: Grid,
    client: Client,
    cache: MemoryCache,
    key: Key,
    data: Vec<u8>,
    is_file: bool,
}

impl Machine {
    fn new(grid: &Grid, key: &str, sealing: Option<Sealing>) -> Self {
        let options = Options { chunking: Chunking::new(LEAF_BYTES, 16), window_bytes: 600_000, ..Options::default() };
        let client = grid.client_number(key.bytes().map(u64::from).sum()).with_options(options).with_sealing(sealing);
        Self {
            grid: grid.clone(),
            client: client.with_own_token(Some(Root::blank(ledger()).token)),
            cache: MemoryCache::default(),
            key: key.parse().unwrap(),
            data: noise("database", 100 * LEAF_BYTES),
            is_file: false,
        }
    }

    /// A plain and a sealed one, each with a pipe and with a file, after their first nights.
    async fn of_each_kind() -> Vec<Self> {
        let mut machines = Vec::new();
        for kind in 0..4 {
            machines.push(Self {
                is_file: kind > 1,
                ..Self::new(&Grid::default(), "db", (kind % 2 == 1).then(|| sealing(1)))
            });
            machines[kind].back_up().await;
        }
        machines
    }

    /// Changes a byte in nearly every leaf.
    fn update(&mut self, night: usize) {
        self.data.iter_mut().skip(night * 97).step_by(3001).for_each(|byte| *byte ^= 1);
    }

    /// Returns what the grid has gained, in percent of the data.
    async fn back_up(&self) -> usize {
        let before = stored_bytes(&self.grid);
        self.put(PutOptions::default()).await.unwrap();
        stored_bytes(&self.grid).saturating_sub(before) * 100 / self.data.len()
    }

    async fn night(&mut self, night: usize) -> usize {
        self.update(night);
        self.back_up().await
    }

    /// Also checks the restore.
    async fn put(&self, options: PutOptions) -> gridvault_client::Result<Root> {
        let options = PutOptions { cache: Some(Arc::new(self.cache.clone())), ..options };
        let file = Bytes::from(self.data.clone());
        let stored = if self.is_file {
            let read =
                move |at, bytes| Ok(file.slice(file.len().min(at as usize)..file.len().min(at as usize + bytes)));
            self.client.put_seekable(&self.key, read, options).await?
        } else {
            self.client.put_bytes(&self.key, file, options).await?
        };
        assert!(self.client.get_bytes(&stored.root).await.unwrap() == self.data);
        Ok(stored.root)
    }

    fn newest(&self) -> Root {
        self.grid.state().roots.last().unwrap().clone()
    }

    fn keep_last(&self, count: usize) {
        let state = &mut *self.grid.state();
        state.roots.drain(..state.roots.len().saturating_sub(count));
        (0..3).for_each(|_| state.collect_garbage());
    }
}

fn stored_bytes(grid: &Grid) -> usize {
    grid.state().blocks.values().map(|(block, _)| block.compressed.bytes.len()).sum()
}

fn bases(grid: &Grid) -> Vec<Address> {
    let state = grid.state();
    let deltas = state.blocks.values().filter(|(_, subtree)| subtree.height.is_leaf());
    deltas.flat_map(|(block, _)| &block.children).map(|base| base.address).collect()
}

#[tokio::test(start_paused = true)]
async fn small_changes_cost_little_also_where_a_chain_must_begin_again() {
    for mut machine in Machine::of_each_kind().await {
        let mut deepest = None;
        for night in 1..=12 {
            let percent = machine.night(night).await;
            assert!(percent < 35, "night {night} stored {percent}%");
            machine.keep_last(1);
            deepest =
                deepest.max(machine.grid.state().blocks.values().map(|(_, subtree)| subtree.height.depth()).max());
        }
        assert_eq!(deepest, Some(MAX_DEPTH / 2));
        assert_eq!(machine.back_up().await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_mostly_gains_new_data_stays_without_deltas() {
    for mut machine in Machine::of_each_kind().await {
        for night in 1..=5 {
            machine.data.extend(noise(&night.to_string(), night * night * 5000));
            machine.data[night * 50_000] ^= 1;
            machine.back_up().await;
            assert!(!machine.newest().facts.has_deltas);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_unchanged_night_sends_no_content_whatever_the_last_one_did() {
    for sealing in [None, Some(sealing(1))] {
        let grid = Grid::default();
        grid.state().is_grouped = true;
        let mut machine = Machine::new(&grid, "db", sealing);
        for night in 0..7 {
            match night {
                // The leaves at the edges could be deltas, and stay whole.
                1 | 4 | 5 => drop(machine.data.splice(150_000..150_000, noise(&night.to_string(), 40 * LEAF_BYTES))),
                _ => machine.data.iter_mut().skip(night * 9000).step_by(30_001).for_each(|byte| *byte ^= 1),
            }
            machine.back_up().await;
            grid.state().written.clear();
            let options = PutOptions::default();
            let is_sealed = machine.put(options.clone()).await.unwrap().facts.seal.is_some();
            assert_eq!(options.progress.new_bytes(), 0, "night {night}");
            // Sealed deltas may be grouped anew.
            assert!(is_sealed || grid.state().written.is_empty(), "night {night}");
        }
        assert!(machine.newest().facts.has_deltas);
    }
}

#[tokio::test(start_paused = true)]
async fn dead_bases_are_bounded() {
    for mut machine in Machine::of_each_kind().await {
        for night in 1..=12 {
            for (number, page) in machine.data.chunks_exact_mut(1000).enumerate() {
                page[..200].copy_from_slice(&noise(&format!("{night} {number}"), 200));
            }
            machine.back_up().await;
            machine.keep_last(1);
            assert!(stored_bytes(&machine.grid) < machine.data.len() * 2, "night {night}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_cache_that_is_lost_or_old_costs_only_the_changed_leaves() {
    for mut machine in Machine::of_each_kind().await {
        let old = machine.cache.with_files(|files| files.clone());
        machine.night(1).await;
        for files in [old, Default::default()] {
            machine.cache.with_files(|it| *it = files);
            machine.data[200_000] += 1;
            assert!(machine.back_up().await < 5);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_any_files_of_the_cache_costs_one_night() {
    for lost in [0..1, 1..2, 2..3, 3..4, 0..4] {
        for mut machine in Machine::of_each_kind().await.into_iter().take(2) {
            for night in 1..=9 {
                if night == 3 {
                    let mut numbers = 0..;
                    machine.cache.with_files(|files| files.retain(|_, _| !lost.contains(&numbers.next().unwrap())));
                    machine.back_up().await;
                }
                let percent = machine.night(night).await;
                assert!(percent < 35, "without the files {lost:?}, night {night} stored {percent}%");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn old_sums_are_written_again_only_once_a_third_of_them_are_dead() {
    let mut machine = Machine::of_each_kind().await.remove(0);
    let heap =
        |cache: &MemoryCache| cache.with_files(|files| files.values().max_by_key(|it| it.len()).unwrap().clone());
    let first = heap(&machine.cache);
    machine.data[200_000] ^= 1;
    machine.back_up().await;
    assert!(heap(&machine.cache).strip_prefix(&first[..]).is_some_and(|added| added.len() < first.len() / 20));
    for night in 1..=6 {
        assert!(machine.night(night).await < 35);
        assert!(heap(&machine.cache).len() < 3 * first.len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_series_that_has_deltas_neither_seals_nor_asks_for_their_whole_forms() {
    for mut machine in Machine::of_each_kind().await {
        machine.night(1).await;
        machine.update(2);
        machine.grid.state().asked.clear();
        let options = PutOptions::default();
        machine.put(options.clone()).await.unwrap();
        assert!(options.progress.sealed_bytes() < options.progress.new_bytes() / 10);
        assert!(machine.grid.state().asked.len() < 10);
    }
}

#[tokio::test(start_paused = true)]
async fn the_lists_over_new_leaves_go_with_their_bundles() {
    let grid = Grid::default();
    grid.state().is_grouped = true;
    let mut machine =
        Machine { data: noise("large", 1000 * LEAF_BYTES), ..Machine::new(&grid, "db", Some(sealing(1))) };
    for night in 0..2 {
        grid.state().written.clear();
        machine.data.iter_mut().step_by(5 * LEAF_BYTES).for_each(|byte| *byte ^= night);
        machine.put(PutOptions { whole: true, ..PutOptions::default() }).await.unwrap();
    }
    let state = grid.state();
    let leaves = state.written.iter().filter(|block| state.blocks[block].1.height.is_leaf());
    let (lists, leaves): (Vec<&Address>, Vec<_>) = leaves.partition(|leaf| state.blocks[leaf].1.bytes == 0);
    let alone = lists.iter().filter(|list| leaves.iter().all(|leaf| leaf.home() != list.home())).count();
    assert!(alone < lists.len() / 5, "{alone} of {}", lists.len());
}

#[tokio::test(start_paused = true)]
async fn the_lists_of_another_token_are_not_believed() {
    let mut machine = Machine::of_each_kind().await.remove(0);
    machine.night(1).await;
    machine.grid.state().roots.iter_mut().for_each(|root| root.token.0 += 1);
    machine.cache = MemoryCache::default();
    assert!(machine.back_up().await > 80);
}

#[tokio::test(start_paused = true)]
async fn after_the_loss_of_a_base_the_next_backup_is_whole() {
    for is_told in [false, true] {
        for mut machine in Machine::of_each_kind().await {
            machine.night(1).await;
            let (broken, lost) = (machine.newest(), bases(&machine.grid)[0]);
            {
                let state = &mut *machine.grid.state();
                state.blocks.remove(&lost);
                (state.suspects_a_loss, state.tells_of_a_loss) = (true, is_told);
            }
            assert!(machine.client.get_bytes(&broken).await.is_err());
            machine.back_up().await;
            machine.grid.state().suspects_a_loss = false;
            assert_eq!(machine.back_up().await, 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_delta_builds_on_a_deleted_version() {
    for mut machine in Machine::of_each_kind().await {
        machine.night(1).await;
        machine.grid.state().roots.clear();
        machine.night(2).await;
        assert!(!machine.newest().facts.has_deltas);
    }
}

#[tokio::test(start_paused = true)]
async fn a_whole_backup_keeps_no_overwritten_byte_alive() {
    for mut machine in Machine::of_each_kind().await {
        machine.night(1).await;
        let overwritten = bases(&machine.grid);
        assert!(machine.newest().facts.has_deltas);
        assert!(!machine.put(PutOptions { whole: true, ..PutOptions::default() }).await.unwrap().facts.has_deltas);
        assert_eq!(machine.back_up().await, 0);
        machine.keep_last(2);
        assert!(!overwritten.iter().any(|base| machine.grid.state().blocks.contains_key(base)));
    }
}

#[tokio::test(start_paused = true)]
async fn clones_share_an_update() {
    for (is_grouped, sealing) in [(false, None), (true, None), (true, Some(sealing(1)))] {
        let grid = Grid::default();
        grid.state().is_grouped = is_grouped;
        let mut clones = ["a", "b", "c", "d", "e", "f"].map(|key| Machine::new(&grid, key, sealing.clone()));
        for night in 0..3 {
            let mut percents = Vec::new();
            for clone in &mut clones {
                percents.push(clone.night(night).await);
            }
            assert!(percents[5] == 0 && !clones[5].newest().facts.has_deltas, "night {night}: {percents:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_secret_without_compression_has_no_deltas() {
    let sealing = Sealing { secret: Arc::new(Secret::new([1; 32], false)), ..sealing(1) };
    let mut machine = Machine::new(&Grid::default(), "db", Some(sealing));
    machine.back_up().await;
    machine.night(1).await;
    assert!(!machine.newest().facts.has_deltas);
}

#[tokio::test(start_paused = true)]
async fn every_version_restores_whatever_befalls_the_data_the_cache_and_the_bases() {
    let (seeds, mut with_deltas) = (std::env::var("SEEDS").map_or(30, |seeds| seeds.parse().unwrap()), 0);
    for seed in 0..seeds {
        let (mut dice, grid) = (Dice(seed), Grid::default());
        grid.state().is_grouped = dice.one_in(2);
        let mut machine = Machine::new(&grid, "db", None);
        let leaf_bytes = dice.pick(&[64, 256, 1024]);
        let chunking = Chunking::new(leaf_bytes, dice.pick(&[2, 4, 16]));
        let options = Options { chunking, window_bytes: dice.pick(&[0, 64 << 10, 1 << 20]), ..Options::default() };
        let client = grid
            .client_with_shuffled_jobs(seed)
            .with_options(options)
            .with_own_token(Some(Root::blank(ledger()).token));
        machine.client = client.with_sealing(dice.one_in(2).then(|| sealing(1)));
        machine.data.truncate(100 * leaf_bytes);
        let (mut versions, mut old_cache) = (Vec::new(), Default::default());
        for night in 0..20 {
            let most = dice.pick(&[10, 10, 100, 10 * leaf_bytes]);
            (0..dice.below(60)).for_each(|_| dice.edit(&mut machine.data, most));
            let mut is_hurried = false;
            match dice.below(16) {
                0 => machine.cache.with_files(|files| std::mem::swap(files, &mut old_cache)),
                1 => machine.cache.with_files(|files| files.values_mut().for_each(|file| dice.edit(file, 100))),
                2..=4 => machine.keep_last(dice.below(4)),
                5 if !bases(&grid).is_empty() => {
                    let (lost, state) = (dice.pick(&bases(&grid)), &mut *grid.state());
                    versions.retain(|(root, _): &(Root, _)| !state.under([root.address]).contains(&lost));
                    state.blocks.remove(&lost);
                    state.suspects_a_loss = true;
                }
                6 => is_hurried = true,
                _ => {}
            }
            // The last backup is deleted and collected in the middle of this one.
            let mut calls = if is_hurried { dice.below(40) } else { usize::MAX };
            grid.fail(move |state, _, _| {
                calls = calls.wrapping_sub(1);
                if calls == 0 && !state.calls.iter().any(|call| call.contains("root")) {
                    state.roots.clear();
                    (0..3).for_each(|_| state.collect_garbage());
                }
                Fault::None
            });
            grid.state().calls.clear();
            machine.is_file = dice.one_in(2);
            let whole = dice.one_in(15);
            match machine.put(PutOptions { whole, ..PutOptions::default() }).await {
                Ok(root) => {
                    assert!(!(whole && root.facts.has_deltas));
                    with_deltas += u64::from(root.facts.has_deltas);
                    versions.push((root, machine.data.clone()));
                }
                Err(error) => assert!(is_hurried && error.is_expired(), "seed {seed}, night {night}: {error}"),
            }
            grid.fail(|_, _, _| Fault::None);
            if std::mem::take(&mut grid.state().suspects_a_loss) {
                machine.keep_last(1);
            }
        }
        for (root, data) in versions.iter().filter(|(root, _)| grid.state().roots.contains(root)) {
            assert!(machine.client.get_bytes(root).await.unwrap() == *data, "seed {seed}");
        }
    }
    assert!(with_deltas > seeds * 10, "only {with_deltas} versions had deltas");
}

#[tokio::test(start_paused = true)]
async fn a_later_backup_heals_the_lists_over_deltas() {
    for mut machine in Machine::of_each_kind().await {
        machine.night(1).await;
        let (grid, root) = (machine.grid.clone(), machine.newest());
        let is_whole = || {
            let state = grid.state();
            state.under([root.address]).iter().all(|block| state.blocks.contains_key(block))
        };
        grid.state().blocks.retain(|_, (_, subtree)| *subtree != gridvault_block::Subtree::LIST);
        grid.state().tells_of_a_loss = true;
        grid.state().suspects_a_loss = true;
        assert!(root.facts.has_deltas && !is_whole());
        machine.client.discover_gateways().await.unwrap();
        machine.back_up().await;
        assert!(is_whole());
    }
}

#[tokio::test(start_paused = true)]
async fn a_delta_that_has_lost_its_base_is_read_from_any_version_with_the_same_content() {
    for mut machine in Machine::of_each_kind().await {
        machine.night(1).await;
        machine.keep_last(1);
        let (broken, content, lost) = (machine.newest(), machine.data.clone(), bases(&machine.grid));
        {
            let state = &mut *machine.grid.state();
            lost.iter().take(5).for_each(|base| drop(state.blocks.remove(base)));
            (state.suspects_a_loss, state.tells_of_a_loss) = (true, true);
        }
        // Most of these leaves have the same sizes and places, and none has the same content.
        machine.data.iter_mut().step_by(500).for_each(|byte| *byte ^= 1);
        machine.back_up().await;
        assert!(machine.client.get_bytes(&broken).await.is_err());

        machine.data = [&noise("a new beginning", 20 * LEAF_BYTES)[..], &content].concat();
        machine.back_up().await;
        machine.night(2).await;
        assert!(machine.client.get_bytes(&broken).await.unwrap() == content);
        assert!(machine.client.verify(&broken, &Default::default()).await.is_err(), "it is not whole by itself");
    }
}

#[tokio::test(start_paused = true)]
async fn a_substitute_is_found_however_many_versions_have_followed_it() {
    for mut machine in Machine::of_each_kind().await {
        machine.night(1).await;
        let (broken, content, lost) = (machine.newest(), machine.data.clone(), bases(&machine.grid));
        {
            let state = &mut *machine.grid.state();
            lost.iter().take(5).for_each(|base| drop(state.blocks.remove(base)));
            (state.suspects_a_loss, state.tells_of_a_loss) = (true, true);
        }
        machine.back_up().await;
        for night in 0..20 {
            machine.data = noise(&format!("night {night}"), 4 * LEAF_BYTES).to_vec();
            machine.back_up().await;
        }
        assert!(machine.client.get_bytes(&broken).await.unwrap() == content);
    }
}
