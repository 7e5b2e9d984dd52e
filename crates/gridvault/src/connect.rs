//! How a command finds its grid.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use gridvault_client::{Client, Options};
use gridvault_grpc::{Remote, Traffic};
use gridvault_os::OsHost;
use serde::Deserialize;

use crate::{folders, units::parse_duration};

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Finding the grid")]
pub struct GridArgs {
    /// The client's configuration [default: that of the local grid]
    #[arg(long, global = true, env = "GRIDVAULT_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,

    /// Give up once this long has passed without progress
    #[arg(long, global = true, default_value = "5m", value_parser = parse_duration, value_name = "DURATION")]
    pub timeout: Duration,
}

/// What `client.toml` holds.
#[derive(Clone, Debug, Deserialize)]
pub struct ClientConfig {
    /// Any nodes, as `host:port`.
    pub gateways: Vec<String>,
    /// Turn it off where the nodes' own addresses are out of reach, as behind a load balancer.
    #[serde(default = "on")]
    pub discover: bool,
}

fn on() -> bool {
    true
}

impl GridArgs {
    pub fn config(&self) -> anyhow::Result<ClientConfig> {
        let (path, advice) = match &self.config {
            Some(path) => (path.clone(), ""),
            None => (
                folders::default_local()?.join("client.toml"),
                " (start a grid with `gridvault local up`, or name one with --config)",
            ),
        };
        let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}{advice}", path.display()))?;
        let config: ClientConfig =
            toml::from_str(&text).with_context(|| format!("{} is not a client's configuration", path.display()))?;
        ensure!(!config.gateways.is_empty(), "{} names no gateways", path.display());
        Ok(config)
    }

    pub fn client(&self) -> anyhow::Result<Client> {
        self.counted_client(Arc::default())
    }

    /// A client whose bytes on the wire are added to `traffic`.
    pub fn counted_client(&self, traffic: Arc<Traffic>) -> anyhow::Result<Client> {
        let ClientConfig { gateways, discover } = self.config()?;
        Ok(client(
            OsHost::current(),
            gateways,
            Options { timeout: self.timeout, discover, ..Options::default() },
            traffic,
        ))
    }
}

pub fn client(host: Arc<OsHost>, gateways: Vec<String>, options: Options, traffic: Arc<Traffic>) -> Client {
    Client::new(host, gateways, move |to| Ok(Arc::new(Remote::new(to, traffic.clone())?)), options)
}
