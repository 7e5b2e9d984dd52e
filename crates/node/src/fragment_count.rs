//! An offline consistency check, like fsck: counts the fragments of every block on the disks of a stopped grid.
//!
//! It asks no process and trusts no report, only the saved maps, the logs and the checksums.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_block::Address;
use gridvault_protocol::{
    QUORUM, SLOTS,
    checkpoint::Children,
    manifest::Location,
    map::{DiskId, Map, Supernode},
    prefix::Prefix,
    state::State,
};
use serde::Serialize;

use crate::inspect::Inspector;

/// Fragments are read for this many blocks at a time.
const BLOCKS_AT_ONCE: usize = 4096;

#[derive(Clone, Debug, Default, Serialize)]
pub struct FragmentCount {
    pub supernodes: usize,
    pub roots: usize,
    pub blocks: u64,
    /// How many blocks have no good fragment on their slots' owners, how many have one, and so on up to 12.
    pub blocks_by_fragments: [u64; SLOTS + 1],
    /// Blocks with fewer than 9 good fragments on all the disks together, whether or not the disks are their owners.
    pub unreadable_blocks: u64,
    /// Blocks that the grid knows to be damaged. Tsupernode fragments are not counted.
    pub damaged_blocks: u64,
    /// Blocks that live roots reach. The other blocks are waiting for garbage collection.
    pub reachable_blocks: u64,
    /// Blocks that live roots reach, and that no index has.
    pub dangling_pointers: u64,
    /// Containers and logs that no supernode needs on the disk where they are.
    pub leftover_files: usize,
    /// A description of each other problem that was found.
    pub complaints: Vec<String>,
}

impl FragmentCount {
    pub fn take(disks: &[Inspector]) -> Self {
        let mut fragment_count = Self::default();
        let Some(map) = disks.iter().filter_map(Inspector::saved_map).max_by_key(|map| map.version) else {
            fragment_count.complaints.push("no disk has a map".into());
            return fragment_count;
        };
        let disks: Vec<_> = disks.iter().filter_map(|disk| Some((disk.id()?, disk))).collect();
        let (mut states, mut children) = (Vec::new(), BTreeMap::new());
        for supernode in map.supernodes.values() {
            let find = |slot: usize| disks.iter().find(|(id, _)| *id == supernode.slots[slot].owner.disk);
            let owners = std::array::from_fn(|slot| find(slot).map(|(_, disk)| *disk));
            states.extend(fragment_count.count(supernode, owners, &disks, &mut children));
        }
        fragment_count.count_dangling(&map, &states, &children);
        fragment_count.leftover_files = disks.iter().map(|(id, disk)| leftovers(&map, &states, *id, disk)).sum();
        fragment_count
    }

    /// Whether every block that is not known to be damaged has 12 fragments on 12 nodes, and nothing else is stored.
    pub fn is_perfect(&self) -> bool {
        let whole = self.blocks_by_fragments[SLOTS] + self.damaged_blocks == self.blocks;
        whole && self.dangling_pointers == 0 && self.leftover_files == 0 && self.complaints.is_empty()
    }

