//! Deletes the copies whose originals the source has deleted (R23).
//!
//! That the source lacks a version proves nothing, since it may have lost it. Only its tombstone does.

use std::collections::{BTreeMap, BTreeSet};

use futures::{FutureExt, TryStreamExt, future::try_join};
use gridvault_api::{self as api, Day, Displacement, GridInfo, ListRequest, Root, Shelf, VersionId, expiry::Grade};

use super::{
    Run, Synced, each,
    listing::{Listed, ids, tombstones},
    series::Series,
};
use crate::{Error, Result};

const DAY_MS: u64 = 24 * 3_600_000;

/// One way to sort versions into series.
type View<'a> = &'a dyn Fn(&Root) -> Series;

/// The copies that a run is to delete, once it has copied all else.
#[derive(Default)]
pub(super) struct Doomed {
    /// Those of one key are together, the oldest first.
    pub copies: Vec<Root>,
    /// The source's settings, whose policies join keys too.
    settings: api::DomainSettings,
    /// While the source was listed, it deleted a version that the listing lacks. So the listing may also have missed the
    /// one that took its place, under another key.
    is_overtaken: bool,
}

impl Run<'_> {
    /// Those of `roots` that the source has deleted. One that had been returned to it was a copy there.
    pub async fn deleted_at_source(&self, roots: &[&Root]) -> Result<BTreeSet<VersionId>> {
        if roots.is_empty() {
            return Ok(BTreeSet::new());
        }
        let on = |shelf| tombstones(&self.source.client, self.from.domain, shelf, &self.options.prefix, roots);
        self.on_both_shelves(async |shelf| on(shelf).await.map(|found| ids(&found))).await
    }

    /// All that the source has deleted on these days.
    async fn deleted_on(&self, days: &BTreeSet<Day>) -> Result<BTreeSet<VersionId>> {
        self.on_both_shelves(async |shelf| {
            let buried = self.source.client.pages(ListRequest { shelf, days: days.clone(), ..self.all_versions() });
            buried.try_filter_map(async |it| Ok((it.domain == self.from.domain).then_some(it.id))).try_collect().await
        })
        .await
    }

    async fn on_both_shelves(
        &self,
        ask: impl AsyncFn(Shelf) -> Result<BTreeSet<VersionId>>,
    ) -> Result<BTreeSet<VersionId>> {
        let both = self.source.unless_down(try_join(ask(Shelf::DeletedOriginals), ask(Shelf::DeletedCopies))).await?;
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

    /// Lists both grids anew, with the whole series of the `copies` whose originals have been deleted. The source may have
    /// deleted one because it has a newer version, which the first listing has missed.
    ///
    /// A listing is not one moment. But whatever the source has as it begins is either listed, or has a new tombstone as it
    /// ends. The copies that are to go are left out of `listed`, so that none keeps an older version from being copied.
    pub async fn doom(&self, mut copies: Vec<Root>, listed: &mut Listed) -> Result<Doomed> {
        let Some(any) = copies.first() else { return Ok(Doomed::default()) };
        let (settings, time) = try_join(self.source_settings(), self.source.client.time_ms(&any.key)).await?;
        let days = BTreeSet::from([time.saturating_sub(DAY_MS), time, time.saturating_add(DAY_MS)].map(Day::of));
        let losing = self.with_views(&settings, |views| {
            BTreeSet::from_iter(copies.iter().flat_map(|copy| views.map(|view| view(copy).listable())))
        });
        *listed = Listed::default();
        let before = self.deleted_on(&days).await?;
        *listed = self.list_whole(losing).await?;
        if !listed.is_complete {
            return Ok(Doomed::default());
        }
        let (at_source, at_target) = (ids(&listed.source), ids(&listed.target));
        let is_known = |id| [&before, &at_source, &at_target].iter().any(|known| known.contains(id));
        let is_overtaken = !self.deleted_on(&days).await?.iter().all(is_known);

        copies.retain(|copy| at_target.contains(&copy.id) && !at_source.contains(&copy.id));
        copies.sort_by(|a, b| (&a.key, a.order()).cmp(&(&b.key, b.order())));
        let going = ids(&copies);
        listed.target.retain(|root| !going.contains(&root.id));
        Ok(Doomed { copies, settings, is_overtaken })
    }

    /// Every way in which somebody may take versions for one series.
    fn with_views<T>(&self, theirs: &api::DomainSettings, act: impl FnOnce([View; 4]) -> T) -> T {
        act([
            &|root| Series::OfKey(root.key.clone()),
            &Series::stated,
            &|root| Series::of(root, &self.settings),
            &|root| Series::of(root, theirs),
        ])
    }

    /// Deletes the doomed copies, and names those that must stay. All that `listed` shows must have been copied.
    pub async fn follow_deletions(&self, doomed: &Doomed, listed: &Listed) -> Result<()> {
        let (shown, mut staying) = (newest_of_each_key(&listed.source), BTreeMap::<_, Vec<_>>::new());
        listed.target.iter().for_each(|root| staying.entry(&root.key).or_default().push(root));
        // R25: a series is judged also without the copies that await their source, and without their originals.
        let awaiting = BTreeSet::from_iter(listed.target.iter().filter(|it| it.facts.awaits_source).map(|it| it.id));
        let ended = self.with_views(&doomed.settings, |views| {
            let backups = || listed.source.iter().filter(|root| is_a_backup(root));
            let going_on = views.map(|view| (view, BTreeSet::from_iter(backups().map(view))));
            let has_ended = |copy: &Root| going_on.iter().all(|(view, series)| !series.contains(&view(copy)));
            BTreeSet::from_iter(doomed.copies.iter().filter(|it| is_a_backup(it) && has_ended(it)).map(|it| it.id))
        });
        let lacking = if ended.is_empty() { Some(Vec::new()) } else { self.lacking_series(doomed, listed).await? };
        let places = lacking.map(|heirs| BTreeSet::from_iter(heirs.iter().flat_map(places_of)));
        let may_lack_an_heir = |copy: &Root| {
            ended.contains(&copy.id) && places.as_ref().is_none_or(|all| places_of(copy).any(|it| all.contains(&it)))
        };
        let losses = self.with_views(&doomed.settings, |views| {
            let none = BTreeSet::new();
            let without = |left_out| views.map(|view| (view, survivors(listed, left_out, view, &self.from)));
            let survivors = Vec::from_iter([&none, &awaiting].into_iter().flat_map(without));
            let successors_of = |copy: &Root| -> Result<Vec<&Root>, Spared> {
                let needed = survivors.iter().filter_map(|(view, all)| all.get(&view(copy)));
                let found = needed.map(|survivors| survivors.successor_of(copy)).collect::<Option<Vec<_>>>();
                let found = found.filter(|_| !may_lack_an_heir(copy));
                let found = found.ok_or(Synced::Last as Spared)?;
                let is_in_its_key = |it: &&Root| it.key == copy.key && grade(it).may_displace(grade(copy));
                match doomed.is_overtaken && Series::may_span_keys(copy) && !found.iter().any(is_in_its_key) {
                    true => Err(Synced::Overtaken),
                    false => Ok(found),
                }
            };
            Vec::from_iter(doomed.copies.chunk_by(|a, b| a.key == b.key).map(|copies| {
                let staying = staying.get(&copies[0].key).map_or(&[][..], Vec::as_slice);
                Loss::of(copies, staying, &shown, successors_of)
            }))
        });
        each(&losses, |loss| self.delete(loss).boxed_local()).await
    }

    /// The versions that the source shows, in whose series the target is to have none as good. No key tells what has taken the
    /// place of a series that has ended, so it may be one of those. `None` if the source cannot be listed.
    async fn lacking_series(&self, doomed: &Doomed, listed: &Listed) -> Result<Option<Vec<Root>>> {
        // The digests hide only deleted copies from `listed`, and most mirrors have none.
        let any = ListRequest { shelf: Shelf::DeletedCopies, limit: 1, ..self.all_versions() };
        let buried = self.target.list_page(&any).await?;
        if buried.roots.is_empty() && !buried.more && self.plan(listed).withheld.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let (listed, going) = (self.list(BTreeSet::new()).await?, ids(&doomed.copies));
        let lacking = self.with_views(&doomed.settings, |views| {
            let survivors = views.map(|view| (view, survivors(&listed, &going, view, &self.from)));
            let is_stood_for = |root: &Root| {
                survivors.iter().any(|(view, all)| all.get(&view(root)).and_then(|it| it.successor_of(root)).is_some())
            };
            self.plan(&listed).withheld.into_iter().filter(|it| is_a_backup(it) && !is_stood_for(it)).cloned().collect()
        });
        Ok(listed.is_complete.then_some(lacking))
    }

    async fn delete(&self, Loss { going, successors, spared }: &Loss<'_>) -> Result<()> {
        spared.iter().for_each(|&(copy, why)| (self.report)(why(copy.clone())));
        let displacements = Displacement::all_of(going, successors);
        for (displacement, copies) in displacements.into_iter().zip(going.chunks(api::MAX_DISPLACED)) {
            let displace = Displacement { is_copied: true, ..displacement };
            match self.target.send_deletion(&copies[0].key, displace.into()).await {
                Ok(()) => copies.iter().for_each(|&copy| (self.report)(Synced::Deleted(copy.clone()))),
                // A successor has just gone. The next run judges again.
                Err(Error::Refused(api::Error::Conflict)) => break,
                Err(error) => return self.settle(copies[0], Err(error)),
            }
        }
        Ok(())
    }
}

