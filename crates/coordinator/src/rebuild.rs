//! Disaster recovery of the registry: rebuilds it from the maps that the nodes have saved, whatever it held before
//! (R8).
//!
//! No peer joins a term before it has saved a map that names the term. So a term that acknowledged a write is known to
//! 12 nodes, and a term that confirmed a lookup to 9. Hearing from all but 3 nodes misses neither. As in the first
//! phase of Paxos, the nodes first promise, durably, to accept no map that the rebuild could have missed. Then their
//! maps are merged.
//!
//! A rebuild can stop at any step, or write to the wrong registry. The next rebuild repairs that.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use gridvault_api::{Program, UnspokenLevel};
use gridvault_platform::{Endpoint, Network, Platform, Registry};
use gridvault_protocol::{
    QUORUM, SLOTS,
    lineage::Acceptor,
    map::{Map, Membership, Slot},
    placement,
};
use gridvault_wire::{
    Request, ask,
    control::{Prepare, Probe, SavedMap},
};
use tokio::time::sleep;

use crate::{
    Coordinator,
    shared::Shared,
    store::{Store, StoreError},
};

const TIMEOUT: Duration = Duration::from_secs(5);
/// After this long, another rebuild is taken to be abandoned. If it is in fact still running, one of the two retries.
const ABANDONED_AFTER: Duration = Duration::from_secs(6);
/// Concurrent rebuilds can preempt each other. Each then retries, after a random pause of up to a second.
const ATTEMPTS: usize = 5;

#[derive(Debug, thiserror::Error)]
pub enum RebuildError {
    #[error("none of these nodes answered with a map")]
    NoMap,
    #[error("{0} and {1} belong to different grids; stop or leave out those that are not of the grid that you mean")]
    MixedGrids(String, String),
    #[error(
        "these nodes are silent, or have no map, or no disk that can be written: {}; bring them back, or use --force, \
         and rebuild again if they ever return",
        .0.join(", ")
    )]
    TooFewAnswers(Vec<String>),
    #[error("other rebuilds keep getting in the way of this one; let them end, and run one more")]
    Overtaken,
    #[error(transparent)]
    Registry(#[from] StoreError),
}

/// Replaces the registry's map by one that the nodes will take. One live node is enough to find the others.
pub async fn rebuild(
    platform: Platform,
    registry: Arc<dyn Registry>,
    nodes: Vec<Endpoint>,
    force: bool,
    program: Program,
) -> Result<Arc<Map>, RebuildError> {
    let poll = Poll::take(&*platform.network, nodes, &program).await?;
    rebuild_into(&Store::new(registry, program), &platform, poll, force).await
}

/// Rebuilds the registry automatically if the nodes refuse this coordinator for a harmless reason: they made promises
/// to a rebuild that was abandoned, a node has returned with a map from a dead branch, or a forced rebuild of this
/// registry missed their maps.
///
/// In none of those cases does an operator still have to choose which registry to keep.
pub async fn rebuild_if_refused(shared: Arc<Shared>) {
    loop {
        let was_refused = !shared.governs();
        sleep(ABANDONED_AFTER).await;
        if was_refused && let Err(error) = rebuild_if_up_to_date(&shared).await {
            shared.coordinator.warn(format!("cannot rebuild the registry without an operator: {error}"));
        }
    }
}

async fn rebuild_if_up_to_date(shared: &Shared) -> Result<(), RebuildError> {
    let (Coordinator { store, platform, .. }, own) = (&*shared.coordinator, shared.map());
    let nodes = own.nodes.values().map(|member| member.info.peer_endpoint.clone()).collect();
    let poll = Poll::take(&*platform.network, nodes, &store.program).await?;
    let was_missed =
        |tip: &Map| tip.generation() <= own.lineage.rebuilt && own.lineage.confirmed.generation() < own.lineage.rebuilt;
    let is_superseded =
        |tip: &Map| own.covers(tip.id()) || tip.is_dead_branch(own.lineage.confirmed) || was_missed(tip);
    if poll.tips.iter().all(|tip| tip.grid == own.grid && is_superseded(tip)) {
        gridvault_protocol::mark("a rebuild that no operator asked for");
        rebuild_into(store, platform, poll, false).await?;
    }
    Ok(())
}

