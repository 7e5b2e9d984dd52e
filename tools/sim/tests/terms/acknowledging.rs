//! R1 to R4: what is taken, and when it is acknowledged.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use gridvault_api::{AdminCommand, Error, NewBlock, Pace, RequestId, Retention, RootRequest, WriteIntent};
use gridvault_block::{Address, Compressed, Receipt};
use gridvault_protocol::{
    frame,
    manifest::{Manifest, Record},
};
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    leader::Write,
    peer::{Append, CheckpointStep, Checkpointing},
};

use crate::{grid, is_offered, key, leaf, parent_of, read, receipt, write};

#[test]
fn r1_nothing_is_taken_on_a_forged_receipt() {
    let grid = grid();
    let (gateway, root) = (&grid.peers()[1], grid.back_up("monday", &grid.data(100)));
    let forged = Receipt { address: Address([7; 32]), ..receipt(&grid, gateway, root.address) };
    assert!(matches!(write(&grid, gateway, &parent_of(forged)), Err(Error::Invalid(_))));

    let retain = Retention::of(forged);
    let request = RootRequest::new(RequestId([1; 16]), forged.epoch, key("a"), retain);
    assert!(matches!(
        grid.call(gateway, async |gateway| gateway.commit(Vec::new(), request, &|| true).await),
        Err(Error::Invalid(_))
    ));
    assert!(matches!(grid.call(gateway, async |gateway| gateway.renew(vec![forged]).await), Err(Error::Invalid(_))));
}

#[test]
fn r2_a_block_that_does_not_match_its_address_is_not_stored() {
    let grid = grid();
    let (gateway, forged) = (&grid.peers()[1], leaf(&grid.data(500), Compressed::raw(grid.data(500))));
    assert!(matches!(write(&grid, gateway, &forged), Err(Error::Invalid(_))));
    assert!(!is_offered(&grid, gateway, forged.address));
}

#[test]
fn r2_a_block_that_does_not_match_its_address_is_not_coded_by_a_gateway() {
    let grid = grid();
    let (gateway, data) = (&grid.peers()[1], [(); 2].map(|()| grid.data(600_000)));
    let bundle = data.clone().map(|data| leaf(&data, Compressed::raw(data.clone())));
    let write = |bundle: [NewBlock; 2]| {
        grid.call(gateway, async |gateway| {
            gateway.admit(WriteIntent::of(&bundle)).await?;
            gateway.write(bundle.into(), Pace::Bulk).await
        })
    };
    let forged = NewBlock { compressed: Compressed::raw(grid.data(600_000)), ..bundle[1].clone() };
    assert!(matches!(write([bundle[0].clone(), forged]), Err(Error::Invalid(_))));
    grid.assert_reached("a bundle that its gateway codes");
    assert!(!is_offered(&grid, gateway, bundle[1].address));

    assert!(write(bundle.clone()).is_ok());
    grid.strike(&grid.peers()[2..5], ProcessFault::Kill);
    assert_eq!(read(&grid, gateway, bundle[1].address), Ok(data[1].clone()));
}

#[test]
fn r2_a_block_is_no_hit_while_its_batch_is_pending() {
    let grid = grid();
    let (peers, data) = (grid.peers(), grid.data(500));
    let block = leaf(&data, Compressed::raw(data.clone()));
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.inject_disk_fault(&peers[11..], DiskFault::Stalled);
    assert!(write(&grid, &peers[0], &block).is_err());
    assert!(!is_offered(&grid, &peers[0], block.address));
    assert!(write(&grid, &peers[0], &block).is_err(), "nor is a second write answered from the first");
}

#[test]
fn r2_a_root_is_not_seen_while_its_batch_is_pending() {
    let grid = grid();
    let (peers, ledger) = (grid.peers(), grid.data(2000));
    grid.back_up("monday", &ledger);
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.inject_disk_fault(&peers[11..], DiskFault::Stalled);
    assert!(grid.try_back_up("tuesday", &ledger).is_err());
    assert!(grid.call(&peers[0], async |gateway| gateway.look_up(key("tuesday"), None).await).is_err());
}

