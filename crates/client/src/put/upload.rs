//! Deduplication: asks the grid which of a wave's blocks it has, and writes only the missing blocks.
//!
//! Pointer blocks are queried first. A hit on a pointer block covers its whole subtree (R1), so only the children of
//! the missing pointer blocks need a second query.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use gridvault_api::{Answer, MAX_ADDRESSES, NewBlock, QueryIntent};
use gridvault_block::{Address, Child, Compressed, Home, Receipt, Salt};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::sleep,
};

use super::{
    base::Places,
    carry::Held,
    deltas::Deltas,
    descent::DESCENTS_AT_ONCE,
    detour::Detour,
    frontier::Frontier,
    receipt_table::{BlockRef, ReceiptTable, State},
    reread::Reread,
    segments::PERMIT_BYTES,
    writer::NewLeaf,
};
use crate::{
    Error, Options, Progress, Result,
    pacing::CALLS_AT_ONCE,
    progress::Counter,
    sealer::{LeafId, Sealer},
    session::{MAX_TRIES, Session, check_answer_count},
};

/// The limit on memory for compressed blocks. They, and the messages that they are copied into, are in addition to the
/// window.
const MAX_COMPRESSED_BYTES: usize = 18 << 20;
/// The pauses between queries for blocks that another client has announced. If that client has died, they are all that
/// it costs.
const PAUSES_FOR_OTHERS_MS: [u64; 5] = [25, 50, 100, 200, 400];
/// Unlike a pointer block, a leaf takes nine fragments to read, and those may be out of reach for days.
const HASTY_TIMEOUT: Duration = Duration::from_secs(10);

/// A block whose parent is not stored yet.
pub(super) struct Pending {
    /// For its parent's list.
    pub id: Option<LeafId>,
    pub child: Child,
    pub block_ref: BlockRef,
    /// A leaf's data, until it is known whether the grid has the leaf. `None` for other blocks.
    pub data: Option<Bytes>,
    pub lookup: Lookup,
    /// It is one of the [`super::homes::own_changes`].
    pub is_own: bool,
    /// On the last leaf of a segment that the base has: the home of the base's pointer block.
    pub parent_home: Option<Home>,
    /// And the home of that block's list.
    pub list_home: Option<Home>,
}

/// What is known about whether the grid has a block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lookup {
    /// Nothing, and the block may still move from the home of its own hash to another.
    Unplaced,
    /// The block is to be queried at its address, unless it has a receipt by then.
    Due,
    /// The base has the block, and its receipt has been derived.
    InBase,
    /// A probe has just found the block missing.
    Missing,
    /// The block is in a new bundle, and is taken to be missing.
    Bundled,
}

impl Pending {
    pub fn data_bytes(&self) -> usize {
        self.data.as_ref().map_or(0, Bytes::len)
    }

    pub fn move_to(&mut self, home: Home, lookup: Lookup) {
        self.child.address = self.child.address.at(home);
        self.block_ref = self.block_ref.for_another(self.child.address);
        self.lookup = lookup;
    }
}

/// Consecutive children of the tree's lowest pointer blocks, or subtrees that are already stored, with their share of
/// the window.
pub(super) struct Run {
    pub blocks: Vec<Pending>,
    pub share: OwnedSemaphorePermit,
}

impl Run {
    pub fn bytes(&self) -> u64 {
        self.blocks.iter().map(|block| block.child.subtree.bytes).sum()
    }

    pub fn new_leaves(&self) -> usize {
        self.blocks.iter().filter(|block| block.data.is_some()).count()
    }
}

/// A pointer block that has been claimed in the receipt table.
pub(super) struct Parent {
    pub block_ref: BlockRef,
    pub children: Vec<Pending>,
}

impl Parent {
    /// The total size of the children that are leaves, and do not count as done yet.
    pub fn leaf_bytes(&self) -> u64 {
        let leaves = self.children.iter().filter(|it| it.child.subtree.height.is_leaf() && it.lookup != Lookup::InBase);
        leaves.map(|leaf| leaf.child.subtree.bytes).sum()
    }

    fn height(&self) -> Option<u8> {
        self.children.iter().map(|block| block.child.subtree.height.level()).max()
    }

    /// Whether a query for this block is likely to save more than it costs. A changed segment of the base is not
    /// likely to be stored, and nor is one with a missing leaf.
    fn is_worth_a_query(&self) -> bool {
        self.height() > Some(0)
            || self.children.iter().all(|leaf| matches!(leaf.lookup, Lookup::Unplaced | Lookup::Due))
    }
}

