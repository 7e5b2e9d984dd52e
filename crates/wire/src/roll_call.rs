//! Taking a [roll call](gridvault_protocol::roll_call). The active coordinator does that for all gateways, and a gateway
//! that hears none does it for itself. A gateway also calls the roll of a few supernodes alone, for one backup.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use gridvault_protocol::{
    lineage::MapId,
    map::{DiskId, GridId, Map, Mount, NodeId, Supernode},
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

/// A disk earns one read for roll calls in this time, whoever takes them.
pub const READ_EVERY: Duration = Duration::from_millis(500);
/// One caller's roll calls are this far apart for each node that they ask, so their cost does not grow with the grid.
pub const PAUSE_PER_NODE: Duration = Duration::from_micros(2500);
/// They are never further apart than this. Gateways that each take their own keep to it on any grid.
pub const LONGEST_PAUSE: Duration = Duration::from_millis(600);
/// So many commits that share one roll call are a crowd.
const CROWD: u64 = 4;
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
    /// A roll call for one backup names its disks, and they read at once. Any other asks all, and they take their time.
    pub only: Option<BTreeSet<DiskId>>,
    /// The mounts that have already answered this roll call.
    pub heard: Vec<Mount>,
    /// How long the node waits for the others.
    pub patience: Duration,
}

/// Numbered runs of some work, at a bounded rate. A run serves all who asked before it began.
pub struct Paced<T> {
    begun: AtomicU64,
    last: tokio::sync::Mutex<Last<T>>,
}

struct Last<T> {
    /// When the next run will have been earned.
    due: Option<Instant>,
    /// The number of the last run that ended, and its outcome.
    ended: Option<(u64, T)>,
}

impl<T> Default for Paced<T> {
    fn default() -> Self {
        Self { begun: AtomicU64::new(0), last: Last { due: None, ended: None }.into() }
    }
}

impl<T: Clone> Paced<T> {
    /// Returns the outcome of a run that begins after this call. `work` is given the outcome of the run before it.
    ///
    /// One run is earned `every` so often, and up to `spare` may be made before they are earned.
    pub async fn run<F: Future<Output = T>>(
        &self,
        every: Duration,
        spare: u32,
        work: impl FnOnce(Option<T>) -> F,
    ) -> T {
        let begun_before = self.begun.load(SeqCst);
        let mut last = self.last.lock().await;
        if let Some((_, outcome)) = last.ended.as_ref().filter(|(number, _)| *number > begun_before) {
            return outcome.clone();
        }
        let (now, credit) = (Instant::now(), every * spare);
        let due = last.due.map_or(now, |due| due.max(now));
        if due > now + credit {
            sleep_until(due - credit).await;
        }
        last.due = Some(due + every);
        let number = self.begun.fetch_add(1, SeqCst) + 1;
        let outcome = work(last.ended.as_ref().map(|(_, outcome)| outcome.clone())).await;
        last.ended = Some((number, outcome.clone()));
        outcome
    }
}

/// Takes roll calls, one at a time.
#[derive(Default)]
pub struct RollCaller {
    calls: Paced<Arc<Roll>>,
    /// How many have asked since the last one began.
    askers: AtomicU64,
}

impl RollCaller {
    /// Returns the outcome of a roll call that begins after this call. `ask` gives up on a node that is down.
    pub async fn take<F>(
        &self,
        pause: Duration,
        newest: impl Fn() -> Arc<Map>,
        ask: impl Fn(NodeId, RollCall) -> F,
    ) -> Arc<Roll>
    where
        F: Future<Output = Result<Presence, Fault>>,
    {
        self.askers.fetch_add(1, SeqCst);
        let take = |last| {
            let is_crowded = self.askers.swap(0, SeqCst) >= CROWD;
            take_roll(last, newest, ask).map(move |roll| Arc::new(Roll { is_crowded, ..roll }))
        };
        self.calls.run(pause, 0, take).await
    }
}

