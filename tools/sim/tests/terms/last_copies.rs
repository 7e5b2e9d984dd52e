//! R20: a disk that comes back keeps the fragments of damaged blocks, and the grid makes those blocks whole from them.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::{AdminCommand, Error, Health, NewBlock, Pace};
use gridvault_block::Compressed;
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{control::Probe, leader::AskRelease, peer::Fill};

use crate::{address_above, interrupt_write, is_offered, leaf, parent_of, read, write};

const A_MINUTE: Duration = Duration::from_secs(60);

fn sixteen_nodes() -> SimGrid {
    let mut shape = Shape { nodes: 16, ..Shape::default() };
    (shape.settings.rebuild_after, shape.settings.slots_per_node) = (Duration::from_secs(2), 1);
    SimGrid::new(7, shape)
}

#[test]
fn r20_a_last_batch_survives_three_holders_that_are_away_and_a_fourth_that_is_rolled_back() {
    let grid = sixteen_nodes();
    let (peers, prefix) = (grid.peers(), grid.supernode().prefix);
    // The parent's leader must not be the one that sees the damage.
    let fits = |child: &NewBlock| prefix.contains(&child.address) && !prefix.contains(&address_above(child));
    let mut leaves = (0..100).map(|_| grid.data(500)).map(|data| (leaf(&data, Compressed::raw(data.clone())), data));
    let (child, data) = leaves.find(|(child, _)| fits(child)).unwrap();
    let (past, gateway) = (grid.snapshot(&peers[3..4]), &peers[11]);
    let receipt = grid.call(gateway, async |it| it.write(vec![child.clone()], Pace::Prompt).await).unwrap()[0];
    grid.strike(&peers[..3], ProcessFault::PowerOff);
    grid.roll_back(past);
    grid.revive(&peers[3..4]);
    grid.wait(A_MINUTE);

    let parent = parent_of(receipt);
    write(&grid, gateway, &parent).unwrap();
    assert!(!is_offered(&grid, gateway, parent.address), "R10: its child cannot be read");

    grid.calm();
    grid.wait(A_MINUTE);
    grid.settle();
    assert_eq!(read(&grid, gateway, child.address), Ok(data));
    assert_eq!(grid.holders_of(child.address).len(), 12);
    assert!(is_offered(&grid, gateway, parent.address));
}

#[test]
fn r20_failed_disks_that_were_given_up_make_a_lost_block_whole_when_they_work_again() {
    let grid = sixteen_nodes();
    let (peers, prefix) = (grid.peers(), grid.supernode().prefix);
    let mut leaves = (0..100).map(|_| grid.data(500)).map(|data| (leaf(&data, Compressed::raw(data.clone())), data));
    let (block, data) = leaves.find(|(block, _)| prefix.contains(&block.address)).unwrap();
    write(&grid, &peers[0], &block).unwrap();
    grid.rot_containers(&peers[4..5]);
    grid.inject_disk_fault(&peers[1..4], DiskFault::Dead);
    grid.back_up("something else", &grid.data(10));
    grid.wait(Duration::from_secs(5));
    grid.forget_accepting_loss(&peers[1..4]);
    grid.wait(A_MINUTE);
    assert_eq!((grid.status().lost_blocks, grid.holders_of(block.address).len()), (1, 11));

    grid.strike(&peers[1..4], ProcessFault::PowerOff);
    grid.calm();
    grid.wait(A_MINUTE);
    assert_eq!(grid.settle().lost_blocks, 0);
    assert_eq!(read(&grid, &peers[0], block.address), Ok(data));
    assert_eq!(grid.holders_of(block.address).len(), 12);
}

