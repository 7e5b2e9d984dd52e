//! Keeps what has been copied of a key's trees from garbage collection, in case the sync is killed.
//!
//! The next sync never reads the [unfinished root](crate::unfinished): it only finds that its subtrees are hits.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use gridvault_api::{Completeness, Facts, Key, NewBlock, Retention};
use gridvault_block::{Address, Receipt, Subtree};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::Run;
use crate::{
    Chunking, Result,
    session::Session,
    unfinished::{Adopter, pays_for},
    upload::Detour,
};

const KEEP_EVERY: Duration = Duration::from_secs(2);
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
        if state.sent_bytes < MIN_SENT_BYTES
            || !pays_for(state.orphans.len(), state.sent_bytes as u64, Chunking::STANDARD)
        {
            return Vec::new();
        }
        state.sent_bytes = 0;
        state.orphans.iter().copied().collect()
    }
}

async fn write(run: &Run<'_>, key: &Key, mut orphans: Vec<Receipt>) -> Result<()> {
    if orphans.is_empty() {
        return Ok(());
    }
    orphans.sort_by_key(|orphan| orphan.subtree.height.level());
    let (session, sent_bytes, detour) = (&Session::new(run.target), &run.options.progress.sent, &Detour::default());
    let top =
        Adopter { session, salt: run.to.salt, receipts: &run.receipts, sent_bytes, detour }.tree_over(orphans).await?;
    let facts = Facts { completeness: Completeness::Unfinished, ..Facts::default() };
    run.target.change(key, Retention { facts, ..Retention::of(top) }).await.map(drop)
}
