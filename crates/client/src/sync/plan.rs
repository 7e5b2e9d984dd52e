//! What a sync has to do, as a pure function of what the two grids have.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_api::{
    BUCKET_KEYS, DomainSettings, Facts, GridInfo, GridTime, Origin, Result, Root, Version, VersionId, is_under,
};

use super::{SyncOptions, listing::Listed};

#[derive(Default)]
pub(super) struct Plan<'a> {
    /// The source's versions that are to be copied. Those of one key are together, the oldest first.
    pub missing: Vec<&'a Root>,
    /// Originals, each with a copy that lacks its lock, its hold or its annotation.
    pub outdated: Vec<(&'a Root, &'a Root)>,
    /// The copies whose originals seem to have been deleted, if deletions are to follow.
    pub orphans: Vec<&'a Root>,
    /// Some version is left out because the target's domain does not have its salt.
    pub lacks_a_salt: bool,
}

pub(super) fn make<'a>(listed: &'a Listed, from: &GridInfo, to: &GridInfo, options: &SyncOptions) -> Plan<'a> {
    let mut records = BTreeMap::<_, Vec<_>>::new();
    for record in listed.target.iter().filter(|root| root.key.is_reserved()) {
        records.entry(&record.key).or_default().push(record);
    }
    let is_unwanted = |root: &Root| {
        listed.deleted.contains(&root.id)
            || !options.returns && comes_from(root, to)
            || is_held_back(root, records.get(&root.key).map_or(&[], Vec::as_slice), options)
    };

    let mut unmatched = BTreeMap::from_iter(listed.target.iter().map(|root| ((&root.key, root.id), root)));
    let mut plan = Plan::default();
    for original in &listed.source {
        // The target refuses a copy whose id it has with other content, and so that is reported.
        match unmatched.remove(&(&original.key, original.id)).filter(|there| there.address == original.address) {
            Some(there) => {
                let differs = there.locked_until_ms < original.locked_until_ms || must_amend(original, there, options);
                plan.outdated.extend((there.is_copy() && differs).then_some((original, there)));
            }
            None if is_unwanted(original) => {}
            None if !to.has_salt(original.salt) => plan.lacks_a_salt = true,
            None => plan.missing.push(original),
        }
    }
    plan.missing.retain(|root| !root.is_marker_of_a_rule());
    plan.missing.sort_by_key(|root| (!root.key.is_reserved(), &root.key, root.order()));
    if options.deletions && listed.is_complete {
        // The target's domain may also hold copies of other domains of the same grid. Their salts tell them apart.
        plan.orphans.extend(unmatched.into_values().filter(|copy| comes_from(copy, from) && from.has_salt(copy.salt)));
    }
    plan
}

/// Whether `root` is a bucket's record that must not follow those that are `there`, at the target.
fn is_held_back(root: &Root, there: &[&Root], options: &SyncOptions) -> bool {
    let Some(bucket) = root.key.as_str().strip_prefix(BUCKET_KEYS) else { return false };
    !is_under(&format!("{bucket}/"), &options.target_prefix)
        || there.iter().any(|record| !record.is_copy())
        || !options.deletions && (options.is_deletion)(root, there.iter().copied().max_by_key(|record| record.order()))
}

/// Whether `root` is a copy of a version that was first written to this grid.
pub(super) fn comes_from(root: &Root, info: &GridInfo) -> bool {
    root.facts.origin.as_ref().is_some_and(|origin| origin.grid == info.grid)
}

/// Whether a copy is to get its original's hold and annotation. They go together, since S3 describes one in the other.
pub(super) fn must_amend(original: &Root, copy: &Root, options: &SyncOptions) -> bool {
    (original.held_until_ms, &original.annotation) != (copy.held_until_ms, &copy.annotation)
        && (options.deletions || original.held_until_ms >= copy.held_until_ms)
}

/// The facts of a copy of `root`, which the grid `from` has.
pub(super) fn facts_of_copy(root: &Root, from: &GridInfo) -> Facts {
    let (grid, version) = root.facts.origin.as_ref().map_or((from.grid, root.version), |it| (it.grid, it.version));
    let origin = Origin { grid, version, id: root.id, began_ms: root.began_ms, time_ms: root.time_ms };
    Facts { origin: Some(origin.into()), ..root.facts.clone() }
}

/// The versions that the target's policies would delete if it had all of the source's, apart from those that have `failed`.
///
/// A copy counts as on probation only while its original is. The target waits longer, but would delete the same in the end.
pub(super) fn expired(
    listed: &Listed,
    from: &GridInfo,
    failed: &BTreeSet<VersionId>,
    settings: &DomainSettings,
    time: GridTime,
) -> Result<BTreeSet<VersionId>> {
    let copies = listed.source.iter().filter(|root| !listed.deleted.contains(&root.id) && !failed.contains(&root.id));
    let copies = copies.map(|root| Root { facts: facts_of_copy(root, from), ..root.clone() });
    let mut ids = BTreeSet::new();
    let mut all = Vec::from_iter(copies.filter(|root| ids.insert(root.id)));
    // The source's order stands whatever its dates say. The target's other versions are merged into it by date.
    all.sort_by_cached_key(|root| (root.key.clone(), root.order()));
    let mut dated = Vec::new();
    for of_key in all.chunk_by(|a, b| a.key == b.key) {
        dated.extend(of_key.iter().scan(0, |latest_ms, root| {
            *latest_ms = root.time_ms.max(*latest_ms);
            Some((*latest_ms, root))
        }));
    }
    dated.extend(listed.target.iter().filter(|root| !ids.contains(&root.id)).map(|root| (root.time_ms, root)));
    dated.sort_by_key(|(time_ms, _)| *time_ms);
    let renumber = |((_, root), number): (&(u64, &Root), u64)| Root {
        version: Version(number),
        behind: None,
        domain: from.domain,
        ..Root::clone(root)
    };
    let expired = settings.expired(&Vec::from_iter(dated.iter().zip(1..).map(renumber)), time)?;
    Ok(expired.iter().map(|root| root.id).collect())
}
