//! Counts what a restore asks of the disks at the design's full size, by how blocks are laid out and how they are read.
//!
//! It follows one supernode of 1,000 through 30 nights of 12,000 streams with 400 TB between them, which all back up at
//! once. No bytes are stored, but the regrouping is the real one. `cargo run --release --example locality`

use std::collections::{BTreeMap, VecDeque};

use gridvault_block::{Address, Codec, Origin};
use gridvault_protocol::{
    QUORUM,
    erasure::Payload,
    manifest::{ContainerId, Location, rewritten},
    map::Settings,
    regroup::{by_span, groups, lay_out},
    state::Container,
};
use xxhash_rust::xxh3::xxh3_64;

const STREAMS: u64 = 12_000;
const SUPERNODES: u64 = 1000;
const NIGHTS: u64 = 30;
const KEPT_NIGHTS: usize = 7;
const LEAF: Payload = Payload { codec: Codec::Zstd, data_bytes: 64 << 10, compressed_bytes: 32 << 10, digest: 0 };
/// The distance in a stream between two of its blocks that go to the same supernode.
const SPACING_BYTES: u64 = SUPERNODES * LEAF.data_bytes as u64;
/// 240 nodes with four each, which seek 100 times and read 150 MB in a second.
const DISKS: f64 = 960.0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Layout {
    AsArrived,
    SortedInEachContainer,
    Regrouped,
}

/// Blocks are known by their numbers.
#[derive(Default)]
struct Supernode {
    locations: Vec<Location>,
    dead: Vec<bool>,
    containers: BTreeMap<ContainerId, (Container, Vec<u32>)>,
    next: u32,
    rewritten_blocks: usize,
}

impl Supernode {
    fn store(&mut self, copies: &[(Address, Location)]) {
        let id = ContainerId { number: self.next, ..ContainerId::default() };
        self.next += 1;
        let (mut container, mut blocks) =
            (Container { first_origin: Origin(u32::MAX), ..Container::default() }, vec![]);
        for (Address([a, b, c, d, ..]), _, to) in rewritten(id, copies) {
            blocks.push(u32::from_le_bytes([a, b, c, d]));
            self.locations[blocks[blocks.len() - 1] as usize] = to;
            container.first_origin = container.first_origin.min(to.origin);
            container.last_origin = container.last_origin.max(to.origin);
        }
        self.containers.insert(id, (container, blocks));
    }

    fn copy_of(&self, block: u32) -> (Address, Location) {
        let mut address = Address([0; 32]);
        address.0[..4].copy_from_slice(&block.to_le_bytes());
        (address, self.locations[block as usize])
    }

    fn live(&self, id: &ContainerId) -> impl Iterator<Item = u32> {
        self.containers[id].1.iter().copied().filter(|block| !self.dead[*block as usize])
    }

    fn rewrite(&mut self, sources: &[ContainerId], layout: Layout) {
        let copies: Vec<_> = sources.iter().flat_map(|id| self.live(id)).map(|block| self.copy_of(block)).collect();
        sources.iter().for_each(|id| drop(self.containers.remove(id)));
        self.rewritten_blocks += copies.len();
        match layout {
            Layout::AsArrived => self.store(&copies),
            _ => lay_out(copies, sources.len(), length()).iter().for_each(|part| self.store(part)),
        }
    }

    /// What the leader does between two nights.
    fn tidy(&mut self, layout: Layout) {
        let live = |id: &ContainerId| (*id, self.live(id).count());
        let wasteful = |(id, live): &(ContainerId, usize)| live * 4 <= self.containers[id].1.len() * 3;
        let mut wasteful: Vec<_> = self.containers.keys().map(live).filter(wasteful).collect();
        if layout == Layout::Regrouped {
            wasteful.sort_by_key(|(id, _)| by_span(&self.containers[id].0));
        }
        let mut room = 0;
        let mut packs: Vec<Vec<_>> = Vec::new();
        for (id, live) in wasteful {
            if packs.is_empty() || live > room {
                packs.push(Vec::new());
                room = blocks_in_a_container();
            }
            room = room.saturating_sub(live);
            packs.last_mut().expect("one was pushed").push(id);
        }
        packs.iter().for_each(|sources| self.rewrite(sources, layout));
        while let (Layout::Regrouped, groups @ [_, ..]) = (layout, &self.groups()[..]) {
            groups.iter().for_each(|sources| self.rewrite(sources, layout));
        }
    }

    fn groups(&self) -> Vec<Vec<ContainerId>> {
        groups(self.containers.iter().map(|(id, (container, _))| (*id, *container)).collect())
    }

