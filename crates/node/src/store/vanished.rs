//! Noticing that another program has deleted a chain's files. A volume lists its files from memory, and can still read
//! those that it has open, so nothing else would miss them before a scrub or a restart (R10).
//!
//! A check asks when each chain's folder was last changed, which the kernel has in memory. It lists only those that have.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use gridvault_protocol::prefix::Prefix;
use parking_lot::{Mutex, RwLock};

use super::{ChainFile, FileName, Reason, Volume};

#[derive(Default)]
pub(super) struct Folders {
    /// The stamp with which each chain's folder was last found complete.
    stamps: Mutex<BTreeMap<Prefix, u64>>,
    /// Held shared while the volume itself deletes a file that it still lists.
    pub removing: RwLock<()>,
}

impl Volume {
    /// False if the volume has stopped, as it does if a file is gone. The next mount then shows the grid what is left.
    pub fn has_its_files(&self) -> bool {
        let chains = self.chains();
        self.folders.stamps.lock().retain(|chain, _| chains.binary_search(chain).is_ok());
        for chain in chains.into_iter().take_while(|_| self.failure().is_none()) {
            let stamp = self.files.stamp(&folder_of(chain));
            if stamp.is_some() && stamp == self.folders.stamps.lock().get(&chain).copied() {
                continue;
            }
            let mut missing = self.first_missing(chain);
            if let Ok(Some(_)) = missing {
                let _no_removal = self.folders.removing.write();
                missing = self.first_missing(chain);
            }
            match missing {
                Ok(Some(file)) => self.stop(Reason::Passing, io::Error::other(format!("{file} has been deleted"))),
                Ok(None) => self.folders.stamps.lock().extend(stamp.map(|stamp| (chain, stamp))),
                // The next check tries again.
                Err(_) => {}
            }
        }
        self.failure().is_none()
    }

    fn first_missing(&self, chain: Prefix) -> io::Result<Option<FileName>> {
        let has_data = |file: &ChainFile| matches!(file, ChainFile::Log | ChainFile::Run(_) | ChainFile::Container(..));
        let files = self.files_of(chain).into_iter().map(|(file, _)| file).filter(has_data);
        // A file may exist only in the overlay.
        let expected =
            Vec::from_iter(files.map(|file| FileName::Chain(chain, file)).filter(|file| self.patch(*file).is_none()));
        let listed = BTreeSet::from_iter(self.files.names_in(&folder_of(chain))?);
        Ok(expected.into_iter().find(|file| !listed.contains(&file.to_string())))
    }
}

fn folder_of(chain: Prefix) -> String {
    format!("chains/p{chain}")
}
