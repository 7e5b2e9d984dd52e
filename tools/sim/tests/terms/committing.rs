//! R10: what a backup's commit rests on, what that costs, and what still commits while part of the grid has failed.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use gridvault_api::{AdminCommand, Error, RequestId, Retention, RootRequest};
use gridvault_block::{Child, Compressed, Receipt, Subtree};
use gridvault_protocol::{prefix::Prefix, read_ration::READ_EVERY};
use gridvault_sim::{DiskFault, Hardware, ProcessFault, Shape, SimGrid};
use gridvault_wire::{control::Probe, peer::Attest, roll_call::RollCall};

use crate::{grid, is_offered, key, leaf, parent_of, receipt, write};

/// Enough leaves for a tree to lie in every supernode, and to need a roll call.
const LARGE: usize = 30_000;

/// Too many for a small tree, and few enough for a roll call of its own.
const MEDIUM: usize = 7000;

/// A grid of two supernodes, of which the first is to fail.
pub struct Halves {
    pub grid: SimGrid,
    pub first: Prefix,
    /// The first's peers that the second can spare.
    pub victims: Vec<String>,
    /// A peer of the second.
    pub gateway: String,
}

impl Halves {
    pub fn new() -> Self {
        Self::like(Shape::default())
    }

    pub fn like(shape: Shape) -> Self {
        let mut shape = Shape { nodes: 24, ..shape };
        shape.settings.slots_per_node = 1;
        let grid = SimGrid::new(1, shape);
        let (first, status) = (grid.supernode().prefix, grid.settle());
        let [doomed, whole] = &status.supernodes[..] else { panic!("there were to be two supernodes") };
        let victims = Vec::from_iter(doomed.peers.iter().filter(|peer| !whole.peers.contains(peer)).cloned());
        grid.expect_losses(true);
        Self { first, victims, gateway: whole.peers[0].clone(), grid }
    }

    /// Names of keys that the second supernode has.
    pub fn names(&self) -> impl Iterator<Item = String> {
        (0..).map(|number| format!("key{number}")).filter(|name| !self.first.contains(&key(name).address()))
    }

    fn new_leaf(&self, is_in_first: bool) -> gridvault_api::NewBlock {
        let leaves = (0..100).map(|_| self.grid.data(100)).map(|data| leaf(&data, Compressed::raw(data.clone())));
        leaves.into_iter().find(|leaf| self.first.contains(&leaf.address) == is_in_first).unwrap()
    }
}

fn root_over(top: Receipt, name: &str, id: u8) -> RootRequest {
    RootRequest::new(RequestId([id; 16]), top.epoch, key(name), Retention::of(top))
}

#[test]
fn r10_a_backup_that_was_open_when_four_peers_died_does_not_commit() {
    for has_a_coordinator in [true, false] {
        let halves @ Halves { grid, victims, gateway, .. } = &Halves::new();
        let (monday, tuesday) = halves.names().zip(halves.names().skip(1)).next().unwrap();
        let top = receipt(grid, gateway, grid.back_up(&monday, &grid.data(LARGE)).address);
        if !has_a_coordinator {
            grid.strike(&grid.coordinators(), ProcessFault::Kill);
        }
        grid.strike(&victims[..4], ProcessFault::Kill);
        for (id, pause) in [(1, 0), (2, 30)] {
            grid.wait(Duration::from_secs(pause));
            let outcome = grid.call(gateway, async |gateway| {
                gateway.commit(Vec::new(), root_over(top, &tuesday, id), &|| true).await
            });
            assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
        }
        let found = grid.call(gateway, async |gateway| gateway.look_up(key(&tuesday), None).await);
        assert!(matches!(found, Err(Error::NotFound(_))));
    }
}

#[test]
fn r10_a_commit_is_refused_for_good_once_the_four_are_given_up() {
    let grid = grid();
    grid.expect_losses(true);
    let peers = grid.peers();
    let top = receipt(&grid, &peers[0], grid.back_up("monday", &grid.data(LARGE)).address);
    grid.strike(&peers[1..5], ProcessFault::Kill);
    grid.wait(Duration::from_secs(30));
    for node in &peers[1..5] {
        grid.execute(AdminCommand::Forget { node: node.clone(), accept_data_loss: true });
    }
    grid.wait(Duration::from_secs(30));
    let outcome =
        grid.call(&peers[0], async |gateway| gateway.commit(Vec::new(), root_over(top, "tuesday", 1), &|| true).await);
    assert!(matches!(outcome, Err(Error::Lost(_))), "{outcome:?}");
}