    /// Counts one supernode's blocks and collects their `children`. Returns its state, if any disk has its log.
    fn count(
        &mut self,
        supernode: &Supernode,
        owners: [Option<&Inspector>; SLOTS],
        disks: &[(DiskId, &Inspector)],
        children: &mut BTreeMap<Address, Children>,
    ) -> Option<State> {
        let prefix = supernode.prefix;
        self.supernodes += 1;
        if supernode.slots.iter().map(|slot| slot.owner.node).collect::<BTreeSet<_>>().len() < SLOTS {
            self.complaints.push(format!("supernode {prefix:?} has two slots on one node"));
        }
        let mut load = |disk: &&Inspector| {
            let state = disk.state(prefix).ok()??;
            children.extend(disk.children(prefix, &state).ok()?);
            Some(state)
        };
        let mut logs: Vec<_> = owners.iter().flatten().filter_map(&mut load).collect();
        logs.retain(|state| state.position.term == supernode.term);
        if logs.len() < SLOTS {
            self.complaints.push(format!("only {} owners have the log of supernode {prefix:?}", logs.len()));
        }
        if logs.is_empty() {
            // No term opens while too few nodes are up, so the logs may all be of an earlier term.
            logs = disks.iter().filter_map(|(_, disk)| load(disk)).collect();
            let newest = logs.iter().map(|state| state.position.term).max();
            logs.retain(|state| Some(state.position.term) == newest);
        }
        // A batch that was in flight when the grid stopped is missing from some logs, and was never acknowledged.
        let state = logs.iter().min_by_key(|state| state.position)?.clone();
        if logs.iter().any(|other| other.position == state.position && *other != state) {
            self.complaints.push(format!("the logs of supernode {prefix:?} disagree"));
        }

        self.roots += state.roots.live().count();
        self.blocks += state.index.len() as u64;
        self.damaged_blocks += state.index.damaged().count() as u64;
        let sound = state.index.range(..).filter(|(address, _)| state.index.damage(address).is_none());
        let mut locations: Vec<Location> = sound.map(|(_, entry)| entry.location).collect();
        locations.sort_unstable_by_key(|location| (location.container, location.offset));
        for locations in locations.chunks(BLOCKS_AT_ONCE) {
            let mut fragments = vec![0; locations.len()];
            for (slot, disk) in (0..).zip(owners).filter_map(|(slot, disk)| Some((slot, disk?))) {
                let found = disk.has_fragments(prefix, slot, locations);
                fragments.iter_mut().zip(found).for_each(|(count, good)| *count += usize::from(good));
            }
            fragments.iter().for_each(|&count| self.blocks_by_fragments[count] += 1);
            let short = locations.iter().zip(fragments).filter(|(at, count)| *count < at.payload.fragments_needed());
            self.unreadable_blocks += unreadable(prefix, &Vec::from_iter(short.map(|(at, _)| *at)), disks);
        }
        Some(state)
    }

    /// Walks the tree of every live root, counting reachable blocks and dangling pointers.
    fn count_dangling(&mut self, map: &Map, states: &[State], children: &BTreeMap<Address, Children>) {
        let mut waiting: Vec<_> = states.iter().flat_map(|state| state.roots.live()).map(|root| root.address).collect();
        let mut seen = BTreeSet::new();
        while let Some(address) = waiting.pop() {
            let prefix = map.supernode_of(&address).map(|supernode| supernode.prefix);
            let state = states.binary_search_by_key(&prefix, |state| Some(state.prefix)).ok().map(|at| &states[at]);
            match state.and_then(|state| state.index.get(&address)) {
                _ if !seen.insert(address) => {}
                Some(_) => {
                    waiting.extend(children.get(&address).into_iter().flat_map(|all| all.iter().map(|it| it.address)))
                }
                None => self.dangling_pointers += 1,
            }
        }
        self.reachable_blocks = seen.len() as u64 - self.dangling_pointers;
    }
}

/// How many of these blocks cannot be decoded from any of the disks.
fn unreadable(prefix: Prefix, locations: &[Location], disks: &[(DiskId, &Inspector)]) -> u64 {
    let mut slots_found = vec![BTreeSet::new(); locations.len()];
    for (slot, (_, disk)) in (0..SLOTS as u8).flat_map(|slot| disks.iter().map(move |disk| (slot, disk))) {
        let found = slots_found.iter_mut().zip(disk.has_fragments(prefix, slot, locations));
        found.for_each(|(slots, is_good)| slots.extend(is_good.then_some(slot)));
    }
    slots_found.iter().filter(|slots| slots.len() < QUORUM).count() as u64
}

/// How many containers and logs on this disk are needed by no supernode.
fn leftovers(map: &Map, states: &[State], id: DiskId, disk: &Inspector) -> usize {
    let in_chain = |chain: Prefix| {
        let descendants = || states.iter().filter(move |state| chain.covers(state.prefix));
        let owns = |state: &State, slot: usize| {
            map.supernodes
                .get(&state.prefix)
                .and_then(|supernode| supernode.slots.get(slot))
                .is_some_and(|slot| slot.owner.disk == id)
        };
        let spare = disk.containers(chain).into_iter().filter(|(container, slot)| {
            !descendants()
                .any(|state| owns(state, usize::from(*slot)) && state.index.containers().contains_key(container))
        });
        let needs_log = descendants().any(|state| state.prefix == chain && (0..SLOTS).any(|slot| owns(state, slot)));
        spare.count() + usize::from(disk.has_log(chain) && !needs_log)
    };
    disk.chains().into_iter().map(in_chain).sum()
}
