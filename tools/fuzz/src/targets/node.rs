//! Requests at one node's peer port. The seeds are all that a node was asked in a sound grid, from its first moment.

use std::{sync::Arc, time::Duration};

use gridvault_block::{Address, Domain};
use gridvault_platform::Service;
use gridvault_wire::{
    Request,
    control::Probe,
    peer::{Append, Find, Shard},
};
use tokio::time::{sleep, timeout};

use crate::{
    grid::{Machine, Message, RECORDING, node_name, simulate},
    input::{bodies, decode, encode, join, seal, split},
};

/// It must be one of the first supernode's twelve peers, which the seeds of `chain` check.
const NODE: usize = 2;

pub fn run(input: &[u8]) {
    simulate(async |world| {
        let machine = Machine::empty(world, &node_name(NODE), Arc::new(|_| {})).await;
        ask(&machine, &split(input)).await;
    });
}

/// Each request waits only briefly for the one before.
pub async fn ask(machine: &Machine, requests: &[&[u8]]) {
    for request in requests.iter().take(200) {
        let request = with_manifest(request, |body| Some(seal(body)));
        let answer = tokio::spawn(machine.process.clone().run(machine.node.clone().handle(request.into())));
        _ = timeout(Duration::from_millis(50), answer).await;
    }
    _ = machine.node.gateway().status().await;
    sleep(Duration::from_millis(100)).await;
}

/// In an input, a manifest has no frame around it.
fn with_manifest(request: &[u8], change: impl Fn(&[u8]) -> Option<Vec<u8>>) -> Vec<u8> {
    let changed = decode::<(u8, u8, Append)>(request).filter(|(_, kind, _)| *kind == Append::KIND).and_then(
        |(version, kind, append)| {
            Some(encode(&(version, kind, Append { manifest: change(&append.manifest)?.into(), ..append })))
        },
    );
    changed.unwrap_or_else(|| request.into())
}

/// Without heartbeats and repetitions.
pub fn requests() -> Vec<Vec<u8>> {
    let is_heartbeat = |message: &Message| message.kind == Probe::KIND && message.bytes.len() < 32;
    let asked = RECORDING.messages.iter().filter(|message| message.callee == node_name(NODE) && !message.is_reply);
    let mut requests = Vec::new();
    for message in asked.filter(|message| !is_heartbeat(message)) {
        let request = with_manifest(&message.bytes, |frame| Some(bodies(frame)?.concat()));
        if !requests.contains(&request) {
            requests.push(request);
        }
    }
    requests
}

pub fn seeds() -> Vec<Vec<u8>> {
    let requests = requests();
    let beginnings = [4, 8, 16, 32, 64].map(|count| join(requests.iter().take(count).cloned()));
    // The first map and the first term, then one request of each kind that any node was sent.
    let asked = RECORDING.messages.iter().filter(|message| !message.is_reply).map(|message| message.bytes.to_vec());
    let kinds: std::collections::BTreeMap<_, _> =
        asked.chain(requests.iter().rev().cloned()).map(|bytes| (bytes[1], bytes)).collect();
    let singles = kinds.into_values().map(|last| join(requests.iter().take(4).cloned().chain([last])));
    // A grid that has its leaders never asks this.
    let first_batch = requests.iter().find(|request| request[1] == Append::KIND).expect("the node is a peer");
    let Shard { holder, prefix, .. } = decode(&first_batch[2..]).unwrap();
    let find = Find { holder, prefix, domain: Domain::SHARED, addresses: vec![Address([0; 32])] };
    let find = join(requests.iter().take(16).cloned().chain([encode(&(Find::LEVEL, Find::KIND, find))]));
    singles.chain(beginnings).chain([find]).collect()
}
