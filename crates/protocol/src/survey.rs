//! The survey (anti-entropy): compares what a supernode's disks hold with what its state says that they should hold.
//!
//! Repair is planned from the findings, in [`crate::maintenance`]. Nothing is remembered from one term to the next. A
//! leader asks every holder what it has, so it handles a crash, a rollback, a stand-in and a move in the same way,
//! without knowing which of them happened.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    QUORUM, SLOTS,
    checkpoint::Weight,
    manifest::ContainerId,
    map::{Holder, Mount, Supernode},
    report::{PossibleLoss, Spread, Survey},
    state::{Container, Damage, State},
};

/// A remounted disk counts as caught up once this much of each slot's newest data has been read and verified (R8). If
/// any of the sample is corrupt, the whole slot is verified. Otherwise the rest is left to scrubbing.
const SAMPLE_BYTES: u64 = 128 << 20;
/// Each fragment counts as at least this many bytes of the sample, since verifying it has a fixed cost.
const MIN_FRAGMENT_COST: u64 = 512;

/// What one disk has of one slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    pub mount: Mount,
    /// The disk has joined the term of the leader that asked.
    pub joined: bool,
    pub full: bool,
    /// The free space that a batch's new blocks may use.
    pub spare_bytes: u64,
    pub containers: BTreeMap<ContainerId, Held>,
    /// Like [`Held::checked`], for the log and its checkpoint. `None` while the disk lacks any run of the checkpoint.
    pub log_checked: Option<u64>,
    pub log_bytes: u64,
    /// The size of the checkpoint that the log follows.
    pub checkpoint: Weight,
}

impl Inventory {
    pub fn empty(mount: Mount) -> Self {
        let (containers, checkpoint) = Default::default();
        Self {
            mount,
            joined: false,
            full: false,
            spare_bytes: 0,
            containers,
            log_checked: None,
            log_bytes: 0,
            checkpoint,
        }
    }

    fn whole(&self, id: ContainerId, container: &Container) -> Option<Held> {
        self.containers.get(&id).copied().filter(|held| held.length >= container.length)
    }
}

/// One disk's file of one container.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    pub length: u32,
    /// The scrub pass in which the file was last written or verified, if that was under the present mount.
    pub checked: Option<u64>,
    /// The file dates from before a split, and stays until all supernodes that inherited it have released it.
    pub shared: bool,
}

/// What a leader has heard from the holders of one slot.
#[derive(Clone, Debug, Default)]
pub struct Holdings {
    /// The owner's latest answer in this term.
    pub owner: Option<Inventory>,
    /// The owner did not answer this time. Whether it is down is for the coordinator to say.
    pub silent: bool,
    /// The inventories of the previous owners that answered this time.
    pub previous_owners: Vec<(Holder, Inventory)>,
    /// Corruption has been found on the owner's disk, so all its files must be verified.
    pub distrusted: bool,
}

impl Holdings {
    /// The owner's inventory, if the owner can be given work.
    pub fn answering(&self) -> Option<&Inventory> {
        self.owner.as_ref().filter(|_| !self.silent)
    }
}

/// What an owner has of one container.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Possession {
    Lacks,
    /// The owner has a file, which must be verified before it counts.
    Unproven,
    /// The owner has the container. The number is the scrub pass in which the file was last verified.
    Holds(Option<u64>),
}

/// Which disks hold one container. Containers whose blocks are all damaged get no finding.
#[derive(Clone, Debug)]
pub struct Finding {
    pub id: ContainerId,
    pub container: Container,
    pub sound_blocks: u32,
    pub owners: [Possession; SLOTS],
    pub spread: Spread,
}

impl Finding {
    pub fn fragments(&self) -> usize {
        self.spread.iter().flatten().count()
    }

    /// Whether too few fragments are in reach to read the container. Meanwhile its blocks are reported missing to
    /// writers, as damaged blocks are.
    pub fn is_out_of_reach(&self) -> bool {
        self.fragments() < QUORUM && self.container.has_data()
    }
}

