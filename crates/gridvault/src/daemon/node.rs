//! `gridvault node run`: the storage node daemon.

use std::{
    fs,
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use anyhow::{Context, ensure};
use clap::Args;
use gridvault_node::{Node, NodeConfig};
use gridvault_os::OsDisk;
use gridvault_platform::{Disk, Endpoint};
use gridvault_protocol::map::NodeInfo;
use serde::{Deserialize, Serialize};

use super::{
    advertised, coordinator, host_name, listen, options,
    security::{Security, SecurityOptions},
    watched::WatchedNode,
};
use crate::{folders, units::Size};

const PEER_LISTEN: &str = "127.0.0.1:7411";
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
    /// A folder to keep data in, which must exist. Give one for each drive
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
        let disks = open_disks(&options.disks)?;
        super::run(options.threads.unwrap_or(gridvault_os::cores().min(MAX_THREADS)), serve(options, security, disks))
    }
}

/// Opens the disks, and skips those that have failed. A locked disk is fatal: it means that the node is already
/// running.
fn open_disks(folders: &[PathBuf]) -> anyhow::Result<Vec<Arc<dyn Disk>>> {
    let mut disks: Vec<Arc<dyn Disk>> = Vec::new();
    for folder in folders {
        match open_disk(folder) {
            Ok(disk) => disks.push(disk),
            Err(error) if error.kind() == ErrorKind::ResourceBusy || folders.len() == 1 => {
                return Err(error).with_context(|| format!("cannot open {}", folder.display()));
            }
            Err(error) => tracing::error!(disk = %folder.display(), %error, "starting without this disk"),
        }
    }
    ensure!(!disks.is_empty(), "none of the disks can be opened");
    Ok(disks)
}

/// Creates no folder: in a bare mount point that would be a new disk, which the drive hides once it is mounted.
fn open_disk(folder: &Path) -> io::Result<Arc<OsDisk>> {
    if !folder.try_exists()? {
        let advice = "there is no such folder; is its drive mounted? For a new disk, make the folder first";
        return Err(io::Error::new(ErrorKind::NotFound, advice));
    }
    let [fstab, mounts] = ["/etc/fstab", "/proc/self/mounts"].map(read_table);
    if let Ok(mounts) = &mounts {
        check_or_note_mount_point(&folder.canonicalize()?, mounts)?;
    }
    if let (Ok(fstab), Ok(mounts)) = (fstab, mounts)
        && fs::read_dir(folder)?.next().is_none()
        && let Some(bare) = bare_mount_point(&folder.canonicalize()?, &fstab, &mounts)
    {
        let advice = format!("it is empty, and the drive that /etc/fstab has for {} is not mounted", bare.display());
        return Err(io::Error::new(ErrorKind::NotFound, advice));
    }
    OsDisk::open(folder)
}

/// One line that is not UTF-8, as a comment or the name of any mount point may be, must not hide the others.
fn read_table(path: &str) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(path)?).into_owned())
}

/// The innermost mount point that `fstab` has for `folder`, unless something is mounted there or further in.
fn bare_mount_point(folder: &Path, fstab: &str, mounts: &str) -> Option<PathBuf> {
    let mounted = innermost_mount_point(folder, mounts)?;
    innermost_mount_point(folder, fstab).filter(|expected| *expected > mounted)
}

fn innermost_mount_point(folder: &Path, table: &str) -> Option<PathBuf> {
    let lines = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    let places = lines.filter_map(|line| Some(PathBuf::from(line.split_whitespace().nth(1)?.replace("\\040", " "))));
    let places = places.filter(|place| place.is_absolute()).map(|place| place.canonicalize().unwrap_or(place));
    places.filter(|place| folder.starts_with(place)).max()
}

