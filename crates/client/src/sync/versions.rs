//! The root requests of a sync: those that make a copy, bring its lock up to date, or delete it.

use std::{future::ready, time::Duration};

use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, future::try_join, stream};
use gridvault_api::{self as api, Amendment, Deletion, GridInfo, Key, ListRequest, Lock, Retention, Root, Until};
use gridvault_block::Receipt;
use tokio::{sync::mpsc, time::sleep};

use super::{
    Run, Synced,
    plan::{comes_from, facts_of_copy, must_amend},
    trees::Tree,
    unfinished::Unfinished,
};
use crate::{Change, Client, Error, Result, session::MAX_TRIES};

/// How many trees of one key are copied at once. Their roots are written one by one, so that they keep their numbers.
const TREES_AT_ONCE: usize = 4;
/// A version is taken to be from before an abandonment unless it is dated this much later.
const MAX_SKEW_MS: u64 = 24 * 3600 * 1000;

impl Run<'_> {
    /// Copies some versions of one key, in their order. `is_resumed` says that the key has an unfinished root.
    pub async fn copy_key(&self, versions: &[&Root], is_resumed: bool) -> Result<()> {
        let unfinished = Unfinished::new(is_resumed);
        let (copied, mut to_commit) = mpsc::unbounded_channel();
        let copy = |place: usize| {
            let tree = Tree::new(self, versions[place], &unfinished);
            async move { (patiently(|| tree.copy()).await, tree) }.boxed_local()
        };
        let copying = stream::iter(0..versions.len()).map(copy).buffered(TREES_AT_ONCE);
        let copying = copying.map(move |tree| drop(copied.send(tree))).collect::<()>().map(Ok);
        let committing = async {
            while let Some((stored, tree)) = to_commit.recv().await {
                let _writing = unfinished.writing.lock().await;
                let outcome = match ready(stored).and_then(|_| patiently(|| self.commit(&tree))).await {
                    Err(Error::Broken(_)) if self.has_just_gone(tree.root).await => Ok(None),
                    outcome => outcome.map(|copy| Some(Synced::Copied(copy))),
                };
                tree.advance(u64::MAX);
                self.settle(tree.root, outcome)?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            outcome = try_join(copying.boxed_local(), committing.boxed_local()) => outcome.map(drop),
            never = unfinished.keep(self, &versions[0].key) => match never {},
        }
    }

    /// The target knows a copy by its id, so a request whose outcome is unknown can simply be followed by another.
    async fn commit(&self, tree: &Tree<'_>) -> Result<Root> {
        let mut failure = Error::EXPIRED;
        for _ in 0..MAX_TRIES {
            let receipt = tree.copy().await?;
            match self.target.change(&tree.root.key, self.copy_of(tree.root, receipt)).await {
                Ok(Some(copy)) => return Ok(copy),
                Ok(None) | Err(Error::Refused(api::Error::Conflict)) => {}
                Err(Error::InDoubt(why)) if !why.is_retryable() => failure = Error::Refused(why),
                Err(error) if error.is_expired() => failure = error,
                Err(error) => return Err(error),
            }
            self.receipts.discard(&[receipt]);
        }
        Err(failure)
    }

    fn copy_of(&self, root: &Root, receipt: Receipt) -> Change {
        let retention = Retention {
            facts: facts_of_copy(root, &self.from),
            metadata: root.metadata.clone(),
            annotation: root.annotation.clone(),
            salt: Some(root.salt),
            ..Retention::of(receipt)
        };
        let lock = Lock { version: None, until: Until::At { time_ms: root.locked_until_ms } };
        let lock = (root.locked_until_ms > 0).then_some(lock);
        Change { retain: Some(retention), lock, held_until_ms: root.held_until_ms, ..Change::default() }
    }

    pub async fn update(&self, original: &Root, copy: &Root) -> Result<()> {
        let updating = async {
            if copy.locked_until_ms < original.locked_until_ms {
                self.target.lock(&copy.key, copy.version, Until::At { time_ms: original.locked_until_ms }).await?;
            }
            if must_amend(original, copy, self.options) {
                let amendment = Amendment::hold(copy, original.held_until_ms);
                let amend = Some(Amendment { annotation: original.annotation.clone(), ..amendment });
                self.target.change(&copy.key, Change { amend, ..Change::default() }).await?;
            }
            Ok(Some(Synced::Updated(copy.clone())))
        };
        match updating.await {
            // Somebody has changed or deleted the copy meanwhile.
            Err(Error::Refused(api::Error::Conflict | api::Error::NotFound(_))) => Ok(()),
            outcome => self.settle(original, outcome),
        }
    }

    /// Deletes a copy if its original has been deleted, and the key's newest version has been copied. The listings prove
    /// neither, since both grids may have changed while they were made.
    pub async fn delete(&self, copy: &Root) -> Result<()> {
        let deleting = async {
            let (source, key) = (&self.source.client, &copy.key);
            let (left, there) =
                try_join(versions_of(source, &self.from, key), versions_of(self.target, &self.to, key)).await?;
            // What came from the target and is not there, the target has deleted itself.
            let newest = left.iter().filter(|root| !comes_from(root, &self.to)).max_by_key(|root| root.order());
            if newest.is_some_and(|newest| there.iter().all(|root| root.id != newest.id))
                || !self.is_gone(copy, &left).await?
            {
                return Ok(None);
            }
            // Asking anyway would put an attempt on a lock into the audit log, in every run.
            if copy.is_locked(0) && copy.is_locked(self.target.time_ms(&copy.key).await?) {
                return Ok(Some(Synced::Locked(copy.clone())));
            }
            self.target.delete(&copy.key, Deletion::of(copy)).await?;
            Ok(Some(Synced::Deleted(copy.clone())))
        };
        self.settle(copy, deleting.await)
    }

    /// Whether the source has deleted this version, rather than lost it. `left` is what it has just listed for the key.
    async fn is_gone(&self, root: &Root, left: &[Root]) -> Result<bool> {
        if left.iter().any(|other| other.id == root.id) {
            return Ok(false);
        }
        // Asked afterwards, since a gateway that has listed a new supernode knows that the old one was abandoned.
        let abandoned_ms = self.source.client.grid_info().await?.abandoned_ms(&root.key);
        Ok(abandoned_ms.is_none_or(|time_ms| root.time_ms > time_ms.saturating_add(MAX_SKEW_MS)))
    }

    /// A version that cannot be read is no failure if it has been deleted meanwhile.
    async fn has_just_gone(&self, root: &Root) -> bool {
        let left = self.source.unless_down(versions_of(&self.source.client, &self.from, &root.key)).await;
        let Ok(Some(left)) = left else { return false };
        self.is_gone(root, &left).await.unwrap_or(false)
    }
}

/// A node refuses a salt as invalid until it has heard that the domain was given it, which may have been a moment ago.
async fn patiently<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    for seconds in [1, 3] {
        match attempt().await {
            Err(Error::Refused(api::Error::Invalid(_))) => sleep(Duration::from_secs(seconds)).await,
            outcome => return outcome,
        }
    }
    attempt().await
}

async fn versions_of(client: &Client, info: &GridInfo, key: &Key) -> Result<Vec<Root>> {
    let request = ListRequest { prefix: key.to_string(), all_versions: true, for_one_key: true, ..Default::default() };
    let of_key = client.pages(request).try_take_while(|root| ready(Ok(root.key == *key)));
    of_key.try_filter(|root| ready(root.domain == info.domain)).try_collect().await
}
