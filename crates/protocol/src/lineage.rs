//! Split-brain protection for the map: a node accepts only maps that descend from its own, so that no registry can make
//! it forget what it has acted on (R8).
//!
//! A registry can be restored, copied or rebuilt, so the maps of a grid form a tree, and a higher version proves
//! nothing. Each run of a coordinator, and each rebuild, is therefore an *author* that begins a *generation* of its
//! own, and writes one map for each version. A map lists the generations that it descends from.
//!
//! A generation is *confirmed* once 9 peers of every supernode are durably bound to it. No lower generation can open or
//! end a term after that. So a confirmed generation need not list its ancestors: it supersedes all lower generations,
//! even an abandoned branch that a returning node still has.

use gridvault_api::RegistryFault;
use serde::{Deserialize, Serialize};

use crate::map::{GENERATION, Map};

/// Ancestors pile up only while some supernode lacks 9 peers. A node whose generation has been dropped needs a rebuild.
const MAX_ANCESTORS: usize = 256;

/// Identifies one map. The default stands for no map, which every map replaces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MapId {
    pub version: u64,
    pub author: u64,
}

impl MapId {
    pub fn generation(self) -> u64 {
        self.version / GENERATION
    }

    /// Whether this is `other`, or a later map of the same generation.
    pub fn is_at_or_after(self, other: Self) -> bool {
        self.author == other.author && self.version >= other.version
    }
}

/// A map's ancestry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Drawn at random by whoever began the map's generation.
    pub author: u64,
    /// The first map of the last generation that was confirmed.
    pub confirmed: MapId,
    /// The last map of each earlier generation, from the confirmed one on, oldest first.
    pub ancestors: Vec<MapId>,
    /// The generation of the last registry rebuild. A forced rebuild is recorded here, but is not confirmed.
    pub rebuilt: u64,
}

impl Lineage {
    /// The lineage of a grid's first map.
    pub fn first(author: u64) -> Self {
        Self { author, confirmed: MapId { version: 1, author }, ..Self::default() }
    }

    /// Drops the oldest ancestors beyond the limit, except generations of the maps that nodes are known to have
    /// (`held`).
    pub fn trim(&mut self, held: &[MapId]) {
        let mut excess = self.ancestors.len().saturating_sub(MAX_ANCESTORS);
        // Keep the confirmed generation too: nodes that went down at the start of the outage still have it.
        let is_needed = |author| author == self.confirmed.author || held.iter().any(|id| id.author == author);
        self.ancestors.retain(|ancestor| {
            let is_dropped = excess > 0 && !is_needed(ancestor.author);
            excess -= usize::from(is_dropped);
            !is_dropped
        });
    }
}

impl Map {
    pub fn id(&self) -> MapId {
        MapId { version: self.version, author: self.lineage.author }
    }

    pub fn generation(&self) -> u64 {
        self.id().generation()
    }

    /// Whether `other` is this map, or one of the ancestors that it lists.
    pub fn descends_from(&self, other: MapId) -> bool {
        self.id().is_at_or_after(other) || self.lineage.ancestors.iter().any(|last| last.is_at_or_after(other))
    }

    /// Whether this map has every term that any node can have acted on under `other`.
    pub fn covers(&self, other: MapId) -> bool {
        other.version < self.lineage.confirmed.version || self.descends_from(other)
    }

    /// Whether this map's branch diverged before the generation that was `confirmed`. Such a branch has opened no term,
    /// however high its numbers are.
    pub fn is_dead_branch(&self, confirmed: MapId) -> bool {
        self.lineage.confirmed < confirmed && !self.descends_from(confirmed)
    }

    /// Gives this draft, a changed copy of a map, the next version. A new author begins a new generation.
    pub fn advance(&mut self, author: u64) {
        match self.lineage.author == author {
            true => self.version = self.version.saturating_add(1),
            false => self.begin_generation(self.generation() + 1, author, &[]),
        }
    }

    /// Makes this the first map of a generation, descended from what it was and from the `merged` maps.
    pub fn begin_generation(&mut self, generation: u64, author: u64, merged: &[&Map]) {
        let lineage_of = |map: &Map| map.lineage.ancestors.iter().copied().chain([map.id()]).collect::<Vec<_>>();
        let mut ancestors: Vec<_> = merged.iter().copied().chain([&*self]).flat_map(lineage_of).collect();
        ancestors.retain(|ancestor| ancestor.version >= self.lineage.confirmed.version);
        ancestors.sort_by_key(|ancestor| (ancestor.author, std::cmp::Reverse(ancestor.version)));
        ancestors.dedup_by_key(|ancestor| ancestor.author);
        ancestors.sort();
        (self.version, self.lineage.author) = (generation.saturating_mul(GENERATION), author);
        self.lineage.ancestors = ancestors;
    }

    pub fn is_confirmed(&self) -> bool {
        self.lineage.confirmed.author == self.lineage.author
    }

    /// Records that 9 peers of every supernode are bound to this map's generation.
    pub fn confirm(&mut self) {
        self.lineage.confirmed = MapId { version: self.generation() * GENERATION, author: self.lineage.author };
        self.lineage.ancestors.clear();
    }
}

/// The state that decides which maps a node accepts, like an acceptor's in Paxos. Both fields are kept on its disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptor {
    /// The node's current map.
    pub map: MapId,
    /// The generation of a registry rebuild that the node has answered. It rejects maps that the rebuild could have
    /// missed.
    pub promised: u64,
}

impl Acceptor {
    /// Why the node would reject `map` and every map that follows from it, if it would.
    pub fn objection(&self, map: &Map) -> Option<RegistryFault> {
        if !map.covers(self.map) {
            Some(RegistryFault::Outdated)
        } else if self.promised > map.lineage.rebuilt.max(map.lineage.confirmed.generation()) {
            Some(RegistryFault::NotRebuilt)
        } else {
            None
        }
    }

    pub fn takes(&self, map: &Map) -> bool {
        map.version > self.map.version && self.objection(map).is_none()
    }

    /// A rebuild needs a generation above this.
    pub fn highest_generation(&self) -> u64 {
        self.promised.max(self.map.generation())
    }
}
