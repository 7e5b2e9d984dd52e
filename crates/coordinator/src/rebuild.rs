//! Rebuilds a lost registry from the maps that the nodes have saved (R8).
//!
//! No peer joins a term before it has saved a map that names it. So a term that acknowledged anything is known to 12
//! nodes, and one that confirmed a lookup to 9: hearing from all but 3 misses neither. What those 3 know beyond that
//! must never come to anything, and two steps see to that before the map is stored:
//!
//! 1. The nodes *reserve* a generation, durably, so that no other rebuild numbers its maps and terms like this one.
//! 2. In a *last look*, they pledge to take no map from before that generation.
//!
//! A rebuild can stop at any step, and is then mended by running another.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use gridvault_platform::{Endpoint, Network, Platform, Registry};
use gridvault_protocol::{
    QUORUM, SLOTS,
    map::{GENERATION, Map, Standing},
};
use gridvault_wire::{
    Request, ask,
    control::{LastLook, Probe, Reserve, SavedMap},
};

use crate::store::{Store, StoreError};

const PATIENCE: Duration = Duration::from_secs(5);
const LAST_LOOK_PATIENCE: Duration = Duration::from_secs(1);
/// Each attempt takes one generation. A node that is further ahead of the map than this is not believed, or it could
/// use up all the generations that there are.
const MAX_ATTEMPTS: u64 = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum RebuildError {
    #[error("none of these nodes answered with a map")]
    NoMap,
    #[error("these nodes, or the registry, belong to different grids")]
    MixedGrids,
    #[error(
        "these nodes are silent, or have no map, or no disk that can be written: {}; \
         bring them back, or force the rebuild and risk losing the latest backups",
        .0.join(", ")
    )]
    TooFewAnswers(Vec<String>),
    #[error("the registry already has the newest map")]
    NotNeeded,
    #[error("the grid changed during the rebuild; try again")]
    Overtaken,
    #[error(transparent)]
    Registry(#[from] StoreError),
}

/// Puts the newest map that the nodes have saved into the registry. One live node is enough to find the others.
pub async fn rebuild(
    platform: Platform,
    registry: Arc<dyn Registry>,
    nodes: Vec<Endpoint>,
    force: bool,
) -> Result<Arc<Map>, RebuildError> {
    let store = Store::new(registry);
    // First, so that the swap fails if a coordinator has been at work while the nodes were being asked.
    let mut present = store.read(None).await?;
    let mut poll = Poll::take(&*platform.network, nodes, BTreeSet::new(), force).await?;
    // Only a rebuild ends the nodes' wait for one, and a registry in use will have changed while the silent had their time.
    if present.as_ref().is_some_and(|it| it.map.generation() < poll.highest_generation()) && !poll.silent.is_empty() {
        present = store.read(present.as_ref()).await?;
        poll = poll.again_without_the_silent().await?;
    }
    poll.check_enough(poll.heard.keys())?;

    let revision = match present {
        None => store.blank().await?,
        Some(present) if present.map.grid != poll.newest.grid && !force => return Err(RebuildError::MixedGrids),
        Some(present) if poll.agrees_with(&present.map) => return Err(RebuildError::NotNeeded),
        // A pledge stops failover, so a registry that only seemed old, because it is in use, must be found out by now.
        Some(present) => store.read(Some(&present)).await?.map(|now| now.revision).filter(|it| *it == present.revision),
    };
    let revision = revision.ok_or(RebuildError::Overtaken)?;
    let version = poll.reserve().await?.saturating_mul(GENERATION);
    poll.look_last(version).await?;

    let mut map = Map { version, stamp: platform.host.random(), ..Arc::unwrap_or_clone(poll.newest) };
    // The lost map may have known of a loss. Fresh surveys will tell.
    map.loss_suspected = true;
    let stored = store.swap(Some(revision), map).await?;
    Ok(stored.ok_or(RebuildError::Overtaken)?.map)
}

/// What the nodes have said.
struct Poll<'a> {
    network: &'a dyn Network,
    force: bool,
    newest: Arc<Map>,
    /// The highest version that a node first spoke of. In a grid at work, the map that it then sent may be far newer.
    reported: u64,
    /// The members of that map that have answered, by name.
    heard: BTreeMap<String, Heard>,
    silent: BTreeSet<Endpoint>,
}

struct Heard {
    endpoint: Endpoint,
    reserved_generation: u64,
}

