//! Decides whether a disk may delete one of its container files. A disk deletes a file only when the leader of every
//! supernode that may use it agrees (R11), and the last copies of damaged blocks are never deleted (R20).

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    SLOTS,
    health::Surveyed,
    manifest::ContainerId,
    map::{Holder, Supernode},
    state::State,
    survey::{Finding, Held, Inventory},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReleaseDecision {
    Keep,
    Delete,
    /// Keep it until the slot's owner has caught up, and the leader knows that nothing is lost.
    AskAgain,
    /// Keep it: the map does not count on this disk, but it may have the last copy of a damaged block's fragment.
    LastCopy,
}

/// What a leader bases its decision on.
pub struct Releaser<'a> {
    /// The supernode as the current map has it, in the leader's term.
    pub supernode: &'a Supernode,
    /// New containers that are being written, and that the state may come to name. Read them no later than `state`.
    pub pinned: &'a BTreeSet<ContainerId>,
    pub state: &'a State,
    /// For each slot, whether its owner still works, and this leader has seen it with verified copies of all its files.
    pub caught_up: [bool; SLOTS],
    /// The containers that have damaged blocks, of which `caught_up` says nothing.
    pub damaged: &'a BTreeSet<ContainerId>,
    /// Some block has too few fragments on the working disks in the leader's reach.
    pub has_lost_blocks: bool,
    /// This leader has a survey without losses, and has just heard that enough of the disks in it still work. Not
    /// knowing of a loss is not enough for any disk but an owner to delete a file.
    pub has_ruled_out_losses: bool,
    /// The files that are [`redundant`] or [`passed_on`], and whose slot's owner has just been heard to work.
    pub redundant: &'a BTreeSet<HeldFile>,
}

/// One disk's file of a container, with its slot.
pub type HeldFile = (Holder, ContainerId, u8);

impl Releaser<'_> {
    pub fn decide(&self, holder: Holder, container: ContainerId, slot: u8) -> ReleaseDecision {
        let Some(holders) = self.supernode.slots.get(usize::from(slot)) else { return ReleaseDecision::Keep };
        if container.term > self.supernode.term || self.pinned.contains(&container) {
            return ReleaseDecision::Keep;
        }
        let is_in_use = self.state.index.containers().contains_key(&container);
        if is_in_use && self.redundant.contains(&(holder, container, slot)) && holders.previous_owners.contains(&holder)
        {
            return ReleaseDecision::Delete;
        }
        // A container that is no longer in use has been rewritten, and so may still have fragments of a lost block.
        // Only the owner is sure to have taken part in the rewrite.
        if holders.names(holder.disk) {
            return match holder.disk == holders.owner.disk {
                _ if is_in_use => ReleaseDecision::Keep,
                true => ReleaseDecision::Delete,
                false if self.has_lost_blocks => ReleaseDecision::Keep,
                false => self.unless_in_doubt(),
            };
        }
        if self.has_lost_blocks || self.damaged.contains(&container) {
            return ReleaseDecision::LastCopy;
        }
        // That the map has dropped this holder is not enough: this leader must have seen the owner's copy.
        if self.caught_up[usize::from(slot)] { self.unless_in_doubt() } else { ReleaseDecision::AskAgain }
    }

    fn unless_in_doubt(&self) -> ReleaseDecision {
        if self.has_ruled_out_losses { ReleaseDecision::Delete } else { ReleaseDecision::AskAgain }
    }
}

/// A second copy of a lost block's fragment is worth its room, unless that is scarce.
fn is_crowded(disk: &Inventory) -> bool {
    disk.free_percent < 50
}

/// The containers that have blocks which are damaged or out of reach. A rescue may have moved others out of them, so any
/// byte of their files may be of use.
fn troubled(Surveyed { state, findings, .. }: Surveyed) -> BTreeSet<ContainerId> {
    let short = findings.iter().filter(|finding| finding.is_out_of_reach()).map(|finding| finding.id);
    short.chain(state.index.damaged().map(|(.., entry)| entry.location.container)).collect()
}

