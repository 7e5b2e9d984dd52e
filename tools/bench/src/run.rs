//! A run is a row of phases. This file measures them; `workloads` says what happens in them.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use gridvault_api::Status;
use gridvault_client::{Client, Options};
use serde::Serialize;
use tokio::{task::JoinSet, time::Instant};

use crate::{
    Phase, Shard,
    grid_meter::{GridMeter, GridUse},
    process,
    shards::Meeting,
    totals::Totals,
};

/// How often the grid's counters are read during a phase. Each reading asks every node, so it is done seldom.
const READ_GRID_EVERY: Duration = Duration::from_secs(2);
/// A client's window is its share of the memory, but no less than this.
const SMALLEST_WINDOW_BYTES: u64 = 1 << 20;

/// How the bench reaches a grid.
pub trait Connector: Send + Sync {
    /// A client with a connection of its own.
    fn client(&self, window_bytes: usize) -> Client;

    /// The bytes that all those have sent and received so far.
    fn traffic(&self) -> (u64, u64);

    /// The requests that gateways have sent to supernodes for all those so far.
    fn leader_calls(&self) -> u64;

    /// A client for the bench's own questions, whose traffic is not counted.
    fn observer(&self) -> Client;
}

/// Numbers and sizes are for all shards together, except `memory_bytes`.
#[derive(Clone, Debug, Serialize)]
pub struct Settings {
    pub seed: u64,
    pub shard: Shard,
    pub clients: u64,
    /// Of all streams of one night.
    pub bytes: u64,
    /// Above 0 to go on with an earlier run.
    pub from_night: u32,
    pub nights: u32,
    /// Backups of each client.
    pub keep: usize,
    /// Each night's backup has a key of its own, rather than being a version of one key.
    pub dated_keys: bool,
    /// Nightly backups write no deltas.
    pub whole: bool,
    /// Nights go on for this long, rather than for their number. For small backups, the length of each phase.
    #[serde(rename = "duration_seconds", serialize_with = "as_seconds")]
    pub duration: Option<Duration>,
    /// Small backups a second.
    pub rate: Option<u64>,
    /// The rate at which the clients of an overload read their sources, or over which the starts of a later night are
    /// spread. `None` for as fast as they can.
    pub offered_bytes_per_second: Option<u64>,
    /// How many backups are restored beside the largest.
    pub sample: usize,
    /// For the windows of this shard's clients.
    pub memory_bytes: u64,
    /// Leave the grid's counters unread.
    pub unmetered: bool,
    /// Collect garbage after the last night.
    pub collect: bool,
    /// A shell command to run before each phase that reads.
    pub before_restore: Option<String>,
    /// A shell command that harms the grid, after which the last restore is repeated.
    pub degrade: Option<String>,
}

fn as_seconds<S: serde::Serializer>(duration: &Option<Duration>, serializer: S) -> Result<S::Ok, S::Error> {
    duration.map(|duration| duration.as_secs_f64()).serialize(serializer)
}

pub struct Run {
    pub(crate) settings: Settings,
    pub(crate) observer: Client,
    pub(crate) meeting: Meeting,
    connector: Arc<dyn Connector>,
    on_phase: Box<dyn FnMut(Phase) + Send>,
    /// Backups and restores that have failed or were wrong.
    pub(crate) failures: u64,
}

/// A phase that has ended.
#[derive(Clone, Default)]
pub(crate) struct Measured {
    started_ms: u64,
    totals: Totals,
    grid: Option<GridUse>,
}

impl Measured {
    pub fn add_after(&mut self, later: Self) {
        self.totals.add_after(later.totals);
        if let (Some(grid), Some(later)) = (&mut self.grid, later.grid) {
            grid.add_after(later);
        }
    }

    pub fn completed_per_second(&self) -> f64 {
        self.totals.completed.len() as f64 / self.totals.elapsed.as_secs_f64()
    }
}

