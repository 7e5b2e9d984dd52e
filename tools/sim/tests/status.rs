//! A status says what is known, and takes neither a late answer nor its own gateway's trouble for a loss.

use std::time::Duration;

use gridvault_api::{AdminCommand, AdminReply, Error, Health, Obstacle, Status};
use gridvault_node::FragmentCount;
use gridvault_protocol::map::Settings;
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    control::Fence,
    peer::{Fill, Join, TakeInventory},
};

const SEEDS: u64 = 40;

fn grid_with_a_backup(seed: u64, nodes: usize) -> SimGrid {
    let grid = SimGrid::new(seed, Shape { nodes, ..Shape::default() });
    grid.back_up("monday", &grid.data(30_000));
    grid.settle();
    grid
}

fn status_at(grid: &SimGrid, node: &str) -> Status {
    grid.call(node, async |gateway| gateway.status().await).expect("the gateway answers")
}

fn all_but(grid: &SimGrid, these: &[String]) -> Vec<String> {
    grid.nodes().into_iter().filter(|node| !these.contains(node)).collect()
}

#[test]
fn a_power_cut_during_a_backup_leaves_no_loss_for_inspect_to_find() {
    let grid = grid_with_a_backup(1, 12);
    let backup = grid.begin_back_up("tuesday", &grid.data(100_000), Duration::ZERO);
    while !backup.is_finished() {
        assert_finds_no_loss(&grid, 1);
        grid.wait(Duration::from_millis(2));
    }
    assert_finds_no_loss(&grid, 2);
}

#[test]
fn inspect_finds_the_blocks_of_a_split_whose_children_have_no_logs_yet() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.split_at_bytes = 300_000;
    let grid = SimGrid::new(1, shape);
    grid.back_up("monday", &grid.data(100_000));
    grid.hold(Leg::Request, |_, _: Join| true);
    let _backup = grid.begin_back_up("tuesday", &grid.data(400_000), Duration::ZERO);
    grid.wait_for_map(|map| map.supernodes.len() > 1);
    grid.wait(Duration::from_millis(500));
    assert!(assert_finds_no_loss(&grid, 1).supernodes > 1);
}

#[track_caller]
fn assert_finds_no_loss(grid: &SimGrid, roots: usize) -> FragmentCount {
    let count = grid.inspect();
    assert!(count.roots >= roots && count.unreadable_blocks == 0 && count.dangling_pointers == 0, "{count:?}");
    count
}

#[test]
fn late_answers_do_not_make_the_grid_unavailable() {
    for milliseconds in [600, 1200] {
        let grid = grid_with_a_backup(1, 16);
        grid.congest(milliseconds);
        for _ in 0..6 {
            assert_ne!(grid.status().health, Health::Unavailable, "at {milliseconds} ms");
        }
        assert!(grid.status().nodes.iter().all(|node| node.up));
    }
}

#[test]
fn a_gateway_learns_from_the_coordinator_of_nodes_that_it_cannot_reach() {
    let grid = grid_with_a_backup(2, 16);
    let (peers, gateway) = (grid.peers(), &all_but(&grid, &grid.peers())[..1]);
    grid.cut(gateway, &peers);
    assert_eq!(status_at(&grid, &gateway[0]).health, Health::Healthy);
    // What the coordinator heard a moment ago is not good enough.
    grid.congest(400);
    grid.wait(Duration::from_secs(5));
    grid.strike(&peers[5..6], ProcessFault::Freeze);
    assert_eq!(status_at(&grid, &gateway[0]).health, Health::Degraded);
}

#[test]
fn three_nodes_that_are_not_heard_do_not_take_the_rest_for_dead() {
    let grid = grid_with_a_backup(3, 16);
    let muted = &grid.peers()[..3];
    grid.mute(muted, &[all_but(&grid, muted), grid.coordinators()].concat());
    // Some of these clients begin at one of the three.
    for _ in 0..30 {
        assert_ne!(grid.status().health, Health::Unavailable);
    }
}

#[test]
fn silent_nodes_do_make_the_grid_unavailable_with_a_coordinator_or_without() {
    for (frozen, coordinators) in [(4, 0), (4, 1), (12, 0), (12, 1)] {
        let grid = grid_with_a_backup(4, 16);
        grid.strike(&[&grid.peers()[..frozen], &grid.coordinators()[..coordinators]].concat(), ProcessFault::Freeze);
        assert_eq!(grid.status().health, Health::Unavailable);
    }
}

