//! The requests that a leader answers for clients, which reach it through a gateway: blocks (deduplication lookups,
//! writes, renewals, locating), roots, and access (tokens, domains and the audit log).
//!
//! A request that only reads is answered from a snapshot of the chain's state. A request that changes the state is
//! proposed to the sequencer, and is answered once it is durable on all 12 peers (R2).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::FutureExt;
use gridvault_api::{
    Act, AdminCommand, Answer, AuditEvent, Error, Grant, Issued, Key, ListRequest, Listing, Lock, Pace, Role, Root,
    Serial, Until,
};
use gridvault_block::{Address, Domain, Epoch, Receipt, ReceiptKey};
use gridvault_protocol::{
    invariant,
    locate::{BlockLocation, how_many_fit, pointers_among},
    manifest::{Record, RootContext, Stamp},
    map::{self, Map},
    state::{ADMIN_ADDRESS, Hint, Hints, Offer, Outcome, ShapeSummary, State, Tokens, home_of},
};
use gridvault_wire::{
    Fault,
    access::{FreeDomains, Issue, NameDomain, ReadAuditEvents, ReadDomains, ReadTokens, StoreAuditEvents},
    jobs::ChangeJob,
    leader::{
        AddHint, Admit, Announce, BlockData, BlockWrite, FindHints, Locate, Located, Query, Renew, Share, Turn, Write,
        WriteRoot,
    },
};
use tokio::time::timeout;

use super::{
    Leader, Leaders,
    batch::Item,
    chain::OPENING_TIMEOUT,
    clock::excuse_for,
    coding::Coding,
    sequencer::{not_writable, raced},
};
use crate::{
    admission::{Claim, Stage},
    fair_queue::Flow,
    question::Question,
    wait::within,
};

/// If the leader's disk takes longer than this to locate blocks, the reader does better to ask the other peers.
const DISK_TIMEOUT: Duration = Duration::from_millis(700);
/// How long a write waits for the end of a term that cannot take it.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(2);
/// Writing or deleting the root of a backup this large counts as a bulk write, and may wait for group commit.
const LARGE_BYTES: u64 = 8 << 20;

impl Leader {
    // Blocks.

    /// The deduplication lookup: returns a receipt for each block that is already stored. A hit on a live block reads
    /// one snapshot and writes nothing. Of the blocks that garbage collection has condemned and nobody has touched
    /// lately, a leaf is saved by logging a touch first, and a pointer block is reported as missing (R15). So is the
    /// leaf while a disk is full, since the reserve is kept for freeing space (R13).
    ///
    /// No disk is asked, so the gateway may yet withhold a hit, and checks the tree at its commit (R10).
    pub async fn query(&self, Query { token, domain, addresses, .. }: Query) -> Result<Vec<Option<Receipt>>, Fault> {
        let (map, state) = self.ready_for_writers().await?;
        let (key, mut receipts) = (self.map.receipt_key(&map), vec![None; addresses.len()]);
        let mut condemned = Vec::new();
        for (index, address) in addresses.iter().enumerate() {
            match self.reach.offer(&state, domain, address) {
                Offer::Hit(entry) => receipts[index] = Some(sign(&key, *address, entry.shape, state.epoch())),
                Offer::AfterTouch(_) if self.chain.peers.any_full() => {}
                Offer::AfterTouch(entry) => condemned.push((index, *address, entry.shape)),
                Offer::Missing => {}
            }
        }
        let touches = condemned.iter().map(|(_, address, _)| touch(*address, None)).collect();
        for ((index, address, shape), outcome) in
            condemned.iter().zip(self.sequencer.propose(touches, Some(token), Pace::Prompt).await?)
        {
            if let Outcome::Touched(epoch) = outcome {
                receipts[*index] = Some(sign(&key, *address, *shape, epoch));
            }
        }
        Ok(receipts)
    }

