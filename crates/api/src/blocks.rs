use std::time::Duration;

use async_trait::async_trait;
use gridvault_block::{Address, BadBlock, Block, Compressed, Domain, Epoch, Origin, Receipt, Verified};
use serde::{Deserialize, Serialize};

use crate::{Key, ListRequest, Listing, Result, Root, RootRequest, Version};

/// The most addresses, receipts or blocks in one request.
pub const MAX_ADDRESSES: usize = 4096;
/// The most that one write may weigh. See [`NewBlock::weight`].
pub const MAX_WRITE_BYTES: usize = 4 << 20;
/// The most that the blocks of one write may come to once decompressed. Leaders decompress and hash all of it.
pub const MAX_DECOMPRESSED_BYTES: usize = 16 << 20;
/// A reply to a read ends with the block that takes it past this many bytes.
pub const MAX_READ_BYTES: usize = 8 << 20;
/// How long to wait for a write or a read while its gateway is alive. A slow link or a saturated grid may need it all.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);

/// Sets memory aside for a reply of this many bytes in all, or says why it cannot.
pub type Reserve<'a> = &'a (dyn Fn(usize) -> Result<()> + Sync);

/// Blocks and roots. Every call may be repeated safely, and answers come in the order of the questions.
///
/// A gateway rides out a change of leader by itself, and gives up with a retryable error after a few seconds.
#[async_trait]
pub trait BlockApi: Send + Sync + 'static {
    async fn hello(&self) -> Result<GridInfo>;

    /// A receipt for each block that is stored, with all that lies under it. The others must be written.
    async fn query(&self, addresses: Vec<Address>) -> Result<Vec<Option<Receipt>>>;

    /// The same question, from a caller that will soon write what is missing. It may save sending what others are.
    async fn announce(&self, addresses: Vec<Address>) -> Result<Vec<Answer>> {
        Ok(self.query(addresses).await?.into_iter().map(|hit| hit.map_or(Answer::Missing, Answer::Stored)).collect())
    }

    /// Returns once every block is durable on 12 nodes. After an error, any of them may have been stored.
    async fn write(&self, blocks: Vec<NewBlock>, pace: Pace) -> Result<Vec<Receipt>>;

    /// Exchanges receipts that are still honoured for ones of the present epoch.
    ///
    /// Supernodes enter an epoch one by one, so for a moment a renewed receipt may bear the one before.
    async fn renew(&self, receipts: Vec<Receipt>) -> Result<Vec<Receipt>>;

    /// Says that the caller still holds receipts as old as `oldest`, and returns the grid's epoch.
    ///
    /// Call it every second or so while a backup is open, and renew when the epoch has passed `oldest`. The grid
    /// waits for that, for a bounded time, before it lets the receipts expire.
    async fn postpone(&self, oldest: Epoch) -> Result<Epoch>;

    /// The first of the blocks asked for: at least one, and all unless they pass [`MAX_READ_BYTES`].
    async fn read(&self, addresses: Vec<Address>) -> Result<Vec<StoredBlock>>;

    /// The same for a server that bounds its memory. A gateway calls `reserve` as soon as it knows the blocks' sizes,
    /// and before it fetches them.
    async fn read_within(&self, addresses: Vec<Address>, _reserve: Reserve<'_>) -> Result<Vec<StoredBlock>> {
        self.read(addresses).await
    }

    /// Returns the new version, if the request retains one. A request is applied once, however often it is sent.
    async fn write_root(&self, request: RootRequest) -> Result<Option<Root>>;

    /// That version of the key, or else its newest, unless deleted.
    ///
    /// If the caller sees the key in several domains, it has no one newest version, and asking for that is `Invalid`.
    async fn look_up(&self, key: Key, version: Option<Version>) -> Result<Root>;

    /// Roots in the order of their keys, then of their versions.
    async fn list(&self, request: ListRequest) -> Result<Listing>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Stored(Receipt),
    Missing,
    /// Missing, but announced by somebody a moment ago. Ask again before writing it, and never wait for it.
    Expected,
}

impl Answer {
    pub fn receipt(&self) -> Option<&Receipt> {
        if let Self::Stored(receipt) = self { Some(receipt) } else { None }
    }
}

/// How soon the writer needs its answer. It changes nothing that is promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pace {
    /// Its time is mostly round trips, as a small backup's is.
    Prompt,
    /// It has other work meanwhile. A busy grid holds the blocks for some milliseconds, to sync many at once.
    Bulk,
}

/// What a client must know before it starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GridInfo {
    /// Goes into every address that the caller computes.
    pub domain: Domain,
    pub epoch: Epoch,
    /// Where other gateways listen, as `host:port`.
    pub gateways: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewBlock {
    pub address: Address,
    /// A receipt for each child, in order (R1).
    pub children: Vec<Receipt>,
    pub compressed: Compressed,
    pub origin: Origin,
}

impl NewBlock {
    /// A little more than it takes in a message.
    pub fn weight(&self) -> usize {
        self.compressed.bytes.len() + 96 * (1 + self.children.len())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredBlock {
    pub children: Vec<Address>,
    pub compressed: Compressed,
}

impl StoredBlock {
    /// Decompresses the block and checks it against the address by which it was asked for (R2).
    pub fn verify(self, domain: Domain, address: Address) -> Result<Verified, BadBlock> {
        Block { data: self.compressed.decompress()?, children: self.children }.verify(domain, address)
    }
}