/// Two fragments have rotted and two are on nodes that are down, so repair records a loss that their return undoes.
#[test]
fn r10_a_recorded_loss_refuses_no_commit_for_good_while_a_silent_disk_could_undo_it() {
    for do_return in [true, false] {
        let grid = grid();
        grid.expect_losses(true);
        let (peers, data) = (grid.peers(), grid.data(900));
        let (gateway, rotten, silent) = (&peers[0], &peers[1..3], &peers[3..5]);
        let [block, empty] = [data, Bytes::new()].map(|data| leaf(&data, Compressed::raw(data.clone())));
        // The second write confirms the first.
        [&block, &empty].into_iter().for_each(|block| write(&grid, gateway, block).unwrap());
        grid.settle();
        grid.wait(Duration::from_secs(5));
        let top = receipt(&grid, gateway, block.address);
        let write_root =
            || grid.call(gateway, async |it| it.commit(Vec::new(), root_over(top, "monday", 1), &|| true).await);

        grid.strike(silent, ProcessFault::Kill);
        grid.spoil(rotten, "container", 0);
        grid.wait(Duration::from_secs(5));
        grid.execute(AdminCommand::Scrub);
        grid.wait(Duration::from_secs(30));
        let outcome = write_root();
        assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");

        match do_return {
            true => grid.revive(silent),
            false => grid.forget_accepting_loss(silent),
        }
        let outcome = (0..20).map(|_| write_root()).find(|it| !matches!(it, Err(Error::Unavailable(_))));
        match do_return {
            true => assert!(
                matches!(outcome, Some(Ok(_))) && crate::read(&grid, gateway, top.address).is_ok(),
                "{outcome:?}"
            ),
            false => assert!(matches!(outcome, Some(Err(Error::Lost(_)))), "{outcome:?}"),
        }
    }
}

#[test]
fn r10_a_commit_that_carries_blocks_still_checks_its_hits() {
    let halves @ Halves { grid, first, victims, gateway } = &Halves::new();
    let (stored, name) = (halves.new_leaf(true), halves.names().next().unwrap());
    write(grid, gateway, &stored).unwrap();
    let hit = receipt(grid, gateway, stored.address);
    let mut parent = parent_of(hit);
    parent.address = parent.address.at(halves.new_leaf(false).address.home());
    assert!(!first.contains(&parent.address));
    let top = Child { address: parent.address, subtree: Subtree::of(0, &[hit.child()]).unwrap() };
    let request = root_over(Receipt::blank(top, hit.epoch), &name, 1);
    let commit = || grid.call(gateway, async |it| it.commit(vec![parent.clone()], request.clone(), &|| true).await);

    grid.inject_disk_fault(&victims[..4], DiskFault::Dead);
    assert!(matches!(commit(), Err(Error::Unavailable(_))));
}

#[test]
fn r1_a_commit_takes_a_blank_receipt_only_for_a_block_that_it_carries() {
    let (grid, data) = (grid(), Bytes::from_static(b"ledger"));
    let (gateway, block) = (&grid.peers()[0], leaf(&data, Compressed::raw(data.clone())));
    let child = Child { address: block.address, subtree: Subtree::of(data.len(), &[]).unwrap() };
    let blank = Receipt::blank(child, grid.epoch());
    let parent = parent_of(blank);
    let top =
        Receipt::blank(Child { address: parent.address, subtree: Subtree::of(0, &[child]).unwrap() }, blank.epoch);
    let own_child = gridvault_api::NewBlock { children: vec![top], ..parent.clone() };
    let commit = |blocks| grid.call(gateway, async |it| it.commit(blocks, root_over(top, "key", 1), &|| true).await);
    for blocks in [vec![], vec![block.clone()], vec![parent.clone()], vec![own_child], vec![block.clone(); 129]] {
        assert!(matches!(commit(blocks), Err(Error::Invalid(_))));
    }
    assert_eq!(commit(vec![parent, block]).unwrap().unwrap().address, top.address);
}

