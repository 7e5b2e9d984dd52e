//! The guarded time, by which locks and probations end. It follows the time that nodes have seen pass, so no wall clock
//! can move it far, whether that is stepped while a node runs or is wrong when the node starts.
//!
//! The map carries it across restarts. Nothing can tell a wrong clock from a long outage of the whole grid, so after
//! either, the guarded time goes on from where it was until an administrator confirms the wall clocks.

use gridvault_api::{ClockStatus, Error, Result, rfc3339};
use serde::{Deserialize, Serialize};

use crate::{QUORUM, map::Map, report::NodeReport};

/// A node believes the wall clock with which it started, if that is this near to what the map lets it expect.
const BELIEVED_WITHIN_MS: u64 = 3_600_000;
const RECORD_EVERY_MS: u64 = 600_000;
/// How far a right date can be ahead of the guarded time. That goes on from its last record, and leaders' clocks differ.
pub const MOST_AHEAD_MS: u64 = RECORD_EVERY_MS + 60_000;
/// How far an administrator's clock may be from the nodes' clocks that it confirms.
const CONFIRMED_WITHIN_MS: u64 = 300_000;

/// One node's two accounts of the time, in milliseconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    pub wall_ms: u64,
    pub guarded_ms: u64,
    /// See [`ClockStatus::misdated_ms`].
    pub misdated_ms: Option<(u64, u64)>,
}

impl ClockReading {
    /// The median of each account. If fewer than half are wrong, it lies between two that are right.
    pub fn median(readings: &[Self]) -> Option<Self> {
        let of = |time_ms: fn(&Self) -> u64| {
            let mut times = Vec::from_iter(readings.iter().map(time_ms));
            times.sort_unstable();
            times.get(times.len() / 2).copied()
        };
        let spans = readings.iter().filter_map(|it| it.misdated_ms);
        let misdated_ms = spans.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)));
        let (wall_ms, guarded_ms) = (of(|it| it.wall_ms)?, of(|it| it.guarded_ms)?);
        Some(Self {
            wall_ms,
            guarded_ms,
            misdated_ms: misdated_ms.filter(|_| is_far_ahead(wall_ms.into(), guarded_ms.into())),
        })
    }

    /// The median of the nodes' clocks, if there are enough of them that four wrong ones cannot move it.
    pub fn of_grid<'a>(reports: impl IntoIterator<Item = &'a NodeReport>) -> Option<Self> {
        let readings = Vec::from_iter(reports.into_iter().map(|report| report.clock));
        Self::median(&readings).filter(|_| readings.len() >= QUORUM)
    }

    /// By this, a lock or a probation has ended or not. Nothing says which account is right, so each use takes the one
    /// that keeps a version for longer.
    pub fn earliest_ms(self) -> u64 {
        self.wall_ms.min(self.guarded_ms)
    }

    /// From this, a new lock or probation counts.
    pub fn latest_ms(self) -> u64 {
        self.wall_ms.max(self.guarded_ms)
    }
}

impl From<ClockReading> for ClockStatus {
    fn from(ClockReading { wall_ms, guarded_ms, misdated_ms }: ClockReading) -> Self {
        Self { wall_ms, guarded_ms, misdated_ms }
    }
}

/// The map's record of the guarded time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordedTime {
    /// How often an administrator has confirmed the wall clocks. Only that can take `time_ms` back.
    pub(crate) confirmations: u64,
    /// Zero in a map of an earlier format.
    pub(crate) time_ms: u64,
}

impl Map {
    /// A map of an earlier format has no record. The opening of its epoch stands in, so that no start is simply believed.
    pub fn recorded_time(&self) -> RecordedTime {
        match self.time.time_ms {
            0 => RecordedTime { time_ms: self.collection.opened_ms, ..self.time },
            _ => self.time,
        }
    }
}

impl RecordedTime {
    /// A coordinator's own wall clock, beside the record, which lags by some minutes.
    pub fn beside(self, wall_ms: u64) -> ClockReading {
        ClockReading { wall_ms, guarded_ms: self.time_ms, misdated_ms: None }
    }

    /// Brings the record up to date, if it is old enough to be worth a new map.
    pub fn refresh<'a>(&mut self, reports: impl IntoIterator<Item = &'a NodeReport>) {
        // A node without a map has only its wall clock to go by.
        let guarded = reports.into_iter().filter(|report| report.has_a_map() || self.time_ms == 0);
        let now_ms = ClockReading::of_grid(guarded).map_or(0, |reading| reading.guarded_ms);
        if now_ms.saturating_sub(self.time_ms) >= RECORD_EVERY_MS {
            self.time_ms = now_ms;
        }
    }

    /// Sets the guarded time to that of the nodes' wall clocks, if they agree with the administrator's `stated_ms`.
    pub fn confirm(&mut self, nodes: Option<ClockReading>, stated_ms: u64) -> Result<()> {
        let too_few = || Error::Invalid(format!("this needs the clocks of {QUORUM} nodes, and fewer are up"));
        let time_ms = nodes.ok_or_else(too_few)?.wall_ms;
        if time_ms.abs_diff(stated_ms) > CONFIRMED_WITHIN_MS {
            let (nodes, own) = (rfc3339(time_ms), rfc3339(stated_ms));
            return Err(Error::Invalid(format!(
                "it is {nodes} by the nodes' clocks, but {own} by this machine's; set right whichever is wrong"
            )));
        }
        *self = Self { confirmations: self.confirmations.saturating_add(1), time_ms };
        Ok(())
    }
}

