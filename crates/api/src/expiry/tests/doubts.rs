//! A doubt only ever adds to what is kept, and a verdict rests on no version but its successors.

use super::*;
use crate::{DomainChange, DomainSettings, Doubt, PolicyEdit};

fn within(hours: u64) -> Policy {
    Policy { within: Some(Duration::from_secs(hours * 3600)), ..Policy::default() }
}

fn torn(hour: u64) -> Root {
    Root { facts: Facts { doubt: Some(Doubt::KeptChanging), ..Facts::default() }, ..root(hour) }
}

fn marker(hour: u64) -> Root {
    Root { facts: Facts::of(Kind::DeleteMarker), ..root(hour) }
}

#[test]
fn a_server_that_is_torn_every_night_keeps_its_last_sound_version_and_stops_growing() {
    let none = Policy::default();
    for policy in [Policy { last: 2, ..none }, Policy { daily: 2, ..none }, within(24)] {
        let series = [root(0)].into_iter().chain((1..100).map(|night| torn(night * 24)));
        assert_eq!(survivors(&judge(policy, 9000), series), [0, 98 * 24, 99 * 24], "{policy:?}");
    }
}

#[test]
fn a_worse_night_does_not_displace_a_backup_that_is_merely_torn_or_incomplete() {
    let with = |completeness, doubt, has_files| Facts { completeness, doubt, has_files, ..Facts::of(Kind::Directory) };
    let torn = with(Completeness::Complete, Some(Doubt::KeptChanging), Some(true));
    let incomplete = with(Completeness::Incomplete, None, Some(true));
    let unchecked = with(Completeness::Complete, Some(Doubt::MountUnchecked), Some(true));
    let unmounted = with(Completeness::Incomplete, Some(Doubt::MountMissing), Some(true));
    let hollow = with(Completeness::Complete, None, Some(false));
    let displaces = |new: &Facts, old: &Facts| {
        let series = [(old, 0), (new, 1)].map(|(facts, hour)| Root { facts: facts.clone(), ..root(hour) });
        survivors(&judge(Policy { last: 1, ..Policy::default() }, 9), series) == [1]
    };
    for worse in [&unmounted, &hollow] {
        for better in [&torn, &incomplete, &unchecked] {
            assert!(!displaces(worse, better), "{worse:?} and {better:?}");
            assert_eq!(displaces(better, worse), *better != unchecked, "{worse:?} and {better:?}");
        }
    }
    assert!(!displaces(&incomplete, &torn) && !displaces(&unchecked, &torn) && !displaces(&hollow, &unmounted));
    assert!(!displaces(&unmounted, &unmounted), "the two may lack different mounts");
}

#[test]
fn versions_that_lack_the_same_mounts_displace_each_other_and_no_others() {
    let lacking = |night: u64, mounts| {
        let doubt = Some(Doubt::MountMissing);
        Root { facts: Facts { doubt, missing_mounts: [mounts].into(), ..Facts::default() }, ..root(night * 24) }
    };
    let none = Policy::default();
    for policy in [Policy { last: 2, ..none }, Policy { daily: 2, ..none }, within(24)] {
        let series = [root(0)].into_iter().chain((1..100).map(|night| lacking(night, night / 50)));
        assert_eq!(survivors(&judge(policy, 9000), series), [0, 48, 49, 98, 99].map(|night| night * 24), "{policy:?}");
    }
}

#[test]
fn an_empty_version_is_no_better_once_its_series_has_thinned_to_one_key() {
    let judge = Judge { together: true, ..judge(Policy { last: 1, ..Policy::default() }, 9) };
    assert_eq!(survivors(&judge, [Root { bytes: 1, ..root(0) }, root(1)]), [0, 1]);
}

#[test]
fn a_delete_marker_does_not_even_displace_a_distrusted_version() {
    for policy in [Policy { last: 1, ..Policy::default() }, within(1)] {
        assert_eq!(survivors(&judge(policy, 9000), [torn(0), marker(50)]), [0, 50]);
    }
}

