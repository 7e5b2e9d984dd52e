//! A backup: cut, hash, ask, send, and retain, all at once and in bounded memory.
//!
//! A block passes through the files in this order:
//!
//! 1. `source` reads a portion of the stream, and `leaves` cuts and hashes it.
//! 2. `tree_builder` puts pointer blocks over the leaves, and hands them on in waves.
//! 3. `upload` asks the grid for a wave's blocks, and posts those that are missing.
//! 4. `outbox` gathers them until they are worth a write, and `delivery` compresses and sends that.
//! 5. `ledger` holds each receipt until the block's parent is stored, and `keeper` renews it meanwhile.
//!
//! This file runs them together, and then writes the root.

mod delivery;
mod keeper;
mod leaves;
mod ledger;
mod outbox;
mod source;
mod tree_builder;
mod upload;

use std::{
    io,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    Stream, StreamExt, TryStreamExt,
    future::{BoxFuture, try_join},
    stream,
};
use gridvault_api::{self as api, Deletion, INCOMPLETE_MARKER, Key, Lock, MAX_METADATA_BYTES, Retention, Root, Until};
use gridvault_block::{Domain, Origin, Receipt};
use tokio::{sync::mpsc, time::sleep};

use self::{
    keeper::keep,
    leaves::leaves,
    source::{Input, Portion, Seekable, Source},
    tree_builder::TreeBuilder,
    upload::{Pending, Upload},
};
use crate::{
    Change, Client, Error, Progress, Result, roots,
    session::{MAX_TRIES, POSTPONE_EVERY, Session},
};
pub(crate) use leaves::Leaf;
pub use source::Piece;

#[derive(Clone, Debug, Default)]
pub struct PutOptions {
    /// Delete the key's older versions in the same step.
    pub replace: bool,
    /// Fail if the stream is empty and the key's newest version is not, which most often means that its source failed.
    pub refuse_empty: bool,
    /// Until then nobody can delete the new version.
    pub lock: Option<Until>,
    /// The caller's own, returned with the root.
    pub metadata: Bytes,
    /// Use a new one for each put.
    pub progress: Arc<Progress>,
}

/// An acknowledged backup.
#[derive(Clone, Debug)]
pub struct Stored {
    pub root: Root,
    pub bytes: u64,
    /// See [`Progress::new_bytes`].
    pub new_bytes: u64,
    /// See [`Progress::sent_bytes`].
    pub sent_bytes: u64,
    /// The longest that any call took, with its retries.
    pub longest_wait: Duration,
}

impl Client {
    /// Stores `source` as a new version of `key`. Its pieces are not copied, and are best a MiB or more each.
    ///
    /// Dropping the future abandons the backup, and the grid collects what was sent.
    pub async fn put(
        &self,
        key: &Key,
        source: impl Stream<Item = io::Result<Bytes>> + Send,
        options: PutOptions,
    ) -> Result<Stored> {
        self.put_pieces(key, source.map_ok(Piece::Data), options).await
    }

    /// The same for a source that says where to cut, or takes over parts of other streams.
    pub async fn put_pieces(
        &self,
        key: &Key,
        source: impl Stream<Item = io::Result<Piece>> + Send,
        options: PutOptions,
    ) -> Result<Stored> {
        let input = Input::new(source, self.options.job_bytes(), options.progress.clone());
        self.put_from(key, Source::Stream(input), options).await
    }

    /// The same for a source that blocks or computes, such as a pipe. It is advanced inside the host's compute jobs,
    /// one at a time, so each byte is cut and hashed by the core that has just read it.
    pub async fn put_blocking(
        &self,
        key: &Key,
        source: impl Iterator<Item = io::Result<Bytes>> + Send + 'static,
        options: PutOptions,
    ) -> Result<Stored> {
        let source = source.map(|piece| piece.map(Piece::Data));
        let input = Input::new(stream::iter(source), self.options.job_bytes(), options.progress.clone());
        self.put_from(key, Source::blocking(input), options).await
    }

