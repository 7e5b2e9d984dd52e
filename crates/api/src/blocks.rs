//! The block API: the deduplication query, writing and reading blocks, renewing receipts, and roots.

use std::{fmt, ops::RangeInclusive, str::FromStr, time::Duration};

use async_trait::async_trait;
use gridvault_block::{
    Address, BadBlock, Block, Child, Codec, Compressed, Domain, Epoch, Home, Receipt, Salt, Verified,
};
use serde::{Deserialize, Serialize};

use crate::{Error, GridTime, Key, ListRequest, Listing, Result, Root, RootRequest, RootTicket, Version};

/// The most addresses, receipts or blocks in one request.
pub const MAX_ADDRESSES: usize = 4096;
/// The largest total [`NewBlock::weight`] of one write.
pub const MAX_WRITE_BYTES: usize = 8 << 20;
/// The largest total size of one write's blocks after decompression. It bounds the work of the leaders, which
/// decompress and hash every block.
pub const MAX_DECOMPRESSED_BYTES: usize = 16 << 20;
/// The most children, of all its blocks together, in one call of [`BlockApi::derive`]. The call may have
/// [`MAX_ADDRESSES`] blocks, with [`MAX_WRITE_BYTES`] of data.
pub const MAX_DERIVED: usize = 16 << 10;
/// A write of up to this cost need not ask for a turn while the grid has room. See [`BlockApi::admit`].
pub const SMALL_WRITE_BYTES: usize = 512 << 10;
/// No valid write has a higher [`WriteIntent::cost`].
pub const MAX_WRITE_COST: usize = MAX_WRITE_BYTES + MAX_DECOMPRESSED_BYTES / 4;
/// A reply to a read ends with the block that takes it past this many bytes.
pub const MAX_READ_BYTES: usize = 8 << 20;
/// A read of at least this many blocks is taken for part of a restore. The disks read ahead for it, and it should ask
/// for its turn even while the grid has room. See [`BlockApi::admit_read`].
pub const LARGE_READ_BLOCKS: usize = 32;
/// The most roots that [`BlockApi::bases`] returns.
pub const MAX_BASES: usize = 4;
/// How long a write or a read may be silent while its gateway is alive. A saturated grid may need this long.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);

/// A callback that reserves memory for a reply of the given total size in bytes, or fails if there is too little.
pub type Reserve<'a> = &'a (dyn Fn(usize) -> Result<()> + Sync);
/// Says whether a call's client still waits for its reply.
pub type IsAwaited<'a> = &'a (dyn Fn() -> bool + Sync);

