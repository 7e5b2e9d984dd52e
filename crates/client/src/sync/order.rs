//! Reads both grids' versions of a key, so that a copy gets the place that it has at the source. The target cannot tell
//! what the source had when a version was written.

use std::future::ready;

use futures::TryStreamExt;
use gridvault_api::{ListRequest, Root, Shelf, Version, precedence::Histories};
use gridvault_block::Domain;

use super::Run;
use crate::{Client, Result};

impl Run<'_> {
    /// The order of the key whose `missing` versions are about to be copied.
    pub async fn order_of(&self, missing: &[&Root]) -> Result<Histories> {
        let key = &missing[0].key;
        let list = async |client: &Client, domain: Domain, shelf| -> Result<Vec<Root>> {
            let roots = client.pages_of(key.clone(), ListRequest { all_versions: true, shelf, ..Default::default() });
            roots.try_filter(|root| ready(root.domain == domain)).try_collect().await
        };
        let of_source = async |shelf| -> Result<Vec<Root>> {
            let roots = list(&self.source.client, self.from.domain, shelf);
            Ok(self.source.unless_key_is_down(key, roots).await?.unwrap_or_default())
        };
        let at_source = of_source(Shelf::Versions).await?;
        // A key's first version has followed none.
        if at_source.iter().all(|root| root.version == Version(1)) {
            return Ok(Histories::default());
        }
        let at_target = list(self.target, self.to.domain, Shelf::Versions).await?;
        let mut histories = Histories::new(self.from.grid, at_source, at_target);
        if histories.may_need_tombstones() {
            histories.note_tombstones(&of_source(Shelf::DeletedCopies).await?);
        }
        Ok(histories)
    }
}
