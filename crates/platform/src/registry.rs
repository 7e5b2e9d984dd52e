//! The registry abstraction: the consistent store, etcd or a file, in which coordinators keep the map.

use async_trait::async_trait;
use bytes::Bytes;

/// A small linearizable key-value store with compare-and-swap. Only coordinators use it.
#[async_trait]
pub trait Registry: Send + Sync + 'static {
    async fn get(&self, key: &str) -> Result<Option<(Revision, Bytes)>, RegistryError>;

    /// Compare-and-swap: stores `value` if the key is at revision `expected`, or is absent if `expected` is `None`.
    /// Returns the new revision, or `None` if the comparison failed.
    async fn swap(
        &self,
        key: &str,
        expected: Option<Revision>,
        value: Bytes,
    ) -> Result<Option<Revision>, RegistryError>;
}

/// A key's revision, which changes with every write of the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Revision(pub u64);

/// The registry did not answer. A swap that fails with this error may still take effect, even later.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the registry did not answer: {0}")]
pub struct RegistryError(pub String);