#[test]
fn r10_a_small_backup_of_new_data_asks_no_disk_to_attest() {
    let grid = grid();
    for bytes in [10, 2 * Shape::default().leaf_bytes] {
        let content = grid.data(bytes);
        grid.back_up("monday", &content);
        assert_eq!((grid.bytes_replied::<Attest>(), grid.times_reached("a roll call")), (0, 0));
        assert_eq!(grid.restore("monday"), Ok(content));
    }
}

#[test]
fn r10_a_backup_goes_round_a_supernode_that_is_down() {
    for (dead, bytes) in [(4, 100), (4, 600), (4, LARGE), (usize::MAX, LARGE)] {
        let halves @ Halves { grid, first, victims, .. } = &Halves::new();
        let name = halves.names().next().unwrap();
        let mut contents = (0..20).map(|_| grid.data(bytes));
        let content = contents.find(|content| first.contains(&grid.first_leaf(&grid.back_up(&name, content)))).unwrap();
        grid.strike(&victims[..dead.min(victims.len())], ProcessFault::Kill);
        grid.wait(Duration::from_secs(30));
        assert!(grid.restore(&name).is_err());

        grid.back_up(&name, &content);
        assert!(grid.restore(&name) == Ok(content.clone()), "{bytes} bytes, with {dead} peers down");
        let sent = grid.leaf_bytes_sent();
        grid.back_up(&name, &content);
        assert_eq!(grid.leaf_bytes_sent(), sent, "the next night finds them where they went");
    }
}

#[test]
fn r6_a_small_version_that_went_round_a_supernode_is_healed_like_any_other() {
    for bytes in [100, 700] {
        let halves @ Halves { grid, first, victims, .. } = &Halves::new();
        let name = halves.names().next().unwrap();
        let mut contents = (0..20).map(|_| grid.data(bytes));
        let content =
            contents.find(|content| first.contains(&grid.first_leaf(&grid.back_up("probe", content)))).unwrap();
        grid.strike(&victims[..4], ProcessFault::Kill);
        grid.wait(Duration::from_secs(30));
        let monday = grid.back_up(&name, &content);
        grid.calm();
        grid.settle();
        grid.wait(Duration::from_secs(5));
        // One bit in each container may hit other blocks only.
        (0..8).for_each(|_| grid.rot_containers(&grid.nodes()));
        grid.execute(AdminCommand::Scrub);
        grid.wait(Duration::from_secs(30));
        assert!(grid.read(&monday).is_err());
        grid.back_up(&name, &content);
        assert_eq!(grid.read(&monday), Ok(()));
    }
}

#[test]
fn r10_a_failed_supernode_costs_no_hit_on_a_segment_that_lies_elsewhere() {
    let halves @ Halves { grid, victims, gateway, .. } = &Halves::new();
    let [doomed, safe] = [true, false].map(|is_in_first| {
        let block = halves.new_leaf(is_in_first);
        write(grid, gateway, &block).unwrap();
        let mut parent = parent_of(receipt(grid, gateway, block.address));
        parent.address = parent.address.at(halves.new_leaf(false).address.home());
        write(grid, gateway, &parent).unwrap();
        parent.address
    });
    grid.strike(&victims[..4], ProcessFault::Kill);
    grid.wait(Duration::from_secs(10));
    assert_eq!([doomed, safe].map(|parent| is_offered(grid, gateway, parent)), [false, true]);
}

#[test]
fn r10_while_a_block_stays_lost_only_the_roots_that_need_it_are_refused() {
    let grid = grid();
    grid.expect_losses(true);
    let (peers, ledger) = (grid.peers(), grid.data(LARGE));
    let top = receipt(&grid, &peers[0], grid.back_up("monday", &ledger).address);
    let write_root =
        |id| grid.call(&peers[0], async |it| it.commit(Vec::new(), root_over(top, "copy", id), &|| true).await);
    let copy = write_root(1).unwrap();
    grid.spoil(&peers[1..7], "container", 0);
    grid.execute(AdminCommand::Scrub);
    grid.wait(Duration::from_secs(30));
    assert!(grid.status().lost_blocks > 0);

    assert!(matches!(write_root(2), Err(Error::Lost(_))));
    assert_eq!(write_root(1), Ok(copy), "R2: a retry gets the first answer");
    let other = grid.data(LARGE);
    grid.back_up("other", &other);
    assert!(grid.restore("other") == Ok(other) && grid.status().lost_blocks > 0);

    grid.back_up("monday", &ledger);
    assert!(grid.restore("monday") == Ok(ledger), "a pipe that has the data heals it");
    assert!(write_root(2).is_err(), "R2: a request that was refused never takes effect");
    assert!(write_root(3).is_ok());
}

