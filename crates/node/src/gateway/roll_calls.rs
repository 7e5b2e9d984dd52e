//! Where a gateway gets the outcomes of [roll calls](gridvault_protocol::roll_call) from (R10).

use std::{sync::Arc, time::Duration};

use gridvault_api::Result;
use gridvault_block::Address;
use gridvault_protocol::{detector::timeouts::SILENT, roll_call::Roll, status::Bulletin};
use gridvault_wire::roll_call::{RECENT, RollCall, RollCaller, TakeRoll};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::router::Router;

/// For the coordinator to finish the roll call that is under way, and to take the next.
const TIMEOUT: Duration = Duration::from_secs(8);

/// Shared by all callers of a node's gateway.
#[derive(Default)]
pub struct RollCalls {
    /// Used while no coordinator answers.
    caller: RollCaller,
    /// The last outcome that this gateway has asked for, and when it came.
    last: Mutex<Option<(Arc<Roll>, Instant)>>,
}

impl RollCalls {
    /// The outcome of a roll call that begins after this call. Only that is evidence for a commit.
    pub(super) async fn next(&self, router: &Router) -> Result<Arc<Roll>> {
        let Router { coordinators, rpc, .. } = router;
        let map = router.map.current()?;
        let request = TakeRoll(map.grid);
        let shared = tokio::select! {
            biased;
            () = coordinators.until_lost() => None,
            roll = coordinators.ask_active(&request, coordinators.stretched(TIMEOUT)) => roll.ok(),
        };
        let ask = |node, call: RollCall| async move {
            tokio::select! {
                biased;
                presence = rpc.ask(node, &call, call.patience + coordinators.stretched(SILENT)) => presence,
                fault = rpc.until_silent(node) => Err(fault),
            }
        };
        let roll = match shared {
            Some(roll) => roll,
            None => self.caller.take(|| router.map.current().unwrap_or_else(|_| map.clone()), ask).await,
        };
        *self.last.lock() = Some((roll.clone(), Instant::now()));
        Ok(roll)
    }

    /// Has every gateway learn that a read of this block has failed. Whoever hears of that may back the data up again at
    /// once, and should get no hit on the block, or on one above it.
    pub(super) async fn spread_news_of(&self, router: &Router, block: &Address) {
        if !router.coordinators.roll().is_some_and(|roll| roll.failed.contains(block)) {
            drop(self.next(router).await);
        }
    }

    /// An outcome to give hits by. It takes no roll call while a coordinator is at work and sees no cause for one. If it
    /// is wrong, a backup is refused at its commit.
    pub(super) async fn recent(&self, router: &Router) -> Result<Arc<Roll>> {
        let (map, coordinators) = (router.map.current()?, &router.coordinators);
        let own = self.last.lock().clone().filter(|(_, at)| at.elapsed() < RECENT).map(|(roll, _)| roll);
        let worst =
            own.into_iter().chain(coordinators.roll()).max_by_key(|it| (it.knows_of_a_loss, !it.failed.is_empty()));
        let Bulletin { down, suspected, .. } = coordinators.bulletin();
        let is_calm = coordinators.active().is_some()
            && down.is_empty()
            && suspected.is_empty()
            && !map.loss_suspected
            && map.failed_reads.is_empty();
        match worst {
            _ if is_calm => Ok(worst.filter(|roll| roll.knows_of_a_loss).unwrap_or_default()),
            Some(roll) => Ok(roll),
            None => self.next(router).await,
        }
    }
}
