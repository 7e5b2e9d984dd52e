//! The rules of placement hold at each step of random lives of random grids, and those come to rest.
//! `GRIDVAULT_PLACEMENT_SEEDS=A..B` runs other seeds.

use super::{
    world::{REBUILD_AFTER, World},
    *,
};
use crate::map::Slot;

const SEEDS: u64 = 40;
const LIMIT: usize = 3;

struct Dice(u64);

impl Dice {
    fn within(&mut self, range: std::ops::RangeInclusive<u64>) -> u64 {
        self.0 = xxhash_rust::xxh3::xxh3_64(&self.0.to_le_bytes());
        range.start() + self.0 % (range.end() - range.start() + 1)
    }

    fn node(&mut self, world: &World) -> NodeId {
        *world.grid.up.keys().nth(self.within(0..=world.grid.up.len() as u64 - 1) as usize).unwrap()
    }
}

/// Draws servers, whose nodes are alike.
struct Supplier {
    hosts: u64,
    racks: u64,
    nodes_per_host: std::ops::RangeInclusive<u64>,
    largest: u64,
}

impl Supplier {
    fn server(&mut self, dice: &mut Dice) -> Vec<NodeReport> {
        self.hosts += 1;
        let (disks, size) = (dice.within(1..=3), dice.within(4..=4 * self.largest) * TB / 4);
        let nodes = (0..dice.within(self.nodes_per_host.clone())).map(|number| {
            let mut report = node(100 * self.hosts + number, self.hosts % self.racks, size / disks);
            let disk = report.disks[0];
            report.disks = (0..disks).map(|index| DiskReport { id: DiskId(10 * disk.id.0 + index), ..disk }).collect();
            report.info.host = format!("h{}", self.hosts);
            report
        });
        nodes.collect()
    }
}

/// A grid of 4 to 30 hosts that is up to 90% full.
fn draw(dice: &mut Dice) -> (World, Supplier, u64) {
    let hosts = if dice.within(0..=2) > 0 { dice.within(4..=6) } else { dice.within(7..=30) };
    let fewest = 13u64.div_ceil(hosts);
    let (nodes_per_host, largest) = (fewest..=fewest + dice.within(0..=24 / hosts), dice.within(1..=4));
    let mut supplier = Supplier { hosts: 0, racks: dice.within(1..=6), nodes_per_host, largest };
    let mut world = World::new(dice.within(2..=12) as u32, (0..hosts).flat_map(|_| supplier.server(dice)).collect());
    let (night, percent) = (world.grid.status().usable_bytes() / SLOTS as u64 / 100, dice.within(5..=90));
    let is_fuller = |disk: &DiskReport| 100 * disk.used_bytes > percent * disk.capacity_bytes;
    while !world.grid.up.values().flat_map(|it| &it.disks).any(is_fuller) {
        world.write(2 * night);
    }
    (world, supplier, night)
}

fn places(map: &Map, level: usize, nodes: impl Iterator<Item = NodeId>) -> BTreeMap<&str, usize> {
    let mut places = BTreeMap::new();
    for info in nodes.map(|node| &map.nodes[&node].info) {
        *places.entry([&info.host, &info.rack][level].as_str()).or_default() += 1;
    }
    places
}

fn excess(map: &Map, level: usize, slots: &[Slot]) -> usize {
    let owners = slots.iter().map(|slot| slot.owner.node);
    places(map, level, owners).into_values().map(|slots| slots.saturating_sub(LIMIT)).sum()
}

/// Whether the active nodes among these have three slots a place for the grid's data, and so much `more`.
fn allow_the_limit(world: &World, level: usize, nodes: impl Iterator<Item = NodeId>, more: f64) -> bool {
    let (map, mut slots) = (&world.grid.map, BTreeMap::<&str, f64>::new());
    let slot_bytes = more * world.containers.values().flatten().map(|it| it.bytes as f64).sum::<f64>();
    for member in nodes.filter(|node| map.is_active(*node)).map(|node| &map.nodes[&node]) {
        let share = member.disks.values().sum::<u64>() as f64 / slot_bytes;
        *slots.entry([&member.info.host, &member.info.rack][level].as_str()).or_default() += share.min(1.0);
    }
    slots.into_values().map(|slots| slots.min(LIMIT as f64)).sum::<f64>() >= SLOTS as f64
}

