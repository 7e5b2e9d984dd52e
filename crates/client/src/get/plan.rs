//! Turns a stream's leaves into batches, each of which can be fetched with one read.
//!
//! Only a delta names its bases. A batch by itself would take a read for each link of its chains, each with a message to most
//! nodes and a seek on most disks. So the deltas of many batches are fetched first. They tell which whole blocks each leaf needs,
//! and a batch ends before those take too much memory.

use std::{collections::BTreeSet, sync::Arc};

use gridvault_block::Address;

use super::{
    fetch::{MAX_GROWTH_BY_BASES, fetch_deltas, wanted},
    packed::{Blocks, bases_of},
};
use crate::{Error, Result, session::Session, tree::Part};

const MAX_LEAVES_IN_BATCH: usize = 2048;
/// A group's deltas have the content of one batch, or of up to so many if those of the last group were small.
const MAX_BATCHES_IN_GROUP: u64 = 8;

/// Neighbouring leaves, with the deltas among them and among their bases.
pub(super) struct Group {
    pub leaves: Vec<Part>,
    pub deltas: Arc<Blocks>,
}

#[derive(Default)]
pub(super) struct Grouper {
    /// How many times their own size the content of the last group's deltas was.
    savings: u64,
}

impl Grouper {
    /// The group of the first of `leaves`, which has at least one.
    pub async fn first_group(&mut self, session: &Session, leaves: &[Part], batch_bytes: u64) -> Result<Group> {
        let most_bytes = batch_bytes.saturating_mul((self.savings / 2).clamp(1, MAX_BATCHES_IN_GROUP));
        let (mut places, mut bytes) = (Vec::new(), 0);
        let mut all = (0..leaves.len()).filter(|place| leaves[*place].child.subtree.height.has_deltas());
        while (places.is_empty() || bytes < most_bytes && places.len() < MAX_LEAVES_IN_BATCH)
            && let Some(place) = all.next()
        {
            bytes += leaves[place].child.subtree.bytes;
            places.push(place);
        }
        let (deltas, count) = match fetch_deltas(session, &wanted(places.iter().map(|place| &leaves[*place]))).await {
            // The batch that needs a lost block fails by itself, and the reader gets those before it.
            Err(Error::Broken(_)) => (Blocks::new(), places.len()),
            fetched => fetched?,
        };
        let stored_bytes = deltas.values().map(|delta| delta.compressed.bytes.len() as u64).sum();
        self.savings = bytes.checked_div(stored_bytes).unwrap_or(self.savings);
        let end = places.get(count).copied().or_else(|| all.next()).unwrap_or(leaves.len());
        Ok(Group { leaves: leaves[..end].to_vec(), deltas: deltas.into() })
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
    whole_bytes: u64,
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

    pub fn is_full(&self, batch_bytes: u64) -> bool {
        self.content_bytes >= batch_bytes
            || self.whole_bytes >= batch_bytes.saturating_mul(MAX_GROWTH_BY_BASES)
            || self.leaves.len() >= MAX_LEAVES_IN_BATCH
    }
}
