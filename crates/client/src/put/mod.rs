//! A backup: a line of stages that run concurrently, in bounded memory.
//!
//! A stream becomes a tree: *leaves* hold its data, and *pointer blocks* list their children's addresses. For each
//! block that it has, the grid gives a *receipt*, its signed proof that the block's whole subtree is stored. Writing a
//! pointer block takes the receipts of its children. Writing the *root*, the record that makes the tree a version of a
//! key, takes the receipt of the top block.
//!
//! | Stage | What it does | What it passes on |
//! |---|---|---|
//! | `scan` | Reads the source, cuts it, and names the leaves, unless `recall` finds them in the client's cache | A `Batch` of `Leaf` |
//! | `base` | Finds the blocks that an earlier backup has | `Matched` |
//! | `encode` | Takes those over, makes deltas, and seals the rest | A `Run` of `Encoded`, which holds no content |
//! | `place` | Gathers a wave, and gives each new block its home | `Placed` |
//! | `tree` | Builds the pointer blocks | A `Wave` |
//! | `send` | Asks which blocks the grid has, and writes the rest | `Sent` |
//! | `commit` | Writes the root | The version |
//!
//! Each stage owns its state, and imports no later one, which `scripts/check/imports` checks. They share only the
//! [`Upload`], through which they reach the grid. `line` runs them together, and lets [`heal`](crate::heal) and
//! [`resume`](crate::resume) watch the stream. This file has the ways in.

pub(crate) mod base;
mod commit;
pub(crate) mod encode;
pub(crate) mod line;
pub(crate) mod options;
pub(crate) mod place;
mod recall;
pub(crate) mod scan;
pub(crate) mod send;
pub(crate) mod tree;

use std::{io, ops::Range, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, Stream, TryStreamExt, stream};
use gridvault_api::{Key, MAX_METADATA_BYTES, NewBlock, Pace, Root};
use gridvault_block::Receipt;

use self::{
    base::candidates::{BaseHint, choose_salt},
    commit::Commit,
    line::Line,
    options::{Backup, PutOptions},
    scan::{
        jobs::leaves,
        leaf::Leaf,
        scanner::Scanner,
        source::{Piece, Portion, ReadAt, Reread, Source},
    },
    send::Sent,
};
use crate::{
    Client, Error, Result, error::invalid, heal::version::check_healed, resume::keeper::Keeper, session::Session,
    upload::Upload,
};

/// An acknowledged backup.
#[derive(Clone, Debug)]
pub struct Stored {
    pub root: Root,
    pub bytes: u64,
    /// See [`crate::Progress::new_bytes`].
    pub new_bytes: u64,
    /// See [`crate::Progress::sent_bytes`].
    pub sent_bytes: u64,
    /// The longest that any call took, with its retries.
    pub longest_wait: Duration,
}

/// A tree that is ready for its root. Both fields go into one [`crate::Change`].
pub struct Staged {
    /// Blank if `blocks` has the top block.
    pub receipt: Receipt,
    pub blocks: Vec<NewBlock>,
}

impl Client {
    /// Stores `source` as a new version of `key`. The source's buffers are not copied, and should be at least 1 MiB
    /// each.
    ///
    /// Dropping the future abandons the backup. Garbage collection later removes the blocks that were sent, unless it
    /// [is resumable](PutOptions::is_resumable).
    pub async fn put(
        &self,
        key: &Key,
        source: impl Stream<Item = io::Result<Bytes>> + Send,
        options: PutOptions,
    ) -> Result<Stored> {
        self.put_pieces(key, source.map_ok(Piece::Data), options).await
    }

    /// Like [`Self::put`], for a source that forces cuts or reuses parts of stored streams.
    pub async fn put_pieces(
        &self,
        key: &Key,
        source: impl Stream<Item = io::Result<Piece>> + Send,
        options: PutOptions,
    ) -> Result<Stored> {
        self.put_from(key, Source::stream(self, source, options.progress.clone()), None, options).await
    }

    /// Like [`Self::put`], for a source that blocks or computes, such as a pipe. The source is read inside the host's
    /// compute jobs, one job at a time, so each byte is chunked and hashed by the core that has just read it.
    pub async fn put_blocking(
        &self,
        key: &Key,
        source: impl Iterator<Item = io::Result<Bytes>> + Send + 'static,
        options: PutOptions,
    ) -> Result<Stored> {
        self.put_from(key, Source::blocking(self, source, options.progress.clone()), None, options).await
    }

