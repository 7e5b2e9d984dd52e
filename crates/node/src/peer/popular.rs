//! The children of the pointer blocks that a disk's leaders have just been asked for.
//!
//! Thousands of clients share a system image, and each of their reads and walks asks one leader for the same few blocks. That
//! would take all of its disk's time (journal 4161). A block's children never change, so nothing here goes stale. Entries
//! last only a moment: this shares reads, and is no cache of a grid's data.

use std::{collections::BTreeMap, time::Duration};

use gridvault_block::Address;
use gridvault_protocol::checkpoint::Children;
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

/// A block is forgotten once nobody has asked for it in a whole generation.
const GENERATION: Duration = Duration::from_secs(1);
/// A generation also ends when it has this many children, which take about 800 KB.
const CHILDREN_IN_GENERATION: usize = 16_384;

pub(super) struct PopularBlocks(Mutex<Generations>);

struct Generations {
    young: BTreeMap<Address, Children>,
    old: BTreeMap<Address, Children>,
    young_children: usize,
    young_since: Instant,
}

impl Generations {
    fn begin_next(&mut self) {
        (self.old, self.young_children, self.young_since) = (std::mem::take(&mut self.young), 0, Instant::now());
    }

    fn add(&mut self, address: Address, children: &Children) {
        if self.young_children >= CHILDREN_IN_GENERATION {
            self.begin_next();
        }
        if self.young.insert(address, children.clone()).is_none() {
            self.young_children += children.len();
        }
    }
}

impl Default for PopularBlocks {
    fn default() -> Self {
        let (young, old, young_children) = Default::default();
        Self(Mutex::new(Generations { young, old, young_children, young_since: Instant::now() }))
    }
}

impl PopularBlocks {
    pub fn add(&self, address: Address, children: &Children) {
        self.aged().add(address, children);
    }

    pub fn get(&self, address: &Address) -> Option<Children> {
        let mut generations = self.aged();
        let children = generations.young.get(address).or_else(|| generations.old.get(address))?.clone();
        generations.add(*address, &children);
        Some(children)
    }

    fn aged(&self) -> MutexGuard<'_, Generations> {
        let mut generations = self.0.lock();
        let age = generations.young_since.elapsed();
        [GENERATION, 2 * GENERATION].iter().filter(|it| age >= **it).for_each(|_| generations.begin_next());
        generations
    }
}

#[cfg(test)]
mod tests {
    use gridvault_block::{Child, Subtree};
    use tokio::time::sleep;

    use super::*;

    fn address(number: u32) -> Address {
        Address::of(Default::default(), &[], &number.to_le_bytes())
    }

    fn children(number: u32) -> Children {
        vec![Child { address: address(number), subtree: Subtree::leaf(1) }; 64].into()
    }

    #[tokio::test(start_paused = true)]
    async fn a_block_is_kept_for_as_long_as_it_is_asked_for() {
        let popular = PopularBlocks::default();
        [1, 2].into_iter().for_each(|number| popular.add(address(number), &children(number)));
        for _ in 0..30 {
            sleep(GENERATION / 2).await;
            assert_eq!(popular.get(&address(1)), Some(children(1)));
        }
        assert_eq!(popular.get(&address(2)), None);
        sleep(2 * GENERATION).await;
        assert_eq!(popular.get(&address(1)), None);
    }

    #[tokio::test(start_paused = true)]
    async fn little_is_kept() {
        let popular = PopularBlocks::default();
        (0..1000).for_each(|number| popular.add(address(number), &children(number)));
        assert_eq!([0, 999].map(|number| popular.get(&address(number))), [None, Some(children(999))]);
    }
}
