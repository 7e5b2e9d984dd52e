//! Random nights against the fake grid: odd windows and chunkings, repetitive data, edits, slow sources, failed and
//! delayed calls, lost blocks, and a garbage collector that kills whatever it may.
//!
//! `SEEDS=5000 cargo test -p gridvault-client --test backups random` runs more, and `FIRST_SEED` says where to begin.

use std::{io, time::Duration};

use bytes::Bytes;
use futures::{
    Stream, StreamExt, TryStreamExt,
    future::{try_join, try_join_all},
    stream,
};
use gridvault_api::{self as api, Key, Retention, Root};
use gridvault_block::Home;
use gridvault_client::{Chunking, Client, Error, Options, Part, Piece, PutOptions, Result};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    grid::{Fault, Grid},
    ledger, noise,
    secrets::sealing,
};

/// In so long, a client renews its receipts in spite of any run of faults that is likely here.
const LONG_EPOCH: Duration = Duration::from_secs(200);

pub struct Dice(pub u64);

impl Dice {
    pub fn below(&mut self, limit: usize) -> usize {
        self.0 = xxhash_rust::xxh3::xxh3_64(&self.0.to_le_bytes());
        self.0 as usize % limit.max(1)
    }

    pub fn one_in(&mut self, count: usize) -> bool {
        self.below(count) == 0
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    fn fork(&mut self) -> Self {
        Self(!self.below(usize::MAX) as u64)
    }

    /// Up to `most` bytes of noise, of one byte, of a short period, or of a few pieces in any order.
    pub fn data(&mut self, most: usize) -> Vec<u8> {
        let (length, seed) = (self.below(most + 1), self.below(usize::MAX).to_string());
        match self.below(6) {
            0 => vec![self.below(2) as u8; length],
            1 => noise(&seed, 1 + self.below(most / 20)).into_iter().cycle().take(length).collect(),
            2 => (0..40).flat_map(|_| noise(&self.below(6).to_string(), length / 40)).collect(),
            _ => noise(&seed, length),
        }
    }

    pub fn edit(&mut self, data: &mut Vec<u8>, most: usize) {
        let start = self.below(data.len());
        let range = start..start + self.below(most.min(data.len() - start));
        let inserted = match self.below(5) {
            0 => return drop(data.drain(range)),
            1 => return data[range].iter_mut().step_by(1 + self.below(most / 10)).for_each(|byte| *byte ^= 1),
            2 => data.drain(range).collect(),
            3 => data[range].to_vec(),
            _ => self.data(most),
        };
        let at = self.below(data.len() + 1);
        data.splice(at..at, inserted);
    }

    fn fault(&mut self) -> Fault {
        let delay = Duration::from_millis(self.pick(&[5, 100, 400, 3000]));
        match self.below(12) {
            0 => Fault::Refuse(api::Error::Unavailable("down".into())),
            1 => Fault::Refuse(api::Error::Overloaded),
            2 => Fault::Refuse(api::Error::Full),
            3 => Fault::LoseReply,
            4 if self.one_in(4) => Fault::Hang,
            4..8 => Fault::DelayRequest(delay),
            _ => Fault::DelayReply(delay),
        }
    }
}

/// What goes wrong during a night.
#[derive(Clone, Copy, Debug)]
struct Troubles {
    /// One call in so many fails or is delayed.
    calls_per_fault: usize,
    /// Some leaves are lost before the night begins.
    has_loss: bool,
    /// Epochs pass faster than receipts can be renewed, so the backup may fail.
    has_short_epochs: bool,
    deletes_base: bool,
}

impl Troubles {
    fn draw(dice: &mut Dice) -> Self {
        let has_loss = dice.one_in(4);
        Self {
            calls_per_fault: dice.pick(&[4, 30, usize::MAX]),
            has_loss,
            has_short_epochs: !has_loss && dice.one_in(5),
            deletes_base: !has_loss && dice.one_in(3),
        }
    }

