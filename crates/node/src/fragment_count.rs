//! An offline consistency check, like fsck: counts the fragments of every block on the disks of a stopped grid.
//!
//! It asks no process and trusts no report, only the saved maps, the logs and the checksums.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridvault_api::DomainUsage;
use gridvault_block::{Address, Domain};
use gridvault_protocol::{
    SLOTS,
    checkpoint::Children,
    manifest::Location,
    map::{DiskId, Map, Supernode},
    placement,
    prefix::Prefix,
    state::State,
    usage::Tally,
};
use serde::Serialize;

use crate::inspect::Inspector;

/// Fragments are read for this many blocks at a time.
const BLOCKS_AT_ONCE: usize = 4096;

/// A disk that has lost its identity is nobody's owner, but its fragments and logs are still of use.
type Disk<'a> = (Option<DiskId>, &'a Inspector);

#[derive(Clone, Debug, Default, Serialize)]
pub struct FragmentCount {
    pub supernodes: usize,
    /// Those of which no log can be read. Nobody can tell what they held, and the other counts leave them out.
    pub uncounted_supernodes: usize,
    pub roots: usize,
    pub blocks: u64,
    /// How many blocks have no good fragment on their slots' owners or homes, how many have one, and so
    /// on up to 12. This and the next leave out the garbage that is known to be damaged, or that a write in flight
    /// has left.
    pub blocks_by_fragments: [u64; SLOTS + 1],
    /// Blocks with too few good fragments on all the disks together, whether or not the disks are their owners.
    pub unreadable_blocks: u64,
    /// Blocks that the grid knows to be damaged. Their fragments are counted only if a live root reaches them.
    pub damaged_blocks: u64,
    /// Blocks that live roots reach. The other blocks are waiting for garbage collection.
    pub reachable_blocks: u64,
    /// Blocks that live roots reach, and that no index has.
    pub dangling_pointers: u64,
    /// Containers and logs that no supernode needs on the disk where they are.
    pub leftover_files: usize,
    /// What each domain holds, by its number.
    pub domains: BTreeMap<Domain, DomainUsage>,
    /// A description of each other problem that was found.
    pub complaints: Vec<String>,
}

/// What the logs say of one supernode.
struct Logged {
    state: State,
    /// The state before the last batch, if some log lacks just that one. It may have been in flight (R6).
    before: Option<State>,
}

