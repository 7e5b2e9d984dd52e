//! Hosts and racks, which are the *places* that fail as one, and how many of a supernode's slots each may have (R12).
//!
//! A *limit* is a rule: with no more slots than that in any place, the grid survives the loss of any one. A *quota* is
//! only a preference, for the evenest spread that keeps the places equally full.

use std::collections::BTreeMap;

use gridvault_api::can_hold;

use crate::{
    QUORUM, SLOTS,
    id_map::IdMap,
    map::{Map, Membership, NodeId, Supernode},
};

/// A host or rack may be left this much emptier than the rest, to give it one slot fewer of each supernode.
const SPREAD_SLACK: f64 = 1.08;

/// One number for hosts, and one for racks.
pub(super) type ByLevel = [usize; 2];

#[derive(Default)]
pub(super) struct Places {
    /// Each node's host and rack, as indexes into `quotas`.
    of: IdMap<NodeId, ByLevel>,
    quotas: Vec<usize>,
    /// The limits that the nodes which are up, or expected back, make possible. [`SLOTS`] if they make none possible.
    pub limits: ByLevel,
    /// The limits that would be possible with all members up.
    pub limits_of_members: ByLevel,
}

impl Places {
    /// `counted` has the capacities of the nodes that are up or expected back. `slot_bytes` is what one slot of each
    /// supernode takes in all.
    pub fn new(map: &Map, counted: &BTreeMap<NodeId, f64>, slot_bytes: f64, uses_parity_four: bool) -> Self {
        let mut places = Self::default();
        for level in 0..2 {
            let mut groups = BTreeMap::<&str, Vec<NodeId>>::new();
            for (&node, member) in &map.nodes {
                groups.entry([&member.info.host, &member.info.rack][level]).or_default().push(node);
            }
            let sizes = |size: &dyn Fn(&NodeId) -> Option<f64>| {
                Vec::from_iter(groups.values().map(|nodes| Vec::from_iter(nodes.iter().filter_map(size))))
            };
            let present = sizes(&|node| counted.get(node).copied());
            let members = sizes(&|node| {
                let member = map.nodes.get(node).filter(|it| it.membership == Membership::Active)?;
                Some(member.disks.values().map(|bytes| *bytes as f64).sum())
            });
            // A grid whose data could not be spread so has nothing to gain from filling its small places.
            let useful = SLOTS - QUORUM..=SLOTS - QUORUM + usize::from(uses_parity_four);
            let mut possible = useful.filter(|limit| can_hold(&members, *limit, slot_bytes));
            places.limits_of_members[level] = possible.clone().next().unwrap_or(SLOTS);
            places.limits[level] = possible.find(|limit| can_hold(&present, *limit, 0.0)).unwrap_or(SLOTS);
            for (nodes, share) in groups.values().zip(fair_shares(&present, places.limits[level])) {
                for &node in nodes {
                    places.of.entry(node).or_default()[level] = places.quotas.len();
                }
                places.quotas.push(((share / SPREAD_SLACK).ceil() as usize).max(1));
            }
        }
        places
    }

    pub fn of(&self, node: NodeId) -> Option<ByLevel> {
        self.of.get(&node).copied()
    }

    pub fn quotas(&self, places: ByLevel) -> ByLevel {
        places.map(|place| self.quotas[place])
    }

    /// By how many slots in all the hosts and racks of the supernode's owners exceed what is `allowed` to a place of a level.
    fn excess(&self, supernode: &Supernode, allowed: impl Fn(usize, usize) -> usize) -> usize {
        let places = supernode
            .slots
            .iter()
            .filter_map(|slot| self.of(slot.owner.node))
            .flat_map(|[host, rack]| [(0, host), (1, rack)]);
        let mut places = Vec::from_iter(places);
        places.sort_unstable();
        places.chunk_by(PartialEq::eq).map(|same| same.len().saturating_sub(allowed(same[0].0, same[0].1))).sum()
    }

    pub fn excess_over(&self, limits: ByLevel, supernode: &Supernode) -> usize {
        self.excess(supernode, |level, _| limits[level])
    }

    pub fn is_over_quota(&self, supernode: &Supernode) -> bool {
        self.excess(supernode, |_, place| self.quotas[place]) > 0
    }
}

/// How many slots of a supernode each place should have on average. That follows capacity, since a strictly even spread
/// would put a new rack's first node into every supernode. What a large place cannot take goes to the others.
fn fair_shares(places: &[Vec<f64>], limit: usize) -> Vec<f64> {
    let size = |place: usize| places[place].iter().sum::<f64>().max(1.0);
    let most = |place: usize| places[place].len().min(limit) as f64;
    let mut order = Vec::from_iter(0..places.len());
    order.sort_by(|a, b| (most(*a) / size(*a)).total_cmp(&(most(*b) / size(*b))));
    let (mut slots_left, mut size_left) = (SLOTS as f64, order.iter().map(|place| size(*place)).sum::<f64>());
    let mut shares = vec![0.0; places.len()];
    for place in order {
        shares[place] = most(place).min(slots_left * size(place) / size_left.max(size(place)));
        (slots_left, size_left) = (slots_left - shares[place], size_left - size(place));
    }
    shares
}
