//! The order in which the backups of a series were written, and where their dates contradict it.

use std::collections::BTreeMap;

use super::Backup;
use crate::{Root, WriteOrder};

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

/// Epochs can be compared only within one grid. `None` stands for this one.
fn grid_and_epoch(root: &Root) -> Option<(Option<u64>, u64)> {
    Some((root.facts.origin.as_ref().map(|origin| origin.grid), root.facts.order?.epoch.0))
}

/// Sorts by ever better evidence: dates, then epochs, then each machine's uptime, and last each key's versions.
pub(super) fn sort_as_written(series: &mut [Root]) {
    series.sort_by_key(|root| root.time_ms);
    sort_within(series, grid_and_epoch);
    sort_within(series, |root| root.facts.order.filter(|it| it.boot != 0).map(|it| (it.boot, it.uptime_ms)));
    sort_within(series, |root| Some((root.key.clone(), root.order())));
}

/// Sorts the members of each group by their ranks, among the places that the group has.
fn sort_within<G: Ord, R: Ord + Copy>(series: &mut [Root], group_and_rank: impl Fn(&Root) -> Option<(G, R)>) {
    let mut groups = BTreeMap::<G, (Vec<usize>, Vec<(R, Root)>)>::new();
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

/// The places of a sorted series as they would be if a clock was wrong, and nothing says which: in the order of the
/// dates, without the backups that may be dated too late, and without those that may be dated too early.
pub(super) fn other_readings(series: &[Backup], latest_ms: u64) -> [Vec<usize>; 3] {
    let times = series.iter().map(|backup| backup.root.time_ms).enumerate();
    let mut by_date = Vec::from_iter(0..series.len());
    by_date.sort_by_key(|&place| series[place].root.time_ms);
    let (mut not_ahead, mut next_ms) = (Vec::new(), latest_ms);
    for (place, time_ms) in times.clone().rev() {
        not_ahead.extend((time_ms <= next_ms).then_some(place));
        next_ms = next_ms.min(time_ms);
    }
    not_ahead.reverse();
    let (mut not_behind, mut last_ms) = (Vec::new(), 0);
    for (place, time_ms) in times.filter(|(_, time_ms)| *time_ms <= latest_ms) {
        not_behind.extend((time_ms >= last_ms).then_some(place));
        last_ms = last_ms.max(time_ms);
    }
    [by_date, not_ahead, not_behind]
}
