//! This node's copy of the cluster map, and the promise that fences off maps from an old registry (R8).
//!
//! A rebuild of the registry works like the first phase of Paxos: it asks each node to promise it a generation. From
//! then on the node rejects maps of lower generations.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use gridvault_api::{Program, TokenKey};
use gridvault_block::ReceiptKey;
use gridvault_protocol::{
    delta::MapDelta,
    lineage::Acceptor,
    map::{GridId, Map},
};
use gridvault_wire::Fault;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use crate::wait::first_where;

/// No real rebuild is this many generations ahead of a node's map. Without a limit, one bad request could use up all
/// the generations.
const MAX_GENERATIONS_AHEAD: u64 = 1 << 24;
const NEWS_ARRIVES_WITHIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct LocalMap {
    /// What this node runs. It takes no map of a level that this does not speak (R26).
    pub program: Program,
    /// That of the node's first disk to have one, or else of its first map. A disk whose map has rotted has one too.
    grid: OnceLock<GridId>,
    /// `None` until the node has joined a grid.
    map: watch::Sender<Option<Arc<Map>>>,
    /// The highest generation promised to a rebuild of the registry. Stays locked while a map is being accepted.
    promised: Mutex<u64>,
    secret: Option<TokenKey>,
    /// The version that was last taken from a disk, and when.
    recovered: Mutex<Option<(u64, Instant)>>,
}

impl LocalMap {
    pub fn new(program: Program, secret: Option<TokenKey>) -> Self {
        Self { program, secret, ..Self::default() }
    }

    /// The key that signs receipts. The map alone must not give it away: every drive has the map, and drives get retired.
    pub fn receipt_key(&self, map: &Map) -> ReceiptKey {
        self.secret.as_ref().map_or_else(|| map.receipt_key.clone(), |secret| secret.receipt_key(&map.receipt_key))
    }

    pub fn grid(&self) -> Option<GridId> {
        self.grid.get().copied()
    }

    /// Makes `grid` this node's, unless it has one. Returns whether the node is of that grid.
    pub fn bind(&self, grid: GridId) -> bool {
        *self.grid.get_or_init(|| grid) == grid
    }

    pub fn current(&self) -> Result<Arc<Map>, Fault> {
        self.map.borrow().clone().ok_or_else(|| {
            Fault::NotNow(
                "the node has not yet joined a grid; a new grid is made by `gridvault coordinator form`".into(),
            )
        })
    }

    /// Returns the current map if it passes `test`, or else waits for a map that does.
    pub async fn wait_until(&self, test: impl Fn(&Map) -> bool) -> Arc<Map> {
        first_where(&self.map, |map| test(map)).await
    }

    pub async fn newer_than(&self, version: u64) -> Arc<Map> {
        self.wait_until(|map| map.version > version).await
    }

    /// A saved map may be days old. So just after a start, this gives the grid a moment to send a newer one.
    pub async fn await_news(&self) {
        let Some((version, at)) = *self.recovered.lock() else { return };
        drop(timeout_at(at + NEWS_ARRIVES_WITHIN, self.newer_than(version)).await);
    }

    pub fn subscribe(&self) -> watch::Receiver<Option<Arc<Map>>> {
        self.map.subscribe()
    }

    /// The current map's id and the promise, which together decide which maps this node accepts.
    pub fn acceptor(&self) -> Acceptor {
        self.acceptor_with(*self.promised.lock())
    }

    fn acceptor_with(&self, promised: u64) -> Acceptor {
        Acceptor { map: self.current().map(|map| map.id()).unwrap_or_default(), promised }
    }

    /// R8: a map is accepted only if it is of this node's grid, descends from the current map, and breaks no promise.
    pub fn offer(&self, offered: Arc<Map>) {
        let promised = self.promised.lock();
        if self.program.speaks(offered.level)
            && self.acceptor_with(*promised).takes(&offered)
            && self.bind(offered.grid)
        {
            self.map.send_replace(Some(offered));
        }
    }

    /// Restores the map and the promise that one disk has saved. A node accepts maps in version order, so the highest
    /// version on any of its disks is the latest.
    pub fn recover(&self, saved: Option<Arc<Map>>, saved_promise: u64) {
        let mut promised = self.promised.lock();
        *promised = saved_promise.max(*promised);
        if let Some(saved) = saved.filter(|saved| saved.version > self.acceptor_with(*promised).map.version) {
            *self.recovered.lock() = Some((saved.version, Instant::now()));
            self.map.send_replace(Some(saved));
        }
    }

    /// Promises `generation` to a rebuild, unless this node already knows of a generation as high. Returns the state
    /// from before the promise. The caller must save the promise to disk before it answers.
    pub fn promise(&self, generation: u64) -> Result<Acceptor, Fault> {
        let mut promised = self.promised.lock();
        if generation > self.current()?.generation() + MAX_GENERATIONS_AHEAD {
            return Err(Fault::Malformed("the generation is too far ahead".into()));
        }
        let before = self.acceptor_with(*promised);
        if generation > before.highest_generation() {
            *promised = generation;
        }
        Ok(before)
    }

    /// Applies the deltas that are new to this node, if they follow on from its map. Returns the resulting version.
    pub fn apply_deltas(&self, deltas: &[Arc<MapDelta>]) -> u64 {
        let Ok(map) = self.current() else { return 0 };
        let unseen = || deltas.iter().map(Arc::as_ref).skip_while(|delta| delta.base() < map.version);
        if let Some(changed) = unseen().next().and_then(|_| Map::clone(&map).with_deltas(unseen())) {
            self.offer(Arc::new(changed));
        }
        self.current().map_or(0, |map| map.version)
    }
}
