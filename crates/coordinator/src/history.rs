//! The latest changes of the map, for nodes that are a little behind.

use std::{collections::VecDeque, sync::Arc};

use gridvault_protocol::{amendment::Amendment, map::Map};
use gridvault_wire::control::Amend;

/// A node that has missed more than this gets a whole map.
const AMENDMENTS_KEPT: usize = 64;

/// Oldest first.
#[derive(Default)]
pub struct History(VecDeque<Arc<Amendment>>);

impl History {
    pub fn note(&mut self, old: &Map, new: &Map) {
        match Amendment::between(old, new) {
            Some(amendment) => self.0.push_back(Arc::new(amendment)),
            None => self.0.clear(),
        }
        self.0.drain(..self.0.len().saturating_sub(AMENDMENTS_KEPT));
    }

    /// Empty if the way from `version` is not known.
    pub fn since(&self, version: u64) -> Amend {
        Amend(self.0.iter().skip_while(|amendment| amendment.base() != version).cloned().collect())
    }
}