/// Returns a finding for each container, newest first. `state` must date from before the holders were asked, or their
/// files may seem too short.
pub fn compare(state: &State, supernode: &Supernode, holdings: &[Holdings; SLOTS]) -> Vec<Finding> {
    let mut damaged = BTreeMap::<ContainerId, u32>::new();
    state.index.damaged().for_each(|(_, _, entry)| *damaged.entry(entry.location.container).or_default() += 1);

    let mut findings = Vec::new();
    let mut newer_bytes = 0;
    for (&id, &container) in state.index.containers().iter().rev() {
        let sound_blocks = container.blocks.saturating_sub(damaged.get(&id).copied().unwrap_or(0));
        if sound_blocks == 0 {
            continue;
        }
        let sampled = newer_bytes < SAMPLE_BYTES;
        newer_bytes += u64::from(container.length).max(u64::from(container.blocks) * MIN_FRAGMENT_COST);
        let mut finding =
            Finding { id, container, sound_blocks, owners: [Possession::Lacks; SLOTS], spread: [None; SLOTS] };
        for (slot, holdings) in holdings.iter().enumerate() {
            let previous_owner =
                holdings.previous_owners.iter().find(|(_, inventory)| inventory.whole(id, &container).is_some());
            let previous_owner_may_have_it = previous_owner.is_some()
                || holdings.previous_owners.len() < supernode.slots[slot].previous_owners.len();
            finding.owners[slot] = match holdings.owner.as_ref().map(|owner| owner.whole(id, &container)) {
                // The owner has acknowledged all of this term's containers, even if its last inventory is older.
                Some(None) if holdings.silent && id.term == supernode.term => Possession::Holds(None),
                None | Some(None) => Possession::Lacks,
                // R11: a previous owner is released only for a copy that has been verified.
                Some(Some(Held { checked: None, .. }))
                    if sampled || holdings.distrusted || previous_owner_may_have_it =>
                {
                    Possession::Unproven
                }
                Some(Some(held)) => Possession::Holds(held.checked),
            };
            let owner = holdings.owner.as_ref().filter(|_| finding.owners[slot] != Possession::Lacks);
            let owner = owner.map(|inventory| (supernode.slots[slot].owner, inventory.mount));
            finding.spread[slot] = owner.or(previous_owner.map(|(holder, inventory)| (*holder, inventory.mount)));
        }
        findings.push(finding);
    }
    findings
}

/// The part of a leader's report that follows from its findings alone.
pub fn summarize(state: &State, supernode: &Supernode, holdings: &[Holdings; SLOTS], findings: &[Finding]) -> Survey {
    let joined = |slot: usize| holdings[slot].owner.as_ref().filter(|owner| owner.joined);
    let spreads: BTreeSet<_> = findings.iter().map(|finding| finding.spread).collect();

    let caught_up = std::array::from_fn(|slot| {
        joined(slot).is_some_and(|owner| owner.log_checked.is_some())
            && findings.iter().all(|finding| matches!(finding.owners[slot], Possession::Holds(_)))
    });
    let pending = |finding: &Finding| {
        let lacking = finding.owners.iter().filter(|owner| **owner == Possession::Lacks).count();
        lacking as u64 * u64::from(finding.container.live_bytes)
    };
    let unheard = unheard(supernode, holdings);
    let mut short = BTreeMap::<Spread, u64>::new();
    for finding in findings.iter().filter(|finding| finding.is_out_of_reach()) {
        *short.entry(finding.spread).or_default() += u64::from(finding.sound_blocks);
    }
    let doubt = |(spread, blocks): (Spread, u64)| PossibleLoss {
        blocks,
        slots_needed: QUORUM - spread.iter().flatten().count(),
        unheard: unheard.iter().copied().filter(|(slot, _)| spread[usize::from(*slot)].is_none()).collect(),
    };
    let recorded = state.index.damaged().filter(|(_, damage, _)| *damage == Damage::Lost).count() as u64;
    let unconfirmed = unconfirmed(state, supernode, &unheard);
    let undecided = unconfirmed.is_some();
    let possible_losses: Vec<_> = short.into_iter().map(doubt).chain(unconfirmed).collect();
    let absent_owner_unreached = |slot: &u8| {
        let (absent_owner, answered) =
            (supernode.slots[usize::from(*slot)].absent_owner, &holdings[usize::from(*slot)].previous_owners);
        absent_owner
            .is_some_and(|absent_owner| answered.iter().all(|(previous_owner, _)| *previous_owner != absent_owner))
    };
    Survey {
        unreached_absent_owners: (0..SLOTS as u8).filter(absent_owner_unreached).collect(),
        inherits: state.contents().inherited_bytes > 0,
        spreads: spreads.into_iter().collect(),
        unjoined: (0..SLOTS as u8).filter(|slot| joined(usize::from(*slot)).is_none()).collect(),
        caught_up,
        pending_bytes: findings.iter().map(pending).sum(),
        lost_blocks: recorded + possible_losses.iter().map(|doubt| doubt.blocks).sum::<u64>(),
        possible_losses,
        undecided,
        unheard,
        ..Survey::default()
    }
}

/// Owners that have never answered in this term, and previous owners that did not answer this time.
fn unheard(supernode: &Supernode, holdings: &[Holdings; SLOTS]) -> Vec<(u8, Holder)> {
    let mut unheard = Vec::new();
    for ((index, slot), heard) in (0..).zip(&supernode.slots).zip(holdings) {
        let previous_owners = slot
            .previous_owners
            .iter()
            .filter(|previous_owner| heard.previous_owners.iter().all(|(holder, _)| holder != *previous_owner));
        let owner = heard.owner.is_none().then_some(&slot.owner);
        unheard.extend(previous_owners.chain(owner).map(|holder| (index, *holder)));
    }
    unheard
}

