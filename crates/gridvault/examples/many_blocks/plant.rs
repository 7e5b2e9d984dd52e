//! Laying blocks straight on the disks of a grid that has been stopped, with the code by which a leader would.
//!
//! A block takes about 90 bytes of checkpoint on each of 12 disks, so 200 million need over 200 GB. Here each
//! checkpoint is one file with 12 names. The nodes cannot tell.

use std::{
    collections::BTreeMap,
    fs,
    io::Write,
    iter::{from_fn, repeat_with},
    path::{Path, PathBuf},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
};

use anyhow::{Context, Result};
use gridvault_block::{Address, Block, Compressed, Domain, Height, MAX_DATA_BYTES, Subtree};
use gridvault_node::inspect::Inspector;
use gridvault_os::OsDisk;
use gridvault_platform::Disk;
use gridvault_protocol::{
    SLOTS,
    checkpoint::{Delta, Reader, Run, Writer},
    erasure::Encoded,
    frame,
    limits::PIECE_BYTES,
    manifest::{ContainerId, Link, Location, MAX_CONTAINER_BLOCKS, Manifest, Record, Shape},
    map::Position,
    prefix::Prefix,
    state::State,
};

use crate::trees::{self, FAN_OUT, top_of};

const BLOCKS_IN_A_CONTAINER: usize = 8;

/// One supernode, which must have had no blocks.
struct Bed {
    state: State,
    /// Only the pointer blocks, since a first run takes its entries from the state.
    delta: Delta,
    /// Where each slot's owner keeps the chain.
    folders: Vec<PathBuf>,
    containers: u32,
}

fn beds(dir: &Path) -> Result<BTreeMap<Prefix, Mutex<Bed>>> {
    let mut disks = BTreeMap::new();
    for node in fs::read_dir(dir.join("data"))?.flatten() {
        for path in (1..).map(|number| node.path().join(format!("disk-{number}"))).take_while(|path| path.exists()) {
            let disk = Inspector::recover(OsDisk::open(&path)?.files())?;
            disks.insert(disk.id().context("a disk has no identity")?, (path, disk));
        }
    }
    let maps = disks.values().filter_map(|(_, disk)| disk.saved_map());
    let map = maps.max_by_key(|map| map.version).context("no disk has a map")?;
    _ = trees::SALT.set(map.salt_of(Domain::SHARED));
    let mut beds = BTreeMap::new();
    for (prefix, supernode) in &map.supernodes {
        let state = disks[&supernode.leading_slot().owner.disk].1.state(*prefix)?.context("a leader has no log")?;
        let folders = supernode.slots.iter().map(|slot| disks[&slot.owner.disk].0.join(format!("chains/p{prefix}")));
        beds.insert(
            *prefix,
            Mutex::new(Bed { state, delta: Delta::default(), folders: folders.collect(), containers: 0 }),
        );
    }
    Ok(beds)
}

/// Gives each supernode so many containers. All those of a slot are one file under many names, whose fragments pass a
/// scrub. The blocks have made-up addresses, so no client can read them.
pub fn plant_containers(dir: &Path, containers: u32) -> Result<()> {
    let encoded = Encoded::new(&Compressed::raw(vec![7; MAX_DATA_BYTES].into()), Default::default());
    let subtree = Subtree { height: Height(0), bytes: MAX_DATA_BYTES as u64 };
    let shape = Shape { domain: Domain::SHARED, subtree, children: None };
    let fill = |prefix: Prefix, mut bed: Bed| {
        let home =
            repeat_with(|| Address(rand::random())).find(|it| prefix.contains(it)).expect("it has no end").home();
        let first = ContainerId { term: bed.state.position.term, number: 0 };
        for number in 0..containers {
            let block = |_| (Address(rand::random()).at(home), shape.clone(), encoded.clone());
            let blocks = Vec::from_iter((0..BLOCKS_IN_A_CONTAINER).map(block));
            if number == 0 {
                bed.add_container(&blocks)?;
                continue;
            }
            let container = bed.record(&blocks)?;
            (0..SLOTS).try_for_each(|slot| fs::hard_link(bed.file(first, slot), bed.file(container, slot)))?;
        }
        bed.seal()
    };
    let beds = Mutex::new(beds(dir)?.into_iter());
    let next = || beds.lock().expect("nothing has panicked").next();
    let work = || from_fn(next).try_for_each(|(prefix, bed)| fill(prefix, bed.into_inner().expect("it is unused")));
    all_at_once((0..thread::available_parallelism()?.get()).map(|_| &work))
}

