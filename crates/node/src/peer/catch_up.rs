//! Copying a log from another peer: for a stand-in, a peer that missed a batch, or the child of a split.
//!
//! Writers wait for this, so it leaves the checkpoint for later, unless that is on the same disk and can be shared.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use gridvault_platform::Endpoint;
use gridvault_protocol::{
    checkpoint::Checkpoint,
    frame::Corrupt,
    map::{Holder, Position},
    prefix::Prefix,
};
use gridvault_wire::{
    Fault, Request,
    peer::{Compare, Comparison, ReadLog},
};

use super::{
    Peer,
    log::{Log, log_file, run_file},
    replica::Replica,
};
use crate::store::Edit;

pub(super) const TIMEOUT: Duration = Duration::from_secs(2);
/// How far back two logs are compared before one is copied whole. A void tail is one batch long.
const COMPARED_POSITIONS: usize = 4;

/// A log on some disk.
struct Source<'a> {
    holder: Holder,
    endpoint: &'a str,
    prefix: Prefix,
    local: bool,
}

impl Peer {
    /// Makes the replica's log pass through `end`, durably. The caller holds its write lock.
    pub(super) async fn catch_up(
        &self,
        replica: &Replica,
        me: Holder,
        end: Position,
        sources: &[(Holder, Endpoint)],
    ) -> Result<(), Fault> {
        if replica.notes.lock().log.contains(end) {
            return Ok(());
        }
        if end == Position::default() {
            return self.restart_log(replica, None).await;
        }
        let mut fault = Fault::NotNow("no peer in reach has the log".into());
        // This disk first, since after a split it has the parent's log. Then whoever answers first.
        for local in [true, false] {
            let mine: Vec<_> = replica.log().latest().take(COMPARED_POSITIONS).collect();
            let compare = async |(holder, endpoint): &(Holder, Endpoint)| {
                let request = Compare { holder: *holder, prefix: replica.chain, end, mine: mine.clone() };
                self.ask(endpoint, &request).await
            };
            let mut answers = FuturesUnordered::new();
            for source in sources.iter().filter(|(holder, _)| (*holder == me) == local) {
                answers.push(async move { (source, compare(source).await) });
            }
            while let Some(((holder, endpoint), answer)) = answers.next().await {
                let Ok(comparison) = answer else { continue };
                let source = Source { holder: *holder, endpoint, prefix: comparison.prefix, local };
                match self.copy_log(replica, &source, comparison, end).await {
                    Ok(()) => return Ok(()),
                    Err(failed) if self.store.volume.failure().is_some() => return Err(failed),
                    Err(failed) => fault = Fault::NotNow(format!("copying the log from {endpoint}: {failed}")),
                }
            }
        }
        Err(fault)
    }

    async fn copy_log(
        &self,
        replica: &Replica,
        source: &Source<'_>,
        Comparison { base, shared, .. }: Comparison,
        end: Position,
    ) -> Result<(), Fault> {
        let mut log = match shared.and_then(|shared| replica.log().through(shared)) {
            Some(log) => log,
            None => {
                if let Some(base) = base.as_ref().filter(|_| source.local && !replica.notes.lock().has_rotted) {
                    self.share_runs(source.prefix, replica.chain, base).await?;
                }
                self.restart_log(replica, base).await?;
                replica.log()
            }
        };
        while log.last() != end {
            let request = ReadLog { holder: source.holder, prefix: source.prefix, after: log.last(), end };
            let (offset, frames) = (log.bytes(), self.ask(source.endpoint, &request).await?);
            if frames.is_empty() || log.extend(&frames).is_err() {
                return Err(Fault::NotNow(Corrupt.to_string()));
            }
            let _room = self.store.reserve_for_log(frames.len())?;
            replica.notes.lock().copied_bytes += frames.len() as u64;
            self.store.commit(Edit::replace_from(log_file(replica.chain), offset, frames)).await?;
            replica.notes.lock().log = log.clone();
        }
        Ok(())
    }

    /// Gives a child of a split its ancestor's runs. What cannot be shared is fetched later, as a stand-in's is.
    async fn share_runs(&self, ancestor: Prefix, chain: Prefix, base: &Checkpoint) -> Result<(), Fault> {
        for run in base.runs.iter().filter(|_| ancestor != chain) {
            let (file, draft) = (run_file(ancestor, run.id), self.store.draft());
            match self.store.run(move |volume| volume.link(file, draft)).await {
                Ok(()) => self.store.install(draft, run_file(chain, run.id)).await?,
                Err(_) => self.store.remove(draft).await?,
            }
            gridvault_protocol::mark("a run shared with a child");
        }
        Ok(())
    }

    /// Empties the log, and has it follow a checkpoint that need not be here yet, or none.
    pub(super) async fn restart_log(&self, replica: &Replica, base: Option<Checkpoint>) -> Result<(), Fault> {
        let checked = base.is_none().then(|| self.scrub_pass());
        let (log, bytes) = Log::after(base);
        self.store.commit(Edit::replace(log_file(replica.chain), bytes)).await?;
        {
            let mut notes = replica.notes.lock();
            (notes.log, notes.joined, notes.sealed, notes.checked) = (log, None, None, checked);
        }
        replica.forget_finds();
        self.remove_other_runs(replica, None).await
    }

    async fn ask<R: Request>(&self, endpoint: &str, request: &R) -> Result<R::Reply, Fault> {
        gridvault_wire::ask(&*self.rpc.network, endpoint, request, TIMEOUT).await
    }

    pub async fn compare(self: Arc<Self>, Compare { prefix, end, mine, .. }: Compare) -> Result<Comparison, Fault> {
        let comparison = |replica: Arc<Replica>| {
            let log = &replica.notes.lock().log;
            let shared = mine.iter().copied().find(|position| *position <= end && log.contains(*position));
            log.contains(end).then(|| Comparison { prefix: replica.chain, base: log.base.clone(), shared })
        };
        self.lineage(prefix).into_iter().find_map(comparison).ok_or(Fault::Misdirected)
    }

    pub async fn read_log(self: Arc<Self>, ReadLog { prefix, after, end, .. }: ReadLog) -> Result<Bytes, Fault> {
        let span = self.known_replica(prefix)?.notes.lock().log.span(after, end, self.limits.piece_bytes as u64);
        let span = span.ok_or(Fault::Misdirected)?;
        let length = (span.end - span.start) as usize;
        self.read(move |volume| volume.read(log_file(prefix), span.start, length).map(Bytes::from)).await
    }
}
