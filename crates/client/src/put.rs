//! A backup: cut, hash, ask, send, and retain, all at once and in bounded memory.

use std::{io, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future::BoxFuture, stream};
use gridvault_api::{self as api, Key, MAX_METADATA_BYTES, Retention, Retire, Root};
use gridvault_block::{Address, Domain, Origin, Subtree};
use tokio::{
    sync::{Semaphore, mpsc},
    time::sleep,
};

use crate::{
    Client, Error, Progress, Result,
    keeper::{HOLD_EVERY, keep},
    leaves::{Input, Leaf, Portion, Source, leaves},
    roots,
    session::Session,
    tree::{Builder, Child, Closing, Pointer},
    upload::{Data, MOST_RECOVERIES, PERMIT_BYTES, Parent, Pending, Upload},
};

#[derive(Clone, Debug, Default)]
pub struct PutOptions {
    /// Retire the key's older versions in the same step.
    pub replace: bool,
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
        let input = Input::new(source, self.options.chunking.job_bytes(), options.progress.clone());
        self.put_from(key, Source::Stream(input), options).await
    }

    /// The same for a source that blocks or computes, such as a file. It is advanced inside the host's compute jobs,
    /// one at a time, so each byte is cut and hashed by the core that has just read it.
    pub async fn put_blocking(
        &self,
        key: &Key,
        source: impl Iterator<Item = io::Result<Bytes>> + Send + 'static,
        options: PutOptions,
    ) -> Result<Stored> {
        let input = Input::new(stream::iter(source), self.options.chunking.job_bytes(), options.progress.clone());
        self.put_from(key, Source::blocking(input), options).await
    }

    async fn put_from(&self, key: &Key, mut input: Source<'_>, options: PutOptions) -> Result<Stored> {
        if options.metadata.len() > MAX_METADATA_BYTES {
            let why = format!("the metadata is over the limit of {MAX_METADATA_BYTES} bytes");
            return Err(Error::Refused(api::Error::Invalid(why)));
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
        for _ in 0..MOST_RECOVERIES {
            match self.run(all.clone(), input).await {
                Err(error) if error.is_expired() => {}
                outcome => return outcome,
            }
        }
        Err(Error::EXPIRED)
    }

    async fn run(&self, first: Portion, input: &mut Source<'_>) -> Result<Root> {
        let (session, is_small) = (self.session, first.is_last);
        let upload = Upload { session, ledger: Arc::default(), progress: &self.options.progress, is_small };
        let mut keeping = pin!(async {
            if is_small {
                // Nearly all are over by then, and have saved the call.
                sleep(HOLD_EVERY).await;
            }
            keep(&session.client, &upload.ledger).await
        });
        let mut top = tokio::select! {
            biased;
            top = self.store_tree(&upload, first, input) => top?,
            error = &mut keeping => return Err(error),
        };
        // A root request that is under way is never cut short, or its fate would be unknown.
        let keeping = async {
            keeping.await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            root = self.retain(&upload, &mut top) => root,
            never = keeping => never,
        }
    }

    /// Returns the top of the tree once all that lies under it is stored.
    async fn store_tree(&self, upload: &Upload<'_>, first: Portion, input: &mut Source<'_>) -> Result<Pending> {
        let client = &self.session.client;
        let window_permits = (client.options.window_bytes / PERMIT_BYTES).clamp(1, 1 << 24);
        // The window bounds it.
        let (completed, mut to_store) = mpsc::unbounded_channel();
        let mut grower = Grower {
            upload,
            builder: Builder::new(client.options.chunking, self.domain),
            window: Arc::new(Semaphore::new(window_permits)),
            window_permits,
            completed,
            start: Origin::of_stream(self.key.address()),
            offset: 0,
        };
        let growing = async move {
            let mut leaves = pin!(leaves(client, self.domain, first, input));
            while let Some(hashed) = leaves.try_next().await? {
                for leaf in hashed {
                    grower.push_leaf(leaf).await;
                }
            }
            Ok(grower.close(self.domain).await)
        };
        let storing = stream::poll_fn(|context| to_store.poll_recv(context)).map(Ok).try_for_each_concurrent(
            None,
            |(parent, leaf_bytes)| async move {
                upload.store(parent).await?;
                upload.progress.done.add(leaf_bytes);
                Ok(())
            },
        );
        // Behind a box, since rustc cannot otherwise prove that a put is `Send`.
        let storing: BoxFuture<'_, Result<()>> = Box::pin(storing);
        futures::future::try_join(growing, storing).await.map(|(top, ())| top)
    }

    async fn retain(&self, upload: &Upload<'_>, top: &mut Pending) -> Result<Root> {
        let mut receipt = upload.settle(top).await?;
        let retire = if self.options.replace { self.older_versions().await? } else { None };
        for _ in 0..=MOST_RECOVERIES {
            self.session.client.gateways.saw_epoch(receipt.epoch);
            let retention = || {
                receipt = top.need.state().receipt().unwrap_or(receipt);
                Some(Retention { receipt, metadata: self.options.metadata.clone() })
            };
            match roots::write(self.session, self.key, retention, retire).await {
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

    async fn older_versions(&self) -> Result<Option<Retire>> {
        match roots::look_up(self.session, self.key, None).await {
            Ok(newest) => Ok(Some(Retire::Through(newest.version))),
            Err(error) if error.is_not_found() => Ok(None),
            Err(error) => Err(error),
        }
    }
}

/// Grows the tree, which needs no word from the grid, and hands over each pointer block as the window allows.
struct Grower<'a> {
    upload: &'a Upload<'a>,
    builder: Builder<Pending>,
    window: Arc<Semaphore>,
    window_permits: usize,
    /// With the bytes of its leaves.
    completed: mpsc::UnboundedSender<(Parent, u64)>,
    start: Origin,
    /// Of the next leaf.
    offset: u64,
}

impl Grower<'_> {
    async fn push_leaf(&mut self, Leaf { address, data }: Leaf) {
        let leaf = Child { address, subtree: Subtree { height: 0, bytes: data.len() as u64 } };
        // One copy serves a whole run.
        let data = if self.builder.open_leaf() == Some(address) { Data::NotAtHand } else { Data::Raw(data) };
        let origin = self.start.after(self.offset);
        self.offset += leaf.subtree.bytes;
        let completed = self.builder.push(leaf, Pending { need: self.upload.ledger.need(address), data, origin });
        self.hand_over(completed).await;
    }

    async fn close(mut self, domain: Domain) -> Pending {
        loop {
            match self.builder.close() {
                Closing::Pointer(pointer) => self.hand_over(Some(pointer)).await,
                Closing::Top(top) => return top,
                Closing::Empty => {
                    self.push_leaf(Leaf { address: Address::of(domain, &[], &[]), data: Bytes::new() }).await
                }
            }
        }
    }

    async fn hand_over(&mut self, mut completed: Option<Pointer<Pending>>) {
        let ledger = &self.upload.ledger;
        while let Some(Pointer { itself, data, children }) = completed {
            let leaf_bytes = if itself.subtree.height == 1 { itself.subtree.bytes } else { 0 };
            let need = ledger.need(itself.address);
            let origin = children.first().map_or(self.start, |child| child.origin);
            let pending = Pending { need: ledger.need(itself.address), data: Data::NotAtHand, origin };
            if need.claim() {
                let bytes = children.iter().map(Pending::held_bytes).sum::<usize>();
                let permits = (bytes / PERMIT_BYTES).clamp(self.window_permits.div_ceil(64), self.window_permits);
                // The window is never closed, and the receiver goes only with the whole backup.
                if let Ok(share) = self.window.clone().acquire_many_owned(permits as u32).await {
                    drop(self.completed.send((Parent { need, data, children, share }, leaf_bytes)));
                }
            } else {
                self.upload.progress.done.add(leaf_bytes);
            }
            completed = self.builder.push(itself, pending);
        }
    }
}