#[test]
fn a_marker_stays_on_an_object_that_stays_though_a_newer_one_lies_on_top() {
    let (last, held) =
        (judge(Policy { last: 1, ..Policy::default() }, 9000), Root { held_until_ms: u64::MAX, ..root(0) });
    assert_eq!(survivors(&last, [held, marker(1), marker(2), root(3)]), [0, 2, 3]);
    assert_eq!(survivors(&last, [root(0), marker(1), root(3)]), [3]);
}

#[test]
fn a_copied_marker_stays_for_an_object_that_has_yet_to_be_copied() {
    let mut copy = marker(1);
    copy.facts.origin = Some(postcard::from_bytes(&[0; 64]).unwrap());
    assert_eq!(survivors(&judge(Policy { last: 1, ..Policy::default() }, 9000), [copy, root(3)]), [1, 3]);
}

#[test]
fn a_slow_backup_does_not_displace_one_that_began_later() {
    for policy in [Policy { daily: 30, ..Policy::default() }, Policy { daily: 1, ..Policy::default() }, within(1)] {
        let slow = Root { began_ms: root(23).time_ms, ..root(30) };
        assert_eq!(survivors(&judge(policy, 99), [root(25), slow]), [25, 30], "{policy:?}");
    }
}

#[test]
fn a_backup_that_was_overtaken_is_not_the_only_last_one() {
    let last = |last| judge(Policy { last, ..Policy::default() }, 99);
    for keys in [1, 99] {
        let ran = |(start, end): (u64, u64)| Root {
            key: format!("ledger/{}", end % keys).parse().unwrap(),
            began_ms: root(start).time_ms,
            facts: Facts { order: Some(WriteOrder { epoch: Epoch(1), boot: 1, uptime_ms: end }), ..Facts::default() },
            ..root(end)
        };
        let runs = [(0, 1), (3, 4), (5, 6), (2, 7), (8, 9)].map(ran);
        assert_eq!(survivors(&last(1), runs[..4].to_vec()), [6, 7]);
        assert_eq!(survivors(&last(2), runs[..4].to_vec()), [4, 6, 7]);
        assert_eq!(survivors(&last(2), runs.clone()), [6, 7, 9]);
        assert_eq!(survivors(&last(1), runs.clone()), [9]);
        assert_eq!(survivors(&last(1), [(0, 2), (1, 3)].map(ran)), [3], "to overlap is not to overtake");
    }
    assert_eq!(survivors(&last(1), [root(50), Root { version: Version(51), ..root(2) }]), [51], "nor is a wrong clock");
}

#[test]
fn a_copy_that_a_wrong_date_has_put_behind_older_versions_stays() {
    let origin = crate::Origin { grid: 1, id: Default::default(), version: Version(1), began_ms: 0, time_ms: 0 };
    let [monday, tuesday, wednesday, thursday] =
        [(1, 70), (2, 24), (3, 48), (4, 72)].map(|(number, hour)| Root { version: Version(number), ..root(hour) });
    let copy = Root {
        behind: Some(crate::Behind { version: Version(1), rank: 0 }),
        facts: Facts { origin: Some(origin.into()), ..Facts::default() },
        ..wednesday
    };
    let last = judge(Policy { last: 1, ..Policy::default() }, 9000);
    assert_eq!(survivors(&last, [&monday, &tuesday, &copy].map(Root::clone)), [3, 1, 2]);
    assert_eq!(survivors(&last, [&monday, &tuesday, &copy, &thursday].map(Root::clone)), [4]);
    assert_eq!(survivors(&last, [&tuesday, &copy].map(Root::clone)), [3, 2]);
    // The copy's own mark keeps the doubt, whatever the dates say.
    let guess =
        Root { behind: Some(crate::Behind { version: Version(1), rank: crate::Behind::GUESSED }), ..copy.clone() };
    assert_eq!(survivors(&last, [monday, guess]), [3, 1]);
    assert_eq!(survivors(&last, [tuesday, copy, thursday]), [4]);
}

