//! What lifecycle rules call for in one key. It is a pure function of the versions' plain fields and the time.

use std::collections::BTreeSet;

use gridvault_api::{Kind, Root};

use super::Rule;

const DAY_MS: u64 = 86_400_000;

#[derive(Debug, Default, PartialEq)]
pub struct Due<'a> {
    /// The oldest first.
    pub noncurrent: Vec<&'a Root>,
    /// The newest version: an object that has expired, or a marker that hides nothing.
    pub current: Option<&'a Root>,
}

/// As in S3, the days end at the next midnight of UTC.
pub fn have_passed(days: Option<u32>, since_ms: u64, now_ms: u64) -> bool {
    days.is_some_and(|days| since_ms.div_ceil(DAY_MS) + u64::from(days) <= now_ms / DAY_MS)
}

/// `versions` are all of one key's, the oldest first. A key with a version that S3 did not write is left alone.
pub fn due<'a>(rules: &[&Rule], versions: &'a [Root], now_ms: u64) -> Due<'a> {
    let has_backups = versions.iter().any(|root| matches!(root.facts.kind, Kind::Stream | Kind::Directory));
    let Some(newest) = versions.last().filter(|_| !has_backups) else { return Due::default() };
    let (mut noncurrent, mut trusted_newer, mut since_ms) = (Vec::new(), 0, 0);
    // The last copy of one domain gives way to none of another. `None` stands for this grid's own versions.
    let (source, mut newer_sources) = (|root: &Root| root.is_copy().then_some(root.salt.0), BTreeSet::new());
    let mut next_is_a_rules_marker = false;
    for (root, successor) in versions.iter().zip(&versions[1..]).rev() {
        newer_sources.insert(source(successor));
        let is_last = root.is_copy() && !newer_sources.contains(&None) && !newer_sources.contains(&source(root));
        if successor.is_believed(now_ms) {
            // Without the versions on probation between them, a rule would have put no marker on top of another.
            let is_doubled = successor.is_delete_marker() && next_is_a_rules_marker;
            (trusted_newer, since_ms) = (trusted_newer + u32::from(!is_doubled), successor.arrived_ms);
            next_is_a_rules_marker = successor.is_marker_of_a_rule();
        }
        let ends_it = |rule: &&Rule| {
            trusted_newer > rule.noncurrent_kept.unwrap_or(0) && have_passed(rule.noncurrent_days, since_ms, now_ms)
        };
        noncurrent.extend((rules.iter().any(ends_it) && !is_last && !root.is_locked(now_ms)).then_some(root));
    }
    noncurrent.reverse();
    let has_expired = rules.iter().any(|rule| have_passed(rule.expiry_days, newest.arrived_ms, now_ms));
    let is_due = match newest.is_delete_marker() {
        true => versions.len() == 1 && (has_expired || rules.iter().any(|rule| rule.drops_lone_markers == Some(true))),
        false => has_expired,
    };
    // A marker made here would hide a newer version that has yet to be copied, and be copied back to hide the original. A
    // copied marker may hide an older one that has yet to be copied, and would not be copied again.
    Due { noncurrent, current: (is_due && !newest.is_copy()).then_some(newest) }
}

/// What a write or a deletion would have freed at once in a bucket without versioning, but for a lock that has ended since.
/// The bucket has been there since `created_ms`.
pub fn spared_by_a_lock(versions: &[Root], created_ms: u64, now_ms: u64) -> Due<'_> {
    let is_its_own = |root: &Root| !root.is_copy() && !matches!(root.facts.kind, Kind::Stream | Kind::Directory);
    let Some((newest, older)) = versions.split_last().filter(|_| versions.iter().all(is_its_own)) else {
        return Due::default();
    };
    if newest.by_append || !newest.is_believed(now_ms) || newest.time_ms < created_ms {
        return Due::default();
    }
    let noncurrent = older.iter().filter(|root| root.was_locked_on_arrival && !root.is_locked(now_ms)).collect();
    Due { noncurrent, current: (older.is_empty() && newest.is_delete_marker()).then_some(newest) }
}

