//! Retention policy: which backups of a series to keep (last, daily, weekly, monthly).

use std::collections::{BTreeMap, BTreeSet};

use gridvault_api::{Root, WriteOrder};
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

/// The reason for keeping a backup that the rules would keep if some date were wrong.
pub const DOUBTFUL_DATE: &str = "doubtful date";
/// The reason for keeping a backup that only its date says to be older than those that are kept.
pub const UNKNOWN_ORDER: &str = "unknown order";
/// How far a grid's clocks may be ahead of that of whoever applies a policy, and raise no doubt.
const MAX_SKEW_MS: u64 = 60_000;

impl Policy {
    /// Sorts a series, oldest first, and returns for each backup why it is kept. One with no reason has expired.
    ///
    /// The order is that of writing, as far as it is known. Where dates contradict it, or lie in the future, some clock
    /// was wrong, and nothing says which. So the rules are also applied in the order of the dates, without the
    /// backups that may be dated too late, and without those that may be dated too early. What they keep is kept too.
    ///
    /// A backup that `is_hollow`, such as a tree without files, is treated as incomplete.
    pub fn judge(&self, series: &mut [Root], now_ms: u64, is_hollow: impl Fn(&Root) -> bool) -> Vec<Vec<&'static str>> {
        sort_as_written(series);
        let has_several_keys = series.iter().any(|root| root.key != series[0].key);
        let mut reasons = self.reasons(series, has_several_keys, &is_hollow);
        // The order of one key's versions is certain, so only their periods can be in doubt.
        let policy = Self { last: if has_several_keys { self.last } else { 0 }, ..*self };

        let mut by_date = Vec::from_iter(0..series.len());
        by_date.sort_by_key(|&place| series[place].time_ms);
        let latest_ms = now_ms.saturating_add(MAX_SKEW_MS);
        let (mut not_ahead, mut next_ms) = (Vec::new(), latest_ms);
        for (place, root) in series.iter().enumerate().rev() {
            not_ahead.extend((root.time_ms <= next_ms).then_some(place));
            next_ms = next_ms.min(root.time_ms);
        }
        not_ahead.reverse();
        let (mut not_behind, mut last_ms) = (Vec::new(), 0);
        for (place, root) in series.iter().enumerate().filter(|(_, root)| root.time_ms <= latest_ms) {
            not_behind.extend((root.time_ms >= last_ms).then_some(place));
            last_ms = last_ms.max(root.time_ms);
        }

        let mut doubtful: Vec<_> = series.iter().map(|root| has_several_keys && root.time_ms > latest_ms).collect();
        for places in [by_date, not_ahead, not_behind] {
            let roots: Vec<_> = places.iter().map(|&place| series[place].clone()).collect();
            let kept = policy.reasons(&roots, has_several_keys, &is_hollow);
            places.into_iter().zip(kept).for_each(|(place, reasons)| doubtful[place] |= !reasons.is_empty());
        }
        for (reasons, is_doubtful) in reasons.iter_mut().zip(doubtful) {
            reasons.extend((is_doubtful && reasons.is_empty()).then_some(DOUBTFUL_DATE));
        }
        reasons
    }

    /// Adds to what [`Self::judge`] keeps each backup that may be among the newest, if no date can be believed. A wrong
    /// date contradicts nothing if its backup records no order, or if another machine wrote the others of its epoch.
    pub fn keep_unordered(
        &self,
        series: &[Root],
        reasons: &mut [Vec<&'static str>],
        is_hollow: impl Fn(&Root) -> bool,
    ) {
        if series.iter().all(|root| root.key == series[0].key) {
            return;
        }
        let is_good = |root: &Root| is_good(root, true) && !is_hollow(root);
        let (good_after, any_after) = (surely_newer(series, is_good), surely_newer(series, |_| true));
        for (place, (root, reasons)) in series.iter().zip(reasons).enumerate() {
            let newer = if is_good(root) { good_after[place] } else { any_after[place] };
            // Every rule keeps the newest backup.
            reasons.extend((newer < self.last.max(1) && reasons.is_empty()).then_some(UNKNOWN_ORDER));
        }
    }

    /// For each backup of a series, oldest first, returns the names of the rules that keep it.
    fn reasons(
        &self,
        series: &[Root],
        has_several_keys: bool,
        is_hollow: impl Fn(&Root) -> bool,
    ) -> Vec<Vec<&'static str>> {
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
            let (mut with_any, mut with_complete) = (BTreeSet::new(), BTreeSet::new());
            // Backups are taken in series order, not by timestamp, so that a wrong clock cannot expire the newest.
            for (place, root) in series.iter().enumerate().rev() {
                let period = period(place, date(root));
                let takes_a_place = |periods: &mut BTreeSet<i64>| periods.len() < count && periods.insert(period);
                let is_among_newest = takes_a_place(&mut with_any);
                let is_good = is_good(root, has_several_keys);
                let is_kept =
                    if is_good && !is_hollow(root) { takes_a_place(&mut with_complete) } else { is_among_newest };
                if is_kept {
                    reasons[place].push(name);
                }
            }
        }
        reasons
    }
}

