//! A node that is silent is told from one that is late, and from the one that cannot hear it.

use std::time::Duration;

use gridvault_api::{AdminCommand, Error, Gateway, Key, NewBlock, Pace, QueryIntent};
use gridvault_block::{Address, Block, Compressed, Salt};
use gridvault_protocol::{detector::timeouts::STUCK, map::Slot};
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    control::SavedMap,
    leader::Write,
    peer::{Append, Fill, ReadFragments},
};

const TICK: Duration = Duration::from_millis(100);
/// In virtual time. It leaves a client the time to try another gateway within 3 s.
const LIMIT: Duration = Duration::from_millis(2600);

fn grid_of_four_supernodes(seed: u64) -> SimGrid {
    let mut shape = Shape::default();
    shape.settings.slots_per_node = 3;
    SimGrid::new(seed, shape)
}

fn terms(grid: &SimGrid) -> u64 {
    grid.map().supernodes.values().map(|supernode| supernode.term.0).sum()
}

fn leaf(grid: &SimGrid) -> NewBlock {
    let data = grid.data(500);
    let address = Block::leaf(data.clone()).address(Salt::default());
    NewBlock { address, children: Vec::new(), compressed: Compressed::raw(data) }
}

fn time_to_fail<T>(grid: &SimGrid, node: &str, call: impl AsyncFnOnce(&dyn Gateway) -> Result<T, Error>) -> Duration {
    let timed = grid.call(node, async |gateway| {
        let began = tokio::time::Instant::now();
        assert!(call(gateway).await.is_err());
        Ok(began.elapsed())
    });
    timed.unwrap()
}

/// Begins a backup at each tick, for so many or until it is `done`. Returns how many ticks that took.
fn under_load(grid: &SimGrid, name: &str, ticks: usize, done: impl Fn() -> bool) -> usize {
    let begin = |tick| {
        drop(grid.begin_timed_back_up(&format!("{name}{tick}")));
        grid.wait(TICK);
    };
    (0..ticks).take_while(|_| !done()).map(begin).count()
}

#[test]
fn timeout_is_stretched_for_the_late_and_not_for_the_frozen() {
    let grid = grid_of_four_supernodes(1);
    let before = terms(&grid);
    grid.congest(600);
    under_load(&grid, "late", 120, || false);
    assert_eq!(terms(&grid), before);

    let victim = &grid.peers()[..1];
    grid.strike(victim, ProcessFault::Freeze);
    // Stretched, the wait alone would be 8 s. Of these 6, finding the term's end takes two round trips of 1 s.
    assert!(under_load(&grid, "frozen", 100, || !grid.peers().contains(&victim[0])) < 60);
}

#[test]
fn a_grid_whose_answers_all_turn_late_at_once_is_not_given_up() {
    let grid = grid_of_four_supernodes(2);
    grid.congest(2000);
    grid.wait(Duration::from_secs(30));
    assert!(grid.status().coordinator.is_some());
}

#[test]
fn a_leader_that_only_the_coordinator_reaches_is_replaced_though_it_has_nothing_to_write() {
    let grid = SimGrid::new(3, Shape::default());
    let leader = &grid.peers()[..1];
    grid.cut(leader, &grid.nodes());
    let key: Key = "monday".parse().unwrap();
    let gateways = grid.nodes().into_iter().filter(|node| *node != leader[0]);
    let lookups: Vec<_> = gateways.take(4).map(|node| grid.begin_look_up_at(&node, &key)).collect();
    for lookup in lookups {
        assert!(matches!(grid.finish(lookup), Err(Error::NotFound(_))));
    }
}

#[test]
fn a_node_that_is_found_to_be_cut_off_is_replaced_in_idle_supernodes_too() {
    let grid = grid_of_four_supernodes(8);
    let leader = &grid.peers()[..1];
    let node = grid.supernode().leading_slot().owner.node;
    let slots =
        || grid.map().supernodes.values().filter(|it| it.slots.iter().any(|slot| slot.owner.node == node)).count();
    assert!(slots() > 1);
    grid.cut(leader, &grid.nodes());
    let mut keys = (0..).map(|number| format!("key{number}").parse::<Key>().unwrap());
    let key = keys.find(|key| grid.supernode().prefix.contains(&key.address())).unwrap();
    grid.nodes().iter().for_each(|gateway| drop(grid.begin_look_up_at(gateway, &key)));
    grid.wait(LIMIT);
    assert_eq!(slots(), 0);
}