async fn rebuild_into(
    store: &Store,
    platform: &Platform,
    mut poll: Poll<'_>,
    force: bool,
) -> Result<Arc<Map>, RebuildError> {
    for _ in 0..ATTEMPTS {
        match attempt(&mut poll, store, platform.host.random(), force).await {
            Err(RebuildError::Overtaken) => {}
            outcome => return outcome,
        }
        sleep(Duration::from_millis(platform.host.random() % 1000)).await;
    }
    Err(RebuildError::Overtaken)
}

async fn attempt(poll: &mut Poll<'_>, store: &Store, author: u64, force: bool) -> Result<Arc<Map>, RebuildError> {
    poll.refresh().await;
    poll.merge(force).await?;
    // Read before the nodes promise, so that the swap below cannot overwrite the map of a later rebuild. This also
    // shows that the registry is reachable, before any promise blocks failover.
    let revision = store.revision().await?;
    let generation = poll.highest_generation().saturating_add(1);
    poll.update(&Prepare { generation }, |before| before).await;
    if poll.nodes.values().any(|node| node.acceptor.highest_generation() >= generation) {
        return Err(RebuildError::Overtaken);
    }

    let mut map = poll.merge(force).await?;
    store.program.check_speaks(map.level).map_err(StoreError::from)?;
    map.begin_generation(generation, author, &poll.tips.iter().map(Arc::as_ref).collect::<Vec<_>>());
    map.lineage.rebuilt = generation;
    // The lost map may have known of a loss. Fresh surveys will tell.
    map.loss_suspected = true;
    if poll.tips.len() > 1 {
        gridvault_protocol::mark("a rebuild that merged two branches");
    }
    // A forced rebuild may have missed terms, so it must not replace the maps of the nodes that it did not hear.
    if poll.has_enough(&map).is_ok() {
        map.confirm();
    }
    Ok(store.swap(revision, map).await?.ok_or(RebuildError::Overtaken)?.map)
}

/// What the nodes have said.
struct Poll<'a> {
    network: &'a dyn Network,
    /// The nodes of the grid that have answered every request so far.
    nodes: BTreeMap<Endpoint, Heard>,
    /// The nodes' maps that no other map covers. There are several only if two registries have been in use.
    tips: Vec<Arc<Map>>,
}

struct Heard {
    name: String,
    acceptor: Acceptor,
}

impl<'a> Poll<'a> {
    /// Asks `given`, then the nodes that their maps name, and so on until those name no other.
    async fn take(network: &'a dyn Network, given: Vec<Endpoint>, program: &Program) -> Result<Self, RebuildError> {
        let mut poll = Self { network, nodes: BTreeMap::new(), tips: Vec::new() };
        let (mut to_ask, mut asked, mut grid) = (BTreeSet::from_iter(given), BTreeSet::new(), None);
        while !to_ask.is_empty() {
            let probe = Probe::default();
            let reports = join_all(to_ask.iter().map(|endpoint| ask(network, endpoint, &probe, TIMEOUT))).await;
            for (endpoint, report) in to_ask.iter().zip(reports) {
                let report = report.ok().filter(|it| it.has_a_map());
                let Some(((theirs, _), report)) = report.and_then(|it| Some((it.map?, it))) else { continue };
                // The given nodes say which grid is meant. Later, a stranger may answer at a dead node's address.
                if *grid.get_or_insert(theirs) == theirs {
                    // R26: without the maps that it cannot read, a forced rebuild would take the level back.
                    if let Some(level) = report.governance.level.filter(|level| !program.reads(*level)) {
                        return Err(StoreError::from(UnspokenLevel(level)).into());
                    }
                    let node = Heard { name: report.info.name, acceptor: report.governance.acceptor };
                    poll.nodes.insert(endpoint.clone(), node);
                } else if asked.is_empty() {
                    let first = poll.nodes.values().next().map(|node| node.name.clone()).unwrap_or_default();
                    return Err(RebuildError::MixedGrids(first, report.info.name));
                }
            }
            poll.fetch_tips().await;
            asked.append(&mut to_ask);
            let named = poll.tips.iter().flat_map(|map| map.nodes.values()).map(|member| &member.info.peer_endpoint);
            to_ask = named.filter(|endpoint| !asked.contains(*endpoint)).cloned().collect();
        }
        Ok(poll)
    }

