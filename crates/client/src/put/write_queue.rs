//! Collects the blocks that the grid is missing into batches, and decides when a batch is worth writing.
//!
//! Each write costs a durable commit in every supernode that it touches. In an incremental backup only a few leaves of
//! each wave are new, so they wait here for the leaves of later waves. Pointer blocks go in the same writes.
//!
//! Leaves that another client has announced are deferred. They are queried again after a delay, or as soon as the
//! backup has nothing else to wait for.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use gridvault_api::NewBlock;
use gridvault_block::Address;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, oneshot},
    time::{Instant, timeout_at},
};

/// The window is a semaphore, in which each permit stands for this many bytes.
pub(super) const PERMIT_BYTES: usize = 256;
/// A batch is full at this fraction of the window. With the default window, leaves that compress by half then fill one
/// write.
const BATCHES_IN_WINDOW: usize = 6;
/// The longest that a block waits for its batch to fill.
const LINGER: Duration = Duration::from_millis(500);
/// How long a leaf is deferred. By then the client that announced it has most likely written it.
pub(super) const DEFER_FOR: Duration = Duration::from_millis(700);

/// A missing leaf, which has been claimed in the receipt table.
pub(super) struct NewLeaf {
    pub address: Address,
    pub data: Bytes,
    pub share: Option<OwnedSemaphorePermit>,
}

/// A pointer block whose children have receipts.
pub(super) struct NewPointer {
    pub block: NewBlock,
    /// Signalled when the block is stored, or dropped if a child's receipt has expired.
    pub stored: oneshot::Sender<()>,
}

#[derive(Default)]
pub(super) struct Batch {
    pub leaves: Vec<NewLeaf>,
    pub pointers: Vec<NewPointer>,
}

/// Work that the queue hands to the writer.
pub(super) enum Task {
    Write(Batch),
    /// Query deferred leaves again. `since` is when the last of them was deferred.
    QueryAgain {
        leaves: Vec<NewLeaf>,
        since: Instant,
    },
}

pub(super) struct WriteQueue {
    batch_bytes: usize,
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    batch: Batch,
    bytes: usize,
    /// When `batch` is sent even if it is not full.
    due: Option<Instant>,
    /// Deferred leaves, each with the time it was deferred.
    deferred: VecDeque<(Instant, NewLeaf)>,
    /// Set when the stream has ended, or when the window is full and reading cannot go on until something is stored.
    is_flushing: bool,
    /// The number of waves being queried, which may soon add leaves.
    waves: usize,
    /// The number of running tasks, whose receipts may soon add pointer blocks.
    tasks: usize,
}

/// Counts a wave or a task as in flight until it is dropped. This keeps a flushing queue from sending a small batch
/// just before more blocks arrive.
pub(super) struct InFlight<'a> {
    write_queue: &'a WriteQueue,
    count: fn(&mut State) -> &mut usize,
}

impl WriteQueue {
    pub fn new(window_bytes: usize) -> Self {
        Self { batch_bytes: window_bytes / BATCHES_IN_WINDOW, state: Mutex::default(), changed: Notify::new() }
    }

    pub fn push_leaf(&self, leaf: NewLeaf) {
        self.push(leaf.data.len(), |batch| batch.leaves.push(leaf));
    }

    pub fn defer(&self, leaf: NewLeaf) {
        self.change(|state| state.deferred.push_back((Instant::now(), leaf)));
    }

    pub fn push_pointer(&self, pointer: NewPointer) {
        self.push(pointer.block.weight(), |batch| batch.pointers.push(pointer));
    }

    fn push(&self, bytes: usize, add: impl FnOnce(&mut Batch)) {
        self.change(|state| {
            add(&mut state.batch);
            state.bytes += bytes;
            state.due.get_or_insert_with(|| Instant::now() + LINGER);
        });
    }

    pub fn set_flushing(&self, is_flushing: bool) {
        self.change(|state| state.is_flushing = is_flushing);
    }

    pub fn begin_wave(&self) -> InFlight<'_> {
        self.state.lock().waves += 1;
        InFlight { write_queue: self, count: |state| &mut state.waves }
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.changed.notify_one();
    }

    /// Waits for the next task. The task counts as running until the returned guard is dropped.
    pub async fn next_task(&self) -> (Task, InFlight<'_>) {
        loop {
            let due = {
                let mut state = self.state.lock();
                if let Some(task) = state.take_task(self.batch_bytes) {
                    state.tasks += 1;
                    return (task, InFlight { write_queue: self, count: |state| &mut state.tasks });
                }
                state.due.into_iter().chain(state.query_again_at()).min()
            };
            match due {
                Some(due) => drop(timeout_at(due, self.changed.notified()).await),
                None => self.changed.notified().await,
            }
        }
    }
}

impl State {
    fn take_task(&mut self, batch_bytes: usize) -> Option<Task> {
        self.take_deferred().or_else(|| self.take_batch(batch_bytes))
    }

    /// Takes the deferred leaves whose delay is over, or all of them if there is nothing else left to do.
    fn take_deferred(&mut self) -> Option<Task> {
        let (now, due) = (Instant::now(), self.query_again_at()?);
        let ready = if self.should_flush() && self.batch.leaves.is_empty() {
            self.deferred.len()
        } else if due <= now {
            self.deferred.partition_point(|(since, _)| *since + DEFER_FOR <= now)
        } else {
            0
        };
        let &(since, _) = self.deferred.range(..ready).next_back()?;
        Some(Task::QueryAgain { leaves: self.deferred.drain(..ready).map(|(_, leaf)| leaf).collect(), since })
    }

    fn take_batch(&mut self, batch_bytes: usize) -> Option<Task> {
        let due = self.due?;
        if self.bytes < batch_bytes && Instant::now() < due && !self.should_flush() {
            return None;
        }
        (self.bytes, self.due) = (0, None);
        Some(Task::Write(std::mem::take(&mut self.batch)))
    }

    /// Whether the queue is flushing and should not wait for more blocks. Running tasks can add only pointer blocks, so
    /// a batch waits for them only if it has no leaves.
    fn should_flush(&self) -> bool {
        self.is_flushing && self.waves == 0 && (self.tasks == 0 || !self.batch.leaves.is_empty())
    }

    /// When to query the deferred leaves: a while after the first one's delay is over, so that one query serves many.
    fn query_again_at(&self) -> Option<Instant> {
        self.deferred.front().map(|(since, _)| *since + DEFER_FOR + LINGER)
    }
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.write_queue.change(|state| *(self.count)(state) -= 1);
    }
}
