//! The grid's level: which programs the daemons run, and raising the level once all speak the next (R26).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridvault_api::{Daemon, DaemonKind, Error, Level, Program, UnspokenLevel, check_all_speak};
use gridvault_platform::Registry;
use gridvault_protocol::map::{Map, Membership};
use gridvault_wire::levels::NoteEndpoint;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Coordinator, CoordinatorConfig,
    store::{Store, StoreError},
    watch::Watch,
};

/// An S3 endpoint announces itself this often.
pub const ANNOUNCE_EVERY: Duration = Duration::from_secs(10);
const ENDPOINT_LASTS: Duration = Duration::from_secs(35);
/// After this long a coordinator has heard of each endpoint, even of one whose first announcement was lost.
pub const ENDPOINTS_KNOWN_AFTER: Duration = Duration::from_secs(22);
const MAX_ENDPOINTS: usize = 4096;

/// The S3 endpoints that have lately announced themselves. They store nothing, so the map does not list them.
#[derive(Default)]
pub struct Endpoints(Mutex<BTreeMap<String, (Instant, Program)>>);

impl Endpoints {
    pub fn note(&self, NoteEndpoint { name, program }: NoteEndpoint) {
        let mut all = self.0.lock();
        all.retain(|other, (at, _)| at.elapsed() < ENDPOINT_LASTS && *other != name);
        if all.len() < MAX_ENDPOINTS {
            all.insert(name, (Instant::now(), program));
        }
    }
}

impl Coordinator {
    /// This coordinator, and the endpoints that it knows.
    pub(crate) fn daemons(&self) -> Vec<Daemon> {
        let daemon = |kind, name: &String, it: &Program| Daemon { kind, name: name.clone(), program: Some(it.clone()) };
        let (CoordinatorConfig { name, program, .. }, endpoints) = (&self.config, self.endpoints.0.lock());
        let running = endpoints.iter().filter(|(_, (at, _))| at.elapsed() < ENDPOINT_LASTS);
        let running = running.map(|(name, (_, program))| daemon(DaemonKind::Endpoint, name, program));
        std::iter::once(daemon(DaemonKind::Coordinator, name, program)).chain(running).collect()
    }

    /// The gateway has checked every daemon, but any may have been replaced since. One that is replaced after this check
    /// can save no later map, and so joins no term.
    pub(crate) fn raise_level(&self, map: &mut Map, watch: &Watch, level: Level) -> gridvault_api::Result<()> {
        if level > map.level {
            let members = map.nodes.iter().filter(|(_, member)| member.membership != Membership::Forgotten);
            let mut daemons = self.daemons();
            daemons.extend(members.map(|(node, member)| Daemon {
                kind: DaemonKind::Node,
                name: member.info.name.clone(),
                program: watch.reports.get(node).map(|report| report.program.clone()),
            }));
            check_all_speak(level, &daemons)?;
            if self.started.elapsed() < self.config.endpoints_known_after {
                let why = "the coordinator has just started, and may not have heard of every S3 endpoint";
                return Err(Error::Unavailable(why.into()));
            }
            map.level = level;
        }
        Ok(())
    }
}

/// For a coordinator that is about to start, and would take the lease. If the registry does not answer, the coordinator
/// finds out when it first reads the map.
pub async fn check_level(registry: Arc<dyn Registry>, program: &Program) -> Result<(), UnspokenLevel> {
    match Store::new(registry, program.clone()).read(None).await {
        Err(StoreError::Level(unspoken)) => Err(unspoken),
        _ => Ok(()),
    }
}
