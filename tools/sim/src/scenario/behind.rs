//! What a scenario can reach without going through the client: one gateway, a node's peer port, messages in flight, and
//! the disks' durable content.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridvault_api::{self as api, Gateway, Root};
use gridvault_block::{Address, Receipt};
use gridvault_node::{FragmentCount, inspect::Inspector};
use gridvault_platform::Files;
use gridvault_protocol::{
    map::{Map, Supernode},
    prefix::Prefix,
};
use gridvault_wire::{
    Fault, Request, ask,
    control::{Deltas, Fence, Probe},
};
use tokio::{task::JoinHandle, time::sleep};

use super::{SimGrid, TIMEOUT};
use crate::{grid::request_of, inspector, world::Leg};

impl SimGrid {
    /// One call at one node's gateway, with no retry, and past the transcript.
    pub fn call<T>(&self, node: &str, call: impl AsyncFnOnce(&dyn Gateway) -> api::Result<T>) -> api::Result<T> {
        self.call_as(node, api::Grant::founder(), call)
    }

    /// Like [`Self::call`], with another token's rights.
    pub fn call_as<T>(
        &self,
        node: &str,
        grant: api::Grant,
        call: impl AsyncFnOnce(&dyn Gateway) -> api::Result<T>,
    ) -> api::Result<T> {
        let (process, gate) = self.grid().gate(node).unwrap_or_else(|| panic!("{node} is not running"));
        let gateway = gate.gateway(grant);
        self.run(async { process.run(call(&*gateway)).await.ok_or_else(|| format!("{node} died")) })
    }

    /// Like [`Self::call`], at all running nodes at once.
    pub fn call_everywhere<T>(&self, call: impl AsyncFn(&dyn Gateway) -> api::Result<T>) -> Vec<api::Result<T>> {
        let gateways = Vec::from_iter(self.nodes().iter().filter_map(|node| self.grid().gateway(node)));
        let calls = gateways.iter().map(|(process, gateway)| process.clone().run(call(&**gateway)));
        self.run(async { Ok(futures::future::join_all(calls).await.into_iter().flatten().collect()) })
    }

    /// Like [`Self::call`], for a lookup that is left running.
    #[expect(clippy::disallowed_methods, reason = "a scenario's own task belongs to no process")]
    pub fn begin_look_up_at(&self, node: &str, key: &api::Key) -> JoinHandle<api::Result<Root>> {
        let (_, gateway) = self.grid().gateway(node).unwrap_or_else(|| panic!("{node} is not running"));
        let key = key.clone();
        self.act(|_| tokio::spawn(async move { gateway.look_up(key, None).await }))
    }

    #[expect(clippy::disallowed_methods, reason = "a scenario's own task belongs to no process")]
    pub fn begin_write_at(&self, node: &str, blocks: Vec<api::NewBlock>) -> JoinHandle<api::Result<Vec<Receipt>>> {
        let (_, gateway) = self.grid().gateway(node).unwrap_or_else(|| panic!("{node} is not running"));
        self.act(|_| tokio::spawn(async move { gateway.write(blocks, api::Pace::Bulk).await }))
    }

    #[expect(clippy::disallowed_methods, reason = "a scenario's own task belongs to no process")]
    pub fn begin_read_at(&self, node: &str, addresses: Vec<Address>) -> JoinHandle<api::Result<Vec<api::StoredBlock>>> {
        let (_, gateway) = self.grid().gateway(node).unwrap_or_else(|| panic!("{node} is not running"));
        self.act(|_| tokio::spawn(async move { gateway.read(addresses, &|_| Ok(())).await }))
    }

    pub fn begin_root_at(&self, node: &str, request: api::RootRequest) -> JoinHandle<api::Result<Option<Root>>> {
        self.begin_root_as(node, api::Grant::founder(), request)
    }

    #[expect(clippy::disallowed_methods, reason = "a scenario's own task belongs to no process")]
    pub fn begin_root_as(
        &self,
        node: &str,
        grant: api::Grant,
        request: api::RootRequest,
    ) -> JoinHandle<api::Result<Option<Root>>> {
        let gateway = self.grid().gate(node).unwrap_or_else(|| panic!("{node} is not running")).1.gateway(grant);
        self.act(|_| tokio::spawn(async move { gateway.commit(Vec::new(), request, &|| true).await }))
    }

    #[expect(clippy::disallowed_methods, reason = "a scenario's own task belongs to no process")]
    pub fn begin_command_at(&self, node: &str, command: api::AdminCommand) -> JoinHandle<api::Result<api::AdminReply>> {
        let (_, gateway) = self.grid().gateway(node).unwrap_or_else(|| panic!("{node} is not running"));
        self.act(|_| tokio::spawn(async move { gateway.execute(command).await }))
    }

    /// One request to a node's peer port.
    pub fn ask<R: Request>(&self, node: &str, request: &R) -> Result<R::Reply, Fault> {
        self.with(async |user| Ok(ask(&*user.process.platform().network, node, request, TIMEOUT).await))
    }

