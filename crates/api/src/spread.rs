//! Whether a grid's nodes are on enough hosts, and in enough racks, for it to survive the loss of any one (R12).

use std::collections::BTreeMap;

use crate::{NodeStatus, Parity, Status};

const SLOTS: usize = 12;

/// Whether hosts or racks with nodes of these sizes can hold 12 times `slot_bytes`, with one fragment of each block on a
/// node, and up to `limit` in a host or rack.
pub fn can_hold(places: &[Vec<f64>], limit: usize, slot_bytes: f64) -> bool {
    let slots = |nodes: &Vec<f64>| nodes.iter().map(|size| (size / slot_bytes.max(1.0)).min(1.0)).sum::<f64>();
    places.iter().map(|nodes| slots(nodes).min(limit as f64)).sum::<f64>() >= SLOTS as f64
}

/// What fails as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Host,
    Rack,
}

impl Place {
    pub const ALL: [Self; 2] = [Self::Host, Self::Rack];

    pub fn name(self) -> &'static str {
        match self {
            Self::Host => "host",
            Self::Rack => "rack",
        }
    }

    fn of(self, node: &NodeStatus) -> &str {
        match self {
            Self::Host => &node.host,
            Self::Rack => &node.rack,
        }
    }
}

impl Status {
    /// Whether the nodes that are not draining, up or not, could do `without` some and have at most `limit` fragments of
    /// a block in each place.
    fn could_spread(&self, place: Place, limit: usize, without: &[String]) -> bool {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for node in self.nodes.iter().filter(|node| !node.draining && !without.contains(&node.name)) {
            places.entry(place.of(node)).or_default().push(node.capacity_bytes as f64);
        }
        let slot_bytes = self.compressed_bytes as f64 / Parity::Three.data_fragments() as f64;
        can_hold(&Vec::from_iter(places.into_values()), limit, slot_bytes)
    }

    /// The kind of place whose loss the grid can survive, and could not without these nodes.
    pub fn margin_lost_without(&self, nodes: &[String]) -> Option<Place> {
        let is_lost = |(place, margin): &(Place, u32)| {
            let limit = [3, 4].into_iter().find(|limit| self.could_spread(*place, *limit, &[]));
            limit.is_some_and(|limit| (limit == 3 || *margin > 0) && !self.could_spread(*place, limit, nodes))
        };
        Place::ALL.into_iter().zip([self.margin.hosts, self.margin.racks]).find(is_lost).map(|(place, _)| place)
    }

    /// How many supernodes have over three slots in one place, though the grid's nodes would allow three.
    pub fn overcrowded_supernodes(&self, place: Place) -> usize {
        let places = BTreeMap::from_iter(self.nodes.iter().map(|node| (&node.name, place.of(node))));
        let is_overcrowded = |peers: &[String]| {
            let mut taken = Vec::from_iter(peers.iter().filter_map(|peer| places.get(peer)));
            taken.sort_unstable();
            taken.chunk_by(PartialEq::eq).any(|same| same.len() > 3)
        };
        let overcrowded = self.supernodes.iter().filter(|supernode| is_overcrowded(&supernode.peers)).count();
        if self.could_spread(place, 3, &[]) { overcrowded } else { 0 }
    }
}
