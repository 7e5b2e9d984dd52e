//! Tests of building on a base, and of the homes that new leaves get.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use futures::{future::join_all, stream};
use gridvault_api::{self as api, Key, Placement, Retention, Root};
use gridvault_block::{Block, Child, Epoch, Height, Home, MAX_DATA_BYTES, Subtree};
use gridvault_client::{Chunking, Client, Error, Options, Piece, PutOptions, Stored};

use crate::{
    grid::{Fault, Grid},
    ledger, noise, put, root_of,
};

const PLACEMENTS: [Placement; 2] = [Placement::Exact, Placement::Grouped];

fn grid_with(placement: Placement) -> Grid {
    let grid = Grid::default();
    grid.state().is_grouped = placement == Placement::Grouped;
    grid
}

/// Stores `data`, and checks that it comes back.
async fn back_up(client: &Client, key: &str, base: Option<&str>, data: &[u8]) -> Stored {
    let options = PutOptions { base: base.map(|base| base.parse().unwrap()), ..PutOptions::default() };
    let stored = client.put_bytes(&key.parse::<Key>().unwrap(), data.to_vec(), options).await.unwrap();
    assert!(client.get_bytes(&stored.root).await.unwrap() == data);
    stored
}

fn changed_every(step: usize, data: &[u8]) -> Vec<u8> {
    let mut data = data.to_vec();
    data.iter_mut().skip(step / 2).step_by(step).for_each(|byte| *byte ^= 1);
    data
}

