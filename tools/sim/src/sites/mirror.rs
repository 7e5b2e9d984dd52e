//! A random run of a mirror. Both grids may have policies, the source is put back from snapshots, and syncs go both ways.
//! The checks know nothing of tombstones or plans: they only watch during which step each version disappears.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join;
use gridvault_api::{Root, VersionId};
use gridvault_client::{SyncOptions, Synced};
use tokio::time::{sleep, timeout};

use super::{Site, Sites};
use crate::{grid::Shape, world::Dice};

const STEPS: usize = 50;
/// The first is one key. The second has a key for each night.
const SERIES: [&str; 2] = ["db", "nightly/"];

struct Mirror<'a> {
    first: &'a Site,
    second: &'a Site,
    dice: &'a Dice,
    has_a_policy: bool,
    /// What the source has had, in a past that no rollback has undone. It has deleted those of them that it lacks.
    had: BTreeSet<VersionId>,
    /// What has been deleted there by name. Without a policy, nothing else may go.
    removed: BTreeSet<VersionId>,
    source_has_a_policy: bool,
    /// By its policy or its operator.
    deleted_at_target: BTreeSet<VersionId>,
}

impl Sites {
    /// Panics if a promise of `sync --deletions` is broken.
    pub fn mirror_at_random(seed: u64) {
        let dice = &Dice::new(seed);
        Self::new(seed, Shape::default()).run(async |first, second| {
            let (has_a_policy, source_has_a_policy) = (dice.chance(0.5), dice.chance(0.5));
            for (site, _) in [(first, source_has_a_policy), (second, has_a_policy)].iter().filter(|it| it.1) {
                for series in SERIES {
                    site.keep_last(series, dice.within(1..=3)).await;
                }
            }
            let (had, removed, deleted_at_target) = Default::default();
            let mut mirror =
                Mirror { first, second, dice, has_a_policy, had, removed, source_has_a_policy, deleted_at_target };
            mirror.live().await;
            mirror.check_the_end().await;
        });
    }
}

impl Mirror<'_> {
    async fn live(&mut self) {
        let (first, second, dice) = (self.first, self.second, self.dice);
        let mut past = None;
        for _ in 0..STEPS {
            match dice.within(0..=19) {
                0..=5 => self.night().await,
                6..=8 => self.removed.extend(delete_one(first, dice).await),
                9 => self.deleted_at_target.extend(delete_one(second, dice).await),
                10..=13 => drop(self.sync(dice.chance(0.8), dice.chance(0.5)).await),
                14 => {
                    let before = ids(&first.versions().await);
                    let options = SyncOptions { deletions: true, returns: dice.chance(0.5), ..SyncOptions::default() };
                    second.sync_to(first, &options).await.expect("a sync back");
                    let after = ids(&first.versions().await);
                    assert!(after.is_superset(&before), "a sync back has deleted an original");
                    self.had.extend(after);
                }
                15..=16 => {
                    let ((), there) = join(first.outlast_probation(), expire(second)).await;
                    self.deleted_at_target.extend(there);
                }
                _ => match past.take() {
                    Some((past, had)) => {
                        first.roll_back(past).await;
                        self.had = had;
                    }
                    None => past = Some((first.snapshot().await, self.had.clone())),
                },
            }
        }
    }

    /// A backup, which may take the place of all others of its series.
    async fn night(&mut self) {
        let name = if self.dice.chance(0.5) { "db".into() } else { format!("nightly/{}", self.dice.within(0..=999)) };
        let new = self.first.add_version(&name).await;
        self.had.insert(new.id);
        let replaces = self.dice.chance(0.3);
        for old in self.first.versions().await {
            if replaces && old.id != new.id && series_of(&old) == series_of(&new) {
                self.removed.insert(old.id);
                self.first.delete(&old).await;
            }
        }
    }

    /// A sync that `is_disturbed` runs beside backups, and may be killed.
    async fn sync(&mut self, deletions: bool, is_disturbed: bool) -> Vec<Synced> {
        let (first, second, dice) = (self.first, self.second, self.dice);
        let (at_source, before) = join(first.versions(), second.versions()).await;
        let options = SyncOptions { deletions, ..SyncOptions::default() };
        let limit = if is_disturbed { dice.millis(10..=3_000) } else { Duration::MAX };
        let nights = async {
            while is_disturbed && dice.chance(0.7) {
                sleep(dice.millis(1..=100)).await;
                self.night().await;
            }
        };
        let (outcome, ()) = join(timeout(limit, first.sync_to(second, &options)), nights).await;
        // The requests of a sync that was killed arrive.
        sleep(Duration::from_secs(2)).await;
        let after = second.versions().await;
        let gone = &self.had - &ids(&first.versions().await);
        assert!(self.source_has_a_policy || gone.is_subset(&self.removed), "the source has lost some of {gone:?}");
        let lost = &(&ids(&before) - &ids(&after)) - &gone;
        assert!(lost.is_empty(), "nobody has deleted the originals of {lost:?}");
        for series in SERIES {
            let has = |roots: &[Root]| roots.iter().any(|root| series_of(root) == series);
            assert!(has(&after) || !has(&before) || !has(&at_source), "the mirror has lost all of {series}");
        }
        outcome.map_or(Vec::new(), |reports| reports.expect("a sync"))
    }

    /// The mirror is in step, but for the copies that the sync names.
    async fn check_the_end(&mut self) {
        let named = Vec::from_iter(self.sync(true, false).await.into_iter().filter_map(|synced| match synced {
            Synced::Lacking(copy) | Synced::Last(copy) => Some(copy),
            Synced::Copied(_) | Synced::Deleted(_) => None,
            other => panic!("{other:?}"),
        }));
        let (at_source, at_target) = join(self.first.versions(), self.second.versions()).await;
        assert_eq!(&ids(&at_target) - &ids(&at_source), ids(&named));
        for root in at_source.iter().filter(|root| !self.deleted_at_target.contains(&root.id)) {
            let displaces =
                |it: &Root| self.has_a_policy && series_of(it) == series_of(root) && it.time_ms > root.time_ms;
            assert!(at_target.iter().any(|copy| copy.id == root.id || displaces(copy)), "{root:?} has not been copied");
        }
    }
}

async fn delete_one(site: &Site, dice: &Dice) -> Option<VersionId> {
    let all = site.versions().await;
    let root = if dice.chance(0.5) { all.iter().max_by_key(|root| root.time_ms) } else { dice.pick(&all) }?;
    site.delete(root).await;
    Some(root.id)
}

/// Returns what the policies have deleted.
async fn expire(site: &Site) -> BTreeSet<VersionId> {
    let before = ids(&site.versions().await);
    site.outlast_probation().await;
    &before - &ids(&site.versions().await)
}

fn series_of(root: &Root) -> &str {
    root.key.as_str().split_inclusive('/').next().unwrap_or_default()
}

fn ids(roots: &[Root]) -> BTreeSet<VersionId> {
    roots.iter().map(|root| root.id).collect()
}
