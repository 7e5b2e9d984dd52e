//! The children of the pointer blocks that a leader has just been asked for.
//!
//! Thousands of clients share a system image, and each of their reads and walks asks one leader for the same few blocks. That
//! would take all of its disk's time (journal 4161). A block's children never change, so nothing here goes stale. Entries
//! last only a moment: this shares reads, and is no cache of a grid's data.

use std::{collections::BTreeMap, time::Duration};

use gridvault_block::Address;
use gridvault_protocol::checkpoint::Children;
use gridvault_wire::Fault;
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::Instant};

/// A block is forgotten once nobody has asked for it in a whole generation.
const GENERATION: Duration = Duration::from_secs(1);
/// A generation also ends when it has this many children, which take about 200 KB.
const CHILDREN_IN_GENERATION: usize = 4096;
/// Those who come meanwhile wait, and may then find that their blocks have been read.
const READS_AT_ONCE: usize = 8;

pub(super) struct PopularBlocks {
    generations: Mutex<Generations>,
    turns: Semaphore,
}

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

    fn get(&mut self, address: &Address) -> Option<Children> {
        let children = self.young.get(address).or_else(|| self.old.get(address))?.clone();
        self.add(*address, &children);
        Some(children)
    }
}

impl Default for PopularBlocks {
    fn default() -> Self {
        let (young, old, young_children) = Default::default();
        let generations = Mutex::new(Generations { young, old, young_children, young_since: Instant::now() });
        Self { generations, turns: Semaphore::new(READS_AT_ONCE) }
    }
}

impl PopularBlocks {
    /// `read` gets those of the addresses that are not known, if there are any.
    pub async fn children<F>(
        &self,
        addresses: &[Address],
        read: impl FnOnce(Vec<Address>) -> F,
    ) -> Result<Vec<Option<Children>>, Fault>
    where
        F: Future<Output = Result<Vec<Option<Children>>, Fault>>,
    {
        let mut found = vec![None; addresses.len()];
        if self.fill_in(addresses, &mut found).is_empty() {
            return Ok(found);
        }
        let _turn = self.turns.acquire().await;
        let unknown = self.fill_in(addresses, &mut found);
        if !unknown.is_empty() {
            let read = read(unknown.iter().map(|&at| addresses[at]).collect()).await?;
            let mut generations = self.generations.lock();
            for (at, children) in unknown.into_iter().zip(read) {
                found[at] = children.inspect(|children| generations.add(addresses[at], children));
            }
        }
        Ok(found)
    }

    /// Returns the places that are still empty.
    fn fill_in(&self, addresses: &[Address], found: &mut [Option<Children>]) -> Vec<usize> {
        let mut generations = self.generations.lock();
        let age = generations.young_since.elapsed();
        [GENERATION, 2 * GENERATION].iter().filter(|it| age >= **it).for_each(|_| generations.begin_next());
        for (address, found) in addresses.iter().zip(&mut *found).filter(|(_, found)| found.is_none()) {
            *found = generations.get(address);
        }
        (0..found.len()).filter(|&at| found[at].is_none()).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::future::join_all;
    use gridvault_block::{Child, Subtree};
    use tokio::time::sleep;

    use super::*;

    const COLLECTED: u32 = u32::MAX;

    fn address(number: u32) -> Address {
        Address::of(Default::default(), &[], &number.to_le_bytes())
    }

    fn stored(at: Address) -> Option<Children> {
        (at != address(COLLECTED)).then(|| vec![Child { address: at, subtree: Subtree::leaf(1) }; 64].into())
    }

    #[derive(Default)]
    struct Disk {
        popular: PopularBlocks,
        reads: AtomicUsize,
    }

    impl Disk {
        /// Checks the answer, and returns how many blocks have been read so far.
        async fn ask(&self, numbers: impl IntoIterator<Item = u32>) -> usize {
            let addresses = Vec::from_iter(numbers.into_iter().map(address));
            let read = async |addresses: Vec<Address>| {
                self.reads.fetch_add(addresses.len(), Relaxed);
                sleep(Duration::from_millis(8)).await;
                Ok(addresses.into_iter().map(stored).collect())
            };
            let found = self.popular.children(&addresses, read).await.unwrap();
            assert_eq!(found, Vec::from_iter(addresses.into_iter().map(stored)));
            self.reads.load(Relaxed)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_shares_the_reads_of_a_block_for_as_long_as_it_keeps_asking() {
        let disk = Disk::default();
        join_all((0..1000).map(|_| disk.ask([1]))).await;
        for own in 0..30 {
            sleep(GENERATION / 2).await;
            assert_eq!(disk.ask([100 + own, 1]).await, READS_AT_ONCE + own as usize + 1);
        }
        sleep(2 * GENERATION).await;
        assert_eq!(disk.ask([1]).await, READS_AT_ONCE + 31);
    }

    #[tokio::test(start_paused = true)]
    async fn little_is_kept_and_nothing_of_a_block_that_was_not_found() {
        let disk = Disk::default();
        assert_eq!(disk.ask(0..1000).await, 1000);
        assert_eq!(disk.ask([999, COLLECTED, 0]).await, 1002);
        assert_eq!(disk.ask([COLLECTED]).await, 1003);
    }
}
