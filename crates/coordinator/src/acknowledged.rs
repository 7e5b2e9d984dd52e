//! Keeps the record of [acknowledged batches](Acknowledged) in the registry, so that it outlasts this coordinator (R5).
//!
//! It has a key of its own, since it changes with every backup, and each change of the map goes to every node.

use std::{sync::Arc, time::Duration};

use gridvault_protocol::placement::Acknowledged;
use tokio::time::sleep;

use crate::{shared::Shared, store::StoreError};

const STORE_EVERY: Duration = Duration::from_millis(500);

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
