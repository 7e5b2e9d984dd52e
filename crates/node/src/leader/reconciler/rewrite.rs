//! Rewriting: moving live blocks into a new container, for compaction, a split or a change of parity.
//!
//! Most blocks are *recoded*: the leader reads them, erasure codes them in stripes, and sends each owner its row. The
//! others keep their fragments, which each owner copies on its own disk. Either way the index entries move only once all
//! 12 owners have the new container durably (R11).

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use gridvault_api::Parity;
use gridvault_block::{Address, Compressed};
use gridvault_protocol::{
    SLOTS,
    erasure::{Payload, encode_stripe},
    health::{Event, FailedRead},
    invariant,
    maintenance::Urgency,
    manifest::{ContainerId, Location, Record, rewritten},
    state::State,
    survey::NEARLY_FULL_PERCENT,
};
use gridvault_wire::{
    Fault,
    peer::{Recoded, Wanted},
};

use super::{
    Reconciler,
    maintenance::{ALL_SLOTS, Share},
};
use crate::{
    budget::{hurried_once, rest},
    gather::{Progress, Purpose, Shortfall},
};

/// On disks with room for so many containers, rewrites do not get in each other's way.
const AMPLE_CONTAINERS: u64 = 64;
/// A rewrite with longer rows makes several containers, so that each row fits in a message. That is over a quarter of the
/// longest container, or they would be merged again.
const MAX_ROW_BYTES: usize = 24 << 20;

/// A block that is to be recoded, where it lies, and the parity that it is to have.
pub type Recoding = (Address, Location, Parity);

#[derive(Clone, Copy)]
pub struct Priority {
    pub urgency: Urgency,
    /// See [`Recoded::leaves_room`].
    pub leaves_room: bool,
}

/// A container that is being made. The copied fragments come first in each file, and then the recoded ones.
struct NewContainer {
    id: ContainerId,
    copied_length: u32,
    rows: [Vec<u8>; SLOTS],
    /// Each block with its old and its new location.
    moves: Vec<(Address, Location, Location)>,
}

impl NewContainer {
    fn length(&self) -> u32 {
        self.copied_length + self.rows[0].len() as u32
    }

    /// Erasure codes one of the [`stripes`], and appends its fragments.
    fn add(&mut self, stripe: &[Recoding], blocks: &[Compressed]) {
        let ((encoded, payloads), offset) = (encode_stripe(blocks, stripe[0].2), self.length());
        for (&(address, from, _), payload) in stripe.iter().zip(payloads) {
            invariant!("R11", payload.digest == from.payload.digest, "block {address} would get another's fragments");
            self.moves.push((address, from, Location { container: self.id, offset, payload }));
        }
        (0..SLOTS).for_each(|slot| self.rows[slot].extend_from_slice(encoded.fragment(slot)));
    }
}

impl Reconciler {
    /// Makes a new container of `copies` and `recodings`, and commits the move. Blocks keep their order, so that those
    /// which were written together can still be read together. Nothing moves if any of them cannot be read.
    pub(super) async fn rewrite(
        &self,
        state: &State,
        copies: Vec<(Address, Location)>,
        recodings: Vec<Recoding>,
        priority: Priority,
    ) -> Result<(), Fault> {
        let mut parts = runs(&recodings, MAX_ROW_BYTES, |_, _| true).into_iter();
        self.rewrite_part(state, copies, parts.next().unwrap_or_default(), priority).await?;
        for part in parts {
            self.rewrite_part(state, Vec::new(), part, priority).await?;
        }
        Ok(())
    }

    async fn rewrite_part(
        &self,
        state: &State,
        copies: Vec<(Address, Location)>,
        recodings: &[Recoding],
        priority: Priority,
    ) -> Result<(), Fault> {
        let turn =
            hurried_once(|| self.is_space_awaited(), priority.urgency, |urgency| self.budget.turn_to_recode(urgency));
        let _turn = if recodings.is_empty() { None } else { Some(turn.await) };
        let into = self.chain.pins.new_container(self.chain.supernode.term);
        let written = self.write_container(state, into, copies, recodings, priority).await;
        let record = written.inspect_err(|_| self.chain.pins.unpin(into))?;
        // Even if this fails, the record may end up in the chain, so the container must stay pinned for now.
        self.sequencer.record(record).await.inspect_err(|_| self.chain.pins.abandon(into))?;
        self.chain.pins.unpin(into);
        gridvault_protocol::mark("a rewritten container");
        Ok(())
    }

