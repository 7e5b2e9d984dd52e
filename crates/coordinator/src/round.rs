//! Drives one collection round, level by level (R16). Nothing per block passes through here.
//!
//! The round is a pure function of frozen state (R18), so every failure but an abort has the same cure: ask that
//! leader again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use gridvault_block::Epoch;
use gridvault_protocol::{
    map::{Map, Supernode, Term},
    prefix::Prefix,
    region::Region,
};
use gridvault_wire::{
    Fault, Request, ask,
    round::{Conclude, Level, Phase, Step},
};
use tokio::time::sleep;

use crate::shared::Shared;

/// A leader carries on after this has run out, and is asked again.
const TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// After this many failures of one leader in one step, the round is run again from its first level.
const TRIES: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    NotAudited,
    AuditAgrees,
    AuditDisagrees,
    /// A leader has found the counts wrong, and has no round result.
    Aborted,
}

/// Returns once every supernode has a durable round result for `epoch`, however long that takes, or one aborts the
/// round.
pub async fn run(shared: &Shared, epoch: Epoch, audit: bool) -> Outcome {
    while shared.map().collection.epoch == epoch {
        match attempt(shared, epoch, audit).await {
            Ok(outcome) => return outcome,
            Err(fault @ Fault::Aborted(_)) => {
                tracing::error!(%epoch, "nothing more is collected, since {fault}");
                return Outcome::Aborted;
            }
            Err(fault) => shared.coordinator.warn(format!("the round of epoch {epoch} starts again: {fault}")),
        }
    }
    // Another coordinator has finished it.
    Outcome::NotAudited
}

async fn attempt(shared: &Shared, epoch: Epoch, audit: bool) -> Result<Outcome, Fault> {
    let mut levels = Vec::new();
    for phase in [Phase::Up, Phase::Down].into_iter().chain(audit.then_some(Phase::Audit)) {
        levels.push(Routes { phase, senders: None });
        loop {
            let receivers = ask_all(shared, epoch, &levels, |step| step).await?;
            if receivers.values().all(Region::is_empty) {
                break;
            }
            let map = shared.map();
            let senders = shared.coordinator.platform.host.compute(move || senders_to_each(&map, &receivers)).await;
            levels.push(Routes { phase, senders: Some(senders) });
        }
    }
    let conclusions = ask_all(shared, epoch, &levels, Conclude).await?;
    Ok(match (audit, conclusions.values().all(|conclusion| conclusion.audit_agrees)) {
        (_, false) => Outcome::AuditDisagrees,
        (true, true) => Outcome::AuditAgrees,
        (false, true) => Outcome::NotAudited,
    })
}

/// One level, for all the supernodes.
struct Routes {
    phase: Phase,
    /// Where each supernode of some map has to pull from. `None` in the first level of a phase.
    senders: Option<BTreeMap<Prefix, Region>>,
}

impl Routes {
    fn level_for(&self, receiver: Prefix) -> Level {
        let senders = self.senders.as_ref().map_or_else(Region::default, |senders| {
            // It may be the child of a split since. If a rebuilt map has undone a split, it has to ask everyone.
            receiver.lineage().find_map(|prefix| senders.get(&prefix)).cloned().unwrap_or(Region::around([Prefix::ALL]))
        });
        Level { phase: self.phase, senders }
    }
}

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

/// Replies that together speak for every address, each from the supernode that had its prefix at the time.
///
/// Every new term is asked too, even if the one before has replied: its leader must replay its part, or others could
/// not pull from it. It is not waited for, so a grid in which some term is always changing still gets on.
async fn ask_all<R: Request>(
    shared: &Shared,
    epoch: Epoch,
    levels: &[Routes],
    request: fn(Step) -> R,
) -> Result<BTreeMap<Prefix, R::Reply>, Fault> {
    let (mut maps, mut calls) = (shared.maps.subscribe(), FuturesUnordered::new());
    let (mut asked, mut replies) = (BTreeSet::<(Prefix, Term)>::new(), BTreeMap::new());
    loop {
        let map = maps.borrow_and_update().clone();
        for supernode in map.supernodes.values().filter(|supernode| asked.insert((supernode.prefix, supernode.term))) {
            let term = (supernode.prefix, supernode.term);
            calls.push(insist(shared, epoch, levels, request, term).map(move |outcome| (term, outcome)));
        }
        let has_replied = |prefix: &Prefix| prefix.lineage().any(|own| replies.contains_key(&own));
        let mut awaited: BTreeSet<_> = map.supernodes.keys().copied().filter(|prefix| !has_replied(prefix)).collect();
        loop {
            if awaited.is_empty() {
                return Ok(replies);
            }
            tokio::select! {
                biased;
                Some((term @ (prefix, _), outcome)) = calls.next() => match outcome? {
                    Some(reply) => {
                        map.heirs(prefix).for_each(|heir| _ = awaited.remove(&heir.prefix));
                        replies.insert(prefix, reply);
                    }
                    // A rebuilt map may bring it back.
                    None => _ = asked.remove(&term),
                },
                _ = maps.changed() => break,
            }
        }
    }
}

/// Asks the leader of one term until it replies. `None` if the term ends first.
async fn insist<R: Request>(
    shared: &Shared,
    epoch: Epoch,
    levels: &[Routes],
    request: fn(Step) -> R,
    (prefix, term): (Prefix, Term),
) -> Result<Option<R::Reply>, Fault> {
    let call = async |map: Arc<Map>, supernode: Supernode| {
        let (node, leader) = supernode.leader().ok_or(Fault::Misdirected)?;
        let endpoint = map.endpoint(node).ok_or(Fault::Misdirected)?.to_owned();
        drop(map);
        let request = request(Step { leader, epoch, levels: levels.iter().map(|it| it.level_for(prefix)).collect() });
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
            Err(fault) if failures == TRIES || matches!(fault, Fault::Aborted(_)) => return Err(fault),
            Err(_) => failures += 1,
        }
        sleep(RETRY_AFTER * failures).await;
    }
}
