//! Scenarios of handovers that are interrupted: before the closing batch, halfway through it, and after it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use gridvault_api::{AdminCommand, Gateway};
use gridvault_protocol::{
    frame,
    manifest::Link,
    map::{Map, Position},
};
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    control::{Adopt, Fence},
    peer::{Append, Join},
};

#[derive(Clone, Copy, Debug)]
enum Change {
    Move,
    MoveOfTheLeader,
    Split,
}

const CHANGES: [Change; 3] = [Change::Move, Change::MoveOfTheLeader, Change::Split];

/// A grid with one backup, and the peers of its one supernode.
struct Scene {
    grid: SimGrid,
    peers: Vec<String>,
    monday: Bytes,
}

impl Scene {
    fn new() -> Self {
        Self::with_seed(7)
    }

    fn with_seed(seed: u64) -> Self {
        let mut shape = Shape { nodes: 17, ..Shape::default() };
        (shape.settings.split_at_bytes, shape.settings.rebuild_after) = (32 << 10, Duration::from_secs(5));
        let grid = SimGrid::new(seed, shape);
        let (peers, monday) = (grid.peers(), grid.data(22_000));
        grid.back_up("monday", &monday);
        Self { grid, peers, monday }
    }

    /// Returns once the handover is in the registry, with the position of its closing batch.
    fn begin(&self, change: Change) -> Position {
        match change {
            Change::Move => self.grid.execute(AdminCommand::Drain { node: self.peers[5].clone() }),
            Change::MoveOfTheLeader => self.grid.execute(AdminCommand::Drain { node: self.peers[0].clone() }),
            Change::Split => drop(self.grid.begin_back_up("large", &self.grid.data(20_000), Duration::ZERO)),
        }
        self.grid.wait_for_map(is_handing_over);
        self.grid.supernode().start
    }

    /// The closing batch reaches only the last `lucky` peers.
    fn hold_closing(&self, lucky: usize) {
        let unlucky = self.peers[..12 - lucky].to_vec();
        self.grid.hold(Leg::Request, move |to, append| is_closing(&append) && unlucky.iter().any(|node| node == to));
    }

    #[track_caller]
    fn assert_whole(&self) {
        let tuesday = self.grid.data(3_000);
        self.grid.back_up("tuesday", &tuesday);
        self.grid.wait_for_map(|map| !is_handing_over(map));
        self.grid.calm();
        self.grid.settle();
        self.grid.collect();
        assert_eq!(self.grid.restore("monday").as_ref(), Ok(&self.monday));
        assert_eq!(self.grid.restore("tuesday"), Ok(tuesday));
    }
}

fn is_handing_over(map: &Map) -> bool {
    map.supernodes.values().any(|supernode| supernode.predecessor.is_some())
}

fn is_closing(append: &Append) -> bool {
    let skips = |Link { position, previous }| position.term == previous.term && position.number - previous.number > 1;
    frame::decode::<Link>(&append.manifest).is_ok_and(skips)
}

#[test]
fn a_handover_is_rescued_however_few_disks_its_dead_leader_closed() {
    for change in CHANGES {
        for lucky in [0, 1, 3, 9, 11] {
            let scene = Scene::new();
            scene.hold_closing(lucky);
            scene.begin(change);
            scene.grid.wait(Duration::from_millis(100));
            scene.grid.assert_reached("a held request");
            scene.grid.destroy(&scene.peers[..1]);
            scene.assert_whole();
        }
    }
}

#[test]
fn a_closing_batch_that_arrives_after_the_rescue_changes_nothing() {
    for change in CHANGES {
        let scene = Scene::new();
        scene.hold_closing(0);
        let closing = scene.begin(change);
        scene.grid.wait_for_map(|map| !is_handing_over(map));
        assert_ne!(scene.grid.supernode().start, closing);
        scene.grid.let_go();
        scene.assert_whole();
    }
}

#[test]
fn a_rescue_keeps_what_the_old_leader_acknowledged_after_the_handover_was_recorded() {
    for change in [Change::Move, Change::MoveOfTheLeader] {
        let scene = Scene::new();
        let Scene { grid, peers, .. } = &scene;
        let past = grid.snapshot(&peers[1..3]);
        grid.hold_maps(|_, map| is_handing_over(map));
        scene.begin(change);
        grid.strike(&grid.coordinators(), ProcessFault::Kill);
        let late = grid.data(1_000);
        grid.back_up("late", &late);
        grid.destroy(&peers[..1]);
        grid.roll_back(past);
        grid.calm();
        scene.assert_whole();
        assert_eq!(grid.restore("late"), Ok(late));
    }
}