/// Keeps a delete marker for each key that would otherwise show a version which the marker hid. Call it last, when
/// `reasons` has all that stays of a series that [`Policy::judge`] has sorted.
pub fn keep_hidden(series: &[Root], reasons: &mut [Vec<&'static str>]) {
    let (mut settled, mut markers) = (BTreeSet::new(), BTreeMap::new());
    for (place, root) in series.iter().enumerate().rev() {
        if reasons[place].is_empty() {
            if root.is_delete_marker() {
                markers.entry(&root.key).or_insert(place);
            }
        } else if settled.insert(&root.key) && !root.is_delete_marker() {
            markers.get(&root.key).into_iter().for_each(|&marker| reasons[marker].push("hides a version"));
        }
    }
}

/// Whether a backup may take the place of another.
fn is_good(root: &Root, has_several_keys: bool) -> bool {
    let is_complete = !root.is_incomplete() && !root.is_delete_marker();
    is_complete && (root.bytes > 0 || !has_several_keys)
}

/// For each backup of a sorted series, how many of those that `count` were written after it, whatever their dates say.
fn surely_newer(series: &[Root], counts: impl Fn(&Root) -> bool) -> Vec<usize> {
    let mut epochs: Vec<_> =
        series.iter().filter(|it| counts(it)).filter_map(|it| Some(it.facts.order?.epoch)).collect();
    epochs.sort();
    let (mut of_key, mut of_boot, mut newer) = (BTreeMap::new(), BTreeMap::new(), vec![0; series.len()]);
    for (place, root) in series.iter().enumerate().rev() {
        let pass = |passed: &mut usize| std::mem::replace(passed, *passed + usize::from(counts(root)));
        let by_order = root.facts.order.map_or(0, |WriteOrder { epoch, boot, .. }| {
            let in_its_epoch = if boot == 0 { 0 } else { pass(of_boot.entry((boot, epoch)).or_default()) };
            in_its_epoch + epochs.len() - epochs.partition_point(|&other| other <= epoch)
        });
        newer[place] = by_order.max(pass(of_key.entry(&root.key).or_default()));
    }
    newer
}

/// Sorts by ever better evidence: dates, then epochs, then each machine's uptime, and last each key's versions.
fn sort_as_written(series: &mut [Root]) {
    series.sort_by_key(|root| root.time_ms);
    sort_within(series, |root| root.facts.order.map(|order| ((), order.epoch.0)));
    sort_within(series, |root| root.facts.order.filter(|it| it.boot != 0).map(|it| (it.boot, it.uptime_ms)));
    sort_within(series, |root| Some((root.key.clone(), root.version.0)));
}

/// Sorts the members of each group by their ranks, among the places that the group has.
fn sort_within<G: Ord>(series: &mut [Root], group_and_rank: impl Fn(&Root) -> Option<(G, u64)>) {
    let mut groups = BTreeMap::<G, (Vec<usize>, Vec<(u64, Root)>)>::new();
    for (place, root) in series.iter().enumerate() {
        if let Some((group, rank)) = group_and_rank(root) {
            let (places, members) = groups.entry(group).or_default();
            places.push(place);
            members.push((rank, root.clone()));
        }
    }
    for (places, mut members) in groups.into_values() {
        members.sort_by_key(|(rank, _)| *rank);
        places.into_iter().zip(members).for_each(|(place, (_, root))| series[place] = root);
    }
}

fn date(root: &Root) -> Date {
    UtcDateTime::from_unix_timestamp((root.time_ms / 1000) as i64).map_or(Date::MAX, UtcDateTime::date)
}

#[cfg(test)]
mod tests {
    use gridvault_api::{Completeness, Facts, Kind, Version};
    use gridvault_block::Epoch;

    use super::*;

    /// Monday, 4 January 2027, at midnight.
    const START_MS: u64 = 1_799_020_800_000;

    /// Given backups that were made at these hours after the start, returns the hours of those that are kept.
    fn kept(policy: Policy, hours: impl IntoIterator<Item = u64>) -> Vec<u64> {
        kept_if_incomplete(policy, hours, &[])
    }

    fn kept_if_incomplete(policy: Policy, hours: impl IntoIterator<Item = u64>, incomplete: &[u64]) -> Vec<u64> {
        kept_if_marked(policy, hours, Facts { completeness: Completeness::Incomplete, ..Facts::default() }, incomplete)
    }

    fn kept_if_marked(policy: Policy, hours: impl IntoIterator<Item = u64>, mark: Facts, marked: &[u64]) -> Vec<u64> {
        let facts = |hour| if marked.contains(&hour) { mark.clone() } else { Default::default() };
        let series: Vec<_> = hours.into_iter().map(|hour| Root { facts: facts(hour), ..root(hour) }).collect();
        let judged = series.iter().zip(policy.reasons(&series, false, |_| false));
        judged.filter(|(_, reasons)| !reasons.is_empty()).map(|(root, _)| root.version.0).collect()
    }

    fn root(hour: u64) -> Root {
        let time_ms = START_MS.saturating_add(hour.saturating_mul(3_600_000));
        Root { version: Version(hour), time_ms, began_ms: time_ms, ..Root::blank("ledger".parse().unwrap()) }
    }

    /// Backups are made on nights 0 to 29, and one is dated `error` days late. Returns the nights that are kept.
    fn kept_nights(policy: Policy, (wrong, error): (u64, i64), today: u64, write: fn(u64, &mut Root)) -> Vec<u64> {
        let night = |night: u64| {
            let day = (1000 + night).saturating_add_signed(if night == wrong { error } else { 0 });
            let mut root = Root { version: Version(night), bytes: 1, ..root(day * 24 + night % 5) };
            write(night, &mut root);
            root
        };
        let mut series: Vec<_> = (0..30).rev().map(night).collect();
        let reasons = policy.judge(&mut series, root((1001 + today) * 24).time_ms, |_| false);
        series.iter().zip(reasons).filter(|(_, reasons)| !reasons.is_empty()).map(|(root, _)| root.version.0).collect()
    }

    #[test]
    fn a_wrong_date_never_pushes_another_backup_out() {
        fn own_key(night: u64, root: &mut Root, epoch: u64, boot: u64) {
            root.key = format!("ledger/{}", night * 7 % 30).parse().unwrap();
            root.facts.order = Some(WriteOrder { epoch: Epoch(epoch), boot, uptime_ms: night });
        }
        let writers: [fn(u64, &mut Root); 3] =
            [|_, _| {}, |night, root| own_key(night, root, 1, 1), |night, root| own_key(night, root, night, night)];
        let none = Policy::default();
        for (write, policy) in writers
            .iter()
            .flat_map(|&it| [Policy { last: 5, ..none }, Policy { daily: 5, ..none }].map(|policy| (it, policy)))
        {
            assert_eq!(kept_nights(policy, (0, 0), 29, write), [25, 26, 27, 28, 29]);
            for (wrong, error) in (0..30).flat_map(|wrong| [-365, -3, -1, 1, 3, 365].map(|error| (wrong, error))) {
                for today in [29, 500] {
                    let kept = kept_nights(policy, (wrong, error), today, write);
                    let is_safe = |night| kept.contains(&night) || (night == wrong && policy.daily > 0 && night < 29);
                    // A date that is wrong by a day may contradict nothing, and then two backups share a day.
                    let hides = policy.daily > 0 && error.abs() == 1;
                    assert!(hides || (25..30).all(is_safe), "{policy:?}, night {wrong} by {error}: {kept:?}");
                    assert!(kept.contains(&29) && kept.len() <= 10, "{policy:?}, night {wrong} by {error}: {kept:?}");
                }
            }
        }
    }

    #[test]
    fn a_backup_from_the_future_takes_no_place_even_if_it_records_no_order() {
        let write = |night: u64, root: &mut Root| root.key = format!("ledger/{night}").parse().unwrap();
        assert_eq!(kept_nights(Policy { last: 2, ..Policy::default() }, (3, 365), 29, write), [28, 29, 3]);
    }

    /// An hour as a backup's date, and perhaps its epoch and its boot.
    type Written = (u64, Option<(u64, u64)>);

    /// Each backup has its own key, and they are given as they were written. Returns the places of those that
    /// `--keep-last 2` keeps, with and without trust in dates.
    fn kept_places(backups: &[Written]) -> [Vec<u64>; 2] {
        let backup = |(&(hour, order), place): (&Written, u64)| {
            let order = order.map(|(epoch, boot)| WriteOrder { epoch: Epoch(epoch), boot, uptime_ms: place });
            let (key, facts) = (format!("ledger/{place}").parse().unwrap(), Facts { order, ..Facts::default() });
            Root { key, facts, version: Version(place), bytes: 1, ..root(hour) }
        };
        let (mut series, policy) =
            (Vec::from_iter(backups.iter().zip(0..).map(backup)), Policy { last: 2, ..Policy::default() });
        let trusting = policy.judge(&mut series, root(1000).time_ms, |_| false);
        let mut wary = trusting.clone();
        policy.keep_unordered(&series, &mut wary, |_| false);
        [trusting, wary].map(|reasons| {
            let kept = series.iter().zip(reasons).filter(|(_, reasons)| !reasons.is_empty());
            BTreeSet::from_iter(kept.map(|(root, _)| root.version.0)).into_iter().collect()
        })
    }

    #[test]
    fn a_date_alone_expires_nothing_unless_it_is_trusted() {
        assert_eq!(kept_places(&[(7, None), (8, None), (1, None)]), [vec![0, 1], vec![0, 1, 2]]);
        let two_machines =
            [(6, Some((1, 1))), (7, Some((2, 1))), (8, Some((2, 1))), (9, Some((2, 1))), (1, Some((2, 2)))];
        assert_eq!(kept_places(&two_machines), [vec![2, 3], vec![2, 3, 4]]);
        let a_boot_a_night = [(1, Some((1, 1))), (2, Some((2, 2))), (3, Some((3, 0))), (4, Some((4, 4)))];
        assert_eq!(kept_places(&a_boot_a_night), [[2, 3], [2, 3]]);
    }

    #[test]
    fn a_series_that_stops_recording_its_order_goes_by_its_dates() {
        assert_eq!(kept_places(&[(1, Some((1, 1))), (2, Some((2, 1))), (3, None), (4, None)])[0], [2, 3]);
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
        assert_eq!(
            kept_if_marked(Policy { last: 1, ..Policy::default() }, 0..4, Facts::of(Kind::DeleteMarker), &[2, 3]),
            [1, 3]
        );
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
