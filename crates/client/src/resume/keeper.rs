//! Gives what a backup has stored so far an [unfinished root](crate::unfinished).
//!
//! That root's tree is a stream, on which the next backup builds as on any base. It has three parts:
//!
//! 1. What this backup has stored so far.
//! 2. What its *predecessor*, the unfinished root that it builds on itself, has beyond that offset. The new root takes
//!    the predecessor's place, perhaps long before the backup has come as far.
//! 3. The source's [`Trailer`](crate::Trailer), if it has one.

use std::{
    convert::Infallible,
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{future::BoxFuture, stream::BoxStream};
use gridvault_api::{self as api, Completeness, Deletion, Facts, Pace, Retention, Root};
use gridvault_block::{Child, Receipt};
use parking_lot::Mutex;
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep, timeout},
};

use super::frontier::Frontier;
use crate::{
    Error, Options, Result,
    put::{
        base::candidates::{BaseHint, or_nothing},
        line::Line,
        options::Backup,
        scan::{
            jobs::leaves,
            source::{Piece, Source},
        },
        tree::Origin,
    },
    session::{POSTPONE_EVERY, Session},
    unfinished::{Adopter, is_worth_keeping, pays_for},
    upload::{BlockRef, Upload},
};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Each root after the first is due once this part of all that was sent is not kept yet, or else after [`LONGEST_GAP`].
const UNKEPT_ONE_IN: u64 = 16;
/// A root takes three batches or more, and what is sent in less time than this is soon sent again.
const SHORTEST_GAP: Duration = Duration::from_secs(2);
const LONGEST_GAP: Duration = Duration::from_secs(240);
/// One is also due once nothing has been written for this long, since a backup that stands still is likely to be stopped.
const STANDSTILL: Duration = Duration::from_secs(3);
/// After a root the keeper rests this many times as long as the source took to make its trailer.
const REST_FACTOR: u32 = 4;
/// How long a backup that has ended waits for a last root, or for the deletion of its predecessor.
const PARTING_TIMEOUT: Duration = Duration::from_secs(10);

/// No failure here fails the backup. It costs only what a later one may have to send again.
pub(crate) struct Keeper<'a> {
    backup: Backup<'a>,
    upload: &'a Upload<'a>,
    /// `None` if the backup writes no unfinished roots.
    frontier: Option<Mutex<Frontier>>,
    /// Its own, so that its calls do not reset the backup's timeout.
    session: Session,
    predecessor: OnceLock<Root>,
    freed: OnceCell<()>,
    trailer_time: Mutex<Duration>,
    /// Held during a root request. An unfinished root that arrived after the version would stay for a week.
    writing: tokio::sync::Mutex<()>,
}

impl<'a> Keeper<'a> {
    pub fn new(backup: Backup<'a>, upload: &'a Upload<'a>, writes_roots: bool) -> Self {
        let client = &backup.session.client;
        let options = Options { on_wait: |_, _| {}, window_bytes: client.options.window_bytes / 3, ..client.options };
        let session = Session::new(&client.with_options(options));
        Self {
            backup,
            upload,
            frontier: writes_roots.then(Mutex::default),
            session,
            predecessor: OnceLock::new(),
            freed: OnceCell::new(),
            trailer_time: Mutex::default(),
            writing: Default::default(),
        }
    }

    pub fn is_at_work(&self) -> bool {
        self.frontier.is_some()
    }

    pub fn go_on_from(&self, predecessor: &Root) {
        self.upload.progress.resume(self.predecessor.get_or_init(|| predecessor.clone()));
    }

    /// Call this for each block of the backup's tree, after its children.
    pub fn watch(&self, block: Child, origin: Origin) {
        self.upload.progress.meet(block);
        if let Some(frontier) = &self.frontier {
            frontier.lock().add(block, self.upload.receipts.optional_ref(block.address), origin);
        }
    }

    pub async fn until_no_root_is_under_way(&self) {
        drop(self.writing.lock().await);
    }

    pub async fn run(&self) -> Infallible {
        let (mut kept_bytes, mut kept_at) = (0, Instant::now());
        let (mut seen_bytes, mut moved_at) = (0, Instant::now());
        while self.is_at_work() {
            sleep(LOOK_EVERY).await;
            let (written_bytes, began) = (self.upload.writer.written_bytes(), Instant::now());
            let (unkept_bytes, is_late) = (written_bytes - kept_bytes, kept_at.elapsed() >= LONGEST_GAP);
            if written_bytes > seen_bytes {
                (seen_bytes, moved_at) = (written_bytes, began);
            }
            let keeps_all = is_late || moved_at.elapsed() >= STANDSTILL;
            if !self.has_sent_enough() || unkept_bytes <= if keeps_all { 0 } else { written_bytes / UNKEPT_ONE_IN } {
                continue;
            }
            if is_late
                || pays_for(self.ask(Frontier::orphans).len(), unkept_bytes, self.session.client.options.chunking)
            {
                match self.keep().await {
                    Err(Error::Refused(api::Error::Expired)) => sleep(POSTPONE_EVERY).await,
                    _ => (kept_bytes, kept_at) = (written_bytes, began),
                }
                let rest = SHORTEST_GAP.max(*self.trailer_time.lock() * REST_FACTOR);
                sleep(rest.min(LONGEST_GAP.saturating_sub(began.elapsed()))).await;
            }
        }
        std::future::pending().await
    }

