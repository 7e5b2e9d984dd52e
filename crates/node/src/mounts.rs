//! Mounting a node's disks: at startup, and again after a shortage of space, descriptors or memory.

use std::{io, sync::Arc, time::Duration};

use futures::future::join_all;
use gridvault_platform::Disk;
use gridvault_protocol::map::Holder;
use gridvault_wire::control::Probe;
use tokio::time::Instant;

use crate::{Node, peer::Peer, store::may_pass};

const REMOUNT_EVERY: Duration = Duration::from_secs(2);
/// A mount reads all the disk's logs. So the pause after one is at least this many times as long as it took.
const PAUSE_PER_MOUNT: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

impl Node {
    /// Fails if no disk can be used, or if two are copies of the same disk. Returns the disks to try again.
    pub(crate) async fn mount_all(&self, disks: &[Arc<dyn Disk>]) -> io::Result<Vec<Arc<dyn Disk>>> {
        let mut failure = io::Error::other("a node needs at least one disk");
        let mut left_out = Vec::new();
        for (disk, mounted) in disks.iter().zip(join_all(disks.iter().map(|disk| self.mount(disk.clone()))).await) {
            match mounted {
                Ok(peer) if self.has_mounted(&peer) => {
                    return Err(io::Error::other(format!("{} is a copy of another disk", peer.store.disk.label())));
                }
                Ok(peer) => self.peers.write().push(peer),
                Err(error) => {
                    left_out.extend(may_pass(&error).then(|| disk.clone()));
                    failure = io::Error::new(error.kind(), cannot_use(&**disk, &error));
                }
            }
        }
        if self.peers().is_empty() {
            return Err(failure);
        }
        Ok(left_out)
    }

    /// Keeps retrying the disks that a shortage kept from being mounted, and remounts those that one has failed since.
    /// A remounted disk recovers as it would after a crash.
    pub(crate) async fn keep_remounting(self: Arc<Self>, mut left_out: Vec<Arc<dyn Disk>>) {
        let mut pause = REMOUNT_EVERY;
        loop {
            tokio::time::sleep(pause).await;
            let began = Instant::now();
            for disk in std::mem::take(&mut left_out) {
                match self.mount(disk.clone()).await {
                    Ok(peer) if !self.has_mounted(&peer) => {
                        self.peers.write().push(peer);
                    }
                    Ok(copy) => copy.unmount().await,
                    Err(error) if may_pass(&error) => left_out.push(disk),
                    Err(_) => {}
                }
            }
            for (index, old) in self.peers().into_iter().enumerate() {
                if !old.store.may_recover().await && !self.renew_if_locked_out(&old).await {
                    continue;
                }
                old.unmount().await;
                if let Ok(peer) = self.mount(old.store.disk.clone()).await {
                    self.peers.write()[index] = peer;
                }
            }
            pause = (PAUSE_PER_MOUNT * began.elapsed()).clamp(REMOUNT_EVERY, LONGEST_PAUSE);
        }
    }

    async fn mount(&self, disk: Arc<dyn Disk>) -> io::Result<Arc<Peer>> {
        Peer::mount(self, disk.clone()).await.inspect_err(|error| tracing::error!("{}", cannot_use(&*disk, error)))
    }

    /// R20: gives a disk an id of its own if a block may be lost, and another node is using a disk with the same id. The
    /// disk in use may be an old copy of this one. Under a new id, this one offers its fragments as any stray does.
    ///
    /// If the other node is down, the disk keeps its id, with which it can take the other's place.
    async fn renew_if_locked_out(&self, disk: &Peer) -> bool {
        let Some(map) = self.map().filter(|map| map.loss_suspected) else { return false };
        let is_elsewhere = |it: &Holder| map.nodes[&it.node].info.name != self.config.info.name;
        let Some(other) = map.holder_of(disk.store.id).filter(is_elsewhere) else { return false };
        let Ok(report) = self.rpc.ask(other.node, &Probe::default(), PROBE_TIMEOUT).await else { return false };
        // With different maps, each of the two nodes might take its own disk for the spare one.
        let agrees = report.is_from(other.node, &map) && report.map == Some((map.grid, map.version));
        let is_in_use = agrees && report.disks.iter().any(|it| it.id == other.disk && !it.failed);
        if is_in_use {
            tracing::warn!(disk = disk.store.disk.label(), "a copy of another node's disk gets a new id");
            gridvault_protocol::mark("a copy of a disk that becomes a disk of its own");
        }
        is_in_use && disk.store.renew_id().await.is_ok()
    }

    fn has_mounted(&self, disk: &Peer) -> bool {
        self.peers.read().iter().any(|other| other.store.id == disk.store.id)
    }
}

fn cannot_use(disk: &dyn Disk, error: &io::Error) -> String {
    format!("cannot use the disk at {}: {error}", disk.label())
}
