//! Short scripted scenarios on a simulated grid. Time stands still between two calls, and every check of a random run
//! applies.
//!
//! A step that cannot be taken panics, as a test should. Set `GRIDVAULT_SIM_LOG=debug` to see what happens.

mod behind;
mod faults;
mod load;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use gridvault_api::{AdminCommand, BlockApi, Grant, Health, Root, Status};
use gridvault_block::{Address, Epoch, Receipt};
use gridvault_protocol::map::{Map, Supernode};
use gridvault_wire::Request;
use tokio::{task::JoinHandle, time::sleep};
use tracing::level_filters::LevelFilter;

pub use self::{
    faults::Past,
    load::{Measured, Readers, Writers},
};
use crate::{
    Check,
    grid::{Grid, Shape, within},
    link::Link,
    resuming::{self, Stop},
    rig::Rig,
    run::collect_exactly,
    user::{HEALING_TIME, User, key},
    wide::WideTree,
};

const TIMEOUT: Duration = Duration::from_secs(30);

pub struct SimGrid {
    rig: Rig,
}

impl SimGrid {
    /// Returns once the grid has formed.
    pub fn new(seed: u64, shape: Shape) -> Self {
        // Off by default, since a log is long; set it to study a failed scenario. Nothing was measured, and there is no
        // journal entry.
        let log = std::env::var("GRIDVAULT_SIM_LOG").ok().and_then(|level| level.parse().ok());
        // Off by default, so that a scenario replays. Set it to see whether one passes only by luck (journal 2604).
        let shift = std::env::var("GRIDVAULT_SIM_SHIFT").map_or(0, |it| it.parse().expect("the shift is a number"));
        let grid = Self { rig: Rig::new(seed.wrapping_add(shift), shape, log.unwrap_or(LevelFilter::OFF)) };
        grid.settle();
        grid
    }

    /// Bytes that no other call returns.
    pub fn data(&self, length: usize) -> Bytes {
        self.grid().world.dice.bytes(length).into()
    }

    #[track_caller]
    pub fn back_up(&self, name: &str, content: &Bytes) -> Root {
        self.try_back_up(name, content).unwrap_or_else(|error| panic!("{name} was not backed up: {error}"))
    }

    pub fn try_back_up(&self, name: &str, content: &Bytes) -> Result<Root, gridvault_client::Error> {
        self.finish(self.begin_back_up(name, content, Duration::ZERO))
    }

    /// The backup's input goes quiet for `lull` halfway through.
    pub fn begin_back_up(
        &self,
        name: &str,
        content: &Bytes,
        lull: Duration,
    ) -> JoinHandle<Result<Root, gridvault_client::Error>> {
        let (key, content) = (key(name), content.clone());
        let (first, second) = (content.slice(..content.len() / 2), content.slice(content.len() / 2..));
        let source = crate::workload::paced([(Duration::ZERO, first), (lull, second)]);
        self.begin(name, |user| async move { user.back_up_from(&key, &content, source, false).await })
    }

    /// A small backup that tells its start and its machine's uptime, as the command line's does.
    pub fn begin_dated_back_up(
        &self,
        name: &str,
        uptime: fn() -> (u64, Duration),
    ) -> JoinHandle<Result<Root, gridvault_client::Error>> {
        let (key, content) = (key(name), self.data(100));
        self.begin(name, move |user| async move {
            let started = Some(tokio::time::Instant::now());
            let options = gridvault_client::PutOptions { started, uptime: Some(uptime), ..Default::default() };
            user.put(&key, &content, futures::stream::iter([Ok(content.clone())]), options).await
        })
    }

    pub fn begin_sealed_back_up(&self, by: &Grant, name: &str) -> JoinHandle<Result<(), gridvault_client::Error>> {
        let (by, key, content) = (by.clone(), key(name), self.data(100));
        self.begin(name, |user| async move {
            let (user, source) = (user.with_token(user.grid.token(&by)).sealing(true), [Ok(content.clone())]);
            user.put(&key, &content, futures::stream::iter(source), Default::default()).await.map(drop)
        })
    }

    /// Backs up `content` as `by`. With a `stop`, the stream does not end there, and the backup is given up.
    pub fn put_until(
        &self,
        by: &Grant,
        seals: bool,
        name: &str,
        content: Bytes,
        stop: Option<Stop>,
        options: gridvault_client::PutOptions,
    ) {
        self.with(async |user| {
            let (user, key) = (user.with_token(user.grid.token(by)).sealing(seals), key(name));
            let Some(stop) = stop else {
                let putting = user.put(&key, &content, futures::stream::iter([Ok(content.clone())]), options);
                return putting.await.map(drop).map_err(|error| error.to_string());
            };
            resuming::stopped(&user, &key, content, stop, options).await;
            Ok(())
        });
    }

    pub fn unfinished(&self) -> Vec<Root> {
        self.with(resuming::unfinished)
    }

    /// Writes one block, as a client does.
    pub fn store(&self, block: &gridvault_api::NewBlock) -> gridvault_api::Result<gridvault_block::Receipt> {
        let write =
            |link: Link| async move { Ok(link.write(vec![block.clone()], gridvault_api::Pace::Prompt).await?[0]) };
        self.with(async |user| Ok(user.call(write).await))
    }

