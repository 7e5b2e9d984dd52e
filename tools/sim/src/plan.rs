//! The plan of a random run: the grid, the workload and the faults that a seed draws.
//!
//! This is swarm testing: each seed takes only some of the faults and some of the activities. With all of them at once,
//! one hides another: a grid that is always partitioned never gets far enough with a split to crash in the middle of
//! it.

use std::time::Duration;

use gridvault_api::{NewToken, Placement, Role};
use gridvault_protocol::{limits::Limits, map::Settings};

use crate::{
    access::{AccessActivity, any_token},
    grid::Shape,
    hostile::Attack,
    nemesis::Fault,
    wide::WideTree,
    workload::Activity,
    world::{Dice, Hardware, ProcessFault},
};

/// A change to the ordinary plan that steers a run towards something that it would otherwise meet only by chance.
///
/// Each theme is drawn on its own, so any range of seeds has every theme, alone and together with the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Theme {
    /// Small containers, torn direct writes and general stalls.
    Strain,
    /// One split after another, with crashes at each step of a split, move, rewrite or release.
    Growth,
    /// Size limits so small that the run's data reaches them, and checkpoints so slow that logs run ahead of them.
    SmallLimits,
    /// Nightly backups that are large enough to build on a base, which is deleted, split or damaged meanwhile.
    Nights,
    /// More users, whose tokens have all roles, prefixes and domains. Locks, holds, conditions and revocations.
    Tenants,
    /// More users, who attack the grid through the raw API.
    Hostile,
    /// After the random run, up to hundreds of readers restore at once from slow disks, while nodes fail.
    Crowd,
    /// After all other checks, a stolen administrator hangs up on its commands, and outlasts its revocation at some nodes.
    Thief,
    /// After the random run, more than three peers fail at once, and then come back.
    Outage,
    /// After the random run, the coordinators die, and then leaders and peers die, restart and are rolled back.
    Leaderless,
    /// Pointer blocks with hundreds of children, and so little memory for rounds that their lists spill to disk.
    WideTrees,
    /// A careless operator: old snapshots of the registry, stray registries, and rebuilds in any order.
    Registries,
    /// Nodes with so little CPU and such slow disks that the run's small data makes queues.
    Scarcity,
    /// After the random run, four peers fail and their leader does not, and old data is backed up again.
    OldData,
    /// After the random run, four drives fail in nodes that stay up, and the same data is backed up again.
    FailedDrives,
    /// After the random run, four disks of a supernode come back old.
    Rollbacks,
    /// After the random run, blocks stay lost while the grid grows, drains nodes and collects garbage.
    LastingLoss,
    /// Before the random run comes another, with file systems that are kept full and errors that pass.
    Shortages,
    /// One more user, behind a link that is slow and keeps breaking. At the end, several share a far slower one.
    SlowLinks,
    /// One more attacker, who tries to make leaders decode, list and log far more than it sends.
    Greed,
    /// The margin is checked against the disks. After the random run, nodes are harmed for as long as it allows.
    Attrition,
    /// At the very end, coordinators miss a few nodes, and then nodes die while slots move. Backups must go on.
    Spares,
    /// Near the end, all disks fail to read their logs at once, and all nodes restart short of memory.
    ReadErrors,
    /// After that, the links from all coordinators to a node or two break one by one, and another node fails.
    BrokenLinks,
    /// In no ordinary plan. If asked for, each seed splits again and again, with delays that make the rescues race.
    Handovers,
    /// At the very end, a leader's disk hangs while an idle grid collects garbage.
    HungRounds,
    /// At the end, a second grid of small disks is filled, and then loses nodes, is drained, grows and collects.
    FullDisks,
    /// In no ordinary plan. If asked for, twelve nodes write into pages that cannot be read, and are drained meanwhile.
    BadPages,
    /// One more user, who keeps changing the domains' parity. After the random run all choose 8+4, and lose four nodes.
    Parity,
    /// Starved machines, slow disks and a slow registry.
    Stragglers,
    /// In no ordinary plan. If asked for, a seed's ordinary run has two releases, and may finish the upgrade at any moment.
    Upgrades,
    /// In no ordinary plan. If asked for, nodes of a few servers pause and restart in turn, and whole servers are lost.
    Servers,
}