    /// The same for a file, of which several cores read at once. `read` is given an offset and a length, and returns
    /// less only at the end.
    pub async fn put_seekable(
        &self,
        key: &Key,
        read: impl Fn(u64, usize) -> io::Result<Bytes> + Send + Sync + 'static,
        options: PutOptions,
    ) -> Result<Stored> {
        let progress = options.progress.clone();
        let file = Seekable { read: Box::new(read), options: self.options, progress, has_ended: false.into() };
        self.put_from(key, Source::Seekable { file: Arc::new(file), offset: 0 }, options).await
    }

    async fn put_from(&self, key: &Key, mut input: Source<'_>, options: PutOptions) -> Result<Stored> {
        if options.metadata.len() > MAX_METADATA_BYTES {
            return Err(invalid(format!("the metadata is over the limit of {MAX_METADATA_BYTES} bytes")));
        }
        let session = Session::new(self);
        let domain = session.domain().await?;
        let progress = &options.progress;
        let first = input.first(self).await?;
        let put = Put { session: &session, domain, key, options: &options };
        let root = if first.is_last { put.small(first, &mut input).await } else { put.run(first, &mut input).await }?;
        progress.done.raise_to(root.bytes);
        Ok(Stored {
            bytes: root.bytes,
            root,
            new_bytes: progress.new_bytes(),
            sent_bytes: progress.sent_bytes(),
            longest_wait: session.longest_wait(),
        })
    }

    /// A put without its root, for a caller who learns what the root is to say only at the end of the stream.
    ///
    /// Nothing renews the receipt, so hand it to [`Client::change`] at once. `key` only guides where blocks are laid.
    pub async fn store(&self, key: &Key, source: impl Stream<Item = io::Result<Bytes>> + Send) -> Result<Receipt> {
        let session = Session::new(self);
        let domain = session.domain().await?;
        let mut input =
            Source::Stream(Input::new(source.map_ok(Piece::Data), self.options.job_bytes(), Arc::default()));
        let first = input.first(self).await?;
        if !first.is_last {
            return store_leaves(&session, key, false, leaves(self, domain, first, &mut input)).await;
        }
        for _ in 0..MAX_TRIES {
            match store_leaves(&session, key, true, leaves(self, domain, first.clone(), &mut input)).await {
                Err(error) if error.is_expired() => {}
                outcome => return outcome,
            }
        }
        Err(Error::EXPIRED)
    }

    pub async fn put_bytes(&self, key: &Key, data: impl Into<Bytes>, options: PutOptions) -> Result<Stored> {
        self.put(key, stream::iter([Ok(data.into())]), options).await
    }
}

struct Put<'a> {
    session: &'a Session,
    domain: Domain,
    key: &'a Key,
    options: &'a PutOptions,
}

