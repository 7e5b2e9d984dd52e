//! XXH3 for data in bulk, with the vector instructions that this processor has. `xxhash-rust` gives the same values, but
//! uses only those that the build allows, which is SSE2.

use twox_hash::XxHash3_64;

pub fn xxh3_64(bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot(bytes)
}

pub fn xxh3_64_with_seed(bytes: &[u8], seed: u64) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checksums_are_those_that_disks_already_have() {
        let data = Vec::from_iter((0..70_000u64).map(|at| xxh3_64(&at.to_le_bytes()) as u8));
        for (length, seed) in (0..2100).chain([65_536, 69_999]).zip([0, 1, u64::MAX, 1 << 40].into_iter().cycle()) {
            let data = &data[1..][..length];
            assert_eq!(xxh3_64(data), xxhash_rust::xxh3::xxh3_64(data));
            assert_eq!(xxh3_64_with_seed(data, seed), xxhash_rust::xxh3::xxh3_64_with_seed(data, seed));
        }
    }
}
