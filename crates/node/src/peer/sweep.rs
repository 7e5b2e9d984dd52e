//! The sweeper, which frees disk space by deleting the files that no supernode needs from this disk any more (R11).
//!
//! The disk asks the leaders rather than waiting to be told, so that nothing depends on a message having arrived: the
//! next sweep finds whatever a crash, a void term or a long absence has left behind. A chain's *descendants* are its
//! own supernode, or the supernodes that it has been split into. A file is deleted only when the leaders of all its
//! chain's descendants have released it, each in the term that is still in the map.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::{join_all, try_join_all};
use gridvault_block::Epoch;
use gridvault_protocol::{
    abandonment::Abandonment,
    health::Unswept,
    invariant,
    manifest::ContainerId,
    map::{Holder, Map, Supernode},
    prefix::Prefix,
};
use gridvault_wire::{
    Fault,
    leader::{AskRelease, Release},
    peer::Sweep,
};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{
    checks::Checks, claims::Claims, cuts::reach_of, replica::Promise, replicas::Replicas, saved_map::SavedMap,
};
use crate::{
    Node,
    local_map::LocalMap,
    rpc::Rpc,
    store::{ChainFile, FileName, Store},
};

const TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// So many files share a sync of their folder. Leaders' claims wait meanwhile.
const REMOVED_TOGETHER: usize = 4;

#[derive(Default)]
struct Progress {
    /// Prefixes whose files are to be looked at again, though the map has not changed.
    scheduled: BTreeSet<Prefix>,
    /// The version of the map under which there was nothing left to do.
    clean: Option<u64>,
}

/// A finished sweep of one chain's files.
struct Swept {
    /// The supernodes whose leaders were asked, as the map showed them then.
    descendants: Vec<Supernode>,
    /// Set if files were kept as the last copies of damaged blocks (R20). The sweep then holds only under this version
    /// of the map.
    only_under: Option<u64>,
}

impl Swept {
    fn holds_under(&self, map: &Map, chain: Prefix) -> bool {
        map.descendants(chain).eq(&self.descendants) && self.only_under.is_none_or(|version| version == map.version)
    }
}

pub struct Sweeper {
    map: Arc<LocalMap>,
    rpc: Arc<Rpc>,
    store: Arc<Store>,
    replicas: Arc<Replicas>,
    saved_map: Arc<SavedMap>,
    claims: Arc<Claims>,
    checks: Arc<Checks>,
    node_name: String,
    progress: Mutex<Progress>,
    /// For each chain that has been split, the files that all its descendants but one had released at its last sweep.
    nearly_released: Mutex<BTreeMap<Prefix, BTreeSet<(ContainerId, u8)>>>,
    /// For each chain, the containers in which some descendant had damaged blocks at its last sweep.
    damaged: Mutex<BTreeMap<Prefix, BTreeSet<ContainerId>>>,
    /// The chains whose sweeps are due, as they were when the last try began.
    unswept: Mutex<Vec<Unswept>>,
    wake_up: Notify,
}

impl Sweeper {
    pub(super) fn new(
        node: &Node,
        store: &Arc<Store>,
        replicas: &Arc<Replicas>,
        saved_map: &Arc<SavedMap>,
        claims: &Arc<Claims>,
        checks: &Arc<Checks>,
    ) -> Self {
        Self {
            map: node.map.clone(),
            rpc: node.rpc.clone(),
            store: store.clone(),
            replicas: replicas.clone(),
            saved_map: saved_map.clone(),
            claims: claims.clone(),
            checks: checks.clone(),
            node_name: node.config.info.name.clone(),
            progress: Mutex::default(),
            nearly_released: Mutex::default(),
            damaged: Mutex::default(),
            unswept: Mutex::new(files_under(store, &store.volume.chains())),
            wake_up: Notify::new(),
        }
    }

    /// Has the files under `prefix` swept again, even if the map has not changed.
    pub(super) fn schedule(&self, prefix: Prefix) {
        let mut progress = self.progress.lock();
        progress.scheduled.insert(prefix);
        progress.clean = None;
        self.wake_up.notify_one();
    }

    pub async fn sweep_soon(&self, Sweep(shard): Sweep) -> Result<(), Fault> {
        self.schedule(shard.prefix);
        Ok(())
    }

    /// Whether a file that the supernode `user` needs would have to stay once that supernode has rewritten it.
    pub(super) fn keeps_for_others(&self, file: FileName, user: Prefix) -> bool {
        let FileName::Chain(chain, ChainFile::Container(id, slot)) = file else { return false };
        chain != user && self.nearly_released.lock().get(&chain).is_none_or(|files| !files.contains(&(id, slot)))
    }

    /// Whether some supernode keeps the container for its damaged blocks (R20).
    pub(super) fn keeps_for_damage(&self, chain: Prefix, container: ContainerId) -> bool {
        self.damaged.lock().get(&chain).is_some_and(|containers| containers.contains(&container))
    }

