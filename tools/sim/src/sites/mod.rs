//! Two grids on one clock, each with a network of its own, for what `sync` does between them.

mod failover;
mod keeping;
mod mirror;
mod retention;
mod story;
mod unchecked;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{TryStreamExt, future::BoxFuture};
use gridvault_api::{
    AdminCommand, DEFAULT_DOMAIN, Deletion, DomainChange, Gateway, KeptPolicy, Listing, NewToken, Role, Root, Token,
    expiry::{PROBATION, Policy},
};
use gridvault_block::Salt;
use gridvault_client::{Client, PutOptions, SyncOptions, Synced};
use gridvault_wire::{
    Request,
    leader::{List, ListConfirmed},
};
use parking_lot::Mutex;
use tracing::level_filters::LevelFilter;

use self::unchecked::{PageHook, Unchecked};
use crate::{
    Check, access,
    grid::{Grid, Shape, within},
    rig::Rig,
    user::{HEALING_TIME, User, key},
    world::{ProcessFault, Registers, SimDisk, Snapshot, World},
};

const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Sites {
    rig: Rig,
    sites: [Site; 2],
}

/// One of the two grids. A step that cannot be taken panics, as a test should.
pub struct Site {
    grid: Arc<Grid>,
    operator: User,
    tokens: BTreeMap<Role, Token>,
    /// Has an administrator's token.
    pub client: Client,
}

/// All disks of a site, and its registry.
pub struct Past(Vec<Snapshot>, Registers);

impl Sites {
    /// Returns once both grids have formed, and the default domain of each may hold copies of the other's.
    pub fn new(seed: u64, shape: Shape) -> Self {
        let log = std::env::var("GRIDVAULT_SIM_LOG").ok().and_then(|level| level.parse().ok());
        let rig = Rig::new(seed, shape.clone(), log.unwrap_or(LevelFilter::OFF));
        let sites = rig.run(within(HEALING_TIME, "forming the second grid", async {
            let salts = [Salt::default(), Salt([0xb2; 16])];
            let second = Grid::start(&World::new(!seed), shape, salts[1]);
            second.world.skip_to(rig.grid.world.wall_clock_ms());
            second.form().await?;
            let sites = [Site::of(&rig.grid).await?, Site::of(&second).await?];
            for site in &sites {
                let (domain, changes) = (DEFAULT_DOMAIN.into(), salts.map(DomainChange::CopiesOf).into());
                site.operator.carry_out(AdminCommand::SetDomain { domain, number: None, changes }).await?;
                site.operator.wait_until_settled().await?;
            }
            Ok(sites)
        }));
        Self { sites: sites.expect("two grids without faults form"), rig }
    }

    /// Lets time pass until `script` ends, or a check fails in either grid.
    #[track_caller]
    pub fn run(&self, script: impl AsyncFnOnce(&Site, &Site)) {
        let [first, second] = &self.sites;
        let outcome = self.rig.run(within(20 * HEALING_TIME, "a scenario of two grids", async {
            tokio::select! {
                biased;
                reason = second.grid.world.failure() => Err(reason),
                () = script(first, second) => Ok(()),
            }
        }));
        expect(outcome);
    }

    #[track_caller]
    pub fn assert_reached(&self, mark: &str) {
        assert!(self.rig.grid.world.marks().contains_key(mark), "neither grid has reached {mark:?}");
    }
}

impl Drop for Sites {
    fn drop(&mut self) {
        self.rig.dismantle(&self.sites[1].grid);
    }
}

impl Site {
    async fn of(grid: &Arc<Grid>) -> Check<Self> {
        let (operator, mut tokens) = (User::new(grid, "operator", TIMEOUT), BTreeMap::new());
        for role in Role::ALL {
            let (name, (prefix, domain, longest_lock, room_bytes)) = (format!("a-{role}"), Default::default());
            let new = NewToken { request: 1, name, role, prefix, domain, longest_lock, room_bytes };
            tokens.insert(role, access::issue(&operator, new).await.map_err(|error| error.to_string())?);
        }
        Ok(Self { grid: grid.clone(), client: client_of(operator.clone(), None), operator, tokens })
    }

    /// A new client. Those of one role have the same token.
    pub fn client_as(&self, role: Role) -> Client {
        client_of(User::new(&self.grid, "user", TIMEOUT).with_token(self.tokens[&role].clone()), None)
    }

    pub fn serial_of(&self, role: Role) -> gridvault_api::Serial {
        Token::stated_grant(&self.tokens[&role].id).expect("the grid has issued it").serial
    }

    /// A reader whose listings come one root at a time, and wait for `after_each` in between.
    pub fn slow_lister(
        &self,
        after_each: impl Fn(&Listing) -> BoxFuture<'static, ()> + Send + Sync + 'static,
    ) -> Client {
        let user = User::new(&self.grid, "user", TIMEOUT).with_token(self.tokens[&Role::Read].clone());
        client_of(user, Some(Arc::new(after_each)))
    }

    /// Bytes that no other call returns.
    pub fn data(&self, length: usize) -> Bytes {
        self.grid.world.dice.bytes(length).into()
    }

    pub async fn back_up(&self, name: &str, content: &Bytes) -> Root {
        self.client.put_bytes(&key(name), content.clone(), PutOptions::default()).await.expect("a backup").root
    }

    /// Backs new data up with a new client, which has seen no epoch that a rollback has undone. It records its epoch, by
    /// which a policy orders the versions of different keys.
    pub async fn add_version(&self, name: &str) -> Root {
        let options = PutOptions { uptime: Some(|| (0, Duration::ZERO)), ..PutOptions::default() };
        self.client_as(Role::Write).put_bytes(&key(name), self.data(3000), options).await.expect("a backup").root
    }