#[test]
fn a_version_that_was_dated_behind_is_kept_for_as_long_as_its_true_date_may_ask() {
    let misdated = |arrived| Root { version: Version(701), arrived_ms: root(arrived).time_ms, ..root(2) };
    let judge = judge(within(24), 9000);
    assert_eq!(survivors(&judge, [root(600), misdated(2), root(702)]), [701, 702], "it follows a later date");
    assert_eq!(survivors(&judge, [root(1), misdated(701), root(702)]), [701, 702], "its arrival is guarded");
    assert_eq!(survivors(&judge, [root(600), misdated(701), root(702), root(800)]), [800]);
}

#[test]
fn a_start_that_is_after_its_end_ages_nothing() {
    let misdated = Root { began_ms: root(900).time_ms, ..root(3) };
    assert_eq!(survivors(&judge(within(24), 9000), [root(1), root(2), misdated]), [1, 2, 3]);
}

#[test]
fn a_version_that_has_lost_blocks_keeps_its_place() {
    let verdict = judge(Policy { last: 1, ..Policy::default() }, 9).verdict(&mut [root(0), torn(1)], Root::is_good);
    assert_eq!(verdict, [[Reason::Rule("last")]; 2]);
}

fn edit(settings: &mut DomainSettings, rules: NamedRules) -> crate::Result<Policy> {
    let edit = PolicyEdit { prefix: "db".into(), rules, together: Some(true), ..PolicyEdit::default() };
    settings.change(DomainChange::Rules(edit)).map(|()| settings.policies["db"].keep)
}

#[test]
fn keys_that_s3_has_deleted_displace_none_under_the_grids_policy_and_keep_their_markers() {
    let mut settings = DomainSettings::default();
    edit(&mut settings, NamedRules { last: Some(1), ..NamedRules::default() }).unwrap();
    let of_night = |(night, root): (u64, Root)| {
        let order = Some(WriteOrder { epoch: Epoch(root.version.0), boot: 1, uptime_ms: root.version.0 });
        Root { key: format!("db/{night}").parse().unwrap(), bytes: 1, facts: Facts { order, ..root.facts }, ..root }
    };
    let roots = [(0, root(0)), (0, marker(1)), (1, root(2)), (2, root(3)), (3, root(4)), (3, marker(5))].map(of_night);
    let judge = settings.policies["db"].judge(crate::GridTime { earliest_ms: root(9).time_ms, ..Default::default() });
    assert_eq!(survivors(&judge.unwrap(), settings.series(&roots).remove(0).1), [1, 3, 4, 5]);
}

#[test]
fn a_span_of_zero_is_no_rule_wherever_it_comes_from() {
    let (mut settings, none) = (DomainSettings::default(), NamedRules::default());
    let zero = NamedRules { within: Some(Duration::ZERO), ..none };
    edit(&mut settings, NamedRules { within: within(90).within, ..none }).unwrap();
    assert!(edit(&mut settings, zero).is_err(), "it would leave no rule");
    assert_eq!(edit(&mut settings, NamedRules { daily: Some(3), ..none }), Ok(Policy { daily: 3, ..within(90) }));
    assert_eq!(edit(&mut settings, zero), Ok(Policy { daily: 3, ..Policy::default() }));
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&within(0)).unwrap()), Ok(Policy::default()));
}

struct Dice(blake3::OutputReader);

impl Dice {
    fn each(seeds: u32) -> impl Iterator<Item = (u32, Self)> {
        (0..seeds).map(|seed| (seed, Self(blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof())))
    }

    fn roll(&mut self, sides: u64) -> u64 {
        let mut bytes = [0; 8];
        self.0.fill(&mut bytes);
        u64::from_le_bytes(bytes) % sides
    }

    fn judge(&mut self) -> Judge {
        let [last, hourly, daily, weekly] = [0; 4].map(|_| self.roll(3) as usize);
        let span = if self.roll(3) == 0 || last + hourly + daily + weekly == 0 { 1 + self.roll(99) } else { 0 };
        Judge {
            together: true,
            ..judge(Policy { last, hourly, daily, weekly, ..NamedRules::default().over(within(span)) }, 600)
        }
    }