/// The new term keeps seven disks. But the last batch is the old term's, and of its six, three are old copies.
#[test]
fn r5_a_majority_of_the_new_term_alone_does_not_end_the_old_one() {
    let scene = Scene::new();
    let Scene { grid, peers, .. } = &scene;
    let past = grid.snapshot(&peers[9..]);
    grid.hold_maps(|_, map| is_handing_over(map));
    scene.begin(Change::Move);
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    let (late, term) = (grid.data(1_000), grid.supernode().term);
    grid.back_up("late", &late);
    grid.strike(&peers[..6], ProcessFault::PowerOff);
    grid.roll_back(past);
    grid.let_go();
    grid.revive(&[&peers[9..], &grid.coordinators()].concat());
    grid.wait(Duration::from_secs(120));
    assert!(is_handing_over(&grid.map()) && grid.supernode().term == term);
    grid.calm();
    scene.assert_whole();
    assert_eq!(grid.restore("late"), Ok(late));
}

#[test]
fn a_rescue_keeps_what_the_new_term_has_acknowledged() {
    for change in CHANGES {
        let scene = Scene::new();
        let grid = &scene.grid;
        scene.hold_closing(0);
        scene.begin(change);
        grid.wait(Duration::from_millis(100));
        grid.strike(&grid.coordinators(), ProcessFault::Kill);
        grid.let_go();
        let late = grid.data(1_000);
        grid.back_up("late", &late);
        // Long enough for the old term's logs to be released.
        grid.wait(Duration::from_secs(10));
        assert!(is_handing_over(&grid.map()));
        grid.destroy(&grid.peers()[..3]);
        grid.calm();
        scene.assert_whole();
        assert_eq!(grid.restore("late"), Ok(late));
    }
}

#[test]
fn one_child_of_a_split_is_rescued_while_the_other_is_at_work() {
    let scene = Scene::new();
    let Scene { grid, peers, .. } = &scene;
    let parent = grid.supernode();
    let [_, late] = parent.prefix.children().unwrap();
    grid.hold(Leg::Request, move |_, Join(shard)| (shard.prefix, shard.term) == (late, parent.term.next()));
    scene.begin(Change::Split);
    grid.wait_for_map(|map| map.supernodes.values().filter(|child| child.predecessor.is_some()).count() == 1);
    grid.destroy(&peers[1..4]);
    scene.assert_whole();
}

#[test]
fn a_handover_survives_a_blackout_or_a_lost_registry_at_any_step() {
    for change in CHANGES {
        for millis in [0, 2, 4, 8, 16, 32] {
            let scene = Scene::new();
            scene.begin(change);
            scene.grid.wait(Duration::from_millis(millis));
            scene.grid.blackout();
            scene.grid.lose_and_rebuild_registry();
            scene.assert_whole();
        }
    }
}

#[test]
fn a_handover_needs_no_coordinator_though_messages_are_lost() {
    // Whether the refusal comes before the others have the batch depends on the delays that are drawn.
    (0..12).for_each(hand_over_while_messages_are_lost);
}

fn hand_over_while_messages_are_lost(seed: u64) {
    let scene = Scene::with_seed(seed);
    let Scene { grid, peers, .. } = &scene;
    let leader = peers[0].clone();
    grid.hold_maps(move |to, map| to == leader && is_handing_over(map));
    scene.begin(Change::Move);
    grid.wait(Duration::from_millis(50));
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    // Most peers do not get the closing batch. One that does, and joins the next term, is sent it again.
    grid.cut(&peers[..1], &peers[2..]);
    grid.let_go();
    let (early, first) = (peers[1].clone(), AtomicBool::new(true));
    grid.hold(Leg::Reply, move |to, append| to == early && is_closing(&append) && first.swap(false, Ordering::Relaxed));
    grid.wait(Duration::from_secs(10));
    grid.assert_reached("a held reply");
    grid.calm();
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.back_up("tuesday", &grid.data(100));
    assert!(is_handing_over(&grid.map()));
}

#[test]
fn a_handover_that_the_last_coordinator_told_to_few_is_finished_without_it() {
    for change in CHANGES {
        for told in [0..1, 4..5, 1..12] {
            let scene = Scene::new();
            let (grid, told) = (&scene.grid, scene.peers[told].to_vec());
            grid.hold_maps(move |to, map| is_handing_over(map) && !told.iter().any(|node| node == to));
            scene.begin(change);
            grid.wait(Duration::from_millis(50));
            grid.strike(&grid.coordinators(), ProcessFault::Kill);
            grid.wait(Duration::from_secs(5));
            grid.assert_reached("a map that came from another node");
            for node in grid.nodes() {
                let look_up = async |gateway: &dyn Gateway| gateway.look_up("monday".parse().unwrap(), None).await;
                grid.call(&node, look_up).unwrap();
            }
            grid.back_up("tuesday", &grid.data(100));
        }
    }
}

