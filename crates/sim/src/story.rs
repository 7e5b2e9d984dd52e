//! The rig for short scripted stories. Time stands still between two calls, and every check of a storm applies.
//!
//! A step that cannot be taken panics, as a test should. Set `GRIDVAULT_SIM_LOG=debug` to see what happens.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use gridvault_api::{self as api, Gateway, Health, Order, Root, Status};
use gridvault_block::{Address, Epoch, Receipt};
use gridvault_coordinator::{MAP_KEY, RebuildError, encode_map, rebuild};
use gridvault_node::inspect::Inspector;
use gridvault_protocol::map::{Map, Supernode};
use gridvault_wire::{
    Fault, Request, ask,
    control::{Deltas, Fence, Probe},
};
use tokio::{task::JoinHandle, time::sleep};
use tracing::level_filters::LevelFilter;

use crate::{
    Check,
    grid::{Grid, Shape, within},
    inspector,
    rig::Rig,
    run::collect_exactly,
    user::{HEALING_TIME, User, key},
    world::{Ailment, Blow, Leg, SimRegistry, Snapshot},
};

const PATIENCE: Duration = Duration::from_secs(30);

pub struct SimGrid {
    rig: Rig,
}

/// The disks of some nodes, as they once were.
pub struct Past(Vec<(String, Vec<Snapshot>)>);

