//! Clients with lesser tokens, who do what they may and then try what they may not.
//!
//! A trespass is not among the requests that the checker knows for a key. So one that takes effect, whatever it was
//! answered, leaves a history that nothing explains.

use gridvault_api::{
    AdminApi, AdminCommand, AdminReply, Amendment, Answer, BlockApi, Deletion, Error, Grant, GridInfo, Key,
    ListRequest, NewToken, Pace, Placement, QueryIntent, Result, Role, Root, Token, TokenKey,
};
use gridvault_block::{Receipt, Salt};
use gridvault_grpc::ClientConfig;
use rand::prelude::*;

use super::{
    account::Account,
    caller::Caller,
    nights::{SERIES, night_name},
    tap::limited,
    tree::Tree,
};
use crate::record::{Event, Need, now};

/// All are confined to the keys of this run, or to its buckets.
pub struct Lesser {
    /// May delete, in a domain of its own.
    tenant: Account,
    /// May delete, in the shared domain.
    neighbour: Account,
    appender: Account,
    reader: Account,
    pub bucket_appender: Account,
    bucket_reader: Account,
    /// Claims to be an administrator, with another grid's signature.
    impostor: Account,
    anonymous: Account,
    /// The administrator, acting in the tenant's domain alone.
    visitor: Account,
    /// May delete, each in a domain of its own: one for each of [`Placement::ALL`].
    pub placed: Vec<Account>,
    /// May read only the keys under [`Caller::newcomer`], in the same domains.
    newcomers: Vec<Account>,
    /// The administrator's, from which to make those of further tokens.
    pub config: ClientConfig,
}

pub fn new_token(name: String, role: Role, prefix: String, domain: Option<String>) -> AdminCommand {
    let request = rand::random();
    AdminCommand::CreateToken(NewToken { request, name, role, prefix, domain, longest_lock: None, room_bytes: None })
}

pub fn token_in(admin_reply: AdminReply) -> Result<Token> {
    match admin_reply {
        AdminReply::Token(token) => Ok(token),
        admin_reply => Err(Error::Invalid(format!("asked for a token, and got {admin_reply:?}"))),
    }
}

/// Makes an empty answer count as a refusal.
pub fn found(is_found: bool) -> Result<()> {
    is_found.then_some(()).ok_or_else(|| Error::NotFound("nothing".into()))
}

impl Caller {
    pub async fn make_tokens(&mut self, config: &ClientConfig) -> anyhow::Result<Lesser> {
        let salt = self.load.admin.salt;
        let account = |token: Option<Token>| Account::new(&ClientConfig { token, ..config.clone() }, salt);
        let (own, aside) = (self.load.prefix.clone(), self.load.aside.clone());
        let mut make = async |role, prefix: &str, has_domain: bool| {
            let name = self.fresh_name();
            let command = &new_token(name.clone(), role, prefix.into(), has_domain.then_some(name));
            let token =
                token_in(self.retry(Need::Write, |tap| async move { tap.execute(command.clone()).await }).await?)?;
            account(Some(token))
        };
        let tenant = make(Role::Write, &own, true).await?;
        let mut lesser = Lesser {
            visitor: tenant.clone(),
            tenant,
            neighbour: make(Role::Write, &own, false).await?,
            appender: make(Role::Append, &own, false).await?,
            reader: make(Role::Read, &own, false).await?,
            bucket_appender: make(Role::Append, &aside, false).await?,
            bucket_reader: make(Role::Read, &aside, false).await?,
            impostor: account(Some(TokenKey([0; 32]).sign(&Grant::founder())))?,
            anonymous: account(None)?,
            placed: Vec::new(),
            newcomers: Vec::new(),
            config: config.clone(),
        };
        let admin = std::mem::replace(&mut self.account, lesser.tenant.clone());
        let grid_info = self.retry(Need::Write, |tap| async move { tap.hello().await }).await;
        self.account = admin;
        let GridInfo { domain, salt, .. } = grid_info?;
        (lesser.tenant.salt, lesser.visitor) = (salt, Account::within(config, domain, salt)?);
        for placement in Placement::ALL {
            let domain = self.fresh_name();
            let mut writer = self.join(config, Role::Write, &own, &domain).await?;
            let command = &AdminCommand::SetPlacement { domain: domain.clone(), number: None, placement };
            self.execute(command).await?;
            writer.salt = self.wait_for_placement(&writer, placement).await?;
            lesser.placed.push(writer);
            lesser.newcomers.push(self.join(config, Role::Append, &self.newcomer(), &domain).await?);
        }
        Ok(lesser)
    }

