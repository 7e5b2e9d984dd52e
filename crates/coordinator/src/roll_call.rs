//! Takes roll calls for all gateways, and tells every node of the last with its heartbeats (R10).

use std::sync::Arc;

use gridvault_protocol::{detector::timeouts::SILENT, roll_call::Roll};
use gridvault_wire::{
    Fault, ask,
    roll_call::{LONGEST_PAUSE, PAUSE_PER_NODE, RECENT, RollCall, RollCaller, TakeRoll},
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
    /// The outcome by which gateways may give hits.
    pub fn to_announce(&self) -> Option<Arc<Roll>> {
        self.last.lock().clone().filter(|(_, at)| at.elapsed() < RECENT).map(|(roll, _)| roll)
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
    let pause = LONGEST_PAUSE.min(PAUSE_PER_NODE * shared.map().nodes.len() as u32);
    let roll = shared.roll_calls.caller.take(pause, || shared.map(), ask).await;
    let before = shared.roll_calls.last.lock().replace((roll.clone(), Instant::now()));
    if roll.knows_of_a_loss
        && before.is_none_or(|(before, at)| {
            !before.knows_of_a_loss || before.failed != roll.failed || at.elapsed() >= RECENT
        })
    {
        shared.suspected.notify_waiters();
    }
    Ok(roll)
}
