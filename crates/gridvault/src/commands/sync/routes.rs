//! The two ends of a sync, and a pair of clients for each domain that it copies.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, anyhow, bail, ensure};
use futures::{FutureExt, TryFutureExt, future::try_join};
use gridvault_api::{AdminCommand, DomainChange, DomainInfo, Error, GridInfo, ListRequest, NewToken, Role};
use gridvault_block::{Domain, Salt};
use gridvault_client::{Client, Sealing};
use gridvault_grpc::{ClientConfig, Traffic};
use tokio::time::{sleep, timeout};

use super::{
    Args,
    pairing::{Domains, Identity, Partner, name_is_taken},
};
use crate::{
    commands::{console::note, domain},
    connect::GridArgs,
};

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

    fn within(&self, grid: &GridArgs, domain: Domain) -> anyhow::Result<Client> {
        match self.is_admin() {
            true => grid.client_within(&self.config, domain, self.traffic.clone()),
            false => Ok(self.client.clone()),
        }
    }

    /// What the token sees. Any but an administrator's has one domain, whether or not that is `listed`.
    fn domains(&self, info: &GridInfo, listed: BTreeMap<String, DomainInfo>) -> Domains {
        let salt = info.salt_of_grid();
        let identity = |(name, DomainInfo { number, settings, .. })| Identity {
            name: Some(name),
            number,
            salts: [vec![salt.of_domain(number)], settings.other_salts].concat(),
        };
        let all = match self.is_admin() {
            true => listed.into_iter().map(identity).collect(),
            false => {
                vec![Identity { name: listed.into_keys().next(), number: info.domain, salts: info.salts().collect() }]
            }
        };
        Domains { salt, all }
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
    args: &'a Args,
    /// With it, a sealed list that the source has lost can be made again.
    sealing: Option<Sealing>,
    /// A client for each end, by the numbers of the domains that the two act in.
    clients: BTreeMap<[Domain; 2], (Client, Client)>,
}

/// From one domain of the source to its partner.
pub struct Route {
    /// That of the source's domain, or else of its partner.
    pub name: String,
    pub partner: String,
    pub source: Client,
    pub target: Client,
    /// Those that the partner is to be given.
    salts: Vec<Salt>,
}

