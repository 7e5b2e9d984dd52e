//! Keyed cuts, which tell nothing of the content to a grid that sees every leaf's length.
//!
//! A cut falls where a pseudorandom function of the 64 bytes before it is least. The function is a universal rolling
//! hash followed by AES. The attacks that recover a chunker's key solve equations in its rolling hash, whose values the
//! cipher hides here. Journal 1151 has the cheaper rules that fail.

use std::ops::RangeInclusive;

use aes::{
    Aes128Enc, Block,
    cipher::{BlockCipherEncrypt, KeyInit},
};

const WINDOW_BYTES: usize = 64;
/// Their blocks stay in the first cache.
const PLACES_AT_ONCE: usize = 1024;

pub struct CutKey {
    /// A secret element of GF(2⁶⁴) for each byte. A window's hash is the sum of its bytes' elements, each times xⁿ, where
    /// n bytes follow it. Two different windows then collide for one key in 2⁶⁴.
    entering: [u64; 256],
    /// The same, times x⁶⁴.
    leaving: [u64; 256],
    cipher: Aes128Enc,
}

/// Modulo x⁶⁴ + x⁴ + x³ + x + 1.
fn times_x(element: u64) -> u64 {
    (element << 1) ^ (((element as i64) >> 63) as u64 & 0x1b)
}

impl CutKey {
    pub(crate) fn new(key: &[u8; 32]) -> Self {
        let (mut bytes, mut cipher_key) = ([[0; 8]; 256], [0; 16]);
        let mut stream = blake3::Hasher::new_keyed(key).finalize_xof();
        stream.fill(bytes.as_flattened_mut());
        stream.fill(&mut cipher_key);
        let entering = bytes.map(u64::from_le_bytes);
        let leaving = entering.map(|element| (0..WINDOW_BYTES).fold(element, |element, _| times_x(element)));
        Self { entering, leaving, cipher: Aes128Enc::new(&cipher_key.into()) }
    }

    /// The one of `ends` at which a leaf that begins `data` is cut. The last of equal values wins.
    pub fn best(&self, data: &[u8], ends: RangeInclusive<usize>) -> usize {
        let (mut end, last) = ends.into_inner();
        if end <= WINDOW_BYTES {
            // Only tiny leaves have windows that reach back before their start. Those bytes count as zeros.
            let padded = [&[0; WINDOW_BYTES + 1], &data[..last]].concat();
            return self.best(&padded, end + WINDOW_BYTES + 1..=padded.len()) - WINDOW_BYTES - 1;
        }
        let mut hash = self.hash(&data[end - 1 - WINDOW_BYTES..end - 1]);
        let (mut blocks, mut best) = ([Block::default(); PLACES_AT_ONCE], (u64::MAX, end));
        while end <= last {
            let blocks = &mut blocks[..PLACES_AT_ONCE.min(last + 1 - end)];
            let bytes = data[end - 1..].iter().zip(&data[end - 1 - WINDOW_BYTES..]);
            for (block, (&new, &old)) in blocks.iter_mut().zip(bytes) {
                hash = times_x(hash) ^ (self.entering[usize::from(new)] ^ self.leaving[usize::from(old)]);
                *block = u128::from(hash).to_le_bytes().into();
            }
            self.cipher.encrypt_blocks(blocks);
            for (block, end) in blocks.iter().zip(end..) {
                if value(block) <= best.0 {
                    std::hint::cold_path();
                    best = (value(block), end);
                }
            }
            end += blocks.len();
        }
        best.1
    }

    fn hash(&self, window: &[u8]) -> u64 {
        window.iter().fold(0, |hash, &byte| times_x(hash) ^ self.entering[usize::from(byte)])
    }
}

fn value(block: &Block) -> u64 {
    u128::from_le_bytes(block.0) as u64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::noise;

    #[test]
    fn the_rolling_hash_finds_what_the_definition_gives() {
        let key = CutKey::new(&[1; 32]);
        for data in [noise("cuts", 5000), noise("period", 100).repeat(50)] {
            for ends in [65..=65, 100..=1123, 100..=1124, 700..=5000] {
                let score = |&end: &usize| {
                    let mut block = u128::from(key.hash(&data[end - WINDOW_BYTES..end])).to_le_bytes().into();
                    key.cipher.encrypt_block(&mut block);
                    value(&block)
                };
                assert_eq!(Some(key.best(&data, ends.clone())), ends.rev().min_by_key(score));
            }
            assert!((8..=24).contains(&key.best(&data, 8..=24)));
        }
    }

    #[test]
    fn each_key_cuts_elsewhere_and_cuts_are_a_format() {
        let data = noise("golden", 96 << 10);
        assert_eq!(
            [1, 2, 3].map(|key| CutKey::new(&[key; 32]).best(&data, 32 << 10..=data.len())),
            [58299, 64357, 53545]
        );
    }
}
