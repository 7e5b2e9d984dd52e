//! Drives one garbage collection round across all supernodes, level by level (R16).
//!
//! For each level, the coordinator asks every leader to run it, learns which supernodes have count changes for which
//! others, and tells each receiver where to pull from in the next level. The changes themselves go from leader to
//! leader. When the last phase has nothing more to send, each leader logs its result. [`gridvault_protocol::round`] has
//! the counting, and [`crate::schedule`] then opens the next epoch.
//!
//! A round is a pure function of frozen state (R18), so every failure except an abort is handled by asking that leader
//! again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use gridvault_protocol::{
    map::{Map, Supernode, Term},
    prefix::Prefix,
    region::Region,
};
use gridvault_wire::{
    Fault, Request, ask,
    round::{Conclude, Level, Phase, RoundId, Step},
};
use tokio::time::sleep;

use crate::shared::Shared;

/// The timeout of one request. The leader keeps working after it expires, and is asked again.
const TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// After this many failures of one leader in one step, the round is run again from its first level.
const TRIES: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    NotAudited,
    AuditAgrees,
    AuditDisagrees,
    /// Every count has been made anew from the roots (R22).
    Recounted {
        misses_blocks: bool,
    },
    /// This supernode's leader has found the reference counts inconsistent, and has written no result.
    Aborted(Prefix),
}

/// The round that is due under `map`.
pub fn id_in(map: &Map) -> RoundId {
    RoundId::new(map.collection.epoch, map.abandonments.recounting(map.collection.epoch).as_ref())
}

/// Runs a round. Returns once every supernode has a durable result, however long that takes, or a leader aborts
/// the round.
pub async fn run(shared: &Shared, id: RoundId, audit: bool) -> Outcome {
    let (epoch, mut maps) = (id.epoch, shared.maps.subscribe());
    loop {
        let attempted = tokio::select! {
            biased;
            // Another coordinator has finished the round, or an abandonment has voided it.
            _ = maps.wait_for(|map| id_in(map) != id).map(drop) => return Outcome::NotAudited,
            attempted = attempt(shared, id, audit) => attempted,
        };
        match attempted {
            Ok(outcome) => return outcome,
            Err((prefix, fault @ Fault::Aborted(_))) => {
                tracing::error!(%epoch, "garbage collection has stopped, since {fault}");
                return Outcome::Aborted(prefix);
            }
            Err((_, fault)) => {
                shared.coordinator.warn(format!("the garbage collection round of epoch {epoch} starts again: {fault}"))
            }
        }
    }
}

async fn attempt(shared: &Shared, id: RoundId, audit: bool) -> Result<Outcome, (Prefix, Fault)> {
    let recounts = shared.map().abandonments.recounting(id.epoch).is_some();
    let phases: &[_] = match audit {
        _ if recounts => &[Phase::Audit, Phase::Adopt],
        true => &[Phase::Up, Phase::Down, Phase::Audit],
        false => &[Phase::Up, Phase::Down],
    };
    let mut levels = Vec::new();
    for &phase in phases {
        levels.push(Routes { phase, senders: None });
        loop {
            let receivers = ask_all(shared, id, &levels, |step| step).await?;
            if receivers.values().all(Region::is_empty) {
                break;
            }
            let map = shared.map();
            let senders = shared.coordinator.platform.host.compute(move || senders_to_each(&map, &receivers)).await;
            levels.push(Routes { phase, senders: Some(senders) });
        }
    }
    let conclusions = ask_all(shared, id, &levels, Conclude).await?;
    if recounts {
        return Ok(Outcome::Recounted { misses_blocks: conclusions.values().any(|it| it.misses_blocks) });
    }
    Ok(match (audit, conclusions.values().all(|conclusion| conclusion.audit_agrees)) {
        (_, false) => Outcome::AuditDisagrees,
        (true, true) => Outcome::AuditAgrees,
        (false, true) => Outcome::NotAudited,
    })
}

/// The routing of one level: which supernodes send count changes to which.
struct Routes {
    phase: Phase,
    /// For each supernode, the region that it must pull changes from. `None` in the first level of a phase.
    senders: Option<BTreeMap<Prefix, Region>>,
}

impl Routes {
    fn level_for(&self, receiver: Prefix) -> Level {
        let senders = self.senders.as_ref().map_or_else(Region::default, |senders| {
            // The receiver may have split since. If a rebuilt map has undone a split, it must pull from everyone.
            receiver.lineage().find_map(|prefix| senders.get(&prefix)).cloned().unwrap_or(Region::around([Prefix::ALL]))
        });
        Level { phase: self.phase, senders }
    }
}

