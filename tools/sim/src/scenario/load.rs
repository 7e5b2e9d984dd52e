//! Offers a grid a load of backups or restores that all start at once, and measures what its users see meanwhile.
//!
//! Data is scaled down by [`SCALE`], and every size and rate with it, so that times stay as they are on real machines.

use std::{fmt, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use gridvault_api::{Grant, Health, Role, Root, Serial};
use gridvault_client::{Chunking, Options};
use gridvault_protocol::{limits::Limits, map::Settings};
use parking_lot::Mutex;
use tokio::{
    task::{JoinHandle, JoinSet},
    time::{Instant, sleep, sleep_until},
};

use super::SimGrid;
use crate::{
    grid::{Grid, Shape},
    user::{User, key},
    world::Hardware,
};

/// One simulated byte stands for this many real bytes.
const SCALE: u64 = 64;
/// A backup fails if it makes no progress for this long.
const TIMEOUT: Duration = Duration::from_secs(60);
/// The real size of the pieces in which a client reads its source, and of a small backup.
const PIECE_BYTES: usize = (1 << 20) / SCALE as usize;
const SMALL_BYTES: usize = PIECE_BYTES / 4;
const LEAF_BYTES: usize = (64 << 10) / SCALE as usize;
/// The keys that are looked up.
const KEYS: usize = 16;

impl Hardware {
    /// A small part of a core and a fast disk, so that the CPU is what runs out.
    pub const SHORT_OF_CPU: Self = Self {
        cores: 1,
        message_time: Duration::from_micros(200),
        copy_bytes_per_second: (60 << 20) / SCALE,
        coding_bytes_per_second: (15 << 20) / SCALE,
        link_bytes_per_second: (125 << 20) / SCALE,
        disk_iops: 5_000,
        disk_bytes_per_second: (500 << 20) / SCALE,
        has_exact_disk_times: false,
    };

    /// A hard disk, which is what runs out.
    pub const HARD_DISK: Self = Self {
        cores: 2,
        message_time: Duration::from_micros(20),
        copy_bytes_per_second: (1000 << 20) / SCALE,
        coding_bytes_per_second: (250 << 20) / SCALE,
        link_bytes_per_second: (125 << 20) / SCALE,
        disk_iops: 100,
        disk_bytes_per_second: (25 << 20) / SCALE,
        has_exact_disk_times: false,
    };

    /// The drive of `scripts/bench/night`, which a node always knows for a hard disk.
    pub const EXACT_HARD_DISK: Self = Self {
        disk_iops: 125,
        disk_bytes_per_second: 150_000_000 / SCALE,
        has_exact_disk_times: true,
        ..Self::HARD_DISK
    };
}

impl Shape {
    /// Sixteen nodes of this hardware, with the default settings and limits to scale.
    pub fn to_scale(hardware: Hardware) -> Self {
        let (settings, limits) = (Settings::default(), Limits::default());
        Self {
            hardware: Some(hardware),
            settings: Settings {
                container_bytes: settings.container_bytes / SCALE,
                budget_bytes_per_second: settings.budget_bytes_per_second / SCALE,
                ..settings
            },
            limits: Limits {
                piece_bytes: limits.piece_bytes / SCALE as usize,
                batch_bytes: limits.batch_bytes / SCALE as usize,
                segment_bytes: limits.segment_bytes / SCALE,
                write_back_bytes: limits.write_back_bytes / SCALE,
                write_window_bytes: limits.write_window_bytes / SCALE as usize,
                ..limits
            },
            ..Self::default()
        }
    }
}

/// Clients that share a token, and each back up new data once.
#[derive(Clone, Copy, Debug)]
pub struct Writers {
    pub count: usize,
    pub bytes_each: usize,
    /// How long each takes to read its source, if the grid keeps up.
    pub reading_time: Duration,
}

/// What came of a load.
#[derive(Clone, Debug, Default)]
pub struct Measured {
    /// For each token, when its last backup ended.
    pub took: Vec<Duration>,
    pub bytes: u64,
    /// The errors of backups and lookups.
    pub failures: Vec<String>,
    pub terms_ended: u64,
    /// How often a byte was sent by its client, and how often it was erasure coded by a leader.
    pub times_sent: f64,
    pub times_coded: f64,
    /// The times of lookups, and of small backups with a token of their own. Both are sorted.
    pub lookups: Vec<Duration>,
    pub small_backups: Vec<Duration>,
    /// How often `status` said `unavailable`, or gave no answer.
    pub unavailable: usize,
}

impl Measured {
    pub fn time(&self) -> Duration {
        self.took.iter().copied().max().unwrap_or_default()
    }

    pub fn bytes_per_second(&self) -> f64 {
        self.bytes as f64 / self.time().as_secs_f64()
    }

    /// The time that the slowest 1% of lookups exceed.
    pub fn slow_lookup(&self) -> Duration {
        self.lookups.get(self.lookups.len() * 99 / 100).copied().unwrap_or_default()
    }

    pub fn slowest_small_backup(&self) -> Duration {
        self.small_backups.last().copied().unwrap_or_default()
    }
}

impl fmt::Display for Measured {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { took, terms_ended, times_sent, times_coded, unavailable, failures, .. } = self;
        write!(
            f,
            "{:.0} MB/s to scale, in {took:.1?}; {terms_ended} terms ended; bytes sent {times_sent:.2} times and coded \
             {times_coded:.2} times; slowest 1% of lookups {:.2?}; slowest small backup {:.2?}; {unavailable} times \
             unavailable; {} failures{}",
            self.bytes_per_second() * SCALE as f64 / 1e6,
            self.slow_lookup(),
            self.slowest_small_backup(),
            failures.len(),
            failures.first().map_or(String::new(), |first| format!(", such as: {first}")),
        )
    }
}

