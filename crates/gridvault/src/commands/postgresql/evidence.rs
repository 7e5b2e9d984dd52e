//! Judges, by what an archive holds, whether a recovery would leave archived transactions behind.

use std::collections::{BTreeMap, BTreeSet};

use super::formats::{Fork, Segment};

/// What both sites hold together.
#[derive(Default)]
pub struct Holdings {
    /// Each with the time at which it was first stored.
    pub segments: BTreeMap<Segment, u64>,
    /// The segments in which a replica was promoted. They are archived as `NAME.partial`, for which no recovery asks.
    pub partials: BTreeSet<Segment>,
    pub histories: BTreeMap<u32, History>,
    pub segment_bytes: u64,
}

pub struct History {
    pub stored_ms: u64,
    pub forks: Vec<Fork>,
}

impl Holdings {
    /// Why the log does not end before this segment, which the archive lacks. `abandoned_ms` is when its key's supernode was
    /// last abandoned.
    pub fn against_ending_at(&self, missing: Segment, abandoned_ms: Option<u64>) -> Option<String> {
        let Segment { timeline, place } = missing;
        if self.is_before_its_timeline(missing) {
            return None;
        }
        if let Some((next, _)) = self.segments.range(missing..).next().filter(|(it, _)| it.timeline == timeline) {
            return Some(format!("the log goes on with {next}"));
        }
        let is_later = |fork: &Fork| fork.parent == timeline && fork.place(self.segment_bytes) > place;
        if let Some((child, _)) = self.histories.iter().find(|(_, history)| history.forks.iter().any(is_later)) {
            return Some(format!("the log went on beyond it, to the start of timeline {child}"));
        }
        if self.partials.contains(&missing) {
            return Some(format!("{missing}.partial has its start, which can be copied to pg_wal/{missing}"));
        }
        let may_be_lost = abandoned_ms.is_some_and(|time_ms| self.segments.values().all(|it| *it <= time_ms));
        may_be_lost.then(|| "it may have been lost with a supernode that was abandoned".into())
    }

    /// Why a recovery needs this timeline's history, which the archive lacks. PostgreSQL would take the timeline before it
    /// for the latest. `began_on` is the timeline of its base backup.
    pub fn against_lacking_history(&self, timeline: u32, began_on: Option<u32>) -> Option<String> {
        let of_segments = || self.segments.keys().map(|segment| segment.timeline);
        let latest = of_segments().chain(self.histories.keys().copied()).max()?;
        let is_needed = (began_on.or(of_segments().min())?.saturating_add(1)..=latest).contains(&timeline);
        is_needed.then(|| format!("the archive has files of timeline {latest}"))
    }

    /// Why a recovery must not enter a timeline by this segment: another server went on with an earlier timeline, and either
    /// of the two may be a copy. A recovery to a moment leaves segments behind too, but those were stored before it.
    pub fn against_entering_by(&self, segment: Segment) -> Option<String> {
        let Segment { timeline, place } = segment;
        let History { stored_ms, forks } = self.histories.get(&timeline)?;
        let own = forks.last().filter(|fork| fork.place(self.segment_bytes) == place)?;
        let leads_here = |other: &Segment| {
            forks.iter().any(|fork| fork.parent == other.timeline && other.place < fork.place(self.segment_bytes))
        };
        let was_missed = |other: &Segment| {
            let is_beyond = other.place > place || own.location.is_multiple_of(self.segment_bytes);
            own.is_at_the_end && other.timeline == own.parent && is_beyond
        };
        let mut earlier = self.segments.range(..Segment { timeline, place: 0 });
        let (rival, _) = earlier.rfind(|(it, time_ms)| !leads_here(it) && (*time_ms > stored_ms || was_missed(it)))?;
        Some(lacking(timeline, *rival))
    }

    /// If PostgreSQL cannot get such a segment, it asks for the same place on the parent.
    pub fn is_before_its_timeline(&self, Segment { timeline, place }: Segment) -> bool {
        let own = self.histories.get(&timeline).and_then(|history| history.forks.last());
        own.is_some_and(|fork| place < fork.place(self.segment_bytes))
    }
}

