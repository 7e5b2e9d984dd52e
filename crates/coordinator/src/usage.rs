//! Adds up what each domain holds, for gateways that enforce quotas, and for `domain list` and the metrics.
//!
//! Heartbeats carry none of it. They show how far each chain has come, and only a leader whose chain has moved is asked
//! for the domains that have changed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridvault_api::{Crowding, DomainFigures, DomainUsage, UsageList};
use gridvault_block::Domain;
use gridvault_protocol::{
    map::{Map, Membership, NodeId, Position},
    prefix::Prefix,
    state::ADMIN_ADDRESS,
    usage::{Ledger, percent_of},
};
use gridvault_wire::{
    access::ReadDomains,
    ask,
    usage::{AskUsage, ReadUsage, Standing, UsageNews, Verdicts},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::shared::Shared;

const READ_EVERY: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(2);
/// How long an exact answer waits for a supernode that has no leader. Most failovers are quicker.
const EXACT_TIMEOUT: Duration = Duration::from_secs(3);
const EXACT_PAUSE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Books(Mutex<Pages>);

#[derive(Default)]
struct Pages {
    ledger: Ledger,
    /// The supernodes whose leaders are being asked.
    reading: BTreeSet<Prefix>,
    /// See [`UsageNews::tenants`].
    tenants: BTreeSet<Domain>,
    names: BTreeMap<Domain, String>,
    /// With a number that is drawn anew when they change, and is 0 for none. Unset until every supernode has reported.
    verdicts: Option<(u64, Arc<Verdicts>)>,
    crowding: Option<Crowding>,
}

impl Books {
    pub fn verdicts(&self) -> Option<(u64, Arc<Verdicts>)> {
        self.0.lock().verdicts.clone()
    }

    pub fn crowding(&self) -> Option<Crowding> {
        self.0.lock().crowding.clone()
    }

    fn has_heard_all(&self, map: &Map) -> bool {
        let ledger = &self.0.lock().ledger;
        map.supernodes.keys().all(|prefix| ledger.has_heard_of(*prefix))
    }
}

pub async fn keep_books(shared: Arc<Shared>) {
    loop {
        read_news(&shared);
        sleep(READ_EVERY).await;
        judge(&shared).await;
    }
}

/// Asks the leaders whose chains have moved, in one call to each node.
fn read_news(shared: &Arc<Shared>) {
    let (map, mut moved) = (shared.map(), BTreeMap::<NodeId, Vec<_>>::new());
    for (prefix, position) in positions(shared, &map, None) {
        let mut pages = shared.books.0.lock();
        let known = pages.ledger.known(prefix);
        if known < position
            && let Some((node, leader)) = map.supernodes[&prefix].leader()
            && pages.reading.insert(prefix)
        {
            moved.entry(node).or_default().push((leader, known));
        }
    }
    moved.into_iter().for_each(|(node, leaders)| shared.spawn(read_from(shared.clone(), node, ReadUsage(leaders))));
}

async fn read_from(shared: Arc<Shared>, node: NodeId, request: ReadUsage) {
    let map = shared.map();
    let call = ask(shared.network(), map.endpoint(node).unwrap_or_default(), &request, TIMEOUT);
    let mut replies = shared.unless_down(node, call).await.into_iter().flatten();
    let (map, mut pages) = (shared.map(), shared.books.0.lock());
    for (leader, _) in request.0 {
        pages.reading.remove(&leader.prefix);
        if let Some(Some(UsageNews { news, tenants })) = replies.next() {
            pages.ledger.note(&map, leader.prefix, news);
            if leader.prefix.contains(&ADMIN_ADDRESS) {
                pages.tenants = tenants;
            }
        }
    }
}

/// How far each chain with an open term has come, by heartbeats that were sent after `since`, or by any.
fn positions(shared: &Shared, map: &Map, since: Option<Duration>) -> BTreeMap<Prefix, Position> {
    let watch = shared.watch.lock();
    let reports =
        watch.reports.iter().filter(|(node, _)| since.is_none_or(|it| watch.report_since(**node, it).is_some()));
    let chains = reports.flat_map(|(_, report)| &report.leading);
    let open =
        chains.filter(|chain| map.supernodes.get(&chain.prefix).is_some_and(|it| it.term == chain.acknowledged.term));
    open.map(|chain| (chain.prefix, chain.acknowledged)).collect()
}

async fn judge(shared: &Shared) {
    let (map, totals) = (shared.map(), shared.books.0.lock().ledger.totals.clone());
    if !shared.books.has_heard_all(&map) {
        return;
    }
    let is_full =
        |&(domain, quota_bytes): &(Domain, u64)| DomainUsage::from(totals.of(domain)).charged_bytes() >= quota_bytes;
    let full = map.domains.iter().filter_map(|(domain, it)| Some((domain, it.quota_bytes?))).filter(is_full).collect();
    let unlimited = totals.iter().filter(|(domain, _)| map.domains.of(*domain).quota_bytes.is_none());
    let largest = shared_capacity_bytes(shared, &map)
        .and_then(|capacity_bytes| unlimited.map(|(domain, usage)| (percent_of(capacity_bytes, usage), domain)).max())
        .filter(|(percent, _)| *percent >= Crowding::WARNS_AT_PERCENT);
    let limited = largest.filter(|(percent, _)| *percent >= Crowding::LIMITS_AT_PERCENT);
    let verdicts = Verdicts { full, crowding: limited.map(|it| it.1) };
    if largest.is_some_and(|(_, domain)| !shared.books.0.lock().names.contains_key(&domain)) {
        read_names(shared).await;
    }
    let pages = &mut *shared.books.0.lock();
    pages.crowding =
        largest.and_then(|(percent, it)| Some(Crowding { domain: pages.names.get(&it)?.clone(), percent }));
    if pages.verdicts.as_ref().is_none_or(|(_, last)| **last != verdicts) {
        let number = if verdicts == Verdicts::default() { 0 } else { shared.coordinator.platform.host.random() };
        pages.verdicts = Some((number, verdicts.into()));
    }
}

/// See [`Standing::shared_capacity_bytes`].
fn shared_capacity_bytes(shared: &Shared, map: &Map) -> Option<u64> {
    {
        let pages = shared.books.0.lock();
        let with_data = pages.ledger.totals.iter().filter(|(_, usage)| usage.versions > 0).map(|(domain, _)| domain);
        BTreeSet::from_iter(with_data.take(2)).union(&pages.tenants).nth(1)?;
    }
    let watch = shared.watch.lock();
    let mut room = BTreeMap::new();
    for (node, member) in map.nodes.iter().filter(|(_, member)| member.membership == Membership::Active) {
        room.extend(&member.disks);
        let reported = watch.reports.get(node).into_iter().flat_map(|report| &report.disks);
        room.extend(reported.filter(|it| member.disks.contains_key(&it.id)).map(|it| (it.id, it.limit_bytes)));
    }
    Some(room.into_values().fold(0, u64::saturating_add))
}

pub async fn answer(shared: &Arc<Shared>, AskUsage { domain, exact }: AskUsage) -> Standing {
    let complete = if exact { catch_up(shared).await } else { shared.books.has_heard_all(&shared.map()) };
    let totals = shared.books.0.lock().ledger.totals.clone();
    let domains =
        if domain == Domain::ANY { totals.iter().collect() } else { [(domain, totals.of(domain).into())].into() };
    Standing {
        usage: UsageList { domains, complete },
        shared_capacity_bytes: shared_capacity_bytes(shared, &shared.map()),
    }
}

/// Waits until the ledger has all that was acknowledged before the call. Returns whether it has.
async fn catch_up(shared: &Arc<Shared>) -> bool {
    let (asked, began) = (shared.watch.lock().now(), Instant::now());
    let mut goals = BTreeMap::new();
    while began.elapsed() < EXACT_TIMEOUT {
        sleep(EXACT_PAUSE).await;
        let map = shared.map();
        goals = positions(shared, &map, Some(asked)).into_iter().chain(goals).collect();
        let is_reached =
            |prefix| goals.get(prefix).is_some_and(|goal| shared.books.0.lock().ledger.known(*prefix) >= *goal);
        if map.supernodes.keys().all(is_reached) {
            return true;
        }
        read_news(shared);
    }
    false
}

/// Each domain's name, usage and quota. Empty until every supernode has reported, since a bill must not go by a part.
pub async fn figures(shared: &Shared) -> Vec<DomainFigures> {
    read_names(shared).await;
    let map = shared.map();
    let (is_complete, pages) = (shared.books.has_heard_all(&map), shared.books.0.lock());
    let named = pages.names.iter().filter(|_| is_complete);
    named
        .map(|(&it, name)| DomainFigures {
            name: name.clone(),
            number: it,
            usage: pages.ledger.totals.of(it).into(),
            quota_bytes: map.domains.of(it).quota_bytes,
        })
        .collect()
}

/// If their leader does not answer, the last names stay.
async fn read_names(shared: &Shared) -> Option<()> {
    let map = shared.map();
    let (node, leader) = map.supernode_of(&ADMIN_ADDRESS)?.leader()?;
    let request = ReadDomains { leader, readable: Domain::ANY };
    let domains = shared.unless_down(node, ask(shared.network(), map.endpoint(node)?, &request, TIMEOUT)).await.ok()?;
    shared.books.0.lock().names = domains.into_iter().map(|(name, domain)| (domain, name)).collect();
    Some(())
}
