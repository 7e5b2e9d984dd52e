//! Keyed fingerprints, which tell at a fifth of a hash's cost whether bytes are the same as some that were seen before.
//!
//! GMAC is a universal hash: whoever does not know the key cannot make two texts of 256 KiB collide with a chance above
//! 2^-114. But two of its tags for known texts give the key away. So a fingerprint is a keyed BLAKE3 of the tag.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use gridvault_platform::Host;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 16]);

impl Fingerprint {
    pub(crate) fn short(self) -> u64 {
        u128::from_le_bytes(self.0) as u64
    }
}

pub struct Fingerprinter {
    gmac: LessSafeKey,
    mask: [u8; 32],
}

impl Fingerprinter {
    /// The `secret` must be random, and unknown to those who write the data.
    pub fn new(secret: &[u8]) -> Self {
        let key = blake3::derive_key("gridvault 2027-01 fingerprint gmac", secret);
        Self {
            gmac: LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).expect("the key has 256 bits")),
            mask: blake3::derive_key("gridvault 2027-01 fingerprint mask", secret),
        }
    }

    pub fn of(&self, data: &[u8]) -> Fingerprint {
        // The nonce may repeat, since nothing is encrypted and no tag leaves this function.
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        let tag = self.gmac.seal_in_place_separate_tag(nonce, Aad::from(data), &mut []);
        let masked = blake3::keyed_hash(&self.mask, tag.expect("GCM takes any data that fits in memory").as_ref());
        Fingerprint(std::array::from_fn(|index| masked.as_bytes()[index]))
    }
}

pub(crate) fn new_secret(host: &dyn Host) -> [u8; 32] {
    let words: [_; 4] = std::array::from_fn(|_| host.random().to_le_bytes());
    std::array::from_fn(|index| words[index / 8][index % 8])
}
