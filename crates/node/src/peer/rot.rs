//! Finding rot in a log or its checkpoint, and what a disk does then.
//!
//! Nothing is mended in place. The disk drops the log and leaves the term, and copies the log anew on joining the next.

use std::{collections::BTreeSet, future::ready, io, sync::Arc};

use futures::{StreamExt, stream::FuturesUnordered};
use gridvault_protocol::{
    frame::{self, Corrupt},
    map::{Holder, Position},
};
use gridvault_wire::{
    Fault,
    peer::{AskBases, CheckLog, Shard, Urgency},
};

use super::{
    Peer,
    catch_up::TIMEOUT,
    log::{Log, log_file, run_reader},
    replica::Replica,
    supernode_of,
};
use crate::store::{Edit, Volume, is_resource_exhaustion};

/// Three of them may be dropping theirs at the same time, and three more may then fail.
const MIN_OTHER_CHECKPOINTS: usize = 7;

impl Peer {
    pub async fn check_log(self: Arc<Self>, CheckLog(shard): CheckLog) -> Result<(), Fault> {
        let host = self.host.clone();
        // Fetching a large checkpoint may outlast the request.
        let check = async move {
            let (replica, pass) = (self.known_replica(shard.prefix)?, self.scrub_pass());
            let _alone = replica.checking.try_lock().map_err(|_| Fault::NotNow("it is still being checked".into()))?;
            self.complete_base(&replica, shard, Some(Urgency::High)).await?;
            let log = replica.log();
            for run in log.runs() {
                let mut checking = run.check();
                while !checking.is_done() {
                    self.budget.spend(checking.next_bytes(), Urgency::Normal).await;
                    let check = move |_: &Log, volume: &Volume| checking.step(&run_reader(volume, shard.prefix));
                    checking = self.read_or_drop(&replica, shard, &log, check).await?;
                }
            }
            self.budget.spend(log.bytes() as usize, Urgency::Normal).await;
            self.read_or_drop(&replica, shard, &log, move |log, volume| log.verify(volume, shard.prefix)).await?;
            replica.check_joined(shard.term)?;
            replica.notes.lock().checked = Some(pass);
            Ok(())
        };
        host.detach(check).await
    }

    /// Reads a log without holding its write lock.
    pub(super) async fn read_or_drop<T: Send + 'static>(
        &self,
        replica: &Replica,
        shard: Shard,
        log: &Log,
        read: impl FnOnce(&Log, &Volume) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Fault> {
        replica.check_joined(shard.term)?;
        let copy = log.clone();
        let outcome = self.store.run(move |volume| Ok(read(&copy, volume))).await?;
        self.unless_rotten(replica, shard, log, outcome).await
    }

    /// If reading `log` has failed though nobody has rewritten the file, it has rotted.
    pub(super) async fn unless_rotten<T>(
        &self,
        replica: &Replica,
        shard: Shard,
        log: &Log,
        outcome: io::Result<T>,
    ) -> Result<T, Fault> {
        match outcome {
            Ok(value) => return Ok(value),
            Err(error) if is_resource_exhaustion(&error) => return Err(Fault::NotNow(error.to_string())),
            Err(error) if !self.can_spare_checkpoint(replica, shard).await => {
                gridvault_protocol::mark("a checkpoint that is too scarce to drop");
                return Err(Fault::NotNow(format!("{error}, and too few other disks have the checkpoint")));
            }
            Err(_) => {}
        }
        let _write_lock = replica.write_lock.lock().await;
        replica.check_joined(shard.term)?;
        if replica.notes.lock().log.base != log.base {
            return Err(Fault::NotNow("the log was trimmed while it was being read".into()));
        }
        Err(self.drop_rotten_log(replica).await)
    }

    /// A read that fails may succeed later. A disk rejoins without the checkpoint, so while reads fail everywhere, one
    /// after another could drop its own, down to the last.
    async fn can_spare_checkpoint(&self, replica: &Replica, shard: Shard) -> bool {
        if replica.log().runs().is_empty() || !replica.has_base(&self.store.volume) {
            return true;
        }
        let Ok(map) = self.map.current() else { return false };
        let others = supernode_of(&map, &shard).into_iter().flat_map(Shard::all_of).map(|other| other.holder);
        let others: BTreeSet<_> = others.filter(|holder| *holder != shard.holder).collect();
        let has_one = async |holder: Holder| {
            let bases = self.rpc.ask(holder.node, &AskBases { holder, prefix: shard.prefix }, TIMEOUT).await;
            bases.is_ok_and(|bases| bases.iter().any(|(chain, _)| *chain == shard.prefix))
        };
        let answers: FuturesUnordered<_> = others.into_iter().map(has_one).collect();
        answers.filter(|has| ready(*has)).take(MIN_OTHER_CHECKPOINTS).count().await == MIN_OTHER_CHECKPOINTS
    }

    pub(super) async fn drop_rotten_log(&self, replica: &Replica) -> Fault {
        tracing::warn!(chain = ?replica.chain, disk = self.store.disk.label(), "dropping a log that has rotted");
        gridvault_protocol::mark("a rotten log");
        replica.notes.lock().has_rotted = true;
        self.restart_log(replica, None).await.err().unwrap_or_else(|| Fault::Disk(Corrupt.to_string()))
    }

    /// A last batch that has rotted is cut off. If no other disk had it, a term could never be ended there.
    pub(super) async fn drop_rotten_end(&self, replica: &Replica, end: Position) -> Result<(), Fault> {
        let (log, chain) = (replica.log(), replica.chain);
        let Some(before) = log.latest().nth(1).filter(|_| log.last() == end) else { return Ok(()) };
        if self.has_rotten_end(replica).await == Ok(true)
            && let Some(log) = log.through(before)
        {
            gridvault_protocol::mark("a rotten last batch");
            self.store.commit(vec![Edit::SetLength { name: log_file(chain), length: log.bytes() }]).await?;
            replica.forget_finds();
            let mut notes = replica.notes.lock();
            (notes.log, notes.sealed) = (log, None);
        }
        Ok(())
    }

    /// Whether the log's last batch reads back wrong, or lies in a bad sector. Fails if the disk cannot tell.
    pub(super) async fn has_rotten_end(&self, replica: &Replica) -> Result<bool, Fault> {
        let (log, file) = (replica.log(), log_file(replica.chain));
        let span = log.latest().nth(1).and_then(|before| log.span(before, log.last(), u64::MAX));
        let Some(span) = span else { return Ok(false) };
        let read = move |volume: &Volume| {
            let bytes = volume.salvage(file, span.start, (span.end - span.start) as usize)?.bytes;
            Ok(frame::take_body(&mut &bytes[..]).is_err())
        };
        self.store.run(read).await
    }
}
