//! To a disk, as the holder of a supernode's log and fragments.

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use gridvault_api::Pace;
use gridvault_block::{Address, Domain};
pub use gridvault_platform::Reach;
use gridvault_protocol::{
    checkpoint::Checkpoint,
    locate::Whereabouts,
    manifest::{ContainerId, Location},
    map::{Holder, Position, Supernode, Term},
    prefix::Prefix,
};
pub use gridvault_protocol::{
    maintenance::Urgency,
    survey::{Held, Inventory},
};
use serde::{Deserialize, Serialize};

use crate::rpc::requests;

requests! {
    20: Join => Joined, on Append;
    21: Append => Room, on Append;
    22: Confirm => (), on Control;
    23: Checkpointing => (), on Append;

    24: Compare => Comparison, on Read;
    25: ReadLog => Bytes, on Read;
    26: ReadRun => Bytes, on Copy;
    27: Find => Vec<Option<Whereabouts>>, on Read;
    28: ReadFragments => FragmentsRead, on Read;
    29: CopyFragments => FragmentsRead, on Copy;

    30: TakeInventory => Inventory, on Read;
    31: Fill => Filled, on Background;
    32: CheckLog => (), on Background;
    33: Sweep => (), on Control;
    34: Ping => (), on Control;
    35: CheckDisk => (), on Read;
    39: AskBases => Vec<(Prefix, Option<Checkpoint>)>, on Read;
}

/// One slot of one supernode on one disk, in the sender's term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub holder: Holder,
    pub prefix: Prefix,
    pub term: Term,
    pub slot: u8,
}

impl Shard {
    /// Of every holder of every slot, each slot's owner first.
    pub fn all_of(supernode: &Supernode) -> impl Iterator<Item = Self> {
        let Supernode { prefix, term, .. } = *supernode;
        let slots = supernode.slots.iter().zip(0..);
        slots.flat_map(move |(holders, slot)| holders.holders().map(move |holder| Self { holder, prefix, term, slot }))
    }

    /// Rather than a previous owner's.
    pub fn is_owners(&self, supernode: &Supernode) -> bool {
        supernode.slots.get(usize::from(self.slot)).is_some_and(|slot| slot.owner == self.holder)
    }
}

/// Has an owner make its log end exactly where the term starts, and take the term's batches from then on.
/// It acts on its own saved map, never on the sender's word.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join(pub Shard);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Joined {
    Done,
    /// Ask again. For as long as this number moves, the peer is not stuck.
    Copying {
        copied_bytes: u64,
    },
}

/// One batch, for one peer. The reply means that it is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub shard: Shard,
    /// A frame, which goes into the log as it is.
    pub manifest: Bytes,
    pub fragments: Option<Fragments>,
    /// `Bulk` if other leaders are likely to send theirs just now: on the beat, or for the same write.
    pub pace: Pace,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fragments {
    pub container: ContainerId,
    pub offset: u32,
    #[serde(deserialize_with = "gridvault_block::zero_copy::bytes")]
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// What the next batch's new blocks may take of the disk, and 0 if that is full. Other records are still stored,
    /// out of its reserve.
    pub spare_bytes: u64,
}

/// R7: succeeds if the disk has joined the term and has not been fenced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Confirm(pub Shard);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpointing(pub Shard, pub CheckpointStep);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CheckpointStep {
    /// A piece of the run that the next checkpoint adds.
    Write { run: u64, offset: u64, bytes: Bytes },
    /// Makes all its runs durable, and checks those that are new to the disk.
    Seal(Checkpoint),
    /// Drops the log up to the checkpoint, which all 12 peers have sealed (R3).
    Trim(Checkpoint),
}

/// Asks whether a disk has the log of `prefix`, or of an ancestor, as far as `end`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Compare {
    pub holder: Holder,
    pub prefix: Prefix,
    pub end: Position,
    /// The last positions of the sender's own log, newest first.
    pub mine: Vec<Position>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Comparison {
    /// The log to copy from.
    pub prefix: Prefix,
    pub base: Option<Checkpoint>,
    /// The first of the sender's positions that this log passes through on its way to `end`.
    pub shared: Option<Position>,
}

