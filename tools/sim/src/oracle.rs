//! A test oracle for garbage collection: checks every round against a plain mark and sweep of the same frozen state, as
//! it lies on the disks.
//!
//! It runs in the instant in which the registry opens the next epoch. Every supernode then has its round result, and
//! none can have acted on it. The oracle takes no virtual time and draws no random numbers, so it does not change a
//! run.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridvault_block::{Address, Epoch};
use gridvault_node::inspect::Inspector;
use gridvault_protocol::{
    SLOTS,
    checkpoint::Children,
    manifest::RefCount,
    map::{Map, Mount, Supernode, Term},
    prefix::Prefix,
    round::Orphans,
    state::State,
};

use crate::{
    Check,
    hostile::{CRAMPED, CRAMPED_ROOM_BYTES, HOARDER, HOARDER_ROOM_BYTES},
    world::{SimDisk, World},
};

/// A node's disks, by its name.
type Disks<'a> = &'a dyn Fn(&str) -> Vec<Arc<SimDisk>>;

/// The slot that leads a term, and the mounts of its peers.
type Peers = (u8, [Option<Mount>; SLOTS]);

/// Follows the maps that any registry takes.
#[derive(Default)]
pub struct Oracle {
    last: Option<Arc<Map>>,
    /// The last epoch that has been opened, which a rebuilt map may not know.
    epoch: Epoch,
    audit_has_failed: bool,
    terms: BTreeMap<(Prefix, Term), Peers>,
}

/// What a round knows of a block, and what it has made of that.
struct Block {
    children: BTreeSet<Address>,
    before: RefCount,
    judged: RefCount,
    /// Whether the block was touched in the epoch before.
    touched: bool,
    /// Whether the block was touched in the round's own epoch, which the round cannot see.
    touched_since: bool,
}

impl Oracle {
    pub fn review(&mut self, world: &World, disks: Disks, map: Arc<Map>) -> Check {
        let ended = std::mem::replace(&mut self.epoch, map.collection.epoch);
        self.epoch = self.epoch.max(ended);
        self.audit_has_failed |= map.collection.audit_failed;
        self.check_terms(&map)?;
        let Some(last) = self.last.replace(map.clone()) else { return Ok(()) };
        // The last map may have been another registry's.
        let before = if last.lineage.author == map.lineage.author { last.clone() } else { map.clone() };

        for parent in before.supernodes.values().filter(|parent| map.descendants(parent.prefix).count() > 1) {
            let state = state_where(disks, &before, parent, |state| state.position.term == parent.term);
            if state.is_some_and(|(state, _)| state.contents().inherited_bytes > 0) {
                world.mark("a split of an unfinished child");
            }
        }
        // A coordinator that has been cut off may open an epoch in its own registry after another has split some of the
        // supernodes. The round's results are then on the disks under the other map's prefixes.
        let is_finer = last.supernodes.len() > before.supernodes.len();
        if self.epoch > ended {
            self.check_round(world, disks, if is_finer { &last } else { &before }, ended)
        } else {
            Ok(())
        }
    }

    /// R8: however many registries there are, they never give one term to two leaders.
    fn check_terms(&mut self, map: &Map) -> Check {
        for Supernode { prefix, term, leader, slots, .. } in map.supernodes.values() {
            let named = (*leader, slots.each_ref().map(|slot| slot.mount));
            if *self.terms.entry((*prefix, *term)).or_insert(named) != named {
                return Err(format!("R8: term {term} of {prefix:?} has been given out twice"));
            }
        }
        Ok(())
    }

