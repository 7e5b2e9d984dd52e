//! Forming a grid. Only an operator's command does that: to a coordinator, the first day and a lost registry look alike.

use std::sync::Arc;

use futures::future::join_all;
use gridvault_api::{Error, Program};
use gridvault_block::ReceiptKey;
use gridvault_platform::Network;
use gridvault_protocol::{
    SLOTS,
    map::{GridId, Map},
    placement,
};
use gridvault_wire::{
    Fault, ask,
    control::{Form, Formed, Probe},
};
use tokio::time::{Duration, sleep};

use crate::{Coordinator, store::StoreError};

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Placing the supernodes of a large grid takes seconds.
const FORM_TIMEOUT: Duration = Duration::from_secs(60);
const ASK_EVERY: Duration = Duration::from_millis(100);

/// Asks a running coordinator until its registry has a grid, or it refuses. `on_wait` is told what is lacking.
pub async fn form(
    network: &dyn Network,
    coordinator: &str,
    request: Form,
    mut on_wait: impl FnMut(Fault),
) -> Result<Formed, Error> {
    loop {
        match ask(network, coordinator, &request, FORM_TIMEOUT).await {
            Ok(formed) => return Ok(formed),
            Err(Fault::Refused(error)) => return Err(error),
            Err(fault) => on_wait(fault),
        }
        sleep(ASK_EVERY).await;
    }
}

impl Coordinator {
    /// A coordinator that stands by does this too, since it has the registrations, and the first map is written only
    /// where there is none.
    pub(crate) async fn form(&self, Form { nodes, may_create }: Form) -> Result<Formed, Fault> {
        if let Some(stored) = self.store.read(None).await.map_err(fault)? {
            return Ok(Formed { map: stored.map, is_new: false });
        }
        if !may_create {
            return Err(belongs_to_a_grid("the client's configuration"));
        }
        let map = self.first_map(nodes.map_or(self.config.form_at, |nodes| nodes as usize).max(SLOTS)).await?;
        tracing::info!(nodes = map.nodes.len(), supernodes = map.supernodes.len(), "forming a new grid");
        *self.formed.lock() = Some(map.id());
        let stored = self.store.swap(None, map).await.map_err(fault)?;
        let map: Arc<Map> = stored.ok_or_else(|| Fault::NotNow("another command has just formed a grid".into()))?.map;
        Ok(Formed { map, is_new: true })
    }

    async fn first_map(&self, wanted: usize) -> Result<Map, Fault> {
        let registered = self.registrations.recent();
        if let Some(member) = registered.iter().find(|node| node.map.is_some()) {
            return Err(belongs_to_a_grid(&member.info.name));
        }
        let too_few = |nodes: usize| Fault::NotNow(format!("{nodes} of {wanted} nodes are up with a disk"));
        let candidates = Vec::from_iter(registered.iter().filter(|node| !node.disks.is_empty()));
        if candidates.len() < wanted {
            return Err(too_few(candidates.len()));
        }
        // A node that can call this coordinator may yet have advertised an address at which nobody reaches it.
        let (network, probe) = (&*self.platform.network, Probe::default());
        let probes = candidates.iter().map(|node| ask(network, &node.info.peer_endpoint, &probe, PROBE_TIMEOUT));
        let mut founders = Vec::new();
        for (node, report) in candidates.iter().zip(join_all(probes).await) {
            let (name, address) = (&node.info.name, &node.info.peer_endpoint);
            let report = report.map_err(|why| Fault::NotNow(format!("{name} does not answer at {address}: {why}")))?;
            if report.map.is_some() {
                return Err(Fault::NotNow(format!("{name} has just joined a grid")));
            }
            founders.push(report);
        }
        let host = &self.platform.host;
        let (grid, now_ms, settings) = (GridId(host.random()), host.wall_clock_ms(), self.config.settings.clone());
        let (key, salt) = (ReceiptKey(std::array::from_fn(|_| host.random() as u8)), self.config.salt);
        let Program { oldest, newest, .. } = self.config.program;
        let level = if founders.iter().all(|founder| founder.program.speaks(newest)) { newest } else { oldest };
        let map = host.compute(move || placement::form(grid, key, salt, settings, now_ms, &founders)).await;
        let map = map.map(|map| Map { level, ..map });
        map.ok_or_else(|| Fault::NotNow(format!("fewer than {SLOTS} nodes have a disk of their own that works")))
    }
}

fn belongs_to_a_grid(what: &str) -> Fault {
    Fault::Refused(Error::Invalid(format!(
        "the registry is empty, but {what} belongs to a grid. If that grid's registry was lost, run `gridvault \
         coordinator rebuild`; a new grid would know none of its backups"
    )))
}

fn fault(error: StoreError) -> Fault {
    match error {
        StoreError::Registry(_) => Fault::NotNow(error.to_string()),
        StoreError::Format(_) | StoreError::TooLong(_) | StoreError::Level(_) => {
            Fault::Refused(Error::Invalid(error.to_string()))
        }
    }
}
