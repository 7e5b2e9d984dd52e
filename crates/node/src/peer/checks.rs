//! Which of a disk's container files have been verified, and in which of them rot has been found.

use std::collections::BTreeMap;

use gridvault_protocol::{manifest::ContainerId, map::Term, prefix::Prefix};
use gridvault_wire::peer::Shard;
use parking_lot::Mutex;

/// The last check of each file, for the blocks under some prefix.
///
/// Deliberately not durable: after a restart, nothing on the disk has been checked (R8).
#[derive(Default)]
pub(super) struct Checks(Mutex<BTreeMap<(Prefix, u8), SlotChecks>>);

type SlotChecks = BTreeMap<ContainerId, Check>;

#[derive(Clone, Copy)]
struct Check {
    known: Known,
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
    pub has_rot: bool,
    /// Its rot would have been mended, had there been room for a new file.
    pub awaits_room: bool,
}

impl Check {
    fn in_term(&self, term: Term) -> Known {
        Known { checked: self.known.checked.filter(|_| self.only_in.is_none_or(|only| only == term)), ..self.known }
    }
}

impl Known {
    /// Adds a check from before a split.
    fn after(self, older: Self) -> Self {
        Self { checked: self.checked.max(older.checked), ..self }
    }
}

impl Checks {
    pub fn note(&self, shard: &Shard, container: ContainerId, pass: u64) {
        self.insert(shard, container, Known { checked: Some(pass), ..Known::default() }, None);
    }

    pub fn note_with_holes(&self, shard: &Shard, container: ContainerId, pass: u64) {
        let known = Known { checked: Some(pass), has_holes: true, ..Known::default() };
        self.insert(shard, container, known, Some(shard.term));
    }

    /// For a file that was only read, and is good but for damaged blocks. It may have had their fragments (R6).
    pub fn note_good_but_for_damaged(&self, shard: &Shard, container: ContainerId, pass: u64) {
        let known =
            Known { checked: Some(pass), has_holes: self.of_file(shard, container).has_holes, ..Known::default() };
        self.insert(shard, container, known, Some(shard.term));
    }

    pub fn note_rot(&self, shard: &Shard, container: ContainerId) {
        let has_holes = self.of_file(shard, container).has_holes;
        self.forget(shard.prefix, container, shard.slot);
        self.insert(shard, container, Known { has_rot: true, has_holes, ..Known::default() }, None);
    }

    pub fn note_lack_of_room(&self, shard: &Shard, container: ContainerId) {
        if let Some(check) = self.0.lock().get_mut(&(shard.prefix, shard.slot)).and_then(|it| it.get_mut(&container)) {
            check.known.awaits_room = check.known.has_rot;
        }
    }

    /// Makes every file due for another check.
    pub fn void_all(&self) {
        self.0.lock().values_mut().flat_map(SlotChecks::values_mut).for_each(|check| check.known.checked = None);
    }

    fn insert(&self, shard: &Shard, container: ContainerId, known: Known, only_in: Option<Term>) {
        self.0.lock().entry((shard.prefix, shard.slot)).or_default().insert(container, Check { known, only_in });
    }

    /// What is known of the shard's files, inherited ones included.
    pub fn of(&self, shard: &Shard) -> BTreeMap<ContainerId, Known> {
        let know = |(id, check): (&ContainerId, &Check)| (*id, check.in_term(shard.term));
        let checks = self.0.lock();
        let mut lineage = shard.prefix.lineage().filter_map(|prefix| checks.get(&(prefix, shard.slot)));
        let mut all = BTreeMap::from_iter(lineage.next().into_iter().flatten().map(know));
        for (id, older) in lineage.flatten().map(know) {
            all.entry(id).and_modify(|known| *known = known.after(older)).or_insert(older);
        }
        all
    }

    pub fn of_file(&self, shard: &Shard, container: ContainerId) -> Known {
        let checks = self.0.lock();
        let lineage = shard.prefix.lineage().filter_map(|prefix| checks.get(&(prefix, shard.slot))?.get(&container));
        lineage.map(|check| check.in_term(shard.term)).reduce(Known::after).unwrap_or_default()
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
