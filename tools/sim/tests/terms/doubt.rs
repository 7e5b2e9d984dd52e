//! R6, R9 and R10: blocks that are, or may be, damaged.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::{AdminCommand, Health, NewBlock, Pace};
use gridvault_block::Compressed;
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    leader::AskRelease,
    peer::{CheckDisk, Fill, TakeInventory},
};

use crate::{address_above, grid, interrupt_write, is_offered, leaf, parent_of, read, receipt, write};

#[test]
fn r6_an_adopted_block_is_no_hit_until_it_is_whole() {
    for missing in [1, 3, 4, 8] {
        let grid = grid();
        let data = grid.data(500);
        let block = leaf(&data, Compressed::raw(data.clone()));
        let peers = interrupt_write(&grid, &block, missing);
        // Those that lack it can get the log from the leader, but not nine fragments.
        grid.cut(&peers[12 - missing..], &peers[1..12 - missing]);
        grid.back_up("something else", &grid.data(10));
        assert!(!is_offered(&grid, &peers[0], block.address));
        assert_eq!(write(&grid, &peers[0], &block), Ok(()));
        grid.destroy(&peers[..3]);
        grid.calm();
        grid.wait(Duration::from_secs(5));
        assert_eq!(read(&grid, &peers[11], block.address), Ok(data), "with {missing} fragments missing at first");
    }
}

#[test]
fn r20_no_disk_is_probed_for_the_release_of_a_file_that_stays_in_any_case() {
    let grid = grid();
    let data = grid.data(500);
    let peers = interrupt_write(&grid, &leaf(&data, Compressed::raw(data.clone())), 4);
    grid.settle();
    grid.carry_out(AdminCommand::Drain { node: peers[1].clone() });
    assert_eq!(grid.settle().unconfirmed_blocks, 1);
    let probes_and_releases = || (grid.bytes_replied::<CheckDisk>(), grid.bytes_replied::<AskRelease>());
    let before = probes_and_releases();
    // The drained disk asks again with each new map.
    grid.carry_out(AdminCommand::SetBudget { bytes_per_second: 1 << 20 });
    grid.wait(Duration::from_secs(5));
    let after = probes_and_releases();
    assert!(after.1 > before.1);
    assert_eq!(after.0, before.0);
}

#[test]
fn r6_an_adopted_block_that_too_few_hold_is_never_found_whole() {
    let grid = grid();
    let data = grid.data(500);
    let block = leaf(&data, Compressed::raw(data.clone()));
    let peers = interrupt_write(&grid, &block, 4);
    grid.settle();
    grid.assert_reached("an unconfirmed batch");
    assert!(!is_offered(&grid, &peers[0], block.address));
}

#[test]
fn r9_a_block_that_was_compressed_two_ways_is_repaired_as_it_was_acknowledged() {
    let grid = grid();
    let data = Bytes::from(grid.data(100).repeat(20));
    let (raw, compressed) = (leaf(&data, Compressed::raw(data.clone())), leaf(&data, Compressed::new(&data)));
    let peers = interrupt_write(&grid, &compressed, 6);
    grid.back_up("something else", &grid.data(10));
    assert_eq!(write(&grid, &peers[11], &raw), Ok(()));
    grid.wipe(&peers[..3]);
    grid.calm();
    grid.settle();
    grid.destroy(&peers[3..6]);
    grid.wait(Duration::from_secs(5));
    assert_eq!(read(&grid, &peers[11], raw.address), Ok(data));
}

#[test]
fn r10_a_pointer_block_is_no_hit_while_its_child_may_be_lost() {
    for rotted in [false, true] {
        let mut shape = Shape { nodes: 12, ..Shape::default() };
        shape.settings.slots_per_node = 2;
        let grid = SimGrid::new(7, shape);
        // The parent's leader must not be the one that sees the loss.
        let (map, peers) = (grid.map(), grid.peers());
        let apart = |child: &NewBlock| map.supernode_of(&child.address) != map.supernode_of(&address_above(child));
        let mut leaves =
            (0..100).map(|_| grid.data(500)).map(|data| (leaf(&data, Compressed::raw(data.clone())), data));
        let (child, data) = leaves.find(|(child, _)| apart(child)).unwrap();
        let past = grid.snapshot(&peers[1..5]);
        write(&grid, &peers[0], &child).unwrap();
        let parent = parent_of(receipt(&grid, &peers[0], child.address));
        grid.wait(Duration::from_secs(1));
        if rotted {
            grid.rot_containers(&peers[1..5]);
            grid.execute(AdminCommand::Scrub);
        } else {
            grid.roll_back(past);
            grid.calm();
        }
        grid.wait(Duration::from_secs(10));
        write(&grid, &peers[0], &parent).unwrap();
        assert_eq!([&child, &parent].map(|block| grid.holders_of(block.address).len()), [8, 12]);
        assert!(!is_offered(&grid, &peers[0], child.address), "R6: a lost block is reported missing");
        assert!(!is_offered(&grid, &peers[0], parent.address), "R10: and so is what may point at it");

        write(&grid, &peers[0], &child).unwrap();
        grid.settle();
        assert!(is_offered(&grid, &peers[0], parent.address));
        assert_eq!(read(&grid, &peers[0], child.address), Ok(data));
    }
}

