//! What an observer keeps in order to measure: the silence of another node, and the service time of a disk.

use std::time::Duration;

use super::timeouts::{GIVE_UP, HEARTBEAT_AT_LEAST_EVERY, HEARTBEAT_EVERY, LATE, Latency, PING_EVERY};
use crate::{
    map::NodeId,
    report::{Pinged, Timing},
};

const SAMPLES: usize = 16;

/// The latest samples of some duration, and how many there are. Missing samples count as zero, except in the mean.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Samples([Duration; SAMPLES], usize);

impl Samples {
    pub fn push(&mut self, sample: Duration) {
        self.0.rotate_right(1);
        (self.0[0], self.1) = (sample, SAMPLES.min(self.1 + 1));
    }

    pub fn max(&self) -> Duration {
        self.0.into_iter().max().unwrap_or_default()
    }

    pub fn newest_first(&self) -> impl Iterator<Item = Duration> {
        self.0.into_iter()
    }

    pub fn mean(&self) -> Duration {
        self.0.iter().sum::<Duration>() / self.1.max(1) as u32
    }

    /// The mean, but at most twice the median, so that it takes more than a few outliers to raise it.
    pub fn typical(mut self) -> Duration {
        self.mean().min(2 * *self.0.select_nth_unstable(SAMPLES / 2 - 1).1)
    }
}

/// What one node knows of whether another answers it. Silence is counted in pings, and not by the clock, so a node that
/// is starved or paused does not count the time in which it did not run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Link {
    answered: Option<Duration>,
    /// The pings sent since the last answer of any kind, and since the node began to be watched.
    pings: u32,
    /// The node's silence once reached the timeout, and it has not answered since.
    has_timed_out: bool,
}

impl Link {
    /// Any answer to any call counts, since a busy node is late with each answer but keeps answering.
    pub fn note_answer(&mut self, now: Duration) {
        *self = Self { answered: Some(now), ..Self::default() };
    }

    pub fn has_answered_within(&self, time: Duration, now: Duration) -> bool {
        self.answered.is_some_and(|answered| now.saturating_sub(answered) < time)
    }

    pub fn begin_watching(&mut self) {
        self.pings = 0;
    }

    /// To be called every [`PING_EVERY`] while the node is watched. Returns whether to ping it.
    pub fn tick(&mut self, latency: Latency, now: Duration) -> bool {
        let is_quiet = !self.has_answered_within(PING_EVERY, now);
        self.pings = self.pings.saturating_add(is_quiet.into());
        self.has_timed_out |= self.silence() >= latency.stretch(GIVE_UP);
        is_quiet
    }

    fn silence(&self) -> Duration {
        PING_EVERY * self.pings.saturating_sub(1)
    }

    /// Whether to stop waiting for the node. After one timeout a single late ping is enough, so that a call that is
    /// retried does not wait in full twice.
    pub fn is_given_up(&self, latency: Latency) -> bool {
        self.has_timed_out && self.silence() >= latency.pad(LATE)
    }

    /// What to tell the coordinator, if anything. It is told of a node that answers only if that is a `suspect`.
    pub fn report(&self, node: NodeId, is_suspect: bool, latency: Latency, now: Duration) -> Option<Pinged> {
        let answers = is_suspect && self.has_answered_within(latency.pad(3 * PING_EVERY), now);
        (answers || self.silence() >= latency.pad(LATE)).then_some(Pinged { node, silence: self.silence() })
    }
}

/// Measures a disk by the `work` that it has completed: a running count of its syncs and of the MiB written. On a
/// hard disk, the reads during a commit count too.
///
/// A commit's time is divided by all the work that the disk did meanwhile, for whomever. That gives the service time,
/// which stays the same however long the queue is.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskMeter {
    service: Samples,
    /// For each sample of `service`: the time of its last commit, and the longest that any commit waited.
    commits: Samples,
    delays: Samples,
    /// The time and the work of the commits since the last sample, and when that sample was taken.
    unsampled: (Duration, u64),
    sampled: Duration,
    waiting: usize,
    /// The work at the last look, and its time.
    looked: (u64, Duration),
    stalled_for: Duration,
}

impl DiskMeter {
    pub fn begin_wait(&mut self, work: u64, now: Duration) {
        self.look(work, now);
        self.waiting += 1;
    }

    pub fn is_awaited(&self) -> bool {
        self.waiting > 0
    }

    pub fn end_wait(&mut self, waited: Duration) {
        self.waiting -= 1;
        self.delays.0[0] = self.delays.0[0].max(waited);
    }

    /// Commits are pooled into one sample for each heartbeat, so that a short burst of slow ones is a single sample.
    /// One that takes seconds counts as up to three, or a very slow disk would take the longest to be found.
    pub fn note_commit(&mut self, took: Duration, work: u64, now: Duration) {
        self.unsampled = (self.unsampled.0 + took, self.unsampled.1 + work);
        if now >= self.sampled + HEARTBEAT_EVERY {
            self.commits.push(took);
            let (took, work) = std::mem::take(&mut self.unsampled);
            (0..=took.as_secs().min(2)).for_each(|_| self.service.push(took.div_f64(work.max(1) as f64)));
            self.delays.push(Duration::ZERO);
            self.sampled = now;
        }
    }

    /// For a disk that gets no commits, and whose old ones would count against it when it gets some again.
    pub fn forget_commits(&mut self) {
        (self.service, self.commits) = Default::default();
    }

    pub fn typical_commit(&self) -> Duration {
        self.commits.typical()
    }

    pub fn timing(&mut self, work: u64, now: Duration) -> Timing {
        self.look(work, now);
        let stalled_for = self.stalled_for;
        Timing {
            typical: self.service.typical(),
            mean: self.service.mean(),
            commit: self.typical_commit(),
            delay: self.delays.max(),
            stalled_for,
            ..Timing::default()
        }
    }

    /// Each heartbeat brings a look, so a longer gap between two is time in which the node did not run.
    fn look(&mut self, work: u64, now: Duration) {
        let (before, then) = std::mem::replace(&mut self.looked, (work, now));
        let gap = now.saturating_sub(then).min(HEARTBEAT_AT_LEAST_EVERY);
        self.stalled_for = if self.waiting > 0 && work == before { self.stalled_for + gap } else { Duration::ZERO };
    }
}