#[test]
fn peers_that_restart_without_a_coordinator_are_not_taken_for_gone() {
    let grid = grid_with_a_backup(4, 16);
    let restarting = &grid.peers()[1..5];
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.wait(Duration::from_secs(7));
    grid.strike(restarting, ProcessFault::Kill);
    grid.revive(restarting);
    grid.wait(Duration::from_secs(3));
    // Nobody has yet seen what the four have (R8).
    assert_eq!(grid.status().margin.nodes, 0);
    for _ in 0..40 {
        let status = grid.status();
        assert_eq!((status.health, status.obstacle), (Health::Degraded, Some(Obstacle::Coordinator)));
        grid.wait(Duration::from_secs(1));
    }
}

#[test]
fn blocks_are_not_lost_because_their_previous_owner_holders_are_late() {
    let grid = grid_with_a_backup(5, 20);
    let leaving = grid.peers()[1..3].to_vec();
    let previous_owners = leaving.clone();
    grid.execute(AdminCommand::SetBudget { bytes_per_second: 1 });
    leaving.iter().for_each(|node| grid.execute(AdminCommand::Drain { node: node.clone() }));
    grid.wait_for_map(|_| !leaving.iter().any(|node| grid.peers().contains(node)));
    grid.strike(&grid.peers()[6..8], ProcessFault::Kill);
    grid.hold(Leg::Reply, move |to, _: TakeInventory| {
        previous_owners.iter().any(|previous_owner| previous_owner == to)
    });
    for _ in 0..8 {
        grid.wait(Duration::from_secs(1));
        assert_ne!(grid.status().health, Health::Unavailable);
    }
    grid.assert_reached("a held reply");
}

#[test]
fn blocks_that_only_their_leader_cannot_reach_are_not_lost_until_their_holders_die() {
    lose_blocks_that_only_their_leader_cannot_reach(Shape { nodes: 20, ..Shape::default() });
}

#[test]
fn pointer_blocks_that_share_a_container_with_lost_leaves_are_not_counted_as_lost() {
    let mut shape = Shape { nodes: 20, ..Shape::default() };
    shape.settings.container_bytes = 1 << 20;
    lose_blocks_that_only_their_leader_cannot_reach(shape);
}

fn lose_blocks_that_only_their_leader_cannot_reach(shape: Shape) {
    let grid = SimGrid::new(6, shape);
    let mut blocks = vec![grid.back_up("monday", &grid.data(30_000)).address];
    grid.settle();
    // A pointer block needs no fragments, so only the leaves are lost with them.
    let mut leaves = 0;
    while let Some(address) = blocks.pop() {
        let block = grid.finish(grid.begin_read_at(&grid.peers()[0], vec![address])).unwrap().remove(0);
        leaves += u64::from(block.children.is_empty());
        blocks.extend(block.children.iter().map(|child| child.address));
    }
    let leaving = grid.peers()[1..3].to_vec();
    grid.hold(Leg::Request, |_, _: Fill| true);
    leaving.iter().for_each(|node| grid.execute(AdminCommand::Drain { node: node.clone() }));
    grid.wait_for_map(|_| !leaving.iter().any(|node| grid.peers().contains(node)));
    grid.cut(&grid.peers()[..1], &leaving);
    grid.strike(&grid.peers()[6..8], ProcessFault::Kill);
    for _ in 0..8 {
        grid.wait(Duration::from_secs(1));
        let status = grid.status();
        assert_eq!((status.health, status.lost_blocks), (Health::Degraded, 0));
    }
    assert!(grid.map().loss_suspected, "R10 goes by the leader's word");
    assert!(grid.restore("monday").is_ok());

    grid.strike(&leaving, ProcessFault::Kill);
    let status = grid.status();
    assert_eq!((status.health, status.lost_blocks), (Health::Unavailable, leaves));
}

#[test]
fn a_gateway_that_is_cut_off_refuses_to_judge_the_grid() {
    let grid = grid_with_a_backup(7, 16);
    let gateway = &grid.peers()[..1];
    grid.cut(gateway, &[grid.nodes(), grid.coordinators()].concat());
    let health = grid.call(&gateway[0], async |gateway| Ok(gateway.status().await?.health));
    assert!(matches!(health, Err(Error::Unavailable(_))), "{health:?}");
}

