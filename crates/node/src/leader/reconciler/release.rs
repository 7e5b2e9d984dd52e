//! Telling holders what they may delete (R11). They ask, in `peer/sweep.rs`, and are nudged when there is cause to.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use gridvault_protocol::{
    SLOTS,
    manifest::ContainerId,
    map::Supernode,
    release::{Releaser, Ruling},
    state::State,
    survey::Holdings,
};
use gridvault_wire::{
    Fault,
    leader::{AskRelease, Release},
    peer::{CheckDisk, Shard, Sweep},
};

use super::SHORT_REST;
use crate::{
    leader::{Chain, Leader, OPENING_TIMEOUT},
    wait::within,
};

/// Well within what the holder that asks for a release waits.
const CHECK_DISK_TIMEOUT: Duration = Duration::from_secs(2);

impl Leader {
    pub async fn release(self: Arc<Self>, request: AskRelease) -> Result<Release, Fault> {
        let AskRelease { term, map_version, holder, mount, chain, files, .. } = request;
        within(OPENING_TIMEOUT, "the map", self.map.wait_until(|map| map.version >= map_version)).await?;
        let supernode = self.in_map().ok().filter(|supernode| supernode.term == term).ok_or(Fault::Fenced)?;
        // A rebuilt map may have taken a rescue back, and the next may keep a batch that this leader's state lacks.
        if self.supernode.predecessor.is_none() && supernode.start != self.supernode.start {
            return Err(Fault::Fenced);
        }
        // The last survey may be from before an owner failed, and then this disk may have its slot's last copies (R20).
        let owner_works = join_all(self.peers.shards.map(async |shard| {
            let is_stray = !supernode.slots[usize::from(shard.slot)].names(holder.disk);
            is_stray
                && files.iter().any(|(_, slot)| *slot == shard.slot)
                && self.rpc.ask(shard.holder.node, &CheckDisk(shard), CHECK_DISK_TIMEOUT).await.is_ok()
        }))
        .await;
        // In this order: a container is unpinned only after the state that names it has been published.
        let pinned = self.pins.pinned();
        let Chain { state, open } = within(OPENING_TIMEOUT, "the leader", self.chain_where(|_| true)).await?;
        let survey = self.reconciler.survey().unwrap_or_default();
        let releaser = Releaser {
            supernode: &supernode,
            pinned: &pinned,
            state: &state,
            caught_up: std::array::from_fn(|slot| survey.caught_up[slot] && owner_works[slot] && !survey.check_pending),
            damaged: &state.index.damaged().map(|(_, _, entry)| entry.location.container).collect(),
            has_lost_blocks: survey.lost_blocks > 0,
        };
        let rulings: Vec<_> = files.iter().map(|&(id, slot)| releaser.rule(holder, id, slot)).collect();
        let mut is_wanted = false;
        for (file, _) in files.iter().zip(&rulings).filter(|(_, ruling)| **ruling == Ruling::LastCopy) {
            is_wanted |= self.reconciler.strays.lock().offer(holder, mount, *file, releaser.has_lost_blocks);
        }

        // Once the term is open all 12 owners have the log, under this very prefix, but perhaps not its checkpoint.
        let safe = open && self.reconciler.logs_whole.load(Relaxed);
        let spare_log = chain != supernode.prefix || supernode.slots.iter().all(|slot| slot.owner.disk != holder.disk);
        Ok(Release {
            files: rulings.iter().map(|ruling| *ruling == Ruling::Delete).collect(),
            log: spare_log && safe,
            ask_again: rulings.contains(&Ruling::AskAgain) || is_wanted || (spare_log && !safe),
            keeps_last_copies: rulings.contains(&Ruling::LastCopy),
        })
    }

    /// Tells those that have files which the chain no longer names. Returns whether any of those is ours alone.
    pub(super) async fn nudge_holders(
        &self,
        state: &State,
        supernode: &Supernode,
        holdings: &[Holdings; SLOTS],
    ) -> bool {
        let (pinned, now) = (self.pins.pinned(), self.chain());
        let state = now.as_ref().map_or(state, |chain| &chain.state);
        let (mut nudges, mut unswept) = (Vec::new(), false);
        for shard in Shard::all_of(supernode) {
            let slot = &holdings[usize::from(shard.slot)];
            let previous_owner =
                slot.previous_owners.iter().find(|(holder, _)| *holder == shard.holder).map(|(_, inventory)| inventory);
            let inventory = if shard.is_owners(supernode) { slot.answering() } else { previous_owner };
            let Some(inventory) = inventory else { continue };
            let needed = |id: &ContainerId| pinned.contains(id) || state.index.containers().contains_key(id);
            let spare: Vec<_> = inventory.containers.iter().filter(|(id, _)| !needed(id)).collect();
            unswept |= shard.is_owners(supernode) && spare.iter().any(|(_, held)| !held.shared);
            if !spare.is_empty() {
                nudges.push(async move { self.rpc.ask(shard.holder.node, &Sweep(shard), SHORT_REST).await });
            }
        }
        join_all(nudges).await;
        unswept
    }
}
