//! `gridvault coordinator`: the daemon and its options, and the recovery of its registry.

use std::{
    fs::Metadata,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use clap::{Args, Subcommand};
use gridvault_block::Salt;
use gridvault_coordinator::{Coordinator, CoordinatorConfig};
use gridvault_os::{EtcdRegistry, FileRegistry};
use gridvault_platform::{Endpoint, Registry};
use gridvault_protocol::SLOTS;
use nix::{
    sys::stat::{Mode, umask},
    unistd::{Gid, setegid},
};
use serde::{Deserialize, Serialize};

use super::{
    host_name, listen,
    options::{self, SettingsOptions},
    security::{Security, SecurityOptions},
    watched::WatchedCoordinator,
};
use crate::{commands::console::print, connect::GridArgs};

pub const LISTEN: &str = "127.0.0.1:7410";
const ETCD_PREFIX: &str = "/gridvault/";
const CANNOT_START: &str = "cannot start the coordinator";
const THREADS: usize = 2;

#[derive(Subcommand)]
pub enum Command {
    /// Run a coordinator in the foreground
    Run {
        /// A TOML file of these options, with `_` for `-`, and tables `[registry]` and `[settings]`. Flags override it
        file: Option<PathBuf>,
        #[command(flatten)]
        options: Box<Options>,
    },
    /// Make a new grid of the nodes that wait at a running coordinator, and write its administrator's configuration
    ///
    /// Run it once, on the machine of any coordinator, with that coordinator's file or flags. It waits for --form-at
    /// nodes, until --timeout. If the grid exists, it changes nothing in it.
    Form {
        /// The coordinator's TOML file
        file: Option<PathBuf>,
        /// The client's configuration to write. One that `authority create` has made gets the token, and keeps the rest
        #[arg(long, value_name = "FILE", default_value = "client.toml")]
        out: PathBuf,
        #[command(flatten)]
        options: Box<Options>,
    },
    /// Rebuild the registry from the nodes' copies of the map, if it is empty, outdated or another grid's
    Rebuild {
        /// The TOML file of a coordinator, which says where the registry is
        file: Option<PathBuf>,
        /// A node's peer address. One live node is enough to find the others
        #[arg(long = "node", value_name = "HOST:PORT", value_delimiter = ',', required = true)]
        nodes: Vec<Endpoint>,
        /// Go ahead even if too few nodes answer to be sure of having the newest map
        // Lets a grid be rebuilt with more than three nodes away. Off by default: the newest map may be theirs alone,
        // and a generation may be used twice (journal 040). Turn it on only if those nodes are gone for good. The gain
        // was not measured.
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        security: SecurityOptions,
        #[command(flatten)]
        registry: RegistryOptions,
    },
}

#[derive(Args, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Options {
    /// A name that is unique among the grid's coordinators [default: this machine's name and the port]
    #[arg(long)]
    pub name: Option<String>,
    /// Where to listen for nodes [default: 127.0.0.1:7410]
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: Option<String>,
    /// Where to serve health checks, metrics and the web page, usually on port 7421 [default: nowhere]
    // Off by default, like a node's, and to be turned on with it (journal 034). Only the active coordinator has the
    // metrics of the whole grid. The gain was not measured.
    #[arg(long, value_name = "HOST:PORT")]
    pub monitor_listen: Option<String>,
    #[command(flatten)]
    #[serde(flatten)]
    pub security: SecurityOptions,
    /// How many nodes `gridvault coordinator form` waits for [default: 12]
    #[arg(long, value_name = "N")]
    pub form_at: Option<usize>,
    #[command(flatten)]
    pub registry: RegistryOptions,
    #[command(flatten)]
    pub settings: SettingsOptions,
}

#[derive(Args, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[command(next_help_heading = "Registry")]
pub struct RegistryOptions {
    /// Keep the registry in this folder, which allows one coordinator only
    #[arg(long)]
    pub folder: Option<PathBuf>,
    /// Keep the registry in etcd. Give all of its members
    // Allows several coordinators, so that failover goes on when one dies. Off by default, since etcd must be set up
    // first. Use it for every grid of several machines (journal 005, which timed nothing).
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    pub etcd: Vec<String>,
    /// The key prefix in etcd, which separates grids that share it [default: /gridvault/]
    #[arg(long, value_name = "PREFIX")]
    pub etcd_prefix: Option<String>,
}

impl RegistryOptions {
    fn open(&self, security: &Security) -> anyhow::Result<Arc<dyn Registry>> {
        Ok(match (&self.folder, &self.etcd[..]) {
            (Some(folder), []) => {
                Arc::new(FileRegistry::open(folder).with_context(|| format!("cannot open {}", folder.display()))?)
            }
            (None, [_, ..]) => Arc::new(EtcdRegistry::new(
                &self.etcd,
                self.etcd_prefix.as_deref().unwrap_or(ETCD_PREFIX),
                security.connector(&["h2"])?,
            )?),
            _ => bail!("say where the registry is, by either --folder FOLDER or --etcd HOST:PORT"),
        })
    }
}

