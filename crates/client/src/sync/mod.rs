//! Copies the versions of one domain to a second grid, with every block at its old address (R23).
//!
//! `listing` asks both grids what they have, and `plan` decides what to do about it. `versions` writes the roots, once
//! `trees` has copied the blocks that the target lacks, and meanwhile `unfinished` keeps those from garbage collection.
//! `source` reads from a grid that may have lost a supernode, and `mend` finds the versions that the target has lost
//! blocks of. No state outlives a run, other than in the two grids.

mod listing;
mod mend;
mod plan;
mod source;
mod trees;
mod unfinished;
mod versions;
mod window;

use std::{collections::BTreeSet, sync::Arc};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{LocalBoxFuture, try_join, try_join3},
    stream,
};
use gridvault_api::{self as api, AdminCommand, AdminReply, DomainSettings, GridInfo, Key, Root, VersionId};
use parking_lot::Mutex;

use self::{listing::Listed, source::Source, window::Window};
use crate::{
    Client, Error, Result,
    progress::Counter,
    put::{ReceiptTable, keep_receipts_valid},
};

/// How many keys are worked on at once. A small key costs three round trips, and a connection takes 256 calls.
const KEYS_AT_ONCE: usize = 192;

#[derive(Clone, Debug)]
pub struct SyncOptions {
    /// Only the keys under this. See [`api::is_under`].
    pub prefix: String,
    /// Delete the copies whose originals have been deleted, and lift the holds that have been lifted.
    ///
    /// Off by default, since a stolen token at the source could then empty the target. Set it for a mirror (journal 1260).
    pub deletions: bool,
    /// Also copy what the target has deleted.
    ///
    /// Off by default, or the target could have no retention of its own. Set it to undo a deletion there (journal 1260).
    pub again: bool,
    /// Whether a version goes back to the grid to which it was first written, if that lacks it.
    pub returns: bool,
    /// Whether a bucket's record would delete the bucket that the target's newest record describes. It is then copied only
    /// with `deletions`.
    pub is_deletion: fn(&Root, Option<&Root>) -> bool,
    /// The prefix of the target's token. One for a part of a bucket cannot write the bucket's record.
    pub target_prefix: String,
    /// The limit that the connections have been given, if any. It only sizes the calls.
    pub bytes_per_second: Option<u64>,
    pub progress: Arc<SyncProgress>,
}

impl Default for SyncOptions {
    fn default() -> Self {
        let (prefix, progress) = Default::default();
        Self {
            prefix,
            deletions: false,
            again: false,
            returns: true,
            is_deletion: |_, _| false,
            target_prefix: String::new(),
            bytes_per_second: None,
            progress,
        }
    }
}

/// Counters for others to watch. They add up over all the runs that share them.
#[derive(Debug, Default)]
pub struct SyncProgress {
    due: Counter,
    done: Counter,
    sent: Counter,
}

impl SyncProgress {
    /// The total size of the versions that were found to be missing.
    pub fn due_bytes(&self) -> u64 {
        self.due.get()
    }

    /// About how much of that has been dealt with.
    pub fn done_bytes(&self) -> u64 {
        self.done.get()
    }

    /// The weight of the blocks that have been sent, including retries.
    pub fn sent_bytes(&self) -> u64 {
        self.sent.get()
    }
}

/// What a sync has done, or has failed to do.
#[derive(Debug)]
pub enum Synced {
    /// The new copy.
    Copied(Root),
    /// This version of the target had lost blocks, and is whole again.
    Mended(Root),
    /// This copy has been given its original's new lock, hold or annotation.
    Updated(Root),
    Deleted(Root),
    /// This copy's original has been deleted, but the copy is locked or held.
    Locked(Root),
    /// Nothing could be done for this version. The others are not affected.
    Failed(Root, Error),
    /// Some supernode of the source is down, so its keys are unknown.
    Unlisted,
}

/// One run of a sync.
struct Run<'a> {
    source: Source,
    target: &'a Client,
    /// What the source and the target said of themselves at the start.
    from: GridInfo,
    to: GridInfo,
    options: &'a SyncOptions,
    report: &'a dyn Fn(Synced),
    receipts: Arc<ReceiptTable>,
    window: Window,
    /// Those of the target's domain.
    settings: DomainSettings,
    failed: Mutex<BTreeSet<VersionId>>,
}