fn is_a_backup(root: &Root) -> bool {
    !root.is_a_record() && !root.is_delete_marker()
}

/// A version can take the place of one with which it shares any of these: its bucket, and unless it is an object the domain.
fn places_of(root: &Root) -> impl Iterator<Item = Option<String>> + use<> {
    let bucket = root.key.as_str().split_once('/').map(|(bucket, _)| Some(bucket.to_owned()));
    bucket.into_iter().chain(Series::may_span_keys(root).then_some(None))
}

fn newest_of_each_key(roots: &[Root]) -> BTreeSet<VersionId> {
    let mut newest = BTreeMap::new();
    for root in roots {
        let so_far = newest.entry(&root.key).or_insert(root);
        *so_far = std::cmp::max_by_key(*so_far, root, |it| it.order());
    }
    newest.into_values().map(|root| root.id).collect()
}

/// Makes the report of a doomed copy that stays.
type Spared = fn(Root) -> Synced;

/// What one key loses.
#[derive(Default)]
struct Loss<'a> {
    /// The oldest first.
    going: Vec<&'a Root>,
    successors: Vec<&'a Root>,
    spared: Vec<(&'a Root, Spared)>,
}

impl<'a> Loss<'a> {
    /// A delete marker stays if it hides an object that stays, unless that is `shown` at the source. Then its deletion has been
    /// undone there, and it succeeds the marker. That the source has it is not enough: a marker that is never copied may hide it.
    fn of(
        doomed: &'a [Root],
        staying: &[&'a Root],
        shown: &BTreeSet<VersionId>,
        successors_of: impl Fn(&Root) -> Result<Vec<&'a Root>, Spared>,
    ) -> Self {
        let mut staying = BTreeMap::from_iter(staying.iter().map(|root| (root.order(), *root)));
        let (mut loss, mut successors) = (Self::default(), BTreeMap::new());
        for copy in doomed {
            let beneath = staying.range(..copy.order()).next_back().map(|(_, root)| *root);
            let hidden = beneath.filter(|beneath| copy.is_delete_marker() && !beneath.is_delete_marker());
            let must_hide = hidden.is_some_and(|hidden| !shown.contains(&hidden.id));
            match if must_hide { Err(Synced::Hiding as Spared) } else { successors_of(copy) } {
                Ok(found) => {
                    successors.extend(found.into_iter().chain(hidden).map(|root| ((&root.key, root.version), root)));
                    loss.going.push(copy);
                }
                Err(why) => {
                    staying.insert(copy.order(), copy);
                    loss.spared.push((copy, why));
                }
            }
        }
        Self { successors: successors.into_values().collect(), ..loss }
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
    Grade::of(root, true).with_proof_of(root)
}

fn survivors<'a>(
    listed: &'a Listed,
    left_out: &BTreeSet<VersionId>,
    view: View,
    from: &GridInfo,
) -> BTreeMap<Series, Survivors<'a>> {
    let among = |roots: &'a [Root]| roots.iter().filter(|root| !left_out.contains(&root.id));
    let (mut all, mut at_source) = (BTreeMap::<_, Survivors>::new(), BTreeSet::new());
    for root in among(&listed.source).filter(|root| !root.is_marker_of_a_rule()) {
        all.entry(view(root)).or_default().at_source.insert(grade(root));
        at_source.insert(root.id);
    }
    let merit = |root: &&Root| (at_source.contains(&root.id), root.time_ms, root.order());
    // The copies of another domain stand for none of this one's.
    for root in among(&listed.target).filter(|root| !root.is_copy() || from.has_salt(root.salt)) {
        if let Some(survivors) = all.get_mut(&view(root)) {
            let best = survivors.at_target.entry(grade(root)).or_insert(root);
            *best = std::cmp::max_by_key(*best, root, merit);
        }
    }
    all
}
