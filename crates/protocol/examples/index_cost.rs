//! What one supernode's index costs, with entries like those of real blocks of 64 KiB.
//!
//! `cargo run --release -p gridvault-protocol --example index_cost -- BLOCKS [packed|tree|disk]`
//!
//! Memory is what the process has resident, so it includes what the allocator wastes. `tree` is a persistent map of
//! plain structs. `disk` keeps sorted runs in files, and only a Bloom filter and the first key of each page in memory.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{BufWriter, Write},
    os::unix::fs::FileExt,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Instant,
};

use gridvault_block::{Address, Codec, Domain, Origin, Subtree};
use gridvault_protocol::{
    checkpoint::{Delta, Reader, Run, Writer},
    coding::Payload,
    manifest::{ContainerId, Link, Location, Manifest, Record, Shape, Tally},
    map::{Position, Term},
    prefix::Prefix,
    state::State,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// As in a grid of 256 supernodes.
const PREFIX: &str = "10110010";
const BATCH_BLOCKS: u64 = 128;
const LOOKUPS: u64 = 1 << 20;

fn address(number: u64) -> Address {
    let words = [0, 1, 2, 3].map(|seed| xxh3_64_with_seed(&number.to_le_bytes(), seed).to_le_bytes());
    let mut address = Address(words.as_flattened().try_into().expect("four words"));
    address.0[0] = 0b1011_0010;
    address
}

/// Leaves of 16 to 112 KiB, which pack to between a quarter and all of that, and a pointer block for every 64.
fn block(number: u64) -> (Shape, Location) {
    let digest = xxh3_64_with_seed(&number.to_le_bytes(), 4);
    let data_bytes = (16 << 10) + (digest % (96 << 10)) as u32;
    let payload =
        Payload { codec: Codec::Zstd, data_bytes, packed_bytes: data_bytes / (1 + (digest >> 62) as u32), digest };
    let container = ContainerId { term: Term(1 + number / 200_000), number: (number % 200_000 / 2000) as u32 };
    let (offset, origin) = ((number % 2000) as u32 * 3700, Origin((digest >> 16) as u32));
    let (subtree, children) = match number % 64 {
        0 => (Subtree { height: 1, bytes: 4 << 20 }, Some([].into())),
        _ => (Subtree { height: 0, bytes: data_bytes.into() }, None),
    };
    (Shape { domain: Domain::SHARED, subtree, children }, Location { container, offset, payload, origin })
}

fn resident_bytes() -> f64 {
    let pages = std::fs::read_to_string("/proc/self/statm").ok().and_then(|it| it.split(' ').nth(1)?.parse().ok());
    pages.unwrap_or(f64::NAN) * 4096.0
}

/// Prints the time that `work` takes for each of `count` things.
fn time<T>(what: &str, count: u64, work: impl FnOnce() -> T) -> T {
    let (began, outcome) = (Instant::now(), work());
    println!("{what}: {:.0} ns each, {:.2?} in all", began.elapsed().as_nanos() as f64 / count as f64, began.elapsed());
    outcome
}

fn look_up(blocks: u64, digest_of: impl Fn(&Address) -> Option<u64>) {
    let stored = (0..LOOKUPS).map(|turn| xxh3_64_with_seed(&turn.to_le_bytes(), 5) % blocks);
    time("a hit", LOOKUPS, || stored.for_each(|it| assert_eq!(digest_of(&address(it)), Some(block_digest(it)))));
    time("a miss", LOOKUPS, || (blocks..blocks + LOOKUPS).for_each(|it| assert_eq!(digest_of(&address(it)), None)));
}

fn block_digest(number: u64) -> u64 {
    xxh3_64_with_seed(&number.to_le_bytes(), 4)
}

fn apply(state: &mut State, records: Vec<Record>) {
    let link =
        Link { position: Position { term: Term(1), number: state.position.number + 1 }, previous: state.position };
    // As in a leader, whose readers hold the state before.
    let _snapshot = state.clone();
    state.apply(&Manifest { link, records });
}

fn packed(blocks: u64, empty: f64) {
    let memory = |when: &str, state: &State| {
        let (resident, pages) = ((resident_bytes() - empty) / blocks as f64, state.index.memory_bytes() as f64);
        println!("{when}: {resident:.1} bytes a block, of which pages {:.1}", pages / blocks as f64);
    };
    let prefix: Prefix = PREFIX.parse().expect("it is one");
    let mut state = State { prefix, ..State::default() };
    time("an insertion", blocks, || {
        for first in (0..blocks).step_by(BATCH_BLOCKS as usize) {
            let record = |number| {
                let (shape, location) = block(number);
                Record::Block { address: address(number), shape, location, oldest_receipt: None }
            };
            apply(&mut state, (first..blocks.min(first + BATCH_BLOCKS)).map(record).collect());
        }
    });
    memory("all new", &state);
    look_up(blocks, |address| state.index.get(address).map(|entry| entry.location.payload.digest));

    let epoch = state.epoch();
    time("a tally", blocks, || {
        let mut from = std::ops::Bound::Unbounded;
        while let tallies @ [.., (last, _)] = &counted(&state, from)[..] {
            from = std::ops::Bound::Excluded(*last);
            apply(&mut state, vec![Record::Verdict { epoch, tallies: tallies.to_vec(), last: false }]);
        }
    });
    memory("with a verdict on all", &state);
    for _ in 0..8 {
        let (epoch, tallies) = (state.epoch(), Vec::new());
        let records =
            vec![Record::Verdict { epoch, tallies, last: true }, Record::Advance { epoch: epoch.next(), kill: true }];
        time("an advance, for a block", blocks, || apply(&mut state, records));
    }
    memory("eight epochs later", &state);

    let (mut writer, mut file) = (Writer::new(0, state.clone(), Reader::default(), 0, Delta::default()), Vec::new());
    let checkpoint = time("writing a checkpoint", blocks, || {
        loop {
            let (piece, checkpoint) = writer.piece(&|_: &Run, _, _| unreachable!("it is the first")).expect("no reads");
            file.extend(piece);
            if let Some(checkpoint) = checkpoint {
                break checkpoint;
            }
        }
    });
    let read = |_: &Run, offset: u64, length| Ok(file[offset as usize..][..length].to_vec());
    let loaded = time("loading it on one thread", blocks, || checkpoint.load(&read).expect("it is sound"));
    assert!(loaded == state);
    let [child, _] = prefix.children().expect("it is short");
    let holder = gridvault_protocol::map::Holder {
        node: gridvault_protocol::map::NodeId(0),
        disk: gridvault_protocol::map::DiskId(0),
    };
    let open = Record::Open { prefix: child, peers: Box::new([holder; _]), previous_acknowledged: true };
    time("narrowing it to a child", blocks, || apply(&mut state, vec![open]));
}

fn counted(state: &State, from: std::ops::Bound<Address>) -> Vec<(Address, Tally)> {
    let blocks = state.index.range((from, std::ops::Bound::Unbounded)).take(1 << 15);
    blocks.map(|(address, _)| (address, Tally { count: 1, counted: true, condemned: None })).collect()
}

// The other candidates.

fn tree(blocks: u64, empty: f64) {
    let (mut entries, mut touched) = (imbl::OrdMap::new(), imbl::OrdSet::new());
    time("an insertion", blocks, || {
        for first in (0..blocks).step_by(BATCH_BLOCKS as usize) {
            let _snapshot = (entries.clone(), touched.clone());
            for number in first..blocks.min(first + BATCH_BLOCKS) {
                entries.insert(address(number), (block(number), Tally::default()));
                touched.insert(address(number));
            }
        }
    });
    println!("all new: {:.1} bytes a block", (resident_bytes() - empty) / blocks as f64);
    look_up(blocks, |address| entries.get(address).map(|((_, location), _)| location.payload.digest));
}

const ROW_BYTES: usize = 64;
const PAGE_ROWS: usize = 64;
const MEMTABLE_ROWS: usize = 1 << 16;
static READS: AtomicU64 = AtomicU64::new(0);

type DiskRow = [u8; ROW_BYTES];

struct DiskRun {
    file: File,
    rows: usize,
    firsts: Vec<Address>,
    /// 16 bits a key, all of a key's in one word.
    filter: Vec<u64>,
}

impl DiskRun {
    fn write(count: usize, rows: impl Iterator<Item = DiskRow>) -> Self {
        let path = std::env::temp_dir().join(format!("index-cost-{}", std::process::id()));
        let file = File::options().read(true).write(true).create_new(true).open(&path).expect("a scratch file");
        std::fs::remove_file(path).expect("it is ours");
        let (mut firsts, mut filter, mut to) = (Vec::new(), vec![0; count / 4 + 1], BufWriter::new(&file));
        for (index, row) in rows.enumerate() {
            let address = Address(*row.first_chunk().expect("it begins with one"));
            firsts.extend((index % PAGE_ROWS == 0).then_some(address));
            let (word, bits) = Self::bits(&address, filter.len());
            filter[word] |= bits;
            to.write_all(&row).expect("there is room");
        }
        to.into_inner().expect("there is room");
        Self { file, rows: count, firsts, filter }
    }

    fn bits(address: &Address, words: usize) -> (usize, u64) {
        let word = u64::from_le_bytes(address.0[8..16].try_into().expect("a word")) % words as u64;
        (word as usize, address.0[16..22].iter().fold(0, |bits, byte| bits | 1 << (byte % 64)))
    }

    fn read(&self, first: usize, count: usize) -> Vec<DiskRow> {
        let mut rows = vec![[0; ROW_BYTES]; count.min(self.rows - first)];
        self.file.read_exact_at(rows.as_flattened_mut(), (first * ROW_BYTES) as u64).expect("it was written");
        rows
    }

    fn rows(&self) -> impl Iterator<Item = DiskRow> {
        (0..self.rows).step_by(4096).flat_map(|first| self.read(first, 4096))
    }

    fn get(&self, address: &Address) -> Option<DiskRow> {
        let (word, bits) = Self::bits(address, self.filter.len());
        (self.filter[word] & bits == bits).then_some(())?;
        let page = self.firsts.partition_point(|first| first <= address).checked_sub(1)?;
        READS.fetch_add(1, Relaxed);
        let rows = self.read(page * PAGE_ROWS, PAGE_ROWS);
        rows.binary_search_by(|row| row[..32].cmp(&address.0)).ok().map(|found| rows[found])
    }
}

fn disk(blocks: u64, empty: f64) {
    let (mut runs, mut recent) = (Vec::<DiskRun>::new(), BTreeMap::<Address, DiskRow>::new());
    time("an insertion", blocks, || {
        for number in 0..blocks {
            let mut row = [0; ROW_BYTES];
            row[..32].copy_from_slice(&address(number).0);
            row[32..40].copy_from_slice(&block(number).1.payload.digest.to_le_bytes());
            recent.insert(address(number), row);
            if recent.len() == MEMTABLE_ROWS {
                let mut new = DiskRun::write(recent.len(), std::mem::take(&mut recent).into_values());
                while let Some(old) = runs.pop_if(|old| old.rows <= 2 * new.rows) {
                    let (mut older, mut newer) = (old.rows().peekable(), new.rows().peekable());
                    let merged = std::iter::from_fn(move || {
                        older.next_if(|old| newer.peek().is_none_or(|new| old < new)).or_else(|| newer.next())
                    });
                    new = DiskRun::write(old.rows + new.rows, merged);
                }
                runs.push(new);
            }
        }
    });
    println!("all new: {:.1} bytes a block, in {} runs", (resident_bytes() - empty) / blocks as f64, runs.len());
    look_up(blocks, |address| {
        let row = recent.get(address).copied().or_else(|| runs.iter().rev().find_map(|run| run.get(address)))?;
        Some(u64::from_le_bytes(row[32..40].try_into().expect("a word")))
    });
    println!(
        "{:.3} reads for a hit and a miss, all from the kernel's cache",
        READS.load(Relaxed) as f64 / LOOKUPS as f64
    );
}

fn main() {
    let blocks = std::env::args().nth(1).and_then(|blocks| blocks.parse().ok()).expect("a number of blocks");
    match std::env::args().nth(2).as_deref() {
        Some("tree") => tree(blocks, resident_bytes()),
        Some("disk") => disk(blocks, resident_bytes()),
        _ => packed(blocks, resident_bytes()),
    }
}
