//! Deletions whose reasons their key's leader cannot check: successors in other keys, or a policy (R24).
//!
//! The gateway takes a ticket, and then checks the reasons. Whoever ends one of those afterwards voids the tickets, or waits
//! until they have lapsed, before it answers.

use std::{collections::BTreeMap, time::Duration};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use gridvault_api::{
    Displacement, Error, Grant, IsAwaited, Key, Result, Root, RootRequest, RootTicket, Serial, VersionName,
};
use gridvault_block::Domain;
use gridvault_protocol::map::{Map, Supernode};
use gridvault_wire::{
    Fault,
    leader::{Rely, TakeTicket, TicketUse, WriteRoot},
};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{
    Gateway,
    router::{Router, by_supernode},
    tickets,
};
use crate::{
    Node,
    leader::tickets::{Removal, TICKETS_LAPSE_WITHIN, Tickets},
};

const CALLS_AT_ONCE: usize = 32;
const KEYS_IN_A_CALL: usize = 256;

type ByKey = Vec<(Key, Vec<VersionName>)>;

/// Stops the domain's displacements that are under way with a ticket.
pub(super) async fn stop_displacements(router: &Router, domain: Domain) {
    void_or_outlast(router, domain, Instant::now() + TICKETS_LAPSE_WITHIN).await;
}

async fn void_or_outlast(router: &Router, domain: Domain, lapse: Instant) {
    if timeout_at(lapse, tickets::void_all(router, (domain, TicketUse::Displacement))).await != Ok(Ok(())) {
        sleep_until(lapse).await;
    }
}

impl Node {
    /// Has the leader apply a root request. The answer waits until nothing can be deleted in favour of what it has removed.
    pub(crate) async fn write_root(&self, write: WriteRoot) -> Result<Option<Root>, Fault> {
        let leader = self.leaders.get(write.leader)?;
        let removal = write.request.displaces_versions().then(|| Removal::of(&write.request, write.by.readable()));
        let Some(removal) = removal else { return leader.write_root(write).await };
        let router = &Gateway::new(self, Grant::retention(Domain::SHARED), None).router;
        leader.tickets().enter(router.map.current()?.collection.epoch);
        // Nobody is to see a successor gone while it is relied on. The leader turns such a displacement away by itself.
        if write.request.displacement().is_none() {
            end_reliances(router, leader.tickets(), &removal).boxed().await?;
        }
        let outcome = leader.write_root(write).await;
        if outcome.is_ok() {
            leader.tickets().stop_inherited(|lapse| void_or_outlast(router, Domain::ANY, lapse).boxed()).await;
        }
        let ended = end_reliances(router, leader.tickets(), &removal).boxed().await;
        outcome.and_then(|root| ended.map(|()| root))
    }
}

async fn end_reliances(router: &Router, of_leader: &Tickets, removal: &Removal) -> Result<(), Fault> {
    // No client has such a ticket, so this disturbs nobody, and only waits for the batches that are under way.
    let hear_from_all = || tickets::void_all(router, (Domain::ANY, TicketUse::Client)).boxed();
    let void = |domain| tickets::void_all(router, (domain, TicketUse::Displacement)).boxed();
    let why = |error| Fault::NotNow(format!("older versions may be being deleted in favour of this one: {error}"));
    of_leader.stop_lapsed(removal, hear_from_all).await.map_err(why)?;
    of_leader.stop_relying(removal, void).await.map_err(why)
}

impl Gateway {
    pub(super) fn needs_a_ticket(&self, request: &RootRequest, displacement: &Displacement) -> bool {
        self.grant.serial == Serial::RETENTION || displacement.reaches_elsewhere() || request.ticket.is_some()
    }

    /// Sends a request for each key that loses versions. `is_awaited` is asked after the tickets have been taken.
    pub(super) async fn displace(
        &self,
        request: &RootRequest,
        displacement: &Displacement,
        is_awaited: IsAwaited<'_>,
    ) -> Result<()> {
        // One key's leader checks its own successors as it deletes.
        let successors = by_key(displacement.all_successors(&request.key).filter(|_| displacement.reaches_elsewhere()));
        let of_versions = displacement.versions_elsewhere.iter().map(|(key, _)| (key, self.grant.may_delete(key)));
        let of_successors = successors.iter().map(|(key, _)| (&request.key, self.grant.may_name(key.as_str())));
        let refused = of_versions.chain(of_successors).find_map(|(key, allowed)| Some((key, allowed.err()?)));
        if let Some((key, denied)) = refused {
            self.lookout().note_refused_deletion(key).await;
            return Err(denied);
        }
        let &Displacement { is_copied, ignores_proof, .. } = displacement;
        let of_key = |(key, versions): (Key, _)| {
            let successors = if key == request.key { displacement.successors.clone() } else { Vec::new() };
            let displace = Displacement { versions, successors, is_copied, ignores_proof, ..Default::default() };
            RootRequest::new(request.id, request.epoch, key, displace)
        };
        let mut pending = Vec::from_iter(by_key(displacement.all_versions(&request.key)).into_iter().map(of_key));
        let (mut retries, mut in_doubt) = (self.router.retries().for_a_leader(), false);
        loop {
            let before = pending.len();
            match self.try_displacing(request, &mut pending, &successors, ignores_proof, is_awaited).await {
                Ok(()) => return Ok(()),
                // R2: the leader may have forgotten an attempt that succeeded.
                Err(Error::Expired) if in_doubt => return Err(Error::Unavailable("a leader did not answer".into())),
                Err(error) if !is_awaited() => return Err(error),
                Err(error) => {
                    if pending.len() < before {
                        retries.start_afresh();
                    }
                    retries.pause(error).await?;
                    // Two displacements that void each other's tickets must fall out of step.
                    sleep(Duration::from_millis(self.host.random() % 50)).await;
                }
            }
            in_doubt = true;
        }
    }