fn grid_of_hard_disks() -> SimGrid {
    SimGrid::new(7, Shape { hardware: Some(Hardware::EXACT_HARD_DISK), ..Shape::default() })
}

#[test]
fn r10_a_crowd_on_quick_disks_waits_for_no_turn_to_read() {
    let hardware = Hardware { disk_iops: 5000, ..Hardware::EXACT_HARD_DISK };
    for bytes in [MEDIUM, LARGE] {
        let grid = SimGrid::new(7, Shape { hardware: Some(hardware), ..Shape::default() });
        let top = grid.back_up("monday", &grid.data(bytes)).address;
        grid.settle();
        let checks = grid.call_everywhere(async |gateway| {
            let began = tokio::time::Instant::now();
            for _ in 0..10 {
                gateway.check(vec![top], &|| true).await?;
            }
            Ok(began.elapsed())
        });
        assert!(checks.iter().all(|took| took.as_ref().is_ok_and(|took| *took < 3 * READ_EVERY)), "{checks:?}");
    }
}

#[test]
fn r10_roll_calls_cost_a_hard_disk_at_most_two_reads_a_second() {
    const SECONDS: u64 = 10;
    for has_a_coordinator in [true, false] {
        let grid = grid_of_hard_disks();
        let (top, nodes) = (grid.back_up("monday", &grid.data(LARGE)).address, grid.peers());
        grid.settle();
        if !has_a_coordinator {
            grid.strike(&grid.coordinators(), ProcessFault::Kill);
            grid.wait(Duration::from_secs(5));
        }
        // Not the leader, which also reads the pointer blocks of a tree that may be small.
        let reads = || grid.ask(&nodes[1], &Probe::default()).unwrap().usage.disk_reads;
        let (before, began) = (reads(), grid.times_reached("a roll call"));
        let checks = grid.call_everywhere(async |gateway| {
            let until = tokio::time::Instant::now() + Duration::from_secs(SECONDS);
            while tokio::time::Instant::now() < until {
                join_all((0..5).map(|_| gateway.check(vec![top], &|| true)))
                    .await
                    .into_iter()
                    .collect::<Result<(), _>>()?;
            }
            Ok(())
        });
        assert!(checks.iter().all(Result::is_ok), "{checks:?}");
        assert!(grid.times_reached("a roll call") > began + SECONDS);
        assert!(reads() - before <= 2 * (SECONDS + 2), "{} reads", reads() - before);
    }
}

/// Has all gateways check a tree again and again, `at_once` times each, and returns what that made a disk read.
fn reads_for_own_roll_calls(grid: &SimGrid, at_once: usize, seconds: u64) -> u64 {
    let (top, nodes) = (grid.back_up("monday", &grid.data(MEDIUM)).address, grid.peers());
    grid.settle();
    let reads = || grid.ask(&nodes[1], &Probe::default()).unwrap().usage.disk_reads;
    let (before, began) = (reads(), grid.times_reached("a roll call for one backup"));
    let checks = grid.call_everywhere(async |gateway| {
        let until = tokio::time::Instant::now() + Duration::from_secs(seconds);
        while tokio::time::Instant::now() < until {
            try_join_all((0..at_once).map(|_| gateway.check(vec![top], &|| true))).await?;
        }
        Ok(())
    });
    assert!(checks.iter().all(Result::is_ok), "{checks:?}");
    assert!(grid.times_reached("a roll call for one backup") > began + 2 * seconds);
    reads() - before
}

#[test]
fn r10_a_crowd_of_backups_with_their_own_roll_calls_costs_a_hard_disk_two_reads_a_second() {
    const SECONDS: u64 = 10;
    for at_once in [1, 3, 5] {
        let reads = reads_for_own_roll_calls(&grid_of_hard_disks(), at_once, SECONDS);
        assert!(reads <= 2 * (SECONDS + 2), "{reads} reads, with {at_once} at each gateway");
    }
}