impl Run {
    pub fn new(
        settings: Settings,
        connector: Arc<dyn Connector>,
        on_phase: impl FnMut(Phase) + Send + 'static,
    ) -> Self {
        // A run with few clients does not need it.
        let _ = gridvault_os::allow_many_open_files();
        let observer = connector.observer();
        let meeting = Meeting::new(observer.clone(), settings.shard, settings.seed);
        Self { settings, observer, meeting, connector, on_phase: Box::new(on_phase), failures: 0 }
    }

    pub(crate) fn client(&self) -> Client {
        let share = self.settings.memory_bytes / self.settings.clients.div_ceil(self.settings.shard.count);
        self.connector.client(Options::default().window_bytes.min(share.max(SMALLEST_WINDOW_BYTES) as usize))
    }

    /// Runs all jobs at once, each as a task of its own, and reports them as a phase. Results come in no order.
    pub(crate) async fn phase<T: Send + 'static>(
        &mut self,
        name: &str,
        jobs: Vec<impl Future<Output = (T, Totals)> + Send + 'static>,
    ) -> Result<(Vec<T>, Measured)> {
        let meters = self.settings.shard.leads() && !self.settings.unmetered;
        let mut meter = if meters { Some(GridMeter::start(&self.status().await?)) } else { None };
        self.meeting.begin(true).await?;
        let started_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let (connector, meeting) = (&*self.connector, &mut self.meeting);
        let work = async {
            let (results, totals) = run_jobs(connector, jobs).await;
            anyhow::Ok((results, meeting.end(totals).await?))
        };
        let (results, totals) = tokio::select! {
            outcome = work => outcome?,
            () = keep_reading(meter.as_mut(), &self.observer) => unreachable!("it reads for ever"),
        };
        if let Some(meter) = &mut meter {
            meter.read(&self.status().await?);
        }
        self.failures += totals.failed + totals.wrong;
        let measured = Measured { started_ms, totals, grid: meter.map(|meter| meter.used()) };
        self.report(name, &measured);
        Ok((results, measured))
    }

    pub(crate) fn report(&mut self, name: &str, measured: &Measured) {
        (self.on_phase)(Phase::new(name, measured.started_ms, &measured.totals, measured.grid));
    }

    /// Runs an operator's command, on the leading shard. The others wait, because the next phase does not begin.
    pub(crate) async fn shell(&mut self, command: Option<String>, next_phase: &str) -> Result<()> {
        let Some(command) = command.filter(|_| self.settings.shard.leads()) else { return Ok(()) };
        let mut shell = tokio::process::Command::new("sh");
        shell.args(["-c", &command]).env("GRIDVAULT_BENCH_PHASE", next_phase).stdout(std::io::stderr());
        let status = shell.status().await.context("cannot start a shell")?;
        ensure!(status.success(), "`{command}` ended with {status}");
        Ok(())
    }

    async fn status(&self) -> Result<Status> {
        self.observer.status().await.context("cannot read the grid's status")
    }
}

async fn run_jobs<T: Send + 'static>(
    connector: &dyn Connector,
    jobs: Vec<impl Future<Output = (T, Totals)> + Send + 'static>,
) -> (Vec<T>, Totals) {
    process::reset_peak_memory();
    let (started, cpu_before, (sent_before, received_before)) = (Instant::now(), process::cpu(), connector.traffic());
    let calls_before = connector.leader_calls();
    let (results, tallies): (Vec<T>, Vec<Totals>) = JoinSet::from_iter(jobs).join_all().await.into_iter().unzip();
    let (sent, received) = connector.traffic();
    let mut sum = Totals {
        elapsed: started.elapsed(),
        cpu: process::cpu().saturating_sub(cpu_before),
        sent_bytes: sent - sent_before,
        received_bytes: received - received_before,
        calls: connector.leader_calls() - calls_before,
        peak_memory_bytes: gridvault_os::peak_memory_bytes().unwrap_or(0),
        ..Totals::default()
    };
    tallies.into_iter().for_each(|totals| sum.add_beside(totals));
    (results, sum)
}

async fn keep_reading(meter: Option<&mut GridMeter>, observer: &Client) {
    let Some(meter) = meter else { return std::future::pending().await };
    loop {
        tokio::time::sleep(READ_GRID_EVERY).await;
        if let Ok(status) = observer.status().await {
            meter.read(&status);
        }
    }
}
