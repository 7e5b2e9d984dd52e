//! Resolves which backup a command refers to: the `--domain`, `--version` and `--at` options.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, bail};
use gridvault_api::{DEFAULT_DOMAIN, Error, Key, Role, Root, Version, precedence::newest_at, rfc3339};
use gridvault_block::Domain;
use gridvault_client::{Client, Sealing};
use gridvault_grpc::{ClientConfig, Traffic};

use super::{
    console::{named, note, shown, warn_if_unproved},
    domain, standby,
};
use crate::{connect::GridArgs, moment::parse_moment};

const NAMING_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args, Default)]
pub struct DomainArg {
    /// For administrators: act in this domain only. Tokens created without a domain are in `default`
    // Off by default, so that an administrator sees every domain. Set it to reach a key that several domains have,
    // which is otherwise refused (journal 070). The gain was not measured.
    #[arg(long, value_name = "D")]
    domain: Option<String>,
    /// Go only to the standby of the client's configuration, which may lack the newest versions
    // Off by default, since only a backup can turn without a wrong answer. Use it while the first site is down (journal 4280).
    #[arg(long)]
    standby: bool,
    /// Go only to the first site, which may lack what the standby has taken
    // Off by default, since the answer may be stale after a failover. Use it while the standby is down (journal 5402).
    #[arg(long, overrides_with = "standby")]
    first_site: bool,
}

#[derive(clap::Args)]
pub struct VersionArg {
    /// This version of the backup
    #[arg(long, value_name = "V", value_parser = parse_version, requires = "key")]
    version: Option<Version>,
    /// The newest version that had been stored at this time, such as "2027-01-12 14:30", "2 days ago" or tuesday. It is
    /// local unless it has an offset, and a day stands for its end
    #[arg(long, value_name = "TIME", value_parser = parse_moment, requires = "key", conflicts_with = "version")]
    at: Option<u64>,
}

impl VersionArg {
    /// Unless a number names the version, the latest time that it may have.
    pub fn newest_until_ms(&self) -> Option<u64> {
        self.version.is_none().then(|| self.at.unwrap_or(u64::MAX))
    }

    /// Call this with the version that is about to be read.
    pub fn warn_of(&self, found: &Root) {
        if self.version.is_none() {
            warn_if_unproved(found);
        }
    }

    pub async fn resolve(
        &self,
        scope: &Scope,
        key: &Key,
        last_known: bool,
    ) -> gridvault_client::Result<Option<Version>> {
        let Some(at_ms) = self.at.filter(|_| scope.chosen.is_none()) else { return Ok(scope.chosen.or(self.version)) };
        let versions = scope.client.versions(key, last_known).await?;
        // A key whose leader is out of reach may have too few peers to tell the time.
        let now_ms = match last_known {
            true => [jiff::Timestamp::now().as_millisecond() as u64; 2],
            false => scope.client.grid_time(key).await.map(|time| [time.signed.time_ms, time.earliest_ms])?,
        };
        if let Some(root) = newest_at(&versions, at_ms, now_ms).map_err(gridvault_client::Error::Refused)? {
            note(format_args!("That is {}, of {}.", named(root), rfc3339(root.time_ms)));
            return Ok(Some(root.version));
        }
        let oldest =
            versions.iter().map(|root| root.time_ms).min().map(|ms| format!("; its oldest is of {}", rfc3339(ms)));
        let why =
            format!("{} has no version from {} or before{}", shown(key), rfc3339(at_ms), oldest.unwrap_or_default());
        Err(gridvault_client::Error::Refused(Error::NotFound(why)))
    }
}

#[derive(clap::Args)]
pub struct LastKnownArg {
    /// Where the grid cannot prove what is newest, go by the longest log that can be reached. That may be out of date
    // Off by default, since the answer may be stale, or a version that was never acknowledged. Turn it on to get data out
    // while a lookup exits 75 (journal 1042).
    #[arg(long)]
    pub last_known: bool,
}

impl LastKnownArg {
    /// Like [`Scope::look_up`]. With the flag, it says which version it has found.
    pub async fn look_up(&self, scope: &Scope, key: &Key, version: &VersionArg) -> anyhow::Result<Root> {
        let root = self.find(scope, key, version).await?;
        version.warn_of(&root);
        Ok(root)
    }

    async fn find(&self, scope: &Scope, key: &Key, version: &VersionArg) -> anyhow::Result<Root> {
        let version = version.resolve(scope, key, self.last_known).await.map_err(|error| self.advise(error))?;
        if !self.last_known {
            return scope.look_up(key, version).await.map_err(|error| self.advise(error));
        }
        let root = scope.client.look_up_last_known(key, version).await?;
        scope.client.confirm_as_newest(&root, true).await?;
        let root = refuse_marker(root)?;
        note(format_args!("Going by the last known log: {}, of {}.", named(&root), rfc3339(root.time_ms)));
        Ok(root)
    }

