//! What the targets' inputs have in common.

use gridvault_protocol::frame::HEADER_BYTES;
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Parts are divided by this and not by lengths, so that one can grow without spoiling the next.
const DIVIDER: &[u8] = b"\xfe|\xfe|";

const EXTREMES: [u64; 16] = [
    0,
    1,
    11,
    12,
    255,
    1 << 20,
    1 << 27,
    1 << 31,
    u32::MAX as u64 - 1,
    u32::MAX as u64,
    1 << 40,
    i64::MAX as u64,
    1 << 63,
    u64::MAX - 2,
    u64::MAX - 1,
    u64::MAX,
];

pub fn extreme(choice: u8) -> u64 {
    EXTREMES[usize::from(choice) % EXTREMES.len()]
}

/// Replaces the varint at about `place`, which postcard and protobuf write alike.
pub fn set_number(bytes: &mut Vec<u8>, place: usize, choice: u8) {
    let start = place % bytes.len().max(1);
    let end = bytes[start..].iter().take(10).position(|byte| *byte < 0x80).map_or(start, |last| start + last + 1);
    bytes.splice(start..end, encode(&extreme(choice)));
}

pub fn split(mut input: &[u8]) -> Vec<&[u8]> {
    let mut parts = Vec::new();
    while let Some(end) = find_divider(input) {
        parts.push(&input[..end]);
        input = &input[end + DIVIDER.len()..];
    }
    parts.push(input);
    parts
}

fn find_divider(input: &[u8]) -> Option<usize> {
    input.windows(DIVIDER.len()).position(|window| window == DIVIDER)
}

pub fn join(parts: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    parts.into_iter().collect::<Vec<_>>().join(DIVIDER)
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}

/// Puts any body into a frame whose checksum holds, or the fuzzer would never get past it.
pub fn seal(body: &[u8]) -> Vec<u8> {
    let length = body.len() as u64;
    [&length.to_le_bytes(), &xxh3_64_with_seed(body, length).to_le_bytes(), body].concat()
}

/// The bodies of a file that is nothing but sound frames.
pub fn bodies(mut file: &[u8]) -> Option<Vec<&[u8]>> {
    let mut bodies = Vec::new();
    while !file.is_empty() {
        let before = file;
        gridvault_protocol::frame::take::<()>(&mut file).ok()?;
        bodies.push(&before[HEADER_BYTES..before.len() - file.len()]);
    }
    Some(bodies)
}

/// Inputs for a target that draws its own structure from them.
pub fn noise() -> Vec<Vec<u8>> {
    let bytes =
        |seed: u64| (0..4 + seed).flat_map(move |word| xxh3_64_with_seed(&word.to_le_bytes(), seed).to_le_bytes());
    (0..48).map(|seed| bytes(seed).collect()).collect()
}