    /// Writes a root for a tree that has been stored block by block.
    pub fn retain(&self, name: &str, top: gridvault_block::Receipt) -> gridvault_api::Result<Option<Root>> {
        use gridvault_api::{RequestId, Retention, RootRequest};
        let retain = Retention::from_marks(top, self.grid().transcript.begin_backup(None));
        let request = &RootRequest::new(RequestId(top.mac), top.epoch, key(name), retain);
        self.with(async |user| {
            Ok(user.call(|link| async move { link.commit(Vec::new(), request.clone(), &|| true).await }).await)
        })
    }

    /// Gives a stored tree another key, with nothing but a commit, and says how long that took.
    pub fn retain_again(&self, name: &str, top: Receipt) -> (Result<Root, String>, Duration) {
        self.with(async |user| {
            let retain = gridvault_api::Retention::from_marks(top, user.grid.transcript.begin_backup(None));
            let began = tokio::time::Instant::now();
            let root = user.client.change(&key(name), retain).await;
            Ok((root.map(|root| root.expect("it retains")).map_err(|error| error.to_string()), began.elapsed()))
        })
    }

    pub fn write_tree(&self, tree: WideTree) -> gridvault_api::Result<()> {
        self.with(async |user| Ok(tree.write(user).await))
    }

    /// For so long, a client sends what the API allows and ours never does. It yields the first promise that is broken.
    pub fn begin_unusual_writes(&self, time: Duration) -> JoinHandle<Check> {
        self.begin("unusual", |user| crate::unusual::write_for(user, time))
    }

    /// Begins a small backup, which must succeed, and yields how long it took.
    pub fn begin_timed_back_up(&self, name: &str) -> JoinHandle<Duration> {
        let (key, content) = (key(name), self.data(4 << 10));
        self.begin(name, |user| async move {
            let began = tokio::time::Instant::now();
            user.back_up(&key, &content).await.unwrap_or_else(|error| panic!("{key} was not backed up: {error}"));
            began.elapsed()
        })
    }

    /// The newest version, or why there is none to be had.
    pub fn restore(&self, name: &str) -> Result<Bytes, String> {
        self.with(async |user| {
            let restored = async { user.client.get_bytes(&user.client.look_up(&key(name), None).await?).await };
            Ok(restored.await.map(Bytes::from).map_err(|error| error.to_string()))
        })
    }

    pub fn restore_last_known(&self, name: &str) -> Result<Bytes, String> {
        self.with(async |User { client, .. }| {
            let restored = async { client.get_bytes(&client.look_up_last_known(&key(name), None).await?).await };
            Ok(restored.await.map(Bytes::from).map_err(|error| error.to_string()))
        })
    }

    /// Restores every backup at once, and returns how many there are.
    pub fn restore_all(&self) -> Result<usize, String> {
        self.with(async |user| Ok(user.restore_all().await.map(|roots| roots.len())))
    }

    /// The bytes of all replies so far to requests of this kind.
    pub fn bytes_replied<R: Request>(&self) -> u64 {
        self.grid().world.wires.bytes_replied(R::KIND)
    }

    /// The grid may forget this key, since all disks that know of it are given up.
    pub fn expect_cut_off(&self, name: &str) {
        self.grid().transcript.expect_cut_off(key(name));
    }

    /// While this is set, a backup that has lost blocks does not end the scenario.
    pub fn expect_losses(&self, expected: bool) {
        self.grid().transcript.set_beyond_the_promise(expected);
    }

    pub fn leaf_bytes_sent(&self) -> u64 {
        self.grid().transcript.leaf_bytes_sent()
    }

    /// The first leaf of a backup. Unlike a pointer block, a leaf cannot be read without its fragments.
    pub fn first_leaf(&self, root: &Root) -> Address {
        self.grid().transcript.first_leaf(root.address)
    }

    /// As a client with that grant is offered them.
    pub fn bases(&self, grant: &Grant, name: &str) -> gridvault_api::Result<Vec<Root>> {
        let ask = |link: Link| async move { link.bases(key(name)).await };
        self.with(async |user| Ok(user.with_token(user.grid.token(grant)).call(ask).await))
    }

    /// The requests that the running gateways have sent to leaders since they started.
    pub fn leader_calls(&self) -> u64 {
        let nodes = self.nodes().into_iter().filter_map(|name| self.grid().node(&name));
        self.act(|_| nodes.map(|(_, node)| node.report().served.leader_calls).sum())
    }

    /// What the grid says of these backups to `verify` and to retention.
    pub fn check_trees(&self, roots: &[Root]) -> Vec<gridvault_client::Wholeness> {
        self.with(async |user| {
            // A check is not retried, so the new client must first find a gateway that is up.
            user.client.status().await.map_err(|error| error.to_string())?;
            Ok(user.client.check_trees(&Vec::from_iter(roots)).await)
        })
    }