/// One step of the coordinator and the leaders, with the checks that hold after each part of it.
fn step(world: &mut World) {
    let before = world.grid.map.clone();
    world.fail_over();
    assert_homes_stay(world, &before, |_| false);
    assert_stand_ins_are_spread(world);
    assert_backups_stop_only_without_room(world);

    let before = world.grid.map.clone();
    world.repair();
    assert_homes_stay(world, &before, |home| world.is_overdue(home));

    let before = world.grid.map.clone();
    world.rebalance();
    let map = &world.grid.map;
    for level in (0..2).filter(|level| allow_the_limit(world, *level, world.grid.up.keys().copied(), 1.01)) {
        for old in before.supernodes.values() {
            let is_no_worse = |new: &Supernode| excess(map, level, &new.slots) <= excess(map, level, &old.slots);
            assert!(map.descendants(old.prefix).all(is_no_worse), "a plan has crowded {:?}", old.prefix);
        }
    }
    for supernode in map.supernodes.values() {
        let owners = BTreeSet::from_iter(supernode.slots.iter().map(|slot| slot.owner.node));
        let homes = BTreeSet::from_iter(supernode.slots.iter().map(|slot| slot.home().node));
        assert_eq!((owners.len(), homes.len()), (SLOTS, SLOTS), "a node has two slots of {supernode:?}");
    }
}

fn assert_homes_stay(world: &World, before: &Map, may_change: impl Fn(Holder) -> bool) {
    for (old, new) in before.slots().zip(world.grid.map.slots()) {
        assert!(old.home() == new.home() || may_change(old.home()), "{old:?} has become {new:?}");
    }
}

/// No stand-in is in a place with over three slots while another node could do its work.
fn assert_stand_ins_are_spread(world: &World) {
    let (map, up) = (&world.grid.map, &world.grid.up);
    for supernode in map.supernodes.values() {
        let owners = || supernode.slots.iter().map(|slot| slot.owner.node);
        let counts = |node: NodeId| {
            let info = &map.nodes[&node].info;
            [0, 1].map(|level| {
                let count = places(map, level, owners()).get([&info.host, &info.rack][level].as_str()).copied();
                count.filter(|_| allow_the_limit(world, level, up.keys().copied(), 1.01)).unwrap_or(0)
            })
        };
        let is_free =
            |node: &NodeId| supernode.slots.iter().all(|it| it.owner.node != *node && it.home().node != *node);
        let mut spares = up.iter().filter(|(node, it)| map.is_active(**node) && it.disks.iter().any(|it| !it.full));
        let mut stand_ins = supernode.slots.iter().filter(|slot| slot.absent_owner.is_some());
        if stand_ins.any(|slot| counts(slot.owner.node).iter().any(|count| *count > LIMIT)) {
            let better = spares.find(|(node, _)| is_free(node) && counts(**node).iter().all(|count| *count < LIMIT));
            assert_eq!(better.map(|(node, _)| node), None, "{supernode:?}");
        }
    }
}

/// A supernode that waits only for one full owner has no other node that is trusted, has ample room, and keeps the limits.
fn assert_backups_stop_only_without_room(world: &World) {
    let (map, health_view) = (&world.grid.map, world.grid.health_view());
    let layout = Layout::new(map, &health_view);
    for supernode in map.supernodes.values().filter(|it| health_view.all_serve(&it.slots)) {
        let is_full = |slot: &&Slot| health_view.disk(slot.owner).is_some_and(|disk| disk.full);
        let [full] = Vec::from_iter(supernode.slots.iter().filter(is_full))[..] else { continue };
        let others = || supernode.slots.iter().filter(|slot| *slot != full);
        let could_stand_in = |(holder, disk): &(&Holder, &layout::Disk)| {
            let is_spread = |level: usize| {
                let place = |node: NodeId| [&map.nodes[&node].info.host, &map.nodes[&node].info.rack][level];
                let is_beside =
                    |it: &&Slot| [it.owner, it.home()].iter().any(|it| place(it.node) == place(holder.node));
                others().filter(is_beside).count() < LIMIT
            };
            health_view.is_trusted(**holder)
                && map.is_active(holder.node)
                && disk.stays_below(0.85, 0)
                && others().all(|slot| slot.owner.node != holder.node && slot.home().node != holder.node)
                && (0..2).all(is_spread)
        };
        assert_eq!(layout.disks.iter().find(could_stand_in).map(|(holder, _)| holder), None, "{supernode:?}");
    }
}

fn come_to_rest(world: &mut World) {
    let mut quiet = 0;
    for _ in 0..600 {
        let before = (world.grid.map.supernodes.clone(), world.copied_bytes);
        step(world);
        quiet = if before == (world.grid.map.supernodes.clone(), world.copied_bytes) { quiet + 1 } else { 0 };
        if quiet > REBUILD_AFTER || (quiet > 0 && world.grid.status().settled) {
            return;
        }
    }
    for _ in 0..8 {
        eprintln!("{:?}", plan(&world.grid.map, &world.grid.health_view()).moves);
        step(world);
    }
    panic!("the grid does not come to rest: {}", describe(world));
}

