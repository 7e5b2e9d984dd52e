//! R21: a receipt for a block is a receipt for each of its children.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::{AdminCommand, Error, NewBlock, Pace, RequestId, Retention, RootRequest};
use gridvault_block::{Block, Compressed, Domain, Receipt};
use gridvault_sim::{Leg, SimGrid};
use gridvault_wire::{control::SavedMap, leader::Query};

use crate::{key, leaf, parent_of, read};

/// A new grid, once every node has had a heartbeat which says that nothing is lost.
fn grid() -> SimGrid {
    let grid = crate::grid();
    grid.wait(Duration::from_secs(1));
    grid
}

/// A leaf under a pointer block, with no root.
struct Pair {
    data: Bytes,
    leaf_receipt: Receipt,
    parent: Block,
    parent_receipt: Receipt,
}

impl Pair {
    fn write(grid: &SimGrid, gateway: &str) -> Self {
        let write = |block: &NewBlock| {
            grid.call(gateway, async |gateway| gateway.write(vec![block.clone()], Pace::Prompt).await).unwrap()[0]
        };
        let data = grid.data(500);
        let leaf = leaf(&data, Compressed::raw(data.clone()));
        let leaf_receipt = write(&leaf);
        let parent = Block { children: vec![leaf_receipt.child()], data: Bytes::new() };
        Self { data, leaf_receipt, parent, parent_receipt: write(&parent_of(leaf_receipt)) }
    }

    fn derive(&self, grid: &SimGrid, gateway: &str) -> Result<Option<Vec<Receipt>>, Error> {
        grid.call(gateway, async |gateway| gateway.derive(self.parent_receipt, vec![self.parent.clone()]).await)
    }
}

#[test]
fn r21_a_derived_receipt_needs_no_leader_and_is_as_old_as_its_parents() {
    let grid = grid();
    let gateway = &grid.peers()[5];
    let pair = Pair::write(&grid, gateway);
    grid.hold(Leg::Request, |_, _: Query| true);
    grid.execute(AdminCommand::Collect { audit: false });
    grid.wait_for_map(|map| map.collection.epoch > pair.parent_receipt.epoch);
    grid.wait(Duration::from_millis(500));
    assert_eq!(pair.derive(&grid, gateway), Ok(Some(vec![pair.leaf_receipt])));

    grid.collect();
    assert_eq!(pair.derive(&grid, gateway), Err(Error::Expired));
}

#[test]
fn r21_a_root_over_a_derived_receipt_outlives_the_parent() {
    let grid = grid();
    let gateway = &grid.peers()[5];
    let pair = Pair::write(&grid, gateway);
    let receipt = pair.derive(&grid, gateway).unwrap().unwrap()[0];
    let retain = Retention::of(receipt);
    let request = RootRequest::new(RequestId([1; 16]), receipt.epoch, key("leaf"), retain);
    grid.call(gateway, async |gateway| gateway.commit(Vec::new(), request, &|| true).await).unwrap();
    // The transcript knows nothing of this root, so the blocks that are left are counted here.
    let status = grid.carry_out(AdminCommand::Collect { audit: true });
    assert_eq!((status.blocks, status.collection.audit_failed), (1, false));
    assert!(matches!(read(&grid, gateway, pair.parent_receipt.address), Err(Error::NotFound(_))));
    assert_eq!(read(&grid, gateway, receipt.address), Ok(pair.data));
}

#[test]
fn r21_nothing_is_derived_while_a_block_may_be_lost_even_by_a_gateway_that_has_not_heard() {
    for is_cut_off in [false, true] {
        let grid = grid();
        let peers = grid.peers();
        let gateway = grid.nodes().into_iter().find(|node| !peers.contains(node)).unwrap();
        let past = grid.snapshot(&peers[1..5]);
        let pair = Pair::write(&grid, &gateway);
        grid.back_up("later", &grid.data(10));
        assert!(pair.derive(&grid, &gateway).unwrap().is_some());

        let deaf = gateway.clone();
        grid.hold_maps(move |node, _| node == deaf);
        grid.hold(Leg::Request, |_, _: SavedMap| true);
        if is_cut_off {
            grid.cut(std::slice::from_ref(&gateway), &grid.coordinators());
        }
        grid.roll_back(past);
        grid.revive(&peers[1..5]);
        grid.wait_for_map(|map| map.loss_suspected);
        grid.wait(Duration::from_secs(10));
        assert_eq!(pair.derive(&grid, &gateway), Ok(None));
        assert_eq!(pair.derive(&grid, &peers[0]), Ok(None));
        grid.assert_reached("receipts not derived, for fear of a loss");
    }
}

#[test]
fn r21_nothing_is_derived_from_a_forged_receipt_or_across_domains() {
    let grid = grid();
    let gateway = &grid.peers()[5];
    let mut pair = Pair::write(&grid, gateway);
    let key = grid.map().receipt_key.clone();
    let Receipt { subtree, epoch, .. } = pair.parent_receipt;
    let foreign = key.sign(pair.parent.address(grid.map().salt_of(Domain(1))), Domain(1), subtree, epoch);
    for receipt in [Receipt { epoch: epoch.next(), ..pair.parent_receipt }, foreign] {
        pair.parent_receipt = receipt;
        assert!(matches!(pair.derive(&grid, gateway), Err(Error::Invalid(_))));
    }
}
