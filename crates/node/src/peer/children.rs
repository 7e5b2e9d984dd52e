//! How a leader finds the children of pointer blocks, which its index does not have.
//!
//! Those in its log are [in memory](super::log_children), and so are [those that many ask for](super::popular). The others
//! cost a seek in the checkpoint. Many clients' blocks may lie at one home, and need more seeks than the leader's disk
//! has. But every peer has the same checkpoint, so a lookup that has to wait fetches its pages from them. Each page is
//! still read only once (journal 5662).

use std::{collections::BTreeSet, future::pending, sync::Arc, time::Duration};

use gridvault_api::Error;
use gridvault_block::Address;
use gridvault_platform::Host;
use gridvault_protocol::{
    checkpoint::{Children, Reader, children_on_page},
    manifest::Manifest,
    map::Holder,
    prefix::Prefix,
};
use gridvault_wire::{
    Fault,
    peer::{ReadRun, Shard},
};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until},
};

use super::{
    STALL_TIMEOUT,
    log_scrubber::LogScrubber,
    other_owners,
    popular::PopularBlocks,
    read_queue::{ReadQueue, Turn},
    replica::Replica,
    replicas::Replicas,
};
use crate::{Node, local_map::LocalMap, rpc::Rpc};

/// A lookup that has waited this long for the leader's disk turns to the peers.
const HELP_AFTER: Duration = Duration::from_millis(50);
/// It waits so much longer for each block. A peer seeks for each page, while neighbours share a read on the leader's disk.
const WAIT_PER_BLOCK: Duration = Duration::from_millis(2);
/// So many peers read for one disk at once, each a single page. Their own commits thus wait for one more seek at most.
const HELPERS: usize = 9;
const HELPER_TIMEOUT: Duration = Duration::from_secs(1);
/// After so many failed peers, a lookup waits for the leader's disk alone.
const MOST_FAILURES: usize = 3;
/// Waiting lookups must not fill their network lane, which the node's other leaders need for queries.
const MAX_WAITING: usize = 256;

pub struct ChildrenReader {
    host: Arc<dyn Host>,
    map: Arc<LocalMap>,
    rpc: Arc<Rpc>,
    replicas: Arc<Replicas>,
    reads: Arc<ReadQueue>,
    scrubber: Arc<LogScrubber>,
    popular: PopularBlocks,
    places: Semaphore,
    helpers: Semaphore,
    helping: Mutex<BTreeSet<Holder>>,
}

/// The blocks of one lookup, and the children that have been found so far.
struct Lookup<'a> {
    addresses: &'a [Address],
    found: Vec<Option<Children>>,
}

impl<'a> Lookup<'a> {
    fn new(addresses: &'a [Address]) -> Self {
        Self { addresses, found: vec![None; addresses.len()] }
    }

    fn lacking(&self) -> impl Iterator<Item = Address> {
        self.addresses.iter().zip(&self.found).filter(|(_, found)| found.is_none()).map(|(address, _)| *address)
    }

    /// Asks about each block that is lacking, in order. Returns whether all have now been found.
    fn fill_in(&mut self, mut find: impl FnMut(&Address) -> Option<Children>) -> bool {
        let open = self.addresses.iter().zip(&mut self.found).filter(|(_, found)| found.is_none());
        open.for_each(|(address, found)| *found = find(address));
        self.lacking().next().is_none()
    }
}

/// A peer that is reading a page.
struct Helping<'a>(&'a Mutex<BTreeSet<Holder>>, Holder);

impl Drop for Helping<'_> {
    fn drop(&mut self) {
        self.0.lock().remove(&self.1);
    }
}

impl ChildrenReader {
    pub(super) fn new(
        node: &Node,
        replicas: &Arc<Replicas>,
        reads: &Arc<ReadQueue>,
        scrubber: &Arc<LogScrubber>,
    ) -> Self {
        Self {
            host: node.host.clone(),
            map: node.map.clone(),
            rpc: node.rpc.clone(),
            replicas: replicas.clone(),
            reads: reads.clone(),
            scrubber: scrubber.clone(),
            popular: PopularBlocks::default(),
            places: Semaphore::new(MAX_WAITING),
            helpers: Semaphore::new(HELPERS),
            helping: Mutex::default(),
        }
    }

    /// Takes note of a batch that a leader on this disk is about to append.
    pub fn note_batch(&self, chain: Prefix, manifest: &Manifest) {
        if let Ok(replica) = self.replicas.get(chain) {
            replica.log_children().add(manifest);
        }
    }

    /// For a round of garbage collection, which reads each block once, and has taken its turn at the disk. The answer may
    /// be `None` for a block that has been killed.
    pub async fn for_a_round(&self, shard: Shard, addresses: &[Address]) -> Result<Vec<Option<Children>>, Fault> {
        let (replica, mut lookup) = (self.replicas.get(shard.prefix)?, Lookup::new(addresses));
        let mut is_done = lookup.fill_in(|address| replica.log_children.lock().get(address));
        while !is_done {
            is_done = self.read(&replica, shard, self.reads.turn().await?, &mut lookup).await?;
        }
        Ok(lookup.found)
    }

