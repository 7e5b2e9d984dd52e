//! Tells the grid that a backup is running or has failed, and asks it about last night.

use std::{convert::Infallible, fmt::Display, time::Duration};

use gridvault_api::{self as api, AdminCommand, AdminReply, JobReport, Key, LastNight, Series};
use tokio::time::{Instant, sleep, timeout};

use crate::{Client, Error, Result};

/// A backup that succeeds sooner sends no report at all.
const RUNNING_AFTER: Duration = Duration::from_secs(3);
/// Long enough for a failover. The failure may well be that the grid is out of reach, so it is no longer.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(10);
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(1);

/// What a backup is called.
#[derive(Clone, Debug)]
pub struct Naming {
    pub key: Key,
    /// `None` unless the user has stated it.
    pub series: Option<Series>,
}

impl From<Key> for Naming {
    fn from(key: Key) -> Self {
        Self { key, series: None }
    }
}

impl Client {
    /// Runs `work`, which is a backup or a step towards one, and keeps the grid's record of its job. The outcome
    /// never depends on a report: a job of which the grid hears nothing becomes overdue all the same.
    pub async fn reporting<T, E: Display>(
        &self,
        naming: &Naming,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let began = Instant::now();
        let outcome = tokio::select! {
            biased;
            outcome = work => outcome,
            never = self.keep_reporting(naming, began) => match never {},
        };
        if let Some(failure) = outcome.as_ref().err().map(|error| self.words_for(error)) {
            let _ =
                timeout(FAILURE_TIMEOUT.min(self.options.timeout), self.quiet().report(naming, began, Some(failure)))
                    .await;
        }
        outcome
    }

    /// Returns once the grid has logged that the backup is running, and so has shown that its supernode takes writes. What the
    /// grid refuses is left to the backup.
    pub async fn until_writable(&self, naming: &Naming) -> Result<()> {
        match self.report(naming, Instant::now(), None).await {
            Err(Error::Refused(_)) => Ok(()),
            outcome => outcome,
        }
    }

    /// For a caller that knows that its token may not delete `key`, and has been told to. It sends a deletion that names
    /// no version, so that the grid's refusal is in the audit log.
    pub async fn report_refused_deletion(&self, key: &Key) {
        let _ = timeout(FAILURE_TIMEOUT, self.quiet().delete(key, api::Deletion::Only(api::Version(0)))).await;
    }

    /// The jobs that this client's token may see.
    pub async fn last_night(&self) -> Result<LastNight> {
        match self.execute(AdminCommand::ListJobs).await? {
            AdminReply::Jobs(last_night) => Ok(last_night),
            _ => Err(Error::Refused(api::Error::Invalid("the grid did not answer with its jobs".into()))),
        }
    }

    /// A command's own error must not be held up or crowded out by a report of it.
    fn quiet(&self) -> Self {
        self.with_options(crate::Options {
            on_wait: |_, _| {},
            unreachable_timeout: UNREACHABLE_TIMEOUT,
            ..self.options
        })
    }

    fn words_for(&self, error: &impl Display) -> String {
        // An error may name files, which a secret hides from the grid.
        if self.secret().is_some() {
            return "a sealed backup has failed; its client's log says why".into();
        }
        let mut words = format!("{error:#}");
        words.truncate(words.floor_char_boundary(JobReport::MAX_FAILURE_BYTES));
        words
    }

    async fn keep_reporting(&self, naming: &Naming, began: Instant) -> Infallible {
        sleep(RUNNING_AFTER).await;
        loop {
            let pause = JobReport::pause_after(began.elapsed());
            let _ = futures::future::join(timeout(pause, self.quiet().report(naming, began, None)), sleep(pause)).await;
        }
    }

    async fn report(&self, naming: &Naming, began: Instant, failure: Option<String>) -> Result<()> {
        let Naming { key, series } = naming.clone();
        let (time, elapsed_ms) = (self.time(&key).await?, began.elapsed().as_millis() as u64);
        self.execute(AdminCommand::ReportJob(JobReport { key, series, time, elapsed_ms, failure })).await.map(drop)
    }
}
