//! Keyed BLAKE3, arranged to use every SIMD lane.
//!
//! The `blake3` crate hashes a long input as subtrees of 32, 16, 8, 4, 2 and 1 chunks, and a pass over one chunk takes
//! about as long as a pass over 16. A leaf that is cut by content has any length, and so wastes a sixth of its time in
//! narrow passes. Here all its chunks go in full passes, and then each level of parents does. The hash is the same.
//!
//! That takes `blake3::platform`, which is undocumented. So the version is pinned, and the test below must pass on any other.

use blake3::{
    BLOCK_LEN, CHUNK_LEN, Hasher, IncrementCounter, OUT_LEN,
    hazmat::{HasherExt, Mode, merge_subtrees_root},
    platform::{Platform, words_from_le_bytes_32},
};

const MAX_LANES: usize = 16;
/// Beyond this the narrow passes hardly count.
const MAX_CHUNKS: usize = 128;

// The flags of BLAKE3's specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;
const KEYED_HASH: u8 = 16;

/// One level of the hash's tree, with room for what idle lanes write.
type Level = [[u8; OUT_LEN]; MAX_CHUNKS + MAX_LANES];

pub(crate) fn keyed_hash(key: &[u8; 32], data: &[u8]) -> [u8; 32] {
    keyed_hash_on(Platform::detect(), key, data)
}

fn keyed_hash_on(platform: Platform, key: &[u8; 32], data: &[u8]) -> [u8; 32] {
    if !(2 * CHUNK_LEN..=MAX_CHUNKS * CHUNK_LEN).contains(&data.len()) {
        return blake3::keyed_hash(key, data).into();
    }
    let (mut level, mut above) = (&mut [[0; OUT_LEN]; _], &mut [[0; OUT_LEN]; _]);
    let (chunks, rest) = data.as_chunks::<CHUNK_LEN>();
    let mut width = chunks.len();
    hash_each(platform, key, chunks, level);
    if !rest.is_empty() {
        let offset = (data.len() - rest.len()) as u64;
        level[width] = Hasher::new_keyed(key).set_input_offset(offset).update(rest).finalize_non_root();
        width += 1;
    }
    while width > 2 {
        hash_each(platform, key, level[..width].as_flattened().as_chunks::<BLOCK_LEN>().0, above);
        if width % 2 == 1 {
            above[width / 2] = level[width - 1];
        }
        width = width.div_ceil(2);
        (level, above) = (above, level);
    }
    merge_subtrees_root(&level[0], &level[1], Mode::KeyedHash(key)).into()
}

/// Hashes whole chunks, or else pairs of hashes. There is at least one.
fn hash_each<const BYTES: usize>(platform: Platform, key: &[u8; 32], nodes: &[[u8; BYTES]], hashes: &mut Level) {
    // The last pass is made as wide as the narrowest vector that takes it whole.
    let ragged = nodes.len() % platform.simd_degree();
    let padded = nodes.len() - ragged + if ragged == 0 { 0 } else { ragged.next_power_of_two() };
    let mut inputs = [&nodes[0]; MAX_CHUNKS];
    inputs.iter_mut().zip(nodes).for_each(|(input, node)| *input = node);
    let (counter, flags, start, end) = match BYTES {
        CHUNK_LEN => (IncrementCounter::Yes, KEYED_HASH, CHUNK_START, CHUNK_END),
        _ => (IncrementCounter::No, KEYED_HASH | PARENT, 0, 0),
    };
    let key = words_from_le_bytes_32(key);
    platform.hash_many(&inputs[..padded], &key, 0, counter, flags, start, end, hashes.as_flattened_mut());
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The padding depends on the width of the vectors, and all machines must agree on every address.
    fn platforms() -> Vec<Platform> {
        let mut platforms = vec![Platform::portable(), Platform::detect()];
        #[cfg(target_arch = "x86_64")]
        platforms.extend([Platform::sse2(), Platform::sse41(), Platform::avx2()].into_iter().flatten());
        platforms
    }

    /// Only the number of whole chunks steers our code, and whether a part of one follows.
    #[test]
    fn it_is_blake3_at_every_length_and_width() {
        let mut data = vec![0; (MAX_CHUNKS + 3) * CHUNK_LEN];
        Hasher::new().finalize_xof().fill(&mut data);
        let key = std::array::from_fn(|index| index as u8);
        for chunks in 0..MAX_CHUNKS + 2 {
            for more in [0, 1, 63, 64, 65, 700, 1023] {
                let data = &data[..chunks * CHUNK_LEN + more];
                let expected = blake3::keyed_hash(&key, data);
                for platform in platforms() {
                    assert_eq!(expected, keyed_hash_on(platform, &key, data), "{} bytes on {platform:?}", data.len());
                }
            }
        }
    }
}
