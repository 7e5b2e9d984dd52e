//! The file that says which disk this is, and in what format.

use std::io;

use gridvault_platform::OtherVersion;
use gridvault_protocol::{frame, map::DiskId};
use gridvault_wire::Fault;
use serde::{Deserialize, Serialize};

use super::{ChainFile, Edit, FileName, Store, Volume};

/// Raised with every change to the files that an older node would misread.
const FORMAT: u32 = 4;

#[derive(Serialize, Deserialize)]
struct Identity {
    format: u32,
    disk: DiskId,
}

impl Store {
    /// Writes the identity again, and empties the journal of all that has had time to rot in it.
    pub async fn refresh(&self) -> Result<(), Fault> {
        let identity = frame::encode_twice(&Identity { format: FORMAT, disk: self.id });
        self.commit(Edit::replace(FileName::Identity, identity)).await?;
        self.flush_journal_of(FileName::Identity).await
    }
}

pub fn read_identity(volume: &Volume) -> io::Result<Option<DiskId>> {
    let bytes = volume.salvage_all(FileName::Identity)?.bytes;
    // The number alone comes first, since in another format anything may follow it.
    let Ok(format) = frame::decode_either::<u32>(&bytes) else { return Ok(None) };
    OtherVersion::check("the disk's format", format, FORMAT)?;
    Ok(frame::decode_either(&bytes).ok().map(|Identity { disk, .. }| disk))
}

/// A disk that cannot tell what it has promised must not answer under the name that it promised it in.
pub(super) fn keep_or_renew(volume: &Volume, known: Option<DiskId>, fresh: DiskId) -> io::Result<DiskId> {
    match known {
        Some(id) if volume.failure().is_some() || illegible_promises(volume)?.is_empty() => Ok(id),
        _ => write_identity(volume, fresh),
    }
}

/// Fails on a read error that may pass, which is no reason for a disk to give up its name.
fn illegible_promises(volume: &Volume) -> io::Result<Vec<FileName>> {
    let mut illegible = Vec::new();
    for name in volume.names().into_iter().filter(|name| matches!(name, FileName::Chain(_, ChainFile::Promise))) {
        illegible.extend(frame::decode_either::<()>(&volume.salvage_all(name)?.bytes).is_err().then_some(name));
    }
    Ok(illegible)
}

/// R8: the disk starts anew. Fragments that it may have are kept until they are released, like any others.
fn write_identity(volume: &Volume, disk: DiskId) -> io::Result<DiskId> {
    let draft = FileName::Draft(disk.0);
    volume.write(draft, 0, &frame::encode_twice(&Identity { format: FORMAT, disk }))?;
    volume.install(draft, FileName::Identity)?;
    illegible_promises(volume)?.into_iter().try_for_each(|name| volume.remove(name))?;
    Ok(disk)
}
