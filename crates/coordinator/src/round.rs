//! Drives one collection round, level by level (R16). Nothing per block passes through here.
//!
//! The round is a pure function of frozen state (R18), so every failure has the same cure: ask all the leaders again.

use std::time::Duration;

use futures::future::join_all;
use gridvault_block::Epoch;
use gridvault_protocol::{map::Supernode, prefix::Prefix};
use gridvault_wire::{
    Fault, Request, ask,
    round::{Conclude, Level, Phase, Step},
};
use tokio::time::sleep;

use crate::active::Shared;

/// A leader carries on after this has run out, and is asked again.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// After this many failures of one step, the round is run again from its first level.
const TRIES: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    NotAudited,
    AuditAgrees,
    AuditDisagrees,
}

/// Returns once every supernode has a durable verdict for `epoch`, however long that takes.
pub async fn run(shared: &Shared, epoch: Epoch, audit: bool) -> Outcome {
    while shared.map().collection.epoch == epoch {
        match attempt(shared, epoch, audit).await {
            Ok(outcome) => return outcome,
            Err(fault) => shared.coordinator.warn(format!("the round of epoch {epoch} starts again: {fault}")),
        }
    }
    // Another coordinator has finished it.
    Outcome::NotAudited
}

async fn attempt(shared: &Shared, epoch: Epoch, audit: bool) -> Result<Outcome, Fault> {
    let mut levels = Vec::new();
    for phase in [Phase::Up, Phase::Down].into_iter().chain(audit.then_some(Phase::Audit)) {
        let mut senders = Vec::new();
        loop {
            levels.push(Level { phase, senders });
            let sent = ask_all(shared, epoch, &levels, |step| step).await?;
            senders = sent.into_iter().filter_map(|(prefix, sends)| sends.then_some(prefix)).collect();
            if senders.is_empty() {
                break;
            }
        }
    }
    let conclusions = ask_all(shared, epoch, &levels, Conclude).await?;
    Ok(match (audit, conclusions.iter().all(|(_, conclusion)| conclusion.audit_agrees)) {
        (_, false) => Outcome::AuditDisagrees,
        (true, true) => Outcome::AuditAgrees,
        (false, true) => Outcome::NotAudited,
    })
}

/// The replies of all the supernodes of one map.
async fn ask_all<R: Request>(
    shared: &Shared,
    epoch: Epoch,
    levels: &[Level],
    request: fn(Step) -> R,
) -> Result<Vec<(Prefix, R::Reply)>, Fault> {
    let mut failures = 0;
    loop {
        let map = shared.map();
        let calls = map.supernodes.values().map(|supernode| async {
            let (node, leader) = supernode.leader().ok_or(Fault::Misdirected)?;
            let request = request(Step { leader, epoch, levels: levels.to_vec() });
            let call = ask(shared.network(), map.endpoint(node).ok_or(Fault::Misdirected)?, &request, PATIENCE);
            tokio::select! {
                biased;
                reply = shared.unless_down(node, call) => Ok((supernode.prefix, reply?)),
                () = deposed(shared, supernode) => Err(Fault::Misdirected),
            }
        });
        match join_all(calls).await.into_iter().collect() {
            Err(_) if failures < TRIES => failures += 1,
            replies => return replies,
        }
        sleep(RETRY_AFTER * failures).await;
    }
}

async fn deposed(shared: &Shared, supernode: &Supernode) {
    let mut maps = shared.maps.subscribe();
    _ = maps
        .wait_for(|map| map.supernodes.get(&supernode.prefix).and_then(Supernode::leader) != supernode.leader())
        .await;
}
