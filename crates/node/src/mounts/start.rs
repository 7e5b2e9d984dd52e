//! The first mount of each of a node's drives, which decides the node's grid and whether it can start.

use std::{
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, MaybeDone, join_all, maybe_done},
};
use gridvault_platform::Drive;

use crate::{Node, peer::Recovered};

/// Once some drive has been tried, the node waits at least this long for the others. It takes a slower one in later.
const PATIENCE: Duration = Duration::from_secs(20);

type Recovery = MaybeDone<BoxFuture<'static, io::Result<Recovered>>>;

impl Node {
    /// Tries each drive once, and leaves a task to look after it. Fails if the node is running already, if it has two
    /// copies of one disk, or if every folder holds something that cannot be used.
    pub(crate) async fn mount_all(self: &Arc<Self>, drives: Vec<Arc<dyn Drive>>) -> io::Result<()> {
        let (mut done, mut late) = (Vec::new(), Vec::new());
        for (recovery, drive) in self.recover_all(&drives).await.into_iter().zip(drives) {
            match recovery {
                MaybeDone::Done(recovered) => done.push((recovered, drive)),
                MaybeDone::Future(recovering) => late.push((recovering, drive)),
                MaybeDone::Gone => {}
            }
        }
        self.choose_grid(done.iter().flat_map(|(it, _)| it).flat_map(Recovered::grids).collect()).await;
        let mount =
            async |(recovered, drive): (io::Result<Recovered>, Arc<dyn Drive>)| (self.mount(recovered).await, drive);
        let mut outcomes = Vec::new();
        for (mounted, drive) in join_all(done.into_iter().map(mount)).await {
            outcomes.push((self.take_in(&*drive, mounted).await, drive));
        }
        use ErrorKind::{AlreadyExists, NotConnected, NotFound, ResourceBusy, WouldBlock};
        let errors = || outcomes.iter().filter_map(|(outcome, drive)| Some((outcome.as_ref().err()?, drive)));
        let is_awaited = errors().any(|(error, _)| matches!(error.kind(), NotFound | WouldBlock | NotConnected));
        let is_hopeless = !self.has_a_disk() && !is_awaited && late.is_empty();
        let is_fatal = |kind| is_hopeless || matches!(kind, ResourceBusy | AlreadyExists);
        if let Some((error, drive)) = errors().find(|(error, _)| is_fatal(error.kind())) {
            return Err(io::Error::new(error.kind(), format!("cannot use the disk at {}: {error}", drive.label())));
        }
        outcomes.into_iter().for_each(|(outcome, drive)| self.host.spawn(self.clone().look_after(drive, outcome)));
        for (recovering, drive) in late {
            let node = self.clone();
            self.host.spawn(async move {
                let outcome = node.take_in(&*drive, node.mount(recovering.await).await).await;
                node.look_after(drive, outcome).await
            });
        }
        Ok(())
    }

    /// A drive that hangs must not keep the others from serving.
    async fn recover_all(self: &Arc<Self>, drives: &[Arc<dyn Drive>]) -> Vec<Recovery> {
        let mut recoveries = Vec::new();
        for drive in drives {
            let (node, drive) = (self.clone(), drive.clone());
            recoveries.push(maybe_done(async move { node.read(&*drive).await }.boxed()));
        }
        let mut has_one = false;
        while tokio::time::timeout(PATIENCE, join_all(&mut recoveries)).await.is_err() {
            for (recovery, drive) in recoveries.iter().zip(drives) {
                if matches!(recovery, MaybeDone::Future(_)) {
                    self.note_absence(&**drive, "it is still being read, and may hang");
                }
            }
            if has_one {
                break;
            }
            let grids = Vec::from_iter(recoveries.iter().flat_map(|it| match it {
                MaybeDone::Done(Ok(disk)) => disk.grids(),
                _ => Vec::new(),
            }));
            has_one = recoveries.iter().any(|it| matches!(it, MaybeDone::Done(_)));
            // Otherwise a node whose own disk is slow to read would take a spare's grid at every start.
            has_one &= grids.is_empty() || self.coordinators_grid().await.is_none_or(|grid| grids.contains(&grid));
        }
        recoveries
    }
}
