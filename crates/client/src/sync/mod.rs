//! Copies the versions of one domain to a second grid, with every block at its old address (R23).
//!
//! `listing` asks both grids what they have, and `plan` decides what to do about it. `versions` writes the roots, once
//! `trees` has copied the blocks that the target lacks, and meanwhile `unfinished` keeps those from garbage collection.
//! `source` reads from a grid that may have lost a supernode, and `mend` finds the versions that the target has lost
//! blocks of. `series` leaves out what the target's policies would delete, `order` places each copy, and `deletions`
//! comes last. `writers` and `probation` say when a copy may displace others. No state outlives a run, other than in the
//! two grids.

mod deletions;
mod domains;
mod listing;
mod mend;
mod order;
mod plan;
mod probation;
mod series;
mod source;
mod trees;
mod unfinished;
mod versions;
mod window;
mod writers;

use std::{cell::Cell, collections::BTreeSet, sync::Arc};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{LocalBoxFuture, try_join, try_join3},
    stream,
};
use gridvault_api::{self as api, DomainSettings, GridInfo, Key, Root};

pub(crate) use self::listing::tombstones;
pub use self::writers::Writers;
use self::{listing::Listed, plan::Plan, source::Source, window::Window};
use crate::{
    Client, Error, Result,
    progress::Counter,
    upload::{ReceiptTable, keep_receipts_valid},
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
    /// Whether it then goes back even if that grid has deleted it. Turn it off for a routine sync back, which would otherwise
    /// undo every replacement and expiry (journal 5401).
    pub returns_deleted: bool,
    /// Whether a bucket's record would delete the bucket that the target's newest record describes. It is then not copied.
    pub is_deletion: fn(&Root, Option<&Root>) -> bool,
    /// Given an original, and its copy that has a hold of its own, the annotation that the copy is to have, and until
    /// when it is held at least. The flag says whether the part of its hold that was copied may be lifted.
    pub merged_annotation: fn(&Root, &Root, bool) -> (bytes::Bytes, u64),
    /// The prefix of the target's token. One for a part of a bucket cannot write the bucket's record.
    pub target_prefix: String,
    /// The limit that the connections have been given, if any. It only sizes the calls.
    pub bytes_per_second: Option<u64>,
    /// Look for versions that the target has lost blocks of. Turn it off if [`Client::may_lack_blocks`] has just said no,
    /// since that question takes up to a second.
    pub mends: bool,
    /// The target's time. With it, no copy is locked for longer than a client's token could lock it, or than the target's
    /// domain would. Set it where the source's administrator is not trusted, since nobody can lift a lock.
    pub limits_locks_from_ms: Option<u64>,
    /// One that is shared with the syncs of other domains.
    pub window: Option<SyncWindow>,
    /// Likewise. Without it, the sync asks for itself.
    pub writers: Option<Arc<Writers>>,
    pub progress: Arc<SyncProgress>,
}

/// Bounds the memory and the calls of the syncs that share it.
#[derive(Clone, Debug)]
pub struct SyncWindow(Arc<Window>);

impl SyncWindow {
    pub fn new(target: &Client, bytes_per_second: Option<u64>) -> Self {
        Self(Window::new(target.options.window_bytes, bytes_per_second).into())
    }
}

