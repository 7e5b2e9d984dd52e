//! Mounting a node's disks: at startup, and again after a shortage of space, descriptors or memory, or errors of reading.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use gridvault_api::Health;
use gridvault_platform::Disk;
use gridvault_protocol::{
    QUORUM, SLOTS,
    map::{Holder, Map, Slot, Supernode},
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

impl Node {
    /// Fails if no disk can be used, or if two are copies of the same disk. Returns the disks to try again.
    pub(crate) async fn mount_all(&self, disks: &[Arc<dyn Disk>]) -> io::Result<Vec<Arc<dyn Disk>>> {
        loop {
            let left_out = self.try_to_mount_all(disks).await?;
            if !self.peers().is_empty() {
                return Ok(left_out);
            }
            tokio::time::sleep(REMOUNT_EVERY).await;
        }
    }

    /// Succeeds with no disk mounted if one is waiting for its identity.
    async fn try_to_mount_all(&self, disks: &[Arc<dyn Disk>]) -> io::Result<Vec<Arc<dyn Disk>>> {
        let mut failure = io::Error::other("a node needs at least one disk");
        let (mut left_out, mut is_waiting) = (Vec::new(), false);
        let mounts = disks.iter().map(|disk| self.mount(disk.clone(), BadSectors::Keep));
        for (disk, mounted) in disks.iter().zip(join_all(mounts).await) {
            match mounted {
                Ok(Some(peer)) if self.has_mounted(&peer) => {
                    return Err(io::Error::other(format!("{} is a copy of another disk", peer.store.disk.label())));
                }
                Ok(Some(peer)) => self.peers.write().push(peer),
                Ok(None) => {
                    left_out.push(disk.clone());
                    is_waiting = true;
                }
                Err(error) => {
                    left_out.extend(may_pass(&error).then(|| disk.clone()));
                    failure = io::Error::new(error.kind(), cannot_use(&**disk, &error));
                }
            }
        }
        if self.peers().is_empty() && !is_waiting {
            return Err(failure);
        }
        Ok(left_out)
    }

    /// Keeps retrying the disks that a shortage kept from being mounted, and remounts those that one has failed since.
    /// A remounted disk recovers as it would after a crash.
    pub(crate) async fn keep_remounting(self: Arc<Self>, mut left_out: Vec<Arc<dyn Disk>>) {
        let (mut pause, mut next_review, mut has_given_up) = (REMOUNT_EVERY, Instant::now(), false);
        loop {
            let due = Instant::now() + pause;
            tokio::time::sleep(REMOUNT_EVERY).await;
            // The pause bounds the work of mounts that fail again, so it need not delay the one that gives up.
            while Instant::now() < due && (has_given_up || !self.can_any_give_up().await) {
                tokio::time::sleep_until(due.min(Instant::now() + REMOUNT_EVERY)).await;
            }
            has_given_up = false;
            let began = Instant::now();
            for disk in std::mem::take(&mut left_out) {
                match self.mount(disk.clone(), BadSectors::Keep).await {
                    Ok(Some(peer)) if !self.has_mounted(&peer) => {
                        self.peers.write().push(peer);
                    }
                    Ok(Some(copy)) => copy.unmount().await,
                    Ok(None) => left_out.push(disk),
                    Err(error) if may_pass(&error) => left_out.push(disk),
                    Err(_) => {}
                }
            }
            let is_review_due = began >= next_review;
            for (index, old) in self.peers().into_iter().enumerate() {
                let mut bad_sectors = BadSectors::Keep;
                if old.store.kept.is_some() {
                    if self.can_give_up(&old).await {
                        (bad_sectors, has_given_up) = (BadSectors::GiveUp, true);
                    }
                } else if !(old.store.may_recover().await
                    || self.renew_if_locked_out(&old).await
                    || is_review_due && self.review_unread_segments(&old).await)
                {
                    match old.store.blocked_file().await {
                        Some(file) if self.can_give_up(&old).await => bad_sectors = BadSectors::Unblock(file),
                        _ => continue,
                    }
                }
                old.unmount().await;
                if let Ok(Some(peer)) = self.mount(old.store.disk.clone(), bad_sectors).await {
                    self.peers.write()[index] = peer;
                }
            }
            if is_review_due {
                next_review = Instant::now() + REVIEW_EVERY;
            }
            pause = (PAUSE_PER_MOUNT * began.elapsed()).clamp(REMOUNT_EVERY, LONGEST_PAUSE);
        }
    }

    /// Returns `None` for a disk that cannot read its identity, and may not be given a new one yet.
    async fn mount(&self, disk: Arc<dyn Disk>, bad_sectors: BadSectors) -> io::Result<Option<Arc<Peer>>> {
        let mount = async |bad_sectors| {
            let mounted = Peer::mount(self, disk.clone(), bad_sectors).await;
            mounted.inspect_err(|error| tracing::error!("{}", cannot_use(&*disk, error)))
        };
        let peer = mount(bad_sectors).await?;
        if peer.store.kept != Some(Kept::Identity) {
            return Ok(Some(peer));
        }
        peer.unmount().await;
        if self.can_give_up(&peer).await { mount(BadSectors::GiveUpIfNameless).await.map(Some) } else { Ok(None) }
    }

    async fn can_any_give_up(&self) -> bool {
        let peers = self.peers();
        let waiting = peers.iter().filter(|peer| peer.store.kept.is_some());
        join_all(waiting.map(|peer| self.can_give_up(peer))).await.contains(&true)
    }

    /// R11: frees the segments that a disk has set aside once every block of the grid has 12 fragments without them. Until
    /// then, returns whether the disk has stopped, to be mounted again and read more of them.
    async fn review_unread_segments(&self, disk: &Peer) -> bool {
        if !disk.store.has_unread_segments() {
            return false;
        }
        let status = self.gateway().status().await;
        if status.is_ok_and(|status| status.health == Health::Healthy && status.loss_ruled_out) {
            // A failure is remembered by the volume.
            drop(disk.store.free_unread_segments().await);
        }
        disk.store.stop_if_more_can_be_read().await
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

fn cannot_use(disk: &dyn Disk, error: &io::Error) -> String {
    format!("cannot use the disk at {}: {error}", disk.label())
}
