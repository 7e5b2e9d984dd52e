//! Turns a source into hashed leaves, on as many cores as it can feed.
//!
//! Each cut depends on the one before, but cutting is quick. So a job reads and cuts its portion, starts the next job,
//! and then hashes what is still in its core's cache. No thread ever waits for another. Reading takes longer than
//! cutting, so where a source can be read at any place, a job does that before its turn has come.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use gridvault_block::{Address, Domain, Subtree};
use gridvault_platform::{Completion, Host, completion};
use parking_lot::Mutex;

use super::source::{Fetch, Piece, Portion, Source};
use crate::{Client, Options, Result, chunking::Cutter, tree::Child};

/// Enough cores to hash as fast as one can read.
const MAX_JOBS: usize = 3;

/// A leaf and its data, or else a subtree that is already stored.
pub(crate) struct Leaf {
    pub child: Child,
    pub data: Option<Bytes>,
}

impl Leaf {
    pub fn new(domain: Domain, data: Bytes) -> Self {
        let subtree = Subtree { height: 0, bytes: data.len() as u64 };
        Self { child: Child { address: Address::of(domain, &[], &data), subtree }, data: Some(data) }
    }
}

/// The leaves of `first` and of all that follows it in `source`, in order.
pub(super) fn leaves<'a>(
    client: &'a Client,
    domain: Domain,
    first: Portion,
    source: &'a mut Source<'_>,
) -> impl Stream<Item = Result<Vec<Leaf>>> + Send + 'a {
    let turns = Turns { idle: Some(Cutter::new(client.options.chunking)), next: 0, waiting: BTreeMap::new() };
    let line = Arc::new(Line { host: client.host.clone(), domain, turns: Mutex::new(turns), has_ended: false.into() });
    let jobs = stream::unfold((line, 0, Some(first), source), move |(line, number, first, source)| async move {
        let reads_ahead = first.is_none() && matches!(source, Source::Seekable { .. });
        let fetch: Fetch = match first {
            Some(first) => Box::new(|| Ok(first)),
            None => source.next().await?,
        };
        let (finish, finished) = completion();
        match reads_ahead {
            true => line.read_and_join(number, Turn { fetch, finish }),
            false => line.join(number, Turn { fetch, finish }),
        }
        Some((finished, (line, number + 1, None, source)))
    });
    jobs.buffered((client.options.window_bytes / 3 / client.options.job_bytes()).clamp(1, MAX_JOBS))
}

impl Options {
    /// How much to give one core at a time. Waking a thread costs as much as hashing some hundred KiB.
    pub(super) fn job_bytes(&self) -> usize {
        let leaf_bytes = self.chunking.mean_leaf_bytes();
        (self.window_bytes / 3 / MAX_JOBS).clamp(16 * leaf_bytes, 64 * leaf_bytes)
    }

    /// A good size for the pieces of a source.
    pub fn piece_bytes(&self) -> usize {
        self.job_bytes().min(2 << 20)
    }
}

/// The jobs of one stream, in line for its cutter.
struct Line {
    host: Arc<dyn Host>,
    domain: Domain,
    turns: Mutex<Turns>,
    /// A file that grows may have more past the place where it was seen to end, and that would leave a gap.
    has_ended: AtomicBool,
}

struct Turns {
    /// Here only while the job whose turn it is has not joined.
    idle: Option<Cutter>,
    next: u64,
    waiting: BTreeMap<u64, Turn>,
}

impl Turns {
    fn begin(&mut self) -> Option<(Turn, Cutter)> {
        let cutter = self.idle.take_if(|_| self.waiting.contains_key(&self.next))?;
        let turn = self.waiting.remove(&self.next)?;
        self.next += 1;
        Some((turn, cutter))
    }
}

struct Turn {
    fetch: Fetch,
    finish: Completion<Result<Vec<Leaf>>>,
}

impl Line {
    fn join(self: &Arc<Self>, number: u64, turn: Turn) {
        self.start(self.change(|turns| drop(turns.waiting.insert(number, turn))));
    }

    /// Its turn has usually come by the time that it has read, and then it goes on with the same core.
    fn read_and_join(self: &Arc<Self>, number: u64, Turn { fetch, finish }: Turn) {
        let line = self.clone();
        self.host.compute_boxed(Box::new(move || {
            let portion = fetch();
            let turn = Turn { fetch: Box::new(|| portion), finish };
            if let Some((turn, cutter)) = line.change(|turns| drop(turns.waiting.insert(number, turn))) {
                line.take(turn, cutter);
            }
        }));
    }

    /// Returns the turn that can begin because of it.
    fn change(&self, change: impl FnOnce(&mut Turns)) -> Option<(Turn, Cutter)> {
        let mut turns = self.turns.lock();
        change(&mut turns);
        turns.begin()
    }

    fn start(self: &Arc<Self>, turn: Option<(Turn, Cutter)>) {
        if let Some((turn, cutter)) = turn {
            let line = self.clone();
            self.host.compute_boxed(Box::new(move || line.take(turn, cutter)));
        }
    }

    fn take(self: &Arc<Self>, Turn { fetch, finish }: Turn, mut cutter: Cutter) {
        if !finish.is_awaited() {
            return;
        }
        let cut = fetch().map(|portion| match self.has_ended.fetch_or(portion.is_last, Relaxed) {
            true => Vec::new(),
            false => cut(&mut cutter, portion),
        });
        self.start(self.change(|turns| turns.idle = Some(cutter)));
        finish.send(cut.map(|cut| hash(self.domain, cut)));
    }
}

/// Returns pieces of which each is one leaf, or is stored.
fn cut(cutter: &mut Cutter, portion: Portion) -> Vec<Piece> {
    let (mut cut, mut leaves) = (Vec::new(), Vec::new());
    for piece in portion.pieces {
        match &piece {
            Piece::Data(data) => cutter.push(data.clone(), &mut leaves),
            Piece::Cut | Piece::Stored(_) => cutter.finish(&mut leaves),
            Piece::Omission => {}
        }
        cut.extend(leaves.drain(..).map(Piece::Data));
        cut.extend(matches!(piece, Piece::Stored(_)).then_some(piece));
    }
    cut
}

fn hash(domain: Domain, cut: Vec<Piece>) -> Vec<Leaf> {
    let mut leaves: Vec<Leaf> = Vec::with_capacity(cut.len());
    for piece in cut {
        leaves.push(match (piece, leaves.last()) {
            // Comparing is far cheaper than hashing, and a run of one byte gives the same leaf again and again.
            (Piece::Data(data), Some(last)) if last.data.as_ref() == Some(&data) => {
                Leaf { child: last.child, data: Some(data) }
            }
            (Piece::Data(data), _) => Leaf::new(domain, data),
            (Piece::Stored(child), _) => Leaf { child, data: None },
            (Piece::Cut | Piece::Omission, _) => continue,
        });
    }
    leaves
}
