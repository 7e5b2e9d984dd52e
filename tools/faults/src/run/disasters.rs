//! Faults that take an operator to mend, or that an operator causes. Each follows `docs/recovery.md`, under load.

use std::{cell::RefCell, collections::BTreeSet, fs};

use anyhow::{Context, Result};
use gridvault_api::{AdminApi, AdminCommand, Status, SupernodeStatus};
use nix::sys::signal::Signal;
use rand::prelude::*;

use super::{
    disks,
    grid::Role,
    injuries::{Injury, Kind, copy_disk, names, swap_disks},
    nemesis::Nemesis,
};
use crate::{
    faults::{GIVEN_UP, NO_WRITES, OUTAGE, VIOLATION, seconds},
    record::{Time, now},
};

impl Nemesis<'_> {
    /// R8: the status must say that such a registry governs nothing, and one rebuild must mend it.
    ///
    /// The coordinators may be restarted or left running, and up to three nodes may be away during the rebuild.
    pub fn spoil_registry(&mut self, kind: Kind) -> Result<bool> {
        let members = self.grid.all(Role::Etcd);
        // The nodes' map is newer than the copy once it has a later epoch than any that had been opened by then.
        if kind == Kind::OldRegistry {
            members.iter().try_for_each(|&member| self.grid.processes[member].signal(Signal::SIGSTOP))?;
            members.iter().try_for_each(|&member| copy_disk(self.grid, member))?;
            let epoch = std::cell::OnceCell::new();
            let is_later = |status: &Status| status.epoch.0 >= epoch.get_or_init(|| status.epoch.0) + 2;
            if !self.wait_until("two epochs further", is_later)? {
                return Ok(false);
            }
        }
        let coordinators = if self.dice.random() { self.grid.all(Role::Coordinator) } else { Vec::new() };
        let what = format!("{} {}", kind.name(), names(self.grid, &coordinators));
        let start = self.announce(&what);
        let injuries = [Injury { kind: Kind::Kill, victims: coordinators }, Injury { kind, victims: members }];
        injuries.iter().try_for_each(|injury| injury.inflict(self.grid, &mut self.dice).map(drop))?;
        injuries.iter().try_for_each(|injury| injury.heal(self.grid))?;
        if !self.wait_until("ungoverned", |status| status.ungoverned.is_some())? {
            return Ok(false);
        }

        let mut nodes = self.grid.all(Role::Node);
        nodes.shuffle(&mut self.dice);
        let away = Injury { kind: Kind::Kill, victims: nodes.drain(..self.dice.random_range(0..=3)).collect() };
        let went = now();
        away.inflict(self.grid, &mut self.dice)?;
        self.pause(0..5000);
        if let Err(error) = self.grid.rebuild_registry(nodes[0]) {
            self.note(start, format!("{VIOLATION} the rebuild failed: {}", error.to_string().replace('\n', " ")))?;
            away.heal(self.grid)?;
            return Ok(false);
        }
        self.note(start, what)?;
        if !away.victims.is_empty() {
            self.note(went, format!("kill {} {NO_WRITES}", names(self.grid, &away.victims)))?;
        }
        self.pause(0..5000);
        away.heal(self.grid)?;
        let is_governed = |status: &Status| status.ungoverned.is_none() && status.coordinator.is_some();
        Ok(self.wait_until("governed", is_governed)? && self.wait_until_healthy()?)
    }

    /// R20: forgetting refuses a loss unless it is accepted, and even then destroys nothing.
    pub fn give_up(&mut self) -> Result<bool> {
        let (choice, count): (u16, _) = (self.dice.random(), self.dice.random_range(4..=5));
        let before = self.status().unwrap_or_default();
        let filled: Vec<_> = before.supernodes.iter().filter(|supernode| supernode.blocks > 0).collect();
        let Some(supernode) = filled.get(usize::from(choice) % filled.len().max(1)) else { return Ok(true) };
        let lost: Vec<_> = supernode.peers.iter().cycle().skip(usize::from(choice)).take(count).cloned().collect();
        let mut victims = self.grid.all(Role::Node);
        victims.retain(|&node| lost.contains(&self.grid.processes[node].name));
        let what = format!("give-up {} {OUTAGE}", names(self.grid, &victims));
        let (injury, start) = (Injury { kind: Kind::GiveUp, victims }, self.announce(&what));
        injury.inflict(self.grid, &mut self.dice)?;

        // The status that ends the wait is kept, since another call might go to a dead gateway.
        let last = RefCell::new(Status::default());
        let are_down = |status: &Status| {
            last.replace(status.clone());
            status.nodes.iter().all(|node| !(node.up && lost.contains(&node.name)))
        };
        let mut is_well = self.wait_until("without them", are_down)?;
        let statuses = [before, last.into_inner()];
        fs::write(self.grid.folder.join(format!("give-up-{start}.json")), serde_json::to_vec(&statuses)?)?;
        let victims = injury.victims.iter().map(|&node| &self.grid.processes[node]);
        let chains = victims.map(|node| Ok((node.name.clone(), disks::chains(&node.disk())?)));
        let chains = chains.collect::<Result<Vec<_>>>()?;
        let is_hit = |it: &SupernodeStatus| slots_lost(it, &chains) > 3;
        let supernodes = statuses.iter().flat_map(|status| &status.supernodes);
        let hit: BTreeSet<_> = supernodes.filter(|it| is_hit(it)).map(|it| &it.prefix).collect();
        let loss = hit.into_iter().fold(format!("forget {GIVEN_UP}"), |loss, prefix| format!("{loss} {prefix}*"));
        let careful = AdminCommand::Forget { node: lost[0].clone(), accept_data_loss: false };
        if is_well
            && let Some(admin_reply) = self.ask(|gateway| async move { gateway.execute_with_ticket(careful).await })
        {
            self.note(start, format!("{VIOLATION} a loss that nobody had accepted was not refused: {admin_reply:?}"))?;
        }
        // Until now the nodes were only down, which makes no block lost.
        let forgotten = now();
        for node in lost {
            is_well = is_well && self.execute(AdminCommand::Forget { node, accept_data_loss: true })?.is_some();
        }
        self.pause(2000..20_000);
        injury.heal(self.grid)?;
        self.note(start, what)?;
        self.note(forgotten, loss)?;
        Ok(is_well && self.wait_until_healthy()?)
    }

    /// R6 and R10: blocks are lost for good, and `back_up` lets the clients send them again. The loss must then clear.
    pub fn destroy(&mut self, back_up: impl FnOnce()) -> Result<()> {
        self.wait_until_healthy()?;
        let status = (0..20).find_map(|_| self.status()).context("no gateway gives the status")?;
        let largest = status.supernodes.iter().max_by_key(|it| it.blocks).context("there is no supernode")?;
        let count = self.dice.random_range(4..=5);
        let lost: Vec<_> = largest.peers.sample(&mut self.dice, count).cloned().collect();
        let mut victims = self.grid.all(Role::Node);
        victims.retain(|&node| lost.contains(&self.grid.processes[node].name));
        let what = format!("destroy {} {OUTAGE}", names(self.grid, &victims));
        let (injury, start) = (Injury { kind: Kind::Empty, victims }, self.announce(&what));
        injury.inflict(self.grid, &mut self.dice)?;
        self.wait_until("without them", |status| status.nodes.iter().all(|it| !(it.up && lost.contains(&it.name))))?;
        for node in lost {
            self.execute(AdminCommand::Forget { node, accept_data_loss: true })?;
        }
        injury.heal(self.grid)?;
        self.wait_until("writable, with lost blocks", |status| status.writable && status.lost_blocks > 0)?;
        back_up();
        self.wait_until_healthy()?;
        self.note(start, what)
    }

    /// R8 and R12: a disk keeps its slots in whichever node it is.
    pub fn swap(&mut self) -> Result<bool> {
        let victims: Vec<_> = self.grid.all(Role::Node).sample(&mut self.dice, 3).copied().collect();
        let what = format!("swap {}, and kill {}", names(self.grid, &victims[..2]), names(self.grid, &victims[2..]));
        let (injury, start) = (Injury { kind: Kind::Swap, victims }, self.announce(&what));
        injury.inflict(self.grid, &mut self.dice)?;
        swap_disks(self.grid, injury.victims[0], injury.victims[1])?;
        for &victim in &injury.victims {
            self.pause(0..4000);
            self.grid.launch(victim)?;
        }
        self.note(start, what)?;
        self.wait_until_healthy()
    }

    pub fn announce(&self, what: &str) -> Time {
        eprintln!("{:6.1} s  {what}", seconds(now() - self.start));
        now()
    }
}

