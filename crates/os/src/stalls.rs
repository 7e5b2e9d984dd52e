//! Notices calls to a file system that do not return, as when the server of a mount has stopped.
//!
//! Such a call cannot be cancelled. So each thread says which file it is working on, and another task watches them all.

use std::{
    path::PathBuf,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;

const TICK: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Work {
    path: Option<PathBuf>,
    /// Counted in ticks, so that the time for which the whole process was stopped does not count.
    stalled_for: Duration,
}

static THREADS: Mutex<Vec<Weak<Mutex<Work>>>> = Mutex::new(Vec::new());

thread_local! {
    static OWN: Arc<Mutex<Work>> = {
        let (own, mut threads) = (Arc::default(), THREADS.lock());
        threads.retain(|thread| thread.strong_count() > 0);
        threads.push(Arc::downgrade(&own));
        own
    };
}

fn with<T>(path: Option<PathBuf>, work: impl FnOnce() -> T) -> T {
    let set = |path| OWN.with(|own| std::mem::replace(&mut *own.lock(), Work { path, ..Work::default() }).path);
    let outer = set(path);
    let outcome = work();
    set(outer);
    outcome
}

/// Does `work`, which counts as a stall of `path` for as long as it makes no [`step`].
pub fn watched<T>(path: impl Into<PathBuf>, work: impl FnOnce() -> T) -> T {
    with(Some(path.into()), work)
}

/// For a part of watched work that waits for something else than its file.
pub fn unwatched<T>(work: impl FnOnce() -> T) -> T {
    with(None, work)
}

/// Says that this thread's work has made progress.
pub fn step() {
    OWN.with(|own| own.lock().stalled_for = Duration::ZERO);
}

/// Returns the path of the first work that has stalled for `timeout`. Until then it keeps telling `on_wait` of the longest
/// stall. A process must not run two of these at once.
pub async fn first_stall(timeout: Duration, mut on_wait: impl FnMut(PathBuf, Duration)) -> PathBuf {
    loop {
        tokio::time::sleep(TICK).await;
        let tick = |thread: &Weak<Mutex<Work>>| {
            let thread = thread.upgrade()?;
            let mut work = thread.lock();
            work.stalled_for += TICK;
            Some((work.stalled_for - TICK, work.path.clone()?))
        };
        let longest = THREADS.lock().iter().filter_map(tick).max();
        match longest {
            Some((stalled_for, path)) if stalled_for >= timeout.max(TICK) => return path,
            Some((stalled_for, path)) => on_wait(path, stalled_for),
            None => {}
        }
    }
}
