//! Reads the client's configuration, and connects a command to its grid.

use std::{
    collections::BTreeSet,
    net::{SocketAddr, ToSocketAddrs},
    num::NonZero,
    path::PathBuf,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use anyhow::Context;
use gridvault_api::Gateway;
use gridvault_block::Domain;
use gridvault_client::{Client, Options};
use gridvault_grpc::{ClientConfig, ClientCredentials, Limit, Remote, Traffic};
use gridvault_os::OsHost;
use gridvault_protocol::{QUORUM, SLOTS};

use crate::{commands::console, folders, units::parse_duration};

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Finding the grid")]
pub struct GridArgs {
    /// The client's configuration [default: that of the local grid]
    #[arg(long, global = true, env = "GRIDVAULT_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,

    /// Give up once this long has passed without progress [default: 5m]
    #[arg(long, global = true, value_parser = parse_duration, value_name = "DURATION")]
    pub timeout: Option<Duration>,

    /// Send at most this many bytes a second, such as 10MiB, and receive at most as many; 0 for no limit [default: `limit`
    /// in the client's configuration]
    // Off by default. See `ClientConfig::limit` for when to set it (journal 1262).
    #[arg(long, global = true, value_name = "RATE")]
    pub limit: Option<Limit>,

    /// Compute on at most this many threads, and read or write files on at most as many; 0 for no limit [default:
    /// `threads` in the client's configuration]
    // Off by default. See `ClientConfig::threads` for when to set it (journal 1582).
    #[arg(long, global = true, value_name = "N")]
    pub threads: Option<usize>,

    /// Take the configuration and the secret from stdin, as `job` gives them to its backup
    #[arg(long, hide = true)]
    pub in_job: bool,

    /// Whether the command waits for the first of two sites.
    #[arg(skip)]
    pub has_unused_standby: Arc<AtomicBool>,

    #[command(flatten)]
    pub secret: crate::secret::SecretArgs,
}

impl GridArgs {
    pub fn timeout(&self) -> Duration {
        self.timeout.unwrap_or(Options::default().timeout)
    }

    /// Reads the configuration. Call this only once: the file may be a pipe, which keeps a token off the disk.
    pub fn config(&self) -> anyhow::Result<ClientConfig> {
        if self.in_job {
            return crate::commands::job::inputs::config();
        }
        let (path, advice) = match &self.config {
            Some(path) => (path.clone(), ""),
            None => (
                folders::default_local()?.join("client.toml"),
                match cfg!(windows) {
                    true => " (put it there, or name it with --config)",
                    false => " (start a grid with `gridvault local up`, or name one with --config)",
                },
            ),
        };
        ClientConfig::read(&path).with_context(|| format!("cannot read {}{advice}", path.display()))
    }

    /// The files that the configuration, the secret and its passphrase have come from.
    pub fn files(&self, config: &ClientConfig) -> Vec<PathBuf> {
        let own = self.config.clone().or_else(|| Some(folders::default_local().ok()?.join("client.toml")));
        own.into_iter().chain(config.secret.clone()).chain(self.secret.files()).collect()
    }

    pub fn client(&self) -> anyhow::Result<Client> {
        self.client_with(&self.config()?, Arc::default())
    }

    /// A client whose bytes on the wire are added to `traffic`.
    pub fn client_with(&self, config: &ClientConfig, traffic: Arc<Traffic>) -> anyhow::Result<Client> {
        self.connect(config, |pass| pass, traffic)
    }

    /// Like [`Self::client_with`], for a client that acts in one domain only.
    pub fn client_within(
        &self,
        config: &ClientConfig,
        domain: Domain,
        traffic: Arc<Traffic>,
    ) -> anyhow::Result<Client> {
        self.connect(config, |pass| pass.within(domain), traffic)
    }

    pub fn credentials(&self, config: &ClientConfig) -> anyhow::Result<ClientCredentials> {
        let config = ClientConfig { limit: self.limit.clone().or(config.limit.clone()), ..config.clone() };
        config.credentials().context("cannot use the client's configuration")
    }

    fn connect(
        &self,
        config: &ClientConfig,
        adjust: impl Fn(ClientCredentials) -> ClientCredentials,
        traffic: Arc<Traffic>,
    ) -> anyhow::Result<Client> {
        let options = Options {
            timeout: self.timeout(),
            on_wait: console::waiting,
            discover: config.discover,
            ..Options::default()
        };
        self.threads.map_or(config.threads, NonZero::new).into_iter().for_each(gridvault_os::limit_threads);
        let pass = adjust(self.credentials(config)?);
        Ok(client(OsHost::current(), config.gateways.clone(), pass, options, traffic).with_twin_key(config.twin_key()))
    }
}

pub fn client(
    host: Arc<OsHost>,
    gateways: Vec<String>,
    pass: ClientCredentials,
    options: Options,
    traffic: Arc<Traffic>,
) -> Client {
    Client::new(host, gateways, connector(pass, traffic), options)
}

pub fn connector(
    pass: ClientCredentials,
    traffic: Arc<Traffic>,
) -> impl Fn(&str) -> gridvault_api::Result<Arc<dyn Gateway>> {
    move |to| Ok(Arc::new(Remote::new(to, &pass, traffic.clone())?))
}

/// A warning if so few gateways are named that three node failures could take them all down.
///
/// This blocks while it resolves DNS names, since one name may stand for many nodes.
pub fn too_few(gateways: &[String]) -> Option<String> {
    const ENOUGH: usize = SLOTS - QUORUM + 1;
    let nodes_behind = |gateway: &String| {
        let addresses: BTreeSet<_> = gateway.to_socket_addrs().into_iter().flatten().collect();
        // One machine may have both an IPv4 and an IPv6 address.
        let (v4, v6): (Vec<_>, Vec<_>) = addresses.into_iter().partition(SocketAddr::is_ipv4);
        v4.len().max(v6.len()).max(1)
    };
    let names: BTreeSet<_> = gateways.iter().collect();
    let nodes = if names.len() < ENOUGH { names.into_iter().map(nodes_behind).sum() } else { ENOUGH };
    (nodes < ENOUGH).then(|| {
        format!(
            "`gateways` names only {}. The grid survives the loss of any {}, but a client that starts then must know \
             of one that is up: name at least {ENOUGH}.",
            console::count(nodes, "node"),
            ENOUGH - 1
        )
    })
}
