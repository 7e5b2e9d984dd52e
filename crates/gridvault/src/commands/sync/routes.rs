//! Which domain of the source a sync copies into which domain of the target.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use futures::future::try_join;
use gridvault_api::{AdminCommand, DomainChange, DomainInfo, Error, NewToken, Role};
use gridvault_client::Client;
use gridvault_grpc::{ClientConfig, Traffic};
use tokio::time::{sleep, timeout};

use super::Args;
use crate::{commands::domain, connect::GridArgs};

/// One of the two grids.
pub struct End {
    config: ClientConfig,
    /// Has all the rights of the token.
    client: Client,
    pub traffic: Arc<Traffic>,
}

impl End {
    fn new(grid: &GridArgs, config: ClientConfig) -> anyhow::Result<Self> {
        let traffic = Arc::<Traffic>::default();
        Ok(Self { client: grid.client_with(&config, traffic.clone())?, config, traffic })
    }

    /// That of its token.
    pub fn prefix(&self) -> String {
        self.config.grant().map(|grant| grant.prefix).unwrap_or_default()
    }

    fn is_admin(&self) -> bool {
        self.config.grant().is_none_or(|grant| grant.role == Role::Admin)
    }

    fn within(&self, grid: &GridArgs, domain: &DomainInfo) -> anyhow::Result<Client> {
        match self.is_admin() {
            true => grid.client_within(&self.config, domain.number, self.traffic.clone()),
            false => Ok(self.client.clone()),
        }
    }

    /// A domain comes into being with its first token, and outlives it.
    async fn create_domain(&self, name: &str) -> anyhow::Result<()> {
        let request = rand::random();
        let token = NewToken {
            request,
            name: format!("sync-{:016x}", rand::random::<u64>()),
            role: Role::Read,
            prefix: String::new(),
            domain: Some(name.into()),
            longest_lock: None,
            room_bytes: None,
        };
        self.client.execute(AdminCommand::CreateToken(token.clone())).await?;
        self.client.execute(AdminCommand::RevokeToken { name: token.name, serial: None }).await?;
        Ok(())
    }
}

pub struct Routes<'a> {
    grid: &'a GridArgs,
    pub source: End,
    pub target: End,
    /// That of `--domain`.
    named: Option<String>,
    /// A client for each end, by the name of the source's domain.
    clients: BTreeMap<String, (Client, Client)>,
    /// The numbers of the two domains that those act in. A name may be given to a new domain.
    numbers: BTreeMap<String, [u32; 2]>,
}

impl<'a> Routes<'a> {
    pub fn new(grid: &'a GridArgs, args: &Args) -> anyhow::Result<Self> {
        let config = ClientConfig::read(&args.to).with_context(|| format!("cannot read {}", args.to.display()))?;
        let (source, target) = (End::new(grid, grid.config()?)?, End::new(grid, config)?);
        // The grid would refuse too, but only once a tree has been sent, or there is something to delete.
        if let Some(grant) = target.config.grant().filter(|grant| args.deletions || grant.role != Role::Copy) {
            let act = if args.deletions { "follow deletions" } else { "store copies, which takes the role copy" };
            grant.require(Role::Admin, act)?;
        }
        let (clients, numbers) = Default::default();
        Ok(Self { grid, source, target, named: args.domain.clone(), clients, numbers })
    }

    /// The lower of the two ends' limits.
    pub fn bytes_per_second(&self) -> Option<u64> {
        let limits = [&self.source, &self.target].map(|end| self.grid.limit.clone().or(end.config.limit.clone()));
        limits.into_iter().flatten().map(u64::from).filter(|rate| *rate > 0).min()
    }

    /// Narrows `prefix` to what both tokens are for.
    pub fn narrowed(&self, mut prefix: String) -> anyhow::Result<String> {
        let grants = Vec::from_iter([&self.source, &self.target].into_iter().filter_map(|end| end.config.grant()));
        for grant in &grants {
            if gridvault_api::is_under(&grant.prefix, &prefix) {
                prefix.clone_from(&grant.prefix);
            }
        }
        grants.iter().try_for_each(|grant| grant.may_name(&prefix))?;
        Ok(prefix)
    }

    /// Finds the source's domains that are to be copied just now, and returns their names.
    pub async fn refresh(&mut self) -> anyhow::Result<Vec<String>> {
        let (source, target, named) = (&self.source, &self.target, self.named.as_ref());
        let survey = async |end: &End, which: &str| {
            let grid = async { Ok(end.client.grid_info().await?.grid) };
            try_join(grid, domain::list(&end.client)).await.with_context(|| format!("at the {which}"))
        };
        let ((here, mut from), (there, mut to)) = try_join(survey(source, "source"), survey(target, "target")).await?;
        ensure!(here != there, "the source and the target are the same grid");
        if let Some(name) = named {
            from.retain(|other, _| other == name || !source.is_admin());
            let is_known =
                from.contains_key(name) || !source.is_admin() && (target.is_admin() || to.contains_key(name));
            ensure!(is_known, "there is no domain named {name:?}; see `gridvault domain list`");
        }
        let mut names = Vec::new();
        for (name, own) in from {
            let theirs =
                if target.is_admin() { named.unwrap_or(&name) } else { to.keys().next().unwrap_or(&name) }.clone();
            if target.is_admin() && !to.contains_key(&theirs) {
                target.create_domain(&theirs).await.with_context(|| format!("cannot make the domain {theirs}"))?;
                to = domain::list(&target.client).await?;
            }
            let theirs = to.get(&theirs).context("the target's domain has been removed")?;
            let numbers = [own.number.0, theirs.number.0];
            if self.numbers.get(&name) != Some(&numbers) {
                self.clients.insert(name.clone(), (source.within(self.grid, &own)?, target.within(self.grid, theirs)?));
                self.numbers.insert(name.clone(), numbers);
            }
            // An administrator sees many domains, and a copy token is for those that its domain takes copies of.
            let must_choose = source.is_admin() && !target.is_admin() && named.is_none();
            let (reader, writer) = &self.clients[&name];
            if !must_choose || writer.grid_info().await?.has_salt(reader.grid_info().await?.salt) {
                names.push(name);
            }
        }
        if names.is_empty() {
            let why = "the target's domain takes no copies from this grid; see `gridvault domain set --copies-from`";
            bail!(Error::Denied(why.into()));
        }
        Ok(names)
    }

    /// The clients for a domain that [`Self::refresh`] has named. An administrator's target is given the salts that it lacks.
    pub async fn open(&self, name: &str) -> anyhow::Result<&(Client, Client)> {
        let clients @ (source, target) = &self.clients[name];
        if self.target.is_admin() {
            let (from, to) = try_join(source.grid_info(), target.grid_info()).await?;
            if !from.salts().all(|salt| to.has_salt(salt)) {
                let domain = self.named.as_deref().unwrap_or(name).into();
                let changes = from.salts().map(DomainChange::CopiesOf).collect();
                self.target.client.execute(AdminCommand::SetDomain { domain, number: None, changes }).await?;
                let spreading = async {
                    while target.grid_info().await.map(|to| !from.salts().all(|salt| to.has_salt(salt)))? {
                        sleep(Duration::from_millis(100)).await;
                    }
                    anyhow::Ok(())
                };
                let late = Error::Unavailable("the target's gateway has not learnt of the new setting".into());
                timeout(self.grid.timeout(), spreading).await.or(Err(late))??;
            }
        }
        Ok(clients)
    }
}
