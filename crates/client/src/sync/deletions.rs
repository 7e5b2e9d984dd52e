//! Deletes the copies whose originals the source has deleted (R23).
//!
//! That the source lacks a version proves nothing, since it may have lost it. Only its tombstone does.

use std::collections::{BTreeMap, BTreeSet};

use futures::{FutureExt, future::try_join};
use gridvault_api::{self as api, Displacement, GridInfo, Root, Shelf, VersionId, expiry::Grade};

use super::{
    Run, Synced, each,
    listing::{Listed, tombstones},
    series::Series,
};
use crate::{Change, Error, Result};

/// One way to sort versions into series.
type View<'a> = &'a dyn Fn(&Root) -> Series;

impl Run<'_> {
    /// Those of `roots` that the source has deleted. One that had been returned to it was a copy there.
    pub async fn deleted_at_source(&self, roots: &[&Root]) -> Result<BTreeSet<VersionId>> {
        if roots.is_empty() {
            return Ok(BTreeSet::new());
        }
        let on = |shelf| tombstones(&self.source.client, self.from.domain, shelf, &self.options.prefix, roots);
        let both = self.source.unless_down(try_join(on(Shelf::DeletedOriginals), on(Shelf::DeletedCopies))).await?;
        let unknown = || Error::TimedOut(api::Error::Unavailable("the source does not say what it has deleted".into()));
        both.map(|(originals, copies)| &originals | &copies).ok_or_else(unknown)
    }

    /// Reports those of the `orphans` that are locked or held, and returns the others. To try to delete them would put an
    /// attempt on a lock into the audit log, in every run.
    pub async fn unlocked<'a>(&self, mut orphans: Vec<&'a Root>) -> Result<Vec<&'a Root>> {
        if let Some(once_locked) = orphans.iter().find(|copy| copy.is_locked(0)) {
            let now_ms = self.target.grid_time(&once_locked.key).await?.earliest_ms;
            let locked = orphans.extract_if(.., |copy| copy.is_locked(now_ms));
            locked.for_each(|copy| (self.report)(Synced::Locked(copy.clone())));
        }
        Ok(orphans)
    }

    /// Deletes those of the `orphans` whose originals have been `deleted`, and names the rest.
    ///
    /// The source may have deleted a version because it has a newer one, which the listing has missed. So both grids are
    /// listed again, now that the evidence is in, and nothing is deleted until all that this shows has been copied.
    pub async fn follow_deletions(&self, orphans: &[&Root], deleted: &BTreeSet<VersionId>) -> Result<()> {
        let theirs = self.source_settings().await?;
        let views: [View; 4] = [
            &|root| Series::OfKey(root.key.clone()),
            &Series::guessed,
            &|root| Series::of(root, &self.settings),
            &|root| Series::of(root, &theirs),
        ];
        let losing = orphans.iter().flat_map(|copy| views.map(|view| view(copy)));
        let mut listed = self.list_whole(losing.collect()).await?;
        let ids = |roots: &[Root]| BTreeSet::from_iter(roots.iter().map(|root| root.id));
        let still_orphans = &ids(&listed.target) - &ids(&listed.source);
        listed.target.retain(|root| !(deleted.contains(&root.id) && still_orphans.contains(&root.id)));
        self.copy(&mut listed).await?;
        if !self.has_copied_all(&listed) {
            return Ok(());
        }
        let survivors = views.map(|view| (view, survivors(&listed, view, &self.from)));
        let delete = async |copy: &Root| {
            if !deleted.contains(&copy.id) {
                // A bucket's former record is no backup, and has no effect.
                return Ok((!copy.key.is_reserved()).then(|| Synced::Lacking(copy.clone())));
            }
            let needed = survivors.iter().filter_map(|(view, all)| all.get(&view(copy)));
            match needed.map(|survivors| survivors.successor_of(copy)).collect::<Option<Vec<_>>>() {
                Some(successors) => self.delete(copy, successors).await,
                None => Ok(Some(Synced::Last(copy.clone()))),
            }
        };
        let recorded = BTreeSet::from_iter(listed.target.iter().map(|root| &root.key).filter(|key| key.is_reserved()));
        for copy in orphans.iter().filter(|copy| deleted.contains(&copy.id) && !recorded.contains(&copy.key)) {
            self.spare_if_in_use(copy).await?;
        }
        let is_due = |copy: &Root| still_orphans.contains(&copy.id) && !self.is_spared(copy);
        let orphans = Vec::from_iter(orphans.iter().filter(|copy| is_due(copy)));
        each(&orphans, |copy| async { self.settle(copy, delete(copy).await) }.boxed_local()).await
    }

    async fn delete(&self, copy: &Root, mut successors: Vec<&Root>) -> Result<Option<Synced>> {
        successors.dedup();
        for displacement in Displacement::all_of(&[copy], &successors) {
            let displace = Some(Displacement { is_copied: true, ..displacement }.into());
            match self.target.send_deletion(&copy.key, Change { displace, ..Change::default() }).await {
                // A successor has just gone. The next run judges again.
                Err(Error::Refused(api::Error::Conflict)) => return Ok(None),
                outcome => outcome?,
            }
        }
        Ok(Some(Synced::Deleted(copy.clone())))
    }
}

/// What stays of a series that is not empty at the source.
#[derive(Default)]
struct Survivors<'a> {
    at_source: BTreeSet<Grade>,
    /// The best of each grade.
    at_target: BTreeMap<Grade, &'a Root>,
}

impl<'a> Survivors<'a> {
    /// It is as good as `copy`, unless the source has none that is.
    fn successor_of(&self, copy: &Root) -> Option<&'a Root> {
        let is_as_good = |other: &Grade| other.may_displace(grade(copy));
        let any_will_do = !self.at_source.iter().any(is_as_good);
        self.at_target.iter().find(|(other, _)| any_will_do || is_as_good(other)).map(|(_, root)| *root)
    }
}

fn grade(root: &Root) -> Grade {
    Grade::of(root, true)
}

fn survivors<'a>(listed: &'a Listed, view: View, from: &GridInfo) -> BTreeMap<Series, Survivors<'a>> {
    let (mut all, mut at_source) = (BTreeMap::<_, Survivors>::new(), BTreeSet::new());
    for root in listed.source.iter().filter(|root| !root.is_marker_of_a_rule()) {
        all.entry(view(root)).or_default().at_source.insert(grade(root));
        at_source.insert(root.id);
    }
    let merit = |root: &&Root| (at_source.contains(&root.id), root.time_ms, root.order());
    // The copies of another domain stand for none of this one's.
    for root in listed.target.iter().filter(|root| !root.is_copy() || from.has_salt(root.salt)) {
        if let Some(survivors) = all.get_mut(&view(root)) {
            let best = survivors.at_target.entry(grade(root)).or_insert(root);
            *best = std::cmp::max_by_key(*best, root, merit);
        }
    }
    all
}