    /// If the client will write whatever is missing, other clients that soon ask for the same block are
    /// told to expect it, so that it is uploaded only once.
    pub async fn announce(&self, Announce { query, will_write }: Announce) -> Result<Vec<Answer>, Fault> {
        let (domain, addresses) = (query.domain, query.addresses.clone());
        let receipts = self.query(query).await?;
        let answer = |(address, receipt)| match receipt {
            Some(receipt) => Answer::Stored(receipt),
            None if self.expected.look_up(domain, address, will_write) => Answer::Expected,
            None => Answer::Missing,
        };
        Ok(addresses.iter().zip(receipts).map(answer).collect())
    }

    pub async fn admit(&self, Admit { token, stream, first, cost, .. }: Admit) -> Result<Vec<Turn>, Fault> {
        self.ready_for_writers().await?;
        self.sequencer.check_writable()?;
        let outcome = self.admission.ask(self.claim(token, stream, Some(first), cost)).await?;
        Ok(vec![Turn { outcome, backlog: self.admission.backlog(), goes_ahead: self.admission.is_very_light(token) }])
    }

    fn claim(&self, token: Serial, stream: u64, first: Option<Address>, cost: u32) -> Claim {
        let (flow, supernodes) = (Flow { token: Some(token), stream }, [self.chain.supernode.prefix].into());
        Claim { stage: Stage::Leader, flow, first, cost: cost as usize, supernodes }
    }

    /// Stores blocks, within the node's window if that is where they were admitted.
    ///
    /// Most leaders outlast a failover. So an admitted write whose term fails it waits here for the next, with its
    /// fragments and its part of the window. Its gateway would send it again and again, and each would be coded anew.
    pub async fn write(&self, mut write: Write, leaders: &Leaders) -> Result<Vec<Receipt>, Fault> {
        let claim = |cost| self.claim(write.token, 0, write.uploads.first().map(|upload| upload.address), cost);
        let permit = write.seat.map(|cost| self.admission.begin_at_once(claim(cost), write.at_gateway));
        match (self.store(&mut write).await, permit) {
            (Ok(receipts), Some(permit)) => {
                permit.finish(None);
                Ok(receipts)
            }
            // Such a delay says nothing of the load, so it does not move the window.
            (Err(fault @ (Fault::Fenced | Fault::NotNow(_))), Some(_permit)) => {
                let next = self.successor(leaders, write.leader).await.ok_or(fault)?;
                gridvault_protocol::mark("a write that is carried over into the next term");
                next.store(&mut write).await
            }
            (outcome, _) => outcome,
        }
    }

    /// The leader of a later term on the same disk. It is waited for while this term takes no writes, and can be ended.
    async fn successor(&self, leaders: &Leaders, name: map::Leader) -> Option<Arc<Self>> {
        let later = || leaders.get(name).ok().filter(|it| it.chain.supernode.term != self.chain.supernode.term);
        if later().is_none() && self.sequencer.check_writable().is_err() && self.chain.peers.hears_a_coordinator() {
            drop(timeout(FAILOVER_TIMEOUT, self.tasks.unless_ended(self.chain.peers.until_cut_off())).await);
        }
        later()
    }

