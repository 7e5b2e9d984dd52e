//! Keeps a backup of a directory from storing the local grid that it is sent to.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
};

use gridvault_directory::OwnStore;
use gridvault_grpc::ClientConfig;
use gridvault_tls::read_small_text;

pub const RECORD: &str = "grid.json";
pub const CLIENT_CONFIG: &str = "client.toml";

/// Recognizes the local grid's folder by its content, so that its path and the client's token do not matter.
#[derive(Debug)]
pub struct OwnFolder {
    /// The directory that is being backed up.
    pub top: PathBuf,
    /// The configuration of the grid that receives the backup.
    pub config: ClientConfig,
}

impl OwnStore for OwnFolder {
    fn is_at(&self, path: &Path, names: &[Box<[u8]>]) -> bool {
        let is_ours = |found: ClientConfig| {
            found.authority == self.config.authority
                && found.gateways.iter().any(|it| self.config.gateways.contains(it))
        };
        names.binary_search_by(|name| name[..].cmp(RECORD.as_bytes())).is_ok()
            && read_config(&self.top.join(path).join(CLIENT_CONFIG)).is_ok_and(is_ours)
    }
}

/// Opens without blocking or following links: any user may have put a pipe there, and the backup must not hang on it.
fn read_config(path: &Path) -> io::Result<ClientConfig> {
    let mut options = File::options();
    #[cfg(target_os = "linux")]
    std::os::unix::fs::OpenOptionsExt::custom_flags(&mut options, nix::libc::O_NOFOLLOW | nix::libc::O_NONBLOCK);
    ClientConfig::parse(&read_small_text(options.read(true).open(path)?)?)
}
