//! A log and its checkpoint at rest: trimming them, checking them, and reading state or blocks out of them.

use std::sync::Arc;

use gridvault_protocol::{
    checkpoint::Checkpoint,
    frame::Corrupt,
    locate::{Search, Whereabouts},
    map::Position,
    state::State,
};
use gridvault_wire::{
    Fault,
    peer::{CheckLog, CheckpointStep, Checkpointing, Find, Seat, Urgency},
};

use super::{
    Peer,
    log::{Log, checkpoint_file, checkpoint_reader, log_file},
    replica::Replica,
};
use crate::store::{ChainFile, Edit, FileName, Volume};

impl Peer {
    pub async fn checkpoint(self: Arc<Self>, Checkpointing(seat, step): Checkpointing) -> Result<(), Fault> {
        let (chain, replica) = (seat.prefix, self.known_replica(seat.prefix)?);
        replica.check_joined(seat.term)?;
        match step {
            // A piece that comes twice, or late, has the same bytes: the file is a function of its position.
            CheckpointStep::Write { position, offset, bytes } => {
                self.store.run(move |volume| volume.write(checkpoint_file(chain, position), offset, &bytes)).await
            }
            CheckpointStep::Seal(checkpoint) => {
                let seal = move |volume: &Volume| {
                    volume.set_length(checkpoint_file(chain, checkpoint.position), checkpoint.bytes)?;
                    volume.sync(checkpoint_file(chain, checkpoint.position))?;
                    checkpoint.verify(checkpoint_reader(volume, chain, checkpoint))
                };
                self.store.run(seal).await?;
                replica.notes.lock().sealed = Some(checkpoint);
                Ok(())
            }
            CheckpointStep::Trim(checkpoint) => {
                self.trim(&replica, seat, checkpoint).await?;
                // The space is not free while the journal has a copy of what was trimmed.
                self.store.settle(log_file(chain)).await
            }
        }
    }

    async fn trim(&self, replica: &Replica, seat: Seat, checkpoint: Checkpoint) -> Result<(), Fault> {
        let _pen = replica.pen.lock().await;
        replica.check_joined(seat.term)?;
        let (old, file) = (replica.log(), checkpoint_file(seat.prefix, checkpoint.position));
        if old.base.is_some_and(|base| base.position >= checkpoint.position) {
            return Ok(());
        }
        let sealed = replica.notes.lock().sealed == Some(checkpoint) && self.store.volume.length(file).is_some();
        let span = old.span(checkpoint.position, old.last(), u64::MAX).filter(|_| sealed).ok_or(Fault::Misdirected)?;
        let read =
            move |volume: &Volume| volume.read(log_file(seat.prefix), span.start, (span.end - span.start) as usize);
        let tail = self.store.run(read).await?;
        let (mut log, mut bytes) = Log::after(Some(checkpoint));
        if log.extend(&tail).is_err() || log.last() != old.last() {
            return Err(self.drop_rotten_log(replica).await);
        }
        bytes.extend(tail);
        self.store.commit(Edit::replace(log_file(seat.prefix), bytes)).await?;
        {
            let mut notes = replica.notes.lock();
            (notes.log, notes.sealed, notes.checked) = (log, None, Some(self.scrub_pass()));
        }
        self.remove_other_checkpoints(replica).await
    }

    /// Deletes all but the log's base. The caller holds the pen.
    pub(super) async fn remove_other_checkpoints(&self, replica: &Replica) -> Result<(), Fault> {
        let base = replica.notes.lock().log.base.map(|base| ChainFile::Checkpoint(base.position.number));
        for (file, _) in self.store.volume.files_of(replica.chain) {
            if matches!(file, ChainFile::Checkpoint(_)) && Some(file) != base {
                self.store.remove(FileName::Chain(replica.chain, file)).await?;
            }
        }
        Ok(())
    }

