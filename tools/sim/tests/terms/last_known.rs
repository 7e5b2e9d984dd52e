//! R7: where no answer can be proven a lookup is refused, and the longest log can still be read on request.

use std::time::Duration;

use gridvault_api::{Error, ListRequest, Root};
use gridvault_protocol::{frame, manifest::Manifest};
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::Append;

fn has_root(append: &Append) -> bool {
    frame::decode::<Manifest>(&append.manifest).is_ok_and(|it| it.records.iter().any(|it| it.bears_on_lookups()))
}

fn list(grid: &SimGrid, gateway: &str, last_known: bool) -> Result<Vec<Root>, Error> {
    let request = ListRequest { last_known, all_versions: true, ..ListRequest::default() };
    grid.call(gateway, async |gateway| Ok(gateway.list(request).await?.roots))
}

#[track_caller]
fn assert_refused(grid: &SimGrid, name: &str) {
    assert!(grid.restore(name).is_err_and(|error| error.contains("gave up waiting")));
}

/// `prevent_failover` strikes while the key's new version is on all peers, and has not been acknowledged.
fn key_in_doubt_is_restored_on_request(prevent_failover: impl Fn(&SimGrid)) {
    let grid = SimGrid::new(7, Shape::default());
    let (peers, [other, old, new]) = (grid.peers(), [(); 3].map(|()| grid.data(100)));
    grid.back_up("other", &other);
    grid.back_up("ledger", &old);
    grid.hold(Leg::Reply, |_, append| has_root(&append));
    let backup = grid.begin_back_up("ledger", &new, Duration::ZERO);
    grid.wait(Duration::from_millis(800));
    backup.abort();
    prevent_failover(&grid);
    grid.strike(&peers[..1], ProcessFault::Kill);
    grid.let_go();
    assert_eq!(grid.restore("other"), Ok(other));

    assert_refused(&grid, "ledger");
    assert_eq!(grid.restore_last_known("ledger"), Ok(new.clone()));
    assert_eq!(list(&grid, &peers[1], true).map(|roots| roots.len()), Ok(3));
    grid.calm();
    grid.settle();
    assert!(grid.restore("ledger").is_ok_and(|restored| restored == old || restored == new));
}

#[test]
fn r7_a_key_whose_last_write_is_in_doubt_is_restored_on_request_with_no_leader_or_coordinator() {
    key_in_doubt_is_restored_on_request(|grid| grid.strike(&grid.coordinators(), ProcessFault::Kill));
}

#[test]
fn r7_a_key_whose_last_write_is_in_doubt_is_restored_on_request_while_no_disk_can_be_written() {
    key_in_doubt_is_restored_on_request(|grid| grid.inject_disk_fault(&grid.nodes(), DiskFault::KeptFullCopyOnWrite));
}

#[test]
fn r7_backups_are_restored_on_request_while_file_systems_that_copy_on_write_are_kept_full() {
    for (full, fault) in
        [(6, DiskFault::KeptFull)].into_iter().chain((4..=12).map(|full| (full, DiskFault::KeptFullCopyOnWrite)))
    {
        let grid = SimGrid::new(7, Shape { nodes: 15, ..Shape::default() });
        let (ledger, peers) = (grid.data(20_000), grid.peers());
        grid.back_up("monday", &ledger);
        grid.settle();
        grid.inject_disk_fault(&peers[..full], fault);
        grid.wait(Duration::from_secs(10));
        grid.strike(&[&peers[..2], &peers[11..]].concat(), ProcessFault::Kill);
        grid.wait(Duration::from_secs(20));
        // Whether the peers can prove an answer depends on how far the failover has come.
        match grid.restore("monday") {
            Err(error) if fault != DiskFault::KeptFull && error.contains("gave up waiting") => {}
            restored => assert_eq!(restored, Ok(ledger.clone()), "{full} disks, {fault:?}"),
        }
        assert_eq!(grid.restore_last_known("monday"), Ok(ledger));
    }
}

#[test]
fn r7_the_longest_log_answers_though_most_are_old_or_empty() {
    for seed in 0..6 {
        let grid = SimGrid::new(seed, Shape { nodes: 12, ..Shape::default() });
        grid.expect_losses(true);
        grid.back_up("monday", &grid.data(100));
        let mut nodes = grid.nodes();
        nodes.rotate_left(2 * seed as usize);
        let past = grid.snapshot(&nodes[..2]);
        grid.back_up("tuesday", &grid.data(100));
        grid.strike(&[grid.coordinators(), nodes[4..].to_vec()].concat(), ProcessFault::Kill);
        grid.roll_back(past);
        grid.wipe(&nodes[2..3]);
        grid.revive(&nodes[..3]);
        grid.wait(Duration::from_secs(5));
        assert!(matches!(list(&grid, &nodes[0], false), Err(Error::Unavailable(_))));
        assert_eq!(list(&grid, &nodes[0], true).map(|roots| roots.len()), Ok(2), "seed {seed}");
        grid.assert_reached("a lookup of what was last known");
    }
}
