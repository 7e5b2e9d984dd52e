//! Keeps a slow disk out of the write path, and lets it back a slot at a time.
//!
//! A machine that is starved or a drive that is failing may be quick enough while it has nothing to do. So no test tells
//! when it is well, except real writes. A disk that has been replaced for slowness, or for a second failure, is therefore
//! *sidelined*: it gets no slot for an hour. Then it gets one back, and twice as many after each ten good minutes. If it
//! fails meanwhile, the hour begins again. Restarting its node ends all that.
//!
//! It keeps its fragments, and they count, so its slots are not rebuilt: see [`HealthView::is_parked`].

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::{HealthView, layout::FULL_ENOUGH};
use crate::{
    SLOTS,
    map::{Holder, Map, Mount},
    prefix::Prefix,
};

pub const SIDELINED_FOR: Duration = Duration::from_secs(3600);
pub const RETURN_STEP: Duration = Duration::from_secs(600);
/// The disks that the grid cannot spare for an hour go through the same steps so many times as fast.
pub const HURRY: u32 = 60;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sideline {
    pub mount: Mount,
    /// When the present step began, by the guarded time.
    pub since_ms: u64,
    /// The disk may have its slots back in the supernodes up to this one.
    pub back_through: Option<Prefix>,
    /// The whole node is late, so clients and readers had better use another.
    pub is_starved: bool,
}

impl Sideline {
    pub fn admits(&self, prefix: Prefix) -> bool {
        self.back_through.is_some_and(|last| prefix <= last || last.covers(prefix))
    }
}

/// Sidelines the offenders that have been replaced, and takes the others' next steps.
pub fn review_sidelines(map: &mut Map, health_view: &HealthView, now_ms: u64) {
    let mut sidelined = std::mem::take(&mut map.sidelined);
    sidelined
        .retain(|it, sideline| !map.is_forgotten(*it) && health_view.mount(*it).is_none_or(|it| it == sideline.mount));
    for (&holder, &is_starved) in &health_view.offenders {
        let Some(mount) = health_view.mount(holder) else { continue };
        let begun = Sideline { mount, since_ms: now_ms, back_through: None, is_starved };
        match sidelined.get_mut(&holder) {
            Some(sideline) if sideline.back_through.is_none() => sideline.is_starved |= is_starved,
            Some(sideline) => *sideline = begun,
            None if map.slots().any(|slot| slot.absent_owner == Some(holder)) => {
                crate::mark("a sidelined disk");
                sidelined.insert(holder, begun);
            }
            None => {}
        }
    }
    let spared = those_to_spare(map, &sidelined, health_view);
    sidelined.retain(|holder, sideline| {
        let step = if sideline.back_through.is_none() { SIDELINED_FOR } else { RETURN_STEP };
        let step = if spared.contains(holder) || health_view.disk(*holder).is_none() { step } else { step / HURRY };
        let is_due = Duration::from_millis(now_ms.saturating_sub(sideline.since_ms)) >= step;
        if !is_due || health_view.offenders.contains_key(holder) {
            return true;
        }
        *sideline = Sideline { since_ms: now_ms, back_through: next_step(map, *holder, sideline), ..*sideline };
        sideline.back_through.is_some()
    });
    map.sidelined = sidelined;
}

/// The last supernode of those that would double the disk's slots. `None` if it is owed no more.
fn next_step(map: &Map, holder: Holder, sideline: &Sideline) -> Option<Prefix> {
    let owned = map.slots().filter(|slot| slot.owner == holder).count();
    let owing = map.supernodes.values().filter(|it| it.slots.iter().any(|slot| slot.absent_owner == Some(holder)));
    owing.map(|it| it.prefix).filter(|prefix| !sideline.admits(*prefix)).take(owned.max(1)).last()
}

/// At most a tenth of the disks, rounded up. In time compaction moves all that they hold to their stand-ins, so the other
/// disks must have room for that. And 12 other nodes must be left, or a drain would wait for the hour to end.
fn those_to_spare(map: &Map, sidelined: &BTreeMap<Holder, Sideline>, health_view: &HealthView) -> Vec<Holder> {
    let disks = || health_view.working_disks().map(|(_, disk)| disk).take_while(|_| !sidelined.is_empty());
    let used: f64 = disks().map(|disk| disk.used_bytes as f64).sum();
    let mut room: f64 = disks().map(|disk| disk.limit_bytes as f64).sum();
    let has_room_without = |(_, limit): &(Holder, u64)| {
        room -= *limit as f64;
        used <= FULL_ENOUGH * room
    };
    let nodes =
        BTreeSet::from_iter(health_view.working_disks().map(|(it, _)| it.node).take_while(|_| !sidelined.is_empty()));
    let spare_nodes = nodes.into_iter().filter(|node| map.is_active(*node)).count().saturating_sub(SLOTS);
    let up = sidelined.keys().filter_map(|holder| Some((*holder, health_view.disk(*holder)?.limit_bytes)));
    up.take(disks().count().div_ceil(10).min(spare_nodes))
        .take_while(has_room_without)
        .map(|(holder, _)| holder)
        .collect()
}
