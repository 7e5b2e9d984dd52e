//! Helpers for waiting: with a timeout, and until a watched value passes a test.

use std::time::Duration;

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
