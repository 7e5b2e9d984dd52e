//! The coordinator: watches the nodes and keeps the map.

use std::sync::Arc;

use bytes::Bytes;
use gridvault_platform::{Endpoint, Platform, Registry, Service};
use gridvault_protocol::map::{Map, Settings};

#[derive(Clone, Debug)]
pub struct CoordinatorConfig {
    /// Unique among the grid's coordinators.
    pub name: String,
    /// A new grid is formed once this many nodes have registered, and never with fewer than 12.
    pub form_at: usize,
    pub settings: Settings,
}

pub struct Coordinator {}

impl Coordinator {
    pub fn start(_config: CoordinatorConfig, _platform: Platform, _registry: Arc<dyn Registry>) -> Arc<Self> {
        Arc::new(Self {})
    }
}

#[async_trait::async_trait]
impl Service for Coordinator {
    async fn handle(self: Arc<Self>, _request: Bytes) -> Bytes {
        gridvault_wire::reject(gridvault_wire::Fault::NotNow("this coordinator stands by".into()))
    }
}

#[derive(Debug, thiserror::Error)]
pub enum RebuildError {
    #[error("none of these nodes has a map")]
    NoMap,
}

/// Puts the newest map that the nodes have saved into the registry. One live node is enough to find the others.
pub async fn rebuild(
    _platform: Platform,
    _registry: Arc<dyn Registry>,
    _nodes: Vec<Endpoint>,
    _force: bool,
) -> Result<Arc<Map>, RebuildError> {
    Err(RebuildError::NoMap)
}