impl<'a> Poll<'a> {
    /// Asks `nodes`, then those that the newest map names, and so on until it names no other. The `silent` are skipped.
    async fn take(
        network: &'a dyn Network,
        nodes: Vec<Endpoint>,
        mut silent: BTreeSet<Endpoint>,
        force: bool,
    ) -> Result<Self, RebuildError> {
        let (mut to_ask, mut asked) = (BTreeSet::from_iter(nodes), silent.clone());
        let (mut newest, mut reported, mut heard) = (None::<Arc<Map>>, 0, BTreeMap::new());
        while !to_ask.is_empty() {
            let probe = Probe::default();
            let reports = join_all(to_ask.iter().map(|endpoint| ask(network, endpoint, &probe, PATIENCE))).await;
            for (endpoint, report) in to_ask.iter().zip(reports) {
                let Ok(report) = report else {
                    silent.insert(endpoint.clone());
                    continue;
                };
                let Some((grid, version)) = report.map else { continue };
                if newest.as_ref().is_some_and(|newest| newest.grid != grid) {
                    return Err(RebuildError::MixedGrids);
                }
                reported = reported.max(version);
                if newest.as_ref().is_none_or(|newest| newest.version < version) {
                    let Ok(Some(map)) = ask(network, endpoint, &SavedMap::default(), PATIENCE).await else { continue };
                    newest = newest.filter(|newest| newest.version > map.version).or(Some(map));
                }
                let node = Heard { endpoint: endpoint.clone(), reserved_generation: report.reserved_generation };
                heard.insert(report.card.name, node);
            }
            asked.append(&mut to_ask);
            let named = newest.iter().flat_map(|map| map.nodes.values()).map(|member| &member.card.peer_endpoint);
            to_ask = named.filter(|endpoint| !asked.contains(*endpoint)).cloned().collect();
        }

        let newest = newest.ok_or(RebuildError::NoMap)?;
        let mut heard: BTreeMap<_, _> = members(&newest).filter_map(|name| heard.remove_entry(name)).collect();
        heard.retain(|_, node| node.reserved_generation <= newest.generation() + MAX_ATTEMPTS);
        Ok(Self { network, force, newest, reported, heard, silent })
    }

    async fn again_without_the_silent(self) -> Result<Self, RebuildError> {
        let nodes = self.heard.into_values().map(|node| node.endpoint).collect();
        Self::take(self.network, nodes, self.silent, self.force).await
    }

    /// Whether the grid can go on from the registry's map.
    ///
    /// It cannot if a rebuild has stopped half way, and left nodes waiting for a later generation. Nor is a map of a
    /// generation that no node has taken known to be newer: the grid may have gone on with another registry.
    fn agrees_with(&self, map: &Map) -> bool {
        let is_current = map.generation() == self.newest.generation() && map.version >= self.reported;
        map.grid == self.newest.grid && is_current && self.highest_generation() == map.generation()
    }

    fn highest_generation(&self) -> u64 {
        self.heard.values().map(|node| node.reserved_generation).fold(self.newest.generation(), u64::max)
    }

    /// An earlier rebuild's map may have reached only nodes that are silent now. Were its generation used again, so
    /// would its terms be, with other leaders. So each is made durable on all but three nodes before it is used.
    async fn reserve(&self) -> Result<u64, RebuildError> {
        let generation = self.highest_generation() + 1;
        let before = self.ask_all(&Reserve(generation), PATIENCE).await;
        self.check_enough(before.keys().copied())?;
        if before.values().all(|before| *before < generation) { Ok(generation) } else { Err(RebuildError::Overtaken) }
    }

    /// Waiting for the silent took long, and a map may have been on its way. Ours must not take a term back.
    async fn look_last(&self, rebuilt: u64) -> Result<(), RebuildError> {
        let versions = self.ask_all(&LastLook { rebuilt }, LAST_LOOK_PATIENCE).await;
        let unchanged = versions.values().filter(|version| **version <= self.newest.version);
        if unchanged.count() == self.heard.len() { Ok(()) } else { Err(RebuildError::Overtaken) }
    }

    /// The replies that come, by name.
    async fn ask_all<R: Request>(&self, request: &R, patience: Duration) -> BTreeMap<&String, R::Reply> {
        let calls = self.heard.values().map(|node| ask(self.network, &node.endpoint, request, patience));
        self.heard.keys().zip(join_all(calls).await).filter_map(|(name, reply)| Some((name, reply.ok()?))).collect()
    }

    fn check_enough<'n>(&self, answered: impl Iterator<Item = &'n String>) -> Result<(), RebuildError> {
        let answered: BTreeSet<_> = answered.collect();
        let silent: Vec<_> = members(&self.newest).filter(|name| !answered.contains(name)).cloned().collect();
        if silent.len() <= SLOTS - QUORUM || self.force { Ok(()) } else { Err(RebuildError::TooFewAnswers(silent)) }
    }
}

fn members(map: &Map) -> impl Iterator<Item = &String> {
    map.nodes.values().filter(|member| member.standing != Standing::Forgotten).map(|member| &member.card.name)
}
