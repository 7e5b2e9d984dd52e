//! Fault injection for a random run. Temporary faults come in any number, and those that do [`harm`] to data are
//! limited.

mod ambush;
mod fault;
mod handovers;
mod harm;
mod registry;
mod upgrades;

use std::{sync::Arc, time::Duration};

use gridvault_protocol::SLOTS;
use gridvault_wire::{Request, peer::Fill};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

pub use self::{ambush::growth_steps, fault::Fault, upgrades::end_upgrade};
use self::{harm::HarmBudget, registry::Mishaps};
use crate::{
    Check,
    grid::Grid,
    user::{HEALING_TIME, User},
    world::{Dice, DiskFault, Leg, MessageFaults, ProcessFault},
};

const MAX_NODES: usize = 22;

pub struct Nemesis {
    grid: Arc<Grid>,
    operator: User,
    /// The users' processes, which partitions can cut off too.
    users: Vec<String>,
    /// Once this is cancelled, no new fault begins.
    pub spent: CancellationToken,
    /// Once this is cancelled, every fault ends.
    pub calm: CancellationToken,
    budget: Mutex<HarmBudget>,
    mishaps: Mutex<Mishaps>,
}

impl Nemesis {
    pub fn new(grid: &Arc<Grid>, users: Vec<String>) -> Self {
        let (spent, calm) = Default::default();
        let operator = User::new(grid, "operator", HEALING_TIME);
        Self { grid: grid.clone(), operator, users, spent, calm, budget: Mutex::default(), mishaps: Mutex::default() }
    }

    /// Returns once the fault has been undone, as far as it can be.
    pub async fn inflict(&self, fault: Fault) -> Check {
        let (grid, dice, wires) = (&self.grid, self.dice(), &self.grid.world.wires);
        grid.world.mark(&format!("fault: {fault:?}"));
        match fault {
            Fault::Strike(fault) => self.strike(&self.victims(), fault).await,
            Fault::StrikeCoordinator => {
                self.strike(&dice.several(dice.within(1..=3), grid.coordinators()), self.any_process_fault()).await;
            }
            Fault::Ambush => self.strike_at_any_step().await,
            Fault::Blackout => self.black_out_at_any_step().await,
            Fault::AmbushGrowth => self.strike_while_growing().await,
            Fault::HeldFills => {
                wires.hold(Leg::Request, |_, request| request.get(1) == Some(&Fill::KIND));
                self.pause().await;
                wires.let_go();
            }
            Fault::HeldCheckpoints => self.hold_checkpoints().await,
            Fault::TornDirectWrite => self.tear_direct_writes().await,
            Fault::GeneralStall => {
                wires.congest(if dice.chance(0.5) { dice.scale(20..=600) } else { 0 });
                let nodes = dice.several(dice.within(4..=8), grid.nodes());
                self.inject_disk_fault(&nodes, DiskFault::Sluggish(dice.within(1_000..=4_000))).await;
                wires.congest(0);
            }
            Fault::Partition => self.partition().await,
            Fault::FlakyNetwork => {
                let chance = |most: u64| if dice.chance(0.7) { dice.scale(1..=most) as f64 / 1000.0 } else { 0.0 };
                wires.set_message_faults(MessageFaults { slow: chance(300), lost: chance(100), late: chance(100) });
                self.pause().await;
                self.pause().await;
                wires.set_message_faults(MessageFaults::default());
            }
            Fault::RegistryOutage => {
                grid.registry.process.strike(ProcessFault::Freeze);
                self.pause().await;
                grid.registry.process.resume();
            }
            Fault::SlowRegistry => {
                grid.registry.set_sync_time(dice.millis(100..=1500));
                self.pause().await;
                grid.registry.set_sync_time(Duration::ZERO);
            }
            Fault::Starvation => {
                let names = if dice.chance(0.2) { dice.several(1, grid.coordinators()) } else { self.victims() };
                let processes = Vec::from_iter(names.iter().map(|name| grid.process(name)));
                processes.iter().for_each(|process| process.starve(dice.scale(100..=2000)));
                self.pause().await;
                processes.iter().for_each(|process| process.starve(0));
            }
            Fault::LostRegistry => self.lose_registry().await,
            Fault::OldRegistry => self.restore_old_registry().await,
            Fault::CarelessRebuild => self.rebuild_carelessly().await,
            Fault::SecondRegistry => self.run_second_coordinator().await,
            Fault::WrongClock => {
                for name in dice.several(dice.within(1..=8), grid.machines()) {
                    let sign = if dice.chance(0.5) { 1 } else { -1 };
                    grid.process(&name).set_clock_error(sign * dice.scale(100..=1 << 41) as i64);
                }
            }
            Fault::SlowDisk => {
                self.inject_disk_fault(
                    &self.victims(),
                    if dice.chance(0.5) { DiskFault::Slow } else { DiskFault::Stalled },
                )
                .await;
            }
            Fault::FullDisk => {
                let nodes = if dice.chance(0.3) { grid.nodes() } else { self.victims() };
                self.inject_disk_fault(&nodes, DiskFault::Crowded(dice.scale(1..=4 << 20) - 1)).await;
            }
            Fault::Shortage => {
                let nodes = dice.several(dice.within(1..=2 * SLOTS), grid.nodes());
                let faults =
                    [DiskFault::KeptFull, DiskFault::KeptFull, DiskFault::NoDescriptors, DiskFault::Overcommitted];
                self.inject_disk_fault(&nodes, faults[dice.within(0..faults.len())]).await;
            }
            Fault::AddNodes => {
                for _ in 0..dice.within(1..=4).min(MAX_NODES.saturating_sub(grid.nodes().len())) {
                    grid.add_node();
                }
            }
            Fault::Drain => return self.drain().await,
            Fault::Harm(harm) => self.harm(harm).await,
        }
        Ok(())
    }

