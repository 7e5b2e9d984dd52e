use async_trait::async_trait;
use bytes::Bytes;

/// A few linearizable registers, which only coordinators use.
#[async_trait]
pub trait Registry: Send + Sync + 'static {
    async fn get(&self, key: &str) -> Result<Option<(Revision, Bytes)>, RegistryError>;

    /// Stores `value` if the key is still at `expected`, or absent for `None`. Returns `None` if it was not.
    async fn swap(
        &self,
        key: &str,
        expected: Option<Revision>,
        value: Bytes,
    ) -> Result<Option<Revision>, RegistryError>;
}

/// Changes with every write of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Revision(pub u64);

/// A swap that ends in this may or may not happen, even later.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the registry did not answer: {0}")]
pub struct RegistryError(pub String);
