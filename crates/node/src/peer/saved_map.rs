//! The map on a disk (R8): a whole one, and then deltas until they are as long as it is.

use std::sync::Arc;

use gridvault_protocol::{delta::MapDelta, frame, limits::MAX_MAP_BYTES, map::Map};

use super::Peer;
use crate::store::{Edit, FileName, MAX_WHOLE_BYTES};

// The file is read whole, and holds a map and as much again in deltas.
const _: () = assert!(2 * (MAX_MAP_BYTES + frame::HEADER_BYTES) as u64 <= MAX_WHOLE_BYTES);

/// What this mount has written.
struct File {
    map: Arc<Map>,
    whole_bytes: u64,
    bytes: u64,
}

impl File {
    /// A new scrub pass has the file written afresh, like the others that no other disk could mend.
    fn delta_to(&self, map: &Map) -> Option<Vec<u8>> {
        let frame = frame::encode(&MapDelta::between(&self.map, map)?);
        let fits = self.bytes + frame.len() as u64 <= 2 * self.whole_bytes;
        (fits && map.scrub.pass == self.map.scrub.pass).then_some(frame)
    }
}

impl Peer {
    pub fn has_saved_a_map_by(&self, author: u64) -> bool {
        self.saved_map.borrow().as_ref().is_some_and(|map| map.lineage.author == author)
    }

    pub(super) async fn keep_map_saved(self: Arc<Self>) {
        let mut file: Option<File> = None;
        loop {
            let saved = self.saved_map.borrow().as_ref().map_or(0, |map| map.version);
            let map = self.map.newer_than(saved).await;
            let changed = file.and_then(|file| Some((file.bytes, file.delta_to(&map)?, file.whole_bytes)));
            let (offset, frame, whole_bytes) = changed.unwrap_or_else(|| {
                let frame = frame::encode(&map);
                let whole_bytes = frame.len() as u64;
                (0, frame, whole_bytes)
            });
            file = Some(File { map: map.clone(), whole_bytes, bytes: offset + frame.len() as u64 });
            if self.store.commit(Edit::replace_from(FileName::Map, offset, frame)).await.is_err() {
                return;
            }
            self.saved_map.send_replace(Some(map));
        }
    }
}
