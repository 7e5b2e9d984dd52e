//! R7: lookups and listings with no leader and no coordinator.

use std::time::Duration;

use gridvault_api::{AdminCommand, AdminReply, Error, Grant, NewToken, Role, Root, Serial};
use gridvault_block::Domain;
use gridvault_protocol::{frame, manifest::Manifest, map::Map};
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{control::SavedMap, peer::Append};

use crate::{grid, key};

const MOMENT: Duration = Duration::from_secs(2);

fn look_up(grid: &SimGrid, gateway: &str, name: &str) -> Result<Root, Error> {
    grid.call(gateway, async |gateway| gateway.look_up(key(name), None).await)
}

fn list(grid: &SimGrid, gateway: &str) -> Result<Vec<Root>, Error> {
    grid.call(gateway, async |gateway| Ok(gateway.list(Default::default()).await?.roots))
}

/// Kills the coordinators, and the first `count` peers, beginning with the leader. Returns all the peers.
fn behead(grid: &SimGrid, count: usize) -> Vec<String> {
    let peers = grid.peers();
    grid.strike(&[grid.coordinators(), peers[..count].to_vec()].concat(), ProcessFault::Kill);
    peers
}

fn restart(grid: &SimGrid, nodes: &[String]) {
    grid.strike(nodes, ProcessFault::PowerOff);
    grid.revive(nodes);
    grid.wait(MOMENT);
}

fn has_root(append: &Append) -> bool {
    frame::decode::<Manifest>(&append.manifest).is_ok_and(|it| it.records.iter().any(|it| it.bears_on_lookups()))
}

/// A grid whose one supernode is split by a backup of 20,000 bytes.
fn grid_about_to_split() -> SimGrid {
    let mut shape = Shape::default();
    shape.settings.split_at_bytes = 32 << 10;
    let grid = SimGrid::new(7, shape);
    grid.back_up("filler", &grid.data(20_000));
    grid
}

#[test]
fn r7_a_restore_needs_nine_peers_and_no_leader_or_coordinator() {
    let grid = grid();
    // Some roots are in a checkpoint, and some in the log after a change of epoch.
    let mut roots: Vec<_> = (10..30).map(|day| grid.back_up(&format!("day{day}"), &grid.data(5_000))).collect();
    grid.collect();
    grid.delete(roots.remove(0).key.as_str());
    let content = grid.data(5_000);
    roots.push(grid.back_up("today", &content));

    let peers = behead(&grid, 3);
    assert_eq!(grid.restore("today"), Ok(content));
    assert_eq!(list(&grid, &peers[5]), Ok(roots));
    assert!(matches!(look_up(&grid, &peers[5], "day10"), Err(Error::NotFound(_))));
    grid.assert_reached("a lookup without a leader");

    grid.strike(&peers[3..4], ProcessFault::Kill);
    assert!(matches!(look_up(&grid, &peers[5], "today"), Err(Error::Unavailable(_))));
}

#[test]
fn r7_backups_are_found_whoever_has_restarted() {
    let grid = grid();
    let root = grid.back_up("monday", &grid.data(5_000));
    grid.wait(MOMENT);
    let peers = behead(&grid, 3);
    restart(&grid, &peers[3..]);
    assert_eq!(list(&grid, &peers[5]), Ok(vec![root.clone()]));
    assert_eq!(grid.read(&root), Ok(()));
}

#[test]
fn r7_backups_are_found_when_no_disk_takes_a_write() {
    let grid = grid();
    let (content, peers) = (grid.data(5_000), grid.peers());
    grid.back_up("monday", &content);
    grid.wait(MOMENT);
    grid.inject_disk_fault(&grid.nodes(), DiskFault::Failing(1.0));
    grid.strike(&peers[..3], ProcessFault::Kill);
    grid.wait(5 * MOMENT);
    assert_eq!(grid.restore("monday"), Ok(content));
}

