//! The client's configuration file: gateway addresses, a token and the grid's CA certificate.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use gridvault_api::{Grant, Token, TwinKey};
use gridvault_block::Domain;
use gridvault_tls::{Connector, read_small_text};
use hyper::header::HeaderValue;
use serde::{Deserialize, Serialize};

use crate::Limit;

/// The contents of `client.toml`. It refers to no file but a secret's, so it can be copied anywhere.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// The addresses of some of the grid's nodes, as `host:port`.
    pub gateways: Vec<String>,
    /// Whether to also use the gateways that the grid reports. Turn it off where the nodes' own addresses are
    /// unreachable, as behind a load balancer.
    #[serde(default = "on")]
    pub discover: bool,
    pub token: Option<Token>,
    /// The certificate of the grid's authority, in PEM. Without it there is no TLS.
    pub authority: Option<String>,
    /// Off by default, since a backup should be as short as it can be. Set it for a link that others need too (journal 1262).
    pub limit: Option<Limit>,
    /// The most threads that compute, and the most that read or write files. Off by default, like `limit`. Set it on a server
    /// that has other work meanwhile (journal 1582).
    pub threads: Option<std::num::NonZero<usize>>,
    /// The file with the secret that seals this client's backups. A relative path begins at the configuration's folder.
    pub secret: Option<PathBuf>,
    /// The other of two sites, from `token create --standby`.
    pub standby: Option<OtherSite>,
    /// The sites have [changed places](Self::turned), so `standby` is the first one.
    #[serde(skip)]
    pub is_at_standby: bool,
}

/// Its fields are like those of [`ClientConfig`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OtherSite {
    pub gateways: Vec<String>,
    #[serde(default = "on")]
    pub discover: bool,
    pub token: Token,
    pub authority: String,
}

fn on() -> bool {
    true
}

/// A client's token and TLS settings. The default has neither, for a grid that runs with `--insecure`.
#[derive(Clone, Default)]
pub struct ClientCredentials {
    pub(crate) tls: Connector,
    pub(crate) authorization: Option<HeaderValue>,
    pub(crate) domain: Option<Domain>,
    pub(crate) limit: Option<Limit>,
    /// The first grid that any copy of these credentials has reached. They are used with no other.
    grid: Arc<OnceLock<u64>>,
}

impl ClientCredentials {
    /// For a caller that signs its own tokens. Without TLS the token is not sent.
    pub fn new(tls: Connector, token: &Token) -> Self {
        Self { authorization: tls.0.as_ref().and_then(|_| bearer(token)), tls, ..Self::default() }
    }

    /// Credentials for the same grid, with another token.
    pub fn sibling(&self, token: &Token) -> Self {
        Self { grid: self.grid.clone(), ..Self::new(self.tls.clone(), token) }
    }

    /// The grid that these credentials keep to, once they have reached one.
    pub fn grid(&self) -> Arc<OnceLock<u64>> {
        self.grid.clone()
    }

    /// Fails unless `grid` is the first that these credentials have reached.
    pub(crate) fn keep_to(&self, grid: u64) -> Result<(), String> {
        match *self.grid.get_or_init(|| grid) == grid {
            true => Ok(()),
            false => Err("it belongs to another grid than the one that this process began with".into()),
        }
    }

    /// Restricts calls to this domain. See [`Grant::within`].
    pub fn within(self, domain: Domain) -> Self {
        Self { domain: Some(domain), ..self }
    }
}

fn bearer(token: &Token) -> Option<HeaderValue> {
    format!("Bearer {}", token.text().expose()).try_into().ok()
}

impl ClientConfig {
    pub fn read(path: &Path) -> io::Result<Self> {
        let config = Self::parse(&read_small_text(File::open(path)?)?)?;
        let locate = |secret: PathBuf| match (secret.strip_prefix("~"), std::env::home_dir()) {
            (Ok(rest), Some(home)) => Ok(home.join(rest)),
            _ => std::path::absolute(path.with_file_name(secret)),
        };
        Ok(Self { secret: config.secret.map(locate).transpose()?, ..config })
    }

    pub fn parse(text: &str) -> io::Result<Self> {
        // The parser's full message would quote the line, which may contain the token.
        let config: Self = toml::from_str(text).map_err(|error| {
            let line = 1 + text.bytes().take(error.span().map_or(0, |span| span.start)).filter(|b| *b == b'\n').count();
            let why = error.message().split('"').next().unwrap_or_default().trim();
            io::Error::other(format!("it is not a client's configuration: line {line}: {why}"))
        })?;
        match &config.standby {
            _ if config.gateways.is_empty() => Err(io::Error::other("it names no gateways")),
            Some(standby) if standby.gateways.is_empty() => Err(io::Error::other("its standby names no gateways")),
            Some(_) if config.site().is_none() => Err(io::Error::other("it has a standby, but no token of its own")),
            _ => Ok(config),
        }
    }

    /// This site, as another configuration would name it. `None` if it has no tokens.
    pub fn site(&self) -> Option<OtherSite> {
        let (token, authority) = (self.token.clone()?, self.authority.clone()?);
        Some(OtherSite { gateways: self.gateways.clone(), discover: self.discover, token, authority })
    }

    /// The same client's configuration for its other site, if it has one.
    pub fn turned(&self) -> Option<Self> {
        let OtherSite { gateways, discover, token, authority } = self.standby.clone()?;
        let (token, authority, is_at_standby) = (Some(token), Some(authority), !self.is_at_standby);
        Some(Self { gateways, discover, token, authority, standby: self.site(), is_at_standby, ..self.clone() })
    }

    pub fn twin_key(&self) -> Option<TwinKey> {
        Some(TwinKey::of([self.token.as_ref()?, &self.standby.as_ref()?.token]))
    }

    /// The grant that the token claims, unverified.
    pub fn grant(&self) -> Option<Grant> {
        Token::stated_grant(&self.token.as_ref()?.id).ok()
    }

    /// The configuration as TOML, including the secret tokens, and with the first site first.
    pub fn text(&self) -> io::Result<String> {
        let mut home = self.turned().filter(|_| self.is_at_standby).unwrap_or_else(|| self.clone());
        let standby = home.standby.take().map(toml::Table::try_from).transpose().map_err(io::Error::other)?;
        // Under a table's heading, a line that somebody appends would belong to the standby.
        let lines = standby.into_iter().flatten().map(|(key, value)| format!("standby.{key} = {value}\n"));
        Ok(toml::to_string_pretty(&home).map_err(io::Error::other)? + &String::from_iter(lines))
    }

    pub fn credentials(&self) -> io::Result<ClientCredentials> {
        let tls = self.authority.as_deref().map(|pem| gridvault_tls::client_config(pem, &["h2"])).transpose()?;
        let authorization = match &self.token {
            None => None,
            Some(_) if tls.is_none() => return Err(io::Error::other("a token is never sent without an `authority`")),
            Some(token) => Some(bearer(token).ok_or_else(|| io::Error::other("the token is damaged"))?),
        };
        Ok(ClientCredentials { tls: Connector(tls), authorization, limit: self.limit.clone(), ..Default::default() })
    }
}
