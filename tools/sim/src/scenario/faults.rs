//! The faults that a scenario can inject into the machines, the disks, the network and the registry.

use std::{sync::Arc, time::Duration};

use gridvault_api::{AbandonCost, AdminCommand, Program, Root};
use gridvault_coordinator::{MAP_KEY, RebuildError, encode_map, rebuild};
use gridvault_protocol::{map::Map, prefix::Prefix};
use tokio::{task::JoinHandle, time::sleep};

use super::SimGrid;
use crate::{
    abandoning::{OffSite, abandon},
    grid::Grid,
    user::User,
    world::{DiskFault, Process, ProcessFault, Registers, SimRegistry, Snapshot},
};

/// The disks of some nodes, as they once were.
pub struct Past(Vec<(String, Vec<Snapshot>)>);

impl SimGrid {
    pub fn add_node(&self) {
        self.act(Grid::add_node);
    }

    pub fn strike(&self, machines: &[String], fault: ProcessFault) {
        self.act(|grid| machines.iter().for_each(|name| grid.strike(name, fault)));
    }

    /// These machines get a core only for a moment, up to so many milliseconds apart, until [`Self::calm`].
    pub fn starve(&self, machines: &[String], milliseconds: u64) {
        self.act(|grid| machines.iter().for_each(|name| grid.process(name).starve(milliseconds)));
    }

    /// Deletes every file of these nodes, which go on running.
    pub fn empty_disks(&self, nodes: &[String]) {
        self.act(|grid| nodes.iter().flat_map(|it| grid.disks(it)).for_each(|it| it.roll_back(Snapshot::default())));
    }

    /// Deletes each file of these nodes that has `part` in its name. They go on running.
    pub fn delete_files(&self, nodes: &[String], part: &str) {
        self.act(|grid| nodes.iter().flat_map(|node| grid.disks(node)).for_each(|disk| disk.delete_each(part)));
    }

    pub fn cut_files(&self, nodes: &[String], part: &str, length: u64) {
        self.act(|grid| nodes.iter().flat_map(|node| grid.disks(node)).for_each(|disk| disk.cut_each(part, length)));
    }

    /// Sets the fault of each node's last disk alone.
    pub fn fault_last_disks(&self, nodes: &[String], fault: Option<DiskFault>) {
        self.act(|grid| nodes.iter().filter_map(|node| grid.disks(node).pop()).for_each(|disk| disk.set_fault(fault)));
    }

    /// Stops these nodes, whose disks then keep nothing that they had not synced.
    pub fn lose_all_unsynced(&self, nodes: &[String]) {
        self.strike(nodes, ProcessFault::Kill);
        self.act(|grid| nodes.iter().flat_map(|node| grid.disks(node)).for_each(|disk| disk.lose_all_unsynced()));
    }

    /// Every machine loses power at once, and starts again.
    pub fn blackout(&self) {
        self.strike(&self.grid().machines(), ProcessFault::PowerOff);
        self.calm();
    }

    /// The nodes must be running, or about to be.
    #[track_caller]
    pub fn lose_and_rebuild_registry(&self) {
        self.with(async |User { grid, process, .. }| {
            grid.lose_registry();
            while rebuild(process.platform(), grid.registry.connect(process), grid.nodes(), false, Program::default())
                .await
                .is_err()
            {
                sleep(Duration::from_millis(100)).await;
            }
            Ok(())
        });
    }

    pub fn lose_registry(&self) {
        self.act(|grid| grid.lose_registry());
    }

    pub fn freeze_registry(&self) {
        self.act(|grid| grid.registry.process.strike(ProcessFault::Freeze));
    }

    /// Until [`Self::calm`], each write of the registry takes three to five such syncs, and each read up to two.
    pub fn slow_down_registry(&self, sync_time: Duration) {
        self.act(|grid| grid.registry.set_sync_time(sync_time));
    }

    pub fn resume_registry(&self) {
        self.act(|grid| grid.registry.process.resume());
    }

    /// One attempt, into the registry as it is.
    pub fn begin_rebuild(&self) -> JoinHandle<Result<Arc<Map>, RebuildError>> {
        self.begin_rebuild_into(self.grid().registry.clone(), false)
    }

    pub fn begin_forced_rebuild(&self) -> JoinHandle<Result<Arc<Map>, RebuildError>> {
        self.begin_rebuild_into(self.grid().registry.clone(), true)
    }

