//! Giving a log another checkpoint to follow: a newer one, which trims it, or an older one that is still to be had.
//!
//! The new log is written as a draft, a piece at a time, and renamed. So a trim takes the same memory however long the
//! log is (R19), and batches wait only while the last piece is copied.

use bytes::Bytes;
use gridvault_protocol::{checkpoint::Checkpoint, frame::Corrupt, map::Position};
use gridvault_wire::{
    Fault,
    peer::{ReadLog, Shard},
};

use super::{
    Peer,
    catch_up::TIMEOUT,
    checkpoints::Source,
    log::{Log, log_file},
    replica::Replica,
};
use crate::store::FileName;

/// The log that is being written, and the file that has it so far.
struct Draft {
    log: Log,
    file: FileName,
    /// The scrub pass in which it was begun.
    pass: u64,
}

impl Peer {
    /// Makes the log follow `base`, whose runs must be here. If that is older than the log's start, the batches between
    /// them come from `source`. The caller holds `runs_lock`, and must let this run to its end.
    pub(super) async fn rebase(
        &self,
        replica: &Replica,
        shard: Shard,
        base: Option<Checkpoint>,
        source: Option<Source>,
    ) -> Result<(), Fault> {
        let ((log, header), file) = (Log::after(base), self.store.draft());
        let pass = self.scrub_pass();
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
        // Deleting a large file takes a while, and batches need not wait for that.
        replica.forget_finds();
        self.remove_other_runs(replica, None).await
    }

    async fn copy_older_batches(
        &self,
        draft: &mut Draft,
        (holder, prefix): Source,
        end: Position,
    ) -> Result<(), Fault> {
        while draft.log.last() < end {
            let request = ReadLog { holder, prefix, after: draft.log.last(), end };
            let (offset, frames) = (draft.log.bytes(), self.rpc.ask(holder.node, &request, TIMEOUT).await?);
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
        let file = draft.file;
        self.store.run(move |volume| volume.sync(file)).await?;
        let _write_lock = replica.write_lock.lock().await;
        replica.check_joined(shard.term)?;
        let old = replica.log();
        if !draft.log.has_base(&self.store.volume, shard.prefix) {
            return Err(Fault::Misdirected);
        }
        while is_sound && draft.log.last() != old.last() {
            is_sound = self.copy_piece(replica, &mut draft).await?;
        }
        if !is_sound {
            return Err(self.drop_rotten_log(replica).await);
        }
        self.store.install_promptly(draft.file, log_file(shard.prefix)).await?;
        if draft.log.bytes() > self.limits.piece_bytes as u64 {
            gridvault_protocol::mark("a trim that leaves a long log");
        }
        let mut notes = replica.notes.lock();
        if !draft.log.runs().iter().any(|run| old.runs().contains(run)) {
            notes.checked = Some(draft.pass);
        }
        (notes.log, notes.sealed) = (draft.log, None);
        Ok(())
    }

    /// Whether the draft lacks more than one piece of the log.
    fn is_pieces_behind(&self, replica: &Replica, draft: &Draft) -> bool {
        let log = &replica.notes.lock().log;
        let next = log.span(draft.log.last(), log.last(), self.limits.piece_bytes as u64);
        next.is_some_and(|next| next.end < log.bytes())
    }

    /// Adds the log's next piece to the draft. Returns false if that piece reads back wrong.
    async fn copy_piece(&self, replica: &Replica, draft: &mut Draft) -> Result<bool, Fault> {
        let span = {
            let log = &replica.notes.lock().log;
            log.span(draft.log.last(), log.last(), self.limits.piece_bytes as u64).ok_or(Fault::Misdirected)?
        };
        let (file, offset, length) = (log_file(replica.chain), draft.log.bytes(), (span.end - span.start) as usize);
        let frames = self.store.run(move |volume| volume.read(file, span.start, length)).await?;
        if frames.len() != length || draft.log.extend(&frames).is_err() {
            return Ok(false);
        }
        self.write_draft(draft.file, offset, frames.into()).await.map(|()| true)
    }

    async fn write_draft(&self, file: FileName, offset: u64, bytes: Bytes) -> Result<(), Fault> {
        self.write_reserved(self.store.reserve_for_log(bytes.len())?, file, offset, bytes).await
    }
}