    pub async fn check_log(self: Arc<Self>, CheckLog(seat): CheckLog) -> Result<(), Fault> {
        let (replica, pass) = (self.known_replica(seat.prefix)?, self.scrub_pass());
        let log = replica.log();
        let bytes = log.bytes() + log.base.map_or(0, |base| base.bytes);
        self.context.budget.spend(bytes as usize, Urgency::Normal).await;
        self.read_or_drop(&replica, seat, log, move |log, volume| log.verify(volume, seat.prefix)).await?;
        replica.notes.lock().checked = Some(pass);
        Ok(())
    }

    /// For the leader on this disk, once the disk has joined its term: the state at the term's start.
    pub async fn load_state(&self, seat: Seat, start: Position, known: Option<State>) -> Result<State, Fault> {
        let replica = self.known_replica(seat.prefix)?;
        // A rebuilt map can name again a term that this node has led. Its start would not know that term's containers.
        let log = Some(replica.log()).filter(|log| log.exists() && log.last() == start).ok_or(Fault::Misdirected)?;
        self.read_or_drop(&replica, seat, log, move |log, volume| log.replay(volume, seat.prefix, known)).await
    }

    /// Reads a log without holding its pen. If that fails though nobody has rewritten the file, it has rotted.
    async fn read_or_drop<T: Send + 'static>(
        &self,
        replica: &Replica,
        seat: Seat,
        log: Log,
        read: impl FnOnce(&Log, &Volume) -> std::io::Result<T> + Send + 'static,
    ) -> Result<T, Fault> {
        replica.check_joined(seat.term)?;
        let base = log.base;
        match self.store.run(move |volume| Ok(read(&log, volume))).await? {
            Ok(value) => return Ok(value),
            Err(error) if is_for_want_of_resources(&error) => return Err(Fault::NotNow(error.to_string())),
            Err(_) => {}
        }
        let _pen = replica.pen.lock().await;
        replica.check_joined(seat.term)?;
        if replica.notes.lock().log.base != base {
            return Err(Fault::NotNow("the log was trimmed while it was being read".into()));
        }
        Err(self.drop_rotten_log(replica).await)
    }

    /// Leaves the term. On joining the next, the disk copies the log from another peer.
    async fn drop_rotten_log(&self, replica: &Replica) -> Fault {
        tracing::warn!(chain = ?replica.chain, disk = self.store.disk.label(), "dropping a log that has rotted");
        gridvault_protocol::mark("a rotten log");
        self.restart_log(replica, None).await.err().unwrap_or_else(|| Fault::Disk(Corrupt.to_string()))
    }

    /// R7: locates blocks from disk, with no leader and no index in memory.
    pub async fn find(self: Arc<Self>, request: Find) -> Result<Vec<Option<Whereabouts>>, Fault> {
        let Find { prefix, domain, addresses, .. } = request;
        let replica = self.lineage(prefix).into_iter().max_by_key(|replica| replica.last());
        let (chain, log) = replica.map(|replica| (replica.chain, replica.log())).ok_or(Fault::Misdirected)?;
        let find = move |volume: &Volume| {
            let entries = match log.base {
                Some(base) => base.find(checkpoint_reader(volume, chain, base), &addresses)?,
                None => vec![None; addresses.len()],
            };
            let mut search = Search::new(addresses.iter().copied().zip(entries));
            let start = log.base.map(|base| base.position).unwrap_or_default();
            log.scan(volume, chain, start, |manifest| search.scan(manifest))?;
            Ok(addresses.iter().map(|address| search.result(domain, address)).collect())
        };
        self.read(find).await
    }
}

/// Such an error says nothing about the file, and may strike all twelve peers at once.
fn is_for_want_of_resources(error: &std::io::Error) -> bool {
    const TOO_MANY_OPEN_FILES: [i32; 2] = [23, 24];
    error.kind() == std::io::ErrorKind::OutOfMemory
        || error.raw_os_error().is_some_and(|code| TOO_MANY_OPEN_FILES.contains(&code))
}
