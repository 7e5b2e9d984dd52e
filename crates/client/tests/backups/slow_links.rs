//! Tests of the client, with its default sizes and timeouts, on links that are slow or that keep breaking.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use gridvault_api as api;
use gridvault_client::{Client, Error, Options};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    grid::{Fault, Grid},
    noise, put,
};

const KBIT_256: u64 = 32_000;
const PACKET_BYTES: usize = 1400;
const MIB: usize = 1 << 20;
const FOR_EVER: Duration = Duration::from_secs(100_000);

/// A link on which transfers take turns, a packet at a time.
pub struct Link {
    bytes_per_second: AtomicU64,
    /// All transfers that are under way fail this often.
    breaks_every: Duration,
    began: Instant,
    wire: tokio::sync::Mutex<()>,
    carried: AtomicU64,
    broken_calls: AtomicU64,
}

impl Link {
    pub fn attach(grid: &Grid, bytes_per_second: u64, breaks_every: Duration) -> Arc<Self> {
        let (wire, carried, broken_calls) = Default::default();
        let link = Self {
            bytes_per_second: bytes_per_second.into(),
            breaks_every,
            began: Instant::now(),
            wire,
            carried,
            broken_calls,
        };
        grid.state().link.insert(Arc::new(link)).clone()
    }

    pub fn counts(&self) -> api::LinkCounts {
        api::LinkCounts { congested_bytes: self.carried(), broken_calls: self.broken_calls.load(Relaxed) }
    }

    fn carried(&self) -> u64 {
        self.carried.load(Relaxed)
    }

    pub async fn carry(&self, bytes: usize) -> api::Result<()> {
        let breaks = || self.began.elapsed().as_millis() / self.breaks_every.as_millis();
        let before = breaks();
        for sent in (0..bytes).step_by(PACKET_BYTES) {
            let _turn = self.wire.lock().await;
            if breaks() != before {
                self.broken_calls.fetch_add(1, Relaxed);
                return Err(api::Error::Unavailable("the connection was lost".into()));
            }
            let packet = PACKET_BYTES.min(bytes - sent) as u64;
            sleep(Duration::from_micros(packet * 1_000_000 / self.bytes_per_second.load(Relaxed))).await;
            self.carried.fetch_add(packet, Relaxed);
        }
        Ok(())
    }

    /// Runs `work`, which has `bytes` to move, and returns how many times that the link has carried.
    async fn overhead(&self, bytes: usize, work: impl Future) -> f64 {
        let before = self.carried();
        timeout(FOR_EVER, work).await.expect("it never ends");
        (self.carried() - before) as f64 / bytes as f64
    }
}

fn usual_client(grid: &Grid) -> Client {
    grid.client().with_options(Options::default())
}

/// Backs up and restores a stream for each client, all at once. Returns the overhead of each direction.
async fn there_and_back(grid: &Grid, link: &Link, clients: usize, bytes: usize) -> [f64; 2] {
    let streams: Vec<_> = (0..clients).map(|number| noise(&number.to_string(), bytes)).collect();
    let mut roots = Vec::new();
    let back_up = async |(data, number): (&Vec<u8>, _)| {
        put(&grid.client_number(number).with_options(Options::default()), data).await.unwrap().root
    };
    let there =
        link.overhead(clients * bytes, async { roots = join_all(streams.iter().zip(0..).map(back_up)).await }).await;
    let restore = async |(root, data)| assert!(&usual_client(grid).get_bytes(root).await.unwrap() == data);
    [there, link.overhead(clients * bytes, join_all(roots.iter().zip(&streams).map(restore))).await]
}