impl SimGrid {
    /// Sends one request to a node's peer port many times at once, and counts those that succeed in time.
    pub fn ask_at_once<R: gridvault_wire::Request>(
        &self,
        node: &str,
        request: &R,
        times: usize,
        limit: Duration,
    ) -> usize {
        self.with(async |user| {
            let network = user.process.platform().network.clone();
            let asked = (0..times).map(|_| gridvault_wire::ask(&*network, node, request, limit));
            Ok(futures::future::join_all(asked).await.iter().flatten().count())
        })
    }

    /// Sends requests to a node's peer port at a steady rate, however long the answers take. Yields how many succeeded.
    pub fn begin_asking<R: gridvault_wire::Request + 'static>(
        &self,
        node: &str,
        requests: Vec<R>,
        every: Duration,
    ) -> JoinHandle<usize> {
        let node = node.to_owned();
        self.begin("asker", |user| async move {
            let (network, node) = (&*user.process.platform().network, &node);
            let ask = |(number, request): (u32, R)| async move {
                sleep(every * number).await;
                usize::from(gridvault_wire::ask(network, node, &request, TIMEOUT).await.is_ok())
            };
            join_all((0..).zip(requests).map(ask)).await.into_iter().sum()
        })
    }

    /// Starts all the writers at once. Until they have finished, others look keys up, make small backups and ask for
    /// the status, each at a steady rate however long the answers take.
    pub fn begin_load(&self, tokens: &[Writers]) -> JoinHandle<Measured> {
        (0..KEYS).for_each(|number| drop(self.back_up(&format!("known{number}"), &self.data(100))));
        let tokens = tokens.to_vec();
        self.begin("load", |User { grid, .. }| async move {
            Arc::new(Load { grid, measured: Mutex::default() }).run(tokens).await
        })
    }
}

/// Clients that all begin to restore the same backup at once.
#[derive(Clone, Copy, Debug)]
pub struct Readers {
    pub count: usize,
    /// They share this many tokens.
    pub tokens: usize,
    /// How long each may go without progress.
    pub timeout: Duration,
}

impl SimGrid {
    /// Backs up new data in about this many leaves, as a client to scale does.
    pub fn back_up_to_scale(&self, name: &str, leaves: usize) -> Root {
        let content = self.data(leaves * LEAF_BYTES);
        let back_up = async |User { grid, .. }: &User| user_to_scale(grid, name, 0).back_up(&key(name), &content).await;
        self.with(async |user| back_up(user).await.map_err(|error| error.to_string()))
    }

    /// Yields the errors of the restores that have failed, and the time that all took.
    pub fn begin_restores(&self, root: &Root, readers: Readers) -> JoinHandle<(Vec<String>, Duration)> {
        let root = root.clone();
        self.begin("crowd", |User { grid, .. }| async move {
            let (began, mut restores) = (Instant::now(), JoinSet::new());
            for number in 0..readers.count {
                let mut user = user_to_scale(&grid, &format!("reader{number}"), (number % readers.tokens) as u32);
                user.client = user.client.with_options(Options { timeout: readers.timeout, ..user.client.options() });
                let root = root.clone();
                #[expect(clippy::disallowed_methods, reason = "a scenario's own tasks belong to no process")]
                restores.spawn(async move { user.restore(&root).await });
            }
            let failures = restores.join_all().await.into_iter().filter_map(Result::err);
            (failures.map(|error| error.to_string()).collect(), began.elapsed())
        })
    }
}

struct Load {
    grid: Arc<Grid>,
    measured: Mutex<Measured>,
}

