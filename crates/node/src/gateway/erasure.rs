//! Which tokens' backups have kept receipts from one epoch to the next during `gc --erase`. Receipts keep blocks from
//! garbage collection (R14), those of a base that has been deleted too, and no listing of versions shows that.

use std::collections::BTreeSet;

use gridvault_api::Serial;
use gridvault_block::Epoch;
use gridvault_protocol::{map::Map, report::KeptByBackup};
use parking_lot::Mutex;

/// One would fail the erasure. The others are only named.
const MOST_TOKENS: usize = 64;

#[derive(Default)]
pub struct Keepers(Mutex<(Epoch, BTreeSet<Serial>)>);

impl Keepers {
    /// Notes that `token` has presented receipts from these epochs. An expired one counts, since its client queries again.
    pub fn note(&self, map: &Map, token: Serial, mut epochs: impl Iterator<Item = Epoch>) {
        if map.collection.epoch > map.erasure || epochs.all(|epoch| epoch >= map.collection.epoch) {
            return;
        }
        let (erasure, tokens) = &mut *self.0.lock();
        if *erasure < map.erasure {
            (*erasure, *tokens) = (map.erasure, BTreeSet::new());
        }
        tokens.extend((tokens.len() < MOST_TOKENS).then_some(token));
    }

    /// Those of the erasure that has ended last, or is under way.
    pub fn report(&self) -> Vec<String> {
        let (erasure, tokens) = &*self.0.lock();
        tokens.iter().map(|&token| KeptByBackup { token, erasure: *erasure }.to_string()).collect()
    }
}