impl<'a> Due<'a> {
    pub fn takes(&self, root: &Root) -> bool {
        self.noncurrent.binary_search_by_key(&root.order(), |it| it.order()).is_ok()
    }

    /// The newest object that stays, and the newest that is believed. If either has lost blocks, an older version
    /// may be the last that can be read.
    pub fn must_be_whole(&self, versions: &'a [Root], now_ms: u64) -> Vec<&'a Root> {
        let newer = versions.iter().rev().take_while(|root| !self.takes(root));
        let mut objects = newer.filter(|root| !root.is_delete_marker()).peekable();
        let newest = objects.next_if(|root| !root.is_believed(now_ms));
        newest.into_iter().chain(objects.find(|root| root.is_believed(now_ms))).collect()
    }
}

#[cfg(test)]
mod tests {
    use gridvault_api::{Facts, Serial, Version};

    use super::*;

    /// Written at noon of that day, which is also its number.
    fn version(day: u64, kind: Kind) -> Root {
        let (version, arrived_ms) = (Version(day), day * DAY_MS + DAY_MS / 2);
        Root { version, arrived_ms, facts: Facts::of(kind), ..Root::blank("b/o".parse().unwrap()) }
    }

    fn going(rule: &Rule, versions: &[Root], day: u64) -> Vec<u64> {
        let Due { noncurrent, current } = due(&[rule], versions, day * DAY_MS);
        noncurrent.into_iter().chain(current).map(|root| root.version.0).collect()
    }

    #[test]
    fn only_what_a_writer_has_replaced_goes_when_its_lock_ends() {
        let locked = |day| Root {
            was_locked_on_arrival: true,
            locked_until_ms: (day + 7) * DAY_MS,
            ..version(day, Kind::Object)
        };
        let freed = |versions: &[Root], created_ms| {
            let Due { noncurrent, current } = spared_by_a_lock(versions, created_ms, 20 * DAY_MS);
            Vec::from_iter(noncurrent.into_iter().chain(current).map(|root| root.version.0))
        };
        let marker = version(19, Kind::DeleteMarker);
        let usual = [locked(1), version(2, Kind::Object), locked(15), marker.clone()];
        assert_eq!([freed(&usual, 0), freed(&usual, 1), freed(&[marker], 0)], [vec![1], vec![], vec![19]]);
        assert!(freed(&[locked(1)], 0).is_empty());
        let unproved = Root { facts: Facts { is_unproved: true, ..Facts::of(Kind::Object) }, ..locked(2) };
        for newest in [Root { by_append: true, ..locked(2) }, unproved, version(2, Kind::Stream)] {
            assert!(freed(&[locked(1), newest], 0).is_empty());
        }
    }

    #[test]
    fn a_version_ages_from_the_midnight_after_its_successor_came() {
        let (rule, mut versions) =
            (Rule { noncurrent_days: Some(2), ..Rule::default() }, [1, 10, 20].map(|day| version(day, Kind::Object)));
        assert_eq!([12, 13, 999].map(|day| going(&rule, &versions, day)), [vec![], vec![1], vec![1, 10]]);
        assert_eq!(going(&Rule { noncurrent_kept: Some(1), ..rule.clone() }, &versions, 999), [1]);
        versions[0].held_until_ms = u64::MAX;
        assert_eq!(going(&rule, &versions, 999), [10]);
        versions[0] = version(1, Kind::Stream);
        assert!(going(&rule, &versions, 999).is_empty());
    }

    #[test]
    fn a_flood_by_an_append_token_pushes_nothing_out_for_a_week() {
        let versions = [1, 10, 11, 12].map(|day| Root { by_append: true, ..version(day, Kind::Object) });
        for (noncurrent_kept, first_day) in [(None, 18), (Some(2), 20)] {
            let rule = Rule { noncurrent_days: Some(1), noncurrent_kept, ..Rule::default() };
            assert_eq!([first_day - 1, first_day].map(|day| going(&rule, &versions, day)), [vec![], vec![1]]);
        }
    }