#[test]
fn r20_nodes_that_were_given_up_bring_a_lost_backup_back_one_after_another() {
    let grid = sixteen_nodes();
    let ledger = grid.data(20_000);
    grid.back_up("monday", &ledger);
    (0..2).for_each(|_| grid.add_node());
    grid.settle();
    let peers = grid.peers();
    grid.strike(&peers[..5], ProcessFault::PowerOff);
    grid.forget_accepting_loss(&peers[..5]);
    grid.wait(A_MINUTE);
    assert!(grid.restore("monday").is_err());

    // One is not enough, and it must keep its fragments until the second has come.
    grid.revive(&peers[..1]);
    grid.wait(A_MINUTE);
    assert_eq!(grid.status().health, Health::Unavailable);
    grid.revive(&peers[1..2]);
    grid.destroy(&peers[2..5]);
    assert_eq!(grid.settle().lost_blocks, 0);
    assert_eq!(grid.restore("monday"), Ok(ledger));
    grid.collect();
}

#[test]
fn r20_a_disk_that_was_replaced_long_ago_mends_a_later_loss() {
    let grid = sixteen_nodes();
    let ledger = grid.data(20_000);
    grid.back_up("monday", &ledger);
    let first = grid.peers()[..1].to_vec();
    let slot = usize::from(grid.supernode().leader);
    grid.strike(&first, ProcessFault::PowerOff);
    grid.forget(&first);
    grid.settle();

    // Its successor dies with three others, so only the old disk has a ninth fragment.
    let (map, mut slots) = (grid.map(), grid.supernode().slots);
    slots.rotate_left(slot);
    let dead: Vec<_> = slots[..4].iter().map(|slot| map.nodes[&slot.owner.node].info.name.clone()).collect();
    grid.destroy(&dead);
    grid.forget_accepting_loss(&dead);
    grid.add_node();
    grid.wait(A_MINUTE);
    assert!(grid.status().lost_blocks > 0);
    let lost_here = || grid.status().supernodes[0].health == Health::Unavailable;
    assert!(lost_here());

    grid.revive(&first);
    grid.wait(A_MINUTE);
    assert!(!lost_here());
}

#[test]
fn r20_a_disk_that_returns_to_a_loss_keeps_its_log_and_containers_that_were_rewritten_since_it_left() {
    for is_noticed in [true, false] {
        let mut shape = Shape { nodes: 18, ..Shape::default() };
        shape.settings.rebuild_after = Duration::from_secs(2);
        let grid = SimGrid::new(7, shape);
        grid.back_up("sunday", &grid.data(60_000));
        grid.back_up("monday", &grid.data(20_000));
        // A long pause flushes the journal, so that the files are in their places.
        grid.wait(A_MINUTE);
        let first = grid.peers()[1..2].to_vec();
        grid.strike(&first, ProcessFault::PowerOff);
        let files = || grid.chain_files(&first[0], grid.supernode().prefix);
        let before = files();
        assert!(before.contains("log") && before.iter().any(|file| file.starts_with("container-")));
        grid.settle();
        grid.delete("sunday");
        grid.carry_out(AdminCommand::Collect { audit: false });
        grid.settle();

        let dead = grid.peers()[1..5].to_vec();
        grid.destroy(&dead);
        if is_noticed {
            grid.forget_accepting_loss(&dead);
            grid.wait(A_MINUTE);
        }
        grid.revive(&first);
        grid.wait(A_MINUTE);
        assert!(grid.restore("monday").is_err(), "the backup still lies where the old disk has it");
        assert!(files().is_superset(&before), "only {:?} are left of {before:?}", files());
    }
}