    pub async fn delete(&self, root: &Root) {
        self.client_as(Role::Write).delete(&root.key, Deletion::of(root)).await.expect("a deletion");
    }

    pub async fn restore(&self, name: &str) -> gridvault_client::Result<Bytes> {
        self.client.get_bytes(&self.client.look_up(&key(name), None).await?).await.map(Bytes::from)
    }

    pub async fn versions(&self) -> Vec<Root> {
        self.client.list_all("", true).await.expect("a listing")
    }

    pub async fn unfinished(&self) -> Vec<Root> {
        self.client.list_unfinished("").try_collect().await.expect("a listing")
    }

    /// Syncs with the weakest tokens that will do, and returns all that was reported.
    pub async fn sync_to(&self, target: &Self, options: &SyncOptions) -> gridvault_client::Result<Vec<Synced>> {
        let (writer, reports) =
            (target.client_as(if options.deletions { Role::Admin } else { Role::Copy }), Mutex::new(Vec::new()));
        self.client_as(Role::Read).sync_to(&writer, options, &|synced| reports.lock().push(synced)).await?;
        Ok(reports.into_inner())
    }

    pub async fn carry_out(&self, command: AdminCommand) {
        expect(self.operator.carry_out(command).await);
    }

    pub async fn revoke(&self, role: Role) {
        self.carry_out(AdminCommand::RevokeToken { name: format!("a-{role}"), serial: None }).await;
    }

    /// Collects all garbage, with an audit of the reference counts. Returns how many blocks are left.
    pub async fn collect(&self) -> u64 {
        self.carry_out(AdminCommand::Collect { audit: true }).await;
        expect(self.operator.wait_until_settled().await).blocks
    }

    /// The peers of the supernode that comes first in the map.
    pub async fn peers(&self) -> Vec<String> {
        self.client.status().await.expect("a status").supernodes.swap_remove(0).peers
    }

    /// Abandons the grid's only supernode.
    pub async fn abandon(&self) {
        crate::abandoning::abandon(&self.operator, gridvault_protocol::prefix::Prefix::ALL)
            .await
            .expect("an abandonment");
    }

    /// What the leaders have replied to listings so far.
    pub fn listed_bytes(&self) -> u64 {
        [List::KIND, ListConfirmed::KIND].map(|kind| self.grid.world.wires.bytes_replied(kind)).iter().sum()
    }

    pub fn skip_to_tomorrow(&self) {
        self.grid.world.skip_to(self.grid.world.wall_clock_ms() + 24 * 3600 * 1000);
    }

    pub fn set_clocks_ahead(&self, milliseconds: i64) {
        self.grid.machines().iter().for_each(|name| self.grid.process(name).set_clock_error(milliseconds));
    }

    /// Lets so much time pass that no version is on probation any more, and has the policies applied.
    pub async fn outlast_probation(&self) {
        self.grid.world.skip_to(self.grid.world.wall_clock_ms() + PROBATION.as_millis() as u64);
        self.skip_to_tomorrow();
        tokio::time::sleep(Duration::from_secs(10)).await;
        self.carry_out(AdminCommand::ConfirmClocks { time_ms: self.grid.world.wall_clock_ms() }).await;
        tokio::time::sleep(Duration::from_secs(10)).await;
        self.collect().await;
    }

    /// Sets a policy for one key, or for all keys under a `prefix` that ends with a slash together.
    pub async fn keep_last(&self, prefix: &str, last: usize) {
        let policy = KeptPolicy {
            keep: Policy { last, ..Policy::default() },
            timezone: "UTC".into(),
            together: prefix.ends_with('/'),
        };
        let changes = vec![DomainChange::Policy { prefix: prefix.into(), policy: Some(policy) }];
        self.carry_out(AdminCommand::SetDomain { domain: DEFAULT_DOMAIN.into(), number: None, changes }).await;
    }

    pub async fn snapshot(&self) -> Past {
        self.while_off(|disks| Past(disks.iter().map(|disk| disk.snapshot()).collect(), self.grid.registry.snapshot()))
            .await
    }

    pub async fn roll_back(&self, Past(snapshots, registers): Past) {
        self.while_off(|disks| {
            disks.iter().zip(snapshots).for_each(|(disk, snapshot)| disk.roll_back(snapshot));
            self.grid.restore_registry(registers);
            self.grid.start_checks_anew();
        })
        .await
    }

    async fn while_off<T>(&self, act: impl FnOnce(Vec<Arc<SimDisk>>) -> T) -> T {
        self.strike(&self.grid.machines(), ProcessFault::PowerOff);
        // Writes to the registry may still be on their way.
        tokio::time::sleep(Duration::from_secs(10)).await;
        let outcome = act(self.grid.nodes().iter().flat_map(|node| self.grid.disks(node)).collect());
        self.grid.calm();
        expect(self.operator.wait_until_settled().await);
        outcome
    }

    /// Delays every message, and so makes a sync last.
    pub fn congest(&self, milliseconds: u64) {
        self.grid.world.wires.congest(milliseconds);
    }

    pub fn strike(&self, nodes: &[String], fault: ProcessFault) {
        nodes.iter().for_each(|node| self.grid.strike(node, fault));
    }
}

fn client_of(user: User, hook: Option<PageHook>) -> Client {
    user.client.clone().sibling(move |node| Ok(Arc::new(Unchecked(user.link(node), hook.clone())) as Arc<dyn Gateway>))
}

#[track_caller]
fn expect<T>(check: Check<T>) -> T {
    check.unwrap_or_else(|reason| panic!("{reason}"))
}
