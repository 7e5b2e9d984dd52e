//! The real [`Host`]: a tokio runtime, a pool of compute threads, the system clock, and the process's resource usage.

use std::{
    num::NonZero,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::SystemTime,
};

use futures::future::BoxFuture;
use gridvault_platform::{Host, Job, ProcessUsage};
#[cfg(target_os = "linux")]
use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};
use tokio::runtime::Handle;

use crate::{aside::run_aside, pool::Pool};

/// This process: tasks on a tokio runtime, and computation on at most one thread for each core.
pub struct OsHost {
    runtime: Handle,
    compute: Pool,
    /// Polls the tasks that are spawned aside. Writers may wait for those, so they do not queue behind computations.
    aside: Arc<Pool>,
    /// The first peak of memory that `getrusage` gave. Any higher one is this process's own.
    #[cfg_attr(not(target_os = "linux"), expect(dead_code))]
    first_peak_bytes: OnceLock<u64>,
}

impl OsHost {
    /// Must be called inside the tokio runtime that is to run the tasks.
    pub fn current() -> Arc<Self> {
        Arc::new(Self {
            runtime: Handle::current(),
            compute: Pool::new("compute", cores().min(most_threads())),
            aside: Arc::new(Pool::new("aside", cores().min(most_threads()))),
            first_peak_bytes: OnceLock::new(),
        })
    }
}

/// How many cores this process may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

static MOST_THREADS: AtomicUsize = AtomicUsize::new(usize::MAX);

/// Limits each pool of threads that this process starts from now on.
pub fn limit_threads(most: NonZero<usize>) {
    MOST_THREADS.store(most.get(), Relaxed);
}

pub fn most_threads() -> usize {
    MOST_THREADS.load(Relaxed)
}

impl Host for OsHost {
    fn spawn_boxed(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }

    fn spawn_aside_boxed(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(run_aside(self.aside.clone(), task));
    }

    fn compute_boxed(&self, job: Job) {
        self.compute.submit(job);
    }

    fn compute_bulk_boxed(&self, job: Job) {
        self.compute.submit_bulk(job);
    }

    fn wall_clock_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
    }

    fn uptime_ms(&self) -> u64 {
        crate::since_boot().as_millis() as u64
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    /// Only daemons ask.
    #[cfg(not(target_os = "linux"))]
    fn usage(&self) -> ProcessUsage {
        ProcessUsage::default()
    }

    #[cfg(target_os = "linux")]
    fn usage(&self) -> ProcessUsage {
        let Ok(usage) = getrusage(UsageWho::RUSAGE_SELF) else { return ProcessUsage::default() };
        let peak_bytes = (usage.max_rss() as u64) << 10;
        // Every heartbeat asks, and reading `/proc` would be a good part of its cost.
        let may_be_inherited = peak_bytes == *self.first_peak_bytes.get_or_init(|| peak_bytes);
        ProcessUsage {
            cpu_ms: (usage.user_time() + usage.system_time()).num_milliseconds() as u64,
            peak_memory_bytes: may_be_inherited.then(crate::peak_memory_bytes).flatten().unwrap_or(peak_bytes),
            context_switches: (usage.voluntary_context_switches() + usage.involuntary_context_switches()) as u64,
        }
    }
}