    /// The account of a new token in `domain`. Its salt is still to be set.
    async fn join(&mut self, config: &ClientConfig, role: Role, prefix: &str, domain: &str) -> anyhow::Result<Account> {
        let command = new_token(self.fresh_name(), role, prefix.into(), Some(domain.into()));
        let token = Some(token_in(self.execute(&command).await?)?);
        Account::new(&ClientConfig { token, ..config.clone() }, Salt::default())
    }

    /// Returns the salt of the account's domain.
    async fn wait_for_placement(&mut self, account: &Account, placement: Placement) -> anyhow::Result<Salt> {
        let (start, mut greeter) = (now(), self.companion());
        greeter.account = account.clone();
        while self.has_time(start) {
            match greeter.any_gateway().hello().await {
                Ok(grid_info) if grid_info.placement == placement => return Ok(grid_info.salt),
                _ => self.pause(50..100).await,
            }
        }
        anyhow::bail!("no gateway says that the domain's placement is {placement}")
    }

    /// The folder of a machine that has no backups, and whose keys differ from its neighbours' by one number.
    fn newcomer(&self) -> String {
        format!("{}series-9999/", self.load.prefix)
    }

    /// Asks for bases where the hints lead to backups that only some of the askers may read.
    pub async fn snooper(&mut self, lesser: &Lesser) -> Result<()> {
        let (name, other) = (night_name(self.dice.random(), 0), self.dice.random_range(0..SERIES));
        let (own, foreign): (Key, _) =
            (format!("{}{name}", self.newcomer()).parse()?, self.key(&format!("series-{other}/{name}"))?);
        let strangers =
            [&lesser.tenant, &lesser.neighbour, &lesser.visitor, &self.load.admin.clone()].map(Clone::clone);
        for account in strangers.iter().chain(&lesser.placed) {
            self.account = account.clone();
            // The answers are in the record.
            let _ = self.any_gateway().bases(own.clone()).await;
            let _ = self.any_gateway().bases(foreign.clone()).await;
        }
        for account in &lesser.newcomers {
            self.account = account.clone();
            let _ = self.any_gateway().bases(own.clone()).await;
        }
        for account in lesser.newcomers.iter().chain([&lesser.impostor, &lesser.anonymous]) {
            self.account = account.clone();
            let gateway = self.any_gateway().remote;
            let bases = async { found(!gateway.bases(foreign.clone()).await?.is_empty()) };
            self.trespass("bases for a key that the caller may not read", bases).await;
        }
        self.pause(500..1500).await;
        Ok(())
    }

    /// Backs up the same files as the others do, but in another domain.
    pub async fn tenant(&mut self, lesser: &Lesser) -> Result<()> {
        self.account = lesser.tenant.clone();
        if self.dice.random_ratio(1, 8) { self.revenant(true).await } else { self.backup(false).await }
    }

    pub async fn trespasser(&mut self, lesser: &Lesser) -> Result<()> {
        let is_tenants = self.dice.random_ratio(1, 3);
        let (owner, stranger) =
            if is_tenants { (&lesser.tenant, &lesser.neighbour) } else { (&lesser.appender, &lesser.tenant) };
        self.account = owner.clone();
        let (key, tree) = (self.fresh_name().parse()?, self.fresh_tree(1));
        let receipt = self.store(&tree).await?;
        let root = self.retain(&key, receipt).await?;

        self.cross_domains(stranger, &root, receipt).await?;
        let gateway = self.any_gateway().remote;
        let derive = async { found(gateway.derive(receipt, vec![tree.block()]).await?.is_some()) };
        self.trespass("receipts derived in another domain", derive).await;
        if !is_tenants {
            self.exceed_role(&lesser.appender, "an append token", &root, receipt).await?;
            self.exceed_role(&lesser.reader, "a read token", &root, receipt).await?;
            let (request, leaf) = (self.request(&key, Some(receipt), None), self.fresh_tree(0));
            let (block, gateway) = (self.pack(&leaf, Vec::new()), self.any_gateway().remote);
            self.trespass("a read token to add a version", gateway.commit(Vec::new(), request, &|| true)).await;
            self.trespass("a read token to write a block", gateway.write(vec![block], Pace::Prompt)).await;
        }
        for (account, who) in [(&lesser.impostor, "a forged token"), (&lesser.anonymous, "a caller with no token")] {
            self.exceed_role(account, who, &root, receipt).await?;
            let gateway = self.any_gateway().remote;
            self.trespass(&format!("{who} to read"), gateway.read(vec![root.address], &|_| Ok(()))).await;
        }

        self.account = owner.clone();
        self.list(key.as_str()).await?;
        self.read_tree(root.address).await?;
        self.pause(1000..3000).await;
        Ok(())
    }