#[test]
fn r10_a_hard_disk_that_syncs_quickly_soon_rations_its_reads_too() {
    let hardware = Hardware { disk_iops: 5000, ..Hardware::EXACT_HARD_DISK };
    let grid = SimGrid::new(7, Shape { hardware: Some(hardware), ..Shape::default() });
    grid.inject_disk_fault(&grid.nodes(), DiskFault::SlowReads(8));
    let reads = reads_for_own_roll_calls(&grid, 1, 10);
    assert!(reads <= 8 + 2 * (10 + 2), "{reads} reads");
}

#[test]
fn r10_a_backup_that_waits_for_its_turn_relies_on_no_earlier_read() {
    let grid = grid_of_hard_disks();
    grid.expect_losses(true);
    let (peers, top) = (grid.peers(), grid.back_up("sunday", &grid.data(MEDIUM)).address);
    reads_for_own_roll_calls(&grid, 1, 1);
    grid.inject_disk_fault(&peers[1..5], DiskFault::Dead);
    assert!(grid.call_everywhere(async |gateway| gateway.check(vec![top], &|| true).await).iter().all(Result::is_err));
}

#[test]
fn r10_a_disk_that_is_slow_to_read_fails_no_supernode_even_if_it_leads() {
    for slow in [0, 1] {
        let grid = grid();
        let (peers, top) = (grid.peers(), grid.back_up("monday", &grid.data(LARGE)).address);
        grid.inject_disk_fault(&peers[slow..=slow], DiskFault::SlowReads(2_500));
        assert_eq!(grid.call(&peers[2], async |gateway| gateway.check(vec![top], &|| true).await), Ok(()));
        assert!(is_offered(&grid, &peers[2], top) && !grid.has_reached("a tree that is walked"));
    }
}

#[test]
fn r10_a_roll_call_for_one_backup_finds_disks_that_have_just_died() {
    for dead in [0, 3, 4] {
        let halves @ Halves { grid, first, victims, gateway } = &Halves::new();
        let name = halves.names().next().unwrap();
        let mut roots = (0..20).map(|_| grid.back_up(&name, &grid.data(MEDIUM)));
        let top = receipt(grid, gateway, roots.find(|root| first.contains(&grid.first_leaf(root))).unwrap().address);
        grid.assert_reached("a roll call for one backup");
        grid.inject_disk_fault(&victims[..dead], DiskFault::Dead);
        let outcome =
            grid.call(gateway, async |gateway| gateway.commit(Vec::new(), root_over(top, &name, 1), &|| true).await);
        assert_eq!((outcome.is_ok(), grid.has_reached("a roll call")), (dead < 4, dead == 4), "{outcome:?}");
    }
}

#[test]
fn r10_in_a_large_grid_a_backup_with_few_homes_asks_only_their_disks() {
    let mut shape = Shape { nodes: 60, ..Shape::default() };
    shape.settings.slots_per_node = 2;
    let grid = SimGrid::new(1, shape);
    let (status, map) = (grid.settle(), grid.map());
    let [of_leaves, of_pointers, ..] = &status.supernodes[..] else { panic!("there were to be many supernodes") };
    let gateway = &of_pointers.peers[0];
    let mut homes = map.supernodes.keys().map(|prefix| *prefix.homes().start());
    let (leaf_home, pointer_home) = (homes.next().unwrap(), homes.next().unwrap());
    let store = |mut block: gridvault_api::NewBlock, home| {
        block.address = block.address.at(home);
        write(&grid, gateway, &block).unwrap();
        receipt(&grid, gateway, block.address)
    };
    let data = grid.data(100);
    let lowest = store(leaf(&data, Compressed::raw(data.clone())), leaf_home);
    let top = store(parent_of(store(parent_of(lowest), pointer_home)), pointer_home).address;
    let check = || grid.call(gateway, async |gateway| gateway.check(vec![top], &|| true).await);

    let asked = std::sync::Arc::new(std::sync::atomic::AtomicUsize::new(0));
    let counter = asked.clone();
    grid.hold(gridvault_sim::Leg::Request, move |_, _: RollCall| {
        counter.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        false
    });
    assert_eq!(check(), Ok(()));
    assert!((9..=24).contains(&asked.load(std::sync::atomic::Ordering::Relaxed)) && !grid.has_reached("a roll call"));

    let victims = Vec::from_iter(of_leaves.peers[1..].iter().filter(|it| !of_pointers.peers.contains(it)).cloned());
    grid.expect_losses(true);
    grid.inject_disk_fault(&victims[..4], DiskFault::Dead);
    assert!(check().is_err(), "the leaf lies two levels down");
}