    /// Versions from hour `from` on. A `liar` states any start and any order.
    fn series(&mut self, from: u64, step: u64, keys: u64, liar: bool) -> Vec<Root> {
        let mut hour = from;
        let version = |_| {
            hour += 1 + self.roll(step);
            let mut root = [torn, marker, root, root, root, root, root][self.roll(7) as usize](hour);
            let [epoch, uptime_ms, start] = [hour / 9, hour, hour - self.roll(3).min(hour)]
                .map(|truth| if liar { self.roll(2 * truth + 1) } else { truth });
            root.facts.order = Some(WriteOrder { epoch: Epoch(epoch), boot: self.roll(3), uptime_ms });
            let key = format!("ledger/{}", self.roll(keys)).parse().unwrap();
            Root { key, bytes: self.roll(6), began_ms: super::root(start).time_ms, by_append: true, ..root }
        };
        (0..10).map(version).collect()
    }
}

fn kept_despite(judge: &Judge, series: &[Root], is_unfit: impl Fn(&Root) -> bool) -> BTreeSet<Version> {
    let mut series = series.to_vec();
    let verdict = judge.verdict(&mut series, is_unfit);
    series.iter().zip(verdict).filter(|(_, reasons)| !reasons.is_empty()).map(|(root, _)| root.version).collect()
}

#[test]
fn nothing_that_a_thief_states_expires_a_backup_that_would_have_stayed() {
    for (seed, mut dice) in Dice::each(3000) {
        let (judge, keys) = (dice.judge(), 1 + dice.roll(2) * 5);
        let mut series = [dice.series(0, 40, keys, false), dice.series(440, 5, keys, false)].concat();
        series.iter_mut().for_each(|root| root.by_append = dice.roll(4) > 0);
        let trusted = Vec::from_iter(series.iter().filter(|root| !root.is_on_probation(judge.now_ms)).cloned());
        let would_stay = |root: &&Root| {
            let beside = Vec::from_iter(trusted.iter().filter(|it| it != root).chain([*root]).cloned());
            // A version on top of a marker ends its need.
            !root.is_delete_marker() && kept_despite(&judge, &beside, |_| false).contains(&root.version)
        };
        let before = BTreeSet::from_iter(series.iter().filter(would_stay).map(|root| root.version));
        series.extend(dice.series(500, 5, keys + 1, true));
        let after = kept_despite(&judge, &series, |_| false);
        assert!(before.is_subset(&after), "seed {seed}: {before:?}, then {after:?}");
    }
}

#[test]
fn the_versions_of_a_token_that_was_revoked_in_time_never_displace_any() {
    let junk = |hour| Root { facts: Facts { is_disowned: true, ..Facts::default() }, ..root(hour) };
    let last = judge(Policy { last: 1, ..Policy::default() }, 9000);
    assert_eq!(survivors(&last, [root(0), root(1), junk(2), junk(3)]), [1, 2, 3]);
    assert_eq!(survivors(&last, [root(1), junk(2), junk(3), root(4)]), [4]);
}

#[test]
fn what_nobody_has_proved_displaces_nothing_until_somebody_gives_their_word() {
    let last = judge(Policy { last: 1, ..Policy::default() }, 9000);
    let (now, trusting) =
        (Judge { trusts_appends: true, ..last.clone() }, Judge { trusts_unproved: true, ..last.clone() });
    let unproved = Facts { is_unproved: true, ..Facts::default() };
    let unheard = Facts { awaits_source: true, ..Facts::default() };
    for (facts, reason, with_word, without) in
        [(unproved, Reason::Unproved, &trusting, &now), (unheard, Reason::Unheard, &now, &trusting)]
    {
        let doubted = |hour| Root { facts: facts.clone(), ..root(hour) };
        let series = || [root(0), root(1), doubted(2), doubted(3)];
        assert_eq!(last.verdict(&mut series(), |_| false)[..3], [vec![], vec![reason], vec![reason]]);
        assert_eq!([survivors(without, series()), survivors(with_word, series())], [vec![1, 2, 3], vec![3]]);
        assert_eq!(survivors(&last, [root(1), doubted(2), doubted(3), root(4)]), [4]);
    }
}

