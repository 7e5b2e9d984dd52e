//! Retention: which versions of a series to keep. It is a pure function of their plain fields, the time and a time zone.

mod inquiry;
mod kept;
mod order;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub use jiff::tz::TimeZone;
use jiff::{Timestamp, civil::Date};
use serde::{Deserialize, Serialize};

pub use self::inquiry::Inquiry;
use self::order::{other_readings, sort_as_written, surely_newer};
use crate::Root;

/// For this long, a version that an `append` token wrote pushes no older one out. The token may have been stolen.
pub const PROBATION: Duration = Duration::from_secs(7 * 24 * 3600);
/// How far a version's time may be ahead of the grid's, and raise no doubt.
const MAX_SKEW_MS: u64 = 60_000;

/// A retention policy. Each rule keeps the newest backup in each of the given number of periods. Periods without a
/// backup are not counted, so a series that has stopped keeps its backups. Weeks begin on Monday.
///
/// Only a *good* backup displaces a good one: the rules are applied to those alone. Any other is kept while it is the
/// newest of a period, since it may have the only copy of some data. Not good are an incomplete or distrusted backup, a directory
/// without files, an S3 delete marker, and an empty backup in a series of several keys: as the first version of its key,
/// that was accepted without `--allow-empty`, so its source may have failed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    pub last: usize,
    pub hourly: usize,
    pub daily: usize,
    pub weekly: usize,
    pub monthly: usize,
    pub yearly: usize,
    /// Keeps all backups that began at most this long before the newest good one.
    pub within: Option<Duration>,
}

/// A policy, and all else that a verdict depends on.
#[derive(Clone, Debug)]
pub struct Judge {
    pub policy: Policy,
    /// The grid's [`crate::GridTime::earliest_ms`]. A later date is doubtful, so clocks that are set ahead age nothing.
    pub now_ms: u64,
    /// Says when hours and days begin.
    pub zone: TimeZone,
    /// Whether a date alone may tell which of two keys is the newer.
    pub trusts_dates: bool,
    /// Whether to do without the [`PROBATION`].
    pub trusts_appends: bool,
    /// Whether the caller looks into each directory that [may be hollow](Root::may_be_hollow).
    pub reads_catalogs: bool,
}

/// Why a version is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// The name of a field of the [`Policy`].
    Rule(&'static str),
    /// The rules would keep it if some date were wrong.
    DoubtfulDate,
    /// Only its date says that it is older than those that are kept.
    UnknownOrder,
    /// Only versions that are on [`PROBATION`] have taken its place.
    Probation,
    /// Only directories that may have no files have taken its place.
    Unexamined,
    Locked,
    /// Without this delete marker, its key would show a version that the marker hides.
    HidesAVersion,
}

impl Reason {
    pub fn name(self) -> &'static str {
        match self {
            Self::Rule(name) => name,
            Self::DoubtfulDate => "doubtful date",
            Self::UnknownOrder => "unknown order",
            Self::Probation => "newer ones on probation",
            Self::Unexamined => "newer ones may be empty",
            Self::Locked => "locked",
            Self::HidesAVersion => "hides a version",
        }
    }
}

/// For each version of a series, why it is kept. One with no reason has expired.
pub type Verdict = Vec<Vec<Reason>>;

/// A version as the rules see it.
#[derive(Clone, Copy)]
struct Backup<'a> {
    root: &'a Root,
    date_ms: u64,
    is_good: bool,
    /// Whether it takes a place from older backups.
    displaces: bool,
}

