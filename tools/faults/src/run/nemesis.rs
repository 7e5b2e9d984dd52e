//! Decides which faults happen, and keeps them within what the promises allow.
//!
//! It works in bouts. Each has up to three faults, which overlap and together take down at most three nodes. The next
//! begins as soon as the grid calls itself healthy, settled or not. So a status that says so too early loses data.

use std::{fs::File, io::Write, sync::Arc, thread::sleep, time::Duration};

use anyhow::{Context, Result};
use gridvault_api::{AdminApi, AdminCommand, AdminReply, Health, Status};
use gridvault_grpc::Remote;
use rand::prelude::*;
use tokio::runtime::Handle;

use super::{
    disks,
    grid::{Grid, Role},
    injuries::{Injury, Kind, copy_disk, names},
};
use crate::{
    faults::{Fault, NO_WRITES, OUTAGE, UNDER_TWELVE, VIOLATION, WRONG_CLOCKS, seconds},
    load::{self, limited},
    record::{SECOND, Time, now},
};

const MAX_DOWN: usize = 3;
const MAX_ADDED: usize = 4;

pub struct Nemesis<'a> {
    pub grid: &'a mut Grid,
    pub kinds: Vec<Kind>,
    pub options: load::Options,
    pub list: File,
    pub runtime: Handle,
    pub dice: StdRng,
    pub start: Time,
    pub bouts: usize,
}