    async fn refresh(&mut self) {
        self.update(&Probe::default(), |report| report.governance.acceptor).await;
    }

    /// Sends `request` to all the nodes, and drops those that do not answer it.
    async fn update<R: Request>(&mut self, request: &R, acceptor_in: impl Fn(R::Reply) -> Acceptor) {
        let replies = join_all(self.nodes.keys().map(|endpoint| ask(self.network, endpoint, request, TIMEOUT))).await;
        let nodes = std::mem::take(&mut self.nodes).into_iter().zip(replies).filter_map(|((endpoint, node), reply)| {
            Some((endpoint, Heard { acceptor: acceptor_in(reply.ok()?), ..node }))
        });
        self.nodes = nodes.collect();
    }

    /// Fetches maps until each node's map is covered by some tip. The newest is fetched first, and usually covers the
    /// rest.
    async fn fetch_tips(&mut self) {
        let mut held: Vec<_> =
            self.nodes.iter().map(|(endpoint, node)| (node.acceptor.map, endpoint.clone())).collect();
        held.sort_by_key(|(id, _)| Reverse(*id));
        for (id, endpoint) in held {
            if self.tips.iter().any(|tip| tip.covers(id)) {
                continue;
            }
            match ask(self.network, &endpoint, &SavedMap::default(), TIMEOUT).await {
                Ok(Some(map)) if map.covers(id) => {
                    self.tips.retain(|tip| !map.covers(tip.id()));
                    self.tips.push(map);
                }
                _ => drop(self.nodes.remove(&endpoint)),
            }
        }
    }

    async fn merge(&mut self, force: bool) -> Result<Map, RebuildError> {
        self.fetch_tips().await;
        let held: Vec<_> = self.nodes.values().map(|node| node.acceptor.map).collect();
        let map = placement::merge(&self.tips, &held).ok_or(RebuildError::NoMap)?;
        if !force {
            self.has_enough(&map)?;
        }
        Ok(map)
    }

    fn highest_generation(&self) -> u64 {
        let of_nodes = self.nodes.values().map(|node| node.acceptor.highest_generation());
        of_nodes.chain(self.tips.iter().map(|tip| tip.generation())).max().unwrap_or(0)
    }

    /// Only the nodes that hold a slot count. A term keeps 7 of the peers before it, so one of those would know of any
    /// term that was missed. Other members may have only just been admitted, and have no map yet.
    fn has_enough(&self, map: &Map) -> Result<(), RebuildError> {
        let heard: BTreeSet<_> = self.nodes.values().map(|node| &node.name).collect();
        let holders: BTreeSet<_> = map.slots().flat_map(Slot::holders).map(|holder| holder.node).collect();
        let members = holders.iter().filter_map(|node| map.nodes.get(node));
        let members = members.filter(|member| member.membership != Membership::Forgotten);
        let silent: Vec<_> = members.map(|it| &it.info.name).filter(|name| !heard.contains(name)).cloned().collect();
        if silent.len() <= SLOTS - QUORUM { Ok(()) } else { Err(RebuildError::TooFewAnswers(silent)) }
    }
}