#[test]
fn r7_backups_are_found_in_a_term_that_was_fenced_and_got_no_successor() {
    let grid = grid();
    let (root, peers) = (grid.back_up("monday", &grid.data(100)), behead(&grid, 2));
    (2..12).for_each(|peer| grid.fence((usize::from(grid.supernode().leader) + peer) % 12));
    assert_eq!(look_up(&grid, &peers[5], "monday"), Ok(root));
}

#[test]
fn r7_three_peers_that_were_rolled_back_hide_no_backup() {
    let grid = grid();
    grid.back_up("ledger", &grid.data(100));
    grid.wait(MOMENT);
    let past = grid.snapshot(&grid.peers()[3..6]);
    let new = grid.back_up("ledger", &grid.data(100));
    let peers = behead(&grid, 3);
    grid.roll_back(past);
    restart(&grid, &peers[3..6]);
    for gateway in &peers[3..] {
        assert_eq!(look_up(&grid, gateway, "ledger"), Ok(new.clone()));
    }
}

#[test]
fn r7_three_peers_that_were_rolled_back_stop_no_restore_of_blocks_that_have_moved() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.slots_per_node = 64;
    let grid = SimGrid::new(7, shape);
    let (nodes, content) = (grid.nodes(), grid.data(200_000));
    grid.back_up("ledger", &content);
    grid.back_up("junk", &grid.data(400_000));
    grid.settle();
    grid.wait(MOMENT);
    let past = grid.snapshot(&nodes[..3]);
    grid.delete("junk");
    grid.collect();
    grid.settle();

    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.roll_back(past);
    restart(&grid, &nodes);
    assert!(grid.restore("ledger").unwrap() == content);
    grid.assert_reached("a block that is located again at other peers");
}

#[test]
fn r7_disks_that_cannot_replay_their_journals_hide_no_backup() {
    let grid = grid();
    grid.back_up("ledger", &grid.data(100));
    grid.wait(2 * MOMENT);
    let new = grid.back_up("ledger", &grid.data(100));
    // Long enough for the next batch, and too short for a flush.
    grid.wait(Duration::from_millis(100));
    let peers = behead(&grid, 0);
    grid.lose_all_unsynced(&peers);
    grid.inject_disk_fault(&peers, DiskFault::Failing(1.0));
    grid.revive(&peers);
    grid.wait(MOMENT);
    assert_eq!(look_up(&grid, &peers[5], "ledger"), Ok(new));
}

#[test]
fn r7_a_root_that_all_peers_have_is_in_doubt_until_a_batch_follows_it() {
    let grid = grid();
    let (other, old) = (grid.back_up("other", &grid.data(100)), grid.back_up("ledger", &grid.data(100)));
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.hold(Leg::Reply, |_, append| has_root(&append));
    let backup = grid.begin_back_up("ledger", &grid.data(100), Duration::ZERO);
    grid.wait(MOMENT);
    backup.abort();
    let gateway = &behead(&grid, 1)[5];

    assert!(matches!(look_up(&grid, gateway, "ledger"), Err(Error::Unavailable(_))));
    assert!(matches!(list(&grid, gateway), Err(Error::Unavailable(_))));
    grid.assert_reached("a lookup that is in doubt");
    assert_eq!(look_up(&grid, gateway, "other"), Ok(other));
    assert_eq!(grid.call(gateway, async |gateway| gateway.look_up(key("ledger"), Some(old.version)).await), Ok(old));
}