/// Some of the frames that follow `after`, none of them past `end`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLog {
    pub holder: Holder,
    pub prefix: Prefix,
    pub after: Position,
    pub end: Position,
}

/// Asks which checkpoints a disk has all the runs of: that of `prefix`, and those of its ancestors.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskBases {
    pub holder: Holder,
    pub prefix: Prefix,
}

/// One piece of a checkpoint's run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRun {
    pub holder: Holder,
    pub prefix: Prefix,
    pub run: u64,
    pub offset: u64,
    /// `None` if a term cannot open without it, and then no budget holds it back.
    pub urgency: Option<Urgency>,
}

/// Locates blocks from the disk's own checkpoint and log, which may be behind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Find {
    pub holder: Holder,
    pub prefix: Prefix,
    pub domain: Domain,
    pub addresses: Vec<Address>,
}

/// Fragments, unchecked, of any of the disk's supernodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadFragments {
    pub holder: Holder,
    pub spans: Vec<FragmentSpan>,
    pub reach: Reach,
}

/// Where one fragment lies on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FragmentSpan {
    pub prefix: Prefix,
    pub container: ContainerId,
    pub slot: u8,
    pub offset: u32,
    pub length: u32,
}

impl FragmentSpan {
    pub fn of(prefix: Prefix, slot: u8, location: &Location) -> Self {
        let Location { container, offset, payload, .. } = *location;
        Self { prefix, container, slot, offset, length: payload.fragment_bytes() }
    }

    pub fn range(&self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.length)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FragmentsRead {
    /// Of each span in `bytes`, or `None` where the disk has none.
    pub places: Vec<Option<Range<u32>>>,
    #[serde(deserialize_with = "gridvault_block::zero_copy::bytes")]
    pub bytes: Bytes,
}

impl FragmentsRead {
    pub fn into_fragments(self) -> impl Iterator<Item = Option<Bytes>> {
        let Self { places, bytes } = self;
        places.into_iter().map(move |place| {
            let place = place.map(|place| place.start as usize..place.end as usize)?;
            bytes.get(place).map(|fragment| bytes.slice_ref(fragment))
        })
    }
}

/// The same, under the holder's budget (R13).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyFragments(pub ReadFragments, pub Urgency);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeInventory(pub Shard);

/// Has an owner make its file of a container hold these fragments, verified and durable.
///
/// It takes each from the cheapest source: its own disk, a previous owner, or nine other slots. This one request is
/// scrubbing, repair, hand-back, migration, compaction and the second half of a split.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fill {
    pub shard: Shard,
    pub container: ContainerId,
    /// The least length of the file.
    pub length: u32,
    pub wanted: Vec<Wanted>,
    pub urgency: Urgency,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Wanted {
    /// Where the fragment is now: in the same container, unless this is a rewrite.
    pub from: Location,
    pub offset: u32,
    /// It may leave a hole. If any other is unreadable, the file stays as it was.
    pub damaged: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Filled {
    /// Indexes of the wanted fragments for which fewer than 9 others could be found.
    pub unreadable: Vec<u32>,
    /// The file was there, with bad fragments in it.
    pub was_rotten: bool,
    /// Some damaged block is among the unreadable only because an owner did not answer.
    pub in_doubt: bool,
    /// Those that were asked for an unreadable block, and did not answer.
    pub silent: BTreeSet<Holder>,
    /// The previous owners of the owner's slot that have answered for every fragment that the owner still lacks.
    pub consulted: BTreeSet<Holder>,
}

/// Has an owner fetch what it lacks of its checkpoint, and read that and its log through. If they have rotted it drops
/// them, and leaves the term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckLog(pub Shard);

/// Succeeds if an owner is still in the term, and its disk answers a read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckDisk(pub Shard);

/// Tells a holder that it has files which it would be allowed to delete, if it asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sweep(pub Shard);

/// Tells a node that is busy from one that is gone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ping;
