//! Gathers the blocks that are missing, and decides when enough has come together to be worth a write.
//!
//! Each write costs a durable batch in every supernode that it touches. On a later night only a few leaves in a wave
//! are new, so they wait here for those of the next waves, and pointer blocks ride along with them.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::NewBlock;
use gridvault_block::{Address, Origin};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, oneshot},
    time::{Instant, timeout_at},
};

/// The window is counted in these.
pub(crate) const PERMIT_BYTES: usize = 256;
/// With the standard window, leaves that compress by half then fill one write.
const LOADS_IN_WINDOW: usize = 6;
/// So long may a block wait for others.
const LINGER: Duration = Duration::from_millis(500);

/// A leaf that has been claimed in the ledger.
pub(crate) struct NewLeaf {
    pub address: Address,
    pub data: Bytes,
    pub origin: Origin,
    pub share: Option<OwnedSemaphorePermit>,
}

/// A pointer block whose children have receipts.
pub(crate) struct NewPointer {
    pub block: NewBlock,
    /// Dropped unanswered if one of them has expired.
    pub stored: oneshot::Sender<()>,
}

#[derive(Default)]
pub(crate) struct Load {
    pub leaves: Vec<NewLeaf>,
    pub pointers: Vec<NewPointer>,
}

pub(crate) struct Outbox {
    load_bytes: usize,
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    load: Load,
    bytes: usize,
    /// When `load` goes, however small it is.
    due: Option<Instant>,
    /// The stream has ended, or cannot go on until something is stored.
    in_a_hurry: bool,
    /// Waves that may soon add leaves.
    waves: usize,
    /// Loads on their way, whose receipts may soon add pointer blocks.
    loads: usize,
}

/// Keeps a hurried outbox from sending a little just before more comes.
pub(crate) struct Awaited<'a> {
    outbox: &'a Outbox,
    count: fn(&mut State) -> &mut usize,
}

impl Outbox {
    pub fn new(window_bytes: usize) -> Self {
        Self { load_bytes: window_bytes / LOADS_IN_WINDOW, state: Mutex::default(), changed: Notify::new() }
    }

    pub fn post_leaf(&self, leaf: NewLeaf) {
        self.post(leaf.data.len(), |load| load.leaves.push(leaf));
    }

    pub fn post_pointer(&self, pointer: NewPointer) {
        self.post(pointer.block.weight(), |load| load.pointers.push(pointer));
    }

    fn post(&self, bytes: usize, add: impl FnOnce(&mut Load)) {
        self.change(|state| {
            add(&mut state.load);
            state.bytes += bytes;
            state.due.get_or_insert_with(|| Instant::now() + LINGER);
        });
    }

    pub fn hurry(&self, in_a_hurry: bool) {
        self.change(|state| state.in_a_hurry = in_a_hurry);
    }

    pub fn await_more(&self) -> Awaited<'_> {
        Awaited::new(self, |state| &mut state.waves)
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.changed.notify_one();
    }

    /// The load counts as on its way until what comes with it is dropped.
    pub async fn next_load(&self) -> (Load, Awaited<'_>) {
        loop {
            let due = {
                let state = &mut *self.state.lock();
                let is_all =
                    state.in_a_hurry && state.waves == 0 && (state.loads == 0 || !state.load.leaves.is_empty());
                if state.due.is_some_and(|due| is_all || state.bytes >= self.load_bytes || due <= Instant::now()) {
                    (state.bytes, state.due) = (0, None);
                    state.loads += 1;
                    return (
                        std::mem::take(&mut state.load),
                        Awaited { outbox: self, count: |state| &mut state.loads },
                    );
                }
                state.due
            };
            match due {
                Some(due) => drop(timeout_at(due, self.changed.notified()).await),
                None => self.changed.notified().await,
            }
        }
    }
}

impl<'a> Awaited<'a> {
    fn new(outbox: &'a Outbox, count: fn(&mut State) -> &mut usize) -> Self {
        *count(&mut outbox.state.lock()) += 1;
        Self { outbox, count }
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.outbox.change(|state| *(self.count)(state) -= 1);
    }
}
