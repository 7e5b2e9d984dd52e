//! The backup pipeline: chunk, hash, deduplicate, compress and write a stream. The stages run concurrently, in bounded
//! memory.
//!
//! A stream becomes a tree: *leaves* hold its data, and *pointer blocks* list their children's addresses. For each
//! block that it has, the grid gives a *receipt*, its signed proof that the block's whole subtree is stored. Writing a
//! pointer block takes the receipts of its children. Writing the *root*, the record that makes the tree a version of a
//! key, takes the receipt of the top block.
//!
//! A block passes through the files in this order:
//!
//! 1. `source` reads the stream a buffer at a time (a *portion*), and `leaves` has a `scanner` chunk and hash it on
//!    several cores, unless `memo` finds the result in the client's cache.
//! 2. `segments` groups the leaves by the pointer block that they will share, and passes them on in *batches*.
//! 3. `base` finds a batch's blocks in an earlier backup, and takes over those that have not changed. `deltas` stores
//!    those that have changed a little as their difference from it.
//! 4. `tree_builder` gathers batches into a *wave*, has `homes` choose where its new leaves go, and builds its pointer
//!    blocks.
//! 5. `upload` asks the grid which of a wave's blocks it already has, and `writer` compresses and sends the rest.
//!    `pointers` has the pointer blocks of several waves written together.
//!
//! `receipt_table` holds each block's receipt until its parent is stored, and `renewal` keeps the receipt valid.
//! `reread` lets a backup of a file free the data of unchanged leaves early. `descent` gets the receipts of stored
//! subtrees while the grid gives no hits on pointer blocks, and `heal` then writes what earlier versions have lost.
//! `borrowed` seals the leaves that a backup with a secret had hoped not to send.
//! `detour` goes round supernodes that are down, and `carry` leaves a small backup's blocks for its commit to write.
//! `keeper` writes unfinished roots for what `frontier` says is stored, so that an interrupted backup can go on.
//!
//! This file runs the stages together, and then writes the root, which commits the backup. The window
//! (`Options::window_bytes`) provides backpressure: reading stops while that much data is in flight.

mod base;
mod borrowed;
mod carry;
mod deltas;
mod descent;
mod detour;
mod frontier;
mod heal;
mod heal_lists;
mod healed;
mod homes;
mod keeper;
mod leaves;
mod memo;
mod pointers;
mod receipt_table;
mod renewal;
mod reread;
mod scanner;
mod segments;
mod source;
mod tree_builder;
mod upload;
mod writer;

use std::{
    fmt::Debug,
    io,
    ops::Range,
    pin::pin,
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt, Stream, StreamExt, TryStreamExt,
    future::{BoxFuture, try_join, try_join4},
    stream,
};
use gridvault_api::{
    self as api, Completeness, Deletion, Facts, Key, Kind, MAX_METADATA_BYTES, Placement, Retention, Root, Series,
    SignedTime, Until, Version, WriteOrder,
};
use gridvault_block::{Receipt, Salt};
use tokio::{sync::mpsc, time::sleep};

use self::{
    base::{Base, choose_salt, find_candidates, take_over},
    carry::Held,
    deltas::Deltas,
    heal::Healer,
    keeper::Keeper,
    leaves::leaves,
    memo::Memo,
    scanner::Scanner,
    segments::Batcher,
    source::{Input, Portion, Seekable, Source},
    tree_builder::TreeBuilder,
    upload::{Pending, Upload},
};
use crate::{
    Cache, Change, Client, Error, Progress, Result, roots,
    session::{MAX_TRIES, POSTPONE_EVERY, Session},
};
pub(crate) use base::BaseHint;
pub use carry::Staged;
pub(crate) use detour::Detour;
pub use detour::OptionalReads;
pub use heal::Mended;
pub use keeper::Trailer;
pub(crate) use leaves::Leaf;
pub(crate) use receipt_table::{BlockRef, ReceiptTable};
pub(crate) use renewal::keep_receipts_valid;
use reread::Reread;
pub use source::Piece;