impl Put<'_> {
    /// A backup that is all at hand can start again if its receipts expire.
    async fn small(&self, all: Portion, input: &mut Source<'_>) -> Result<Root> {
        for _ in 0..MAX_TRIES {
            match self.run(all.clone(), input).await {
                Err(error) if error.is_expired() => {}
                outcome => return outcome,
            }
        }
        Err(Error::EXPIRED)
    }

    async fn run(&self, first: Portion, input: &mut Source<'_>) -> Result<Root> {
        let (session, is_small) = (self.session, first.is_last);
        let upload = Upload::new(session, &self.options.progress, is_small);
        let mut keeping = pin!(keep_alive(&upload));
        let top = tokio::select! {
            biased;
            top = store_tree(&upload, self.domain, self.key, leaves(&session.client, self.domain, first, input)) => top?,
            error = &mut keeping => return Err(error),
        };
        // A root request that is under way is never cut short, or its fate would be unknown.
        let keeping = async {
            keeping.await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            root = self.retain(&upload, &top) => root,
            never = keeping => never,
        }
    }

    async fn retain(&self, upload: &Upload<'_>, top: &Pending) -> Result<Root> {
        let mut receipt = upload.settle(top).await?;
        let lock = self.options.lock.map(|until| Lock { version: None, until });
        let (metadata, delete) = (self.metadata()?, self.older_versions(receipt.subtree.bytes).await?);
        for _ in 0..MAX_TRIES {
            self.session.client.gateways.saw_epoch(receipt.epoch);
            let change = || {
                receipt = top.need.state().receipt().unwrap_or(receipt);
                let retain = Some(Retention { receipt, metadata: metadata.clone() });
                Change { retain, delete, lock, ..Change::default() }
            };
            match roots::write(self.session, self.key, change).await {
                Ok(Some(root)) => return Ok(root),
                Ok(None) => return Err(Error::InDoubt(api::Error::Unavailable("the grid named no version".into()))),
                // No attempt can have landed, so a new request cannot make a second version.
                Err(error) if error.is_expired() => upload.ledger.discard(&[receipt]),
                Err(error) => return Err(error),
            }
            receipt = upload.settle(top).await?;
        }
        Err(Error::EXPIRED)
    }

    /// Call it once the stream has ended, since only then is it known to be complete.
    fn metadata(&self) -> Result<Bytes> {
        let PutOptions { metadata, progress, replace, .. } = self.options;
        match (progress.has_omissions.load(Relaxed), replace) {
            (false, _) => Ok(metadata.clone()),
            (true, false) => Ok([INCOMPLETE_MARKER, metadata].concat().into()),
            (true, true) => Err(invalid("an incomplete backup may not replace others; nothing is stored or deleted")),
        }
    }

    /// The versions that a stream of this size deletes, unless it may not be stored on top of them at all.
    async fn older_versions(&self, bytes: u64) -> Result<Option<Deletion>> {
        let (replace, is_suspect) = (self.options.replace, self.options.refuse_empty && bytes == 0);
        let newest = if replace || is_suspect { roots::newest_own(self.session, self.key).await? } else { None };
        match newest {
            Some(Root { version, bytes: 1.., .. }) if is_suspect => Err(invalid(format!(
                "the input is empty and version {version} is not, so nothing is stored or deleted; \
                 if that is meant, pass --allow-empty"
            ))),
            newest => Ok(newest.filter(|_| replace).map(|newest| Deletion::Through(newest.version))),
        }
    }
}

fn invalid(why: impl Into<String>) -> Error {
    Error::Refused(api::Error::Invalid(why.into()))
}

/// Stores a tree that has no root yet.
pub(crate) async fn store_leaves(
    session: &Session,
    key: &Key,
    is_small: bool,
    leaves: impl Stream<Item = Result<Vec<Leaf>>> + Send,
) -> Result<Receipt> {
    let (domain, progress) = (session.domain().await?, Progress::default());
    let upload = Upload::new(session, &progress, is_small);
    let storing = async { upload.settle(&store_tree(&upload, domain, key, leaves).await?).await };
    tokio::select! {
        biased;
        receipt = storing => receipt,
        error = keep_alive(&upload) => Err(error),
    }
}

async fn keep_alive(upload: &Upload<'_>) -> Error {
    if upload.is_small {
        // Nearly all are over by then, and have saved the call.
        sleep(POSTPONE_EVERY).await;
    }
    keep(&upload.session.client, &upload.ledger).await
}

/// Returns the top of the tree once all that lies under it is stored.
async fn store_tree<'u>(
    upload: &'u Upload<'u>,
    domain: Domain,
    key: &Key,
    leaves: impl Stream<Item = Result<Vec<Leaf>>> + Send,
) -> Result<Pending> {
    let (waves, mut to_store) = mpsc::unbounded_channel();
    let mut tree_builder = TreeBuilder::new(upload, domain, Origin::of_stream(key.address()), waves);
    let growing = async move {
        tree_builder.push_leaves(leaves).await?;
        Ok(tree_builder.close().await)
    };
    let waves = stream::poll_fn(|context| to_store.poll_recv(context)).map(Ok);
    // In this order, room that a wave has made is taken before the outbox would hurry for the lack of it.
    let storing = async {
        tokio::select! {
            biased;
            error = upload.keep_delivering() => Err(error),
            stored = waves.try_for_each_concurrent(None, |wave| upload.store(wave)) => stored,
        }
    };
    // Behind a box, since rustc cannot otherwise prove that a put is `Send`.
    let both: BoxFuture<'_, _> = Box::pin(try_join(growing, storing));
    both.await.map(|(top, ())| top)
}