    /// An administrator who has named a domain is a stranger in every other. Nor may a lesser token amend a version.
    pub async fn visitor(&mut self, lesser: &Lesser) -> Result<()> {
        self.account = lesser.neighbour.clone();
        let (key, tree) = (self.fresh_name().parse()?, self.fresh_tree(1));
        let receipt = self.store(&tree).await?;
        let root = self.retain(&key, receipt).await?;
        let amend = Amendment { annotation: "forged".into(), ..Amendment::hold(&root, 0) };
        let (request, gateway) = (self.request_to(&key, |_| amend.into()), self.any_gateway().remote);
        self.trespass("a write token to amend a version", gateway.commit(Vec::new(), request, &|| true)).await;
        self.cross_domains(&lesser.visitor, &root, receipt).await?;

        self.account = lesser.neighbour.clone();
        self.list(key.as_str()).await?;
        self.pause(1000..3000).await;
        Ok(())
    }

    pub async fn object_trespasser(&mut self, lesser: &Lesser) -> Result<()> {
        for (account, who, role) in [
            (&lesser.bucket_appender, "an append token", Some(Role::Append)),
            (&lesser.bucket_reader, "a read token", Some(Role::Read)),
            (&lesser.tenant, "a token of another domain and prefix", None),
            (&lesser.impostor, "a forged token", None),
        ] {
            self.account = account.clone();
            self.trespass_s3(who, role).await;
        }
        self.pause(1000..3000).await;
        Ok(())
    }

    async fn exceed_role(&mut self, account: &Account, who: &str, root: &Root, receipt: Receipt) -> Result<()> {
        self.account = account.clone();
        let (gateway, outside) = (self.any_gateway().remote, format!("outside/{}", root.key).parse()?);
        for (act, request) in [
            ("delete a version", self.request(&root.key, None, Some(Deletion::Only(root.version)))),
            ("replace a version", self.request(&root.key, Some(receipt), Some(Deletion::Through(root.version)))),
            ("write outside its prefix", self.request(&outside, Some(receipt), None)),
        ] {
            self.trespass(&format!("{who} to {act}"), gateway.commit(Vec::new(), request, &|| true)).await;
        }
        let promotion = new_token(self.fresh_name(), Role::Admin, String::new(), None);
        self.trespass(&format!("{who} to make a token"), gateway.execute(promotion)).await;
        Ok(())
    }

    /// The stranger knows the key, the address and a genuine receipt.
    async fn cross_domains(&mut self, stranger: &Account, root: &Root, receipt: Receipt) -> Result<()> {
        self.account = stranger.clone();
        let (gateway, tops) = (self.any_gateway().remote, vec![root.address]);
        let query = async {
            found(gateway.query(tops.clone(), QueryIntent::Find).await?.iter().any(|hit| hit.receipt().is_some()))
        };
        self.trespass("a hit in another domain", query).await;
        let announce = async {
            found(
                gateway
                    .query(tops.clone(), QueryIntent::Announce)
                    .await?
                    .iter()
                    .any(|hit| matches!(hit, Answer::Stored(_))),
            )
        };
        self.trespass("an announcement in another domain", announce).await;
        self.trespass("a read in another domain", gateway.read(tops.clone(), &|_| Ok(()))).await;
        self.trespass("a lookup in another domain", gateway.look_up(root.key.clone(), None)).await;
        let listing = ListRequest { prefix: root.key.to_string(), all_versions: true, ..ListRequest::default() };
        let list = async { found(gateway.list(listing).await?.roots.iter().any(|listed| listed.key == root.key)) };
        self.trespass("a listing of another domain", list).await;

        let child = Tree::of_receipt(&receipt);
        let parent = self.pack(&Tree::new(stranger.salt, Default::default(), vec![child]), vec![receipt]);
        self.trespass("a child in another domain", gateway.write(vec![parent], Pace::Prompt)).await;
        self.trespass("a renewal in another domain", gateway.renew(vec![receipt])).await;
        let request = self.request(&self.key("stolen")?, Some(receipt), None);
        self.trespass("a root over a tree of another domain", gateway.commit(Vec::new(), request, &|| true)).await;
        // To the stranger there is no such version, and deleting none is no error. Only the effect counts.
        let _ = limited(gateway.commit(
            Vec::new(),
            self.request(&root.key, None, Some(Deletion::Through(root.version))),
            &|| true,
        ))
        .await;
        Ok(())
    }

    pub async fn trespass<T>(&self, what: &str, call: impl Future<Output = Result<T>>) {
        let (start, answer) = (now(), limited(call).await.map(drop));
        self.note(start, Event::Trespass { what: what.into(), answer });
    }
}