/// How many slots of a supernode may have their only copy on the `lost` nodes, each named with the chains on its disk.
///
/// A supernode that has lost more than three peers cannot end its term, so it still names them. The status does not say
/// where a slot is moving from, but that can only be a node which has files of the supernode or of an ancestor.
fn slots_lost(supernode: &SupernodeStatus, lost: &[(String, Vec<String>)]) -> usize {
    let (peers, others): (Vec<_>, Vec<_>) = lost.iter().partition(|(node, _)| supernode.peers.contains(node));
    let is_ancestral = |chain: &String| supernode.prefix.starts_with(chain);
    let sources = others.iter().filter(|(_, chains)| chains.iter().any(is_ancestral)).count();
    peers.len() + sources.min(supernode.moving_slots as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moving_slot_is_lost_only_with_a_node_that_it_may_be_moving_from() {
        let count = |moving_slots, chain: &str| {
            let peers = vec!["peer".into(), "spared".into()];
            let supernode = SupernodeStatus { prefix: "011".into(), peers, moving_slots, ..Default::default() };
            slots_lost(&supernode, &[("peer".into(), vec!["011".into()]), ("other".into(), vec![chain.into()])])
        };
        assert_eq!([count(5, "010"), count(0, "011"), count(5, "011"), count(5, "01")], [1, 1, 2, 2]);
    }
}