#[test]
fn r10_an_open_backup_is_refused_at_once_when_four_peers_are_given_up() {
    let mut outcomes = Vec::new();
    for (first_victim, reads) in [(1, false), (0, false), (1, true), (0, true)] {
        let mut shape = Shape { window_bytes: 16 << 10, ..Shape::default() };
        shape.settings.container_bytes = 1 << 20;
        let grid = SimGrid::new(7, shape);
        grid.expect_losses(true);
        let neighbour = grid.first_leaf(&grid.back_up("monday", &grid.data(LARGE)));
        let open = grid.begin_back_up("open", &grid.data(4 * LARGE), Duration::from_secs(25));
        grid.wait(Duration::from_secs(2));
        let peers = grid.peers();
        grid.strike(&peers[first_victim..][..4], ProcessFault::Kill);
        grid.wait(Duration::from_secs(3));
        grid.forget_accepting_loss(&peers[first_victim..][..4]);
        grid.wait(Duration::from_secs(5));
        assert!(!reads || crate::read(&grid, &peers[11], neighbour).is_err());
        outcomes.push(grid.finish(open));
    }
    let is_lost = |outcome: &_| matches!(outcome, Err(gridvault_client::Error::Refused(Error::Lost(_))));
    assert!(outcomes.iter().all(is_lost), "{outcomes:?}");
}

#[test]
fn r14_a_block_that_was_collected_after_its_receipt_had_expired_is_not_called_lost() {
    let grid = SimGrid::new(7, Shape::default());
    let data = grid.data(100);
    let receipt = grid.store(&leaf(&data, Compressed::raw(data.clone()))).unwrap();
    grid.collect();
    let retain = Retention::from_marks(receipt, Bytes::new());
    let request = RootRequest::new(RequestId(receipt.mac), grid.epoch(), key("late"), retain);
    let answer = grid.call(&grid.nodes()[0], async |gateway| gateway.commit(Vec::new(), request, &|| true).await);
    assert_eq!(answer, Err(Error::NeverApplied));
}

#[test]
fn r2_no_attempt_is_applied_once_another_was_told_that_none_will_be() {
    let grid = SimGrid::new(7, Shape::default());
    let data = grid.data(100);
    let block = leaf(&data, Compressed::raw(data.clone()));
    let expired = grid.store(&block).unwrap();
    grid.retain("keeps the block", expired).unwrap();
    grid.collect();
    for receipt in [expired, grid.store(&block).unwrap()] {
        let request = RootRequest::new(RequestId([1; 16]), grid.epoch(), key("twice"), Retention::of(receipt));
        assert_eq!(grid.finish(grid.begin_root_at(&grid.nodes()[0], request)), Err(Error::NeverApplied));
    }
}

/// The leader's invariant fails the run if a decision follows the end of an epoch in its batch.
#[test]
fn r3_a_root_request_that_waits_behind_the_end_of_an_epoch_is_decided_in_the_next() {
    let grid = SimGrid::new(7, Shape::default());
    let (gateway, first) = (&grid.peers()[0], grid.epoch());
    let collecting = grid.begin_command_at(gateway, gridvault_api::AdminCommand::Collect { audit: false });
    let mut requests = Vec::new();
    while grid.epoch() <= first.next() {
        let (id, deletion) =
            (RequestId((requests.len() as u128).to_le_bytes()), gridvault_api::Deletion::Only(Default::default()));
        requests.push(grid.begin_root_at(gateway, RootRequest::new(id, grid.epoch(), key("absent"), deletion)));
        grid.wait(Duration::from_millis(1));
    }
    grid.finish(collecting).unwrap();
    for outcome in requests.into_iter().map(|request| grid.finish(request)) {
        assert!(matches!(outcome, Ok(None) | Err(Error::NeverApplied)), "{outcome:?}");
    }
}
