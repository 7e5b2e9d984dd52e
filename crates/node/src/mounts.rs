//! The life of each of a node's disks. A disk is absent until its folder can be mounted. After that it is mounted again
//! whenever a shortage, or an error of reading, has failed it and may have passed.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use gridvault_api::{FailedFolder, Health};
use gridvault_platform::{Disk, Drive};
use gridvault_protocol::{
    QUORUM, SLOTS,
    map::{Holder, Map, Slot, Supernode},
    status::hangs,
};
use gridvault_wire::control::{Probe, SavedMap};
use tokio::time::Instant;

use crate::{
    Node,
    peer::Peer,
    store::{BadSectors, FileName, Kept, may_pass},
};

const REMOUNT_EVERY: Duration = Duration::from_secs(2);
/// A mount reads all the disk's logs. So the pause after one is at least this many times as long as it took.
const PAUSE_PER_MOUNT: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// How often a disk tries to read, or to free, the segments that it has set aside. A bad sector may take seconds to fail.
const REVIEW_EVERY: Duration = Duration::from_secs(15);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const NO_DISK_THERE: &str =
    "the folder is missing or blank; is its drive mounted? For a new drive, run `gridvault disk init` on it";

impl Node {
    /// Tries each drive once, and leaves a task to look after it. Fails if the node is running already, if it has two
    /// copies of one disk, or if every folder holds something that cannot be used.
    pub(crate) async fn mount_all(self: &Arc<Self>, drives: Vec<Arc<dyn Drive>>) -> io::Result<()> {
        let mounted = join_all(drives.iter().map(|drive| self.open(&**drive))).await;
        let mut outcomes = Vec::new();
        for (drive, mounted) in drives.into_iter().zip(mounted) {
            outcomes.push((self.take_in(&*drive, mounted).await, drive));
        }
        let errors = || outcomes.iter().filter_map(|(outcome, drive)| Some((outcome.as_ref().err()?, drive)));
        let is_awaited = errors().any(|(error, _)| matches!(error.kind(), ErrorKind::NotFound | ErrorKind::WouldBlock));
        let is_hopeless = !self.has_a_disk() && !is_awaited;
        let is_fatal = |kind| is_hopeless || matches!(kind, ErrorKind::ResourceBusy | ErrorKind::AlreadyExists);
        if let Some((error, drive)) = errors().find(|(error, _)| is_fatal(error.kind())) {
            return Err(io::Error::new(error.kind(), format!("cannot use the disk at {}: {error}", drive.label())));
        }
        outcomes.into_iter().for_each(|(outcome, drive)| self.host.spawn(self.clone().look_after(drive, outcome)));
        Ok(())
    }

    pub fn has_a_disk(&self) -> bool {
        !self.peers.read().is_empty()
    }

    /// The folders whose disks are absent, have failed or hang.
    pub(crate) fn failed_folders(&self) -> Vec<FailedFolder> {
        let mut reasons = self.absent_disks.lock().clone();
        for Peer { store, .. } in self.peers.read().iter().map(Arc::as_ref) {
            let hang = || hangs(&store.report()).then(|| "its reads or its writes hang".to_owned());
            let reason = store.volume.failure().map(io::Error::to_string).or_else(hang);
            reasons.extend(reason.map(|reason| (store.disk.label(), reason)));
        }
        reasons.into_iter().map(|(folder, reason)| FailedFolder { folder, reason }).collect()
    }

    async fn look_after(self: Arc<Self>, drive: Arc<dyn Drive>, mut outcome: io::Result<Arc<Peer>>) {
        let mut pause = Duration::ZERO;
        while outcome.as_ref().is_err_and(is_worth_another_try) {
            tokio::time::sleep(pause.max(REMOUNT_EVERY)).await;
            let began = Instant::now();
            outcome = self.take_in(&*drive, self.open(&*drive).await).await;
            // A disk that waits for others has spent that time asking them, and they may be back at any moment.
            let awaits_others = outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
            pause = if awaits_others { Duration::ZERO } else { pause_after(began) };
        }
        if let Ok(peer) = outcome {
            self.keep_mounted(peer).await;
        }
    }

    async fn open(&self, drive: &dyn Drive) -> io::Result<Arc<Peer>> {
        self.mount(drive.open().await?, BadSectors::Keep).await
    }

