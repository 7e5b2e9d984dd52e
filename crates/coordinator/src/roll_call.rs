//! Takes roll calls for all gateways, and tells every node of the last with its heartbeats (R10).

use std::sync::Arc;

use gridvault_protocol::{detector::timeouts::SILENT, map::Map, roll_call::Roll};
use gridvault_wire::{
    Fault, ask,
    roll_call::{RECENT, RollCall, RollCaller, TakeRoll},
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::shared::Shared;

#[derive(Default)]
pub struct RollCalls {
    caller: RollCaller,
    /// The last outcome, and when it came.
    last: Mutex<Option<(Arc<Roll>, Instant)>>,
}

impl RollCalls {
    /// The outcome by which gateways may give hits. A loss that comes to light changes the map, so good news holds until
    /// then. A supernode may recover without that. Given `None`, the next gateway that has a hit asks for a roll call.
    pub fn to_announce(&self, map: &Map) -> Option<Arc<Roll>> {
        let (roll, at) = self.last.lock().clone()?;
        (at.elapsed() < RECENT || (roll.failed.is_empty() && roll.map == map.id())).then_some(roll)
    }
}

pub async fn take_roll(shared: &Shared, TakeRoll(grid): TakeRoll) -> Result<Arc<Roll>, Fault> {
    if grid != shared.map().grid || !shared.governs() {
        return Err(Fault::NotNow("this coordinator does not govern that grid".into()));
    }
    let ask = |node, call: RollCall| async move {
        let (map, latency) = (shared.map(), shared.watch.lock().detector.latency());
        let endpoint = map.endpoint(node).ok_or(Fault::Misdirected)?;
        shared.unless_down(node, ask(shared.network(), endpoint, &call, call.patience + latency.stretch(SILENT))).await
    };
    let roll = shared.roll_calls.caller.take(|| shared.map(), ask).await;
    let before = shared.roll_calls.last.lock().replace((roll.clone(), Instant::now()));
    if before.is_some_and(|(before, _)| before.failed != roll.failed) {
        shared.suspected.notify_waiters();
    }
    Ok(roll)
}