impl Judge {
    /// Sorts a series of one domain in the order of writing, as far as that is known, and judges it. `is_unfit` names
    /// the versions that are not good for a reason that their fields do not tell, such as lost blocks.
    pub fn verdict(&self, series: &mut [Root], is_unfit: impl Fn(&Root) -> bool) -> Verdict {
        sort_as_written(series);
        let has_several_keys = series.iter().any(|root| root.key != series[0].key);
        let all = backups(series, |root| is_good(root, has_several_keys) && !is_unfit(root));
        let mut verdict = self.with_deleted_keys(&all);

        let is_unexamined = |root: &Root| !self.reads_catalogs && root.may_be_hollow();
        let trusted = Vec::from_iter(
            all.iter().map(|it| Backup { displaces: !self.is_on_probation(it.root) && !is_unexamined(it.root), ..*it }),
        );
        if trusted.iter().any(|backup| !backup.displaces) {
            let kept = self.with_deleted_keys(&trusted).into_iter().map(|reasons| !reasons.is_empty());
            let has_probation = series.iter().any(|root| self.is_on_probation(root));
            spare(&mut verdict, kept.enumerate(), if has_probation { Reason::Probation } else { Reason::Unexamined });
        }
        for (root, reasons) in series.iter().zip(&mut verdict) {
            reasons.extend(root.is_locked(self.now_ms).then_some(Reason::Locked));
        }
        keep_markers(series, &mut verdict);
        verdict
    }

    fn is_on_probation(&self, root: &Root) -> bool {
        let age = Duration::from_millis(self.now_ms.saturating_sub(root.time_ms.max(root.arrived_ms)));
        root.by_append && !self.trusts_appends && age < PROBATION
    }

    /// A key that S3 has deleted is kept as others are, so that the deletion can be undone. But it must displace none of
    /// them, so they are judged again without it.
    fn with_deleted_keys(&self, series: &[Backup]) -> Verdict {
        let mut verdict = self.with_doubts(series);
        let newest: BTreeMap<_, _> = series.iter().map(|backup| (&backup.root.key, backup.root)).collect();
        let others = series.iter().enumerate().filter(|(_, backup)| !newest[&backup.root.key].is_delete_marker());
        let (places, others): (Vec<_>, Vec<_>) = others.map(|(place, backup)| (place, *backup)).unzip();
        if others.len() < series.len() {
            for (place, reasons) in places.into_iter().zip(self.with_doubts(&others)) {
                if verdict[place].is_empty() {
                    verdict[place] = reasons;
                }
            }
        }
        verdict
    }

    /// Applies the rules, and also keeps what they would if dates were wrong.
    fn with_doubts(&self, series: &[Backup]) -> Verdict {
        let mut verdict = self.policy.apply(series, &self.zone);
        let has_several_keys = series.iter().any(|backup| backup.root.key != series[0].root.key);
        // The order of one key's versions is certain, so only their periods can be in doubt.
        let policy = Policy { last: if has_several_keys { self.policy.last } else { 0 }, ..self.policy };
        let latest_ms = self.now_ms.saturating_add(MAX_SKEW_MS);
        for places in other_readings(series, latest_ms) {
            let kept = policy.apply(&Vec::from_iter(places.iter().map(|&place| series[place])), &self.zone);
            spare(&mut verdict, places.into_iter().zip(kept.iter().map(|it| !it.is_empty())), Reason::DoubtfulDate);
        }
        if has_several_keys {
            let is_ahead = series.iter().map(|backup| backup.root.time_ms > latest_ms);
            spare(&mut verdict, is_ahead.enumerate(), Reason::DoubtfulDate);
        }
        // A wrong date contradicts nothing if its backup records no order, or if another machine wrote the others of its
        // epoch. So each backup that may be among the newest is kept. Every rule keeps the newest.
        if has_several_keys && !self.trusts_dates {
            let good_after = surely_newer(series, |backup| backup.displaces && backup.is_good);
            let any_after = surely_newer(series, |backup| backup.displaces);
            let newer = |place: usize| if series[place].is_good { good_after[place] } else { any_after[place] };
            let may_be_newest = (0..series.len()).map(|place| (place, newer(place) < self.policy.last.max(1)));
            spare(&mut verdict, may_be_newest, Reason::UnknownOrder);
        }
        verdict
    }
}

