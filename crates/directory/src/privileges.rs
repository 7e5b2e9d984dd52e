//! Keeps whoever wrote a backup from gaining the rights of whoever restores it.
//!
//! Any token that may write a key can make up a catalog. A set-id program, a capability or a device in it would let its
//! maker take over the machine, wherever it is restored to.

use std::collections::HashSet;

use rustix::{
    process::geteuid,
    thread::{CapabilitySet, capabilities},
};

use crate::{Catalog, Entry, Error, Kind, Privileges, Result, metadata::SET_ID};

pub(crate) const CAPABILITIES: &[u8] = b"security.capability";

impl Privileges {
    /// Returns the indexes of the entries that are to be left out.
    pub(crate) fn apply(self, catalog: &mut Catalog, chosen: impl Iterator<Item = usize>) -> Result<HashSet<usize>> {
        let privileged = Vec::from_iter(chosen.filter(|&index| is_privileged(&catalog.entries[index])));
        match (self, privileged.first()) {
            (Self::Refuse, Some(&first)) => Err(Error::Privileged(catalog.path(first), privileged.len())),
            (Self::Drop, _) => {
                privileged.iter().for_each(|&index| disarm(&mut catalog.entries[index]));
                Ok(privileged.into_iter().filter(|&index| is_device(&catalog.entries[index])).collect())
            }
            _ => Ok(HashSet::new()),
        }
    }
}

fn is_device(entry: &Entry) -> bool {
    matches!(entry.kind, Kind::CharacterDevice(..) | Kind::BlockDevice(..))
}

/// An ordinary user's restore keeps the set-id bits only of that user's own files.
fn is_privileged(entry: &Entry) -> bool {
    let is_set_id = entry.file().is_some() && entry.mode & SET_ID != 0;
    is_device(entry)
        || entry.attributes.iter().any(|attribute| attribute.name == CAPABILITIES)
        || is_set_id && (may_give_files_away() || geteuid().as_raw() == entry.user)
}

fn may_give_files_away() -> bool {
    geteuid().is_root() || !capabilities(None).is_ok_and(|own| !own.effective.contains(CapabilitySet::CHOWN))
}

fn disarm(entry: &mut Entry) {
    entry.mode &= !SET_ID;
    entry.attributes = entry.attributes.iter().filter(|attribute| attribute.name != CAPABILITIES).cloned().collect();
}