/// The calls that back up and restore data. Every call is idempotent, and a reply lists its results in the order of the
/// request.
///
/// A gateway retries by itself across a leader failover, and returns a retryable error after a few seconds.
///
/// No call has a default body, so that a wrapper cannot leave one out unawares.
#[async_trait]
pub trait BlockApi: Send + Sync + 'static {
    /// Returns what a client must know before it starts.
    async fn hello(&self) -> Result<GridInfo>;

    /// The deduplication query. Returns a receipt for each block that is stored with its whole subtree.
    async fn query(&self, addresses: Vec<Address>, intent: QueryIntent) -> Result<Vec<Answer>>;

    /// Waits, for a few seconds at most, until the grid has room for a write. Once the turn is granted, send the write
    /// to the same gateway, with its blocks in the same order. Until then, call again at once to keep the place.
    ///
    /// A write that has not asked first waits for the same turn, but fails as `Overloaded` if that takes long.
    async fn admit(&self, intent: WriteIntent) -> Result<AdmitOutcome>;

    /// Returns once every block is durable on 12 nodes. After an error, any of the blocks may or may not be stored.
    ///
    /// A [`Receipt::blank`] may stand for a child that is a pointer block, comes earlier in `blocks`, and has the same home
    /// as its parent (R1).
    async fn write(&self, blocks: Vec<NewBlock>, pace: Pace) -> Result<Vec<Receipt>>;

    /// Exchanges unexpired receipts for receipts of the current epoch.
    ///
    /// Supernodes enter an epoch one by one, so for a moment a renewed receipt may still carry the previous epoch.
    async fn renew(&self, receipts: Vec<Receipt>) -> Result<Vec<Receipt>>;

    /// Turns a receipt for a block into receipts for blocks under it, with no call to any leader (R21).
    ///
    /// `blocks[0]` is the block of `receipt`, and each later block is a pointer block that is a child of an earlier
    /// one. Returns a receipt for each child of each block, in order, of the same epoch as `receipt`.
    ///
    /// Returns `None` if some block of the grid may be lost, or the gateway cannot tell (R10). The caller must then
    /// query the children, and write those that are missing. A later call may succeed.
    async fn derive(&self, receipt: Receipt, blocks: Vec<Block>) -> Result<Option<Vec<Receipt>>>;

    /// Asks the grid to postpone the epoch in which receipts from epoch `oldest` would expire. Returns the grid's
    /// epoch.
    ///
    /// Call this about once a second while a backup is open, and renew the receipts when the epoch has passed `oldest`.
    /// The grid waits only a bounded time for the renewal before it lets them expire.
    ///
    /// Fails with [`Error::unheard`] while the gateway hears no coordinator. Either it is cut off, and another will do,
    /// or none is active, and the backup can go on as it is.
    async fn postpone(&self, oldest: Epoch) -> Result<Epoch>;

    /// Like [`Self::admit`], for a read.
    async fn admit_read(&self, intent: ReadIntent) -> Result<AdmitOutcome>;

    /// Whether the gateway's reads are making progress. While they are, one that takes long is only waiting for busy
    /// disks or links, and to send it again would add to their load.
    async fn reads_are_moving(&self) -> Result<bool>;

    /// Returns the requested blocks in order. The reply stops early once it exceeds [`MAX_READ_BYTES`], but always has
    /// at least one block.
    ///
    /// `reserve` is for a server that bounds its memory. A gateway calls it as soon as it knows the blocks' sizes, and
    /// before it fetches them.
    async fn read(&self, addresses: Vec<Address>, reserve: Reserve<'_>) -> Result<Vec<StoredBlock>>;

    /// Writes `blocks`, of which there may be none, and then applies a root request once, however often it is sent.
    /// Returns the new version, if the request creates one.
    ///
    /// A request that names a tree takes effect only once that has passed a [`Self::check`]. `blocks` are the last of a
    /// small tree, and need no check, since they are acknowledged after the request has come in. Their limits are those
    /// of one write, and [`crate::MAX_CARRIED`]. A [`Receipt::blank`] stands for each, in its parent or in the request.
    ///
    /// Once `is_awaited` says no, a gateway begins no further attempt, so that the request does not take effect long
    /// after its client has gone.
    async fn commit(
        &self,
        blocks: Vec<NewBlock>,
        request: RootRequest,
        is_awaited: IsAwaited<'_>,
    ) -> Result<Option<Root>>;

    /// Succeeds if, for each block under `tops`, there was a moment after this call when enough sound disks held it, and no
    /// loss of it was known (R10). It reads no data. Fails as `Lost` if a block is lost or is not stored.
    ///
    /// A large tree waits up to a second for evidence that all callers share, so ask about many trees at once, up to
    /// [`MAX_ADDRESSES`]. The gateway stops working once `is_awaited` says no.
    ///
    /// Without any `tops`, it fails as `Lost` if some block of the grid may be lost.
    async fn check(&self, tops: Vec<Address>, is_awaited: IsAwaited<'_>) -> Result<()>;

    /// Returns the given version of the key, or its newest version for `None`. Deleted versions are not found.
    ///
    /// If the caller sees the key in several domains, there is no single newest version, and asking for it is
    /// `Invalid`.
    async fn look_up(&self, key: Key, version: Option<Version>) -> Result<Root>;

    /// Returns up to [`MAX_BASES`] backups that a new version of `key` may build on, the likeliest first: the key's
    /// newest version, and those of keys that resemble it, such as last night's if the key contains a date. All are of
    /// the caller's domain, and the caller may read them. Before them comes the unfinished root that the caller's token has
    /// left under the key, or else under last night's, if there is one.
    ///
    /// Call it once, before a large backup. It costs a constant number of calls to supernodes. It is only advice: it
    /// may miss a backup, or return one with unrelated content.
    async fn bases(&self, key: Key) -> Result<Vec<Root>>;

    /// Returns the time by which the locks of `key` are judged. No four clocks can move it, and asking writes nothing.
    async fn time(&self, key: Key) -> Result<GridTime>;

    /// Returns a ticket for root requests on `key`. It is valid until [`Self::void_tickets`], or until the key has another
    /// leader. Take it before you read whatever the request depends on.
    async fn ticket(&self, key: Key) -> Result<RootTicket>;

    /// Returns once each request with an earlier ticket of the caller's domain has either taken effect or never will. It
    /// asks every leader, and writes nothing.
    async fn void_tickets(&self) -> Result<()>;

    /// Returns one page of roots, sorted by key and then by version.
    async fn list(&self, request: ListRequest) -> Result<Listing>;

    /// For a server to report to its client: how many requests the gateway has sent to supernodes' leaders for this
    /// caller since the last time it was asked, retries included.
    fn take_leader_calls(&self) -> u64;

    /// For a client to tell a slow link from a gateway that is stuck or busy. `None` if no link is watched.
    fn link_counts(&self) -> Option<LinkCounts>;
}

/// What has happened so far on the link to a gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkCounts {
    /// The bytes that it has carried, in either direction, while more were queued behind them. While this grows, any
    /// call may be waiting only for the link. Heartbeats do not count.
    pub congested_bytes: u64,
    /// The calls that were under way when a connection broke.
    pub broken_calls: u64,
}