#[tokio::test(start_paused = true)]
async fn no_leaf_of_the_base_is_queried() {
    for placement in PLACEMENTS {
        let (grid, monday) = (grid_with(placement), noise("monday", 1_000_000));
        let client = grid.client();
        back_up(&client, "ledger", None, &monday).await;
        let leaves: BTreeSet<_> = grid.state().leaves().map(|address| address.hash()).collect();
        grid.state().asked.clear();
        let tuesday = back_up(&client, "ledger", None, &changed_every(20_000, &monday)).await;
        assert!(tuesday.new_bytes < 50 * 600, "{tuesday:?}");
        assert!(!grid.state().asked.iter().any(|address| leaves.contains(&address.hash())));
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_of_placement_sends_nothing_again() {
    for placement in PLACEMENTS {
        let (grid, data) = (grid_with(placement), noise("same", 300_000));
        let client = grid.client();
        let before = back_up(&client, "ledger", None, &data).await;
        grid.state().is_grouped ^= true;
        grid.state().written.clear();
        assert_eq!(back_up(&client, "ledger", None, &data).await.root.address, before.root.address);
        assert!(grid.state().written.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn new_neighbours_share_a_home_only_if_placement_is_grouped() {
    for placement in PLACEMENTS {
        let grid = grid_with(placement);
        back_up(&grid.client(), "ledger", None, &noise("new", 300_000)).await;
        let state = grid.state();
        let homes: BTreeSet<_> = state.leaves().map(|address| address.home()).collect();
        assert_eq!(homes.len() < state.leaves().count() / 3, placement == Placement::Grouped);
    }
}

/// The base is several times as large as the cache, and each jump goes far beyond it.
#[tokio::test(start_paused = true)]
async fn a_backup_finds_its_place_in_the_base_after_large_insertions_deletions_and_moves() {
    let (grid, old) = (grid_with(Placement::Grouped), noise("large", 8_000_000));
    let client = grid.client();
    back_up(&client, "old", None, &old).await;
    let old_leaves: BTreeSet<_> = grid.state().leaves().map(|address| address.hash()).collect();
    let part = |millions: usize, count: usize| &old[millions * 1_000_000..][..count * 1_000_000];
    let (inserted, zeros) = (noise("inserted", 2_000_000), vec![0; 2_000_000]);
    for new in [
        [part(0, 1), part(5, 3)].concat(),
        [part(0, 1), &inserted, part(1, 2)].concat(),
        [part(0, 1), &zeros, part(1, 2)].concat(),
        [part(6, 2), part(3, 1), part(0, 2)].concat(),
    ] {
        grid.state().asked.clear();
        grid.state().roots.truncate(1);
        back_up(&client, "new", Some("old"), &changed_every(5000, &new)).await;
        let asked: BTreeSet<_> = grid.state().asked.iter().map(|address| address.hash()).collect();
        let missed = asked.intersection(&old_leaves).count();
        assert!(missed < old_leaves.len() / 20, "{missed} of {}", old_leaves.len());
    }
}

#[tokio::test(start_paused = true)]
async fn the_content_decides_between_candidates() {
    let (grid, data) = (grid_with(Placement::Grouped), noise("right", 500_000));
    let client = grid.client();
    back_up(&client, "ledger", None, &data).await;
    back_up(&client, "unrelated", None, &noise("wrong", 500_000)).await;
    grid.state().asked.clear();
    assert_eq!(back_up(&client, "ledger", Some("unrelated"), &data).await.new_bytes, 0);
    assert!(grid.state().asked.len() < data.len() / 256 / 5);
    back_up(&client, "ledger", Some("no such key"), &data).await;
}

#[tokio::test(start_paused = true)]
async fn r10_a_loss_does_not_spread_through_a_base_and_the_next_backup_heals_it() {
    for (placement, derived_before) in PLACEMENTS.into_iter().flat_map(|it| [(it, 0), (it, 5)]) {
        let (grid, monday) = (grid_with(placement), noise("healed", 500_000));
        let client = grid.client();
        let old = back_up(&client, "ledger", None, &monday).await.root;
        // The first part of the stream has been taken over by the time of the loss, so only later leaves are lost.
        let later = client.subtrees_for_ranges(&old, std::slice::from_ref(&(250_000..500_000))).await.unwrap();
        let mut lost: Vec<_> = later.iter().map(|part| part.child.address).collect();
        while let Some(index) = lost.iter().position(|it| !grid.state().blocks[it].0.children.is_empty()) {
            let parent = lost.swap_remove(index);
            lost.extend(grid.state().blocks[&parent].0.children.iter().map(|child| child.address));
        }
        let mut derived = 0;
        grid.fail(move |state, _, call| {
            if call == "derive" && derived == derived_before {
                lost.iter().step_by(5).for_each(|leaf| drop(state.blocks.remove(leaf)));
                state.suspects_a_loss = true;
            }
            derived += usize::from(call == "derive");
            Fault::None
        });
        let tuesday = back_up(&client, "ledger", None, &[&monday[..1000], b"new", &monday[1000..]].concat()).await;
        assert!(tuesday.new_bytes > 30_000);
        assert!(client.get_bytes(&old).await.unwrap() == monday);
    }
}

/// Stores `base`, and then `data` as a file, whose unchanged leaves are freed as they are hashed. Every third leaf is
/// lost just before the first receipts would be derived. From then on the file reads as `later`.
async fn put_file_during_a_loss(
    grid: &Grid,
    base: &[u8],
    data: &[u8],
    later: &[u8],
) -> gridvault_client::Result<Stored> {
    let client = grid.client();
    back_up(&client, "ledger", None, base).await;
    grid.fail(|state, _, call| {
        if call == "derive" && !std::mem::replace(&mut state.suspects_a_loss, true) {
            Vec::from_iter(state.leaves().step_by(3)).iter().for_each(|leaf| drop(state.blocks.remove(leaf)));
        }
        Fault::None
    });
    let (watched, files) = (grid.clone(), [data, later].map(Bytes::copy_from_slice));
    let read = move |offset: u64, bytes: usize| {
        let file = &files[usize::from(watched.state().suspects_a_loss)];
        Ok(file.slice(file.len().min(offset as usize)..file.len().min(offset as usize + bytes)))
    };
    client.put_seekable(&ledger(), read, PutOptions::default()).await
}

#[tokio::test(start_paused = true)]
async fn r10_a_file_is_read_again_for_freed_leaves_that_turn_out_to_be_lost() {
    for placement in PLACEMENTS {
        let monday = [noise("freed", 100_000), vec![0; 9000], noise("freed", 200_000)].concat();
        let (grid, tuesday) = (grid_with(placement), [b"new", &changed_every(7000, &monday)[..]].concat());
        let stored = put_file_during_a_loss(&grid, &monday, &tuesday, &tuesday).await.unwrap();
        assert!(grid.client().get_bytes(&stored.root).await.unwrap() == tuesday);
    }
}

#[tokio::test(start_paused = true)]
async fn a_freed_leaf_that_is_lost_and_has_changed_in_the_file_fails_the_backup() {
    let (grid, data) = (grid_with(Placement::Grouped), noise("freed", 300_000));
    let outcome = put_file_during_a_loss(&grid, &data, &data, &changed_every(100, &data)).await;
    assert!(matches!(outcome, Err(Error::Input(_))), "{outcome:?}");
    assert_eq!(grid.state().roots.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn r10_a_base_that_has_a_leaf_at_two_homes_is_healed_at_both() {
    let (grid, half) = (grid_with(Placement::Grouped), noise("twice", 30_000));
    let client = grid.client();
    // Parts of an upload that do not see each other.
    let first = back_up(&client, "first", None, &half).await.root;
    let hidden = std::mem::take(&mut grid.state().blocks);
    grid.state().is_grouped = false;
    let second = back_up(&client, "second", None, &half).await.root;
    grid.state().blocks.extend(hidden);
    let receipt = client.splice(&ledger(), vec![(first, 0..u64::MAX), (second, 0..u64::MAX)]).await.unwrap();
    let retain = Retention::of(receipt);
    let old = client.change(&ledger(), retain).await.unwrap().unwrap();

    grid.state().blocks.retain(|_, (block, _)| !block.children.is_empty());
    grid.state().suspects_a_loss = true;
    back_up(&client, "ledger", None, &half.repeat(2)).await;
    assert!(client.get_bytes(&old).await.unwrap() == half.repeat(2));
}

#[tokio::test(start_paused = true)]
async fn r10_two_copies_of_a_leaf_in_one_segment_are_both_healed() {
    let (grid, data) = (grid_with(Placement::Grouped), noise("side by side", 30_000));
    let client = grid.client();
    let first = back_up(&client, "first", None, &data).await.root;
    // Its leaves, each followed by a copy at another home.
    let (mut stored, mut again) = (Vec::new(), Vec::new());
    let some_bytes = Vec::from_iter((0..data.len() as u64).step_by(2000).map(|offset| offset..offset + 1));
    for leaf in client.subtrees_for_ranges(&first, &some_bytes).await.unwrap() {
        let copy = Child { address: leaf.child.address.at(Home::default()), ..leaf.child };
        let block = grid.state().blocks[&leaf.child.address].clone();
        let bytes = Bytes::copy_from_slice(&data[leaf.offset as usize..leaf.range().end as usize]);
        again.extend([Piece::Leaf(bytes.clone()), Piece::Leaf(bytes)]);
        grid.state().blocks.insert(copy.address, block);
        stored.extend([Piece::Stored(leaf.child), Piece::Stored(copy)]);
    }
    let put = async |pieces: Vec<Piece>| {
        client
            .put_pieces(&ledger(), stream::iter(pieces.into_iter().map(Ok)), PutOptions::default())
            .await
            .unwrap()
            .root
    };
    let old = put(stored).await;
    let content = client.get_bytes(&old).await.unwrap();

    grid.state().blocks.retain(|_, (block, _)| !block.children.is_empty());
    grid.state().suspects_a_loss = true;
    grid.state().tells_of_a_loss = true;
    put(again).await;
    assert!(client.get_bytes(&old).await.unwrap() == content);
}

#[tokio::test(start_paused = true)]
async fn r10_a_version_is_healed_by_a_stream_that_would_count_as_small() {
    let (grid, data) = (grid_with(Placement::Grouped), noise("small", 12_000));
    // Whether a stream is small depends on the window.
    let narrow = grid.client();
    let wide = narrow.with_options(Options { window_bytes: 1 << 20, ..narrow.options() });
    let old = back_up(&narrow, "ledger", None, &data).await.root;
    grid.state().blocks.retain(|_, (block, _)| !block.children.is_empty());
    grid.state().suspects_a_loss = true;

    let options = PutOptions { base_version: Some(old.version), heal: Some(old.clone()), ..PutOptions::default() };
    wide.put_bytes(&ledger(), data.clone(), options).await.unwrap();
    assert!(narrow.get_bytes(&old).await.unwrap() == data);
}

#[tokio::test(start_paused = true)]
async fn a_planted_version_of_endless_pointer_blocks_does_not_hold_up_a_backup_during_a_loss() {
    let grid = grid_with(Placement::Grouped);
    let mut top = (grid.plant(Block::leaf("sixteen bytes...")), 0, 16);
    for children in [1; 24].into_iter().chain([1024, 1024]) {
        top = (grid.plant(crate::pointer(&vec![top; children])), top.1 + 1, top.2 * children as u64);
    }
    let planted = Child { address: top.0, subtree: Subtree { height: Height(top.1), bytes: top.2 } };
    let pieces = stream::iter([Ok(Piece::Stored(planted))]);
    grid.state().blocks.get_mut(&planted.address).unwrap().1 = planted.subtree;
    grid.client_number(1).put_pieces(&ledger(), pieces, PutOptions::default()).await.unwrap();

    grid.state().suspects_a_loss = true;
    grid.state().tells_of_a_loss = true;
    grid.client().put_bytes(&ledger(), noise("honest", 500_000), PutOptions::default()).await.unwrap();
    let reads = grid.state().calls.iter().filter(|call| **call == "read").count();
    assert!(reads < 300, "{reads} reads");
}

#[tokio::test(start_paused = true)]
async fn r6_a_client_that_began_before_the_loss_heals_with_a_small_stream() {
    let (grid, data) = (grid_with(Placement::Grouped), noise("small", 12_000));
    let narrow = grid.client();
    let wide = narrow.with_options(Options { window_bytes: 1 << 20, ..narrow.options() });
    let old = back_up(&narrow, "ledger", None, &data).await.root;
    back_up(&wide, "other", None, b"other").await;
    grid.state().blocks.retain(|_, (block, _)| !block.children.is_empty());
    grid.state().suspects_a_loss = true;
    grid.state().tells_of_a_loss = true;
    tokio::time::sleep(Duration::from_secs(2)).await;

    back_up(&wide, "ledger", None, &data).await;
    assert!(narrow.get_bytes(&old).await.unwrap() == data);
}

#[tokio::test(start_paused = true)]
async fn a_base_that_is_collected_before_it_is_used_costs_only_time() {
    for placement in PLACEMENTS {
        for moment in ["read", "query", "derive"] {
            let (grid, data) = (grid_with(placement), noise("collected", 200_000));
            let client = grid.client();
            back_up(&client, "ledger", None, &data).await;
            grid.fail(move |state, _, call| {
                if call == moment && state.epoch < Epoch(9) {
                    state.epoch = Epoch(9);
                    state.blocks.clear();
                }
                Fault::None
            });
            assert_eq!(back_up(&client, "ledger", None, &data).await.new_bytes, 200_000);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_refuses_to_derive_costs_only_time() {
    let (grid, data) = (grid_with(Placement::Grouped), noise("refused", 200_000));
    let client = grid.client();
    back_up(&client, "ledger", None, &data).await;
    grid.fail(
        |_, _, call| if call == "derive" { Fault::Refuse(api::Error::Invalid("no".into())) } else { Fault::None },
    );
    assert_eq!(back_up(&client, "ledger", None, &data).await.new_bytes, 0);
}

/// A few blocks can describe a stream of petabytes.
#[tokio::test(start_paused = true)]
async fn a_hostile_base_is_read_only_in_proportion_to_the_stream() {
    for fan_out in [2, 1024] {
        let grid = grid_with(Placement::Grouped);
        let mut top = Child { address: grid.plant(Block::leaf("x")), subtree: Subtree::leaf(1) };
        while top.subtree.bytes < 1 << 50 && top.subtree.height.level() < 32 {
            let address = grid.plant(Block { children: vec![top; fan_out], data: Default::default() });
            let subtree = Subtree { height: Height::over(&[top]), bytes: top.subtree.bytes * fan_out as u64 };
            top = Child { address, subtree };
        }
        grid.state().roots.push(Root { key: ledger(), ..root_of(top.address, top.subtree.bytes) });
        put(&grid.client(), &noise("victim", 100_000)).await.unwrap();
        assert!(grid.state().calls.len() < 3000, "{}", grid.state().calls.len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_hostile_base_of_tiny_leaves_costs_a_fraction_of_the_stream() {
    let grid = grid_with(Placement::Grouped);
    let leaves = (0..=255).map(|byte| grid.plant(Block::leaf(vec![byte])));
    let mut level: Vec<_> = leaves.map(|address| Child { address, subtree: Subtree::leaf(1) }).collect();
    for (height, width) in [(1, 1024), (2, 64), (3, 64), (4, 64)] {
        // Neighbours differ, so no reply leaves one out.
        let pointer = |number: usize| {
            let children = Vec::from_iter(level.iter().copied().cycle().skip(number).take(width));
            let subtree =
                Subtree { height: Height(height), bytes: children.iter().map(|child| child.subtree.bytes).sum() };
            Child { address: grid.plant(Block { children, data: Bytes::new() }), subtree }
        };
        level = (0..64).map(pointer).collect();
    }
    grid.state().roots.push(root_of(level[0].address, level[0].subtree.bytes));
    let options = Options::default();
    let data = noise("victim", 128 << 20);
    put(&grid.client().with_options(options), &data).await.unwrap();
    let state = grid.state();
    let read_bytes: usize = state.read.iter().map(|address| 41 * state.blocks[address].0.children.len()).sum();
    assert!(read_bytes < data.len() / 4, "{read_bytes}");
}

/// A few KiB on the wire can decompress to hundreds of MiB, and no parent says how much data a pointer block has.
#[tokio::test(start_paused = true)]
async fn a_hostile_base_whose_pointer_blocks_have_data_is_given_up_unread() {
    let grid = grid_with(Placement::Grouped);
    let leaf = Child { address: grid.plant(Block::leaf("x")), subtree: Subtree::leaf(1) };
    let padded = |number| {
        let address = grid.plant(Block { children: vec![leaf; 8], data: vec![number; MAX_DATA_BYTES].into() });
        Child { address, subtree: Subtree { height: Height(1), bytes: 8 } }
    };
    let top = grid.plant(Block { children: (0..=255).map(padded).collect(), data: Default::default() });
    grid.state().roots.push(root_of(top, 256 * 8));
    put(&grid.client(), &noise("victim", 300_000)).await.unwrap();
    // A reply has five blocks.
    let reads = grid.state().calls.iter().filter(|call| **call == "read").count();
    assert!(reads < 10, "{reads}");
}

#[tokio::test(start_paused = true)]
async fn a_part_builds_on_its_stretch_of_the_base() {
    let (grid, data) = (grid_with(Placement::Grouped), noise("whole", 4_000_000));
    let client = grid.client();
    back_up(&client, "ledger", None, &data).await;
    // What precedes the part has stayed as it was, has grown, or has shrunk.
    for offset in [3_000_000, 3_040_000, 2_800_000] {
        grid.state().asked.clear();
        let part = stream::iter([Ok(data[3_000_000..3_100_000].to_vec().into())]);
        client.store_part(&ledger(), offset..offset + 100_000, part).await.unwrap();
        assert!(grid.state().asked.len() < 100_000 / 256 / 4, "{offset}: {}", grid.state().asked.len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_splice_keeps_the_bases_copy_of_what_its_parts_have_stored_again() {
    let (grid, data) = (grid_with(Placement::Grouped), noise("whole", 300_000));
    let client = grid.client();
    let whole = back_up(&client, "ledger", None, &data).await.root;
    let mut parts = Vec::new();
    for (number, part) in data.chunks(3000).enumerate() {
        parts.push((back_up(&client, &format!("part {number}"), None, part).await.root, 0..u64::MAX));
    }
    assert_eq!(client.splice(&ledger(), parts).await.unwrap().address, whole.address);
}

/// Otherwise the splice may not find the leaf at its new home yet, and then copies all of its parts.
#[tokio::test(start_paused = true)]
async fn a_splice_leaves_a_parts_leaf_where_it_is_even_if_a_seam_has_it_too() {
    let (grid, data) = (grid_with(Placement::Grouped), noise("period", 5000).repeat(200));
    let client = grid.client();
    let part = back_up(&client, "part", None, &data).await.root;
    let mut delay = Some(Duration::from_secs(5));
    grid.fail(move |_, _, call| delay.take_if(|_| call == "query").map_or(Fault::None, Fault::DelayRequest));
    grid.state().read.clear();
    client.splice(&ledger(), vec![(part.clone(), 0..6000), (part, 6000..u64::MAX)]).await.unwrap();
    let state = grid.state();
    let leaves_read = state.read.iter().filter(|address| state.blocks[address].0.children.is_empty()).count();
    assert!(leaves_read < 20, "{leaves_read}");
}

#[tokio::test(start_paused = true)]
async fn data_that_clients_share_is_stored_about_once() {
    // Each client has the shared files in an order of its own, and among its own files.
    let stream_of = |client: usize| {
        let owner = |file: usize| if file.is_multiple_of(4) { client } else { 99 };
        let files = (0..127).map(|place| place * (client + 1) % 127);
        files.flat_map(|file| noise(&format!("{file} {}", owner(file)), 8000)).collect::<Vec<_>>()
    };
    let options = Options { chunking: Chunking::new(256, 64), window_bytes: 300_000, ..Options::default() };
    for at_once in [false, true] {
        let [exact, grouped] = PLACEMENTS.map(grid_with);
        for grid in [&exact, &grouped] {
            let client = grid.client().with_options(options);
            let back_up = async |number: usize| back_up(&client, &number.to_string(), None, &stream_of(number)).await;
            if at_once {
                join_all((0..8).map(back_up)).await;
            } else {
                for number in 0..8 {
                    back_up(number).await;
                }
            }
        }
        let [exact, grouped] = [exact, grouped].map(|grid| grid.state().leaves().count());
        assert!(grouped < exact * 13 / 10, "{grouped} against {exact}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_source_is_bundled_all_the_same() {
    let (grid, data) = (grid_with(Placement::Grouped), noise("slow", 400_000));
    let client = grid.client();
    back_up(&client, "ledger", None, &data).await;
    grid.state().written.clear();
    let changed = changed_every(8000, &data);
    let source = stream::unfold(changed.chunks(8000), async |mut pieces| {
        tokio::time::sleep(Duration::from_secs(5)).await;
        Some((Ok(pieces.next()?.to_vec().into()), pieces))
    });
    client.put(&ledger(), source, PutOptions::default()).await.unwrap();
    let state = grid.state();
    let leaves: Vec<_> = state.written.iter().filter(|address| state.blocks[address].0.children.is_empty()).collect();
    assert!(leaves.iter().map(|leaf| leaf.home()).collect::<BTreeSet<_>>().len() < leaves.len() * 2 / 3);
}

#[tokio::test(start_paused = true)]
async fn a_bundle_avoids_a_stalled_home_and_other_blocks_wait_for_theirs() {
    let (stalled_below, data) = (Home([32, 0]), noise("stalled", 400_000));
    let grid = grid_with(Placement::Grouped);
    grid.state().stalled_below = stalled_below;
    back_up(&grid.client(), "ledger", None, &data).await;
    let (stalled, all): (Vec<_>, Vec<_>) = grid.state().leaves().partition(|leaf| leaf.home() < stalled_below);
    assert!(stalled.len() < all.len() / 50, "{}", stalled.len());

    let grid = grid_with(Placement::Exact);
    let client = grid.client();
    back_up(&client, "ledger", None, &data).await;
    grid.state().stalled_below = Home([255, 255]);
    assert_eq!(back_up(&client, "another", None, &data).await.new_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn nobody_is_told_to_expect_a_block_that_will_not_come() {
    let grid = grid_with(Placement::Grouped);
    back_up(&grid.client(), "ledger", None, &noise("announced", 300_000)).await;
    let state = grid.state();
    assert!(state.announced.iter().all(|address| state.blocks.contains_key(address)));
}

/// Otherwise two clients that have each announced a part of the same data would wait for each other.
#[tokio::test(start_paused = true)]
async fn a_client_writes_the_leaves_that_it_has_announced_before_it_waits_for_another() {
    let (rehearsal, data) = (grid_with(Placement::Grouped), noise("contested", 8000));
    back_up(&rehearsal.client(), "ledger", None, &data).await;
    let leaves = BTreeSet::from_iter(rehearsal.state().leaves());
    let mut heads = &rehearsal.state().announced & &leaves;

    let grid = grid_with(Placement::Grouped);
    grid.state().announced.extend(heads.pop_first());
    let client = grid.client();
    tokio::select! {
        _ = back_up(&client, "ledger", None, &data) => panic!("the client did not wait"),
        () = tokio::time::sleep(Duration::from_millis(300)) => {}
    }
    assert!(!heads.is_empty() && heads.iter().all(|head| grid.state().blocks.contains_key(head)));
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_finds_nothing_of_others_soon_asks_for_one_leaf_of_each_bundle() {
    let grid = grid_with(Placement::Grouped);
    let options = Options { chunking: Chunking::new(256, 64), window_bytes: 300_000, ..Options::default() };
    back_up(&grid.client().with_options(options), "ledger", None, &noise("private", 2_000_000)).await;
    let state = grid.state();
    assert!(state.asked.len() < state.leaves().count() / 40, "{}", state.asked.len());
}

#[tokio::test(start_paused = true)]
async fn a_small_backup_serves_as_a_base_unless_it_may_be_one_leaf() {
    let (grid, data) = (grid_with(Placement::Exact), noise("grown", 6 << 20));
    let client = grid.client().with_options(Options::default());
    back_up(&client, "ledger", None, &data[..2 << 20]).await;
    let leaves = BTreeSet::from_iter(grid.state().leaves());
    grid.state().asked.clear();
    back_up(&client, "ledger", None, &data).await;
    // The last leaves may have changed.
    assert!(grid.state().asked.iter().filter(|address| leaves.contains(address)).count() <= 2);
}