    /// Verifies and erasure-codes blocks, and returns their receipts once all 12 peers have the fragments on disk.
    /// The blocks that it has coded are left so in `uploads`.
    async fn store(&self, write: &mut Write) -> Result<Vec<Receipt>, Fault> {
        let Write { ref mut uploads, token, seat, pace, .. } = *write;
        let (map, state) = self.ready_for_writers().await?;
        if !uploads.iter().all(|upload| state.honours(upload.oldest_receipt)) {
            return Err(Error::Expired.into());
        }
        if !uploads.iter().all(|upload| state.prefix.contains(&upload.address)) {
            return Err(Fault::Misdirected);
        }
        // A full grid still accepts duplicates, but only within a domain: the addresses have not been verified yet, and
        // the answer must not reveal that another domain has a block.
        let is_stored = |BlockWrite { address, shape, .. }: &BlockWrite| {
            state.entry(shape.domain, address).is_some() && self.reach.is_sound(&state, address)
        };
        if self.chain.peers.any_full() && !uploads.iter().all(is_stored) {
            return Err(Error::Full.into());
        }

        // Gateways retry several times a second while a peer is awaited, and each attempt would be coded in vain. A write
        // with a seat waits here instead, and the cores have nothing else to do meanwhile.
        if seat.is_none() && !uploads.iter().all(is_stored) {
            self.sequencer.check_writable()?;
        }
        // A block that is stored is not stored again, so its writer relies on the old copy.
        if uploads.iter().any(is_stored) {
            self.check_holders().await?;
        }
        let is_hit = |BlockWrite { address, shape, .. }: &BlockWrite| {
            matches!(self.reach.offer(&state, shape.domain, address), Offer::Hit(_))
        };
        let hits = Vec::from_iter(uploads.iter().map(is_hit));
        let coding = Coding::new(&map, uploads, &hits);
        let data_bytes: usize = uploads.iter().map(|upload| upload.data.unverified_bytes()).sum();
        // A small write is verified in under a millisecond, and waking a compute thread would add a tenth or more.
        // But how long decoding takes is up to the client, so that is never done on an async thread.
        let is_small = self.limits.is_small_write(data_bytes);
        let rows = match is_small && !uploads.iter().any(|upload| upload.data.needs_decoding()) {
            true => coding.run(),
            // A light token has gone ahead at admission, and would lose that in the queue for the cores.
            false if is_small || self.admission.is_very_light(token) => self.host.compute(move || coding.run()).await,
            false => coding.run_in_bulk(&*self.host).await,
        };
        let (mut coded, mut items) = (rows.map_err(Error::from)?.finish(), Vec::new());
        for (upload, _) in uploads.iter_mut().zip(&hits).filter(|(_, is_hit)| !**is_hit) {
            let encoded = match &upload.data {
                BlockData::Verified(encoded) => encoded.clone(),
                BlockData::Unverified(compressed) => {
                    let encoded = coded.next().expect("each such block has been coded");
                    let is_its_own = encoded.payload.compressed_bytes as usize == compressed.bytes.len();
                    invariant!("R2", is_its_own, "block {} would be stored with another's fragments", upload.address);
                    encoded
                }
            };
            upload.data = BlockData::Verified(encoded.clone());
            let BlockWrite { address, ref shape, oldest_receipt, .. } = *upload;
            items.push(Item::Block { address, shape: shape.clone(), oldest_receipt, encoded });
        }

        let mut outcomes = self.sequencer.propose(items, Some(token), pace).await?.into_iter();
        let key = self.map.receipt_key(&map);
        let receipt = |(upload, is_hit): (&BlockWrite, bool)| {
            let epoch = if is_hit { state.epoch() } else { touched_in(outcomes.next().ok_or(Fault::Fenced)?)? };
            Ok(sign(&key, upload.address, (&upload.shape).into(), epoch))
        };
        uploads.iter().zip(hits).map(receipt).collect()
    }

    /// Exchanges receipts for receipts of the current epoch, for a backup that runs long (R14).
    ///
    /// A renewal only keeps garbage collection off blocks that were whole when they got their receipts. It does not
    /// check that the blocks are reachable now, and nor does using a receipt that is still valid.
    pub async fn renew(&self, Renew { token, mut receipts, .. }: Renew) -> Result<Vec<Receipt>, Fault> {
        // Epochs pass as soon as the term is open, so a renewal must wait for no more than that (R14).
        let (map, state) = self.open_after(async {}).await?;
        let key = self.map.receipt_key(&map);
        let renewed = |old: Receipt, epoch| key.sign(old.address, old.domain, old.subtree, epoch);
        let (mut touched, mut touches) = (Vec::new(), Vec::new());
        for receipt in &mut receipts {
            if !state.epoch().honours(receipt.epoch) {
                return Err(Error::Expired.into());
            }
            if let Offer::Hit(_) = state.offer(receipt.domain, &receipt.address) {
                *receipt = renewed(*receipt, state.epoch());
            } else {
                touches.push(touch(receipt.address, Some(receipt.epoch)));
                touched.push(receipt);
            }
        }
        let outcomes = self.sequencer.propose(touches, Some(token), Pace::Prompt).await?;
        for (receipt, outcome) in touched.into_iter().zip(outcomes) {
            if outcome == Outcome::Missing && map.abandonments.include(&receipt.address) {
                let why = "a block of this backup was in a supernode that has been abandoned; run the backup again";
                return Err(Error::Lost(why.into()).into());
            }
            *receipt = renewed(*receipt, touched_in(outcome)?);
        }
        Ok(receipts)
    }

