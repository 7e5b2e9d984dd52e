//! What a sync has to do, as a pure function of what the two grids have.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_api::{Amendment, BUCKET_KEYS, Facts, GridInfo, Origin, Root, is_under};

use super::{SyncOptions, listing::Listed};

#[derive(Default)]
pub(super) struct Plan<'a> {
    /// The source's versions that are to be copied. Those of one key are together, the oldest first.
    pub missing: Vec<&'a Root>,
    /// Versions of the source, each with that of the target, which lacks its lock, its hold or its annotation.
    pub outdated: Vec<(&'a Root, &'a Root)>,
    /// Copies at the source, each with its original at the target, whose longer locks may have been asked for.
    pub doubtful_locks: Vec<(&'a Root, &'a Root)>,
    /// The copies whose originals the source lacks, if deletions are to follow.
    pub orphans: Vec<&'a Root>,
    /// The target's newest record of each bucket that the source has deleted, if deletions are to follow.
    pub deleted_buckets: Vec<&'a Root>,
    /// The source's versions that are not copied, since the target has deleted them, or does not take its own back.
    pub withheld: Vec<&'a Root>,
    /// Those of them that would go back to the target, had it not deleted them.
    pub not_returned: Vec<&'a Root>,
    /// Some version is left out because the target's domain does not have its salt.
    pub lacks_a_salt: bool,
}

pub(super) fn make<'a>(listed: &'a Listed, from: &GridInfo, to: &GridInfo, options: &SyncOptions) -> Plan<'a> {
    let mut records = BTreeMap::<_, Vec<_>>::new();
    for record in listed.target.iter().filter(|root| root.key.is_reserved()) {
        records.entry(&record.key).or_default().push(record);
    }
    let is_withheld = |root: &Root| listed.deleted.contains(&root.id) || !options.returns && comes_from(root, to);

    let mut unmatched = BTreeMap::from_iter(listed.target.iter().map(|root| ((&root.key, root.id), root)));
    let mut plan = Plan::default();
    for original in &listed.source {
        // The target refuses a copy whose id it has with other content, and so that is reported.
        match unmatched.remove(&(&original.key, original.id)).filter(|there| there.address == original.address) {
            Some(there) => {
                let lacks_the_lock = lacks_the_lock(original, there, to, options);
                let is_locked_longer = there.locked_until_ms < original.locked_until_ms;
                if is_locked_longer && !lacks_the_lock && options.returns && !original.was_locked_on_arrival {
                    plan.doubtful_locks.push((original, there));
                }
                plan.outdated.extend(
                    (lacks_the_lock
                        || must_disown(original, there)
                        || amendment(original, there, [from, to], options).is_some())
                    .then_some((original, there)),
                );
            }
            None if is_held_back(original, records.get(&original.key).map_or(&[], Vec::as_slice), options) => {}
            None if is_withheld(original) => plan.withheld.push(original),
            None if !to.has_salt(original.salt) => plan.lacks_a_salt = true,
            None => plan.missing.push(original),
        }
    }
    plan.not_returned.extend(plan.withheld.iter().filter(|root| options.returns && comes_from(root, to)));
    plan.missing.retain(|root| !root.is_marker_of_a_rule());
    plan.missing.sort_by_key(|root| (!root.key.is_reserved(), &root.key, root.order()));
    if options.deletions && listed.is_complete {
        // The target's domain may also hold copies of other domains of the same grid. Their salts tell them apart. If
        // it holds none, any salt will do: a source that was rolled back may have lost one.
        let domains = to.salts().filter_map(|salt| from.salt_of_grid().domain_with(salt));
        let is_alone = BTreeSet::from_iter(domains) == BTreeSet::from([from.domain]);
        let is_ours = |copy: &&Root| comes_from(copy, from) && (is_alone || from.has_salt(copy.salt));
        plan.orphans.extend(unmatched.into_values().filter(is_ours).filter(|copy| !copy.key.is_reserved()));
        let theirs =
            BTreeMap::from_iter(listed.source.iter().filter(|it| it.key.is_reserved()).map(|it| (&it.key, it)));
        let is_deleted =
            |record: &&Root| theirs.get(&record.key).is_none_or(|theirs| (options.is_deletion)(theirs, Some(record)));
        plan.deleted_buckets.extend(records.values().filter_map(|all| newest(all)).filter(is_ours).filter(is_deleted));
    }
    plan
}

