//! Keyed fingerprints, which tell at a fraction of a hash's cost whether bytes are the same as some that were seen before.
//!
//! A fingerprint is an AEGIS-MAC, which runs on the processor's AES units. Whoever does not know the key cannot find two
//! texts with one fingerprint. Whoever knows it can, so it cannot stand in for a hash.

use aegis::{aegis128l::Aegis128LMac, aegis128x2::Aegis128X2Mac};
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
    key: [u8; 16],
}

impl Fingerprinter {
    /// The `secret` must be random, and unknown to those who write the data.
    pub fn new(secret: &[u8]) -> Self {
        let key = blake3::derive_key("gridvault 2027-01 fingerprint", secret);
        Self { key: std::array::from_fn(|index| key[index]) }
    }

    pub fn of(&self, data: &[u8]) -> Fingerprint {
        let mut mac = Aegis128X2Mac::<16>::new(&self.key);
        mac.update(data);
        Fingerprint(mac.finalize())
    }

    /// Gives other fingerprints than [`Self::of`], in half the time for texts of some hundred bytes.
    pub(crate) fn for_short_texts(&self) -> impl FnMut(&[u8]) -> Fingerprint + use<> {
        let mut mac = Aegis128LMac::<16>::new(&self.key);
        move |text| {
            mac.update(text);
            Fingerprint(mac.finalize_and_reset())
        }
    }
}

pub(crate) fn new_secret(host: &dyn Host) -> [u8; 32] {
    let words: [_; 4] = std::array::from_fn(|_| host.random().to_le_bytes());
    std::array::from_fn(|index| words[index / 8][index % 8])
}