/// Refuses a folder whose drive was mounted when it was last a disk, and is not now. Drives are mounted in many ways that
/// `/etc/fstab` knows nothing of. A folder inside the mount point passes unless it is empty, since its files have been moved.
fn check_or_note_mount_point(folder: &Path, mounts: &str) -> io::Result<()> {
    let (Some(note), Some(mounted)) = (folders::mount_point_note(folder), innermost_mount_point(folder, mounts)) else {
        return Ok(());
    };
    let levels = folder.components().count().saturating_sub(mounted.components().count());
    let noted_levels = fs::read_to_string(&note).ok().map(|text| text.parse().unwrap_or(0));
    if let Some(noted_levels) = noted_levels.filter(|noted| *noted < levels)
        && (noted_levels == 0 || fs::read_dir(folder)?.next().is_none())
    {
        let advice =
            format!("its drive is not mounted. If the folder is to be a disk without one, delete {}", note.display());
        return Err(io::Error::new(ErrorKind::NotFound, advice));
    }
    let needs_a_note = noted_levels.map_or(mounted.parent().is_some(), |noted| noted != levels);
    if needs_a_note && let Err(error) = write_note(&note, levels) {
        tracing::warn!(note = %note.display(), %error, "cannot note where a disk's drive is mounted");
    }
    Ok(())
}

/// All or nothing, since an empty note has a meaning.
fn write_note(note: &Path, levels: usize) -> io::Result<()> {
    let folder = note.parent().unwrap_or(note);
    fs::create_dir_all(folder)?;
    let mut draft = tempfile::NamedTempFile::new_in(folder)?;
    write!(draft, "{levels}")?;
    draft.as_file().sync_all()?;
    draft.persist(note)?;
    Ok(())
}

async fn serve(options: Options, security: Security, disks: Vec<Arc<dyn Disk>>) -> anyhow::Result<()> {
    let peers = listen(options.peer_listen.as_deref().unwrap_or(PEER_LISTEN)).await?;
    let clients = listen(options.gateway_listen.as_deref().unwrap_or(GATEWAY_LISTEN)).await?;
    let info = NodeInfo {
        name: options.name.map_or_else(host_name, Ok)?,
        peer_endpoint: advertised(&peers, options.peer_advertise)?,
        gateway_endpoint: advertised(&clients, options.gateway_advertise)?,
        host: options.host.map_or_else(host_name, Ok)?,
        rack: options.rack.unwrap_or_else(|| "default".into()),
    };
    let config = NodeConfig {
        info: info.clone(),
        coordinators: if options.coordinators.is_empty() {
            vec![coordinator::LISTEN.into()]
        } else {
            options.coordinators
        },
        disk_capacity_bytes: options.capacity.map(|capacity| capacity.bytes() / options.disks.len() as u64),
        limits: Default::default(),
    };
    let (platform, network) = super::platform(&security)?;
    let watched =
        Arc::new(WatchedNode { node: OnceLock::new(), disks: options.disks.len(), key: security.token_key() });
    super::monitor(options.monitor_listen.as_deref(), &security, watched.clone()).await?;
    let node = Node::start(config, platform, disks).await.context("cannot start the node")?;
    watched.node.get_or_init(|| node.clone());
    super::tell_systemd_of_start();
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
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_point_of_fstab_is_bare_until_its_drive_is_mounted() {
        let fstab =
            "UUID=1 / ext4 rw\n# UUID=2 /drives/old xfs rw\nUUID=3 /drives/disk\\0401/ xfs nofail\nUUID=4 none swap sw";
        let bare = |folder: &str, mounts: &str| bare_mount_point(Path::new(folder), fstab, mounts);
        let root = "/dev/sda / ext4 rw 0 0\n";
        for folder in ["/drives/disk 1", "/drives/disk 1/gridvault"] {
            assert_eq!(bare(folder, root), Some("/drives/disk 1".into()));
            assert_eq!(bare(folder, &format!("{root}/dev/sdb /drives/disk\\0401 xfs rw 0 0")), None);
        }
        assert_eq!(["/drives/old", "/drives/disk 10"].map(|folder| bare(folder, root)), [None, None]);
    }

    #[test]
    fn an_fstab_that_is_not_utf_8_still_tells_of_bare_mount_points() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, b"# Ger\xe4te\nUUID=1 /drives/one xfs nofail\n").unwrap();
        let fstab = read_table(file.path().to_str().unwrap()).unwrap();
        assert!(bare_mount_point(Path::new("/drives/one"), &fstab, "/dev/sda / ext4 rw 0 0").is_some());
    }
}