#[test]
fn a_write_that_names_a_damaged_block_twice_heals_it() {
    let grid = grid();
    let data = grid.data(500);
    let block = leaf(&data, Compressed::raw(data.clone()));
    let peers = interrupt_write(&grid, &block, 6);
    grid.back_up("something else", &grid.data(10));
    assert_eq!(
        grid.call(&peers[11], async |gateway| gateway.write(vec![block.clone(); 2], Pace::Prompt).await.map(drop)),
        Ok(())
    );
    assert_eq!(read(&grid, &peers[11], block.address), Ok(data));
}

#[test]
fn r6_an_adopted_block_is_not_given_up_while_four_of_its_holders_are_away() {
    let mut shape = Shape { nodes: 16, ..Shape::default() };
    shape.settings.rebuild_after = Duration::from_secs(2);
    let grid = SimGrid::new(7, shape);
    let (peers, data, term) = (grid.peers(), grid.data(500), grid.supernode().term);
    let block = leaf(&data, Compressed::raw(data.clone()));
    write(&grid, &peers[11], &block).unwrap();
    // No later batch says that this one was acknowledged, and the next leader has no time to look.
    grid.strike(&peers[..3], ProcessFault::PowerOff);
    grid.wait_for_map(|map| map.supernodes.values().all(|supernode| supernode.term > term));
    grid.strike(&peers[3..4], ProcessFault::PowerOff);
    grid.wait(Duration::from_secs(60));
    let status = grid.call(&peers[11], async |gateway| gateway.status().await).unwrap();
    grid.calm();
    grid.settle();
    assert_eq!(read(&grid, &peers[11], block.address), Ok(data));
    assert_eq!(status.health, Health::Unavailable, "while they were away");
}

#[test]
fn r6_an_adopted_block_is_not_given_up_because_one_of_four_holders_that_are_away_is() {
    let mut shape = Shape::default();
    shape.settings.rebuild_after = Duration::from_secs(2);
    let grid = SimGrid::new(7, shape);
    let (peers, data) = (grid.peers(), grid.data(500));
    let block = leaf(&data, Compressed::raw(data.clone()));
    write(&grid, &peers[11], &block).unwrap();
    grid.destroy(&peers[..1]);
    grid.strike(&peers[1..4], ProcessFault::Kill);
    grid.wait(Duration::from_secs(3));
    grid.forget_accepting_loss(&peers[..1]);
    grid.wait(Duration::from_secs(60));
    grid.calm();
    grid.settle();
    assert_eq!(read(&grid, &peers[11], block.address), Ok(data));
    assert_eq!(grid.holders_of(block.address).len(), 12);
}

#[test]
fn a_dead_previous_owner_does_not_keep_the_repair_of_an_unconfirmed_block_waiting() {
    let mut shape = Shape::default();
    shape.settings.rebuild_after = Duration::from_secs(1);
    let grid = SimGrid::new(7, shape);
    let data = grid.data(500);
    let peers = interrupt_write(&grid, &leaf(&data, Compressed::raw(data.clone())), 4);
    grid.strike(&peers[1..2], ProcessFault::PowerOff);
    // Less than one read of a silent holder would wait, which is how long every other repair there would wait too.
    grid.wait(Duration::from_secs(19));
    let status = grid.call(&peers[0], async |gateway| gateway.status().await).unwrap();
    assert_eq!(status.health, Health::Healthy);
}

#[test]
fn r10_a_block_of_a_terms_last_batch_counts_as_lost_once_four_holders_are_given_up() {
    let grid = grid();
    let (peers, data) = (grid.peers(), grid.data(500));
    let child = leaf(&data, Compressed::raw(data.clone()));
    let receipts = grid.call(&peers[11], async |gateway| gateway.write(vec![child], Pace::Prompt).await).unwrap();
    grid.destroy(&peers[..4]);
    grid.wait(Duration::from_secs(5));
    grid.forget_accepting_loss(&peers[..4]);
    grid.wait(Duration::from_secs(30));

    let parent = parent_of(receipts[0]);
    assert_eq!(write(&grid, &peers[11], &parent), Ok(()));
    assert!(!is_offered(&grid, &peers[11], parent.address));
    assert_eq!(grid.status().lost_blocks, 1);
    // An undecided block is counted too, but R6 would keep the four in the map for as long as it stayed so.
    assert!(grid.supernode().slots.iter().all(|slot| slot.previous_owners.is_empty()), "the loss was never recorded");
}