    pub fn read(&self, root: &Root) -> Result<(), String> {
        self.with(async |user| Ok(user.restore(root).await.map_err(|error| error.to_string())))
    }

    #[track_caller]
    pub fn delete(&self, name: &str) {
        self.with(async |user| user.client.remove(&key(name), None).await.map_err(|error| error.to_string()));
    }

    /// Submits an admin command, and does not wait for it to be carried out.
    #[track_caller]
    pub fn execute(&self, command: AdminCommand) {
        self.try_execute(command).unwrap_or_else(|error| panic!("{error}"));
    }

    pub fn try_execute(&self, command: AdminCommand) -> Result<(), String> {
        self.with(async |user| Ok(user.client.execute(command).await.map(drop).map_err(|error| error.to_string())))
    }

    #[track_caller]
    pub fn finish<T>(&self, task: JoinHandle<T>) -> T {
        self.run(async { task.await.map_err(|error| error.to_string()) })
    }

    #[track_caller]
    pub fn carry_out(&self, command: AdminCommand) -> Status {
        self.with(async |user| user.carry_out(command).await)
    }

    /// Checks that the grid then holds exactly the blocks that its roots reach.
    #[track_caller]
    pub fn collect(&self) {
        self.with(collect_exactly);
    }

    /// As a new client gets it, from any gateway.
    #[track_caller]
    pub fn status(&self) -> Status {
        self.with(async |user| user.client.status().await.map_err(|error| error.to_string()))
    }

    #[track_caller]
    pub fn settle(&self) -> Status {
        self.with(User::wait_until_settled)
    }

    #[track_caller]
    pub fn wait_for_status(&self, holds: impl Fn(&Status) -> bool) -> Status {
        self.with(async |user| user.wait_until("as the scenario expects", holds).await)
    }

    /// Returns in the very instant in which the grid first says so.
    #[track_caller]
    pub fn wait_until_healthy(&self) {
        self.with(async |user| {
            while !user.client.status().await.is_ok_and(|status| status.health == Health::Healthy) {}
            Ok(())
        });
    }

    #[track_caller]
    pub fn wait_for_map(&self, holds: impl Fn(&Map) -> bool) {
        self.run(async {
            while !self.grid().map().is_some_and(|map| holds(&map)) {
                sleep(Duration::from_millis(5)).await;
            }
            Ok(())
        });
    }

    pub fn wait(&self, time: Duration) {
        self.run(async {
            sleep(time).await;
            Ok(())
        });
    }

    pub fn map(&self) -> Arc<Map> {
        self.grid().map().expect("the grid has formed")
    }

    pub fn epoch(&self) -> Epoch {
        self.grid().epoch()
    }

    /// The first supernode, which in most scenarios is the only one.
    pub fn supernode(&self) -> Supernode {
        self.map().supernodes.values().next().cloned().expect("a grid has a supernode")
    }

    /// The peers of the first supernode, with the leader first.
    pub fn peers(&self) -> Vec<String> {
        let (map, Supernode { mut slots, leader, .. }) = (self.map(), self.supernode());
        slots.rotate_left(leader.into());
        slots.iter().map(|slot| map.nodes[&slot.owner.node].info.name.clone()).collect()
    }

    pub fn nodes(&self) -> Vec<String> {
        self.grid().nodes()
    }

    pub fn is_running(&self, machine: &str) -> bool {
        self.grid().process(machine).is_running()
    }

    pub fn coordinators(&self) -> Vec<String> {
        self.grid().coordinators()
    }

    pub fn times_reached(&self, mark: &str) -> u64 {
        self.grid().world.marks().get(mark).copied().unwrap_or(0)
    }

    pub fn has_reached(&self, mark: &str) -> bool {
        self.grid().world.marks().contains_key(mark)
    }

    #[track_caller]
    pub fn assert_reached(&self, mark: &str) {
        let marks = self.grid().world.marks();
        assert!(marks.contains_key(mark), "the scenario did not reach {mark:?}, only {marks:?}");
    }

    fn grid(&self) -> &Arc<Grid> {
        &self.rig.grid
    }

    #[track_caller]
    fn run<T>(&self, script: impl Future<Output = Check<T>>) -> T {
        match self.rig.run(within(2 * HEALING_TIME, "one step of a scenario", script)) {
            Ok(value) => value,
            Err(reason) => panic!("{reason}"),
        }
    }

    fn act<T>(&self, act: impl FnOnce(&Arc<Grid>) -> T) -> T {
        self.run(async { Ok(act(self.grid())) })
    }

    #[track_caller]
    fn with<T>(&self, script: impl AsyncFnOnce(&User) -> Check<T>) -> T {
        self.run(async { script(&User::new(self.grid(), "user", TIMEOUT)).await })
    }

    #[expect(clippy::disallowed_methods, reason = "a scenario's own task belongs to no process")]
    fn begin<T, F>(&self, name: &str, script: impl FnOnce(User) -> F) -> JoinHandle<T>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        self.act(|grid| tokio::spawn(script(User::new(grid, name, TIMEOUT))))
    }
}

impl Drop for SimGrid {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.run(async { self.grid().transcript.check_histories() });
        }
    }
}
