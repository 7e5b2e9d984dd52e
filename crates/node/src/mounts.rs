//! Mounting a node's disks: at startup, and again when a disk that was full has free space.

use std::{io, sync::Arc, time::Duration};

use futures::future::join_all;
use gridvault_platform::Disk;

use crate::{Node, peer::Peer};

const REMOUNT_EVERY: Duration = Duration::from_secs(2);

impl Node {
    /// Fails if no disk can be used, or if two are copies of the same disk. Returns the disks too full to mount.
    pub(crate) async fn mount_all(&self, disks: &[Arc<dyn Disk>]) -> io::Result<Vec<Arc<dyn Disk>>> {
        let mut failure = io::Error::other("a node needs at least one disk");
        let mut too_full = Vec::new();
        for (disk, mounted) in disks.iter().zip(join_all(disks.iter().map(|disk| self.mount(disk.clone()))).await) {
            match mounted {
                Ok(peer) if self.has_mounted(&peer) => {
                    return Err(io::Error::other(format!("{} is a copy of another disk", peer.store.disk.label())));
                }
                Ok(peer) => self.peers.write().push(peer),
                Err(error) => {
                    too_full.extend((error.kind() == io::ErrorKind::StorageFull).then(|| disk.clone()));
                    failure = error;
                }
            }
        }
        if self.peers().is_empty() {
            return Err(failure);
        }
        Ok(too_full)
    }

    /// Keeps retrying the disks that were too full to mount, and remounts the disks that have run out of space since. A
    /// remounted disk recovers as it would after a crash.
    pub(crate) async fn keep_remounting(self: Arc<Self>, mut left_out: Vec<Arc<dyn Disk>>) {
        loop {
            tokio::time::sleep(REMOUNT_EVERY).await;
            for disk in std::mem::take(&mut left_out) {
                match self.mount(disk.clone()).await {
                    Ok(peer) if !self.has_mounted(&peer) => {
                        self.peers.write().push(peer);
                    }
                    Ok(copy) => copy.unmount().await,
                    Err(error) if error.kind() == io::ErrorKind::StorageFull => left_out.push(disk),
                    Err(_) => {}
                }
            }
            for (index, old) in self.peers().into_iter().enumerate() {
                if !old.store.may_recover().await {
                    continue;
                }
                old.unmount().await;
                if let Ok(peer) = self.mount(old.store.disk.clone()).await {
                    self.peers.write()[index] = peer;
                }
            }
        }
    }

    async fn mount(&self, disk: Arc<dyn Disk>) -> io::Result<Arc<Peer>> {
        let label = disk.label();
        let mounted = Peer::mount(self, disk).await;
        let named =
            mounted.map_err(|error| io::Error::new(error.kind(), format!("cannot use the disk at {label}: {error}")));
        named.inspect_err(|error| tracing::error!("{error}"))
    }

    fn has_mounted(&self, disk: &Peer) -> bool {
        self.peers.read().iter().any(|other| other.store.id == disk.store.id)
    }
}
