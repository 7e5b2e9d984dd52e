//! R26: which release each machine runs, and the checks that nothing of a level appears before its time. The old release
//! is this code, told that it speaks only the lower level.

use std::{collections::BTreeMap, sync::Arc};

use gridvault_api::{Level, Program};
use gridvault_node::inspect::Inspector;
use gridvault_protocol::{
    frame,
    manifest::{Manifest, Record},
    map::Map,
};
use gridvault_wire::peer::Append;
use tokio::time::{Duration, sleep};

use crate::{Check, grid::Grid, world::ProcessFault};

/// An operator takes this long to see that an old program has refused to run, and to install the new one.
const NOTICED_AFTER: Duration = Duration::from_secs(2);

pub fn old_program() -> Program {
    Program { newest: Level::OLDEST, ..Program::default() }
}

#[derive(Default)]
pub struct Releases {
    /// Whether machines have the old release at first.
    begin_old: bool,
    /// The machines that have been given a release, and whether that is the new one.
    installed: BTreeMap<String, bool>,
    /// An operator has tried to finish the upgrade, and so gives any further machine the new release.
    pub is_finishing: bool,
    /// Some registry has stored a map of the new level.
    pub is_raised: bool,
    /// Whether a machine whose old program refuses to run gets the new one.
    pub mends_refusals: bool,
}

impl Releases {
    pub fn new(begin_old: bool) -> Self {
        Self { begin_old, ..Self::default() }
    }

    /// What the machine runs from its next start on.
    pub fn program_of(&mut self, name: &str) -> Program {
        let is_new = *self.installed.entry(name.into()).or_insert(self.is_finishing || !self.begin_old);
        if is_new { Program::default() } else { old_program() }
    }

    pub fn note_map(&mut self, map: &Map) {
        self.is_raised |= map.level == Level::NEWEST;
    }
}

impl Grid {
    /// Installs the new or the old release on a machine, and restarts it if it runs another.
    pub fn install_release(self: &Arc<Self>, name: &str, is_new: bool) {
        let was_new = self.releases.lock().installed.insert(name.into(), is_new);
        if was_new != Some(is_new) && !self.process(name).is_dead() {
            tracing::info!(is_new, "Install a release on {name}");
            self.strike(name, ProcessFault::Kill);
            self.revive(name);
        }
    }

    /// Ends the process of a machine whose program has met a level that it does not speak.
    #[expect(clippy::disallowed_methods, reason = "the operator outlives the process")]
    pub(crate) fn note_refusal(self: &Arc<Self>, name: &str) {
        self.world.mark("an old program that refuses to run");
        if !self.releases.lock().is_raised {
            self.world.fail(format!("R26: {name} refuses to run, though the upgrade has not been finished"));
        }
        let (grid, name) = (self.clone(), name.to_owned());
        if self.releases.lock().mends_refusals && self.machines().contains(&name) {
            self.releases.lock().installed.insert(name.clone(), true);
            tokio::spawn(async move {
                sleep(NOTICED_AFTER).await;
                grid.revive(&name);
            });
        }
    }

    /// A request has been handled.
    pub(crate) fn check_level_of_request(&self, request: &[u8]) -> Check {
        match request {
            &[level, kind, ..] if Level(level) == Level::NEWEST && !self.releases.lock().is_raised => {
                Err(format!("R26: a request of the kind {kind} was sent before the upgrade was finished"))
            }
            _ => Ok(()),
        }
    }

    /// A peer has answered that it has a batch. If that is of the new level, no old program may mount the disk.
    pub(crate) fn check_level_of_batch(&self, Append { shard, manifest, .. }: &Append) -> Check {
        if !self.shape.begins_on_the_old_release {
            return Ok(());
        }
        let Ok(Manifest { records, link }) = frame::decode(manifest) else { return Ok(()) };
        let is_new = |record: &Record| record.level() == Level::NEWEST || matches!(record, Record::Level(_));
        if !records.iter().any(is_new) {
            return Ok(());
        }
        let node = self.map().and_then(|map| Some(map.nodes.get(&shard.holder.node)?.info.name.clone()));
        let disks = node.filter(|node| self.nodes().contains(node)).map(|node| self.disks(&node)).unwrap_or_default();
        let mut disks = disks.iter().filter_map(|disk| Inspector::open(disk.durable_copy()).ok());
        match disks.any(|disk| disk.id() == Some(shard.holder.disk) && disk.level() == Some(Level::OLDEST)) {
            true => Err(format!("R26: {shard:?} has taken {link:?}, of the new level, on a disk that bears the old")),
            false => Ok(()),
        }
    }
}