    /// Names the flag in the error of a lookup or a listing that it may get past.
    pub fn advise(&self, error: gridvault_client::Error) -> anyhow::Error {
        match error {
            gridvault_client::Error::TimedOut(Error::Unavailable(why)) if !self.last_known => {
                let why = format!("{why}. With --last-known, any of the key's disks that can be reached may answer");
                gridvault_client::Error::TimedOut(Error::Unavailable(why)).into()
            }
            error => error.into(),
        }
    }
}

fn refuse_marker(root: Root) -> gridvault_client::Result<Root> {
    if gridvault_s3::is_delete_marker(&root) {
        let why = format!("{} says that it was deleted through S3; see `ls --versions`", named(&root));
        return Err(gridvault_client::Error::Refused(Error::NotFound(why)));
    }
    Ok(root)
}

/// A command's connection to the grid, and the domain in which it acts.
#[derive(Clone)]
pub struct Scope {
    pub config: ClientConfig,
    /// Acts in the domain of `--domain`, if that was given.
    pub client: Client,
    /// Has all the rights of the token, whichever domain was named.
    pub unconfined: Client,
    /// Counts the bytes of both clients.
    pub traffic: Arc<Traffic>,
    /// The domain that was named.
    pub domain: Option<Domain>,
    sees_all_domains: bool,
    sealing: Option<Sealing>,
    /// The version that has been found to be the newest of two sites.
    chosen: Option<Version>,
    /// A flag has chosen the site.
    pub keeps_to_its_site: bool,
}

impl DomainArg {
    pub fn named(domain: &str) -> Self {
        Self { domain: Some(domain.into()), ..Self::default() }
    }

    fn uses_both_sites(&self) -> bool {
        !self.standby && !self.first_site
    }

    pub async fn connect(&self, grid: &GridArgs) -> anyhow::Result<Scope> {
        self.connect_with(grid, grid.config()?).await
    }

    /// For a command that writes or reads content, and so needs the secret if there is one.
    pub async fn connect_for_content(&self, grid: &GridArgs) -> anyhow::Result<Scope> {
        self.connect_to_back_up(grid, None).await
    }

    /// The same, but a wrong domain or a secret that cannot be opened is reported as a failure of the `job` with that key.
    pub async fn connect_to_back_up(
        &self,
        grid: &GridArgs,
        job: Option<&gridvault_client::Naming>,
    ) -> anyhow::Result<Scope> {
        let scope = self.open(grid, grid.config()?)?;
        // An administrator's token does not tell whose job it is, so that failure shows in the default domain.
        let own = job.map(|job| (job, scope.client.clone()));
        let entering = async {
            match job {
                None => standby::greet(&scope).await?,
                // Its token has only one domain, which is checked once the backup knows its site.
                Some(_) if scope.config.standby.is_some() && self.uses_both_sites() => return Ok(scope),
                Some(_) => {}
            }
            self.enter(grid, scope).await
        };
        let scope = match (entering.await, own) {
            (failure @ Err(_), Some((job, client))) => client.reporting(job, async { failure }).await?,
            (scope, _) => scope?,
        };
        let client = scope.client.with_own_token(scope.config.grant().map(|grant| grant.serial));
        let sealing = match (grid.secret.sealing(&scope.config, grid).await, job) {
            (failure @ Err(_), Some(job)) => client.reporting(job, async { failure }).await?,
            (sealing, _) => sealing?,
        };
        Ok(Scope { client: client.with_sealing(sealing.clone()), sealing, ..scope })
    }

    pub async fn connect_with(&self, grid: &GridArgs, config: ClientConfig) -> anyhow::Result<Scope> {
        let scope = self.open(grid, config)?;
        standby::greet(&scope).await?;
        self.enter(grid, scope).await
    }

    fn open(&self, grid: &GridArgs, config: ClientConfig) -> anyhow::Result<Scope> {
        grid.has_unused_standby.store(config.standby.is_some() && !self.standby, Relaxed);
        let no_standby = "the client's configuration has no standby; see `gridvault token create --standby`";
        let scope = Scope::open(grid, if self.standby { config.turned().context(no_standby)? } else { config })?;
        Ok(Scope { keeps_to_its_site: !self.uses_both_sites(), ..scope })
    }

    pub async fn enter(&self, grid: &GridArgs, scope: Scope) -> anyhow::Result<Scope> {
        let Some(name) = &self.domain else { return Ok(scope) };
        let domain = match scope.domains().await?.get(name) {
            Some(&named) => Some(named),
            None => scope.numbered(grid, name).await?,
        };
        let Some(domain) = domain else {
            // Only an administrator may learn which domains exist, so any other token is told that it is not allowed.
            scope.config.grant().map_or(Ok(()), |grant| grant.require(Role::Admin, "act in another domain"))?;
            bail!("there is no domain named {name:?}; see `gridvault domain list`");
        };
        if !scope.sees_all_domains {
            return Ok(Scope { domain: Some(domain), ..scope });
        }
        let client = grid.client_within(&scope.config, domain, scope.traffic.clone())?;
        Ok(Scope { client, domain: Some(domain), sees_all_domains: false, ..scope })
    }
}

