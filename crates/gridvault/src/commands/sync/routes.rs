//! The two ends of a sync, and a pair of clients for each domain that it copies.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, anyhow, bail, ensure};
use futures::{FutureExt, StreamExt, TryFutureExt, future::try_join, stream};
use gridvault_api::{
    AdminCommand, DomainChange, DomainInfo, Error, Following, GridInfo, ListRequest, Role, SiteCommand, SyncMark, Ties,
};
use gridvault_block::{Domain, Salt};
use gridvault_client::{Client, Sealing};
use gridvault_grpc::{ClientConfig, ClientCredentials, Traffic};
use tokio::time::{sleep, timeout};

use super::{
    Args,
    pairing::{Domains, Identity, Partner, name_is_taken},
    settings::set_domains,
};
use crate::{
    commands::{console::note, domain},
    connect::{GridArgs, connector},
};

const NAMES_AT_ONCE: usize = 32;

/// One of the two grids.
pub struct End {
    config: ClientConfig,
    /// Has all the rights of the token.
    pub client: Client,
    credentials: ClientCredentials,
    pub traffic: Arc<Traffic>,
}

impl End {
    fn new(grid: &GridArgs, config: ClientConfig) -> anyhow::Result<Self> {
        let traffic = Arc::<Traffic>::default();
        let (client, credentials) = (grid.client_with(&config, traffic.clone())?, grid.credentials(&config)?);
        Ok(Self { client, credentials, config, traffic })
    }

    /// That of its token.
    pub fn prefix(&self) -> String {
        self.config.grant().map(|grant| grant.prefix).unwrap_or_default()
    }

    pub fn is_admin(&self) -> bool {
        self.config.grant().is_none_or(|grant| grant.role == Role::Admin)
    }

    fn within(&self, domain: Domain) -> Client {
        match self.is_admin() {
            true => self.client.sibling(connector(self.credentials.clone().within(domain), self.traffic.clone())),
            false => self.client.clone(),
        }
    }

    /// What the token sees. Any but an administrator's has one domain, whether or not that is `listed`.
    fn domains(&self, info: &GridInfo, listed: BTreeMap<String, DomainInfo>, ties: Option<Ties>) -> Domains {
        let salt = info.salt_of_grid();
        let identity = |(name, DomainInfo { number, settings, .. })| Identity {
            name: Some(name),
            number,
            salts: [vec![salt.of_domain(number)], settings.other_salts].concat(),
            follows: ties.as_ref().and_then(|ties| ties.followed.get(&number).copied()),
        };
        let all: Vec<_> = match self.is_admin() {
            true => listed.into_iter().map(identity).collect(),
            false => {
                vec![Identity {
                    name: listed.into_keys().next(),
                    number: info.domain,
                    salts: info.salts().collect(),
                    follows: None,
                }]
            }
        };
        let mut domains = Domains::new(salt, all);
        domains.has_followers = ties.is_some();
        domains
    }

    async fn list(&self) -> anyhow::Result<Domains> {
        Ok(self.domains(&self.client.grid_info().await?, domain::list(&self.client).await?, self.ties().await?))
    }

    /// Ask after the domains, so that none of those lacks what it was made with.
    async fn ties(&self) -> gridvault_client::Result<Option<Ties>> {
        if self.is_admin() { self.client.ties().await } else { Ok(None) }
    }

    /// Makes an empty domain among `all`, which follows `source`. Its number is drawn as the grid would draw it.
    async fn create_domain(&self, name: &str, source: &Identity, all: &Domains) -> anyhow::Result<Identity> {
        let (number, follows) = (Domain(rand::random::<u32>() >> 4), all.has_followers.then_some(source.salts[0]));
        let following = Following { domain: number, name: Some(name.into()), source: follows, was: None };
        let command = match all.has_followers {
            true => AdminCommand::Sites(SiteCommand::Follow(following)),
            false => AdminCommand::NameDomain { domain: name.into(), number },
        };
        self.client.execute(command).await?;
        Ok(Identity { name: Some(name.into()), number, salts: vec![all.salt.of_domain(number)], follows })
    }
}

