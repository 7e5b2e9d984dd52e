//! The latest changes of the map, for nodes that are a little behind.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use gridvault_platform::Message;
use gridvault_protocol::{delta::MapDelta, map::Map};
use gridvault_wire::{Fault, control::Deltas, encode_request};

/// A node that has missed more than this gets a whole map.
const DELTAS_KEPT: usize = 64;

#[derive(Default)]
pub struct History {
    /// Oldest first.
    deltas: VecDeque<Arc<MapDelta>>,
    /// The requests that have been encoded since the last change, by their number of deltas. Most nodes get the same.
    encoded: BTreeMap<usize, Result<Message, Fault>>,
}

impl History {
    pub fn note(&mut self, old: &Map, new: &Map) {
        match MapDelta::between(old, new) {
            Some(delta) => self.deltas.push_back(Arc::new(delta)),
            None => self.deltas.clear(),
        }
        self.deltas.drain(..self.deltas.len().saturating_sub(DELTAS_KEPT));
        self.encoded.clear();
    }

    /// The encoded [`Deltas`] that follow `version`. There are none if they are no longer kept.
    pub fn since(&mut self, version: u64) -> Result<Message, Fault> {
        let deltas = Deltas(self.deltas.iter().skip_while(|delta| delta.base() != version).cloned().collect());
        self.encoded.entry(deltas.0.len()).or_insert_with(|| encode_request(&deltas)).clone()
    }
}
