//! Any map in the registry and any reports from its nodes, for `status` and then for a real coordinator.
//!
//! The first part of the input is the map, and each of the others is a report.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use gridvault_api::AdminCommand;
use gridvault_coordinator::MAP_KEY;
use gridvault_platform::{Message, Service};
use gridvault_protocol::{
    map::{Map, Settings, Supernode},
    report::NodeReport,
    status::status,
};
use gridvault_sim::world::{Process, SimRegistry};
use gridvault_wire::{
    Fault, Request, ask,
    control::{Deltas, Fence, LogEnd, Probe, Register, Submit},
};
use tokio::time::sleep;

use crate::{
    grid::{COORDINATOR, RECORDING, settings, simulate, start_coordinator},
    input::{decode, encode, join, split},
};

/// Stands where a node would. It gives one report, and agrees to all else.
struct Echo(NodeReport);

#[async_trait]
impl Service for Echo {
    async fn handle(self: Arc<Self>, request: Bytes) -> Message {
        match request[1] {
            Probe::KIND => encode(&Ok::<_, Fault>(&self.0)).into(),
            Fence::KIND => encode(&Ok::<_, Fault>(LogEnd::default())).into(),
            _ => vec![0, 0].into(),
        }
    }
}

pub fn run(input: &[u8]) {
    let [stored, reports @ ..] = &split(input)[..] else { return };
    let Some(map) = decode::<Map>(stored) else { return };
    let reports: Vec<NodeReport> = reports.iter().filter_map(|report| decode(report)).collect();
    let of = |name: &str| reports.iter().find(|report| report.info.name == name).cloned();
    let by_node = map.nodes.iter().filter_map(|(node, member)| Some((*node, of(&member.info.name)?))).collect();
    status(&map, &by_node, Default::default());
    coordinate(Some(stored), reports, settings());
}

/// The value under the map's key in the registry.
pub fn pack(map: &[u8]) -> Vec<u8> {
    [vec![3], zstd::bulk::compress(map, 1).unwrap()].concat()
}

pub fn coordinate(map: Option<&[u8]>, reports: Vec<NodeReport>, settings: Settings) {
    simulate(async |world| {
        let (process, registry) = (Process::new(world, COORDINATOR), SimRegistry::new(world, |_, _| {}));
        if let Some(map) = map {
            registry.connect(&process).swap(MAP_KEY, None, pack(map).into()).await.unwrap();
        }
        for report in &reports {
            world.wires.listen(&Process::new(world, &report.info.peer_endpoint), Arc::new(Echo(report.clone())));
        }
        start_coordinator(&process, &registry, settings, Arc::new(|_| {}));
        let (network, timeout) = (process.platform().network, Duration::from_millis(100));
        for report in reports {
            _ = ask(&*network, COORDINATOR, &Register(report), timeout).await;
        }
        sleep(Duration::from_millis(500)).await;
        let (preview, drain) =
            (AdminCommand::Preview { add: 1, drain: Vec::new() }, AdminCommand::Drain { node: "n2".into() });
        let forget = AdminCommand::Forget { node: "n1".into(), accept_data_loss: true };
        for command in [preview, AdminCommand::Collect { audit: true }, AdminCommand::Scrub, drain, forget] {
            _ = ask(&*network, COORDINATOR, &Submit { command, audit_event: None }, timeout).await;
        }
        sleep(Duration::from_millis(500)).await;
    });
}

pub fn any_supernode() -> Supernode {
    decode(&[[1].as_slice(), &[0; 128]].concat()).unwrap()
}

/// Each map of the recording, with what the nodes last said before the next.
pub fn moments() -> Vec<(Arc<Map>, Vec<NodeReport>)> {
    let (mut moments, mut reports) = (BTreeMap::new(), BTreeMap::new());
    for message in RECORDING.messages.iter().filter(|message| matches!(message.kind, Probe::KIND | Deltas::KIND)) {
        if message.kind == Deltas::KIND {
            let deltas = decode::<Deltas>(&message.bytes[2..]).filter(|_| !message.is_reply);
            for delta in deltas.into_iter().flat_map(|deltas| deltas.0) {
                let base = moments.get(&delta.base()).map(|(map, _): &(Arc<Map>, _)| Map::clone(map));
                let changed = base.and_then(|base| base.with_deltas([&*delta]));
                moments.extend(changed.map(|map| (map.version, (Arc::new(map), reports.values().cloned().collect()))));
            }
        } else if message.is_reply {
            reports.extend(decode::<NodeReport>(&message.bytes[1..]).map(|report| (message.callee.clone(), report)));
        } else if let Some(Probe { map: Some(map), .. }) = decode(&message.bytes[2..]) {
            moments.insert(map.version, (map, reports.values().cloned().collect()));
        }
    }
    moments.into_values().collect()
}

pub fn seeds() -> Vec<Vec<u8>> {
    moments()
        .into_iter()
        .map(|(map, reports)| join([encode(&map)].into_iter().chain(reports.iter().map(encode))))
        .collect()
}