    fn note_damaged(&self, chain: Prefix, releases: &[Release]) {
        let mut damaged = self.damaged.lock();
        damaged.insert(chain, releases.iter().flat_map(|release| &release.damaged).copied().collect());
        damaged.retain(|_, containers| !containers.is_empty());
    }

    fn note_nearly_released(&self, chain: Prefix, files: &[(ContainerId, u8)], releases: &[Release]) {
        let keepers = |index: usize| releases.iter().filter(|release| release.files.get(index) != Some(&true)).count();
        let nearly = files.iter().enumerate().filter(|(index, _)| releases.len() > 1 && keepers(*index) == 1);
        let mut nearly_released = self.nearly_released.lock();
        nearly_released.insert(chain, nearly.map(|(_, file)| *file).collect());
        nearly_released.retain(|_, files| !files.is_empty());
    }

    pub fn is_due(&self) -> bool {
        let failed = self.store.volume.failure().is_some();
        !failed && self.map.current().is_ok_and(|map| self.progress.lock().clean != Some(map.version))
    }

    pub fn unswept(&self) -> Vec<Unswept> {
        if self.store.volume.failure().is_some() { Vec::new() } else { self.unswept.lock().clone() }
    }

    /// `None` while an operator has given the disk up, or while another node uses a copy of it. It then deletes nothing.
    fn holder_in(&self, map: &Map) -> Option<Holder> {
        let is_here = |it: &Holder| map.nodes.get(&it.node).is_some_and(|node| node.info.name == self.node_name);
        map.holder_of(self.store.id).filter(is_here)
    }

    /// See [`gridvault_api::NodeStatus::kept_files`].
    pub fn kept_files(&self) -> Vec<String> {
        let is_unused = self.map.current().is_ok_and(|map| self.holder_in(&map).is_none());
        match is_unused && !self.store.is_alias && !self.store.volume.chains().is_empty() {
            true => vec![self.store.disk.label()],
            false => self.store.kept_files(),
        }
    }

    pub(super) async fn run(self: Arc<Self>) {
        let (mut swept, mut flushed_for) = (BTreeMap::<Prefix, Swept>::new(), Epoch::default());
        while self.store.volume.failure().is_none() {
            let map = self.map.newer_than(0).await;
            if map.is_erasing() && flushed_for < map.erasure {
                // A disk that is never idle keeps its journal for long, with the fragments of deleted files.
                drop(self.store.flush_journal().await);
                flushed_for = map.erasure;
            }
            let scheduled = std::mem::take(&mut self.progress.lock().scheduled);
            swept.retain(|chain, it| {
                it.holds_under(&map, *chain) && !scheduled.iter().any(|prefix| prefix.overlaps(*chain))
            });
            let holder = self.holder_in(&map);
            let due: Vec<_> =
                self.store.volume.chains().into_iter().filter(|chain| !swept.contains_key(chain)).collect();
            *self.unswept.lock() = files_under(&self.store, &due);
            let outcomes = join_all(due.iter().filter_map(|chain| Some(self.sweep(&map, holder?, *chain)))).await;
            let must_retry = outcomes.iter().any(Result::is_err);
            swept.extend(due.into_iter().zip(outcomes).filter_map(|(chain, outcome)| Some((chain, outcome.ok()?))));
            self.unswept.lock().retain(|it| !swept.contains_key(&it.chain));

            if must_retry {
                tokio::time::sleep(RETRY_AFTER).await;
                continue;
            }
            {
                let mut progress = self.progress.lock();
                progress.clean = progress.scheduled.is_empty().then_some(map.version);
            }
            tokio::select! {
                biased;
                _ = self.map.newer_than(map.version) => {}
                () = self.wake_up.notified() => {}
            }
        }
    }