/// Pointer blocks that are stored together.
pub(super) struct Wave {
    pub parents: Vec<Parent>,
    /// Each missing leaf takes its part of the share with it to the writer.
    pub share: Option<OwnedSemaphorePermit>,
    /// It is the stream's only wave.
    pub is_whole_tree: bool,
}

/// The state that the stages of one backup share.
pub(super) struct Upload<'a> {
    pub session: &'a Session,
    pub salt: Salt,
    pub sealer: Sealer,
    pub receipt_table: Arc<ReceiptTable>,
    pub compressed_memory: Semaphore,
    /// How much data fills a write, if it compresses as the last leaves did.
    pub data_in_a_write: AtomicU64,
    /// The turns that writes of leaves take while their size is limited by the link.
    pub link_turns: Semaphore,
    pub descents: Semaphore,
    pub progress: &'a Progress,
    /// The whole stream fits in one portion. Saving a round trip then matters more than saving a few addresses.
    pub is_small: bool,
    /// Nearly all of the last wave was missing, as in a first backup. Pointer blocks and leaves then go in a single
    /// query.
    is_all_new: AtomicBool,
    /// Set if the source can be read again.
    pub reread: Option<Reread<'a>>,
    /// The gateway did not derive the receipts that it was last asked for.
    pub is_derive_refused: AtomicBool,
    pub in_base: Arc<Places>,
    pub detour: Detour,
    /// Set if the backup may write deltas.
    pub deltas: OnceLock<Arc<Deltas>>,
    /// The last stretch of the stream that had deltas, and their home.
    pub home_of_deltas: Mutex<Option<(u64, Home)>>,
    /// `Some` while the commit may yet be given blocks to carry.
    pub held: Mutex<Option<Held>>,
    /// `Some` if the backup writes unfinished roots.
    pub frontier: Mutex<Option<Frontier>>,
    /// What has been sent in the writes that the grid has acknowledged.
    pub written_bytes: Counter,
}

impl<'a> Upload<'a> {
    pub async fn new(
        session: &'a Session,
        salt: Salt,
        progress: &'a Progress,
        is_small: bool,
        reread: Option<Reread<'a>>,
    ) -> Result<Self> {
        let upload = Self::in_any_domain(session, salt, progress, is_small, reread).await?;
        session.client.may_store().map(|()| upload)
    }

    /// Does not ask whether the domain takes plain data.
    pub async fn in_any_domain(
        session: &'a Session,
        salt: Salt,
        progress: &'a Progress,
        is_small: bool,
        reread: Option<Reread<'a>>,
    ) -> Result<Self> {
        let detour = Detour::round(session.faults().await?.down);
        Ok(Self {
            session,
            salt,
            sealer: session.client.sealer(salt),
            receipt_table: Arc::default(),
            compressed_memory: Semaphore::new(MAX_COMPRESSED_BYTES / PERMIT_BYTES),
            data_in_a_write: AtomicU64::new(session.client.options.write_bytes as u64),
            link_turns: Semaphore::new(CALLS_AT_ONCE),
            descents: Semaphore::new(DESCENTS_AT_ONCE),
            progress,
            is_small,
            is_all_new: AtomicBool::new(false),
            reread,
            is_derive_refused: AtomicBool::new(false),
            in_base: Arc::default(),
            detour,
            deltas: OnceLock::new(),
            home_of_deltas: Mutex::default(),
            held: Mutex::default(),
            frontier: Mutex::default(),
            written_bytes: Counter::default(),
        })
    }

    /// A session for reading packed leaves that the backup can do without.
    pub fn hasty_session(&self) -> Session {
        let client = &self.session.client;
        let timeout = client.options.timeout.min(HASTY_TIMEOUT);
        Session::leaving_packed(&client.with_options(Options { timeout, ..client.options }))
    }

    /// Whether the data of a leaf is freed as soon as the base is seen to have it. See [`super::reread`].
    pub fn frees_early(&self) -> bool {
        self.reread.is_some() && !self.detour.is_needed() && !self.is_derive_refused.load(Relaxed)
    }

    pub fn pending(&self, child: Child, data: Option<Bytes>, lookup: Lookup) -> Pending {
        Pending {
            id: None,
            child,
            block_ref: self.receipt_table.block_ref(child.address),
            data,
            lookup,
            is_own: false,
            parent_home: None,
            list_home: None,
        }
    }