#[test]
fn r7_peers_that_know_of_a_later_term_do_not_answer_for_the_old_one() {
    for splits in [false, true] {
        let grid = grid_about_to_split();
        let (old, peers, term) = (grid.back_up("ledger", &grid.data(100)), grid.peers(), grid.supernode().term);
        // A handover fences nobody, and this gateway never hears of it.
        let gateway = grid.nodes().into_iter().find(|node| !peers.contains(node)).unwrap();
        grid.cut(std::slice::from_ref(&gateway), &grid.coordinators());
        grid.hold(Leg::Request, |_, _: SavedMap| true);
        grid.wait(5 * MOMENT);
        match splits {
            true => drop(grid.back_up("large", &grid.data(20_000))),
            false => grid.execute(AdminCommand::Drain { node: peers[0].clone() }),
        }
        grid.wait_for_map(|map| map.supernodes.values().all(|it| it.term > term && it.predecessor.is_none()));
        grid.back_up("ledger", &grid.data(100));
        behead(&grid, 0);
        grid.strike(&peers[..1], ProcessFault::Kill);
        let found = look_up(&grid, &gateway, "ledger");
        assert!(matches!(found, Err(Error::Unavailable(_))), "{found:?} after {old:?}");
    }
}

#[test]
fn r7_the_children_of_an_unfinished_split_each_list_their_own_share() {
    let mut shape = Shape::default();
    // Only the large backup may bring the split about.
    shape.settings.split_at_bytes = 40 << 10;
    let grid = SimGrid::new(7, shape);
    grid.back_up("filler", &grid.data(20_000));
    let mut roots: Vec<_> = (0..8).map(|day| grid.back_up(&format!("day{day}"), &grid.data(100))).collect();
    roots.push(look_up(&grid, &grid.peers()[0], "filler").unwrap());
    // The old leader is not told, so no closing batch is written.
    let leader = grid.peers().remove(0);
    grid.hold_maps(move |to, map: &Map| to == leader && map.supernodes.len() > 1);
    let backup = grid.begin_back_up("large", &grid.data(40_000), Duration::from_secs(60));
    grid.wait_for_map(|map| map.supernodes.len() > 1);
    grid.wait(Duration::from_millis(50));
    let peers = behead(&grid, 1);
    backup.abort();
    grid.wait(MOMENT);
    assert!(grid.supernode().predecessor.is_some());
    assert_eq!(list(&grid, &peers[5]), Ok(roots));
}

#[test]
fn r7_peers_check_domains_and_revocations() {
    let grid = grid();
    let root = grid.back_up("monday", &grid.data(100));
    let (name, domain) = ("tenant".to_owned(), Some("tenants".to_owned()));
    let (longest_lock, room_bytes, prefix) = Default::default();
    let token = NewToken { request: 1, name, role: Role::Read, prefix, domain, longest_lock, room_bytes };
    grid.execute(AdminCommand::CreateToken(token.clone()));
    grid.execute(AdminCommand::CreateToken(NewToken { name: "reader".into(), domain: None, ..token }));
    // Only the peers learn of the revocation.
    let (reader, peers) = (Grant { serial: Serial(2), role: Role::Read, ..Grant::founder() }, grid.peers());
    let gateway = grid.nodes().into_iter().find(|node| !peers.contains(node)).unwrap();
    grid.cut(std::slice::from_ref(&gateway), &grid.coordinators());
    grid.hold(Leg::Request, |_, _: SavedMap| true);
    let revoke = AdminCommand::RevokeToken { name: "reader".into(), serial: Some(reader.serial) };
    drop(grid.call(&peers[1], async |gateway| gateway.execute(revoke).await));
    behead(&grid, 1);

    let as_caller = |grant| grid.call_as(&gateway, grant, async |gateway| gateway.look_up(key("monday"), None).await);
    assert_eq!(as_caller(Grant::founder()), Ok(root));
    assert!(matches!(as_caller(reader.clone()), Err(Error::Denied(_))));
    assert!(matches!(as_caller(Grant { serial: Serial(78), domain: Domain(2), ..reader }), Err(Error::NotFound(_))));
    let domains = grid.call(&gateway, async |gateway| gateway.execute(AdminCommand::ListDomains).await);
    assert!(matches!(&domains, Ok(AdminReply::Domains(all)) if all.contains_key("tenants")), "{domains:?}");
}
