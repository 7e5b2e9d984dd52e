//! Rewriting: moving live blocks into a new container, for compaction, a split or a change of parity.
//!
//! Most blocks keep their fragments, which each owner copies on its own disk. The others are *recoded*: the leader reads
//! them, erasure codes them as it would a write, and sends each owner its row. Either way the index entries move only
//! once all 12 owners have the new container durably (R11).

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use gridvault_api::Parity;
use gridvault_block::{Address, Compressed};
use gridvault_protocol::{
    SLOTS,
    erasure::{Encoded, Rows},
    health::{Event, FailedRead},
    invariant,
    maintenance::Urgency,
    manifest::{ContainerId, Location, Record, rewritten},
    state::State,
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
    budget::hurried_once,
    gather::{Purpose, Shortfall},
};

/// On disks with room for so many containers, rewrites do not get in each other's way.
const AMPLE_CONTAINERS: u64 = 64;

/// A block that is to be recoded, where it lies, and the parity that it is to have.
pub type Recoding = (Address, Location, Parity);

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

    /// Erasure codes blocks that are to have one parity, and appends their fragments.
    fn add(&mut self, recodings: &[Recoding], blocks: &[Compressed]) {
        let blocks = blocks.iter().zip(recodings.iter().map(|(.., parity)| *parity));
        let mut rows = Rows::for_blocks(blocks.clone());
        blocks.for_each(|(block, parity)| rows.add(block, parity));
        for (&(address, from, _), encoded @ Encoded { payload, .. }) in recodings.iter().zip(rows.finish()) {
            invariant!("R11", payload.digest == from.payload.digest, "block {address} would get another's fragments");
            self.moves.push((address, from, Location { container: self.id, offset: self.length(), payload }));
            (0..SLOTS).for_each(|slot| self.rows[slot].extend_from_slice(encoded.fragment(slot)));
        }
    }
}

impl Reconciler {
    /// Makes one new container of `copies` and `recodings`, and commits the move. Blocks keep their order, so that those
    /// which were written together can still be read together. Nothing moves if any of them cannot be read.
    pub(super) async fn rewrite(
        &self,
        state: &State,
        copies: Vec<(Address, Location)>,
        recodings: Vec<Recoding>,
        urgency: Urgency,
    ) -> Result<(), Fault> {
        let _turn = if recodings.is_empty() { None } else { Some(self.budget.turn_to_recode().await) };
        let into = self.chain.pins.new_container(self.chain.supernode.term);
        let written = self.write_container(state, into, copies, &recodings, urgency).await;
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
        urgency: Urgency,
    ) -> Result<Record, Fault> {
        let moves = Vec::from_iter(rewritten(into, &copies));
        let wanted =
            Vec::from_iter(moves.iter().map(|&(_, from, to)| Wanted { from, offset: to.offset, damaged: false }));
        let copied_length = moves.last().map_or(0, |(_, _, to)| to.end());
        let mut new = NewContainer { id: into, copied_length, rows: Default::default(), moves };
        for step in steps(recodings, self.limits.batch_bytes) {
            let read = hurried_once(|| self.is_space_awaited(), urgency, |urgency| self.read(state, step, urgency));
            let (blocks, step) = (read.await?, step.to_vec());
            let add = move || {
                new.add(&step, &blocks);
                new
            };
            new = self.host.compute_bulk(add).await;
            gridvault_protocol::mark("a recoded container");
        }

        let (length, rows) = (new.length(), new.rows.map(Bytes::from));
        let share = |slot: u8| {
            let sources = recodings.iter().map(|(_, from, _)| from.container).collect();
            Share { length, wanted: wanted.clone(), recoded: Recoded { sources, row: rows[usize::from(slot)].clone() } }
        };
        for slots in self.turns_of_owners()? {
            let fill = |urgency| self.fill(into, share, &slots, urgency);
            let filled = hurried_once(|| self.is_space_awaited(), urgency, fill).await?.filled;
            self.record_losses(filled.unreadable_among(&copies), &filled).await?;
        }
        Ok(if recodings.is_empty() { Record::Rewrite { into, copies } } else { Record::Moved(new.moves) })
    }

    /// Reads blocks as a client's gateway would. One that cannot be read has repair check its container (R10).
    async fn read(&self, state: &State, blocks: &[Recoding], urgency: Urgency) -> Result<Vec<Compressed>, Fault> {
        let locations = Vec::from_iter(blocks.iter().map(|(_, location, _)| *location));
        // The leader receives each byte, and sends it on with its parity.
        let cost = |it: &Location| it.payload.compressed_bytes as usize * 5 / 2;
        self.budget.spend(locations.iter().map(cost).sum(), urgency).await;
        let read = self.block_reader.gather(&self.chain.in_map()?, &locations, Purpose::Background(urgency)).await;
        let check = |(read, &(address, location, _)): (Result<_, _>, _)| {
            if let Err(Shortfall { has_bad_slot: true, met_rot, .. }) = read {
                self.reach.handle(Event::ReadFailed(state, &[FailedRead { address, location, met_rot }]));
            }
            read.map_err(|_| Fault::NotNow(format!("block {address} could not be read")))
        };
        read.into_iter().zip(blocks).map(check).collect()
    }

    /// Whether backups are about to fill a disk. Work that frees space then has no budget (R13).
    pub(super) fn is_space_awaited(&self) -> bool {
        self.is_nearly_full.load(Relaxed) && self.budget.is_busy()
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

/// Cuts `recodings` into runs of about `bytes` that are to have one parity.
fn steps(recodings: &[Recoding], bytes: usize) -> Vec<&[Recoding]> {
    let mut so_far = 0;
    let goes_on = |(_, last, parity): &Recoding, (_, _, next): &Recoding| {
        so_far += last.payload.compressed_bytes as usize;
        let goes_on = so_far < bytes && parity == next;
        so_far *= usize::from(goes_on);
        goes_on
    };
    recodings.chunk_by(goes_on).collect()
}