    /// Writes the wave's missing leaves, unless they are held back for the commit. Returns what is left of the wave.
    pub async fn store_leaves(&self, Wave { mut parents, mut share, is_whole_tree }: Wave) -> Result<Wave> {
        let wave_bytes: u64 = parents.iter().map(Parent::leaf_bytes).sum();
        let answers = self.deduplicate(&mut parents).await?;
        let mut missing = claim_missing(&mut parents, &mut share);
        if is_whole_tree && self.hold_back(&missing, &mut parents) {
            return Ok(Wave { parents, share, is_whole_tree });
        }
        let is_all_new = missing.iter().map(|leaf| self.sealer.content_bytes(leaf.address, &leaf.data)).sum::<u64>()
            > wave_bytes / 8 * 7;
        self.is_all_new.store(is_all_new, Relaxed);
        let is_expected = |leaf: &NewLeaf| !self.is_small && answers.get(&leaf.address) == Some(&Answer::Expected);
        for leaf in missing.iter_mut().filter(|leaf| !self.is_small && (!is_all_new || is_expected(leaf))) {
            // A few leaves must not keep the source's large buffers alive.
            leaf.data = Bytes::copy_from_slice(&leaf.data);
        }
        let (expected, missing) = missing.into_iter().partition(is_expected);
        try_join(self.write_leaves(missing), self.write_unless_others_do(expected)).await?;
        self.progress.done.add(parents.iter().map(Parent::leaf_bytes).sum());
        Ok(Wave { parents, share, is_whole_tree })
    }

    /// Returns once each of the wave's pointer blocks has a receipt.
    pub async fn store_parents(&self, Wave { mut parents, share: _share, .. }: Wave) -> Result<()> {
        parents.sort_by_key(Parent::height);
        for level in parents.chunk_by(|a, b| a.height() == b.height()) {
            self.store_pointers(level).await?;
        }
        Ok(())
    }

    /// Queries a wave's blocks, and drops the pointer blocks that are stored. Returns the answers for the leaves.
    async fn deduplicate(&self, parents: &mut Vec<Parent>) -> Result<BTreeMap<Address, Answer>> {
        let children = |parents: &[Parent]| {
            let children = parents.iter().flat_map(|parent| &parent.children);
            unknown(children.filter(|child| !matches!(child.lookup, Lookup::Missing | Lookup::Bundled)))
        };
        let at_once = self.is_small || self.is_all_new.load(Relaxed);
        let pointers = parents.iter().filter(|parent| parent.is_worth_a_query());
        let mut asked: Vec<_> = pointers.map(|parent| parent.block_ref.address).collect();
        if at_once {
            asked.extend(children(parents));
        }
        let answers = self.announce_and_wait(&asked).await?;
        for stored in parents.extract_if(.., |parent| parent.block_ref.state().receipt().is_some()) {
            self.progress.done.add(stored.leaf_bytes());
        }
        if at_once { Ok(answers) } else { self.announce_and_wait(&children(parents)).await }
    }

    async fn write_unless_others_do(&self, mut leaves: Vec<NewLeaf>) -> Result<()> {
        let addresses: Vec<_> = leaves.iter().map(|leaf| leaf.address).collect();
        self.wait_for_others(&addresses).await?;
        leaves.retain(|leaf| self.receipt_table.is_claimed(&leaf.address));
        self.write_leaves(leaves).await
    }

    /// Polls for blocks that another client has announced, until all are stored or it is time to give up. Returns the
    /// hits.
    pub async fn wait_for_others(&self, blocks: &[Address]) -> Result<Vec<Receipt>> {
        let (mut awaited, mut hits) = (BTreeSet::from_iter(blocks.iter().copied()), Vec::new());
        for pause in PAUSES_FOR_OTHERS_MS.map(Duration::from_millis) {
            if awaited.is_empty() {
                break;
            }
            sleep(pause).await;
            for hit in self.query(&Vec::from_iter(awaited.iter().copied())).await? {
                awaited.remove(&hit.address);
                hits.push(hit);
            }
        }
        Ok(hits)
    }

    /// Waits for the receipts of the children of pointer blocks, and then writes the blocks with them (R1).
    async fn store_pointers(&self, parents: &[Parent]) -> Result<()> {
        for _ in 0..MAX_TRIES {
            let mut blocks = Vec::new();
            for parent in parents.iter().filter(|parent| parent.block_ref.state().receipt().is_none()) {
                let children = self.receipts(&parent.children).await?;
                blocks.push(NewBlock {
                    address: parent.block_ref.address,
                    children,
                    compressed: Compressed::new(&Bytes::new()),
                });
            }
            match self.write_blocks(blocks).await {
                Err(error) if error.is_expired() => {}
                outcome => return outcome,
            }
        }
        Err(Error::EXPIRED)
    }

