//! One journal in front of all the files of a disk, so that one sync serves every supernode that is waiting.
//!
//! A commit is written to the journal and synced, and only then applied to its files, unsynced. Now and then a new
//! segment is begun, and the files that the last one touched are synced in the background before it is deleted.
//! After a crash, whatever segments there are are applied again, in order.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use gridvault_protocol::frame;
use gridvault_wire::Fault;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use super::{FileName, Store, Volume};

/// The most that one sync waits to have written.
const MAX_GROUP_BYTES: usize = 16 << 20;
const MAX_SEGMENT_BYTES: u64 = 64 << 20;
/// An idle disk empties its journal, and looks at its free space, this often.
const IDLE: Duration = Duration::from_secs(1);

/// Applying the same edits again, in the same order, leaves the same files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Edit {
    Write { name: FileName, offset: u64, bytes: Bytes },
    SetLength { name: FileName, length: u64 },
}

impl Edit {
    /// Gives a file these bytes and no others.
    pub fn replace(name: FileName, bytes: impl Into<Bytes>) -> Vec<Self> {
        Self::replace_from(name, 0, bytes)
    }

    /// The same for the part of a file from `offset` on.
    pub fn replace_from(name: FileName, offset: u64, bytes: impl Into<Bytes>) -> Vec<Self> {
        let bytes = bytes.into();
        let length = offset + bytes.len() as u64;
        vec![Self::Write { name, offset, bytes }, Self::SetLength { name, length }]
    }

    fn name(&self) -> FileName {
        let (Self::Write { name, .. } | Self::SetLength { name, .. }) = self;
        *name
    }

    fn weight(&self) -> usize {
        64 + if let Self::Write { bytes, .. } = self { bytes.len() } else { 0 }
    }

    fn apply(&self, volume: &Volume) -> io::Result<()> {
        match self {
            Self::Write { name, offset, bytes } => volume.write(*name, *offset, bytes),
            Self::SetLength { name, length } => volume.set_length(*name, *length),
        }
    }
}

type Flush = Shared<BoxFuture<'static, Result<(), Fault>>>;

pub(super) enum Request {
    Commit(Vec<Edit>, oneshot::Sender<Result<(), Fault>>),
    /// Asks for a flush after which the journal will never touch this file again, if one is needed.
    Settle(FileName, oneshot::Sender<Option<Flush>>),
}

/// Applies what a crash left in the journal, and empties it.
pub fn replay(volume: &Volume) -> io::Result<()> {
    let segments: Vec<_> = volume.names().into_iter().filter(|name| matches!(name, FileName::Journal(_))).collect();
    let mut touched = BTreeSet::new();
    for &segment in &segments {
        // A process that was killed may have left frames unsynced. Were the power to fail now, half of one could stay.
        volume.sync(segment)?;
        let bytes = volume.read_all(segment)?;
        let mut rest = &bytes[..];
        // A bad frame is the torn end of the segment. If it is rot instead, this is a disk that has been rolled back.
        while let Ok(edits) = frame::take::<Vec<Edit>>(&mut rest) {
            touched.extend(edits.iter().map(Edit::name));
            edits.iter().try_for_each(|edit| edit.apply(volume))?;
        }
        // Edits past the rot may still be in the machine's cache, where they would pass for durable.
        if !rest.is_empty() {
            touched.extend(volume.names());
        }
    }
    flush(volume, &touched, &segments)
}

fn flush(volume: &Volume, touched: &BTreeSet<FileName>, segments: &[FileName]) -> io::Result<()> {
    touched.iter().try_for_each(|name| volume.sync(*name))?;
    segments.iter().try_for_each(|segment| volume.remove(*segment))
}

pub(super) struct Journal {
    store: Arc<Store>,
    segment: u64,
    length: u64,
    touched: BTreeSet<FileName>,
    /// Of the segment before, with the files that it touched.
    last_flush: Option<(Flush, BTreeSet<FileName>)>,
}

impl Journal {
    pub fn new(store: Arc<Store>) -> Self {
        Self { store, segment: 0, length: 0, touched: BTreeSet::new(), last_flush: None }
    }

    pub async fn run(mut self, mut requests: mpsc::Receiver<Request>) {
        loop {
            let Ok(first) = tokio::time::timeout(IDLE, requests.recv()).await else {
                self.rotate().await;
                self.store.measure_space().await;
                continue;
            };
            let (mut commits, mut settles, mut weight) = (Vec::new(), Vec::new(), 0);
            let Some(first) = first else { return };
            for request in std::iter::once(first).chain(std::iter::from_fn(|| requests.try_recv().ok())) {
                match request {
                    Request::Settle(name, reply) => settles.push((name, reply)),
                    Request::Commit(edits, reply) => {
                        weight += edits.iter().map(Edit::weight).sum::<usize>();
                        commits.push((edits, reply));
                    }
                }
                if weight >= MAX_GROUP_BYTES {
                    break;
                }
            }

            let (commits, replies): (Vec<_>, Vec<_>) = commits.into_iter().unzip();
            if !commits.is_empty() {
                let outcome = self.commit(commits, weight).await;
                replies.into_iter().for_each(|reply| drop(reply.send(outcome.clone())));
            }
            let long = self.length >= MAX_SEGMENT_BYTES.min(self.store.capacity_bytes / 64);
            if long || settles.iter().any(|(name, _)| self.touched.contains(name)) {
                self.rotate().await;
            }
            for (name, reply) in settles {
                let flush = self.last_flush.as_ref().filter(|(_, touched)| touched.contains(&name));
                drop(reply.send(flush.map(|(flush, _)| flush.clone())));
            }
        }
    }

    async fn commit(&mut self, commits: Vec<Vec<Edit>>, weight: usize) -> Result<(), Fault> {
        self.touched.extend(commits.iter().flatten().map(Edit::name));
        let (segment, offset) = (FileName::Journal(self.segment), self.length);
        let write = move |volume: &Volume| {
            let mut frames = Vec::with_capacity(weight);
            commits.iter().for_each(|edits| frame::append(&mut frames, edits));
            volume.write(segment, offset, &frames)?;
            volume.sync(segment)?;
            commits.iter().flatten().try_for_each(|edit| edit.apply(volume))?;
            volume.measure_space();
            Ok(frames.len() as u64)
        };
        self.length += self.store.run(write).await?;
        Ok(())
    }

    async fn rotate(&mut self) {
        if self.touched.is_empty() {
            return;
        }
        // At most two segments exist, and they are deleted in order. A failure is remembered by the volume.
        if let Some((flush, _)) = self.last_flush.take() {
            drop(flush.await);
        }
        let (store, segment) = (self.store.clone(), FileName::Journal(self.segment));
        let touched = self.touched.clone();
        let flush = async move { store.run(move |volume| flush(volume, &touched, &[segment])).await };
        self.last_flush = Some((self.store.host.detach(flush).boxed().shared(), std::mem::take(&mut self.touched)));
        (self.segment, self.length) = (self.segment + 1, 0);
    }
}
