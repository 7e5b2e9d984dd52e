//! The root requests of a sync: those that make a copy, or bring its lock up to date.

use std::{future::ready, time::Duration};

use futures::{FutureExt, StreamExt, TryFutureExt, future::try_join, stream};
use gridvault_api::{self as api, Amendment, Facts, Neighbours, NewToken, Retention, Root, Until};
use gridvault_block::Receipt;
use tokio::{sync::mpsc, time::sleep};

use super::{
    Run, Synced, each,
    plan::{amendment, facts_of_copy, lacks_the_lock, must_disown},
    probation::has_passed,
    trees::Tree,
    unfinished::Unfinished,
};
use crate::{Error, Result, session::MAX_TRIES};

/// How many trees of one key are copied at once. Their roots are written one by one, so that they keep their numbers.
const TREES_AT_ONCE: usize = 4;
/// A domain's lock counts from another reading of the clocks than a version's arrival.
const LOCK_SLACK: Duration = Duration::from_secs(60);
/// A version may have been locked since the run began, and by other clocks.
const LIMIT_SLACK: Duration = Duration::from_secs(24 * 3600);

impl Run<'_> {
    /// Copies some versions of one key, in their order. Returns the copies.
    pub async fn copy_key(&self, versions: &[&Root]) -> Result<Vec<Root>> {
        let unfinished = Unfinished::new(self.resumed.contains(&versions[0].key));
        let (copied, mut to_commit) = mpsc::unbounded_channel();
        let copy = |place: usize| {
            let tree = Tree::new(self, versions[place], &unfinished);
            async move { (patiently(|| tree.copy()).await, tree) }.boxed_local()
        };
        let copying = stream::iter(0..versions.len()).map(copy).buffered(TREES_AT_ONCE);
        let copying = copying.map(move |tree| drop(copied.send(tree))).collect::<()>().map(Ok);
        let committing = async {
            let (mut copies, mut order) = (Vec::new(), self.order_of(versions).await?);
            while let Some((stored, tree)) = to_commit.recv().await {
                let _writing = unfinished.writing.lock().await;
                let neighbours = order.neighbours_of(tree.root);
                let outcome = match ready(stored).and_then(|_| patiently(|| self.commit(&tree, neighbours))).await {
                    Err(Error::Broken(_)) if self.has_just_gone(tree.root).await => {
                        self.has_left_out.set(true);
                        Ok(None)
                    }
                    outcome => outcome.inspect(|copy| copies.push(copy.clone())).map(|copy| Some(Synced::Copied(copy))),
                };
                if let Ok(Some(Synced::Copied(copy))) = &outcome {
                    order.note_at_target(copy.clone());
                }
                tree.advance(u64::MAX);
                if matches!(outcome, Ok(Some(_))) && tree.root.locked_until_ms > self.last_lock_ms() {
                    (self.report)(Synced::LockedTooLong(tree.root.clone()));
                }
                self.settle(tree.root, outcome)?;
            }
            Ok(copies)
        };
        tokio::select! {
            biased;
            outcome = try_join(copying.boxed_local(), committing.boxed_local()) => outcome.map(|((), copies)| copies),
            never = unfinished.keep(self, &versions[0].key) => match never {},
        }
    }

    /// The target knows a copy by its id, so a request whose outcome is unknown can simply be followed by another.
    async fn commit(&self, tree: &Tree<'_>, neighbours: Neighbours) -> Result<Root> {
        let mut failure = Error::EXPIRED;
        for _ in 0..MAX_TRIES {
            let receipt = tree.copy().await?;
            match self.target.change(&tree.root.key, self.copy_of(tree.root, receipt, neighbours)).await {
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

    fn copy_of(&self, root: &Root, receipt: Receipt, neighbours: Neighbours) -> Retention {
        Retention {
            facts: Facts { awaits_source: !has_passed(root, self.writers.heard_ms), ..facts_of_copy(root, &self.from) },
            series: Some(root.series.clone()),
            metadata: root.metadata.clone(),
            annotation: root.annotation.clone(),
            salt: Some(root.salt),
            neighbours,
            lock: (root.locked_until_ms > 0)
                .then_some(Until::At { time_ms: root.locked_until_ms.min(self.last_lock_ms()) }),
            held_until_ms: root.held_until_ms,
            ..Retention::of(receipt)
        }
    }

    /// The latest time until which this run may lock a copy.
    fn last_lock_ms(&self) -> u64 {
        let longest = self.settings.lock_for.unwrap_or_default().max(NewToken::USUAL_LONGEST_LOCK);
        self.options
            .limits_locks_from_ms
            .map_or(u64::MAX, |now_ms| Until::After(longest.saturating_add(LIMIT_SLACK)).end_ms(now_ms))
    }

    /// A copy's lock does not go back to the original once it has ended.
    pub async fn update_all(&self, mut outdated: Vec<(&Root, &Root)>) -> Result<()> {
        if let Some((_, original)) = outdated.iter().find(|(_, there)| !there.is_copy()) {
            let now_ms = self.target.grid_time(&original.key).await?.earliest_ms;
            outdated.retain(|(here, there)| there.is_copy() || here.locked_until_ms > now_ms);
        }
        each(&outdated, |(here, there)| self.update(here, there).boxed_local()).await
    }

    async fn update(&self, original: &Root, copy: &Root) -> Result<()> {
        let updating = async {
            if must_disown(original, copy) {
                self.disown(copy).await?;
            }
            let lacks_the_lock = lacks_the_lock(original, copy, &self.to, self.options);
            let is_too_long = lacks_the_lock && original.locked_until_ms > self.last_lock_ms();
            if lacks_the_lock && !is_too_long {
                self.target.lock(&copy.key, copy.version, Until::At { time_ms: original.locked_until_ms }).await?;
            }
            if let Some(amendment) = amendment(original, copy, [&self.from, &self.to], self.options) {
                self.amend(copy, amendment).await?;
            }
            Ok(Some(if is_too_long { Synced::LockedTooLong(original.clone()) } else { Synced::Updated(copy.clone()) }))
        };
        self.settle_update(original, updating.await)
    }

    pub async fn amend(&self, copy: &Root, amendment: Amendment) -> Result<()> {
        self.target.change(&copy.key, amendment).await.map(drop)
    }

    /// Names the locks that still last, but for those that the source's domain would give to any version.
    pub async fn name_doubtful_locks(&self, doubtful: Vec<(&Root, &Root)>) -> Result<()> {
        let Some((_, any)) = doubtful.first() else { return Ok(()) };
        let (settings, time) = try_join(self.source_settings(), self.target.grid_time(&any.key)).await?;
        for (copy, original) in doubtful.into_iter().filter(|(copy, _)| copy.locked_until_ms > time.earliest_ms) {
            let length = Duration::from_millis(copy.locked_until_ms.saturating_sub(copy.arrived_ms));
            if settings.lock_for.is_none_or(|usual| usual.abs_diff(length) > LOCK_SLACK) {
                (self.report)(Synced::LockedLonger(original.clone(), copy.locked_until_ms));
            }
        }
        Ok(())
    }

    pub fn settle_update(&self, root: &Root, outcome: Result<Option<Synced>>) -> Result<()> {
        match outcome {
            // Somebody has changed or deleted the copy meanwhile.
            Err(Error::Refused(api::Error::Conflict | api::Error::NotFound(_))) => Ok(()),
            outcome => self.settle(root, outcome),
        }
    }

    /// A version that cannot be read is no failure if it has been deleted meanwhile.
    async fn has_just_gone(&self, root: &Root) -> bool {
        self.deleted_at_source(&[root]).await.is_ok_and(|deleted| deleted.contains(&root.id))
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