impl Theme {
    /// Each theme with its share of the seeds. Where two set the same thing, the later one decides.
    const ALL: &[(Self, f64)] = &[
        (Self::Strain, 0.17),
        (Self::Growth, 0.17),
        (Self::SmallLimits, 0.2),
        (Self::Nights, 0.2),
        (Self::Tenants, 0.3),
        (Self::Hostile, 0.2),
        (Self::Outage, 0.12),
        (Self::WideTrees, 0.1),
        (Self::Registries, 0.12),
        (Self::Scarcity, 0.1),
    ];
}

#[derive(Debug)]
pub struct Plan {
    pub themes: Vec<Theme>,
    pub shape: Shape,
    /// The number of users with an administrator's token.
    pub users: usize,
    /// Further users, each with a token of its own and its own activities.
    pub tenants: Vec<(NewToken, Vec<Activity>)>,
    pub keys: usize,
    /// Drawn from with equal chances, so some are here more than once.
    pub activities: Vec<Activity>,
    pub faults: Vec<Fault>,
    /// The longest pause between two faults.
    pub fault_gap_ms: u64,
    pub random_run: Duration,
    /// This much is backed up as the random run begins, while no container is filled: enough for one split after
    /// another.
    pub flood_bytes: Option<usize>,
    /// It is written as the random run begins.
    pub wide_tree: Option<WideTree>,
    /// Whether, afterwards, more nodes are destroyed than the erasure code can make up for.
    pub disaster: bool,
}

impl Plan {
    pub fn of(seed: u64) -> Self {
        let dice = Dice::new(!seed);
        let mut plan = Self::draw(&dice);
        plan.themes.extend(Dice::new(seed ^ 0x01d_da7a).chance(0.12).then_some(Theme::OldData));
        let losses = Dice::new(seed ^ 0x10_55e5);
        plan.themes.extend([Theme::FailedDrives, Theme::Rollbacks].into_iter().filter(|_| losses.chance(0.06)));
        plan.themes.extend(Dice::new(seed ^ 0x5_407a9e).chance(0.08).then_some(Theme::Shortages));
        plan.themes.extend(Dice::new(seed ^ 0x5_1043).chance(0.1).then_some(Theme::SlowLinks));
        plan.themes.extend(Dice::new(seed ^ 0xa772_1710).chance(0.12).then_some(Theme::Attrition));
        plan.themes.extend(Dice::new(seed ^ 0x1a57_1055).chance(0.05).then_some(Theme::LastingLoss));
        plan.themes.extend(Dice::new(seed ^ 0xf011_d15c).chance(0.06).then_some(Theme::FullDisks));
        // These two bring many faults of their own, and keep only a few of the ordinary ones.
        if plan.has(Theme::Growth) {
            plan.faults.truncate(3);
        } else if plan.has(Theme::Strain) {
            plan.faults.truncate(4);
        }
        for theme in plan.themes.clone() {
            match theme {
                Theme::Strain => plan.add_strain(&dice),
                Theme::Growth => plan.add_growth(&dice),
                Theme::SmallLimits => plan.add_small_limits(&dice),
                Theme::Nights => plan.add_nights(&dice),
                Theme::Tenants => plan.add_tenants(&dice),
                Theme::Hostile => plan.add_attackers(&dice),
                Theme::Outage | Theme::OldData | Theme::Crowd | Theme::Leaderless | Theme::Attrition => {}
                Theme::FullDisks | Theme::Handovers | Theme::BadPages | Theme::Upgrades | Theme::Servers => {}
                Theme::Greed | Theme::ReadErrors | Theme::HungRounds => {}
                Theme::Shortages | Theme::Thief | Theme::Parity | Theme::Stragglers => {}
                Theme::WideTrees => plan.add_wide_trees(&dice),
                Theme::Registries => plan.add_careless_operator(&dice),
                Theme::Scarcity => plan.add_scarcity(&dice),
                Theme::SlowLinks | Theme::Spares | Theme::BrokenLinks => {}
                Theme::FailedDrives | Theme::Rollbacks | Theme::LastingLoss => {}
            }
        }
        plan.themes.extend(Dice::new(seed ^ 0xc0_20_3d).chance(0.08).then_some(Theme::Crowd));
        let greed = Dice::new(seed ^ 0x92_eed);
        if greed.chance(0.04) {
            let token = NewToken { role: Role::Append, ..any_token(&greed, "glutton".into()) };
            plan.tenants.push((token, Attack::GREEDY.iter().copied().map(Activity::Attack).collect()));
            plan.themes.push(Theme::Greed);
        }
        plan.themes.extend(Dice::new(seed ^ 0x2ead_e220).chance(0.06).then_some(Theme::ReadErrors));
        plan.themes.extend(Dice::new(seed ^ 0x7_41ef).chance(0.05).then_some(Theme::Thief));
        plan.themes.extend(Dice::new(seed ^ 0x4_a26e).chance(0.04).then_some(Theme::HungRounds));
        // With dice of its own, so that it takes nothing from the other themes.
        plan.themes.extend(Dice::new(seed ^ 0x1ead_e71e55).chance(0.12).then_some(Theme::Leaderless));
        plan.themes.extend(Dice::new(seed ^ 0x5_9a2e5).chance(0.12).then_some(Theme::Spares));
        plan.themes.extend(Dice::new(seed ^ 0xb20_4e17).chance(0.08).then_some(Theme::BrokenLinks));
        plan.themes.extend(Dice::new(seed ^ 0x8_a2d4).chance(0.1).then_some(Theme::Parity));
        if Dice::new(seed ^ 0x57_a27e).chance(0.1) {
            plan.faults.extend([Fault::Starvation, Fault::Starvation, Fault::SlowDisk, Fault::SlowRegistry]);
            plan.themes.push(Theme::Stragglers);
        }
        plan
    }