#[derive(Clone, Debug, Default)]
pub struct PutOptions {
    /// Delete the key's older versions in the same step.
    ///
    /// Off by default: if the source was bad, no good version is left (journal 069). Set it to free space where only
    /// the newest version matters. The gain was not measured.
    pub replace: bool,
    /// Fail if the stream is empty, which most often means that its source failed, unless the key's newest version is too.
    ///
    /// Off by default, since an empty stream is valid, as an S3 object for one. Set it for backups, as the command line
    /// does, so that a failed source displaces no good version (journal 069). The gain was not measured.
    pub refuse_empty: bool,
    /// The source's failure could pass for its end, as a pipe's does. See [`Facts::is_unproved`].
    pub is_unproved: bool,
    /// A retention lock: nobody can delete the new version before this time.
    ///
    /// Off by default, since nobody can lift a lock. Set it for backups that must outlast a stolen token (journal 026).
    /// The gain was not measured.
    pub lock: Option<Until>,
    /// The key whose newest version is likeliest to share data with this backup. Without it, the backup builds on the
    /// newest version of its own key, or of a key that resembles it.
    ///
    /// Off by default, since that mostly finds last night's. Set it, to save calls and space, for keys that rotate or
    /// whose dates are not recognised (journal 093). The gain was not measured.
    pub base: Option<Key>,
    /// Build on this version alone, of `base` or else of the backup's own key. It must exist.
    ///
    /// Off by default, since the newest version is mostly the best base. Set it with `heal`, so that lost blocks go
    /// back to the homes that an older version gave them (journal 089). The gain was not measured.
    pub base_version: Option<Version>,
    /// Write no root: only send the blocks that the grid lacks, and fail unless this version is then whole
    /// and holds this data.
    ///
    /// Off by default, since it makes no backup. Set it to mend a version that has lost blocks (journal 235). The gain
    /// was not measured.
    pub heal: Option<Root>,
    /// The salt of the version from which the source takes any [`Piece::Stored`]. All blocks of a tree must have the same.
    /// Without it, the backup takes the salt of its likeliest base.
    pub salt: Option<Salt>,
    pub kind: Kind,
    /// The series that the backup belongs to, if that is not [`Series::of`] its key.
    pub series: Option<Series>,
    /// See [`Facts::place`].
    pub place: Option<[u8; 16]>,
    /// What [`Client::time`] said when the backup began. Retention goes by it. It may be filled while the backup runs.
    ///
    /// Off by default, since it costs a call that reads twelve clocks; the version is then dated by its end. Set it for
    /// backups that may last past midnight (journal 1002). The cost was not measured.
    pub began: Arc<OnceLock<SignedTime>>,
    /// When this backup began. `replace` then spares the versions that began later.
    ///
    /// Off by default, since it costs a call that reads twelve clocks. Set it if backups of one key may overlap, as the
    /// command line does (journal 2407).
    pub started: Option<tokio::time::Instant>,
    /// Opaque bytes that are stored and returned with the root.
    pub metadata: Bytes,
    /// Gives the number of this machine's boot, and its uptime. With it, the root has a [`WriteOrder`].
    ///
    /// Off by default, since this crate does not know the operating system. Set it for backups that expire as a series
    /// of keys, so that a wrong clock cannot expire the newest. It costs 32 bytes in each root (journal 230). The gain
    /// was not measured.
    pub uptime: Option<fn() -> (u64, Duration)>,
    /// Has the last word, once the whole stream is stored and before the root is written.
    ///
    /// Off by default, since only the caller can check its source. Set it for a file or device that may change while it
    /// is read, so that no mixture is stored (journal 232). Neither the gain nor the cost of a second reading was
    /// measured.
    pub last_check: Option<Arc<dyn LastCheck>>,
    /// Where to remember how the stream was cut and named, for the next backup of its key.
    ///
    /// Off by default, since this crate has no files of its own. Set it for backups that recur: it saves a third of a later
    /// night's CPU time (journal 1221).
    pub cache: Option<Arc<dyn Cache>>,
    /// Write no deltas, and take none over from an earlier version. Otherwise a put with a `cache` writes them.
    ///
    /// Off by default, since deltas save most of what a database sends (journal 1380). Set it if overwritten bytes must
    /// not live on in a delta's base, or for readers of release 0.1.
    pub whole: bool,
    /// Keep what has been sent from garbage collection for a week, and build on what an interrupted backup has left.
    ///
    /// Off by default, since it takes room for a put that nobody may repeat. Set it for backups: one that is stopped ten
    /// times then sends its bytes about once (journal 1580).
    pub is_resumable: bool,
    /// Added to what a resumable put keeps.
    pub trailer: Option<Arc<dyn Trailer>>,
    /// The counters that the put updates. Do not share them between puts.
    pub progress: Arc<Progress>,
}

