//! Retention policy: which backups of a series to keep (last, daily, weekly, monthly).

use std::collections::BTreeSet;

use gridvault_api::{DELETE_MARKER, Root};
use time::{Date, UtcDateTime};

/// A retention policy. Each rule keeps the newest backup in each of the given number of periods. Periods without a
/// backup are not counted, so a series that has stopped keeps its backups. Days begin at midnight UTC, and weeks on
/// Monday.
///
/// An incomplete backup never displaces a complete backup: the rules are applied to the complete backups alone. In
/// addition, an incomplete backup is kept while it is the newest of a period, since it may have the only copy of some
/// data.
///
/// Two other kinds of version are treated as incomplete. One is an S3 delete marker, which holds no data. The other is
/// an empty backup in a series of several keys: as the first version of its key, it was accepted without
/// `--allow-empty`, so its source may have failed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Policy {
    pub last: usize,
    pub daily: usize,
    pub weekly: usize,
    pub monthly: usize,
}

impl Policy {
    /// For each backup of a series, oldest first, returns the names of the rules that keep it. A backup that no rule
    /// keeps has expired.
    pub fn reasons(&self, series: &[Root]) -> Vec<Vec<&'static str>> {
        type Period = fn(usize, Date) -> i64;
        let rules: [(&str, usize, Period); 4] = [
            ("last", self.last, |place, _| place as i64),
            ("daily", self.daily, |_, date| date.to_julian_day().into()),
            // Julian day 0 was a Monday.
            ("weekly", self.weekly, |_, date| (date.to_julian_day() / 7).into()),
            ("monthly", self.monthly, |_, date| i64::from(date.year()) * 12 + date.month() as i64),
        ];
        let has_several_keys = series.windows(2).any(|pair| pair[0].key != pair[1].key);
        let mut reasons = vec![Vec::new(); series.len()];
        for (name, count, period) in rules {
            let (mut with_any, mut with_complete) = (BTreeSet::new(), BTreeSet::new());
            // Backups are taken in series order, not by timestamp, so that a wrong clock cannot expire the newest.
            for (place, root) in series.iter().enumerate().rev() {
                let period = period(place, date(root));
                let takes_a_place = |periods: &mut BTreeSet<i64>| periods.len() < count && periods.insert(period);
                let is_among_newest = takes_a_place(&mut with_any);
                let is_complete = !root.is_incomplete() && !root.metadata.starts_with(DELETE_MARKER);
                let is_good = is_complete && (root.bytes > 0 || !has_several_keys);
                let is_kept = if is_good { takes_a_place(&mut with_complete) } else { is_among_newest };
                if is_kept {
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
    use gridvault_api::{INCOMPLETE_MARKER, Version};
    use gridvault_block::Address;

    use super::*;

    /// Monday, 4 January 2027, at midnight.
    const START_MS: u64 = 1_799_020_800_000;

    /// Given backups that were made at these hours after the start, returns the hours of those that are kept.
    fn kept(policy: Policy, hours: impl IntoIterator<Item = u64>) -> Vec<u64> {
        kept_if_incomplete(policy, hours, &[])
    }

    fn kept_if_incomplete(policy: Policy, hours: impl IntoIterator<Item = u64>, incomplete: &[u64]) -> Vec<u64> {
        kept_if_marked(policy, hours, INCOMPLETE_MARKER, incomplete)
    }

    fn kept_if_marked(
        policy: Policy,
        hours: impl IntoIterator<Item = u64>,
        mark: &'static [u8],
        marked: &[u64],
    ) -> Vec<u64> {
        let root = |hour| Root {
            domain: Default::default(),
            salt: Default::default(),
            token: Default::default(),
            locked_until_ms: 0,
            held_until_ms: 0,
            annotation: Default::default(),
            key: "ledger".parse().unwrap(),
            version: Version(hour),
            address: Address([0; 32]),
            bytes: 0,
            time_ms: START_MS.saturating_add(hour.saturating_mul(3_600_000)),
            metadata: if marked.contains(&hour) { mark.into() } else { Default::default() },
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
    fn an_incomplete_backup_never_takes_the_place_of_a_complete_one() {
        let none = Policy::default();
        assert_eq!(kept_if_incomplete(Policy { last: 2, ..none }, 0..6, &[2, 3, 4, 5]), [0, 1, 4, 5]);
        assert_eq!(kept_if_incomplete(Policy { last: 1, ..none }, 0..3, &[1]), [2]);
        assert_eq!(kept_if_incomplete(Policy { daily: 1, ..none }, [1, 2, 3, 30], &[3, 30]), [2, 30]);
        assert_eq!(kept_if_incomplete(Policy { last: 1, ..none }, 0..3, &[0, 1, 2]), [2]);
    }

    #[test]
    fn a_delete_marker_never_takes_the_place_of_a_backup() {
        assert_eq!(kept_if_marked(Policy { last: 1, ..Policy::default() }, 0..4, DELETE_MARKER, &[2, 3]), [1, 3]);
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
