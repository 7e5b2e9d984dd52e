//! Log truncation: making a log follow another checkpoint. A newer checkpoint trims the log. An older checkpoint is
//! used when the other peers no longer have the one that the log followed.
//!
//! The new log is written as a draft, a piece at a time, and renamed. So a trim takes the same memory however long the
//! log is (R19), and batches wait only while the last piece is copied.

use std::sync::Arc;

use bytes::Bytes;
use gridvault_protocol::{checkpoint::Checkpoint, frame::Corrupt, invariant, map::Position};
use gridvault_wire::{
    Fault,
    peer::{ReadLog, Shard},
};

use super::{
    PEER_TIMEOUT,
    checkpoints::Source,
    log::{Log, log_file},
    log_dropper::LogDropper,
    replica::Replica,
    replicas::Replicas,
    scrub_pass,
};
use crate::{
    Node,
    local_map::LocalMap,
    rpc::Rpc,
    store::{FileName, Store},
};

/// The new log while it is being written, and its temporary file.
struct Draft {
    log: Log,
    file: FileName,
    /// The scrub pass in which the draft was begun.
    pass: u64,
}

pub(super) struct Trimmer {
    map: Arc<LocalMap>,
    rpc: Arc<Rpc>,
    store: Arc<Store>,
    dropper: LogDropper,
}

impl Trimmer {
    pub(super) fn new(node: &Node, store: &Arc<Store>, replicas: &Arc<Replicas>) -> Self {
        let dropper = LogDropper::new(node, store, replicas);
        Self { map: node.map.clone(), rpc: node.rpc.clone(), store: store.clone(), dropper }
    }

    /// Makes the log follow `base`, whose runs must be on this disk. If `base` is older than the log's start, the
    /// batches in between are copied from `source`. The caller holds `runs_lock`, and must not cancel this future.
    pub(super) async fn rebase(
        &self,
        replica: &Replica,
        shard: Shard,
        base: Option<Checkpoint>,
        source: Option<Source>,
    ) -> Result<(), Fault> {
        let ((log, header), file) = (Log::after(base), self.store.draft());
        let pass = scrub_pass(&self.map);
        let replace = async {
            let mut draft = Draft { log, file, pass };
            self.write_draft(file, 0, header.into()).await?;
            if let Some(source) = source {
                self.copy_older_batches(&mut draft, source, replica.log().start()).await?;
            }
            self.replace_log(replica, shard, draft).await
        };
        if let Err(fault) = replace.await {
            self.store.remove(file).await?;
            return Err(fault);
        }
        // The old runs are deleted without the write lock, since deleting a large file is slow.
        replica.clear_lookup_cache();
        replica.remove_other_runs(&self.store, None).await
    }

    async fn copy_older_batches(
        &self,
        draft: &mut Draft,
        (holder, prefix): Source,
        end: Position,
    ) -> Result<(), Fault> {
        while draft.log.last() < end {
            let request = ReadLog { holder, prefix, after: draft.log.last(), end };
            let (offset, frames) = (draft.log.bytes(), self.rpc.download(holder.node, &request, PEER_TIMEOUT).await?);
            if frames.is_empty() || draft.log.extend(&frames).is_err() {
                return Err(Fault::NotNow(Corrupt.to_string()));
            }
            self.write_draft(draft.file, offset, frames).await?;
            gridvault_protocol::mark("a log put back behind an older checkpoint");
        }
        Ok(())
    }

    async fn replace_log(&self, replica: &Replica, shard: Shard, mut draft: Draft) -> Result<(), Fault> {
        // While the disk stays in its term, the log only grows. So most of it can be copied without the write lock.
        let mut is_sound = true;
        while is_sound && self.is_pieces_behind(replica, &draft) {
            is_sound = self.copy_piece(replica, &mut draft).await?;
        }
        // Batches wait for the sync that installs the draft. One before it is worth its seeks only if there is much to write.
        if draft.log.bytes() > self.store.limits.piece_bytes as u64 {
            let file = draft.file;
            self.store.run(move |volume| volume.sync(file)).await?;
        }
        let write_lock = replica.write_lock.lock().await;
        replica.check_joined(shard.term)?;
        let old = replica.log();
        if !draft.log.has_base(&self.store.volume, shard.prefix) {
            return Err(Fault::Misdirected);
        }
        while is_sound && draft.log.last() != old.last() {
            is_sound = self.copy_piece(replica, &mut draft).await?;
        }
        if !is_sound {
            drop(write_lock);
            return self.dropper.unless_rotten(replica, shard, &old, Err(Corrupt.into())).await;
        }
        let (before, after) = (old.last(), draft.log.last());
        invariant!("R3", before == after, "a trim would move the end of a log from {before:?} to {after:?}");
        self.store.install(draft.file, log_file(shard.prefix)).await?;
        if draft.log.bytes() > self.store.limits.piece_bytes as u64 {
            gridvault_protocol::mark("a trim that leaves a long log");
        }
        let mut status = replica.status.lock();
        if !draft.log.runs().iter().any(|run| old.runs().contains(run)) {
            status.checked = Some(draft.pass);
        }
        (status.log, status.sealed) = (draft.log, None);
        Ok(())
    }

    /// Whether the draft lacks more than one piece of the log.
    fn is_pieces_behind(&self, replica: &Replica, draft: &Draft) -> bool {
        let log = &replica.status.lock().log;
        let next = log.span(draft.log.last(), log.last(), self.store.limits.piece_bytes as u64);
        next.is_some_and(|next| next.end < log.bytes())
    }

    /// Adds the log's next piece to the draft. Returns false if that piece reads back wrong.
    async fn copy_piece(&self, replica: &Replica, draft: &mut Draft) -> Result<bool, Fault> {
        let span = {
            let log = &replica.status.lock().log;
            log.span(draft.log.last(), log.last(), self.store.limits.piece_bytes as u64).ok_or(Fault::Misdirected)?
        };
        let (file, offset, length) = (log_file(replica.chain), draft.log.bytes(), (span.end - span.start) as usize);
        let frames = self.store.run(move |volume| volume.read(file, span.start, length)).await?;
        if frames.len() != length || draft.log.extend(&frames).is_err() {
            return Ok(false);
        }
        self.write_draft(draft.file, offset, frames.into()).await.map(|()| true)
    }

    async fn write_draft(&self, file: FileName, offset: u64, bytes: Bytes) -> Result<(), Fault> {
        self.store.write_reserved(self.store.reserve_for_log(bytes.len())?, file, offset, bytes).await
    }
}
