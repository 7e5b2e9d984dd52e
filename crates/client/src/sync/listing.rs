//! Asks both grids what they have.

use std::{cmp::max_by_key, collections::BTreeSet};

use futures::{StreamExt, TryStreamExt, future::try_join, stream};
use gridvault_api::{self as api, BUCKET_KEYS, Day, Key, ListRequest, Root, Shelf, Version, VersionId, is_under};
use gridvault_block::Domain;

use super::{KEYS_AT_ONCE, Run, Synced, plan::comes_from, series::Series};
use crate::{Client, Error, Result};

/// Each series takes a call of its own. For more than these, the pages of a full listing are fewer.
const MAX_SERIES_APART: usize = 1000;

#[derive(Default)]
pub(super) struct Listed {
    pub source: Vec<Root>,
    /// Whether every supernode of the source has answered.
    pub is_complete: bool,
    pub target: Vec<Root>,
    /// The versions that the target has deleted, and is not to get again.
    pub deleted: BTreeSet<VersionId>,
    /// Whether the source, and the target, have versions on days that were not listed.
    have_more: [bool; 2],
}

impl Run<'_> {
    /// Lists the days on which the two grids differ.
    pub async fn list_differences(&self) -> Result<Listed> {
        if self.options.again {
            return self.list(BTreeSet::new()).await;
        }
        let request = ListRequest { shelf: Shelf::Digests, ..self.all_versions() };
        let asking = self.source.unless_down(self.source.client.list_page(&request));
        let (Some(source), target) = try_join(asking, self.target.list_page(&request)).await? else {
            return self.list(BTreeSet::new()).await;
        };
        let (source, target) = (source.digests.0, target.digests.0);
        let differing =
            source.iter().filter(|(day, originals)| !target.get(day).is_some_and(|it| it.covers(originals)));
        let emptied = target.iter().filter(|(day, _)| self.options.deletions && !source.contains_key(day));
        let awaiting = target.range(..=self.last_day_to_vouch_for()).filter(|(_, copies)| copies.awaits_source);
        self.note_awaiting(target.iter().filter(|(_, copies)| copies.awaits_source).map(|(day, _)| *day));
        // No days at all would stand for every day.
        let days =
            BTreeSet::from_iter(differing.chain(emptied).chain(awaiting).map(|(day, _)| *day).chain([Day(u16::MAX)]));
        let have_more = [&source, &target].map(|digests| digests.keys().any(|day| !days.contains(day)));
        Ok(Listed { have_more, ..self.list(days).await? })
    }

    /// Lists the versions that began on these days, or without any on all.
    pub async fn list(&self, days: BTreeSet<Day>) -> Result<Listed> {
        let request = ListRequest { days, ..self.all_versions() };
        let at_source =
            |partial| versions(&self.source.client, self.from.domain, ListRequest { partial, ..request.clone() });
        let at_source = async {
            match self.source.unless_down(at_source(false)).await? {
                Some(roots) => Ok((roots, true)),
                None => Ok((at_source(true).await?, false)),
            }
        };
        let ((mut source, is_complete), target) =
            try_join(at_source, versions(self.target, self.to.domain, request.clone())).await?;
        self.writers.doubt(&mut source);
        let deleted = self.deleted_at_target(&source, &target).await?;
        Ok(Listed { source, is_complete, target, deleted, have_more: [false; 2] })
    }

    /// Lists the differences, and all versions of these series and of those in which a policy must judge a missing version.
    pub async fn list_whole(&self, mut series: BTreeSet<Series>) -> Result<Listed> {
        let mut listed = self.list_differences().await?;
        // A deletion must also know of a version whose day has begun since the digests were taken.
        listed.have_more = listed.have_more.map(|has_more| has_more || !series.is_empty());
        let judged = self.plan(&listed).missing.into_iter().filter(|root| self.settings.policy_of(root).is_some());
        series.extend(judged.map(|root| Series::of(root, &self.settings)));
        // Buckets' records are always listed in full.
        series.retain(|series| !matches!(series, Series::OfKey(key) if key.is_reserved()));
        if !series.is_empty() && listed.have_more.contains(&true) {
            let are_few = listed.is_complete && series.len() <= MAX_SERIES_APART;
            if !are_few || self.source.unless_down(self.widen(&mut listed, &series)).await?.is_none() {
                listed = self.list(BTreeSet::new()).await?;
            }
        }
        if !listed.is_complete {
            (self.report)(Synced::Unlisted);
        }
        Ok(listed)
    }

    /// Puts new listings of these series in the place of what `listed` has of them.
    async fn widen(&self, listed: &mut Listed, series: &BTreeSet<Series>) -> Result<()> {
        let prefix = &self.options.prefix;
        let widen = async |client: &Client, domain: Domain, roots: &mut Vec<Root>, has_more: bool| {
            if !has_more {
                return Ok(());
            }
            let list = |series: &Series| match series {
                Series::OfKey(key) => client.list_one(key, true).boxed(),
                Series::Under(own, _) => client.list(max_by_key(own, prefix, |it| it.len()), true).boxed(),
            };
            let fresh: Vec<_> = stream::iter(series).flat_map_unordered(KEYS_AT_ONCE, list).try_collect().await?;
            let joint = Vec::from_iter(series.range(Series::Under(String::new(), None)..));
            roots.retain(|root| {
                root.key.is_reserved()
                    || !series.contains(&Series::OfKey(root.key.clone()))
                        && !joint
                            .iter()
                            .any(|it| matches!(it, Series::Under(own, _) if root.key.as_str().starts_with(own)))
            });
            roots.extend(fresh.into_iter().filter(|root| root.domain == domain && is_chosen(root, prefix)));
            roots.sort_by(|a, b| (&a.key, a.version).cmp(&(&b.key, b.version)));
            roots.dedup_by(|a, b| (&a.key, a.version) == (&b.key, b.version));
            Ok::<_, Error>(())
        };
        let at_source = widen(&self.source.client, self.from.domain, &mut listed.source, listed.have_more[0]);
        try_join(at_source, widen(self.target, self.to.domain, &mut listed.target, listed.have_more[1])).await?;
        self.writers.doubt(&mut listed.source);
        listed.deleted = self.deleted_at_target(&listed.source, &listed.target).await?;
        Ok(())
    }

    pub fn all_versions(&self) -> ListRequest {
        ListRequest { prefix: self.options.prefix.clone(), all_versions: true, ..ListRequest::default() }
    }

    /// The versions that the target lacks because it has deleted them. If it only followed the grid of the original in that,
    /// that grid alone may bring them back.
    async fn deleted_at_target(&self, source: &[Root], target: &[Root]) -> Result<BTreeSet<VersionId>> {
        let present = ids(target);
        let lacking = || source.iter().filter(|root| !self.options.again && !present.contains(&root.id));
        let stays_buried = |root: &&Root| match comes_from(root, &self.to) {
            true => self.options.returns && !self.options.returns_deleted,
            false => root.is_copy() && !comes_from(root, &self.from) && !root.key.is_reserved(),
        };
        let copies = Vec::from_iter(lacking().filter(|root| !root.key.is_reserved()));
        let originals = Vec::from_iter(lacking().filter(stays_buried));
        let on = |shelf, roots| tombstones(self.target, self.to.domain, shelf, &self.options.prefix, roots);
        let (copies, originals) =
            try_join(on(Shelf::DeletedCopies, &copies), on(Shelf::DeletedOriginals, &originals)).await?;
        Ok(&ids(&copies) | &ids(&originals))
    }
}