/// Why a client asks for blocks, in [`BlockApi::query`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QueryIntent {
    /// To learn whether they are stored, however long their supernodes take. Each answer is `Stored` or `Missing`.
    Find,
    /// The client will soon write the missing blocks. Other clients are then told to expect those, which may save them
    /// from sending the same data.
    Announce,
    /// The client will not write them at these addresses. It learns what others have announced, and makes none wait.
    Probe,
}

/// The result of [`BlockApi::query`] for one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Stored(Receipt),
    Missing,
    /// The block is missing, but a client has just announced that it will write it. Query again before writing the
    /// block, but do not rely on it to arrive.
    Expected,
    /// The block's supernode is not taking writes just now, and was not asked. Choose another home for a new bundle.
    /// For any other block use [`QueryIntent::Find`], which waits for the supernode.
    Stalled,
}

impl From<Option<Receipt>> for Answer {
    fn from(hit: Option<Receipt>) -> Self {
        hit.map_or(Self::Missing, Self::Stored)
    }
}

impl Answer {
    pub fn receipt(&self) -> Option<&Receipt> {
        if let Self::Stored(receipt) = self { Some(receipt) } else { None }
    }
}

/// A write without its payload, for [`BlockApi::admit`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteIntent {
    /// Any number that is the same for all writes of one backup. A token's streams take turns.
    pub stream: u64,
    pub addresses: Vec<Address>,
    /// The grid's work for the write, in bytes: for each block its [`NewBlock::weight`] or a quarter of its
    /// decompressed size, whichever is more.
    pub cost: usize,
}

impl WriteIntent {
    pub fn of<'a>(blocks: impl IntoIterator<Item = &'a NewBlock>) -> Self {
        let mut intent = Self { stream: 0, addresses: Vec::new(), cost: 0 };
        for block in blocks {
            intent.addresses.push(block.address);
            intent.cost += block.weight().max(block.compressed.data_bytes as usize / 4);
        }
        intent
    }
}

/// A read, for [`BlockApi::admit_read`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadIntent {
    /// Any number that is the same for all reads of one restore. A token's streams take turns.
    pub stream: u64,
    /// The address of the first block.
    pub first: Address,
    pub blocks: usize,
}

/// The reply to [`BlockApi::admit`] and [`BlockApi::admit_read`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdmitOutcome {
    Granted,
    /// The grid is busy with other such calls, and is finishing them. This is no reason to give up.
    Queued,
    /// The calls that this one waits for are not finishing.
    Stalled,
}

/// A hint of whether a write favours latency or throughput. It has no effect on durability.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pace {
    /// Latency matters, as in a small backup whose time is mostly round trips.
    Prompt,
    /// The writer has other work meanwhile. A disk may delay the blocks, to sync them with others.
    Bulk,
}

