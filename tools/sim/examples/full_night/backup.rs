//! One backup, as `gridvault put` makes it from a pipe whose bytes fall due at a fixed rate, and then `gridvault rm`.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use gridvault_api::{Deletion, Version};
use gridvault_block::Home;
use gridvault_client::{Naming, PutOptions};
use gridvault_sim::Check;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{grid::Grid, sources::Source};

const PIECE_BYTES: u64 = 2 << 20;
/// No client reads more than 1 GB/s.
const PIECE_TAKES: Duration = Duration::from_millis(2);

/// What the clients have seen in some stretch of time.
#[derive(Default)]
pub struct Seen {
    /// The bytes that they have taken from their pipes.
    pub taken: u64,
    /// The longest that one took no byte that was due, or had no answer after the last.
    pub stall: Duration,
    pub failed: u64,
    /// The acknowledged backups, by the class of their client.
    pub backups: Vec<(&'static str, Phases)>,
}

#[derive(Clone, Copy)]
pub struct Phases {
    /// How long after it was due it began.
    pub late: Duration,
    /// From then to its last byte.
    pub reading: Duration,
    /// From then to its answer.
    pub commit: Duration,
}

/// In seconds.
pub fn percentile(times: impl Iterator<Item = Duration>, percent: usize) -> f64 {
    let mut times = Vec::from_iter(times);
    times.sort();
    times.get((times.len() * percent / 100).min(times.len().saturating_sub(1))).map_or(f64::NAN, Duration::as_secs_f64)
}

impl Seen {
    pub fn merge(&mut self, other: Self) {
        self.taken += other.taken;
        self.backups.extend(other.backups);
        self.stall = self.stall.max(other.stall);
        self.failed += other.failed;
    }