/// With so few nodes, the old disk becomes a peer again.
#[test]
fn r20_a_disk_from_before_a_compaction_or_a_split_keeps_its_last_copies_though_it_joins_again() {
    let cases = [(1, false, true), (2, false, false), (3, true, true), (4, true, false)];
    for ((seed, is_split, is_noticed), is_spoilt) in cases.into_iter().flat_map(|case| [(case, false), (case, true)]) {
        let mut shape = Shape { nodes: 13, ..Shape::default() };
        (shape.settings.rebuild_after, shape.settings.split_at_bytes) = (Duration::from_secs(2), 150_000);
        let grid = SimGrid::new(seed, shape);
        grid.back_up("sunday", &grid.data(60_000));
        grid.back_up("monday", &grid.data(20_000));
        grid.wait(A_MINUTE);
        let (old, peers) = (grid.peers()[1..2].to_vec(), grid.peers());
        grid.strike(&old, ProcessFault::PowerOff);
        let before = grid.contents(&old[0], "chains/p/");
        grid.settle();
        if is_split {
            grid.back_up("tuesday", &grid.data(100_000));
            grid.wait_for_map(|map| map.supernodes.len() > 1);
        } else {
            grid.delete("sunday");
            grid.carry_out(AdminCommand::Collect { audit: false });
        }
        grid.settle();

        let dead = &peers[2..6];
        grid.destroy(dead);
        if is_noticed {
            grid.forget_accepting_loss(dead);
            grid.wait(A_MINUTE);
        }
        grid.expect_losses(true);
        // A bad sector in one file must neither fail the disk nor cost it the others.
        if is_spoilt {
            grid.spoil(&old, "container-1-0.", 0);
        }
        grid.revive(&old);
        (0..3).for_each(|_| grid.add_node());
        grid.wait(A_MINUTE);
        if !is_noticed {
            grid.forget_accepting_loss(dead);
        }
        grid.strike(&old, ProcessFault::PowerOff);
        grid.revive(&old);
        grid.wait(5 * A_MINUTE);
        assert!(grid.status().lost_blocks > 0 && grid.peers().contains(&old[0]), "seed {seed}");
        assert!(grid.status().nodes.iter().all(|node| node.failed_folders.is_empty()), "seed {seed}");
        let (kept, live) = (grid.contents(&old[0], "rejoined/"), grid.contents(&old[0], "chains/p/log"));
        assert!(is_split || live.get("chains/p/log") != before.get("chains/p/log"), "the disk was to lose its old log");
        for (name, bytes) in before
            .iter()
            .filter(|(name, _)| !(name.ends_with("promise") || is_spoilt && name.contains("container-1-0.")))
        {
            let is_it = |(path, copy): (&String, &Vec<u8>)| path.ends_with(name) && copy == bytes;
            assert!(kept.iter().any(is_it), "seed {seed}: {name} is gone");
        }

        grid.delete("monday");
        ["sunday", "tuesday"].into_iter().filter(|_| is_split).for_each(|name| grid.delete(name));
        grid.carry_out(AdminCommand::Collect { audit: false });
        grid.settle();
        grid.wait(A_MINUTE);
        assert!(grid.contents(&old[0], "rejoined/").is_empty(), "seed {seed}");
    }
}

#[test]
fn r20_a_disk_that_was_replaced_long_ago_keeps_its_files_if_it_returns_before_a_loss_has_been_noticed() {
    for only_disks_fail in [false, true] {
        let mut shape = Shape { nodes: 18, ..Shape::default() };
        shape.settings.rebuild_after = Duration::from_secs(2);
        let grid = SimGrid::new(7, shape);
        let ledger = grid.data(20_000);
        grid.back_up("monday", &ledger);
        let first = grid.peers()[1..2].to_vec();
        grid.strike(&first, ProcessFault::PowerOff);
        grid.settle();

        // Its successor dies with three others. Eight cannot end the term, so the leader stays, with its last survey.
        let dead = grid.peers()[1..5].to_vec();
        if only_disks_fail {
            grid.inject_disk_fault(&dead, DiskFault::Dead)
        } else {
            grid.destroy(&dead)
        }
        grid.revive(&first);
        grid.wait(A_MINUTE);
        grid.destroy(&dead);
        grid.forget_accepting_loss(&dead);
        grid.wait(A_MINUTE);
        assert_eq!(grid.restore("monday").map(|restored| restored == ledger), Ok(true));
    }
}

#[test]
fn r20_a_copy_of_a_failed_disk_takes_its_place_though_its_node_is_up() {
    let grid = SimGrid::new(7, Shape::default());
    let (peers, ledger) = (grid.peers(), grid.data(20_000));
    grid.back_up("monday", &ledger);
    grid.destroy(&peers[2..5]);
    grid.inject_disk_fault(&peers[1..2], DiskFault::Dead);
    grid.wait(A_MINUTE);
    assert!(grid.restore("monday").is_err());
    grid.copy_into_new_node(&peers[1]);
    grid.wait(A_MINUTE);
    assert_eq!(grid.restore("monday").map(|restored| restored == ledger), Ok(true));
}