/// Inverts the leaders' replies: from where each supernode sends to, to where each must pull from.
fn senders_to_each(map: &Map, receivers: &BTreeMap<Prefix, Region>) -> BTreeMap<Prefix, Region> {
    let mut senders: BTreeMap<_, Vec<Prefix>> = map.supernodes.keys().map(|prefix| (*prefix, Vec::new())).collect();
    let (to_all, to_some): (Vec<_>, Vec<_>) = receivers.iter().partition(|(_, region)| region.is_all());
    for (sender, region) in to_some {
        for receiver in region.supernodes(map) {
            senders.entry(receiver.prefix).or_default().push(*sender);
        }
    }
    let to_all = Region::around(to_all.into_iter().map(|(sender, _)| *sender));
    senders.into_iter().map(|(to, from)| (to, Region::around(from.into_iter().chain(to_all.prefixes())))).collect()
}

/// Sends a request to every leader, and returns once the replies cover the whole address space.
///
/// If a supernode changes term after replying, its new leader is asked too, because it must replay its part before
/// others can pull from it. That reply is not awaited, so the round progresses even if terms keep changing.
async fn ask_all<R: Request>(
    shared: &Shared,
    id: RoundId,
    levels: &[Routes],
    request: fn(Step) -> R,
) -> Result<BTreeMap<Prefix, R::Reply>, (Prefix, Fault)> {
    let (mut maps, mut calls) = (shared.maps.subscribe(), FuturesUnordered::new());
    let (mut asked, mut replies) = (BTreeSet::<(Prefix, Term)>::new(), BTreeMap::new());
    loop {
        let map = maps.borrow_and_update().clone();
        for supernode in map.supernodes.values().filter(|supernode| asked.insert((supernode.prefix, supernode.term))) {
            let term = (supernode.prefix, supernode.term);
            calls.push(ask_with_retries(shared, id, levels, request, term).map(move |outcome| (term, outcome)));
        }
        let has_replied = |prefix: &Prefix| prefix.lineage().any(|own| replies.contains_key(&own));
        let mut awaited: BTreeSet<_> = map.supernodes.keys().copied().filter(|prefix| !has_replied(prefix)).collect();
        loop {
            if awaited.is_empty() {
                return Ok(replies);
            }
            tokio::select! {
                biased;
                Some((term @ (prefix, _), outcome)) = calls.next() => match outcome.map_err(|fault| (prefix, fault))? {
                    Some(reply) => {
                        map.descendants(prefix).for_each(|descendant| _ = awaited.remove(&descendant.prefix));
                        replies.insert(prefix, reply);
                    }
                    // The term has ended. Ask again if a rebuilt map brings it back.
                    None => _ = asked.remove(&term),
                },
                _ = maps.changed() => break,
            }
        }
    }
}

/// Asks the leader of one term until it replies, or has failed too often. `None` if the term ends first.
async fn ask_with_retries<R: Request>(
    shared: &Shared,
    id: RoundId,
    levels: &[Routes],
    request: fn(Step) -> R,
    (prefix, term): (Prefix, Term),
) -> Result<Option<R::Reply>, Fault> {
    let call = async |map: Arc<Map>, supernode: Supernode| {
        let (node, leader) = supernode.leader().ok_or(Fault::Misdirected)?;
        let endpoint = map.endpoint(node).ok_or(Fault::Misdirected)?.to_owned();
        let (recounting, levels) =
            (map.abandonments.recounting(id.epoch), levels.iter().map(|it| it.level_for(prefix)));
        drop(map);
        let step = Some(Step { leader, epoch: id.epoch, recounting, levels: levels.collect() });
        let request = request(step.filter(|step| step.round() == id).ok_or(Fault::Misdirected)?);
        shared.unless_down(node, ask(shared.network(), &endpoint, &request, TIMEOUT)).await
    };
    let mut failures = 0;
    loop {
        let map = shared.map();
        let Some(supernode) = map.supernodes.get(&prefix).filter(|it| it.term == term).cloned() else {
            return Ok(None);
        };
        match call(map, supernode).await {
            Ok(reply) => return Ok(Some(reply)),
            // The leader is still at work on an earlier request, and has kept this one waiting for a while.
            Err(Fault::Queued { .. }) => {}
            Err(fault) if failures == TRIES || matches!(fault, Fault::Aborted(_)) => return Err(fault),
            Err(_) => failures += 1,
        }
        sleep(RETRY_AFTER * failures).await;
    }
}
