//! What the leader on a disk reads from it: the state at a term's start, and the makings of the next checkpoint.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use gridvault_protocol::{
    checkpoint::{Checkpoint, Delta, Reader, Weight, Writer},
    map::Position,
    prefix::Prefix,
    spill::Workspace,
    state::State,
};
use gridvault_wire::{Fault, peer::Shard};

use super::{
    Peer,
    log::{Log, run_reader},
    replica::Replica,
};
use crate::store::Volume;

/// Half of a disk's threads. From the kernel's cache, loading is bound by the faults of fresh memory.
const PARTS_AT_ONCE: usize = 8;

/// The run that a leader is writing, and the log from which it began.
pub struct NewRun {
    pub run: u64,
    log: Log,
    writer: Option<Writer>,
}

impl Peer {
    /// For one round or checkpoint, with a temporary file on this disk.
    pub fn workspace(&self) -> Workspace {
        Workspace::new(self.spill_memory.clone(), self.limits.spill_after_bytes, self.store.spill_file())
    }

    /// Once the disk has joined the term. A state that is `known` to have been reached on the way saves loading it.
    pub async fn load_state(
        self: &Arc<Self>,
        shard: Shard,
        start: Position,
        known: Option<State>,
    ) -> Result<State, Fault> {
        let replica = self.known_replica(shard.prefix)?;
        // The leader may be dropped at any moment, and a log must not be left half replaced.
        let (peer, incomplete) = (self.clone(), replica.clone());
        self.host.detach(async move { peer.complete_base(&incomplete, shard, None).await }).await?;
        // A rebuilt map can name again a term that this node has led. Its start would not know that term's containers.
        let log = Some(replica.log()).filter(|log| log.exists() && log.last() == start).ok_or(Fault::Misdirected)?;
        let state = match (known.filter(|known| log.contains(known.position)), log.base.clone()) {
            (Some(known), _) => known,
            (None, Some(base)) => self.load_checkpoint(&replica, shard, &log, base).await?,
            (None, None) => State::default(),
        };
        self.read_or_drop(&replica, shard, &log, move |log, volume| log.replay(volume, shard.prefix, state)).await
    }

    async fn load_checkpoint(
        &self,
        replica: &Replica,
        shard: Shard,
        log: &Log,
        base: Checkpoint,
    ) -> Result<State, Fault> {
        let open = move |_: &Log, volume: &Volume| {
            let read = run_reader(volume, shard.prefix);
            base.open(&read).and_then(|reader| Ok((base.rest(&reader, &read)?, Arc::new(reader))))
        };
        let (mut state, reader) = self.read_or_drop(replica, shard, log, open).await?;
        let epoch_state = state.index.epoch_state();
        let load = |part| {
            let reader = reader.clone();
            self.store.run(move |volume| Ok(reader.load(&run_reader(volume, shard.prefix), part, epoch_state)))
        };
        let mut parts = stream::iter(reader.parts(state.prefix).collect::<Vec<_>>()).map(load).buffered(PARTS_AT_ONCE);
        while let Some(shards) = parts.try_next().await? {
            state.index.restore(self.unless_rotten(replica, shard, log, shards).await?);
        }
        Ok(state)
    }

    /// The length of a chain's log, and the weight of the checkpoint that it follows.
    pub fn log_size(&self, chain: Prefix) -> (u64, Weight) {
        let Ok(replica) = self.known_replica(chain) else { return Default::default() };
        let log = &replica.notes.lock().log;
        (log.bytes(), log.base.as_ref().map(Checkpoint::weight).unwrap_or_default())
    }

    pub async fn begin_checkpoint(&self, shard: Shard, state: State, thorough: bool) -> Result<NewRun, Fault> {
        let (replica, run) = (self.known_replica(shard.prefix)?, self.host.random());
        let log = replica.log().through(state.position).ok_or(Fault::Misdirected)?;
        let mut delta = Delta::new(self.workspace());
        let begin = move |log: &Log, volume: &Volume| {
            let mut scanned = Ok(());
            log.scan(volume, shard.prefix, log.start(), log.last(), |manifest| {
                if scanned.is_ok() {
                    scanned = delta.scan(manifest);
                }
            })?;
            scanned?;
            let (last, kept) = match &log.base {
                Some(base) => {
                    (base.open(&run_reader(volume, shard.prefix))?, base.runs_to_keep(log.bytes(), &state, thorough))
                }
                None => (Reader::default(), 0),
            };
            Writer::new(run, state, last, kept, delta)
        };
        let writer = Some(self.read_or_drop(&replica, shard, &log, begin).await?);
        Ok(NewRun { run, log, writer })
    }

    pub async fn next_piece(&self, shard: Shard, new_run: &mut NewRun) -> Result<(Vec<u8>, Option<Checkpoint>), Fault> {
        let (replica, mut writer) =
            (self.known_replica(shard.prefix)?, new_run.writer.take().ok_or(Fault::Misdirected)?);
        let piece_bytes = self.limits.piece_bytes;
        let write = move |_: &Log, volume: &Volume| {
            Ok((writer.piece(&run_reader(volume, shard.prefix), piece_bytes)?, Some(writer)))
        };
        let piece;
        (piece, new_run.writer) = self.read_or_drop(&replica, shard, &new_run.log, write).await?;
        Ok(piece)
    }
}