    /// The same for a client's read, or a walk. Fails with [`Error::Overloaded`] if there are more lookups than the disks
    /// can do, and with another fault if the leader's disk is not doing its part.
    pub async fn for_a_reader(&self, shard: Shard, addresses: &[Address]) -> Result<Vec<Option<Children>>, Fault> {
        let (replica, mut lookup) = (self.replicas.get(shard.prefix)?, Lookup::new(addresses));
        let recall = |lookup: &mut Lookup| {
            lookup.fill_in(|address| replica.log_children.lock().get(address).or_else(|| self.popular.get(address)))
        };
        if recall(&mut lookup) {
            return Ok(lookup.found);
        }
        let _place = self.places.try_acquire().map_err(|_| Error::Overloaded)?;
        let wait = HELP_AFTER + WAIT_PER_BLOCK * lookup.lacking().count() as u32;
        let (help_at, mut failures) = (Instant::now() + wait.min(STALL_TIMEOUT / 2), 0);
        loop {
            let helper = async {
                sleep_until(help_at).await;
                let helper = self.helpers.acquire().await;
                match replica.checkpoint_with_the_rest().filter(|_| failures < MOST_FAILURES) {
                    Some(reader) => (helper, reader),
                    None => (drop(helper), pending().await).1,
                }
            };
            // Others may have read the same blocks while this lookup waited.
            let is_done = tokio::select! {
                biased;
                turn = self.reads.turn_to_look_up(STALL_TIMEOUT) => {
                    recall(&mut lookup) || self.read_for_a_reader(&replica, shard, turn?, &mut lookup).await?
                }
                (_helper, reader) = helper => {
                    if !recall(&mut lookup) && self.fetch_one(shard, &reader, &mut lookup).await.is_none() {
                        failures += 1;
                    }
                    recall(&mut lookup)
                }
            };
            if is_done {
                return Ok(lookup.found);
            }
        }
    }

    async fn read_for_a_reader(
        &self,
        replica: &Arc<Replica>,
        shard: Shard,
        turn: Turn,
        lookup: &mut Lookup<'_>,
    ) -> Result<bool, Fault> {
        let lacking = Vec::from_iter(lookup.lacking());
        let mut rest = Lookup::new(&lacking);
        let is_done = self.reads.unless_stalled(lacking.len(), self.read(replica, shard, turn, &mut rest)).await??;
        let mut found = rest.found.into_iter();
        lookup.fill_in(|address| found.next()?.inspect(|children| self.popular.add(*address, children)));
        Ok(is_done)
    }

    /// Looks for all that is lacking on this disk. Returns false if a trim has replaced the files meanwhile, which is rare.
    async fn read(
        &self,
        replica: &Arc<Replica>,
        shard: Shard,
        turn: Turn,
        lookup: &mut Lookup<'_>,
    ) -> Result<bool, Fault> {
        let (log, reading, addresses) = (replica.log(), replica.clone(), Vec::from_iter(lookup.lacking()));
        let found = self.reads.run_in(turn, move |volume| Ok(reading.children(volume, &addresses))).await?;
        if found.is_err() && replica.log().base != log.base {
            return Ok(false);
        }
        let mut found = self.scrubber.dropper.unless_rotten(replica, shard, &log, found).await?.into_iter();
        lookup.fill_in(|_| found.next()?);
        Ok(true)
    }

    /// Has a peer read the page with the first block that is lacking, and takes all that the lookup wants from it. A run's
    /// id names the same bytes on every disk, and the page is checked just as this disk's are.
    async fn fetch_one(&self, shard: Shard, reader: &Reader, lookup: &mut Lookup<'_>) -> Option<()> {
        let (wanted, Helping(_, holder)) = (lookup.lacking().next()?, &self.choose_helper(shard)?);
        for (run, span) in Vec::from_iter(reader.pages_with_children(&wanted)) {
            let (prefix, length) = (shard.prefix, (span.end - span.start) as u32);
            let request = ReadRun { holder: *holder, prefix, run: run.id, offset: span.start, length, urgency: None };
            let page = self.rpc.ask(holder.node, &request, HELPER_TIMEOUT).await.ok()?;
            let mut found = children_on_page(&page, &Vec::from_iter(lookup.lacking())).ok()?.into_iter();
            lookup.fill_in(|address| found.next()?.inspect(|children| self.popular.add(*address, children)));
            if lookup.lacking().next() != Some(wanted) {
                gridvault_protocol::mark("children that a peer reads for its leader");
                return Some(());
            }
        }
        None
    }

    fn choose_helper(&self, shard: Shard) -> Option<Helping<'_>> {
        let mut helping = self.helping.lock();
        let mut free = Vec::from_iter(other_owners(&self.map, shard).into_iter().map(|it| it.holder));
        free.retain(|holder| !helping.contains(holder) && !self.rpc.is_avoided(holder.node));
        let holder = free[(self.host.random() as usize).checked_rem(free.len())?];
        helping.insert(holder);
        Some(Helping(&self.helping, holder))
    }
}
