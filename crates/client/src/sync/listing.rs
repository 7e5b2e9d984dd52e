//! Asks both grids what they have.

use std::collections::BTreeSet;

use futures::{TryStreamExt, future::try_join};
use gridvault_api::{self as api, BUCKET_KEYS, Day, Key, ListRequest, Root, Shelf, Version, VersionId, is_under};
use gridvault_block::Domain;

use super::Run;
use crate::{Client, Error, Result};

#[derive(Default)]
pub(super) struct Listed {
    pub source: Vec<Root>,
    /// Whether every supernode of the source has answered.
    pub is_complete: bool,
    pub target: Vec<Root>,
    /// Copies that the target has deleted.
    pub deleted: BTreeSet<VersionId>,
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
        // No days at all would stand for every day.
        self.list(differing.chain(emptied).map(|(day, _)| *day).chain([Day(u16::MAX)]).collect()).await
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
        let ((source, is_complete), target) =
            try_join(at_source, versions(self.target, self.to.domain, request.clone())).await?;
        let present = BTreeSet::from_iter(target.iter().map(|root| root.id));
        let lacking = source.iter().filter(|root| !self.options.again && !present.contains(&root.id));
        let deleted = self.deleted_copies(lacking.map(|root| &root.key).collect()).await?;
        Ok(Listed { source, is_complete, target, deleted })
    }

    fn all_versions(&self) -> ListRequest {
        ListRequest { prefix: self.options.prefix.clone(), all_versions: true, ..ListRequest::default() }
    }

    /// The deleted copies of these keys, and maybe of others. Each page begins at a key that is of interest.
    async fn deleted_copies(&self, keys: BTreeSet<&Key>) -> Result<BTreeSet<VersionId>> {
        let (mut request, mut deleted) =
            (ListRequest { shelf: Shelf::DeletedCopies, ..self.all_versions() }, BTreeSet::new());
        for key in keys.into_iter().filter(|key| !key.is_reserved()) {
            while request.after.as_ref().is_none_or(|(listed, _)| listed <= key) {
                request.after = request.after.max(Some((key.clone(), Version(0))));
                let page = self.target.list_page(&request).await?;
                deleted.extend(page.roots.iter().filter(|root| root.domain == self.to.domain).map(|root| root.id));
                let Some(last) = page.roots.last().filter(|_| page.more) else { return Ok(deleted) };
                request.resume_after(last);
            }
        }
        Ok(deleted)
    }
}

/// The versions under the request's prefix, and the records of the S3 buckets in which they may lie.
async fn versions(client: &Client, domain: Domain, request: ListRequest) -> Result<Vec<Root>> {
    let bucket = request.prefix.split('/').next().unwrap_or_default();
    let records = client.pages(ListRequest {
        prefix: format!("{BUCKET_KEYS}{bucket}"),
        days: BTreeSet::new(),
        ..request.clone()
    });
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
    roots.retain(|root| !root.key.is_reserved() && is_under(root.key.as_str(), &request.prefix));
    Ok(records.into_iter().chain(roots).filter(|root| root.domain == domain).collect())
}