/// Whether `root` is a bucket's record that must not follow those that are `there`, at the target.
fn is_held_back(root: &Root, there: &[&Root], options: &SyncOptions) -> bool {
    let Some(bucket) = root.key.as_str().strip_prefix(BUCKET_KEYS) else { return false };
    !is_under(&format!("{bucket}/"), &options.target_prefix)
        || there.iter().any(|record| !record.is_copy())
        || (options.is_deletion)(root, newest(there))
}

fn newest<'a>(versions: &[&'a Root]) -> Option<&'a Root> {
    versions.iter().copied().max_by_key(|root| root.order())
}

/// Whether `root` is a copy of a version that was first written to this grid.
pub(super) fn comes_from(root: &Root, info: &GridInfo) -> bool {
    root.facts.origin.as_ref().is_some_and(|origin| origin.grid == info.grid)
}

/// Whether the version `there`, in the grid `to`, is to get the longer lock that it has `here`. A lock goes back to the grid
/// of the original only if somebody has asked for it.
pub(super) fn lacks_the_lock(here: &Root, there: &Root, to: &GridInfo, options: &SyncOptions) -> bool {
    let takes_locks = there.is_copy() && !comes_from(there, to) || options.returns && here.was_locked_later;
    there.locked_until_ms < here.locked_until_ms && takes_locks
}

/// How a copy is to get its original's hold and annotation. They go together, since S3 describes one in the other.
///
/// A hold that was set at the target is only ever lengthened, and keeps its description. Any other is shortened only by
/// the grid to which the version was first written, which in turn takes neither from its copies.
pub(super) fn amendment(
    original: &Root,
    copy: &Root,
    [from, to]: [&GridInfo; 2],
    options: &SyncOptions,
) -> Option<Amendment> {
    let may_shorten = options.deletions && comes_from(copy, from);
    let (annotation, own_until_ms) = match copy.has_own_hold {
        true => (options.merged_annotation)(original, copy, may_shorten),
        false => (original.annotation.clone(), 0),
    };
    let held_until_ms = original.held_until_ms.max(own_until_ms);
    let is_due = copy.is_copy()
        && !comes_from(copy, to)
        && (held_until_ms, &annotation) != (copy.held_until_ms, &copy.annotation)
        && (may_shorten || held_until_ms >= copy.held_until_ms);
    is_due.then(|| Amendment {
        annotation,
        was_held_until_ms: Some(copy.held_until_ms),
        // The leader knows only that some of the hold is the target's own, and lets no copied amendment shorten that.
        is_copied: !copy.has_own_hold || held_until_ms >= copy.held_until_ms,
        ..Amendment::hold(copy, held_until_ms)
    })
}

/// Whether the original's token has been revoked, during its probation, since it was copied.
pub(super) fn must_disown(original: &Root, copy: &Root) -> bool {
    copy.is_copy() && original.facts.is_disowned && !copy.facts.is_disowned
}

/// The facts of a copy of `root`, which the grid `from` has.
pub(super) fn facts_of_copy(root: &Root, from: &GridInfo) -> Facts {
    let (grid, version) = root.facts.origin.as_ref().map_or((from.grid, root.version), |it| (it.grid, it.version));
    let origin = Origin { grid, version, id: root.id, began_ms: root.began_ms, time_ms: root.time_ms };
    Facts { origin: Some(origin.into()), ..root.facts.clone() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sync_back_returns_or_names_every_longer_lock_that_the_copy_did_not_come_with() {
        let grid = |grid| GridInfo { grid, ..postcard::from_bytes(&[0; 256]).unwrap() };
        let (first, second, original) = (grid(1), grid(2), Root::blank("db".parse().unwrap()));
        for (was_locked_later, was_locked_on_arrival, returned_and_named) in
            [(true, true, [1, 0]), (true, false, [1, 0]), (false, true, [0, 0]), (false, false, [0, 1])]
        {
            let facts = facts_of_copy(&original, &first);
            let copy = Root { facts, locked_until_ms: 9, was_locked_later, was_locked_on_arrival, ..original.clone() };
            let mut listed = Listed::default();
            (listed.source, listed.target) = (vec![copy], vec![original.clone()]);
            let plan = make(&listed, &second, &first, &SyncOptions::default());
            assert_eq!([plan.outdated.len(), plan.doubtful_locks.len()], returned_and_named);
        }
    }
}