    /// Tells a reader where the fragments of each block lie. "No such block" needs a quorum to confirm the term (R7).
    pub async fn locate(&self, request: Locate) -> Result<Vec<Option<Located>>, Fault> {
        let (state, term) = (self.chain.state().await?, self.chain.supernode.term);
        let mut entries: Vec<_> = request.addresses.iter().map(|it| state.entry(request.domain, it)).collect();
        entries.truncate(how_many_fit(entries.iter().map(|entry| entry.map_or(0, |it| it.shape.children.into()))));
        let pointers = pointers_among(&request.addresses, &entries);
        let children = within(DISK_TIMEOUT, "the leader's disk", self.chain.children(&pointers)).await??;
        if children.contains(&None) {
            return Err(Fault::NotNow("a block was collected while it was being located".into()));
        }
        let found = BlockLocation::of_all(&entries, children).into_iter();
        let located: Vec<_> = found.map(|location| Some(Located { term, location: location? })).collect();
        if request.confirm || located.contains(&None) {
            self.chain.peers.confirm().await?;
        }
        Ok(located)
    }

    // Roots.

    /// Writes, amends or deletes a root. A retry gets the same answer as the first attempt (R2).
    pub async fn write_root(
        &self,
        WriteRoot { mut request, mut by, ticket, .. }: WriteRoot,
    ) -> Result<Option<Root>, Fault> {
        // A root that waits for its term to open has the clocks read meanwhile, or it would miss the first batch.
        let (map, state) = tokio::select! {
            biased;
            ready = self.ready_for_writers() => ready?,
            never = self.clock.dates().then(|_| std::future::pending()) => never,
        };
        // Check the token again: a gateway that is cut off from the coordinator may not know of a revocation.
        map.access.admits(&by)?;
        if !state.prefix.contains(&request.key.address()) {
            return Err(Fault::Misdirected);
        }
        // The versions may be gone when the request is applied. It must not then fall on those of its sender's own domain.
        if let Some(domain) = state.roots.other_domain_named(&by, &request) {
            by = Grant::clone(&by).within(domain)?.into();
        }
        request.ticket = ticket;
        self.sequencer.tickets.check(&mut request, by.domain, None)?;
        // The gateway's map may be older. R2: an earlier attempt may have come before the rule, and then keeps its answer.
        if map.domains.of(by.domain).refuses_as_plain(&request) {
            request.doom(Error::needs_secret());
        }
        let deleted_bytes = state.roots.versions_to_delete(&by, &request).next().map_or(0, |root| root.bytes);
        let locked_at = |time_ms| state.roots.first_locked(&by, &request, time_ms);
        let demanded = map.domains.of(by.domain).lock_of(&request);
        let sets_a_lock = demanded.is_some() || request.lock.is_some() || request.held_until_ms > 0;
        let times = if sets_a_lock || locked_at(0).is_some() { Some(self.clock.lock_times().await?) } else { None };
        let obstacle = times.and_then(|times| locked_at(times.earliest_ms()));
        let excuse = times.zip(obstacle).and_then(|(times, locked)| excuse_for(locked, times));
        let agreed_ms =
            times.map(|it| if sets_a_lock && obstacle.is_none() { it.latest_ms() } else { it.earliest_ms() });
        if let Some((length, now_ms)) = demanded.zip(agreed_ms)
            && request.lock.is_none_or(|lock| lock.until.end_ms(now_ms) <= Until::After(length).end_ms(now_ms))
        {
            // An administrator has chosen this lock, so the token's limit does not apply to it.
            request.lock = Some(Lock { version: None, until: Until::After(length) });
            Arc::make_mut(&mut by).longest_lock.iter_mut().for_each(|longest| *longest = length.max(*longest));
        }
        let salt = request.retain.as_ref().and_then(|retention| retention.salt).unwrap_or(map.salt_of(by.domain));
        let (time_ms, arrived_ms) = self.clock.dates().await?;
        let stamp = Stamp { salt, time_ms, by, agreed_ms };
        let bytes = request.retain.as_ref().map_or(deleted_bytes, |retain| retain.receipt.subtree.bytes);
        let may_lapse = ticket.is_some() && request.displace.is_some();
        let pace = if bytes >= LARGE_BYTES && !may_lapse { Pace::Bulk } else { Pace::Prompt };
        let outcome = match state.roots.screen_on_arrival(&request, &stamp, state.epoch(), self.chain.peers.any_full())
        {
            Ok(()) => {
                if state.roots.must_spread_copies_for(&request) {
                    self.sequencer.record(Record::SpreadCopies(request.key.clone())).await?;
                }
                let joint_job = map.domains.of(stamp.by.domain).joint_job_name(&request.key.job_name());
                let context = RootContext { grid: map.grid.0, joint_job }.into();
                self.sequencer
                    .record_at(pace, Record::Root { request: Box::new(request), stamp, arrived_ms, context })
                    .await?
            }
            // This answer needs no batch, so as for a lookup a quorum must confirm that the term has not ended (R7).
            Err(outcome) => self.chain.peers.confirm().await.map(|()| *outcome)?,
        };
        match (outcome, excuse) {
            (Outcome::Rooted(made), _) => Ok(made),
            (Outcome::Refused(Error::Denied(why)), Some(excuse)) => {
                Err(Error::Denied(format!("{why}: {excuse}")).into())
            }

            (Outcome::Refused(error), _) => Err(error.into()),
            _ => Err(Error::Expired.into()),
        }
    }

