//! Grows a stream's tree, which needs no word from the grid, and hands its pointer blocks over in waves.
//!
//! A call costs the grid about as much for one address as for a hundred, so a wave is as large as the window allows.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use gridvault_block::{Domain, Origin};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time::{Instant, timeout_at},
};

use super::{
    leaves::Leaf,
    outbox::PERMIT_BYTES,
    upload::{Parent, Pending, Upload, Wave},
};
use crate::{
    Result,
    tree::{Builder, Closing, Pointer},
};

/// One wave is gathered while the one before is asked for, and what was missing is on its way.
const WAVES_IN_WINDOW: usize = 3;
/// So long may a slow source take to fill a wave.
const LINGER: Duration = Duration::from_millis(250);

pub(super) struct TreeBuilder<'a> {
    upload: &'a Upload<'a>,
    domain: Domain,
    builder: Builder<Pending>,
    start: Origin,
    /// Of the next leaf.
    offset: u64,
    window: Arc<Semaphore>,
    window_permits: usize,
    wave: Vec<Parent>,
    /// When `wave` goes, however small it is.
    due: Option<Instant>,
    /// The window bounds it.
    waves: mpsc::UnboundedSender<Wave<'a>>,
}

impl<'a> TreeBuilder<'a> {
    pub fn new(upload: &'a Upload<'a>, domain: Domain, start: Origin, waves: mpsc::UnboundedSender<Wave<'a>>) -> Self {
        let options = upload.session.client.options;
        let window_permits = (options.window_bytes / PERMIT_BYTES).clamp(1, 1 << 24);
        Self {
            upload,
            domain,
            builder: Builder::new(options.chunking, domain),
            start,
            offset: 0,
            window: Arc::new(Semaphore::new(window_permits)),
            window_permits,
            wave: Vec::new(),
            due: None,
            waves,
        }
    }

    pub async fn push_leaves(&mut self, leaves: impl Stream<Item = Result<Vec<Leaf>>>) -> Result<()> {
        let mut leaves = pin!(leaves);
        loop {
            let next = match self.due {
                Some(due) => timeout_at(due, leaves.next()).await,
                None => Ok(leaves.next().await),
            };
            match next {
                Ok(Some(hashed)) => {
                    for leaf in hashed? {
                        self.push_leaf(leaf).await;
                    }
                }
                Ok(None) => return Ok(()),
                Err(_) => self.send_wave(),
            }
        }
    }

    async fn push_leaf(&mut self, Leaf { child, data }: Leaf) {
        // One copy serves a whole run.
        let data = data.filter(|_| self.builder.open_leaf() != Some(child.address));
        while let Some(pointer) = self.builder.close_below(child.subtree.height) {
            self.hand_over(Some(pointer)).await;
        }
        if child.subtree.height > 0 {
            self.upload.progress.done.add(child.subtree.bytes);
        }
        let origin = self.start.after(self.offset);
        self.offset += child.subtree.bytes;
        let completed =
            self.builder.push(child, Pending { need: self.upload.ledger.need(child.address), data, origin });
        self.hand_over(completed).await;
    }

    /// Returns the top of the tree, once all that lies under it has been handed over.
    pub async fn close(mut self) -> Pending {
        loop {
            match self.builder.close() {
                Closing::Pointer(pointer) => self.hand_over(Some(pointer)).await,
                Closing::Top(top) => {
                    self.send_wave();
                    self.upload.outbox.hurry(true);
                    return top;
                }
                Closing::Empty => self.push_leaf(Leaf::new(self.domain, Bytes::new())).await,
            }
        }
    }

    async fn hand_over(&mut self, mut completed: Option<Pointer<Pending>>) {
        let ledger = &self.upload.ledger;
        while let Some(Pointer { itself, data, children }) = completed {
            let leaf_bytes = if itself.subtree.height == 1 { itself.subtree.bytes } else { 0 };
            let need = ledger.need(itself.address);
            let origin = children.first().map_or(self.start, |child| child.origin);
            let pending = Pending { need: ledger.need(itself.address), data: None, origin };
            if need.undertake() {
                // A leaf that is at hand may pin the whole piece of the source that it was cut from.
                let pinned = if children.iter().any(|child| child.data.is_some()) { leaf_bytes as usize } else { 0 };
                let share = self.take_share(pinned / PERMIT_BYTES + children.len()).await;
                self.add_to_wave(Parent { need, data, children, origin, leaf_bytes, share });
            } else {
                self.upload.progress.done.add(leaf_bytes);
            }
            completed = self.builder.push(itself, pending);
        }
    }

    async fn take_share(&mut self, permits: usize) -> OwnedSemaphorePermit {
        let permits = permits.min(self.window_permits) as u32;
        if let Ok(share) = self.window.clone().try_acquire_many_owned(permits) {
            return share;
        }
        // What waits for more to come would wait in vain.
        if self.wave_permits() + permits as usize > self.window_permits {
            self.send_wave();
        }
        self.upload.outbox.hurry(true);
        let share = self.window.clone().acquire_many_owned(permits).await;
        self.upload.outbox.hurry(false);
        share.expect("the window is never closed")
    }

    fn add_to_wave(&mut self, parent: Parent) {
        self.wave.push(parent);
        self.due.get_or_insert_with(|| Instant::now() + LINGER);
        if !self.upload.is_small && self.wave_permits() >= self.window_permits / WAVES_IN_WINDOW {
            self.send_wave();
        }
    }

    fn wave_permits(&self) -> usize {
        self.wave.iter().map(|parent| parent.share.num_permits()).sum()
    }

    fn send_wave(&mut self) {
        if self.due.take().is_some() {
            let wave = Wave { parents: std::mem::take(&mut self.wave), awaited: self.upload.outbox.await_more() };
            // The receiver goes only with the whole backup.
            drop(self.waves.send(wave));
        }
    }
}