/// The files that a slot's owner is to *take over* from crowded previous owners: to copy with all their garbage and their
/// corrupt fragments, so that they become [`redundant`].
pub fn to_take_over(surveyed: Surveyed) -> BTreeSet<HeldFile> {
    let (troubled, mut files) = (troubled(surveyed), BTreeSet::new());
    for (slot, holdings) in (0..).zip(surveyed.holdings) {
        for (holder, disk) in holdings.previous_owners.iter().filter(|(_, disk)| is_crowded(disk)) {
            files.extend(troubled.iter().filter(|id| disk.containers.contains_key(id)).map(|id| (*holder, *id, slot)));
        }
    }
    files
}

/// Those files of the `superseded` owners that can do nothing for a lost block. Strays are left out, since their files may
/// be from before a rewrite (R20). For any other file, one of these is enough:
///
/// - The slot's owner has a verified fragment of every block of the supernode, the lost ones included.
/// - The owner has verified all that the file has, and none of that is damaged or out of reach.
/// - The owner has `taken_over` every byte of it.
pub fn redundant(
    surveyed: Surveyed,
    superseded: &[(u8, Holder)],
    taken_over: &BTreeSet<HeldFile>,
) -> BTreeSet<HeldFile> {
    let (Surveyed { state, supernode, holdings, .. }, troubled) = (surveyed, troubled(surveyed));
    let mut ends = BTreeMap::from_iter(state.index.containers().iter().map(|(id, container)| (*id, container.length)));
    for (_, _, entry) in state.index.damaged() {
        ends.entry(entry.location.container).and_modify(|end| *end = entry.location.end().max(*end));
    }
    let ends_in_reach = |id: ContainerId, file: &Held| {
        let undamaged = surveyed.finding(id).filter(|finding| finding.sound_blocks == finding.container.blocks);
        undamaged.and_then(|it| it.shortage.as_ref()).is_some_and(|it| it.reach.union(file.limit()) == it.reach)
    };
    let mut files = BTreeSet::new();
    for &(slot, holder) in superseded {
        let (holders, holdings) = (&supernode.slots[usize::from(slot)], &holdings[usize::from(slot)]);
        let disk = holdings.previous_owners.iter().find(|(it, disk)| *it == holder && is_crowded(disk));
        let owner = holdings.answering().filter(|_| !holders.strays.contains(&holder.disk) && !holdings.distrusted);
        let (Some((_, disk)), Some(owner)) = (disk, owner) else { continue };
        let has_all =
            |(id, end): (&_, &u32)| owner.containers.get(id).is_some_and(|it| is_whole(it) && it.length >= *end);
        let lacks_nothing = ends.iter().all(has_all);
        for (&id, old) in disk.containers.iter().filter(|(id, _)| ends.contains_key(id)) {
            let Some(new) = owner.containers.get(&id) else { continue };
            let is_covered = new.checked.is_some() && new.reaches(old.limit()) && !old.has_gap && !old.has_side_files;
            let is_redundant = lacks_nothing
                || (!troubled.contains(&id) && has_all((&id, &ends[&id])))
                || (is_covered && is_whole(new) && ends_in_reach(id, old))
                || (is_covered && taken_over.contains(&(holder, id, slot)));
            files.extend(is_redundant.then_some((holder, id, slot)));
        }
    }
    files
}

/// The files that previous owners which are nearly full have passed on, in a supernode that has lost nothing. Otherwise a move
/// would free no space until it is over, and moves that had filled the disks between them would wait for each other.
pub fn passed_on(Surveyed { state, supernode, holdings, findings }: Surveyed) -> BTreeSet<HeldFile> {
    let mut files = BTreeSet::new();
    if state.index.damaged().next().is_some() || findings.iter().any(Finding::is_out_of_reach) {
        return files;
    }
    // R12: the owner's node may also have the only fragment of another slot.
    let is_on_twelve_nodes =
        |it: &&Finding| BTreeSet::from_iter(it.spread.iter().flatten().map(|(holder, _)| holder.node)).len() == SLOTS;
    let open = state.index.open_container().map(|(id, _)| id);
    for ((index, slot), holdings) in (0..).zip(&supernode.slots).zip(holdings) {
        let owner = holdings.answering().filter(|it| !it.is_distrusted && !holdings.distrusted);
        let Some(owner) = owner.filter(|_| slot.absent_owner.is_none()) else { continue };
        let has_all = |it: &&Finding| {
            owner.containers.get(&it.id).is_some_and(|file| is_whole(file) && file.length >= it.container.length)
        };
        for (holder, disk) in
            holdings.previous_owners.iter().filter(|(it, disk)| disk.is_nearly_full() && !slot.is_stray(*it))
        {
            let kept = findings.iter().filter(|it| Some(it.id) != open && disk.containers.contains_key(&it.id));
            files.extend(kept.filter(has_all).filter(is_on_twelve_nodes).map(|it| (*holder, it.id, index)));
        }
    }
    files
}

