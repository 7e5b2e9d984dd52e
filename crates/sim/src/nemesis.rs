//! The faults of a storm.
//!
//! Those that only cost time come in any number. Those that destroy something stay within P1: they harm at most 3
//! nodes, and then wait until the grid itself says that it is healthy again. If it says so too early, data is lost
//! and the run fails.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridvault_api::{Health, Order};
use gridvault_coordinator::{RebuildError, rebuild};
use gridvault_protocol::{QUORUM, SLOTS};
use gridvault_wire::{
    Request,
    leader::AskRelease,
    peer::{Append, Compare, CopyFragments, Fill, Join, ReadLog, ReadRun, Sweep},
};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{
    Check,
    grid::Grid,
    inspector,
    user::{HEALING_TIME, User},
    world::{Ailment, Blow, Dice, Leg, Snapshot, Step, Weather},
};

const MAX_NODES: usize = 22;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Strike(Blow),
    StrikeCoordinator,
    /// Waits for a step of some protocol, and strikes whoever takes it.
    Ambush,
    /// The same, but the whole grid loses power at that step.
    Blackout,
    Partition,
    BadWeather,
    RegistryOutage,
    LostRegistry,
    WrongClock,
    SlowDisk,
    FullDisk,
    AddNodes,
    Drain,
    Harm(Harm),
    /// An ambush at one of the [`growth_steps`].
    AmbushGrowth,
    /// No container is filled for a while, so splits and moves stay unfinished.
    HeldFills,
    /// All disks are quick enough for slabs, and some lose power between a write and its sync.
    TornSlab,
    /// Too many disks are slow for any one to be blamed, and perhaps the network is too.
    GeneralStall,
}

#[derive(Clone, Copy, Debug)]
pub enum Harm {
    Rot,
    Wipe,
    RollBack,
    FailingDisk,
    Scrap,
    /// An operator gives up a node that then comes back.
    Forsake,
}

impl Fault {
    pub const ALL: [Self; 23] = [
        Self::Strike(Blow::Freeze),
        Self::Strike(Blow::Kill),
        Self::Strike(Blow::PowerOff),
        Self::StrikeCoordinator,
        Self::Ambush,
        Self::Ambush,
        Self::Ambush,
        Self::Blackout,
        Self::Partition,
        Self::BadWeather,
        Self::RegistryOutage,
        Self::LostRegistry,
        Self::WrongClock,
        Self::SlowDisk,
        Self::FullDisk,
        Self::AddNodes,
        Self::Drain,
        Self::Harm(Harm::Rot),
        Self::Harm(Harm::Wipe),
        Self::Harm(Harm::RollBack),
        Self::Harm(Harm::FailingDisk),
        Self::Harm(Harm::Scrap),
        Self::Harm(Harm::Forsake),
    ];
}

/// The steps of a split or a move, and of the rewrites and releases that follow.
pub fn growth_steps() -> Vec<Step> {
    let kinds = [
        Join::KIND,
        Compare::KIND,
        ReadLog::KIND,
        ReadRun::KIND,
        Append::KIND,
        Fill::KIND,
        CopyFragments::KIND,
        Sweep::KIND,
        AskRelease::KIND,
    ];
    let marks = ["a term that is handed over", "a rewritten container", "a released container"];
    let mut steps = vec![Step::Swapped, Step::Disk("rename"), Step::Disk("remove")];
    steps.extend(kinds.into_iter().flat_map(|kind| [Step::Sent(kind), Step::Handled(kind)]));
    steps.extend(marks.map(|mark| Step::Mark(mark.into())));
    steps
}

pub struct Nemesis {
    grid: Arc<Grid>,
    operator: User,
    /// They can be cut off too.
    users: Vec<String>,
    /// No fault begins after this.
    pub spent: CancellationToken,
    /// Every fault ends at this.
    pub calm: CancellationToken,
    books: Mutex<Books>,
}

#[derive(Default)]
struct Books {
    harmed: BTreeSet<String>,
    harms_begun: u64,
    harms_ended: u64,
    harms_forgiven: u64,
    /// Only a scrub would find some of the harm.
    hidden: bool,
    leaving: BTreeSet<String>,
    /// These stay harmed, since the order to forget them may be delivered again at any time.
    forsaken: BTreeSet<String>,
}

impl Nemesis {
    pub fn new(grid: &Arc<Grid>, users: Vec<String>) -> Self {
        let (spent, calm) = Default::default();
        let operator = User::new(grid, "operator", HEALING_TIME);
        Self { grid: grid.clone(), operator, users, spent, calm, books: Mutex::default() }
    }