/// The reply to [`BlockApi::hello`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GridInfo {
    /// The caller's deduplication domain.
    pub domain: Domain,
    /// The domain's salt, which is an input to every address that the caller computes.
    pub salt: Salt,
    /// The salts of the domains of which this one may hold copies. A tree that builds on a copy takes its salt.
    pub other_salts: Vec<Salt>,
    /// A number that tells this grid from every other.
    pub grid: u64,
    /// How the domain's administrator wants new blocks to be placed.
    pub placement: Placement,
    /// Some block of the grid may be lost (R10). This is advice too: a backup then looks for what it could heal.
    pub loss_suspected: bool,
    /// Some list of leaves is lost. That is no loss to a restore, but a backup should write those of its key again.
    pub lacks_lists: bool,
    /// See [`crate::DomainSettings::requires_secret`].
    pub requires_secret: bool,
    /// The homes of the supernodes that have fewer than nine peers. A backup that needs one of them cannot commit.
    pub down: Vec<RangeInclusive<Home>>,
    /// Every supernode that has ever been abandoned.
    pub abandoned: Vec<crate::Abandoned>,
    pub epoch: Epoch,
    /// Where other gateways listen, as `host:port`.
    pub gateways: Vec<String>,
    /// The gateways whose machines are far too slow. A client that is at one of them should move, if it can.
    pub slow_gateways: Vec<String>,
    /// This gateway, as those lists would have it. A client may have reached it by another name.
    pub gateway: String,
}

impl GridInfo {
    /// The domain's own salt, and then the others.
    pub fn salts(&self) -> impl Iterator<Item = Salt> {
        std::iter::once(self.salt).chain(self.other_salts.iter().copied())
    }

    /// The salt from which the grid derives those of its domains.
    pub fn salt_of_grid(&self) -> Salt {
        self.salt.of_domain(self.domain)
    }

    pub fn has_salt(&self, salt: Salt) -> bool {
        self.salts().any(|own| own == salt)
    }
}

/// How clients choose the homes of a domain's new blocks. It is advice to clients: the grid accepts any home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    /// Each block goes to the home that its own hash gives, so every duplicate is found.
    ///
    /// Off by default, since each new block costs calls of its own: a database made 2,829 calls a GB, against 347, for
    /// the same space. It gains on cloned machines, which took 1.03 to 1.10 times the space when grouped
    /// (docs/performance.md; journal 108 and 128). Choose it for a domain of clones on a small grid without hard disks,
    /// if space is scarcer than CPU time.
    Exact,
    /// Neighbouring new leaves share a home. That takes far fewer calls, and stores some duplicates twice.
    #[default]
    Grouped,
}

impl Placement {
    pub const ALL: [Self; 2] = [Self::Exact, Self::Grouped];

    pub fn name(self) -> &'static str {
        match self {
            Self::Exact => "exact",
            Self::Grouped => "grouped",
        }
    }
}

impl fmt::Display for Placement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Placement {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        let placement = Self::ALL.into_iter().find(|placement| placement.name() == name);
        placement.ok_or_else(|| Error::Invalid("the placements are exact and grouped".into()))
    }
}

/// A block to be written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewBlock {
    pub address: Address,
    /// A receipt for each child, in order. R1: a parent is accepted only with proof that its children are stored.
    pub children: Vec<Receipt>,
    pub compressed: Compressed,
}

impl NewBlock {
    /// The size of the block in a message, slightly overestimated.
    pub fn weight(&self) -> usize {
        self.compressed.bytes.len() + 96 * (1 + self.children.len())
    }
}

/// A block as a read returns it: still compressed, and not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredBlock {
    pub children: Vec<Child>,
    pub compressed: Compressed,
}

impl StoredBlock {
    /// Whether a reader must know the format of packed leaves to make sense of this block.
    pub fn shows_a_packed_leaf(&self) -> bool {
        let shows = |child: &Child| child.subtree.height.is_packed() || child.subtree.height.has_deltas();
        self.compressed.codec == Codec::Packed || self.children.iter().any(shows)
    }

    /// Decompresses the block and checks that it hashes to the requested address (R2).
    pub fn verify(self, salt: Salt, address: Address) -> Result<Verified, BadBlock> {
        Block { data: self.compressed.decompress()?, children: self.children }.verify_decoded(
            self.compressed.codec,
            salt,
            address,
        )
    }
}
