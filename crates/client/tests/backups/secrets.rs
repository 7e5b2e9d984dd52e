//! Sealed backups, also against a grid and a second writer that are hostile.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream;
use gridvault_api::{self as api, Completeness, Kind, Root, Serial};
use gridvault_block::{Block, Salt, Subtree};
use gridvault_client::{Client, Error, MemoryCache, Piece, Progress, PutOptions, Sealing};
use gridvault_seal::Secret;

use crate::{Grid, ledger, noise, put};

pub fn sealing(secret: u8) -> Sealing {
    Sealing { secret: Arc::new(Secret::new([secret; 32], true)), token: None, reads_unsealed: false }
}

pub fn sealed(grid: &Grid) -> Client {
    grid.client().with_sealing(Some(sealing(1)))
}

fn is_denied<T>(outcome: Result<T, Error>) -> bool {
    matches!(outcome, Err(Error::Refused(api::Error::Denied(_))))
}

fn lists_read(grid: &Grid) -> usize {
    let state = &mut *grid.state();
    state.read.drain(..).filter(|read| state.blocks.get(read).is_some_and(|it| it.1 == Subtree::LIST)).count()
}

/// Backs `data` up, checks the restore, and returns the backup's counters and how many lists it read.
async fn night(grid: &Grid, client: &Client, data: &[u8], options: PutOptions) -> (Arc<Progress>, usize) {
    let progress = options.progress.clone();
    let root = client.put_bytes(&ledger(), data.to_vec(), options).await.unwrap().root;
    let lists = lists_read(grid);
    assert!(client.get_bytes(&root).await.unwrap() == data);
    assert_eq!(lists_read(grid), 0);
    (progress, lists)
}

#[tokio::test(start_paused = true)]
async fn sealed_streams_of_every_shape_come_back_and_only_with_their_secret() {
    let grid = Grid::default();
    let client = sealed(&grid);
    let lengths = [0, 1, 128, 384, 4095, 4097, 300_000];
    for data in lengths.into_iter().flat_map(|length| [noise("shape", length), vec![9; length]]) {
        let options = PutOptions { metadata: "a host's name".into(), ..PutOptions::default() };
        let root = client.put_bytes(&ledger(), data.clone(), options).await.unwrap().root;
        assert!(client.get_bytes(&root).await.unwrap() == data);
        assert!(client.get_in_memory(&root, root.bytes / 3..root.bytes).await.unwrap() == data[data.len() / 3..]);
        assert_eq!(client.unseal(&root).unwrap().unwrap().metadata, "a host's name");
        assert!(!root.metadata.windows(4).any(|it| it == b"host"));
        client.verify(&root, &Progress::default()).await.unwrap();
        for other in [None, Some(sealing(2))].map(|it| client.with_sealing(it)) {
            assert!(is_denied(other.get_bytes(&root).await) && is_denied(other.get_in_memory(&root, 0..1).await));
            assert!(is_denied(other.splice(&ledger(), vec![(root.clone(), 0..root.bytes)]).await));
            other.verify_as_far_as_possible(&root, &Progress::default()).await.unwrap();
        }
    }
    let state = grid.state();
    assert!(state.blocks.values().all(|(block, _)| block.compressed.is_sealed() || block.compressed.bytes.is_empty()));
    let guesses = [vec![9], vec![9; 1024]].map(|data| Block::leaf(data).address(Salt::default()).hash());
    assert!(state.asked.iter().all(|asked| !guesses.contains(&asked.hash())));
}

