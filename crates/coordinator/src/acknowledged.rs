//! Keeps the record of [acknowledged batches](Acknowledged) in the registry, so that it outlasts this coordinator (R5).
//!
//! It has a key of its own, since it changes with every backup, and each change of the map goes to every node.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use gridvault_protocol::{
    map::{GridId, Position},
    placement::Acknowledged,
};
use gridvault_wire::{Fault, control::LastAcknowledged};
use tokio::time::{Instant, sleep};

use crate::{Coordinator, shared::Shared, store::StoreError};

const STORE_EVERY: Duration = Duration::from_millis(500);
/// When a whole site starts, its registry is given this long to answer. After that, restores go on without it.
const REGISTRY_STARTS_WITHIN: Duration = Duration::from_secs(30);

/// The record as a coordinator that is not active has last read it. All gateways ask at once after a power cut.
#[derive(Default)]
pub struct LastRead(tokio::sync::Mutex<Option<(GridId, Instant, Acknowledged)>>);

impl Coordinator {
    /// Any coordinator answers, since after a restart of all machines none is active until the old lease has run out.
    pub(crate) async fn last_acknowledged(&self, asked: LastAcknowledged) -> Result<Option<Position>, Fault> {
        let LastAcknowledged { grid, prefix } = asked;
        let active = self.active.lock().upgrade();
        if let Some(active) = active.filter(|active| active.map().grid == grid) {
            return Ok(Some(active.watch.lock().acknowledged.of(prefix)));
        }
        if !self.registry_answered.load(Ordering::Relaxed) && self.started.elapsed() < REGISTRY_STARTS_WITHIN {
            return Ok(None);
        }
        // A lock that is held means a read that is under way. If the registry hangs, no queue may form behind that.
        let busy = |_| Fault::NotNow("the registry does not answer".into());
        let mut last_read = tokio::time::timeout(STORE_EVERY, self.last_read.0.lock()).await.map_err(busy)?;
        if last_read.as_ref().is_none_or(|(of, at, _)| *of != grid || at.elapsed() > STORE_EVERY) {
            let (_, known) = self.store.read_acknowledged(grid).await.map_err(|why| Fault::NotNow(why.to_string()))?;
            *last_read = Some((grid, Instant::now(), known));
        }
        Ok(last_read.as_ref().map(|(.., known)| known.of(prefix)))
    }
}

/// `stored` is what the registry held when this coordinator began to govern.
pub async fn keep_storing(shared: Arc<Shared>, mut stored: Acknowledged) {
    loop {
        sleep(STORE_EVERY).await;
        if *shared.watch.lock().acknowledged != stored {
            match store(&shared).await {
                Ok(now) => stored = now.unwrap_or(stored),
                Err(error) => shared.coordinator.warn_of_registry(error.to_string()),
            }
        }
    }
}

/// Returns what the registry then holds. `None` if another coordinator has written it meanwhile.
async fn store(shared: &Shared) -> Result<Option<Acknowledged>, StoreError> {
    let (store, grid) = (&shared.coordinator.store, shared.map().grid);
    let (revision, mut merged) = store.read_acknowledged(grid).await?;
    {
        let known = &mut shared.watch.lock().acknowledged;
        merged.merge(known);
        *known = Arc::new(merged.clone());
    }
    Ok(store.swap_acknowledged(revision, grid, &merged).await?.then_some(merged))
}
