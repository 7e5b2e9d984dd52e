//! Helpers for waiting: with a timeout, until a watched value passes a test, and for a check that many callers share.

use std::{
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use gridvault_wire::Fault;
use tokio::sync::watch;

/// Gives up on `work` after `timeout`, with a retryable fault that names `what` was being waited for.
pub async fn within<T>(timeout: Duration, what: &str, work: impl Future<Output = T>) -> Result<T, Fault> {
    tokio::time::timeout(timeout, work).await.map_err(|_| Fault::NotNow(format!("still waiting for {what}")))
}

/// Returns the current value if it passes `test`, or else waits for a value that does.
pub async fn first_where<T: Clone>(values: &watch::Sender<Option<T>>, test: impl Fn(&T) -> bool) -> T {
    let mut values = values.subscribe();
    loop {
        if let Some(value) = values.borrow_and_update().clone().filter(&test) {
            return value;
        }
        // The sender is borrowed, so this cannot fail.
        let _ = values.changed().await;
    }
}

/// A check whose outcome counts only for those who asked before it began. One runs at a time, and serves all the
/// callers that were waiting by then.
#[derive(Default)]
pub struct SharedCheck {
    begun: AtomicU64,
    /// The number of the last check that ended, and its outcome.
    last: tokio::sync::Mutex<Option<(u64, bool)>>,
}

/// The moment of a question, as the number of checks that had begun.
pub struct Asked(u64);

impl SharedCheck {
    pub fn ask(&self) -> Asked {
        Asked(self.begun.load(SeqCst))
    }

    /// `check` is given the outcome of the one before it.
    pub async fn run<F: Future<Output = bool>>(&self, check: impl FnOnce(Option<bool>) -> F) -> bool {
        self.run_for(self.ask(), check).await
    }

    /// Like [`Self::run`], for a question that came earlier.
    pub async fn run_for<F: Future<Output = bool>>(
        &self,
        Asked(begun_before): Asked,
        check: impl FnOnce(Option<bool>) -> F,
    ) -> bool {
        let mut last = self.last.lock().await;
        if let Some((_, outcome)) = last.filter(|(number, _)| *number > begun_before) {
            return outcome;
        }
        let number = self.begun.fetch_add(1, SeqCst) + 1;
        let outcome = check(last.map(|(_, outcome)| outcome)).await;
        *last = Some((number, outcome));
        outcome
    }
}
