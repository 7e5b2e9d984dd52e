//! The order in which the backups of a series were written, and where their dates contradict it.

use std::{
    borrow::Borrow,
    collections::{BTreeMap, BTreeSet},
};

use super::Backup;
use crate::{Root, WriteOrder};

/// A domain holds its own versions, and copies of 15 others at most.
const MAX_GRIDS: usize = 16;

/// For each backup of a sorted series, how many of those that `count` were written after it, whatever their dates say.
pub(super) fn surely_newer(series: &[Backup], counts: impl Fn(&Backup) -> bool) -> Vec<usize> {
    let mut epochs = Vec::from_iter(series.iter().filter(|it| counts(it)).filter_map(|it| grid_and_epoch(it.root)));
    epochs.sort();
    let (mut of_key, mut of_boot, mut newer) = (BTreeMap::new(), BTreeMap::new(), vec![0; series.len()]);
    for (place, backup) in series.iter().enumerate().rev() {
        let root = backup.root;
        let pass = |passed: &mut usize| std::mem::replace(passed, *passed + usize::from(counts(backup)));
        let by_order = root.facts.order.zip(grid_and_epoch(root)).map_or(0, |(WriteOrder { boot, .. }, epoch)| {
            let in_its_epoch = if boot == 0 { 0 } else { pass(of_boot.entry((boot, epoch)).or_default()) };
            let end_of_its_grid = epochs.partition_point(|other| other.0 <= epoch.0);
            in_its_epoch + end_of_its_grid - epochs.partition_point(|&other| other <= epoch)
        });
        newer[place] = by_order.max(pass(of_key.entry(&root.key).or_default()));
    }
    newer
}

/// Epochs can be compared only within one grid.
fn grid_and_epoch(root: &Root) -> Option<(Option<u64>, u64)> {
    Some((root.first_grid(), root.facts.order?.epoch.0))
}

impl Borrow<Root> for Backup<'_> {
    fn borrow(&self) -> &Root {
        self.root
    }
}

/// Sorts by ever better evidence: dates, then epochs, then each machine's uptime, and last each key's versions.
pub(super) fn sort_as_written<T: Borrow<Root> + Clone>(series: &mut [T]) {
    series.sort_by_key(|it| it.borrow().time_ms);
    sort_within(series, grid_and_epoch);
    sort_within(series, |root| root.facts.order.filter(|it| it.boot != 0).map(|it| (it.boot, it.uptime_ms)));
    sort_within(series, |root| Some((root.key.clone(), root.order())));
}

/// Sorts the members of each group by their ranks, among the places that the group has.
fn sort_within<T: Borrow<Root> + Clone, G: Ord, R: Ord + Copy>(
    series: &mut [T],
    group_and_rank: impl Fn(&Root) -> Option<(G, R)>,
) {
    let mut groups = BTreeMap::<G, Vec<(R, usize)>>::new();
    for (place, member) in series.iter().enumerate() {
        if let Some((group, rank)) = group_and_rank(member.borrow()) {
            groups.entry(group).or_default().push((rank, place));
        }
    }
    for group in groups.into_values().filter(|group| !group.is_sorted()) {
        let mut members = Vec::from_iter(group.iter().map(|&(rank, place)| (rank, series[place].clone())));
        members.sort_by_key(|(rank, _)| *rank);
        group.into_iter().zip(members).for_each(|((_, place), (_, member))| series[place] = member);
    }
}

