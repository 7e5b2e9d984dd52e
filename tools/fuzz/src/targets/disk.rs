//! A disk with any files on it, for the inspector and then for a node that starts on it.
//!
//! Each part of the input begins with a letter: N names the next file, F is the body of a frame in it, and any other
//! is raw bytes in it.

use std::{collections::BTreeMap, sync::Arc};

use gridvault_block::{Address, Domain};
use gridvault_node::{FragmentCount, inspect::Inspector};
use gridvault_protocol::{
    map::{Holder, NodeId, Position, Term},
    prefix::Prefix,
};
use gridvault_sim::world::{Process, SimDisk};
use gridvault_wire::{
    Request,
    control::{Fence, Prepare, Probe},
    peer::{Find, ReadLog, Shard, TakeInventory},
};

use crate::{
    grid::{DISK_BYTES, Image, Machine, RECORDING, simulate},
    input::{bodies, encode, join, seal, split},
};

pub fn run(input: &[u8]) {
    let (mut image, mut name) = (BTreeMap::<String, Vec<u8>>::new(), String::new());
    for part in split(input) {
        match part {
            [b'N', text @ ..] => name = String::from_utf8_lossy(text).into(),
            [b'F', body @ ..] => image.entry(name.clone()).or_default().extend(seal(body)),
            [_, raw @ ..] => image.entry(name.clone()).or_default().extend(raw),
            [] => {}
        }
    }
    simulate(async |world| {
        let disk = SimDisk::new(world, "disk".into(), DISK_BYTES);
        let files = disk.mount(&Process::new(world, "writer")).files();
        for (name, bytes) in &image {
            files.write(name, 0, bytes).and_then(|()| files.sync(name)).unwrap();
        }
        let mut asked = Vec::new();
        match Inspector::recover(disk.durable_copy()).or_else(|_| Inspector::open(files)) {
            Ok(inspector) => {
                asked.extend(inspector.chains().into_iter().take(4).flat_map(|chain| questions(&inspector, chain)));
                drop(FragmentCount::take(&[inspector]));
            }
            // Only a disk in another format cannot be opened.
            Err(error) => assert_eq!(error.kind(), std::io::ErrorKind::Unsupported),
        }
        asked.extend([request(&Prepare { generation: 2 }), request(&Probe::default())]);
        if let Some(machine) = Machine::start(world, "n3", disk, 1, Arc::new(|_| {})).await {
            super::node::ask(&machine, &asked.iter().map(Vec::as_slice).collect::<Vec<_>>()).await;
        }
    });
}

/// Those that make a node read what it has of a chain.
fn questions(inspector: &Inspector, prefix: Prefix) -> Vec<Vec<u8>> {
    let Some(disk) = inspector.id() else { return Vec::new() };
    let (holder, end) = (Holder { node: NodeId(0), disk }, inspector.last(prefix));
    let mut addresses = vec![Address([0; 32]), Address([0xff; 32])];
    if let Ok(Some(state)) = inspector.state(prefix) {
        addresses.extend(state.index.range(..).take(2).map(|(address, _)| address));
        inspector.has_fragments(prefix, 3, &state.index.range(..).map(|(_, entry)| entry.location).collect::<Vec<_>>());
        super::chain::examine(&state);
    }
    vec![
        request(&Find { holder, prefix, domain: Domain::SHARED, addresses }),
        request(&ReadLog { holder, prefix, after: Position::default(), end }),
        request(&TakeInventory(Shard { holder, prefix, term: end.term, slot: 3 })),
        request(&Fence { holder, prefix, term: Term(9) }),
    ]
}

fn request<R: Request>(request: &R) -> Vec<u8> {
    encode(&(R::LEVEL, R::KIND, request))
}

pub fn seeds() -> Vec<Vec<u8>> {
    let file = |(name, bytes): &(String, Vec<u8>)| {
        let frames = bodies(bytes).map(|bodies| bodies.iter().map(|body| [b"F", *body].concat()).collect());
        [vec![[b"N", name.as_bytes()].concat()], frames.unwrap_or_else(|| vec![[b"R", &bytes[..]].concat()])].concat()
    };
    let seed =
        |image: &Image, skipped: &str| join(image.iter().filter(|(name, _)| !name.starts_with(skipped)).flat_map(file));
    assert!(RECORDING.images.iter().flatten().any(|(name, _)| name == "generation"), "no seed has a promise");
    RECORDING.images.iter().flat_map(|image| [seed(image, "drafts"), seed(image, "journal")]).collect()
}
