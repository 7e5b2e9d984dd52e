//! A simulated client's connection to one gateway, in place of gRPC.
//!
//! Every call is checked and recorded in the transcript at the gateway's end. There the call's interval is shortest,
//! and even a reply that will be lost can be seen.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use gridvault_api::{
    AdminApi, AdminCommand, AdminReply, AdmitOutcome, Answer, BlockApi, Error, Gateway, Grant, GridInfo, GridTime,
    IsAwaited, Key, LinkCounts, ListRequest, Listing, MAX_BASES, NewBlock, Pace, QueryIntent, ReadIntent, Reserve,
    Result, Role, Root, RootRequest, Status, StoredBlock, Token, Version, WriteIntent,
};
use gridvault_block::{Address, Block, Compressed, Domain, Epoch, Receipt};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::{
    Check,
    grid::Grid,
    grid::salt_of,
    history::Refusal,
    resuming::concerns_no_version,
    rights::{self, Right},
    slow_link::SlowLink,
    world::{Direction, Miss, Process},
};

/// The connection is dropped when three pings in a row go unanswered.
const PING_EVERY: Duration = Duration::from_millis(500);
const PINGS: u32 = 3;

#[derive(Clone)]
pub struct Link {
    pub grid: Arc<Grid>,
    pub client: Arc<Process>,
    pub node: String,
    pub slow_link: Option<Arc<SlowLink>>,
    token: Arc<Token>,
    /// What the token says that it allows.
    grant: Arc<Grant>,
    /// What the node has made of the token. As in gRPC, it is asked only once for each connection.
    authenticated: Arc<OnceLock<Grant>>,
    /// Grows while a slow reply is arriving.
    trickled: Arc<AtomicU64>,
}

impl Link {
    pub fn new(grid: &Arc<Grid>, client: &Arc<Process>, token: &Arc<Token>, node: &str) -> Self {
        let (grant, authenticated) = (Arc::new(rights::grant_of(token)), Arc::default());
        Self {
            grid: grid.clone(),
            client: client.clone(),
            node: node.into(),
            slow_link: None,
            token: token.clone(),
            grant,
            authenticated,
            trickled: Arc::default(),
        }
    }

