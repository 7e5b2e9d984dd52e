//! Finds the backups whose mounts a new one expects: the last of its series and, unless the series is stated, the last of
//! the same machine and path, and the last of those that left the same out. Trails name their keys, so nothing is listed but
//! the versions of those.

use std::{future::ready, path::Path};

use futures::{
    TryStreamExt,
    future::{try_join, try_join_all},
};
use gridvault_api::{Doubt, Facts, Key, Mounts, Root, Steps, Trail};
use gridvault_client::{Client, Error, Result};

use crate::{
    BackupOptions, is_directory,
    trust::{Trust, place_of},
};

/// The last backups of one trail, or of several.
#[derive(Default)]
pub(crate) struct Predecessors {
    /// The last that had its mounts checked, and any later ones.
    pub roots: Vec<Root>,
    /// The [`gridvault_api::Facts::mount_above`] of one of which only its step is left, or is in reach.
    pub above: Option<u8>,
    /// The path's last backup is out of reach, and only the series' counts.
    pub is_place_unknown: bool,
}

impl Predecessors {
    /// For a backup of the directory at `top`. `bases` are those that the grid has offered.
    pub async fn find(client: &Client, key: &Key, top: &Path, options: &BackupOptions, bases: &[Root]) -> Result<Self> {
        let mut found = Self::last_of_source(client, key, top, options, bases).await?;
        if !options.put.replace {
            return Ok(found);
        }
        // It deletes all of its key's versions, and those may have mounts that the last backup has never seen.
        let domain = client.grid_info().await?.domain;
        let has_mounts = |root: &Root| ready(root.domain == domain && root.facts.may_have_mounts());
        let mut doomed: Vec<Root> = client.list_one(key, true).try_filter(has_mounts).try_collect().await?;
        doomed.sort_by_key(Root::order);
        for root in doomed.into_iter().rev() {
            if !found.roots.iter().any(|it| it.id == root.id || answers_for(&it.facts, &root.facts)) {
                found.roots.push(root);
            }
        }
        Ok(found)
    }

    async fn last_of_source(
        client: &Client,
        key: &Key,
        top: &Path,
        options: &BackupOptions,
        bases: &[Root],
    ) -> Result<Self> {
        let put = &options.put;
        let series = put.series_of(key);
        let (own, steps) =
            try_join(last_of_key(client, key, |_| true), client.trail_of_series(key, put.series.as_ref())).await?;
        let belongs = |root: &Root| root.series == series;
        // The bases mostly include last night's version, which then needs no lookup.
        let offered = bases.iter().filter(|root| root.key != *key && is_directory(root) && !root.is_unfinished());
        let at_hand = Vec::from_iter(own.iter().chain(offered));
        let of_series = at_hand.iter().copied().filter(|root| belongs(root)).cloned().collect();
        let mut series = Self::along(client, &steps, of_series, belongs).await?;
        // The key may have been of another series so far, and its versions are the ones that `--replace` deletes.
        if !series.has_checked() {
            series.roots.extend(own.iter().filter(|it| !belongs(it)).cloned());
        }
        if put.series.is_some() {
            return Ok(series);
        }
        let has_series = series.has_checked();
        let trails = Trail::both_of(place_of(top, options));
        let places = try_join_all(trails.map(|trail| Self::of_place(client, trail, top, &at_hand, has_series))).await;
        let found = match places {
            Err(Error::TimedOut(_)) if has_series => return Ok(Self { is_place_unknown: true, ..series }),
            places => places?.into_iter().fold(series, Self::and),
        };
        if !found.roots.is_empty() || found.above.is_some() {
            return Ok(found);
        }
        // A backup from before disk format 12 is in no trail of a place.
        let look = async |trail| {
            let steps = client.trail(trail).await?;
            Self::follow(client, &steps, Vec::new(), |root| is_old_and_of(client, root, top)).await
        };
        match try_join_all(Trail::both_without_place(key, options.token.unwrap_or_default()).map(look)).await {
            // They are mostly other machines'. A backup that has not been compared with one does not displace it.
            Err(Error::TimedOut(_)) => Ok(found),
            old => Ok(old?.into_iter().fold(found, Self::and)),
        }
    }

    fn and(mut self, other: Self) -> Self {
        self.roots.retain(|root| !other.roots.contains(root));
        self.roots.extend(other.roots);
        Self { above: self.above.into_iter().chain(other.above).filter(|steps| *steps > 0).min(), ..self }
    }

    async fn of_place(client: &Client, trail: Trail, top: &Path, at_hand: &[&Root], has_series: bool) -> Result<Self> {
        let of_place = client.trail(trail.clone()).await?;
        let is_here = |root: &Root| match root.facts.place {
            Some(place) => Trail::both_of(place).contains(&trail),
            None => is_old_and_of(client, root, top),
        };
        // Another job may back this directory up with another secret. It counts only if nothing else is known.
        let is_readable = |root: &Root| is_here(root) && (root.facts.seal.is_none() || client.unseal(root).is_ok());
        let at_hand = Vec::from_iter(at_hand.iter().copied().filter(|root| is_readable(root)).cloned());
        let found = Self::along(client, &of_place, at_hand, is_readable).await?;
        if !has_series && !found.has_checked() && of_place.0.iter().any(|(_, it)| it.is_sealed) {
            return Self::along(client, &of_place, Vec::new(), is_here).await;
        }
        Ok(found)
    }