impl PutOptions {
    /// The series of a backup of `key` with these options.
    pub fn series_of(&self, key: &Key) -> Series {
        self.series.clone().unwrap_or_else(|| Series::of(key, self.kind))
    }

    fn hint<'a>(&'a self, key: &'a Key) -> BaseHint<'a> {
        BaseHint {
            named: self.base.as_ref(),
            version: self.base_version,
            heal: self.heal.as_ref(),
            resumes: self.is_resumable,
            ..BaseHint::of(key)
        }
    }
}

/// Checks that what a source gave is fit to be a version. It may take long: the receipts are renewed meanwhile.
pub trait LastCheck: Debug + Send + Sync {
    fn run(self: Arc<Self>) -> BoxFuture<'static, io::Result<()>>;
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
        self.put_rereadable(key, source, None, options).await
    }

    /// Like [`Self::put_pieces`], for a source whose ranges `reread` may be able to give again.
    pub(crate) async fn put_rereadable(
        &self,
        key: &Key,
        source: impl Stream<Item = io::Result<Piece>> + Send,
        reread: Option<Reread<'_>>,
        options: PutOptions,
    ) -> Result<Stored> {
        let input = Input::new(source, self.options.job_bytes(), options.progress.clone());
        self.put_from(key, Source::Stream(input), reread, options).await
    }

    /// Like [`Self::put`], for a source that blocks or computes, such as a pipe. The source is read inside the host's
    /// compute jobs, one job at a time, so each byte is chunked and hashed by the core that has just read it.
    pub async fn put_blocking(
        &self,
        key: &Key,
        source: impl Iterator<Item = io::Result<Bytes>> + Send + 'static,
        options: PutOptions,
    ) -> Result<Stored> {
        let source = source.map(|piece| piece.map(Piece::Data));
        let input = Input::new(stream::iter(source), self.options.job_bytes(), options.progress.clone());
        self.put_from(key, Source::blocking(input), None, options).await
    }

    /// Like [`Self::put`], for a file that several cores can read at once. `read` takes an offset and a length, and may
    /// return fewer bytes only at the end of the file. It may be asked for a range a second time.
    pub async fn put_seekable(
        &self,
        key: &Key,
        read: impl Fn(u64, usize) -> io::Result<Bytes> + Send + Sync + 'static,
        options: PutOptions,
    ) -> Result<Stored> {
        let progress = options.progress.clone();
        let file = Seekable { read: Box::new(read), options: self.options, progress, has_ended: false.into() };
        let file = Arc::new(file);
        let reread = |Range { start, end }| {
            let (host, file) = (self.host.clone(), file.clone());
            async move { host.compute(move || (file.read)(start, (end - start) as usize)).await }.boxed()
        };
        self.put_from(key, Source::Seekable { file: file.clone(), offset: 0 }, Some(&reread), options).await
    }

    async fn put_from(
        &self,
        key: &Key,
        mut input: Source<'_>,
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
        let progress = &options.progress;
        let first = input.first(self).await?;
        let put = Put { session: &session, salt, key, began_ms, reread, options: &options };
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
        let salt = session.salt().await?;
        let mut input =
            Source::Stream(Input::new(source.map_ok(Piece::Data), self.options.job_bytes(), Arc::default()));
        let first = input.first(self).await?;
        let hint =
            BaseHint { offset: range.start, max_bytes: range.end.saturating_sub(range.start), ..BaseHint::of(key) };
        let scanner = || Scanner::without_cache(self.sealer(salt));
        if !first.is_last {
            return store_leaves(&session, hint, false, false, leaves(self, scanner(), first, &mut input)).await;
        }
        let hint = BaseHint { max_bytes: first.data_bytes(), ..hint };
        for _ in 0..MAX_TRIES {
            match store_leaves(&session, hint, true, may_carry, leaves(self, scanner(), first.clone(), &mut input))
                .await
            {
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
    salt: Salt,
    key: &'a Key,
    /// By this machine's clock, for the seal.
    began_ms: u64,
    reread: Option<Reread<'a>>,
    options: &'a PutOptions,
}

impl Put<'_> {
    /// Stores a stream that fits in one portion. All its data is in memory, so it can start again if its receipts
    /// expire.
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
        let (session, is_small) = (self.session, first.is_small_stream());
        let upload = Upload::new(session, self.salt, &self.options.progress, is_small, self.reread).await?;
        *upload.held.lock() = (is_small && self.options.heal.is_none()).then(Held::default);
        let max_bytes = if is_small { first.data_bytes() } else { u64::MAX };
        let hint = BaseHint { max_bytes, ..self.options.hint(self.key) };
        let (mut keeping, keeper) = (pin!(keep_alive(&upload)), Keeper::new(self, &upload));
        let storing = async {
            let top = self.store(&upload, &keeper, hint, first, input).await?;
            if let Some(check) = self.options.last_check.clone() {
                check.run().await.map_err(Error::Input)?;
            }
            drop(keeper.writing.lock().await);
            Ok::<_, Error>(top)
        };
        let stored = tokio::select! {
            biased;
            top = storing => top,
            error = &mut keeping => return Err(error),
            never = keeper.run() => match never {},
        };
        if let Err(Error::Input(_)) = stored {
            keeper.keep_at_last().await;
        }
        let top = stored?;
        // From here a renewal error must not cancel the root request, because the request's outcome would then be
        // unknown.
        let keeping = async {
            keeping.await;
            std::future::pending().await
        };
        let root = tokio::select! {
            biased;
            root = self.commit(&upload, &top) => root?,
            never = keeping => never,
        };
        keeper.free_predecessor().await;
        Ok(root)
    }

    /// Stores the stream's tree, with the help of the cache.
    async fn store<'u>(
        &self,
        upload: &'u Upload<'u>,
        keeper: &Keeper<'_>,
        hint: BaseHint<'_>,
        first: Portion,
        input: &mut Source<'_>,
    ) -> Result<Pending> {
        let (client, ground) = (&self.session.client, survey(upload, hint).await?);
        let predecessor = ground.1.first().filter(|base| base.is_unfinished());
        *keeper.predecessor.lock() = predecessor.cloned();
        predecessor.inspect(|root| self.options.progress.resume(root));
        let memo = match self.options.cache.clone().filter(|_| !first.is_last) {
            Some(cache) => Some(Arc::new(Memo::open(client, cache, &upload.sealer, self.key, &ground.1).await)),
            None => None,
        };
        // The length of a delta shows what a secret without compression is meant to hide.
        let writes_deltas = !self.options.whole && client.secret().is_none_or(|secret| secret.compresses());
        let deltas = match self.options.cache.clone().filter(|_| memo.is_some() && writes_deltas) {
            Some(cache) => Deltas::open(upload, cache, hint, &ground.1).await,
            None => None,
        };
        let deltas = deltas.map(|deltas| upload.deltas.get_or_init(|| Arc::new(deltas)).clone());
        let knows_deltas = ground.1.first().is_none_or(|base| !base.facts.has_deltas)
            || deltas.as_ref().is_some_and(|it| it.is_current);
        let hint = BaseHint {
            is_cached: knows_deltas
                && predecessor.is_none()
                && memo.as_ref().is_some_and(|memo| memo.knows_the_stream()),
            ..hint
        };
        let scanner = Scanner {
            sealer: upload.sealer.clone(),
            memo: memo.clone(),
            deltas: deltas.clone(),
            is_whole: self.options.whole,
            in_base: upload.in_base.clone(),
            progress: self.options.progress.clone(),
        };
        let top = store_tree(upload, hint, ground, leaves(client, scanner, first, input)).await?;
        if let Some(memo) = memo {
            client.host.compute(move || memo.publish()).await;
        }
        if let Some(deltas) = deltas {
            let top = top.child.address;
            client.host.compute(move || deltas.publish(top)).await;
        }
        if self.options.whole && top.child.subtree.height.has_deltas() {
            return Err(invalid("a whole backup cannot take over a subtree that has deltas"));
        }
        Ok(top)
    }

    /// Commits the backup, by writing a root for the tree under `top`. The grid's answer is the acknowledgement.
    async fn commit(&self, upload: &Upload<'_>, top: &Pending) -> Result<Root> {
        let carried = upload.carried(top).await?;
        let mut receipt =
            if carried.is_some() { upload.receipt_or_blank(top) } else { upload.top_receipt(top).await? };
        if let Some(root) = &self.options.heal {
            return self.check_healed(root, upload, top).boxed().await.map(|()| root.clone());
        }
        let mut facts = self.facts(receipt.subtree.bytes);
        // Dated by its end, a backup that has waited would pass for newer than those that have overtaken it.
        if let Some(started) = self.options.started.filter(|it| it.elapsed() > roots::START_SLACK)
            && self.options.began.get().is_none()
        {
            let time = self.session.client.time_of_start(self.key, started).boxed().await?;
            self.options.began.get_or_init(|| time);
        }
        facts.is_unproved = self.options.is_unproved || self.options.began.get().is_some_and(SignedTime::is_too_late);
        let delete = self.older_versions(&facts, receipt.subtree.bytes).await?;
        for _ in 0..MAX_TRIES {
            self.session.client.gateways.saw_epoch(receipt.epoch);
            let asked_in = self.session.client.gateways.epoch();
            let change = || {
                receipt = top.block_ref.state().receipt().filter(|new| new.epoch > receipt.epoch).unwrap_or(receipt);
                let PutOptions { metadata, began, .. } = self.options;
                let retention = Retention {
                    facts: facts.clone(),
                    metadata: metadata.clone(),
                    began: began.get().copied(),
                    salt: Some(self.salt),
                    series: self.options.series.clone(),
                    replaces: delete,
                    lock: self.options.lock,
                    ..Retention::of(receipt)
                };
                let retention = self.session.client.seal(self.key, self.salt, self.began_ms, retention);
                let blocks = carried.as_ref().map_or(Vec::new(), |carried| carried.blocks(upload));
                Change { blocks, ..retention.into() }
            };
            match roots::write(self.session, self.key, change).await {
                Ok(Some(root)) => return Ok(root),
                Ok(None) => return Err(Error::InDoubt(api::Error::Unavailable("the grid named no version".into()))),
                // The backup is small, so it starts again, in the present epoch.
                Err(Error::Refused(api::Error::Expired)) if carried.is_some() => {
                    return self.session.hello().await.and(Err(Error::EXPIRED));
                }
                // No attempt can have taken effect, so a new request cannot create a second version. If the receipt
                // has been renewed meanwhile, only the request has expired.
                Err(Error::Refused(api::Error::Expired)) if receipt.epoch > asked_in => {}
                Err(lost @ Error::Refused(api::Error::Lost(_))) => return Err(lost),
                Err(error) if error.is_expired() => upload.receipt_table.discard(&[receipt]),
                Err(error) => return Err(error),
            }
            receipt = upload.top_receipt(top).await?;
        }
        Err(Error::EXPIRED)
    }

    /// Call this after the stream has ended, since only then is it known what it held.
    fn facts(&self, bytes: u64) -> Facts {
        let PutOptions { kind, progress, uptime, .. } = self.options;
        let completeness =
            if progress.has_omissions.load(Relaxed) { Completeness::Incomplete } else { Completeness::Complete };
        let has_files = (*kind == Kind::Directory).then(|| !progress.has_no_files.load(Relaxed));
        let epoch = self.session.client.gateways.epoch();
        let order = uptime.map(|read| read());
        let order = order.map(|(boot, uptime)| WriteOrder { epoch, boot, uptime_ms: uptime.as_millis() as u64 });
        let new_percent = Some(progress.new_percent_of(bytes).min(100));
        let has_no_mounts = progress.has_no_mounts.load(Relaxed);
        let hash = |name: &Vec<u8>| self.session.client.sealer(self.salt).name(name).0.last_chunk().copied();
        Facts {
            missing_mounts: progress.missing_mounts.lock().iter().filter_map(hash).map(u64::from_le_bytes).collect(),
            completeness,
            has_files,
            has_no_mounts,
            has_no_dead_bytes: progress.has_no_dead_bytes.load(Relaxed),
            place: self.options.place,
            mount_above: progress.mount_above.load(Relaxed),
            order,
            new_percent,
            doubt: *progress.doubt.lock(),
            ..Facts::of(*kind)
        }
    }

    /// The versions that this put replaces. Fails for an empty stream that `refuse_empty` forbids.
    async fn older_versions(&self, facts: &Facts, bytes: u64) -> Result<Option<Deletion>> {
        // A directory's source refuses by itself, since only it knows whether content is lacking.
        if self.options.replace && facts.completeness == Completeness::Incomplete && facts.kind != Kind::Directory {
            return Err(invalid("an incomplete backup may not replace others; nothing is stored or deleted"));
        }
        let (replace, is_suspect) = (self.options.replace && facts.is_sound(), self.options.refuse_empty && bytes == 0);
        let newest = if replace || is_suspect { roots::newest_own(self.session, self.key).await? } else { None };
        if is_suspect && newest.as_ref().is_none_or(|root| root.bytes > 0 || root.is_delete_marker()) {
            let why = "the input is empty, so nothing is stored or deleted; if that is meant, pass --allow-empty";
            return Err(invalid(why));
        }
        match newest {
            Some(newest) if replace => Ok(self.last_to_replace(newest).boxed().await?.map(Deletion::Through)),
            _ => Ok(None),
        }
    }

    /// A backup that began after this one has newer data, though it ended first. A date in the future tells nothing.
    async fn last_to_replace(&self, newest: Root) -> Result<Option<api::Version>> {
        let Some(started) = self.options.started else { return Ok(Some(newest.version)) };
        // `began` is late after an outage, and `started` leaves out the time for which the machine slept.
        let (client, running_ms) = (&self.session.client, started.elapsed().as_millis() as u64);
        let now_ms = client.time_ms(self.key).await?;
        let began_ms = self.options.began.get().map_or(now_ms, |began| began.time_ms);
        let meanwhile = began_ms.min(now_ms.saturating_sub(running_ms)) + 1..=now_ms;
        if newest.time_ms < *meanwhile.start() {
            return Ok(Some(newest.version));
        }
        let mut versions: Vec<Root> = client.list_one(self.key, true).try_collect().await?;
        versions.retain(|root| root.domain == newest.domain && root.version <= newest.version);
        Ok(versions.iter().take_while(|root| !meanwhile.contains(&root.began_ms)).last().map(|root| root.version))
    }
}

