//! Healing a version that has lost all the blocks of some homes, as after an abandonment.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use gridvault_api::Root;
use gridvault_block::Address;
use gridvault_client::{Client, Error, Options, Progress, PutOptions};

use crate::{Grid, ledger, noise, put, secrets::sealed};

/// Writes are as large, beside a wave, as they are in a real client.
fn client(grid: &Grid, seals: bool) -> Client {
    grid.state().is_grouped = true;
    let client = if seals { sealed(grid) } else { grid.client() };
    client.with_options(Options { window_bytes: 12 << 10, write_bytes: 3 << 10, ..client.options() })
}

/// Loses the homes of the version's top, and one in `one_in` of the others.
fn abandon(grid: &Grid, root: &Root, one_in: u8) {
    let state = &mut *grid.state();
    state.blocks.retain(|address, _| address.0[0] % one_in != root.address.0[0] % one_in);
    (state.suspects_a_loss, state.tells_of_a_loss) = (true, true);
}

fn only_healing(root: &Root) -> PutOptions {
    PutOptions { base_version: Some(root.version), heal: Some(root.clone()), ..PutOptions::default() }
}

/// Some of it compresses, some is zeros, and some comes twice.
fn mixed(seed: u32, length: usize) -> Vec<u8> {
    let mut data = noise(&seed.to_string(), length);
    data[length / 8..length / 3].iter_mut().for_each(|byte| *byte &= 3);
    data[length / 2..length / 2 + 3000].fill(0);
    data.copy_within(..2000, length / 4 * 3);
    data
}

#[tokio::test(start_paused = true)]
async fn r22_its_own_data_heals_a_version_that_has_lost_its_pointer_blocks() {
    for seed in 0..24 {
        let (length, one_in) = if seed % 12 < 8 { (20_000, 2) } else { (150_000, 16) };
        let (grid, data, seals, only_heals) = (Grid::default(), mixed(seed, length), seed % 2 == 1, seed % 4 > 1);
        let root = put(&client(&grid, seals), &data).await.unwrap().root;
        abandon(&grid, &root, one_in);
        let client = client(&grid, seals);
        assert!(matches!(client.get_bytes(&root).await, Err(Error::Broken(_))));

        let options = if only_heals { only_healing(&root) } else { PutOptions::default() };
        let outcome = client.put_bytes(&ledger(), data.clone(), options).await;
        assert!(outcome.is_ok() && client.get_bytes(&root).await.is_ok_and(|it| it == data), "seed {seed}");
        let whole = grid.state().under([root.address]);
        assert!(whole.iter().all(|block| grid.state().blocks.contains_key(block)), "seed {seed}");
        client.verify(&root, &Progress::default()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn r22_a_version_heals_though_its_source_had_paused() {
    for (seed, pause_at) in (0..).zip((5_000..20_000).step_by(1500)) {
        let (grid, data) = (Grid::default(), Bytes::from(mixed(seed, 24_000)));
        let pieces = stream::iter([data.slice(..pause_at), data.slice(pause_at..)]).then(async |piece| {
            tokio::time::sleep(Duration::from_secs(30)).await;
            Ok(piece)
        });
        let root = client(&grid, false).put(&ledger(), pieces, PutOptions::default()).await.unwrap().root;
        abandon(&grid, &root, 2);
        let healing = client(&grid, false).put_bytes(&ledger(), data, only_healing(&root)).await;
        assert!(healing.is_ok(), "a pause at {pause_at}: {healing:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn r22_other_data_of_the_same_length_heals_no_lost_pointer_block() {
    let (grid, mut data) = (Grid::default(), mixed(0, 9_000));
    let root = put(&client(&grid, false), &data).await.unwrap().root;
    abandon(&grid, &root, 2);
    data[4000] ^= 1;
    let client = client(&grid, false);
    assert!(client.put_bytes(&ledger(), data.clone(), only_healing(&root)).await.is_err());
    let new = put(&client, &data).await.unwrap().root;
    assert!(client.get_bytes(&new).await.unwrap() == data);
    assert!(matches!(client.get_bytes(&root).await, Err(Error::Broken(_))));
}

/// Loses all pointer blocks. Then `root` must heal from `data`.
async fn assert_heals(grid: &Grid, seals: bool, root: Root, data: &[u8]) {
    {
        let state = &mut *grid.state();
        state.blocks.retain(|_, (block, _)| block.children.is_empty());
        (state.roots, state.suspects_a_loss, state.tells_of_a_loss) = (vec![root.clone()], true, true);
    }
    let client = client(grid, seals);
    let healing = client.put_bytes(&root.key, data.to_vec(), only_healing(&root)).await;
    assert!(healing.is_ok(), "{}: {healing:?}", root.address);
    assert!(client.get_bytes(&root).await.unwrap() == data);
}

#[tokio::test(start_paused = true)]
async fn r22_a_copy_under_another_key_heals() {
    for (seed, length) in (0..6).zip([9_000, 20_000, 60_000].into_iter().cycle()) {
        let (grid, data) = (Grid::default(), mixed(seed, length));
        let root = put(&client(&grid, false), &data).await.unwrap().root;
        assert_heals(&grid, false, Root { key: "copy".parse().unwrap(), ..root }, &data).await;
    }
}

#[tokio::test(start_paused = true)]
async fn r22_the_trees_of_earlier_releases_heal() {
    // The tops that the rules of 1870718e give for this data, and then those of 0.2.0.
    let tops = [
        (0, 9_000, "e9da9c3d2378577a4fe35abc97b0d7f793fff662fc76d423a7574bac195f1775"),
        (1, 20_000, "6a8e1801702563af7529426285812299edea2c2e89aa4abeee658eba55cacae1"),
        (2, 60_000, "afe4eca13305d26662976fd32437cc051da55bb4caa02b65fe5f67b7ae0290a8"),
        (1, 20_000, "e027e828ddafd0fc597f6e5330ade0976078a3a3ba2313705e122f06218491e3"),
        (2, 60_000, "7956971554b6eeb74500cd16cf2a5d13b944c8f89c7124940f91d96fa74e1e2d"),
    ];
    for (seed, length, top) in tops {
        let (grid, data) = (Grid::default(), mixed(seed, length));
        let root = put(&client(&grid, false), &data).await.unwrap().root;
        let address = Address(*blake3::Hash::from_hex(top).unwrap().as_bytes());
        assert_heals(&grid, false, Root { address, ..root }, &data).await;
    }
}