/// Makes the standby ready for the copies of a domain, as a sync would, and returns the name that it has there. Fails if that
/// one may hold another tenant's copies too.
pub async fn domain_for_copies(
    grid: &GridArgs,
    [home, standby]: [ClientConfig; 2],
    name: &str,
) -> anyhow::Result<String> {
    let (source, target, domain) = (End::new(grid, home)?, End::new(grid, standby)?, Some(name.into()));
    let mut routes = Routes {
        grid,
        source,
        target,
        domain,
        follows: false,
        sealing: None,
        known: BTreeSet::new(),
        has_followers: false,
    };
    let route = routes.refresh().await?.1.into_iter().next().context("the domain has been removed")??;
    ensure!(
        route.theirs.salts[1..].iter().all(|salt| route.own.salts.contains(salt)),
        "the standby's domain {} takes the copies of other domains too, which this client could read. Give the tenant a \
         domain that has a partner of its own there",
        route.partner
    );
    routes.open(&route).await.map(|_| route.partner)
}

pub struct Routes<'a> {
    grid: &'a GridArgs,
    pub source: End,
    pub target: End,
    /// That of `--domain`.
    domain: Option<String>,
    follows: bool,
    /// With it, a sealed list that the source has lost can be made again.
    sealing: Option<Sealing>,
    /// The pairs of domains that have been routed before.
    known: BTreeSet<[Domain; 2]>,
    /// Whether the target can store whose copy a domain is.
    pub has_followers: bool,
}

/// From one domain of the source to its partner.
pub struct Route {
    /// That of the source's domain, or else of its partner.
    pub name: String,
    pub partner: String,
    pub own: Identity,
    pub theirs: Identity,
    /// Those that the partner lacks, and is to be given.
    salts: Vec<Salt>,
}

impl Route {
    /// Its mark in a run that has the mark `of_grid`.
    pub fn mark(&self, of_grid: SyncMark) -> SyncMark {
        SyncMark { domain: self.theirs.number, source: self.own.salts[0], ..of_grid }
    }

    fn changes(&self) -> Vec<DomainChange> {
        self.salts.iter().copied().map(DomainChange::CopiesOf).collect()
    }
}