fn invalid(why: impl Into<String>) -> Error {
    Error::Refused(api::Error::Invalid(why.into()))
}

/// Stores the tree over `leaves` without writing a root.
pub(crate) async fn store_leaves(
    session: &Session,
    hint: BaseHint<'_>,
    is_small: bool,
    may_carry: bool,
    leaves: impl Stream<Item = Result<Vec<Leaf>>> + Send,
) -> Result<Staged> {
    if session.client.secret().is_some() {
        return Err(invalid("a sealed stream can be stored only together with its root"));
    }
    let (salt, progress) = (session.salt().await?, Progress::default());
    let upload = Upload::in_any_domain(session, salt, &progress, is_small, None).await?;
    // S3's markers and records have an empty stream, which gives nothing away.
    if !(is_small && hint.max_bytes == 0) {
        session.client.may_store()?;
    }
    *upload.held.lock() = may_carry.then(Held::default);
    let storing = async {
        let top = store_tree(&upload, hint, survey(&upload, hint).await?, leaves).await?;
        Ok(match upload.carried(&top).await? {
            Some(carried) => Staged { receipt: upload.receipt_or_blank(&top), blocks: carried.blocks(&upload) },
            None => Staged { receipt: upload.top_receipt(&top).await?, blocks: Vec::new() },
        })
    };
    tokio::select! {
        biased;
        staged = storing => staged,
        error = keep_alive(&upload) => Err(error),
    }
}

