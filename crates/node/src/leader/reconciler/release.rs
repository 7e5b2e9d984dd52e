//! Releases: telling disks which of their files they may delete.
//!
//! A disk deletes nothing without a release from the leader (R11). Disks ask for releases when they sweep
//! (`peer/sweep.rs`), and the reconciler prompts a sweep when it sees files that are no longer needed. The rules
//! themselves are in `protocol/release.rs`.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use gridvault_protocol::{
    QUORUM, SLOTS, invariant,
    manifest::ContainerId,
    map::{Holder, Map, Mount, Slot, Supernode},
    release::{HeldFile, ReleaseDecision, Releaser},
    report::{Spread, Survey},
    state::State,
    survey::Holdings,
};
use gridvault_wire::{
    Fault,
    leader::{AskRelease, Release},
    peer::{CheckDisk, Shard, Sweep},
};

use super::{RETRY_PAUSE, Reconciler};
use crate::{
    leader::chain::{OPENING_TIMEOUT, Snapshot},
    wait::within,
};

/// Well below the timeout of the disk that is asking for a release.
const CHECK_DISK_TIMEOUT: Duration = Duration::from_secs(2);

impl Reconciler {
    /// Answers a disk that asks which of its files it may delete, and whether it may delete its log.
    pub async fn release(&self, request: AskRelease) -> Result<Release, Fault> {
        let AskRelease { term, map_version, holder, mount, chain, files, .. } = request;
        within(OPENING_TIMEOUT, "the map", self.map.wait_until(|map| map.version >= map_version)).await?;
        let supernode = self.chain.in_map().ok().filter(|supernode| supernode.term == term).ok_or(Fault::Fenced)?;
        // A registry rebuild may have changed where this term starts. The next term may then keep a batch that this
        // leader's state lacks, so this leader cannot tell which files are needed.
        if self.chain.supernode.predecessor.is_none() && supernode.start != self.chain.supernode.start {
            return Err(Fault::Fenced);
        }
        // The last survey may be from before some holders failed, and then the asking disk may have the last copies of
        // its slot (R20). So check now that they still work, if that is all that keeps it from deleting a file.
        let hangs_on_it = |survey: &Survey| {
            let Some(snapshot) = self.chain.snapshot() else { return false };
            // A disk that keeps last copies asks again with each new map, and each check costs every holder a seek.
            let damaged = damaged_containers(&snapshot.state);
            let is_spare = |&(id, slot): &(ContainerId, u8)| match supernode.slots.get(usize::from(slot)) {
                Some(it) if !it.names(holder.disk) => {
                    survey.caught_up[usize::from(slot)] && !survey.check_pending && !damaged.contains(&id)
                }
                Some(it) => it.owner.disk != holder.disk && !snapshot.state.index.containers().contains_key(&id),
                None => false,
            };
            (!has_lost_blocks(survey, &snapshot.state) && files.iter().any(is_spare))
                || !self.redundant_among(holder, &files, survey, &snapshot.state).is_empty()
        };
        let working = match self.last_survey().filter(hangs_on_it) {
            Some(survey) => self.check_disks(&supernode, &survey).await,
            None => BTreeSet::new(),
        };
        let owner_works =
            supernode.slots.each_ref().map(|slot| slot.mount.is_some_and(|it| working.contains(&(slot.owner, it))));
        // Read the pins before the state: a container is unpinned only after the state that names it is published.
        let pinned = self.chain.pins.pinned();
        let Snapshot { state, open } =
            within(OPENING_TIMEOUT, "the leader", self.chain.snapshot_where(|_| true)).await?;
        let survey = self.last_survey().unwrap_or_default();
        let is_in_reach = |spread: &Spread| spread.iter().flatten().filter(|it| working.contains(it)).count() >= QUORUM;
        let mut redundant = self.redundant_among(holder, &files, &survey, &state);
        redundant.retain(|(.., slot)| owner_works[usize::from(*slot)]);
        let releaser = Releaser {
            redundant: &redundant,
            supernode: &supernode,
            pinned: &pinned,
            state: &state,
            caught_up: std::array::from_fn(|slot| survey.caught_up[slot] && owner_works[slot] && !survey.check_pending),
            damaged: &damaged_containers(&state),
            has_lost_blocks: has_lost_blocks(&survey, &state),
            // What has been written since the survey is on the owners.
            has_ruled_out_losses: owner_works.iter().filter(|works| **works).count() >= QUORUM
                && survey.spreads.iter().all(is_in_reach)
                && !self.reach.read().has_suspects(),
        };
        let decisions: Vec<_> = files.iter().map(|&(id, slot)| releaser.decide(holder, id, slot)).collect();
        for (&(id, slot), _) in files.iter().zip(&decisions).filter(|(_, it)| **it == ReleaseDecision::Delete) {
            let is_needed = |it: &Slot| {
                it.owner.disk == holder.disk || (it.names(holder.disk) && !redundant.contains(&(holder, id, slot)))
            };
            let is_holder = supernode.slots.get(usize::from(slot)).is_some_and(is_needed);
            let is_in_use = pinned.contains(&id) || (is_holder && state.index.containers().contains_key(&id));
            invariant!("R11", !is_in_use, "{holder:?} would be told to delete slot {slot} of {id:?}, which is in use");
        }
        let mut is_wanted = false;
        for (file, _) in files.iter().zip(&decisions).filter(|(_, decision)| **decision == ReleaseDecision::LastCopy) {
            is_wanted |= self.reach.write().offer_stray(holder, mount, *file, releaser.has_lost_blocks);
        }

        // Once the term is open all 12 owners have its log, but perhaps not yet the checkpoint before the log (R3).
        let safe = open && self.logs_whole.load(Relaxed);
        let spare_log = chain != supernode.prefix || supernode.slots.iter().all(|slot| slot.owner.disk != holder.disk);
        // Only its own log says where blocks lie in containers that have been rewritten since the disk left (R20).
        let must_wait = decisions.contains(&ReleaseDecision::AskAgain);
        let keeps_last_copies = decisions.contains(&ReleaseDecision::LastCopy)
            || (spare_log && releaser.has_lost_blocks && decisions.contains(&ReleaseDecision::Keep));
        // The disk remembers the answer for its own map. A later map may name the disk again, and the next drop it again.
        let is_provisional =
            spare_log && decisions.contains(&ReleaseDecision::Keep) && self.map.current()?.version != map_version;
        Ok(Release {
            files: decisions.iter().map(|decision| *decision == ReleaseDecision::Delete).collect(),
            log: spare_log && safe && !must_wait && !keeps_last_copies,
            ask_again: must_wait || is_provisional || is_wanted || (spare_log && !safe),
            keeps_last_copies,
            damaged: files.iter().map(|(id, _)| *id).filter(|id| releaser.damaged.contains(id)).collect(),
        })
    }

