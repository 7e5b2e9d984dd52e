//! Lets an interrupted backup go on, by giving what it has stored an [unfinished root](crate::unfinished).
//!
//! That root's tree is a stream, on which the next backup builds as on any base. It has three parts:
//!
//! 1. What this backup has stored so far.
//! 2. What its *predecessor*, the unfinished root that it builds on itself, has beyond that offset. The new root takes
//!    the predecessor's place, perhaps long before the backup has come as far.
//! 3. The source's [`Trailer`], if it has one.

use std::{convert::Infallible, fmt::Debug, io, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{future::BoxFuture, stream::BoxStream};
use gridvault_api::{self as api, Completeness, Deletion, Facts, Placement, Retention, Root};
use gridvault_block::Receipt;
use parking_lot::Mutex;
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep, timeout},
};

use super::{
    BaseHint, BlockRef, Put,
    base::or_nothing,
    frontier::Frontier,
    keep_alive,
    leaves::leaves,
    scanner::Scanner,
    source::{Input, Piece, Source},
    store_tree,
    upload::Upload,
};
use crate::{
    Error, Options, Progress, Result,
    session::{POSTPONE_EVERY, Session},
    unfinished::{Adopter, pays_for},
};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The first root is due once this many segments' worth has been sent, which is 64 MiB.
const FIRST_AFTER_SEGMENTS: u64 = 16;
/// Each later one is due once this part of all that was sent is not kept yet, or else after [`LONGEST_GAP`].
const UNKEPT_ONE_IN: u64 = 16;
const LONGEST_GAP: Duration = Duration::from_secs(240);
/// One is also due once nothing has been written for this long, since a backup that stands still is likely to be stopped.
const STANDSTILL: Duration = Duration::from_secs(3);
/// After a root the keeper rests this many times as long as the source took to make its trailer.
const REST_FACTOR: u32 = 4;
/// How long a backup that has ended waits for a last root, or for the deletion of its predecessor.
const PARTING_TIMEOUT: Duration = Duration::from_secs(10);

/// Ends the stream of an unfinished backup with whatever its source needs to go on, such as a catalog.
pub trait Trailer: Debug + Send + Sync {
    /// The source's first `stored_bytes` are stored, and other bytes follow them up to `offset`, where the trailer begins.
    /// Returns the root's metadata, and the trailer.
    fn after(&self, stored_bytes: u64, offset: u64) -> (Bytes, BoxStream<'static, io::Result<Piece>>);
}

/// No failure here fails the backup. It costs only what a later one may have to send again.
pub(super) struct Keeper<'a> {
    put: &'a Put<'a>,
    upload: &'a Upload<'a>,
    /// Its own, so that its calls do not reset the backup's timeout.
    session: Session,
    pub predecessor: Mutex<Option<Root>>,
    freed: OnceCell<()>,
    trailer_time: Mutex<Duration>,
    /// Held during a root request. An unfinished root that arrived after the version would stay for a week.
    pub writing: tokio::sync::Mutex<()>,
}

impl<'a> Keeper<'a> {
    pub fn new(put: &'a Put<'a>, upload: &'a Upload<'a>) -> Self {
        let client = &put.session.client;
        let options = Options { on_wait: |_, _| {}, window_bytes: client.options.window_bytes / 3, ..client.options };
        let session = Session::new(&client.with_options(options));
        let is_wanted = put.options.is_resumable && put.options.heal.is_none() && !upload.is_small;
        *upload.frontier.lock() = is_wanted.then(Default::default);
        Self {
            put,
            upload,
            session,
            predecessor: Mutex::default(),
            freed: OnceCell::new(),
            trailer_time: Mutex::default(),
            writing: Default::default(),
        }
    }

