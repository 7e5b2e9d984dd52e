//! `sync --follow`: one run after another, and the metrics that tell how far behind the target is.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use async_trait::async_trait;
use gridvault_api::{Error, Result, Status};
use gridvault_client::SyncOptions;
use gridvault_grpc::Traffic;
use gridvault_monitor::{Readings, Subject, SyncReadings};
use gridvault_protocol::trend::{Sample, Span};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{Args, pass, routes::Routes, settings::Waiting, tally::Tally};
use crate::{commands::console::note, daemon};

/// The pause after a run that has changed nothing is at least this many times as long as the run, up to `LONGEST_PAUSE`.
const IDLE_FACTOR: u32 = 2;
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

struct Follower {
    traffic: Arc<Traffic>,
    /// The start of the last run that left nothing out, or else that of the process.
    in_step_at: Mutex<Instant>,
    readings: Mutex<SyncReadings>,
}

/// Never gives up. A restart would begin the lag again from zero, and so hide the failure from its alert.
pub async fn run(routes: &mut Routes<'_>, options: &SyncOptions, args: &Args) -> anyhow::Result<()> {
    let traffic = routes.target.traffic.clone();
    let follower = Arc::new(Follower { traffic, in_step_at: Instant::now().into(), readings: Mutex::default() });
    if let Some(address) = &args.monitor_listen {
        let listener = daemon::listen(address).await?;
        tracing::info!(address = %listener.local_addr()?, "serving metrics");
        tokio::spawn(gridvault_monitor::serve(listener, Default::default(), follower.clone()));
    }
    let mut waiting = Waiting::default();
    loop {
        let (began, tally) = (Instant::now(), Tally::new(routes, args));
        match pass::once(routes, options, args, &tally, &mut waiting).await {
            Ok(()) => *follower.in_step_at.lock() = began,
            Err(error) => note(format_args!("gridvault: {error:#}")),
        }
        let counts = tally.counts();
        {
            let mut readings = follower.readings.lock();
            readings.copied_versions += counts.versions as u64;
            readings.waiting_changes = waiting.count() as u64;
            readings.failed_versions = counts.failed as u64;
        }
        if counts.has_changes() {
            tally.sum_up()?;
            sleep(args.every).await;
        } else {
            sleep(args.every.max(LONGEST_PAUSE.min(began.elapsed() * IDLE_FACTOR))).await;
        }
    }
}

#[async_trait]
impl Subject for Follower {
    fn readiness(&self) -> Result<(), &'static str> {
        Ok(())
    }

    /// A client has no key with which to check a token. The metrics name no key or domain.
    async fn admit(&self, _: Option<&str>) -> Result<()> {
        Ok(())
    }

    async fn readings(&self) -> Result<Readings> {
        let (lag, sent_bytes) = (self.in_step_at.lock().elapsed(), self.traffic.sent_bytes());
        Ok(Readings::Sync(SyncReadings { lag, sent_bytes, ..*self.readings.lock() }))
    }

    async fn status(&self) -> Result<Status> {
        Err(no_grid())
    }

    async fn recall(&self, _: Span) -> Result<Vec<Sample>> {
        Err(no_grid())
    }
}

fn no_grid() -> Error {
    Error::Invalid("this is a sync, which has only /metrics; a node or a coordinator shows its grid".into())
}
