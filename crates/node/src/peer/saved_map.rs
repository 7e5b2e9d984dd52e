//! The copy of the map that is saved on each disk. A disk joins or fences only a term that its saved map names (R8).
//!
//! The file holds a whole map, followed by deltas. It is written afresh when the deltas would be longer than the map.

use std::{io, sync::Arc};

use gridvault_api::{Level, Program, Serial};
use gridvault_platform::OtherVersion;
use gridvault_protocol::{delta::MapDelta, frame, limits::MAX_MAP_BYTES, lineage::MapId, map::Map};
use gridvault_wire::{Fault, peer::Shard};
use tokio::sync::watch;

use super::{
    MAP_TIMEOUT,
    cuts::{Cuts, notes_for},
    has_reached,
};
use crate::{
    local_map::LocalMap,
    store::{Edit, FileName, MAX_WHOLE_BYTES, Store, Volume},
    wait::{first_where, within},
};

// The file is read whole, and holds a map and as much again in deltas.
const _: () = assert!(2 * (MAX_MAP_BYTES + frame::HEADER_BYTES) as u64 <= MAX_WHOLE_BYTES);

/// The map file as this mount has written it.
struct File {
    map: Arc<Map>,
    whole_bytes: u64,
    bytes: u64,
}

impl File {
    /// The delta to append, or `None` if the file is to be written afresh. Each new scrub pass has it written afresh,
    /// against bit rot, and so does a new level, which the file begins with.
    fn delta_to(&self, map: &Map) -> Option<Vec<u8>> {
        let frame = frame::encode(&MapDelta::between(&self.map, map)?);
        let fits = self.bytes + frame.len() as u64 <= 2 * self.whole_bytes;
        (fits && map.scrub.pass == self.map.scrub.pass && map.level == self.map.level).then_some(frame)
    }
}

/// The newest map that is durable on this disk.
pub struct SavedMap(watch::Sender<Option<Arc<Map>>>);

impl SavedMap {
    pub(super) fn load(volume: &Volume, program: &Program) -> io::Result<Self> {
        let file = volume.salvage_or_empty(FileName::Map)?;
        // The identity says so too, unless it has rotted.
        if let Some(level) = Map::level_of_saved(&file).filter(|level| !program.reads(*level)) {
            OtherVersion::check("the format of the disk's map", level.0, program.newest.0)?;
        }
        Ok(Self(watch::Sender::new(Map::from_saved(&file).ok().map(Arc::new))))
    }

    pub(super) fn latest(&self) -> Option<Arc<Map>> {
        self.0.borrow().clone()
    }

    /// Waits until this disk has saved a map with the shard's term, or a later term.
    pub(super) async fn wait_for_term(&self, shard: &Shard) {
        drop(self.0.subscribe().wait_for(|map| map.as_ref().is_some_and(|map| has_reached(map, shard))).await);
    }

    /// Waits briefly until this disk has saved a map of this level, and so bears it.
    pub async fn wait_for_level(&self, level: Level) -> Result<(), Fault> {
        within(2 * MAP_TIMEOUT, "the map", first_where(&self.0, |map| map.level >= level)).await.map(drop)
    }

    /// Waits until this disk has saved a map in which the token is revoked.
    pub async fn wait_for_revocation(&self, serial: Serial) {
        first_where(&self.0, |map| map.access.revoked.contains(&serial)).await;
    }

    pub fn id(&self) -> Option<MapId> {
        self.0.borrow().as_ref().map(|map| map.id())
    }

    /// Keeps the disk's notes in step with this map. Never returns.
    pub(super) async fn keep_notes(self: Arc<Self>, store: Arc<Store>) {
        let mut map = first_where(&self.0, |_| true).await;
        store.keep_note(FileName::Grid(map.grid.0)).await;
        loop {
            if let Some(note) = notes_for(&map.cuts).last() {
                store.keep_note(note).await;
            }
            map = first_where(&self.0, |newer| newer.cuts != map.cuts).await;
        }
    }

    /// Saves the node's map whenever it changes, until the disk fails. A new disk waits for a map that names it, since the
    /// node may have taken its map from a spare of another grid.
    pub(super) async fn keep_up_to_date(self: Arc<Self>, store: Arc<Store>, local_map: Arc<LocalMap>, cuts: Arc<Cuts>) {
        if self.latest().is_none() && store.volume.noted_grids().is_empty() {
            local_map.wait_until(|map| map.names_disk(store.id)).await;
        }
        // A disk whose identity has rotted has lost its level with it. A failure is remembered by the volume.
        drop(store.bear(self.latest().map(|map| map.level).unwrap_or_default()).await);
        let mut file: Option<File> = None;
        loop {
            let saved = self.0.borrow().as_ref().map_or(0, |map| map.version);
            let map = local_map.newer_than(saved).await;
            if store.bear(map.level).await.is_err() {
                return;
            }
            cuts.heed(&map).await;
            let changed = file.and_then(|file| Some((file.bytes, file.delta_to(&map)?, file.whole_bytes)));
            let (offset, frame, whole_bytes) = changed.unwrap_or_else(|| {
                let frame = map.to_saved();
                let whole_bytes = frame.len() as u64;
                (0, frame, whole_bytes)
            });
            file = Some(File { map: map.clone(), whole_bytes, bytes: offset + frame.len() as u64 });
            if store.commit(Edit::replace_from(FileName::Map, offset, frame)).await.is_err() {
                return;
            }
            self.0.send_replace(Some(map));
        }
    }
}