/// Decides whether unconfirmed blocks count as lost (R6). Normally such a block, if unreadable, was never acknowledged.
/// But with more than three previous owners away, it may have been acknowledged and be out of reach.
fn unconfirmed(state: &State, supernode: &Supernode, unheard: &[(u8, Holder)]) -> Option<PossibleLoss> {
    let casts_doubt = |(slot, holder): &(u8, Holder)| {
        let slot = &supernode.slots[usize::from(*slot)];
        slot.previous_owners.contains(holder) && !slot.is_stray(*holder)
    };
    let unheard: Vec<_> = unheard.iter().copied().filter(casts_doubt).collect();
    let slots_needed = slots_too_many(&unheard);
    let blocks = state.index.damaged().filter(|(_, damage, _)| *damage != Damage::Lost).count() as u64;
    (slots_needed > 0 && blocks > 0).then_some(PossibleLoss { blocks, slots_needed, unheard })
}

/// By how many slots the loss of these holders exceeds what a block can bear.
pub fn slots_too_many(holders: &[(u8, Holder)]) -> usize {
    let slots: BTreeSet<_> = holders.iter().map(|(slot, _)| slot).collect();
    // A node that has left two slots still had only one fragment of any block (R12).
    let nodes: BTreeSet<_> = holders.iter().map(|(_, holder)| holder.node).collect();
    slots.len().min(nodes.len()).saturating_sub(SLOTS - QUORUM)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        map::{DiskId, NodeId, Slot},
        state::tests::{Chain, FRAGMENT, at, container, leaf},
    };

    const HOLDER: Holder = Holder { node: NodeId(0), disk: DiskId(0) };

    /// Returns what slot 0's owner has of two containers (a new one that fills the sample, and an old one), and whether
    /// it has caught up. Until `change` says otherwise, the owner has joined and has verified nothing.
    fn survey(change: impl FnOnce(&mut Holdings, &mut Slot)) -> (Vec<Possession>, bool) {
        let mut chain = Chain::new();
        chain.append([leaf(0, at(container(1, 0), 0))]);
        chain.append([leaf(1, at(container(1, 1), SAMPLE_BYTES as u32 / FRAGMENT))]);
        let state = chain.state;
        let held = |(id, it): (&_, &Container)| (*id, Held { length: it.length, checked: None, shared: false });
        let containers = state.index.containers().iter().map(held).collect();
        let mut holdings: [Holdings; SLOTS] = Default::default();
        holdings[0].owner = Some(Inventory { containers, joined: true, ..Inventory::empty(Mount(0)) });
        let mut slots = std::array::from_fn(|_| Slot::new(HOLDER, None));
        change(&mut holdings[0], &mut slots[0]);

        let (prefix, start) = (state.prefix, state.position);
        let supernode = Supernode { predecessor: None, prefix, term: start.term.next(), start, leader: 0, slots };
        let findings = compare(&state, &supernode, &holdings);
        let caught_up = summarize(&state, &supernode, &holdings, &findings).caught_up[0];
        (findings.iter().map(|finding| finding.owners[0]).collect(), caught_up)
    }

    #[test]
    fn only_the_newest_files_of_a_new_mount_are_verified_unless_rot_is_found() {
        assert_eq!(survey(|_, _| {}).0, [Possession::Unproven, Possession::Holds(None)]);
        assert_eq!(survey(|heard, _| heard.distrusted = true).0, [Possession::Unproven; 2]);
    }

    #[test]
    fn every_file_that_a_previous_owner_may_have_too_is_verified() {
        let answering = survey(|heard, slot| {
            slot.previous_owners.push(HOLDER);
            heard.previous_owners.extend(heard.owner.clone().map(|same| (HOLDER, same)));
        });
        let silent = survey(|_, slot| slot.previous_owners.push(HOLDER));
        assert_eq!([answering.0, silent.0], [[Possession::Unproven; 2]; 2]);
    }

    #[test]
    fn a_new_mount_has_caught_up_once_both_its_log_and_its_newest_files_are_verified() {
        for (log, files) in [(None, Some(0)), (Some(0), None), (Some(0), Some(0))] {
            let (_, caught_up) = survey(|heard, _| {
                let owner = heard.owner.as_mut().unwrap();
                owner.log_checked = log;
                owner.containers.values_mut().for_each(|held| held.checked = files);
            });
            assert_eq!(caught_up, log.and(files).is_some());
        }
    }

    #[test]
    fn a_node_that_has_lost_two_disks_in_two_slots_has_cost_a_block_one_fragment() {
        let holder = |(slot, node): (u8, _)| (slot, Holder { node: NodeId(node), disk: DiskId(slot.into()) });
        let too_many = |nodes: [_; 4]| slots_too_many(&Vec::from_iter((0..).zip(nodes).map(holder)));
        assert_eq!([[1, 2, 3, 4], [1, 2, 3, 3]].map(too_many), [1, 0]);
    }
}