pub(super) fn ids(roots: &[Root]) -> BTreeSet<VersionId> {
    roots.iter().map(|root| root.id).collect()
}

/// The tombstones that `roots` have on this shelf. They are buckets' records, or lie under `prefix`. Each page begins at a
/// key that is of interest.
pub(crate) async fn tombstones(
    client: &Client,
    domain: Domain,
    shelf: Shelf,
    prefix: &str,
    roots: &[&Root],
) -> Result<Vec<Root>> {
    let (wanted, mut found) = (BTreeSet::from_iter(roots.iter().map(|root| (&root.key, root.id))), Vec::new());
    for (prefix, are_records) in [(records_for(prefix), true), (prefix.to_owned(), false)] {
        let mut request = ListRequest { prefix, shelf, all_versions: true, ..ListRequest::default() };
        'keys: for (key, _) in wanted.iter().filter(|(key, _)| key.is_reserved() == are_records) {
            while request.after.as_ref().is_none_or(|(listed, _)| listed <= key) {
                request.after = request.after.max(Some((Key::clone(key), Version(0))));
                let page = client.list_page(&request).await?;
                let is_wanted = |it: &&Root| it.domain == domain && wanted.contains(&(&it.key, it.id));
                found.extend(page.roots.iter().filter(is_wanted).cloned());
                let Some(last) = page.roots.last().filter(|_| page.more) else { break 'keys };
                request.resume_after(last);
            }
        }
    }
    Ok(found)
}

/// What the records of the buckets begin with, in which keys under `prefix` may lie.
fn records_for(prefix: &str) -> String {
    format!("{BUCKET_KEYS}{}", prefix.split('/').next().unwrap_or_default())
}

fn is_chosen(root: &Root, prefix: &str) -> bool {
    !root.key.is_reserved() && is_under(root.key.as_str(), prefix)
}

/// The versions under the request's prefix, and the records of the S3 buckets in which they may lie.
async fn versions(client: &Client, domain: Domain, request: ListRequest) -> Result<Vec<Root>> {
    let bucket = request.prefix.split('/').next().unwrap_or_default();
    let records =
        client.pages(ListRequest { prefix: records_for(&request.prefix), days: BTreeSet::new(), ..request.clone() });
    let records = async {
        match records.try_collect().await {
            // The token's prefix lies in no bucket.
            Err(Error::Refused(api::Error::Denied(_))) => Ok(Vec::new()),
            records => records,
        }
    };
    let (mut records, mut roots): (Vec<Root>, Vec<Root>) =
        try_join(records, client.pages(request.clone()).try_collect()).await?;
    records.retain(|root| {
        let name = root.key.as_str().strip_prefix(BUCKET_KEYS);
        name.is_some_and(|name| name == bucket || is_under(name, &request.prefix))
    });
    roots.retain(|root| is_chosen(root, &request.prefix));
    Ok(records.into_iter().chain(roots).filter(|root| root.domain == domain).collect())
}