    /// Those of a disk's `files` that the last survey found redundant, unless some doubt has come up since.
    fn redundant_among(
        &self,
        holder: Holder,
        files: &[(ContainerId, u8)],
        survey: &Survey,
        state: &State,
    ) -> BTreeSet<HeldFile> {
        let (redundant, damaged) = &*self.redundant.lock();
        let is_stale = survey.check_pending
            || survey.has_quarantine
            || redundant.is_empty()
            || state.index.damaged().count() != *damaged;
        files
            .iter()
            .map(|&(id, slot)| (holder, id, slot))
            .filter(|file| !is_stale && redundant.contains(file))
            .collect()
    }

    /// Returns which of the disks that `survey` counts on, and of the owners, work right now.
    async fn check_disks(&self, supernode: &Supernode, survey: &Survey) -> BTreeSet<(Holder, Mount)> {
        let counted: BTreeSet<_> = survey.spreads.iter().flatten().flatten().map(|(holder, _)| *holder).collect();
        let is_peer = |shard: &Shard| shard.is_owners(supernode) && self.chain.peers.mounted[usize::from(shard.slot)];
        let check = async |shard: Shard| {
            let mount = self.rpc.ask(shard.holder.node, &CheckDisk(shard), CHECK_DISK_TIMEOUT).await.ok()?;
            Some((shard.holder, mount))
        };
        let shards = Shard::all_of(supernode).filter(|shard| is_peer(shard) || counted.contains(&shard.holder));
        join_all(shards.map(check)).await.into_iter().flatten().collect()
    }

    /// Prompts a sweep on each disk that has containers which the state no longer names. Returns whether some owner has
    /// such a container that it does not share with another supernode.
    pub(super) async fn prompt_sweeps(
        &self,
        state: &State,
        supernode: &Supernode,
        holdings: &[Holdings; SLOTS],
    ) -> bool {
        let (pinned, now) = (self.chain.pins.pinned(), self.chain.snapshot());
        let state = now.as_ref().map_or(state, |now| &now.state);
        let (mut sweeps, mut unswept) = (Vec::new(), false);
        for shard in Shard::all_of(supernode) {
            let slot = &holdings[usize::from(shard.slot)];
            let previous_owner =
                slot.previous_owners.iter().find(|(holder, _)| *holder == shard.holder).map(|(_, inventory)| inventory);
            let inventory = if shard.is_owners(supernode) { slot.answering() } else { previous_owner };
            // A home that is only slow or full is up, so an erasure waits for it as for an owner.
            let is_home = supernode.slots[usize::from(shard.slot)].absent_owner == Some(shard.holder);
            let is_erasing = |map: Arc<Map>| {
                let is_up = inventory.is_some() || map.sidelined.contains_key(&shard.holder);
                map.is_erasing() && !map.loss_suspected && is_home && is_up
            };
            let is_erasing = self.map.current().is_ok_and(is_erasing);
            let Some(inventory) = inventory else {
                unswept |= is_erasing;
                continue;
            };
            let needed = |id: &ContainerId| pinned.contains(id) || state.index.containers().contains_key(id);
            let spare: Vec<_> = inventory.containers.iter().filter(|(id, _)| !needed(id)).collect();
            unswept |= (shard.is_owners(supernode) || is_erasing) && spare.iter().any(|(_, held)| !held.shared);
            let is_redundant = |id: &ContainerId| self.redundant.lock().0.contains(&(shard.holder, *id, shard.slot));
            if !spare.is_empty() || inventory.containers.keys().any(is_redundant) {
                sweeps.push(async move { self.rpc.ask(shard.holder.node, &Sweep(shard), RETRY_PAUSE).await });
            }
        }
        join_all(sweeps).await;
        unswept
    }
}

fn damaged_containers(state: &State) -> BTreeSet<ContainerId> {
    state.index.damaged().map(|(_, _, entry)| entry.location.container).collect()
}

/// Lost lists do not count, just as they do not for the coordinator, which would drop each disk that this leader asks
/// back. Their files are kept as those of [`damaged_containers`].
fn has_lost_blocks(survey: &Survey, state: &State) -> bool {
    survey.is_short_of_fragments() || state.index.losses().next().is_some()
}
