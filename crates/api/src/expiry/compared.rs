//! A directory with mounts gives way only to versions that cannot lack one unnoticed.
//!
//! A backup is compared with the last of its key, its series and its path. If all three are new it may be a source's first, and
//! only `--together` says that it follows another. So the comparison is made here, by the hashes of their mounts.

use super::{Backup, Judge, Reason, Verdict};
use crate::{Key, Root, Series, Trail};

/// What versions have in common that have been compared, or need not be.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Bond<'a> {
    Key(&'a Key),
    Series(&'a Series),
    Path([u8; Trail::PATH_BYTES]),
    Mounts(Option<u64>),
}

fn bonds(root: &Root) -> impl Iterator<Item = Bond<'_>> {
    let path = root.facts.place.and_then(|place| place.first_chunk().copied()).map(Bond::Path);
    [Bond::Key(&root.key), Bond::Series(&root.series), Bond::Mounts(root.facts.mounts)].into_iter().chain(path)
}

impl Judge {
    /// Keeps each directory with mounts unless the rules also give it up among the versions that share one of its bonds.
    pub(super) fn keep_uncompared(&self, series: &[Backup], is_unfit: &dyn Fn(&Root) -> bool, verdict: &mut Verdict) {
        let mut is_at_risk =
            Vec::from_iter(series.iter().map(|it| verdict[it.index].is_empty() && it.root.facts.may_have_mounts()));
        if !is_at_risk.contains(&true) {
            return;
        }
        let mut groups = std::collections::BTreeMap::<_, Vec<_>>::new();
        for backup in series {
            bonds(backup.root).for_each(|bond| groups.entry(bond).or_default().push(*backup));
        }
        if groups.values().any(|group| group.len() == series.len()) {
            return;
        }
        let mut in_group = vec![Vec::new(); series.len()];
        for group in groups.values() {
            if group.iter().any(|it| is_at_risk[it.index]) {
                self.hear_with_probation(group, is_unfit, None, &mut in_group);
                group.iter().for_each(|it| is_at_risk[it.index] &= !std::mem::take(&mut in_group[it.index]).is_empty());
            }
        }
        super::spare(verdict, is_at_risk.into_iter().enumerate(), Reason::OtherMounts);
        // One that has taken a place in its group may yet have lost its own.
        series.iter().filter(|it| verdict[it.index].is_empty()).for_each(|it| it.is_successor.set(false));
    }
}
