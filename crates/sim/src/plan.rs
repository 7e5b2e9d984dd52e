//! What a seed is going to try.
//!
//! Each seed takes only some of the faults and some of the chores. With all of them at once, one hides another: a grid
//! that is always cut in two never gets far enough with a split to be killed in the middle of it.

use std::time::Duration;

use gridvault_protocol::map::Settings;

use crate::{grid::Shape, nemesis::Fault, workload::Chore, world::Dice};

/// The seeds from this one on are about growth, which the others meet only by chance.
pub const GROWTH_SEEDS: u64 = 1_000_000;
/// And from this one on, about regrouping, slabs and general stalls.
pub const STRAIN_SEEDS: u64 = 2_000_000;

#[derive(Debug)]
pub struct Plan {
    pub shape: Shape,
    pub users: usize,
    pub keys: usize,
    /// Drawn from with equal chances, so some are here more than once.
    pub chores: Vec<Chore>,
    pub faults: Vec<Fault>,
    /// The longest pause between two faults.
    pub fault_gap_ms: u64,
    pub storm: Duration,
    /// So much is backed up as the storm begins, while no container is filled: enough for one split after another.
    pub flood_bytes: Option<usize>,
    /// Afterwards, more nodes are destroyed than the code can make up for.
    pub disaster: bool,
}

impl Plan {
    pub fn of(seed: u64) -> Self {
        let dice = Dice::new(!seed);
        let mut plan = Self::draw(&dice);
        if seed >= STRAIN_SEEDS {
            plan.shape.settings.container_bytes = dice.scale(2 << 10..=6 << 10);
            // One supernode has more to regroup, and only several can blame more than three nodes at once.
            plan.shape.settings.slots_per_node = if dice.chance(0.6) { 0 } else { 3 };
            plan.shape.settings.split_at_bytes = Settings::default().split_at_bytes;
            plan.faults.truncate(4);
            plan.faults.extend([[Fault::TornSlab, Fault::GeneralStall]; 3].concat());
            plan.faults.push(Fault::AmbushGrowth);
            plan.fault_gap_ms = dice.scale(2_000..=8_000);
            plan.chores.extend([Chore::BackUp; 6]);
            (plan.users, plan.keys) = (dice.within(3..=4), 8);
        } else if seed >= GROWTH_SEEDS {
            plan.shape.settings.split_at_bytes = dice.scale(3 << 10..=10 << 10);
            plan.shape.settings.epoch_every = dice.millis(500..=4_000);
            plan.shape.settings.slots_per_node = 0;
            plan.flood_bytes = Some(plan.shape.settings.split_at_bytes as usize * dice.within(2..=5));
            plan.faults.truncate(3);
            plan.faults.extend([Fault::AmbushGrowth; 5]);
            plan.faults.extend([Fault::HeldFills, Fault::HeldFills, Fault::AddNodes, Fault::Drain]);
            plan.fault_gap_ms = dice.scale(1_000..=6_000);
            plan.chores.extend([Chore::BackUp, Chore::Replace]);
        }
        plan
    }

    fn draw(dice: &Dice) -> Self {
        let usual = Settings::default();
        let settings = Settings {
            split_at_bytes: if dice.chance(0.5) { dice.scale(6 << 10..=40 << 10) } else { usual.split_at_bytes },
            slots_per_node: dice.within(1..=3),
            rebuild_after: dice.millis(500..=20_000),
            epoch_every: if dice.chance(0.7) { dice.millis(500..=8_000) } else { usual.epoch_every },
            postpone_at_most: dice.millis(500..=10_000),
            scrub_every: if dice.chance(0.2) { dice.millis(10_000..=60_000) } else { usual.scrub_every },
            budget_bytes_per_second: dice.scale(256 << 10..=usual.budget_bytes_per_second),
            container_bytes: dice.scale(1 << 10..=64 << 10),
            checkpoint_after_bytes: dice.scale(1 << 10..=64 << 10),
            regroup_after: Duration::ZERO,
        };
        let shape = Shape {
            nodes: if dice.chance(0.05) { dice.within(18..=26) } else { dice.within(12..=17) },
            most_disks: dice.within(1..=3),
            racks: dice.within(1..=5),
            coordinators: dice.within(1..=3),
            settings,
            ..Shape::default()
        };
        let mut chores = swarm(dice, &Chore::ALL);
        chores.extend([Chore::BackUp, Chore::Restore]);
        Self {
            shape,
            users: dice.within(1..=4),
            keys: dice.scale(1..=8) as usize,
            chores,
            faults: swarm(dice, &Fault::ALL),
            fault_gap_ms: dice.scale(1_000..=16_000),
            storm: dice.millis(8_000..=40_000),
            flood_bytes: None,
            disaster: dice.chance(0.08),
        }
    }
}

fn swarm<T: Copy>(dice: &Dice, all: &[T]) -> Vec<T> {
    let chosen = dice.several(dice.within(1..=all.len()), all.iter().copied());
    chosen.into_iter().flat_map(|item| vec![item; dice.scale(1..=3) as usize]).collect()
}
