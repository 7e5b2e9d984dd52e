//! Finds the backups whose mounts a new one expects: the last of its series and, unless the series is stated, the last of
//! the same machine and path, and the last of those that left the same out. Trails name their keys, so nothing is listed but
//! the versions of those.

use std::{future::ready, path::Path};

use futures::{
    TryStreamExt,
    future::{try_join, try_join_all},
};
use gridvault_api::{Doubt, Key, Root, Steps, Trail};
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
        if series.last_checked().is_none() {
            series.roots.extend(own.iter().filter(|it| !belongs(it)).cloned());
        }
        if put.series.is_some() {
            return Ok(series);
        }
        let has_series = series.last_checked().is_some();
        let trails = Trail::both_of(place_of(top, options));
        match try_join_all(trails.map(|trail| Self::of_place(client, trail, top, &at_hand, has_series))).await {
            Err(Error::TimedOut(_)) if has_series => Ok(Self { is_place_unknown: true, ..series }),
            places => Ok(places?.into_iter().fold(series, Self::and)),
        }
    }

    fn and(mut self, other: Self) -> Self {
        self.roots.retain(|root| !other.roots.contains(root));
        self.roots.extend(other.roots);
        Self { above: self.above.into_iter().chain(other.above).filter(|steps| *steps > 0).min(), ..self }
    }

    async fn of_place(client: &Client, trail: Trail, top: &Path, at_hand: &[&Root], has_series: bool) -> Result<Self> {
        let of_place = client.trail(trail.clone()).await?;
        // A backup from before disk format 12 has its place only in its metadata, and is in no such trail.
        let is_here = |root: &Root| match root.facts.place {
            Some(place) => Trail::both_of(place).contains(&trail),
            None => !root.facts.is_unproved && Trust::of(client, root).is_some_and(|trust| trust.is_of(top)),
        };
        // Another job may back this directory up with another secret. It counts only if nothing else is known.
        let is_readable = |root: &Root| is_here(root) && (root.facts.seal.is_none() || client.unseal(root).is_ok());
        let at_hand = Vec::from_iter(at_hand.iter().copied().filter(|root| is_readable(root)).cloned());
        let found = Self::along(client, &of_place, at_hand, is_readable).await?;
        if !has_series && found.last_checked().is_none() && of_place.0.iter().any(|(_, it)| it.is_sealed) {
            return Self::along(client, &of_place, Vec::new(), is_here).await;
        }
        Ok(found)
    }

    /// Follows a trail until no step can be later than what has been found. `roots` are at hand.
    async fn along(client: &Client, steps: &Steps, roots: Vec<Root>, belongs: impl Fn(&Root) -> bool) -> Result<Self> {
        let directories = Vec::from_iter(steps.0.iter().filter_map(|(time, it)| Some((*time, &it.key, it.mounts?))));
        let mut found = Self { roots, ..Self::default() };
        for &(time_ms, key, mounts) in &directories {
            if found.last_checked().is_some_and(|root| root.time_ms >= time_ms) {
                break;
            }
            match last_of_key(client, key, &belongs).await {
                Err(Error::TimedOut(_)) if !mounts.within => {
                    found.roots.retain(|root| root.time_ms > time_ms);
                    return Ok(Self { above: Some(mounts.above), ..found });
                }
                roots => found.roots.extend(roots?),
            }
        }
        match found.last_checked().cloned() {
            Some(last) => found.roots.retain(|root| root.key == last.key || root.time_ms > last.time_ms),
            None if !steps.is_full() => {}
            None if directories.iter().any(|(.., mounts)| mounts.within) => {
                let why = "all the earlier backups that the grid remembers are deleted or unchecked";
                return Err(Error::Broken(why.into()));
            }
            None => found.above = directories.first().map(|(.., mounts)| mounts.above),
        }
        Ok(found)
    }

    fn last_checked(&self) -> Option<&Root> {
        self.roots.iter().filter(|root| is_checked(root)).max_by_key(|root| root.time_ms)
    }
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