    /// Takes the requests that succeed out of `pending`.
    async fn try_displacing(
        &self,
        asked: &RootRequest,
        pending: &mut Vec<RootRequest>,
        successors: &ByKey,
        ignores_proof: bool,
        is_awaited: IsAwaited<'_>,
    ) -> Result<()> {
        let map = self.router.map.current()?;
        let homes = by_supernode(&map, pending.iter().map(|request| request.key.address()).enumerate())?;
        let taking = Vec::from_iter(homes.iter().map(|(supernode, _)| self.take_ticket(supernode)));
        let tickets: Vec<_> = stream::iter(taking).buffered(CALLS_AT_ONCE).try_collect().await?;
        if !is_awaited() {
            return Err(Error::Unavailable("the deletion is no longer wanted".into()));
        }
        let do_stand = self.rely_on(&map, successors, ignores_proof).await?;
        if !do_stand {
            gridvault_protocol::mark("a deletion whose successor in another key is gone");
        }
        if !do_stand || self.has_a_void_ticket(asked).await? {
            pending.iter_mut().for_each(|request| request.doom(Error::Conflict));
        }
        let mut writes = Vec::new();
        for ((supernode, places), ticket) in homes.into_iter().zip(tickets) {
            for place in places {
                let (by, request) =
                    (self.grant.clone(), RootRequest { ticket: Some(ticket), ..pending[place].clone() });
                let write = move |leader| WriteRoot { leader, by, request };
                writes.push(async move { self.router.ask_leader(supernode, write).await.map(|_| place) }.boxed());
            }
        }
        let mut is_pending = vec![true; pending.len()];
        let note = |place: usize| {
            is_pending[place] = false;
            std::future::ready(Ok(()))
        };
        let outcome = stream::iter(writes).buffer_unordered(CALLS_AT_ONCE).try_for_each(note).await;
        let mut is_pending = is_pending.into_iter();
        pending.retain(|_| is_pending.next() == Some(true));
        outcome
    }

    /// Whoever voids a client's ticket after this has looked voids the displacement's own next.
    async fn has_a_void_ticket(&self, asked: &RootRequest) -> Result<bool> {
        let Some(ticket) = asked.ticket else { return Ok(false) };
        let present = tickets::take(&self.router, (self.grant.domain, TicketUse::Client), &asked.key).await?;
        Ok(!ticket.is_of_the_generation_of(present))
    }

    async fn take_ticket(&self, supernode: &Supernode) -> Result<RootTicket> {
        let of = (self.grant.domain, TicketUse::Displacement);
        let map_version = Some(self.router.map.current()?.version);
        self.router.ask_leader(supernode, |leader| TakeTicket { leader, of, map_version }).await
    }

    /// Whether all the successors stand.
    async fn rely_on(&self, map: &Map, successors: &ByKey, ignores_proof: bool) -> Result<bool> {
        let mut calls = Vec::new();
        for (supernode, places) in by_supernode(map, successors.iter().map(|(key, _)| key.address()).enumerate())? {
            for some in places.chunks(KEYS_IN_A_CALL) {
                let (domain, successors) = (self.grant.domain, some.iter().map(|&it| successors[it].clone()).collect());
                let rely = move |leader| Rely { leader, domain, successors, ignores_proof };
                calls.push(self.router.ask_leader(supernode, rely).boxed());
            }
        }
        stream::iter(calls).buffer_unordered(CALLS_AT_ONCE).try_all(std::future::ready).await
    }
}

fn by_key<'a>(names: impl Iterator<Item = (&'a Key, VersionName)>) -> ByKey {
    let mut all = BTreeMap::<_, Vec<VersionName>>::new();
    names.for_each(|(key, name)| all.entry(key.clone()).or_default().push(name));
    all.values_mut().for_each(|names| names.sort_by_key(|name| name.version));
    all.into_iter().collect()
}