/// Puts each of the `others` among the sorted backups that are `believed`, as late as its end or its key allows. It
/// displaces none and is no evidence, so nothing that one of them states bears on another.
pub(super) fn interleave<'a>(believed: &[Backup<'a>], others: &[Backup<'a>]) -> Vec<Backup<'a>> {
    let mut earliest_from = Vec::from_iter(believed.iter().map(|backup| backup.root.time_ms));
    for place in (1..believed.len()).rev() {
        earliest_from[place - 1] = earliest_from[place - 1].min(earliest_from[place]);
    }
    let ends = BTreeMap::from_iter(believed.iter().zip(1..).map(|(it, end)| ((&it.root.key, it.root.order()), end)));
    let mut all = Vec::from_iter(others.iter().map(|backup @ Backup { root, .. }| {
        let by_date = earliest_from.partition_point(|time_ms| *time_ms <= root.time_ms);
        let previous = ends.range(..(&root.key, root.order())).next_back().filter(|((key, _), _)| **key == root.key);
        let place = by_date.max(previous.map_or(0, |(_, end)| *end));
        (place, Backup { displaces: false, is_believed: false, ..*backup })
    }));
    all.extend(believed.iter().copied().enumerate());
    all.sort_by_key(|(place, _)| *place);
    all.into_iter().map(|(_, backup)| backup).collect()
}

/// The places of a sorted series in the order in which its backups began. A slow one may have older data than those that
/// overtook it. No backup passes one that began after it had ended: that shows a wrong clock, and no overlap.
pub(super) fn as_begun(series: &[Backup]) -> Vec<usize> {
    let (mut stretch, mut last_start_ms) = (0, 0);
    in_order_of(series.iter().map(|backup| {
        let start_ms = backup.began_ms().min(backup.time_ms());
        if backup.is_believed {
            stretch += usize::from(std::mem::replace(&mut last_start_ms, start_ms) > backup.time_ms());
        }
        (stretch, start_ms)
    }))
}

/// The places of a sorted series if each date that is after a later one of its key and grid was ahead. Only dates may have
/// placed one grid's versions among another's.
pub(super) fn as_merged_anew(series: &[Backup]) -> Vec<usize> {
    let mut earliest = BTreeMap::new();
    let dates = Vec::from_iter(series.iter().rev().map(|&Backup { root, is_believed, .. }| {
        let later_ms = earliest.entry((&root.key, root.first_grid())).or_insert(u64::MAX);
        let date_ms = root.time_ms.min(*later_ms);
        *later_ms = if is_believed { date_ms } else { *later_ms };
        date_ms
    }));
    let is_merged = earliest.keys().zip(earliest.keys().skip(1)).any(|(one, next)| one.0 == next.0);
    if is_merged { in_order_of(dates.into_iter().rev()) } else { Vec::from_iter(0..series.len()) }
}

/// For each grid that has written to a sorted series, its places without the other grids' versions that may be older than one
/// of that grid's, though they stand after it.
pub(super) fn without_rivals(series: &[Backup]) -> Vec<Vec<usize>> {
    let grids = BTreeSet::from_iter(series.iter().map(|backup| backup.root.first_grid()));
    let as_seen_by = |grid: &Option<u64>| {
        let mut earlier = BTreeMap::<_, Vec<&Root>>::new();
        let is_certain = |place: &usize| {
            let root = series[*place].root;
            let own = earlier.entry(&root.key).or_default();
            own.extend((root.first_grid() == *grid).then_some(root));
            root.first_grid() == *grid || !own.iter().rev().any(|it| it.may_be_newer_than(root))
        };
        (0..series.len()).filter(is_certain).collect()
    };
    grids.iter().filter(|_| grids.len() > 1).take(MAX_GRIDS).map(as_seen_by).collect()
}

/// A sorted series as it would be dated if the clocks have been behind: by the guarded time, and then with each backup that
/// is dated before an earlier one at the earliest and at the latest time that it can have.
pub(super) fn as_redated<'a>(series: &[Backup<'a>], latest_ms: u64) -> [Vec<Backup<'a>>; 3] {
    let redate = |backup: &Backup<'a>, time_ms: u64| Backup { lag_ms: time_ms - backup.root.time_ms, ..*backup };
    let guarded =
        |it: &Backup<'a>| redate(it, it.root.time_ms.max(if it.root.is_copy() { 0 } else { it.root.arrived_ms }));
    let mut last_ms = 0;
    let earliest = Vec::from_iter(series.iter().map(|backup @ Backup { root, .. }| {
        let time_ms = root.time_ms.max(last_ms);
        last_ms = if backup.is_believed && time_ms <= latest_ms { time_ms } else { last_ms };
        redate(backup, time_ms)
    }));
    let (mut latest, mut next_ms) = (earliest.clone(), 0);
    for backup in latest.iter_mut().rev() {
        match backup.lag_ms {
            0 if backup.is_believed => next_ms = backup.time_ms(),
            0 => {}
            _ => *backup = redate(backup, backup.time_ms().max(next_ms)),
        }
    }
    [series.iter().map(guarded).collect(), earliest, latest]
}

fn in_order_of<R: Ord>(ranks: impl Iterator<Item = R>) -> Vec<usize> {
    let mut ranked = Vec::from_iter(ranks.zip(0..));
    ranked.sort();
    ranked.into_iter().map(|(_, place)| place).collect()
}

pub(super) type Dating = fn(&Root) -> u64;

/// The places of a sorted series as they would be if a `date` was wrong, and nothing says which: in the order of the
/// dates, without the backups that may be dated too late, and without those that may be dated too early.
pub(super) fn other_readings(series: &[Backup], date: Dating, latest_ms: u64) -> [Vec<usize>; 3] {
    let dates = series.iter().map(|backup| date(backup.root)).enumerate();
    let by_date = in_order_of(dates.clone().map(|(_, date_ms)| date_ms));
    let (mut not_ahead, mut next_ms) = (Vec::new(), latest_ms);
    for (place, date_ms) in dates.clone().rev() {
        not_ahead.extend((date_ms <= next_ms).then_some(place));
        next_ms = if series[place].is_believed { next_ms.min(date_ms) } else { next_ms };
    }
    not_ahead.reverse();
    let (mut not_behind, mut last_ms) = (Vec::new(), 0);
    for (place, date_ms) in dates.filter(|(_, date_ms)| *date_ms <= latest_ms) {
        not_behind.extend((date_ms >= last_ms).then_some(place));
        last_ms = if series[place].is_believed { last_ms.max(date_ms) } else { last_ms };
    }
    [by_date, not_ahead, not_behind]
}