#[test]
fn a_gateway_whose_map_is_older_than_a_node_does_not_say_that_it_is_drained() {
    let grid = grid_with_a_backup(7, 12);
    let (old_nodes, stale) = (grid.nodes(), grid.peers().remove(11));
    grid.isolate(std::slice::from_ref(&stale));
    grid.add_node();
    let node = all_but(&grid, &old_nodes).into_iter().find(|name| grid.nodes().contains(name)).unwrap();
    grid.cut(std::slice::from_ref(&stale), std::slice::from_ref(&node));
    grid.wait_for_map(|_| grid.peers().contains(&node));

    let view = grid.call(&stale, async |gateway| gateway.view().await).unwrap();
    assert!(view.nodes.iter().all(|it| it.name != node));
    assert!(!AdminReply::Drained { node }.is_done(&view));
}

#[test]
fn without_a_coordinator_a_gateway_learns_from_other_nodes_of_those_that_it_cannot_reach() {
    let grid = grid_with_a_backup(8, 16);
    let gateway = &all_but(&grid, &grid.peers())[..1];
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.cut(gateway, &grid.peers()[..5]);
    assert_eq!(status_at(&grid, &gateway[0]).health, Health::Healthy);
}

#[test]
fn blocks_that_only_a_stand_in_cannot_reach_are_not_lost() {
    let grid = grid_with_a_backup(9, 20);
    let before = grid.peers();
    let leaving = &before[1..3];
    grid.hold(Leg::Request, |_, _: Fill| true);
    leaving.iter().for_each(|node| grid.execute(AdminCommand::Drain { node: node.clone() }));
    grid.wait_for_map(|_| !leaving.iter().any(|node| grid.peers().contains(node)));
    grid.strike(&before[6..8], ProcessFault::Kill);
    grid.wait_for_map(|_| !before[6..8].iter().any(|node| grid.peers().contains(node)));
    grid.cut(&all_but(&grid, &before), leaving);
    grid.let_go();
    for _ in 0..60 {
        grid.wait(Duration::from_secs(1));
        let status = grid.status();
        assert_eq!((status.health, status.lost_blocks), (Health::Degraded, 0));
    }
    assert!(grid.map().loss_suspected && grid.status().doubtful_blocks > 0);
    grid.strike(leaving, ProcessFault::Kill);
    assert!(grid.status().lost_blocks > 0);
}

#[test]
fn rotten_blocks_are_lost_though_a_previous_owner_is_up() {
    let grid = SimGrid::new(10, Shape { nodes: 20, ..Shape::default() });
    grid.back_up("monday", &grid.data(100));
    grid.settle();
    let peers = grid.peers();
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.execute(AdminCommand::Drain { node: peers[1].clone() });
    grid.wait_for_map(|_| !grid.peers().contains(&peers[1]));
    grid.rot_containers(&peers[1..9]);
    grid.let_go();
    grid.wait(Duration::from_secs(30));
    let status = grid.status();
    assert_eq!((status.health, status.lost_blocks > 0, status.doubtful_blocks), (Health::Unavailable, true, 0));
    assert!(grid.supernode().slots.iter().any(|slot| !slot.previous_owners.is_empty()));
}

/// A leader surveys as soon as nine peers have joined its term, and that survey may stand for long.
#[test]
fn one_death_is_not_unavailable_by_a_survey_from_when_only_nine_had_joined() {
    let grid = grid_with_a_backup(11, 16);
    let (peers, term) = (grid.peers(), grid.supernode().term);
    let hold_late_joins = || {
        let late = peers[9..].to_vec();
        grid.hold(Leg::Request, move |to, _: Join| late.iter().any(|node| node == to));
    };
    hold_late_joins();
    grid.hold(Leg::Request, |_, _: TakeInventory| true);
    grid.fence(1);
    drop(grid.begin_back_up("tuesday", &grid.data(3000), Duration::ZERO));
    grid.wait_for_map(|map| map.supernodes.values().all(|supernode| supernode.term > term));
    // The survey is held back until all of the other nine have joined.
    grid.wait(Duration::from_millis(100));
    grid.let_go();
    hold_late_joins();
    grid.wait(Duration::from_millis(300));
    grid.let_go();
    grid.hold(Leg::Request, |_, _: TakeInventory| true);
    grid.wait(Duration::from_millis(200));
    let status = grid.status();
    assert_eq!((status.writable, status.supernodes[0].moving_slots), (true, 3), "the survey is the early one");

    grid.hold(Leg::Request, |_, _: Fence| true);
    grid.strike(&peers[5..6], ProcessFault::Kill);
    let after = grid.status();
    assert_eq!((after.health, after.margin.nodes), (Health::Degraded, 2));
    assert_eq!(status.margin.nodes, 3);
}