    fn begin(self, grid: &Grid, mut dice: Dice) {
        let newest = grid.state().roots.last().map(|root| root.version);
        grid.state().suspects_a_loss = self.has_loss;
        grid.state().blocks.retain(|_, (block, _)| !(self.has_loss && block.children.is_empty() && dice.one_in(10)));
        let mut epoch_began = Instant::now();
        grid.fail(move |state, _, _| {
            if self.deletes_base && dice.one_in(20) {
                state.roots.retain(|root| Some(root.version) > newest);
            }
            if epoch_began.elapsed() > LONG_EPOCH || self.has_short_epochs && dice.one_in(40) {
                epoch_began = Instant::now();
                state.collect_garbage();
            }
            if dice.one_in(self.calls_per_fault) { dice.fault() } else { Fault::None }
        });
    }

    /// Deletes the parts and whatever is still broken. The suspicion of a loss ends once those are collected.
    fn end(self, grid: &Grid, dice: &mut Dice) {
        grid.fail(|_, _, _| Fault::None);
        let mut state = grid.state();
        let is_whole = |root: &Root| state.under([root.address]).iter().all(|it| state.blocks.contains_key(it));
        state.roots = state.roots.iter().filter(|root| root.key == ledger() && is_whole(root)).cloned().collect();
        (0..if self.has_loss { 2 } else { dice.below(3) }).for_each(|_| state.collect_garbage());
        state.suspects_a_loss = false;
        state.announced.clear();
    }