#[test]
fn r20_a_copy_of_a_disk_that_is_not_in_use_asks_for_no_release() {
    let grid = SimGrid::new(7, Shape::default());
    let data = grid.data(500);
    let peers = interrupt_write(&grid, &leaf(&data, Compressed::raw(data.clone())), 6);
    grid.carry_out(AdminCommand::Drain { node: peers[1].clone() });
    grid.copy_into_new_node(&peers[1]);
    grid.wait(A_MINUTE);
    // Each of the two would pass for a new mount of the other, which has to be consulted about the damaged block.
    let version = grid.map().version;
    grid.wait(A_MINUTE);
    assert_eq!(grid.map().version, version);
}

/// No loss is suspected here, so the copy does not get an id of its own.
#[test]
fn r20_a_copy_of_a_disk_that_is_not_in_use_keeps_what_is_released_for_the_original() {
    let grid = SimGrid::new(7, Shape::default());
    grid.back_up("monday", &grid.data(20_000));
    grid.settle();
    let (original, prefix) = (grid.peers().remove(1), grid.supernode().prefix);
    let copy = grid.copy_into_new_node(&original);
    grid.wait(A_MINUTE);
    let files = grid.chain_files(&copy, prefix);
    grid.carry_out(AdminCommand::Drain { node: original.clone() });
    grid.wait(A_MINUTE);
    assert!(!files.is_empty() && grid.chain_files(&original, prefix).is_empty());
    assert_eq!(grid.chain_files(&copy, prefix), files);
}

/// Asks at a node that is up, and does not accept a loss.
pub fn try_to_forget(grid: &SimGrid, gateway: &str, node: &str) -> Result<(), String> {
    let command = AdminCommand::Forget { node: node.into(), accept_data_loss: false };
    grid.call(gateway, async |gateway| gateway.execute_with_ticket(command).await)
        .map(drop)
        .map_err(|error| error.to_string())
}

#[test]
fn giving_a_node_up_is_refused_while_blocks_are_lost_though_the_map_no_longer_names_it() {
    let mut shape = Shape { nodes: 18, ..Shape::default() };
    shape.settings.rebuild_after = Duration::from_secs(2);
    let grid = SimGrid::new(7, shape);
    grid.back_up("monday", &grid.data(20_000));
    let first = grid.peers()[1..2].to_vec();
    grid.strike(&first, ProcessFault::PowerOff);
    grid.settle();
    let peers = grid.peers();
    grid.destroy(&peers[1..5]);
    grid.forget_accepting_loss(&peers[1..5]);
    grid.wait(A_MINUTE);
    assert!(try_to_forget(&grid, &peers[0], &first[0]).is_err_and(|why| why.contains("--accept-data-loss")));
}

#[test]
fn giving_a_node_up_is_refused_while_blocks_are_lost_though_the_next_leader_has_not_looked_yet() {
    let grid = SimGrid::new(7, Shape { nodes: 18, ..Shape::default() });
    grid.back_up("monday", &grid.data(20_000));
    let peers = grid.peers();
    grid.destroy(&peers[1..5]);
    grid.forget_accepting_loss(&peers[1..5]);
    grid.wait(A_MINUTE);
    grid.strike(&peers[..1], ProcessFault::Kill);
    assert!(try_to_forget(&grid, &peers[11], &peers[0]).is_err_and(|why| why.contains("--accept-data-loss")));
}

