//! Requests to a peer, which is a disk that holds a supernode's log and fragments: replication, catch-up, reads and
//! repair.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use gridvault_api::{Grant, Issued, Listing, Pace, Parity, Root};
use gridvault_block::{Address, Domain};
use gridvault_platform::Lane;
pub use gridvault_platform::Reach;
use gridvault_protocol::{
    SLOTS,
    checkpoint::Checkpoint,
    leaderless::{Newest, Standing},
    locate::BlockLocation,
    maintenance::Load,
    manifest::{ContainerId, Location},
    map::{Holder, Mount, NodeId, Position, Supernode, Term},
    placement::Remains,
    prefix::Prefix,
};
pub use gridvault_protocol::{
    maintenance::Urgency,
    survey::{Held, Inventory},
};
use serde::{Deserialize, Serialize};

use crate::{
    access::{ReadDomains, ReadTokens},
    leader::{List, LookUp, Unreadable},
    rpc::requests,
};

requests! {
    20: Join => Joined, on Append;
    21: Append => FreeSpace, on Append;
    22: Confirm => (), on Control;
    36: ConfirmAll => Vec<bool>, on Ask;
    70: Attest => Attestation, on Control;
    72: MarkFailedReads => (), on Ask;
    38: IsAppending => bool, on Append;

    24: Compare => Comparison, on Read;
    25: ReadLog => Bytes, on Read;
    27: Find => Vec<Option<BlockLocation>>, on Read;
    28: ReadFragments => FragmentsRead, on Read;
    29: CopyFragments => FragmentsRead, on Copy;

    30: TakeInventory => Inventory, on Read;
    152: SurveyItself => Option<Position>, on Background;
    31: Fill => Filled, on Background;
    23: Checkpointing => (), on Background;
    32: CheckLog => (), on Background;
    33: Sweep => (), on Control;
    34: Ping => (), on Control;
    35: CheckDisk => Mount, on Read;
    39: AskBases => Vec<(Prefix, Option<Checkpoint>)>, on Read;

    110: Testify => Testified, on Control;
    115: TellEnd => (Position, Mount), on Control;
    116: Salvage => Option<Remains>, on Read;
    111: AtPeer<LookUp> => Option<Root>, on Ask;
    112: AtPeer<List> => Listing, on Ask;
    113: AtPeer<ReadTokens> => Vec<Issued>, on Ask;
    114: AtPeer<ReadDomains> => BTreeMap<String, Domain>, on Ask;
}

/// Asks whether a peer is still at work on its log. This travels behind the batch that the leader is waiting for, so
/// `false` means that the batch or its reply was lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsAppending(pub Shard);

/// One slot of one supernode on one disk, in the sender's term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub holder: Holder,
    pub prefix: Prefix,
    pub term: Term,
    pub slot: u8,
}

impl Shard {
    /// The shard of every holder of every slot. Within a slot, the owner comes before the previous owners.
    pub fn all_of(supernode: &Supernode) -> impl Iterator<Item = Self> {
        let Supernode { prefix, term, .. } = *supernode;
        let slots = supernode.slots.iter().zip(0..);
        slots.flat_map(move |(holders, slot)| holders.holders().map(move |holder| Self { holder, prefix, term, slot }))
    }

    /// Whether the shard's holder is the slot's current owner, rather than a previous owner.
    pub fn is_owners(&self, supernode: &Supernode) -> bool {
        supernode.slots.get(usize::from(self.slot)).is_some_and(|slot| slot.owner == self.holder)
    }

    /// Whether the shard's holder is the slot's owner, and has a mount in the term.
    pub fn is_peers(&self, supernode: &Supernode) -> bool {
        self.is_owners(supernode) && supernode.slots[usize::from(self.slot)].mount.is_some()
    }
}

/// Makes an owner join a term: it truncates or extends its log to end exactly where the term starts, and accepts the
/// term's batches from then on. The owner goes by its own saved map, and never trusts the sender's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join(pub Shard);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Joined {
    Done,
    /// The peer is still copying the log, so ask again. It is making progress as long as `copied_bytes` changes.
    Copying {
        copied_bytes: u64,
    },
}