    /// Keeps back the requests that `picks` picks, given their receiver, or their replies, until [`Self::let_go`].
    pub fn hold<R: Request>(&self, leg: Leg, picks: impl Fn(&str, R) -> bool + Send + 'static) {
        self.grid().world.wires.hold(leg, move |to, bytes| request_of(bytes).is_some_and(|it| picks(to, it)));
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
    pub fn durable_copy(&self, node: &str) -> Inspector {
        self.act(|grid| Inspector::recover_with(grid.disks(node)[0].durable_copy(), &grid.shape.limits))
            .expect("a copy can be recovered")
    }

    /// How many nodes may fail, by the reports of this very instant. Checks that the disks bear that out.
    #[track_caller]
    pub fn true_margin(&self) -> usize {
        self.run(async { inspector::check_margin(self.grid(), &[]) })
    }

    /// What `gridvault inspect` would find if the power failed now, and all that is unsynced were lost.
    pub fn inspect(&self) -> FragmentCount {
        let disks = self.nodes().into_iter().flat_map(|node| self.act(|grid| grid.disks(&node)));
        let disks = disks.map(|disk| self.act(|_| Inspector::open(disk.durable_copy())).expect("a copy can be read"));
        let disks: Vec<_> = disks.collect();
        self.act(|_| FragmentCount::take(&disks)).expect("the disks have a map")
    }

    /// The same for the first folder that each disk has set aside, and how many there are. `None` if there is none.
    pub fn inspect_set_aside(&self) -> Option<(usize, FragmentCount)> {
        let disks = self.nodes().into_iter().flat_map(|node| self.act(|grid| grid.disks(&node)));
        let open = |files: Arc<dyn Files>| {
            let paths = Vec::from_iter(files.list().ok()?.into_iter().map(|(path, _)| path));
            let (kept, others): (Vec<_>, _) = paths.iter().partition(|path| path.starts_with("set-aside/1/"));
            others.iter().try_for_each(|path| files.remove(path)).ok()?;
            kept.iter().try_for_each(|path| files.rename(path, &path["set-aside/1/".len()..])).ok()?;
            Inspector::open(files).ok().filter(|_| !kept.is_empty())
        };
        let disks: Vec<_> = disks.filter_map(|disk| self.act(|_| open(disk.durable_copy()))).collect();
        (!disks.is_empty()).then(|| (disks.len(), self.act(|_| FragmentCount::take(&disks)).expect("they have a map")))
    }

    /// The durable files of a node's first disk whose paths begin with `folder`, but for those with bad sectors.
    pub fn contents(&self, node: &str, folder: &str) -> std::collections::BTreeMap<String, Vec<u8>> {
        let files = self.grid().disks(node)[0].durable_copy();
        let paths = files.list().unwrap().into_iter().filter(|(path, _)| path.starts_with(folder));
        paths.filter_map(|(path, length)| Some((path.clone(), files.read(&path, 0, length as usize).ok()?))).collect()
    }

    /// The names of the files that a node's first disk has for a chain.
    pub fn chain_files(&self, node: &str, chain: Prefix) -> BTreeSet<String> {
        let files = self.act(|grid| grid.disks(node)[0].durable_copy().list()).expect("a copy can be listed");
        let folder = format!("chains/p{chain}/");
        files.iter().filter_map(|(name, _)| Some(name.strip_prefix(&folder)?.to_owned())).collect()
    }

    /// The bytes that one kind of file, such as `overflow`, takes on a node's first disk.
    pub fn bytes_of(&self, node: &str, kind: &str) -> u64 {
        self.act(|grid| grid.disks(node)[0].bytes_by_kind()).get(kind).copied().unwrap_or(0)
    }

    /// How much a node's first disk holds of all that backups could put on it.
    pub fn percent_full(&self, node: &str) -> u64 {
        let disk = self.ask(node, &Probe::default()).expect("the node answers").disks[0];
        100 * disk.used_bytes / disk.limit_bytes.max(1)
    }

    /// The nodes that durably hold a good fragment of a block.
    pub fn holders_of(&self, address: Address) -> Vec<String> {
        self.act(|grid| inspector::holders_of(grid, &address)).unwrap_or_default().into_keys().collect()
    }

    /// How many different fragments of a block those nodes have.
    pub fn slots_with_a_fragment_of(&self, address: Address) -> usize {
        let holders = self.act(|grid| inspector::holders_of(grid, &address)).unwrap_or_default();
        holders.into_values().flatten().collect::<BTreeSet<_>>().len()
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
        let (holder, node) = (slots[slot].owner, &map.nodes[&slots[slot].owner.node].info.name);
        self.ask(node, &Fence { holder, prefix, term }).expect("the owner can be fenced");
    }

    /// Checks on the disks that each block of each live backup has good fragments on so many nodes that the map names.
    #[track_caller]
    pub fn assert_fragments_on(&self, nodes: usize) {
        let (grid, transcript) = (self.grid(), &self.grid().transcript);
        let blocks = transcript.reachable_from(&transcript.certainly_live());
        self.run(async { inspector::check_fragments(grid, &blocks, gridvault_protocol::SLOTS - nodes) });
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
}
