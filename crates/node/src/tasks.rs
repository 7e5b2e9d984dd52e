//! Groups of background tasks that are cancelled together.

use std::sync::Arc;

use futures::FutureExt;
use gridvault_platform::Host;
use tokio_util::sync::CancellationToken;

/// The background tasks of one mount of a disk, or of one leader's term.
#[derive(Clone)]
pub struct Tasks {
    pub host: Arc<dyn Host>,
    ended: CancellationToken,
}

impl Tasks {
    pub fn new(host: Arc<dyn Host>) -> Self {
        Self { host, ended: CancellationToken::new() }
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.host.spawn(self.ended.clone().run_until_cancelled_owned(task).map(drop));
    }

    /// See [`Host::spawn_aside_boxed`].
    pub fn spawn_aside(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.host.spawn_aside_boxed(self.ended.clone().run_until_cancelled_owned(task).map(drop).boxed());
    }

    /// Runs `work` in the calling task. `None` if the group is ended before `work` finishes.
    pub async fn unless_ended<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.ended.run_until_cancelled(work).await
    }

    pub fn end(&self) {
        self.ended.cancel();
    }
}
