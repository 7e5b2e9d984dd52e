//! Keeps the grid from destroying batches that it has gone on without (R20).
//!
//! A disk that was given up may return with acknowledged batches that lie beyond a [`Cut`]. No leader knows of them, so
//! it would release their containers, and have the log overwritten. So before the disk acts on a map with a cut that is
//! new to it, it sets its files aside for the recovery tool. It then serves like any other disk, and heals what it can.
//! The same goes for a disk that has files of a supernode from before its [`Abandonment`].

use std::sync::Arc;

use gridvault_platform::Host;
use gridvault_protocol::{
    abandonment::Abandonment,
    frame,
    map::{Cut, Map, Position},
    prefix::Prefix,
};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{replica::Replica, replicas::Replicas};
use crate::{
    Node,
    store::{FileName, Store},
};

pub(super) struct Cuts {
    host: Arc<dyn Host>,
    store: Arc<Store>,
    replicas: Arc<Replicas>,
    /// What the disk has been checked against. The saved map keeps them through a restart, and so does a note.
    heeded: Mutex<Vec<Break>>,
    checking: Arc<tokio::sync::Mutex<()>>,
}

impl Cuts {
    pub(super) fn new(node: &Node, store: &Arc<Store>, replicas: &Arc<Replicas>, saved: Option<&Map>) -> Self {
        let heeded = Mutex::new(saved.into_iter().flat_map(breaks_in).collect());
        let (host, store, replicas) = (node.host.clone(), store.clone(), replicas.clone());
        Self { host, store, replicas, heeded, checking: Arc::default() }
    }

    /// Returns once the disk may save `map`, and delete or replace files as its leaders say. A disk that cannot set its
    /// files aside fails, and so changes nothing.
    pub(super) async fn heed(self: &Arc<Self>, map: &Map) {
        if self.new_in(map).is_empty() {
            return;
        }
        let checking = self.checking.clone().lock_owned().await;
        let (this, breaks) = (self.clone(), self.new_in(map));
        // Detached, since this may outlast many requests.
        let check = async move {
            let _checking = checking;
            let kept = Vec::from_iter(breaks.iter().filter_map(|it| this.to_keep_for(it)));
            if !kept.is_empty() {
                this.store.set_aside(kept).await;
            }
            this.heeded.lock().extend(breaks);
        };
        self.host.detach(check).await
    }

    fn new_in(&self, map: &Map) -> Vec<Break> {
        let heeded = self.heeded.lock();
        let mut new = Vec::from_iter(breaks_in(map).filter(|it| !heeded.contains(it)));
        if !new.is_empty() {
            let noted = (1..).zip(notes_for(&map.cuts)).find(|(_, note)| self.store.volume.length(*note).is_some());
            let noted = &map.cuts[..noted.map_or(0, |(count, _)| count)];
            new.retain(|it| !matches!(it, Break::Cut(cut) if noted.contains(cut)));
        }
        new
    }

    /// The addresses whose chains must be set aside, if any. An abandoned supernode's backups have blocks elsewhere too,
    /// but there the grid keeps them itself (R22).
    fn to_keep_for(&self, it: &Break) -> Option<Prefix> {
        let replicas = self.replicas.all();
        let mut chains = replicas.iter().map(|replica| (replica.chain, reach_of(&self.store, replica)));
        match it {
            Break::Cut(cut) => chains.any(|(chain, last)| cut.may_drop(chain, last)).then_some(Prefix::ALL),
            Break::Abandonment(it) => chains.any(|(chain, last)| it.drops(chain, last)).then_some(it.prefix),
        }
    }
}

/// A place where the grid has gone on without batches that some disk may have.
#[derive(PartialEq)]
enum Break {
    Cut(Cut),
    Abandonment(Abandonment),
}

/// For each of the `cuts`, the note of a disk that has heeded it and all before it.
pub(super) fn notes_for(cuts: &[Cut]) -> impl Iterator<Item = FileName> {
    cuts.iter().scan(0, |digest, cut| {
        *digest = xxh3_64_with_seed(&frame::encode(cut), *digest);
        Some(FileName::Heeded(*digest))
    })
}

fn breaks_in(map: &Map) -> impl Iterator<Item = Break> {
    let abandonments = map.abandonments.all().iter().cloned().map(Break::Abandonment);
    map.cuts.iter().copied().map(Break::Cut).chain(abandonments)
}

/// How far a disk's files of a chain reach. A previous owner may have containers, and no log.
pub(super) fn reach_of(store: &Store, replica: &Replica) -> Position {
    let containers = store.volume.containers_of(replica.chain).into_iter();
    containers.map(|(id, _)| Position { term: id.term, number: 0 }).fold(replica.last(), Position::max)
}
