//! Incremental map updates. The map of a large grid takes megabytes, while a change touches only a few supernodes.

use gridvault_api::Level;
use imbl::{OrdMap, ordmap::DiffItem};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    frame::{self, Corrupt},
    lineage::MapId,
    map::{Map, covers_once},
    stored::map::{EarlierDelta, Map6, Map7},
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MapDelta {
    /// The only map that the delta applies to.
    pub(crate) base: MapId,
    /// The newer map, without the nodes, supernodes and domains that have not changed.
    #[serde(with = "crate::stored::levelled")]
    pub(crate) changed: Map,
}

impl MapDelta {
    /// `None` if `new` lacks a node of `old`, as only a rebuilt map can.
    pub fn between(old: &Map, new: &Map) -> Option<Self> {
        let follows = old.grid == new.grid && !old.nodes.diff(&new.nodes).any(|it| matches!(it, DiffItem::Remove(..)));
        let (nodes, supernodes) = (changed(&old.nodes, &new.nodes), changed(&old.supernodes, &new.supernodes));
        let domains = new.domains.changed_since(&old.domains);
        follows.then(|| Self { base: old.id(), changed: new.with(nodes, supernodes, domains) })
    }

    /// The version that it applies to.
    pub fn base(&self) -> u64 {
        self.base.version
    }

    /// The changed parts. Do not route by this map: its supernodes do not cover every address.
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
    /// Applies the deltas in order. `None` if one of them does not fit.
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
            self = changed.with(self.nodes, self.supernodes, self.domains.with(&changed.domains));
        }
        covers_once(&self.supernodes).then_some(self)
    }

    /// The beginning of a node's saved map: a frame with its level, and one with the whole map.
    pub fn to_saved(&self) -> Vec<u8> {
        let mut file = frame::encode(&self.level);
        frame::append(&mut file, self);
        file
    }

    /// The level of a saved map, which this code need not know. `None` if the file is corrupt, or older than levels.
    pub fn level_of_saved(mut file: &[u8]) -> Option<Level> {
        let &[format] = frame::take_body(&mut file).ok()? else { return None };
        Some(Level(format)).filter(|level| *level >= Level::FIRST)
    }

    /// Reads what [`Self::to_saved`] gave, and a frame for each delta since. Formats before 7 have no number in front.
    ///
    /// Any corruption fails the whole read. From only a part of the file, a disk could show a map that is older than
    /// the promises that it has made (R8).
    pub fn from_saved(file: &[u8]) -> Result<Self, Corrupt> {
        let mut rest = file;
        match frame::take_body(&mut rest)? {
            &[level] if Level(level).is_known() => read_frames::<Self, MapDelta>(rest),
            [7] => read_frames::<Map7, EarlierDelta<Map7>>(rest),
            [_] => Err(Corrupt),
            _ => read_frames::<Map6, EarlierDelta<Map6>>(file),
        }
    }
}

fn read_frames<Whole, Delta>(mut file: &[u8]) -> Result<Map, Corrupt>
where
    Whole: DeserializeOwned + Into<Map>,
    Delta: DeserializeOwned + Into<MapDelta>,
{
    let (map, mut deltas) = (frame::take::<Whole>(&mut file)?.into(), Vec::new());
    while !file.is_empty() {
        deltas.push(frame::take::<Delta>(&mut file)?.into());
    }
    map.with_deltas(&deltas).ok_or(Corrupt)
}
