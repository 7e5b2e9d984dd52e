//! Requests to a supernode's leader, mostly from gateways. A reply lists its results in the order of the request.

use std::{sync::Arc, time::Duration};

use gridvault_api::{
    AdmitOutcome, Answer, Grant, Key, ListRequest, Listing, Pace, Parity, Root, RootRequest, RootTicket, Serial,
    Version,
};
use gridvault_block::{Address, BadBlock, Codec, Compressed, Domain, Epoch, Receipt};
use gridvault_platform::Lane;
use gridvault_protocol::{
    erasure::Encoded,
    health::FailedRead,
    locate::BlockLocation,
    manifest::{ContainerId, Shape},
    map::{Holder, Leader, Map, Mount, Term},
    prefix::Prefix,
};
use serde::{Deserialize, Serialize};

use crate::{Request, rpc::requests};

requests! {
    40: Query => Vec<Option<Receipt>>, on Ask;
    42: Renew => Vec<Receipt>, on Ask;
    43: Locate => Vec<Option<Located>>, on Ask;
    44: WriteRoot => Option<Root>, on Ask;
    45: LookUp => Option<Root>, on Ask;
    46: List => Listing, on Ask;
    47: Suspect => (), on Control;
    48: AskRelease => Release, on Background;
    49: Announce => Vec<Answer>, on Ask;
    55: Admit => Vec<Turn>, on Admit;
    60: AddHint => (), on Ask;
    61: FindHints => Vec<Key>, on Ask;
    62: ListConfirmed => Vec<Option<Listing>>, on Ask;
    63: Unreadable => bool, on Control;
    82: Vouch => Vec<Word>, on Ask;
    120: TakeTicket => RootTicket, on Ask;
    121: VoidTickets => (), on Ask;
    122: Rely => bool, on Ask;
}

/// The deduplication query: returns a receipt for each block that is stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    pub leader: Leader,
    /// Whose share of the leader's queue and log any touches take.
    pub token: Serial,
    pub domain: Domain,
    pub addresses: Vec<Address>,
}

/// A query that also asks which blocks other clients are about to write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announce {
    pub query: Query,
    /// This client will write the missing blocks, so others are to expect them.
    pub will_write: bool,
}

/// Asks whether nine working disks hold each of these blocks. The disks are asked after the request has come in (R10).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vouch {
    pub leader: Leader,
    pub addresses: Vec<Address>,
}

/// The answer to [`Vouch`] for one block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Word {
    Held,
    /// The block is out of reach, or repair has yet to check it.
    InDoubt,
    Lost,
}

/// Waits a while until the leader's node has room for a write. The reply has one outcome.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Admit {
    pub leader: Leader,
    pub token: Serial,
    pub stream: u64,
    /// The address of the write's first block.
    pub first: Address,
    pub cost: u32,
}

/// The answer to [`Admit`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Turn {
    pub outcome: AdmitOutcome,
    /// How many large writes are waiting at the leader's node.
    pub backlog: u32,
    /// The token has lately written little there, so its write will not wait for the leader's cores.
    pub goes_ahead: bool,
}

/// Stores blocks. The reply comes once all 12 peers have them durably (R4).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub leader: Leader,
    pub uploads: Vec<BlockWrite>,
    /// Whose share of the leader's queue and log the blocks take.
    pub token: Serial,
    /// The cost for which a leader has admitted the write, unless its gateway alone has.
    pub seat: Option<u32>,
    /// How long the gateway has taken over the leader's work, which counts towards the write's delay.
    pub at_gateway: Duration,
    pub pace: Pace,
    /// Whether its gateway has admitted the write as a small one.
    pub is_small: bool,
    /// The leader turns the write away unless its own map says the same.
    pub checked_by: BlockRules,
}

/// The settings of a domain by which a gateway lets new blocks in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRules {
    quota_bytes: Option<u64>,
    requires_secret: bool,
}

impl BlockRules {
    pub fn of(map: &Map, domain: Domain) -> Self {
        let settings = map.domains.of(domain);
        Self { quota_bytes: settings.quota_bytes, requires_secret: settings.requires_secret }
    }
}

impl Request for Write {
    const KIND: u8 = 41;
    const LANE: Lane = Lane::Write;
    type Reply = Vec<Receipt>;

    fn lane(&self) -> Lane {
        if self.is_small { Lane::SmallWrite } else { Self::LANE }
    }
}

/// A block to be stored. The gateway has verified the signatures of its children's receipts. Whether those have expired
/// is decided when the block's record is applied (R2).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockWrite {
    pub address: Address,
    pub shape: Shape,
    pub oldest_receipt: Option<Epoch>,
    /// The children that have no receipts. They must be earlier blocks of the same [`Write`] (R1).
    pub unproven: Vec<Address>,
    pub data: BlockData,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BlockData {
    /// As the client sent it.
    Unverified(Compressed),
    /// The gateway has checked the block against its address (R2), and erasure coded it.
    Verified(Encoded),
}

impl BlockWrite {
    pub fn parity(&self, map: &Map) -> Parity {
        map.domains.of(self.shape.domain).parity
    }

