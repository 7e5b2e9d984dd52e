//! Builds a stream's Merkle tree, which needs no call to the grid, and passes its pointer blocks to `upload` in waves.
//!
//! A wave is a group of pointer blocks that are queried together. A call costs the grid about as much for one address
//! as for a hundred, so a wave is as large as the window allows.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use gridvault_block::Salt;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time::{Instant, timeout_at},
};

use super::{
    leaves::Leaf,
    upload::{Parent, Pending, Upload, Wave},
    write_queue::PERMIT_BYTES,
};
use crate::{
    Result,
    tree::{Builder, Closing, Pointer},
};

/// The window holds three waves: one being filled, one being queried, and one whose missing blocks are being written.
const WAVES_IN_WINDOW: usize = 3;
/// The longest that a wave waits for a slow source to fill it.
const LINGER: Duration = Duration::from_millis(250);

pub(super) struct TreeBuilder<'a> {
    upload: &'a Upload<'a>,
    salt: Salt,
    builder: Builder<Pending>,
    window: Arc<Semaphore>,
    window_permits: usize,
    wave: Vec<Parent>,
    /// When `wave` is sent even if it is not full.
    due: Option<Instant>,
    /// The window limits how much this channel can hold.
    waves: mpsc::UnboundedSender<Wave<'a>>,
}

impl<'a> TreeBuilder<'a> {
    pub fn new(upload: &'a Upload<'a>, salt: Salt, waves: mpsc::UnboundedSender<Wave<'a>>) -> Self {
        let options = upload.session.client.options;
        let window_permits = (options.window_bytes / PERMIT_BYTES).clamp(1, 1 << 24);
        Self {
            upload,
            salt,
            builder: Builder::new(options.chunking, salt),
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
        // In a run of identical leaves, only the first keeps its data.
        let data = data.filter(|_| self.builder.open_leaf() != Some(child.address));
        while let Some(pointer) = self.builder.close_below(child.subtree.height) {
            self.hand_over(Some(pointer)).await;
        }
        if child.subtree.height > 0 {
            self.upload.progress.done.add(child.subtree.bytes);
        }
        let completed =
            self.builder.push(child, Pending { block_ref: self.upload.receipt_table.block_ref(child.address), data });
        self.hand_over(completed).await;
    }

    /// Finishes the tree, and returns its top block once every block under it has been passed on.
    pub async fn close(mut self) -> Pending {
        loop {
            match self.builder.close() {
                Closing::Pointer(pointer) => self.hand_over(Some(pointer)).await,
                Closing::Top(top) => {
                    self.send_wave();
                    self.upload.write_queue.set_flushing(true);
                    return top;
                }
                Closing::Empty => self.push_leaf(Leaf::new(self.salt, Bytes::new())).await,
            }
        }
    }

    /// Adds a completed pointer block to the wave, and then any ancestors that it completes in turn.
    async fn hand_over(&mut self, mut completed: Option<Pointer<Pending>>) {
        let receipt_table = &self.upload.receipt_table;
        while let Some(Pointer { itself, children }) = completed {
            let leaf_bytes = if itself.subtree.height == 1 { itself.subtree.bytes } else { 0 };
            let block_ref = receipt_table.block_ref(itself.address);
            let pending = Pending { block_ref: receipt_table.block_ref(itself.address), data: None };
            if block_ref.claim() {
                // A leaf whose data is in memory may pin the whole source buffer that it was cut from.
                let pinned = if children.iter().any(|child| child.data.is_some()) { leaf_bytes as usize } else { 0 };
                let share = self.take_share(pinned / PERMIT_BYTES + children.len()).await;
                self.add_to_wave(Parent { block_ref, children, leaf_bytes, share });
            } else {
                self.upload.progress.done.add(leaf_bytes);
            }
            completed = self.builder.push(itself, pending);
        }
    }

    /// Takes space in the window, and waits if it is full. This is the backpressure on reading.
    async fn take_share(&mut self, permits: usize) -> OwnedSemaphorePermit {
        let permits = permits.min(self.window_permits) as u32;
        if let Ok(share) = self.window.clone().try_acquire_many_owned(permits) {
            return share;
        }
        // No more blocks will come until space is freed, so whatever is waiting for more must be sent now.
        if self.wave_permits() + permits as usize > self.window_permits {
            self.send_wave();
        }
        self.upload.write_queue.set_flushing(true);
        let share = self.window.clone().acquire_many_owned(permits).await;
        self.upload.write_queue.set_flushing(false);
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
            let wave =
                Wave { parents: std::mem::take(&mut self.wave), in_flight: self.upload.write_queue.begin_wave() };
            // The receiver is dropped only when the whole backup ends.
            drop(self.waves.send(wave));
        }
    }
}
