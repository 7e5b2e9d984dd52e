//! Keeps a slow disk out of the write path, and lets it back a slot at a time.
//!
//! A machine that is starved or a drive that is failing may be quick enough while it has nothing to do. So no test tells
//! when it is well, except real writes. A disk that has been replaced for slowness, or for a second failure, is therefore
//! *sidelined*: it is an absent home like any other, until its probation is over. Then it gets one slot back, and twice
//! as many every few seconds. So a false verdict costs only what was written meanwhile.
//!
//! If it fails again, it stays out for as long as its trouble has lasted so far. One that is out when `rebuild_after` has
//! passed loses its slots, and gets none for an hour. Restarting its node ends all that.

use std::{collections::BTreeSet, time::Duration};

use serde::{Deserialize, Serialize};

use super::{HealthView, Layout, layout::FULL_ENOUGH};
use crate::{
    SLOTS,
    detector::timeouts::{FAILS_AGAIN_WITHIN, LONG_PROBATION},
    map::{Holder, Map, Mount, Slot},
    prefix::Prefix,
};

/// For how long a disk gets no slot once all of its own have been rebuilt.
pub const SIDELINED_FOR: Duration = Duration::from_secs(3600);
/// The same for a disk that the grid cannot spare.
const NEEDED_AFTER: Duration = Duration::from_secs(60);
/// Each step of a return lasts this fraction of the time that the disk would stay out.
const STEPS: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sideline {
    pub mount: Mount,
    /// When the present step began, by the guarded time.
    pub since_ms: u64,
    /// The disk may have its slots back in the supernodes up to this one. With [`Prefix::ALL`] it is like any other disk,
    /// and is only remembered in case it fails again.
    pub back_through: Option<Prefix>,
    /// The whole node is late, so clients and readers had better use another.
    pub is_starved: bool,
}

impl Sideline {
    pub fn is_over(&self) -> bool {
        self.back_through == Some(Prefix::ALL)
    }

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
    let is_out = |(_, sideline): &(&Holder, &Sideline)| sideline.back_through.is_none();
    let mut homeless = BTreeSet::from_iter(sidelined.iter().filter(is_out).map(|(holder, _)| *holder));
    map.slots().take_while(|_| !sidelined.is_empty()).for_each(|slot| _ = homeless.remove(&slot.home()));
    let spared = those_to_spare(map, &homeless, health_view);
    sidelined.retain(|holder, sideline| {
        let began_ms = map.absent_since_ms.get(&holder.disk).copied().unwrap_or(sideline.since_ms);
        let out =
            Duration::from_millis(sideline.since_ms.saturating_sub(began_ms)).clamp(LONG_PROBATION, SIDELINED_FOR);
        let step = match sideline.back_through {
            None if spared.contains(holder) => SIDELINED_FOR,
            None if homeless.contains(holder) => NEEDED_AFTER,
            None => out.min(map.settings.rebuild_after.max(LONG_PROBATION)),
            Some(_) if sideline.is_over() => FAILS_AGAIN_WITHIN,
            Some(_) => (out / STEPS).min(NEEDED_AFTER),
        };
        let is_due = Duration::from_millis(now_ms.saturating_sub(sideline.since_ms)) >= step;
        if !is_due || health_view.offenders.contains_key(holder) {
            return true;
        }
        let was_over = sideline.is_over();
        *sideline = Sideline { since_ms: now_ms, back_through: Some(next_step(map, *holder, sideline)), ..*sideline };
        !was_over
    });
    map.sidelined = sidelined;
}

/// The last supernode of those that would double the disk's slots, or all if it is owed no more than that.
fn next_step(map: &Map, holder: Holder, sideline: &Sideline) -> Prefix {
    let more = map.slots().filter(|slot| slot.owner == holder).count().max(1);
    let owing = map.supernodes.values().filter(|it| it.slots.iter().any(|slot| slot.absent_owner == Some(holder)));
    let owed = Vec::from_iter(owing.map(|it| it.prefix).filter(|prefix| !sideline.admits(*prefix)));
    if owed.len() > more { owed[more - 1] } else { Prefix::ALL }
}

/// Which of the disks without slots the grid can do without for an hour: at most a tenth of all, rounded up. The others must
/// have room, and be 12 nodes. None is spared while a drain, a full disk or the limit of a host or rack may need it.
fn those_to_spare(map: &Map, homeless: &BTreeSet<Holder>, health_view: &HealthView) -> Vec<Holder> {
    if homeless.is_empty() {
        return Vec::new();
    }
    let (layout, disks) = (Layout::new(map, health_view), || health_view.working_disks().map(|(_, disk)| disk));
    let is_leaving = |slot: &Slot| layout.is_draining(slot.owner);
    if map.slots().any(is_leaving)
        || disks().any(|disk| disk.full)
        || map.supernodes.values().any(|it| layout.places.excess_over(layout.places.limits, it) > 0)
    {
        return Vec::new();
    }
    let used: f64 = disks().map(|disk| disk.used_bytes as f64).sum();
    let mut room: f64 = disks().map(|disk| disk.limit_bytes as f64).sum();
    let has_room_without = |(_, limit): &(Holder, u64)| {
        room -= *limit as f64;
        used <= FULL_ENOUGH * room
    };
    let nodes = health_view.working_nodes().into_iter().filter(|node| map.is_active(*node)).count();
    let up = homeless.iter().filter_map(|holder| Some((*holder, health_view.disk(*holder)?.limit_bytes)));
    up.take(disks().count().div_ceil(10).min(nodes.saturating_sub(SLOTS)))
        .take_while(has_room_without)
        .map(|(holder, _)| holder)
        .collect()
}
