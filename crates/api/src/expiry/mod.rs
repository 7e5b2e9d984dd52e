//! Retention: which versions of a series to keep. It is a pure function of their plain fields, the time and a time zone.
//!
//! A doubt only ever adds to what is kept. The series is judged as it stands, and again as it would be if the doubt were
//! justified, and a version goes only if it goes every time.

mod compared;
mod inquiry;
mod kept;
mod order;
mod rules;
#[cfg(test)]
mod tests;

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub use jiff::tz::TimeZone;

use self::order::{
    Dating, as_begun, as_merged_anew, as_redated, interleave, other_readings, sort_as_written, surely_newer,
    without_rivals,
};
pub use self::{
    inquiry::Inquiry,
    rules::{NamedRules, Policy},
};
use crate::{
    Doubt, Facts, Root,
    precedence::{MAX_SKEW_MS, last_rival},
};

/// For this long, a version pushes no older one out if its token may not delete. The token may have been stolen.
pub const PROBATION: Duration = Duration::from_secs(7 * 24 * 3600);
/// The rules are applied once for each set of mounts. Versions with older sets displace none.
const MAX_SETS_OF_MOUNTS: usize = 16;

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
    /// Whether to do without the [`PROBATION`], and so without word from a copy's source.
    pub trusts_appends: bool,
    /// Whether [unproved](Facts::is_unproved) versions displace others.
    pub trusts_unproved: bool,
    /// Whether the caller looks into each directory that [may be hollow](Root::may_be_hollow).
    pub reads_catalogs: bool,
    /// Whether S3's delete markers can expire.
    pub deletes_markers: bool,
    /// Whether the series is that of all keys under a prefix, however few those are.
    pub together: bool,
}

/// Why a version is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// The name of a field of the [`Policy`].
    Rule(&'static str),
    /// The rules would keep it if some date were wrong.
    DoubtfulDate,
    /// Only slower backups that began before it have taken its place.
    BeganLater,
    /// Only its date says that it is older than those that are kept.
    UnknownOrder,
    /// Only versions that are on [`PROBATION`] have taken its place.
    Probation,
    /// Only copies whose source has not vouched for them have taken its place.
    Unheard,
    /// Only unproved versions have taken its place.
    Unproved,
    /// Only versions whose token was revoked during their probation have taken its place.
    Revoked,
    /// Only directories that may have no files have taken its place.
    Unexamined,
    /// Only copies of another domain have taken its place.
    OtherSource,
    /// It has mounts, and only backups that may lack them have taken its place.
    OtherMounts,
    Locked,
    /// Without this delete marker, its key would show a version that the marker hides.
    HidesAVersion,
    /// It is a delete marker, which only its bucket's rules delete.
    LeftToS3,
}

impl Reason {
    pub fn name(self) -> &'static str {
        match self {
            Self::Rule(name) => name,
            Self::DoubtfulDate => "doubtful date",
            Self::BeganLater => "began later",
            Self::UnknownOrder => "unknown order",
            Self::Probation => "newer ones on probation",
            Self::Unheard => "newer ones await their source",
            Self::Unproved => "newer ones are unproved",
            Self::Unexamined => "newer ones may be empty",
            Self::OtherSource => "newer ones of another source",
            Self::OtherMounts => "newer ones may lack a mount",
            Self::Locked => "locked",
            Self::Revoked => "newer ones by a revoked token",
            Self::LeftToS3 => "left to S3",
            Self::HidesAVersion => "hides a version",
        }
    }
}

/// For each version of a series, why it is kept. One with no reason has expired.
pub type Verdict = Vec<Vec<Reason>>;

/// A version's flaws, as a set of bits, and the mounts that it has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Grade(u8, Mounts);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Mounts {
    All,
    /// Repeats those that are missing until it is full.
    AllBut([u64; Facts::MAX_MISSING_MOUNTS]),
    Unknown,
}