    pub fn has(&self, theme: Theme) -> bool {
        self.themes.contains(&theme)
    }

    /// The earlier run of [`Theme::Shortages`]. It is one of its own, so that the other run's faults are no rarer.
    pub fn of_shortages(&self, dice: &Dice) -> Self {
        let strikes = [ProcessFault::Kill, ProcessFault::PowerOff].map(Fault::Strike);
        let others = swarm(dice, &[&strikes[..], &[Fault::Ambush, Fault::Blackout, Fault::FullDisk]].concat());
        Self {
            themes: Vec::new(),
            shape: self.shape.clone(),
            users: dice.within(1..=3),
            activities: [swarm(dice, &Activity::ALL), vec![Activity::BackUp; 3]].concat(),
            faults: [others, vec![Fault::Shortage; 4]].concat(),
            fault_gap_ms: dice.scale(1_000..=4_000),
            random_run: dice.millis(8_000..=20_000),
            ..Self::draw(dice)
        }
    }

    /// The plan of [`Theme::Handovers`]. Every handover takes seconds there, so in an ordinary run it would make the
    /// other faults rarer.
    pub fn of_handovers(seed: u64) -> Self {
        let dice = Dice::new(seed ^ 0x4a2d_07e2);
        let mut plan = Self::draw(&dice);
        let split_at_bytes = dice.scale(3 << 10..=8 << 10);
        plan.shape.settings = Settings { split_at_bytes, slots_per_node: 0, ..plan.shape.settings };
        let others = [Fault::AddNodes, Fault::Drain, Fault::Strike(ProcessFault::Kill), Fault::StrikeCoordinator];
        Self {
            themes: vec![Theme::Handovers],
            activities: [plan.activities, vec![Activity::BackUp; 6]].concat(),
            faults: swarm(&dice, &others),
            fault_gap_ms: 16_000,
            random_run: dice.millis(30_000..=60_000),
            flood_bytes: Some(split_at_bytes as usize * dice.within(2..=5)),
            disaster: false,
            ..plan
        }
    }

    pub fn of_upgrades(seed: u64) -> Self {
        let mut plan = Self::of(seed);
        // The second grid has only one release.
        plan.themes.retain(|theme| *theme != Theme::FullDisks);
        plan.themes.push(Theme::Upgrades);
        plan.shape.begins_on_the_old_release = true;
        plan
    }