#[test]
fn no_status_says_unavailable_while_up_to_three_nodes_die_and_return_under_writes() {
    for seed in 0..SEEDS {
        let settings = Settings { slots_per_node: 3, ..Shape::default().settings };
        let grid = SimGrid::new(seed, Shape { settings, ..Shape::default() });
        let mut backups = 0;
        let mut poll = |times| {
            for poll in 0..times {
                if poll % 8 == 0 {
                    backups += 1;
                    drop(grid.begin_back_up(&format!("load/{backups}"), &grid.data(6000), Duration::ZERO));
                }
                let status = grid.status();
                assert_ne!(status.health, Health::Unavailable, "seed {seed}: {status:?}");
                grid.wait(Duration::from_millis(3));
            }
        };
        // Only these three ever fail, so at most three of any supernode's peers are down or behind.
        let victims = &grid.peers()[..3];
        for step in 0..9 {
            let [pick, length, ..] = grid.data(2)[..] else { unreachable!() };
            let victim = &victims[usize::from(pick) % 3..][..1];
            grid.strike(victim, ProcessFault::Kill);
            poll(length % 32);
            if step % 4 != 3 {
                grid.revive(victim);
                poll(length / 4);
            }
        }
    }
}

/// Each sync that finds no space fails its disk until that is mounted again. Surveys and statuses fall before, between and
/// after those moments.
#[test]
fn disks_that_fail_for_lack_of_space_are_not_out_of_reach() {
    for seed in 0..8 {
        let grid = grid_with_a_backup(seed, 12 + 2 * (seed as usize % 4));
        grid.inject_disk_fault(&grid.peers()[seed as usize..], DiskFault::Overcommitted);
        let (backup, mut most_failed) = (grid.begin_back_up("tuesday", &grid.data(6000), Duration::ZERO), 0);
        for poll in 0..100 {
            if poll == 50 {
                grid.calm();
            }
            let status = grid.status();
            assert!(status.health != Health::Unavailable && status.lost_blocks == 0, "seed {seed}: {status:?}");
            assert!(!status.supernodes[0].stopped, "seed {seed}: {status:?}");
            most_failed = status.nodes.iter().map(|node| node.failed_disks).sum::<u32>().max(most_failed);
            grid.wait(Duration::from_millis(90));
        }
        assert!(most_failed > 3, "seed {seed}: only {most_failed} disks failed");
        grid.finish(backup).unwrap();
    }
}

#[test]
fn backups_are_restored_from_disks_that_keep_failing_for_lack_of_space() {
    let grid = grid_with_a_backup(1, 12);
    grid.inject_disk_fault(&grid.peers()[..6], DiskFault::Overcommitted);
    drop(grid.begin_back_up("tuesday", &grid.data(6000), Duration::ZERO));
    grid.wait(Duration::from_secs(10));
    let status = grid.status();
    assert_eq!((status.health, status.writable, status.margin.nodes), (Health::Degraded, false, 0));
    assert!(grid.restore("monday").is_ok());
}

#[test]
fn a_survey_from_when_four_disks_had_failed_says_nothing_of_their_new_mounts() {
    let grid = grid_with_a_backup(1, 12);
    let failing = &grid.peers()[8..];
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.inject_disk_fault(failing, DiskFault::Failing(1.0));
    drop(grid.begin_back_up("tuesday", &grid.data(6000), Duration::ZERO));
    grid.wait(Duration::from_secs(40));
    assert_eq!(grid.status().health, Health::Unavailable);
    grid.calm();
    grid.hold(Leg::Request, |_, _: TakeInventory| true);
    grid.strike(failing, ProcessFault::Kill);
    grid.revive(failing);
    grid.wait(Duration::from_millis(500));
    let status = grid.status();
    assert_eq!((status.health, status.margin.nodes), (Health::Degraded, 0));
}

