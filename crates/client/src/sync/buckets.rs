//! Keeps a mirror from deleting a bucket in which the target has versions that are to stay.

use std::{cmp::max_by_key, collections::BTreeSet, future::ready};

use futures::TryStreamExt;
use gridvault_api::Root;

use super::{Run, Synced, plan::comes_from};
use crate::Result;

impl Run<'_> {
    /// Takes the records that would delete such a bucket out of `missing`.
    pub async fn spare_buckets_in_use(&self, missing: &mut Vec<Root>) -> Result<()> {
        for record in missing.iter().filter(|root| self.options.deletions && root.key.configured_bucket().is_some()) {
            // The run's listing leaves out the records that are about to go.
            let newest: Vec<Root> = self.target.list_one(&record.key, false).try_collect().await?;
            if (self.options.is_deletion)(record, newest.iter().find(|it| it.domain == self.to.domain)) {
                self.spare_if_in_use(record).await?;
            }
        }
        missing.retain(|root| !self.is_spared(root));
        Ok(())
    }

    /// If `record` is that of such a bucket, reports that, and has the run leave all records of its key alone.
    pub async fn spare_if_in_use(&self, record: &Root) -> Result<()> {
        let Some(bucket) = record.key.configured_bucket().filter(|_| !self.is_spared(record)) else { return Ok(()) };
        if let Some(why) = self.use_of(record, format!("{bucket}/")).await? {
            self.buckets_in_use.borrow_mut().insert(record.key.clone());
            (self.report)(why);
        }
        Ok(())
    }

    pub fn is_spared(&self, record: &Root) -> bool {
        self.buckets_in_use.borrow().contains(&record.key)
    }

    /// A version that the source still has belongs to a bucket that it has made anew, and is no reason to keep the old one.
    async fn use_of(&self, record: &Root, prefix: String) -> Result<Option<Synced>> {
        let in_use = Some(Synced::InUse(record.clone()));
        let there = self.target.list(&prefix, true).try_filter(|root| ready(root.domain == self.to.domain));
        let mut there: Vec<Root> = there.try_collect().await?;
        if there.is_empty() {
            return Ok(None);
        }
        if there.iter().any(|root| !comes_from(root, &self.from)) {
            return Ok(in_use);
        }
        let here = self.source.client.list(max_by_key(&prefix, &self.options.prefix, |it| it.len()), true);
        let Some(here): Option<BTreeSet<_>> = self.source.unless_down(here.map_ok(|it| it.id).try_collect()).await?
        else {
            return Ok(in_use);
        };
        there.retain(|copy| !here.contains(&copy.id));
        if self.deleted_at_source(&Vec::from_iter(&there)).await?.len() < there.len() {
            return Ok(in_use);
        }
        let now_ms = self.target.grid_time(&record.key).await?.earliest_ms;
        Ok(there.iter().any(|copy| copy.is_locked(now_ms)).then(|| Synced::Locked(record.clone())))
    }
}
