//! Before a series loses a version, those that it keeps are checked. One that fails is unfit, which makes the policy keep
//! others, and those are checked in turn.

use std::collections::{BTreeMap, BTreeSet};

use super::{Judge, Verdict};
use crate::{Key, Root, Version};

/// What is known of the versions of one domain.
#[derive(Default)]
pub struct Inquiry {
    checked: BTreeSet<(Key, Version)>,
    unfit: BTreeSet<(Key, Version)>,
    successors: BTreeSet<(Key, Version)>,
}

impl Inquiry {
    /// A verdict, and the versions that must be checked. The verdict stands unless one of those is unfit.
    pub fn judge(&mut self, judge: &Judge, series: &mut [Root]) -> (Verdict, Vec<Root>) {
        let (verdict, successors) = judge.verdict_and_successors(series, |root| self.is_unfit(root));
        let loses_some = verdict.iter().any(Vec::is_empty);
        self.successors.extend(series.iter().zip(successors).filter(|it| loses_some && it.1).map(|it| name(it.0)));
        let kept = series.iter().zip(&verdict).filter(|(_, reasons)| loses_some && !reasons.is_empty());
        let unchecked = kept.map(|(root, _)| root).filter(|root| self.checked.insert(name(root))).cloned().collect();
        (verdict, unchecked)
    }

    /// The versions of a series that have taken the places of those that it loses. Their deletion must name these (R24).
    pub fn successors<'a>(&self, series: &'a [Root]) -> Vec<&'a Root> {
        let mut keys = BTreeSet::new();
        let newest = BTreeMap::from_iter(series.iter().map(|root| (&root.key, root.version)));
        // A marker that already hid a successor when it was judged must not make it count as gone.
        let is_named = |root: &&'a Root| {
            let is_successor = self.successors.contains(&name(root));
            keys.extend(is_successor.then_some(&root.key));
            is_successor || root.is_delete_marker() && newest[&root.key] == root.version && keys.contains(&root.key)
        };
        series.iter().filter(is_named).collect()
    }

    pub fn note_unfit(&mut self, root: &Root) {
        self.unfit.insert(name(root));
    }

    pub fn is_unfit(&self, root: &Root) -> bool {
        !self.unfit.is_empty() && self.unfit.contains(&name(root))
    }
}

fn name(root: &Root) -> (Key, Version) {
    (root.key.clone(), root.version)
}
