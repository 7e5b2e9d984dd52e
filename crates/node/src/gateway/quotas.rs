//! Keeps a domain within its quota, and one without a quota from locking the whole grid.
//!
//! The coordinator knows each domain's usage, a little late. A gateway adds what it has itself let through. Once that sum
//! reaches the quota it asks for the exact figure, so no estimate ever refuses a write. Nor does an old figure: without
//! a new one, a domain that was last found full is told to try again.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use gridvault_api::{BlockApi, Crowding, DomainUsage, Error, Result, RootRequest, Until};
use gridvault_block::Domain;
use gridvault_protocol::{
    QUORUM,
    map::Map,
    state::{ADMIN_ADDRESS, index_bytes},
    usage::percent_of,
};
use gridvault_wire::{
    leader::BlockWrite,
    usage::{AskUsage, AskVerdicts, Standing, Verdicts},
};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedRwLockReadGuard, RwLock},
    time::{Instant, sleep},
};

use super::Gateway;
use crate::{coordinator_link::CoordinatorLink, leader::clock::peers_of};

const FIGURE_LASTS: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(5);
const VERDICTS_EVERY: Duration = Duration::from_millis(500);
/// More than a domain writes while a figure of the coordinator's grows old.
const UNREPORTED_BYTES: u64 = 16 << 30;

#[derive(Default)]
pub struct Quotas {
    accounts: Mutex<BTreeMap<Domain, Arc<tokio::sync::Mutex<Account>>>>,
    verdicts: Mutex<Arc<Verdicts>>,
}

#[derive(Default)]
struct Account {
    /// The coordinator's latest answer. Zero if it gave none.
    usage: DomainUsage,
    /// Whether there was an answer, and it left out no supernode.
    is_known: bool,
    answered: Option<Instant>,
    asked_exactly: Option<Instant>,
    /// What this gateway has let through since it asked for an exact figure.
    let_through_bytes: u64,
    /// Each write in flight holds this for reading.
    writes: Arc<RwLock<()>>,
}

/// To be kept until the write has ended.
type QuotaPermit = Option<OwnedRwLockReadGuard<()>>;

impl Quotas {
    /// By the coordinator's last verdict, unless the quota has been raised since.
    pub fn is_full(&self, map: &Map, domain: Domain) -> bool {
        let found_full_at = self.verdicts.lock().full.get(&domain).copied();
        map.domains.of(domain).quota_bytes.is_some_and(|quota_bytes| found_full_at >= Some(quota_bytes))
    }

    /// Keeps the coordinator's verdicts at hand, for a time when it is gone.
    pub async fn follow_verdicts(self: Arc<Self>, coordinators: Arc<CoordinatorLink>) {
        let mut number = 0;
        loop {
            sleep(VERDICTS_EVERY).await;
            if coordinators.bulletin().verdicts.is_some_and(|announced| announced != number)
                && let Ok(verdicts) = coordinators.ask_active(&AskVerdicts, TIMEOUT).await
            {
                (number, *self.verdicts.lock()) = verdicts;
            }
        }
    }
}

impl Account {
    fn note(&mut self, standing: Option<Standing>, domain: Domain) {
        self.is_known = standing.as_ref().is_some_and(|it| it.usage.complete);
        self.usage = standing.map(|it| it.usage.of(domain)).unwrap_or_default();
        self.answered = Some(Instant::now());
    }
}

/// Fails at once if this node hears no coordinator.
pub async fn ask_for_usage(coordinators: &CoordinatorLink, request: &AskUsage) -> Result<Standing> {
    tokio::select! {
        biased;
        () = coordinators.until_lost() => Err(Error::unheard()),
        standing = coordinators.ask_active(request, TIMEOUT) => standing,
    }
}

impl Gateway {
    /// Lets a write of `bytes` begin, unless the domain has used up its quota. Blocks that the grid has, or has lost, are
    /// charged already, and may be written again even then. So may the empty block, which S3's deletions need.
    pub(super) async fn charge(&self, map: &Map, blocks: &[BlockWrite], bytes: u64) -> Result<QuotaPermit> {
        let Some(quota_bytes) = map.domains.of(self.grant.domain).quota_bytes else { return Ok(None) };
        if bytes <= index_bytes(1, 0) {
            return Ok(None);
        }
        let refusal = match self.find_room(map, quota_bytes, bytes).await {
            Err(refusal) => refusal,
            permit => return permit,
        };
        // No index names what an abandoned supernode had, so any of its addresses may heal a version.
        let addresses = blocks.iter().map(|block| block.address);
        let indexed = addresses.filter(|it| !(map.lacks_abandoned_blocks() && map.abandonments.include(it)));
        match self.shapes(&Vec::from_iter(indexed)).await {
            Err(Error::Lost(_)) => Err(refusal),
            known => known.map(|_| None),
        }
    }

