//! Turns a stream's leaves into batches, each of which can be fetched with one read.
//!
//! Only a delta names its bases. A batch by itself would take a read for each link of its chains, each with a message to most
//! nodes and a seek on most disks. So the deltas of many batches are fetched first. They tell which whole blocks each leaf needs,
//! and a batch ends before those take too much memory.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use gridvault_block::Address;

use super::{
    fetch::{MAX_GROWTH_BY_BASES, fetch_deltas, wanted},
    packed::{Blocks, bases_of, stored_bytes},
};
use crate::{Error, Result, session::Session, tree::Part};

const MAX_LEAVES_IN_BATCH: usize = 2048;
/// The deltas of a group take about the room of one batch, and have the content of so many at most.
const MAX_BATCHES_IN_GROUP: u64 = 8;
/// What the first groups go by. See [`Grouper::savings`].
const USUAL_SAVINGS: u64 = 6;

/// Neighbouring leaves, with the deltas among them and among their bases. It may lack some, which their batch then fetches.
pub(super) struct Group {
    pub leaves: Vec<Part>,
    pub deltas: Blocks,
}

pub(super) struct Grouper {
    /// How many times the size of its chains the content of the last group's deltas was.
    savings: Arc<AtomicU64>,
    /// The size of a batch on a fast link.
    room_bytes: u64,
}

impl Grouper {
    pub fn new(room_bytes: u64) -> Self {
        Self { savings: Arc::new(USUAL_SAVINGS.into()), room_bytes }
    }

    /// Takes at least one of the first `leaves`, and returns the work that fetches their deltas.
    pub fn take_group(
        &self,
        session: &Arc<Session>,
        leaves: &mut Vec<Part>,
        batch_bytes: u64,
    ) -> impl Future<Output = Result<Group>> + Send + use<> {
        let times = (self.savings.load(Relaxed) * 3 / 4).clamp(1, MAX_BATCHES_IN_GROUP);
        let (mut deltas, mut bytes) = (Vec::new(), 0);
        let fits = |leaf: &&Part| {
            let is_full = bytes >= batch_bytes.saturating_mul(times).max(1) || deltas.len() == MAX_LEAVES_IN_BATCH;
            let is_delta = leaf.child.subtree.height.has_deltas();
            if is_delta && !is_full {
                bytes += leaf.child.subtree.bytes;
                deltas.push(**leaf);
            }
            !(is_delta && is_full)
        };
        let count = leaves.iter().take_while(fits).count();
        let (leaves, room_bytes) = (Vec::from_iter(leaves.drain(..count)), self.room_bytes);
        let (session, savings) = (session.clone(), self.savings.clone());
        async move {
            let (blocks, whole) = match fetch_deltas(&session, &wanted(&deltas), times, room_bytes).await {
                // The batch that needs a lost block fails by itself, and the reader gets those before it.
                Err(Error::Broken(_)) => (Blocks::new(), &deltas[..0]),
                fetched => fetched.map(|(blocks, count)| (blocks, &deltas[..count]))?,
            };
            let content_bytes: u64 = whole.iter().map(|delta| delta.child.subtree.bytes).sum();
            content_bytes.checked_div(stored_bytes(&blocks)).inspect(|it| savings.store(*it, Relaxed));
            Ok(Group { leaves, deltas: blocks })
        }
    }
}

/// A batch of leaves, and the deltas that they need.
#[derive(Default)]
pub(super) struct Plan {
    pub leaves: Vec<Part>,
    pub deltas: Blocks,
    content_bytes: u64,
    /// The distinct blocks that are to be fetched, and the size of their content.
    wholes: BTreeSet<Address>,
    pub whole_bytes: u64,
}

impl Plan {
    pub fn add(&mut self, leaf: Part, deltas: &Blocks) {
        // A delta that breaks a limit fails when it is opened.
        for block in bases_of(leaf.child.address, deltas).unwrap_or_default().into_iter().chain([leaf.child]) {
            match deltas.get(&block.address) {
                Some(delta) => _ = self.deltas.entry(block.address).or_insert_with(|| delta.clone()),
                None if self.wholes.insert(block.address) => self.whole_bytes += block.subtree.bytes,
                None => {}
            }
        }
        self.content_bytes += leaf.child.subtree.bytes;
        self.leaves.push(leaf);
    }

    pub fn is_full(&self, content_bytes: u64, batch_bytes: u64) -> bool {
        self.content_bytes >= content_bytes
            || self.whole_bytes >= batch_bytes.saturating_mul(MAX_GROWTH_BY_BASES)
            || self.leaves.len() >= MAX_LEAVES_IN_BATCH
    }
}