/// A node's guarded clock. Each account is kept as its lead over the machine's uptime, which nobody can set.
pub struct GuardedClock {
    /// The wall clock when the node started, or when it was last confirmed.
    own_lead_ms: i128,
    /// The map's number of confirmations, and the latest time that its records prove.
    proven: Option<(u64, i128)>,
    /// The uptimes between which the wall clock ran on from that start, before it was set far ahead.
    unmended_ms: (u64, u64),
}

impl GuardedClock {
    pub fn new(wall_ms: u64, uptime_ms: u64) -> Self {
        Self { own_lead_ms: lead(wall_ms, uptime_ms), proven: None, unmended_ms: (uptime_ms, uptime_ms) }
    }

    /// To be called with each new map as it arrives, too.
    pub fn read(&mut self, record: RecordedTime, wall_ms: u64, uptime_ms: u64) -> ClockReading {
        if self.proven.is_some_and(|(confirmations, _)| confirmations != record.confirmations) {
            *self = Self::new(wall_ms, uptime_ms);
        }
        let recorded = (record.time_ms > 0).then_some((record.confirmations, lead(record.time_ms, uptime_ms)));
        self.proven = self.proven.max(recorded);
        let lead_ms = match self.proven {
            Some((_, proven_ms)) if proven_ms.abs_diff(self.own_lead_ms) > BELIEVED_WITHIN_MS.into() => proven_ms,
            _ => self.own_lead_ms,
        };
        let guarded = |uptime_ms| (lead_ms + i128::from(uptime_ms)).clamp(0, u64::MAX.into()) as u64;
        let is_set_ahead = is_far_ahead(lead(wall_ms, uptime_ms), self.own_lead_ms.max(lead_ms));
        if !is_set_ahead {
            self.unmended_ms.1 = uptime_ms;
        }
        let misdated_ms = is_set_ahead.then(|| (guarded(self.unmended_ms.0), guarded(self.unmended_ms.1)));
        ClockReading { wall_ms, guarded_ms: guarded(uptime_ms), misdated_ms }
    }
}

fn is_far_ahead(time_ms: i128, of_ms: i128) -> bool {
    time_ms - of_ms > BELIEVED_WITHIN_MS.into()
}

fn lead(time_ms: u64, uptime_ms: u64) -> i128 {
    i128::from(time_ms) - i128::from(uptime_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: u64 = 86_400_000;
    const NOW_MS: u64 = 20_000 * DAY_MS;

    fn record(time_ms: u64) -> RecordedTime {
        RecordedTime { confirmations: 0, time_ms }
    }

    #[test]
    fn a_wrong_start_is_not_believed_however_long_the_node_runs() {
        for wrong_ms in [NOW_MS + 2 * BELIEVED_WITHIN_MS, NOW_MS + 365 * DAY_MS, 0] {
            let mut clock = GuardedClock::new(wrong_ms, 0);
            for run_ms in [0, DAY_MS, 1000 * DAY_MS] {
                assert_eq!(clock.read(record(NOW_MS), wrong_ms + run_ms, run_ms).guarded_ms, NOW_MS + run_ms);
            }
        }
    }

    #[test]
    fn a_clock_that_is_set_ahead_tells_for_how_long_it_had_run_behind() {
        // It has gone on from where it had stopped, or has lost its battery.
        for started_ms in [NOW_MS, 0] {
            let mut clock = GuardedClock::new(started_ms, 0);
            let readings =
                [(started_ms, 0), (started_ms, 50), (NOW_MS + DAY_MS, 60), (NOW_MS + DAY_MS, 70), (NOW_MS, 80)];
            let spans =
                readings.map(|(lead_ms, run_ms)| clock.read(record(NOW_MS), lead_ms + run_ms, run_ms).misdated_ms);
            assert_eq!(spans, [None, None, Some((NOW_MS, NOW_MS + 50)), Some((NOW_MS, NOW_MS + 50)), None]);
        }
        let late_ms = NOW_MS + DAY_MS;
        assert_eq!(GuardedClock::new(late_ms, 0).read(record(NOW_MS), late_ms, 0).misdated_ms, None);
    }

    #[test]
    fn a_node_that_was_away_alone_is_right_once_it_has_the_map_and_no_late_record_sets_it_back() {
        let (mut clock, old) = (GuardedClock::new(NOW_MS, 0), record(NOW_MS - 30 * DAY_MS));
        assert_eq!(clock.read(old, NOW_MS, 0).guarded_ms, old.time_ms);
        assert_eq!(clock.read(record(NOW_MS - RECORD_EVERY_MS), NOW_MS, 0).guarded_ms, NOW_MS);
        assert_eq!(clock.read(record(NOW_MS), NOW_MS + DAY_MS, DAY_MS).guarded_ms, NOW_MS + DAY_MS);
    }
}
