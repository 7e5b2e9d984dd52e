//! A client reads a tree that an enemy wrote. Every block hashes to its address, and any may lie about its children.

use std::{sync::Arc, time::Duration};

use arbitrary::{Arbitrary, Unstructured};
use gridvault_api::expiry::{Judge, Policy, TimeZone};
use gridvault_api::{Root, StoredBlock, Version};
use gridvault_block::{Address, Block, Child, Compressed, Height, Salt, Subtree};
use gridvault_client::Progress;
use gridvault_seal::Packer;

use crate::{
    canned::Canned,
    grid::{client, simulate},
    input::extreme,
};

/// A few blocks can honestly describe exabytes, so only the start of a range is read.
const MAX_PIECES: usize = 64;

#[derive(Arbitrary, Debug)]
enum Part {
    Leaf(u8, u8),
    /// Of the blocks before it, the latest first, each so many times.
    Pointer(Vec<(u8, u8)>),
    /// The same over the last block, with other words about it.
    Liar {
        height: u8,
        bytes: u8,
    },
    Raw(Vec<u8>, Vec<u8>),
    /// A packed leaf of so many bytes, on any of the blocks before it.
    Delta(Vec<u8>, u8),
}

pub fn run(input: &[u8]) {
    let Ok((lie, start, time_ms, parts)) =
        <(Option<u8>, u64, u64, Vec<Part>)>::arbitrary_take_rest(Unstructured::new(input))
    else {
        return;
    };
    let mut canned = Canned::default();
    let mut built = vec![(Block::leaf("missing").address(Salt::default()), 0u8, 7u64)];
    for part in parts.into_iter().take(48) {
        let earlier = |back: u8| built[built.len() - 1 - usize::from(back) % built.len()];
        let child = |(address, height, bytes)| Child { address, subtree: Subtree { height: Height(height), bytes } };
        let pointer = |children: Vec<(_, u8, u64)>| {
            let height = children.iter().map(|child| child.1.saturating_add(1)).max().unwrap_or(0);
            let bytes = children.iter().fold(0u64, |sum, child| sum.wrapping_add(child.2));
            (Block { children: children.into_iter().map(child).collect(), data: Default::default() }, height, bytes)
        };
        let compress = if matches!(part, Part::Delta(..)) { Compressed::packed } else { Compressed::raw };
        let (block, height, bytes) = match part {
            Part::Delta(bases, length) => {
                let children = Vec::from_iter(bases.iter().take(20).map(|back| child(earlier(*back))));
                let (packer, content) = (Packer { salt: Salt::default(), secret: None }, vec![7; length.into()]);
                let data = packer.delta(packer.name(&content).hash(), &content, &children, &[]).unwrap_or_default();
                let depth = children.iter().map(|base| base.subtree.height.depth() + 1).max().unwrap_or(0);
                (Block { children, data }, Height::packed(depth).0, length.into())
            }
            Part::Leaf(byte, length) => (Block::leaf(vec![byte; length.into()]), 0, length.into()),
            Part::Pointer(runs) => {
                pointer(runs.iter().take(4).flat_map(|&(back, times)| vec![earlier(back); times.into()]).collect())
            }
            Part::Liar { height, bytes } => pointer(vec![(earlier(0).0, height, extreme(bytes))]),
            Part::Raw(children, data) => (
                Block { children: children.iter().map(|back| child(earlier(*back))).collect(), data: data.into() },
                1,
                1,
            ),
        };
        let compressed = compress(block.data);
        let address = Address::of_decoded(compressed.codec, Salt::default(), &block.children, &compressed.bytes);
        built.push((address, height, bytes));
        let stored = StoredBlock { compressed, children: block.children };
        canned.0.insert(built[built.len() - 1].0, stored);
    }

    let (address, _, bytes) = built[built.len() - 1];
    let (key, bytes) = ("tree".parse().unwrap(), lie.map_or(bytes, extreme));
    let root = Root { version: Version(1), address, bytes, time_ms, ..Root::blank(key) };
    let policy =
        Policy { last: 1, hourly: 1, daily: 1, weekly: 1, monthly: 1, yearly: 1, within: Some(Default::default()) };
    let (reads_catalogs, deletes_markers, zone) = (true, true, TimeZone::UTC);
    let (trusts_dates, trusts_appends, together) = (false, false, true);
    Judge {
        policy,
        now_ms: 0,
        reads_catalogs,
        deletes_markers,
        zone,
        trusts_dates,
        trusts_appends,
        trusts_unproved: false,
        together,
    }
    .verdict(&mut [root.clone()], |_| false);
    simulate(async |world| {
        let (client, start) = (client(world, Arc::new(canned)), start % bytes.max(1));
        let (mut download, mut read) = (client.get(&root, start..u64::MAX), 0);
        for _ in 0..MAX_PIECES {
            match tokio::time::timeout(Duration::from_secs(60), download.next()).await.expect("a download hangs") {
                Ok(Some(piece)) => read += piece.len() as u64,
                Ok(None) => assert_eq!(read, bytes - start, "a download ended short"),
                Err(_) => break,
            }
        }
        assert!(read <= bytes - start);
        if bytes < 1000 {
            _ = client.verify(&root, &Progress::default()).await;
        }
    });
}

pub use crate::input::noise as seeds;
