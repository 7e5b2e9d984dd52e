//! Which backup a command means: its domain and its version.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, bail};
use gridvault_api::{AdminCommand, AdminReply, DEFAULT_DOMAIN, Key, Role, Root, Version};
use gridvault_block::Domain;
use gridvault_client::Client;
use gridvault_grpc::{ClientConfig, Traffic};

use crate::connect::GridArgs;

#[derive(clap::Args)]
pub struct DomainArg {
    /// For administrators: act in this domain alone. Tokens that were given none are in `default`
    #[arg(long, value_name = "D")]
    domain: Option<String>,
}

/// A command's way into the grid.
pub struct Scope {
    pub config: ClientConfig,
    /// Acts in the domain that was named, if one was.
    pub client: Client,
    /// Has all the rights of the token, whichever domain was named.
    pub unconfined: Client,
    /// Counts the bytes of both clients.
    pub traffic: Arc<Traffic>,
    /// The domain that was named.
    pub domain: Option<Domain>,
    sees_all_domains: bool,
}

impl DomainArg {
    pub async fn connect(&self, grid: &GridArgs) -> anyhow::Result<Scope> {
        let (config, traffic) = (grid.config()?, Arc::<Traffic>::default());
        let unconfined = grid.client_with(&config, traffic.clone())?;
        let sees_all_domains = config.grant().is_none_or(|grant| grant.role == Role::Admin);
        let scope = Scope { config, client: unconfined.clone(), unconfined, traffic, domain: None, sees_all_domains };
        let Some(name) = &self.domain else { return Ok(scope) };
        let Some(&domain) = scope.domains().await?.get(name) else {
            // Any other token is told of no domain but its own, so it must not learn here which exist.
            scope.config.grant().map_or(Ok(()), |grant| grant.require(Role::Admin, "act in another domain"))?;
            bail!("there is no domain named {name:?}; `gridvault ls` shows the domain of each backup");
        };
        let client = grid.client_within(&scope.config, domain, scope.traffic.clone())?;
        Ok(Scope { client, domain: Some(domain), sees_all_domains: false, ..scope })
    }
}

impl Scope {
    /// That version of the key, or else its newest. With or without a version, a key that several domains have is an
    /// error: each domain sees only its own versions, so a number from one may name another's backup.
    pub async fn look_up(&self, key: &Key, version: Option<Version>) -> gridvault_client::Result<Root> {
        if self.sees_all_domains && version.is_some() {
            self.client.look_up(key, None).await?;
        }
        self.client.look_up(key, version).await
    }

    async fn domains(&self) -> anyhow::Result<BTreeMap<String, Domain>> {
        match self.unconfined.execute(AdminCommand::ListDomains).await.context("cannot list the domains")? {
            AdminReply::Domains(domains) => Ok(domains),
            _ => bail!("the grid did not answer with its domains"),
        }
    }

    pub fn domain_names(&self) -> DomainNames<'_> {
        DomainNames { scope: self, known: BTreeMap::from([(Domain::SHARED, DEFAULT_DOMAIN.into())]) }
    }
}

/// Asks the grid only on meeting a domain that it does not know, so never in a grid without domains.
pub struct DomainNames<'a> {
    scope: &'a Scope,
    known: BTreeMap<Domain, String>,
}

impl DomainNames<'_> {
    pub async fn of(&mut self, domain: Domain) -> anyhow::Result<&str> {
        if !self.known.contains_key(&domain) {
            self.known.extend(self.scope.domains().await?.into_iter().map(|(name, domain)| (domain, name)));
        }
        Ok(self.known.entry(domain).or_insert_with(|| format!("#{}", domain.0)))
    }

    /// What follows a key in a line of text, to say whose it is. Empty where that is obvious.
    pub async fn suffix(&mut self, domain: Domain) -> anyhow::Result<String> {
        let is_obvious = domain == Domain::SHARED || !self.scope.sees_all_domains;
        Ok(if is_obvious { String::new() } else { format!("  (domain {})", self.of(domain).await?) })
    }
}

/// Takes `3`, and `v3` as `ls` prints it.
pub fn parse_version(text: &str) -> Result<Version, &'static str> {
    text.strip_prefix('v').unwrap_or(text).parse().map(Version).or(Err("expected a version such as 3 or v3"))
}
