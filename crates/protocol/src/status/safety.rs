//! Redundancy in the status: each supernode's health, its lost blocks, and how many more failures the grid survives.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_api::{Health, Margin};

use super::{bulletin::peers_up, room::Room, total};
use crate::{
    QUORUM, SLOTS,
    id_map::IdMap,
    map::{Holder, Map, NodeId, NodeInfo, Supernode},
    placement::{HealthView, Keepers, SlotState},
    report::{NodeReport, PossibleLoss, Spread, Survey},
};

pub fn health(map: &Map, supernode: &Supernode, health_view: &HealthView) -> Health {
    let is_short = |survey| lost_blocks(survey, health_view) > 0 || has_shrunk(supernode, survey, health_view);
    // A disk that is stalled may still serve reads, as a frozen file system does.
    if peers_up(supernode, health_view) < QUORUM || health_view.survey(supernode).is_some_and(is_short) {
        Health::Unavailable
    } else if health_view.all_serve(&supernode.slots)
        && needs_no_repair(map, supernode, health_view)
        && health_view.known_fragments(supernode) == SLOTS
    {
        Health::Healthy
    } else {
        Health::Degraded
    }
}

/// A planned move is no repair, and nor is the moment in which its new term has not heard from every peer.
fn needs_no_repair(map: &Map, supernode: &Supernode, health_view: &HealthView) -> bool {
    let has_moves = supernode.slots.iter().any(|slot| health_view.is_being_moved(slot));
    let is_sound = |index: usize| match health_view.slot_state(supernode, index) {
        SlotState::Whole | SlotState::Moving => true,
        SlotState::Unknown => has_moves,
        SlotState::Short => false,
    };
    match health_view.survey(supernode) {
        // Spreads leave out damaged blocks, and one of those may have been acknowledged just before its leader died.
        Some(survey) => !survey.check_pending && survey.lost_blocks == 0 && (0..SLOTS).all(is_sound),
        None => has_moves && !map.loss_suspected && map.failed_reads.is_empty(),
    }
}

/// The blocks that a leader counts as lost, but whose holders are up. They are probably only partitioned from the
/// leader.
pub fn doubtful_blocks(survey: &Survey, health_view: &HealthView) -> u64 {
    let stands = |doubt: &&PossibleLoss| slots_alive(&doubt.unheard, health_view).len() >= doubt.slots_needed;
    total(survey.possible_losses.iter().filter(stands).map(|doubt| doubt.blocks))
}

pub fn weak_blocks(survey: &Survey, health_view: &HealthView) -> u64 {
    let harmless = survey.possible_losses.iter().filter(|loss| loss.is_harmless(|it| health_view.may_be_read(it)));
    // They may be the doubtful ones.
    total(harmless.map(|loss| loss.blocks)).saturating_sub(doubtful_blocks(survey, health_view))
}

pub fn lost_blocks(survey: &Survey, health_view: &HealthView) -> u64 {
    survey
        .lost_blocks
        .saturating_sub(doubtful_blocks(survey, health_view))
        .saturating_sub(weak_blocks(survey, health_view))
}

fn slots_alive(holders: &[(u8, Holder)], health_view: &HealthView) -> BTreeSet<usize> {
    holders.iter().filter(|(_, holder)| health_view.may_be_read(*holder)).map(|(slot, _)| usize::from(*slot)).collect()
}

/// Whether so many holders have failed that some container has too few fragments on the rest. A disk that has
/// been remounted, or is about to be, has not failed: what it has is only unknown, and counts in no margin until the
/// next survey (R8).
fn has_shrunk(supernode: &Supernode, survey: &Survey, health_view: &HealthView) -> bool {
    let needed = health_view.fragments_needed(supernode);
    let unknown = slots_alive(&[&survey.unheard[..], &survey.read_only].concat(), health_view);
    // A container that was already short of fragments in the survey is counted in its lost blocks, unless failed disks
    // make up the difference.
    let is_uncounted = |spread: &&Spread| spread.iter().flatten().count() >= needed || survey.endangered_blocks > 0;
    survey.spreads.iter().filter(is_uncounted).any(|spread| {
        let is_held = |slot: &usize| spread[*slot].is_some_and(|(holder, _)| health_view.may_be_read(holder));
        (0..SLOTS).filter(|slot| is_held(slot) || unknown.contains(slot)).count() < needed
    })
}

/// Lower bounds on how many nodes, hosts or racks could fail at once, in the worst case.
#[derive(Default)]
pub struct Margins {
    /// With every block still readable.
    pub reads: Margin,
    /// With every supernode taking writes again after a failover, and after the repair, if it does now.
    pub writes: Margin,
    /// Some block may be unreadable, though none is known to be lost.
    pub are_unknown: bool,
}

pub fn margins(map: &Map, health_view: &HealthView, reports: &BTreeMap<&NodeId, &NodeReport>) -> Margins {
    let all = || map.supernodes.values();
    if all().any(|it| health_view.survey(it).is_some_and(|survey| survey.lost_blocks > 0)) {
        return Margins::default();
    }
    // The end of a term drops a batch that any disk can refute. So one that is kept may have been acknowledged (R6).
    let hides_a_batch = |survey: &Survey| survey.has_short_batch || survey.unconfirmed_blocks > 0;
    if all().any(|it| health_view.survey(it).map_or(map.loss_suspected, hides_a_batch)) {
        return Margins { are_unknown: true, ..Margins::default() };
    }
    let holdings: Vec<_> = all().flat_map(|supernode| health_view.holdings(supernode)).collect();
    let room = Room::of(map, health_view, reports);
    let among = |domain: fn(&NodeInfo) -> &String| {
        // Each domain goes by the id of its first node, since names are slow to compare.
        let (mut firsts, mut domains) = (BTreeMap::new(), IdMap::default());
        for (&node, member) in &map.nodes {
            domains.insert(node, *firsts.entry(domain(&member.info)).or_insert(node));
        }
        // Only nine peers can end a term, whatever the parity.
        let each = holdings.iter().map(|it| losable(&it.slots, &domains, [it.needed, QUORUM]));
        let [reads, failovers] = each.reduce(|[a, b], [c, d]| [a.min(c), b.min(d)]).unwrap_or_default();
        [reads, room.losable(&domains, failovers)]
    };
    let [nodes, hosts, racks] = [among(|info| &info.name), among(|info| &info.host), among(|info| &info.rack)];
    let [reads, writes] = [0, 1].map(|at| Margin { nodes: nodes[at], hosts: hosts[at], racks: racks[at] });
    Margins { reads, writes, are_unknown: false }
}

/// For each number of slots that is `needed`, how many failure domains can be lost with so many left. The worst case is to
/// lose first the domains that hold the most.
fn losable<const N: usize>(slots: &[Keepers], domains: &IdMap<NodeId, NodeId>, needed: [usize; N]) -> [u32; N] {
    let keepers = slots.iter().map(|keepers| keepers.each_ref().map(|node| domains.get(node)));
    let distinct = keepers.flat_map(|[one, other]| [one, other.filter(|_| other != one)]);
    let mut holding: Vec<_> = distinct.flatten().collect();
    holding.sort_unstable();
    let mut held: Vec<_> = holding.chunk_by(|one, next| one == next).map(<[_]>::len).collect();
    held.sort_unstable();
    needed.map(|needed| {
        let mut left = slots.len();
        let survives = |lost: &&usize| {
            left = left.saturating_sub(**lost);
            left >= needed
        };
        held.iter().rev().take_while(survives).count() as u32
    })
}
