//! A simulated user: the real client, with checks on each of its results.

use std::{
    collections::BTreeSet,
    io,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use gridvault_api::{
    self as api, AdminCommand, AdminReply, BlockApi, Gateway, Grant, Health, Key, Role, Root, Status, Token,
};
use gridvault_block::{Address, Domain};
use gridvault_client::{Chunking, Client, Error, Options, PutOptions, Sealing};
use gridvault_protocol::{
    map::{Holder, Map, Membership, Slot, Supernode},
    placement::Refusal,
};
use gridvault_seal::Secret;
use gridvault_wire::{ask, control::Probe};
use tokio::time::{Instant, sleep};

use crate::{Check, grid::Grid, link::Link, rights, slow_link::SlowLink, world::Process};

/// How long a grid without faults may take to heal, or to carry out an admin command.
pub const HEALING_TIME: Duration = Duration::from_secs(300);
/// The slowest message of a random run, and a heartbeat's interval.
const OLDEST_REPORT: Duration = Duration::from_millis(8_600);
const RETRY_EVERY: Duration = Duration::from_millis(300);

/// Every user who seals a backup has this secret, and so has every checker.
pub static SECRET: LazyLock<Arc<Secret>> = LazyLock::new(|| Arc::new(Secret::new([7; 32], true)));

#[derive(Clone)]
pub struct User {
    pub grid: Arc<Grid>,
    pub process: Arc<Process>,
    pub client: Client,
    pub token: Arc<Token>,
    pub grant: Grant,
    timeout: Duration,
}

impl User {
    /// With the first administrator's token.
    pub fn new(grid: &Arc<Grid>, name: &str, timeout: Duration) -> Self {
        Self::on(grid, Process::new(&grid.world, name), grid.token(&Grant::founder()), timeout, None)
    }

    /// The same process with another token.
    pub fn with_token(&self, token: Token) -> Self {
        Self::on(&self.grid, self.process.clone(), token, self.timeout, None)
    }

    /// The same user, whose client has the secret or has not.
    pub fn sealing(&self, seals: bool) -> Self {
        let sealing = Sealing { secret: SECRET.clone(), token: Some(self.grant.serial), reads_unsealed: false };
        Self { client: self.client.with_sealing(seals.then_some(sealing)), ..self.clone() }
    }

    /// The same user, whose client is behind a slow link.
    pub(crate) fn behind(&self, link: Arc<SlowLink>) -> Self {
        Self::on(&self.grid, self.process.clone(), (*self.token).clone(), self.timeout, Some(link))
    }

    /// The same user, if it writes into that domain. Otherwise one that does, with a token that the authority has made.
    pub fn in_domain(&self, domain: Domain) -> Self {
        match self.grant.domain == domain {
            true => self.clone(),
            false => self.with_token(self.grid.token(&Grant { role: Role::Write, domain, ..Grant::authority() })),
        }
    }

    fn on(
        grid: &Arc<Grid>,
        process: Arc<Process>,
        token: Token,
        timeout: Duration,
        slow_link: Option<Arc<SlowLink>>,
    ) -> Self {
        let (grant, token) = (rights::grant_of(&token), Arc::new(token));
        let (chunking, window_bytes) = (Chunking::new(grid.shape.leaf_bytes, 4), grid.shape.window_bytes);
        let options = Options { timeout, chunking, window_bytes, ..Options::default() };
        let connect = {
            let (grid, process, token) = (grid.clone(), process.clone(), token.clone());
            move |node: &str| {
                let mut link = Link::new(&grid, &process, &token, node);
                link.slow_link = slow_link.clone();
                Ok(Arc::new(link) as Arc<dyn Gateway>)
            }
        };
        let client =
            Client::new(process.platform().host, grid.nodes(), connect, options).with_own_token(Some(grant.serial));
        Self { grid: grid.clone(), process, client, token, grant, timeout }
    }

    pub fn link(&self, node: &str) -> Link {
        Link::new(&self.grid, &self.process, &self.token, node)
    }

    /// Makes a call of the block API, at one gateway after another for as long as that may help.
    pub async fn call<T, F>(&self, call: impl Fn(Link) -> F) -> api::Result<T>
    where
        F: Future<Output = api::Result<T>>,
    {
        let deadline = Instant::now() + self.timeout;
        loop {
            match call(self.link(&self.grid.world.dice.pick(self.grid.nodes()).unwrap_or_default())).await {
                Err(error) if error.is_retryable() && Instant::now() < deadline => sleep(RETRY_EVERY).await,
                outcome => return outcome,
            }
        }
    }

    pub async fn back_up(&self, key: &Key, content: &Bytes) -> Result<Root, Error> {
        self.back_up_from(key, content, futures::stream::iter([Ok(content.clone())]), false).await
    }

    /// `source` must yield `content`, at whatever pace.
    pub async fn back_up_from(
        &self,
        key: &Key,
        content: &Bytes,
        source: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
        replace: bool,
    ) -> Result<Root, Error> {
        self.put(key, content, source, PutOptions { replace, ..PutOptions::default() }).await
    }

    /// The same with any options but the metadata, which is the backup's tag.
    pub async fn put(
        &self,
        key: &Key,
        content: &Bytes,
        source: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
        options: PutOptions,
    ) -> Result<Root, Error> {
        let tag = self.grid.transcript.begin_backup(Some(content.clone()));
        tracing::debug!("put {key}: {tag:?}, {} bytes, replace: {}", content.len(), options.replace);
        let cache = options.cache.clone().or_else(|| Some(self.grid.caches.for_a_backup(&self.grid.world)));
        let options = PutOptions { metadata: tag.clone(), cache, whole: options.whole || options.replace, ..options };
        let outcome = self.client.put(key, source, options).await.map(|stored| stored.root);
        tracing::debug!("put {key}: {outcome:?}");
        match &outcome {
            Ok(_) | Err(Error::InDoubt(_)) => {}
            Err(Error::Refused(_) | Error::TimedOut(_)) => self.grid.transcript.deny_backup(&tag),
            Err(error) => self.grid.world.fail(format!("P4: the backup of {key} failed for good: {error:?}")),
        }
        outcome
    }

    /// P1 to P3: reads a whole tree. It may be out of reach, but not wrong, and not gone unless it may be deleted.
    pub async fn restore(&self, root: &Root) -> Result<(), Error> {
        let (world, transcript) = (&self.grid.world, &self.grid.transcript);
        let outcome = match transcript.content_of(root) {
            Some(content) => self.sealing(root.facts.seal.is_some()).client.get_bytes(root).await.map(|restored| {
                if restored != content {
                    world.fail(format!("P1: {root:?} was restored with other bytes than were backed up"));
                }
            }),
            None => self.walk(root.address).await,
        };
        tracing::debug!("get {} version {}: {outcome:?}", root.key, root.version);
        match &outcome {
            // The link has checked that the token has no right to it.
            Ok(()) | Err(Error::TimedOut(_) | Error::Refused(api::Error::Denied(_))) => {}
            Err(_) if transcript.may_be_deleted(root) || transcript.is_beyond_the_promise() => {}
            Err(error) => world.fail(format!("P1, P3: part of {root:?} is gone: {error}")),
        }
        outcome
    }

    /// Restores every live backup, and returns their roots.
    pub async fn restore_all(&self) -> Check<Vec<Root>> {
        let roots = self.roots().await?;
        let restore = async |root: &Root| self.restore(root).await.map_err(|error| format!("P1: {root:?}: {error}"));
        futures::future::try_join_all(roots.iter().map(restore)).await?;
        Ok(roots)
    }

    pub async fn roots(&self) -> Check<Vec<Root>> {
        self.client
            .list("", true)
            .try_collect()
            .await
            .map_err(|error| format!("P2: the roots cannot be listed: {error}"))
    }

    pub async fn wait_until(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Check<Status> {
        self.wait_at_most(Instant::now() + HEALING_TIME, what, holds).await
    }

    async fn wait_at_most(&self, deadline: Instant, what: &str, holds: impl Fn(&Status) -> bool) -> Check<Status> {
        loop {
            match self.client.status().await {
                Ok(status) if holds(&status) => return Ok(status),
                status if Instant::now() > deadline => {
                    self.log_diagnostics(status.ok()).await;
                    return Err(format!("the grid is not {what} after {HEALING_TIME:?}"));
                }
                status => {
                    crate::destruction::forget_if_overcrowded(self, status.ok()).await;
                    sleep(Duration::from_secs(1)).await;
                }
            }
        }
    }

    pub async fn wait_until_settled(&self) -> Check<Status> {
        let settled = |status: &Status| status.health == Health::Healthy && status.settled && status.writable;
        self.wait_until("healthy and settled", settled).await
    }

    /// Runs an admin command to its end. That must take at most [`HEALING_TIME`], even if the command is lost with the
    /// registry meanwhile.
    pub async fn carry_out(&self, command: AdminCommand) -> Check<Status> {
        tracing::info!("{command:?}");
        let losses = || self.grid.registries_lost();
        let deadline = Instant::now() + HEALING_TIME;
        loop {
            let (before, asked) = (losses(), self.grid.world.now());
            let admin_reply = match self.client.execute(command.clone()).await {
                Ok(admin_reply) => admin_reply,
                Err(Error::Refused(why))
                    if must_wait(&self.grid, &command, asked, &why) && Instant::now() < deadline =>
                {
                    sleep(Duration::from_secs(1)).await;
                    continue;
                }
                Err(error) => return Err(format!("{command:?} failed: {error}")),
            };
            // Only a command that no node had heard of is lost. A command that the rebuilt map has must go on by
            // itself.
            let is_lost = || losses() != before && self.grid.map().is_some_and(|map| !knows_of(&map, &admin_reply));
            let is_over = |status: &Status| is_lost() || admin_reply.is_done(status);
            let status = self.wait_at_most(deadline, &format!("done with {command:?}"), is_over).await?;
            if !is_lost() {
                return Ok(status);
            }
            self.grid.world.mark("fault: an order was lost with the registry");
        }
    }

    pub(crate) async fn log_diagnostics(&self, status: Option<Status>) {
        let (Some(status), Some(map)) = (status, self.grid.map()) else { return };
        tracing::error!("{:?}", Status { nodes: Vec::new(), supernodes: Vec::new(), ..status });
        tracing::error!(map.version, map.loss_suspected, "{:?} {:?}", map.collection, map.scrub);
        let name = |holder: Holder| map.nodes[&holder.node].info.name.as_str();
        for Supernode { prefix, term, start, leader, slots, .. } in map.supernodes.values() {
            let holders = |slot: &Slot| {
                let absent_owner =
                    slot.absent_owner.map_or(String::new(), |absent_owner| format!("@{}", name(absent_owner)));
                slot.holders().map(name).collect::<Vec<_>>().join("<") + &absent_owner
            };
            tracing::error!(?prefix, %term, ?start, leader, "{}", slots.each_ref().map(holders).join(" "));
        }
        for node in self.grid.nodes() {
            let Ok(report) = ask(&*self.process.platform().network, &node, &Probe::default(), RETRY_EVERY).await else {
                continue;
            };
            let faulty: Vec<_> = report.disks.iter().filter(|disk| disk.full || disk.failed).collect();
            tracing::error!(node, map = ?report.map.map(|(_, version)| version), report.sweep_due, ?faulty);
            self.grid.disks(&node).iter().for_each(|disk| tracing::error!(node, "{:?}", disk.bytes_by_kind()));
            for mut chain in report.leading {
                chain.survey.iter_mut().for_each(|survey| survey.spreads.clear());
                tracing::error!("{chain:?}");
            }
        }
    }

    /// The link checks each block against its address.
    async fn walk(&self, top: Address) -> Result<(), Error> {
        let (mut edge, mut reached) = (vec![top], BTreeSet::new());
        while !edge.is_empty() {
            let asked = &edge;
            let blocks = self.call(|link| async move { link.read(asked.clone(), &|_| Ok(())).await }).await;
            let blocks = blocks
                .map_err(|error| if error.is_retryable() { Error::TimedOut(error) } else { Error::Refused(error) })?;
            edge.drain(..blocks.len());
            let children = blocks.into_iter().flat_map(|block| block.children).map(|child| child.address);
            edge.extend(children.filter(|child| reached.insert(*child)));
        }
        Ok(())
    }
}

/// A drain is rightly refused until the grid has heard of the node that makes up the number, or while that is away. It may be
/// refused for room only while a fault takes space, and until the news of that fault's end must have arrived.
fn must_wait(grid: &Grid, command: &AdminCommand, asked: Duration, why: &api::Error) -> bool {
    let AdminCommand::Drain { node } = command else { return false };
    let is = |refusal: Refusal| *why == api::Error::Invalid(refusal.to_string());
    let too_few_work = format!("without {node}, fewer than 12 nodes would be up with a working disk");
    is(Refusal::TooFewLeft(node.clone()))
        || matches!(why, api::Error::Invalid(why) if why.starts_with(&too_few_work))
        || is(Refusal::NoRoomLeft(node.clone())) && grid.world.has_lacked_space(asked.saturating_sub(OLDEST_REPORT))
}

fn knows_of(map: &Map, admin_reply: &AdminReply) -> bool {
    match admin_reply {
        AdminReply::Collected { epoch } => map.collection.requested >= *epoch,
        AdminReply::Level(level) => map.level >= *level,
        AdminReply::Scrubbed { pass } => map.scrub.pass >= *pass,
        AdminReply::Drained { node } => {
            map.nodes.values().any(|member| member.info.name == *node && member.membership != Membership::Active)
        }
        AdminReply::Done
        | AdminReply::Previewed(_)
        | AdminReply::Token(_)
        | AdminReply::Tokens(_)
        | AdminReply::AuditEvents(_) => false,
        AdminReply::Domains(_)
        | AdminReply::Usage(_)
        | AdminReply::Forgotten(_)
        | AdminReply::Ticket(_)
        | AdminReply::Merged(_)
        | AdminReply::Jobs(_)
        | AdminReply::Steps(_)
        | AdminReply::HasSealed(_)
        | AdminReply::Leaders(_)
        | AdminReply::Upgrade(_)
        | AdminReply::Sites(_)
        | AdminReply::Ties(_)
        | AdminReply::Fingerprints(_)
        | AdminReply::JobRecords(_)
        | AdminReply::Expectations(_)
        | AdminReply::WouldAbandon(_) => false,
    }
}

pub fn key(name: &str) -> Key {
    name.parse().expect("the simulator's keys are valid")
}