impl Grade {
    const DISTRUSTED: u8 = 1;
    const INCOMPLETE: u8 = 2;
    const MAY_LACK_A_MOUNT: u8 = 4 | Self::DISTRUSTED;
    const LACKS_A_MOUNT: u8 = 8 | Self::MAY_LACK_A_MOUNT | Self::INCOMPLETE;
    const EMPTY: u8 = 16 | Self::LACKS_A_MOUNT;
    const DELETE_MARKER: u8 = 32 | Self::EMPTY;
    const UNPROVED: u8 = 64;

    pub fn of(root: &Root, together: bool) -> Self {
        let doubt = match root.facts.doubt {
            None => 0,
            Some(Doubt::Other | Doubt::KeptChanging | Doubt::UntrustedPipe) => Self::DISTRUSTED,
            Some(Doubt::MountUnchecked) => Self::MAY_LACK_A_MOUNT,
            Some(Doubt::MountMissing) => Self::LACKS_A_MOUNT,
        };
        let flaws = [
            (root.is_incomplete(), Self::INCOMPLETE),
            (root.facts.has_files == Some(false) || root.bytes == 0 && together, Self::EMPTY),
            (root.is_delete_marker(), Self::DELETE_MARKER),
        ];
        let mounts = match &root.facts.missing_mounts[..] {
            _ if !root.facts.may_lack_a_mount() => Mounts::All,
            [] => Mounts::Unknown,
            missing => Mounts::AllBut(std::array::from_fn(|place| missing[place % missing.len()])),
        };
        Self(flaws.into_iter().filter(|(has_it, _)| *has_it).fold(doubt, |all, (_, flaw)| all | flaw), mounts)
    }

    /// For a mirror, which goes by grades alone. To a judge, an unproved or disowned version does not even displace another such.
    pub fn with_proof_of(self, root: &Root) -> Self {
        Self(self.0 | if root.facts.is_unproved || root.facts.is_disowned { Self::UNPROVED } else { 0 }, self.1)
    }

    /// A version takes the place only of those that have each of its flaws.
    pub fn may_displace(self, other: Self) -> bool {
        let has_its_mounts = match (self.1, other.1) {
            (Mounts::AllBut(own), Mounts::AllBut(others)) => own.iter().all(|mount| others.contains(mount)),
            (own, _) => own == Mounts::All,
        };
        self.0 & other.0 == self.0 && has_its_mounts
    }
}

/// A version as the rules see it.
#[derive(Clone, Copy)]
struct Backup<'a> {
    root: &'a Root,
    /// Its place in the verdict on the whole series.
    index: usize,
    grade: Grade,
    /// Whether it takes a place from older backups.
    displaces: bool,
    /// Whether its dates are evidence against those of others.
    is_believed: bool,
    /// Set once it has taken a place, in any reading of the series.
    is_successor: &'a Cell<bool>,
    /// How far its dates are taken to be behind.
    lag_ms: u64,
}

impl Backup<'_> {
    fn began_ms(&self) -> u64 {
        self.root.began_ms.saturating_add(self.lag_ms)
    }

    fn time_ms(&self) -> u64 {
        self.root.time_ms.saturating_add(self.lag_ms)
    }
}

impl Root {
    /// Whether a token that may have been stolen wrote it. See [`PROBATION`].
    pub fn is_on_probation(&self, now_ms: u64) -> bool {
        let age = Duration::from_millis(now_ms.saturating_sub(self.arrived_ms));
        self.by_append && age < PROBATION || self.facts.is_disowned
    }

    /// Whether it may take the place of another version, with nobody's word for it.
    pub fn is_believed(&self, now_ms: u64) -> bool {
        self.disbelief(now_ms, false, false).is_none()
    }

    /// Why it takes no other's place. Of several reasons, this is the one that lasts longest.
    fn disbelief(&self, now_ms: u64, trusts_appends: bool, trusts_unproved: bool) -> Option<Reason> {
        match self.facts {
            Facts { is_unproved: true, .. } if !trusts_unproved => Some(Reason::Unproved),
            _ if trusts_appends => None,
            Facts { is_disowned: true, .. } => Some(Reason::Revoked),
            _ if self.is_on_probation(now_ms) => Some(Reason::Probation),
            Facts { awaits_source, .. } => awaits_source.then_some(Reason::Unheard),
        }
    }
}

