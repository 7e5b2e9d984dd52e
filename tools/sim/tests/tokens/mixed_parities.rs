//! Four peers are lost from a grid whose containers have blocks of both parities. The 8+4 blocks are repaired in place.

use std::time::Duration;

use gridvault_api::{AdminCommand, Parity, Placement, Role, Root};
use gridvault_client::Wholeness;
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::{CopyFragments, Fill};

use super::{
    parity::choose,
    quotas::{change, put, tenant},
};

const MINUTE: Duration = Duration::from_secs(60);

struct Mixed {
    grid: SimGrid,
    /// Coded 8+4.
    ours: Vec<Root>,
    /// Coded 9+3, and of one leaf each.
    theirs: Vec<Root>,
}

impl Mixed {
    fn new(seed: u64, shape: Shape, bytes: usize, is_enough: impl Fn(&SimGrid, usize) -> bool) -> Self {
        let (grid, mut ours, mut theirs) = (SimGrid::new(seed, shape), Vec::new(), Vec::new());
        choose(&grid, Parity::Four);
        let neighbour = tenant(&grid, "acme", Role::Write);
        while !is_enough(&grid, ours.len()) {
            theirs.extend((0..2).map(|it| put(&grid, &neighbour, &format!("theirs {} {it}", ours.len()))));
            ours.push(grid.back_up(&format!("ours {}", ours.len()), &grid.data(bytes)));
        }
        grid.settle();
        grid.expect_losses(true);
        Self { grid, ours, theirs }
    }

    /// One supernode, with one container.
    fn small(seed: u64, nodes: usize) -> Self {
        let mut shape = Shape { nodes, ..Shape::default() };
        shape.settings.container_bytes = 1 << 20;
        Self::new(seed, shape, 20_000, |_, backups| backups == 5)
    }

    fn lose(&self, nodes: &[String]) {
        self.grid.strike(nodes, ProcessFault::PowerOff);
        self.grid.wait(Duration::from_secs(5));
        self.grid.forget_accepting_loss(nodes);
    }

    fn cut_the_power(&self) {
        let running = Vec::from_iter(self.grid.nodes().into_iter().filter(|node| self.grid.is_running(node)));
        self.grid.strike(&running, ProcessFault::PowerOff);
        self.grid.revive(&running);
    }

    #[track_caller]
    fn assert_ours_are_whole(&self) {
        assert_eq!(self.grid.check_trees(&self.ours), vec![Wholeness::Whole; self.ours.len()]);
        self.ours.iter().for_each(|root| assert_eq!(self.grid.read(root), Ok(())));
    }

    /// How many of ours can be read with so many more peers down, of those that were never replaced.
    fn readable_without(&self, peers: &[String]) -> usize {
        self.grid.strike(peers, ProcessFault::PowerOff);
        self.ours.iter().filter(|root| self.grid.read(root).is_ok()).count()
    }
}

#[test]
fn r13_a_grid_that_is_80_percent_full_repairs_four_losses_on_the_new_disks_alone_through_power_cuts() {
    for seed in 1..=4 {
        let mut shape = Shape { nodes: 12, disk_bytes: 2 << 20, leaf_bytes: 16 << 10, ..Shape::default() };
        let settings = &mut shape.settings;
        (settings.slots_per_node, settings.placement, settings.container_bytes) = (2, Placement::Exact, 512 << 10);
        let is_enough = |grid: &SimGrid, _| grid.nodes().iter().any(|node| grid.percent_full(node) >= 80);
        let mixed @ Mixed { grid, ours, theirs } = &Mixed::new(seed, shape, 300_000, is_enough);
        let mut nodes = grid.peers();
        nodes.rotate_left(3 * seed as usize);
        let taken = || Vec::from_iter(nodes[4..].iter().map(|node| grid.bytes_of(node, "container")));
        grid.wait(MINUTE);
        let before = taken();
        mixed.lose(&nodes[..4]);
        (0..4).for_each(|_| grid.add_node());
        for _ in 1..seed {
            let begun = grid.times_reached("a file with only the 8+4 blocks of a container");
            for _ in (0..60_000)
                .take_while(|_| grid.times_reached("a file with only the 8+4 blocks of a container") < begun + 5)
            {
                grid.wait(Duration::from_millis(1));
            }
            mixed.cut_the_power();
        }
        grid.wait(2 * MINUTE);
        assert_eq!((taken(), grid.status().lost_blocks), (before, theirs.len() as u64), "seed {seed}");
        mixed.assert_ours_are_whole();
        grid.back_up("afterwards", &grid.data(300_000));
        assert_eq!(mixed.readable_without(&nodes[4..8]), ours.len(), "seed {seed}");
    }
}

#[test]
fn r10_blocks_with_four_parities_are_vouched_for_while_their_repair_waits() {
    let mixed @ Mixed { grid, .. } = &Mixed::small(7, 16);
    grid.hold(Leg::Request, |_, _: Fill| true);
    mixed.lose(&grid.peers()[..4]);
    grid.wait(MINUTE / 2);
    mixed.assert_ours_are_whole();
}

#[test]
fn r6_repaired_files_count_for_their_8_4_blocks_and_no_others_after_restarts_moves_and_more_losses() {
    (1..=8).for_each(lose_four_twice);
}