    /// Like [`Self::follow`], but fails if the trail has had backups with mounts, and none is left to tell which.
    async fn along(client: &Client, steps: &Steps, roots: Vec<Root>, belongs: impl Fn(&Root) -> bool) -> Result<Self> {
        let found = Self::follow(client, steps, roots, belongs).await?;
        let directories = Vec::from_iter(steps.0.iter().filter_map(|(_, it)| Some((&it.key, it.mounts?))));
        if found.has_checked() || found.above.is_some() || directories.iter().all(|it| it.1 == Mounts::default()) {
            return Ok(found);
        }
        // Whoever has deleted all the backups that there were has begun anew. Nobody has deleted those that are lost.
        let abandoned = if steps.is_full() { Vec::new() } else { client.abandoned().await? };
        if !steps.is_full() && !directories.iter().any(|(key, _)| abandoned.iter().any(|it| it.had(key))) {
            return Ok(found);
        }
        if directories.iter().any(|(_, mounts)| mounts.within) {
            let why = "all the earlier backups that the grid remembers are deleted, lost or unchecked";
            return Err(Error::Broken(why.into()));
        }
        Ok(Self { above: directories.first().map(|(_, mounts)| mounts.above), ..found })
    }

    /// Follows a trail until no step can be later than what has been found. `roots` are at hand.
    async fn follow(client: &Client, steps: &Steps, roots: Vec<Root>, belongs: impl Fn(&Root) -> bool) -> Result<Self> {
        // No wall clock dates a step. But a step may be that of a backup which failed, and left its key's older version.
        let step_ms = |root: &Root| steps.0.iter().find(|(_, step)| step.key == root.key).map(|(time_ms, _)| *time_ms);
        let when = |root: &Root| {
            let own_ms = if root.is_copy() { root.time_ms } else { root.time_ms.max(root.arrived_ms) };
            own_ms.min(step_ms(root).unwrap_or(u64::MAX))
        };
        let last_checked = |roots: &[Root]| roots.iter().filter(|it| is_checked(it)).max_by_key(|it| when(it)).cloned();
        let since_last_checked = |mut roots: Vec<Root>| {
            if let Some(last) = last_checked(&roots) {
                roots.retain(|root| root.key == last.key || when(root) > when(&last));
            }
            roots
        };
        let (mut found, others): (Vec<_>, Vec<_>) = roots.into_iter().partition(|root| step_ms(root).is_some());
        let (mut above, mut reached_ms) = (None, 0);
        for (time_ms, key, mounts) in steps.0.iter().filter_map(|(time, it)| Some((*time, &it.key, it.mounts?))) {
            if last_checked(&found).is_some_and(|root| when(&root) >= time_ms) {
                break;
            }
            match last_of_key(client, key, &belongs).await {
                Err(Error::TimedOut(_)) if !mounts.within => {
                    found.retain(|root| when(root) > time_ms);
                    (above, reached_ms) = (Some(mounts.above), time_ms);
                    break;
                }
                roots => found.extend(roots?),
            }
        }
        // Only its date says that a version which the trail lacks is later, so it can add mounts and take none away.
        let reached_ms = last_checked(&found).map_or(reached_ms, |root| when(&root));
        let others = others.into_iter().filter(|root| when(root) >= reached_ms).collect();
        Ok(Self { roots: [found, others].map(since_last_checked).concat(), above, ..Self::default() })
    }

    fn has_checked(&self) -> bool {
        self.roots.iter().any(is_checked)
    }
}

/// Whether a backup that lacks none of the mounts of `later` need not be compared with `earlier`.
fn answers_for(later: &Facts, earlier: &Facts) -> bool {
    let names_none = later.mounts.is_none() || later.covered_mounts().is_empty() && !later.may_lack_a_mount();
    let covers = |mounts| later.mounts == Some(mounts) || later.covered_mounts().contains(&mounts);
    later.doubt != Some(Doubt::MountUnchecked) && (names_none || earlier.mounts.is_some_and(covers))
}

/// Whether it is a backup of `top` by a client that noted its place only in its metadata.
fn is_old_and_of(client: &Client, root: &Root, top: &Path) -> bool {
    root.facts.place.is_none() && !root.facts.is_unproved && Trust::of(client, root).is_some_and(|it| it.is_of(top))
}

fn is_checked(root: &Root) -> bool {
    root.facts.doubt != Some(Doubt::MountUnchecked)
}

/// Of the key's directories that belong: the newest, and the newest that had its mounts checked.
async fn last_of_key(client: &Client, key: &Key, belongs: impl Fn(&Root) -> bool) -> Result<Vec<Root>> {
    let counts = |root: &Root| is_directory(root) && belongs(root);
    let newest = match client.newest_own(key).await? {
        Some(newest) if !(counts(&newest) && is_checked(&newest)) => newest,
        newest => return Ok(Vec::from_iter(newest)),
    };
    let versions = client.list_one(key, true).try_filter(|root| ready(root.domain == newest.domain && counts(root)));
    let mut versions: Vec<Root> = versions.try_collect().await?;
    versions.sort_by_key(Root::order);
    let checked = versions.iter().rfind(|root| is_checked(root));
    Ok(versions.last().filter(|root| !is_checked(root)).into_iter().chain(checked).cloned().collect())
}