impl Judge {
    /// Sorts a series of one domain in the order of writing, as far as that is known, and judges it. `is_unfit` names
    /// the versions that displace none for a reason that their fields do not tell, such as lost blocks.
    pub fn verdict(&self, series: &mut [Root], is_unfit: impl Fn(&Root) -> bool) -> Verdict {
        self.verdict_and_successors(series, is_unfit).0
    }

    /// Also says of each version whether the verdict on others rests on it.
    fn verdict_and_successors(&self, series: &mut [Root], is_unfit: impl Fn(&Root) -> bool) -> (Verdict, Vec<bool>) {
        sort_as_written(series);
        let successors = vec![Cell::new(false); series.len()];
        let all = backups(series, &successors, self.together);
        let mut verdict = vec![Vec::new(); series.len()];
        let believed = self.hear_with_probation(&all, &is_unfit, None, &mut verdict);
        for of_one_source in by_source(&all) {
            self.hear_with_probation(&of_one_source, &is_unfit, Some(Reason::OtherSource), &mut verdict);
        }
        self.keep_uncompared(&all, &is_unfit, &mut verdict);
        // What stays because of versions that are not believed names the reason of the next of those.
        let mut next = Reason::Probation;
        for (root, reasons) in series.iter().zip(&mut verdict).rev() {
            if *reasons == [Reason::Probation] {
                *reasons = vec![next];
            }
            next = self.disbelief(root).unwrap_or(next);
            reasons.extend(root.is_locked(self.now_ms).then_some(Reason::Locked));
            reasons.extend((root.is_delete_marker() && !self.deletes_markers).then_some(Reason::LeftToS3));
        }
        keep_last_rivals(series, &mut verdict);
        keep_markers(&all, &mut verdict);
        keep_markers(&believed, &mut verdict);
        let is_successor = |it: &Backup| it.is_successor.get() || verdict[it.index] == [Reason::UnknownOrder];
        let successors = all.iter().map(is_successor).collect();
        (verdict, successors)
    }

    fn disbelief(&self, root: &Root) -> Option<Reason> {
        root.disbelief(self.now_ms, self.trusts_appends, self.trusts_unproved)
    }