    /// Makes a disk that has been mounted one of the node's peers, or notes why it stays absent.
    async fn take_in(&self, drive: &dyn Drive, mounted: io::Result<Arc<Peer>>) -> io::Result<Arc<Peer>> {
        let error = match mounted {
            Ok(copy) if self.has_mounted(&copy) => {
                copy.unmount().await;
                io::Error::new(ErrorKind::AlreadyExists, "it is a copy of another disk")
            }
            Ok(peer) => {
                self.peers.write().push(peer.clone());
                self.disk_mounted.notify_one();
                if self.absent_disks.lock().remove(&drive.label()).is_some() {
                    tracing::info!(disk = drive.label(), "a disk that was absent is in use");
                }
                return Ok(peer);
            }
            Err(error) if error.kind() == ErrorKind::NotFound => io::Error::new(error.kind(), NO_DISK_THERE),
            Err(error) => error,
        };
        if self.absent_disks.lock().insert(drive.label(), error.to_string()) != Some(error.to_string()) {
            tracing::error!("cannot use the disk at {}: {error}", drive.label());
        }
        Err(error)
    }

    /// A disk that is mounted again recovers as it would after a crash.
    async fn keep_mounted(&self, mut peer: Arc<Peer>) {
        let (mut paused_until, mut next_review, mut has_given_up) = (Instant::now(), Instant::now(), false);
        loop {
            tokio::time::sleep(REMOUNT_EVERY).await;
            let began = Instant::now();
            // The pause bounds the work of mounts that fail again, so it need not delay the first that gives up.
            if began < paused_until && (has_given_up || peer.store.kept.is_none() || !self.can_give_up(&peer).await) {
                continue;
            }
            let is_review_due = began >= next_review;
            let remount = self.due_remount(&peer, is_review_due).await;
            if let Some(bad_sectors) = remount {
                peer.unmount().await;
                match self.mount(peer.store.disk.clone(), bad_sectors).await {
                    Ok(new) => {
                        let old = std::mem::replace(&mut peer, new);
                        self.peers
                            .write()
                            .iter_mut()
                            .filter(|it| Arc::ptr_eq(it, &old))
                            .for_each(|it| *it = peer.clone());
                    }
                    Err(error) => tracing::error!("cannot use the disk at {}: {error}", peer.store.disk.label()),
                }
            }
            has_given_up = remount == Some(BadSectors::GiveUp);
            paused_until = Instant::now() + pause_after(began);
            if is_review_due {
                next_review = Instant::now() + REVIEW_EVERY;
            }
        }
    }

    /// How the disk is to be mounted again, if that would help it now.
    async fn due_remount(&self, disk: &Peer, is_review_due: bool) -> Option<BadSectors> {
        if disk.store.kept.is_some() {
            return Some(if self.can_give_up(disk).await { BadSectors::GiveUp } else { BadSectors::Keep });
        }
        if disk.store.may_recover().await
            || self.renew_if_locked_out(disk).await
            || is_review_due && self.review_kept_files(disk).await
        {
            return Some(BadSectors::Keep);
        }
        let file = disk.store.blocked_file().await?;
        self.can_give_up(disk).await.then_some(BadSectors::Unblock(file))
    }

    /// Fails with `WouldBlock` for a disk that cannot read its identity, and may not be given a new one yet.
    async fn mount(&self, disk: Arc<dyn Disk>, bad_sectors: BadSectors) -> io::Result<Arc<Peer>> {
        let peer = Peer::mount(self, disk.clone(), bad_sectors).await?;
        if peer.store.kept != Some(Kept::Identity) {
            return Ok(peer);
        }
        peer.unmount().await;
        if !self.can_give_up(&peer).await {
            let reason = "it cannot read its identity, and waits until enough other disks work";
            return Err(io::Error::new(ErrorKind::WouldBlock, reason));
        }
        Peer::mount(self, disk, BadSectors::GiveUpIfNameless).await
    }