/// The disks, the slots that have changed hands, and the plan.
fn describe(world: &World) -> String {
    let (map, health_view) = (&world.grid.map, world.grid.health_view());
    let layout = Layout::new(map, &health_view);
    let disks = layout.disks.iter().map(|(holder, disk)| {
        let (info, load) = (&map.nodes[&holder.node].info, disk.load_with(0.0) / layout.mean_load);
        let (fullness, layout::Disk { draining, works, .. }) = (disk.fullness_with(0), disk);
        format!(
            "{} {} {}: load {load:.2}, full {fullness:.2}, {draining}, {works}",
            holder.disk.0, info.host, info.rack
        )
    });
    let slots = map.supernodes.values().flat_map(|it| it.slots.iter().map(|slot| (it.prefix, slot)));
    let slots = slots.filter(|(_, slot)| !slot.previous_owners.is_empty()).map(|(prefix, slot)| {
        format!("{prefix:?} {:?}, home {}", Vec::from_iter(slot.holders().map(|it| it.disk.0)), slot.home().disk.0)
    });
    Vec::from_iter(disks.chain(slots).chain([format!("{:?}", plan(map, &health_view))])).join("\n")
}

fn for_each_seed(life: impl Fn(&mut Dice)) {
    let has_failed = |seed: &u64| {
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| life(&mut Dice(*seed))))
            .inspect_err(|_| eprintln!("that was seed {seed}"))
            .is_err()
    };
    let asked = std::env::var("GRIDVAULT_PLACEMENT_SEEDS").ok();
    let asked = asked.as_ref().and_then(|it| it.split_once("..")).map(|(a, b)| a.parse().unwrap()..b.parse().unwrap());
    assert_eq!(Vec::from_iter(asked.unwrap_or(0..SEEDS).filter(has_failed)), [0; 0]);
}

#[test]
fn r12_a_grid_keeps_its_spread_through_pauses_deaths_full_disks_growth_and_drains_and_comes_to_rest() {
    for_each_seed(|dice| {
        let (mut world, mut supplier, night) = draw(dice);
        let mut deaths = dice.within(0..=2);
        for _ in 0..30 {
            let node = dice.node(&world);
            let is_short = world.grid.status().supernodes.iter().any(|it| it.fragments < 11);
            match dice.within(0..=24) {
                0..=7 if !is_short => world.take_away(node, dice.within(1..=4) as u32),
                8 if deaths > 0 && !is_short => {
                    deaths -= 1;
                    world.take_away(node, u32::MAX);
                }
                9 => world.grid.add(supplier.server(dice)),
                10 => {
                    let (name, health_view) = (world.grid.up[&node].info.name.clone(), world.grid.health_view());
                    drop(drain_if_there_is_room(&mut world.grid.map, &health_view, &name));
                }
                11 => {
                    let disk = world.grid.up[&node].disks[0];
                    world.strays.insert(Holder { node, disk: disk.id }, disk.capacity_bytes * dice.within(0..=4) / 4);
                }
                _ => {}
            }
            step(&mut world);
            world.write(night / 8);
        }
        come_to_rest(&mut world);

        let (status, up) = (world.grid.status(), || world.grid.up.keys().copied());
        assert!(
            status.settled || status.obstacle.is_some(),
            "it is at rest, and does not say why: {}",
            describe(&world)
        );
        for (level, margin) in [status.margin.hosts, status.margin.racks].into_iter().enumerate() {
            let members = world.grid.map.nodes.keys().copied();
            assert!(margin > 0 || !status.settled || !allow_the_limit(&world, level, members, 1.01));
            if world.strays.is_empty() && allow_the_limit(&world, level, up(), 1.5) {
                assert!(margin > 0, "no margin at level {level}, with the obstacle {:?}", status.obstacle);
            }
        }
    });
}

#[test]
fn r12_pauses_in_turn_move_no_home_and_no_more_than_was_written_meanwhile() {
    for_each_seed(|dice| {
        let (mut world, _, night) = draw(dice);
        come_to_rest(&mut world);
        let before = world.grid.map.clone();
        (world.written_bytes, world.copied_bytes) = (0, 0);
        for _ in 0..16 {
            let (node, steps) = (dice.node(&world), dice.within(2..=3) as u32);
            world.take_away(node, steps);
            for _ in 1..steps {
                world.fail_over();
                let has_full_disks = world.grid.up.values().flat_map(|it| &it.disks).any(|disk| disk.full);
                assert!(world.write(night / 100) || has_full_disks, "one node is away, and a backup is refused");
                assert_stand_ins_are_spread(&world);
                world.repair();
            }
        }
        for _ in 0..REBUILD_AFTER {
            world.fail_over();
            world.repair();
        }
        assert_homes_stay(&world, &before, |_| false);
        assert!(world.grid.map.slots().all(|slot| slot.absent_owner.is_none()));
        assert!(world.copied_bytes <= world.written_bytes / 3);
    });
}