    async fn find_room(&self, map: &Map, quota_bytes: u64, bytes: u64) -> Result<QuotaPermit> {
        let (domain, arrived) = (self.grant.domain, Instant::now());
        let mut account = self.account().await;
        loop {
            let was_found_full = !account.is_known && self.quotas.is_full(map, domain);
            if !was_found_full && account.usage.charged_bytes().saturating_add(account.let_through_bytes) < quota_bytes
            {
                account.let_through_bytes += bytes;
                return Ok(Some(account.writes.clone().read_owned().await));
            }
            if account.let_through_bytes == 0 && account.asked_exactly >= Some(arrived) {
                // An answer that leaves supernodes out can only be too low.
                return Err(match account.usage.charged_bytes() >= quota_bytes {
                    true => Error::Denied(format!(
                        "the domain has used up its quota of {quota_bytes} bytes. What failed, unfinished or deleted \
                         backups have stored counts until garbage collection frees it: in about a day by default, or at \
                         once if an administrator runs `gridvault gc`. `gridvault domain set --quota` raises the quota"
                    )),
                    false => Error::Unavailable(
                        "the domain was last found to have used up its quota, and no coordinator tells whether it has \
                         room now"
                            .into(),
                    ),
                });
            }
            // A write in flight could be in the figure or not.
            drop(account.writes.write().await);
            account.asked_exactly = Some(Instant::now());
            account.let_through_bytes = 0;
            let standing = self.standing(true).await;
            account.note(standing, domain);
        }
    }

    /// The caller's account, with a recent figure.
    async fn account(&self) -> tokio::sync::OwnedMutexGuard<Account> {
        let account = self.quotas.accounts.lock().entry(self.grant.domain).or_default().clone();
        let mut account = account.lock_owned().await;
        if account.answered.is_none_or(|at| at.elapsed() > FIGURE_LASTS) {
            account.note(self.standing(false).await, self.grant.domain);
        }
        account
    }

    async fn standing(&self, exact: bool) -> Option<Standing> {
        let request = AskUsage { domain: self.grant.domain, exact };
        if let Ok(standing) = ask_for_usage(&self.router.coordinators, &request).await {
            return Some(standing);
        }
        // An active coordinator replaces the peers that it does not reach. So if nine hear none, there is none.
        let peers = peers_of(self.router.map.current().ok()?.supernode_of(&ADMIN_ADDRESS)?);
        let answers = FuturesUnordered::from_iter(peers.map(|node| self.router.rpc.ask(node, &request, TIMEOUT)));
        answers.take(QUORUM).filter_map(|answer| ready(answer.ok())).next().await
    }

    /// Refuses a root request for which the domain has no room, or no room for so long.
    pub(super) async fn check_room_for(&self, map: &Map, request: &RootRequest) -> Result<()> {
        let settings = map.domains.of(self.grant.domain);
        let refusal = match settings.quota_bytes {
            // The root of a stored tree passes a full quota, so roots need a limit of their own.
            Some(quota_bytes)
                if request.retention().is_some()
                    && self.account().await.usage.root_bytes > quota_bytes.max(1 << 20)
                    && !self.is_a_way_out(request).await? =>
            {
                "the records of the domain's versions take more than its whole quota; delete some, or raise it with \
                 `gridvault domain set --quota`"
            }
            None if self.locks_long(request, settings.lock_of(request)).await? && self.is_crowding().await => {
                "the domain holds over half of a grid that it shares, so it gets no lock of over 30 days until it has a \
                 quota; see `gridvault domain set --quota`"
            }
            _ => return Ok(()),
        };
        Err(Error::Denied(refusal.into()))
    }

    /// Whether the request hides an object, or replaces a bucket's settings. Neither can be repeated to pile up roots.
    async fn is_a_way_out(&self, request: &RootRequest) -> Result<bool> {
        if !request.only_hides_or_configures() {
            return Ok(false);
        }
        match self.look_up(request.key.clone(), None).await {
            Err(Error::NotFound(_)) => Ok(false),
            Ok(newest) if request.key.is_reserved() => {
                Ok(request.deletion().is_some_and(|it| it.names(newest.version)))
            }
            newest => Ok(!newest?.is_delete_marker()),
        }
    }

    async fn locks_long(&self, request: &RootRequest, demanded: Option<Duration>) -> Result<bool> {
        let asked = match request.lock() {
            Some(Until::At { time_ms }) => {
                let now_ms = self.time(request.key.clone()).await?.earliest_ms;
                Some(Duration::from_millis(time_ms.saturating_sub(now_ms)))
            }
            Some(Until::After(length)) => Some(length),
            None => None,
        };
        Ok(asked.max(demanded) > Some(Crowding::LONGEST_LOCK))
    }

    async fn is_crowding(&self) -> bool {
        let domain = self.grant.domain;
        for (exact, unreported_bytes) in [(false, UNREPORTED_BYTES), (true, 0)] {
            let Some(standing) = self.standing(exact).await.filter(|it| it.usage.complete) else {
                return self.quotas.verdicts.lock().crowding == Some(domain);
            };
            let mut usage = standing.usage.of(domain);
            usage.stored_bytes = usage.stored_bytes.saturating_add(unreported_bytes);
            if standing.shared_capacity_bytes.is_none_or(|it| percent_of(it, usage) < Crowding::LIMITS_AT_PERCENT) {
                return false;
            }
        }
        true
    }
}