    /// A forced one, into an empty registry, by the old release.
    pub fn begin_rebuild_by_the_old_release(&self) -> JoinHandle<Result<Arc<Map>, RebuildError>> {
        self.begin("operator", |User { grid, process, .. }| async move {
            let registry = grid.stray_registry(Registers::new()).connect(&process);
            rebuild(process.platform(), registry, grid.nodes(), true, crate::releases::old_program()).await
        })
    }

    /// One attempt, into an empty registry that no coordinator uses.
    pub fn begin_rebuild_elsewhere(&self) -> JoinHandle<Result<Arc<Map>, RebuildError>> {
        self.begin_rebuild_into(self.act(|grid| grid.stray_registry(Registers::new())), false)
    }

    fn begin_rebuild_into(
        &self,
        registry: Arc<SimRegistry>,
        force: bool,
    ) -> JoinHandle<Result<Arc<Map>, RebuildError>> {
        self.begin("operator", |User { grid, process, .. }| async move {
            rebuild(process.platform(), registry.connect(&process), grid.nodes(), force, Program::default()).await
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

    /// Starts a second coordinator, on a copy of the registry as it is now.
    pub fn start_stray_coordinator(&self, name: &str) -> Arc<Process> {
        self.act(|grid| grid.start_stray_coordinator(name, grid.stray_registry(grid.registry.snapshot())))
    }

    pub fn destroy(&self, nodes: &[String]) {
        self.act(|grid| nodes.iter().for_each(|node| grid.destroy(node)));
    }

    /// Destroys the node `from`, and restarts `into` with the disks of both.
    pub fn salvage(&self, from: &str, into: &str) {
        self.act(|grid| grid.salvage(from, into));
    }

    /// Starts a new node on a copy of another's first disk, and returns its name.
    pub fn copy_into_new_node(&self, from: &str) -> String {
        self.act(|grid| {
            let node = grid.add_node();
            grid.strike(&node, ProcessFault::PowerOff);
            grid.disks(&node)[0].roll_back(grid.disks(from)[0].snapshot());
            grid.revive(&node);
            node
        })
    }

    /// Two nodes restart, each with the other's disks.
    pub fn swap_disks(&self, one: &str, other: &str) {
        self.act(|grid| grid.swap_disks(one, other));
    }

    /// Gives these nodes up, or their failed disks. The grid must agree that this loses nothing.
    #[track_caller]
    pub fn forget(&self, nodes: &[String]) {
        nodes
            .iter()
            .for_each(|node| self.execute(AdminCommand::Forget { node: node.clone(), accept_data_loss: false }));
    }

    /// Like [`Self::forget`], even if data is lost.
    #[track_caller]
    pub fn forget_accepting_loss(&self, nodes: &[String]) {
        nodes.iter().for_each(|node| self.execute(AdminCommand::Forget { node: node.clone(), accept_data_loss: true }));
    }

    pub fn begin_abandon(&self, prefix: Prefix) -> JoinHandle<Result<AbandonCost, String>> {
        self.begin("operator", |user| async move { abandon(&user, prefix).await.map_err(|error| error.to_string()) })
    }

    pub fn abandon(&self, prefix: Prefix) -> Result<AbandonCost, String> {
        self.finish(self.begin_abandon(prefix))
    }

    pub fn copy_off_site(&self, roots: &[Root]) -> OffSite {
        self.with(async |user| OffSite::copy(user, roots).await)
    }

    #[track_caller]
    pub fn heal_from(&self, off_site: &OffSite, root: &Root) -> gridvault_block::Receipt {
        self.with(async |user| off_site.heal(user, root).await)
    }

    /// Installs this release, or the one before it. Those that are running are restarted.
    pub fn install_release(&self, machines: &[String], is_new: bool) {
        self.act(|grid| machines.iter().for_each(|name| grid.install_release(name, is_new)));
    }

    pub fn revive(&self, machines: &[String]) {
        self.act(|grid| machines.iter().for_each(|name| grid.revive(name)));
    }

    /// Partitions two sets of machines, in both directions.
    pub fn cut(&self, these: &[String], from: &[String]) {
        self.act(|grid| [grid.world.wires.cut(these, from), grid.world.wires.cut(from, these)]);
    }

    /// Gives the address of a node that is dead to another node.
    pub fn answer_for(&self, dead: &str, stranger: &str) {
        self.act(|grid| grid.world.wires.redirect(dead, stranger));
    }

    /// Cuts these nodes off from all other machines of the grid. Clients still reach them.
    pub fn isolate(&self, nodes: &[String]) {
        let others: Vec<_> = self.grid().machines().into_iter().filter(|name| !nodes.contains(name)).collect();
        self.cut(nodes, &others);
    }

    /// A one-way partition: `these` cannot send to `towards`, but still hear them.
    pub fn mute(&self, these: &[String], towards: &[String]) {
        self.act(|grid| grid.world.wires.cut(these, towards));
    }

    /// These machines pass only small messages, until [`Self::calm`].
    pub fn narrow(&self, machines: &[String]) {
        self.act(|grid| grid.world.wires.narrow(machines));
    }

    /// Large messages between these machines and the grid's others are late by `delay`, until [`Self::calm`].
    pub fn lose_packets(&self, machines: &[String], delay: Duration) {
        self.act(|grid| grid.world.wires.lose_packets(machines, delay));
    }

    /// These can be called, and answer, but can call nobody.
    pub fn bar_calls_of(&self, machines: &[String]) {
        self.act(|grid| grid.world.wires.bar_calls_of(machines));
    }

    /// These can call others, and get their answers, but nobody can call them.
    pub fn bar_calls_to(&self, machines: &[String]) {
        self.act(|grid| grid.world.wires.bar_calls_to(machines));
    }

    /// Every message within the grid takes between half of this many milliseconds and all of them, until
    /// [`Self::calm`].
    pub fn congest(&self, milliseconds: u64) {
        self.act(|grid| grid.world.wires.congest(milliseconds));
    }

    pub fn set_clock_error(&self, machines: &[String], milliseconds: i64) {
        self.act(|grid| machines.iter().for_each(|name| grid.process(name).set_clock_error(milliseconds)));
    }

    pub fn inject_disk_fault(&self, nodes: &[String], fault: DiskFault) {
        self.act(|grid| nodes.iter().flat_map(|node| grid.disks(node)).for_each(|it| it.set_fault(Some(fault))));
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

    /// Flips a bit in each file of these nodes that has `part` in its name, on the device but not in the cache.
    pub fn rot_under_cache(&self, nodes: &[String], part: &str) {
        self.act(|grid| nodes.iter().flat_map(|node| grid.disks(node)).for_each(|it| it.rot_each_under_cache(part)));
    }

    /// Flips the lowest bit at `offset` in each file of these nodes that has `part` in its name.
    pub fn flip(&self, nodes: &[String], part: &str, offset: u64) {
        self.act(|grid| nodes.iter().flat_map(|node| grid.disks(node)).for_each(|it| it.flip_each(part, offset)));
    }

    /// Flips one bit in each temporary file.
    pub fn rot_drafts(&self, nodes: &[String]) {
        self.act(|grid| nodes.iter().flat_map(|node| grid.disks(node)).for_each(|disk| disk.rot_each("drafts")));
    }

    /// Makes the sector at `offset` bad in each file of these nodes that has `part` in its name.
    pub fn spoil(&self, nodes: &[String], part: &str, offset: u64) {
        self.act(|grid| nodes.iter().flat_map(|node| grid.disks(node)).for_each(|disk| disk.spoil_each(part, offset)));
    }

    /// The read errors pass, and what lay in the bad sectors is still there.
    pub fn unspoil(&self, nodes: &[String]) {
        self.act(|grid| nodes.iter().flat_map(|node| grid.disks(node)).for_each(|disk| disk.unspoil()));
    }

    pub fn rot_last_batch(&self, node: &str) {
        self.rot_end(node, "/log");
    }

    /// Flips one bit in the last byte of each of the node's files that has `part` in its name.
    pub fn rot_end(&self, node: &str, part: &str) {
        self.act(|grid| grid.disks(node).iter().for_each(|disk| disk.rot_end_of_each(part)));
    }

    pub fn snapshot(&self, nodes: &[String]) -> Past {
        let of = |node: &String| (node.clone(), self.grid().disks(node).iter().map(|disk| disk.snapshot()).collect());
        Past(nodes.iter().map(of).collect())
    }

    /// Leaves those nodes without power.
    pub fn roll_back(&self, past: Past) {
        self.act(|grid| {
            for (node, snapshots) in past.0 {
                grid.strike(&node, ProcessFault::PowerOff);
                grid.disks(&node).iter().zip(snapshots).for_each(|(disk, snapshot)| disk.roll_back(snapshot));
            }
        });
    }

    /// Leaves those nodes without power.
    pub fn wipe(&self, nodes: &[String]) {
        let empty = |node: &String| (node.clone(), vec![Snapshot::default(); self.grid().disks(node).len()]);
        self.roll_back(Past(nodes.iter().map(empty).collect()));
    }

    /// Ends every temporary fault. Destroyed data stays destroyed.
    pub fn calm(&self) {
        self.act(Grid::calm);
    }
}