impl Nemesis<'_> {
    /// Returns with every fault undone. It stops early if the grid does not heal, as more would prove nothing.
    pub fn run(&mut self) -> Result<()> {
        let mut is_well = self.wait_until_healthy()?;
        let end = now() + self.options.seconds * SECOND;
        // Dealt like cards, so that a run meets every kind before it meets one twice.
        let mut deck = Vec::new();
        while is_well && now() < end {
            self.pause(500..3000);
            let mut kinds = Vec::new();
            for _ in 0..self.dice.random_range(1..=3) {
                if deck.is_empty() {
                    deck.clone_from(&self.kinds);
                    deck.shuffle(&mut self.dice);
                }
                kinds.extend(deck.pop_if(|kind| !kinds.contains(kind)));
            }
            for kind in kinds.extract_if(.., |kind| kind.comes_alone()) {
                is_well = is_well
                    && match kind {
                        Kind::Eleven => self.leave_eleven()?,
                        Kind::GiveUp => self.give_up()?,
                        Kind::Swap => self.swap()?,
                        Kind::Stutter => self.stutter()?,
                        _ => self.spoil_registry(kind)?,
                    };
            }
            is_well = is_well && self.bout(kinds, end)?;
        }
        Ok(())
    }

    /// This is past what P1 covers, so it harms no disk and is mixed with nothing else.
    fn leave_eleven(&mut self) -> Result<bool> {
        let (choice, status): (u16, _) = (self.dice.random(), self.status().unwrap_or_default());
        let supernode = status.supernodes.get(usize::from(choice) % status.supernodes.len().max(1));
        let Some(supernode) = supernode else { return Ok(true) };
        let others = supernode.peers.iter().filter(|peer| **peer != supernode.leader);
        let spared: Vec<_> = others.take(10).chain([&supernode.leader]).collect();
        let mut victims = self.grid.all(Role::Node);
        victims.retain(|&node| !spared.contains(&&self.grid.processes[node].name));
        let (injury, start) = (Injury { kind: Kind::Eleven, victims }, now());
        eprintln!("{:6.1} s  eleven are left", seconds(start - self.start));
        injury.inflict(self.grid, &mut self.dice)?;
        let dead = now();
        self.pause(2000..6000);
        self.note(dead, format!("eleven are left {UNDER_TWELVE}"))?;
        injury.heal(self.grid)?;
        self.note(start, format!("kill {} {OUTAGE}", names(self.grid, &injury.victims)))?;
        self.wait_until_healthy()
    }

    fn bout(&mut self, mut kinds: Vec<Kind>, end: Time) -> Result<bool> {
        // Orders need a coordinator, and so go first. A blackout comes on top of the rest.
        kinds.sort_by_key(|&kind| (kind != Kind::Drain, kind == Kind::Blackout));
        let mut spared = self.grid.all(Role::Node);
        spared.shuffle(&mut self.dice);
        if let Some(&node) = spared.last() {
            copy_disk(self.grid, node)?;
        }
        let mut to_come = kinds.iter().filter(|kind| kind.downs_nodes()).count();
        let mut may_fall = MAX_DOWN;
        let is_headless = kinds.iter().any(|kind| kind.stops_failover());
        let excuse = if is_headless && to_come > 0 { NO_WRITES } else { "" };

        let mut open = Vec::new();
        for &kind in &kinds {
            let mut count = 0;
            if kind.downs_nodes() {
                to_come -= 1;
                count = self.dice.random_range(1..=4).min(may_fall - to_come);
                may_fall -= count;
            }
            let injury = Injury { kind, victims: self.choose_victims(kind, count, &mut spared)? };
            self.note_crashes()?;
            let start = now();
            let how = injury.inflict(self.grid, &mut self.dice)?;
            let what = match kind {
                Kind::Blackout => format!("blackout {OUTAGE}"),
                Kind::Clock => format!("clock {} {WRONG_CLOCKS} {excuse}", names(self.grid, &injury.victims)),
                _ => format!("{} {} {how} {excuse}", kind.name(), names(self.grid, &injury.victims)),
            };
            eprintln!("{:6.1} s  {what}", seconds(start - self.start));
            open.push((injury, start, what));
            self.pause(0..1500);
        }

        open.push(self.hurt_endpoint()?);

        // Some outlast the checker's timeout, so that waiting for a fault to end is no way to pass.
        let hold = [500..3000, 500..3000, 3000..12_000, 3000..12_000, 18_000..20_000, 35_000..36_000];
        let hold = hold[self.dice.random_range(0..hold.len())].clone();
        let hold = Duration::from_millis(self.dice.random_range(hold));
        let is_dark = kinds.contains(&Kind::Blackout);
        sleep(hold.min(Duration::from_micros(if is_dark { 3 * SECOND } else { end.saturating_sub(now()) })));
        for (injury, start, what) in open {
            self.note_crashes()?;
            injury.heal(self.grid)?;
            self.note(start, what)?;
            self.pause(0..500);
        }
        self.recover(&kinds)
    }

    /// Every bout also hits one S3 endpoint, in turn: an endpoint keeps nothing, and so counts for nothing.
    fn hurt_endpoint(&mut self) -> Result<(Injury, Time, String)> {
        self.bouts += 1;
        let (kind, endpoints) =
            ([Kind::Freeze, Kind::Kill, Kind::Restart][self.bouts % 3], self.grid.all(Role::Endpoint));
        let (injury, start) = (Injury { kind, victims: vec![endpoints[self.bouts % endpoints.len()]] }, now());
        injury.inflict(self.grid, &mut self.dice)?;
        let what = format!("endpoint-{} {}", kind.name(), names(self.grid, &injury.victims));
        Ok((injury, start, what))
    }

    fn choose_victims(&mut self, kind: Kind, count: usize, spared: &mut Vec<usize>) -> Result<Vec<usize>> {
        let (nodes, coordinators) = (self.grid.all(Role::Node), self.grid.all(Role::Coordinator));
        Ok(match kind {
            Kind::Clock => nodes.sample(&mut self.dice, 8).copied().chain(coordinators).collect(),
            Kind::Skew => nodes.sample(&mut self.dice, 4).copied().collect(),
            Kind::Coordinator | Kind::Unheeded => {
                let active = self.status().and_then(|status| status.coordinator);
                let is_active = |&index: &usize| Some(&self.grid.processes[index].name) == active.as_ref();
                vec![coordinators.iter().copied().find(is_active).unwrap_or(coordinators[0])]
            }
            Kind::Headless => coordinators,
            Kind::Quorum => self.grid.all(Role::Etcd).sample(&mut self.dice, 2).copied().collect(),
            Kind::Blackout => (0..self.grid.processes.len()).filter(|&index| self.is_present(index)).collect(),
            Kind::Add if nodes.len() < self.grid.first_nodes + MAX_ADDED => vec![self.grid.add(Role::Node)?],
            Kind::Add => Vec::new(),
            Kind::Drain => {
                // Writes need 12 nodes, with three more down.
                if nodes.len() < self.grid.first_nodes {
                    let new = self.grid.add(Role::Node)?;
                    self.grid.launch(new)?;
                }
                let node = spared.pop().context("no node is left to drain")?;
                self.execute(AdminCommand::Drain { node: self.grid.processes[node].name.clone() })?;
                self.grid.processes[node].is_leaving = true;
                vec![node]
            }
            _ => {
                let suits = |node: &mut usize| kind != Kind::Full || self.grid.processes[*node].can_fill;
                spared.extract_if(.., suits).take(count).collect()
            }
        })
    }

    fn is_present(&self, index: usize) -> bool {
        self.grid.processes[index].disk().exists()
    }

    /// Does what an operator would, and waits until the grid may be hurt again.
    fn recover(&mut self, kinds: &[Kind]) -> Result<bool> {
        if !self.wait_until_healthy()? {
            return Ok(false);
        }
        // Rot is not known, and so counts as a node down, until a scrub has looked.
        if kinds.iter().any(|kind| matches!(kind, Kind::Rot | Kind::Decay)) {
            let Some(admin_reply) = self.execute(AdminCommand::Scrub)? else { return Ok(false) };
            if !(self.wait_until("scrubbed", |status| admin_reply.is_done(status))? && self.wait_until_healthy()?) {
                return Ok(false);
            }
        }
        for index in 0..self.grid.processes.len() {
            if self.grid.processes[index].is_leaving && self.is_present(index) {
                let admin_reply = AdminReply::Drained { node: self.grid.processes[index].name.clone() };
                if !self.wait_until("drained", |status| admin_reply.is_done(status))? {
                    return Ok(false);
                }
                // "Nothing depends on it any more", so this is not one of the three.
                let process = &mut self.grid.processes[index];
                process.kill();
                disks::wipe(&process.disk())?;
                std::fs::remove_dir(process.disk())?;
                let what = format!("destroy {}, which is drained", process.name);
                self.note(now(), what)?;
            }
        }
        Ok(true)
    }

    pub fn wait_until_healthy(&mut self) -> Result<bool> {
        let names: Vec<_> = self.grid.all(Role::Node).iter().map(|&i| self.grid.processes[i].name.clone()).collect();
        self.wait_until("healthy", |status| {
            let is_up = |name: &String| status.nodes.iter().any(|node| node.name == *name && node.up);
            status.health == Health::Healthy && status.writable && names.iter().all(is_up)
        })
    }

    pub fn wait_until(&mut self, goal: &str, is_reached: impl Fn(&Status) -> bool) -> Result<bool> {
        let (start, mut last) = (now(), None);
        while now() - start < self.options.settle_seconds * SECOND {
            for crashed in self.note_crashes()? {
                self.grid.launch(crashed)?;
            }
            last = self.status();
            if last.as_ref().is_some_and(&is_reached) {
                eprintln!("{:6.1} s  {goal} after {:.1} s", seconds(now() - self.start), seconds(now() - start));
                return Ok(true);
            }
            sleep(Duration::from_millis(300));
        }
        std::fs::write(self.grid.folder.join("stuck.json"), serde_json::to_vec_pretty(&last)?)?;
        self.note(start, format!("{VIOLATION} the grid was not {goal} in time; its status is in stuck.json"))?;
        Ok(false)
    }

    /// Any gateway will do. The seeded dice are not used, as how often this is called depends on timing.
    pub fn ask<T, F>(&self, call: impl FnOnce(Remote) -> F) -> Option<T>
    where
        F: Future<Output = gridvault_api::Result<T>>,
    {
        let (gateways, pass) = (self.grid.gateways(), self.grid.client_config().credentials().ok()?);
        let gateway = &gateways[now() as usize % gateways.len()];
        self.runtime.block_on(async { limited(call(Remote::new(gateway, &pass, Arc::default())?)).await }).ok()
    }

    pub fn status(&self) -> Option<Status> {
        self.ask(|gateway| async move { gateway.status().await })
    }

    pub fn execute(&mut self, command: AdminCommand) -> Result<Option<AdminReply>> {
        let (start, command) = (now(), &command);
        while now() - start < self.options.settle_seconds * SECOND {
            if let Some(admin_reply) =
                self.ask(|gateway| async move { gateway.execute_with_ticket(command.clone()).await })
            {
                return Ok(Some(admin_reply));
            }
            sleep(Duration::from_millis(300));
        }
        self.note(start, format!("{VIOLATION} the grid did not take the order {command:?}"))?;
        Ok(None)
    }

    pub fn note_crashes(&mut self) -> Result<Vec<usize>> {
        let mut crashed = Vec::new();
        for index in 0..self.grid.processes.len() {
            if let Some(crash) = self.grid.processes[index].crash() {
                self.note(now(), format!("{VIOLATION} {crash}"))?;
                crashed.push(index);
            }
        }
        Ok(crashed)
    }

    pub fn note(&mut self, start: Time, what: String) -> Result<()> {
        if what.contains(VIOLATION) {
            eprintln!("{:6.1} s  {what}", seconds(now() - self.start));
        }
        Ok(writeln!(self.list, "{}", Fault { start, end: now(), what }.line().trim_end())?)
    }

    pub fn pause(&mut self, milliseconds: std::ops::Range<u64>) {
        sleep(Duration::from_millis(self.dice.random_range(milliseconds)));
    }
}