#[expect(clippy::disallowed_methods, reason = "a scenario's own tasks belong to no process")]
impl Load {
    async fn run(self: Arc<Self>, tokens: Vec<Writers>) -> Measured {
        let counters = || {
            let terms = self.grid.map().map_or(0, |map| map.supernodes.values().map(|it| it.term.0).sum());
            [terms, self.grid.transcript.leaf_bytes_sent(), self.grid.world.bytes_coded()]
        };
        let (before, mut probes) = (counters(), JoinSet::new());
        let writers = tokens.iter().zip(1..).map(|(writers, token)| self.write(token, *writers));
        let took = tokio::select! {
            biased;
            took = join_all(writers) => took,
            () = self.probe(&mut probes) => unreachable!("probing does not end"),
        };
        probes.join_all().await;

        let (after, mut measured) = (counters(), self.measured.lock().clone());
        let [terms_ended, sent, coded] = [0, 1, 2].map(|counter| after[counter] - before[counter]);
        let large_bytes: usize = tokens.iter().map(|writers| writers.count * writers.bytes_each).sum();
        let offered = (large_bytes + measured.small_backups.len() * SMALL_BYTES) as f64;
        measured.lookups.sort();
        measured.small_backups.sort();
        Measured {
            took,
            terms_ended,
            times_sent: sent as f64 / offered,
            times_coded: coded as f64 / offered,
            ..measured
        }
    }

    async fn write(self: &Arc<Self>, token: u32, writers: Writers) -> Duration {
        let (began, mut backups) = (Instant::now(), JoinSet::new());
        for number in 0..writers.count {
            let (load, name) = (self.clone(), format!("writer{token}-{number}"));
            backups.spawn(async move { load.back_up(&name, token, writers.bytes_each, writers.reading_time).await });
        }
        backups.join_all().await;
        began.elapsed()
    }

    async fn back_up(&self, name: &str, token: u32, bytes: usize, reading_time: Duration) {
        let (began, content) = (Instant::now(), Bytes::from(self.grid.world.dice.bytes(bytes)));
        let whole = content.clone();
        let source = stream::iter((0..bytes).step_by(PIECE_BYTES)).then(move |start| {
            let piece = whole.slice(start..bytes.min(start + PIECE_BYTES));
            async move {
                sleep_until(began + reading_time.mul_f64(start as f64 / bytes as f64)).await;
                Ok(piece)
            }
        });
        match user_to_scale(&self.grid, name, token).back_up_from(&key(name), &content, source, false).await {
            Ok(_) => self.measured.lock().bytes += bytes as u64,
            Err(error) => self.measured.lock().failures.push(format!("{name}: {error}")),
        }
    }

    async fn probe(self: &Arc<Self>, probes: &mut JoinSet<()>) {
        for tick in 0_usize.. {
            probes.spawn(self.clone().look_up(format!("known{}", tick % KEYS)));
            if tick % 5 == 0 {
                probes.spawn(self.clone().back_up_a_little(format!("small{tick}")));
            }
            if tick % 20 == 0 {
                probes.spawn(self.clone().ask_for_status());
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    async fn look_up(self: Arc<Self>, name: String) {
        let began = Instant::now();
        let found = user_to_scale(&self.grid, "reader", 0).client.look_up(&key(&name), None).await;
        let mut measured = self.measured.lock();
        measured.lookups.push(began.elapsed());
        measured.failures.extend(found.err().map(|error| format!("looking up {name}: {error}")));
    }

    async fn back_up_a_little(self: Arc<Self>, name: String) {
        let began = Instant::now();
        self.back_up(&name, 0, SMALL_BYTES, Duration::ZERO).await;
        self.measured.lock().small_backups.push(began.elapsed());
    }

    async fn ask_for_status(self: Arc<Self>) {
        let status = User::new(&self.grid, "operator", TIMEOUT).client.status().await;
        self.measured.lock().unavailable += usize::from(!status.is_ok_and(|it| it.health != Health::Unavailable));
    }
}

fn user_to_scale(grid: &Arc<Grid>, name: &str, token: u32) -> User {
    let (serial, token_name) = (Serial(1000 + token), format!("token{token}"));
    let grant = Grant { serial, name: token_name, role: Role::Write, ..Grant::founder() };
    let mut user = User::new(grid, name, TIMEOUT).with_token(grid.token(&grant));
    let chunking = Chunking::new(LEAF_BYTES, 64);
    let window_bytes = Options::default().window_bytes / SCALE as usize;
    let write_bytes = Options::default().write_bytes / SCALE as usize;
    user.client = user.client.with_options(Options { chunking, window_bytes, write_bytes, ..user.client.options() });
    user
}
