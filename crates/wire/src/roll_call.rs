//! Taking a [roll call](gridvault_protocol::roll_call). The active coordinator does that for all gateways, and a gateway
//! that hears none does it for itself. A gateway also calls the roll of a few supernodes alone, for one backup.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use gridvault_protocol::{
    lineage::MapId,
    map::{DiskId, GridId, Map, Mount, NodeId, Supernode},
    prefix::Prefix,
    read_ration::{CROWD, READ_EVERY},
    region::Region,
    roll_call::{Presence, Roll, Tally},
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{Fault, rpc::requests};

requests! {
    80: TakeRoll => Arc<Roll>, on Ask;
    81: RollCall => Presence, on Ask;
}

/// One caller's roll calls are this far apart for each node that they ask, so their cost does not grow with the grid.
pub const PAUSE_PER_NODE: Duration = Duration::from_micros(2500);
/// They are never further apart than this. Gateways that each take their own keep to it on any grid.
pub const LONGEST_PAUSE: Duration = Duration::from_millis(600);
/// A crowd's commits come in waves. Between two, gateways would each read pointer blocks, to try roll calls of their own.
const CROWD_LASTS: Duration = Duration::from_secs(5);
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
    /// A roll call for one backup names its disks. Any other asks all.
    pub only: Option<BTreeSet<DiskId>>,
    /// The mounts that have already answered this roll call.
    pub heard: Vec<Mount>,
    /// How long the node waits for the others.
    pub patience: Duration,
}

/// Takes roll calls, one at a time.
#[derive(Default)]
pub struct RollCaller {
    begun: AtomicU64,
    last: tokio::sync::Mutex<Last>,
    /// How many have asked since the last one began.
    askers: AtomicUsize,
}

#[derive(Default)]
struct Last {
    /// When the next roll call may begin.
    due: Option<Instant>,
    /// When a crowd last shared one.
    crowded_at: Option<Instant>,
    /// The number of the last that ended, and its outcome.
    ended: Option<(u64, Arc<Roll>)>,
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
        let begun_before = self.begun.load(SeqCst);
        let mut last = self.last.lock().await;
        if let Some((_, roll)) = last.ended.as_ref().filter(|(number, _)| *number > begun_before) {
            return roll.clone();
        }
        if let Some(due) = last.due.filter(|due| *due > Instant::now()) {
            sleep_until(due).await;
        }
        last.due = Some(Instant::now() + pause);
        let number = self.begun.fetch_add(1, SeqCst) + 1;
        if self.askers.swap(0, SeqCst) >= CROWD {
            last.crowded_at = Some(Instant::now());
        }
        let is_crowded = last.crowded_at.is_some_and(|at| at.elapsed() < CROWD_LASTS);
        let roll = take_roll(last.ended.as_ref().map(|(_, roll)| roll.clone()), newest, ask).await;
        last.ended.insert((number, Arc::new(Roll { is_crowded, ..roll }))).1.clone()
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
        let has_ended = |it: &Supernode| newest().supernodes.get(&it.prefix).is_none_or(|now| now.term != it.term);
        let unproven = ask_once(&roll.failed.supernodes(&map), &mut tally, call, has_ended).await;
        roll.failed = Region::around(unproven.iter().map(|supernode| supernode.prefix));
        roll.knows_of_a_loss = unproven.iter().any(|supernode| tally.is_ruled_out(supernode));
        for it in &unproven {
            let (by_its_leader, awaits_a_disk) = (tally.has_failed(it), tally.awaits_a_disk(it));
            tracing::debug!(target: "late", prefix = ?it.prefix, by_its_leader, awaits_a_disk, "a supernode fails a roll call");
        }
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
        ask(node, RollCall { map: map.id(), only: Some(disks), heard, patience: READ_EVERY + FIRST_PATIENCE })
    };
    ask_once(supernodes, &mut Tally::default(), call, |_| false).await.is_empty()
}

/// Asks each node of the supernodes, and returns those that have not passed. `ask` is given the node's mounts that have
/// been heard. No answer is waited for on behalf of a term that `has_ended`, since its leader may be why it has.
async fn ask_once<'m, F>(
    supernodes: &[&'m Supernode],
    tally: &mut Tally,
    ask: impl Fn(NodeId, Vec<Mount>) -> F,
    has_ended: impl Fn(&Supernode) -> bool,
) -> Vec<&'m Supernode>
where
    F: Future<Output = Result<Presence, Fault>>,
{
    // To collect them would first sort every slot of the grid.
    let mut nodes = BTreeSet::new();
    nodes.extend(supernodes.iter().flat_map(|supernode| supernode.holders()).map(|(_, holder)| holder.node));
    let ask = |node| ask(node, tally.heard(node)).map(move |answer| (node, answer));
    let mut answers: FuturesUnordered<_> = nodes.into_iter().map(ask).collect();
    // No node is waited for once every supernode is decided. The holders of one that has failed are likely to be late.
    let mut decided = 0;
    while decided < supernodes.len() {
        match timeout(ASK_AGAIN_AFTER, answers.next()).await {
            Ok(Some((node, answer))) => answer.into_iter().for_each(|presence| tally.note(node, presence)),
            Ok(None) => break,
            Err(_) => {}
        }
        let is_decided = |it: &&&Supernode| tally.passes(it) || tally.has_failed(it) || has_ended(it);
        decided += supernodes[decided..].iter().take_while(is_decided).count();
    }
    supernodes.iter().copied().filter(|supernode| !tally.passes(supernode)).collect()
}
