//! Telling a node that is busy from one that is gone, with one ping for all the requests that are waiting on it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridvault_protocol::map::NodeId;
use gridvault_wire::Fault;
use parking_lot::Mutex;
use tokio::time::Instant;

const PING_EVERY: Duration = Duration::from_millis(600);

/// When the last ping ended, and how. Whoever sends the next holds the lock until it has ended too.
type LastPing = tokio::sync::Mutex<Option<(Instant, Result<(), Fault>)>>;

#[derive(Default)]
pub struct Pings(Mutex<BTreeMap<NodeId, Arc<LastPing>>>);

impl Pings {
    /// Returns once a `ping` fails, this caller's or another's.
    pub async fn until_silent<F: Future<Output = Result<(), Fault>>>(
        &self,
        node: NodeId,
        ping: impl Fn() -> F,
    ) -> Fault {
        let last = self.0.lock().entry(node).or_default().clone();
        loop {
            let since = Instant::now();
            tokio::time::sleep(PING_EVERY * gridvault_platform::switch!("XP", 1) as u32).await;
            let mut last = last.lock().await;
            if last.as_ref().is_none_or(|(ended, _)| *ended <= since) {
                let outcome = ping().await;
                *last = Some((Instant::now(), outcome));
            }
            if let Some((_, Err(fault))) = &*last {
                return fault.clone();
            }
        }
    }
}
