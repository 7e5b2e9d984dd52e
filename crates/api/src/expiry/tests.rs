mod doubts;

use gridvault_block::Epoch;

use super::*;
use crate::{Completeness, Facts, Kind, Version, WriteOrder};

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
    let successors = vec![Cell::new(false); series.len()];
    let judged = series.iter().zip(policy.apply(&backups(&series, &successors, false), &TimeZone::UTC));
    judged.filter(|(_, reasons)| !reasons.is_empty()).map(|(root, _)| root.version.0).collect()
}

fn judge(policy: Policy, hour: u64) -> Judge {
    let now_ms = root(hour).time_ms;
    Judge {
        policy,
        now_ms,
        reads_catalogs: true,
        deletes_markers: true,
        together: false,
        zone: TimeZone::UTC,
        trusts_dates: false,
        trusts_appends: false,
        trusts_unproved: false,
    }
}

/// The numbers of the versions that are kept.
fn survivors(judge: &Judge, series: impl IntoIterator<Item = Root>) -> Vec<u64> {
    let mut series = Vec::from_iter(series);
    let verdict = judge.verdict(&mut series, |_| false);
    series.iter().zip(verdict).filter(|(_, reasons)| !reasons.is_empty()).map(|(root, _)| root.version.0).collect()
}

fn root(hour: u64) -> Root {
    let time_ms = START_MS.saturating_add(hour.saturating_mul(3_600_000));
    Root {
        version: Version(hour),
        time_ms,
        began_ms: time_ms,
        arrived_ms: time_ms,
        ..Root::blank("ledger".parse().unwrap())
    }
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
    let reasons = Judge { trusts_dates: true, ..judge(policy, (1001 + today) * 24) }.verdict(&mut series, |_| false);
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
    let trusting = Judge { trusts_dates: true, ..judge(policy, 1000) }.verdict(&mut series, |_| false);
    let wary = judge(policy, 1000).verdict(&mut series, |_| false);
    [trusting, wary].map(|reasons| {
        let kept = series.iter().zip(reasons).filter(|(_, reasons)| !reasons.is_empty());
        BTreeSet::from_iter(kept.map(|(root, _)| root.version.0)).into_iter().collect()
    })
}

