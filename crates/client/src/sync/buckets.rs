//! Keeps a mirror from deleting a bucket in which the target has versions that did not come from the source.

use std::{future::ready, pin::pin};

use futures::TryStreamExt;
use gridvault_api::Root;

use super::{Run, Synced, plan::comes_from};
use crate::Result;

impl Run<'_> {
    /// Takes the records that would delete such a bucket out of `missing`, and notes their keys.
    pub async fn spare_buckets_in_use(&self, missing: &mut Vec<Root>) -> Result<()> {
        for record in missing.iter().filter(|_| self.options.deletions) {
            let Some(bucket) = record.key.configured_bucket() else { continue };
            // The run's listing leaves out the records that are about to go.
            let newest: Vec<Root> = self.target.list_one(&record.key, false).try_collect().await?;
            if (self.options.is_deletion)(record, newest.iter().find(|it| it.domain == self.to.domain))
                && self.is_in_use(bucket).await?
                && self.buckets_in_use.borrow_mut().insert(record.key.clone())
            {
                (self.report)(Synced::InUse(record.clone()));
            }
        }
        missing.retain(|root| !self.buckets_in_use.borrow().contains(&root.key));
        Ok(())
    }

    async fn is_in_use(&self, bucket: &str) -> Result<bool> {
        let is_foreign = |root: &Root| ready(root.domain == self.to.domain && !comes_from(root, &self.from));
        let mut foreign = pin!(self.target.list(&format!("{bucket}/"), true).try_filter(is_foreign));
        Ok(foreign.try_next().await?.is_some())
    }
}