impl FragmentCount {
    /// Fails unless the disks have the map of one grid.
    pub fn take(disks: &[Inspector]) -> Result<Self, &'static str> {
        let (map, mut count) = (newest_map(disks)?, Self::default());
        let disks: Vec<_> = disks.iter().map(|disk| (disk.id(), disk)).collect();
        let ids: Vec<_> = disks.iter().filter_map(|(id, _)| *id).collect();
        if BTreeSet::from_iter(&ids).len() < ids.len() {
            count.complaints.push("some disks are copies of each other, and only the first counts as the owner".into());
        }
        let (mut logs, mut children) = (BTreeMap::new(), BTreeMap::new());
        for supernode in map.supernodes.values() {
            logs.extend(count.read_logs(supernode, &disks, &mut children).map(|logged| (supernode.prefix, logged)));
        }
        count.uncounted_supernodes = count.supernodes - logs.len();
        let reachable = count.walk(&map, &logs, &children);
        for (prefix, logged) in &logs {
            count.count(&map.supernodes[prefix], logged, &reachable, &disks);
        }
        let mut usage = Tally::default();
        logs.values().for_each(|logged| usage.count(&logged.state));
        count.domains = usage.iter().collect();
        count.leftover_files = disks.iter().map(|(id, disk)| leftovers(&map, &logs, *id, disk)).sum();
        Ok(count)
    }

    /// Whether every block that was counted has 12 fragments on 12 nodes, and nothing else is stored.
    pub fn is_perfect(&self) -> bool {
        let whole = self.blocks_by_fragments[..SLOTS].iter().all(|blocks| *blocks == 0);
        whole && self.dangling_pointers == 0 && self.leftover_files == 0 && self.complaints.is_empty()
    }

    /// Reads the supernode's longest log, as a failover would (R5), and collects the `children` of its blocks. A log
    /// that has rotted, or is an old copy, only looks short.
    fn read_logs(
        &mut self,
        supernode: &Supernode,
        disks: &[Disk],
        children: &mut BTreeMap<Address, Children>,
    ) -> Option<Logged> {
        let (prefix, owners) = (supernode.prefix, owners(supernode, disks));
        self.supernodes += 1;
        let mut complain = |complaint: String| self.complaints.push(format!("supernode {prefix:?}: {complaint}"));
        if supernode.slots.iter().map(|slot| slot.owner.node).collect::<BTreeSet<_>>().len() < SLOTS {
            complain("two slots are on one node".into());
        }
        let mut load = |chain: Prefix, disk: &Inspector| {
            let state = disk.state(chain).ok()??;
            children.extend(disk.children(chain, &state).ok()?);
            Some(state)
        };
        let owned: Vec<_> = owners.iter().flatten().filter_map(|disk| load(prefix, disk)).collect();
        // No term opens while too few nodes are up. So the longest log may be an earlier owner's, or the parent's.
        let all = prefix.lineage().flat_map(|chain| disks.iter().map(move |(_, disk)| (chain, *disk)));
        let all = all.filter(|(chain, disk)| disk.has_log(*chain)).map(|(chain, disk)| (disk.last(chain), chain, disk));
        let mut all: Vec<_> = all.collect();
        all.sort_by_key(|(last, ..)| Reverse(*last));
        let Some(state) = all.iter().find_map(|(_, chain, disk)| load(*chain, disk)) else {
            complain("no disk has a log that can be read, so its blocks and roots are not counted".into());
            return None;
        };
        let one_short = all.iter().filter(|(last, ..)| last.next() == state.position);
        let before = one_short.into_iter().find_map(|(_, chain, disk)| disk.state(*chain).ok()?);

        let is_current = |log: &&State| log.position.term == supernode.term && log.position.next() >= state.position;
        match owned.iter().filter(is_current).count() {
            SLOTS => {}
            current => complain(format!("only {current} owners have all of its log")),
        }
        match owners.iter().flatten().filter(|disk| disk.is_log_corrupt(prefix)).count() {
            0 => {}
            corrupt => complain(format!("the log is corrupt on {corrupt} of its owners")),
        }
        if owned.iter().any(|other| other.position == state.position && *other != state) {
            complain("its logs disagree".into());
        }
        Some(Logged { state: state.narrowed(prefix), before })
    }

    /// Counts the fragments of one supernode's blocks.
    fn count(&mut self, supernode: &Supernode, logged: &Logged, reachable: &BTreeSet<Address>, disks: &[Disk]) {
        let (prefix, owners, Logged { state, before }) = (supernode.prefix, owners(supernode, disks), logged);
        self.roots += state.roots.live().count();
        self.blocks += state.index.len() as u64;
        self.damaged_blocks += state.index.damaged().count() as u64;
        let is_in_flight = |address: &Address| before.as_ref().is_some_and(|state| state.index.get(address).is_none());
        let should_be_whole = |address: &Address| {
            reachable.contains(address) || (state.index.damage(address).is_none() && !is_in_flight(address))
        };
        let blocks = state.index.range(..).filter(|(address, _)| should_be_whole(address));
        let mut locations: Vec<Location> = blocks.map(|(_, entry)| entry.location).collect();
        locations.sort_unstable_by_key(|location| (location.container, location.offset));
        for locations in locations.chunks(BLOCKS_AT_ONCE) {
            let mut fragments = vec![0; locations.len()];
            for (slot, disk) in (0..).zip(owners).filter_map(|(slot, disk)| Some((slot, disk?))) {
                let mut found = disk.has_fragments(prefix, slot, locations);
                let home = supernode.slots[usize::from(slot)].absent_owner.map(|home| home.disk);
                for (_, disk) in disks.iter().filter(|(id, _)| home.is_some() && *id == home) {
                    found.iter_mut().zip(disk.has_fragments(prefix, slot, locations)).for_each(|(it, has)| *it |= has);
                }
                fragments.iter_mut().zip(found).for_each(|(count, good)| *count += usize::from(good));
            }
            fragments.iter().for_each(|&count| self.blocks_by_fragments[count] += 1);
            let short = locations.iter().zip(fragments).filter(|(at, count)| *count < at.payload.fragments_needed());
            self.unreadable_blocks += unreadable(prefix, &Vec::from_iter(short.map(|(at, _)| *at)), disks);
        }
    }

    /// Walks the tree of every live root, counting dangling pointers. Returns the addresses that it has met.
    fn walk(
        &mut self,
        map: &Map,
        logs: &BTreeMap<Prefix, Logged>,
        children: &BTreeMap<Address, Children>,
    ) -> BTreeSet<Address> {
        let mut waiting: Vec<_> =
            logs.values().flat_map(|it| it.state.roots.keeping()).map(|root| root.address).collect();
        let mut seen = BTreeSet::new();
        while let Some(address) = waiting.pop() {
            let logged = map.supernode_of(&address).and_then(|supernode| logs.get(&supernode.prefix));
            match logged.and_then(|logged| logged.state.index.get(&address)) {
                _ if !seen.insert(address) => {}
                Some(_) => {
                    waiting.extend(children.get(&address).into_iter().flat_map(|all| all.iter().map(|it| it.address)))
                }
                None => self.dangling_pointers += 1,
            }
        }
        self.reachable_blocks = seen.len() as u64 - self.dangling_pointers;
        seen
    }
}

