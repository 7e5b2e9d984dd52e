//! The journal's overflow: where small commits go while another program keeps the file system full (R13).
//!
//! Lookups need terms, and a term needs each of its peers to save a map and a promise. Space that is freed for those
//! could be taken at once. So the overflow is allocated beforehand, and is only ever overwritten in place.
//!
//! While a disk *overflows*, the files that the journal has edits of stay as they are, and so do its segments. Readers
//! see the edits in an [overlay](crate::store::overlay). Each commit saves the net effect of all the overflow's edits
//! anew, so any number of maps and promises take no more space than one of each. There are two copies, which are
//! written one after the other, so a crash can tear only one.

use std::io;

use gridvault_protocol::frame;
use gridvault_wire::Fault;

use crate::store::{ChainFile, Edit, FileName, Volume, overlay::Overlay};

const COPIES: [FileName; 2] = [FileName::Overflow(0), FileName::Overflow(1)];
/// A copy grows in steps of this size, or of `1 / 128` of a tiny file system.
const STEP_BYTES: u64 = 512 << 10;
/// Beyond its first step and the map's share, a copy has `1 / 128` of the disk's data, up to this much.
const MAX_BYTES_FOR_LOGS: u64 = 31 << 20;
/// A copy takes at most `1 / N` of the file system, however large the map is. Both then take no more than the reserve.
const SHARE_OF_FILE_SYSTEM: u64 = 16;
/// What a frame takes besides its edits.
const FRAME_BYTES: u64 = 32;

/// The net effect of the edits that the overflow has.
#[derive(Clone, Default)]
pub(in crate::store) struct Overflow(Overlay);

impl Overflow {
    /// Reads the first copy that is whole. That is the newer, if they differ.
    pub fn load(volume: &Volume) -> io::Result<Self> {
        let mut overlay = Overlay::default();
        for edit in first_whole_copy(volume)?.map(|(_, edits)| edits).unwrap_or_default() {
            edit.check_length()?;
            overlay.apply(edit);
        }
        Ok(Self(overlay))
    }

    pub fn edits(&self) -> impl Iterator<Item = Edit> {
        self.0.edits()
    }

    /// Adds one commit, unless it would take more than its kind may. It is not durable before [`Self::save`].
    pub fn add(&mut self, volume: &Volume, edits: &[Edit], is_batch: bool) -> Result<(), Fault> {
        // Promises and maps come first. Then come the batches that a peer lacks to stay in its supernode, and last the
        // marks of rot.
        let quarters = |edit: &Edit| match edit {
            Edit::Synced { .. } => 0,
            Edit::Write { name: log @ FileName::Chain(_, ChainFile::Log), .. } => {
                if is_batch || volume.length(*log).is_none() { 2 } else { 3 }
            }
            Edit::SetLength { name: FileName::Chain(_, ChainFile::Unread(..)), .. } => 1,
            _ => 4,
        };
        let (quarters, mut added) = (edits.iter().map(quarters).min().unwrap_or(4), self.0.clone());
        edits.iter().for_each(|edit| added.apply(edit.clone()));
        if FRAME_BYTES + added.weight() <= capacity(volume) / 4 * quarters {
            self.0 = added;
            return Ok(());
        }
        if quarters == 4 {
            // A disk that cannot even promise must be replaced.
            volume.fail(io::ErrorKind::StorageFull.into());
        }
        gridvault_protocol::mark("a commit that the overflow has no room for");
        Err(Fault::NotNow("the disk's file system is full".into()))
    }

    pub fn save(&self, volume: &Volume) -> io::Result<()> {
        write(volume, COPIES, &Vec::from_iter(self.edits()))
    }
}

fn first_whole_copy(volume: &Volume) -> io::Result<Option<(usize, Vec<Edit>)>> {
    for (index, copy) in COPIES.into_iter().enumerate() {
        let read = |offset, length| Ok(volume.salvage(copy, offset, length)?.bytes);
        let length = volume.whole_length(copy).ok().flatten().unwrap_or(0);
        if let Some(edits) = frame::Reader::new(read, 0..length as u64, 0, length).take()? {
            return Ok(Some((index, edits)));
        }
    }
    Ok(None)
}

/// Whether bad sectors hide what the overflow has.
pub(super) fn is_unread(volume: &Volume) -> io::Result<bool> {
    Ok(first_whole_copy(volume)?.is_none() && COPIES.into_iter().any(|copy| volume.has_bad_sectors(copy)))
}

fn write(volume: &Volume, copies: [FileName; 2], edits: &[Edit]) -> io::Result<()> {
    let frame = frame::encode(&edits);
    let mut copies = copies.into_iter().filter(|copy| volume.length(*copy) > Some(0));
    copies.try_for_each(|copy| volume.write(copy, 0, &frame).and_then(|()| volume.sync(copy)))
}

/// Makes both copies durable and alike, as a crash or a failed sync may not have left them. The whole copy is written
/// first, since its own bytes cannot tear it.
pub(super) fn secure(volume: &Volume) -> io::Result<()> {
    let (whole, edits) = first_whole_copy(volume)?.unwrap_or_default();
    write(volume, [COPIES[whole], COPIES[1 - whole]], &edits)
}

/// Empties the overflow, once its edits are durable in their files. The second copy goes first, since it may be older.
pub(super) fn clear(volume: &Volume) -> io::Result<()> {
    write(volume, [COPIES[1], COPIES[0]], &[])
}

/// The size of a copy. It is 0 on a disk that has never had space for them.
pub(in crate::store) fn capacity(volume: &Volume) -> u64 {
    COPIES.map(|copy| volume.length(copy).unwrap_or(0)).into_iter().min().unwrap_or(0)
}

/// Lets the overflow grow with the map and the disk's data, if there is space. With `anew`, space is also asked for
/// what it has already, since a disk that was restored from a copy may have holes there.
pub(in crate::store) fn allocate(volume: &Volume, anew: bool) {
    let step = STEP_BYTES.min(volume.space().total_bytes / 128).max(FRAME_BYTES);
    let needed = 4 * volume.length(FileName::Map).unwrap_or(0) + MAX_BYTES_FOR_LOGS.min(volume.used_bytes() / 128);
    let most = (512 * step).min((volume.space().total_bytes / SHARE_OF_FILE_SYSTEM).saturating_sub(step));
    let wanted = step + needed.min(most) / step * step;
    for copy in COPIES {
        let length = volume.length(copy).unwrap_or(0);
        if wanted > length && volume.has_room_to_preallocate(wanted - length) {
            volume.allocate(copy, wanted);
        } else if anew && length > 0 {
            volume.allocate(copy, length);
        }
    }
}
