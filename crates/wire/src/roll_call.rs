//! Taking a [roll call](gridvault_protocol::roll_call). The active coordinator does that for all gateways, and a gateway
//! that hears none does it for itself.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use gridvault_protocol::{
    lineage::MapId,
    map::{GridId, Map, Mount, NodeId, Supernode},
    prefix::Prefix,
    region::Region,
    roll_call::{Presence, Roll, Tally},
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Fault, rpc::requests};

requests! {
    80: TakeRoll => Arc<Roll>, on Ask;
    81: RollCall => Presence, on Ask;
}

/// The least time from one read that a disk makes for roll calls to the next, whoever takes them.
pub const READ_EVERY: Duration = Duration::from_millis(500);
/// The same for one caller's roll calls. It is longer, so that a disk is ready when the next one comes.
const CALL_EVERY: Duration = Duration::from_millis(600);
/// For this long, an outcome is good enough to give hits by.
pub const RECENT: Duration = Duration::from_secs(1);
/// How long a node waits for its disks when it is first asked. A slow disk holds up its node's answer no longer.
const FIRST_PATIENCE: Duration = Duration::from_millis(250);
/// The same when it is asked again, because some supernode has not passed.
pub const LONGEST_PATIENCE: Duration = Duration::from_secs(1);
/// How long a roll call keeps asking about supernodes that may soon pass. That is about one failover.
const ASK_AGAIN_FOR: Duration = Duration::from_secs(2);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// A gateway asks every coordinator for the outcome of a roll call that begins after this request has come in. Standby
/// coordinators answer `NotNow`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeRoll(pub GridId);

/// Asks a node which of its disks work, and what its leaders know.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RollCall {
    pub map: MapId,
    /// The mounts that have already answered this roll call.
    pub heard: Vec<Mount>,
    /// How long the node waits for the others.
    pub patience: Duration,
}

/// Numbered runs of some work, with a least time between their starts. A run serves all who asked before it began.
pub struct Paced<T> {
    begun: AtomicU64,
    last: tokio::sync::Mutex<Last<T>>,
}

struct Last<T> {
    began: Option<Instant>,
    /// The number of the last run that ended, and its outcome.
    ended: Option<(u64, T)>,
}

impl<T> Default for Paced<T> {
    fn default() -> Self {
        Self { begun: AtomicU64::new(0), last: Last { began: None, ended: None }.into() }
    }
}

impl<T: Clone> Paced<T> {
    /// Returns the outcome of a run that begins after this call. `work` is given the outcome of the run before it.
    pub async fn run<F: Future<Output = T>>(&self, every: Duration, work: impl FnOnce(Option<T>) -> F) -> T {
        let begun_before = self.begun.load(SeqCst);
        let mut last = self.last.lock().await;
        if let Some((_, outcome)) = last.ended.as_ref().filter(|(number, _)| *number > begun_before) {
            return outcome.clone();
        }
        if let Some(due) = last.began.map(|began| began + every).filter(|due| *due > Instant::now()) {
            sleep_until(due).await;
        }
        last.began = Some(Instant::now());
        let number = self.begun.fetch_add(1, SeqCst) + 1;
        let outcome = work(last.ended.as_ref().map(|(_, outcome)| outcome.clone())).await;
        last.ended = Some((number, outcome.clone()));
        outcome
    }
}

/// Takes roll calls, one at a time.
#[derive(Default)]
pub struct RollCaller(Paced<Arc<Roll>>);

impl RollCaller {
    /// Returns the outcome of a roll call that begins after this call. `ask` gives up on a node that is down.
    pub async fn take<F>(&self, newest: impl Fn() -> Arc<Map>, ask: impl Fn(NodeId, RollCall) -> F) -> Arc<Roll>
    where
        F: Future<Output = Result<Presence, Fault>>,
    {
        self.0.run(CALL_EVERY, |last| take_roll(last, newest, ask)).await
    }
}

/// A new term has no survey at first, and a busy disk answers late. Each failed supernode has every backup's tree
/// walked, so those are asked again. A supernode that failed the `last` time too is not, since it would delay every commit.
async fn take_roll<F>(
    last: Option<Arc<Roll>>,
    newest: impl Fn() -> Arc<Map>,
    ask: impl Fn(NodeId, RollCall) -> F,
) -> Arc<Roll>
where
    F: Future<Output = Result<Presence, Fault>>,
{
    gridvault_protocol::mark("a roll call");
    let (began, mut tally, mut patience) = (Instant::now(), Tally::default(), FIRST_PATIENCE);
    let mut roll = Roll { failed: Region::around([Prefix::ALL]), knows_of_a_loss: false };
    let failed_before = |it: &Supernode| last.as_ref().is_some_and(|last| last.failed.overlaps(it.prefix));
    loop {
        let map = newest();
        let mut unproven = roll.failed.supernodes(&map);
        let holders = unproven.iter().flat_map(|it| &it.slots).flat_map(|slot| slot.holders());
        let nodes = BTreeSet::from_iter(holders.map(|holder| holder.node));
        let ask = |node| {
            let answer = ask(node, RollCall { map: map.id(), heard: tally.heard(node), patience });
            async move { (node, answer.await) }
        };
        let mut answers: FuturesUnordered<_> = nodes.into_iter().map(ask).collect();
        tally.forget_terms();
        // No node is waited for once every supernode has passed.
        let mut passed = 0;
        while passed < unproven.len()
            && let Some((node, answer)) = answers.next().await
        {
            answer.into_iter().for_each(|presence| tally.note(node, presence));
            passed += unproven[passed..].iter().take_while(|supernode| tally.passes(supernode)).count();
        }
        unproven.retain(|supernode| !tally.passes(supernode));
        roll.failed = Region::around(unproven.iter().map(|supernode| supernode.prefix));
        roll.knows_of_a_loss = unproven.iter().any(|supernode| tally.is_ruled_out(supernode));
        let may_pass =
            unproven.iter().any(|it| !tally.is_ruled_out(it) && (!failed_before(it) || tally.awaits_a_disk(it)));
        if !may_pass || began.elapsed() >= ASK_AGAIN_FOR {
            return Arc::new(roll);
        }
        patience = LONGEST_PATIENCE;
        sleep(ASK_AGAIN_AFTER).await;
    }
}
