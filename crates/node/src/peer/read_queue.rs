//! Backpressure on a disk's reads. A stalled disk holds only a bounded number of them, and turns the rest away.

use std::{io, sync::Arc};

use gridvault_wire::Fault;
use tokio::sync::Semaphore;

use super::STALL_TIMEOUT;
use crate::{
    store::{Store, Volume},
    wait::within,
};

const READS_AT_ONCE: usize = 48;

pub(super) struct ReadQueue {
    store: Arc<Store>,
    turns: Semaphore,
}

impl ReadQueue {
    pub(super) fn new(store: &Arc<Store>) -> Self {
        Self { store: store.clone(), turns: Semaphore::new(READS_AT_ONCE) }
    }

    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Volume) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Fault> {
        let _turn = within(STALL_TIMEOUT, "the disk", self.turns.acquire()).await?;
        self.store.run(job).await
    }
}
