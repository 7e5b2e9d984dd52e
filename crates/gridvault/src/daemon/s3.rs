//! `gridvault s3`: runs the S3 endpoint, or prints a token as S3 credentials.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Context;
use clap::{Args, Subcommand};
use gridvault_api::{AdminCommand, AdminReply, Grant, Program, Token, TokenKey, UnspokenLevel};
use gridvault_coordinator::ANNOUNCE_EVERY;
use gridvault_grpc::ClientCredentials;
use gridvault_os::OsHost;
use gridvault_platform::Endpoint;
use gridvault_tls::{Acceptor, Connector};
use serde::{Deserialize, Serialize};

use super::{listen, node::GATEWAY_LISTEN, options, security::SecurityOptions};
use crate::{
    commands::console,
    connect::{self, GridArgs},
    units::{Size, Span},
};

const LISTEN: &str = "127.0.0.1:7413";
const MEMORY_BYTES: u64 = 1 << 30;
const ABANDON_AFTER: Duration = Duration::from_secs(7 * 24 * 60 * 60);
/// Shorter than the minute after which most S3 clients time out, so that they get an error that says why.
const GRID_TIMEOUT: Duration = Duration::from_secs(50);
const DISCOVER_EVERY: Duration = Duration::from_secs(60);
/// An endpoint starts after this long even if the grid has not told its level, since the grid may be down.
const FIRST_ANSWER_WITHIN: Duration = Duration::from_secs(3);
const CANNOT_RUN: &str = "cannot run the S3 endpoint";
const MAX_THREADS: usize = 16;
/// The signing key for an `--insecure` grid. S3 clients insist on signing requests, even if no token is needed.
const NO_SECRET: TokenKey = TokenKey([0; 32]);

#[derive(Subcommand)]
pub enum Command {
    /// Run an S3 endpoint in the foreground
    Run {
        /// A TOML file of these options, with `_` for `-`, and a list for `gateways`. Flags override it
        file: Option<PathBuf>,
        #[command(flatten)]
        options: Box<Options>,
    },
    /// Print the configuration's token as S3 credentials, in NAME=value lines
    Env,
}

#[derive(Args, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Options {
    /// Where to listen for S3 clients [default: 127.0.0.1:7413]
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: Option<String>,
    /// Where nodes listen for clients. Name at least four; the others are found through them [default: 127.0.0.1:7412]
    #[arg(long = "gateway", value_name = "HOST:PORT", value_delimiter = ',')]
    pub gateways: Vec<Endpoint>,
    #[command(flatten)]
    #[serde(flatten)]
    pub security: SecurityOptions,
    /// Serve plain HTTP without TLS, for the loopback interface or behind a proxy that terminates TLS
    // Saves TLS between S3 clients and the endpoint. Off by default, since their data then travels in the clear. Turn
    // it on only in the two cases above (journal 031). The gain was not measured.
    #[arg(long, num_args = 0, default_missing_value = "true")]
    pub plain: Option<bool>,
    /// The name by which clients reach the endpoint, if its certificate lacks that. BUCKET.DNS_NAME then names a bucket
    #[arg(long)]
    pub dns_name: Option<String>,
    /// Memory for the data of all requests together. Connections may take as much again [default: 1GiB]
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<Size>,
    /// Delete a multipart upload that has had no new part for this long [default: 7d]
    #[arg(long, value_name = "DURATION")]
    pub abandon_after: Option<Span>,
    /// Exit when this file is deleted. Used by `gridvault local`
    // Off by default, since only a local grid needs it, to keep its endpoint from outliving the grid's
    // folder. Nothing was measured, and there is no journal entry.
    #[arg(long, hide = true)]
    pub end_with: Option<PathBuf>,
}

impl Command {
    pub fn run(self, grid: &GridArgs) -> anyhow::Result<()> {
        match self {
            Self::Run { file, options } => {
                let options = options::load(file.as_deref(), *options)?;
                super::run(gridvault_os::cores().min(MAX_THREADS), serve(options))
            }
            Self::Env => {
                let keys = environment(grid.config()?.token);
                console::keep_stdout_private();
                console::print(keys.trim_end()).map(drop)
            }
        }
    }
}

pub fn environment(token: Option<Token>) -> String {
    let Token { id, secret } = token.unwrap_or_else(|| NO_SECRET.sign(&Grant::founder()));
    format!("AWS_ACCESS_KEY_ID={id}\nAWS_SECRET_ACCESS_KEY={}\nAWS_REGION={}\n", secret.expose(), gridvault_s3::REGION)
}