    /// Returns once the fault has been undone, as far as it can be.
    pub async fn inflict(&self, fault: Fault) -> Check {
        let (grid, dice, wires) = (&self.grid, self.dice(), &self.grid.world.wires);
        grid.world.mark(&format!("fault: {fault:?}"));
        match fault {
            Fault::Strike(blow) => self.strike(&self.victims(), blow).await,
            Fault::StrikeCoordinator => {
                self.strike(&dice.several(dice.within(1..=3), grid.coordinators()), self.any_blow()).await;
            }
            Fault::Ambush => {
                let blow = self.any_blow();
                if let Some(victim) = self.ambush(blow).await {
                    self.strike(&[victim], blow).await;
                }
            }
            Fault::Blackout => {
                if self.ambush(Blow::PowerOff).await.is_some() {
                    self.strike(&grid.machines(), Blow::PowerOff).await;
                }
            }
            Fault::AmbushGrowth => {
                let blow = self.any_blow();
                if let Some(victim) = self.ambush_at(dice.several(1, growth_steps()), 4, blow).await {
                    let everyone = blow == Blow::PowerOff && dice.chance(0.3);
                    self.strike(&if everyone { grid.machines() } else { vec![victim] }, blow).await;
                }
            }
            Fault::HeldFills => {
                wires.hold(Leg::Request, |_, request| request.get(1) == Some(&Fill::KIND));
                self.pause().await;
                wires.let_go();
            }
            Fault::TornSlab => {
                let disks: Vec<_> = grid.nodes().iter().flat_map(|node| grid.disks(node)).collect();
                let turn = |from, to| disks.iter().filter(|it| it.ailment() == from).for_each(|it| it.set_ailment(to));
                turn(None, Some(Ailment::Quick));
                for _ in 0..3 {
                    self.calm.run_until_cancelled(sleep(dice.millis(500..=2_000))).await;
                    if let Some(victim) = self.ambush_at(vec![Step::Disk("slab")], 64, Blow::PowerOff).await {
                        let everyone = dice.chance(0.3);
                        self.strike(&if everyone { grid.machines() } else { vec![victim] }, Blow::PowerOff).await;
                    }
                }
                turn(Some(Ailment::Quick), None);
            }
            Fault::GeneralStall => {
                wires.congest(if dice.chance(0.5) { dice.scale(20..=600) } else { 0 });
                let nodes = dice.several(dice.within(4..=8), grid.nodes());
                self.ail(&nodes, Ailment::Sluggish(dice.within(1_000..=4_000))).await;
                wires.congest(0);
            }
            Fault::Partition => self.partition().await,
            Fault::BadWeather => {
                let chance = |most: u64| if dice.chance(0.7) { dice.scale(1..=most) as f64 / 1000.0 } else { 0.0 };
                wires.set_weather(Weather { slow: chance(300), lost: chance(100), late: chance(100) });
                self.pause().await;
                self.pause().await;
                wires.set_weather(Weather::default());
            }
            Fault::RegistryOutage => {
                grid.registry.process.strike(Blow::Freeze);
                self.pause().await;
                grid.registry.process.resume();
            }
            Fault::LostRegistry => self.lose_registry().await,
            Fault::WrongClock => {
                for name in dice.several(dice.within(1..=8), grid.machines()) {
                    let sign = if dice.chance(0.5) { 1 } else { -1 };
                    grid.process(&name).set_clock_error(sign * dice.scale(100..=1 << 41) as i64);
                }
            }
            Fault::SlowDisk => {
                self.ail(&self.victims(), if dice.chance(0.5) { Ailment::Slow } else { Ailment::Stalled }).await;
            }
            Fault::FullDisk => {
                let nodes = if dice.chance(0.3) { grid.nodes() } else { self.victims() };
                self.ail(&nodes, Ailment::Crowded(dice.scale(1..=4 << 20) - 1)).await;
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

    /// Allows 3 more nodes to be harmed, if the grid says that it has made good all harm so far.
    pub async fn forgive(&self) -> Check {
        let (harms, hidden) = match &*self.books.lock() {
            books if books.harms_forgiven == books.harms_begun || books.harms_ended < books.harms_begun => {
                return Ok(());
            }
            books => (books.harms_begun, books.hidden),
        };
        if hidden {
            self.operator.carry_out(Order::Scrub).await?;
        }
        self.operator.wait_until("healthy", |status| status.health == Health::Healthy).await?;
        let mut books = self.books.lock();
        if books.harms_begun == harms {
            tracing::info!("the grid says that it has made good the harm to {:?}", books.harmed);
            self.grid.world.mark("fault: harm was made good");
            (books.harmed, books.harms_forgiven, books.hidden) = (books.forsaken.clone(), harms, false);
        }
        Ok(())
    }

    /// At any moment, each block of a backup that is certainly live has all the fragments that were not destroyed.
    pub fn inspect(&self) {
        let (transcript, harmed) = (&self.grid.transcript, self.books.lock().harmed.len());
        let blocks = transcript.reachable_from(&transcript.certainly_live());
        inspector::check_fragments(&self.grid, &blocks, harmed).unwrap_or_else(|reason| self.grid.world.fail(reason));
    }

    /// Nodes that count as down, though the grid may not know yet.
    pub fn unsound(&self) -> Vec<String> {
        let books = self.books.lock();
        books.harmed.iter().filter(|node| books.hidden || books.forsaken.contains(*node)).cloned().collect()
    }

    fn dice(&self) -> &Dice {
        &self.grid.world.dice
    }

    async fn pause(&self) {
        self.calm.run_until_cancelled(sleep(self.dice().millis(64..=16_000))).await;
    }

    fn any_blow(&self) -> Blow {
        self.dice().pick([Blow::Freeze, Blow::Kill, Blow::PowerOff]).unwrap_or(Blow::Kill)
    }

    /// Mostly one node, and a leader more often than chance would have it.
    fn victims(&self) -> Vec<String> {
        let (dice, nodes) = (self.dice(), self.grid.nodes());
        let leader = self.grid.map().and_then(|map| {
            let (leader, _) = dice.pick(map.supernodes.values())?.leader()?;
            Some(map.nodes.get(&leader)?.card.name.clone())
        });
        match leader {
            Some(leader) if nodes.contains(&leader) && dice.chance(0.3) => vec![leader],
            _ => dice.several(dice.scale(1..=5) as usize, nodes),
        }
    }

    async fn strike(&self, names: &[String], blow: Blow) {
        names.iter().for_each(|name| self.grid.strike(name, blow));
        self.pause().await;
        let returns = names.iter().map(async |name| {
            self.calm.run_until_cancelled(sleep(self.dice().millis(1..=1000))).await;
            self.grid.revive(name);
        });
        futures::future::join_all(returns).await;
    }

    async fn ambush(&self, blow: Blow) -> Option<String> {
        let (world, dice) = (&self.grid.world, self.dice());
        let mut steps = world.steps_seen();
        // A step that is taken only once in a run has to be expected before it is seen.
        steps.extend((0..4).map(|_| Step::Handled(dice.within(1..64))));
        self.ambush_at(dice.several(3, steps), 16, blow).await
    }

    /// Strikes at one of the `first` few times that any of `steps` is taken.
    async fn ambush_at(&self, steps: Vec<Step>, first: u64, blow: Blow) -> Option<String> {
        let (world, dice) = (&self.grid.world, self.dice());
        let mut traps: Vec<_> =
            steps.into_iter().map(|step| world.ambush(step, dice.scale(1..=first) - 1, blow)).collect();
        let sprung = self.spent.run_until_cancelled(futures::future::select_all(traps.iter_mut())).await;
        let victim = sprung.and_then(|(victim, ..)| victim.ok());
        let others = traps.iter_mut().filter_map(|trap| trap.try_recv().ok());
        others.for_each(|other| {
            self.grid.strike(&other.name, blow);
            self.grid.revive(&other.name);
        });
        victim.inspect(|_| self.inspect()).map(|victim| victim.name.clone())
    }

    async fn partition(&self) {
        let (dice, wires) = (self.dice(), &self.grid.world.wires);
        let everyone =
            [self.grid.machines(), self.users.clone(), vec![self.grid.registry.process.name.clone()]].concat();
        let side = if dice.chance(0.5) { self.victims() } else { dice.several(dice.within(1..=12), everyone.clone()) };
        let others = everyone.into_iter().filter(|name| !side.contains(name));
        // If some can still reach both sides, each of the three has its own idea of who is down.
        let others = dice.several(if dice.chance(0.3) { dice.within(1..=12) } else { usize::MAX }, others);
        let directions = dice.several(dice.within(1..=2), [(&side, &others), (&others, &side)]);
        let cuts: Vec<_> = directions.into_iter().map(|(from, to)| wires.cut(from, to)).collect();
        self.pause().await;
        cuts.into_iter().for_each(|cut| wires.mend(cut));
    }

    async fn lose_registry(&self) {
        let (grid, process) = (&self.grid, &self.operator.process);
        grid.lose_registry();
        self.pause().await;
        loop {
            // With every node that still exists in reach, it is safe to do without the others.
            let force = self.calm.is_cancelled()
                && grid.nodes().iter().all(|node| grid.gateway(node).is_some() && grid.process(node).is_running());
            match rebuild(process.platform(), grid.registry.connect(process), grid.nodes(), force).await {
                Ok(_) | Err(RebuildError::NotNeeded) => return,
                Err(error) => tracing::info!("no rebuild: {error}"),
            }
            sleep(Duration::from_secs(1)).await;
        }
    }

    async fn ail(&self, nodes: &[String], ailment: Ailment) {
        let disks = nodes.iter().flat_map(|node| self.dice().several(2, self.grid.disks(node)));
        let disks: Vec<_> = disks.filter(|disk| disk.ailment().is_none()).collect();
        disks.iter().for_each(|disk| disk.set_ailment(Some(ailment)));
        self.pause().await;
        disks.iter().filter(|disk| disk.ailment() == Some(ailment)).for_each(|disk| disk.set_ailment(None));
    }

    /// Makes sure that 12 nodes are left without this one.
    fn dismiss(&self, node: &str) {
        let mut books = self.books.lock();
        books.leaving.insert(node.to_owned());
        if self.grid.nodes().iter().filter(|node| !books.leaving.contains(*node)).count() < SLOTS {
            self.grid.add_node();
        }
    }

    /// A drained node is destroyed outside the allowance, since nothing may depend on it.
    async fn drain(&self) -> Check {
        let Some(node) = self.dice().pick(self.grid.nodes()) else { return Ok(()) };
        let is_member = self.grid.map().is_some_and(|map| map.nodes.values().any(|member| member.card.name == node));
        let may_leave = |books: &Books| {
            books.leaving.len() < 4 && !books.leaving.contains(&node) && !books.forsaken.contains(&node)
        };
        if !is_member || !may_leave(&self.books.lock()) {
            return Ok(());
        }
        self.dismiss(&node);
        self.operator.carry_out(Order::Drain { node: node.clone() }).await?;
        self.grid.world.mark("fault: a drained node was scrapped");
        self.grid.scrap(&node);
        Ok(())
    }

    async fn harm(&self, harm: Harm) {
        let (grid, dice) = (&self.grid, self.dice());
        let Some(node) = dice.pick(self.victims()) else { return };
        let disks = dice.several(dice.within(1..=3), grid.disks(&node));
        let mut snapshots = vec![Snapshot::default(); disks.len()];
        if let Harm::RollBack = harm {
            snapshots = disks.iter().map(|disk| disk.snapshot()).collect();
            self.pause().await;
        }
        {
            let mut books = self.books.lock();
            let allowed = books.harmed.contains(&node) || books.harmed.len() < SLOTS - QUORUM;
            if !allowed || self.spent.is_cancelled() || books.leaving.contains(&node) {
                return;
            }
            books.harmed.insert(node.clone());
            books.harms_begun += 1;
            books.hidden |= matches!(harm, Harm::Rot);
        }
        match harm {
            Harm::Rot => disks.iter().for_each(|disk| disk.rot(dice.scale(1..=8) as usize)),
            Harm::Wipe | Harm::RollBack => {
                grid.strike(&node, Blow::PowerOff);
                disks.iter().zip(snapshots).for_each(|(disk, snapshot)| disk.roll_back(snapshot));
                self.strike(&[node], Blow::PowerOff).await;
            }
            Harm::FailingDisk => {
                let chance = dice.scale(1..=100) as f64 / 100.0;
                let ailment = dice.pick([Ailment::Failing(chance), Ailment::Unreadable(chance), Ailment::Dead]);
                disks.iter().for_each(|disk| disk.set_ailment(ailment));
                self.pause().await;
                disks.iter().for_each(|disk| disk.set_ailment(None));
                self.strike(&[node], Blow::PowerOff).await;
            }
            Harm::Forsake => {
                self.books.lock().forsaken.insert(node.clone());
                grid.strike(&node, self.any_blow());
                self.calm.run_until_cancelled(self.operator.client.order(Order::Forget { node: node.clone() })).await;
                self.strike(&[node], Blow::Freeze).await;
            }
            Harm::Scrap => {
                self.dismiss(&node);
                grid.scrap(&node);
                if dice.chance(0.5) {
                    self.pause().await;
                    drop(self.operator.client.order(Order::Forget { node }).await);
                }
            }
        }
        self.books.lock().harms_ended += 1;
    }
}