impl Command {
    pub fn run(self, grid: &GridArgs) -> anyhow::Result<()> {
        super::security::keep_new_files_private();
        match self {
            Self::Run { file, options } => super::run(THREADS, serve(options::load(file.as_deref(), *options)?)),
            Self::Form { file, out, options } => {
                crate::block_on(super::form::run(&options::load(file.as_deref(), *options)?, &out, grid.timeout()))
            }
            Self::Rebuild { file, nodes, force, security, registry } => {
                let options = options::load(file.as_deref(), Options { security, registry, ..Options::default() })?;
                if let Some(folder) = &options.registry.folder {
                    share_new_files_with_the_group_of(folder);
                }
                crate::block_on(rebuild(&options, nodes, force))
            }
        }
    }
}

async fn serve(options: Options) -> anyhow::Result<()> {
    options.settings.warn_of_limits();
    let security = options.security.load()?;
    let registry = options.registry.open(&security)?;
    let program = super::program();
    gridvault_coordinator::check_level(registry.clone(), &program).await.context(CANNOT_START)?;
    let listener = listen(options.listen.as_deref().unwrap_or(LISTEN)).await?;
    let address = listener.local_addr()?;
    let name = match options.name {
        Some(name) => name,
        None => format!("{}:{}", host_name()?, address.port()),
    };
    tracing::info!(version = env!("CARGO_PKG_VERSION"), name, %address, "the coordinator is listening");
    let config = CoordinatorConfig {
        endpoints_known_after: gridvault_coordinator::ENDPOINTS_KNOWN_AFTER,
        name,
        program,
        form_at: options.form_at.unwrap_or(SLOTS),
        salt: Salt(rand::random()),
        settings: options.settings.settings(),
    };
    let (platform, network) = super::platform(&security)?;
    let coordinator = Coordinator::start(config, platform, registry);
    let watched = WatchedCoordinator::new(coordinator.clone(), security.token_key());
    super::monitor(options.monitor_listen.as_deref(), &security, Arc::new(watched)).await?;
    super::tell_systemd_of_start();
    tokio::select! {
        () = network.serve(listener, address.to_string(), coordinator.clone()) => Ok(()),
        unspoken = coordinator.until_left_behind() => Err(unspoken).context(CANNOT_START),
    }
}

pub async fn rebuild(options: &Options, nodes: Vec<Endpoint>, force: bool) -> anyhow::Result<()> {
    options.registry.folder.as_deref().map_or(Ok(()), check_is_not_anothers)?;
    let security = options.security.load()?;
    let (platform, _) = super::platform(&security)?;
    let map =
        gridvault_coordinator::rebuild(platform, options.registry.open(&security)?, nodes, force, super::program())
            .await?;
    print(format_args!("Rebuilt the registry: {} nodes and {} supernodes.", map.nodes.len(), map.supernodes.len()))?;
    Ok(())
}

/// Any member of a group that may write the folder may be the coordinator. So that group may read what is rebuilt there,
/// until the coordinator replaces it with a private file. It could have replaced the registry in any case.
fn share_new_files_with_the_group_of(folder: &Path) {
    let is_a_groups = |about: &Metadata| about.mode() & 0o020 != 0 && !may_be_anybodys(folder);
    let Some(folder) = folder.metadata().ok().filter(is_a_groups) else { return };
    let is_inherited = folder.mode() & 0o2000 != 0;
    // Only root can take on a group that is not its first.
    if is_inherited || setegid(Gid::from_raw(folder.gid())).is_ok() {
        umask(Mode::from_bits_truncate(0o007));
    }
}

/// Whether users may write the folder for whom no mode of a file in it would do. With an ACL, its own mode does not tell
/// who they are. With the sticky bit, they could not replace the file.
fn may_be_anybodys(folder: &Path) -> bool {
    let has_acl = rustix::fs::getxattr(folder, "system.posix_acl_access", &mut [0u8; 0]).is_ok();
    has_acl || folder.metadata().is_ok_and(|it| it.mode() & 0o002 != 0 || it.mode() & 0o1020 == 0o1020)
}

/// New files are private, so the coordinator could not read a registry that another user has rebuilt in its folder. Its
/// old files tell who it is, or else the folder or the nearest one above it. Root's folders tell nothing, nor do a group's.
fn check_is_not_anothers(folder: &Path) -> anyhow::Result<()> {
    let folder = std::path::absolute(folder)?;
    let files = folder.read_dir().into_iter().flatten().flatten().filter_map(|entry| entry.metadata().ok());
    let mut files = files.filter(Metadata::is_file).peekable();
    ensure!(
        files.peek().is_some() || !may_be_anybodys(&folder),
        "several users may write {}, and nothing says which of them is the coordinator, who must read what you write \
         there; start and stop the coordinator once, and run this as its user",
        folder.display()
    );
    let nearest = folder.ancestors().find_map(|it| it.metadata().ok()).filter(|it| it.mode() & 0o020 == 0);
    let owner = files.chain(nearest).map(|it| it.uid()).find(|owner| *owner != 0);
    match owner.filter(|owner| *owner != rustix::process::geteuid().as_raw()) {
        None => Ok(()),
        Some(owner) => bail!(
            "{} is used by the user {owner}, who could not read what you write there; run this as that user, as with \
             `sudo -u '#{owner}'`",
            folder.display()
        ),
    }
}