#[test]
fn three_nodes_that_are_cut_off_together_depose_no_other_leader() {
    let grid = grid_of_four_supernodes(4);
    let leaders = || grid.map().supernodes.values().map(|it| it.leading_slot().owner).collect::<Vec<_>>();
    let (before, map) = (leaders(), grid.map());
    let leads = |node: &String| before.iter().any(|leader| map.nodes[&leader.node].info.name == *node);
    let island: Vec<_> = grid.nodes().into_iter().filter(|node| !leads(node)).take(3).collect();
    let mainland: Vec<_> = grid.nodes().into_iter().filter(|node| !island.contains(node)).collect();
    grid.cut(&island, &mainland);
    under_load(&grid, "backup", 100, || false);
    assert_eq!(leaders(), before);
}

#[test]
fn a_gateway_that_is_cut_off_sends_its_clients_on_after_one_wait() {
    let grid = SimGrid::new(5, Shape::default());
    let gateway = &grid.peers()[5..6];
    grid.cut(gateway, &grid.nodes());
    // These end the term meanwhile, since the gateway is a peer too.
    under_load(&grid, "backup", 3, || false);
    assert!(
        time_to_fail(&grid, &gateway[0], async |gateway| gateway
            .query(vec![Address([7; 32])], QueryIntent::Find)
            .await)
            < LIMIT
    );
    assert!(!grid.peers().contains(&gateway[0]));
}

#[test]
fn a_leader_that_is_cut_off_from_everybody_does_not_keep_the_writes_of_its_own_gateway() {
    let grid = SimGrid::new(6, Shape::default());
    let (leader, block) = (&grid.peers()[..1], leaf(&grid));
    grid.cut(leader, &[grid.nodes(), grid.coordinators()].concat());
    assert!(time_to_fail(&grid, &leader[0], async |gateway| gateway.write(vec![block], Pace::Prompt).await) < LIMIT);
}

#[test]
fn a_call_that_shares_the_end_of_one_ping_does_not_wait_for_all_of_the_next() {
    let grid = SimGrid::new(7, Shape::default());
    let gateway = grid.nodes().into_iter().find(|node| !grid.peers().contains(node)).unwrap();
    grid.cut(std::slice::from_ref(&gateway), &grid.nodes());
    drop(grid.begin_look_up_at(&gateway, &"monday".parse().unwrap()));
    grid.wait(4 * TICK);
    assert!(
        time_to_fail(&grid, &gateway, async |gateway| gateway.query(vec![Address([7; 32])], QueryIntent::Find).await)
            < LIMIT
    );
}

#[test]
fn headway_with_other_supernodes_does_not_keep_a_client_at_a_leader_that_is_cut_off() {
    let grid = grid_of_four_supernodes(9);
    let (map, mut peers) = (grid.map(), grid.peers());
    let leader = [peers.remove(0)];
    peers.retain(|peer| map.supernodes.values().all(|it| map.nodes[&it.leading_slot().owner.node].info.name != *peer));
    grid.hold(Leg::Request, |_, _: SavedMap| true);
    grid.cut(&leader, &grid.coordinators());
    let term = grid.supernode().term;
    grid.hold(Leg::Request, move |to, Append { shard, .. }| {
        shard.prefix.contains(&Address([0; 32])) && shard.term == term && peers.iter().any(|peer| peer == to)
    });
    let blocks = (0..32).map(|_| leaf(&grid)).collect();
    assert!(time_to_fail(&grid, &leader[0], async |gateway| gateway.write(blocks, Pace::Prompt).await) < LIMIT);
}

#[test]
fn a_gateway_that_reaches_too_few_peers_sends_its_readers_on_after_one_wait() {
    // The leader, another peer, and a node that is neither. Each for one block, and for as many as a restore reads.
    for (place, blocks, cut_from) in [(0, 1, 16), (0, 40, 16), (5, 1, 16), (15, 1, 16), (15, 40, 4), (5, 1, 4)] {
        let grid = SimGrid::new(10, Shape::default());
        let address = grid.first_leaf(&grid.back_up("monday", &grid.data(5000)));
        let mut nodes = grid.peers();
        nodes.extend(grid.nodes().into_iter().filter(|node| !grid.peers().contains(node)));
        let gateway = [nodes.remove(place)];
        grid.strike(&grid.coordinators(), ProcessFault::Kill);
        grid.mute(&gateway, &nodes[..cut_from.min(nodes.len())]);
        for _ in 0..2 {
            let time = time_to_fail(&grid, &gateway[0], async |gateway| {
                gateway.read(vec![address; blocks], &|_| Ok(())).await
            });
            assert!(time < LIMIT, "{time:?} at {place}, for {blocks} blocks");
        }
    }
}

