//! Manifests and their records: the entries of a supernode's replicated log, which is called its chain.
//!
//! A leader writes in batches. For each batch, every peer gets the whole manifest and its own fragments. The batch is
//! acknowledged once it is durable on all 12 peers (R4).
//!
//! A root request is logged as its leader's [`Decision`]. Whether a block's receipt is still honoured is decided when
//! [`crate::state::State`] applies its record, by the epoch alone.

use std::sync::Arc;

use gridvault_api::{AuditEvent, Key, Level, NewToken, Serial, Version};
use gridvault_block::{Address, Child, Domain, Epoch, Subtree};
use serde::{Deserialize, Serialize};

use crate::{
    SLOTS,
    erasure::{Payload, Stripe},
    map::{DiskId, Holder, Position, Term},
    migrate::{Record10, Record11, UntypedRecord},
    prefix::Prefix,
    state::{Decision, Hint, JobChange, Tokens},
};

/// The most blocks in one container. This bounds the messages that list a container's blocks.
pub const MAX_CONTAINER_BLOCKS: u32 = 1 << 16;

/// Identifies a container: a group of blocks that are stored together, as one file of fragments on each of the 12
/// peers. The id is unique within a supernode and its ancestors, since terms keep rising across splits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ContainerId {
    pub term: Term,
    pub number: u32,
}

/// Where a block's fragments lie: at the same offset in the same container on all 12 peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub container: ContainerId,
    pub offset: u32,
    pub payload: Payload,
}

impl Location {
    pub fn end(&self) -> u32 {
        self.offset.saturating_add(self.payload.fragment_bytes())
    }

    /// Rises from each block of a container to the next, within a stripe too.
    pub fn order(&self) -> u32 {
        self.offset.saturating_add(self.payload.stripe.map_or(0, Stripe::shares_before))
    }

    /// Whether two blocks of one supernode have the same fragments, as those of a stripe do.
    pub fn shares_fragments_with(&self, other: &Self) -> bool {
        self.payload.stripe.and(other.payload.stripe).is_some()
            && (self.container, self.offset) == (other.container, other.offset)
    }
}

/// A block's metadata: everything except its data. The address determines it, so it never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub domain: Domain,
    pub subtree: Subtree,
    /// `None` if there are none, which spares most blocks an allocation.
    pub children: Option<Arc<[Child]>>,
}

impl Shape {
    /// The most bytes that a child takes in a log or a checkpoint: its address, its height, and its size as a varint.
    pub const MAX_CHILD_BYTES: usize = 32 + 1 + 10;

    pub fn children(&self) -> &[Child] {
        self.children.as_deref().unwrap_or_default()
    }

    /// To a supernode, a delta is like a pointer block.
    pub fn has_children(&self) -> bool {
        self.children.is_some()
    }
}

/// A block's garbage collection state. Only the result of a round changes it (R16).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefCount {
    /// The number of roots and counted blocks that point at this block.
    pub count: u64,
    /// Whether this block's own pointers are included in its children's counts.
    pub counted: bool,
    /// The epoch *e* whose round found the block unused. Unless it is used again, the block is killed (dropped from the
    /// index) at the end of *e + 2* at the earliest, that is, on entering *e + 3*.
    pub condemned: Option<Epoch>,
}

impl RefCount {
    /// A block that an abandonment has left without a root. It is condemned, but no kill drops it (R22).
    pub const ORPHAN: Self = Self { count: 0, counted: false, condemned: Some(Epoch(u64::MAX)) };
}

/// The header of every manifest: the batch's position, and that of the batch before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub position: Position,
    pub previous: Position,
}

/// The records of one batch. A leader has only one batch in flight, so within a term each manifest implies that the
/// previous batch was acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub link: Link,
    pub records: Vec<Record>,
}

