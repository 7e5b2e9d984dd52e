//! Scrubbing a log and its checkpoint for bit rot.

use std::{io, sync::Arc};

use gridvault_platform::Host;
use gridvault_wire::{
    Fault,
    peer::{CheckLog, Shard, Urgency},
};

use super::{
    checkpoints::Checkpoints,
    log::{Log, run_file, run_reader},
    log_dropper::LogDropper,
    replica::Replica,
    replicas::Replicas,
    scrub_pass,
};
use crate::{
    Node,
    local_map::LocalMap,
    store::{Store, Volume},
};

pub struct LogScrubber {
    host: Arc<dyn Host>,
    map: Arc<LocalMap>,
    store: Arc<Store>,
    replicas: Arc<Replicas>,
    checkpoints: Arc<Checkpoints>,
    pub(super) dropper: LogDropper,
}

impl LogScrubber {
    pub(super) fn new(
        node: &Node,
        store: &Arc<Store>,
        replicas: &Arc<Replicas>,
        checkpoints: &Arc<Checkpoints>,
    ) -> Self {
        Self {
            host: node.host.clone(),
            map: node.map.clone(),
            store: store.clone(),
            replicas: replicas.clone(),
            checkpoints: checkpoints.clone(),
            dropper: LogDropper::new(node, store, replicas),
        }
    }

    /// Verifies the log and every run of its checkpoint, having first fetched any runs that are missing.
    pub async fn check_log(self: Arc<Self>, CheckLog(shard): CheckLog) -> Result<(), Fault> {
        let host = self.host.clone();
        // The check is detached, since fetching a large checkpoint may outlast the request.
        let check = async move {
            let (replica, pass) = (self.replicas.get(shard.prefix)?, scrub_pass(&self.map));
            let _alone = replica.checking.try_lock().map_err(|_| Fault::NotNow("it is still being checked".into()))?;
            self.checkpoints.complete_base(&replica, shard, Some(Urgency::High)).await?;
            let log = replica.log();
            for run in log.runs() {
                let (mut checking, mut cached) = (run.check(), Some(run_file(shard.prefix, run.id)));
                while !checking.is_done() {
                    self.checkpoints.spend(&replica, checking.next_bytes(), Urgency::Normal).await;
                    let cached = cached.take();
                    let check = move |_: &Log, volume: &Volume| {
                        cached.inspect(|file| volume.evict(*file));
                        checking.step(&run_reader(volume, shard.prefix))
                    };
                    checking = self
                        .store
                        .in_background(Urgency::Normal, self.read_or_drop(&replica, shard, &log, check))
                        .await?;
                }
            }
            self.checkpoints.spend(&replica, log.bytes() as usize, Urgency::Normal).await;
            let verify = self.read_or_drop(&replica, shard, &log, move |log, volume| log.verify(volume, shard.prefix));
            self.store.in_background(Urgency::Normal, verify).await?;
            replica.check_joined(shard.term)?;
            replica.status.lock().checked = Some(pass);
            Ok(())
        };
        host.detach(check).await
    }

    /// Reads a log without holding its write lock, and drops the log if it turns out to be corrupt.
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
        self.dropper.unless_rotten(replica, shard, log, outcome).await
    }
}
