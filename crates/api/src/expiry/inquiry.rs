//! Before a series loses a version, those that it keeps are checked. One that fails is unfit, which makes the policy keep
//! others, and those are checked in turn.

use std::collections::BTreeSet;

use super::{Judge, Verdict};
use crate::{Key, Root, Version};

/// What is known of the versions of one domain.
#[derive(Default)]
pub struct Inquiry {
    checked: BTreeSet<(Key, Version)>,
    unfit: BTreeSet<(Key, Version)>,
}

impl Inquiry {
    /// A verdict, and the versions that must be checked. The verdict stands unless one of those is unfit.
    pub fn judge(&mut self, judge: &Judge, series: &mut [Root]) -> (Verdict, Vec<Root>) {
        let verdict = judge.verdict(series, |root| self.is_unfit(root));
        let loses_some = verdict.iter().any(Vec::is_empty);
        let kept = series.iter().zip(&verdict).filter(|(_, reasons)| loses_some && !reasons.is_empty());
        let unchecked = kept.map(|(root, _)| root).filter(|root| self.checked.insert(name(root))).cloned().collect();
        (verdict, unchecked)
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