fn lose_four_twice(seed: u64) {
    let mixed @ Mixed { grid, ours, theirs } = &Mixed::small(seed, 21);
    let old = grid.peers();
    mixed.lose(&old[..4]);
    grid.wait(MINUTE);
    let new = Vec::from_iter(grid.peers().into_iter().filter(|node| !old.contains(node)));
    grid.execute(AdminCommand::Drain { node: new[0].clone() });
    grid.wait(MINUTE);
    assert!(!grid.peers().contains(&new[0]));
    mixed.lose(&new[..1]);
    mixed.cut_the_power();
    grid.wait(MINUTE);
    mixed.lose(&old[4..8]);
    grid.destroy(&[&old[..8], &new[..1]].concat());
    grid.wait(MINUTE);
    assert_eq!(grid.status().lost_blocks, theirs.len() as u64);

    mixed.assert_ours_are_whole();
    assert!(grid.call(&old[8], async |gateway| gateway.read(vec![theirs[4].address], &|_| Ok(())).await).is_err());
    assert!(!grid.has_reached("a quarantined container"), "a fragment that was left out is taken for rot");
    assert_eq!(mixed.readable_without(&old[8..]), ours.len());
}

#[test]
fn r20_one_returning_disk_mends_the_blocks_that_repair_has_passed_over() {
    let mixed @ Mixed { grid, theirs, .. } = &Mixed::small(7, 16);
    let old = grid.peers();
    mixed.lose(&old[..4]);
    grid.wait(MINUTE);
    grid.revive(&old[..1]);
    grid.wait(MINUTE);
    grid.settle();
    let peers = grid.peers();
    assert!(theirs.iter().all(|root| peers.iter().all(|peer| grid.holders_of(root.address).contains(peer))));
    mixed.assert_ours_are_whole();
}

#[test]
fn the_grid_is_healthy_once_the_broken_backups_are_deleted() {
    let mixed @ Mixed { grid, theirs, .. } = &Mixed::small(7, 16);
    mixed.lose(&grid.peers()[..4]);
    grid.wait(MINUTE);
    let neighbour = gridvault_api::Grant { domain: theirs[0].domain, ..gridvault_api::Grant::founder() };
    for root in theirs {
        change(grid, &neighbour, root.key.as_str(), gridvault_api::Deletion::of(root)).unwrap();
    }
    grid.carry_out(AdminCommand::Collect { audit: true });
    assert_eq!(grid.settle().margin.nodes, 4);
    assert_eq!(grid.true_margin(), 4);
    let files = grid.peers().into_iter().flat_map(|peer| grid.chain_files(&peer, grid.supernode().prefix));
    assert_eq!(files.filter(|file| file.starts_with("end-") || file.starts_with("four-")).count(), 0);
}

#[test]
fn r6_a_bad_sector_on_a_fifth_disk_costs_only_the_blocks_that_depend_on_it_and_repair_comes_to_rest() {
    for is_striped in [false, true] {
        let mut mixed = Mixed::small(7, 16);
        if is_striped {
            mixed.grid.delete(mixed.ours.remove(0).key.as_str());
            mixed.grid.carry_out(AdminCommand::Collect { audit: false });
        }
        let (grid, old) = (&mixed.grid, mixed.grid.peers());
        grid.wait(MINUTE);
        grid.spoil(&old[4..5], "container", 3072);
        mixed.lose(&old[..4]);
        grid.wait(2 * MINUTE);
        let copied = grid.bytes_replied::<CopyFragments>();
        grid.wait(MINUTE);
        assert_eq!(grid.bytes_replied::<CopyFragments>(), copied);
        assert_eq!(mixed.readable_without(&old[5..9]), mixed.ours.len() - 1);
    }
}

#[test]
fn r20_returning_disks_mend_a_lost_block_of_a_container_that_stays_short() {
    let mixed @ Mixed { grid, theirs, .. } = &Mixed::small(7, 20);
    let old = grid.peers();
    mixed.lose(&old[..4]);
    grid.wait(MINUTE);
    grid.spoil(&old[4..5], "container", 3072);
    let new = Vec::from_iter(grid.peers().into_iter().filter(|node| !old.contains(node)));
    mixed.lose(&new);
    grid.wait(MINUTE);
    assert!(grid.status().lost_blocks > theirs.len() as u64);
    grid.revive(&new);
    grid.wait(2 * MINUTE);
    let status = grid.status();
    assert_eq!((status.lost_blocks, status.doubtful_blocks), (theirs.len() as u64, 0));
    mixed.assert_ours_are_whole();
}

#[test]
fn the_margin_of_mixed_parities_is_a_lower_bound_while_repair_waits_and_exact_afterwards() {
    let grid = SimGrid::new(7, Shape::default());
    choose(&grid, Parity::Four);
    let neighbour = tenant(&grid, "acme", Role::Write);
    grid.back_up("ours", &grid.data(20_000));
    grid.settle();
    grid.hold(Leg::Request, |_, _: Fill| true);
    let peers = grid.peers();
    grid.strike(&peers[11..], ProcessFault::PowerOff);
    put(&grid, &neighbour, "theirs");
    grid.wait(MINUTE);
    assert_eq!(grid.status().supernodes[0].fragments, 11);
    assert!((2..=3).contains(&grid.true_margin()));
    grid.let_go();
    grid.revive(&peers[11..]);
    assert_eq!((grid.settle().margin.nodes, grid.true_margin()), (3, 3));
}