/// The map that a rebuild of the registry would make of those on the disks (R8).
fn newest_map(disks: &[Inspector]) -> Result<Map, &'static str> {
    let saved: BTreeMap<_, _> =
        disks.iter().filter_map(Inspector::saved_map).map(|map| ((map.grid.0, map.id()), Arc::new(map))).collect();
    if BTreeSet::from_iter(saved.keys().map(|(grid, _)| grid)).len() > 1 {
        return Err("the disks belong to more than one grid");
    }
    let is_tip = |map: &&Arc<Map>| saved.values().all(|other| other.id() == map.id() || !other.covers(map.id()));
    placement::merge(&Vec::from_iter(saved.values().filter(is_tip).cloned()), &[]).ok_or("no disk has a map")
}

fn owners<'a>(supernode: &Supernode, disks: &[Disk<'a>]) -> [Option<&'a Inspector>; SLOTS] {
    let find = |slot: usize| disks.iter().find(|(id, _)| *id == Some(supernode.slots[slot].owner.disk));
    std::array::from_fn(|slot| find(slot).map(|(_, disk)| *disk))
}

/// How many of these blocks cannot be decoded from any of the disks.
fn unreadable(prefix: Prefix, locations: &[Location], disks: &[Disk]) -> u64 {
    let mut slots_found = vec![BTreeSet::new(); locations.len()];
    for (slot, (_, disk)) in (0..SLOTS as u8).flat_map(|slot| disks.iter().map(move |disk| (slot, disk))) {
        let found = slots_found.iter_mut().zip(disk.has_fragments(prefix, slot, locations));
        found.for_each(|(slots, is_good)| slots.extend(is_good.then_some(slot)));
    }
    slots_found.iter().zip(locations).filter(|(slots, at)| slots.len() < at.payload.fragments_needed()).count() as u64
}

/// How many containers and logs on this disk are needed by no supernode.
fn leftovers(map: &Map, logs: &BTreeMap<Prefix, Logged>, id: Option<DiskId>, disk: &Inspector) -> usize {
    let in_chain = |chain: Prefix| {
        let descendants = || logs.values().map(|logged| &logged.state).filter(move |state| chain.covers(state.prefix));
        let owns = |state: &State, slot: usize| {
            map.supernodes
                .get(&state.prefix)
                .and_then(|supernode| supernode.slots.get(slot))
                .is_some_and(|slot| Some(slot.owner.disk) == id)
        };
        let keeps = |state: &State, slot: usize| {
            let home = map.supernodes.get(&state.prefix).and_then(|it| Some(it.slots.get(slot)?.home().disk));
            owns(state, slot) || (home.is_some() && home == id)
        };
        let spare = disk.containers(chain).into_iter().filter(|(container, slot)| {
            !descendants()
                .any(|state| keeps(state, usize::from(*slot)) && state.index.containers().contains_key(container))
        });
        let needs_log = descendants().any(|state| state.prefix == chain && (0..SLOTS).any(|slot| owns(state, slot)));
        spare.count() + usize::from(disk.has_log(chain) && !needs_log)
    };
    disk.chains().into_iter().map(in_chain).sum()
}