async fn keep_alive(upload: &Upload<'_>) -> Error {
    if upload.is_small {
        // Nearly all small backups finish within this time, and so never make the call.
        sleep(POSTPONE_EVERY).await;
    }
    keep_receipts_valid(&upload.session.client, &upload.receipt_table).await
}

/// Asks the grid how it places blocks, and what the stream may build on.
async fn survey(upload: &Upload<'_>, hint: BaseHint<'_>) -> Result<(Placement, Vec<Root>)> {
    // A stream of a few leaves gains too little from a base, which would cost it round trips.
    let chunking = upload.session.client.options.chunking;
    match upload.is_small && hint.max_bytes <= base::least_bytes(chunking) {
        true => Ok((upload.session.faults().await?.placement, Vec::new())),
        false => try_join(upload.session.placement(), find_candidates(upload.session, upload.salt, hint)).await,
    }
}

/// Returns the top block of the tree once every block under it is stored.
async fn store_tree<'u>(
    upload: &'u Upload<'u>,
    hint: BaseHint<'_>,
    (placement, candidates): (Placement, Vec<Root>),
    leaves: impl Stream<Item = Result<Vec<Leaf>>> + Send,
) -> Result<Pending> {
    let session = upload.session;
    // The window limits how much these channels can hold. A receiver is dropped only when the whole backup ends.
    let (batches, to_take_over) = mpsc::unbounded_channel();
    let (runs, to_build_on) = mpsc::unbounded_channel();
    let (waves, to_store) = mpsc::unbounded_channel();

    let reading = async move {
        let mut batcher = Batcher::new(session.client.options, &upload.sealer, leaves);
        let mut base = Base::new(upload, &candidates, hint);
        let mut healer = Healer::new(upload, hint);
        if upload.reread.is_some() || upload.sealer.seals() || candidates.iter().any(|it| it.facts.has_deltas) {
            base.read_start().await?;
        }
        loop {
            upload.in_base.may_free.store(healer.is_none() && upload.frees_early(), Relaxed);
            let Some(mut batch) = batcher.next().await? else { break };
            let proofs = base.look_up(&mut batch.segments).await?;
            if let Some(healer) = &mut healer {
                healer.heal(&mut batch).await?;
            }
            drop(batches.send(take_over(upload, batch, proofs)));
        }
        match healer {
            Some(healer) => healer.finish().await,
            None => Healer::heal_only_lists(upload, hint, &candidates).await,
        }
        Ok(())
    };
    let taking_over = async move {
        let mut taken = received(to_take_over).buffered(usize::MAX);
        while let Some((run, settled)) = taken.try_next().await? {
            if let Some(deltas) = upload.deltas.get().cloned() {
                session.client.host.compute(move || deltas.remember(settled)).await;
            }
            drop(runs.send(run));
        }
        Ok(())
    };
    let building = TreeBuilder::new(upload, placement).run(to_build_on, waves);
    let (written, to_point_to) = mpsc::unbounded_channel();
    let writing = received(to_store).map(|wave| upload.store_leaves(wave)).buffer_unordered(usize::MAX);
    let writing = writing.map_ok(move |wave| drop(written.send(wave))).try_collect::<()>();
    let pointing = pointers::gathered(session.client.options, to_point_to).map(Ok);
    let storing = try_join(writing, pointing.try_for_each_concurrent(None, |wave| upload.store_parents(wave)));
    // The future is boxed because rustc cannot otherwise prove that a put is `Send`.
    let all: BoxFuture<'_, _> = Box::pin(try_join4(reading, taking_over, building, storing));
    all.await.map(|((), (), top, _)| top)
}

fn received<T>(mut channel: mpsc::UnboundedReceiver<T>) -> impl Stream<Item = T> {
    stream::poll_fn(move |context| channel.poll_recv(context))
}
