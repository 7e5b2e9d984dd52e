//! Container files: which file holds a slot's fragments, before and after a split, and which have been verified.

use std::collections::BTreeMap;

use gridvault_platform::MAX_MESSAGE_BYTES;
use gridvault_protocol::{SLOTS, manifest::ContainerId, map::Term, prefix::Prefix};
use gridvault_wire::{Fault, peer::Shard};
use parking_lot::Mutex;

use crate::store::{ChainFile, FileName, MAX_WHOLE_BYTES, Volume};

/// The highest offset in a container file: four times the largest length at which a container is closed. A fill has to
/// hold a whole file in memory.
const MAX_FILE_BYTES: u32 = 256 << 20;
const _: () = assert!(MAX_FILE_BYTES as u64 + MAX_MESSAGE_BYTES as u64 <= MAX_WHOLE_BYTES);

/// Refuses a slot or an offset that no container can have.
pub(super) fn check_place(shard: &Shard, offset: u32) -> Result<(), Fault> {
    match usize::from(shard.slot) < SLOTS && offset <= MAX_FILE_BYTES {
        true => Ok(()),
        false => Err(Fault::Malformed(format!("no container has an offset {offset} in a slot {}", shard.slot))),
    }
}

/// The scrub pass in which each file was last known to be good, for the blocks under some prefix.
///
/// Deliberately not durable: after a restart, nothing on the disk has been checked (R8).
#[derive(Default)]
pub(super) struct Checks(Mutex<BTreeMap<(Prefix, u8), SlotChecks>>);

type SlotChecks = BTreeMap<ContainerId, Check>;

struct Check {
    pass: u64,
    /// Set if the file lacks fragments of damaged blocks. The check then holds only in this term, since a later term
    /// may have found those blocks whole while another disk had the slot.
    only_in: Option<Term>,
}

/// What is known of one file.
#[derive(Clone, Copy, Default)]
pub(super) struct Known {
    /// The scrub pass in which it was last found good.
    pub checked: Option<u64>,
    /// It was last left without fragments of damaged blocks, in whichever term.
    pub has_holes: bool,
}

impl Checks {
    pub fn note(&self, shard: &Shard, container: ContainerId, pass: u64) {
        self.insert(shard, container, Check { pass, only_in: None });
    }

    pub fn note_with_holes(&self, shard: &Shard, container: ContainerId, pass: u64) {
        self.insert(shard, container, Check { pass, only_in: Some(shard.term) });
    }

    fn insert(&self, shard: &Shard, container: ContainerId, check: Check) {
        self.0.lock().entry((shard.prefix, shard.slot)).or_default().insert(container, check);
    }

    /// What is known of the shard's files, inherited ones included.
    pub fn of(&self, shard: &Shard) -> BTreeMap<ContainerId, Known> {
        let know = |(id, check): (&ContainerId, &Check)| {
            let checked = check.only_in.is_none_or(|term| term == shard.term).then_some(check.pass);
            (*id, Known { checked, has_holes: check.only_in.is_some() })
        };
        let checks = self.0.lock();
        let mut lineage = shard.prefix.lineage().filter_map(|prefix| checks.get(&(prefix, shard.slot)));
        let mut all = BTreeMap::from_iter(lineage.next().into_iter().flatten().map(know));
        for (id, older) in lineage.flatten().map(know) {
            let known = all.entry(id).or_insert(older);
            known.checked = known.checked.max(older.checked);
        }
        all
    }

    /// Forgets all that was known of a file that is kept under `chain`.
    pub fn forget(&self, chain: Prefix, container: ContainerId, slot: u8) {
        self.0.lock().retain(|&(prefix, of), checks| {
            if of == slot && chain.overlaps(prefix) {
                checks.remove(&container);
            }
            !checks.is_empty()
        });
    }
}

/// The file that a shard's supernode writes to. Other supernodes give their containers the same numbers.
pub(super) fn own_file(shard: &Shard, container: ContainerId) -> FileName {
    FileName::Chain(shard.prefix, ChainFile::Container(container, shard.slot))
}

/// The file that has a slot's fragments for `prefix`: its own file, or else the file inherited from before a split.
pub(crate) fn container_file(volume: &Volume, prefix: Prefix, container: ContainerId, slot: u8) -> Option<FileName> {
    let mut files = prefix.lineage().map(|chain| FileName::Chain(chain, ChainFile::Container(container, slot)));
    files.find(|file| volume.length(*file).is_some())
}

#[cfg(test)]
mod tests {
    use gridvault_protocol::map::{DiskId, Holder, NodeId};

    use super::*;

    #[test]
    fn a_file_with_holes_is_checked_again_in_a_later_term() {
        let holder = Holder { node: NodeId(0), disk: DiskId(0) };
        let [shard, later] = [1, 3].map(|term| Shard { holder, prefix: Prefix::ALL, term: Term(term), slot: 0 });
        let [whole, holed] = [0, 1].map(|number| ContainerId { term: Term(1), number });
        let checks = Checks::default();
        checks.note(&shard, whole, 7);
        checks.note_with_holes(&shard, holed, 7);
        assert_eq!([whole, holed].map(|id| checks.of(&shard)[&id].checked), [Some(7), Some(7)]);
        assert_eq!([whole, holed].map(|id| checks.of(&later)[&id].checked), [Some(7), None]);
    }
}