async fn serve(options: Options) -> anyhow::Result<()> {
    // Unlike a node, the endpoint has no state that a panic could corrupt, so a panic fails only its request.
    drop(std::panic::take_hook());
    options.dns_name.as_deref().map(check_dns_name).transpose()?;
    let security = options.security.load()?;
    let trust = security.0.as_ref().map(|credentials| gridvault_tls::client_config(credentials.authority(), &["h2"]));
    let trust = Connector(trust.transpose().context("cannot use the credentials")?);
    let gateways = if options.gateways.is_empty() { vec![GATEWAY_LISTEN.into()] } else { options.gateways };
    if let Some(warning) = connect::too_few(&gateways) {
        tracing::warn!("{warning}");
    }
    let token_key = security.token_key().unwrap_or(NO_SECRET);
    let client_options = gridvault_client::Options { timeout: GRID_TIMEOUT, ..Default::default() };
    let own_pass = ClientCredentials::new(trust, &token_key.sign(&Grant::authority()));
    let own_client = connect::client(OsHost::current(), gateways, own_pass.clone(), client_options, Default::default());
    tokio::spawn(keep_discovering_gateways(own_client.clone()));
    let (grid, announcer, program) = (own_pass.grid(), own_client.clone(), super::program());
    let connect = move |token| own_client.sibling(connect::connector(own_pass.sibling(&token), Default::default()));
    let grid_level = Arc::<AtomicU8>::default();
    let endpoint = gridvault_s3::Endpoint {
        token_key,
        connect: Box::new(connect),
        grid,
        grid_level: grid_level.clone(),
        tls: if options.plain == Some(true) { Acceptor::default() } else { security.http_acceptor()? },
        memory_bytes: options.memory.map_or(MEMORY_BYTES, Size::bytes),
        abandon_after: options.abandon_after.map_or(ABANDON_AFTER, Span::duration),
        dns_name: options.dns_name,
        certified_names: security.0.iter().flat_map(|credentials| credentials.dns_names()).cloned().collect(),
    };
    let listener = listen(options.listen.as_deref().unwrap_or(LISTEN)).await?;
    // The address alone is the same on all machines whose endpoints listen behind a proxy.
    let name = format!("{}/{}", super::host_name()?, listener.local_addr()?);
    let announce = || announce(&announcer, &name, &program, &grid_level);
    tokio::time::timeout(FIRST_ANSWER_WITHIN, announce()).await.unwrap_or(Ok(())).context(CANNOT_RUN)?;
    let keep_announcing = async {
        loop {
            announce().await.context(CANNOT_RUN)?;
            tokio::time::sleep(ANNOUNCE_EVERY).await;
        }
    };
    super::tell_systemd_of_start();
    tracing::info!(version = env!("CARGO_PKG_VERSION"), address = %listener.local_addr()?, "the S3 endpoint is listening");
    tokio::select! {
        never = endpoint.serve(listener) => match never {},
        () = until_gone(options.end_with.as_deref()) => Ok(()),
        left_behind = keep_announcing => left_behind,
    }
}

/// Tells the grid of this endpoint, so that no upgrade is finished without it. Its records in the grid are part of the
/// level, so it must not serve a grid whose level it does not speak.
async fn announce(
    client: &gridvault_client::Client,
    name: &str,
    program: &Program,
    known: &AtomicU8,
) -> Result<(), UnspokenLevel> {
    match client.execute(AdminCommand::AnnounceEndpoint { name: name.into(), program: program.clone() }).await {
        Ok(AdminReply::Level(level)) => program.check_speaks(level).map(|()| known.store(level.0, Relaxed)),
        // The search for gateways warns of a grid that does not answer.
        _ => Ok(()),
    }
}

/// Under a name that no host ends in, the first folder of each key would be taken for its bucket.
fn check_dns_name(name: &str) -> anyhow::Result<()> {
    let host = name.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok()).map_or(name, |(host, _)| host);
    let is_label =
        |it: &str| !it.is_empty() && it.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    anyhow::ensure!(
        host.trim_end_matches('.').split('.').all(is_label),
        "--dns-name takes a bare name such as s3.example.net, not {name:?}"
    );
    Ok(())
}

/// Refreshes the list of gateways, which the clients of all tokens share. So even a token's first request succeeds when
/// the configured gateways are down.
async fn keep_discovering_gateways(client: gridvault_client::Client) {
    let mut has_found = false;
    loop {
        match client.discover_gateways().await {
            Ok(gateways) if !has_found => {
                tracing::info!(count = gateways.len(), "found the grid's gateways");
                has_found = true;
            }
            Ok(_) => {}
            Err(error) => tracing::warn!("cannot ask the grid for its gateways: {error}"),
        }
        tokio::time::sleep(DISCOVER_EVERY).await;
    }
}

async fn until_gone(file: Option<&Path>) {
    let Some(file) = file else { return std::future::pending().await };
    while file.try_exists().unwrap_or(true) {
        tokio::time::sleep(Duration::from_secs(5)).await;
    }
}
