//! A lost list of leaves holds nothing up, since no restore needs it. Its fragments are kept all the same (R20).

use std::time::Duration;

use gridvault_api::{AdminCommand, DomainChange, Health, NewBlock, Parity};
use gridvault_block::{Compressed, Header, Home};
use gridvault_sim::{ProcessFault, Shape, SimGrid};

use crate::{
    packed::{FIRST, LAST, block, packed, pointer},
    read,
};

const A_MINUTE: Duration = Duration::from_secs(60);

/// A packed leaf whose fragments fill a sector. With a size of 0 `bytes` it is a list.
fn long(grid: &SimGrid, bytes: u32, home: Home) -> NewBlock {
    let data = [&Header { is_sealed: true, bytes }.to_bytes()[..], &grid.data(9 * 600)].concat();
    block(Compressed::packed(data.into()), &[], home)
}

/// A grid whose first container begins with a list, and goes on with the leaf beside it.
struct Listed {
    grid: SimGrid,
    list: NewBlock,
    leaf: NewBlock,
    /// Four peers that do not lead.
    four: Vec<String>,
}

impl Listed {
    fn new(seed: u64, nodes: usize, slots_per_node: u32) -> Self {
        let mut shape = Shape { nodes, ..Shape::default() };
        (shape.settings.slots_per_node, shape.settings.container_bytes) = (slots_per_node, 1 << 20);
        let grid = SimGrid::new(seed, shape);
        grid.expect_losses(true);
        let (list, leaf) = (long(&grid, 0, FIRST), packed(&grid, 9, &[], FIRST));
        let [last, first] = [&list, &leaf].map(|block| grid.store(block).unwrap());
        grid.retain("monday", grid.store(&pointer(&[first, last])).unwrap()).unwrap();
        grid.settle();
        grid.wait(Duration::from_secs(3));
        let four = grid.peers()[1..5].to_vec();
        Self { grid, list, leaf, four }
    }

    fn lose_the_list_to_bad_sectors(&self) {
        self.grid.spoil(&self.four, "container", 0);
        self.grid.execute(AdminCommand::Scrub);
        self.grid.wait(A_MINUTE);
        assert_eq!(self.grid.holders_of(self.list.address).len(), 8);
    }

    /// So many `fragments` of the list are left, on the disks of nodes that are up or down.
    #[track_caller]
    fn assert_settles_without_the_list(&self, fragments: usize) {
        let status = self.grid.settle();
        assert_eq!((status.health, status.lost_blocks, status.lost_lists), (Health::Healthy, 0, 1));
        assert_eq!(self.grid.slots_with_a_fragment_of(self.leaf.address), 12);
        assert_eq!(self.grid.slots_with_a_fragment_of(self.list.address), fragments);
    }

    #[track_caller]
    fn assert_the_list_comes_back(&self) {
        self.grid.execute(AdminCommand::Scrub);
        self.grid.wait(A_MINUTE);
        assert_eq!(self.grid.settle().lost_lists, 0);
        assert_eq!(self.grid.slots_with_a_fragment_of(self.list.address), 12);
        assert!(read(&self.grid, &self.grid.peers()[0], self.list.address).is_ok());
    }
}

#[test]
fn r20_drains_end_though_a_list_is_lost_and_its_last_copies_stay() {
    for seed in 1..=3 {
        let listed @ Listed { grid, four, .. } = &Listed::new(seed, 16, 0);
        listed.lose_the_list_to_bad_sectors();
        let sound = grid.peers().into_iter().rfind(|peer| !four.contains(peer)).unwrap();
        for node in [&sound, &four[0]] {
            grid.carry_out(AdminCommand::Drain { node: node.clone() });
        }
        listed.assert_settles_without_the_list(8);
        grid.destroy(std::slice::from_ref(&sound));
        grid.wait(Duration::from_secs(5));
        grid.forget(&[sound]);
        listed.assert_settles_without_the_list(8);

        // The ninth fragment is on the disk that has been drained.
        grid.unspoil(&four[..1]);
        grid.strike(&four[..1], ProcessFault::Kill);
        grid.revive(&four[..1]);
        listed.assert_the_list_comes_back();
    }
}

#[test]
fn r20_a_split_ends_though_a_list_is_lost_and_its_last_copies_stay() {
    for seed in 1..=3 {
        let listed @ Listed { grid, four, .. } = &Listed::new(seed, 12, 1);
        listed.lose_the_list_to_bad_sectors();
        (0..4).for_each(|_| grid.add_node());
        grid.wait_for_map(|map| map.supernodes.len() > 1);
        listed.assert_settles_without_the_list(8);
        assert!(grid.status().nodes.iter().all(|node| node.slots > 0));

        grid.unspoil(four);
        grid.strike(&four[..1], ProcessFault::Kill);
        grid.revive(&four[..1]);
        listed.assert_the_list_comes_back();
    }
}

#[test]
fn r20_a_change_of_parity_ends_in_a_container_that_a_split_has_left_for_its_lost_list() {
    for seed in 1..=3 {
        let listed @ Listed { grid, four, .. } = &Listed::new(seed, 12, 1);
        listed.lose_the_list_to_bad_sectors();
        (0..4).for_each(|_| grid.add_node());
        grid.wait_for_map(|map| map.supernodes.len() > 1);
        grid.settle();
        let changes = vec![DomainChange::Parity(Parity::Four)];
        grid.execute(AdminCommand::SetDomain { domain: "default".into(), number: None, changes });
        grid.wait(A_MINUTE);
        listed.assert_settles_without_the_list(8);

        grid.unspoil(four);
        grid.strike(&four[..1], ProcessFault::Kill);
        grid.revive(&four[..1]);
        listed.assert_the_list_comes_back();
    }
}

#[test]
fn r20_a_list_that_has_gone_with_four_peers_raises_no_alarm_and_comes_back_with_one_of_them() {
    for seed in 1..=3 {
        let listed @ Listed { grid, four, leaf, .. } = &Listed::new(seed, 16, 0);
        grid.strike(four, ProcessFault::Kill);
        grid.wait(Duration::from_secs(5));
        grid.forget_accepting_loss(four);
        grid.wait(A_MINUTE);
        assert_eq!(grid.status().health, Health::Unavailable, "the leaf is lost too");
        grid.store(leaf).unwrap();
        listed.assert_settles_without_the_list(12);

        grid.revive(&four[..1]);
        listed.assert_the_list_comes_back();
    }
}

/// No child of a split gets more than 16 containers ahead of its sibling.
#[test]
fn a_child_of_a_split_does_not_wait_for_the_containers_that_its_sibling_keeps_for_lost_lists() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.slots_per_node = 1;
    let grid = &SimGrid::new(7, shape);
    grid.expect_losses(true);
    // Each of these blocks fills a container.
    let store = |bytes, home| grid.store(&long(grid, bytes, home)).unwrap();
    let lists = Vec::from_iter((0..20).map(|_| store(0, FIRST)));
    grid.wait(Duration::from_secs(3));
    grid.spoil(&grid.peers()[1..5], "container", 0);
    for (night, list) in lists.into_iter().enumerate() {
        let top = grid.store(&pointer(&[store(9, FIRST), store(9, LAST), list])).unwrap();
        grid.retain(&format!("night {night}"), top).unwrap();
    }
    grid.execute(AdminCommand::Scrub);
    grid.wait(A_MINUTE);

    grid.add_node();
    grid.wait_for_map(|map| map.supernodes.len() > 1);
    let status = grid.settle();
    assert_eq!((status.health, status.lost_blocks, status.lost_lists), (Health::Healthy, 0, 20));
}