impl<'a> Routes<'a> {
    pub async fn new(grid: &'a GridArgs, args: &Args) -> anyhow::Result<Self> {
        let config = ClientConfig::read(&args.to).with_context(|| format!("cannot read {}", args.to.display()))?;
        let (source, target) = (End::new(grid, grid.config()?)?, End::new(grid, config)?);
        // The grid would refuse too, but only once a tree has been sent, or there is something to delete.
        if let Some(grant) = target.config.grant().filter(|grant| args.deletions || grant.role != Role::Copy) {
            let act = if args.deletions { "follow deletions" } else { "store copies, which takes the role copy" };
            grant.require(Role::Admin, act)?;
        }
        for grant in [&source, &target].iter().filter_map(|end| end.config.grant()).filter(|_| args.settings) {
            grant.require(Role::Admin, "copy settings")?;
        }
        // A sync hardly ever needs a secret, so one that is set for this machine's backups must not stop it.
        let sealing = grid.secret.sealing(&ClientConfig { secret: None, ..source.config.clone() }, grid).await;
        let sealing = sealing.unwrap_or_else(|why| {
            note(format_args!("warning: going on without a secret: {why:#}"));
            None
        });
        Ok(Self {
            grid,
            source,
            target,
            domain: args.domain.clone(),
            follows: args.follow,
            sealing,
            known: BTreeSet::new(),
            has_followers: false,
        })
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

    /// Finds the source's domains that are to be copied just now, and for each its partner, or why it has none. Also
    /// returns a blank mark of the source.
    pub async fn refresh(&mut self) -> anyhow::Result<(SyncMark, Vec<anyhow::Result<Route>>)> {
        let (source, target) = (&self.source, &self.target);
        let at_source = try_join(source.client.grid_info(), source.client.domains_unless_down());
        let at_target = try_join(target.client.grid_info().err_into(), domain::list(&target.client));
        let ((here, listed), (there, theirs)) =
            try_join(at_source.map(|it| it.context("at the source")), at_target.map(|it| it.context("at the target")))
                .await?;
        ensure!(here.grid != there.grid, "the source and the target are the same grid");
        let are_names_known = listed.is_some();
        let at_source = async { if are_names_known { source.ties().await } else { Ok(None) } };
        let (our_ties, their_ties) = try_join(at_source, target.ties()).await?;
        let (mut from, mut to) =
            (source.domains(&here, listed.unwrap_or_default(), our_ties), target.domains(&there, theirs, their_ties));
        if source.is_admin() {
            from.add_those_copied_to(&to);
        }
        let holder = |own: &Identity| to.having(&own.salts[..1]).first().copied();
        let name_of = |own: &Identity| own.name.clone().or_else(|| holder(own)?.name.clone());
        let mut chosen = Vec::from_iter(from.all().iter().map(|own| (name_of(own), own.clone())));
        if let Some(named) = &self.domain {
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
        let may_miss_some = source.is_admin() && target.is_admin() && self.domain.is_none() || chosen.is_empty();
        let mut routes =
            Vec::from_iter((may_miss_some && !are_names_known).then(|| {
                Err(anyhow!("the source cannot list its domains, so those that were never copied are left out"))
            }));
        self.has_followers = to.has_followers;
        let made = self.create_missing(&chosen, &mut to).await;
        for (name, own) in chosen {
            let shown = name.clone().unwrap_or_else(|| format!("#{}", own.number.0));
            let known = self.known.len();
            let route = self.route(own.clone(), name, &shown, &mut to, &made).await;
            if route.is_ok() && own.name.is_none() && are_names_known && self.known.len() > known {
                note(format_args!(
                    "The source has removed or lost a domain of which {shown} holds copies. A sync back with --again \
                     returns it. If its tenant has left, see `gridvault domain rm` at the target."
                ));
            }
            routes.push(route.with_context(|| format!("cannot sync the domain {shown}")));
        }
        let (grid, source) = (here.grid, here.salt_of_grid());
        Ok((SyncMark { domain: Domain::ANY, grid, source, time_ms: 0, has_jobs: false, in_step: None }, routes))
    }

    /// Makes the partners that are missing, many at a time, and returns their numbers. [`Self::partner`] reports any failure.
    async fn create_missing(&self, chosen: &[(Option<String>, Identity)], to: &mut Domains) -> BTreeSet<Domain> {
        let is_missing = |own: &Identity, name: &str| matches!(to.partner_of(own, name), Ok(Partner::Missing));
        let missing = chosen.iter().filter(|_| self.source.is_admin() && self.target.is_admin());
        let missing =
            missing.filter_map(|(_, own)| Some((own.name.as_deref().filter(|name| is_missing(own, name))?, own)));
        let has_failed = Cell::new(false);
        let making = stream::iter(missing.take_while(|_| !has_failed.get()))
            .map(|(name, own)| self.target.create_domain(name, own, to).inspect_err(|_| has_failed.set(true)));
        let made = making.buffer_unordered(NAMES_AT_ONCE).collect::<Vec<_>>().await;
        let numbers = made.iter().flatten().map(|domain| domain.number).collect();
        made.into_iter().flatten().for_each(|domain| to.add(domain));
        numbers
    }

    async fn route(
        &mut self,
        own: Identity,
        name: Option<String>,
        shown: &str,
        to: &mut Domains,
        made: &BTreeSet<Domain>,
    ) -> anyhow::Result<Route> {
        let theirs = match self.target.is_admin() {
            true => {
                self.partner(
                    &own,
                    &self.domain.clone().or(name).context("its name is unknown; give one with --domain")?,
                    to,
                    made,
                )
                .await?
            }
            false => to.all()[0].clone(),
        };
        let numbers = [own.number, theirs.number];
        if !self.known.contains(&numbers) {
            let is_a_guess =
                self.source.is_admin() && self.target.is_admin() && own.name.is_some() && own.name != theirs.name;
            ensure!(
                !is_a_guess
                    || !self.source.within(own.number).is_a_stranger_to(&self.target.within(theirs.number)).await?,
                "its identity pairs it with the target's domain {}, but the two have no version in common, as after a \
                 grid was put back from a snapshot. If they are one tenant's, sync with a token of either domain",
                theirs.name.as_deref().unwrap_or_default()
            );
            self.known.insert(numbers);
        }
        // A domain of another name may hold copies of several tenants, which must not all go to one of them.
        let is_meant = self.domain.as_ref().or(own.name.as_ref()) == theirs.name.as_ref();
        let mut salts = if is_meant && self.target.is_admin() { own.salts.clone() } else { Vec::new() };
        // Nor does a sync back bring along what third grids have copied to the source.
        if salts.contains(&theirs.salts[0]) {
            salts.truncate(1);
        }
        salts.retain(|salt| !theirs.salts.contains(salt));
        if !salts.is_empty() && !self.target.client.may_take_copies(theirs.number, &theirs.salts, &own.salts).await? {
            salts.clear();
        }
        Ok(Route { name: shown.into(), salts, partner: theirs.name.clone().unwrap_or_default(), own, theirs })
    }

    /// The domain of an administrator's target that is to hold the copies of `own`. It is made or named if need be.
    async fn partner(
        &self,
        own: &Identity,
        name: &str,
        to: &mut Domains,
        made: &BTreeSet<Domain>,
    ) -> anyhow::Result<Identity> {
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
            Partner::Namesake(theirs) if made.contains(&theirs.number) => return Ok(theirs.clone()),
            Partner::Namesake(theirs) => {
                let any = ListRequest { limit: 1, ..ListRequest::default() };
                let page = self.target.within(theirs.number).list_page(&any).await?;
                ensure!(page.roots.is_empty(), name_is_taken(name));
                return Ok(theirs.clone());
            }
            Partner::Nameless(number) => {
                ensure!(!self.follows, "the target has removed or lost it; a sync without --follow returns it");
                self.target.client.execute(AdminCommand::NameDomain { domain: name.into(), number }).await?;
            }
            Partner::Missing if is_chosen => {
                bail!("the target has no domain named {name:?}; `gridvault token create --domain` there makes one")
            }
            Partner::Missing => {
                if let Err(refusal) = self.target.create_domain(name, own, to).await {
                    // Another sync, or a `token create`, may have made it first.
                    *to = self.target.list().await?;
                    return match to.named(name) {
                        Some(_) => Box::pin(self.partner(own, name, to, made)).await,
                        None => Err(refusal.context("cannot make it at the target")),
                    };
                }
            }
        }
        *to = self.target.list().await?;
        to.named(name).cloned().context("the target's domain has been removed")
    }

    /// Gives many partners their salts at a time. If one is refused, [`Self::open`] goes on with the rest, and says why.
    pub async fn open_together(&self, routes: &[Route]) {
        let lacking = routes.iter().filter(|route| !route.salts.is_empty());
        let changes = Vec::from_iter(lacking.map(|route| (route.theirs.number, route.changes())));
        if changes.len() > 1 {
            let _ = set_domains(&self.target.client, &changes).await;
        }
    }

    /// Connects to both ends of a route, and gives an administrator's target the salts that it lacks.
    pub async fn open(&self, route: &Route) -> anyhow::Result<(Client, Client)> {
        let (source, target) = (self.source.within(route.own.number), self.target.within(route.theirs.number));
        let has_all = async || target.grid_info().await.map(|to| route.salts.iter().all(|salt| to.has_salt(*salt)));
        if !route.salts.is_empty() && !has_all().await? {
            let (domain, changes) = (route.partner.clone(), route.changes());
            self.target.client.execute(AdminCommand::SetDomain { domain, number: None, changes }).await?;
            let spreading = async {
                while !has_all().await? {
                    sleep(Duration::from_millis(100)).await;
                }
                anyhow::Ok(())
            };
            let late = Error::Unavailable("the target's gateway has not learnt of the new setting".into());
            timeout(self.grid.timeout(), spreading).await.or(Err(late))??;
        }
        Ok((source.with_sealing(self.sealing.clone()), target))
    }
}
