//! A client reads a file of its cache that has been damaged in any way. Whatever it finds there must be right.

use std::sync::LazyLock;

use arbitrary::{Arbitrary, Unstructured};
use gridvault_block::{Address, Salt};
use gridvault_client::{
    Cache, MemoryCache,
    cache::file::{Keys, Reader, Record, Writer},
};

const NAME: &str = "file";

static WRITTEN: LazyLock<(Vec<u8>, Vec<Record>)> = LazyLock::new(|| {
    let (cache, keys) = (MemoryCache::default(), Keys::new([7; 32], b""));
    let fingerprinter = keys.fingerprinter("");
    let records = Vec::from_iter((0..600u32).map(|bytes| {
        let content = bytes.to_le_bytes();
        Record {
            fingerprint: fingerprinter.of(&content),
            bytes,
            name: Address::of(Salt::default(), &[], &content),
            packed: None,
        }
    }));
    let mut writer = Writer::new(cache.create(NAME).unwrap(), keys).unwrap();
    records.iter().for_each(|record| writer.push(*record));
    writer.publish(()).unwrap();
    (cache.with_files(|files| files[NAME].clone()), records)
});

/// Each has a place in the file.
#[derive(Arbitrary, Debug)]
enum Damage {
    Overwrite(u16, Vec<u8>),
    /// So many bytes go.
    Remove(u16, u16),
    /// What follows comes twice.
    Repeat(u16),
}

pub fn run(input: &[u8]) {
    let Ok(damages) = Vec::<Damage>::arbitrary_take_rest(Unstructured::new(input)) else { return };
    let (mut file, cache) = (WRITTEN.0.clone(), MemoryCache::default());
    for damage in damages.into_iter().take(6) {
        let length = file.len();
        let range = |place: u16, bytes: usize| length.min(place.into())..length.min(usize::from(place) + bytes);
        match damage {
            Damage::Overwrite(place, bytes) => drop(file.splice(range(place, bytes.len()), bytes)),
            Damage::Remove(place, bytes) => drop(file.drain(range(place, bytes.into()))),
            Damage::Repeat(place) => file.extend_from_within(range(place, length)),
        }
    }
    cache.with_files(|files| files.insert(NAME.into(), file));
    let Ok(mut reader) = Reader::<Record>::new(cache.open(NAME).unwrap(), b"") else { return };
    for record in WRITTEN.1.iter().rev() {
        assert!(reader.find(record.fingerprint).is_none_or(|found| found == *record));
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    crate::input::noise()
}
