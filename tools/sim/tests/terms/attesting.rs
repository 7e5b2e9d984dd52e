//! R6 and R10: a root names stored blocks only once their disks have shown, since it was asked for, that they work.

use std::time::Duration;

use gridvault_api::{AdminCommand, Error, NewBlock, RequestId, Retention, RootRequest};
use gridvault_block::{Compressed, Receipt};
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::{CheckLog, Fill};

use crate::{address_above, grid, is_offered, key, leaf, parent_of, receipt, write};

/// The ways in which nodes can be gone without anybody having noticed yet.
const DEATHS: [fn(&SimGrid, &[String]); 3] = [
    |grid, nodes| grid.strike(nodes, ProcessFault::Kill),
    |grid, nodes| grid.strike(nodes, ProcessFault::Freeze),
    |grid, nodes| grid.inject_disk_fault(nodes, DiskFault::Dead),
];

fn new_leaf(grid: &SimGrid) -> NewBlock {
    let data = grid.data(500);
    leaf(&data, Compressed::raw(data.clone()))
}

fn grid_of(nodes: usize, slots_per_node: u32) -> SimGrid {
    let mut shape = Shape { nodes, ..Shape::default() };
    shape.settings.slots_per_node = slots_per_node;
    SimGrid::new(7, shape)
}

/// A stored leaf and its parent in different supernodes, and a gateway. Also four of the leaf's peers that lead nothing,
/// and of which the parent's supernode can spare those that it has.
fn leaf_apart_from_its_parent(grid: &SimGrid) -> (NewBlock, NewBlock, String, Vec<String>) {
    let map = grid.map();
    let name = |node| map.nodes[&node].info.name.clone();
    let peers = |address| map.supernode_of(&address).unwrap().slots.each_ref().map(|slot| name(slot.owner.node));
    let leaders = Vec::from_iter(map.supernodes.values().map(|it| name(it.leading_slot().owner.node)));
    let with_victims = |child: NewBlock| {
        let spared = peers(address_above(&child));
        let mut victims = Vec::from_iter(peers(child.address).into_iter().filter(|node| !leaders.contains(node)));
        victims.sort_by_key(|node| spared.contains(node));
        (!spared.contains(&victims[0])).then(|| (child, victims[..4].to_vec()))
    };
    let (child, victims) = (0..100).find_map(|_| with_victims(new_leaf(grid))).unwrap();
    write(grid, &leaders[0], &child).unwrap();
    let parent = parent_of(receipt(grid, &leaders[0], child.address));
    write(grid, &leaders[0], &parent).unwrap();
    grid.settle();
    (child, parent, leaders[0].clone(), victims)
}

/// Asks for a root over `top`, under a key of the supernode that has the fewest of the `victims`.
fn commit(grid: &SimGrid, gateway: &str, top: Receipt, victims: &[String]) -> Result<(), Error> {
    let map = grid.map();
    let victims_under = |key: &gridvault_api::Key| {
        let slots = &map.supernode_of(&key.address()).unwrap().slots;
        slots.iter().filter(|slot| victims.contains(&map.nodes[&slot.owner.node].info.name)).count()
    };
    let key = (0..20).map(|number| key(&format!("key{number}"))).min_by_key(victims_under).unwrap();
    let retain = Retention::of(top);
    let request = RootRequest::new(RequestId([1; 16]), top.epoch, key, retain);
    grid.call(gateway, async |gateway| gateway.commit(Vec::new(), request, &|| true).await.map(drop))
}

/// Asserts that neither a check passes nor a root is written. A root may fail for the sake of its own supernode.
fn assert_refused(grid: &SimGrid, gateway: &str, top: Receipt, victims: &[String], is_root: bool) {
    match is_root {
        true => assert!(commit(grid, gateway, top, victims).is_err()),
        false => assert!(grid.call(gateway, async |gateway| gateway.check(vec![top.address], &|| true).await).is_err()),
    }
}

/// A tree over `child` that is too large to be checked block by block. Its other blocks are in `parent`'s supernode.
fn large_tree_over(grid: &SimGrid, gateway: &str, parent: &NewBlock) -> Receipt {
    let mut top = receipt(grid, gateway, parent.address);
    while top.subtree.bytes < 4 << 20 {
        let address = gridvault_block::Address::of(Default::default(), &[top.child(); 100], &[]);
        let block = NewBlock { address: address.at(parent.address.home()), children: vec![top; 100], ..parent.clone() };
        write(grid, gateway, &block).unwrap();
        top = receipt(grid, gateway, block.address);
    }
    top
}

#[test]
fn r6_nothing_relies_on_a_leaf_in_the_moment_in_which_four_of_its_holders_die() {
    for (die, is_written) in DEATHS.into_iter().flat_map(|die| [(die, false), (die, true)]) {
        let grid = grid();
        let (peers, block) = (grid.peers(), new_leaf(&grid));
        write(&grid, &peers[0], &block).unwrap();
        grid.settle();
        let top = receipt(&grid, &peers[0], block.address);
        die(&grid, &peers[1..5]);
        match is_written {
            true => assert!(write(&grid, &peers[0], &block).is_err()),
            false => assert_refused(&grid, &peers[0], top, &[], false),
        }
    }
}

