//! Which changes of a domain's settings a second site takes from the first at once, and which wait for its administrator.
//!
//! The first site's administrator may be a thief. So only what can neither lose a backup nor expose one goes by itself.

use std::collections::BTreeSet;

use gridvault_api::{DomainChange, DomainSettings, KeptPolicy, expiry::Policy, is_under};

#[derive(Debug, Default, PartialEq)]
pub struct Changes {
    pub at_once: Vec<DomainChange>,
    pub waiting: Vec<DomainChange>,
}

/// What would give the settings `old` the contract of `new`. Parity and salts are each site's own.
///
/// After any number of the changes, each key has either its old policy or its new one.
pub fn changes(old: &DomainSettings, new: &DomainSettings) -> Changes {
    let mut changes = Changes::default();
    let mut add =
        |is_harmless: bool, change| if is_harmless { &mut changes.at_once } else { &mut changes.waiting }.push(change);
    if old.quota_bytes != new.quota_bytes {
        let rises = new.quota_bytes.unwrap_or(u64::MAX) >= old.quota_bytes.unwrap_or(u64::MAX);
        add(rises, DomainChange::QuotaBytes(new.quota_bytes));
    }
    // A shorter lock protects less, and nobody can undo a longer one.
    if old.lock_for != new.lock_for {
        add(false, DomainChange::LockFor(new.lock_for));
    }
    // Nobody can take back plain text that has been stored.
    if old.requires_secret != new.requires_secret {
        add(new.requires_secret, DomainChange::RequiresSecret(new.requires_secret));
    }
    // The longest prefix decides, so a domain's policies make sense only together.
    let prefixes = BTreeSet::from_iter(old.policies.keys().chain(new.policies.keys()));
    let mut differing = Vec::from_iter(prefixes.iter().filter(|it| old.policies.get(**it) != new.policies.get(**it)));
    let keeps_all =
        differing.is_empty() || prefixes.iter().all(|it| keeps_as_much(policy_at(old, it), policy_at(new, it)));
    // New ones come first, the longest first, and then those that go, the shortest first.
    differing
        .sort_by_key(|prefix| prefix.len().cast_signed() * if new.policies.contains_key(**prefix) { -1 } else { 1 });
    differing.sort_by_key(|prefix| !new.policies.contains_key(**prefix));
    for &prefix in differing {
        add(keeps_all, DomainChange::Policy { prefix: prefix.clone(), policy: new.policies.get(prefix).cloned() });
    }
    changes
}

type InForce<'a> = Option<(&'a String, &'a KeptPolicy)>;

/// That of the keys whose longest prefix in either set is `prefix`. `None` if they are all kept.
fn policy_at<'a>(settings: &'a DomainSettings, prefix: &str) -> InForce<'a> {
    settings.policies.iter().rfind(|(own, _)| is_under(prefix, own)).filter(|(_, it)| it.keep != Policy::default())
}

fn keeps_as_much(old: InForce, new: InForce) -> bool {
    let (Some((old_prefix, old)), Some((new_prefix, new))) = (old, new) else { return new.is_none() };
    let counts = |Policy { last, hourly, daily, weekly, monthly, yearly, within: _ }| {
        [last, hourly, daily, weekly, monthly, yearly]
    };
    old.timezone == new.timezone
        && old.together.then_some(old_prefix) == new.together.then_some(new_prefix)
        && old.keep.within <= new.keep.within
        && counts(old.keep).into_iter().zip(counts(new.keep)).all(|(old, new)| old <= new)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use gridvault_api::{GridTime, Root, SignedTime, Version, VersionId};
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn what_lowers_a_quota_changes_a_lock_or_allows_plain_text_waits() {
        let with = |quota_bytes, days: Option<u64>, requires_secret| DomainSettings {
            quota_bytes,
            lock_for: days.map(|days| Duration::from_secs(days * 86_400)),
            requires_secret,
            ..DomainSettings::default()
        };
        for (old, new, at_once_and_waiting) in [
            (with(None, None, false), with(Some(9), Some(7), true), (1, 2)),
            (with(Some(9), Some(7), true), with(None, None, false), (1, 2)),
            (with(Some(9), Some(7), true), with(Some(8), Some(8), true), (0, 2)),
            (with(Some(9), Some(7), true), with(Some(10), Some(7), true), (1, 0)),
        ] {
            let Changes { at_once, waiting } = changes(&old, &new);
            assert_eq!((at_once.len(), waiting.len()), at_once_and_waiting);
        }
    }

    const DAY_MS: u64 = 86_400_000;

    fn kept(settings: &DomainSettings, roots: &[Root]) -> BTreeSet<VersionId> {
        let time_ms = 100 * DAY_MS;
        let time =
            GridTime { signed: SignedTime { time_ms, ..Default::default() }, earliest_ms: time_ms, latest_ms: time_ms };
        let mut kept = BTreeSet::from_iter(roots.iter().map(|root| root.id));
        for (prefix, mut series) in settings.series(roots) {
            let verdict = settings.policies[prefix].judge(time).unwrap().verdict(&mut series, |_| false);
            series
                .iter()
                .zip(verdict)
                .filter(|(_, reasons)| reasons.is_empty())
                .for_each(|(it, _)| _ = kept.remove(&it.id));
        }
        kept
    }

    #[test]
    fn no_policies_that_go_at_once_delete_a_version_that_the_old_ones_kept() {
        let (mut dice, mut taken) = (StdRng::seed_from_u64(74), 0);
        let roots = Vec::from_iter((0..60u8).map(|number| {
            let key = ["a", "a/x", "a/x/1", "a/x/2", "ab", "b"][usize::from(number % 6)];
            let time_ms = u64::from(number) * DAY_MS / 8;
            let (version, id) = (Version(number.into()), VersionId([number; 16]));
            Root { version, id, bytes: 1, time_ms, began_ms: time_ms, ..Root::blank(key.parse().unwrap()) }
        }));
        let mut draw = |mut settings: DomainSettings, count: usize| {
            for _ in 0..count {
                let prefix = ["", "a", "a/", "a/x"][dice.random_range(0..4)].to_owned();
                let keep =
                    Policy { last: dice.random_range(0..4), daily: dice.random_range(0..3), ..Policy::default() };
                let (timezone, together) =
                    (if dice.random_ratio(1, 8) { "Asia/Tokyo" } else { "UTC" }, dice.random_ratio(1, 3));
                let policy = KeptPolicy { keep, timezone: timezone.into(), together: together && !prefix.is_empty() };
                settings
                    .change(DomainChange::Policy { prefix, policy: dice.random_ratio(4, 5).then_some(policy) })
                    .unwrap();
            }
            settings
        };
        for _ in 0..1000 {
            let old = draw(DomainSettings::default(), 3);
            let (new, mut there) = (draw(old.clone(), 2), old.clone());
            let Changes { at_once, waiting } = changes(&old, &new);
            taken += usize::from(!at_once.is_empty());
            for change in at_once {
                there.change(change).unwrap();
                assert!(kept(&there, &roots).is_superset(&kept(&old, &roots)), "{old:?} {new:?}");
            }
            let kept_by_both = &kept(&old, &roots) & &kept(&new, &roots);
            for change in waiting {
                there.change(change).unwrap();
                assert!(kept(&there, &roots).is_superset(&kept_by_both), "{old:?} {new:?}");
            }
            assert_eq!(there, new);
        }
        assert!(taken > 100, "{taken}");
    }
}
