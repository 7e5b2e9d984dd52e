//! Tests of backup and restore against a fake grid, on a virtual clock.

mod bases;
mod batches;
mod cache;
mod chains;
mod crowds;
mod deltas;
mod disks;
mod faults;
mod findings;
mod grid;
mod healing;
mod homes;
mod random;
mod ranges;
mod secrets;
mod slow_links;
mod splice;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream};
use grid::{Fault, Grid, WINDOW_BYTES};
use gridvault_api::{Deletion, Key, Root, Version};
use gridvault_block::{Address, Block, Child, Height, Subtree};
use gridvault_client::{Chunking, Client, Error, Options, Piece, Progress, PutOptions, Result, Stored, Wholeness};

fn noise(seed: &str, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(seed.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

fn ledger() -> Key {
    "ledger".parse().unwrap()
}

async fn put(client: &Client, data: &[u8]) -> Result<Stored> {
    client.put_bytes(&ledger(), data.to_vec(), PutOptions::default()).await
}

#[tokio::test(start_paused = true)]
async fn streams_of_every_shape_come_back() {
    let client = Grid::default().client();
    let lengths = [0, 1, 128, 129, 384, 4095, 4096, 4097, 300_000];
    for data in lengths.into_iter().flat_map(|length| [noise("shape", length), vec![9; length]]) {
        let root = put(&client, &data).await.unwrap().root;
        assert_eq!(root.bytes, data.len() as u64);
        assert!(client.get_bytes(&root).await.unwrap() == data);
        client.verify(&root, &Progress::default()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn any_range_can_be_read_without_reading_the_rest() {
    let (grid, data) = (Grid::default(), noise("range", 500_000));
    let client = grid.client();
    let root = put(&client, &data).await.unwrap().root;
    for (start, end) in [(0, 1), (77, 77), (1000, 3000), (499_999, 500_000), (499_000, 600_000), (600_000, 700_000)] {
        grid.state().calls.clear();
        let (mut download, mut read) = (client.get(&root, start..end), Vec::new());
        while let Some(bytes) = download.next().await.unwrap() {
            read.extend(bytes);
        }
        assert!(read == data[data.len().min(start as usize)..data.len().min(end as usize)]);
        assert!(grid.state().calls.len() < 20);
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_fetches_no_pointer_block_twice_and_a_hole_only_at_its_start() {
    let (grid, data) =
        (Grid::default(), [noise("before", 50_000), vec![0; 2_000_000], noise("after", 50_000)].concat());
    let client = grid.client();
    let root = put(&client, &data).await.unwrap().root;
    let reader = client.open(&root);
    grid.state().read.clear();
    assert!(reader.get(0..root.bytes).read_to_end().await.unwrap() == data);
    let read = grid.state().read.clone();
    let most = read.iter().map(|address| read.iter().filter(|other| *other == address).count()).max().unwrap();
    assert!(most <= 8 && data.len() / WINDOW_BYTES > 8, "a block was fetched {most} times");

    for seed in 0..200 {
        let dice = u64::from_le_bytes(noise(&seed.to_string(), 8).try_into().unwrap());
        let start = if seed % 2 == 0 { dice % 60_000 } else { root.bytes - dice % 60_000 };
        grid.state().read.clear();
        let bytes = reader.get(start..start + 1).read_to_end().await.unwrap();
        assert_eq!(bytes, data[start as usize..].iter().take(1).copied().collect::<Vec<_>>());
        assert!(grid.state().read.len() <= 1, "only the leaf is fetched");
    }
}

#[tokio::test(start_paused = true)]
async fn many_versions_are_checked_in_one_call_and_a_broken_one_is_singled_out() {
    let (grid, mut roots) = (Grid::default(), Vec::new());
    let client = grid.client();
    for number in 0..300 {
        roots.push(put(&client, &noise(&number.to_string(), 20)).await.unwrap().root);
    }
    let roots = Vec::from_iter(&roots);
    grid.state().calls.clear();
    assert_eq!(client.check_trees(&roots).await, vec![Wholeness::Whole; 300]);
    assert_eq!(grid.state().calls, ["check"]);

    grid.state().blocks.remove(&roots[77].address);
    let mut found = client.check_trees(&roots).await;
    assert!(matches!(found.remove(77), Wholeness::Broken(_)));
    assert_eq!(found, vec![Wholeness::Whole; 299]);
}

#[tokio::test(start_paused = true)]
async fn a_later_night_sends_what_changed_and_asks_mostly_for_pointer_blocks() {
    let (grid, monday) = (Grid::default(), noise("monday", 400_000));
    let client = grid.client();
    assert_eq!(put(&client, &monday).await.unwrap().new_bytes, 400_000);
    let blocks = grid.state().blocks.len();

    grid.state().asked.clear();
    let tuesday = put(&client, &[&monday[..99_000], b"one more line", &monday[99_000..]].concat()).await.unwrap();
    assert!((13..2000).contains(&tuesday.new_bytes), "{tuesday:?}");
    assert!(grid.state().asked.len() < blocks / 3);
}

#[tokio::test(start_paused = true)]
async fn scattered_changes_are_asked_for_and_written_together() {
    let (grid, mut data) = (Grid::default(), noise("scattered", 1_000_000));
    let client = grid.client();
    put(&client, &data).await.unwrap();
    data.iter_mut().step_by(5000).for_each(|byte| *byte ^= 1);
    grid.state().calls.clear();
    put(&client, &data).await.unwrap();
    let calls = |name| grid.state().calls.iter().filter(|call| **call == name).count();
    // For 200 changes, in a tree of over a thousand pointer blocks. A wave takes a write for each of its levels.
    assert!(calls("query") < 40 && calls("write") < 130, "{} and {}", calls("query"), calls("write"));
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_read_at_several_places_is_the_same_stream_and_ends_where_it_was_first_seen_to() {
    let client = Grid::default().client();
    let (data, piece) = (Bytes::from(noise("file", 200_000)), client.options().piece_bytes());
    for end in [0, 100, piece, 7 * piece - 1, 7 * piece, 150_000] {
        let file = data.clone();
        // The file grows just after its end has been read.
        let read = move |offset: u64, bytes| {
            let range = offset as usize..offset as usize + bytes;
            Ok(file.slice(if range.contains(&end) { range.start..end } else { range }))
        };
        let stored = client.put_seekable(&ledger(), read, PutOptions::default()).await.unwrap();
        assert_eq!(stored.root.address, put(&client, &data[..end]).await.unwrap().root.address, "{end}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_block_is_sent_twice() {
    let grid = Grid::default();
    let (near, far) = (noise("near", 3000), noise("far", 100_000));
    put(&grid.client(), &[near.repeat(20), vec![0; 200_000], far.repeat(2)].concat()).await.unwrap();
    let written = &grid.state().written;
    assert_eq!(written.len(), BTreeSet::from_iter(written).len());
}

#[tokio::test(start_paused = true)]
async fn a_small_backup_takes_few_round_trips() {
    let grid = Grid::default();
    let client = grid.client();
    put(&client, b"hello").await.unwrap();
    let calls = || std::mem::take(&mut grid.state().calls);
    assert_eq!(calls(), ["hello", "query", "write", "write_root"]);
    put(&client, &noise("two leaves", 390)).await.unwrap();
    assert_eq!(calls(), ["query", "write", "write", "write_root"]);
    put(&client, &noise("two leaves", 390)).await.unwrap();
    assert_eq!(calls(), ["query", "write_root"]);
}

#[tokio::test(start_paused = true)]
async fn a_put_reads_only_a_window_ahead_of_the_grid() {
    let (client, options) = (Grid::default().client(), PutOptions::default());
    let progress = options.progress.clone();
    let source = stream::iter(0..500).map(|piece| {
        assert!(progress.read_bytes() - progress.done_bytes() < 2 * WINDOW_BYTES as u64);
        Ok(noise(&piece.to_string(), 4000).into())
    });
    client.put(&ledger(), source, options).await.unwrap();
}

/// A leaf is a slice of the source's buffer, and a repeated leaf takes next to nothing of the window.
#[tokio::test(start_paused = true)]
async fn a_sparse_stream_keeps_only_a_window_of_its_buffers_alive() {
    /// The `Arc` counts the buffers that are alive.
    struct Buffer(Vec<u8>, #[expect(dead_code)] Arc<()>);
    impl AsRef<[u8]> for Buffer {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    let sparse = |piece: usize| [vec![0; 1500], noise(&piece.to_string(), 600), vec![0; 6000]].concat();
    let striped = |_| [[0; 1024], [1; 1024]].concat().repeat(4);
    for data in [sparse as fn(usize) -> Vec<u8>, striped] {
        let (grid, alive) = (Grid::default(), Arc::new(()));
        grid.state().is_grouped = true;
        grid.fail(|_, _, _| Fault::DelayReply(Duration::from_secs(1)));
        let options = Options { chunking: Chunking::new(256, 64), window_bytes: 150_000, ..Options::default() };
        let source = stream::iter(0..500).map(|piece| {
            let buffer = Buffer(data(piece), alive.clone());
            assert!(Arc::strong_count(&alive) * buffer.0.len() < options.window_bytes * 3 / 2, "at piece {piece}");
            Ok(Bytes::from_owner(buffer))
        });
        grid.client().with_options(options).put(&ledger(), source, PutOptions::default()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_get_reads_only_a_window_ahead_of_its_reader() {
    let grid = Grid::default();
    let root = put(&grid.client(), &noise("ahead", 2_000_000)).await.unwrap().root;
    let reads = || grid.state().calls.iter().filter(|call| **call == "read").count();
    let mut download = grid.client().get(&root, 0..root.bytes);
    download.next().await.unwrap();
    tokio::time::sleep(Duration::from_secs(3600)).await;
    let ahead = reads();
    while download.next().await.unwrap().is_some() {}
    assert!(ahead * 2_000_000 / reads() < 2 * WINDOW_BYTES, "{ahead} of {}", reads());
}

#[tokio::test(start_paused = true)]
async fn an_input_that_fails_leaves_no_root() {
    let grid = Grid::default();
    let pieces = || [Ok(noise("half", 50_000).into()), Err(std::io::ErrorKind::BrokenPipe.into())].into_iter();
    let streamed = grid.client().put(&ledger(), stream::iter(pieces()), PutOptions::default()).await;
    let blocking = grid.client().put_blocking(&ledger(), pieces(), PutOptions::default()).await;
    assert!(matches!([streamed, blocking], [Err(Error::Input(_)), Err(Error::Input(_))]));
    assert!(grid.state().roots.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_blocking_source_gives_the_same_tree() {
    let client = Grid::default().client();
    for data in [0, 100, 4096, 100_000].map(|length| noise("same", length)) {
        let pieces: Vec<_> = data.chunks(3000).map(|piece| Ok(Bytes::copy_from_slice(piece))).collect();
        let blocking = client.put_blocking(&ledger(), pieces.into_iter(), PutOptions::default()).await.unwrap();
        assert_eq!(blocking.root.address, put(&client, &data).await.unwrap().root.address);
    }
}

#[tokio::test(start_paused = true)]
async fn versions_are_listed_replaced_and_removed() {
    let client = Grid::default().client();
    let versions = async || {
        let roots = client.list_all("", true).await.unwrap();
        roots.iter().map(|root| root.version.0).collect::<Vec<_>>()
    };
    for night in 0..5 {
        put(&client, &[night]).await.unwrap();
    }
    assert_eq!(client.remove(&ledger(), Some(Version(2))).await.unwrap(), Deletion::Only(Version(2)));
    assert_eq!(versions().await, [1, 3, 4, 5]);
    client.put_bytes(&ledger(), "new", PutOptions { replace: true, ..PutOptions::default() }).await.unwrap();
    assert_eq!(versions().await, [6]);
    assert_eq!(client.remove(&ledger(), None).await.unwrap(), Deletion::Through(Version(6)));
    assert!(client.remove(&ledger(), None).await.unwrap_err().is_not_found());
}

#[tokio::test(start_paused = true)]
async fn a_stream_takes_over_parts_of_another_without_sending_them() {
    let (grid, old) = (Grid::default(), noise("old", 200_000));
    let client = grid.client();
    let root = put(&client, &old).await.unwrap().root;
    let parts = client.subtrees_for_ranges(&root, &[1000..90_000, 150_000..150_001, 170_000..200_000]).await.unwrap();
    assert!(parts.len() < 60 && parts.iter().map(|part| part.child.subtree.bytes).sum::<u64>() < 121_000);

    let (mut pieces, mut expected) = (Vec::new(), Vec::new());
    for part in parts {
        pieces.extend([Piece::Data("new".into()), Piece::Stored(part.child)]);
        expected.extend([b"new", &old[part.range().start as usize..part.range().end as usize]].concat());
    }
    let put = async || client.put_pieces(&ledger(), stream::iter(pieces.clone()).map(Ok), PutOptions::default()).await;
    let stored = put().await.unwrap();
    assert_eq!(stored.new_bytes, 3);
    assert!(client.get_bytes(&stored.root).await.unwrap() == expected);

    grid.state().blocks.clear();
    assert!(put().await.unwrap_err().is_expired());
}

#[tokio::test(start_paused = true)]
async fn r10_stored_subtrees_are_taken_over_while_no_pointer_block_is_a_hit_unless_a_leaf_is_lost() {
    let (grid, old) = (Grid::default(), noise("old", 200_000));
    let client = grid.client();
    let root = put(&client, &old).await.unwrap().root;
    grid.state().suspects_a_loss = true;
    let parts = client.subtrees_for_ranges(&root, std::slice::from_ref(&(0..root.bytes))).await.unwrap();
    let put = async |parts: &[gridvault_client::Part]| {
        let pieces = Vec::from_iter(parts.iter().map(|part| Ok(Piece::Stored(part.child))));
        client.put_pieces(&ledger(), stream::iter(pieces), PutOptions::default()).await
    };
    for parts in [&parts[..1], &parts] {
        let stored = put(parts).await.unwrap();
        assert_eq!(stored.new_bytes, 0);
        assert!(client.get_bytes(&stored.root).await.unwrap() == old[..parts.last().unwrap().range().end as usize]);
    }

    let lost = grid.state().leaves().nth(77).unwrap();
    grid.state().blocks.remove(&lost);
    assert!(put(&parts).await.unwrap_err().is_expired());
}

fn root_of(address: Address, bytes: u64) -> Root {
    Root { version: Version(1), address, bytes, ..Root::blank(ledger()) }
}

/// Builds a pointer block as `docs/streams.md` specifies it.
fn pointer(children: &[(Address, u8, u64)]) -> Block {
    let child = |&(address, height, bytes)| Child { address, subtree: Subtree { height: Height(height), bytes } };
    Block { children: children.iter().map(child).collect(), data: Default::default() }
}

#[tokio::test(start_paused = true)]
async fn any_range_of_a_stream_that_repeats_its_blocks_is_read_into_memory() {
    let grid = Grid::default();
    let [x, y] = ["x", "abc"].map(|data| (grid.plant(Block::leaf(data)), 0, data.len() as u64));
    let low = (grid.plant(pointer(&[x, y, x])), 1, 5);
    let middle = (grid.plant(pointer(&[low, y, low])), 2, 13);
    let root = root_of(grid.plant(pointer(&[middle, x, low, middle, y])), 35);
    let (client, whole) = (grid.client(), b"xabcxabcxabcxxxabcxxabcxabcxabcxabc");
    for (start, end) in (0..=35).flat_map(|start| (start..=36).map(move |end| (start, end))) {
        let read = client.get_in_memory(&root, start as u64..end as u64).await.unwrap();
        assert_eq!(read, whole[start..end.min(35)], "{start}..{end}");
    }
    assert_eq!(client.get_in_memory(&root_of(y.0, 3), 1..9).await.unwrap(), b"bc");
    let misdescribed = root_of(grid.plant(pointer(&[x, y, (x.0, 0, 2)])), 6);
    assert!(matches!(client.get_in_memory(&misdescribed, 0..6).await, Err(Error::Broken(_))));
}

#[tokio::test(start_paused = true)]
async fn children_may_differ_in_height() {
    let grid = Grid::default();
    let leaf = grid.plant(Block::leaf("ab"));
    let pair = grid.plant(pointer(&[(leaf, 0, 2), (leaf, 0, 2)]));
    let top = grid.plant(pointer(&[(leaf, 0, 2), (pair, 1, 4), (leaf, 0, 2)]));
    assert_eq!(grid.client().get_bytes(&root_of(top, 8)).await.unwrap(), b"abababab");
}

#[tokio::test(start_paused = true)]
async fn a_tree_that_lies_is_an_error() {
    let grid = Grid::default();
    let leaf = grid.plant(Block::leaf("ab"));
    let pair = grid.plant(pointer(&[(leaf, 0, 2), (leaf, 0, 2)]));
    for (block, bytes) in [
        (Block::leaf("ab"), 3),
        (pointer(&[(leaf, 0, 1), (leaf, 0, 3)]), 4),
        (pointer(&[(leaf, 0, 1), (leaf, 0, 2)]), 3),
        (pointer(&[(leaf, 1, 2)]), 2),
        (pointer(&[(pair, 0, 22)]), 22),
        (pointer(&[(pair, 1, 5)]), 5),
        (pointer(&[(Address([0; 32]), 0, 5)]), 5),
    ] {
        let outcome = grid.client().get_bytes(&root_of(grid.plant(block), bytes)).await;
        assert!(matches!(outcome, Err(Error::Broken(_))), "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_tree_that_is_no_stream_can_still_be_verified() {
    let grid = Grid::default();
    let leaf = grid.plant(Block::leaf("ab"));
    let root = root_of(grid.plant(Block { data: "a folder".into(), ..pointer(&[(leaf, 0, 2)]) }), 2);
    assert!(matches!(grid.client().get_bytes(&root).await, Err(Error::NotAStream)));
    grid.client().verify(&root, &Progress::default()).await.unwrap();
    grid.state().blocks.remove(&leaf);
    assert!(matches!(grid.client().verify(&root, &Progress::default()).await, Err(Error::Broken(_))));
}

#[tokio::test(start_paused = true)]
async fn a_wrong_block_ends_a_download_for_good() {
    let (grid, data) = (Grid::default(), noise("rot", 50_000));
    let client = grid.client();
    let root = put(&client, &data).await.unwrap().root;
    for (block, _) in grid.state().blocks.values_mut().filter(|(block, _)| block.children.is_empty()).take(1) {
        block.compressed.bytes = vec![0; block.compressed.bytes.len()].into();
    }
    let (mut download, mut read) = (client.get(&root, 0..root.bytes), Vec::new());
    while let Ok(bytes) = download.next().await {
        read.extend(bytes.expect("the download passed for complete"));
    }
    assert!(data.starts_with(&read) && download.next().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_repeats_its_blocks_is_verified_by_reading_each_once() {
    let grid = Grid::default();
    let leaves = ["x", "y"].map(|data| grid.plant(Block::leaf(data)));
    let (mut level, mut bytes) = (leaves, 1);
    for height in 0..6 {
        let [one, other] = level.map(|address| (address, height, bytes));
        level = [[one, other], [other, one]].map(|pair| grid.plant(pointer(&pair.repeat(512))));
        bytes *= 1024;
    }
    grid.fail(|state, _, _| match state.calls.len() {
        ..100 => Fault::None,
        _ => Fault::Refuse(gridvault_api::Error::Denied("too many calls".into())),
    });
    let (client, root, progress) = (grid.client(), root_of(level[0], bytes), Progress::default());
    client.verify(&root, &progress).await.unwrap();
    assert_eq!((grid.state().read.len(), progress.done_bytes()), (13, 1 << 60));

    let [x, y] = leaves;
    let misdescribed = root_of(grid.plant(pointer(&[(x, 0, 1), (y, 0, 1), (x, 0, 2)])), 4);
    assert!(matches!(client.verify(&misdescribed, &progress).await, Err(Error::Broken(_))));
    grid.state().blocks.remove(&y);
    assert!(matches!(client.verify(&root, &progress).await, Err(Error::Broken(_))));
}
