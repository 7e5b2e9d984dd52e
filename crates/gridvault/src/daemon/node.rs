//! `gridvault node run`: the storage node daemon.

use std::{
    convert::Infallible,
    env,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::Command,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, ensure};
use clap::Args;
use gridvault_node::{Node, NodeConfig};
use gridvault_os::OsDrive;
use gridvault_platform::{Drive, Endpoint};
use gridvault_protocol::map::NodeInfo;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;

use super::{
    advertised, coordinator, host_name, listen, options,
    security::{Security, SecurityOptions},
    watched::WatchedNode,
};
use crate::units::Size;

const PEER_LISTEN: &str = "127.0.0.1:7411";
pub const DEFAULT_RACK: &str = "default";
pub const GATEWAY_LISTEN: &str = "127.0.0.1:7412";
/// The async tasks only pass messages around. Hashing, erasure coding and disk I/O have their own threads.
const MAX_THREADS: usize = 8;

#[derive(Args)]
pub struct Run {
    /// A TOML file of these options, with `_` for `-`, and lists for `disks` and `coordinators`. Flags override it
    file: Option<PathBuf>,
    #[command(flatten)]
    options: Options,
}

#[derive(Args, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Options {
    /// A name that is unique in the grid [default: this machine's name]
    #[arg(long)]
    pub name: Option<String>,
    /// A folder that `gridvault disk init` has made a disk. Give one for each drive
    #[arg(long = "disk", value_name = "FOLDER")]
    pub disks: Vec<PathBuf>,
    /// The most to store, shared equally among the disks [default: what their file systems hold]
    // Off by default, since a node is meant to have its drives to itself. Set it to leave space for other users of a
    // file system. Nothing was measured, and there is no journal entry.
    #[arg(long, value_name = "SIZE")]
    pub capacity: Option<Size>,
    /// Where a coordinator listens. Give all of them [default: 127.0.0.1:7410]
    #[arg(long = "coordinator", value_name = "HOST:PORT", value_delimiter = ',')]
    pub coordinators: Vec<Endpoint>,
    /// Where to listen for other nodes and for coordinators [default: 127.0.0.1:7411]
    #[arg(long, value_name = "HOST:PORT")]
    pub peer_listen: Option<String>,
    /// The address that other nodes are told to use [default: --peer-listen, with this machine's name for 0.0.0.0]
    #[arg(long, value_name = "HOST:PORT")]
    pub peer_advertise: Option<Endpoint>,
    /// Where to listen for clients [default: 127.0.0.1:7412]
    #[arg(long, value_name = "HOST:PORT")]
    pub gateway_listen: Option<String>,
    /// The address that clients are told to use [default: --gateway-listen, with this machine's name for 0.0.0.0]
    #[arg(long, value_name = "HOST:PORT")]
    pub gateway_advertise: Option<Endpoint>,
    /// Where to serve health checks, metrics and the web page, usually on port 7420 [default: nowhere]
    // Off by default, so that no port opens unasked. Turn it on wherever the grid is to be watched, as the packaged
    // configuration does. The gain was not measured; with the port open, an idle node used 0.2 to 0.3% of a core in all
    // (journal 034).
    #[arg(long, value_name = "HOST:PORT")]
    pub monitor_listen: Option<String>,
    #[command(flatten)]
    #[serde(flatten)]
    pub security: SecurityOptions,
    /// Failure domain: nodes on one host may fail together [default: this machine's name]
    #[arg(long)]
    pub host: Option<String>,
    /// Failure domain: hosts in one rack may fail together [default: default]
    // Spreading over racks is off by default, since a node cannot tell its rack. Set it wherever there are several, so
    // that one rack's failure takes few of a block's fragments (journal 007). The gain was not measured.
    #[arg(long)]
    pub rack: Option<String>,
    /// Threads for the network and the protocols [default: one for each core, up to 8]
    #[arg(long, value_name = "N")]
    pub threads: Option<usize>,
}

impl Run {
    pub fn run(self) -> anyhow::Result<()> {
        super::security::keep_new_files_private();
        let options = options::load(self.file.as_deref(), self.options)?;
        ensure!(!options.disks.is_empty(), "a node needs somewhere to keep its data; pass --disk FOLDER");
        let security = options.security.load()?;
        super::run(options.threads.unwrap_or(gridvault_os::cores().min(MAX_THREADS)), serve(options, security))
    }
}

async fn serve(options: Options, security: Security) -> anyhow::Result<()> {
    // Once a package has replaced the file, the kernel no longer gives its path.
    let program = env::current_exe();
    let peers = listen(options.peer_listen.as_deref().unwrap_or(PEER_LISTEN)).await?;
    let clients = listen(options.gateway_listen.as_deref().unwrap_or(GATEWAY_LISTEN)).await?;
    let info = NodeInfo {
        name: options.name.map_or_else(host_name, Ok)?,
        peer_endpoint: advertised(&peers, options.peer_advertise)?,
        gateway_endpoint: advertised(&clients, options.gateway_advertise)?,
        host: options.host.map_or_else(host_name, Ok)?,
        rack: options.rack.unwrap_or_else(|| DEFAULT_RACK.into()),
    };
    let config = NodeConfig {
        info: info.clone(),
        program: super::program(),
        coordinators: if options.coordinators.is_empty() {
            vec![coordinator::LISTEN.into()]
        } else {
            options.coordinators
        },
        disk_capacity_bytes: options.capacity.map(|capacity| capacity.bytes() / options.disks.len() as u64),
        limits: Default::default(),
        secret: security.token_key(),
    };
    let (platform, network) = super::platform(&security)?;
    let watched =
        Arc::new(WatchedNode { node: OnceLock::new(), disks: options.disks.len(), key: security.token_key() });
    super::monitor(options.monitor_listen.as_deref(), &security, watched.clone()).await?;
    let drives = options.disks.into_iter().map(|folder| Arc::new(OsDrive(folder)) as Arc<dyn Drive>);
    let node = Node::recover(config, platform, drives.collect()).await.context("cannot start the node")?;
    watched.node.get_or_init(|| node.clone());
    // Whoever has started the node may be about to mount its drives, or to make its disks.
    super::tell_systemd_of_start();
    tokio::select! {
        biased;
        () = node.join() => {}
        never = hang_up_on(&peers) => match never {},
        never = hang_up_on(&clients) => match never {},
    }
    tracing::info!(
        version = env!("CARGO_PKG_VERSION"),
        name = info.name,
        peers = info.peer_endpoint,
        clients = info.gateway_endpoint,
        "the node is listening"
    );
    tokio::select! {
        outcome = gridvault_grpc::serve(clients, node.gate(security.token_key()), security.gateway_acceptor()?) => Ok(outcome?),
        () = network.serve(peers, info.peer_endpoint, node.clone()) => Ok(()),
        unspoken = node.until_left_behind() => Err(unspoken).context("cannot start the node"),
        () = node.until_misled() => start_again(program?),
    }
}

/// The process keeps its id, so this works with any supervisor, and with none.
fn start_again(program: PathBuf) -> anyhow::Result<()> {
    tracing::warn!("the disk that was refused as another grid's is this node's own, so the node starts again");
    let error = Command::new(program).args(env::args_os().skip(1)).exec();
    Err(error).context("cannot start the node again")
}

/// A caller would take a second or more to give up on a port that is open and silent.
async fn hang_up_on(callers: &TcpListener) -> Infallible {
    loop {
        if callers.accept().await.is_err() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}