#[test]
fn r10_no_tree_commits_in_the_moment_in_which_four_holders_of_its_leaf_die() {
    let cases = [false, true].into_iter().flat_map(|is_large| [(is_large, false), (is_large, true)]);
    for (die, (is_large, is_root)) in DEATHS.into_iter().flat_map(|die| cases.clone().map(move |case| (die, case))) {
        let grid = grid_of(18, 2);
        let (_, parent, gateway, victims) = leaf_apart_from_its_parent(&grid);
        let small = receipt(&grid, &gateway, parent.address);
        let top = if is_large { large_tree_over(&grid, &gateway, &parent) } else { small };
        assert_eq!(grid.call(&gateway, async |gateway| gateway.check(vec![top.address], &|| true).await), Ok(()));
        die(&grid, &victims);
        assert_refused(&grid, &gateway, top, &victims, is_root);
        assert_eq!(grid.has_reached("a tree that is walked"), is_large);
        grid.wait(Duration::from_secs(5));
        assert!(!is_large || !is_offered(&grid, &gateway, parent.address), "the next backup gets no hit");
    }
}

#[test]
fn r10_stand_ins_that_have_no_fragments_do_not_vouch_for_a_block() {
    for (size, is_root) in (0..3).flat_map(|size| [(size, false), (size, true)]) {
        let grid = grid_of(18, 2);
        let (child, parent, gateway, victims) = leaf_apart_from_its_parent(&grid);
        let [leaf, small] = [&child, &parent].map(|block| receipt(&grid, &gateway, block.address));
        let top = [leaf, small, large_tree_over(&grid, &gateway, &parent)][size];
        grid.hold(Leg::Request, |_, _: Fill| true);
        grid.strike(&victims[1..], ProcessFault::Kill);
        grid.wait(Duration::from_secs(10));
        assert!(is_offered(&grid, &gateway, child.address), "three nodes may be down");
        assert_eq!(grid.call(&gateway, async |gateway| gateway.check(vec![top.address], &|| true).await), Ok(()));
        grid.inject_disk_fault(&victims[..1], DiskFault::Dead);
        assert_refused(&grid, &gateway, top, &victims, is_root);
    }
}

#[test]
fn r10_hits_and_checks_need_no_coordinator_and_only_nine_holders() {
    for die in DEATHS {
        let grid = grid_of(18, 2);
        let (child, parent, gateway, victims) = leaf_apart_from_its_parent(&grid);
        let top = large_tree_over(&grid, &gateway, &parent);
        grid.strike(&grid.coordinators(), ProcessFault::Kill);
        die(&grid, &victims[..3]);
        grid.wait(Duration::from_secs(5));
        assert!(is_offered(&grid, &gateway, child.address) && is_offered(&grid, &gateway, parent.address));
        for top in [child.address, top.address] {
            assert_eq!(grid.call(&gateway, async |gateway| gateway.check(vec![top], &|| true).await), Ok(()));
        }
    }
}

#[test]
fn r10_a_recorded_loss_does_not_spread_while_no_coordinator_runs() {
    let grid = grid_of(12, 8);
    grid.expect_losses(true);
    let content = grid.data(600);
    grid.back_up("monday", &content);
    grid.wait(Duration::from_secs(5));
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    // Six bits may fall three in each of two leaves, which loses neither.
    (0..3).for_each(|_| grid.rot_containers(&grid.nodes()[..6]));
    assert!(grid.restore("monday").is_err());
    grid.wait(Duration::from_secs(60));
    assert!(grid.status().lost_blocks > 0);
    grid.back_up("tuesday", &content);
    assert_eq!(grid.restore("tuesday"), Ok(content));
}

/// Begins a scrub that finds a lost leaf, and then waits for a slow peer. Returns the leaf and its parent.
fn scrub_a_lost_leaf() -> (SimGrid, Vec<String>, NewBlock, NewBlock) {
    let grid = grid();
    grid.expect_losses(true);
    let (peers, child) = (grid.peers(), new_leaf(&grid));
    write(&grid, &peers[0], &child).unwrap();
    let parent = parent_of(receipt(&grid, &peers[0], child.address));
    write(&grid, &peers[0], &parent).unwrap();
    // The first scrub closes the container.
    grid.execute(AdminCommand::Scrub);
    grid.settle();
    grid.rot_containers(&peers[1..7]);
    let slow = peers[11].clone();
    grid.hold(Leg::Request, move |to, _: CheckLog| to == slow);
    grid.execute(AdminCommand::Scrub);
    (grid, peers, child, parent)
}

#[test]
fn r10_a_recorded_loss_does_not_spread_while_other_work_holds_up_the_next_survey() {
    // The next survey waits for ten seconds, and then lets the slow task linger.
    for seconds in [5, 20] {
        let (grid, peers, child, parent) = scrub_a_lost_leaf();
        grid.wait(Duration::from_secs(seconds));
        assert!(!is_offered(&grid, &peers[0], child.address), "the scrub has yet to find the loss");
        assert!(!is_offered(&grid, &peers[0], parent.address), "after {seconds} s");
        let status = grid.status();
        assert_eq!((status.lost_blocks, status.margin.nodes), (1, 0), "after {seconds} s");
    }
}