#[test]
fn r6_a_block_that_was_found_unacknowledged_is_not_called_lost_when_nodes_are_given_up_later() {
    for has_new_leader in [false, true] {
        let mut shape = Shape { nodes: 17, ..Shape::default() };
        shape.settings.rebuild_after = Duration::from_secs(5);
        let grid = SimGrid::new(1, shape);
        let (monday, data) = (grid.data(1500), grid.data(500));
        grid.back_up("monday", &monday);
        interrupt_write(&grid, &leaf(&data, Compressed::raw(data.clone())), 5);
        grid.settle();

        // Three nodes die while a fourth is being drained. The grid repairs everything.
        let mut peers = grid.peers();
        if has_new_leader {
            peers.swap(0, 1);
        }
        grid.execute(AdminCommand::Drain { node: peers[4].clone() });
        grid.wait_for_map(|map| map.slots().any(|slot| !slot.previous_owners.is_empty()));
        grid.destroy(&peers[1..4]);
        grid.wait(Duration::from_secs(30));
        grid.settle();

        grid.destroy(&peers[4..5]);
        grid.wait(Duration::from_secs(5));
        crate::last_copies::assert_forget_is_refused_for_unconfirmed_blocks(&grid, &peers[1]);
        grid.forget_accepting_loss(&peers[1..5]);
        grid.wait(Duration::from_secs(60));
        assert_eq!(grid.restore("monday"), Ok(monday));
        let status = grid.status();
        assert_eq!((status.health, status.lost_blocks, status.unconfirmed_blocks), (Health::Healthy, 0, 1));
    }
}

#[test]
fn r8_a_mount_that_lacks_an_unconfirmed_batch_is_in_no_margin_of_the_next_term() {
    let grid = grid();
    let (peers, data) = (grid.peers(), grid.data(500));
    let block = leaf(&data, Compressed::raw(data.clone()));
    let past = grid.snapshot(&peers[..3]);
    write(&grid, &peers[11], &block).unwrap();
    grid.roll_back(past);
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.revive(&peers[..3]);
    grid.wait(Duration::from_secs(20));
    grid.assert_reached("an unconfirmed batch");
    assert_eq!((grid.holders_of(block.address).len(), grid.status().margin.nodes), (9, 0));

    let term = grid.supernode().term;
    grid.hold(Leg::Request, |_, _: TakeInventory| true);
    grid.strike(&grid.peers()[..1], ProcessFault::Kill);
    grid.wait_for_map(|map| map.supernodes.values().all(|supernode| supernode.term > term));
    assert_eq!(grid.status().margin.nodes, 0, "in the next term");
}

#[test]
fn r8_an_unconfirmed_block_without_data_has_the_margin_of_its_logs() {
    let grid = grid();
    let (peers, data) = (grid.peers(), grid.data(50_000));
    // It fills its container, so its parent begins another.
    let child = leaf(&data, Compressed::raw(data.clone()));
    write(&grid, &peers[11], &child).unwrap();
    let block = parent_of(receipt(&grid, &peers[11], child.address));
    let past = grid.snapshot(&peers[..3]);
    write(&grid, &peers[11], &block).unwrap();
    grid.roll_back(past);
    grid.hold(Leg::Request, |_, fill: Fill| fill.wanted.iter().any(|it| it.from.payload.fragments_needed() == 0));
    grid.revive(&peers[..3]);
    grid.wait(Duration::from_secs(20));
    grid.assert_reached("an unconfirmed batch");
    assert_eq!((grid.holders_of(block.address).len(), grid.status().margin.nodes), (9, 3));

    grid.destroy(&peers[3..6]);
    grid.wait(Duration::from_secs(5));
    assert_eq!(read(&grid, &peers[11], block.address), Ok(Bytes::new()));
}