pub fn lacking(timeline: u32, rival: Segment) -> String {
    format!(
        "timeline {timeline} lacks what another server has archived on timeline {0}, as in {rival}. To follow that server, \
         restore again with recovery_target_timeline = '0x{0:X}'",
        rival.timeline
    )
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const BYTES: u64 = 1 << 24;

    fn at(timeline: u32, place: u64) -> Segment {
        Segment { timeline, place }
    }

    impl Holdings {
        fn now_ms(&self) -> u64 {
            (self.segments.len() + self.histories.len()) as u64
        }

        fn archive(mut self, timeline: u32, places: Range<u64>) -> Self {
            self.segment_bytes = BYTES;
            for place in places {
                self.segments.insert(at(timeline, place), self.now_ms());
            }
            self
        }

        fn fork(mut self, timeline: u32, parent: u32, location: u64, is_at_the_end: bool) -> Self {
            let mut forks = self.histories.get(&parent).map_or(Vec::new(), |history| history.forks.clone());
            forks.push(Fork { parent, location, is_at_the_end });
            self.histories.insert(timeline, History { stored_ms: self.now_ms(), forks });
            self
        }

        /// Asks as PostgreSQL does, from segment 1 of timeline 1. Returns the last segment that it got, unless it is stopped.
        fn recover(&self) -> Option<Segment> {
            let latest = (2..).find(|timeline| !self.histories.contains_key(timeline)).unwrap() - 1;
            self.against_lacking_history(latest + 1, Some(1)).is_none().then_some(())?;
            let parents = self.histories.get(&latest).into_iter().flat_map(|it| &it.forks).map(|fork| fork.parent);
            let (path, mut last) = (Vec::from_iter(parents.chain([latest])), at(1, 0));
            'log: loop {
                for &timeline in path.iter().rev().filter(|timeline| **timeline >= last.timeline) {
                    let wanted = at(timeline, last.place + 1);
                    self.against_entering_by(wanted).is_none().then_some(())?;
                    if self.segments.contains_key(&wanted) {
                        last = wanted;
                        continue 'log;
                    }
                    self.against_ending_at(wanted, None).is_none().then_some(())?;
                }
                return Some(last);
            }
        }
    }

    /// A recovery to a moment, a failover with a backlog, and a recovery to the end.
    fn eventful() -> Holdings {
        let returned = Holdings::default().archive(1, 1..9).fork(2, 1, 4 * BYTES + 99, false).archive(2, 4..6);
        let promoted = returned.fork(3, 2, 7 * BYTES + 99, true).archive(2, 6..7).archive(3, 7..10);
        promoted.fork(4, 3, 10 * BYTES, true).archive(4, 10..13)
    }

    #[test]
    fn a_recovery_reaches_the_last_segment_or_stops_whichever_one_or_two_files_are_lost() {
        assert_eq!(eventful().recover(), Some(at(4, 12)));
        let segments = Vec::from_iter(eventful().segments.into_keys().filter(|it| *it != at(4, 12)));
        for (one, other) in segments.iter().flat_map(|one| segments.iter().map(move |other| (one, other))) {
            for lost_history in 1..=4 {
                let mut holdings = eventful();
                holdings.segments.retain(|it, _| it != one && it != other);
                holdings.histories.remove(&lost_history);
                let is_needed = lost_history > 1 || [one, other].iter().any(|it| it.timeline > 1 || it.place < 4);
                assert_eq!(holdings.recover(), (!is_needed).then_some(at(4, 12)), "{one} {other} {lost_history}");
            }
        }
    }

    #[test]
    fn a_recovery_enters_no_timeline_beside_which_another_server_went_on() {
        let real = || Holdings::default().archive(1, 1..5);
        let trial_to_a_moment = real().fork(2, 1, 3 * BYTES + 99, false).archive(1, 5..6).archive(2, 3..9);
        let stale_trial = real().archive(1, 5..6).fork(2, 1, 5 * BYTES, true).archive(2, 5..7);
        let trial_of_an_old_moment = eventful().fork(5, 1, 2 * BYTES + 99, false).archive(4, 13..14);
        for holdings in [trial_to_a_moment, stale_trial, trial_of_an_old_moment] {
            assert_eq!(holdings.recover(), None);
        }
    }

    #[test]
    fn the_end_is_in_doubt_beside_a_partial_segment_or_an_abandonment_since_the_last_one() {
        let mut holdings = Holdings::default().archive(1, 1..5);
        assert_eq!(holdings.against_ending_at(at(1, 5), Some(1)), None);
        assert!(holdings.against_ending_at(at(1, 5), Some(9)).is_some());
        holdings.partials.insert(at(1, 5));
        assert_eq!(holdings.recover(), None);
    }

    #[test]
    fn a_base_backup_needs_no_history_of_its_own_timeline() {
        let holdings = Holdings::default().archive(1, 1..5).archive(3, 7..9);
        assert!([3, 4].iter().all(|timeline| holdings.against_lacking_history(*timeline, Some(3)).is_none()));
        assert!(holdings.against_lacking_history(2, None).is_some());
    }
}
