//! A model of a grid that has data. Its disks fill, its copies take time, and its nodes pause and die.

use super::*;
use crate::map::Slot;

/// For how many steps a stand-in waits for its home.
pub const REBUILD_AFTER: u32 = 12;
/// For how many steps a node that is back is not trusted.
const PROBATION: u32 = 2;
/// How many containers a supernode copies in a step.
const FILLS_PER_STEP: usize = 4;

#[derive(Clone)]
pub struct Container {
    /// The size of one slot's file.
    pub bytes: u64,
    pub files: [BTreeSet<Holder>; SLOTS],
}

pub struct World {
    pub grid: Grid,
    pub containers: BTreeMap<Prefix, Vec<Container>>,
    /// What other programs keep on a disk's file system.
    pub strays: BTreeMap<Holder, u64>,
    pub written_bytes: u64,
    pub copied_bytes: u64,
    pub now: u32,
    /// The nodes that are down, each with the step in which it returns.
    away: BTreeMap<NodeId, (u32, NodeReport)>,
    back_since: BTreeMap<NodeId, u32>,
    pub absent_since: BTreeMap<Holder, u32>,
}

impl World {
    pub fn new(slots_per_node: u32, nodes: Vec<NodeReport>) -> Self {
        let (containers, strays, away, back_since, absent_since) = Default::default();
        let (written_bytes, copied_bytes, now) = Default::default();
        let mut grid = Grid::with(Settings { slots_per_node, ..Settings::default() }, nodes);
        grid.checks_previous_owners = false;
        Self { grid, containers, strays, written_bytes, copied_bytes, now, away, back_since, absent_since }
    }

    pub fn take_away(&mut self, node: NodeId, steps: u32) {
        if let Some(report) = self.grid.up.remove(&node) {
            self.away.insert(node, (self.now.saturating_add(steps), report));
        }
    }

    /// Adds `bytes` to each slot, in all supernodes together. Returns whether all have taken their part.
    pub fn write(&mut self, bytes: u64) -> bool {
        let (health_view, mut is_taken) = (self.grid.health_view(), true);
        for supernode in self.grid.map.supernodes.values() {
            if !takes_writes(&health_view, supernode) {
                is_taken = false;
                continue;
            }
            let bytes = (bytes as f64 * supernode.prefix.share()) as u64;
            let files = supernode.slots.each_ref().map(|slot| BTreeSet::from([slot.owner]));
            let containers = self.containers.entry(supernode.prefix).or_default();
            match containers.last_mut().filter(|last| last.files == files && last.bytes < 8 * bytes) {
                Some(last) => last.bytes += bytes,
                None => containers.push(Container { bytes, files }),
            }
            self.written_bytes += SLOTS as u64 * bytes;
        }
        self.report();
        is_taken
    }

    /// Nodes return, and the coordinator ends the terms that must end.
    pub fn fail_over(&mut self) {
        self.now += 1;
        for (node, (_, report)) in self.away.extract_if(.., |_, (until, _)| *until <= self.now) {
            self.grid.up.insert(node, report);
            self.back_since.insert(node, self.now);
        }
        self.back_since.retain(|_, since| self.now < *since + PROBATION);
        let disks = Vec::from_iter(self.grid.health_view().working_disks().map(|(holder, _)| holder));
        self.grid.on_probation = disks.into_iter().filter(|it| self.back_since.contains_key(&it.node)).collect();
        for round in 0.. {
            self.report();
            let before = self.grid.map.supernodes.clone();
            self.grid.fail_over();
            if self.grid.map.supernodes == before {
                break;
            }
            assert!(round < SLOTS, "terms keep ending");
        }
        let homes = self.grid.map.slots().filter_map(|slot| slot.absent_owner);
        self.absent_since = homes.map(|it| (it, self.absent_since.get(&it).copied().unwrap_or(self.now))).collect();
    }

    pub fn is_overdue(&self, home: Holder) -> bool {
        self.absent_since.get(&home).is_some_and(|since| self.now >= since + REBUILD_AFTER)
    }

    /// Leaders copy some containers, and previous owners that are no longer needed delete theirs.
    pub fn repair(&mut self) {
        let health_view = self.grid.health_view();
        let disks = health_view.working_disks();
        let mut rooms = BTreeMap::from_iter(disks.map(|(holder, disk)| (holder, room_for_repair(disk))));
        for supernode in self.grid.map.supernodes.values() {
            let mut fills = 0;
            for container in self.containers.entry(supernode.prefix).or_default() {
                let homes = supernode.slots.iter().zip(&mut container.files).filter(|it| it.0.absent_owner.is_none());
                for (slot, files) in homes.filter(|(slot, files)| !files.contains(&slot.owner)) {
                    let room = rooms.get_mut(&slot.owner).filter(|room| **room >= container.bytes);
                    let Some(room) = room.filter(|_| fills < FILLS_PER_STEP) else { continue };
                    files.insert(slot.owner);
                    (*room, fills) = (*room - container.bytes, fills + 1);
                    self.copied_bytes += container.bytes;
                }
            }
        }
        self.report();
        let (health_view, mut map) = (self.grid.health_view(), self.grid.map.clone());
        drop_previous_owners(&mut map, &health_view, |home| self.is_overdue(home));
        for supernode in map.supernodes.values() {
            for container in self.containers.entry(supernode.prefix).or_default() {
                let slots = supernode.slots.iter().zip(&mut container.files);
                slots.for_each(|(slot, files)| files.retain(|holder| slot.names(holder.disk)));
            }
        }
        self.grid.map = map;
        self.report();
    }

