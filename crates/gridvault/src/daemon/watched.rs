//! A node and a coordinator, as the monitoring port sees them.

use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use gridvault_api::{Error, Result, Status};
use gridvault_coordinator::Coordinator;
use gridvault_monitor::{Readings, Subject};
use gridvault_node::Node;
use gridvault_protocol::trend::{Sample, Span};

const RECOVERING: &str = "the node is recovering its disks";

/// Empty until the node has recovered its disks, during which it must not be taken for dead.
#[derive(Default)]
pub struct WatchedNode(pub OnceLock<Arc<Node>>);

pub struct WatchedCoordinator(pub Arc<Coordinator>);

fn not_now(why: &str) -> Error {
    Error::Unavailable(why.into())
}

impl WatchedNode {
    fn node(&self) -> Result<&Arc<Node>> {
        self.0.get().ok_or_else(|| not_now(RECOVERING))
    }
}

#[async_trait]
impl Subject for WatchedNode {
    /// Backups go on without a coordinator, so a load balancer must not drop nodes for the lack of one.
    fn readiness(&self) -> Result<(), &'static str> {
        self.0.get().ok_or(RECOVERING)?.report().map.map(drop).ok_or("the node has not yet joined a grid")
    }

    fn admit(&self, _token: &str) -> Result<()> {
        Ok(())
    }

    async fn readings(&self) -> Result<Readings> {
        Ok(Readings::Node(Box::new(self.node()?.report())))
    }

    async fn status(&self) -> Result<Status> {
        self.node()?.gateway().status().await
    }

    async fn recall(&self, span: Span) -> Result<Vec<Sample>> {
        self.node()?.recall(span).await.ok_or_else(|| not_now("no coordinator is active"))
    }
}

#[async_trait]
impl Subject for WatchedCoordinator {
    fn readiness(&self) -> Result<(), &'static str> {
        self.0.is_ready().then_some(()).ok_or("the registry is out of reach, or has lost the map; see the log")
    }

    fn admit(&self, _token: &str) -> Result<()> {
        Ok(())
    }

    async fn readings(&self) -> Result<Readings> {
        Ok(self.0.status().await.map_or(Readings::StandingBy, |status| Readings::Active(Box::new(status))))
    }

    async fn status(&self) -> Result<Status> {
        self.0.status().await.ok_or_else(|| not_now("this coordinator is not the active one"))
    }

    async fn recall(&self, span: Span) -> Result<Vec<Sample>> {
        self.0.recall(span).ok_or_else(|| not_now("this coordinator is not the active one"))
    }
}