    /// Adds to `verdict` what the series keeps, with and without those that are not believed. Returns the others.
    fn hear_with_probation<'a>(
        &self,
        series: &[Backup<'a>],
        is_unfit: &dyn Fn(&Root) -> bool,
        reason: Option<Reason>,
        verdict: &mut Verdict,
    ) -> Vec<Backup<'a>> {
        self.hear(series, is_unfit, reason, verdict);
        let (mut believed, on_probation): (Vec<_>, Vec<_>) =
            series.iter().copied().partition(|it| self.disbelief(it.root).is_none());
        if !on_probation.is_empty() {
            let reason = Some(Reason::Probation);
            // A thief chooses keys, dates and the write order, so the others are sorted and judged by themselves.
            sort_as_written(&mut believed);
            self.hear(&believed, is_unfit, reason, verdict);
            self.hear(&interleave(&believed, &on_probation), is_unfit, reason, verdict);
        }
        believed
    }

    /// Adds to `verdict` what one order of the series keeps: as it is, and if those that may have no files or are unfit
    /// displace none. `reason` takes the place of the rules' own.
    fn hear(&self, series: &[Backup], is_unfit: &dyn Fn(&Root) -> bool, reason: Option<Reason>, verdict: &mut Verdict) {
        let is_unexamined = |root: &Root| !self.reads_catalogs && root.may_be_hollow();
        let mut add = |series: &[Backup], reason: Option<Reason>| {
            for (backup, reasons) in series.iter().zip(self.with_deleted_keys(series)) {
                if verdict[backup.index].is_empty() && !reasons.is_empty() {
                    verdict[backup.index] = reason.map_or(reasons, |reason| vec![reason]);
                }
            }
        };
        let mut add_with_unfit = |series: &[Backup], reason| {
            add(series, reason);
            disarmed(series, is_unfit).inspect(|series| add(series, reason));
        };
        add_with_unfit(series, reason);
        disarmed(series, &is_unexamined).inspect(|series| add_with_unfit(series, reason.or(Some(Reason::Unexamined))));
    }

    /// What S3 has deleted is kept as other versions are, so that the deletion can be undone. But it must displace none of
    /// them, so they are judged again without it.
    fn with_deleted_keys(&self, series: &[Backup]) -> Verdict {
        let mut verdict = self.with_doubts(series);
        let markers = series.iter().enumerate().filter(|(_, it)| it.is_believed && it.root.is_delete_marker());
        let last_markers = BTreeMap::from_iter(markers.map(|(place, backup)| (&backup.root.key, place)));
        let others = series.iter().enumerate().filter(|(place, it)| last_markers.get(&it.root.key) < Some(place));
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
        let has_several_keys = has_several_keys(series);
        // The order of one key's versions is certain, so only their periods can be in doubt. So it is with wrong starts.
        let periods = Policy { last: 0, ..self.policy };
        let latest_ms = self.now_ms.saturating_add(MAX_SKEW_MS);
        // A start that is after its backup's end is as wrong as one in the future.
        let start =
            |it: &Root| if it.began_ms > it.time_ms.saturating_add(MAX_SKEW_MS) { u64::MAX } else { it.began_ms };
        let dates: [(_, Dating); 2] =
            [(if has_several_keys { self.policy } else { periods }, |root| root.time_ms), (periods, start)];
        let mut read = |policy: Policy, series: &[Backup], places: Vec<usize>, reason| {
            if !places.iter().copied().eq(0..series.len()) || series.iter().any(|backup| backup.lag_ms > 0) {
                let kept = policy.apply(&Vec::from_iter(places.iter().map(|&place| series[place])), &self.zone);
                spare(&mut verdict, places.into_iter().zip(kept.iter().map(|it| !it.is_empty())), reason);
            }
        };
        read(self.policy, series, as_begun(series), Reason::BeganLater);
        read(self.policy, series, as_merged_anew(series), Reason::DoubtfulDate);
        for (policy, date) in dates {
            for places in other_readings(series, date, latest_ms) {
                read(policy, series, places, Reason::DoubtfulDate);
            }
        }
        let [guarded, earliest, latest] = as_redated(series, latest_ms);
        let (as_written, within) = (|| Vec::from_iter(0..series.len()), self.policy.within);
        read(self.policy, &guarded, as_begun(&guarded), Reason::DoubtfulDate);
        read(periods, &guarded, as_written(), Reason::DoubtfulDate);
        read(periods, &earliest, as_written(), Reason::DoubtfulDate);
        read(Policy { within, ..Policy::default() }, &latest, as_written(), Reason::DoubtfulDate);
        for places in without_rivals(series) {
            read(self.policy, series, places, Reason::UnknownOrder);
        }
        if has_several_keys {
            let is_ahead = series.iter().map(|backup| backup.root.time_ms > latest_ms);
            spare(&mut verdict, is_ahead.enumerate(), Reason::DoubtfulDate);
        }
        // A wrong date contradicts nothing if its backup records no order, or if another machine wrote the others of its
        // epoch. So each backup that may be among the newest is kept. Every rule keeps the newest.
        if has_several_keys && !self.trusts_dates {
            for grade in BTreeSet::from_iter(series.iter().map(|backup| backup.grade)) {
                let newer = surely_newer(series, |backup| backup.displaces && backup.grade.may_displace(grade));
                let may_be_newest =
                    |place: usize| series[place].grade == grade && newer[place] < self.policy.last.max(1);
                spare(&mut verdict, (0..series.len()).map(|place| (place, may_be_newest(place))), Reason::UnknownOrder);
            }
        }
        verdict
    }
}