    /// Checks the block against its address, unless that has been done.
    pub fn verify(&self, map: &Map) -> Result<(), BadBlock> {
        let Self { address, shape, data: BlockData::Unverified(compressed), .. } = self else { return Ok(()) };
        let data = compressed.decompress_new()?;
        let check = |salt| address.check(Address::of_decoded(compressed.codec, salt, shape.children(), &data));
        map.salts_of(shape.domain).map(check).find(Result::is_ok).unwrap_or_else(|| check(map.salt_of(shape.domain)))
    }
}

impl BlockData {
    pub fn encode(self, parity: Parity) -> Encoded {
        match self {
            Self::Unverified(compressed) => Encoded::new(&compressed, parity),
            Self::Verified(encoded) => encoded,
        }
    }

    pub fn needs_decoding(&self) -> bool {
        matches!(self, Self::Unverified(Compressed { codec: Codec::Zstd, .. }))
    }

    /// How much data has yet to be hashed.
    pub fn unverified_bytes(&self) -> usize {
        match self {
            Self::Unverified(compressed) => compressed.data_bytes as usize,
            Self::Verified(_) => 0,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renew {
    pub leader: Leader,
    pub token: Serial,
    pub receipts: Vec<Receipt>,
}

/// Asks where blocks are stored. `None` in the reply is final: it is given only once a quorum of 9 peers has confirmed
/// that the leader's term is current (R7). The reply ends early if the blocks have very many children, but answers at
/// least the first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Locate {
    pub leader: Leader,
    pub domain: Domain,
    pub addresses: Vec<Address>,
    /// Confirm the term even if every block is found, because the caller is about to report a block as lost.
    pub confirm: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Located {
    pub term: Term,
    pub location: BlockLocation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteRoot {
    pub leader: Leader,
    pub by: Arc<Grant>,
    pub request: RootRequest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeTicket {
    pub leader: Leader,
    pub of: (Domain, TicketUse),
    /// The taker's, if it goes by a policy of the map. It gets no ticket while the leader's map is newer.
    pub map_version: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VoidTickets {
    pub leader: Leader,
    pub of: (Domain, TicketUse),
}

/// Whether all these versions stand. Their leader then voids the domain's tickets before it reports one of them removed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rely {
    pub leader: Leader,
    pub domain: Domain,
    pub successors: Vec<(Key, Vec<gridvault_api::VersionName>)>,
    /// See [`gridvault_api::Displacement::ignores_proof`].
    pub ignores_proof: bool,
}

/// A domain has a ticket for each use, so that voiding one fails no request of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TicketUse {
    Client,
    Displacement,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookUp {
    pub leader: Leader,
    pub by: Arc<Grant>,
    pub key: Key,
    pub version: Option<Version>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct List {
    pub leader: Leader,
    pub by: Arc<Grant>,
    pub request: ListRequest,
    /// The reply ends with the root that takes it to this many bytes.
    pub max_bytes: u32,
}

/// A [`List`] for several leaders on one node, whose terms the gateway has had confirmed since its client called (R7).
/// The reply has `None` for a leader that is in another term, or has not loaded its state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListConfirmed {
    pub by: Arc<Grant>,
    pub request: ListRequest,
    pub shares: Vec<Share>,
}

/// One leader's share of a page. Its `limit` replaces that of the request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Share {
    pub leader: Leader,
    pub term: Term,
    pub limit: u32,
    pub max_bytes: u32,
}

/// Notes that the caller has written a version of `key`, which has this stem, at `time_ms`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddHint {
    pub leader: Leader,
    pub by: Arc<Grant>,
    pub stem: Address,
    pub key: Key,
    pub time_ms: u64,
}

/// Asks for the keys that were last written under a stem, and that the caller may read. The reply may be stale.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindHints {
    pub leader: Leader,
    pub by: Arc<Grant>,
    pub stem: Address,
}

/// A reader reports that it got corrupt fragments. Each entry of `files` is a container and the slot whose owner sent
/// them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Suspect {
    pub leader: Leader,
    pub files: Vec<(ContainerId, u8)>,
}

/// A reader reports copies of blocks that it could not decode, and not only because holders were silent (R10). The
/// reply says whether the grid has taken them all in, so that a client may be told of a loss.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unreadable {
    pub leader: Leader,
    pub reads: Vec<FailedRead>,
}

/// A disk asks the leader which of its files it may delete. R11: no disk deletes a file without a leader's release.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskRelease {
    pub leader: Leader,
    /// The term in the holder's map. A leader of any other term refuses.
    pub term: Term,
    /// The version of the holder's map. The holder asks again only when its map changes, so the leader must not answer
    /// from an older map.
    pub map_version: u64,
    pub holder: Holder,
    pub mount: Mount,
    /// The prefix that the files are stored under: the leader's own, or an ancestor's from before a split.
    pub chain: Prefix,
    /// Each container, with the slot whose fragments the file has.
    pub files: Vec<(ContainerId, u8)>,
}

/// The reply to [`AskRelease`]: whether each of the files, and the log, may be deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    pub files: Vec<bool>,
    pub log: bool,
    /// Some file is kept only until the leader has seen that the owners have its data, so the holder should ask again
    /// soon.
    pub ask_again: bool,
    /// Some file is kept because it may be a damaged block's last copy (R20). That may last hours, so the holder asks
    /// again with each new map.
    pub keeps_last_copies: bool,
    /// The containers of those `files` that have damaged blocks, and so stay however far a split gets.
    pub damaged: Vec<ContainerId>,
}
