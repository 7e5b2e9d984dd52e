//! A tenant's secret, and the keys that are derived from it. None depends on a grid, so a copy opens anywhere.

use std::fmt;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use gridvault_block::Address;

use crate::CutKey;

const NONCE_BYTES: usize = 12;
/// What encryption adds: the nonce and the tag.
pub(crate) const OVERHEAD_BYTES: usize = NONCE_BYTES + 16;

pub struct Secret {
    pub(crate) bytes: [u8; 32],
    compresses: bool,
    /// Public. It tells a wrong secret from a forgery.
    name: [u8; 16],
    ids: [u8; 32],
    nonces: [u8; 32],
    pub(crate) roots: [u8; 32],
    cipher: Cipher,
    pub cuts: CutKey,
}

impl Secret {
    /// `bytes` must be drawn at random.
    pub fn new(bytes: [u8; 32], compresses: bool) -> Self {
        let key = |purpose: &str| blake3::derive_key(&format!("gridvault secret 1 {purpose}"), &bytes);
        Self {
            bytes,
            compresses,
            name: first(&key("name")),
            ids: key("ids"),
            nonces: key("nonces"),
            roots: key("roots"),
            cipher: Cipher::new(&key("bodies")),
            cuts: CutKey::new(&key("cuts")),
        }
    }

    pub fn name(&self) -> [u8; 16] {
        self.name
    }

    /// Whether leaves may be compressed, or stored as deltas. Their lengths then let a grid confirm a file that it knows.
    pub fn compresses(&self) -> bool {
        self.compresses
    }

    pub(crate) fn id(&self, content: &[u8]) -> Address {
        Address(blake3::keyed_hash(&self.ids, content).into())
    }

    /// Returns the nonce, the ciphertext and the tag, after `start`. The nonce is a keyed hash of the message, so equal
    /// messages give equal bytes. Should two nonces collide, GCM-SIV gives nothing away.
    pub(crate) fn encrypt(&self, start: &[u8], aad: &[u8], msg: &[u8]) -> Vec<u8> {
        let mut hasher = blake3::Hasher::new_keyed(&self.nonces);
        // The message goes first, since BLAKE3 is fastest on input that is aligned to its chunks.
        hasher.update(msg).update(aad).update(&(aad.len() as u64).to_le_bytes());
        let nonce: [u8; NONCE_BYTES] = first(hasher.finalize().as_bytes());
        [start, &nonce, &self.cipher.encrypt(nonce, aad, msg)].concat()
    }

    pub(crate) fn decrypt(&self, aad: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let (nonce, msg) = sealed.split_first_chunk::<NONCE_BYTES>()?;
        self.cipher.decrypt(*nonce, aad, msg)
    }
}

/// AES-256-GCM-SIV. The library calls its key less safe because the caller chooses the nonces.
pub(crate) struct Cipher(LessSafeKey);

impl Cipher {
    pub fn new(key: &[u8; 32]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, key).expect("the key has the right length")))
    }

    pub fn encrypt(&self, nonce: [u8; NONCE_BYTES], aad: &[u8], msg: &[u8]) -> Vec<u8> {
        let mut sealed = Vec::with_capacity(msg.len() + OVERHEAD_BYTES);
        sealed.extend_from_slice(msg);
        let sealing = self.0.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(aad), &mut sealed);
        sealing.expect("a block is far below 64 GiB");
        sealed
    }

    pub fn decrypt(&self, nonce: [u8; NONCE_BYTES], aad: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let mut msg = sealed.to_vec();
        let bytes = self.0.open_in_place(Nonce::assume_unique_for_key(nonce), Aad::from(aad), &mut msg).ok()?.len();
        msg.truncate(bytes);
        Some(msg)
    }
}

pub(crate) fn first<const N: usize>(bytes: &[u8]) -> [u8; N] {
    std::array::from_fn(|index| bytes[index])
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Secret({})", self.short_name())
    }
}