    fn check_round(&self, world: &World, disks: Disks, map: &Map, epoch: Epoch) -> Check {
        let (mut blocks, mut counts, mut edge) = (BTreeMap::new(), BTreeMap::<Address, i64>::new(), Vec::new());
        for supernode in map.supernodes.values() {
            let (prefix, life) = (supernode.prefix, supernode.term.life());
            let judged =
                |it: &State| it.epoch() == epoch && it.collection.has_round_result() && it.position.term.life() == life;
            let (mut state, children) = state_where(disks, map, supernode, judged).ok_or_else(|| {
                format!("R17: epoch {epoch} has ended, and no disk has the round result of {prefix:?}")
            })?;
            check_remembered_requests(&state)?;
            check_hints(&state)?;
            // The state is the parent's, if the supernode has written nothing since its split.
            state.roots.narrow(prefix);
            state.roots.frozen().for_each(|(top, change)| *counts.entry(top).or_default() += change);
            for (address, entry) in state.index.range(prefix.addresses()) {
                edge.extend(entry.touched.last.then_some(address));
                let block = Block {
                    children: children
                        .get(&address)
                        .into_iter()
                        .flat_map(|it| it.iter().map(|child| child.address))
                        .collect(),
                    before: entry.ref_count,
                    judged: entry.next_ref_count(),
                    touched: entry.touched.last,
                    touched_since: entry.touched.now,
                };
                blocks.insert(address, block);
            }
        }
        edge.extend(counts.iter().filter(|(_, count)| **count > 0).map(|(top, _)| *top));

        let mut marked = BTreeSet::new();
        let recounting = map.abandonments.recounting(epoch);
        while let Some(address) = edge.pop() {
            // R22: only a block of an abandoned supernode may be missing, and only until the map says that none is.
            let was_missing = blocks.get(&address).is_none_or(|it| it.before == RefCount::default() && !it.touched);
            if was_missing && map.abandonments.may_lack_blocks(Prefix::of(&address), epoch) {
                counts.remove(&address);
                continue;
            }
            let block =
                blocks.get(&address).ok_or_else(|| format!("P3: in round {epoch}, the live {address:?} is gone"))?;
            if marked.insert(address) {
                block.children.iter().for_each(|child| *counts.entry(*child).or_default() += 1);
                edge.extend(&block.children);
            }
        }

        for (address, Block { before, judged, touched_since, .. }) in &blocks {
            let (count, counted) = (counts.get(address).copied().unwrap_or(0) as u64, marked.contains(address));
            // Only a block that is newer than the frozen state is neither marked nor condemned.
            let is_new = *touched_since && *before == RefCount::default();
            let condemned = match recounting.as_ref().map(|it| it.orphans) {
                _ if counted || is_new => None,
                Some(Orphans::Free) if *before == RefCount::ORPHAN => Some(epoch),
                Some(Orphans::Keep) => before.condemned.or(RefCount::ORPHAN.condemned),
                _ => before.condemned.or(Some(epoch)),
            };
            let expected = RefCount { count, counted, condemned };
            // The result may be from before the abandonment, when there were more roots. It must still spare what is live.
            let is_interrupted = map.abandonments.all().iter().any(|it| it.epoch == epoch);
            let is_safe = !counted || (judged.counted && judged.condemned.is_none());
            if *judged != expected && !(is_interrupted && is_safe) {
                return Err(format!("P3: round {epoch} gives {address:?} {judged:?}, and mark and sweep {expected:?}"));
            }
            let may_linger = self.audit_has_failed || map.abandonments.spare_all_in(Epoch(epoch.0 - 1));
            if !may_linger && condemned.is_some_and(|since| since.0.saturating_add(2) < epoch.0) {
                return Err(format!("R17: {address:?} is still there in round {epoch}, with {judged:?}"));
            }
        }
        world.mark("a round that agrees with mark and sweep");
        Ok(())
    }
}

/// R2: a token's quota bounds the requests that are remembered for it. This counts less for each request than any could
/// take, and so does not rely on the state's own accounting.
fn check_remembered_requests(state: &State) -> Check {
    let keys = state.roots.requests.senders().filter(|(token, _)| *token == CRAMPED);
    match keys.map(|(_, key)| 64 + key.as_str().len() as u64).sum() {
        ..=CRAMPED_ROOM_BYTES => Ok(()),
        bytes => Err(format!("R2: {bytes} bytes of requests are remembered for a room of {CRAMPED_ROOM_BYTES}")),
    }
}

/// R19: a quarter of a token's quota bounds its hints. Like the check above, this keeps its own accounts.
fn check_hints(state: &State) -> Check {
    let hints = state.roots.hints.clone().take().filter(|hint| hint.token == HOARDER);
    match hints.map(|hint| 64 + hint.key.as_str().len() as u64).sum::<u64>() {
        bytes if bytes <= HOARDER_ROOM_BYTES / 4 => Ok(()),
        bytes => Err(format!("R19: {bytes} bytes of hints are kept for a room of {HOARDER_ROOM_BYTES}")),
    }
}

/// From the first disk on which the supernode's log, or an ancestor's, leads to such a state. With its children.
fn state_where(
    disks: Disks,
    map: &Map,
    supernode: &Supernode,
    test: impl Fn(&State) -> bool,
) -> Option<(State, BTreeMap<Address, Children>)> {
    let holders = supernode.slots.iter().flat_map(|slot| slot.holders());
    let disks = holders.filter_map(|holder| map.nodes.get(&holder.node)).flat_map(|node| disks(&node.info.name));
    disks.filter_map(|disk| Inspector::recover(disk.durable_copy()).ok()).find_map(|disk| {
        supernode.prefix.lineage().find_map(|chain| {
            let state = disk.state(chain).ok()?.filter(&test)?;
            disk.children(chain, &state).ok().map(|children| (state, children))
        })
    })
}