    pub async fn run(&self) -> Infallible {
        let (mut kept_bytes, mut kept_at) = (0, Instant::now());
        let (mut seen_bytes, mut moved_at) = (0, Instant::now());
        while self.upload.frontier.lock().is_some() {
            sleep(LOOK_EVERY).await;
            let (written_bytes, began) = (self.upload.written_bytes.get(), Instant::now());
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
                let rest = *self.trailer_time.lock() * REST_FACTOR;
                sleep(rest.min(LONGEST_GAP.saturating_sub(began.elapsed()))).await;
            }
        }
        std::future::pending().await
    }

    /// Keeps all that has been stored, after the source has failed.
    pub async fn keep_at_last(&self) {
        if self.upload.frontier.lock().is_some() && self.has_sent_enough() {
            _ = timeout(PARTING_TIMEOUT, self.keep()).await;
        }
    }

    /// A root frees its predecessor only under its own key, and last night's may have had another date.
    pub async fn free_predecessor(&self) {
        let Put { key, options, .. } = self.put;
        let is_due = |old: &Root| old.key != **key && old.series == options.series_of(key);
        let Some(old) = self.predecessor.lock().clone().filter(is_due) else { return };
        let free = || self.session.client.delete(&old.key, Deletion::of(&old));
        _ = timeout(PARTING_TIMEOUT, self.freed.get_or_try_init(free)).await;
    }

    fn has_sent_enough(&self) -> bool {
        let segments = if self.predecessor.lock().is_some() { 1 } else { FIRST_AFTER_SEGMENTS };
        self.upload.progress.sent_bytes() >= segments * self.session.client.options.chunking.mean_segment_bytes()
    }

    fn ask<T>(&self, question: fn(&mut Frontier) -> Vec<T>) -> Vec<T> {
        self.upload.frontier.lock().as_mut().map(question).unwrap_or_default()
    }

    async fn keep(&self) -> Result<()> {
        let keeping: BoxFuture<'_, _> = Box::pin(self.try_to_keep());
        keeping
            .await
            .inspect_err(|error| tracing::debug!(%error, key = %self.put.key, "cannot write an unfinished root"))
    }

    async fn try_to_keep(&self) -> Result<()> {
        // This may be cancelled at any point, so the backup must not wait for any block that it has claimed.
        let progress = Progress::default();
        let aside = Upload::new(&self.session, self.put.salt, &progress, false, None).await?;
        let (top, metadata) = tokio::select! {
            biased;
            stored = self.store_stream(&aside) => stored?,
            error = keep_alive(&aside) => return Err(error),
        };
        let (Put { key, salt, began_ms, options, .. }, client) = (self.put, &self.session.client);
        let new_percent = Some(options.progress.new_percent_of(top.subtree.bytes));
        let facts = Facts { completeness: Completeness::Unfinished, new_percent, ..Facts::of(options.kind) };
        let series = options.series.clone();
        let retention = Retention { facts, metadata, series, salt: Some(*salt), ..Retention::of(top) };
        let retention = client.seal(key, *salt, *began_ms, retention);
        let _writing = self.writing.lock().await;
        client.change(key, retention).await?;
        self.free_predecessor().await;
        Ok(())
    }

    /// Returns the receipt for its top, and the root's metadata.
    async fn store_stream<'u>(&self, aside: &'u Upload<'u>) -> Result<(Receipt, Bytes)> {
        self.upload.receipt_table.record(aside.query(&self.ask(Frontier::unproven)).await?);
        let orphans = self.ask(Frontier::orphans);
        let end = orphans.last().map_or(0, |last| last.offset + last.bytes);
        let mut parts = Vec::from_iter(orphans.iter().map(|orphan| orphan.block_ref.clone()));
        parts.extend(self.rest_of_predecessor(aside, end).await?);
        let receipts = |parts: &[Arc<BlockRef>]| {
            parts.iter().map(|part| part.state().receipt().ok_or(Error::EXPIRED)).collect::<Result<Vec<_>>>()
        };
        let mut metadata = Bytes::new();
        if let Some(trailer) = &self.put.options.trailer {
            let gapless = orphans.iter().fold(0, |end, it| if it.offset == end { end + it.bytes } else { end });
            let pieces;
            (metadata, pieces) = trailer.after(gapless, receipts(&parts)?.iter().map(|it| it.subtree.bytes).sum());
            parts.push(Arc::new(self.store_trailer(aside, pieces).await?));
        }
        let (session, salt, detour) = (&self.session, self.put.salt, &aside.detour);
        let adopter =
            Adopter { session, salt, receipts: &self.upload.receipt_table, sent_bytes: &aside.progress.sent, detour };
        Ok((adopter.tree_over(receipts(&parts)?).await?, metadata))
    }

    /// Leaves out what the grid gives no receipt for.
    async fn rest_of_predecessor(&self, aside: &Upload<'_>, from: u64) -> Result<Vec<Arc<BlockRef>>> {
        let Some(old) = self.predecessor.lock().clone().filter(|old| from < old.bytes) else { return Ok(Vec::new()) };
        let parts =
            or_nothing(self.session.client.subtrees_for_ranges(&old, std::slice::from_ref(&(from..old.bytes))).await)?;
        let mut addresses = Vec::from_iter(parts.iter().map(|part| part.child.address));
        addresses.retain(|address| !aside.detour.avoids(address));
        let mut rest = Vec::from_iter(addresses.iter().map(|it| Arc::new(aside.receipt_table.optional_ref(*it))));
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
        let mut input = Source::Stream(Input::new(pieces, client.options.job_bytes(), Arc::default()));
        let began = Instant::now();
        let first = input.first(client).await?;
        *self.trailer_time.lock() = began.elapsed();
        let leaves = leaves(client, Scanner::without_cache(aside.sealer.clone()), first, &mut input);
        let top = store_tree(aside, BaseHint::of(self.put.key), (Placement::Exact, Vec::new()), leaves).await?;
        aside.top_receipt(&top).await.map(|_| top.block_ref)
    }
}