    /// Like [`Self::put`], for a file that several cores can read at once. `read` takes an offset and a length, and may
    /// return fewer bytes only at the end of the file. It may be asked for a range a second time.
    pub async fn put_seekable(
        &self,
        key: &Key,
        read: impl Fn(u64, usize) -> io::Result<Bytes> + Send + Sync + 'static,
        options: PutOptions,
    ) -> Result<Stored> {
        let read: ReadAt = Arc::new(read);
        let source = Source::seekable(self, read.clone(), options.progress.clone());
        let reread = |Range { start, end }| {
            let (host, read) = (self.host.clone(), read.clone());
            async move { host.compute(move || read(start, (end - start) as usize)).await }.boxed()
        };
        self.put_from(key, source, Some(&reread), options).await
    }

    /// `reread` may be able to give ranges of the source again.
    pub(crate) async fn put_from(
        &self,
        key: &Key,
        mut source: Source<'_>,
        reread: Option<Reread<'_>>,
        options: PutOptions,
    ) -> Result<Stored> {
        let max_bytes = MAX_METADATA_BYTES - self.secret().map_or(0, |_| gridvault_seal::ROOT_OVERHEAD_BYTES);
        if options.metadata.len() > max_bytes {
            return Err(invalid(format!("the metadata is over the limit of {max_bytes} bytes")));
        }
        options.heal.iter().try_for_each(|root| self.may_heal(root))?;
        let began_ms = self.host.wall_clock_ms();
        let session = Session::new(self);
        let salt = match options.salt.or(options.heal.as_ref().map(|root| root.salt)) {
            Some(salt) if session.has_salt(salt).await? => salt,
            Some(_) => return Err(invalid("that version is of another domain; name that with --domain")),
            None => choose_salt(&session, options.hint(key)).await?,
        };
        let (progress, first) = (&options.progress, source.first(self).await?);
        let (backup, may_start_again) =
            (Backup { session: &session, key, salt, began_ms, options: &options }, first.is_last);
        for first in first.for_attempts() {
            let root = match back_up(backup, first, &mut source, reread).await {
                Err(error) if may_start_again && error.is_expired() => continue,
                outcome => outcome?,
            };
            progress.done.raise_to(root.bytes);
            let (new_bytes, sent_bytes) = (progress.new_bytes(), progress.sent_bytes());
            return Ok(Stored { bytes: root.bytes, root, new_bytes, sent_bytes, longest_wait: session.longest_wait() });
        }
        Err(Error::EXPIRED)
    }

    /// Stores a stream without writing a root, for a caller that knows the root's metadata only at the end of the
    /// stream.
    ///
    /// Nothing renews the returned receipt, so pass it to [`Client::change`] at once. `key` is where the stream is
    /// headed, and serves only to find a base.
    pub async fn store(&self, key: &Key, source: impl Stream<Item = io::Result<Bytes>> + Send) -> Result<Receipt> {
        self.store_part(key, 0..u64::MAX, source).await
    }

    /// Like [`Self::store`], for a stream that will be about this `range` of a backup.
    pub async fn store_part(
        &self,
        key: &Key,
        range: Range<u64>,
        source: impl Stream<Item = io::Result<Bytes>> + Send,
    ) -> Result<Receipt> {
        Ok(self.store_or_stage(key, range, source, false).await?.receipt)
    }

    /// Like [`Self::store`], for a stream of this length. A small one leaves its last blocks for the root to carry, and so
    /// need not wait for a check.
    pub async fn stage(
        &self,
        key: &Key,
        bytes: u64,
        source: impl Stream<Item = io::Result<Bytes>> + Send,
    ) -> Result<Staged> {
        self.store_or_stage(key, 0..bytes, source, true).await
    }

    async fn store_or_stage(
        &self,
        key: &Key,
        range: Range<u64>,
        source: impl Stream<Item = io::Result<Bytes>> + Send,
        may_carry: bool,
    ) -> Result<Staged> {
        let session = Session::new(self);
        let mut source = Source::stream(self, source.map_ok(Piece::Data), Arc::default());
        let first = source.first(self).await?;
        let is_small = first.is_last;
        let max_bytes = if is_small { first.data_bytes() } else { range.end.saturating_sub(range.start) };
        let hint = BaseHint { offset: range.start, max_bytes, ..BaseHint::of(key) };
        for first in first.for_attempts() {
            let scan = |scanner| leaves(self, scanner, first, &mut source);
            match store_without_root(&session, hint, is_small, may_carry && is_small, scan).await {
                Err(error) if is_small && error.is_expired() => {}
                outcome => return outcome,
            }
        }
        Err(Error::EXPIRED)
    }

