//! How a command finds its grid.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::Context;
use gridvault_block::Domain;
use gridvault_client::{Client, Options};
use gridvault_grpc::{ClientConfig, Pass, Remote, Traffic};
use gridvault_os::OsHost;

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

impl GridArgs {
    /// Call it once: the file may be a pipe, which keeps a token off the disk.
    pub fn config(&self) -> anyhow::Result<ClientConfig> {
        let (path, advice) = match &self.config {
            Some(path) => (path.clone(), ""),
            None => (
                folders::default_local()?.join("client.toml"),
                " (start a grid with `gridvault local up`, or name one with --config)",
            ),
        };
        ClientConfig::read(&path).with_context(|| format!("cannot read {}{advice}", path.display()))
    }

    pub fn client(&self) -> anyhow::Result<Client> {
        self.client_with(&self.config()?, Arc::default())
    }

    /// A client whose bytes on the wire are added to `traffic`.
    pub fn client_with(&self, config: &ClientConfig, traffic: Arc<Traffic>) -> anyhow::Result<Client> {
        self.connect(config, |pass| pass, traffic)
    }

    /// The same for a client that acts in one domain alone.
    pub fn client_within(
        &self,
        config: &ClientConfig,
        domain: Domain,
        traffic: Arc<Traffic>,
    ) -> anyhow::Result<Client> {
        self.connect(config, |pass| pass.within(domain), traffic)
    }

    fn connect(
        &self,
        config: &ClientConfig,
        adjust: impl Fn(Pass) -> Pass,
        traffic: Arc<Traffic>,
    ) -> anyhow::Result<Client> {
        let options = Options { timeout: self.timeout, discover: config.discover, ..Options::default() };
        let pass = adjust(config.pass().context("cannot use the client's configuration")?);
        Ok(client(OsHost::current(), config.gateways.clone(), pass, options, traffic))
    }
}

pub fn client(host: Arc<OsHost>, gateways: Vec<String>, pass: Pass, options: Options, traffic: Arc<Traffic>) -> Client {
    Client::new(host, gateways, move |to| Ok(Arc::new(Remote::new(to, &pass, traffic.clone())?)), options)
}