    /// Checks that the call is denied if the token has no `right` to it or the node knows it to be revoked, and that it
    /// is not denied without a reason.
    async fn call<T, F>(
        &self,
        right: Right,
        work: impl FnOnce(Self, Arc<dyn Gateway>) -> F + Clone + Send + 'static,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send,
    {
        self.call_unchecked(move |link, gateway| async move {
            let map = link.grid.node(&link.node).and_then(|(_, node)| node.map());
            let is_revoked = map.is_some_and(|map| map.access.revoked.contains(&link.grant.serial));
            let outcome = work(link.clone(), gateway).await;
            let fair = match &outcome {
                Err(Error::Denied(_)) => right != Right::Yes || link.grid.transcript.may_be_revoked(link.grant.serial),
                Err(error) if error.is_retryable() => true,
                _ => right != Right::No && !is_revoked,
            };
            let (grant, answer) = (&link.grant, outcome.as_ref().map(drop));
            let unfair = || format!("{grant:?} got {answer:?} (its right: {right:?}; revoked: {is_revoked})");
            link.expect(fair.then_some(()).ok_or_else(unfair));
            outcome
        })
        .await
    }

    /// Goes through the network and the guard like any call, but `work` gets the gateway itself, so that nothing is
    /// checked or entered in the transcript.
    pub async fn call_unchecked<T, F>(
        &self,
        work: impl FnOnce(Self, Arc<dyn Gateway>) -> F + Clone + Send + 'static,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send,
    {
        let (link, given_up) = (self.clone(), CancellationToken::new());
        let _waiting = given_up.clone().drop_guard();
        let answer = move || {
            let (process, gate) = link.grid.gate(&link.node)?;
            Some((process.clone(), async move {
                process.transfer(Direction::In, 0).await;
                let grant = match link.authenticated.get() {
                    Some(grant) => grant.clone(),
                    None => gate.authenticate(Some(link.token.text().expose()))?,
                };
                link.authenticated.get_or_init(|| grant.clone());
                let outcome = tokio::select! {
                    biased;
                    outcome = work(link.clone(), gate.gateway(grant)) => outcome,
                    () = link.hang_up(given_up) => return Err(Error::Unavailable("the client has hung up".into())),
                };
                process.transfer(Direction::Out, 0).await;
                outcome
            }))
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.client.exchange(&self.node, answer.clone()) => outcome,
            () = self.pings_fail() => Err(Miss::Reset),
        };
        self.client.echo(&self.node, answer);
        if let Err(Miss::Silence) = outcome {
            sleep(PING_EVERY * PINGS).await;
        }
        outcome.unwrap_or_else(|_| Err(Error::Unavailable(format!("the connection to {} was lost", self.node))))
    }

    /// Returns when the node learns that the client has `given_up` on a call. A gRPC server then drops the call.
    async fn hang_up(&self, given_up: CancellationToken) {
        let world = &self.grid.world;
        given_up.cancelled().await;
        sleep(world.dice.millis(1..=4_000)).await;
        while world.wires.is_cut(&self.client.name, &self.node) {
            sleep(PING_EVERY).await;
        }
        world.mark("a call that is dropped because its client has hung up");
    }

    async fn pings_fail(&self) {
        let (wires, client) = (&self.grid.world.wires, &self.client.name);
        let mut missed = 0;
        while missed < PINGS {
            sleep(PING_EVERY).await;
            let cut = wires.is_cut(client, &self.node) || wires.is_cut(&self.node, client);
            missed = if cut || !self.grid.process(&self.node).is_running() { missed + 1 } else { 0 };
        }
    }

    /// Takes the time that the gateway needs to receive or send these payloads.
    async fn transfer(&self, direction: Direction, payloads: impl Iterator<Item = &Compressed>) {
        let bytes = payloads.map(|payload| payload.bytes.len()).sum();
        self.grid.process(&self.node).transfer(direction, bytes).await;
    }

    /// Takes the time that the gateway needs to send these blocks. The client sees them arrive meanwhile.
    async fn send_back(&self, blocks: &[StoredBlock]) {
        let mut sending = std::pin::pin!(self.transfer(Direction::Out, blocks.iter().map(|block| &block.compressed)));
        while timeout(PING_EVERY, &mut sending).await.is_err() {
            self.trickled.fetch_add(1, Relaxed);
        }
    }

    /// Takes the time that these payloads need on the client's own link.
    async fn cross(&self, payloads: impl Iterator<Item = &Compressed>) -> Result<()> {
        let Some(link) = &self.slow_link else { return Ok(()) };
        link.carry(payloads).await
    }

    fn expect(&self, check: Check) {
        if let Err(reason) = check {
            self.grid.world.fail(format!("{reason}, at {}", self.node));
        }
    }

    /// P4: a sound request fails only in a way that a retry can cure, or because its `oldest` epoch has truly passed.
    fn judge<T>(&self, call: &str, oldest: Option<Epoch>, outcome: Result<T>) -> Result<T> {
        self.grid.world.trace((call, outcome.is_ok()));
        let Err(error) = &outcome else { return outcome };
        tracing::debug!("{call} for {}: {error}", self.client.name);
        let fair = match error {
            Error::Unavailable(_) | Error::Overloaded | Error::Full => true,
            Error::Expired | Error::NeverApplied => oldest.is_some_and(|oldest| !self.grid.epoch().honours(oldest)),
            Error::Lost(_) | Error::NotFound(_) => self.grid.transcript.is_beyond_the_promise(),
            // Whether the token has the right to the call is checked for every call alike.
            Error::Denied(_) => true,
            Error::Conflict => call == "write_root" && self.grid.transcript.is_beyond_the_promise(),
            Error::Invalid(_) => false,
        };
        self.expect(if fair { Ok(()) } else { Err(format!("P4: {call} failed for good: {error:?}")) });
        outcome
    }

    fn needs(&self, role: Role) -> Right {
        Right::only_if(self.grant.role >= role)
    }

    /// The refusal, if no other attempt of the request can get another answer.
    fn final_refusal(&self, request: &RootRequest, error: &Error) -> Option<Refusal> {
        match error {
            // That is how a leader remembers that it has refused a tree with a lost block.
            Error::Conflict if request.only_if.is_none() && self.grid.transcript.is_beyond_the_promise() => {
                Some(Refusal::LostBlock)
            }
            Error::Conflict => Some(Refusal::Conflict),
            Error::NotFound(_) => Some(Refusal::NotFound),
            Error::Denied(_) if self.grid.transcript.may_be_revoked(self.grant.serial) => None,
            Error::Denied(_) if rights::may_exceed_a_limit(&self.grant, request) => None,
            Error::Denied(_) => Some(Refusal::Denied),
            _ => None,
        }
    }
}

#[async_trait]
impl BlockApi for Link {
    gridvault_api::plain_calls!(ticket, void_tickets, take_leader_calls);

    async fn hello(&self) -> Result<GridInfo> {
        self.call(Right::Yes, |link, gateway| async move { link.judge("hello", None, gateway.hello().await) }).await
    }

    async fn query(&self, addresses: Vec<Address>, intent: QueryIntent) -> Result<Vec<Answer>> {
        self.call(self.needs(Role::Append), move |link, gateway| async move {
            link.judge("query", None, gateway.query(addresses, intent).await)
        })
        .await
    }

    async fn admit(&self, intent: WriteIntent) -> Result<AdmitOutcome> {
        self.call(self.needs(Role::Append), |link, gateway| async move {
            link.judge("admit", None, gateway.admit(intent).await)
        })
        .await
    }

    async fn write(&self, blocks: Vec<NewBlock>, pace: Pace) -> Result<Vec<Receipt>> {
        self.grid.transcript.blocks_sent(self.grant.domain, &blocks);
        self.grid.transcript.count_sent(&blocks);
        self.cross(blocks.iter().map(|block| &block.compressed)).await?;
        let oldest = blocks.iter().flat_map(|block| &block.children).map(|child| child.epoch).min();
        let bytes = blocks.iter().map(|block| block.compressed.bytes.len()).sum();
        let writing = self.call(self.needs(Role::Append), move |link, gateway| async move {
            link.transfer(Direction::In, blocks.iter().map(|block| &block.compressed)).await;
            link.judge("write", oldest, gateway.write(blocks, pace).await)
        });
        let note = |why: &Error| self.slow_link.iter().for_each(|it| it.note_refused(&self.client.name, bytes, why));
        writing.await.inspect_err(note)
    }

    async fn renew(&self, receipts: Vec<Receipt>) -> Result<Vec<Receipt>> {
        let oldest = receipts.iter().map(|receipt| receipt.epoch).min();
        self.call(self.needs(Role::Append), move |link, gateway| async move {
            link.judge("renew", oldest, gateway.renew(receipts).await)
        })
        .await
    }

    async fn derive(&self, receipt: Receipt, blocks: Vec<Block>) -> Result<Option<Vec<Receipt>>> {
        self.call(self.needs(Role::Append), move |link, gateway| async move {
            let map = link.grid.node(&link.node).and_then(|(_, node)| node.map());
            let children: Vec<_> = blocks.iter().flat_map(|block| block.children.clone()).collect();
            let derived = link.judge("derive", Some(receipt.epoch), gateway.derive(receipt, blocks).await)?;
            if let Some(derived) = &derived {
                link.grid.transcript.note_derivation(&link.client.name);
                let is_right = derived.iter().map(Receipt::child).eq(children)
                    && derived.iter().all(|it| (it.domain, it.epoch) == (receipt.domain, receipt.epoch))
                    && map.is_none_or(|map| !map.loss_suspected);
                link.expect(is_right.then_some(()).ok_or_else(|| format!("R21: {receipt:?} gave {derived:?}")));
            }
            Ok(derived)
        })
        .await
    }

    async fn postpone(&self, oldest: Epoch) -> Result<Epoch> {
        self.call(self.needs(Role::Append), move |link, gateway| async move {
            link.judge("postpone", None, gateway.postpone(oldest).await)
        })
        .await
    }

    async fn admit_read(&self, intent: ReadIntent) -> Result<AdmitOutcome> {
        self.call(self.needs(Role::Read), move |link, gateway| async move {
            link.judge("admit_read", None, gateway.admit_read(intent).await)
        })
        .await
    }

    fn link_counts(&self) -> Option<LinkCounts> {
        let counts = LinkCounts { congested_bytes: self.trickled.load(Relaxed), broken_calls: 0 };
        self.slow_link.as_ref().map(|link| link.counts()).or(self.grid.shape.replies_trickle.then_some(counts))
    }

    async fn time(&self, key: Key) -> Result<GridTime> {
        self.call(
            self.needs(Role::Read),
            |link, gateway| async move { link.judge("time", None, gateway.time(key).await) },
        )
        .await
    }

    async fn reads_are_moving(&self) -> Result<bool> {
        self.call(self.needs(Role::Read), |link, gateway| async move {
            link.judge("reads_are_moving", None, gateway.reads_are_moving().await)
        })
        .await
    }

    /// Whether a block may be missing depends on the root that it is read for, so that is for the reader to judge.
    async fn read(&self, addresses: Vec<Address>, _: Reserve<'_>) -> Result<Vec<StoredBlock>> {
        let reading = self.call(self.needs(Role::Read), |link, gateway| async move {
            let blocks = gateway.read(addresses.clone(), &|_| Ok(())).await?;
            for (block, address) in blocks.iter().zip(addresses) {
                let domain = link.grid.transcript.domain_of(&address).unwrap_or(Domain::SHARED);
                let foreign = || format!("{:?} has read {address:?} of {domain:?}", link.grant);
                link.expect(rights::sees(&link.grant, domain).then_some(()).ok_or_else(foreign));
                let verified = block.clone().verify(salt_of(domain), address);
                link.expect(verified.map(drop).map_err(|bad| format!("P1: a read returned wrong bytes: {bad}")));
            }
            link.send_back(&blocks).await;
            Ok(blocks)
        });
        let blocks = reading.await?;
        self.cross(blocks.iter().map(|block| &block.compressed)).await?;
        Ok(blocks)
    }

    async fn commit(&self, blocks: Vec<NewBlock>, request: RootRequest, _: IsAwaited<'_>) -> Result<Option<Root>> {
        self.grid.transcript.blocks_sent(self.grant.domain, &blocks);
        self.grid.transcript.count_sent(&blocks);
        if !blocks.is_empty() {
            self.cross(blocks.iter().map(|block| &block.compressed)).await?;
        }
        let receipts = blocks.iter().flat_map(|block| &block.children).chain(request.retention().map(|it| &it.receipt));
        let oldest = receipts.map(|receipt| receipt.epoch).chain([request.epoch]).min();
        let right = rights::to_write_root(&self.grant, &request);
        self.call(right, move |link, gateway| async move {
            // A forbidden request stays out of the history, where any effect that it had would then lack a cause.
            if right == Right::No || concerns_no_version(&request) {
                return gateway.commit(blocks, request, &|| true).await;
            }
            link.grid.transcript.root_asked(&link.grant, &request);
            let oldest = link.grid.transcript.oldest_epoch_of(&link.grant, &request, oldest);
            if !blocks.is_empty() {
                link.transfer(Direction::In, blocks.iter().map(|block| &block.compressed)).await;
            }
            let outcome = gateway.commit(blocks, request.clone(), &|| true).await;
            let answer = match &outcome {
                Ok(root) => Ok(root.as_ref()),
                Err(error) => match link.final_refusal(&request, error) {
                    Some(refusal) => Err(refusal),
                    None => {
                        let oldest = link.grid.transcript.oldest_epoch_of(&link.grant, &request, oldest);
                        return link.judge("write_root", oldest, outcome);
                    }
                },
            };
            link.grid.world.trace(("write_root", answer.is_ok()));
            if let Err(refusal) = answer {
                link.grid.world.mark(&format!("a root request that is refused: {refusal:?}"));
            }
            link.expect(link.grid.transcript.root_answered(&link.grant, &request, answer));
            outcome
        })
        .await
    }

    async fn check(&self, tops: Vec<Address>, _is_awaited: IsAwaited<'_>) -> Result<()> {
        self.call(self.needs(Role::Read), move |link, gateway| async move {
            link.judge("check", None, gateway.check(tops, &|| true).await)
        })
        .await
    }

    async fn look_up(&self, key: Key, version: Option<Version>) -> Result<Root> {
        let right = Right::only_if(self.grant.role >= Role::Read && rights::may_name(&self.grant, &key));
        self.call(right, move |link, gateway| async move {
            let began = link.grid.transcript.tick();
            let outcome = gateway.look_up(key.clone(), version).await;
            if let (None, Err(Error::Invalid(_))) = (version, &outcome) {
                link.grid.transcript.found_ambiguous(&link.grant, began, &key);
                return outcome;
            }
            if !matches!(outcome, Ok(_) | Err(Error::NotFound(_))) {
                return link.judge("look_up", None, outcome);
            }
            link.expect(link.grid.transcript.looked_up(&link.grant, began, &key, version, outcome.as_ref().ok()));
            outcome
        })
        .await
    }

    /// A base is only advice, so it may be missing or stale. But it must be one that the token may read.
    async fn bases(&self, key: Key) -> Result<Vec<Root>> {
        let right = Right::only_if(self.grant.role >= Role::Read && rights::may_name(&self.grant, &key));
        self.call(right, move |link, gateway| async move {
            let bases = link.judge("bases", None, gateway.bases(key).await)?;
            let is_own = |base: &Root| base.domain == link.grant.domain && rights::may_name(&link.grant, &base.key);
            let resumes = bases.first().is_some_and(|it| it.is_unfinished() && it.token == link.grant.serial);
            if resumes {
                link.grid.world.mark("a backup that is offered its unfinished root");
            }
            let versions = &bases[usize::from(resumes)..];
            let fair =
                versions.len() <= MAX_BASES && !versions.iter().any(Root::is_unfinished) && bases.iter().all(is_own);
            link.expect(fair.then_some(()).ok_or_else(|| format!("{:?} was offered the bases {bases:?}", link.grant)));
            Ok(bases)
        })
        .await
    }

    async fn list(&self, request: ListRequest) -> Result<Listing> {
        let ListRequest { prefix, limit, is_patient, .. } = request.clone();
        let everything = request
            == ListRequest { all_versions: true, prefix: prefix.clone(), limit, is_patient, ..ListRequest::default() };
        self.call(rights::to_list(&self.grant, &request.prefix), move |link, gateway| async move {
            let began = link.grid.transcript.tick();
            let listing = link.judge("list", None, gateway.list(request).await)?;
            if everything && !listing.more {
                link.expect(link.grid.transcript.listed(&link.grant, began, &prefix, &listing.roots));
            }
            Ok(listing)
        })
        .await
    }
}

#[async_trait]
impl AdminApi for Link {
    async fn status(&self) -> Result<Status> {
        self.call(rights::to_watch(&self.grant), |_, gateway| async move { gateway.status().await }).await
    }

    async fn view(&self) -> Result<Status> {
        self.call(rights::to_watch(&self.grant), |link, gateway| async move {
            let status = link.judge("status", None, gateway.view().await)?;
            link.expect(if status.collection.audit_failed { Err("P3: an audit failed".into()) } else { Ok(()) });
            Ok(status)
        })
        .await
    }

    async fn execute(&self, command: AdminCommand) -> Result<AdminReply> {
        self.call(rights::to_order(&self.grant, &command), |_, gateway| async move { gateway.execute(command).await })
            .await
    }
}
