//! Shows a grid's backups as a read-only FUSE file system: `KEY/latest` and `KEY/VERSION`, each a file or a tree.
//!
//! `tree` says what is where, `chunks` reads and caches content, and `filesystem` answers the kernel from both.

mod chunks;
mod doorway;
mod filesystem;
mod holes;
mod inodes;
mod names;
mod tree;
mod waiting;

use std::{io, path::Path};

use fuser::{Config, MountOption, Session, SessionACL};
use gridvault_client::Client;
use tokio::task::spawn_blocking;

/// These read the requests, and answer those that need no wait.
const THREADS: usize = 8;

/// Shows the keys that begin with `prefix` at `directory`, until that is unmounted or `end` has completed. `end` is first
/// polled when the mount is there.
///
/// Only the mounting user and the `guest` can enter it, and nothing in it is set-id or works as a device, whoever wrote the backups.
pub async fn mount(
    client: Client,
    prefix: String,
    directory: &Path,
    guest: Option<u32>,
    end: impl Future,
) -> io::Result<()> {
    let filesystem = filesystem::Filesystem::new(tree::Tree::new(client, prefix), guest);
    let directory = directory.to_owned();
    let mut config = Config::default();
    config.n_threads = Some(THREADS);
    config.acl = if guest.is_some() { SessionACL::All } else { SessionACL::Owner };
    config.mount_options = vec![
        MountOption::FSName(gridvault_directory::MOUNT_SOURCE.into()),
        MountOption::RO,
        MountOption::NoSuid,
        MountOption::NoDev,
    ];
    let mut session = spawn_blocking(move || Session::new(filesystem, directory, &config)).await??;
    let mut unmounter = session.unmount_callable();
    tokio::select! {
        served = spawn_blocking(|| session.run()) => served?,
        _ = end => match spawn_blocking(move || unmounter.unmount()).await? {
            // It has been unmounted here already, and lived on in another mount namespace.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
            outcome => outcome,
        },
    }
}