impl Default for SyncOptions {
    fn default() -> Self {
        let (prefix, progress) = Default::default();
        Self {
            prefix,
            deletions: false,
            again: false,
            returns: true,
            returns_deleted: true,
            is_deletion: |_, _| false,
            merged_annotation: |_, copy, _| (copy.annotation.clone(), copy.held_until_ms),
            target_prefix: String::new(),
            bytes_per_second: None,
            mends: true,
            limits_locks_from_ms: None,
            window: None,
            writers: None,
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
    /// The source lacks this copy's original, but the copy is locked or held.
    Locked(Root),
    /// This copy stays, since the source lacks its original and has no record of deleting it.
    Lacking(Root),
    /// This copy's original has been deleted. It stays, since the target has deleted those that may take its place.
    Last(Root),
    /// This copy's original has been deleted. It stays, since the target has refused a version, perhaps for lack of room.
    Waiting(Root),
    /// This copy's original has been deleted. It stays until the next run, since this one may have missed its successor.
    Overtaken(Root),
    /// The original of this delete marker has been deleted. It stays, since it hides an object that the source does not show.
    Hiding(Root),
    /// The source has deleted this record's bucket. It stays, since the target's clients may write to it at any moment.
    Bucket(Root),
    /// This original's copy is locked for longer, until this time. An earlier release did not note whether somebody had asked
    /// for that, so the lock does not go back.
    LockedLonger(Root, u64),
    /// This original is locked for longer than [`SyncOptions::limits_locks_from_ms`] lets its copy be.
    LockedTooLong(Root),
    /// The target has deleted this version, which was first written there. See [`SyncOptions::returns_deleted`].
    NotReturned(Root),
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
    writers: Arc<Writers>,
    options: &'a SyncOptions,
    report: &'a dyn Fn(Synced),
    receipts: Arc<ReceiptTable>,
    window: Arc<Window>,
    /// Those of the target's domain.
    settings: DomainSettings,
    /// The keys that have an unfinished root at the target.
    resumed: BTreeSet<Key>,
    /// Some version has failed, or was deleted before it could be copied.
    has_left_out: Cell<bool>,
    /// The target has refused one as it does if its quota is used up.
    may_be_full: Cell<bool>,
    /// The source's time at which the next probation may end.
    due_ms: Cell<u64>,
}

impl Client {
    /// Copies the versions of this client's domain that the domain of `target` lacks, and tells `report` of each. Fails only
    /// if either grid cannot be used at all. Returns the source's time at which a probation may give another run more to do.
    pub async fn sync_to(&self, target: &Client, options: &SyncOptions, report: &dyn Fn(Synced)) -> Result<u64> {
        let unfinished = target.list_unfinished(&options.prefix).map_ok(|root| root.key);
        let (from, to, resumed) = try_join3(self.grid_info(), target.grid_info(), unfinished.try_collect()).await?;
        let settings = domains::settings_of(target, to.domain).await?;
        if from.grid == to.grid {
            return Err(invalid("the source and the target are the same grid"));
        }
        if from.grid == 0 || to.grid == 0 {
            return Err(invalid("one of the grids runs a release that knows no copies; upgrade it"));
        }
        let SyncWindow(window) =
            options.window.clone().unwrap_or_else(|| SyncWindow::new(target, options.bytes_per_second));
        let writers = match options.writers.clone() {
            Some(writers) => writers,
            None => self.writers(target, &options.prefix).await?.into(),
        };
        let (source, receipts) = (Source::new(self), Arc::default());
        let run = Run {
            source,
            target,
            from,
            to,
            writers,
            options,
            report,
            receipts,
            window,
            settings,
            resumed,
            has_left_out: Cell::default(),
            may_be_full: Cell::default(),
            due_ms: u64::MAX.into(),
        };
        tokio::select! {
            biased;
            outcome = run.all().boxed_local() => outcome.map(|()| run.due_ms.get()),
            error = run.source.watch() => Err(error),
            error = keep_receipts_valid(target, &run.receipts) => Err(error),
        }
    }
}

impl Run<'_> {
    async fn all(&self) -> Result<()> {
        let mut listed = self.list_whole(BTreeSet::new()).await?;
        let Plan { outdated, orphans, deleted_buckets, doubtful_locks, not_returned, lacks_a_salt, .. } =
            self.plan(&listed);
        not_returned.into_iter().for_each(|root| (self.report)(Synced::NotReturned(root.clone())));
        self.vouch_for_copies(&listed).await?;
        self.update_all(outdated).await?;
        self.disown_orphans(listed.is_complete).await?;
        self.name_doubtful_locks(doubtful_locks).await?;
        deleted_buckets.into_iter().for_each(|record| (self.report)(Synced::Bucket(record.clone())));
        let orphans = self.unlocked(orphans).await?;
        let deleted = self.deleted_at_source(&orphans).await?;
        let (doomed, lacking): (_, Vec<_>) = orphans.into_iter().cloned().partition(|copy| deleted.contains(&copy.id));
        let doomed = self.doom(doomed, &mut listed).await?;
        self.note_probations(&listed.source);
        try_join(self.copy(&mut listed), self.mend()).await?;
        if lacks_a_salt {
            let why = "the target's domain takes no copies of this one; see `gridvault domain set --copies-from`";
            return Err(Error::Refused(api::Error::Denied(why.into())));
        }
        if listed.is_complete && !self.has_left_out.get() {
            lacking.into_iter().for_each(|copy| (self.report)(Synced::Lacking(copy)));
            self.follow_deletions(&doomed, &listed).await?;
        } else if self.may_be_full.get() {
            doomed.copies.into_iter().for_each(|copy| (self.report)(Synced::Waiting(copy)));
        }
        Ok(())
    }

    fn plan<'a>(&self, listed: &'a Listed) -> Plan<'a> {
        plan::make(listed, &self.from, &self.to, self.options)
    }

    /// Copies the missing versions that the target's policies would keep, and adds the copies to `listed`. If some fail,
    /// those policies may keep older ones instead.
    async fn copy(&self, listed: &mut Listed) -> Result<()> {
        let mut missing = Vec::from_iter(self.plan(listed).missing.into_iter().cloned());
        loop {
            let expired = self.expired(listed, &missing).await?;
            let due = Vec::from_iter(missing.iter().filter(|root| !expired.contains(&root.id)));
            due.iter().for_each(|root| self.options.progress.due.add(root.bytes));
            let copying = due.chunk_by(|a, b| a.key == b.key).map(|versions| self.copy_key(versions).boxed_local());
            let copies = stream::iter(copying).buffer_unordered(KEYS_AT_ONCE).try_concat().await?;
            let is_done = copies.len() == due.len();
            listed.target.extend(copies);
            if is_done {
                return Ok(());
            }
            missing.retain(|root| expired.contains(&root.id));
        }
    }

    /// Reports how the work on one version has ended. Fails if the target has stopped answering.
    fn settle(&self, root: &Root, outcome: Result<Option<Synced>>) -> Result<()> {
        match outcome {
            Ok(done) => done.into_iter().for_each(self.report),
            Err(error @ (Error::TimedOut(_) | Error::InDoubt(_))) => return Err(error),
            Err(error) => {
                self.has_left_out.set(true);
                if let Error::Refused(api::Error::Denied(_)) = error {
                    self.may_be_full.set(true);
                }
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
