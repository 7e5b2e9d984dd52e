//! Where a gateway gets the outcomes of [roll calls](gridvault_protocol::roll_call) from (R10).

use std::{sync::Arc, time::Duration};

use gridvault_api::Result;
use gridvault_block::Address;
use gridvault_protocol::{
    detector::timeouts::SILENT,
    map::NodeId,
    roll_call::{Presence, Roll},
    status::Bulletin,
};
use gridvault_wire::{
    Fault,
    roll_call::{LONGEST_PAUSE, RECENT, RollCall, RollCaller, TakeRoll},
};
use parking_lot::Mutex;
use tokio::{
    sync::{Mutex as AsyncMutex, MutexGuard},
    time::Instant,
};

use super::router::Router;

/// For the coordinator to finish the roll call that is under way, and to take the next.
const TIMEOUT: Duration = Duration::from_secs(8);

/// Shared by all callers of a node's gateway.
#[derive(Default)]
pub struct RollCalls {
    /// Used while no coordinator answers.
    caller: RollCaller,
    /// Each is held during a roll call for one backup.
    own_turns: [AsyncMutex<()>; 4],
    /// The last outcome that this gateway has asked for, and when it came.
    last: Mutex<Option<(Arc<Roll>, Instant)>>,
}

impl RollCalls {
    /// The outcome of a roll call that begins after this call. Only that is evidence for a commit.
    pub(super) async fn next(&self, router: &Router) -> Result<Arc<Roll>> {
        let coordinators = &router.coordinators;
        let map = router.map.current()?;
        let request = TakeRoll(map.grid);
        let shared = tokio::select! {
            biased;
            () = coordinators.until_lost() => None,
            roll = coordinators.ask_active(&request, coordinators.stretched(TIMEOUT)) => roll.ok(),
        };
        let ask = |node, call| ask_node(router, node, call);
        let newest = || router.map.current().unwrap_or_else(|_| map.clone());
        let roll = match shared {
            Some(roll) => roll,
            None => tokio::select! {
                biased;
                roll = self.caller.take(LONGEST_PAUSE, newest, ask) => roll,
                // Every supernode would fail, and the client would wait for a walk that must fail too.
                fault = router.rpc.until_cut_off() => return Err(fault.into()),
            },
        };
        *self.last.lock() = Some((roll.clone(), Instant::now()));
        Ok(roll)
    }

    /// Leave to take a roll call for one backup. `None` while so many commit that they had better share one.
    pub(super) fn own_turn(&self, router: &Router) -> Option<MutexGuard<'_, ()>> {
        let is_crowded = router.coordinators.roll().is_some_and(|roll| roll.is_crowded);
        self.own_turns.iter().filter(|_| !is_crowded).find_map(|turn| turn.try_lock().ok())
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
            && !map.may_lack_blocks()
            && map.failed_reads.is_empty();
        match worst {
            _ if is_calm => Ok(worst.filter(|roll| roll.knows_of_a_loss).unwrap_or_default()),
            Some(roll) => Ok(roll),
            None => self.next(router).await,
        }
    }
}

/// Gives up on a node that is silent.
pub(super) async fn ask_node(router: &Router, node: NodeId, call: RollCall) -> Result<Presence, Fault> {
    tokio::select! {
        biased;
        presence = router.rpc.ask(node, &call, call.patience + router.coordinators.stretched(SILENT)) => presence,
        fault = router.rpc.until_silent(node) => Err(fault),
    }
}