#[tokio::test(start_paused = true)]
async fn clients_share_blocks_only_if_they_share_a_secret() {
    let (grid, data) = (Grid::default(), noise("clone", 200_000));
    for (number, secret, new_bytes) in [(1, 1, 200_000), (2, 1, 0), (3, 2, 200_000)] {
        let (client, key) =
            (grid.client_number(number).with_sealing(Some(sealing(secret))), "abcd"[number as usize..].parse());
        assert_eq!(
            client.put_bytes(&key.unwrap(), data.clone(), PutOptions::default()).await.unwrap().new_bytes,
            new_bytes
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_night_seals_only_what_is_new_and_reads_lists_only_without_its_cache() {
    for (has_cache, is_grouped) in [(false, false), (false, true), (true, true)] {
        let (grid, mut data) = (Grid::default(), noise("night", 500_000));
        grid.state().is_grouped = is_grouped;
        let (client, cache) = (sealed(&grid), Arc::new(MemoryCache::default()));
        let options = || PutOptions { cache: has_cache.then(|| cache.clone() as _), ..PutOptions::default() };
        assert_eq!(night(&grid, &client, &data, options()).await.0.sealed_bytes(), 500_000);
        for place in [100_000, 400_000] {
            data.splice(place..place, noise(&place.to_string(), 300));
            let (progress, lists) = night(&grid, &client, &data, options()).await;
            assert!(progress.sealed_bytes() < 3000 && progress.new_bytes() < 3000, "{progress:?}");
            assert_eq!(lists == 0, has_cache);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn leaves_that_are_taken_over_unread_keep_their_ids() {
    let (grid, data) = (Grid::default(), noise("kept", 100_000));
    let client = sealed(&grid);
    let root = put(&client, &data).await.unwrap().root;
    let ranges = Vec::from_iter((0..100).map(|it| it * 1000..it * 1000 + 200));
    let parts = client.subtrees_for_ranges(&root, &ranges).await.unwrap();
    let pieces = stream::iter(parts.iter().map(|part| Ok(Piece::Stored(part.child))));
    let unread = client.put_pieces(&ledger(), pieces, PutOptions::default()).await.unwrap().root;
    let everywhere = Vec::from_iter((0..unread.bytes / 8).map(|it| it * 8..it * 8 + 1));
    let leaves = client.subtrees_for_ranges(&unread, &everywhere);
    let content = Bytes::from(client.get_bytes(&unread).await.unwrap());
    let leaf = |range: std::ops::Range<u64>| Ok(Piece::Leaf(content.slice(range.start as usize..range.end as usize)));
    let pieces = stream::iter(leaves.await.unwrap().into_iter().map(|part| leaf(part.range())));
    let read = client.put_pieces(&ledger(), pieces, PutOptions::default()).await.unwrap().root;
    assert_eq!(read.address, unread.address);
}

#[tokio::test(start_paused = true)]
async fn the_lists_of_another_token_or_of_a_forged_version_are_not_believed() {
    for is_forged in [false, true] {
        let (grid, data) = (Grid::default(), noise("night", 100_000));
        let client = sealed(&grid);
        put(&client, &data).await.unwrap();
        grid.state().roots[0].facts.seal.as_mut().unwrap().mac[0] ^= u8::from(is_forged);
        let client = client.with_sealing(Some(Sealing { token: (!is_forged).then_some(Serial(7)), ..sealing(1) }));
        let (progress, lists) = night(&grid, &client, &data, PutOptions::default()).await;
        assert_eq!((lists, progress.sealed_bytes(), progress.new_bytes()), (0, 100_000, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn with_every_list_lost_a_version_restores_and_the_next_backup_writes_them_again() {
    let (grid, data) = (Grid::default(), noise("night", 100_000));
    let client = sealed(&grid);
    let (root, blocks) = (put(&client, &data).await.unwrap().root, grid.state().blocks.len());
    grid.state().blocks.retain(|_, (_, subtree)| *subtree != Subtree::LIST);
    grid.state().suspects_a_loss = true;
    assert!(grid.state().blocks.len() < blocks && client.get_bytes(&root).await.unwrap() == data);
    grid.client().verify_as_far_as_possible(&root, &Progress::default()).await.unwrap();
    assert_eq!(put(&client, &data).await.unwrap().root.address, root.address);
    assert_eq!(grid.state().blocks.len(), blocks);
}

#[tokio::test(start_paused = true)]
async fn the_same_data_heals_a_sealed_version() {
    for (tells, only_heals) in [(false, false), (true, false), (true, true)] {
        let (grid, data) = (Grid::default(), noise("night", 100_000));
        grid.state().is_grouped = true;
        let client = sealed(&grid);
        let root = put(&client, &data).await.unwrap().root;
        grid.state().blocks.retain(|address, (block, _)| !block.children.is_empty() || address.0[9] % 4 != 0);
        grid.state().suspects_a_loss = true;
        grid.state().tells_of_a_loss = tells;
        assert!(grid.client().verify_as_far_as_possible(&root, &Progress::default()).await.is_err());
        let options = PutOptions { heal: only_heals.then(|| root.clone()), ..PutOptions::default() };
        client.put_bytes(&ledger(), data.clone(), options).await.unwrap();
        assert!(client.get_bytes(&root).await.unwrap() == data);
    }
}

#[tokio::test(start_paused = true)]
async fn a_grid_can_neither_alter_a_version_nor_pass_off_another() {
    let grid = Grid::default();
    let (client, data) = (sealed(&grid), noise("monday", 5000));
    let root = put(&client, &data).await.unwrap().root;
    let other =
        client.put_bytes(&"other".parse().unwrap(), noise("other", 5000), PutOptions::default()).await.unwrap().root;
    let forgeries: [&dyn Fn(&mut Root); 9] = [
        &|it| it.address = other.address,
        &|it| *it = Root { key: ledger(), ..other.clone() },
        &|it| it.bytes = 0,
        &|it| it.salt.0[0] ^= 1,
        &|it| it.facts.kind = Kind::Directory,
        &|it| it.facts.completeness = Completeness::Incomplete,
        &|it| it.facts.has_files = Some(false),
        &|it| it.metadata.truncate(it.metadata.len() - 1),
        &|it| it.facts.seal.as_mut().unwrap().mac[31] ^= 1,
    ];
    for forge in forgeries {
        let mut forged = root.clone();
        forge(&mut forged);
        assert!(
            matches!(client.get(&forged, 0..u64::MAX).next().await, Err(Error::Broken(why)) if why.contains("seal"))
        );
        assert!(client.verify_as_far_as_possible(&forged, &Progress::default()).await.is_err());
    }

    let plain = put(&client.with_sealing(None), &data).await.unwrap().root;
    assert!(is_denied(client.get_bytes(&plain).await) && is_denied(client.verify(&plain, &Progress::default()).await));
    let lenient = client.with_sealing(Some(Sealing { reads_unsealed: true, ..sealing(1) }));
    assert!(lenient.get_bytes(&plain).await.unwrap() == data && lenient.get_bytes(&root).await.unwrap() == data);
    let stripped = Root { facts: plain.facts.clone(), ..root };
    for reader in [lenient.clone(), grid.client()] {
        assert!(matches!(reader.get(&stripped, 0..u64::MAX).next().await, Err(Error::Broken(_))));
    }
    assert!(is_denied(
        lenient.put_bytes(&ledger(), data, PutOptions { heal: Some(plain), ..PutOptions::default() }).await
    ));
}

#[tokio::test(start_paused = true)]
async fn an_altered_byte_never_reaches_the_output() {
    let (grid, data) = (Grid::default(), noise("monday", 20_000));
    let client = sealed(&grid);
    let root = put(&client, &data).await.unwrap().root;
    let sound = grid.state().blocks.clone();
    for (place, (address, (block, _))) in
        sound.iter().filter(|it| it.1.1.bytes > 0 && it.1.0.children.is_empty()).enumerate()
    {
        let mut altered = block.compressed.bytes.to_vec();
        altered[place * 3 % block.compressed.bytes.len()] ^= 1;
        grid.state().blocks = sound.clone();
        grid.state().blocks.get_mut(address).unwrap().0.compressed.bytes = altered.into();
        let (mut download, mut output) = (client.get(&root, 0..root.bytes), Vec::new());
        while let Ok(piece) = download.next().await {
            output.extend(piece.expect("the download has ended without an error"));
        }
        assert!(data.starts_with(&output));
    }
}

#[tokio::test(start_paused = true)]
async fn any_later_backup_of_a_key_heals_the_lists_of_its_earlier_versions() {
    let grid = Grid::default();
    let root = put(&sealed(&grid), &noise("monday", 100_000)).await.unwrap().root;
    grid.state().blocks.retain(|_, (_, subtree)| *subtree != Subtree::LIST);
    grid.state().tells_of_a_loss = true;
    put(&grid.client_number(1).with_sealing(Some(sealing(1))), b"other data").await.unwrap();
    let state = grid.state();
    assert!(state.under([root.address]).iter().all(|block| state.blocks.contains_key(block)));
}

#[tokio::test(start_paused = true)]
async fn plain_data_is_taken_as_soon_as_no_secret_is_required() {
    let grid = Grid::default();
    let client = grid.client();
    for requires_secret in [true, false] {
        grid.state().requires_secret = requires_secret;
        assert_eq!(crate::put(&client, b"plain").await.is_err(), requires_secret);
    }
}