fn is_whole(file: &Held) -> bool {
    file.checked.is_some() && !file.has_holes && !file.has_gap && !file.has_side_files && !file.has_rot
}

#[cfg(test)]
mod tests {
    use super::{ReleaseDecision::*, *};
    use crate::{
        map::{DiskId, NodeId, Slot, Term},
        state::tests::{Chain, at, container, leaf},
    };

    #[test]
    fn r11_a_file_goes_only_if_the_state_has_done_with_it_or_the_owner_was_seen_to_have_it() {
        let [owner, previous_owner, dropped] =
            [0, 1, 2].map(|node| Holder { node: NodeId(node), disk: DiskId(node.into()) });
        let [live, emptied, pinned, later] = [container(1, 0), container(1, 1), container(2, 0), container(3, 0)];
        let mut chain = Chain::new();
        chain.append([leaf(0, at(live, 0))]);
        let (state, prefix, start) = (&chain.state, chain.state.prefix, chain.state.position);
        let slots = std::array::from_fn(|_| Slot { previous_owners: vec![previous_owner], ..Slot::new(owner, None) });
        let supernode = &Supernode { predecessor: None, prefix, term: Term(2), start, leader: 0, slots };
        let (caught_up, damaged) = (std::array::from_fn(|slot| slot == 1), &BTreeSet::new());
        let (pins, has_lost_blocks, has_ruled_out_losses) = (&[pinned].into(), false, true);
        let releaser = Releaser {
            supernode,
            pinned: pins,
            state,
            caught_up,
            damaged,
            has_lost_blocks,
            has_ruled_out_losses,
            redundant: &BTreeSet::new(),
        };

        assert_eq!([live, emptied, pinned, later].map(|id| releaser.decide(owner, id, 1)), [Keep, Delete, Keep, Keep]);
        assert_eq!(
            [owner, previous_owner, dropped].map(|holder| releaser.decide(holder, live, 1)),
            [Keep, Keep, Delete]
        );
        assert_eq!([0, 12].map(|slot| releaser.decide(dropped, live, slot)), [AskAgain, Keep]);
        assert_eq!(releaser.decide(Holder { node: NodeId(9), ..owner }, live, 1), Keep, "the owner's disk has moved");
        assert_eq!(Releaser { damaged: &[live].into(), ..releaser }.decide(dropped, live, 1), LastCopy);
        let after_a_loss = Releaser { has_lost_blocks: true, ..releaser };
        assert_eq!(after_a_loss.decide(dropped, live, 1), LastCopy);

        let holders = [owner, previous_owner, dropped];
        assert_eq!(holders.map(|holder| releaser.decide(holder, emptied, 0)), [Delete, Delete, AskAgain]);
        assert_eq!(holders.map(|holder| after_a_loss.decide(holder, emptied, 1)), [Delete, Keep, LastCopy]);
        let handed_over =
            Releaser { redundant: &[(previous_owner, live, 1), (previous_owner, emptied, 1)].into(), ..after_a_loss };
        assert_eq!(holders.map(|holder| handed_over.decide(holder, live, 1)), [Keep, Delete, LastCopy]);
        assert_eq!(handed_over.decide(previous_owner, live, 0), Keep);
        assert_eq!(handed_over.decide(previous_owner, emptied, 1), Keep, "it may have an older coding");
        let unsure = Releaser { has_ruled_out_losses: false, ..releaser };
        assert_eq!(holders.map(|holder| unsure.decide(holder, emptied, 1)), [Delete, AskAgain, AskAgain]);
    }
}