/// Replicates one batch to one peer. The reply means that the batch is durable there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub shard: Shard,
    /// The batch's manifest as an encoded frame, which the peer appends to its log unchanged.
    pub manifest: Bytes,
    pub fragments: Option<Fragments>,
    /// `Bulk` if other leaders are likely to send batches at the same moment, so that the disk can commit them as a
    /// group.
    pub pace: Pace,
}

/// One peer's fragments of a batch, and where they go in a container.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fragments {
    pub container: ContainerId,
    pub offset: u32,
    #[serde(with = "gridvault_block::zero_copy")]
    pub bytes: Bytes,
}

/// A disk's free space, which it reports in reply to each [`Append`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FreeSpace {
    /// The space that the next batch's new blocks may use, or 0 if the disk is full. A full disk still stores other
    /// records, in its reserve.
    pub spare_bytes: u64,
}

/// Asks whether the leader's term is still current (R7). Succeeds if the disk has joined the term and has not been
/// fenced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Confirm(pub Shard);

/// A gateway's [`Confirm`] for many slots of one node. The reply says for each whether it succeeded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmAll(pub Vec<Shard>);

/// Succeeds if a disk works now, and its node knows of no later terms than these. Asked before a writer is told that a
/// block is stored (R6, R10).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attest {
    pub holder: Holder,
    pub terms: Vec<(Prefix, Term)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attestation {
    pub mount: Mount,
}

/// Has an owner keep on its disk that reads of these containers have failed, until the map has noted that (R10).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkFailedReads {
    pub shard: Shard,
    pub containers: Vec<ContainerId>,
    /// To be passed on, if the sender could not reach the leader.
    pub for_leader: Option<(NodeId, Unreadable)>,
    /// This holder sent a corrupt fragment.
    pub was_rotten: bool,
}

/// Polls a peer for a lookup without a leader (R7). It refuses if it knows of a later term or of another `start`, or that
/// the caller's token has been revoked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Testify {
    pub shard: Shard,
    pub start: Position,
    pub by: Arc<Grant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testified {
    pub last: Position,
    pub standing: Standing,
    pub mount: Mount,
}

/// Asks where a disk's log of a supernode ends, in whatever term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TellEnd {
    pub holder: Holder,
    pub prefix: Prefix,
    pub by: Arc<Grant>,
}

/// Asks what a disk's log says of a supernode that is about to be abandoned. `None` if it has no log of that life.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Salvage {
    pub holder: Holder,
    pub prefix: Prefix,
    pub life: u8,
}

/// Has a peer answer in its leader's place, as of the batch that a poll has found. The question is addressed to the
/// peer's own mount.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AtPeer<Q> {
    pub newest: Newest,
    pub question: Q,
}

/// Makes a peer carry out one step of writing a checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpointing(pub Shard, pub CheckpointStep);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CheckpointStep {
    /// Writes a piece of the sorted run that the next checkpoint adds.
    Write { run: u64, offset: u64, bytes: Bytes },
    /// Makes all the checkpoint's runs durable, and verifies those that are new to the disk.
    Seal(Checkpoint),
    /// Drops the log up to the checkpoint, which all 12 peers have sealed (R3).
    Trim(Checkpoint),
    /// Deletes a run that some peer could not write, and that will therefore never be sealed.
    Discard { run: u64 },
    /// Succeeds if the disk has room for a run of so many bytes. It writes nothing.
    CheckRoom { bytes: u64 },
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

/// The reply to [`Compare`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Comparison {
    /// The prefix of the log to copy from.
    pub prefix: Prefix,
    pub base: Option<Checkpoint>,
    /// The newest of the sender's positions that this log also contains on its way to `end`.
    pub shared: Option<Position>,
}