    /// Answers a lookup or a listing, once nine peers have confirmed the term (R7).
    pub async fn answer<Q: Question>(&self, question: Q) -> Result<Q::Reply, Fault> {
        let state = self.chain.confirmed_state().await?;
        Ok(question.answer(&state.roots, &state.tokens, &self.map.current()?.access)?)
    }

    /// Lists for a gateway that has had the share's term confirmed (R7). After `None` it sends a `List` instead.
    pub fn list_confirmed(&self, by: &Grant, request: &ListRequest, share: Share) -> Option<Listing> {
        let access = &self.map.current().ok()?.access;
        access.admits(by).ok()?;
        let state = self.chain.snapshot().filter(|_| self.chain.supernode.term == share.term)?.state;
        Some(state.roots.list(
            by,
            &ListRequest { limit: share.limit, ..request.clone() },
            share.max_bytes as usize,
            access,
        ))
    }

    // Hints.

    pub async fn add_hint(&self, AddHint { by, stem, key, time_ms, .. }: AddHint) -> Result<(), Fault> {
        let (_, state) = self.ready_for_writers().await?;
        if !state.prefix.contains(&stem) {
            return Err(Fault::Misdirected);
        }
        // A full disk's reserve is kept for freeing space (R13).
        if self.chain.peers.any_full() {
            return Err(Error::Full.into());
        }
        let (hint, quota_bytes) = (Hint { stem, token: by.serial, time_ms, key }, Hints::quota_bytes(&by));
        if state.roots.hints.is_news(&hint, quota_bytes) {
            self.sequencer.record(Record::Hint { hint: hint.into(), quota_bytes }).await?;
        }
        Ok(())
    }

    /// A stale hint does no harm, so no quorum confirms the term.
    pub async fn find_hints(&self, FindHints { by, stem, .. }: FindHints) -> Result<Vec<Key>, Fault> {
        Ok(self.chain.state().await?.roots.hints.find(&by, stem))
    }

