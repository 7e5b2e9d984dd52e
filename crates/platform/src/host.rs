use futures::future::BoxFuture;
use tokio::sync::oneshot;

use crate::Job;

/// The process itself. Every task is spawned here, so that the simulator can freeze or kill them together.
pub trait Host: Send + Sync + 'static {
    fn spawn_boxed(&self, task: BoxFuture<'static, ()>);

    /// Queues work that keeps a core busy for long. It runs even if nobody waits for it.
    fn compute_boxed(&self, job: Job);

    /// Milliseconds since 1970. It may be wrong, and may jump.
    fn wall_clock_ms(&self) -> u64;

    /// Good enough for secrets.
    fn random(&self) -> u64;

    fn usage(&self) -> ProcessUsage;
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessUsage {
    pub cpu_ms: u64,
    pub peak_memory_bytes: u64,
}

impl dyn Host {
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_boxed(Box::pin(task));
    }

    /// Runs `task` to its end, even if the caller stops waiting for it.
    pub fn detach<T, F>(&self, task: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let (done, result) = oneshot::channel();
        self.spawn(async move { drop(done.send(task.await)) });
        outcome(result)
    }

    pub async fn compute<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, result) = oneshot::channel();
        self.compute_boxed(Box::new(move || drop(done.send(job()))));
        outcome(result).await
    }
}

/// Work is dropped unfinished only when its process is ending, and then whoever waits for it is about to go too.
pub(crate) async fn outcome<T>(result: oneshot::Receiver<T>) -> T {
    match result.await {
        Ok(value) => value,
        Err(_) => std::future::pending().await,
    }
}
