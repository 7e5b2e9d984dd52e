//! Mends the versions that both grids have, if the target has lost blocks of them.

use std::collections::BTreeSet;

use futures::FutureExt;
use gridvault_api::{self as api, Root};
use gridvault_block::Address;

use super::{Run, Synced, each, trees::Tree, unfinished::Unfinished};
use crate::{Client, Error, Result, Wholeness, session::Session};

impl Client {
    /// Whether some block of the grid may be lost, by evidence from after this call (R10).
    pub async fn may_lack_blocks(&self) -> Result<bool> {
        match check(self, &[]).await {
            Err(Error::Refused(api::Error::Lost(_))) => Ok(true),
            nothing_is_lost => nothing_is_lost.map(|()| false),
        }
    }
}

impl Run<'_> {
    pub async fn mend(&self) -> Result<()> {
        if !self.options.mends || !self.target.may_lack_blocks().await? {
            return Ok(());
        }
        let listed = self.list(BTreeSet::new()).await?;
        let at_source = BTreeSet::from_iter(listed.source.iter().map(|root| root.address));
        let shared = Vec::from_iter(listed.target.iter().filter(|root| at_source.contains(&root.address)));
        let checked = shared.iter().zip(self.target.check_trees(&shared).await);
        let doubtful = Vec::from_iter(checked.filter(|(_, it)| *it != Wholeness::Whole).map(|(root, _)| *root));
        each(&doubtful, |root| async { self.settle(root, self.mend_one(root).await) }.boxed_local()).await
    }

    /// The target gives no hit on a lost block, or on any above it (R10). So copying the tree sends what is lost.
    async fn mend_one(&self, root: &Root) -> Result<Option<Synced>> {
        self.options.progress.due.add(root.bytes);
        Tree::new(self, root, &Unfinished::new(false)).copy().await?;
        check(self.target, &[root.address]).await.map(|()| Some(Synced::Mended(root.clone())))
    }
}

async fn check(client: &Client, tops: &[Address]) -> Result<()> {
    Session::new(client).check(None, |gateway| async move { gateway.check(tops.to_vec(), &|| true).await }).await
}
