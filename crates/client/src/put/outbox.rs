//! Gathers the blocks that are missing, and decides when enough has come together to be worth a write.
//!
//! Each write costs a durable batch in every supernode that it touches. On a later night only a few leaves in a wave
//! are new, so they wait here for those of the next waves, and pointer blocks ride along with them.
//!
//! Leaves that another client is about to write are put off, and asked for again once there is nothing else to wait for.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use gridvault_api::NewBlock;
use gridvault_block::{Address, Origin};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, oneshot},
    time::{Instant, timeout_at},
};

/// The window is counted in these.
pub(super) const PERMIT_BYTES: usize = 256;
/// With the standard window, leaves that compress by half then fill one write.
const LOADS_IN_WINDOW: usize = 6;
/// So long may a block wait for others.
const LINGER: Duration = Duration::from_millis(500);
/// By then whoever announced a leaf has most likely written it.
pub(super) const PUT_OFF_FOR: Duration = Duration::from_millis(700);

/// A leaf that has been undertaken in the ledger.
pub(super) struct NewLeaf {
    pub address: Address,
    pub data: Bytes,
    pub origin: Origin,
    pub share: Option<OwnedSemaphorePermit>,
}

/// A pointer block whose children have receipts.
pub(super) struct NewPointer {
    pub block: NewBlock,
    /// Dropped unanswered if one of them has expired.
    pub stored: oneshot::Sender<()>,
}

#[derive(Default)]
pub(super) struct Load {
    pub leaves: Vec<NewLeaf>,
    pub pointers: Vec<NewPointer>,
}

pub(super) enum Errand {
    Deliver(Load),
    /// The last of them was put off at `since`.
    AskAgain {
        leaves: Vec<NewLeaf>,
        since: Instant,
    },
}

pub(super) struct Outbox {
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
    /// With the time since when.
    put_off: VecDeque<(Instant, NewLeaf)>,
    /// The stream has ended, or cannot go on until something is stored.
    in_a_hurry: bool,
    /// Waves that may soon add leaves.
    waves: usize,
    /// Errands under way, whose receipts may soon add pointer blocks.
    errands: usize,
}

/// Keeps a hurried outbox from sending a little just before more comes.
pub(super) struct Awaited<'a> {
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

    pub fn put_off(&self, leaf: NewLeaf) {
        self.change(|state| state.put_off.push_back((Instant::now(), leaf)));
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
        self.state.lock().waves += 1;
        Awaited { outbox: self, count: |state| &mut state.waves }
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.changed.notify_one();
    }

    /// The errand is under way until what comes with it is dropped.
    pub async fn next_errand(&self) -> (Errand, Awaited<'_>) {
        loop {
            let due = {
                let mut state = self.state.lock();
                if let Some(errand) = state.take_errand(self.load_bytes) {
                    state.errands += 1;
                    return (errand, Awaited { outbox: self, count: |state| &mut state.errands });
                }
                state.due.into_iter().chain(state.ask_again_at()).min()
            };
            match due {
                Some(due) => drop(timeout_at(due, self.changed.notified()).await),
                None => self.changed.notified().await,
            }
        }
    }
}

impl State {
    fn take_errand(&mut self, load_bytes: usize) -> Option<Errand> {
        self.take_put_off().or_else(|| self.take_load(load_bytes))
    }

    /// Those that are ripe, or all if there is nothing else left to do.
    fn take_put_off(&mut self) -> Option<Errand> {
        let (now, due) = (Instant::now(), self.ask_again_at()?);
        let ripe = if self.has_all_it_will_get() && self.load.leaves.is_empty() {
            self.put_off.len()
        } else if due <= now {
            self.put_off.partition_point(|(since, _)| *since + PUT_OFF_FOR <= now)
        } else {
            0
        };
        let &(since, _) = self.put_off.range(..ripe).next_back()?;
        Some(Errand::AskAgain { leaves: self.put_off.drain(..ripe).map(|(_, leaf)| leaf).collect(), since })
    }

    fn take_load(&mut self, load_bytes: usize) -> Option<Errand> {
        let due = self.due?;
        if self.bytes < load_bytes && Instant::now() < due && !self.has_all_it_will_get() {
            return None;
        }
        (self.bytes, self.due) = (0, None);
        Some(Errand::Deliver(std::mem::take(&mut self.load)))
    }

    /// Errands can add only pointer blocks. Other pointer blocks wait for those, and leaves do not.
    fn has_all_it_will_get(&self) -> bool {
        self.in_a_hurry && self.waves == 0 && (self.errands == 0 || !self.load.leaves.is_empty())
    }

    /// A while after the first is ripe, so that one query serves many.
    fn ask_again_at(&self) -> Option<Instant> {
        self.put_off.front().map(|(since, _)| *since + PUT_OFF_FOR + LINGER)
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.outbox.change(|state| *(self.count)(state) -= 1);
    }
}
