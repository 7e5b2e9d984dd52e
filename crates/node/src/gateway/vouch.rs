//! Decides whether a writer may have a hit on a pointer block (R10).
//!
//! Such a hit vouches for a subtree whose blocks may lie in any supernode. So each disk of the grid is asked, after the
//! query has come in. Every leader must say that it knows of no loss, and nine of the disks that hold each of its
//! containers must work. Having heard of no loss is not enough, and no
//! coordinator is needed.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use gridvault_api::Error;
use gridvault_protocol::{
    map::{Holder, Map, Supernode},
    report::Spread,
};
use gridvault_wire::peer::Attest;

use super::router::Router;
use crate::{
    attest::{self, Attested},
    wait::SharedCheck,
};

/// Without an answer the writer goes down to its leaves, which costs only time.
const TIMEOUT: Duration = Duration::from_secs(2);

/// Shared by all callers of a node's gateway.
#[derive(Default)]
pub struct Voucher(SharedCheck);

impl Voucher {
    /// Whether every stored block of the grid could be read, as far as its leader knew, at some time after the call.
    pub(super) async fn is_grid_whole(&self, router: &Router) -> bool {
        self.0.run(|was_whole| poll_through_failovers(router, was_whole)).await
    }
}

/// A term that has just begun has no survey yet. That soon passes if a coordinator is at work, so it is waited for, but
/// only once: a lasting fault must not delay every query.
async fn poll_through_failovers(router: &Router, was_whole: Option<bool>) -> bool {
    let mut retries = router.retries();
    loop {
        let Some(map) = router.map.current().ok().filter(|map| !map.loss_suspected) else { return false };
        if poll(router, &map).await {
            return true;
        }
        let may_pass = was_whole != Some(false) && router.coordinators.active().is_some();
        if !may_pass || retries.pause(Error::Unavailable(String::new())).await.is_err() {
            return false;
        }
    }
}

/// Waits for no disk whose answer would change nothing.
async fn poll(router: &Router, map: &Map) -> bool {
    let is_unled = |it: &Supernode| it.leader().is_none_or(|(node, _)| router.rpc.shunned.contains(node));
    if map.supernodes.values().any(is_unled) {
        return false;
    }
    let (mut terms, mut led) = (BTreeMap::<Holder, Vec<_>>::new(), BTreeMap::<Holder, Vec<_>>::new());
    for supernode in map.supernodes.values() {
        led.entry(supernode.leading_slot().owner).or_default().push(supernode);
        for holder in supernode.slots.iter().flat_map(|slot| slot.holders()) {
            terms.entry(holder).or_default().push((supernode.prefix, supernode.term));
        }
    }
    let timeout = router.coordinators.stretched(TIMEOUT);
    let ask = |(holder, terms)| attest::ask(&router.rpc, Attest { holder, terms }, timeout);
    let mut answers: FuturesUnordered<_> = terms.into_iter().map(ask).collect();

    let (mut attested, mut unproven) = (Attested::default(), Vec::<Spread>::new());
    while let Some((holder, answer)) = answers.next().await {
        answer.iter().for_each(|answer| attested.add(holder, answer.mount));
        let mut whole = answer.map(|answer| answer.whole).unwrap_or_default();
        for supernode in led.remove(&holder).unwrap_or_default() {
            let Some(spreads) = whole.remove(&supernode.prefix) else { return false };
            unproven.extend(spreads.into_iter().chain([attest::owners(supernode)]));
        }
        if led.is_empty() {
            unproven.retain(|spread| !attested.can_read(spread));
            if unproven.is_empty() {
                return true;
            }
        }
    }
    false
}
