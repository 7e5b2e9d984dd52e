//! Rebuilds a lost registry from the maps that the nodes have saved (R8).
//!
//! No peer joins a term before it has saved a map that names it. So a term that acknowledged anything is known to 12
//! nodes, and one that confirmed a lookup to 9: hearing from all but 3 misses neither.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use gridvault_platform::{Endpoint, Network, Platform, Registry};
use gridvault_protocol::{
    QUORUM, SLOTS,
    map::{Map, Standing},
    steering::GENERATION,
};
use gridvault_wire::{
    ask,
    control::{LastLook, Probe, Reserve, SavedMap},
};

use crate::store::{Store, StoreError};

const PATIENCE: Duration = Duration::from_secs(5);
const LAST_LOOK: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum RebuildError {
    #[error("none of these nodes answered with a map")]
    NoMap,
    #[error("these nodes, or the registry, belong to different grids")]
    MixedGrids,
    #[error("no map came from {}; start them, or force the rebuild and risk losing the latest backups", .0.join(", "))]
    TooFewAnswers(Vec<String>),
    #[error("these nodes are silent, or have no disk that can be written: {}", .0.join(", "))]
    NotRecorded(Vec<String>),
    #[error("the registry already has the newest map")]
    NotNeeded,
    #[error("the grid changed during the rebuild; try again")]
    Overtaken,
    #[error("{0}")]
    Registry(String),
}

impl From<StoreError> for RebuildError {
    fn from(error: StoreError) -> Self {
        Self::Registry(error.to_string())
    }
}

/// Puts the newest map that the nodes have saved into the registry. One live node is enough to find the others.
pub async fn rebuild(
    platform: Platform,
    registry: Arc<dyn Registry>,
    nodes: Vec<Endpoint>,
    force: bool,
) -> Result<Arc<Map>, RebuildError> {
    let (network, store) = (&*platform.network, Store::new(registry));
    // First, so that the swap fails if a coordinator has been at work while the nodes were being asked.
    let present = store.read(None).await?;
    let mut to_ask: BTreeSet<Endpoint> = nodes.into_iter().collect();
    let (mut asked, mut answered) = (BTreeSet::new(), BTreeMap::new());
    let mut newest: Option<Arc<Map>> = None;
    while !to_ask.is_empty() {
        let answers = join_all(to_ask.iter().map(|endpoint| async move {
            let report = ask(network, endpoint, &Probe::default(), PATIENCE).await.ok()?;
            Some((report.card.name, report.map?, endpoint))
        }));
        for (name, (grid, version), endpoint) in answers.await.into_iter().flatten() {
            if newest.as_ref().is_some_and(|newest| newest.grid != grid) {
                return Err(RebuildError::MixedGrids);
            }
            if newest.as_ref().is_none_or(|newest| newest.version < version) {
                let Ok(Some(map)) = ask(network, endpoint, &SavedMap::default(), PATIENCE).await else { continue };
                newest = newest.filter(|newest| newest.version > map.version).or(Some(map));
            }
            answered.insert(name, endpoint.clone());
        }
        asked.append(&mut to_ask);
        let named = newest.iter().flat_map(|map| map.nodes.values()).map(|member| member.card.peer_endpoint.clone());
        to_ask = named.filter(|endpoint| !asked.contains(endpoint)).collect();
    }

    let mut map = Arc::unwrap_or_clone(newest.ok_or(RebuildError::NoMap)?);
    let members = map.nodes.values().filter(|member| member.standing != Standing::Forgotten);
    let (heard, silent): (Vec<_>, Vec<_>) =
        members.map(|member| member.card.name.clone()).partition(|name| answered.contains_key(name));
    if silent.len() > SLOTS - QUORUM && !force {
        return Err(RebuildError::TooFewAnswers(silent));
    }
    match &present {
        Some(present) if present.map.grid != map.grid && !force => return Err(RebuildError::MixedGrids),
        Some(present) if present.map.grid == map.grid && present.map.version >= map.version => {
            // A rebuild that stopped half way has left nodes that take no map of this generation.
            let reserved = join_all(answered.values().map(|node| ask(network, node, &Reserve(0), PATIENCE))).await;
            if reserved.into_iter().flatten().all(|reserved| reserved <= present.map.version / GENERATION) {
                return Err(RebuildError::NotNeeded);
            }
        }
        _ => {}
    }
    let revision = match present {
        // From the last look on, nodes take no map but a rebuilt one. So a registry that is in use must be seen by now.
        Some(present) => {
            let now = store.read(Some(&present)).await?;
            now.filter(|now| now.revision == present.revision).ok_or(RebuildError::Overtaken)?.revision
        }
        None => store.reserve().await?.ok_or(RebuildError::Overtaken)?,
    };
    let members = heard.into_iter().filter_map(|name| answered.get(&name).cloned().map(|it| (name, it))).collect();
    let generation = reserve(network, &members, map.version / GENERATION + 1, silent, force).await?;
    let look = LastLook { rebuilt: generation.saturating_mul(GENERATION) };
    // Waiting for the silent took long, and a map may have been on its way. Ours must not take a term back.
    let versions = join_all(answered.values().map(|endpoint| ask(network, endpoint, &look, LAST_LOOK))).await;
    if !versions.into_iter().all(|version| version.is_ok_and(|version| version <= map.version)) {
        return Err(RebuildError::Overtaken);
    }
    map.version = look.rebuilt;
    map.stamp = platform.host.random();
    // The lost map may have known of a loss. Fresh surveys will tell.
    map.loss_suspected = true;
    let stored = store.swap(Some(revision), map).await?;
    Ok(stored.ok_or(RebuildError::Overtaken)?.map)
}

/// An earlier rebuild may have reached only nodes that are silent now. Were its generation used again, so would its
/// terms be, with other leaders. So each is made durable on all but three nodes before it is used.
async fn reserve(
    network: &dyn Network,
    nodes: &BTreeMap<String, Endpoint>,
    mut generation: u64,
    silent: Vec<String>,
    force: bool,
) -> Result<u64, RebuildError> {
    for _ in 0..2 {
        let request = Reserve(generation);
        let answers = join_all(nodes.values().map(|endpoint| ask(network, endpoint, &request, PATIENCE))).await;
        let failed = nodes.keys().zip(&answers).filter(|(_, answer)| answer.is_err()).map(|(name, _)| name);
        let silent: Vec<_> = silent.iter().chain(failed).cloned().collect();
        if silent.len() > SLOTS - QUORUM && !force {
            return Err(RebuildError::NotRecorded(silent));
        }
        match answers.into_iter().flatten().max() {
            Some(taken) if taken >= generation => generation = taken.saturating_add(1),
            _ => return Ok(generation),
        }
    }
    Err(RebuildError::Overtaken)
}