/// Reads the next log frames after `after`. The reply may stop early, and never goes past `end`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLog {
    pub holder: Holder,
    pub prefix: Prefix,
    pub after: Position,
    pub end: Position,
}

/// Asks which complete checkpoints a disk has, for `prefix` and for its ancestors.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskBases {
    pub holder: Holder,
    pub prefix: Prefix,
}

/// Reads one piece of a checkpoint's run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRun {
    pub holder: Holder,
    pub prefix: Prefix,
    pub run: u64,
    pub offset: u64,
    pub length: u32,
    /// `None` if a term cannot open without this run, or a client waits for it. The read is then exempt from the
    /// background budget.
    pub urgency: Option<Urgency>,
}

impl crate::Request for ReadRun {
    const KIND: u8 = 26;
    const LANE: Lane = Lane::Copy;
    type Reply = Bytes;

    /// Copies that wait for the budget may fill their lane.
    fn lane(&self) -> Lane {
        if self.urgency.is_none() { Lane::Read } else { Self::LANE }
    }
}

/// Locates blocks from the disk's own checkpoint and log, which may be behind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Find {
    pub holder: Holder,
    pub prefix: Prefix,
    pub domain: Domain,
    pub addresses: Vec<Address>,
}

/// Reads fragments of any of the disk's supernodes. The disk does not verify them: the reader must.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadFragments {
    pub holder: Holder,
    pub spans: Vec<FragmentSpan>,
    pub reach: Reach,
    /// How long ago the read that needs these fragments began. A busy disk serves the oldest first.
    pub waited: Duration,
    /// The token of the client that reads, if one does. Its gateway may not have heard that it is revoked.
    pub token: Option<gridvault_api::Serial>,
}

/// Where one fragment lies on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FragmentSpan {
    pub prefix: Prefix,
    pub container: ContainerId,
    pub slot: u8,
    pub offset: u32,
    pub length: u32,
    /// Of its block, since a part of a file may have only the fragments of 8+4 blocks.
    pub parity: Parity,
}

impl FragmentSpan {
    pub fn of(prefix: Prefix, slot: u8, location: &Location) -> Self {
        let Location { container, offset, payload, .. } = *location;
        Self { prefix, container, slot, offset, length: payload.fragment_bytes(), parity: payload.parity }
    }

    pub fn range(&self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.length)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FragmentsRead {
    /// Where each requested fragment is in `bytes`, or `None` if the disk does not have it. A disk cannot verify
    /// fragments, so if it has several copies of one they lie end to end, for `Payload::good_copy` to choose from.
    pub places: Vec<Option<Range<u32>>>,
    /// The indexes of the fragments that could not be read, for a reason that may pass. Their places are empty.
    pub unread: Vec<u32>,
    /// Some read has failed, so zeros may stand for bad sectors.
    pub has_errors: bool,
    /// The disk takes no writes. So what it lacks may still be in a journal that it could not replay.
    pub has_failed: bool,
    /// The disk has lately answered some client's read with [`Fault::Queued`](crate::Fault::Queued).
    pub has_a_queue: bool,
    /// At the gateway of the disk's node, no read has lately waited long.
    pub gateway_is_free: bool,
    /// How long a client's read has taken at the disk.
    pub took_ms: u32,
    /// For background work, which rests by it before its next read (R13).
    pub load: Load,
    #[serde(with = "gridvault_block::zero_copy")]
    pub bytes: Bytes,
}

impl FragmentsRead {
    pub fn into_fragments(self) -> impl Iterator<Item = Option<Bytes>> {
        let Self { places, bytes, .. } = self;
        places.into_iter().map(move |place| {
            let place = place.map(|place| place.start as usize..place.end as usize)?;
            bytes.get(place).map(|fragment| bytes.slice_ref(fragment))
        })
    }
}

/// Like [`ReadFragments`], but rate-limited by the holder's background budget (R13).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyFragments(pub ReadFragments, pub Urgency);

/// Asks a holder which container files it has, for the leader's survey.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeInventory(pub Shard);

/// Asks an owner whether all of a supernode's blocks are coded 8+4, and it has a fragment of each. If so, it says where its
/// log ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SurveyItself(pub Shard);

/// Makes an owner's file of a container hold the wanted fragments, verified and durable.
///
/// The owner takes each fragment from the cheapest source: its own disk, a previous owner, or Reed-Solomon decoding
/// from nine other slots. This one request implements scrubbing, repair, migration, compaction and the second half of a
/// split.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fill {
    pub shard: Shard,
    pub container: ContainerId,
    /// The minimum length of the file.
    pub length: u32,
    /// If this is more, the file goes on so far, with only the fragments of 8+4 blocks.
    pub parity_four: u32,
    pub wanted: Vec<Wanted>,
    pub recoded: Recoded,
    pub urgency: Urgency,
    /// The slots whose owners the leader does not hear either. They may be gone for good, so a fill does not fail for
    /// their silence, but names the fragments that it cannot get without them.
    pub absent: [bool; SLOTS],
    /// Previous owners that are asked only for what cannot be decoded.
    pub last_resorts: Vec<Holder>,
    /// Previous owners whose files are to be copied whole, with their garbage and their corrupt fragments.
    pub takes_over: Vec<Holder>,
}