    // Jobs.

    pub async fn change_job(&self, ChangeJob { by, change, audit_event, .. }: ChangeJob) -> Result<(), Fault> {
        let (map, state) = self.ready_for_writers().await?;
        map.access.admits(&by)?;
        if !state.prefix.contains(&change.home()) {
            return Err(Fault::Misdirected);
        }
        // A full disk's reserve is kept for freeing space (R13).
        if audit_event.is_none() && self.chain.peers.any_full() {
            return Err(Error::Full.into());
        }
        let (change, time_ms, audit_event) = (change.into(), self.clock.date_ms().await?, audit_event.map(Box::new));
        let pace = if audit_event.is_some() { Pace::Prompt } else { Pace::Bulk };
        let item = Item::Record(Record::Job { change, time_ms, audit_event });
        match self.sequencer.propose(vec![item], Some(by.serial), pace).await?.pop().ok_or(Fault::Fenced)? {
            Outcome::Refused(error) => Err(error.into()),
            _ => Ok(()),
        }
    }

    // Tokens, domains and the audit log.

    /// Whether the authority has lately revoked a token. If administrators could then make more of their kind, a thief
    /// could make them faster than they are revoked.
    fn is_being_taken_back(&self, map: &Map, state: &State, now_ms: u64) -> bool {
        const LATELY_MS: u64 = 600_000;
        let authority = Grant::authority().serial;
        let in_the_map = map.access.audit_events.iter().filter(|it| it.serial == authority);
        in_the_map.chain(state.roots.audit_events.commands_of(authority)).any(|AuditEvent { id, act, .. }| {
            matches!(act, Act::Ordered(AdminCommand::RevokeToken { .. })) && id.time_ms.abs_diff(now_ms) < LATELY_MS
        })
    }

    /// Issues an access token.
    pub async fn issue(&self, Issue { token, audit_event, .. }: Issue) -> Result<Grant, Fault> {
        self.check_keeps_tokens()?;
        let now_ms = self.clock.date_ms().await?;
        let ((_, state), map) = (self.ready_for_writers().await?, self.map.current()?);
        map.access.admits_author_of(&audit_event)?;
        let is_heir = token.role == Role::Admin && audit_event.serial != Grant::authority().serial;
        if is_heir && self.is_being_taken_back(&map, &state, now_ms) {
            let why = "for ten minutes after `token revoke --authority`, only the authority can make an administrator";
            return Err(Error::Denied(why.into()).into());
        }
        if state.tokens.has_no_room_for_domain(&token, self.limits.domains) {
            return Err(Tokens::full().into());
        }
        let bearer = state.tokens.named(&token.name).map(|issued| issued.grant.serial);
        let revoked = bearer.filter(|serial| map.access.revoked.contains(serial));
        let in_the_way = state.tokens.in_the_way_of(&token, &map.access.revoked);
        if !in_the_way.is_empty() {
            self.sequencer.record(Record::FreeTokens { revoked: in_the_way, domains: Vec::new() }).await?;
        }
        // At random, or a grid that is rolled back would give a lost domain's identity to the next (R23). It has 28 bits,
        // since each entry of the index holds it as a varint.
        let number = Domain((self.host.random() >> 36) as u32);
        match self
            .sequencer
            .record(Record::Issue { token: token.into(), revoked, audit_event: audit_event.into(), number })
            .await?
        {
            Outcome::Issued(grant) => Ok(*grant),
            Outcome::Refused(error) => Err(error.into()),
            _ => Err(Fault::Fenced),
        }
    }

    pub async fn name_domain(&self, NameDomain { name, domain, audit_event, .. }: NameDomain) -> Result<(), Fault> {
        self.check_keeps_tokens()?;
        self.ready_for_writers().await?.0.access.admits_author_of(&audit_event)?;
        match self.sequencer.record(Record::NameDomain { name, domain, audit_event: audit_event.into() }).await? {
            Outcome::Refused(error) => Err(error.into()),
            _ => Ok(()),
        }
    }