impl Policy {
    /// The rules alone, for a series whose oldest backup is first.
    fn apply(&self, series: &[Backup], zone: &TimeZone) -> Verdict {
        let instant =
            |backup: &Backup| Timestamp::from_second((backup.date_ms / 1000) as i64).unwrap_or(Timestamp::MAX);
        let times = Vec::from_iter(series.iter().map(|backup| zone.to_datetime(instant(backup))));
        // `Date::MIN` is a Monday.
        let day = |place: usize| times[place].date().duration_since(Date::MIN).as_hours() / 24;
        let year = |place: usize| i64::from(times[place].year());
        // An hour is named by its start, since a day may have two of one name.
        let hour = |place: usize| {
            let time = &times[place];
            instant(&series[place]).as_second() - i64::from(time.minute()) * 60 - i64::from(time.second())
        };
        let rules: [(_, _, &dyn Fn(usize) -> i64); 6] = [
            ("last", self.last, &|place| place as i64),
            ("hourly", self.hourly, &hour),
            ("daily", self.daily, &day),
            ("weekly", self.weekly, &|place| day(place) / 7),
            ("monthly", self.monthly, &|place| year(place) * 12 + i64::from(times[place].month())),
            ("yearly", self.yearly, &year),
        ];
        let mut verdict = vec![Vec::new(); series.len()];
        for (name, count, period) in rules.into_iter().filter(|(_, count, _)| *count > 0) {
            let (mut with_any, mut with_good) = (BTreeSet::new(), BTreeSet::new());
            // Backups are taken in series order, not by date, so that a wrong clock cannot expire the newest.
            for (place, backup) in series.iter().enumerate().rev() {
                let period = period(place);
                let finds_a_place = |taken: &mut BTreeSet<i64>| {
                    taken.len() < count
                        && if backup.displaces { taken.insert(period) } else { !taken.contains(&period) }
                };
                let is_among_newest = finds_a_place(&mut with_any);
                let is_kept = if backup.is_good { finds_a_place(&mut with_good) } else { is_among_newest };
                verdict[place].extend(is_kept.then_some(Reason::Rule(name)));
            }
        }
        if let Some(within) = self.within {
            let newest_ms = series.iter().rfind(|it| it.is_good && it.displaces).map_or(0, |it| it.date_ms);
            for (backup, reasons) in series.iter().zip(&mut verdict) {
                let is_within = Duration::from_millis(newest_ms.saturating_sub(backup.date_ms)) <= within;
                reasons.extend(is_within.then_some(Reason::Rule("within")));
            }
        }
        verdict
    }
}

/// A backup is dated by its start, unless that is before the date of the one before it. It is then dated by its end, so
/// that neither a slow backup nor a writer who has kept an old signed time takes the place of a past day's.
fn backups<'a>(series: &'a [Root], is_good: impl Fn(&Root) -> bool) -> Vec<Backup<'a>> {
    let mut date_ms = 0;
    let backup = |root: &'a Root| {
        let Root { began_ms, time_ms, .. } = root;
        date_ms = if (date_ms..=*time_ms).contains(began_ms) { *began_ms } else { *time_ms };
        Backup { root, date_ms, is_good: is_good(root), displaces: true }
    };
    series.iter().map(backup).collect()
}

fn is_good(root: &Root, has_several_keys: bool) -> bool {
    root.is_good() && !(root.bytes == 0 && has_several_keys)
}

/// Keeps the versions at these places for this reason, if it applies to them and they have no other.
fn spare(verdict: &mut Verdict, places: impl Iterator<Item = (usize, bool)>, reason: Reason) {
    for (place, applies) in places {
        if applies && verdict[place].is_empty() {
            verdict[place].push(reason);
        }
    }
}

/// Keeps a delete marker for each key that would otherwise show a version which the marker hid.
fn keep_markers(series: &[Root], verdict: &mut Verdict) {
    let (mut settled, mut markers) = (BTreeSet::new(), BTreeMap::new());
    for (place, root) in series.iter().enumerate().rev() {
        if verdict[place].is_empty() {
            if root.is_delete_marker() {
                markers.entry(&root.key).or_insert(place);
            }
        } else if settled.insert(&root.key) && !root.is_delete_marker() {
            markers.get(&root.key).into_iter().for_each(|&marker| verdict[marker].push(Reason::HidesAVersion));
        }
    }
}
