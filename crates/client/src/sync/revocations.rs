//! Lets the revocation of a token reach the copies of its versions, although those have been deleted since.

use std::collections::{BTreeMap, BTreeSet};

use futures::{FutureExt, TryStreamExt};
use gridvault_api::{self as api, Day, ListRequest, Root, Shelf, VersionId};
use gridvault_block::Domain;

use super::{Run, Synced, each, plan::comes_from};
use crate::{Client, Error, Result};

impl Run<'_> {
    /// Disowns the copies of the disowned versions that the source has deleted.
    pub async fn disown_orphans(&self, is_complete: bool) -> Result<()> {
        let asking = self.deleted_disowned(&self.source.client, self.from.domain, !is_complete);
        let Some(disowned) = self.source.unless_down(asking).await? else {
            if is_complete {
                (self.report)(Synced::Unlisted);
            }
            return Ok(());
        };
        if disowned.is_empty() {
            return Ok(());
        }
        let request = ListRequest { days: BTreeSet::from_iter(disowned.values().copied()), ..self.all_versions() };
        let is_due = |it: &Root| {
            it.domain == self.to.domain && it.is_copy() && !it.facts.is_disowned && disowned.contains_key(&it.id)
        };
        let due: Vec<_> =
            self.target.pages(request).try_filter(|it| std::future::ready(is_due(it))).try_collect().await?;
        let disown = async |copy: &Root| {
            self.settle_update(copy, self.disown(copy).await.map(|()| Some(Synced::Updated(copy.clone()))))
        };
        each(&due, |copy| disown(copy).boxed_local()).await
    }

    /// Marks those of the `missing` versions that go back to a grid which had disowned them, before it deleted them.
    pub async fn disown_returning(&self, missing: &mut [Root]) -> Result<()> {
        if missing.iter().any(|root| comes_from(root, &self.to)) {
            let disowned = self.deleted_disowned(self.target, self.to.domain, false).await?;
            missing.iter_mut().for_each(|root| root.facts.is_disowned |= disowned.contains_key(&root.id));
        }
        Ok(())
    }

    /// Each with the day on which it began.
    async fn deleted_disowned(&self, grid: &Client, domain: Domain, partial: bool) -> Result<BTreeMap<VersionId, Day>> {
        let request = ListRequest { shelf: Shelf::DeletedDisowned, partial, ..self.all_versions() };
        let buried: Vec<Root> = match grid.pages(request).try_collect().await {
            // A release that does not know this shelf remembers no writers.
            Err(Error::Refused(api::Error::Invalid(_))) => Vec::new(),
            buried => buried?,
        };
        Ok(buried.iter().filter(|it| it.domain == domain).map(|it| (it.id, Day::of(it.began_ms))).collect())
    }
}
