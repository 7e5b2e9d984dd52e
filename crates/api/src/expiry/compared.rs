//! A directory with mounts gives way only to versions that cannot lack one unnoticed.
//!
//! A backup is compared with the last of its key, its series and its path, if the grid remembers that. It may have forgotten, or
//! all three may be new. So the comparison is made again here, by the hashes of their mounts, which needs no memory.

use std::collections::{BTreeMap, BTreeSet};

use super::{Backup, Judge, Reason, Verdict};
use crate::{Key, Root, Series, Trail};

/// The rules are applied once for each set of mounts that would lose a version. Versions with older sets stay.
const MAX_COMPARED_SETS: usize = 64;

/// What versions have in common that are taken to be of one source.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Bond<'a> {
    Key(&'a Key),
    Series(&'a Series),
    Path([u8; Trail::PATH_BYTES]),
}

fn bonds(root: &Root) -> impl Iterator<Item = Bond<'_>> {
    let path = root.facts.place.and_then(|place| place.first_chunk().copied()).map(Bond::Path);
    [Bond::Key(&root.key), Bond::Series(&root.series)].into_iter().chain(path)
}

/// Whether `root` may take the place of the versions that have these `mounts`, and these bonds among them.
fn stands_in_for(root: &Root, mounts: Option<u64>, theirs: &BTreeSet<Bond>) -> bool {
    let covered = root.facts.covered_mounts();
    let is_taken_at_its_word = |bond: &Bond| match root.facts.mounts {
        // It has accepted what is missing, or follows one that has.
        None => true,
        // It does not say what it was compared with. With a stated series, that was not the last of its path.
        Some(_) if covered.is_empty() => {
            !matches!(bond, Bond::Path(_)) || root.series == Series::of(&root.key, root.facts.kind)
        }
        Some(_) => false,
    };
    root.facts.mounts == mounts
        || mounts.is_some_and(|mounts| covered.contains(&mounts))
        || bonds(root).any(|bond| theirs.contains(&bond) && is_taken_at_its_word(&bond))
}

impl Judge {
    /// Keeps each directory with mounts unless the rules also give it up among the versions that may stand in for it.
    pub(super) fn keep_uncompared(&self, series: &[Backup], is_unfit: &dyn Fn(&Root) -> bool, verdict: &mut Verdict) {
        let mut is_at_risk =
            Vec::from_iter(series.iter().map(|it| verdict[it.index].is_empty() && it.root.facts.may_have_mounts()));
        let mut sets = BTreeMap::<_, BTreeSet<Bond>>::new();
        for Backup { root, .. } in series.iter().rev().filter(|it| is_at_risk[it.index]) {
            if sets.len() < MAX_COMPARED_SETS {
                sets.entry(root.facts.mounts).or_default();
            }
        }
        for Backup { root, .. } in series {
            sets.entry(root.facts.mounts).and_modify(|theirs| theirs.extend(bonds(root)));
        }
        let mut has_judged_again = false;
        for (mounts, theirs) in &sets {
            let group = Vec::from_iter(series.iter().filter(|it| stands_in_for(it.root, *mounts, theirs)).copied());
            let mut in_group = vec![Vec::new(); series.len()];
            if group.len() < series.len() {
                self.hear_with_probation(&group, is_unfit, None, &mut in_group);
                has_judged_again = true;
            }
            for backup in group.iter().filter(|it| it.root.facts.mounts == *mounts) {
                is_at_risk[backup.index] &= !in_group[backup.index].is_empty();
            }
        }
        super::spare(verdict, is_at_risk.into_iter().enumerate(), Reason::OtherMounts);
        // One that has taken a place in its group may yet have lost its own.
        let lost = series.iter().filter(|it| has_judged_again && verdict[it.index].is_empty());
        lost.for_each(|it| it.is_successor.set(false));
    }
}