impl Client {
    /// Copies the versions of this client's domain that the domain of `target` lacks, and tells `report` of each. Fails only
    /// if either grid cannot be used at all.
    pub async fn sync_to(&self, target: &Client, options: &SyncOptions, report: &dyn Fn(Synced)) -> Result<()> {
        let (from, to, domains) =
            try_join3(self.grid_info(), target.grid_info(), target.execute(AdminCommand::ListDomains)).await?;
        let AdminReply::Domains(domains) = domains else { return Err(invalid("the target did not name its domains")) };
        let settings =
            domains.into_values().find(|it| it.number == to.domain).map(|it| it.settings).unwrap_or_default();
        if from.grid == to.grid {
            return Err(invalid("the source and the target are the same grid"));
        }
        if from.grid == 0 || to.grid == 0 {
            return Err(invalid("one of the grids runs a release that knows no copies; upgrade it"));
        }
        let (source, receipts, window) =
            (Source::new(self), Arc::default(), Window::new(target.options.window_bytes, options.bytes_per_second));
        let run =
            Run { source, target, from, to, options, report, receipts, window, settings, failed: Mutex::default() };
        tokio::select! {
            biased;
            outcome = run.all().boxed_local() => outcome,
            error = run.source.watch() => Err(error),
        }
    }
}

impl Run<'_> {
    async fn all(&self) -> Result<()> {
        let unfinished = self.target.list_unfinished(&self.options.prefix).map_ok(|root| root.key);
        let (listed, resumed) = try_join(self.list_differences(), unfinished.try_collect()).await?;
        if !listed.is_complete {
            (self.report)(Synced::Unlisted);
        }
        let plan = plan::make(&listed, &self.from, &self.to, self.options);
        let updating = each(&plan.outdated, |(original, copy)| self.update(original, copy).boxed_local());
        tokio::select! {
            biased;
            outcome = try_join3(self.copy(&listed, plan.missing, &resumed), updating, self.mend()) => outcome?,
            error = keep_receipts_valid(self.target, &self.receipts) => return Err(error),
        };
        if plan.lacks_a_salt {
            let why = "the target's domain takes no copies of this one; see `gridvault domain set --copies-from`";
            return Err(Error::Refused(api::Error::Denied(why.into())));
        }
        // The source may have deleted a version only because it has a newer one, which the target then still lacks.
        if self.failed.lock().is_empty() {
            each(&plan.orphans, |copy| self.delete(copy).boxed_local()).await?;
        }
        Ok(())
    }

    /// Copies the `missing` versions that the target's policies would keep. If some fail, those may keep older ones instead.
    async fn copy(&self, listed: &Listed, mut missing: Vec<&Root>, resumed: &BTreeSet<Key>) -> Result<()> {
        while let Some(first) = missing.first() {
            let mut expired = BTreeSet::new();
            if !self.settings.policies.is_empty() {
                let time = self.target.grid_time(&first.key).await?;
                expired = plan::expired(listed, &self.from, &self.failed.lock(), &self.settings, time)
                    .map_err(Error::Refused)?;
            }
            let due = Vec::from_iter(missing.extract_if(.., |root| !expired.contains(&root.id)));
            if due.is_empty() {
                break;
            }
            due.iter().for_each(|root| self.options.progress.due.add(root.bytes));
            let keys = Vec::from_iter(due.chunk_by(|a, b| a.key == b.key));
            each(&keys, |versions| self.copy_key(versions, resumed.contains(&versions[0].key)).boxed_local()).await?;
        }
        Ok(())
    }

    /// Reports how the work on one version has ended. Fails if the target has stopped answering.
    fn settle(&self, root: &Root, outcome: Result<Option<Synced>>) -> Result<()> {
        match outcome {
            Ok(done) => done.into_iter().for_each(self.report),
            Err(error @ (Error::TimedOut(_) | Error::InDoubt(_))) => return Err(error),
            Err(error) => {
                self.failed.lock().insert(root.id);
                (self.report)(Synced::Failed(root.clone(), error));
            }
        }
        Ok(())
    }
}

fn each<'a, T>(
    items: &'a [T],
    work: impl Fn(&'a T) -> LocalBoxFuture<'a, Result<()>> + 'a,
) -> LocalBoxFuture<'a, Result<()>> {
    stream::iter(items).map(Ok).try_for_each_concurrent(KEYS_AT_ONCE, work).boxed_local()
}

fn invalid(why: &str) -> Error {
    Error::Refused(api::Error::Invalid(why.into()))
}
