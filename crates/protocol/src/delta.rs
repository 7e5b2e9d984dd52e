//! The difference between two maps. A map of a large grid is megabytes, and a change touches a few supernodes.

use imbl::{OrdMap, ordmap::DiffItem};
use serde::{Deserialize, Serialize};

use crate::{
    frame::{self, Corrupt},
    lineage::MapId,
    map::{Map, covers_once},
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MapDelta {
    /// The only map that it fits.
    base: MapId,
    /// The newer map, less the nodes and supernodes that are as they were.
    #[serde(with = "Map")]
    changed: Map,
}

impl MapDelta {
    /// `None` if `new` lacks a node of `old`, as only a rebuilt map can.
    pub fn between(old: &Map, new: &Map) -> Option<Self> {
        let follows = old.grid == new.grid && !old.nodes.diff(&new.nodes).any(|it| matches!(it, DiffItem::Remove(..)));
        let (nodes, supernodes) = (changed(&old.nodes, &new.nodes), changed(&old.supernodes, &new.supernodes));
        follows.then(|| Self { base: old.id(), changed: new.with(nodes, supernodes) })
    }

    /// The version that it applies to.
    pub fn base(&self) -> u64 {
        self.base.version
    }

    /// What it changes. This is not a map to route by: its supernodes do not cover every address.
    pub fn changed(&self) -> &Map {
        &self.changed
    }
}

fn changed<K: Ord + Copy, V: PartialEq + Clone>(old: &OrdMap<K, V>, new: &OrdMap<K, V>) -> OrdMap<K, V> {
    let changed = old.diff(new).filter_map(|difference| match difference {
        DiffItem::Add(key, value) | DiffItem::Update { new: (key, value), .. } => Some((*key, value.clone())),
        DiffItem::Remove(..) => None,
    });
    changed.collect()
}

impl Map {
    /// `None` unless each delta fits what those before it have left.
    pub fn with_deltas<'a>(mut self, deltas: impl IntoIterator<Item = &'a MapDelta>) -> Option<Self> {
        for MapDelta { base, changed } in deltas {
            if *base != self.id() || changed.grid != self.grid {
                return None;
            }
            for prefix in changed.supernodes.keys() {
                let replaced: Vec<_> = self.overlapping(*prefix).map(|supernode| supernode.prefix).collect();
                replaced.iter().for_each(|prefix| drop(self.supernodes.remove(prefix)));
            }
            self.nodes.extend(changed.nodes.clone());
            self.supernodes.extend(changed.supernodes.clone());
            self = changed.with(self.nodes, self.supernodes);
        }
        covers_once(&self.supernodes).then_some(self)
    }

    /// Reads a node's saved map: a frame with a whole one, and a frame for each delta since.
    ///
    /// It is all or nothing. With a part of the file, a disk could show a map that is older than its promises (R8).
    pub fn from_saved(mut file: &[u8]) -> Result<Self, Corrupt> {
        let (map, mut deltas): (Self, _) = (frame::take(&mut file)?, Vec::new());
        while !file.is_empty() {
            deltas.push(frame::take(&mut file)?);
        }
        map.with_deltas(&deltas).ok_or(Corrupt)
    }
}
