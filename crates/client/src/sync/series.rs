//! The versions that are judged together, and which of them the target's policies would not keep.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_api::{
    self as api, DomainSettings, GridInfo, Key, Kind, Root, Shelf, Version, VersionId, expiry::Inquiry,
};

use super::{
    Run,
    listing::{Listed, ids, tombstones},
    plan::facts_of_copy,
};
use crate::{Error, Result, Wholeness};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Series {
    OfKey(Key),
    /// Keys that begin with this: all of them, or those that state this series.
    Under(String, Option<api::Series>),
}

impl Series {
    pub fn of(root: &Root, settings: &DomainSettings) -> Self {
        match settings.policy_of(root) {
            Some((prefix, policy)) if policy.together => Self::Under(prefix.into(), None),
            _ => Self::OfKey(root.key.clone()),
        }
    }

    /// The series that its writer has stated. Somebody may expire that together, without a policy. Only one that goes by
    /// its keys' dates tells what those keys begin with.
    pub fn stated(root: &Root) -> Self {
        let name = &root.series;
        match name.as_str().split_once('*') {
            _ if !Self::may_span_keys(root) => Self::OfKey(root.key.clone()),
            _ if *name != api::Series::of(&root.key, root.facts.kind) => Self::Under(String::new(), Some(name.clone())),
            Some((start, _)) => Self::Under(start.into(), Some(name.clone())),
            None => Self::OfKey(root.key.clone()),
        }
    }

    /// Whether a version of another key can take its place. An S3 object stands alone.
    pub fn may_span_keys(root: &Root) -> bool {
        matches!(root.facts.kind, Kind::Stream | Kind::Directory)
    }

    /// What must be listed to find all of it.
    pub fn listable(self) -> Self {
        if let Self::Under(start, _) = self { Self::Under(start, None) } else { self }
    }
}

impl Run<'_> {
    /// The versions that the target would delete once it had the `missing` ones. `listed` has the whole series of those.
    pub async fn expired(&self, listed: &Listed, missing: &[Root]) -> Result<BTreeSet<VersionId>> {
        let Some(first) = missing.iter().find(|root| self.settings.policy_of(root).is_some()) else {
            return Ok(BTreeSet::new());
        };
        let time = self.target.grid_time(&first.key).await?;
        let copies = Vec::from_iter(missing.iter().filter(|root| root.is_copy()));
        let buried = tombstones(self.target, self.to.domain, Shelf::DeletedOriginals, &self.options.prefix, &copies);
        let (returning, missing) = (ids(&buried.await?), ids(missing));
        let mut roots = as_copied(listed, &missing, [&self.from, &self.to]);
        // They come back over their tombstones.
        roots.iter_mut().for_each(|root| root.facts.is_unproved |= returning.contains(&root.id));
        let mut all = self.settings.series(&roots);
        all.retain(|(_, series)| series.iter().any(|root| missing.contains(&root.id)));
        let mut inquiry = Inquiry::default();
        loop {
            let (mut expired, mut unchecked) = (BTreeSet::new(), Vec::new());
            for (prefix, series) in &mut all {
                let judge = self.settings.policies[*prefix].judge(time).map_err(Error::Refused)?;
                let (verdict, kept) = inquiry.judge(&judge, series);
                expired.extend(series.iter().zip(verdict).filter(|(_, reasons)| reasons.is_empty()).map(|it| it.0.id));
                // Whether a missing version is whole shows when it is copied.
                unchecked.extend(kept.into_iter().filter(|root| !missing.contains(&root.id)));
            }
            let checked = unchecked.iter().zip(self.target.check_trees(&Vec::from_iter(&unchecked)).await);
            let unfit = Vec::from_iter(checked.filter(|(_, wholeness)| *wholeness != Wholeness::Whole));
            if unfit.is_empty() {
                return Ok(expired);
            }
            unfit.into_iter().for_each(|(root, _)| inquiry.note_unfit(root));
        }
    }
}

/// The target's versions and the `missing` ones, numbered in the order that they would have there.
///
/// A copy counts as on probation only while its original is. The target waits longer, but would delete the same in the end.
fn as_copied(listed: &Listed, missing: &BTreeSet<VersionId>, [from, to]: [&GridInfo; 2]) -> Vec<Root> {
    let mut others = BTreeMap::from_iter(listed.target.iter().map(|root| (root.id, root)));
    let mut copies = Vec::from_iter(listed.source.iter().filter_map(|root| {
        let (there, mut facts) = (others.remove(&root.id), facts_of_copy(root, from));
        if let Some(there) = there {
            facts.is_unproved = there.facts.is_unproved;
            facts.awaits_source &= there.facts.awaits_source;
        }
        (there.is_some() || missing.contains(&root.id)).then(|| Root { facts, ..root.clone() })
    }));
    // No date decides that a version is not worth copying. One that only the target has counts if it is known to be newer.
    let mut awaited = BTreeMap::<_, Vec<&Root>>::new();
    copies.iter().filter(|it| missing.contains(&it.id)).for_each(|it| awaited.entry(&it.key).or_default().push(it));
    let first = |root: &Root| root.facts.origin.as_ref().map_or((to.grid, root.version), |it| (it.grid, it.version));
    let follows = |other: &Root, copy: &Root| {
        let ((its_grid, its_number), (grid, number)) = (first(other), first(copy));
        its_grid == grid && its_number > number && other.time_ms >= copy.time_ms || other.later_than(copy) == Some(true)
    };
    let counts = |other: &&Root| awaited.get(&other.key).is_none_or(|all| all.iter().all(|copy| follows(other, copy)));
    let mut others = Vec::from_iter(others.into_values().filter(counts).cloned());
    // Each grid's order stands, whatever its dates say. The two are merged by date.
    let mut dated = Vec::new();
    for roots in [&mut copies, &mut others] {
        roots.sort_by_cached_key(|root| (root.key.clone(), root.order()));
        for of_key in roots.chunk_by(|a, b| a.key == b.key) {
            dated.extend(of_key.iter().scan(0, |latest_ms, root| {
                *latest_ms = root.time_ms.max(*latest_ms);
                Some((*latest_ms, root))
            }));
        }
    }
    dated.sort_by_key(|(time_ms, _)| *time_ms);
    let renumber = |((_, root), number): ((u64, &Root), u64)| Root {
        version: Version(number),
        behind: None,
        domain: from.domain,
        ..root.clone()
    };
    dated.into_iter().zip(1..).map(renumber).collect()
}