#[test]
fn empty_stand_ins_do_not_keep_a_reader_at_a_gateway_that_cannot_reach_their_previous_owners() {
    let grid = SimGrid::new(11, Shape { nodes: 20, ..Shape::default() });
    let (address, peers) = (grid.first_leaf(&grid.back_up("monday", &grid.data(5000))), grid.peers());
    grid.settle();
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.execute(AdminCommand::Drain { node: peers[1].clone() });
    grid.wait_for_map(|_| !grid.peers().contains(&peers[1]));
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.cut(&peers[11..], &peers[1..5]);
    let time = time_to_fail(&grid, &peers[11], async |gateway| gateway.read(vec![address; 40], &|_| Ok(())).await);
    assert!(time < 2 * LIMIT, "{time:?}");
}

#[test]
fn a_read_waits_for_slow_disks_and_for_a_saturated_network() {
    let grid = SimGrid::new(12, Shape::default());
    let (address, gateway) = (grid.first_leaf(&grid.back_up("monday", &grid.data(5000))), &grid.peers()[5]);
    grid.hold(Leg::Reply, |_, _: ReadFragments| true);
    let read = grid.begin_read_at(gateway, vec![address; 40]);
    grid.wait(Duration::from_secs(20));
    grid.let_go();
    assert!(grid.finish(read).is_ok());

    grid.congest(1500);
    grid.wait(Duration::from_secs(20));
    for _ in 0..10 {
        assert!(grid.finish(grid.begin_read_at(gateway, vec![address; 40])).is_ok());
    }
}

#[test]
fn a_gateway_that_is_cut_off_does_not_accuse_every_peer_that_its_readers_miss() {
    let grid = SimGrid::new(13, Shape::default());
    let address = grid.first_leaf(&grid.back_up("monday", &grid.data(5000)));
    let gateway = grid.nodes().into_iter().find(|node| !grid.peers().contains(node)).unwrap();
    let before = terms(&grid);
    grid.cut(std::slice::from_ref(&gateway), &grid.peers()[1..]);
    for _ in 0..50 {
        drop(grid.begin_read_at(&gateway, vec![address]));
        grid.wait(TICK);
        assert_eq!(terms(&grid), before);
    }
}

#[test]
fn a_write_is_not_sent_again_long_after_the_last_answer() {
    let grid = grid_of_four_supernodes(14);
    grid.hold(Leg::Request, |_, write: Write| write.leader.prefix.contains(&Address([0; 32])));
    let blocks = (0..32).map(|_| leaf(&grid)).collect();
    let time = time_to_fail(&grid, &grid.nodes()[0], async |gateway| gateway.write(blocks, Pace::Prompt).await);
    assert!(time < Duration::from_secs(35), "it waited for a second attempt too: {time:?}");
}

#[test]
fn leaders_move_away_from_a_partial_partition_between_a_few_nodes_and_do_not_wait_as_in_a_general_stall() {
    let mut shape = Shape { nodes: 24, ..Shape::default() };
    shape.settings.slots_per_node = 12;
    let grid = SimGrid::new(0, shape);
    let nodes = grid.nodes();
    let (these, those) = (&nodes[..2], &nodes[2..7]);
    grid.cut(these, those);
    grid.strike(&nodes[23..], ProcessFault::PowerOff);
    under_load(&grid, "backup", 90, || false);

    let map = grid.map();
    let is_among = |side: &[String], slot: &Slot| side.contains(&map.nodes[&slot.owner.node].info.name);
    for supernode in map.supernodes.values() {
        for (near, far) in [(these, those), (those, these)] {
            let is_parted =
                is_among(near, supernode.leading_slot()) && supernode.slots.iter().any(|it| is_among(far, it));
            assert!(!is_parted, "the leader of {:?} still cannot reach all its peers", supernode.prefix);
        }
    }
}

#[test]
fn a_node_that_is_cut_off_from_all_is_no_partial_partition_and_costs_no_other_leader_its_place() {
    let mut shape = Shape { nodes: 24, ..Shape::default() };
    shape.settings.slots_per_node = 12;
    let grid = SimGrid::new(0, shape);
    let (nodes, before) = (grid.nodes(), grid.map());
    let (island, dead) = (&nodes[..1], &nodes[23..]);
    grid.cut(island, &nodes);
    // Its gateway misses every leader, and half of the other gateways miss it.
    for (gateway, number) in nodes[..12].iter().flat_map(|node| (0..100).map(move |number| (node, number))) {
        drop(grid.begin_look_up_at(gateway, &format!("key{number}").parse().unwrap()));
    }
    grid.wait(Duration::from_secs(10));
    grid.strike(dead, ProcessFault::PowerOff);
    grid.wait(Duration::from_secs(5));

    let after = grid.map();
    let deposed = before.supernodes.values().filter(|old| {
        let leader = old.leading_slot().owner;
        let name = &before.nodes[&leader.node].info.name;
        !island.contains(name) && !dead.contains(name) && after.supernodes[&old.prefix].leading_slot().owner != leader
    });
    assert_eq!(deposed.count(), 0);
}

