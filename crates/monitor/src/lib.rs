//! The monitoring port of a daemon: health checks, Prometheus metrics and the web page, over HTTP. All of it is
//! read-only, and does no work until a request arrives.
//!
//! | Path | Token | What it is |
//! |---|---|---|
//! | `/healthz` | no | 200 for as long as the process answers |
//! | `/readyz` | no | 200 if it can do its job, else 503 and why not |
//! | `/` | no | The web page: files from `page/`, which hold no data |
//! | `/metrics` | yes | For Prometheus |
//! | `/api/status`, `/api/trend/SPAN`, `/api/growth`, `/api/tenants`, `/api/jobs` | yes | The page's data, as JSON |
//! | `/api/versions`, and the names in `/api/jobs` | an administrator's | Tenants' clients and keys |
//!
//! The port speaks both HTTPS and HTTP, but accepts a token over plain HTTP only from the same machine.

mod kept;
mod metrics;
mod plot;
mod routes;
mod server;
mod service;

use async_trait::async_trait;
use gridvault_api::{DomainFigures, Result, Status};
use gridvault_protocol::{
    report::NodeReport,
    trend::{Sample, Span},
};

pub use crate::{server::serve, service::Backups};

/// The daemon that is being monitored.
#[async_trait]
pub trait Subject: Send + Sync + 'static {
    /// Fails with the reason why the daemon is not ready. The reason is shown without a token, so it must hold no
    /// secret.
    fn readiness(&self) -> Result<(), &'static str>;

    /// Fails with `Denied` unless the bearer of this token may watch the grid.
    async fn admit(&self, token: Option<&str>) -> Result<()>;

    async fn readings(&self) -> Result<Readings>;

    async fn status(&self) -> Result<Status>;

    /// Samples of the grid's recent history, oldest first.
    async fn recall(&self, span: Span) -> Result<Vec<Sample>>;

    /// `None` for a process that is no member of a grid.
    fn backups(&self) -> Option<&dyn Backups> {
        None
    }
}

/// What a daemon's metrics are made from.
#[derive(Debug)]
pub enum Readings {
    /// A node reports only on itself.
    Node {
        report: Box<NodeReport>,
        missing_disks: usize,
    },
    /// The active coordinator reports on the whole grid, so each grid-wide figure is a single series.
    Active(Box<Status>, Vec<DomainFigures>),
    StandingBy,
    /// A coordinator that has the lease, but whose registry is empty, outdated or another grid's.
    Ungoverned,
    Sync(SyncReadings),
}

/// What `gridvault sync --follow` says of itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct SyncReadings {
    pub lag: std::time::Duration,
    pub copied_versions: u64,
    /// In the last run.
    pub failed_versions: u64,
    /// Of settings, for the target's administrator.
    pub waiting_changes: u64,
    pub sent_bytes: u64,
}
