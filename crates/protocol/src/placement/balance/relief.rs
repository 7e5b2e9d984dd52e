//! The part of the plan that is for disks without room: a full disk gives a slot away, and so does one that cannot finish
//! rebuilding it. Meanwhile stand-ins take their new writes.

use std::collections::BTreeMap;

use gridvault_api::Obstacle;

use super::{Planner, is_whole};
use crate::{
    map::{Holder, Map, Settings, Supernode},
    placement::{
        NEARLY_FULL,
        layout::{Disk, HEAVY},
        vacancy::{Fit, Remnant},
    },
    prefix::Prefix,
};

impl Planner<'_> {
    /// The best disk that has room for all of a slot. Its stand-in comes first, since that has a part of it already.
    fn new_home(&self, prefix: Prefix, index: usize, remnants: Remnant) -> Option<Holder> {
        let supernode = &self.supernodes[&prefix];
        let (slot, vacancy) = (&supernode.slots[index], self.layout.vacancy(supernode, index, self.health_view));
        let rank = |to: Holder, disk: &Disk| {
            (to != slot.home() && self.can_take(to, disk, prefix)).then_some(((), to != slot.owner))
        };
        let vacancy = vacancy.with_remnants(remnants);
        // A stand-in may have been forced beyond a limit, which is no reason to put a home there.
        let keeps_limits = |fit: Fit| slot.absent_owner.is_none() || fit.excess == Default::default();
        vacancy.choose(self.health_view, rank).filter(|to| vacancy.admit(to.node).is_some_and(keeps_limits))
    }

    /// Moves the slots whose homes have no room for the rest of them. All other moves wait until their supernode is whole,
    /// and this one would never be.
    pub(super) fn move_stuck_slots(&mut self, supernode: &Supernode) {
        let survey = self.health_view.survey(supernode).filter(|survey| survey.lost_blocks == 0);
        let Some(survey) = survey.filter(|_| self.health_view.all_serve(&supernode.slots)) else { return };
        for (index, slot) in supernode.slots.iter().enumerate().filter(|(index, _)| !survey.caught_up[*index]) {
            let lacks_room = |disk: &Disk| disk.departing == 0 && (disk.is_full || !disk.has_room_for(0));
            let mut holders = survey.spreads.iter().map(|spread| spread[index].map(|(holder, _)| holder));
            let is_stuck = match slot.absent_owner {
                None => {
                    survey.lacks_room
                        && holders.any(|holder| holder != Some(slot.owner))
                        && self.layout.disks.get(&slot.owner).is_some_and(lacks_room)
                }
                // The home has filled up before it had all, unless the survey has not heard all that there is.
                Some(_) => {
                    self.health_view.lacks_only_room(slot)
                        && !self.health_view.is_home_unreached(supernode, index)
                        && !survey.unjoined.contains(&(index as u8))
                        && holders.any(|holder| holder.is_none())
                }
            };
            match is_stuck.then(|| self.new_home(supernode.prefix, index, Remnant::Needed)) {
                Some(Some(to)) => {
                    self.shift(supernode.prefix, index, to);
                    self.plan.stuck.insert((supernode.prefix, index as u8));
                }
                Some(None) => self.plan.obstacle = Some(Obstacle::Room),
                None => {}
            }
        }
    }

    /// The slots of each full disk, smallest first.
    fn slots_of_full_disks(&self) -> BTreeMap<Holder, Vec<(Prefix, usize)>> {
        let mut slots = BTreeMap::<_, Vec<_>>::new();
        let is_any_full = self.layout.disks.values().any(|disk| disk.is_full);
        for supernode in self.supernodes.values().take_while(|_| is_any_full) {
            for (index, slot) in supernode.slots.iter().enumerate() {
                if self.layout.disks.get(&slot.home()).is_some_and(|disk| disk.is_full) {
                    slots.entry(slot.home()).or_default().push((supernode.prefix, index));
                }
            }
        }
        slots.values_mut().for_each(|slots| slots.sort_by_key(|(prefix, _)| self.health_view.slot_footprint(*prefix)));
        slots
    }

    /// A disk may be full at a load that others bear: slots differ in size, and so does what disks set aside. It gives away
    /// its smallest slot that another disk has room for, and has none to take that back.
    pub(super) fn relieve_full_disks(&mut self, map: &Map) {
        // A split takes room only for a while.
        let is_splitting = |it: &Supernode| it.predecessor.is_some() || self.health_view.is_splitting(it);
        if map.supernodes.values().any(is_splitting) || self.plan.unsure_moves > 0 {
            return;
        }
        for (from, slots) in self.slots_of_full_disks() {
            let (disk, Some(report)) = (self.layout.disks[&from], self.health_view.disk(from)) else { continue };
            if disk.departing > 0 {
                continue;
            }
            let has_stand_in =
                |(prefix, index): &(Prefix, usize)| self.supernodes[prefix].slots[*index].absent_owner.is_some();
            // A disk that other programs have filled may have room again soon, so a stand-in that has room for all of a
            // slot waits for `rebuild_after`.
            let taken = report.used_bytes.saturating_add(report.headroom_bytes) as f64;
            let may_wait = !disk.draining && taken < NEARLY_FULL * disk.capacity && slots.iter().all(has_stand_in);
            let is_movable = |prefix: &Prefix| is_whole(map, &map.supernodes[prefix], self.health_view);
            let with_new_home = |&(prefix, index)| Some((prefix, index, self.new_home(prefix, index, Remnant::None)?));
            match slots.iter().filter(|(prefix, _)| is_movable(prefix)).find_map(with_new_home) {
                Some((prefix, index, to)) if !may_wait || to != self.supernodes[&prefix].slots[index].owner => {
                    self.shift(prefix, index, to)
                }
                None if slots.iter().any(has_stand_in)
                    && !self.layout.is_rebalancing
                    && slots.iter().find_map(with_new_home).is_none() =>
                {
                    self.plan.obstacle = Some(Obstacle::Room)
                }
                _ => {}
            }
        }
    }

    /// With few slots a node, a full disk may have none that another disk could take to advantage. Its supernodes are then
    /// split, up to twice the number that the setting asks for, and no further than the default would.
    pub(super) fn split_for_full_disks(&mut self, map: &Map) {
        let nodes = self.layout.counted_nodes().len();
        let enough = Settings::default().supernodes_for(nodes).min(2 * map.settings.supernodes_for(nodes));
        if !self.plan.is_empty() || self.layout.is_rebalancing || map.supernodes.len() >= enough {
            return;
        }
        for (holder, slots) in self.slots_of_full_disks() {
            let disk = &self.layout.disks[&holder];
            let widest = slots.into_iter().map(|(prefix, _)| prefix).min_by_key(|prefix| prefix.length());
            let widest = widest.filter(|_| disk.counts && disk.load_with(0.0) > HEAVY * self.layout.mean_load);
            self.plan.splits.extend(widest.filter(|prefix| !self.would_waste_scarce_room(*prefix)));
        }
    }
}
