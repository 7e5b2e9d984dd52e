//! Deleting what no supernode needs from this disk any more (R11).
//!
//! The disk asks, rather than waiting to be told, so that nothing depends on a message having arrived: whatever a
//! crash, a void term or a long absence has left here is found by the next sweep. A file goes only when the leaders of
//! all the supernodes that its chain has become have released it, each in the term that is still in the map.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::{join_all, try_join_all};
use gridvault_protocol::{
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

use super::{Peer, replica::Promise};
use crate::store::{ChainFile, FileName};

const TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Sweeper {
    progress: Mutex<Progress>,
    nudged: Notify,
}

#[derive(Default)]
struct Progress {
    /// Prefixes whose files are to be looked at again, though the map has not changed.
    nudges: BTreeSet<Prefix>,
    /// The version of the map under which there was nothing left to do.
    clean: Option<u64>,
}

/// A finished sweep of one chain's files.
struct Swept {
    /// The supernodes that ruled on them, as they were then.
    heirs: Vec<Supernode>,
    /// The map's version, if files were kept for damaged blocks (R20).
    only_under: Option<u64>,
}

impl Swept {
    fn holds_under(&self, map: &Map, chain: Prefix) -> bool {
        map.descendants(chain).eq(&self.heirs) && self.only_under.is_none_or(|version| version == map.version)
    }
}

impl Sweeper {
    pub fn nudge(&self, prefix: Prefix) {
        let mut progress = self.progress.lock();
        progress.nudges.insert(prefix);
        progress.clean = None;
        self.nudged.notify_one();
    }
}

impl Peer {
    pub async fn sweep_soon(self: Arc<Self>, Sweep(shard): Sweep) -> Result<(), Fault> {
        self.sweeper.nudge(shard.prefix);
        Ok(())
    }

    pub fn sweep_due(&self) -> bool {
        let failed = self.store.volume.failure().is_some();
        !failed && self.map.current().is_ok_and(|map| self.sweeper.progress.lock().clean != Some(map.version))
    }

    pub(super) async fn keep_swept(self: Arc<Self>) {
        let mut swept = BTreeMap::<Prefix, Swept>::new();
        while self.store.volume.failure().is_none() {
            let map = self.map.newer_than(0).await;
            let nudges = std::mem::take(&mut self.sweeper.progress.lock().nudges);
            swept
                .retain(|chain, it| it.holds_under(&map, *chain) && !nudges.iter().any(|nudge| nudge.overlaps(*chain)));
            // A disk keeps all that it has while it is given up, or while another node uses a copy of it.
            let is_here = |it: &Holder| map.nodes.get(&it.node).is_some_and(|node| node.info.name == self.node_name);
            let holder = map.holder_of(self.store.id).filter(is_here);
            let due: Vec<_> =
                self.store.volume.chains().into_iter().filter(|chain| !swept.contains_key(chain)).collect();
            let outcomes = join_all(due.iter().filter_map(|chain| Some(self.sweep(&map, holder?, *chain)))).await;
            let must_retry = outcomes.iter().any(Result::is_err);
            swept.extend(due.into_iter().zip(outcomes).filter_map(|(chain, outcome)| Some((chain, outcome.ok()?))));

            if must_retry {
                tokio::time::sleep(RETRY_AFTER).await;
                continue;
            }
            {
                let mut progress = self.sweeper.progress.lock();
                progress.clean = progress.nudges.is_empty().then_some(map.version);
            }
            tokio::select! {
                biased;
                _ = self.map.newer_than(map.version) => {}
                () = self.sweeper.nudged.notified() => {}
            }
        }
    }

    /// Succeeds if nothing more will be released until the map changes or a leader says so.
    async fn sweep(&self, map: &Map, holder: Holder, chain: Prefix) -> Result<Swept, Fault> {
        let not_now = |why: &str| Fault::NotNow(why.into());
        // Lets a late batch finish, of a term that this map has ended. No other will be taken.
        drop(self.replica(chain).write_lock.lock().await);
        let files = self.store.volume.containers_of(chain);
        let ask = async |heir: &Supernode| {
            let (node, leader) = heir.leader().ok_or_else(|| not_now("there is no leader"))?;
            let (term, map_version, mount) = (heir.term, map.version, self.store.mount);
            let request = AskRelease { leader, term, map_version, holder, mount, chain, files: files.clone() };
            self.rpc.ask(node, &request, TIMEOUT).await
        };
        let releases: Vec<Release> = try_join_all(map.descendants(chain).map(ask)).await?;
        if releases.is_empty() {
            return Err(not_now("the map is older than the disk"));
        }

        for (index, &(id, slot)) in files.iter().enumerate() {
            if releases.iter().all(|release| release.files.get(index) == Some(&true)) {
                let file = FileName::Chain(chain, ChainFile::Container(id, slot));
                // This may take two flushes, and every new term on this disk waits for the lock.
                self.store.flush_journal_of(file).await?;
                let _claims = self.claims.write().await;
                self.check_unclaimed(map, chain)?;
                self.store.remove(file).await?;
                self.checks.forget(chain, id, slot);
                gridvault_protocol::mark("a released container");
            }
        }
        if releases.iter().all(|release| release.log) {
            self.remove_log(map, chain).await?;
        }
        if releases.iter().any(|release| release.ask_again) {
            return Err(not_now("an owner is behind"));
        }
        let only_under = releases.iter().any(|release| release.keeps_last_copies).then_some(map.version);
        Ok(Swept { heirs: map.descendants(chain).cloned().collect(), only_under })
    }

    /// A release is void once a later term may count on this disk again.
    fn check_unclaimed(&self, released_under: &Map, chain: Prefix) -> Result<(), Fault> {
        let terms = |map: &Map| map.descendants(chain).map(|heir| (heir.prefix, heir.term)).collect::<Vec<_>>();
        if terms(&*self.map.current()?) != terms(released_under) {
            gridvault_protocol::mark("a void release");
            return Err(Fault::Fenced);
        }
        Ok(())
    }

    /// The promise goes too: the saved map, which has a later term, keeps the disk from joining an old one.
    async fn remove_log(&self, map: &Map, chain: Prefix) -> Result<(), Fault> {
        let replica = self.replica(chain);
        let _write_lock = replica.write_lock.lock().await;
        self.check_unclaimed(map, chain)?;
        let saved = self.saved_map.borrow().as_ref().is_some_and(|saved| saved.version >= map.version);
        let promise = replica.promise();
        // The coordinator may be a step ahead of this node's map, and count on this log to end a later term.
        if !saved || map.descendants(chain).any(|heir| promise >= Promise::joined(heir.term)) {
            return Err(Fault::NotNow("a newer map is on its way".into()));
        }
        *replica.notes.lock() = Default::default();
        replica.forget_finds();
        for (file, _) in self.store.volume.files_of(chain) {
            if !matches!(file, ChainFile::Container(..)) {
                self.store.remove(FileName::Chain(chain, file)).await?;
            }
        }
        Ok(())
    }
}
