//! The process abstraction: spawning tasks, CPU-bound jobs, the wall clock and random numbers.

use futures::future::BoxFuture;
use tokio::sync::oneshot;

use crate::Job;

/// The services of the process itself. Every task is spawned here, so that the simulator can freeze or kill a process's
/// tasks together.
pub trait Host: Send + Sync + 'static {
    fn spawn_boxed(&self, task: BoxFuture<'static, ()>);

    /// Like [`Self::spawn_boxed`], for a task whose steps grow with the stored data. However long one of them takes, it
    /// holds up no task that answers the network.
    fn spawn_aside_boxed(&self, task: BoxFuture<'static, ()>) {
        self.spawn_boxed(task);
    }

    /// Queues a CPU-bound job. It runs even if nobody waits for it.
    fn compute_boxed(&self, job: Job);

    /// Like [`Self::compute_boxed`], for the work of bulk writes. However much of it is queued, other jobs take turns
    /// with it.
    fn compute_bulk_boxed(&self, job: Job) {
        self.compute_boxed(job);
    }

    /// Milliseconds since 1970. It may be wrong, and may jump.
    fn wall_clock_ms(&self) -> u64;

    /// Counts from any fixed moment. Setting the wall clock does not change it, and it runs on while the machine sleeps.
    fn uptime_ms(&self) -> u64;

    /// A cryptographically secure random number.
    fn random(&self) -> u64;

    fn usage(&self) -> ProcessUsage;
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessUsage {
    pub cpu_ms: u64,
    pub peak_memory_bytes: u64,
    pub context_switches: u64,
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
        let (done, outcome) = completion();
        self.spawn(async move { done.send(task.await) });
        outcome
    }

    /// Like [`Self::detach`], as in [`Host::spawn_aside_boxed`].
    pub fn aside<T, F>(&self, task: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let (done, outcome) = completion();
        self.spawn_aside_boxed(Box::pin(async move { done.send(task.await) }));
        outcome
    }

    pub async fn compute<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, outcome) = completion();
        self.compute_boxed(Box::new(move || done.send(job())));
        outcome.await
    }

    pub async fn compute_bulk<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, outcome) = completion();
        self.compute_bulk_boxed(Box::new(move || done.send(job())));
        outcome.await
    }
}

/// A one-shot channel for the result of a task or a job. If the work panics, so does the task that waits for it.
pub fn completion<T>() -> (Completion<T>, impl Future<Output = T>) {
    let (sender, receiver) = oneshot::channel();
    let outcome = async {
        match receiver.await {
            Ok(Some(value)) => value,
            Ok(None) => panic!("the work that this task was waiting for has panicked"),
            // Without a panic, work is dropped unfinished only when the process is ending, so the waiter is about to
            // end too.
            Err(_) => std::future::pending().await,
        }
    };
    (Completion(Some(sender)), outcome)
}

/// The sending half of a [`completion`]. It sends `None` if a panic drops it.
pub struct Completion<T>(Option<oneshot::Sender<Option<T>>>);

impl<T> Completion<T> {
    pub fn is_awaited(&self) -> bool {
        self.0.as_ref().is_some_and(|sender| !sender.is_closed())
    }

    pub fn send(mut self, value: T) {
        drop(self.0.take().map(|sender| sender.send(Some(value))));
    }
}

impl<T> Drop for Completion<T> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            drop(self.0.take().map(|sender| sender.send(None)));
        }
    }
}