    fn add_strain(&mut self, dice: &Dice) {
        let settings = &mut self.shape.settings;
        settings.container_bytes = dice.scale(2 << 10..=6 << 10);
        // One supernode has more to compact, and only several can blame more than three nodes at once.
        settings.slots_per_node = if dice.chance(0.6) { 0 } else { 3 };
        settings.split_at_bytes = Settings::default().split_at_bytes;
        self.faults.extend([[Fault::TornDirectWrite, Fault::GeneralStall]; 3].concat());
        self.faults.push(Fault::AmbushGrowth);
        self.fault_gap_ms = dice.scale(2_000..=8_000);
        self.activities.extend([Activity::BackUp; 6]);
        (self.users, self.keys) = (dice.within(3..=4), 8);
    }

    fn add_growth(&mut self, dice: &Dice) {
        let settings = &mut self.shape.settings;
        settings.split_at_bytes = dice.scale(3 << 10..=10 << 10);
        settings.epoch_every = dice.millis(500..=4_000);
        settings.slots_per_node = 0;
        self.flood_bytes = Some(settings.split_at_bytes as usize * dice.within(2..=5));
        self.faults.extend([Fault::AmbushGrowth; 5]);
        self.faults.extend([Fault::HeldFills, Fault::HeldFills, Fault::AddNodes, Fault::Drain]);
        self.fault_gap_ms = dice.scale(1_000..=6_000);
        self.activities.extend([Activity::BackUp, Activity::Replace]);
    }

    fn add_small_limits(&mut self, dice: &Dice) {
        self.shape.limits = Limits {
            piece_bytes: dice.scale(128..=2 << 10) as usize,
            batch_bytes: dice.scale(1 << 10..=32 << 10) as usize,
            segment_bytes: dice.scale(4 << 10..=256 << 10),
            log_backlog_bytes: dice.scale(256..=4 << 10),
            spill_after_bytes: dice.scale(64..=4 << 10) as usize,
            write_window_bytes: dice.scale(16 << 10..=1 << 20) as usize,
            ..self.shape.limits
        };
        self.shape.settings.checkpoint_after_bytes = dice.scale(512..=2 << 10);
        self.faults.extend([Fault::HeldCheckpoints; 2]);
        self.activities.extend([Activity::BackUp; 3]);
    }

    fn add_nights(&mut self, dice: &Dice) {
        let settings = &mut self.shape.settings;
        settings.placement = if dice.chance(0.5) { Placement::Exact } else { Placement::Grouped };
        // A threshold that suits the other data would make dozens of supernodes.
        settings.split_at_bytes = settings.split_at_bytes.max(dice.scale(12 << 10..=40 << 10));
        self.shape.window_bytes = dice.scale(6 << 10..=48 << 10) as usize;
        let nights = swarm(dice, &[false, true]).into_iter().map(|is_dated| Activity::Night { is_dated });
        self.activities.extend(Vec::from_iter(nights.cycle().take(self.activities.len())));
        self.keys = self.keys.min(3);
        self.disaster |= dice.chance(0.2);
    }

    fn add_tenants(&mut self, dice: &Dice) {
        self.activities.extend(swarm(dice, &AccessActivity::ALL).into_iter().map(Activity::Access));
        for number in 0..dice.within(2..=4) {
            let mut activities = self.activities.clone();
            activities.extend(swarm(dice, &AccessActivity::ALL).into_iter().map(Activity::Access));
            self.tenants.push((any_token(dice, format!("tenant{number}")), activities));
        }
    }

    fn add_attackers(&mut self, dice: &Dice) {
        for number in 0..dice.within(1..=2) {
            let role = if dice.chance(0.5) { Role::Append } else { Role::Write };
            let token = NewToken { role, ..any_token(dice, format!("attacker{number}")) };
            self.tenants.push((token, swarm(dice, Attack::ALL).into_iter().map(Activity::Attack).collect()));
        }
    }

    fn add_wide_trees(&mut self, dice: &Dice) {
        self.shape.limits.spill_after_bytes = dice.scale(256..=32 << 10) as usize;
        // Children count towards splits, and a threshold that suits the other data would make dozens of supernodes.
        self.shape.settings.split_at_bytes = dice.scale(64 << 10..=1 << 20);
        self.wide_tree = Some(WideTree::draw(dice));
    }