    pub async fn put_bytes(&self, key: &Key, data: impl Into<Bytes>, options: PutOptions) -> Result<Stored> {
        self.put(key, stream::iter([Ok(data.into())]), options).await
    }
}

/// Stores the stream that begins with `first`, and then writes its root, or checks the version that it was to heal.
async fn back_up(
    backup: Backup<'_>,
    first: Portion,
    rest: &mut Source<'_>,
    reread: Option<Reread<'_>>,
) -> Result<Root> {
    let (Backup { session, key, salt, options, .. }, is_small) = (backup, first.is_small_stream());
    let upload = &Upload::new(session, salt, options.progress.clone(), pace_of(is_small)).await?;
    // Only a file is read faster than the window lets it be written.
    reread.inspect(|_| upload.writer.allow_extra_memory());
    let keeper = &Keeper::new(backup, upload, options.is_resumable && options.heal.is_none() && !is_small);
    let watcher = |block, origin| keeper.watch(block, origin);
    let storing = async {
        let hint = BaseHint { max_bytes: if is_small { first.data_bytes() } else { u64::MAX }, ..options.hint(key) };
        let line = Line {
            may_carry: is_small && options.heal.is_none(),
            cache: options.cache.clone().filter(|_| !first.is_last),
            is_whole: options.whole,
            reread,
            heals: options.heal.as_ref(),
            watcher: if keeper.is_at_work() { Some(&watcher) } else { None },
            ..Line::surveyed(upload, hint, is_small).await?
        };
        line.predecessor().inspect(|root| keeper.go_on_from(root));
        let tree = line.store(|scanner| leaves(&session.client, scanner, first, rest)).await?;
        if options.whole && tree.top.child.subtree.height.has_deltas() {
            return Err(invalid("a whole backup cannot take over a subtree that has deltas"));
        }
        if let Some(check) = options.last_check.clone() {
            check.run().await.map_err(Error::Input)?;
        }
        keeper.until_no_root_is_under_way().await;
        Ok(tree)
    };
    let mut keeping = pin!(upload.keep_alive());
    let stored: Result<Sent> = tokio::select! {
        biased;
        tree = storing => tree,
        error = &mut keeping => return Err(error),
        never = keeper.run() => match never {},
    };
    if let Err(Error::Input(_)) = stored {
        keeper.keep_at_last().await;
    }
    let (tree, findings) = (stored?, rest.findings());
    let ending = async {
        match &options.heal {
            Some(root) => check_healed(backup, root, &tree).boxed().await.map(|()| root.clone()),
            None => Commit { backup, upload }.run(&tree, findings).await,
        }
    };
    // From here a renewal error must not cancel the root request, because the request's outcome would then be unknown.
    let root = tokio::select! {
        biased;
        root = ending => root?,
        never = keeping.then(|_| std::future::pending()) => never,
    };
    keeper.free_predecessor().await;
    Ok(root)
}

/// Stores the tree over the leaves that `scan` gives.
pub(crate) async fn store_without_root<Leaves: Stream<Item = Result<Vec<Leaf>>> + Send>(
    session: &Session,
    hint: BaseHint<'_>,
    is_small: bool,
    may_carry: bool,
    scan: impl FnOnce(Scanner) -> Leaves,
) -> Result<Staged> {
    if session.client.secret().is_some() {
        return Err(invalid("a sealed stream can be stored only together with its root"));
    }
    let upload = Upload::in_any_domain(session, session.salt().await?, Arc::default(), pace_of(is_small)).await?;
    // S3's markers and records have an empty stream, which gives nothing away.
    if !(is_small && hint.max_bytes == 0) {
        session.client.may_store()?;
    }
    let storing = async {
        let line = Line { may_carry, ..Line::surveyed(&upload, hint, is_small).await? };
        let (receipt, carried) = line.store(scan).await?.ready_to_commit().await?;
        Ok(Staged { receipt, blocks: carried.map_or(Vec::new(), |carried| carried.blocks(&upload)) })
    };
    upload.alive_during(storing).await
}

fn pace_of(is_small: bool) -> Pace {
    if is_small { Pace::Prompt } else { Pace::Bulk }
}
