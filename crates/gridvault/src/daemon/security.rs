//! A daemon's credentials, or the operator's word that it is to have none.

use std::{path::Path, sync::Arc};

use anyhow::{Context, ensure};
use gridvault_api::TokenKey;
use gridvault_os::TcpNetwork;
use gridvault_tls::{Acceptor, Connector, Credentials};

const USUAL_FOLDER: &str = "/etc/gridvault/credentials";

/// `None` with `--insecure`.
#[derive(Clone)]
pub struct Security(pub Option<Credentials>);

impl Security {
    pub fn load(credentials: Option<&Path>, insecure: Option<bool>) -> anyhow::Result<Self> {
        if insecure == Some(true) {
            ensure!(credentials.is_none(), "--insecure and --credentials do not go together");
            tracing::warn!("running with --insecure: whoever can connect can read and destroy everything");
            return Ok(Self(None));
        }
        let credentials = Credentials::load(credentials.unwrap_or(USUAL_FOLDER.as_ref()));
        let advice = "no credentials; make them with `gridvault authority issue`, and name them with --credentials";
        Ok(Self(Some(credentials.context(advice)?)))
    }

    pub fn token_key(&self) -> Option<TokenKey> {
        self.0.as_ref().map(|credentials| credentials.token_key().clone())
    }

    /// For a port that anybody may call. `protocols` are those of ALPN.
    pub fn acceptor(&self, protocols: &[&str]) -> anyhow::Result<Acceptor> {
        Ok(Acceptor(self.0.as_ref().map(|credentials| credentials.server_config(protocols)).transpose()?))
    }

    pub fn gateway_acceptor(&self) -> anyhow::Result<Acceptor> {
        Ok(Acceptor(self.0.as_ref().map(|own| own.server_config(&["h2"])).transpose()?))
    }

    /// For calling what only members may call.
    pub fn connector(&self, protocols: &[&str]) -> anyhow::Result<Connector> {
        Ok(Connector(self.0.as_ref().map(|credentials| credentials.peer_client_config(protocols)).transpose()?))
    }

    pub fn network(&self) -> anyhow::Result<Arc<TcpNetwork>> {
        let acceptor = Acceptor(self.0.as_ref().map(Credentials::peer_server_config).transpose()?);
        Ok(TcpNetwork::with_tls(self.connector(&[])?, acceptor))
    }
}

/// Disks and the registry hold backups, and the key for receipts.
pub fn keep_new_files_private() {
    nix::sys::stat::umask(nix::sys::stat::Mode::from_bits_truncate(0o077));
}