    pub async fn read_tokens(&self, request: ReadTokens) -> Result<Vec<Issued>, Fault> {
        self.check_keeps_tokens()?;
        self.answer(request).await
    }

    pub async fn read_domains(&self, request: ReadDomains) -> Result<BTreeMap<String, Domain>, Fault> {
        self.check_keeps_tokens()?;
        self.answer(request).await
    }

    pub async fn idle_domains(&self) -> Result<Vec<Domain>, Fault> {
        self.check_keeps_tokens()?;
        Ok(self.chain.state().await?.tokens.idle_domains(&self.map.current()?.access.revoked))
    }

    pub async fn free_domains(&self, FreeDomains { domains, .. }: FreeDomains) -> Result<(), Fault> {
        self.check_keeps_tokens()?;
        let (map, state) = self.ready_for_writers().await?;
        let grants = state.tokens.all().map(|issued| &issued.grant).filter(|grant| domains.contains(&grant.domain));
        let revoked = grants.map(|grant| grant.serial).filter(|serial| map.access.revoked.contains(serial)).collect();
        self.sequencer.record(Record::FreeTokens { revoked, domains }).await.map(drop)
    }

    pub async fn store_audit_events(
        &self,
        StoreAuditEvents { audit_events, .. }: StoreAuditEvents,
    ) -> Result<(), Fault> {
        if !audit_events.iter().all(|it| self.chain.supernode.prefix.contains(&home_of(it))) {
            return Err(Fault::Misdirected);
        }
        self.ready_for_writers().await?;
        // Any client can cause such an event, and a full disk's reserve is kept for freeing space (R13).
        if self.chain.peers.any_full() && audit_events.iter().any(|it| matches!(it.act, Act::Refused { .. })) {
            return Err(Error::Full.into());
        }
        self.sequencer.record(Record::AuditEvents(audit_events)).await.map(drop)
    }

    pub async fn read_audit_events(
        &self,
        ReadAuditEvents { after, .. }: ReadAuditEvents,
    ) -> Result<Vec<AuditEvent>, Fault> {
        let state = self.chain.confirmed_state().await?;
        Ok(self.host.compute(move || state.roots.audit_events.page(after)).await)
    }

    /// One supernode keeps the tokens and domains of the whole grid. Fails in any other.
    fn check_keeps_tokens(&self) -> Result<(), Fault> {
        if self.chain.supernode.prefix.contains(&ADMIN_ADDRESS) { Ok(()) } else { Err(Fault::Misdirected) }
    }

    /// Waits until all 12 peers have joined the term, and the reconciler has found out which containers are out of
    /// reach. Until then the leader can neither commit a write nor tell whether a block is safely stored.
    async fn ready_for_writers(&self) -> Result<(Arc<Map>, Arc<State>), Fault> {
        self.open_after(self.reach.until_known()).await
    }

    /// Waits for `first`, and then until all 12 peers have joined the term.
    async fn open_after(&self, first: impl Future<Output = ()>) -> Result<(Arc<Map>, Arc<State>), Fault> {
        self.budget.yield_to_clients();
        let ready = async {
            first.await;
            self.chain.snapshot_where(|snapshot| snapshot.open).await
        };
        let snapshot = timeout(OPENING_TIMEOUT, ready).await;
        Ok((self.map.current()?, snapshot.map_err(|_| not_writable())?.state))
    }
}

fn sign(key: &ReceiptKey, address: Address, shape: ShapeSummary, epoch: Epoch) -> Receipt {
    key.sign(address, shape.domain, shape.subtree, epoch)
}

fn touch(address: Address, oldest_receipt: Option<Epoch>) -> Item {
    Item::Record(Record::Touch { address, oldest_receipt })
}

fn touched_in(outcome: Outcome) -> Result<Epoch, Fault> {
    match outcome {
        Outcome::Touched(epoch) => Ok(epoch),
        Outcome::Expired => Err(Error::Expired.into()),
        _ => Err(raced()),
    }
}
