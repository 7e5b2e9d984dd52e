//! All that only a client can read: a tenant's secret, sealed leaves and roots, and deltas.
//!
//! docs/secrets.md has the formats, and says what a grid still learns. This crate is pure: it has no clock, file or
//! source of randomness, and no node links it.

// A simulated run must depend only on its seed, so the bans in clippy.toml apply here.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod cuts;
mod delta;
mod file;
mod leaf;
mod root;
mod secret;

pub use cuts::CutKey;
pub use delta::Copied;
pub use file::{BadFile, Passphrase, SecretFile};
pub use leaf::{BadLeaf, MAX_NEEDED_BLOCKS, Packer, max_needed_bytes, max_packed_bytes};
pub use root::{BadSeal, ROOT_OVERHEAD_BYTES, Unsealed};
pub use secret::Secret;

/// Bytes that neither repeat nor compress, and are the same on every machine.
#[cfg(test)]
fn noise(seed: &str, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(seed.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}