    /// One peer's reads and bytes. It is asked for a batch at a time, and keeps the last few extents of each stream.
    fn restore(&self, stream: &[u32], batch_bytes: u64, extent: u32, cached: usize) -> (u64, u64) {
        let (mut reads, mut bytes, mut cache) = (0, 0, VecDeque::new());
        for batch in stream.chunks((batch_bytes / SPACING_BYTES).max(1) as usize) {
            let mut wanted = Vec::new();
            for at in batch.iter().map(|block| self.locations[*block as usize]) {
                for extent in (at.offset / extent..=(at.end() - 1) / extent).map(|number| (at.container, number)) {
                    match cache.iter().position(|other| *other == extent) {
                        Some(place) => drop(cache.remove(place)),
                        None => wanted.push(extent),
                    }
                    cache.push_front(extent);
                    cache.truncate(cached);
                }
            }
            wanted.sort_unstable();
            for run in wanted.chunk_by(|a, b| a.0 == b.0 && (b.1 - a.1).saturating_sub(1) * extent < 256 << 10) {
                (reads, bytes) = (reads + 1, bytes + u64::from((run[run.len() - 1].1 - run[0].1 + 1) * extent));
            }
        }
        (reads, bytes)
    }
}

fn length() -> u32 {
    Settings::default().container_length()
}

fn blocks_in_a_container() -> usize {
    (length() / LEAF.fragment_bytes()) as usize
}

fn dice(numbers: [u64; 3]) -> u64 {
    xxh3_64(numbers.map(u64::to_le_bytes).as_flattened())
}

fn report(layout: Layout, night: u64, supernode: &Supernode, streams: &[Vec<u32>]) {
    let moves = supernode.rewritten_blocks as f64 / supernode.locations.len() as f64;
    println!("{layout:?}, night {night}: each block has been rewritten {moves:.2} times");
    let mebibytes = streams.iter().map(Vec::len).sum::<usize>() as f64 / 16.0;
    for (name, batch_bytes, extent, cached) in [
        ("16 MiB ahead", 16 << 20, 4 << 10, 0),
        ("1 GiB ahead", 1 << 30, 4 << 10, 0),
        ("16 GiB ahead", 16 << 30, 4 << 10, 0),
        ("128 KiB around, 16 cached", 16 << 20, 128 << 10, 16),
        ("256 KiB around, 4 cached", 16 << 20, 256 << 10, 4),
        ("256 KiB around, 16 cached", 16 << 20, 256 << 10, 16),
        ("512 KiB around, 16 cached", 16 << 20, 512 << 10, 16),
    ] {
        let costs = streams.iter().map(|stream| supernode.restore(stream, batch_bytes, extent, cached));
        let (reads, bytes) = costs.fold((0, 0), |sum, (reads, bytes)| (sum.0 + reads, sum.1 + bytes));
        let [reads, bytes] = [reads, bytes].map(|count| (count * QUORUM as u64) as f64 / mebibytes);
        let rate = DISKS * 1.048_576e-3 / (reads / 100.0 + bytes / 150e6);
        println!("  {name:26} {reads:6.1} reads and {:5.1} MiB for each MiB; {rate:5.1} GB/s", bytes / 1_048_576.0);
    }
}

fn main() {
    let weight = |stream: u64| ((stream + 1) as f64).powf(-0.75);
    let scale = 400e12 / SPACING_BYTES as f64 / (0..STREAMS).map(weight).sum::<f64>();
    for layout in [Layout::AsArrived, Layout::SortedInEachContainer, Layout::Regrouped] {
        let mut streams: Vec<_> = (0..STREAMS).map(|stream| vec![0; (weight(stream) * scale) as usize]).collect();
        let (mut supernode, mut replaced) = (Supernode::default(), VecDeque::new());
        for night in 0..=NIGHTS {
            let (mut arrivals, mut old) = (Vec::new(), Vec::new());
            for (stream, blocks) in (0..).zip(&mut streams) {
                let (start, count) = (Origin(dice([stream, u64::MAX, 0]) as u32), blocks.len() as u64);
                for (place, block) in (0..).zip(blocks) {
                    let roll = dice([stream, place, night]);
                    if night == 0 || roll.is_multiple_of(20) {
                        old.extend((night > 0).then_some(*block));
                        *block = supernode.locations.len() as u32;
                        arrivals.push(((place << 32 | roll >> 32) / count, *block));
                        let (container, origin) = (ContainerId::default(), start.after(place * SPACING_BYTES));
                        supernode.locations.push(Location { container, offset: 0, payload: LEAF, origin });
                        supernode.dead.push(false);
                    }
                }
            }
            arrivals.sort_unstable();
            for arrivals in arrivals.chunks(blocks_in_a_container()) {
                let mut copies: Vec<_> = arrivals.iter().map(|(_, block)| supernode.copy_of(*block)).collect();
                if layout == Layout::SortedInEachContainer {
                    copies.sort_by_key(|(_, location)| location.origin);
                }
                supernode.store(&copies);
            }
            replaced.push_back(old);
            for expired in replaced.drain(..replaced.len().saturating_sub(KEPT_NIGHTS - 1)).flatten() {
                supernode.dead[expired as usize] = true;
            }
            supernode.tidy(layout);
            if night.is_multiple_of(NIGHTS / 2) {
                report(layout, night, &supernode, &streams);
            }
        }
    }
}