#[test]
fn a_date_alone_expires_nothing_unless_it_is_trusted() {
    assert_eq!(kept_places(&[(7, None), (8, None), (1, None)]), [vec![0, 1], vec![0, 1, 2]]);
    let two_machines = [(6, Some((1, 1))), (7, Some((2, 1))), (8, Some((2, 1))), (9, Some((2, 1))), (1, Some((2, 2)))];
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
    assert_eq!(kept(Policy { last: 2, daily: 2, weekly: 2, ..Policy::default() }, 0..200), [167, 191, 198, 199]);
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

#[test]
fn hours_years_and_a_span_are_rules_too() {
    let none = Policy::default();
    assert_eq!(kept(Policy { hourly: 2, ..none }, [1, 5, 9]), [5, 9]);
    assert_eq!(kept(Policy { yearly: 9, ..none }, [0, 362 * 24 - 1, 362 * 24, 9000]), [362 * 24 - 1, 9000]);
    let within = Policy { within: Some(Duration::from_secs(7200)), ..none };
    assert_eq!(survivors(&judge(within, 9000), (0..6).map(root)), [3, 4, 5], "a series that has stopped is kept");
    assert_eq!(kept_if_incomplete(within, [0, 1, 3, 50], &[50]), [1, 3, 50]);
}

#[test]
fn nights_that_straddle_midnight_are_all_kept() {
    let night = |night: u64| {
        let start = root(night * 24 + 23);
        Root { version: Version(night), time_ms: start.time_ms + [70, 50][night as usize % 2] * 60_000, ..start }
    };
    let daily = judge(Policy { daily: 7, ..Policy::default() }, 200);
    assert_eq!(survivors(&daily, (0..6).map(night)), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn days_and_hours_are_the_zone_s() {
    let berlin = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
    let in_berlin = |policy| Judge { zone: berlin.clone(), ..judge(policy, 9000) };
    assert_eq!(survivors(&in_berlin(Policy { daily: 9, ..Policy::default() }), [21, 22, 23, 24].map(root)), [22, 24]);
    // On 31 October 2027, it is two o'clock twice.
    let hours = [300 * 24, 300 * 24 + 1];
    assert_eq!(survivors(&in_berlin(Policy { hourly: 9, ..Policy::default() }), hours.map(root)), hours);
}

#[test]
fn an_old_starting_time_takes_no_past_day_s_place() {
    let good = [10, 34, 58, 82].map(root);
    let backdated = (0..3).map(|day| Root { began_ms: root(day * 24 + 11).time_ms, ..root(106 + day) });
    let daily = judge(Policy { daily: 9, ..Policy::default() }, 200);
    assert_eq!(survivors(&daily, good.into_iter().chain(backdated)), [10, 34, 58, 82, 106, 107, 108]);
}

#[test]
fn what_an_append_token_wrote_pushes_nothing_out_for_a_week() {
    let series = || [0, 24, 48, 500, 501, 502].map(|hour| Root { by_append: true, ..root(hour) });
    let last = |hour| judge(Policy { last: 2, ..Policy::default() }, hour);
    assert_eq!(survivors(&last(503), series()), [24, 48, 500, 501, 502]);
    assert_eq!(survivors(&last(500 + 168), series()), [48, 500, 501, 502]);
    assert_eq!(survivors(&last(502 + 168), series()), [501, 502]);
    assert_eq!(survivors(&Judge { trusts_appends: true, ..last(503) }, series()), [501, 502]);
}

#[test]
fn a_directory_without_files_takes_no_other_s_place() {
    let directory = |(hour, has_files)| Root {
        facts: Facts { has_files: Some(has_files), ..Facts::of(Kind::Directory) },
        ..root(hour)
    };
    let last = judge(Policy { last: 1, ..Policy::default() }, 9);
    assert_eq!(survivors(&last, [(0, true), (1, true), (2, false)].map(directory)), [1, 2]);
}

#[test]
fn no_flood_of_appended_versions_expires_what_would_have_stayed() {
    for seed in 0..2000u32 {
        let mut dice = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
        let mut roll = |sides: u64| {
            let mut bytes = [0; 8];
            dice.fill(&mut bytes);
            u64::from_le_bytes(bytes) % sides
        };
        let [last, hourly, daily, weekly] = [0; 4].map(|_| roll(3) as usize);
        let within = (roll(3) == 0).then(|| Duration::from_secs(roll(100) * 3600));
        let (policy, keys) = (Policy { last, hourly, daily, weekly, within, ..Policy::default() }, 1 + roll(3));
        let mut hour = 0;
        let mut series = Vec::new();
        for place in 0..30 {
            hour += 1 + roll(if place < 15 { 40 } else { 8 });
            let completeness = if roll(5) == 0 { Completeness::Incomplete } else { Completeness::Complete };
            let order = Some(WriteOrder { epoch: Epoch(hour), boot: 1, uptime_ms: hour });
            let key = format!("ledger/{}", if place < 3 { place % keys } else { roll(keys) }).parse().unwrap();
            let (facts, began_ms) =
                (Facts { completeness, order, ..Facts::default() }, root(hour.saturating_sub(roll(50))).time_ms);
            series.push(Root { key, facts, began_ms, bytes: 1, by_append: place >= 15, ..root(hour) });
        }
        let judge = judge(policy, hour);
        let (before, after) = (survivors(&judge, series[..15].to_vec()), survivors(&judge, series.clone()));
        assert!(before.iter().all(|version| after.contains(version)), "seed {seed}: {before:?}, then {after:?}");
    }
}

#[test]
fn a_copy_is_displaced_by_no_copy_of_another_domain() {
    let copy = |(hour, source)| {
        let origin = crate::Origin { grid: 1, id: Default::default(), version: Version(1), began_ms: 0, time_ms: 0 };
        let facts = Facts { origin: Some(origin.into()), ..Facts::default() };
        Root { facts, salt: gridvault_block::Salt([source; 16]), ..root(hour) }
    };
    let (judge, copies) = (judge(Policy { last: 1, ..Policy::default() }, 9), [(1, 1), (2, 1), (3, 2), (4, 2)]);
    assert_eq!(survivors(&judge, copies.map(copy)), [2, 4]);
    assert_eq!(survivors(&judge, copies.map(copy).into_iter().chain([root(5)])), [5]);
}
