//! Keeps what has been copied of a key's trees from garbage collection, in case the sync is killed.
//!
//! Now and then the stored subtrees that have no parent yet are given one, and that an unfinished root. The next sync
//! never reads it: it only finds that those subtrees are hits.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use bytes::Bytes;
use gridvault_api::{Completeness, Facts, Key, NewBlock, Retention};
use gridvault_block::{Address, Compressed, MAX_CHILDREN, Receipt, Subtree};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::Run;
use crate::{Change, Error, Result, session::Session};

const KEEP_EVERY: Duration = Duration::from_secs(2);
/// An unfinished root is written only once this much has been sent for each subtree that it names, which takes about 75
/// bytes. So these roots add 2% at most.
const SENT_BYTES_PER_SUBTREE: usize = 4 << 10;
/// Less than this is not worth a root.
const MIN_SENT_BYTES: usize = 256 << 10;

pub(super) struct Unfinished {
    /// Whether hits are kept too. Mostly an older version keeps them, but after a kill it may be only the unfinished root
    /// that this one replaces.
    keeps_hits: bool,
    state: Mutex<State>,
    /// Held while any root of the key is written. An unfinished one that followed the last version would stay for a week.
    pub writing: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    orphans: BTreeSet<Address>,
    /// Since the last unfinished root.
    sent_bytes: usize,
}

impl Unfinished {
    pub fn new(keeps_hits: bool) -> Self {
        Self { keeps_hits, state: Mutex::default(), writing: Default::default() }
    }

    pub fn note_hits(&self, hits: &[Receipt]) {
        self.state.lock().orphans.extend(hits.iter().filter(|_| self.keeps_hits).map(|hit| hit.address));
    }

    pub fn note_written(&self, blocks: &[NewBlock]) {
        let mut state = self.state.lock();
        for block in blocks {
            block.children.iter().for_each(|child| _ = state.orphans.remove(&child.address));
            state.orphans.insert(block.address);
            state.sent_bytes += block.weight();
        }
    }

    pub async fn keep(&self, run: &Run<'_>, key: &Key) -> Infallible {
        loop {
            sleep(KEEP_EVERY).await;
            let _writing = self.writing.lock().await;
            let receipts = self.take_if_due().into_iter().filter_map(|address| run.receipts.receipt(&address));
            // A list can have no parent but that of the leaves which it lists.
            let receipts = receipts.filter(|receipt| receipt.subtree != Subtree::LIST);
            // A failure costs nothing but what a later sync may have to send again.
            if let Err(error) = write(run, key, receipts.collect()).await {
                tracing::debug!(%error, %key, "cannot write an unfinished root");
            }
        }
    }

    fn take_if_due(&self) -> Vec<Address> {
        let mut state = self.state.lock();
        if state.sent_bytes < state.orphans.len() * SENT_BYTES_PER_SUBTREE + MIN_SENT_BYTES {
            return Vec::new();
        }
        state.sent_bytes = 0;
        state.orphans.iter().copied().collect()
    }
}

async fn write(run: &Run<'_>, key: &Key, mut level: Vec<Receipt>) -> Result<()> {
    let session = Session::new(run.target);
    while level.len() > 1 {
        let mut parents = Vec::new();
        for children in level.chunks(MAX_CHILDREN) {
            let address = Address::of(run.to.salt, &Vec::from_iter(children.iter().map(Receipt::child)), &[]);
            let parent = NewBlock { address, children: children.to_vec(), compressed: Compressed::raw(Bytes::new()) };
            parents.push(run.write_some(&session, &mut [parent]).await?.pop().ok_or(Error::EXPIRED)?);
        }
        level = parents;
    }
    let Some(top) = level.pop() else { return Ok(()) };
    let facts = Facts { completeness: Completeness::Unfinished, ..Facts::default() };
    let retain = Some(Retention { facts, ..Retention::of(top) });
    run.target.change(key, Change { retain, ..Change::default() }).await.map(drop)
}