/// A new term has no survey at first, and a busy disk answers late. Each failed supernode has every backup's tree
/// walked, so those are asked again. A supernode that failed the `last` time too is not, since it would delay every commit.
async fn take_roll<F>(
    last: Option<Arc<Roll>>,
    newest: impl Fn() -> Arc<Map>,
    ask: impl Fn(NodeId, RollCall) -> F,
) -> Roll
where
    F: Future<Output = Result<Presence, Fault>>,
{
    gridvault_protocol::mark("a roll call");
    let (began, mut tally, mut patience) = (Instant::now(), Tally::default(), FIRST_PATIENCE);
    let mut roll = Roll { failed: Region::around([Prefix::ALL]), ..Roll::default() };
    let failed_before = |it: &Supernode| last.as_ref().is_some_and(|last| last.failed.overlaps(it.prefix));
    loop {
        let map = newest();
        let call = |node, heard| ask(node, RollCall { map: map.id(), only: None, heard, patience });
        tally.forget_terms();
        let unproven = ask_once(&roll.failed.supernodes(&map), &mut tally, call).await;
        roll.failed = Region::around(unproven.iter().map(|supernode| supernode.prefix));
        roll.knows_of_a_loss = unproven.iter().any(|supernode| tally.is_ruled_out(supernode));
        let may_pass =
            unproven.iter().any(|it| !tally.is_ruled_out(it) && (!failed_before(it) || tally.awaits_a_disk(it)));
        if !may_pass || began.elapsed() >= ASK_AGAIN_FOR {
            return roll;
        }
        patience = LONGEST_PATIENCE;
        // A disk that is late may be waiting for its turn to read, and a read counts only for a question that is open.
        if !unproven.iter().any(|it| tally.awaits_a_disk(it)) {
            sleep(ASK_AGAIN_AFTER).await;
        }
    }
}

/// Whether all these supernodes of `map` pass a roll call of their own, which asks only their disks, and only once.
pub async fn all_pass<F>(map: &Map, supernodes: &[&Supernode], ask: impl Fn(NodeId, RollCall) -> F) -> bool
where
    F: Future<Output = Result<Presence, Fault>>,
{
    let call = |node, heard| {
        let holders = supernodes.iter().flat_map(|supernode| supernode.holders()).map(|(_, holder)| holder);
        let disks = holders.filter(|holder| holder.node == node).map(|holder| holder.disk).collect();
        ask(node, RollCall { map: map.id(), only: Some(disks), heard, patience: FIRST_PATIENCE })
    };
    ask_once(supernodes, &mut Tally::default(), call).await.is_empty()
}

/// Asks each node of the supernodes, and returns those that have not passed. `ask` is given the node's mounts that have
/// been heard.
async fn ask_once<'m, F>(
    supernodes: &[&'m Supernode],
    tally: &mut Tally,
    ask: impl Fn(NodeId, Vec<Mount>) -> F,
) -> Vec<&'m Supernode>
where
    F: Future<Output = Result<Presence, Fault>>,
{
    // To collect them would first sort every slot of the grid.
    let mut nodes = BTreeSet::new();
    nodes.extend(supernodes.iter().flat_map(|supernode| supernode.holders()).map(|(_, holder)| holder.node));
    let ask = |node| ask(node, tally.heard(node)).map(move |answer| (node, answer));
    let mut answers: FuturesUnordered<_> = nodes.into_iter().map(ask).collect();
    // No node is waited for once every supernode has passed.
    let mut passed = 0;
    while passed < supernodes.len()
        && let Some((node, answer)) = answers.next().await
    {
        answer.into_iter().for_each(|presence| tally.note(node, presence));
        passed += supernodes[passed..].iter().take_while(|supernode| tally.passes(supernode)).count();
    }
    supernodes[passed..].iter().copied().filter(|supernode| !tally.passes(supernode)).collect()
}