#[test]
fn no_unproved_version_expires_a_backup_that_would_have_stayed() {
    for (seed, mut dice) in Dice::each(2000) {
        let (judge, keys) = (dice.judge(), 1 + dice.roll(2) * 5);
        let mut series = dice.series(0, 40, keys, seed % 4 == 0);
        let mut before = kept_despite(&judge, &series, |_| false);
        series.iter().filter(|root| root.is_delete_marker()).for_each(|marker| _ = before.remove(&marker.version));
        for mut root in dice.series(200, 20, keys + 1, seed % 2 == 0) {
            *[&mut root.facts.is_unproved, &mut root.facts.awaits_source][dice.roll(2) as usize] = true;
            root.version.0 += 1 << 40;
            series.push(root);
        }
        let after = kept_despite(&judge, &series, |_| false);
        assert!(before.is_subset(&after), "seed {seed}: {before:?}, then {after:?}");
    }
}

#[test]
fn finding_versions_unfit_only_adds_to_what_is_kept() {
    for (seed, mut dice) in Dice::each(2000) {
        let (judge, keys, unfit) = (dice.judge(), 1 + dice.roll(2) * 5, dice.roll(u64::MAX));
        let series = dice.series(200, 60, keys, seed % 4 == 0);
        let after = kept_despite(&judge, &series, |root| unfit >> (root.version.0 % 64) & 1 == 1);
        assert!(kept_despite(&judge, &series, |_| false).is_subset(&after), "seed {seed}");
    }
}

#[test]
fn r24_a_version_that_has_expired_would_expire_beside_its_successors_alone() {
    for (seed, mut dice) in Dice::each(2000) {
        let (judge, keys) = (Judge { trusts_dates: true, ..dice.judge() }, 1 + dice.roll(2) * 5);
        let (mut series, mut inquiry) = (dice.series(200, 60, keys, false), Inquiry::default());
        series.retain(|root| !root.is_delete_marker() && root.bytes > 0 && root.time_ms < judge.now_ms);
        series.iter_mut().for_each(|root| root.began_ms = root.time_ms);
        let (verdict, _) = inquiry.judge(&judge, &mut series);
        let successors = Vec::from_iter(inquiry.successors(&series).into_iter().cloned());
        for (root, _) in series.iter().zip(verdict).filter(|(_, reasons)| reasons.is_empty()) {
            let kept = kept_despite(&judge, &[&successors[..], std::slice::from_ref(root)].concat(), |_| false);
            assert!(!kept.contains(&root.version) && !successors.contains(root), "seed {seed}: {}", root.version);
        }
    }
}

#[test]
fn no_successor_expires() {
    for (seed, mut dice) in Dice::each(3000) {
        let (judge, keys) = (dice.judge(), 1 + dice.roll(2) * 5);
        let (mut series, mut inquiry) = (dice.series(200, 60, keys, true), Inquiry::default());
        let (verdict, _) = inquiry.judge(&judge, &mut series);
        let successors = inquiry.successors(&series);
        assert!(
            series.iter().zip(verdict).all(|(root, it)| !it.is_empty() || !successors.contains(&root)),
            "seed {seed}"
        );
    }
}

#[test]
fn a_directory_gives_way_only_to_one_that_has_its_mounts_or_has_accepted_their_loss() {
    let with = |hour, mounts, covered: &[u64]| {
        let facts =
            Facts { mounts, missing_mounts: covered.into(), place: Some([1; 16]), ..Facts::of(Kind::Directory) };
        Root { facts, ..root(hour) }
    };
    let displaces =
        |new| survivors(&judge(Policy { last: 1, ..Policy::default() }, 9), [with(0, Some(7), &[7]), new]) == [1];
    assert!(displaces(with(1, Some(7), &[7])) && displaces(with(1, Some(8), &[7, 8])) && displaces(with(1, None, &[])));
    assert!(!displaces(with(1, Some(8), &[8])), "it was compared with none, though it has the same key");
    assert!(displaces(with(1, Some(8), &[])), "1870718e does not say what it was compared with");
}