    #[test]
    fn a_revoked_tokens_version_does_not_start_the_days_of_the_one_before_it() {
        let mut versions = [1, 10, 90].map(|day| version(day, Kind::Object));
        versions[1].facts.is_disowned = true;
        let rule = Rule { noncurrent_days: Some(30), ..Rule::default() };
        assert_eq!([120, 121].map(|day| going(&rule, &versions, day)), [vec![], vec![1, 10]]);
    }

    #[test]
    fn neither_an_unproved_version_nor_a_copy_that_awaits_its_source_displaces_any() {
        let rule = Rule { noncurrent_days: Some(1), ..Rule::default() };
        for (is_unproved, awaits_source, due) in [(false, false, vec![1]), (true, false, vec![]), (false, true, vec![])]
        {
            let mut versions = [1, 2].map(|day| version(day, Kind::Object));
            versions[1].facts = Facts { is_unproved, awaits_source, ..Facts::of(Kind::Object) };
            assert_eq!(going(&rule, &versions, 999), due);
        }
    }

    #[test]
    fn a_revoked_tokens_version_displaces_none_through_the_marker_that_a_rule_puts_on_it() {
        let marker = |day| Root { token: Serial::RETENTION, ..version(day, Kind::DeleteMarker) };
        let mut versions = [version(1, Kind::Object), marker(3), version(10, Kind::Object), marker(12)];
        let rule = Rule { noncurrent_days: Some(1), noncurrent_kept: Some(1), ..Rule::default() };
        assert_eq!(going(&rule, &versions, 999), [1, 3]);
        versions[2].facts.is_disowned = true;
        assert!(going(&rule, &versions, 999).is_empty());
        assert_eq!(going(&Rule { noncurrent_kept: None, ..rule }, &versions, 999), [1, 3, 10]);
    }

    #[test]
    fn neither_a_marker_nor_a_version_on_probation_spares_the_one_beneath_it_the_check_of_its_blocks() {
        let rule = Rule { noncurrent_days: Some(1), noncurrent_kept: Some(1), ..Rule::default() };
        let checked = |versions: &[Root]| {
            let (due, now_ms) = (due(&[&rule], versions, 999 * DAY_MS), 999 * DAY_MS);
            Vec::from_iter(due.must_be_whole(versions, now_ms).iter().map(|root| root.version.0))
        };
        let mut versions = [1, 2, 3, 4].map(|day| version(day, Kind::Object));
        assert_eq!(checked(&versions), [4]);
        versions[3].facts.is_disowned = true;
        assert_eq!(checked(&versions), [4, 3]);
        versions[3] = version(4, Kind::DeleteMarker);
        assert_eq!(checked(&versions), [3]);
    }

    #[test]
    fn an_object_or_a_lone_marker_that_is_a_copy_does_not_expire() {
        for kind in [Kind::Object, Kind::DeleteMarker] {
            let (rule, mut versions) = (Rule { expiry_days: Some(1), ..Rule::default() }, [version(1, kind)]);
            assert_eq!(going(&rule, &versions, 999), [1]);
            versions[0].facts.origin = Some(postcard::from_bytes(&[0; 64]).unwrap());
            assert!(going(&rule, &versions, 999).is_empty());
        }
    }

    #[test]
    fn the_last_copy_of_a_domain_outlasts_those_of_another() {
        let mut versions = [1, 2, 3].map(|day| version(day, Kind::Object));
        versions.iter_mut().for_each(|it| it.facts.origin = Some(postcard::from_bytes(&[0; 64]).unwrap()));
        versions[2].salt.0[0] ^= 1;
        assert_eq!(going(&Rule { noncurrent_days: Some(1), ..Rule::default() }, &versions, 999), [1]);
    }

    #[test]
    fn a_marker_stays_while_it_hides_a_version() {
        let versions = [version(1, Kind::Object), version(2, Kind::DeleteMarker)];
        for rule in [
            Rule { expiry_days: Some(1), ..Rule::default() },
            Rule { drops_lone_markers: Some(true), ..Rule::default() },
        ] {
            assert!(going(&rule, &versions, 999).is_empty());
            assert_eq!(going(&rule, &versions[1..], 999), [2]);
        }
    }
}