fn backups<'a>(series: &'a [Root], successors: &'a [Cell<bool>], together: bool) -> Vec<Backup<'a>> {
    let mut told_apart = BTreeSet::new();
    for mounts in series.iter().rev().map(|root| Grade::of(root, together).1) {
        told_apart.extend((told_apart.len() < MAX_SETS_OF_MOUNTS).then_some(mounts));
    }
    let backup = |(index, root): (usize, &'a Root)| {
        let grade = match Grade::of(root, together) {
            Grade(flaws, mounts @ Mounts::AllBut(_)) if !told_apart.contains(&mounts) => Grade(flaws, Mounts::Unknown),
            grade => grade,
        };
        let displaces = grade.1 != Mounts::Unknown;
        Backup { root, index, grade, displaces, is_believed: true, is_successor: &successors[index], lag_ms: 0 }
    };
    series.iter().enumerate().map(backup).collect()
}

/// If a series has copies of several domains, which their salts tell apart: for each, the series without the others.
fn by_source<'a>(series: &[Backup<'a>]) -> Vec<Vec<Backup<'a>>> {
    let source = |backup: &Backup| backup.root.is_copy().then_some(backup.root.salt.0);
    let sources = BTreeSet::from_iter(series.iter().filter_map(source));
    let only = |one| series.iter().filter(|it| source(it).is_none_or(|own| own == one)).copied().collect();
    if sources.len() > 1 { sources.into_iter().map(only).collect() } else { Vec::new() }
}

fn has_several_keys(series: &[Backup]) -> bool {
    series.iter().any(|backup| backup.root.key != series[0].root.key)
}

/// The series in which those that are `doubted` displace none, unless that changes nothing.
fn disarmed<'a>(series: &[Backup<'a>], doubted: &dyn Fn(&Root) -> bool) -> Option<Vec<Backup<'a>>> {
    let disarm = |backup: &Backup<'a>| Backup { displaces: backup.displaces && !doubted(backup.root), ..*backup };
    series.iter().any(|backup| backup.displaces && doubted(backup.root)).then(|| series.iter().map(disarm).collect())
}

/// Keeps the versions at these places for this reason, if it applies to them and they have no other.
fn spare(verdict: &mut Verdict, places: impl Iterator<Item = (usize, bool)>, reason: Reason) {
    for (place, applies) in places {
        if applies && verdict[place].is_empty() {
            verdict[place].push(reason);
        }
    }
}

/// Keeps a version that may be newer than all that stay of its key.
fn keep_last_rivals(series: &[Root], verdict: &mut Verdict) {
    let mut with_copies = BTreeMap::from_iter(series.iter().filter(|it| it.is_copy()).map(|it| (&it.key, Vec::new())));
    for (place, root) in series.iter().enumerate() {
        with_copies.entry(&root.key).and_modify(|places| places.push(place));
    }
    for places in with_copies.into_values() {
        let (going, staying): (Vec<_>, Vec<_>) = places.into_iter().partition(|&place| verdict[place].is_empty());
        let [going_roots, staying] = [&going, &staying].map(|places| places.iter().map(|&place| &series[place]));
        if let Some(rival) = last_rival(going_roots, staying) {
            spare(verdict, going.iter().map(|&it| (it, series[it].version == rival.version)), Reason::UnknownOrder);
        }
    }
}

/// Keeps a delete marker on each object that stays and has one, even beneath newer objects, which a later run may delete. A
/// copied marker may hide an object that has yet to be copied, so one of those stays too.
fn keep_markers(series: &[Backup], verdict: &mut Verdict) {
    let (mut markers, mut hiding) = (BTreeMap::new(), Vec::<&Backup>::new());
    for backup @ &Backup { root, index, .. } in series.iter().rev() {
        match (root.is_delete_marker(), verdict[index].is_empty()) {
            (true, true) => _ = markers.entry(&root.key).or_insert(backup),
            (true, false) => hiding.extend(markers.insert(&root.key, backup)),
            (false, true) => {}
            (false, false) => hiding.extend(markers.remove(&root.key)),
        }
    }
    hiding.extend(markers.into_values().filter(|marker| marker.root.is_copy()));
    spare(verdict, hiding.into_iter().map(|marker| (marker.index, true)), Reason::HidesAVersion);
}