#[test]
fn a_shortage_that_stops_reads_too_is_called_unavailable() {
    let grid = grid_with_a_backup(1, 12);
    grid.inject_disk_fault(&grid.peers()[..6], DiskFault::NoDescriptors);
    drop(grid.begin_back_up("tuesday", &grid.data(6000), Duration::ZERO));
    grid.wait(Duration::from_secs(5));
    assert_eq!(grid.status().health, Health::Unavailable);
}

#[test]
fn a_planned_move_is_healthy_for_as_long_as_both_its_disks_work() {
    let grid = grid_with_a_backup(13, 14);
    let leaving = &grid.peers()[4..5];
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.execute(AdminCommand::Drain { node: leaving[0].clone() });
    let mut polls_of_the_move = 0;
    while polls_of_the_move < 50 {
        let status = grid.status();
        assert_eq!((status.health, status.settled), (Health::Healthy, false), "{:?}", status.supernodes);
        polls_of_the_move += status.supernodes[0].moving_slots;
        grid.wait(Duration::from_millis(5));
    }
    assert!(grid.status().pending_bytes > 0 && grid.true_margin() == 3);
    grid.strike(leaving, ProcessFault::Kill);
    assert_eq!(grid.status().health, Health::Degraded);
    grid.revive(leaving);
    grid.wait(Duration::from_secs(5));
    assert_eq!(grid.status().health, Health::Degraded, "nobody has verified what it has now");
}

#[test]
fn the_estimate_of_repair_includes_the_wait_for_a_node_to_return() {
    let grid = grid_with_a_backup(12, 16);
    grid.strike(&grid.peers()[3..4], ProcessFault::Kill);
    for expected in [600, 400, 200] {
        let Status { seconds_left, repair_wait_seconds: wait, obstacle, .. } = grid.status();
        assert!(wait.abs_diff(expected) < 15, "{wait} s, not {expected}");
        assert_eq!((seconds_left, obstacle), (Some(wait), None));
        grid.wait(Duration::from_secs(200));
    }
    let status = grid.settle();
    assert_eq!((status.seconds_left, status.repair_wait_seconds), (Some(0), 0));
}

#[test]
fn repair_that_has_no_fragment_to_spare_is_not_said_to_wait() {
    let grid = grid_with_a_backup(13, 16);
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.strike(&grid.peers()[3..6], ProcessFault::Kill);
    grid.wait(Duration::from_secs(5));
    let status = grid.status();
    assert_eq!((status.seconds_left, status.repair_wait_seconds), (Some(1), 0));
}

#[test]
fn repair_that_cannot_finish_has_no_estimate_and_a_reason() {
    let cases = [(12, 1, 0, Obstacle::Nodes), (16, 4, 0, Obstacle::Fragments), (16, 1, 1, Obstacle::Coordinator)];
    for (nodes, dead, dead_coordinators, expected) in cases {
        let grid = grid_with_a_backup(14, nodes);
        grid.strike(&[&grid.peers()[..dead], &grid.coordinators()[..dead_coordinators]].concat(), ProcessFault::Kill);
        grid.wait(Duration::from_secs(5));
        let status = grid.status();
        assert_eq!((status.obstacle, status.seconds_left), (Some(expected), None));
        grid.calm();
        assert_eq!(grid.settle().obstacle, None);
    }
}

#[test]
fn repair_onto_a_full_disk_is_said_to_lack_room() {
    let grid = grid_with_a_backup(15, 13);
    let peers = grid.peers();
    grid.inject_disk_fault(&all_but(&grid, &peers), DiskFault::Crowded(100 << 10));
    grid.strike(&peers[3..4], ProcessFault::Kill);
    grid.wait(Duration::from_secs(30));
    let status = grid.status();
    assert_eq!((status.obstacle, status.seconds_left), (Some(Obstacle::Room), None));
    grid.add_node();
    grid.wait(Duration::from_secs(30));
    assert_eq!(grid.status().obstacle, None);
}

