//! Redundancy in the status: each supernode's health, its lost blocks, and how many more failures the grid survives.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_api::{Health, Margin};

use super::{bulletin::peers_up, total};
use crate::{
    QUORUM, SLOTS,
    id_map::IdMap,
    map::{Holder, Map, NodeInfo, Slot, Supernode},
    placement::{HealthView, Holding},
    report::{PossibleLoss, Spread, Survey},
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

/// A planned move is no repair: the slot's previous owner has whatever its owner lacks.
fn needs_no_repair(map: &Map, supernode: &Supernode, health_view: &HealthView) -> bool {
    let is_moving = |slot: &Slot| slot.absent_owner.is_none() && health_view.source_of(slot).is_some();
    let has_moves = supernode.slots.iter().any(is_moving);
    match health_view.survey(supernode) {
        // Spreads leave out damaged blocks, and one of those may have been acknowledged just before its leader died.
        Some(survey) => {
            // A term's first survey may begin before its last peers have joined.
            let is_late = |index, slot| has_moves && survey.unjoined.contains(&index) && !health_view.is_behind(slot);
            let is_whole =
                |(index, slot)| survey.caught_up[usize::from(index)] || is_moving(slot) || is_late(index, slot);
            !survey.check_pending && survey.lost_blocks == 0 && (0u8..).zip(&supernode.slots).all(is_whole)
        }
        None => has_moves && !map.loss_suspected && map.failed_reads.is_empty(),
    }
}

/// The blocks that a leader counts as lost, but whose holders are up. They are probably only partitioned from the
/// leader.
pub fn doubtful_blocks(survey: &Survey, health_view: &HealthView) -> u64 {
    let stands = |doubt: &&PossibleLoss| slots_alive(&doubt.unheard, health_view).len() >= doubt.slots_needed;
    total(survey.possible_losses.iter().filter(stands).map(|doubt| doubt.blocks))
}

pub fn lost_blocks(survey: &Survey, health_view: &HealthView) -> u64 {
    survey.lost_blocks.saturating_sub(doubtful_blocks(survey, health_view))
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

/// Whether a term's last batch may seem unreadable, and so be in no spread, only because a disk that is up has not
/// answered the leader, or because holders that are down have not, and four slots are behind (R6). With fewer, a disk
/// that would have the batch lacks it, so it was never acknowledged.
fn hides_a_batch(supernode: &Supernode, health_view: &HealthView) -> bool {
    let Some(Survey { unheard, unconfirmed_spreads, has_hidden_batch, undecided: true, .. }) =
        health_view.survey(supernode)
    else {
        return false;
    };
    let behind = supernode.slots.iter().filter(|slot| health_view.is_behind(slot)).count();
    let may_be_hidden = *has_hidden_batch || (unconfirmed_spreads.is_empty() && unheard.len() >= SLOTS - QUORUM);
    !slots_alive(unheard, health_view).is_empty() || (may_be_hidden && behind > SLOTS - QUORUM)
}

/// How many nodes, hosts or racks could fail, in the worst case, with every block still readable.
pub fn margin(map: &Map, health_view: &HealthView) -> Margin {
    let is_unknown = |it: &Supernode| health_view.may_have_lost_blocks(map, it) || hides_a_batch(it, health_view);
    if map.supernodes.values().any(is_unknown) {
        return Margin::default();
    }
    let holdings: Vec<_> = map.supernodes.values().flat_map(|supernode| health_view.holdings(supernode)).collect();
    // The worst case is to lose first the failure domains that hold the most fragments.
    let losable = |domain: fn(&NodeInfo) -> &String| {
        // Each domain goes by the id of its first node, since names are slow to compare.
        let (mut firsts, mut domains) = (BTreeMap::new(), IdMap::default());
        for (&node, member) in &map.nodes {
            domains.insert(node, *firsts.entry(domain(&member.info)).or_insert(node));
        }
        let each = holdings.iter().map(|Holding { slots, needed }| {
            let keepers = slots.iter().map(|keepers| keepers.each_ref().map(|node| domains.get(node)));
            let distinct = keepers.flat_map(|[one, other]| [one, other.filter(|_| other != one)]);
            let mut holding: Vec<_> = distinct.flatten().collect();
            holding.sort_unstable();
            let mut held: Vec<_> = holding.chunk_by(|one, next| one == next).map(<[_]>::len).collect();
            held.sort_unstable();
            let mut left = slots.len();
            let survives = |lost: &&usize| {
                left = left.saturating_sub(**lost);
                left >= *needed
            };
            held.iter().rev().take_while(survives).count() as u32
        });
        each.min().unwrap_or(0)
    };
    Margin { nodes: losable(|info| &info.name), hosts: losable(|info| &info.host), racks: losable(|info| &info.rack) }
}