#[test]
fn a_map_that_a_rebuild_has_missed_does_not_spread_afterwards() {
    let scene = Scene::new();
    let (grid, told) = (&scene.grid, scene.peers[4..5].to_vec());
    let only = told[0].clone();
    grid.hold_maps(move |to, map| is_handing_over(map) && to != only);
    scene.begin(Change::Move);
    grid.wait(Duration::from_millis(50));
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.strike(&told, ProcessFault::Freeze);
    grid.lose_and_rebuild_registry();
    assert!(!is_handing_over(&grid.map()), "the rebuilt map has the term before");

    // The one node that knows of the next term is back before any coordinator is.
    grid.revive(&told);
    grid.wait(Duration::from_secs(5));
    let late = grid.data(1_000);
    let is_acknowledged = grid.try_back_up("late", &late).is_ok();
    grid.revive(&grid.coordinators());
    grid.wait(Duration::from_secs(10));
    grid.calm();
    scene.assert_whole();
    if is_acknowledged {
        assert_eq!(grid.restore("late"), Ok(late));
    }
}

#[test]
fn a_handover_is_rescued_though_its_disks_have_been_fenced_for_the_next_term() {
    let scene = Scene::new();
    let grid = &scene.grid;
    // Too many disks have the closing batch for it to be left out, and too few for the rescue to end without copying.
    scene.hold_closing(5);
    scene.begin(Change::Move);
    grid.wait(Duration::from_millis(100));
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.destroy(&scene.peers[..1]);
    // A coordinator had got this far, with a map that a rebuild of the registry has left out.
    let leader = usize::from(grid.supernode().leader);
    (1..7).for_each(|peer| grid.fence((leader + peer) % 12));
    grid.revive(&grid.coordinators());
    scene.assert_whole();
}

/// Each child of a split ends the parent's term by itself. Here one attempt leaves the closing batch out, and while the
/// registry is slow to record that, the other has all 12 peers adopt the batch.
fn split_whose_children_disagree_on_the_closing_batch(seed: u64) -> SimGrid {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.split_at_bytes = 128 << 10;
    let grid = SimGrid::new(seed, shape);
    let (peers, fences) = (grid.peers(), Arc::new(AtomicUsize::new(0)));
    let (late, slow, counted) = (peers[3..].to_vec(), peers[11].clone(), fences.clone());
    grid.hold(Leg::Request, move |to, append| is_closing(&append) && late.iter().any(|node| node == to));
    // One attempt hears of only 8 disks that lack the batch, and so keeps it.
    grid.hold(Leg::Reply, move |to, _: Fence| to == slow && counted.fetch_add(1, Ordering::Relaxed) == 0);
    let hold_adoption = || grid.hold(Leg::Request, |_, adopt: Adopt| adopt.end.number >= 1 << 40);
    hold_adoption();
    drop(grid.begin_back_up("large", &grid.data(100_000), Duration::ZERO));
    grid.wait_for_map(is_handing_over);
    while fences.load(Ordering::Relaxed) == 0 {
        assert!(is_handing_over(&grid.map()));
        grid.wait(Duration::from_millis(1));
    }
    grid.freeze_registry();
    grid.wait(Duration::from_millis(300));
    grid.let_go();
    hold_adoption();
    grid.wait(Duration::from_millis(10));
    grid.let_go();
    grid.wait(Duration::from_millis(290));
    grid.resume_registry();
    grid.settle();
    grid.assert_reached("a rescued handover");
    grid
}

#[test]
fn r5_a_move_after_a_rescued_split_keeps_every_acknowledged_batch() {
    for seed in 0..4 {
        let grid = split_whose_children_disagree_on_the_closing_batch(seed);
        let nights: Vec<_> = (0..60).map(|number| (format!("night{number}"), grid.data(100))).collect();
        nights.iter().for_each(|(name, content)| drop(grid.back_up(name, content)));
        grid.add_node();
        grid.wait(Duration::from_secs(2));
        grid.execute(AdminCommand::Drain { node: grid.peers().remove(5) });
        grid.wait(Duration::from_secs(20));
        for (name, content) in nights {
            assert_eq!(grid.restore(&name), Ok(content), "{name}, with seed {seed}");
        }
    }
}