#[test]
fn a_backup_that_fails_in_an_outage_says_how_many_nodes_are_down() {
    for (nodes, dead, expected) in [
        (16, 5, "5 of 16 nodes are down, and writing needs 12 that are up; start"),
        (20, 5, "5 of 20 nodes are down, and some supernode has fewer than 9 of its 12 peers; start"),
        (12, 1, "1 of 12 nodes is down, and writing needs 12 that are up; start"),
    ] {
        let grid = grid_with_a_backup(16, nodes);
        grid.strike(&grid.peers()[1..=dead], ProcessFault::Kill);
        let error = grid.try_back_up("tuesday", &grid.data(3000)).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_grid_is_not_writable_while_a_disk_hangs_that_has_no_stand_in() {
    for peer in [0, 5] {
        let grid = SimGrid::new(1, Shape { nodes: 12, ..Shape::default() });
        grid.settle();
        let victim = &grid.peers()[peer..=peer];
        grid.inject_disk_fault(victim, DiskFault::Stalled);
        assert!(grid.try_back_up("monday", &grid.data(5_000)).is_err());
        grid.wait(Duration::from_secs(40));
        assert!(!grid.status().writable, "peer {peer}");
        grid.inject_disk_fault(victim, DiskFault::Quick);
        grid.back_up("tuesday", &grid.data(5_000));
        assert!(grid.settle().writable);
    }
}

/// A grid with data, which has just been given four more nodes.
fn growing_grid(seed: u64) -> SimGrid {
    let mut shape = Shape { nodes: 13, ..Shape::default() };
    (shape.settings.slots_per_node, shape.settings.container_bytes) = (3, 16 << 10);
    let grid = SimGrid::new(seed, shape);
    grid.back_up("monday", &grid.data(100_000));
    grid.settle();
    (0..4).for_each(|_| grid.add_node());
    grid
}

#[test]
fn adding_nodes_to_a_healthy_grid_never_lowers_its_margin() {
    for seed in 0..3 {
        let (grid, mut has_moved) = (growing_grid(seed), false);
        for _ in 0..1500 {
            assert_eq!(grid.true_margin(), 3, "seed {seed}: {:#?}", grid.status().supernodes);
            has_moved |= grid.map().slots().any(|slot| !slot.previous_owners.is_empty());
            grid.wait(Duration::from_millis(5));
        }
        assert!(has_moved && grid.settle().margin.nodes == 3);
    }
}

#[test]
fn r8_a_slot_that_is_moving_counts_only_while_both_its_disks_keep_their_mounts() {
    for restarts_the_source in [false, true] {
        let grid = growing_grid(7);
        grid.hold(Leg::Request, |_, _: TakeInventory| true);
        grid.wait_for_map(|map| map.slots().any(|slot| slot.moved_from.is_some()));
        grid.wait(Duration::from_millis(200));
        assert_eq!(grid.true_margin(), 3);

        let map = grid.map();
        let slot = map.slots().find(|slot| slot.moved_from.is_some()).unwrap();
        let holder = if restarts_the_source { slot.previous_owners[0] } else { slot.owner };
        let node = [map.nodes[&holder.node].info.name.clone()];
        let supernode = map.supernodes.values().position(|it| it.slots.contains(slot)).unwrap();
        grid.strike(&node, ProcessFault::PowerOff);
        grid.revive(&node);
        for _ in 0..20 {
            grid.wait(Duration::from_millis(100));
            assert!(grid.true_margin() < 3 && grid.status().supernodes[supernode].fragments < 12);
        }
    }
}

#[test]
fn backups_go_on_without_as_many_nodes_as_the_status_says_and_with_no_fewer() {
    for (nodes, may_lose) in [(12, 0), (13, 1), (14, 2), (15, 3), (17, 3)] {
        let grid = grid_with_a_backup(nodes as u64, nodes);
        let (status, peers) = (grid.status(), grid.peers());
        assert_eq!((status.margin.nodes, status.write_margin.nodes as usize), (3, may_lose));
        grid.strike(&peers[..may_lose], ProcessFault::PowerOff);
        grid.back_up("tuesday", &grid.data(30_000));
        assert_eq!(grid.status().write_margin.nodes, 0, "{nodes} nodes");
    }
}

#[test]
fn fragments_that_nobody_has_counted_are_unknown_and_those_of_dead_nodes_are_not() {
    let grid = SimGrid::new(1, Shape { nodes: 12, ..Shape::default() });
    grid.back_up("monday", &grid.data(5_000));
    let (peers, counted) =
        (grid.peers(), |status: Status| (status.supernodes[0].fragments, status.supernodes[0].fragments_unknown));
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.strike(&peers[8..], ProcessFault::Kill);
    assert_eq!(counted(grid.status()), (8, false));
    grid.strike(&peers[..8], ProcessFault::Kill);
    grid.revive(&peers[..8]);
    assert_eq!(counted(grid.status()), (0, true));
    grid.calm();
    assert_eq!(counted(grid.settle()), (12, false));
}