#[test]
fn r6_a_batch_stays_in_the_margin_while_a_peer_that_is_up_does_not_answer_the_survey() {
    let grid = grid();
    let (peers, data) = (grid.peers(), grid.data(500));
    let block = leaf(&data, Compressed::raw(data.clone()));
    let past = grid.snapshot(&peers[..3]);
    write(&grid, &peers[11], &block).unwrap();
    grid.roll_back(past);
    let late = peers[11].clone();
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.hold(Leg::Request, move |to, _: TakeInventory| to == late);
    grid.revive(&peers[..3]);
    grid.wait(Duration::from_secs(200));
    grid.assert_reached("an unconfirmed batch");
    assert_eq!((grid.holders_of(block.address).len(), grid.status().margin.nodes), (9, 0));

    let term = grid.supernode().term;
    grid.hold(Leg::Request, |_, _: TakeInventory| true);
    grid.strike(&grid.peers()[..1], ProcessFault::Kill);
    grid.wait_for_map(|map| map.supernodes.values().all(|supernode| supernode.term > term));
    assert_eq!(grid.status().margin.nodes, 0, "in the next term");
}

#[test]
fn r10_a_last_batch_that_a_reexamination_passed_over_is_not_taken_for_checked() {
    let mut shape = Shape::default();
    shape.settings.container_bytes = 1 << 20;
    let grid = SimGrid::new(7, shape);
    grid.expect_losses(true);
    let [older, kept, lost, last] = [(); 4].map(|()| grid.data(500)).map(|it| leaf(&it, Compressed::raw(it.clone())));
    // An earlier term's last batch is left for the same reexamination.
    let peers = grid.peers();
    grid.hold(Leg::Request, |_, _: Fill| true);
    write(&grid, &peers[11], &older).unwrap();
    grid.strike(&peers[..1], ProcessFault::Kill);
    grid.revive(&peers[..1]);
    grid.wait(Duration::from_secs(10));

    // Four disks lose the end of a container, which is therefore not reexamined.
    let peers = grid.peers();
    write(&grid, &peers[11], &kept).unwrap();
    grid.wait(Duration::from_secs(5));
    let past = grid.snapshot(&peers[..4]);
    write(&grid, &peers[11], &lost).unwrap();
    let receipts = grid.call(&peers[11], async |gateway| gateway.write(vec![last.clone()], Pace::Prompt).await);
    grid.roll_back(past);
    grid.calm();
    grid.wait(Duration::from_secs(60));
    grid.assert_reached("a damaged block found whole");
    let parent = parent_of(receipts.unwrap()[0]);
    write(&grid, &peers[11], &parent).unwrap();

    grid.hold(Leg::Request, |_, _: Fill| true);
    write(&grid, &peers[11], &lost).unwrap();
    grid.wait(Duration::from_secs(10));
    assert_eq!(grid.slots_with_a_fragment_of(last.address), 8);
    assert!(!is_offered(&grid, &peers[11], parent.address), "its child cannot be read");
}

#[test]
fn r6_a_block_without_data_needs_no_healing() {
    let grid = grid();
    let (peers, data) = (grid.peers(), grid.data(500));
    let child = leaf(&data, Compressed::raw(data.clone()));
    let past = grid.snapshot(&peers[1..5]);
    write(&grid, &peers[0], &child).unwrap();
    let parent = parent_of(receipt(&grid, &peers[0], child.address));
    write(&grid, &peers[0], &parent).unwrap();
    grid.back_up("later", &Bytes::new());
    grid.roll_back(past);
    grid.calm();
    grid.wait(Duration::from_secs(10));
    assert_eq!([&child, &parent].map(|block| grid.holders_of(block.address).len()), [8, 8]);
    assert_eq!(read(&grid, &peers[0], parent.address), Ok(Bytes::new()));

    write(&grid, &peers[0], &child).unwrap();
    grid.settle();
    assert_eq!(grid.holders_of(parent.address).len(), 12);
    assert!(is_offered(&grid, &peers[0], parent.address));
}

#[test]
fn r6_a_batch_is_soon_out_of_doubt_and_with_a_coordinator_that_takes_no_other_batch() {
    for has_a_coordinator in [true, false] {
        let grid = grid();
        let (peers, data) = (grid.peers(), grid.data(500));
        // The first round of garbage collection writes a batch too.
        grid.wait(Duration::from_secs(20));
        if !has_a_coordinator {
            grid.strike(&grid.coordinators(), ProcessFault::Kill);
        }
        let block = leaf(&data, Compressed::raw(data.clone()));
        write(&grid, &peers[11], &block).unwrap();
        let appended = || grid.bytes_replied::<gridvault_wire::peer::Append>();
        let before = appended();
        grid.wait(Duration::from_secs(2));
        assert_eq!(appended() == before, has_a_coordinator);

        grid.blackout();
        grid.calm();
        grid.settle();
        assert!(!grid.has_reached("an unconfirmed batch"));
        assert_eq!(read(&grid, &peers[11], block.address), Ok(data));
    }
}
