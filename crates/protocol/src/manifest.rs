//! What a chain is made of. Every peer gets the whole manifest of each batch, beside its own fragments.
//!
//! Records are requests rather than results: whether a receipt is still honoured, or which version a root gets, is
//! decided when [`crate::state::State`] applies the record, and so at its place in the chain.

use std::sync::Arc;

use gridvault_api::{AuditEvent, Grant, NewToken, RootRequest, Serial};
use gridvault_block::{Address, Domain, Epoch, Origin, Subtree};
use serde::{Deserialize, Serialize};

use crate::{
    SLOTS,
    erasure::Payload,
    map::{Holder, Position, Term},
    prefix::Prefix,
};

/// Bounds the messages that list a container's blocks, however small those are.
pub const MAX_CONTAINER_BLOCKS: u32 = 1 << 16;

/// Unique among the containers of a supernode and its ancestors, since terms run on across splits.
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
    /// Decides its neighbours when it is rewritten.
    pub origin: Origin,
}

impl Location {
    pub fn end(&self) -> u32 {
        self.offset.saturating_add(self.payload.fragment_bytes())
    }
}

/// All that is known of a block but for its data. It follows from the address, and so never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub domain: Domain,
    pub subtree: Subtree,
    /// `None` for a leaf, which spares most blocks an allocation.
    pub children: Option<Arc<[Address]>>,
}

impl Shape {
    pub fn children(&self) -> &[Address] {
        self.children.as_deref().unwrap_or_default()
    }

    pub fn is_leaf(&self) -> bool {
        self.children.is_none()
    }
}

/// What only a round result may change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefCount {
    /// The counted blocks and roots that point here.
    pub count: u64,
    /// Its own pointers are in its children's counts.
    pub counted: bool,
    pub condemned: Option<Epoch>,
}

/// The fields with which every manifest begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub position: Position,
    pub previous: Position,
}

/// One batch. A leader has one in flight at a time, so within a term each says that the one before is acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub link: Link,
    pub records: Vec<Record>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// The whole of a term's first batch. A longer prefix than before makes this the chain of a child of a split.
    BeginTerm {
        prefix: Prefix,
        peers: Box<[Holder; SLOTS]>,
        /// The leader saw the batch before acknowledged. Otherwise that batch's blocks are damaged (R6).
        previous_acknowledged: bool,
    },
    /// Stores and touches a block. If it is there already, this copy is unused unless `Healed` follows.
    Block {
        address: Address,
        shape: Shape,
        location: Location,
        oldest_receipt: Option<Epoch>,
    },
    /// Touches a block, on the strength of its own receipt or of its children's. A leaf needs neither.
    Touch {
        address: Address,
        oldest_receipt: Option<Epoch>,
    },
    /// The next block starts a new container.
    CloseContainer,
    Root {
        request: Box<RootRequest>,
        stamp: Stamp,
    },
    /// Makes a token, if its name is free or belongs to the one that is `revoked`.
    Issue {
        token: Box<NewToken>,
        revoked: Option<Serial>,
        audit_event: Box<AuditEvent>,
    },
    /// Orders that the coordinator has taken.
    AuditEvents(Vec<AuditEvent>),

    /// These copies have fewer than 9 fragments in reach.
    Lost(Vec<(Address, Location)>),
    /// These copies are on all 12 peers after all.
    Whole(Vec<(Address, Location)>),
    /// A block is now read from this newer copy, which an earlier, acknowledged batch stored.
    Healed {
        address: Address,
        location: Location,
    },
    /// These copies have been laid end to end in a new container, which all 12 owners hold durably (R11).
    Rewrite {
        into: ContainerId,
        copies: Vec<(Address, Location)>,
    },

    /// Part of the result of `epoch`'s round. It counts once a part has said that it is the `last`.
    RoundResult {
        epoch: Epoch,
        ref_counts: Vec<(Address, RefCount)>,
        last: bool,
    },
    /// Enters `epoch`, and puts the round result of the one before into effect.
    Advance {
        epoch: Epoch,
        kill: bool,
    },
}

/// All that a root request is judged by besides the state, so that a replay needs no clock and no map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub by: Arc<Grant>,
    /// By the leader's clock, unless that is far from its peers'.
    pub time_ms: u64,
    /// By the clocks of most peers. Only a request that has to do with a lock has this.
    pub witnessed_ms: Option<u64>,
}

impl Default for Stamp {
    fn default() -> Self {
        Self { by: Grant::founder().into(), time_ms: 0, witnessed_ms: None }
    }
}

/// Where `copies` come to lie when they are laid end to end in `into`.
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