    /// Keeps all that has been stored, after the source has failed.
    pub async fn keep_at_last(&self) {
        if self.is_at_work() && self.has_sent_enough() {
            _ = timeout(PARTING_TIMEOUT, self.keep()).await;
        }
    }

    /// A root frees its predecessor only under its own key, and last night's may have had another date.
    pub async fn free_predecessor(&self) {
        let Backup { key, options, .. } = self.backup;
        let is_due = |old: &&Root| old.key != *key && old.series == options.series_of(key);
        let Some(old) = self.predecessor.get().filter(is_due) else { return };
        let free = || self.session.client.delete(&old.key, Deletion::of(old));
        _ = timeout(PARTING_TIMEOUT, self.freed.get_or_try_init(free)).await;
    }

    fn has_sent_enough(&self) -> bool {
        is_worth_keeping(&self.upload.progress, self.session.client.options.chunking)
    }

    fn ask<T>(&self, question: fn(&mut Frontier) -> Vec<T>) -> Vec<T> {
        self.frontier.as_ref().map(|frontier| question(&mut frontier.lock())).unwrap_or_default()
    }

    async fn keep(&self) -> Result<()> {
        let keeping: BoxFuture<'_, _> = Box::pin(self.try_to_keep());
        keeping
            .await
            .inspect_err(|error| tracing::debug!(%error, key = %self.backup.key, "cannot write an unfinished root"))
    }

    async fn try_to_keep(&self) -> Result<()> {
        // This may be cancelled at any point, so the backup must not wait for any block that it has claimed.
        let aside = Upload::new(&self.session, self.backup.salt, Arc::default(), Pace::Bulk).await?;
        let (top, metadata) = aside.alive_during(self.store_stream(&aside)).await?;
        let (Backup { key, options, .. }, client) = (self.backup, &self.session.client);
        let new_percent = Some(options.progress.new_percent_of(top.subtree.bytes));
        let facts = Facts { completeness: Completeness::Unfinished, new_percent, ..Facts::of(options.kind) };
        let series = options.series.clone();
        let retention = Retention { facts, metadata, series, ..Retention::of(top) };
        let retention = self.backup.sign(key, retention);
        let _writing = self.writing.lock().await;
        client.change(key, retention).await?;
        self.free_predecessor().await;
        Ok(())
    }

    /// Returns the receipt for its top, and the root's metadata.
    async fn store_stream<'u>(&self, aside: &'u Upload<'u>) -> Result<(Receipt, Bytes)> {
        self.upload.receipts.record(aside.query(&self.ask(Frontier::unproven)).await?);
        let orphans = self.ask(Frontier::orphans);
        let end = orphans.last().map_or(0, |last| last.offset + last.bytes);
        let mut parts = Vec::from_iter(orphans.iter().map(|orphan| orphan.block_ref.clone()));
        parts.extend(self.rest_of_predecessor(aside, end).await?);
        let receipts = |parts: &[Arc<BlockRef>]| {
            parts.iter().map(|part| part.state().receipt().ok_or(Error::EXPIRED)).collect::<Result<Vec<_>>>()
        };
        let mut metadata = Bytes::new();
        if let Some(trailer) = &self.backup.options.trailer {
            let gapless = orphans.iter().fold(0, |end, it| if it.offset == end { end + it.bytes } else { end });
            let pieces;
            (metadata, pieces) = trailer.after(gapless, receipts(&parts)?.iter().map(|it| it.subtree.bytes).sum());
            parts.push(Arc::new(self.store_trailer(aside, pieces).await?));
        }
        let (session, salt, detour) = (&self.session, self.backup.salt, &aside.detour);
        let adopter =
            Adopter { session, salt, receipts: &self.upload.receipts, sent_bytes: &aside.progress.sent, detour };
        Ok((adopter.tree_over(receipts(&parts)?).await?, metadata))
    }

    /// Leaves out what the grid gives no receipt for.
    async fn rest_of_predecessor(&self, aside: &Upload<'_>, from: u64) -> Result<Vec<Arc<BlockRef>>> {
        let Some(old) = self.predecessor.get().filter(|old| from < old.bytes) else { return Ok(Vec::new()) };
        let parts =
            or_nothing(self.session.client.subtrees_for_ranges(old, std::slice::from_ref(&(from..old.bytes))).await)?;
        let mut addresses = Vec::from_iter(parts.iter().map(|part| part.child.address));
        addresses.retain(|address| !aside.detour.avoids(address));
        let mut rest = Vec::from_iter(addresses.iter().map(|it| Arc::new(aside.receipts.optional_ref(*it))));
        aside.query(&addresses).await?;
        rest.retain(|part| part.state().receipt().is_some());
        Ok(rest)
    }

    /// Its leaves go by their own hashes, where the next trailer finds them.
    async fn store_trailer<'u>(
        &self,
        aside: &'u Upload<'u>,
        pieces: BoxStream<'static, io::Result<Piece>>,
    ) -> Result<BlockRef> {
        let client = &self.session.client;
        let mut input = Source::stream(client, pieces, Arc::default());
        let began = Instant::now();
        let first = input.first(client).await?;
        *self.trailer_time.lock() = began.elapsed();
        let line = Line::bare(aside, BaseHint::of(self.backup.key));
        let tree = line.store(|scanner| leaves(client, scanner, first, &mut input)).await?;
        tree.receipt().await.map(|_| tree.top.block_ref)
    }
}