/// One change to a supernode's state.
///
/// Where a record has an `oldest_receipt`, that is the epoch of the oldest receipt that the client presented. The
/// record is refused if that receipt has expired by the time the record is applied (R14).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// Begins a term, in its first batch. If the prefix is longer than before, the supernode has split, and the
    /// chain continues as that child's.
    BeginTerm {
        prefix: Prefix,
        peers: Box<[Holder; SLOTS]>,
        /// Whether the new leader saw the previous batch acknowledged. If not, that batch may be missing on some peers,
        /// and its blocks are marked damaged (R6).
        previous_acknowledged: bool,
    },
    /// Stores a block and touches it. If the block is already stored, the new copy is unused unless `Healed` follows.
    Block { address: Address, shape: Shape, location: Location, oldest_receipt: Option<Epoch> },
    /// Protects a stored block from garbage collection for a while. A pointer block needs its own receipt or those of
    /// its children. A leaf needs no receipt.
    Touch { address: Address, oldest_receipt: Option<Epoch> },
    /// The next block starts a new container.
    CloseContainer,
    /// A root request of disk formats 5 to 9. Only [`crate::migrate`] reads this, and the two of formats 10 and 11.
    UntypedRoot(Box<UntypedRecord>),
    /// Creates a token, if its name is free or belongs to the token with the serial number `revoked`.
    Issue10 { token: Box<NewToken>, revoked: Option<Serial>, audit_event: Box<AuditEvent> },
    /// Adds admin commands that the coordinator has accepted to the audit log.
    AuditEvents(Vec<AuditEvent>),
    /// Notes a key under one of its stems, and drops its token's oldest hints beyond `quota_bytes`.
    Hint { hint: Box<Hint>, quota_bytes: u64 },

    /// Marks these copies as damaged, because fewer than 9 of their fragments are in reach.
    Lost(Vec<(Address, Location)>),
    /// Clears the damage of these copies, which have been found on all 12 peers after all.
    Whole(Vec<(Address, Location)>),
    /// Points a damaged block at a newer copy, which an earlier, acknowledged batch stored (R6).
    Healed { address: Address, location: Location },
    /// These copies have been laid end to end in a new container, which all 12 owners hold durably (R11).
    Rewrite { into: ContainerId, copies: Vec<(Address, Location)> },

    /// One part of the result of `epoch`'s garbage collection round. The result is complete with the `last` part.
    RoundResult { epoch: Epoch, ref_counts: Vec<(Address, RefCount)>, last: bool },
    /// Enters `epoch`, which puts the previous epoch's round result into effect. With `kill`, the blocks that have been
    /// condemned for long enough are dropped (R17).
    Advance { epoch: Epoch, kill: bool },

    /// These unconfirmed copies could not be read, although at most three of their holders were away (R6).
    Unacknowledged(Vec<(Address, Location)>),
    /// Drops these revoked tokens from the table, and then those of these domains that no token in it has. If the next
    /// serial numbers are among the revoked, they are skipped.
    FreeTokens { revoked: Vec<Serial>, domains: Vec<Domain> },
    /// These unconfirmed copies could not be read after more than three of their holders had been given up. They count
    /// as lost, until the `possible_holders` show that the batch never reached nine slots (R6).
    PresumedLost { copies: Vec<(Address, Location)>, possible_holders: PossibleHolders },
    /// A root request of disk format 10.
    Root10(Box<Record10>),
    /// Follows `BeginTerm` in the first batch of a supernode that has been abandoned. It goes on in the grid's epoch, and
    /// above every number that it may have given out (R22).
    StartOver { epoch: Epoch, version_floor: Version, tokens: Option<Box<Tokens>> },
    /// Like [`Self::Rewrite`], if some of the blocks have been erasure coded anew. Each has its old and its new location.
    Moved(Vec<(Address, Location, Location)>),
    /// Changes the record of jobs. An administrator's change comes with its audit event.
    Job { change: Box<JobChange>, time_ms: u64, audit_event: Option<Box<AuditEvent>> },
    /// A root request of disk format 11.
    Root11(Box<Record11>),
    /// Names a domain that has no name.
    NameDomain { name: String, domain: Domain, audit_event: Box<AuditEvent> },
    /// Adds the jobs of versions that were written before jobs were recorded. A chain has it once.
    RecallJobs,
    /// Creates a token. If its domain is new, that gets the `number`, and not the token's own as in disk format 10.
    Issue { token: Box<NewToken>, revoked: Option<Serial>, audit_event: Box<AuditEvent>, number: Domain },
    /// Gives each late copy of this key a rank of its own, so that the next one finds a place between any two.
    SpreadCopies(Key),
    /// What its leader has made of a request to write, amend or delete versions of a key.
    Root(Box<Decision>),
    /// Adds a backup to a trail, or marks a token that seals.
    Trail(crate::state::TrailChange),
    /// From the next batch on, the log has this level's records, and is replayed by its rules (R26).
    Level(Level),
}

/// All the disks that may have had fragments of a block, each with its slot.
pub type PossibleHolders = Arc<[(u8, DiskId)]>;

impl Record {
    pub fn is_a_decision(&self) -> bool {
        matches!(self, Self::Root(_))
    }

    /// The level that a log must have taken before it may have this record.
    pub fn level(&self) -> Level {
        match self {
            Self::Job { change, .. } => change.level(),
            Self::AuditEvents(events) => events.iter().map(AuditEvent::level).max().unwrap_or_default(),
            _ => Level::FIRST,
        }
    }

    /// Whether it changes what a root request is decided by, and is no decision itself. No request may follow it in its batch.
    pub fn outdates_decisions(&self) -> bool {
        matches!(self, Self::Advance { .. } | Self::SpreadCopies(_) | Self::Level(_))
    }

    /// Whether the record may change what a lookup or a listing finds.
    pub fn bears_on_lookups(&self) -> bool {
        matches!(
            self,
            Self::Root(_)
                | Self::Root11(_)
                | Self::Root10(_)
                | Self::UntypedRoot(_)
                | Self::Issue { .. }
                | Self::Issue10 { .. }
                | Self::FreeTokens { .. }
                | Self::NameDomain { .. }
        )
    }
}

/// Lays `copies` end to end in the container `into`, and yields each address with its old and its new location.
pub fn rewritten(
    into: ContainerId,
    copies: &[(Address, Location)],
) -> impl Iterator<Item = (Address, Location, Location)> {
    copies.iter().scan(0, move |offset, &(address, from)| {
        let to = Location { container: into, offset: *offset, ..from };
        *offset = to.end();
        Some((address, from, to))
    })
}