    fn add_careless_operator(&mut self, dice: &Dice) {
        let mishaps = [Fault::OldRegistry, Fault::CarelessRebuild, Fault::SecondRegistry, Fault::LostRegistry];
        if dice.chance(0.15) {
            // Room for each of two coordinators to have 12 nodes.
            (self.shape.nodes, self.shape.settings.slots_per_node) = (dice.within(26..=34), dice.within(0..=1));
        }
        self.faults.truncate(8);
        self.faults.extend(swarm(dice, &mishaps));
        self.faults.extend(&mishaps[..3]);
        self.faults.extend([Fault::Strike(ProcessFault::Kill), Fault::StrikeCoordinator]);
        self.fault_gap_ms = dice.scale(1_000..=6_000);
    }

    fn add_scarcity(&mut self, dice: &Dice) {
        self.shape.hardware = Some(Hardware {
            cores: dice.within(1..=2),
            message_time: Duration::from_micros(dice.scale(20..=1_000)),
            copy_bytes_per_second: dice.scale(128 << 10..=4 << 20),
            coding_bytes_per_second: dice.scale(16 << 10..=1 << 20),
            link_bytes_per_second: dice.scale(256 << 10..=4 << 20),
            disk_iops: dice.scale(50..=500),
            disk_bytes_per_second: dice.scale(128 << 10..=4 << 20),
            has_exact_disk_times: false,
        });
        self.activities.extend([Activity::BackUp; 3]);
        self.users = dice.within(4..=8);
    }

    fn draw(dice: &Dice) -> Self {
        let usual = Settings::default();
        let settings = Settings {
            placement: usual.placement,
            split_at_bytes: if dice.chance(0.5) { dice.scale(6 << 10..=40 << 10) } else { usual.split_at_bytes },
            slots_per_node: dice.within(1..=3),
            rebuild_after: dice.millis(500..=20_000),
            epoch_every: if dice.chance(0.7) { dice.millis(500..=8_000) } else { usual.epoch_every },
            postpone_at_most: dice.millis(500..=10_000),
            scrub_every: if dice.chance(0.2) { dice.millis(10_000..=60_000) } else { usual.scrub_every },
            budget_bytes_per_second: dice.scale(256 << 10..=usual.budget_bytes_per_second),
            container_bytes: dice.scale(1 << 10..=64 << 10),
            checkpoint_after_bytes: dice.scale(1 << 10..=64 << 10),
        };
        let shape = Shape {
            nodes: if dice.chance(0.05) { dice.within(18..=26) } else { dice.within(12..=17) },
            most_disks: dice.within(1..=3),
            racks: dice.within(1..=5),
            coordinators: dice.within(1..=3),
            settings,
            limits: Limits {
                hint_from_bytes: 1 << 10,
                stripe_from_bytes: 8 << 10,
                stripe_after: Duration::ZERO,
                ..Shape::default().limits
            },
            ..Shape::default()
        };
        let mut activities = swarm(dice, &Activity::ALL);
        activities.extend([Activity::BackUp, Activity::Restore]);
        Self {
            themes: Theme::ALL.iter().filter_map(|&(theme, share)| dice.chance(share).then_some(theme)).collect(),
            shape,
            users: dice.within(1..=4),
            tenants: Vec::new(),
            keys: dice.scale(1..=8) as usize,
            activities,
            faults: swarm(dice, &Fault::ALL),
            fault_gap_ms: dice.scale(1_000..=16_000),
            random_run: dice.millis(8_000..=40_000),
            flood_bytes: None,
            wide_tree: None,
            disaster: dice.chance(0.08),
        }
    }
}

fn swarm<T: Copy>(dice: &Dice, all: &[T]) -> Vec<T> {
    let chosen = dice.several(dice.within(1..=all.len()), all.iter().copied());
    chosen.into_iter().flat_map(|item| vec![item; dice.scale(1..=3) as usize]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_range_of_seeds_has_every_theme_alone_and_with_each_other() {
        for start in [0, 1_000_000, 2_000_000, u64::MAX - 2_000] {
            let plans: Vec<_> = (start..start + 2_000).map(Plan::of).collect();
            assert!(plans.iter().any(|plan| plan.themes.is_empty()));
            for &(one, _) in Theme::ALL {
                assert!(plans.iter().any(|plan| plan.themes == [one]), "{one:?} from {start}");
                for &(other, _) in Theme::ALL {
                    assert!(plans.iter().any(|plan| plan.has(one) && plan.has(other)), "{one:?}, {other:?}");
                }
            }
        }
    }
}