impl Fill {
    /// The same without the recoded fragments, if it has any. That only asks whether the owner is still at work.
    pub fn reminder(&self) -> Option<Self> {
        let recoded = || Recoded { row: Bytes::new(), ..self.recoded.clone() };
        (!self.recoded.row.is_empty()).then(|| Self { recoded: recoded(), wanted: Vec::new(), ..self.clone() })
    }

    pub fn is_reminder(&self) -> bool {
        self.recoded.row.is_empty() && !self.recoded.sources.is_empty()
    }

    /// The containers that its blocks are in now, with repeats.
    pub fn sources(&self) -> impl Iterator<Item = ContainerId> {
        self.wanted.iter().map(|wanted| wanted.from.container).chain(self.recoded.sources.iter().copied())
    }
}

/// Fragments that the leader has coded anew for a rewrite. They lie at the end of the new file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recoded {
    /// The containers that those blocks are leaving.
    pub sources: BTreeSet<ContainerId>,
    /// The rewrite takes room for good, and can wait. A disk that is nearly full refuses it (R13).
    pub leaves_room: bool,
    #[serde(with = "gridvault_block::zero_copy")]
    pub row: Bytes,
}

/// One fragment that a [`Fill`] must put at `offset`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Wanted {
    /// Where the fragment is now: in the same container, unless this is a rewrite.
    pub from: Location,
    pub offset: u32,
    /// The block is damaged, so its fragment may be left as a hole. Any other fragment that is unreadable leaves a
    /// gap, beyond which the file does not count.
    pub damaged: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Filled {
    /// Indexes of the wanted fragments for which too few others could be found.
    pub unreadable: Vec<u32>,
    /// The file existed, and had corrupt fragments in it.
    pub was_rotten: bool,
    /// Some damaged block is among the unreadable only because an owner did not answer.
    pub in_doubt: bool,
    /// The holders that were asked for an unreadable block's fragments, and did not answer.
    pub silent: BTreeSet<Holder>,
    /// The previous owners of the owner's slot that have answered for every fragment that the owner still lacks.
    pub consulted: BTreeSet<Holder>,
    /// Those of [`Fill::takes_over`] that have no byte which the owner lacks, up to the end of its file.
    pub taken_over: Vec<Holder>,
}

/// Makes an owner fetch any missing runs of its checkpoint, and verify the checkpoint and its log. If they are corrupt,
/// the owner drops them and leaves the term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckLog(pub Shard);

/// Gives a holder's mount, if its disk works and answers a read. An owner must also still be in the term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckDisk(pub Shard);

/// Tells a holder that it has files which are no longer needed, so that it asks for their release and deletes them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sweep(pub Shard);

/// A liveness check, which distinguishes a busy node from a dead one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ping;
