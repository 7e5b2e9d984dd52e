//! What one supernode's index costs, with entries like those of real blocks of 64 KiB.
//!
//! `cargo run --release -p gridvault-protocol --example index_cost -- BLOCKS [HOMES]`
//!
//! HOMES says where the blocks lie: `exact` (the default), `bundles`, `sparse` or `one`. See [`Homes`].
//!
//! Memory is what the process has resident, so it includes what the allocator wastes.

use std::{ops::Bound, sync::LazyLock, time::Instant};

use gridvault_block::{Address, Codec, Domain, Height, Home, Subtree};
use gridvault_protocol::{
    checkpoint::{Delta, Reader, Run, Writer},
    erasure::Payload,
    limits::PIECE_BYTES,
    manifest::{ContainerId, Link, Location, Manifest, Record, RefCount, Shape},
    map::{DiskId, Holder, NodeId, Position, Term},
    prefix::Prefix,
    state::State,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// As in a grid of 16 supernodes, where each has 4,096 homes.
const PREFIX: &str = "1011";
const BATCH_BLOCKS: u64 = 128;
const LOOKUPS: u64 = 1 << 20;

enum Homes {
    /// Each block has a home of its own.
    Exact,
    /// Every 64 blocks share a home.
    Bundles,
    /// Every 1,500 blocks share a home, so that a page of the index has a few dense clusters far apart.
    Sparse,
    /// All blocks have one home.
    One,
}

static HOMES: LazyLock<Homes> = LazyLock::new(|| match std::env::args().nth(2).as_deref() {
    None | Some("exact") => Homes::Exact,
    Some("bundles") => Homes::Bundles,
    Some("sparse") => Homes::Sparse,
    Some("one") => Homes::One,
    Some(other) => panic!("there are no homes called {other}"),
});

fn address(number: u64) -> Address {
    let words = [0, 1, 2, 3].map(|seed| xxh3_64_with_seed(&number.to_le_bytes(), seed).to_le_bytes());
    let home = match *HOMES {
        Homes::Exact => xxh3_64_with_seed(&number.to_le_bytes(), 6),
        Homes::Bundles => xxh3_64_with_seed(&(number / 64).to_le_bytes(), 6),
        Homes::Sparse => xxh3_64_with_seed(&(number / 1500).to_le_bytes(), 6),
        Homes::One => 0,
    };
    let home = Home((0b1011 << 12 | home as u16 >> 4).to_be_bytes());
    Address(words.as_flattened().try_into().expect("four words")).at(home)
}

/// Leaves of 16 to 112 KiB, which compress to between a quarter and all of that, and a pointer block for every 64.
fn block(number: u64) -> (Shape, Location) {
    let digest = block_digest(number);
    let data_bytes = (16 << 10) + (digest % (96 << 10)) as u32;
    let payload = Payload {
        codec: Codec::Zstd,
        parity: gridvault_api::Parity::Three,
        data_bytes,
        compressed_bytes: data_bytes / (1 + (digest >> 62) as u32),
        digest,
        stripe: None,
    };
    let container = ContainerId { term: Term(1 + number / 200_000), number: (number % 200_000 / 2000) as u32 };
    let offset = (number % 2000) as u32 * 3700;
    let (subtree, children) = match number % 64 {
        0 => (Subtree { height: Height(1), bytes: 4 << 20 }, Some([].into())),
        _ => (Subtree::leaf(data_bytes.into()), None),
    };
    (Shape { domain: Domain::SHARED, subtree, children }, Location { container, offset, payload })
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
    time("a hit", LOOKUPS, || {
        stored.clone().for_each(|it| assert_eq!(digest_of(&address(it)), Some(block_digest(it))))
    });
    // A miss is at the home of a stored block, or it would often fall between two pages.
    let missing = stored.map(|it| address(blocks + it).at(address(it).home()));
    time("a miss", LOOKUPS, || missing.for_each(|it| assert_eq!(digest_of(&it), None)));
}

fn block_digest(number: u64) -> u64 {
    xxh3_64_with_seed(&number.to_le_bytes(), 4)
}

fn apply(state: &mut State, records: Vec<Record>) {
    let link =
        Link { position: Position { term: Term(1), number: state.position.number + 1 }, previous: state.position };
    // Hold a snapshot, as a leader's readers do, so that the cost of copy-on-write is measured.
    let _snapshot = state.clone();
    state.apply(&Manifest { link, records });
}

fn main() {
    let blocks = std::env::args().nth(1).and_then(|blocks| blocks.parse().ok()).expect("a number of blocks");
    let empty = resident_bytes();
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
    time("a reference count", blocks, || {
        let mut from = Bound::Unbounded;
        while let ref_counts @ [.., (last, _)] = &counted(&state, from)[..] {
            from = Bound::Excluded(*last);
            apply(&mut state, vec![Record::RoundResult { epoch, ref_counts: ref_counts.to_vec(), last: false }]);
        }
    });
    memory("with a round result on all", &state);
    for _ in 0..8 {
        let (epoch, ref_counts) = (state.epoch(), Vec::new());
        let records = vec![
            Record::RoundResult { epoch, ref_counts, last: true },
            Record::Advance { epoch: epoch.next(), kill: true },
        ];
        time("an advance, for a block", blocks, || apply(&mut state, records));
        // Each of the first batches of an epoch may rebuild a segment of the index.
        let batches = blocks / 4096;
        time("an empty batch after it", batches, || (0..batches).for_each(|_| apply(&mut state, Vec::new())));
    }
    memory("eight epochs later", &state);

    let (mut writer, mut file) =
        (Writer::new(0, state.clone(), Reader::default(), 0, Delta::default()).expect("no I/O"), Vec::new());
    let checkpoint = time("writing a checkpoint", blocks, || {
        loop {
            let (piece, checkpoint) =
                writer.piece(&|_: &Run, _, _| unreachable!("it is the first"), PIECE_BYTES).expect("no reads");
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
    let holder = Holder { node: NodeId(0), disk: DiskId(0) };
    let open = Record::BeginTerm { prefix: child, peers: Box::new([holder; _]), previous_acknowledged: true };
    time("counting a child's blocks on 16 threads", blocks, || {
        let index = &state.index;
        std::thread::scope(|scope| {
            child.parts(4).into_iter().for_each(|part| drop(scope.spawn(move || index.recount(part))))
        });
    });
    time("narrowing it to a child", blocks, || apply(&mut state, vec![open]));
}

fn counted(state: &State, from: Bound<Address>) -> Vec<(Address, RefCount)> {
    let blocks = state.index.range((from, Bound::Unbounded)).take(1 << 15);
    blocks.map(|(address, _)| (address, RefCount { count: 1, counted: true, condemned: None })).collect()
}