    fn dice(&self) -> &Dice {
        &self.grid.world.dice
    }

    async fn pause(&self) {
        self.calm.run_until_cancelled(sleep(self.dice().millis(64..=16_000))).await;
    }

    fn any_process_fault(&self) -> ProcessFault {
        self.dice()
            .pick([ProcessFault::Freeze, ProcessFault::Kill, ProcessFault::PowerOff])
            .unwrap_or(ProcessFault::Kill)
    }

    /// Chooses nodes to hit: usually one, and disproportionately often a leader.
    fn victims(&self) -> Vec<String> {
        let (dice, nodes) = (self.dice(), self.grid.nodes());
        let leader = self.grid.map().and_then(|map| {
            let (leader, _) = dice.pick(map.supernodes.values())?.leader()?;
            Some(map.nodes.get(&leader)?.info.name.clone())
        });
        match leader {
            Some(leader) if nodes.contains(&leader) && dice.chance(0.3) => vec![leader],
            _ => dice.several(dice.scale(1..=5) as usize, nodes),
        }
    }

    async fn strike(&self, names: &[String], fault: ProcessFault) {
        names.iter().for_each(|name| self.grid.strike(name, fault));
        self.pause().await;
        let returns = names.iter().map(async |name| {
            self.calm.run_until_cancelled(sleep(self.dice().millis(1..=1000))).await;
            self.grid.revive(name);
        });
        futures::future::join_all(returns).await;
    }

    async fn partition(&self) {
        let (dice, wires) = (self.dice(), &self.grid.world.wires);
        let everyone =
            [self.grid.machines(), self.users.clone(), vec![self.grid.registry.process.name.clone()]].concat();
        let side = if dice.chance(0.5) { self.victims() } else { dice.several(dice.within(1..=12), everyone.clone()) };
        let others = everyone.into_iter().filter(|name| !side.contains(name));
        // Sometimes a partial partition: if some processes still reach both sides, the three groups disagree on who is
        // down.
        let others = dice.several(if dice.chance(0.3) { dice.within(1..=12) } else { usize::MAX }, others);
        let directions = dice.several(dice.within(1..=2), [(&side, &others), (&others, &side)]);
        let cuts: Vec<_> = directions.into_iter().map(|(from, to)| wires.cut(from, to)).collect();
        self.pause().await;
        cuts.into_iter().for_each(|cut| wires.mend(cut));
    }

    async fn inject_disk_fault(&self, nodes: &[String], fault: DiskFault) {
        let disks = nodes.iter().flat_map(|node| self.dice().several(2, self.grid.disks(node)));
        let disks: Vec<_> = disks.filter(|disk| disk.fault().is_none()).collect();
        disks.iter().for_each(|disk| disk.set_fault(Some(fault)));
        self.pause().await;
        disks.iter().filter(|disk| disk.fault() == Some(fault)).for_each(|disk| disk.set_fault(None));
    }
}