pub fn plant(dir: &Path, backups: u64) -> Result<()> {
    let (beds, next) = (beds(dir)?, AtomicU64::new(0));
    let sow = || {
        while let backup = next.fetch_add(1, Relaxed)
            && backup < backups
        {
            let mut shares = BTreeMap::<Prefix, Vec<_>>::new();
            let mut add = |height: u8, block: Block| {
                let (address, bytes) = (block.address(trees::salt()), 9 * FAN_OUT.pow(height.into()));
                let children = (height > 0).then(|| block.children.into());
                let shape =
                    Shape { domain: Domain::SHARED, subtree: Subtree { height: Height(height), bytes }, children };
                let prefix = *beds.keys().find(|it| it.contains(&address)).expect("they cover every address");
                shares.entry(prefix).or_default().push((
                    address,
                    shape,
                    Encoded::new(&Compressed::raw(block.data), Default::default()),
                ));
            };
            let top = top_of(backup, |tree| {
                let levels = [tree.leaves, tree.pointers, vec![tree.top]].into_iter().zip(0..);
                levels.for_each(|(blocks, height)| blocks.into_iter().for_each(|block| add(height, block)));
            });
            add(3, top);
            // Or every thread would wait for the same supernode.
            let mut shares: Vec<_> = shares.into_iter().collect();
            shares.sort_by_cached_key(|_| rand::random::<u32>());
            for (prefix, blocks) in shares {
                let mut bed = beds[&prefix].lock().expect("nothing has panicked");
                blocks.chunks(MAX_CONTAINER_BLOCKS as usize).try_for_each(|blocks| bed.add_container(blocks))?;
            }
        }
        Ok(())
    };
    all_at_once((0..thread::available_parallelism()?.get()).map(|_| &sow))?;
    all_at_once(beds.into_values().map(|bed| || bed.into_inner().expect("nothing has panicked").seal()))
}

fn all_at_once(jobs: impl Iterator<Item = impl FnOnce() -> Result<()> + Send>) -> Result<()> {
    thread::scope(|scope| {
        let threads: Vec<_> = jobs.map(|job| scope.spawn(job)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("nothing has panicked"))
    })
}

impl Bed {
    fn add_container(&mut self, blocks: &[(Address, Shape, Encoded)]) -> Result<()> {
        let container = self.record(blocks)?;
        for slot in 0..SLOTS {
            let fragments: Vec<_> = blocks.iter().map(|(_, _, encoded)| encoded.fragment(slot)).collect();
            fs::write(self.file(container, slot), fragments.concat())?;
        }
        Ok(())
    }

    fn file(&self, ContainerId { term, number }: ContainerId, slot: usize) -> PathBuf {
        self.folders[slot].join(format!("container-{term}-{number}.{slot}"))
    }

    /// Adds a container to the state.
    fn record(&mut self, blocks: &[(Address, Shape, Encoded)]) -> Result<ContainerId> {
        let (previous, mut offset) = (self.state.position, 0);
        let container = ContainerId { term: previous.term, number: self.containers };
        self.containers += 1;
        let record = |(address, shape, encoded): &(_, Shape, Encoded)| {
            let location = Location { container, offset, payload: encoded.payload };
            offset = location.end();
            Record::Block { address: *address, shape: shape.clone(), location, oldest_receipt: None }
        };
        let link = Link { position: Position { number: previous.number + 1, ..previous }, previous };
        let mut manifest = Manifest { link, records: blocks.iter().map(record).collect() };
        self.state.apply(&manifest);
        manifest.records.retain(|record| matches!(record, Record::Block { shape, .. } if shape.has_children()));
        self.delta.scan(&manifest)?;
        Ok(container)
    }

    fn seal(mut self) -> Result<()> {
        let previous = self.state.position;
        let link = Link { position: Position { number: previous.number + 1, ..previous }, previous };
        self.state.apply(&Manifest { link, records: vec![Record::CloseContainer] });
        let mut writer = Writer::new(0, self.state, Reader::default(), 0, self.delta)?;
        let path = self.folders[0].join("run-0");
        let mut file = fs::File::create(&path)?;
        let checkpoint = loop {
            let (piece, checkpoint) =
                writer.piece(&|_: &Run, _, _| unreachable!("there are no older runs"), PIECE_BYTES)?;
            file.write_all(&piece)?;
            if checkpoint.is_some() {
                break checkpoint;
            }
        };
        self.folders[1..].iter().try_for_each(|folder| fs::hard_link(&path, folder.join("run-0")))?;
        Ok(self.folders.iter().try_for_each(|folder| fs::write(folder.join("log"), frame::encode(&checkpoint)))?)
    }
}