#[test]
fn r2_a_receipt_bears_the_epoch_of_the_chain_though_the_map_is_ahead() {
    let grid = grid();
    let (leader, root) = (&grid.peers()[0], grid.back_up("monday", &grid.data(100)));
    grid.settle();
    let epoch = grid.epoch();
    let advances = |append: Append| {
        let manifest: Manifest = frame::decode(&append.manifest).unwrap();
        manifest.records.iter().any(|record| matches!(record, Record::Advance { .. }))
    };
    grid.hold(Leg::Request, move |_, append| advances(append));
    grid.execute(AdminCommand::Collect { audit: false });
    grid.wait_for_map(|map| map.collection.epoch > epoch);
    grid.wait(Duration::from_millis(500));
    grid.assert_reached("a held request");
    // With the map's epoch it would outlive a block that the pending result condemns.
    assert_eq!(receipt(&grid, leader, root.address).epoch, epoch);
}

#[test]
fn r3_no_log_is_trimmed_before_all_twelve_have_sealed_the_checkpoint() {
    let grid = grid();
    let slow = grid.peers().remove(5);
    grid.hold(Leg::Request, move |to, Checkpointing(_, step)| to == slow && matches!(step, CheckpointStep::Seal(_)));
    grid.hold(Leg::Reply, |_, Checkpointing(_, step)| matches!(step, CheckpointStep::Trim(_)));
    grid.back_up("monday", &grid.data(40_000));
    grid.wait(Duration::from_secs(10));
    grid.assert_reached("a held request");
    assert!(!grid.has_reached("a held reply"));
    grid.let_go();
    grid.wait(Duration::from_secs(1));
    grid.assert_reached("a checkpoint");
}

#[test]
fn r4_eleven_peers_acknowledge_nothing() {
    let grid = grid();
    let (peers, data) = (grid.peers(), grid.data(500));
    grid.strike(&[grid.coordinators(), peers[11..].to_vec()].concat(), ProcessFault::Kill);
    let block = leaf(&data, Compressed::raw(data.clone()));
    let written = write(&grid, &peers[0], &block);
    assert_eq!(grid.holders_of(block.address).len(), 11);
    assert!(written.is_err());
}

#[test]
fn r4_a_backup_made_while_a_peer_is_down_survives_three_more() {
    let grid = grid();
    let (peers, ledger) = (grid.peers(), grid.data(3000));
    grid.destroy(&peers[11..]);
    grid.back_up("monday", &ledger);
    grid.destroy(&peers[..3]);
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn r4_an_acknowledged_backup_is_durable_on_every_peer() {
    for seed in 0..8 {
        let grid = SimGrid::new(seed, Shape::default());
        let (peers, ledger) = (grid.peers(), grid.data(3000));
        grid.back_up("monday", &ledger);
        grid.blackout();
        grid.destroy(&peers[..3]);
        assert_eq!(grid.restore("monday"), Ok(ledger));
    }
}

#[test]
fn r4_an_acknowledged_direct_write_is_durable_on_every_peer() {
    for seed in 0..8 {
        let grid = SimGrid::new(seed, Shape::default());
        let (peers, ledger) = (grid.peers(), grid.data(3000));
        grid.inject_disk_fault(&peers, DiskFault::Quick);
        // Until the journals have learnt how quick their disks are.
        (0..8).for_each(|night| drop(grid.back_up(&format!("night {night}"), &grid.data(100))));
        grid.back_up("monday", &ledger);
        grid.blackout();
        grid.destroy(&peers[..3]);
        assert_eq!(grid.restore("monday"), Ok(ledger));
    }
}

#[test]
fn r4_eleven_nodes_serve_reads_and_refuse_writes() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let (peers, ledger) = (grid.peers(), grid.data(3000));
    grid.back_up("monday", &ledger);
    grid.strike(&peers[..1], ProcessFault::Kill);
    assert!(matches!(grid.try_back_up("tuesday", &grid.data(100)), Err(gridvault_client::Error::TimedOut(_))));
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn a_write_that_was_lost_on_its_way_is_not_sent_again_long_after() {
    let grid = grid();
    let (peers, data, is_first) = (grid.peers(), grid.data(500), AtomicBool::new(true));
    let block = leaf(&data, Compressed::raw(data.clone()));
    grid.hold(Leg::Request, move |_, _: Write| is_first.swap(false, Relaxed));
    // The term ends, and the leader stays.
    grid.strike(&peers[11..], ProcessFault::Kill);
    assert!(write(&grid, &peers[1], &block).is_err());
    grid.wait(Duration::from_secs(60));
    assert!(!is_offered(&grid, &peers[1], block.address));
}
