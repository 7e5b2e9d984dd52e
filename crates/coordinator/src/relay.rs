//! What a coordinator's metrics and page need of a gateway. It has none, so it asks a node.

use std::time::Duration;

use gridvault_api::{Error, Grant, LastNight, ListRequest, Listing, Result};
use gridvault_wire::{
    Request, ask,
    jobs::{AskLastNight, ListFor},
};

use crate::Coordinator;

const TIMEOUT: Duration = Duration::from_secs(4);
const TRIES: usize = 2;

impl Coordinator {
    pub async fn last_night(&self) -> Result<LastNight> {
        self.ask_any_node(&AskLastNight).await
    }

    pub async fn list_for(&self, by: Grant, request: ListRequest) -> Result<Listing> {
        self.ask_any_node(&ListFor { by, request }).await
    }

    async fn ask_any_node<R: Request>(&self, request: &R) -> Result<R::Reply> {
        let mut answer = Err(Error::Unavailable("this coordinator governs no node".into()));
        let Some(shared) = self.active.lock().upgrade() else { return answer };
        let (map, mut nodes) = (shared.map(), Vec::from_iter(shared.watch.lock().reports.keys().copied()));
        for _ in 0..TRIES.min(nodes.len()) {
            let node = nodes.swap_remove(self.platform.host.random() as usize % nodes.len());
            let call = ask(shared.network(), map.endpoint(node).unwrap_or_default(), request, TIMEOUT);
            answer = shared.unless_down(node, call).await.map_err(Error::from);
            if !answer.as_ref().is_err_and(Error::is_retryable) {
                break;
            }
        }
        answer
    }
}
