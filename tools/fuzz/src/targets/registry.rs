//! The embedded registry's file, and the compressed map inside it.

use std::{fs, sync::LazyLock};

use gridvault_coordinator::{MAP_KEY, decode_map};
use gridvault_os::FileRegistry;
use gridvault_platform::Registry;
use tokio::runtime::{Builder, Runtime};
use xxhash_rust::xxh3::xxh3_64;

use super::map::{moments, pack};
use crate::input::encode;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Builder::new_current_thread().build().unwrap());

pub fn run(input: &[u8]) {
    let [manner, checked @ ..] = input else { return };
    let header = [&b"gvreg"[..], &xxh3_64(checked).to_le_bytes()].concat();
    let folder = tempfile::tempdir().unwrap();
    // With an odd manner, the input brings the file's header too.
    fs::write(folder.path().join("map.register"), [if manner % 2 == 0 { &header[..] } else { &[] }, checked].concat())
        .unwrap();
    let registry = FileRegistry::open(folder.path()).unwrap();
    RUNTIME.block_on(async {
        if let Ok(Some((revision, value))) = registry.get(MAP_KEY).await {
            _ = decode_map(&value);
            assert!(registry.swap(MAP_KEY, Some(revision), value).await.unwrap().is_some_and(|next| next != revision));
        }
    });
}

pub fn seeds() -> Vec<Vec<u8>> {
    let values = moments().into_iter().take(4).map(|(map, _)| pack(&encode(&map)));
    // zstd's frames may follow each other, so a few bytes of them go a long way.
    let bomb = [vec![2], zstd::bulk::compress(&vec![0; 16 << 20], 1).unwrap().repeat(5)].concat();
    values.chain([bomb]).map(|value| [&[0, 1][..], &1u64.to_le_bytes(), &value].concat()).collect()
}
