//! Noticing that another program has deleted or truncated a chain's files. A volume lists its files from memory, and can still read
//! those that it has open, so nothing else would miss them before a scrub or a restart (R10).
//!
//! A check asks when each chain's folder was last changed, which the kernel has in memory. It lists only those that have.
//! A truncation leaves the folder as it was, so a task of its own goes round the files themselves.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use gridvault_protocol::prefix::Prefix;
use parking_lot::{Mutex, RwLock};

use super::{ChainFile, FileName, Reason, Store, Volume};

/// So many lengths are asked for at a time. A disk may have millions of files, whose inodes are not all in memory.
const LENGTHS_PER_CHECK: usize = 128;
const CHECK_LENGTHS_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Folders {
    /// The stamp with which each chain's folder was last found complete.
    stamps: Mutex<BTreeMap<Prefix, u64>>,
    /// Held shared while the volume itself deletes or shortens a file, and still lists it as it was.
    pub removing: RwLock<()>,
}

impl Store {
    pub(super) async fn keep_checking_lengths(self: Arc<Self>) {
        let mut last = None;
        while self.volume.failure().is_none() {
            tokio::time::sleep(CHECK_LENGTHS_EVERY).await;
            let files = self.volume.names_after(last, LENGTHS_PER_CHECK);
            last = files.get(LENGTHS_PER_CHECK - 1).copied();
            self.check_lengths(files).await;
        }
    }

    /// Stops the volume if one of the files is shorter than it was written.
    pub async fn check_lengths(&self, files: Vec<FileName>) {
        let check = |volume: &Volume| {
            volume.stop_if_cut(files);
            Ok(())
        };
        drop(self.run(check).await);
    }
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

    pub(super) fn stop_if_cut(&self, files: impl IntoIterator<Item = FileName>) {
        let is_cut = |file: FileName| {
            let is_shorter = |written| self.files.length(&file.to_string()).is_ok_and(|length| length < written);
            matches!(file, FileName::Chain(_, it) if has_data(&it)) && self.written_length(file).is_some_and(is_shorter)
        };
        for file in files.into_iter().take_while(|_| self.failure().is_none()).filter(|file| is_cut(*file)) {
            let _no_removal = self.folders.removing.write();
            if is_cut(file) {
                self.stop(Reason::Passing, io::Error::other(format!("{file} has been truncated")));
            }
        }
    }

    fn first_missing(&self, chain: Prefix) -> io::Result<Option<FileName>> {
        let files = self.files_of(chain).into_iter().map(|(file, _)| file).filter(has_data);
        // A file may exist only in the overlay.
        let expected =
            Vec::from_iter(files.map(|file| FileName::Chain(chain, file)).filter(|file| self.patch(*file).is_none()));
        let listed = BTreeSet::from_iter(self.files.names_in(&folder_of(chain))?);
        Ok(expected.into_iter().find(|file| !listed.contains(&file.to_string())))
    }
}

fn has_data(file: &ChainFile) -> bool {
    matches!(file, ChainFile::Log | ChainFile::Run(_) | ChainFile::Container(..))
}

fn folder_of(chain: Prefix) -> String {
    format!("chains/p{chain}")
}
