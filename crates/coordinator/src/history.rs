//! The latest changes of the map, for nodes that are a little behind.

use std::{collections::VecDeque, sync::Arc};

use gridvault_protocol::{delta::MapDelta, map::Map};
use gridvault_wire::control::Deltas;

/// A node that has missed more than this gets a whole map.
const DELTAS_KEPT: usize = 64;

/// Oldest first.
#[derive(Default)]
pub struct History(VecDeque<Arc<MapDelta>>);

impl History {
    pub fn note(&mut self, old: &Map, new: &Map) {
        match MapDelta::between(old, new) {
            Some(delta) => self.0.push_back(Arc::new(delta)),
            None => self.0.clear(),
        }
        self.0.drain(..self.0.len().saturating_sub(DELTAS_KEPT));
    }

    /// The deltas that follow `version`. Empty if they are no longer kept.
    pub fn since(&self, version: u64) -> Deltas {
        Deltas(self.0.iter().skip_while(|delta| delta.base() != version).cloned().collect())
    }
}
