//! R7: what a leader may answer, and what needs none.

use gridvault_api::{Error, Grant, Listing};
use gridvault_sim::ProcessFault;
use gridvault_wire::leader::{ListConfirmed, Share};

use crate::{depose_leader, grid, key, leave_lookups_to_leaders, read};

#[test]
fn r7_a_deposed_leader_does_not_answer_with_an_old_root() {
    let grid = grid();
    let old = grid.back_up("ledger", &grid.data(100));
    let old_leader = depose_leader(&grid, || drop(grid.back_up("ledger", &grid.data(100))));
    assert_ne!(grid.call(&old_leader, async |gateway| gateway.look_up(key("ledger"), None).await), Ok(old));
}

#[test]
fn r7_a_deposed_leader_does_not_list_an_old_root() {
    let grid = grid();
    let old = grid.back_up("ledger", &grid.data(100));
    let old_leader = depose_leader(&grid, || drop(grid.back_up("ledger", &grid.data(100))));
    let listing = grid.call(&old_leader, async |gateway| gateway.list(Default::default()).await);
    assert_ne!(listing.map(|listing| listing.roots), Ok(vec![old]));
}

#[test]
fn r7_a_leader_lists_only_under_the_term_that_was_confirmed() {
    let grid = grid();
    let root = grid.back_up("monday", &grid.data(100));
    let (supernode, node) = (grid.supernode(), &grid.peers()[0]);
    let share = |term| Share { leader: supernode.leader().unwrap().1, term, limit: 1, max_bytes: 1 };
    let shares = vec![share(supernode.term), share(supernode.term.next())];
    let parts = grid.ask(node, &ListConfirmed { by: Grant::founder().into(), request: Default::default(), shares });
    assert_eq!(parts, Ok(vec![Some(Listing { roots: vec![root], more: false, ..Listing::default() }), None]));
}

#[test]
fn r7_a_gateway_that_reaches_too_few_peers_still_lists() {
    let grid = grid();
    let (root, peers) = (grid.back_up("monday", &grid.data(100)), grid.peers());
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.cut(&peers[1..2], &peers[2..6]);
    assert_eq!(grid.call(&peers[1], async |gateway| gateway.list(Default::default()).await).unwrap().roots, [root]);
}

#[test]
fn r7_a_deposed_leader_does_not_deny_a_new_block() {
    let grid = grid();
    let mut new = None;
    let old_leader = depose_leader(&grid, || new = Some(grid.back_up("monday", &grid.data(100))));
    let read = read(&grid, &old_leader, new.unwrap().address);
    assert!(matches!(read, Ok(_) | Err(Error::Unavailable(_))), "{read:?}");
}

#[test]
fn r7_nine_peers_confirm_a_term_and_eight_do_not() {
    let grid = grid();
    let (leader, root) = (&grid.peers()[0], grid.back_up("monday", &grid.data(100)));
    let look_up = || grid.call(leader, async |gateway| gateway.look_up(key("monday"), None).await);
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    leave_lookups_to_leaders(&grid);
    (0..3).for_each(|slot| grid.fence(slot));
    assert_eq!(look_up(), Ok(root.clone()));
    assert_eq!(grid.call(leader, async |gateway| gateway.list(Default::default()).await).unwrap().roots, [root]);
    grid.fence(3);
    assert!(look_up().is_err());
    assert!(grid.call(leader, async |gateway| gateway.list(Default::default()).await).is_err());
}

#[test]
fn r7_blocks_are_read_without_a_leader_or_a_coordinator() {
    let grid = grid();
    let root = grid.back_up("monday", &grid.data(20_000));
    grid.strike(&[grid.coordinators(), grid.peers()[..3].to_vec()].concat(), ProcessFault::Kill);
    assert_eq!(grid.read(&root), Ok(()));
}
