//! Which backups of a series to keep.

use std::collections::BTreeSet;

use gridvault_api::Root;
use time::{Date, UtcDateTime};

/// Each rule keeps the newest backup in each of so many periods. Periods without a backup are not counted, so a series
/// that has stopped does not dwindle. Days begin at midnight UTC, and weeks on Monday.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Policy {
    pub last: usize,
    pub daily: usize,
    pub weekly: usize,
    pub monthly: usize,
}

impl Policy {
    /// For each backup of a series, oldest first, the names of the rules that keep it. One with none has expired.
    pub fn reasons(&self, series: &[Root]) -> Vec<Vec<&'static str>> {
        type Period = fn(usize, Date) -> i64;
        let rules: [(&str, usize, Period); 4] = [
            ("last", self.last, |place, _| place as i64),
            ("daily", self.daily, |_, date| date.to_julian_day().into()),
            // Julian day 0 was a Monday.
            ("weekly", self.weekly, |_, date| (date.to_julian_day() / 7).into()),
            ("monthly", self.monthly, |_, date| i64::from(date.year()) * 12 + date.month() as i64),
        ];
        let mut reasons = vec![Vec::new(); series.len()];
        for (name, count, period) in rules {
            let mut periods = BTreeSet::new();
            // By their order and not by their times, so that a wrong clock cannot expire the newest.
            for (place, root) in series.iter().enumerate().rev() {
                if periods.len() < count && periods.insert(period(place, date(root))) {
                    reasons[place].push(name);
                }
            }
        }
        reasons
    }
}

fn date(root: &Root) -> Date {
    UtcDateTime::from_unix_timestamp((root.time_ms / 1000) as i64).map_or(Date::MAX, UtcDateTime::date)
}

#[cfg(test)]
mod tests {
    use gridvault_api::Version;
    use gridvault_block::Address;

    use super::*;

    /// Monday, 4 January 2027, at midnight.
    const START_MS: u64 = 1_799_020_800_000;

    /// Of backups made so many hours after the start, those that are kept.
    fn kept(policy: Policy, hours: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let root = |hour| Root {
            domain: Default::default(),
            token: Default::default(),
            locked_until_ms: 0,
            held_until_ms: 0,
            annotation: Default::default(),
            key: "ledger".parse().unwrap(),
            version: Version(hour),
            address: Address([0; 32]),
            bytes: 0,
            time_ms: START_MS.saturating_add(hour.saturating_mul(3_600_000)),
            metadata: Default::default(),
        };
        let series: Vec<_> = hours.into_iter().map(root).collect();
        let judged = series.iter().zip(policy.reasons(&series));
        judged.filter(|(_, reasons)| !reasons.is_empty()).map(|(root, _)| root.version.0).collect()
    }

    #[test]
    fn each_rule_keeps_the_newest_of_its_periods() {
        let none = Policy::default();
        assert_eq!(kept(Policy { last: 2, ..none }, 0..5), [3, 4]);
        assert_eq!(kept(Policy { daily: 3, ..none }, 0..100), [71, 95, 99]);
        assert_eq!(kept(Policy { weekly: 9, ..none }, 0..400), [7 * 24 - 1, 14 * 24 - 1, 399]);
        assert_eq!(kept(Policy { monthly: 9, ..none }, 0..1500), [28 * 24 - 1, 56 * 24 - 1, 1499]);
    }

    #[test]
    fn a_backup_is_kept_if_any_rule_keeps_it() {
        assert_eq!(kept(Policy { last: 2, daily: 2, weekly: 2, monthly: 0 }, 0..200), [167, 191, 198, 199]);
    }

    #[test]
    fn days_without_a_backup_are_not_counted() {
        assert_eq!(kept(Policy { daily: 3, ..Policy::default() }, [0, 1, 500, 9000]), [1, 500, 9000]);
    }

    #[test]
    fn a_wrong_clock_cannot_expire_the_newest() {
        assert_eq!(kept(Policy { daily: 1, ..Policy::default() }, [50, u64::MAX, 2]), [2]);
    }
}
