//! What a grid does with packed leaves, of which it can read only the header.

use std::{sync::Arc, time::Duration};

use gridvault_api::{
    AdminCommand, DomainChange, Error, Grant, Health, NewBlock, Placement, RequestId, Retention, RootRequest,
};
use gridvault_block::{Address, Compressed, Header, Height, Home, Receipt, Salt, Subtree};
use gridvault_client::{MemoryCache, PutOptions};
use gridvault_sim::{ProcessFault, Shape, SimGrid};

use crate::{committing::Halves, grid, is_offered, key, read, write};

/// The homes in the first and the last supernode.
pub const FIRST: Home = Home([0; 2]);
pub const LAST: Home = Home([255; 2]);

pub fn block(compressed: Compressed, children: &[Receipt], home: Home) -> NewBlock {
    let described = Vec::from_iter(children.iter().map(Receipt::child));
    let address = Address::of_decoded(compressed.codec, Salt::default(), &described, &compressed.bytes).at(home);
    NewBlock { address, children: children.to_vec(), compressed }
}

pub fn packed(grid: &SimGrid, bytes: u32, bases: &[Receipt], home: Home) -> NewBlock {
    let data = [&Header { is_sealed: true, bytes }.to_bytes()[..], &grid.data(40)].concat();
    block(Compressed::packed(data.into()), bases, home)
}

pub fn pointer(children: &[Receipt]) -> NewBlock {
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
        let stored =
            grid.call(gateway, async |gateway| gateway.read(vec![link.address], &|_| Ok(())).await).unwrap().remove(0);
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

#[test]
fn r10_a_fault_in_one_supernode_costs_a_backup_only_the_deltas_that_need_it() {
    for (seals, is_lost) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut shape = Shape { leaf_bytes: 4096, window_bytes: 96 << 10, ..Shape::default() };
        shape.settings.placement = Placement::Exact;
        let halves @ Halves { grid, victims, .. } = &Halves::like(shape);
        let cache = Arc::new(MemoryCache::default());
        // Returns whether the new version has deltas.
        let put = |(name, content): &(String, Vec<u8>)| {
            let options = PutOptions { cache: Some(cache.clone()), ..PutOptions::default() };
            grid.put_until(&Grant::founder(), seals, name, content.clone().into(), None, options);
            let root = grid.call(&halves.gateway, async |gateway| gateway.look_up(key(name), None).await).unwrap();
            assert_eq!(grid.read(&root), Ok(()));
            root.facts.has_deltas
        };
        // A stream's deltas share the home of its first leaf, and their bases lie in both supernodes. Some stream must have
        // that home in the supernode that stays whole, or no delta could be kept.
        let (mut streams, mut has_a_safe_home) = (Vec::new(), false);
        for name in halves.names() {
            let mut stream = (name, grid.data(150_000).to_vec());
            put(&stream);
            let root = grid.call(&halves.gateway, async |gateway| gateway.look_up(key(&stream.0), None).await).unwrap();
            has_a_safe_home |= !halves.first.contains(&grid.first_leaf(&root));
            stream.1.iter_mut().step_by(3001).for_each(|byte| *byte ^= 1);
            assert!(put(&stream));
            streams.push(stream);
            if streams.len() >= 6 && has_a_safe_home {
                break;
            }
        }
        grid.strike(&victims[..4], ProcessFault::Kill);
        grid.wait(Duration::from_secs(30));
        if is_lost {
            grid.forget_accepting_loss(&victims[..4]);
            grid.wait(Duration::from_secs(30));
        }
        assert!(streams.iter().filter(|stream| put(stream)).count() > 0, "sealed: {seals}, lost: {is_lost}");
    }
}

#[test]
fn a_lost_list_raises_no_alarm_though_a_lost_leaf_does() {
    for (bytes, expected) in [(0, (0, Health::Healthy)), (9, (1, Health::Unavailable))] {
        let mut shape = Shape::default();
        (shape.settings.slots_per_node, shape.settings.container_bytes) = (0, 1 << 20);
        let grid = &SimGrid::new(7, shape);
        grid.expect_losses(true);
        // Its fragments fill the sector that will go bad.
        let data = [&Header { is_sealed: true, bytes }.to_bytes()[..], &grid.data(9 * 600)].concat();
        let lost = grid.store(&block(Compressed::packed(data.into()), &[], FIRST)).unwrap();
        let sound = grid.store(&packed(grid, 9, &[], FIRST)).unwrap();
        grid.retain("monday", grid.store(&pointer(&[sound, lost])).unwrap()).unwrap();
        grid.settle();
        grid.wait(Duration::from_secs(3));
        grid.spoil(&grid.peers()[1..5], "container", 0);
        grid.execute(AdminCommand::Scrub);
        grid.wait(Duration::from_secs(60));
        let status = grid.status();
        assert_eq!((grid.holders_of(lost.address).len(), (status.lost_blocks, status.health)), (8, expected));
        assert!(status.settled || bytes > 0);
    }
}

#[test]
fn nor_does_a_list_that_has_gone_with_four_peers() {
    for (bytes, expected) in [(0, (0, Health::Healthy, true)), (9, (1, Health::Unavailable, false))] {
        let mut shape = Shape::default();
        (shape.settings.slots_per_node, shape.settings.container_bytes) = (0, 1 << 20);
        let grid = &SimGrid::new(7, shape);
        grid.expect_losses(true);
        let (healed, lost) = (packed(grid, 9, &[], FIRST), packed(grid, bytes, &[], FIRST));
        let top = grid.store(&pointer(&[&healed, &lost].map(|block| grid.store(block).unwrap()))).unwrap();
        grid.retain("monday", top).unwrap();
        grid.settle();
        let four = &grid.peers()[1..5];
        grid.strike(four, ProcessFault::Kill);
        grid.wait(Duration::from_secs(5));
        grid.forget_accepting_loss(four);
        grid.wait(Duration::from_secs(30));
        grid.store(&healed).unwrap();
        grid.wait(Duration::from_secs(120));
        let status = grid.status();
        assert_eq!((status.lost_blocks, status.health, status.settled), expected);
    }
}

#[test]
fn a_domain_that_requires_a_secret_refuses_plain_leaves_and_versions() {
    let grid = &grid();
    let changes = vec![DomainChange::RequiresSecret(true)];
    grid.execute(AdminCommand::SetDomain { domain: "default".into(), number: None, changes });
    grid.wait(Duration::from_secs(3));
    let (gateway, sealed) = (&grid.peers()[0], grid.store(&packed(grid, 9, &[], FIRST)).unwrap());
    let open_delta = Compressed::packed(Header { is_sealed: false, bytes: 9 }.to_bytes().to_vec().into());
    for plain in [block(Compressed::raw("text".into()), &[], FIRST), block(open_delta, &[sealed], FIRST)] {
        assert_eq!(write(grid, gateway, &plain), Err(Error::needs_secret()));
    }
    let request = RootRequest::new(RequestId([1; 16]), sealed.epoch, key("plain"), Retention::of(sealed));
    assert_eq!(
        grid.call(gateway, async |gateway| gateway.commit(Vec::new(), request, &|| true).await),
        Err(Error::needs_secret())
    );
}
