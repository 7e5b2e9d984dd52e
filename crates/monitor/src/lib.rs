//! What a daemon shows over HTTP. All of it is read-only, and none of it does any work until somebody asks.
//!
//! | Path | Token | What it is |
//! |---|---|---|
//! | `/healthz` | no | 200 for as long as the process answers |
//! | `/readyz` | no | 200 if it can do its job, else 503 and why not |
//! | `/` | no | The web page: files from `page/`, which hold no data |
//! | `/metrics` | yes | For Prometheus |
//! | `/api/status`, `/api/trend/SPAN` | yes | The page's data, as JSON |
//!
//! The one port speaks both HTTPS and HTTP, but takes a token over HTTP only from this machine.

mod metrics;
mod plot;
mod routes;
mod server;

use async_trait::async_trait;
use gridvault_api::{Result, Status};
use gridvault_protocol::{
    report::NodeReport,
    trend::{Sample, Span},
};

pub use crate::server::serve;

/// The daemon that is being watched.
#[async_trait]
pub trait Subject: Send + Sync + 'static {
    /// Fails with the reason for which it cannot do its job. Anybody may read that.
    fn readiness(&self) -> Result<(), &'static str>;

    /// Fails with `Denied` unless the bearer of this token may watch the grid.
    fn admit(&self, token: Option<&str>) -> Result<()>;

    async fn readings(&self) -> Result<Readings>;

    async fn status(&self) -> Result<Status>;

    /// The grid's recent past, oldest first.
    async fn recall(&self, span: Span) -> Result<Vec<Sample>>;
}

/// What a daemon's metrics are made from.
#[derive(Debug)]
pub enum Readings {
    /// A node speaks only of itself.
    Node {
        report: Box<NodeReport>,
        missing_disks: usize,
    },
    /// The active coordinator speaks for the whole grid, so that each of its figures is one series.
    Active(Box<Status>),
    StandingBy,
    /// It has the lease, and a registry that it cannot govern by.
    Ungoverned,
}
