//! Asks both grids what they have.

use std::collections::BTreeSet;

use futures::{
    TryStreamExt,
    future::{try_join, try_join3},
};
use gridvault_api::{self as api, BUCKET_KEYS, Key, ListRequest, Root, Shelf, Version, VersionId, is_under};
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
    /// What earlier runs have left at the target.
    pub unfinished: Vec<Root>,
}

impl Run<'_> {
    pub async fn list(&self) -> Result<Listed> {
        let prefix = &self.options.prefix;
        let all = ListRequest { prefix: prefix.clone(), all_versions: true, ..ListRequest::default() };
        let ((source, is_complete), target, unfinished) = try_join3(
            self.list_source(&all),
            versions(self.target, self.to.domain, all.clone()),
            self.target.list_unfinished(prefix).try_collect(),
        )
        .await?;
        let present = BTreeSet::from_iter(target.iter().map(|root| root.id));
        let lacking = source.iter().filter(|root| !self.options.again && !present.contains(&root.id));
        let deleted = self.deleted_copies(&all, lacking.map(|root| &root.key).collect()).await?;
        Ok(Listed { source, is_complete, target, deleted, unfinished })
    }

    async fn list_source(&self, request: &ListRequest) -> Result<(Vec<Root>, bool)> {
        let list =
            |partial| versions(&self.source.client, self.from.domain, ListRequest { partial, ..request.clone() });
        tokio::select! {
            biased;
            complete = list(false) => if !matches!(complete, Err(Error::TimedOut(_))) {
                return Ok((complete?, true));
            },
            () = self.source.until_given_up(|_| true) => {}
        }
        Ok((list(true).await?, false))
    }

    /// The deleted copies of these keys, and maybe of others. Each page begins at a key that is of interest.
    async fn deleted_copies(&self, all: &ListRequest, keys: BTreeSet<&Key>) -> Result<BTreeSet<VersionId>> {
        let (mut request, mut deleted) = (ListRequest { shelf: Shelf::DeletedCopies, ..all.clone() }, BTreeSet::new());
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
    let records = client.pages(ListRequest { prefix: format!("{BUCKET_KEYS}{bucket}"), ..request.clone() });
    let records = async {
        match records.try_collect().await {
            // The token is for only a part of a bucket.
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
