//! How long each absent owner has been away. The map keeps that, so a new coordinator does not begin the wait again.

use std::time::Duration;

use gridvault_protocol::map::{Holder, Map};

use crate::watch::Watch;

/// Dates the draft's new absent owners, and drops the dates of disks that are neither that nor sidelined any more.
pub fn record(map: &mut Map, watch: &Watch) {
    let now_ms = watch.guarded_ms();
    let since =
        |it: Holder| Some((it.disk, map.absent_since_ms.get(&it.disk).copied().into_iter().chain(now_ms).min()?));
    let absent = map.slots().filter_map(|slot| slot.absent_owner);
    map.absent_since_ms = absent.chain(map.sidelined.keys().copied()).filter_map(since).collect();
}

pub fn away_for<'a>(map: &Map, watch: &'a Watch) -> impl Fn(Holder) -> Duration + use<'a> {
    let (since_ms, now_ms) = (map.absent_since_ms.clone(), watch.guarded_ms().unwrap_or(0));
    move |holder| {
        let replaced_for = since_ms.get(&holder.disk).map_or(0, |since_ms| now_ms.saturating_sub(*since_ms));
        Duration::from_millis(replaced_for).max(watch.down_for(holder.node))
    }
}