    /// Returns the receipts of `blocks`. Waits for blocks that are being written, and queries again if a receipt has
    /// expired.
    async fn receipts(&self, blocks: &[Pending]) -> Result<Vec<Receipt>> {
        loop {
            for block in blocks {
                block.block_ref.wait_while_claimed().await;
            }
            if let Some(receipts) = blocks.iter().map(|block| block.block_ref.state().receipt()).collect() {
                return Ok(receipts);
            }
            self.query_subtrees(&Vec::from_iter(blocks)).await?;
        }
    }

    /// Returns the receipt for the top block of a tree. If that is a leaf which the grid lacks, it is written first.
    pub async fn top_receipt(&self, top: &Pending) -> Result<Receipt> {
        match top.child.subtree.height.level() {
            0 => drop(self.query(&unknown([top])).await?),
            _ => self.query_subtrees(&[top]).await?,
        }
        if let Some(data) = top.data.clone()
            && top.block_ref.claim()
        {
            self.write_leaves(vec![NewLeaf { address: top.block_ref.address, data, share: None }]).await?;
        }
        top.block_ref.state().receipt().ok_or(Error::EXPIRED)
    }

    /// Like [`Self::announce`], for blocks that cannot go elsewhere, and so wait for a supernode that is stalled.
    async fn announce_and_wait(&self, addresses: &[Address]) -> Result<BTreeMap<Address, Answer>> {
        let answers = self.announce(addresses).await?;
        let stalled = answers.iter().filter(|(_, answer)| **answer == Answer::Stalled);
        self.query(&Vec::from_iter(stalled.map(|(address, _)| *address))).await?;
        Ok(answers)
    }

    /// Queries blocks that will be written if they are missing, and records the receipts of the hits.
    pub async fn announce(&self, addresses: &[Address]) -> Result<BTreeMap<Address, Answer>> {
        let answers = self.ask(addresses, QueryIntent::Announce).await?;
        self.receipt_table.record(answers.iter().filter_map(Answer::receipt).copied());
        Ok(addresses.iter().copied().zip(answers).collect())
    }

    /// Like [`Self::announce`], for blocks that no other client is to wait for.
    pub async fn probe(&self, addresses: &[Address]) -> Result<BTreeMap<Address, Answer>> {
        Ok(addresses.iter().copied().zip(self.ask(addresses, QueryIntent::Probe).await?).collect())
    }

    /// Queries blocks, and records and returns the receipts of the hits.
    pub async fn query(&self, addresses: &[Address]) -> Result<Vec<Receipt>> {
        let answers = self.ask(addresses, QueryIntent::Find).await?;
        let hits = Vec::from_iter(answers.iter().filter_map(Answer::receipt).copied());
        self.receipt_table.record(hits.iter().copied());
        Ok(hits)
    }

    async fn ask(&self, addresses: &[Address], intent: QueryIntent) -> Result<Vec<Answer>> {
        let calls = addresses.chunks(MAX_ADDRESSES).map(|addresses| {
            self.session.call(move |gateway| async move {
                self.progress.sent.add(size_of_val(addresses) as u64);
                check_answer_count(addresses.len(), gateway.query(addresses.to_vec(), intent).await?)
            })
        });
        Ok(try_join_all(calls).await?.concat())
    }
}

/// Claims and returns the leaves that have no receipt, and frees the data of the others. Of the wave's share, one
/// permit is left for each child, so that the window also bounds the size of the receipt table.
fn claim_missing(parents: &mut [Parent], share: &mut Option<OwnedSemaphorePermit>) -> Vec<NewLeaf> {
    let children: usize = parents.iter().map(|parent| parent.children.len()).sum();
    let mut spare = share.as_mut().and_then(|share| share.split(share.num_permits().saturating_sub(children)));
    let claim = |child: &mut Pending| {
        let data = child.data.take().filter(|_| child.block_ref.claim())?;
        let share = spare.as_mut().and_then(|spare| spare.split(spare.num_permits().min(data.len() / PERMIT_BYTES)));
        Some(NewLeaf { address: child.block_ref.address, data, share })
    };
    parents.iter_mut().flat_map(|parent| &mut parent.children).filter_map(claim).collect()
}

/// The distinct addresses of those `blocks` that have no valid receipt, and for which no task is getting one.
pub(super) fn unknown<'a>(blocks: impl IntoIterator<Item = &'a Pending>) -> Vec<Address> {
    let unknown = blocks.into_iter().filter(|block| block.block_ref.state() == State::Unknown);
    let mut addresses: Vec<_> = unknown.map(|block| block.block_ref.address).collect();
    addresses.sort_unstable();
    addresses.dedup();
    addresses
}