    /// Asks the leaders about one chain's files, and deletes those that they release. Succeeds if nothing more will be
    /// released until the map changes or a leader asks for a sweep.
    async fn sweep(&self, map: &Map, holder: Holder, chain: Prefix) -> Result<Swept, Fault> {
        let not_now = |why: &str| Fault::NotNow(why.into());
        self.claims.heed_cuts(map).await?;
        // Wait for any late batch of a term that this map has ended. No further batch of such a term will be taken.
        drop(self.replicas.get_or_create(chain).write_lock.lock().await);
        let files = self.store.volume.containers_of(chain);
        let ask = async |descendant: &Supernode| {
            let (node, leader) = descendant.leader().ok_or_else(|| not_now("there is no leader"))?;
            let (term, map_version, mount) = (descendant.term, map.version, self.store.mount);
            let request = AskRelease { leader, term, map_version, holder, mount, chain, files: files.clone() };
            self.rpc.ask(node, &request, TIMEOUT).await
        };
        let releases: Vec<Release> = try_join_all(map.descendants(chain).map(ask)).await?;
        let is_set_aside = releases.is_empty() && self.is_abandoned(map, chain);
        if releases.is_empty() && !is_set_aside && !self.is_of_a_dropped_split(map, chain, &files) {
            return Err(not_now("the map is older than the disk"));
        }
        self.note_nearly_released(chain, &files, &releases);
        self.note_damaged(chain, &releases);

        let mut released = Vec::new();
        for (index, &file) in files.iter().enumerate() {
            if releases.iter().all(|release| release.files.get(index) == Some(&true)) {
                let may_go = is_set_aside || !releases.is_empty();
                invariant!("R11", may_go, "{file:?} of {chain:?} would be deleted though no leader was asked");
                released.push(file);
            }
        }
        for some in released.chunks(REMOVED_TOGETHER) {
            let _claims = self.claims.lock_for_deletion().await;
            self.claims.check_unclaimed(map, chain)?;
            let name = |&(id, slot): &(ContainerId, u8)| FileName::Chain(chain, ChainFile::Container(id, slot));
            self.store.remove_together(some.iter().map(name).collect()).await?;
            for &(id, slot) in some {
                self.checks.forget(chain, id, slot);
                gridvault_protocol::mark("a released container");
            }
        }
        self.remove_orphans(chain).await?;
        if releases.iter().all(|release| release.log) {
            self.remove_log(map, chain).await?;
        }
        if releases.iter().any(|release| release.ask_again) {
            return Err(not_now("an owner is behind"));
        }
        let only_under = releases.iter().any(|release| release.keeps_last_copies).then_some(map.version);
        Ok(Swept { descendants: map.descendants(chain).cloned().collect(), only_under })
    }

    /// Deletes the marks and the side files of containers that are gone.
    async fn remove_orphans(&self, chain: Prefix) -> Result<(), Fault> {
        for (file, _) in self.store.volume.files_of(chain) {
            let (ChainFile::Gap(id, slot, _)
            | ChainFile::End(id, slot, _)
            | ChainFile::ParityFour(id, slot, _)
            | ChainFile::Unread(id, slot, _)
            | ChainFile::Quarantine(id, slot)) = file
            else {
                continue;
            };
            // A fill makes these before it installs the container's file.
            let _claims = self.claims.lock_for_deletion().await;
            if self.store.volume.length(FileName::Chain(chain, ChainFile::Container(id, slot))).is_none() {
                self.store.remove(FileName::Chain(chain, file)).await?;
            }
        }
        Ok(())
    }

    /// Whether a chain that `map` lacks was begun by a split that a rebuild of the registry left out (R8). A map has every
    /// split of the generations before its confirmed one, unless the children never took a batch.
    fn is_of_a_dropped_split(&self, map: &Map, chain: Prefix, files: &[(ContainerId, u8)]) -> bool {
        let replica = self.replicas.get_or_create(chain);
        let term = replica.promise().term;
        let has_no_batch = files.is_empty() && replica.last().term < term;
        has_no_batch && term.generation() < map.lineage.confirmed.generation()
    }

    /// A map that was rebuilt without a supernode's disks may lack its last split. The disk has set such a chain aside.
    fn is_abandoned(&self, map: &Map, chain: Prefix) -> bool {
        let last = reach_of(&self.store, &self.replicas.get_or_create(chain));
        let promised = self.replicas.get_or_create(chain).promise().term;
        let has_ended = |it: &Abandonment| it.drops(chain, last) && promised.life() < it.term.life();
        map.abandonments.all().iter().any(has_ended)
    }

    /// Deletes a chain's log, checkpoint and promise. The promise can go because the saved map, which has a later term,
    /// keeps the disk from joining an old term.
    async fn remove_log(&self, map: &Map, chain: Prefix) -> Result<(), Fault> {
        let replica = self.replicas.get_or_create(chain);
        let _write_lock = replica.write_lock.lock().await;
        self.claims.check_unclaimed(map, chain)?;
        let saved = self.saved_map.latest().is_some_and(|saved| saved.version >= map.version);
        let promise = replica.promise();
        // The coordinator may be a step ahead of this node's map, and count on this log to end a later term.
        let is_ahead = map.descendants(chain).any(|descendant| promise >= Promise::joined(descendant.term));
        if !saved || is_ahead {
            return Err(Fault::NotNow("a newer map is on its way".into()));
        }
        *replica.status.lock() = Default::default();
        replica.clear_lookup_cache();
        for (file, _) in self.store.volume.files_of(chain) {
            if matches!(file, ChainFile::Promise | ChainFile::Log | ChainFile::Run(_)) {
                self.store.remove(FileName::Chain(chain, file)).await?;
            }
        }
        Ok(())
    }
}

fn files_under(store: &Store, chains: &[Prefix]) -> Vec<Unswept> {
    let files = |&chain: &Prefix| {
        let slots = BTreeSet::from_iter(store.volume.containers_of(chain).into_iter().map(|(_, slot)| slot));
        (!slots.is_empty()).then(|| Unswept { disk: store.id, chain, slots: Vec::from_iter(slots) })
    };
    chains.iter().filter_map(files).collect()
}