    fn excuses(self, grid: &Grid, error: &Error) -> bool {
        match error {
            Error::Refused(api::Error::Expired) | Error::InDoubt(api::Error::Expired) => self.has_short_epochs,
            // The attempts of a transfer get 60 s, 120 s and 240 s, so three that hang use up the timeout.
            Error::TimedOut(_) => {
                let within = Duration::from_secs(60 + 120 + 240);
                grid.state().hung_transfers.iter().filter(|hung| hung.elapsed() <= within).count() >= 3
            }
            _ => false,
        }
    }
}

/// The data in pieces, which may be slow to come.
fn source(mut dice: Dice, data: &[u8]) -> impl Stream<Item = io::Result<Bytes>> + Send + use<> {
    let pause = Duration::from_millis(dice.pick(&[0, 0, 100, 30_000]));
    let pieces = Vec::from_iter(data.chunks(1 + data.len() / (1 + dice.below(50))).map(Bytes::copy_from_slice));
    stream::iter(pieces).then(move |piece| async move {
        sleep(pause).await;
        Ok(piece)
    })
}

async fn put(client: &Client, dice: Dice, data: &[u8]) -> Result<Root> {
    Ok(client.put(&ledger(), source(dice, data), PutOptions::default()).await?.root)
}

async fn put_file(client: &Client, data: &[u8]) -> Result<Root> {
    let file = Bytes::copy_from_slice(data);
    let read = move |offset: u64, bytes: usize| {
        Ok(file.slice(file.len().min(offset as usize)..file.len().min(offset as usize + bytes)))
    };
    Ok(client.put_seekable(&ledger(), read, PutOptions::default()).await?.root)
}

/// Stores parts at the same time and then splices them, as an S3 upload does.
async fn put_in_parts(client: &Client, mut dice: Dice, data: &[u8]) -> Result<Root> {
    let retain = async |key: Key, receipt| {
        let retain = Retention::of(receipt);
        Ok(client.change(&key, retain).await?.unwrap())
    };
    let part_bytes = 1 + data.len() / (1 + dice.below(5));
    let parts = data.chunks(part_bytes).enumerate().map(|(number, part)| {
        let (source, start) = (source(dice.fork(), part), (number * part_bytes) as u64);
        async move {
            let receipt = client.store_part(&ledger(), start..start + part.len() as u64, source).await?;
            Result::<_>::Ok((retain("part".parse().unwrap(), receipt).await?, 0..u64::MAX))
        }
    });
    let parts = try_join_all(parts).await?;
    retain(ledger(), client.splice(&ledger(), parts).await?).await
}

/// Takes the unchanged beginning of the data over from `parts`, unread, as the backup of a directory does.
async fn put_after(client: &Client, dice: Dice, parts: &[Part], data: &[u8]) -> Result<Root> {
    let rest = source(dice, &data[parts.last().map_or(0, |last| last.range().end as usize)..]).map_ok(Piece::Data);
    let pieces = stream::iter(parts.to_vec()).map(|part| Ok(Piece::Stored(part.child))).chain(rest);
    Ok(client.put_pieces(&ledger(), pieces, PutOptions::default()).await?.root)
}

async fn unchanged_beginning(client: &Client, data: &[u8]) -> Vec<Part> {
    let Some(root) = client.newest_own(&ledger()).await.unwrap() else { return Vec::new() };
    let old = client.get_bytes(&root).await.unwrap();
    let end = old.iter().zip(data).take_while(|(old, new)| old == new).count() as u64;
    let mut parts = client.subtrees_for_ranges(&root, std::slice::from_ref(&(0..end))).await.unwrap();
    parts.retain(|part| part.range().end <= end);
    parts
}

/// With `has_files`, some of the nights that would read a stream read a file instead.
async fn run(seed: u64, has_files: bool, is_sealed: bool) {
    let (mut dice, grid) = (Dice(seed), Grid::default());
    let (reader, leaf_bytes) = (grid.client().with_sealing(is_sealed.then(|| sealing(1))), dice.pick(&[16, 64, 256]));
    let chunking = Chunking::new(leaf_bytes, dice.pick(&[2, 3, 8, 64]));
    let most = leaf_bytes * dice.pick(&[20, 200, 600]);
    let mut data = Vec::from_iter((0..4).flat_map(|_| dice.data(most)));
    for night in 0..5 {
        let window_bytes = dice.pick(&[0, 1000, 10_000, 64 << 10, 1 << 20]);
        let client = reader.with_options(Options { chunking, window_bytes, ..Options::default() });
        (0..dice.below(5)).for_each(|_| dice.edit(&mut data, most));
        let unchanged = unchanged_beginning(&reader, &data).await;
        let (way, troubles) = (dice.below(5), Troubles::draw(&mut dice));
        let story = format!(
            "seed {seed}, files {has_files}, sealed {is_sealed}, night {night}, way {way}, \
             window {window_bytes}, {chunking:?}, {troubles:?}"
        );
        grid.state().is_grouped = !dice.one_in(4);
        grid.state().stalled_below = Home([dice.pick(&[0, 0, 40, 255]), 0]);
        troubles.begin(&grid, dice.fork());
        let (first, second) = (dice.fork(), dice.fork());
        let backing_up = async {
            match way {
                0 if !is_sealed => put_in_parts(&client, first, &data).await,
                1 => try_join(put(&client, first, &data), put(&client, second, &data)).await.map(|(root, _)| root),
                2 => match put_after(&client, first, &unchanged, &data).await {
                    Err(error) if error.is_expired() && (troubles.has_loss || troubles.deletes_base) => {
                        put(&client, second, &data).await
                    }
                    outcome => outcome,
                },
                3 if has_files => put_file(&client, &data).await,
                _ => put(&client, first, &data).await,
            }
        };
        let outcome = timeout(1000 * LONG_EPOCH, backing_up).await.unwrap_or_else(|_| panic!("{story}: it hangs"));
        troubles.end(&grid, &mut dice);
        match outcome {
            Ok(root) => {
                let read = reader.get_bytes(&root).await.unwrap_or_else(|error| panic!("{story}: {error}"));
                assert!(read == data, "{story}: the bytes are wrong");
            }
            Err(error) => assert!(troubles.excuses(&grid, &error), "{story}: {error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn random_nights_are_stored_whole_and_fail_only_for_a_good_reason() {
    let number = |name, default| std::env::var(name).map_or(default, |number| number.parse().unwrap());
    let first = number("FIRST_SEED", 0);
    for seed in first..first + number("SEEDS", 30) {
        run(seed, false, false).await;
        run(seed, true, false).await;
        run(seed, true, true).await;
    }
}