impl SimGrid {
    /// Returns once the grid has formed.
    pub fn new(seed: u64, shape: Shape) -> Self {
        let log = std::env::var("GRIDVAULT_SIM_LOG").ok().and_then(|level| level.parse().ok());
        let grid = Self { rig: Rig::new(seed, shape, log.unwrap_or(LevelFilter::OFF)) };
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

    pub fn read(&self, root: &Root) -> Result<(), String> {
        self.with(async |user| Ok(user.restore(root).await.map_err(|error| error.to_string())))
    }

    #[track_caller]
    pub fn retire(&self, name: &str) {
        self.with(async |user| user.client.remove(&key(name), None).await.map_err(|error| error.to_string()));
    }

    /// One call at one node's gateway, with no retry, and past the transcript.
    pub fn call<T>(&self, node: &str, call: impl AsyncFnOnce(&dyn Gateway) -> api::Result<T>) -> api::Result<T> {
        let (process, gateway) = self.grid().gateway(node).unwrap_or_else(|| panic!("{node} is not running"));
        self.run(async { process.run(call(&*gateway)).await.ok_or_else(|| format!("{node} died")) })
    }

    /// The same for a lookup, which is left running.
    pub fn begin_look_up_at(&self, node: &str, key: &api::Key) -> JoinHandle<api::Result<Root>> {
        let (_, gateway) = self.grid().gateway(node).unwrap_or_else(|| panic!("{node} is not running"));
        let key = key.clone();
        self.act(|_| tokio::spawn(async move { gateway.look_up(key, None).await }))
    }

    pub fn begin_write_at(&self, node: &str, blocks: Vec<api::NewBlock>) -> JoinHandle<api::Result<Vec<Receipt>>> {
        let (_, gateway) = self.grid().gateway(node).unwrap_or_else(|| panic!("{node} is not running"));
        self.act(|_| tokio::spawn(async move { gateway.write(blocks, api::Pace::Bulk).await }))
    }

    pub fn begin_read_at(&self, node: &str, addresses: Vec<Address>) -> JoinHandle<api::Result<Vec<api::StoredBlock>>> {
        let (_, gateway) = self.grid().gateway(node).unwrap_or_else(|| panic!("{node} is not running"));
        self.act(|_| tokio::spawn(async move { gateway.read(addresses).await }))
    }

    /// One request to a node's peer port.
    pub fn ask<R: Request>(&self, node: &str, request: &R) -> Result<R::Reply, Fault> {
        self.with(async |user| Ok(ask(&*user.process.platform().network, node, request, PATIENCE).await))
    }

    /// Keeps back the requests that `picks` picks, given their receiver, or their replies, until [`Self::let_go`].
    pub fn hold<R: Request>(&self, leg: Leg, picks: impl Fn(&str, R) -> bool + Send + 'static) {
        self.grid().world.wires.hold(leg, move |to, bytes| match bytes {
            [_version, kind, body @ ..] if *kind == R::KIND => postcard::from_bytes(body).is_ok_and(|it| picks(to, it)),
            _ => false,
        });
    }

    /// Keeps back the coordinator's maps, whole or as deltas. Of a delta, `picks` sees only what changes.
    pub fn hold_maps(&self, picks: impl Fn(&str, &Map) -> bool + Clone + Send + 'static) {
        let picks_whole = picks.clone();
        self.hold(Leg::Request, move |to, probe: Probe| probe.map.is_some_and(|map| picks_whole(to, &map)));
        self.hold(Leg::Request, move |to, Deltas(deltas)| deltas.iter().any(|it| picks(to, it.changed())));
    }

    pub fn let_go(&self) {
        self.grid().world.wires.let_go();
    }

    /// What a power cut would leave for certain on a node's first disk.
    pub fn platter(&self, node: &str) -> Inspector {
        self.act(|grid| Inspector::recover(grid.disks(node)[0].platter())).expect("a copy can be recovered")
    }

    /// The nodes on whose platters a block has a good fragment.
    pub fn holders_of(&self, address: Address) -> Vec<String> {
        self.act(|grid| inspector::holders_of(grid, &address)).unwrap_or_default()
    }

    /// Hands a map to a node as a coordinator would, and returns the version that it then has.
    pub fn offer_map(&self, node: &str, map: Arc<Map>) -> Option<u64> {
        let probe = Probe { map: Some(map), ..Probe::default() };
        self.ask(node, &probe).expect("the node answers").map.map(|(_, version)| version)
    }

    /// Has one slot's owner fence the present term, as a coordinator would that then got no further.
    #[track_caller]
    pub fn fence(&self, slot: usize) {
        let (map, Supernode { prefix, term, slots, .. }) = (self.map(), self.supernode());
        let (holder, node) = (slots[slot].owner, &map.nodes[&slots[slot].owner.node].card.name);
        self.ask(node, &Fence { holder, prefix, term }).expect("the owner can be fenced");
    }

    /// Lets `time` pass, and checks all along that the disks hold 12 fragments of each block of each live backup.
    #[track_caller]
    pub fn watch_fragments(&self, time: Duration) {
        const EVERY: Duration = Duration::from_millis(100);
        let (grid, transcript) = (self.grid(), &self.grid().transcript);
        self.run(async {
            for _ in 0..time.div_duration_f64(EVERY) as u32 {
                inspector::check_fragments(grid, &transcript.reachable_from(&transcript.certainly_live()), 0)?;
                sleep(EVERY).await;
            }
            Ok(())
        });
    }

    /// Does not wait for it to be carried out.
    #[track_caller]
    pub fn order(&self, order: Order) {
        self.with(async |user| user.client.order(order).await.map_err(|error| error.to_string()));
    }

    #[track_caller]
    pub fn finish<T>(&self, task: JoinHandle<T>) -> T {
        self.run(async { task.await.map_err(|error| error.to_string()) })
    }

    #[track_caller]
    pub fn carry_out(&self, order: Order) -> Status {
        self.with(async |user| user.carry_out(order).await)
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

    /// The first, which in most stories is the only one.
    pub fn supernode(&self) -> Supernode {
        self.map().supernodes.values().next().cloned().expect("a grid has a supernode")
    }

    /// That supernode's, with the leader first.
    pub fn peers(&self) -> Vec<String> {
        let (map, Supernode { mut slots, leader, .. }) = (self.map(), self.supernode());
        slots.rotate_left(leader.into());
        slots.iter().map(|slot| map.nodes[&slot.owner.node].card.name.clone()).collect()
    }

    pub fn nodes(&self) -> Vec<String> {
        self.grid().nodes()
    }

    pub fn coordinators(&self) -> Vec<String> {
        self.grid().coordinators()
    }

    pub fn add_node(&self) {
        self.act(Grid::add_node);
    }

    pub fn strike(&self, machines: &[String], blow: Blow) {
        self.act(|grid| machines.iter().for_each(|name| grid.strike(name, blow)));
    }

    /// Every machine loses power at once, and starts again.
    pub fn blackout(&self) {
        self.strike(&self.grid().machines(), Blow::PowerOff);
        self.calm();
    }

    /// The nodes must be running, or about to be.
    #[track_caller]
    pub fn lose_and_rebuild_registry(&self) {
        self.with(async |User { grid, process, .. }| {
            grid.lose_registry();
            while rebuild(process.platform(), grid.registry.connect(process), grid.nodes(), false).await.is_err() {
                sleep(Duration::from_millis(100)).await;
            }
            Ok(())
        });
    }

    /// One attempt, into the registry as it is.
    pub fn begin_rebuild(&self) -> JoinHandle<Result<Arc<Map>, RebuildError>> {
        self.begin_rebuild_into(self.grid().registry.clone())
    }

    /// The same, into an empty registry that no coordinator uses.
    pub fn begin_rebuild_elsewhere(&self) -> JoinHandle<Result<Arc<Map>, RebuildError>> {
        self.begin_rebuild_into(self.act(|grid| SimRegistry::new(&grid.world, |_, _| {})))
    }

    fn begin_rebuild_into(&self, registry: Arc<SimRegistry>) -> JoinHandle<Result<Arc<Map>, RebuildError>> {
        self.begin("operator", |User { grid, process, .. }| async move {
            rebuild(process.platform(), registry.connect(&process), grid.nodes(), false).await
        })
    }

    /// Replaces the registry by one that has this map.
    pub fn restore_registry(&self, map: &Map) {
        let bytes = encode_map(map).expect("a map can be encoded").into();
        self.with(async |User { grid, process, .. }| {
            grid.lose_registry();
            grid.registry.connect(process).swap(MAP_KEY, None, bytes).await.map_err(|error| error.to_string())
        });
    }

    pub fn scrap(&self, nodes: &[String]) {
        self.act(|grid| nodes.iter().for_each(|node| grid.scrap(node)));
    }

    /// Scraps one node, and restarts another with that one's disks beside its own.
    pub fn salvage(&self, from: &str, into: &str) {
        self.act(|grid| grid.salvage(from, into));
    }

    pub fn revive(&self, machines: &[String]) {
        self.act(|grid| machines.iter().for_each(|name| grid.revive(name)));
    }

    /// In both directions.
    pub fn cut(&self, these: &[String], from: &[String]) {
        self.act(|grid| [grid.world.wires.cut(these, from), grid.world.wires.cut(from, these)]);
    }

    /// They still hear the others.
    pub fn mute(&self, these: &[String], towards: &[String]) {
        self.act(|grid| grid.world.wires.cut(these, towards));
    }

    /// Every message within the grid takes between half of this many milliseconds and all of them, until [`Self::calm`].
    pub fn congest(&self, milliseconds: u64) {
        self.act(|grid| grid.world.wires.congest(milliseconds));
    }

    pub fn set_clock_error(&self, machines: &[String], milliseconds: i64) {
        self.act(|grid| machines.iter().for_each(|name| grid.process(name).set_clock_error(milliseconds)));
    }

    pub fn ail(&self, nodes: &[String], ailment: Ailment) {
        self.act(|grid| nodes.iter().flat_map(|node| grid.disks(node)).for_each(|it| it.set_ailment(Some(ailment))));
    }

    /// Flips `bits` bits on each disk of these nodes.
    pub fn rot(&self, nodes: &[String], bits: usize) {
        self.act(|grid| nodes.iter().flat_map(|node| grid.disks(node)).for_each(|disk| disk.rot(bits)));
    }

    /// Flips a bit in each container of these nodes, once their journals are empty and cannot undo that.
    pub fn rot_containers(&self, nodes: &[String]) {
        self.wait(Duration::from_secs(3));
        self.act(|grid| nodes.iter().flat_map(|node| grid.disks(node)).for_each(|disk| disk.rot_each("container")));
    }

    pub fn rot_last_batch(&self, node: &str) {
        self.act(|grid| grid.disks(node).iter().for_each(|disk| disk.rot_end_of_each("/log")));
    }

    pub fn snapshot(&self, nodes: &[String]) -> Past {
        let of = |node: &String| (node.clone(), self.grid().disks(node).iter().map(|disk| disk.snapshot()).collect());
        Past(nodes.iter().map(of).collect())
    }

    /// Leaves those nodes without power.
    pub fn roll_back(&self, past: Past) {
        self.act(|grid| {
            for (node, snapshots) in past.0 {
                grid.strike(&node, Blow::PowerOff);
                grid.disks(&node).iter().zip(snapshots).for_each(|(disk, snapshot)| disk.roll_back(snapshot));
            }
        });
    }

    /// Leaves those nodes without power.
    pub fn wipe(&self, nodes: &[String]) {
        let empty = |node: &String| (node.clone(), vec![Snapshot::default(); self.grid().disks(node).len()]);
        self.roll_back(Past(nodes.iter().map(empty).collect()));
    }

    /// Ends every fault that is not damage.
    pub fn calm(&self) {
        self.act(Grid::calm);
    }

    pub fn has_reached(&self, mark: &str) -> bool {
        self.grid().world.marks().contains_key(mark)
    }

    #[track_caller]
    pub fn assert_reached(&self, mark: &str) {
        let marks = self.grid().world.marks();
        assert!(marks.contains_key(mark), "the story did not reach {mark:?}, only {marks:?}");
    }

    fn grid(&self) -> &Arc<Grid> {
        &self.rig.grid
    }

    #[track_caller]
    fn run<T>(&self, script: impl Future<Output = Check<T>>) -> T {
        match self.rig.run(within(2 * HEALING_TIME, "one step of a story", script)) {
            Ok(value) => value,
            Err(reason) => panic!("{reason}"),
        }
    }

    fn act<T>(&self, act: impl FnOnce(&Arc<Grid>) -> T) -> T {
        self.run(async { Ok(act(self.grid())) })
    }

    #[track_caller]
    fn with<T>(&self, script: impl AsyncFnOnce(&User) -> Check<T>) -> T {
        self.run(async { script(&User::new(self.grid(), "user", PATIENCE)).await })
    }

    fn begin<T, F>(&self, name: &str, script: impl FnOnce(User) -> F) -> JoinHandle<T>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        self.act(|grid| tokio::spawn(script(User::new(grid, name, PATIENCE))))
    }
}

impl Drop for SimGrid {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.run(async { self.grid().transcript.check_histories() });
        }
    }
}