#[test]
fn giving_a_node_up_is_refused_while_that_would_leave_a_block_with_under_nine_fragments() {
    let grid = sixteen_nodes();
    let (peers, ledger) = (grid.peers(), grid.data(20_000));
    grid.back_up("monday", &ledger);
    let forget = |node: &String| try_to_forget(&grid, &peers[11], node);
    grid.strike(&peers[..5], ProcessFault::PowerOff);
    grid.wait(Duration::from_secs(5));
    for node in &peers[..5] {
        assert!(forget(node).is_err_and(|why| why.contains("only 7 of") && why.contains("--accept-data-loss")));
    }

    grid.revive(&peers[3..5]);
    grid.wait(A_MINUTE);
    peers[..3].iter().for_each(|node| assert_eq!(forget(node), Ok(())));
    grid.settle();
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn r8_stale_copies_of_all_twelve_disks_do_not_take_over_while_the_originals_are_down() {
    let grid = SimGrid::new(7, Shape::default());
    grid.back_up("sunday", &grid.data(5_000));
    let peers = grid.peers();
    peers.iter().for_each(|peer| drop(grid.copy_into_new_node(peer)));
    grid.wait(A_MINUTE);
    let (peers, ledger) = (grid.peers(), grid.data(20_000));
    grid.back_up("monday", &ledger);
    grid.strike(&peers, ProcessFault::PowerOff);
    grid.wait(A_MINUTE);
    grid.revive(&peers);
    grid.settle();
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn r20_dead_nodes_whose_disks_wait_in_other_nodes_are_given_up_with_a_warning_and_no_loss() {
    let grid = SimGrid::new(7, Shape::default());
    let (peers, ledger) = (grid.peers(), grid.data(20_000));
    grid.back_up("monday", &ledger);
    grid.settle();
    grid.destroy(&peers[..5]);
    peers[..5].iter().for_each(|peer| drop(grid.copy_into_new_node(peer)));
    grid.wait(A_MINUTE);
    // Nobody can tell these from old copies before they are in use.
    for peer in &peers[..5] {
        assert!(try_to_forget(&grid, &peers[11], peer).is_err_and(|why| why.contains("may be an old copy")));
    }
    grid.forget_accepting_loss(&peers[..5]);
    grid.settle();
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

/// A 13th node has an old copy of a peer's disk. That peer and three others are down. Returns the peer too.
fn outage_beside_an_old_copy() -> (SimGrid, Bytes, Vec<String>) {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let (peers, ledger) = (grid.peers(), grid.data(20_000));
    grid.copy_into_new_node(&peers[4]);
    grid.back_up("monday", &ledger);
    grid.settle();
    grid.strike(&peers[1..5], ProcessFault::PowerOff);
    grid.wait(Duration::from_secs(5));
    (grid, ledger, peers[4..5].to_vec())
}

#[test]
fn r20_giving_a_node_up_is_refused_though_another_has_a_copy_of_its_disk() {
    let (grid, _, copied) = outage_beside_an_old_copy();
    assert!(try_to_forget(&grid, &grid.peers()[0], &copied[0]).is_err_and(|why| why.contains("only 8 of")));
}

#[test]
fn r20_a_disk_mends_a_loss_though_an_old_copy_has_taken_its_place() {
    let (grid, ledger, copied) = outage_beside_an_old_copy();
    grid.expect_losses(true);
    grid.forget_accepting_loss(&copied);
    grid.wait(A_MINUTE);
    assert!(grid.restore("monday").is_err());
    grid.revive(&copied);
    grid.wait(A_MINUTE);
    assert_eq!(grid.restore("monday").map(|restored| restored == ledger), Ok(true));
    grid.assert_reached("a copy of a disk that becomes a disk of its own");
    grid.calm();
    grid.settle();
}

#[test]
fn r20_a_drive_that_can_only_be_read_mends_a_loss_though_a_copy_has_taken_its_place() {
    let (grid, ledger, copied) = outage_beside_an_old_copy();
    grid.expect_losses(true);
    grid.forget_accepting_loss(&copied);
    grid.wait(A_MINUTE);
    grid.inject_disk_fault(&copied, gridvault_sim::DiskFault::Failing(1.0));
    grid.revive(&copied);
    grid.wait(A_MINUTE);
    grid.strike(&copied, ProcessFault::PowerOff);
    grid.wait(A_MINUTE);
    assert_eq!(grid.restore("monday").map(|restored| restored == ledger), Ok(true));
    grid.assert_reached("a read-only disk that offers its fragments");
    grid.calm();
    grid.settle();
}

/// Five drained nodes are put back into the map because of an unconfirmed block, and die before they have been read.
/// Returns the grid, its one backup, and those nodes.
fn lose_five_strays() -> (SimGrid, Bytes, Vec<String>) {
    let mut shape = Shape { nodes: 20, ..Shape::default() };
    shape.settings.rebuild_after = Duration::from_secs(2);
    let grid = SimGrid::new(7, shape);
    let (ledger, data) = (grid.data(4_000), grid.data(500));
    grid.back_up("monday", &ledger);
    let drained = interrupt_write(&grid, &leaf(&data, Compressed::raw(data.clone())), 6)[..5].to_vec();
    for node in &drained {
        grid.carry_out(AdminCommand::Drain { node: node.clone() });
    }
    // A new leader consults the drained disks again.
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.strike(&grid.peers()[..1], ProcessFault::Kill);
    grid.wait_for_map(|map| map.slots().filter(|slot| !slot.previous_owners.is_empty()).count() >= 5);
    grid.destroy(&drained);
    (grid, ledger, drained)
}

#[track_caller]
pub fn assert_forget_is_refused_for_unconfirmed_blocks(grid: &SimGrid, node: &str) {
    let (before, command) = (grid.map(), AdminCommand::Forget { node: node.into(), accept_data_loss: false });
    assert!(
        grid.try_execute(command).is_err_and(|why| why.contains("interrupted write") && why.contains("gridvault gc"))
    );
    assert_eq!(grid.map().nodes, before.nodes);
}

fn assert_no_alarm(grid: &SimGrid) {
    grid.let_go();
    grid.calm();
    grid.wait(A_MINUTE);
    let status = grid.status();
    assert_eq!((status.health, status.lost_blocks, status.unconfirmed_blocks), (Health::Healthy, 0, 1));
}

#[test]
fn r20_drained_nodes_that_die_while_they_are_consulted_about_an_unconfirmed_block_raise_no_alarm() {
    let (grid, ledger, drained) = lose_five_strays();
    assert_no_alarm(&grid);
    assert_forget_is_refused_for_unconfirmed_blocks(&grid, &drained[0]);
    grid.carry_out(AdminCommand::Collect { audit: false });
    grid.settle();
    grid.forget(&drained);
    grid.settle();
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn r20_strays_that_die_raise_no_alarm_though_the_leader_that_asked_for_them_dies_too() {
    let (grid, ledger, drained) = lose_five_strays();
    grid.strike(&grid.peers()[..1], ProcessFault::Kill);
    assert_no_alarm(&grid);
    assert_forget_is_refused_for_unconfirmed_blocks(&grid, &drained[0]);
    grid.carry_out(AdminCommand::Collect { audit: false });
    grid.settle();
    grid.forget(&drained);
    grid.settle();
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

/// The first block has long been judged by then, so it takes a second to show that strays cast no doubt on one.
#[test]
fn r20_strays_that_die_raise_no_alarm_about_a_later_unconfirmed_block() {
    let (grid, ledger, _) = lose_five_strays();
    let data = grid.data(500);
    interrupt_write(&grid, &leaf(&data, Compressed::raw(data.clone())), 6);
    grid.wait(A_MINUTE);
    let status = grid.status();
    assert_eq!((status.health, status.lost_blocks, status.unconfirmed_blocks), (Health::Healthy, 0, 2));
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn r20_strays_that_are_given_up_do_not_make_an_unconfirmed_block_lost() {
    let (grid, _, drained) = lose_five_strays();
    grid.forget_accepting_loss(&drained);
    grid.strike(&grid.peers()[..1], ProcessFault::Kill);
    assert_no_alarm(&grid);
}

/// A block that is lost because four of its holders have been given up. Also returns those, and a node that is up.
fn block_on_nodes_given_up() -> (SimGrid, NewBlock, Vec<String>, String) {
    let grid = sixteen_nodes();
    let (peers, prefix) = (grid.peers(), grid.supernode().prefix);
    let mut leaves = (0..100).map(|_| grid.data(500)).map(|data| leaf(&data, Compressed::raw(data.clone())));
    let block = leaves.find(|block| prefix.contains(&block.address)).unwrap();
    write(&grid, &peers[0], &block).unwrap();
    grid.settle();
    grid.strike(&peers[1..5], ProcessFault::PowerOff);
    grid.wait(Duration::from_secs(5));
    grid.forget_accepting_loss(&peers[1..5]);
    grid.wait(A_MINUTE);
    assert!(matches!(read(&grid, &peers[6], block.address), Err(Error::Lost(_))));
    (grid, block, peers[1..5].to_vec(), peers[6].clone())
}

#[test]
fn r20_no_block_is_called_lost_while_a_disk_that_has_it_is_being_taken_in() {
    let delays: [fn(&SimGrid); 4] = [
        |_| {},
        |grid| grid.strike(&grid.coordinators(), ProcessFault::Freeze),
        |grid| grid.freeze_registry(),
        |grid| grid.hold(Leg::Request, |_, _: AskRelease| true),
    ];
    for (case, delay) in delays.into_iter().enumerate() {
        let (grid, block, away, gateway) = block_on_nodes_given_up();
        let assert_is_not_called_lost = |times| {
            for _ in 0..times {
                let outcome = read(&grid, &gateway, block.address);
                assert!(matches!(outcome, Ok(_) | Err(Error::Unavailable(_))), "case {case}: {outcome:?}");
                grid.wait(Duration::from_millis(100));
            }
        };
        delay(&grid);
        grid.revive(&away);
        while !away.iter().all(|node| grid.ask(node, &Probe::default()).is_ok()) {
            grid.wait(Duration::from_millis(1));
        }
        assert_is_not_called_lost(20);
        grid.calm();
        assert_is_not_called_lost(50);
        assert!(read(&grid, &gateway, block.address).is_ok(), "case {case}");
    }
}

#[test]
fn r20_a_block_is_still_called_lost_once_the_disks_that_have_come_back_have_not_made_it_whole() {
    let (grid, block, away, gateway) = block_on_nodes_given_up();
    grid.expect_losses(true);
    grid.spoil(std::slice::from_ref(&gateway), "container", 0);
    grid.revive(&away[..1]);
    grid.add_node();
    grid.wait(A_MINUTE);
    let outcome = read(&grid, &gateway, block.address);
    assert!(matches!(outcome, Err(Error::Lost(_))), "{outcome:?}");
}

#[test]
fn r20_an_old_disk_without_room_for_its_old_log_joins_only_once_it_has_some() {
    let mut shape = Shape { nodes: 13, disk_bytes: 8 << 20, ..Shape::default() };
    shape.settings.rebuild_after = Duration::from_secs(2);
    let grid = SimGrid::new(1, shape);
    grid.back_up("sunday", &grid.data(60_000));
    grid.back_up("monday", &grid.data(20_000));
    grid.wait(A_MINUTE);
    let (old, dead) = (grid.peers()[1..2].to_vec(), grid.peers()[2..6].to_vec());
    grid.strike(&old, ProcessFault::PowerOff);
    let log = grid.contents(&old[0], "chains/p/log").pop_first().unwrap().1;
    grid.settle();
    grid.delete("sunday");
    grid.carry_out(AdminCommand::Collect { audit: false });
    grid.expect_losses(true);
    grid.destroy(&dead);
    grid.forget_accepting_loss(&dead);
    grid.inject_disk_fault(&old, gridvault_sim::DiskFault::Crowded(150_000));
    grid.revive(&old);
    (0..3).for_each(|_| grid.add_node());
    let has_its_log = || grid.contents(&old[0], "").values().any(|file| *file == log);
    grid.wait(2 * A_MINUTE);
    assert!(has_its_log());
    grid.calm();
    grid.wait(2 * A_MINUTE);
    assert!(has_its_log() && grid.peers().contains(&old[0]) && grid.status().writable);
}
