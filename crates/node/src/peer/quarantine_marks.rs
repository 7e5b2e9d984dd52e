//! Empty files that let a node's [`Quarantines`] outlast a restart (R10).
//!
//! A mark lies beside its container's file, and goes with it at the latest. One that stays for too long costs only
//! another check of the container.

use std::sync::Arc;

use gridvault_protocol::{SLOTS, manifest::ContainerId, prefix::Prefix};
use gridvault_wire::{Fault, peer::Quarantine};
use tokio::sync::Mutex;

use super::STALL_TIMEOUT;
use crate::{
    quarantine::Quarantines,
    store::{ChainFile, Edit, FileName, Store},
    wait::within,
};

pub struct QuarantineMarks {
    store: Arc<Store>,
    write_lock: Mutex<()>,
}

impl QuarantineMarks {
    /// Imposes the quarantines that the disk has marks of.
    pub(super) fn load(store: &Arc<Store>, quarantines: &Quarantines) -> Self {
        for name in store.volume.names() {
            if let FileName::Chain(prefix, ChainFile::Quarantine(container, _)) = name {
                quarantines.apply(&Quarantine { prefix, impose: vec![container], lift: Vec::new() });
            }
        }
        Self { store: store.clone(), write_lock: Mutex::default() }
    }

    /// Makes the marks of the request's containers agree with `quarantines`.
    pub async fn save(&self, request: &Quarantine, quarantines: &Quarantines) -> Result<(), Fault> {
        let _write_lock = within(STALL_TIMEOUT, "the disk", self.write_lock.lock()).await?;
        for &container in request.impose.iter().chain(&request.lift) {
            for (chain, mark) in self.marks_of(request.prefix, container) {
                match (quarantines.has_any(chain, container), self.store.volume.length(mark).is_some()) {
                    (true, false) => self.create(mark).await?,
                    (false, true) => self.store.remove(mark).await?,
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// The name of a mark beside each file of the container that `prefix` has or has inherited, with that file's chain.
    fn marks_of(&self, prefix: Prefix, container: ContainerId) -> Vec<(Prefix, FileName)> {
        let places = prefix.lineage().flat_map(|chain| (0..SLOTS as u8).map(move |slot| (chain, slot)));
        let has_file = |&(chain, slot): &(Prefix, u8)| {
            self.store.volume.length(FileName::Chain(chain, ChainFile::Container(container, slot))).is_some()
        };
        let mark = |(chain, slot)| (chain, FileName::Chain(chain, ChainFile::Quarantine(container, slot)));
        places.filter(has_file).map(mark).collect()
    }

    async fn create(&self, mark: FileName) -> Result<(), Fault> {
        // A write that finds no room would fail the disk.
        let Ok(_reservation) = self.store.reserve_for_container(1, |room| room.compaction).await else {
            // The journal may use more of the reserve, and has its overflow.
            let _reservation = self.store.reserve_for_log_commit(1, true)?;
            return self.store.commit(vec![Edit::SetLength { name: mark, length: 0 }]).await;
        };
        let draft = self.store.draft();
        self.store.run(move |volume| volume.write(draft, 0, &[]).and_then(|()| volume.install(draft, mark))).await
    }
}