    /// Begins what the planner asks for.
    pub fn rebalance(&mut self) {
        let health_view = self.grid.health_view();
        let changes = plan(&self.grid.map, &health_view).planned_changes(&self.grid.map, &health_view);
        let cause = |change| Cause { planned_change: Some(change), ..Cause::default() };
        self.grid.end_terms(changes.into_iter().map(|(prefix, change)| (prefix, cause(change))));
        for (prefix, containers) in std::mem::take(&mut self.containers) {
            for child in self.grid.map.descendants(prefix) {
                let part = |it: &Container| (it.bytes as f64 * child.prefix.share() / prefix.share()) as u64;
                let parts = containers.iter().map(|it| Container { bytes: part(it), ..it.clone() });
                self.containers.insert(child.prefix, parts.collect());
            }
        }
        self.report();
    }

    fn report(&mut self) {
        let (map, mut used) = (&self.grid.map, BTreeMap::<Holder, u64>::new());
        for container in self.containers.values().flatten() {
            container.files.iter().flatten().for_each(|holder| *used.entry(*holder).or_default() += container.bytes);
        }
        for (&node, report) in &mut self.grid.up {
            (report.map, report.leading) = (Some((map.grid, map.version)), Vec::new());
            for disk in &mut report.disks {
                let holder = Holder { node, disk: disk.id };
                let stray = self.strays.get(&holder).copied().unwrap_or(0);
                let limit = (disk.capacity_bytes - disk.capacity_bytes / 32).saturating_sub(stray);
                disk.used_bytes = used.get(&holder).copied().unwrap_or(0);
                (disk.full, disk.limit_bytes) = (disk.used_bytes >= limit, limit.max(disk.used_bytes));
            }
        }
        let health_view = self.grid.health_view();
        for supernode in map.supernodes.values() {
            let containers = self.containers.get(&supernode.prefix).map_or(&[][..], Vec::as_slice);
            let compressed_bytes = 9 * containers.iter().map(|it| it.bytes).sum::<u64>();
            let Some(leader) = self.grid.up.get_mut(&supernode.leading_slot().owner.node) else { continue };
            leader.leading.push(ChainReport {
                prefix: supernode.prefix,
                term: supernode.term,
                condition: if health_view.all_serve(&supernode.slots) { Condition::Open } else { Condition::Opening },
                contents: Some(Contents { compressed_bytes, blocks: compressed_bytes >> 16, ..Contents::default() }),
                survey: Some(survey(&health_view, supernode, containers)),
                ..ChainReport::default()
            });
        }
    }
}

fn room_for_repair(disk: &DiskReport) -> u64 {
    (disk.limit_bytes - disk.limit_bytes / 32).saturating_sub(disk.used_bytes)
}

pub fn takes_writes(health_view: &HealthView, supernode: &Supernode) -> bool {
    health_view.all_serve(&supernode.slots)
        && supernode.slots.iter().all(|slot| health_view.disk(slot.owner).is_some_and(|disk| !disk.full))
}

fn survey(health_view: &HealthView, supernode: &Supernode, containers: &[Container]) -> Survey {
    let spread = |container: &Container| {
        std::array::from_fn(|index| {
            let mut holders = supernode.slots[index].holders().filter(|it| container.files[index].contains(it));
            holders.find_map(|holder| Some((holder, health_view.mount(holder)?)))
        })
    };
    let lacking = |index: usize| {
        let lacked = containers.iter().filter(|it| !it.files[index].contains(&supernode.slots[index].owner));
        lacked.map(|container| container.bytes).sum::<u64>()
    };
    let slots = || (0..).zip(&supernode.slots);
    let is_unreached = |slot: &Slot| slot.absent_owner.is_some_and(|home| health_view.disk(home).is_none());
    Survey {
        spreads: BTreeSet::from_iter(containers.iter().map(spread)).into_iter().collect(),
        caught_up: std::array::from_fn(|index| health_view.serves(&supernode.slots[index]) && lacking(index) == 0),
        unjoined: slots().filter(|(_, slot)| !health_view.serves(slot)).map(|(index, _)| index).collect(),
        unreached_absent_owners: slots().filter(|(_, slot)| is_unreached(slot)).map(|(index, _)| index).collect(),
        lacks_room: (0..SLOTS).any(|index| {
            let (slot, mut files) = (&supernode.slots[index], containers.iter());
            let room = health_view.disk(slot.owner).filter(|_| slot.absent_owner.is_none()).map(room_for_repair);
            files.any(|it| !it.files[index].contains(&slot.owner) && room.is_some_and(|room| room < it.bytes))
        }),
        pending_bytes: (0..SLOTS).map(lacking).sum(),
        ..Survey::default()
    }
}