#[tokio::test(start_paused = true)]
async fn backups_and_restores_cross_256_kbit_once_alone_or_eight_together() {
    for (clients, bytes) in [(1, 30 * MIB), (8, 4 * MIB)] {
        let grid = Grid::default();
        let link = Link::attach(&grid, KBIT_256, FOR_EVER);
        let overheads = there_and_back(&grid, &link, clients, bytes).await;
        assert!(overheads.iter().all(|overhead| *overhead < 1.02), "{overheads:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_whose_link_turns_slow_waits_for_all_that_it_has_asked_for() {
    let (grid, data) = (Grid::default(), noise("turns", 40 * MIB));
    let root = put(&usual_client(&grid), &data).await.unwrap().root;
    let link = Link::attach(&grid, 1 << 30, FOR_EVER);
    let restore = async { assert!(usual_client(&grid).get_bytes(&root).await.unwrap() == data) };
    let slow_down = async {
        while link.carried() < 12 * MIB as u64 {
            sleep(Duration::from_millis(10)).await;
        }
        link.bytes_per_second.store(KBIT_256, Relaxed);
    };
    assert!(link.overhead(data.len(), futures::future::join(restore, slow_down)).await < 1.02);
}

#[tokio::test(start_paused = true)]
async fn a_link_that_keeps_breaking_loses_little_each_time() {
    let grid = Grid::default();
    let link = Link::attach(&grid, KBIT_256, Duration::from_secs(45));
    let overheads = there_and_back(&grid, &link, 1, 12 * MIB).await;
    assert!(overheads.iter().all(|overhead| *overhead < 1.2), "{overheads:?}");
}

#[tokio::test(start_paused = true)]
async fn bytes_that_are_refused_again_and_again_are_no_progress() {
    let grid = Grid::default();
    Link::attach(&grid, KBIT_256, FOR_EVER);
    grid.fail(|_, _, call| if call == "write" { Fault::Refuse(api::Error::Full) } else { Fault::None });
    let (client, began) = (usual_client(&grid), Instant::now());
    let outcome = timeout(FOR_EVER, put(&client, &noise("full", 4 * MIB))).await.unwrap();
    assert!(matches!(outcome, Err(Error::TimedOut(api::Error::Full))), "{outcome:?}");
    assert!(began.elapsed() < 2 * client.options().timeout);
}

#[tokio::test(start_paused = true)]
async fn a_write_to_a_stalled_grid_times_out_though_others_keep_its_link_congested() {
    let grid = Grid::default();
    let link = Link::attach(&grid, KBIT_256, FOR_EVER);
    grid.state().is_stalled = true;
    // A write that is small enough to go without a ticket has to ask for one next.
    grid.fail(|_, _, call| if call == "write" { Fault::Refuse(api::Error::Overloaded) } else { Fault::None });
    let (client, data) = (usual_client(&grid), noise("stalled", MIB));
    tokio::select! {
        outcome = put(&client, &data) => assert!(matches!(outcome, Err(Error::TimedOut(_))), "{outcome:?}"),
        _ = timeout(3 * client.options().timeout, link.carry(usize::MAX)) => panic!("it never times out"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_has_long_been_queued_on_a_congested_link_outlasts_a_short_stall() {
    let grid = Grid::default();
    let link = Link::attach(&grid, KBIT_256, FOR_EVER);
    grid.state().turns = [vec![api::AdmitOutcome::Queued; 500], vec![api::AdmitOutcome::Stalled]].concat().into();
    let mut is_first = true;
    grid.fail(move |_, _, call| match call == "write" && std::mem::take(&mut is_first) {
        true => Fault::Refuse(api::Error::Overloaded),
        false => Fault::None,
    });
    let (client, data) = (usual_client(&grid), noise("queued", 1000));
    tokio::select! {
        outcome = put(&client, &data) => assert!(outcome.is_ok(), "{:?}", outcome.err()),
        _ = link.carry(usize::MAX) => unreachable!(),
    }
    assert!(grid.state().turns.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_is_stuck_behind_a_slow_link_is_left() {
    let (grid, mut stuck) = (Grid::default(), None);
    let link = Link::attach(&grid, KBIT_256, FOR_EVER);
    grid.fail(move |_, gateway, call| match call {
        "write" | "read" if *stuck.get_or_insert_with(|| gateway.to_owned()) == gateway => Fault::Hang,
        _ => Fault::None,
    });
    there_and_back(&grid, &link, 1, 4 * MIB).await;
}
