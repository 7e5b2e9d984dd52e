//! Strays: disks that the map no longer names in a slot, and that turn up with fragments of damaged blocks. These may
//! be the last copies, which are never deleted (R20).
//!
//! A leader learns of a stray when the disk asks whether it may delete those files. The leader then has the coordinator
//! make the disk a previous owner, so that reads and repairs use it. Nothing here decides what is deleted, so a mistake
//! can only delay a repair.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    manifest::ContainerId,
    map::{Holder, Mount, Supernode},
    state::State,
};

#[derive(Default)]
pub(super) struct Strays {
    /// The disks that are to become previous owners, each with its slot.
    wanted: BTreeSet<(u8, Holder)>,
    /// For each stray, its mount when it turned up, and those of its files that a repair has read since.
    consulted: BTreeMap<Holder, (Mount, BTreeSet<(ContainerId, u8)>)>,
}

impl Strays {
    pub fn wanted(&self) -> Vec<(u8, Holder)> {
        self.wanted.iter().copied().collect()
    }

    /// Notes that a disk has a file with damaged blocks, and returns whether the disk is wanted as a previous owner.
    ///
    /// While blocks are lost, the disk is always wanted. A block that is only unconfirmed was probably never
    /// acknowledged, and must not keep the grid from settling, so for such a block each mount of the disk is consulted
    /// only once.
    pub fn offer(&mut self, holder: Holder, mount: Mount, file: (ContainerId, u8), has_lost_blocks: bool) -> bool {
        let consulted = self.consulted.entry(holder).or_insert((mount, BTreeSet::new()));
        if consulted.0 != mount {
            *consulted = (mount, BTreeSet::new());
        }
        let is_wanted = has_lost_blocks || !consulted.1.contains(&file);
        self.wanted.extend(is_wanted.then_some((file.1, holder)));
        is_wanted
    }

    /// Asks for disks that may have no file to turn up with, but whose word on a block is needed (R6).
    pub fn recall(&mut self, possible_holders: BTreeSet<(u8, Holder)>) {
        self.wanted.extend(possible_holders);
    }

    /// Notes that a slot's owner has asked `previous_owner` for all the fragments that it lacks of `file`.
    pub fn note_consulted(&mut self, previous_owner: Holder, file: (ContainerId, u8)) {
        self.consulted.entry(previous_owner).and_modify(|(_, files)| _ = files.insert(file));
    }

    /// Call this after a survey. Forgets the strays that `supernode` now names, and the containers that are gone.
    pub fn note_surveyed(&mut self, supernode: &Supernode, state: &State) {
        self.wanted.retain(|(slot, holder)| !supernode.slots[usize::from(*slot)].names(holder.disk));
        for (_, files) in self.consulted.values_mut() {
            files.retain(|(container, _)| state.index.containers().contains_key(container));
        }
    }
}