impl Scope {
    fn open(grid: &GridArgs, config: ClientConfig) -> anyhow::Result<Self> {
        let traffic = Arc::<Traffic>::default();
        let unconfined = grid.client_with(&config, traffic.clone())?;
        let sees_all_domains = config.grant().is_none_or(|grant| grant.role == Role::Admin);
        Ok(Self {
            config,
            client: unconfined.clone(),
            unconfined,
            traffic,
            domain: None,
            sees_all_domains,
            sealing: None,
            chosen: None,
            keeps_to_its_site: false,
        })
    }

    /// The same client at its standby, if it has one and may go there. That connects only once it is used.
    pub fn at_standby(&self, grid: &GridArgs) -> anyhow::Result<Option<Self>> {
        let Some(config) = self.config.turned().filter(|config| config.is_at_standby && !self.keeps_to_its_site) else {
            return Ok(None);
        };
        let (token, scope) = (config.grant().map(|grant| grant.serial), Self::open(grid, config)?);
        let sealing = self.sealing.clone().map(|sealing| Sealing { token, ..sealing });
        Ok(Some(Self { client: scope.client.with_own_token(token).with_sealing(sealing.clone()), sealing, ..scope }))
    }

    pub fn choosing(self, version: Version) -> Self {
        Self { chosen: Some(version), ..self }
    }

    /// Fails unless the version may be read. Says when it was sealed, since a grid could offer an old one as the newest.
    pub fn check_seal(&self, root: &Root) -> anyhow::Result<()> {
        let unsealed = self.client.unseal(root).map_err(gridvault_client::Error::from);
        if let Some(unsealed) = unsealed.with_context(|| format!("cannot read {}", named(root)))? {
            note(format_args!("{} was sealed at {}", named(root), rfc3339(unsealed.time_ms)));
        }
        Ok(())
    }

    /// A client that acts in `domain`, which must be one whose roots this scope lists.
    pub fn client_within(&self, grid: &GridArgs, domain: Domain) -> anyhow::Result<Client> {
        match self.sees_all_domains {
            true => grid.client_within(&self.config, domain, self.traffic.clone()),
            false => Ok(self.client.clone()),
        }
    }

    /// Looks up `version` of the key, or else its newest. An S3 delete marker is no backup, and so is not found. A newest
    /// version that is contested is an error.
    pub async fn look_up(&self, key: &Key, version: Option<Version>) -> gridvault_client::Result<Root> {
        let root = self.look_up_even_a_marker(key, version).await?;
        self.client.confirm_as_newest(&root, false).await?;
        refuse_marker(root)
    }

    /// A key that exists in several domains is an error even with a version: each domain sees only its own versions, so
    /// the number might name another domain's backup.
    pub async fn look_up_even_a_marker(&self, key: &Key, version: Option<Version>) -> gridvault_client::Result<Root> {
        if self.sees_all_domains && version.is_some() {
            self.client.look_up(key, None).await?;
        }
        self.client.look_up(key, version).await
    }

    /// The domain that `ls` shows as `#N`, as when its name was lost with a supernode. It must have a version, so that a
    /// mistyped number makes no new one.
    async fn numbered(&self, grid: &GridArgs, name: &str) -> anyhow::Result<Option<Domain>> {
        let number = name.strip_prefix('#').and_then(|number| number.parse().ok());
        let Some(domain) = number.map(Domain).filter(|it| self.sees_all_domains && *it != Domain::ANY) else {
            return Ok(None);
        };
        let first = gridvault_api::ListRequest { limit: 1, ..Default::default() };
        Ok(self.client_within(grid, domain)?.list_page(&first).await?.roots.first().map(|_| domain))
    }

    async fn domains(&self) -> anyhow::Result<BTreeMap<String, Domain>> {
        Ok(domain::list(&self.unconfined).await?.into_iter().map(|(name, domain)| (name, domain.number)).collect())
    }

    pub fn domain_names(&self) -> DomainNames<'_> {
        DomainNames { scope: self, known: BTreeMap::from([(Domain::SHARED, DEFAULT_DOMAIN.into())]) }
    }
}

/// A cache of domain names. It asks the grid only about an unknown domain, so never in a grid without domains.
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

    /// The text that follows a key to say which domain it is in. Empty where that is obvious.
    pub async fn suffix(&mut self, domain: Domain) -> anyhow::Result<String> {
        let is_obvious = domain == Domain::SHARED || !self.scope.sees_all_domains;
        Ok(if is_obvious { String::new() } else { format!("  (domain {})", self.of(domain).await?) })
    }

    /// The same, for a report that must neither fail nor wait long if the grid is in no state to name its domains.
    pub async fn suffix_or_number(&mut self, domain: Domain) -> String {
        if let Ok(Ok(suffix)) = tokio::time::timeout(NAMING_TIMEOUT, self.suffix(domain)).await {
            return suffix;
        }
        format!("  (domain {})", self.known.entry(domain).or_insert_with(|| format!("#{}", domain.0)))
    }
}

/// Takes `3`, and `v3` as `ls` prints it.
pub fn parse_version(text: &str) -> Result<Version, &'static str> {
    text.strip_prefix('v').unwrap_or(text).parse().map(Version).or(Err("expected a version such as 3 or v3"))
}
