//! Container files: which file holds a slot's fragments, before and after a split.

use gridvault_platform::MAX_MESSAGE_BYTES;
use gridvault_protocol::{SLOTS, manifest::ContainerId, prefix::Prefix};
use gridvault_wire::{Fault, peer::Shard};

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

/// The file that a shard's supernode writes to. Other supernodes give their containers the same numbers.
pub(super) fn own_file(shard: &Shard, container: ContainerId) -> FileName {
    FileName::Chain(shard.prefix, ChainFile::Container(container, shard.slot))
}

/// The file that has a slot's fragments for `prefix`: its own file, or else the file inherited from before a split.
pub(crate) fn container_file(volume: &Volume, prefix: Prefix, container: ContainerId, slot: u8) -> Option<FileName> {
    let mut files = prefix.lineage().map(|chain| FileName::Chain(chain, ChainFile::Container(container, slot)));
    files.find(|file| volume.length(*file).is_some())
}