    /// Has all 12 owners store the container, and returns the record that puts it to use.
    async fn write_container(
        &self,
        state: &State,
        into: ContainerId,
        copies: Vec<(Address, Location)>,
        recodings: &[Recoding],
        Priority { urgency, leaves_room }: Priority,
    ) -> Result<Record, Fault> {
        let is_copyable = copies.iter().all(|(_, from)| from.payload.stripe.is_none());
        invariant!("R11", is_copyable, "a stripe would be copied once for each of its blocks");
        let moves = Vec::from_iter(rewritten(into, &copies));
        let wanted =
            Vec::from_iter(moves.iter().map(|&(_, from, to)| Wanted { from, offset: to.offset, damaged: false }));
        let copied_length = moves.last().map_or(0, |(_, _, to)| to.end());
        let row_bytes = recodings.iter().map(new_share).sum();
        let rows = std::array::from_fn(|_| Vec::with_capacity(row_bytes));
        let mut new = NewContainer { id: into, copied_length, rows, moves };
        // Each step costs each source a seek, which takes as long as reading a piece.
        let stripes_in_a_step = 2 * self.limits.piece_bytes / self.limits.stripe_length();
        for step in stripes(recodings, self.limits.stripe_length()).chunks(stripes_in_a_step) {
            let blocks = self.read(state, &step.concat(), urgency).await?;
            let step = Vec::from_iter(step.iter().map(|stripe| stripe.to_vec()));
            let add = move || {
                let mut blocks = blocks.into_iter();
                step.iter().for_each(|stripe| new.add(stripe, &Vec::from_iter(blocks.by_ref().take(stripe.len()))));
                new
            };
            new = self.host.compute_bulk(add).await;
            gridvault_protocol::mark("a recoded container");
        }

        let (length, mut rows) = (new.length(), new.rows.map(Bytes::from));
        for slots in self.turns_of_owners()? {
            let share = |slot: u8| {
                let sources = recodings.iter().map(|(_, from, _)| from.container).collect();
                let recoded = Recoded { sources, leaves_room, row: rows[usize::from(slot)].clone() };
                Share { length, parity_four: 0, wanted: wanted.clone(), recoded }
            };
            let fill = |urgency| self.fill(into, share, &slots, urgency);
            let filled = hurried_once(|| self.is_space_awaited(), urgency, fill).await?.filled;
            self.record_losses(filled.unreadable_among(&copies), &filled).await?;
            slots.iter().for_each(|slot| rows[usize::from(*slot)] = Bytes::new());
        }
        Ok(if recodings.is_empty() { Record::Rewrite { into, copies } } else { Record::Moved(new.moves) })
    }

    /// Reads blocks as a client's gateway would.
    pub(super) async fn gather(
        &self,
        locations: &[Location],
        urgency: Urgency,
    ) -> Result<Vec<Result<Compressed, Shortfall>>, Fault> {
        let bytes = locations.iter().map(|it| it.payload.compressed_bytes as usize).sum();
        hurried_once(|| self.is_space_awaited(), urgency, |urgency| self.budget.spend(bytes, urgency)).await;
        // The owners pay for these bytes when they fill. One that waited for its budget now would be decoded around.
        // So the reads of all rewrites have one share of a disk's time, apart from their writes.
        let purpose = Purpose::Background(Urgency::Awaited);
        let (supernode, reading) = (self.chain.in_map()?, Progress::default());
        let blocks = self.block_reader.gather_many(&[(&supernode, locations.to_vec())], purpose, &reading).await;
        rest(reading.load(), urgency.max(Urgency::of_freeing_space(self.free_percent.load(Relaxed)))).await;
        Ok(blocks)
    }

    /// A block that cannot be read has repair check its container (R10).
    async fn read(&self, state: &State, blocks: &[Recoding], urgency: Urgency) -> Result<Vec<Compressed>, Fault> {
        let read = self.gather(&Vec::from_iter(blocks.iter().map(|(_, location, _)| *location)), urgency).await?;
        let check = |(read, &(address, location, _)): (Result<_, _>, _)| {
            if let Err(Shortfall { has_bad_slot: true, met_rot, .. }) = read {
                self.reach.handle(Event::ReadFailed(state, &[FailedRead { address, location, met_rot }]));
            }
            read.map_err(|_| Fault::NotNow(format!("block {address} could not be read")))
        };
        read.into_iter().zip(blocks).map(check).collect()
    }

    /// Whether backups are about to fill a disk. Work that frees space then has no budget in bytes (R13).
    pub(super) fn is_space_awaited(&self) -> bool {
        self.free_percent.load(Relaxed) < NEARLY_FULL_PERCENT && self.budget.is_busy()
    }

    /// The groups of slots in which a rewrite's owners get their copies, one group after another.
    ///
    /// A rewrite needs room on all 12 disks. If each gave its last room to whichever leaders asked first, every rewrite
    /// might fail on some disk, again and again. So scarce room is taken as locks are: in one order for all (R13).
    fn turns_of_owners(&self) -> Result<Vec<Vec<u8>>, Fault> {
        let container_length = u64::from(self.map.current()?.settings.container_length());
        if self.chain.peers.spare_bytes() >= AMPLE_CONTAINERS * container_length {
            return Ok(vec![ALL_SLOTS.into()]);
        }
        let mut slots = ALL_SLOTS;
        slots.sort_by_key(|slot| self.chain.peers.shards[usize::from(*slot)].holder);
        Ok(slots.map(|slot| vec![slot]).into())
    }
}

fn new_share(&(_, from, parity): &Recoding) -> usize {
    Payload { parity, ..from.payload }.share_bytes() as usize
}

/// Cuts `recodings` into runs that are to have one parity, and fragments of at most `length`. A block without data stays
/// by itself, since it must never depend on fragments.
fn stripes(recodings: &[Recoding], length: usize) -> Vec<&[Recoding]> {
    let has_data = |(_, from, _): &Recoding| from.payload.compressed_bytes > 0;
    runs(recodings, length, |last, next| last.2 == next.2 && has_data(last) && has_data(next))
}

/// Cuts `recodings` where neighbours do not belong together, or where their shares would add up to over `length`.
fn runs(recodings: &[Recoding], length: usize, belong: impl Fn(&Recoding, &Recoding) -> bool) -> Vec<&[Recoding]> {
    let mut so_far = 0;
    let goes_on = |last: &Recoding, next: &Recoding| {
        so_far += new_share(last);
        let goes_on = so_far + new_share(next) <= length && belong(last, next);
        so_far *= usize::from(goes_on);
        goes_on
    };
    recodings.chunk_by(goes_on).collect()
}
