//! What a grid does with packed leaves, of which it can read only the header.

use std::time::Duration;

use gridvault_api::{Error, NewBlock};
use gridvault_block::{Address, Compressed, Header, Height, Home, Receipt, Salt, Subtree};
use gridvault_sim::{ProcessFault, SimGrid};

use crate::{committing::Halves, grid, is_offered, read, write};

/// The homes in the first and the last supernode.
const FIRST: Home = Home([0; 2]);
const LAST: Home = Home([255; 2]);

fn block(compressed: Compressed, children: &[Receipt], home: Home) -> NewBlock {
    let described = Vec::from_iter(children.iter().map(Receipt::child));
    let address = Address::of_decoded(compressed.codec, Salt::default(), &described, &compressed.bytes).at(home);
    NewBlock { address, children: children.to_vec(), compressed }
}

fn packed(grid: &SimGrid, bytes: u32, bases: &[Receipt], home: Home) -> NewBlock {
    let data = [&Header { is_sealed: true, bytes }.to_bytes()[..], &grid.data(40)].concat();
    block(Compressed::packed(data.into()), bases, home)
}

fn pointer(children: &[Receipt]) -> NewBlock {
    block(Compressed::raw("".into()), children, LAST)
}

#[test]
fn a_delta_keeps_its_bases_for_as_long_as_it_is_needed() {
    let (grid, mut chain) = (&grid(), Vec::<Receipt>::new());
    let gateway = &grid.peers()[0];
    for depth in 0..=8 {
        let link = grid.store(&packed(grid, 5000, chain.last().copied().as_slice(), FIRST)).unwrap();
        assert_eq!(link.subtree, Subtree { height: Height::packed(depth), bytes: 5000 });
        chain.push(link);
    }
    assert!(matches!(write(grid, gateway, &packed(grid, 5000, &chain[8..], FIRST)), Err(Error::Invalid(_))));
    let list = grid.store(&packed(grid, 0, &[], FIRST)).unwrap();
    let root = grid.retain("monday", grid.store(&pointer(&[chain[8], list])).unwrap()).unwrap().unwrap();
    assert_eq!((root.bytes, root.facts.has_deltas), (5000, true));

    grid.collect();
    grid.blackout();
    grid.settle();
    for link in chain.iter().chain([&list]) {
        let stored = grid.call(gateway, async |gateway| gateway.read(vec![link.address]).await).unwrap().remove(0);
        assert!(stored.shows_a_packed_leaf() && stored.verify(Salt::default(), link.address).is_ok());
    }
    grid.delete("monday");
    grid.collect();
    assert!(matches!(read(grid, gateway, chain[0].address), Err(Error::NotFound(_))));
    assert_eq!(grid.settle().blocks, 0);
}

#[test]
fn r2_a_packed_leaf_and_a_plain_one_cannot_pass_for_each_other() {
    let grid = &grid();
    let sealed = packed(grid, 5000, &[], FIRST);
    let plain = block(Compressed::raw(sealed.compressed.bytes.clone()), &[], FIRST);
    for (named, sent) in [(&sealed, &plain), (&plain, &sealed)] {
        let outcome = write(grid, &grid.peers()[0], &NewBlock { address: named.address, ..sent.clone() });
        assert!(matches!(outcome, Err(Error::Invalid(_))));
    }
}

#[test]
fn r10_a_tree_needs_the_bases_of_its_deltas_but_not_its_lists() {
    let halves @ Halves { grid, victims, gateway, .. } = &Halves::new();
    let (store, name) = (|block| grid.store(&block).unwrap(), halves.names().next().unwrap());
    let tree_on = |home| {
        let delta = [home, LAST, LAST]
            .iter()
            .fold(None, |base: Option<_>, home| Some(store(packed(grid, 9, base.as_slice(), *home))));
        [delta.unwrap(), store(pointer(delta.as_slice()))]
    };
    let (broken, whole) = (tree_on(FIRST), tree_on(LAST));
    let without_its_list = store(pointer(&[whole[0], store(packed(grid, 0, &[], FIRST))]));
    grid.strike(&victims[..4], ProcessFault::Kill);
    grid.wait(Duration::from_secs(30));
    for (broken, whole) in broken.into_iter().zip(whole) {
        assert!(matches!(grid.retain(&name, broken), Err(Error::Unavailable(_))));
        assert!(!is_offered(grid, gateway, broken.address), "{broken:?}");
        assert!(is_offered(grid, gateway, whole.address), "{whole:?}");
        grid.retain(&name, whole).unwrap();
    }
    grid.retain(&name, without_its_list).unwrap();
}