impl<'a> Routes<'a> {
    pub async fn new(grid: &'a GridArgs, args: &'a Args) -> anyhow::Result<Self> {
        let config = ClientConfig::read(&args.to).with_context(|| format!("cannot read {}", args.to.display()))?;
        let (source, target) = (End::new(grid, grid.config()?)?, End::new(grid, config)?);
        // The grid would refuse too, but only once a tree has been sent, or there is something to delete.
        if let Some(grant) = target.config.grant().filter(|grant| args.deletions || grant.role != Role::Copy) {
            let act = if args.deletions { "follow deletions" } else { "store copies, which takes the role copy" };
            grant.require(Role::Admin, act)?;
        }
        // A sync hardly ever needs a secret, so one that is set for this machine's backups must not stop it.
        let sealing = grid.secret.sealing(&ClientConfig { secret: None, ..source.config.clone() }, grid).await;
        let sealing = sealing.unwrap_or_else(|why| {
            note(format_args!("warning: going on without a secret: {why:#}"));
            None
        });
        Ok(Self { grid, source, target, args, sealing, clients: BTreeMap::new() })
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

    /// Finds the source's domains that are to be copied just now, and for each its partner, or why it has none.
    pub async fn refresh(&mut self) -> anyhow::Result<Vec<anyhow::Result<Route>>> {
        let (source, target) = (&self.source, &self.target);
        let at_source = try_join(source.client.grid_info(), source.client.domains_unless_down());
        let at_target = try_join(target.client.grid_info().err_into(), domain::list(&target.client));
        let ((here, listed), (there, theirs)) =
            try_join(at_source.map(|it| it.context("at the source")), at_target.map(|it| it.context("at the target")))
                .await?;
        ensure!(here.grid != there.grid, "the source and the target are the same grid");
        let are_names_known = listed.is_some();
        let (mut from, mut to) = (source.domains(&here, listed.unwrap_or_default()), target.domains(&there, theirs));
        if source.is_admin() {
            from.add_those_copied_to(&to);
        }
        let holder = |own: &Identity| to.all.iter().find(|it| it.salts.contains(&own.salts[0]));
        let name_of = |own: &Identity| own.name.clone().or_else(|| holder(own)?.name.clone());
        let mut chosen = Vec::from_iter(from.all.into_iter().map(|own| (name_of(&own), own)));
        if let Some(named) = &self.args.domain {
            chosen.retain(|(name, _)| name.as_ref() == Some(named) || !source.is_admin());
            let is_known = chosen.iter().any(|(name, _)| name.as_ref() == Some(named))
                || !source.is_admin() && (target.is_admin() || to.named(named).is_some());
            ensure!(is_known || !are_names_known, "there is no domain named {named:?}; see `gridvault domain list`");
        } else if source.is_admin() && !target.is_admin() {
            // An administrator sees many domains, and a copy token is for those that its domain takes copies of.
            chosen.retain(|(_, own)| holder(own).is_some());
            let why = "the target's domain takes no copies from this grid; see `gridvault domain set --copies-from`";
            ensure!(!chosen.is_empty(), Error::Denied(why.into()));
        }
        let may_miss_some = source.is_admin() && target.is_admin() && self.args.domain.is_none() || chosen.is_empty();
        let mut routes =
            Vec::from_iter((may_miss_some && !are_names_known).then(|| {
                Err(anyhow!("the source cannot list its domains, so those that were never copied are left out"))
            }));
        for (name, own) in chosen {
            let shown = name.clone().unwrap_or_else(|| format!("#{}", own.number.0));
            let known = self.clients.len();
            let route = self.route(own.clone(), name, &shown, &mut to).await;
            if route.is_ok() && own.name.is_none() && are_names_known && self.clients.len() > known {
                note(format_args!(
                    "The source has removed or lost a domain of which {shown} holds copies. A sync back returns it. If \
                     its tenant has left, see `gridvault domain rm` at the target."
                ));
            }
            routes.push(route.with_context(|| format!("cannot sync the domain {shown}")));
        }
        Ok(routes)
    }

    async fn route(
        &mut self,
        own: Identity,
        name: Option<String>,
        shown: &str,
        to: &mut Domains,
    ) -> anyhow::Result<Route> {
        let theirs = match self.target.is_admin() {
            true => {
                self.partner(
                    &own,
                    &self.args.domain.clone().or(name).context("its name is unknown; give one with --domain")?,
                    to,
                )
                .await?
            }
            false => to.all[0].clone(),
        };
        let numbers = [own.number, theirs.number];
        if !self.clients.contains_key(&numbers) {
            let (source, target) =
                (self.source.within(self.grid, own.number)?, self.target.within(self.grid, theirs.number)?);
            let is_a_guess =
                self.source.is_admin() && self.target.is_admin() && own.name.is_some() && own.name != theirs.name;
            ensure!(
                !is_a_guess || !source.is_a_stranger_to(&target).await?,
                "its identity pairs it with the target's domain {}, but the two have no version in common, as after a \
                 grid was put back from a snapshot. If they are one tenant's, sync with a token of either domain",
                theirs.name.unwrap_or_default()
            );
            self.clients.insert(numbers, (source.with_sealing(self.sealing.clone()), target));
        }
        let (source, target) = self.clients[&numbers].clone();
        // A domain of another name may hold copies of several tenants, which must not all go to one of them.
        let is_meant = self.args.domain.as_ref().or(own.name.as_ref()) == theirs.name.as_ref();
        let mut salts = if is_meant { own.salts } else { Vec::new() };
        // Nor does a sync back bring along what third grids have copied to the source.
        if salts.contains(&theirs.salts[0]) {
            salts.truncate(1);
        }
        Ok(Route { name: shown.into(), source, target, salts, partner: theirs.name.unwrap_or_default() })
    }

    /// The domain of an administrator's target that is to hold the copies of `own`. It is made or named if need be.
    async fn partner(&self, own: &Identity, name: &str, to: &mut Domains) -> anyhow::Result<Identity> {
        let is_chosen = own.name.as_deref().is_some_and(|own| own != name);
        // With `--domain`, a token's domain goes into one of another name.
        if let Some(chosen) = to.named(name).filter(|_| is_chosen) {
            return Ok(chosen.clone());
        }
        match to.partner_of(own, name)? {
            Partner::Kin(theirs) if is_chosen => {
                bail!("the target keeps its copies in the domain {}", theirs.name.as_deref().unwrap_or_default())
            }
            Partner::Kin(theirs) => return Ok(theirs.clone()),
            Partner::Namesake(theirs) => {
                let any = ListRequest { limit: 1, ..ListRequest::default() };
                let page = self.target.within(self.grid, theirs.number)?.list_page(&any).await?;
                ensure!(page.roots.is_empty(), name_is_taken(name));
                return Ok(theirs.clone());
            }
            Partner::Nameless(number) => {
                ensure!(!self.args.follow, "the target has removed or lost it; a sync without --follow returns it");
                self.target.client.execute(AdminCommand::NameDomain { domain: name.into(), number }).await?;
            }
            Partner::Missing if is_chosen => {
                bail!("the target has no domain named {name:?}; `gridvault token create --domain` there makes one")
            }
            Partner::Missing => self.target.create_domain(name).await.context("cannot make it at the target")?,
        }
        let client = &self.target.client;
        *to = self.target.domains(&client.grid_info().await?, domain::list(client).await?);
        to.named(name).cloned().context("the target's domain has been removed")
    }

    /// Gives an administrator's target the salts that it lacks.
    pub async fn open(&self, Route { target, salts, partner, .. }: &Route) -> anyhow::Result<()> {
        let has_all = async || target.grid_info().await.map(|to| salts.iter().all(|salt| to.has_salt(*salt)));
        if self.target.is_admin() && !has_all().await? {
            let changes = salts.iter().copied().map(DomainChange::CopiesOf).collect();
            self.target
                .client
                .execute(AdminCommand::SetDomain { domain: partner.clone(), number: None, changes })
                .await?;
            let spreading = async {
                while !has_all().await? {
                    sleep(Duration::from_millis(100)).await;
                }
                anyhow::Ok(())
            };
            let late = Error::Unavailable("the target's gateway has not learnt of the new setting".into());
            timeout(self.grid.timeout(), spreading).await.or(Err(late))??;
        }
        Ok(())
    }
}
