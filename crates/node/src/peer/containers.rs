//! Which containers a disk has, and which of them have been checked.

use std::{collections::BTreeMap, sync::Arc};

use gridvault_platform::MAX_MESSAGE_BYTES;
use gridvault_protocol::{SLOTS, manifest::ContainerId, map::Term, prefix::Prefix};
use gridvault_wire::{
    Fault,
    peer::{CheckDisk, Held, Inventory, Shard, TakeInventory},
};
use parking_lot::Mutex;

use super::Peer;
use crate::store::{ChainFile, FileName, MAX_WHOLE_BYTES, Volume};

/// Four times the length at which a container is closed, at the most. A whole file has to fit in memory.
const MAX_FILE_BYTES: u32 = 256 << 20;
const _: () = assert!(MAX_FILE_BYTES as u64 + MAX_MESSAGE_BYTES as u64 <= MAX_WHOLE_BYTES);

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
pub(super) struct Checks(Mutex<BTreeMap<(ContainerId, u8, Prefix), Check>>);

struct Check {
    pass: u64,
    /// Set if the file lacks damaged blocks. A later term may have found those whole while another disk had the slot.
    only_in: Option<Term>,
}

impl Checks {
    pub fn note(&self, shard: &Shard, container: ContainerId, pass: u64) {
        self.0.lock().insert((container, shard.slot, shard.prefix), Check { pass, only_in: None });
    }

    pub fn note_with_holes(&self, shard: &Shard, container: ContainerId, pass: u64) {
        self.0.lock().insert((container, shard.slot, shard.prefix), Check { pass, only_in: Some(shard.term) });
    }

    fn get(&self, shard: &Shard, container: ContainerId) -> Option<u64> {
        let checks = self.0.lock();
        let checks = shard.prefix.lineage().filter_map(|prefix| checks.get(&(container, shard.slot, prefix)));
        checks.filter(|check| check.only_in.is_none_or(|term| term == shard.term)).map(|check| check.pass).max()
    }

    /// Forgets all that was known of a file that is kept under `chain`.
    pub fn forget(&self, chain: Prefix, container: ContainerId, slot: u8) {
        let range = (container, slot, Prefix::ALL)..(container, slot.saturating_add(1), Prefix::ALL);
        self.0.lock().extract_if(range, |(_, _, prefix), _| chain.overlaps(*prefix)).for_each(drop);
    }
}

/// The file that a shard's supernode writes to. Other supernodes give their containers the same numbers.
pub(super) fn own_file(shard: &Shard, container: ContainerId) -> FileName {
    FileName::Chain(shard.prefix, ChainFile::Container(container, shard.slot))
}

/// The file that has a slot's fragments for `prefix`: its own, or else the one that it inherits.
pub(crate) fn container_file(volume: &Volume, prefix: Prefix, container: ContainerId, slot: u8) -> Option<FileName> {
    let mut files = prefix.lineage().map(|chain| FileName::Chain(chain, ChainFile::Container(container, slot)));
    files.find(|file| volume.length(*file).is_some())
}

impl Peer {
    pub async fn take_inventory(self: Arc<Self>, TakeInventory(shard): TakeInventory) -> Result<Inventory, Fault> {
        self.claim(&shard).await?;
        let (mount, spare_bytes) = (self.store.mount, self.store.spare_bytes());
        let mut inventory = Inventory { full: spare_bytes == 0, spare_bytes, ..Inventory::empty(mount) };
        for chain in shard.prefix.lineage() {
            for (file, length) in self.store.volume.files_of(chain) {
                if let ChainFile::Container(id, slot) = file
                    && slot == shard.slot
                {
                    let (length, checked) = (length.try_into().unwrap_or(u32::MAX), self.checks.get(&shard, id));
                    inventory.containers.entry(id).or_insert(Held { length, checked, shared: chain != shard.prefix });
                }
            }
        }
        if let Ok(replica) = self.known_replica(shard.prefix) {
            inventory.joined = replica.check_joined(shard.term).is_ok();
            let log = replica.log();
            let checked = replica.notes.lock().checked;
            inventory.log_checked = checked.filter(|_| log.has_base(&self.store.volume, shard.prefix));
            inventory.log_bytes = log.bytes();
            inventory.checkpoint = log.base.map(|base| base.weight()).unwrap_or_default();
        }
        Ok(inventory)
    }

    pub async fn check_disk(self: Arc<Self>, CheckDisk(shard): CheckDisk) -> Result<(), Fault> {
        self.known_replica(shard.prefix)?.check_joined(shard.term)?;
        let works = self.read(|volume| Ok(volume.failure().is_none() && volume.answers_reads())).await?;
        works.then_some(()).ok_or_else(|| Fault::NotNow("the disk has failed, or answers no read".into()))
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
        assert_eq!([whole, holed].map(|id| checks.get(&shard, id)), [Some(7), Some(7)]);
        assert_eq!([whole, holed].map(|id| checks.get(&later, id)), [Some(7), None]);
    }
}
