//! What has been learnt of a log by looking in it. A disk that is never asked has none of this.

use std::sync::Arc;

use gridvault_protocol::{
    checkpoint::{Checkpoint, Reader},
    locate::Mentions,
    map::Position,
};

use super::log::Log;

#[derive(Default)]
pub struct Finder {
    pub base: Option<Checkpoint>,
    /// `None` until the disk has all of the base.
    pub reader: Option<Arc<Reader>>,
    pub mentions: Mentions,
    /// How far the mentions go.
    pub scanned: Option<Position>,
}

impl Finder {
    pub fn follow(&mut self, log: &Log) {
        if self.base != log.base || self.scanned.is_some_and(|scanned| !log.contains(scanned)) {
            *self = Self { base: log.base.clone(), ..Self::default() };
        }
    }
}
