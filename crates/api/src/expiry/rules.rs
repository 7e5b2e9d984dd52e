//! A policy's rules, applied to a series whose order and dates are taken as they are.

use std::{collections::BTreeSet, time::Duration};

use jiff::{Timestamp, civil::Date, tz::TimeZone};
use serde::{Deserialize, Deserializer, Serialize};

use super::{Backup, Grade, Reason, Verdict};

/// A retention policy. Each rule keeps the newest backup in each of the given number of periods. Periods without a
/// backup are not counted, so a series that has stopped keeps its backups. Weeks begin on Monday.
///
/// Only a *good* backup displaces a good one: the rules are applied to those alone. Any other gives way only to one that
/// has no flaw beyond its own, since it may have the only copy of some data. An empty backup is not
/// good in a series of several keys: as the first version of its key, it was accepted without `--allow-empty`, so its
/// source may have failed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    pub last: usize,
    pub hourly: usize,
    pub daily: usize,
    pub weekly: usize,
    pub monthly: usize,
    pub yearly: usize,
    /// Keeps all backups that began at most this long before the newest good one. It is never zero.
    #[serde(deserialize_with = "unless_zero")]
    pub within: Option<Duration>,
}

fn unless_zero<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Duration>, D::Error> {
    Ok(Option::<Duration>::deserialize(deserializer)?.filter(|length| !length.is_zero()))
}

/// The rules of a [`Policy`] that somebody has named. Zero drops a rule.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NamedRules {
    pub last: Option<usize>,
    pub hourly: Option<usize>,
    pub daily: Option<usize>,
    pub weekly: Option<usize>,
    pub monthly: Option<usize>,
    pub yearly: Option<usize>,
    pub within: Option<Duration>,
}

impl NamedRules {
    /// `old`, with the rules that are named here.
    pub fn over(&self, old: Policy) -> Policy {
        Policy {
            last: self.last.unwrap_or(old.last),
            hourly: self.hourly.unwrap_or(old.hourly),
            daily: self.daily.unwrap_or(old.daily),
            weekly: self.weekly.unwrap_or(old.weekly),
            monthly: self.monthly.unwrap_or(old.monthly),
            yearly: self.yearly.unwrap_or(old.yearly),
            within: self.within.or(old.within).filter(|length| !length.is_zero()),
        }
    }
}

impl Policy {
    /// The rules alone, for a series whose oldest backup is first.
    pub(super) fn apply(&self, series: &[Backup], zone: &TimeZone) -> Verdict {
        let instant =
            |backup: &Backup| Timestamp::from_second((backup.began_ms() / 1000) as i64).unwrap_or(Timestamp::MAX);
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
        let grades = BTreeSet::from_iter(series.iter().map(|backup| backup.grade));
        // Backups are taken in series order, not by date, so that a wrong clock cannot expire the newest.
        let rivals = |grade: Grade| {
            series
                .iter()
                .enumerate()
                .rev()
                .filter(move |(_, backup)| backup.grade == grade || backup.grade.may_displace(grade))
        };
        for (name, count, period) in rules {
            for &grade in &grades {
                let mut taken = BTreeSet::new();
                for (place, backup) in rivals(grade) {
                    if taken.len() == count {
                        break;
                    }
                    if !taken.contains(&period(place)) {
                        verdict[place].extend((backup.grade == grade).then_some(Reason::Rule(name)));
                        if backup.displaces {
                            taken.insert(period(place));
                            backup.is_successor.set(true);
                        }
                    }
                }
            }
        }
        let Some(within) = self.within else { return verdict };
        for &grade in &grades {
            let newest = rivals(grade).map(|(_, backup)| backup).find(|backup| backup.displaces);
            let newest_ms = newest.inspect(|newest| newest.is_successor.set(true)).map_or(0, |it| it.began_ms());
            for (place, backup) in rivals(grade).filter(|(_, backup)| backup.grade == grade) {
                let is_within = Duration::from_millis(newest_ms.saturating_sub(backup.began_ms())) <= within;
                verdict[place].extend(is_within.then_some(Reason::Rule("within")));
            }
        }
        verdict
    }
}
