use std::sync::Arc;

use futures::FutureExt;
use gridvault_platform::Host;
use tokio_util::sync::CancellationToken;

/// Background tasks that end together: those of a mount, or of a term.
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

    /// `None` if the tasks are ended first.
    pub async fn unless_ended<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.ended.run_until_cancelled(work).await
    }

    pub fn end(&self) {
        self.ended.cancel();
    }
}