#[test]
fn a_root_waits_for_the_clocks_of_a_saturated_grid() {
    let grid = SimGrid::new(2, Shape::default());
    grid.congest(1500);
    grid.wait(Duration::from_secs(30));
    grid.finish(grid.begin_timed_back_up("monday"));
}

#[test]
fn nodes_that_no_other_reaches_are_replaced_though_three_slots_are_behind() {
    let mut shape = Shape { nodes: 24, ..Shape::default() };
    shape.settings.slots_per_node = 4;
    let grid = SimGrid::new(0, shape);
    let nodes = grid.nodes();
    // The stand-ins for each island are still there when the next is cut off.
    for island in nodes.chunks(3).take(3) {
        let mainland: Vec<_> = nodes.iter().filter(|node| !island.contains(node)).cloned().collect();
        grid.cut(island, &mainland);
        let is_routed_around = || {
            let map = grid.map();
            !map.slots().any(|slot| island.contains(&map.nodes[&slot.owner.node].info.name))
        };
        assert!(under_load(&grid, &island[0], 100, is_routed_around) < 100);
        grid.wait(Duration::from_secs(30));
        grid.calm();
        grid.wait(Duration::from_secs(1));
    }
}

#[test]
fn a_gateway_that_is_cut_off_sends_a_listing_on_after_one_wait() {
    let grid = grid_of_four_supernodes(15);
    let gateway = &grid.nodes()[..1];
    grid.cut(gateway, &grid.nodes());
    let time = time_to_fail(&grid, &gateway[0], async |gateway| gateway.list(Default::default()).await);
    // The confirmation of the terms comes first, and takes a second.
    assert!(time < LIMIT + Duration::from_secs(1), "{time:?}");
}

#[test]
fn nodes_that_cannot_call_get_no_slots_back_that_they_could_not_catch_up_with() {
    for seed in 0..4 {
        let mut shape = Shape::default();
        shape.settings.slots_per_node = 6;
        let grid = SimGrid::new(seed, shape);
        let nodes = grid.nodes();
        let owns_a_slot =
            |node: &String| grid.map().slots().any(|slot| grid.map().nodes[&slot.owner.node].info.name == *node);
        let slowest_of = |backups: usize| {
            let timed = (0..backups).map(|_| {
                grid.wait(Duration::from_millis(500));
                grid.finish(grid.begin_timed_back_up("monday"))
            });
            timed.max().unwrap()
        };
        slowest_of(4);
        // They are fit to be peers until one is to stand in for the third, and has to fetch a log.
        grid.bar_calls_of(&nodes[..2]);
        grid.strike(&nodes[2..3], ProcessFault::Kill);
        slowest_of(4);
        let before = terms(&grid);
        let slowest = slowest_of(80);
        // A client may try both of them as its gateway, but never waits for one to be found stuck again.
        assert!(slowest < STUCK, "seed {seed}: a backup has taken {slowest:?}");
        assert_eq!(terms(&grid), before, "seed {seed}");
        grid.calm();
        grid.wait_for_map(|_| nodes[..3].iter().all(owns_a_slot));
    }
}

/// Nothing else is wrong with it: it answers heartbeats and pings, and misses nobody.
#[test]
fn a_node_that_stays_stuck_is_tried_a_few_times_and_then_gets_no_slot_back_to_be_stuck_with_again() {
    let grid = grid_of_four_supernodes(0);
    let map = grid.map();
    let holder = map.slots().next().unwrap().owner;
    let peer = map.nodes[&holder.node].info.name.clone();
    grid.hold(Leg::Request, move |to, _: Append| to == peer);
    (0..8).for_each(|_| _ = grid.finish(grid.begin_timed_back_up("monday")));
    grid.wait(STUCK);
    let at_first = terms(&grid);
    (0..12).for_each(|_| grid.wait(10 * STUCK));
    let before = terms(&grid);
    // Each try takes two terms, and doubles the wait for the next.
    assert!(before - at_first <= 14, "{at_first} terms, and then {before}");
    grid.wait(50 * STUCK);
    assert!(grid.map().slots().all(|slot| slot.owner != holder) && terms(&grid) == before);
}