    pub fn commit(&self, percent: usize) -> f64 {
        percentile(self.backups.iter().map(|it| it.1.commit), percent)
    }
}

#[derive(Default)]
pub struct Tally {
    seen: Seen,
    /// Since when each running backup has been kept waiting, by its client's number.
    waiting: BTreeMap<usize, Instant>,
    /// How many backups have their tops at each home.
    pub tops: BTreeMap<Home, u32>,
}

impl Tally {
    /// All since the last time. Stalls that are not over count too.
    pub fn take(&mut self) -> Seen {
        let stall = self.waiting.values().map(Instant::elapsed).fold(self.seen.stall, Duration::max);
        Seen { stall, ..std::mem::take(&mut self.seen) }
    }
}

/// A stream's bytes fall due evenly over the `period`.
#[derive(Clone, Copy)]
pub struct Pace {
    pub start: Instant,
    pub period: Duration,
}

impl Pace {
    pub fn at_once() -> Self {
        Self { start: Instant::now(), period: Duration::ZERO }
    }
}

fn content(grid: &Grid, source: &Source, night: u32) -> Vec<u8> {
    source.recipe(&grid.args.shape, night).stream().scaled(grid.scale.data())
}

/// Sets `fed` whenever it has given a piece. Without a `pace`, it takes no time.
fn pipe(
    grid: Arc<Grid>,
    number: usize,
    content: Bytes,
    pace: Option<Pace>,
    fed: Arc<Mutex<Instant>>,
) -> impl Stream<Item = io::Result<Bytes>> {
    let (piece, length) = ((PIECE_BYTES / grid.scale.data()) as usize, content.len());
    let Pace { start, period } = pace.unwrap_or_else(Pace::at_once);
    let due = move |at: usize| (start + period.mul_f64((at as f64 / length as f64).min(1.0))).max(Instant::now());
    grid.tally.lock().waiting.insert(number, due(piece));
    stream::iter((0..length).step_by(piece)).then(move |at| {
        let (bytes, grid, fed) = (content.slice(at..length.min(at + piece)), grid.clone(), fed.clone());
        async move {
            let stall = grid.tally.lock().waiting.remove(&number).map_or(Duration::ZERO, |since| since.elapsed());
            if pace.is_some() {
                sleep_until(due(at + piece).max(Instant::now() + PIECE_TAKES)).await;
            }
            let tally = &mut *grid.tally.lock();
            tally.seen.merge(Seen { taken: bytes.len() as u64 * grid.scale.data(), stall, ..Seen::default() });
            tally.waiting.insert(number, due(at + 2 * piece));
            *fed.lock() = Instant::now();
            Ok(bytes)
        }
    })
}

/// Backs up the client's next night. It keeps two versions.
pub async fn back_up(grid: &Arc<Grid>, source: &Source, pace: Option<Pace>) {
    let (night, started) = (*source.night.lock(), Instant::now());
    *source.night.lock() += 1;
    let (fed, began) = (Arc::new(Mutex::new(started)), Arc::new(OnceLock::new()));
    let pieces = pipe(grid.clone(), source.number, content(grid, source, night).into(), pace, fed.clone());
    let (client, key) = (grid.client_of(source), source.key());
    let (asker, its_key, answer) = (client.clone(), key.clone(), began.clone());
    let dating = tokio::spawn(async move { asker.time_of_start(&its_key, started).await.map(|time| answer.set(time)) });
    let options = PutOptions {
        started: Some(started),
        began,
        cache: Some(Arc::new(source.cache.clone())),
        is_resumable: true,
        is_unproved: true,
        refuse_empty: true,
        ..PutOptions::default()
    };
    let put = async {
        if client.secret().is_none() {
            client.refuse_forgotten_secret(&key, None).await?;
        }
        client.put(&key, pieces, options).await
    };
    let outcome = client.reporting(&Naming::from(key.clone()), Box::pin(put)).await;
    dating.abort();

    let (tally, took) = (&mut *grid.tally.lock(), fed.lock().elapsed());
    tally.waiting.remove(&source.number);
    let stored = match outcome {
        Ok(stored) => stored,
        Err(error) => {
            tally.seen.failed += 1;
            return println!("client {} failed: {error}", source.number);
        }
    };
    let late = pace.map_or(Duration::ZERO, |it| started - it.start);
    let phases = Phases { late, reading: started.elapsed() - took, commit: took };
    tally.seen.merge(Seen { backups: vec![(source.class(), phases)], stall: took, ..Seen::default() });
    *tally.tops.entry(stored.root.address.home()).or_default() += 1;
    grid.counts.add(("backups", ""), 1);
    grid.counts.add(("backups:", "MB"), stored.bytes * grid.scale.data() / 1_000_000);
    grid.counts.add(("backups:", "new kB"), stored.new_bytes * grid.scale.data() / 1000);
    grid.counts.add(("backups:", "sent B, to scale"), stored.sent_bytes);
    if let Some(old @ 1..) = stored.root.version.0.checked_sub(2) {
        let client = grid.client_of(source);
        tokio::spawn(async move {
            client.look_up(&key, Some(Version(old))).await?;
            client.delete(&key, Deletion::Only(Version(old))).await
        });
    }
    *source.stored.lock() = Some((stored.root, night));
}

/// Restores the last backups of about `count` clients of all sizes, and compares them. Returns how many it took.
pub async fn compare_some(grid: &Grid, count: usize) -> Check<usize> {
    let stored = Vec::from_iter(grid.sources.iter().filter_map(|it| Some((it, it.stored.lock().clone()?))));
    let compare =
        async |(source, (root, night)): &(&Source, (_, u32))| match grid.client_of(source).get_bytes(root).await {
            Ok(bytes) if bytes == content(grid, source, *night) => Ok(()),
            Ok(_) => Err(format!("the backup of client {} is restored with other bytes", source.number)),
            Err(error) => Err(format!("the backup of client {} is not restored: {error}", source.number)),
        };
    let chosen = stored.iter().step_by((stored.len() / count.max(1)).max(1)).take(count);
    Ok(futures::future::try_join_all(chosen.map(compare)).await?.len())
}