    /// Frees the files from before a disk joined again once no block is lost (R20), and the segments that it has set aside
    /// once every block has 12 fragments (R11). Returns whether the disk has stopped, to be mounted again and read more of those.
    async fn review_kept_files(&self, disk: &Peer) -> bool {
        let store = &disk.store;
        let (has_segments, files) = (store.has_unread_segments(), store.rejoined_files());
        if !has_segments && files.is_empty() {
            return false;
        }
        let status = self.gateway().status().await.ok().filter(|status| status.loss_ruled_out);
        // A failure is remembered by the volume.
        if !files.is_empty() && status.is_some() {
            drop(store.free_rejoined_files(files).await);
        }
        if has_segments && status.is_some_and(|status| status.health == Health::Healthy) {
            drop(store.free_unread_segments().await);
        }
        has_segments && store.stop_if_more_can_be_read().await
    }

    /// R11: whether, in each supernode that the disk may hold fragments of, 9 slots have the log and have caught up. A slot
    /// counts if all its holders work, and a survey has seen its owner since that was mounted: it may have given a part
    /// up too. That does not show that no fragment of the disk is needed, so those are only set aside.
    async fn can_give_up(&self, disk: &Peer) -> bool {
        let is_nameless = disk.store.kept == Some(Kept::Identity);
        // The saved map may be old, since its news lie in the journal. And only a node that has mounted a disk is sent one.
        let borrowed = self.borrow_map().await;
        let own = self.map().filter(|_| is_nameless || borrowed.is_some());
        let map = borrowed.into_iter().chain(own).max_by_key(|map| map.version);
        let Some(map) = map else { return is_nameless && !disk.store.volume.has_bad_sectors(FileName::Map) };
        let is_here =
            |holder: Holder| map.nodes.get(&holder.node).is_some_and(|it| it.info.name == self.config.info.name);
        let may_be_it = |holder: Holder| holder.disk == disk.store.id || (is_nameless && is_here(holder));
        let holders = |supernode: &Supernode| Vec::from_iter(supernode.slots.iter().flat_map(Slot::holders));
        let ours: Vec<_> = map.supernodes.values().filter(|it| holders(it).into_iter().any(may_be_it)).collect();
        let nodes = BTreeSet::from_iter(ours.iter().flat_map(|it| holders(it)).map(|holder| holder.node));
        let probe = async |to| gridvault_wire::ask(&*self.rpc.network, to, &Probe::default(), PROBE_TIMEOUT).await;
        let reports = join_all(nodes.into_iter().filter_map(|node| map.endpoint(node)).map(probe)).await;
        let disks = reports.iter().flatten().flat_map(|report| &report.disks);
        let working = BTreeMap::from_iter(disks.filter(|it| !it.failed).map(|it| (it.id, it.mount)));
        ours.into_iter().all(|supernode| {
            let mut chains = reports.iter().flatten().flat_map(|report| &report.leading);
            let chain = chains.find(|chain| (chain.prefix, chain.term) == (supernode.prefix, supernode.term));
            // The map may call a slot unproven only because this disk has not been heard.
            let caught_up = chain.and_then(|chain| chain.survey.as_ref()).map_or([false; SLOTS], |it| it.caught_up);
            let counts = |(slot, caught_up): &(&Slot, bool)| {
                let is_seen = (*caught_up || !slot.unproven) && slot.mount == working.get(&slot.owner.disk).copied();
                let works =
                    |holder: Holder| working.contains_key(&holder.disk) || (is_nameless && map.is_forgotten(holder));
                // A node without a name may have only an old map, and a new name destroys no fragment.
                slot.holders().all(works) && (is_seen || is_nameless)
            };
            supernode.slots.iter().zip(caught_up).filter(counts).count() >= QUORUM
        })
    }

    /// The coordinator's map, if it has a node of this name. It is not adopted, since it may be another grid's.
    async fn borrow_map(&self) -> Option<Arc<Map>> {
        let map = self.coordinators.ask_active(&SavedMap { asker: Default::default() }, PROBE_TIMEOUT).await.ok()??;
        map.nodes.values().any(|member| member.info.name == self.config.info.name).then_some(map)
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

/// A device that fails, and a disk that is not this node's to use, count until the node restarts.
fn is_worth_another_try(error: &io::Error) -> bool {
    use ErrorKind::{DirectoryNotEmpty, NotFound, PermissionDenied, ResourceBusy, WouldBlock};
    may_pass(error)
        || matches!(error.kind(), NotFound | DirectoryNotEmpty | PermissionDenied | ResourceBusy | WouldBlock)
}

fn pause_after(began: Instant) -> Duration {
    (PAUSE_PER_MOUNT * began.elapsed()).min(LONGEST_PAUSE)
}
