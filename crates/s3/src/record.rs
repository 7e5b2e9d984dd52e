//! The encoding of the records that the endpoint keeps in roots' metadata, and conversions of time.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use gridvault_api::{Facts, LAST_TIME_MS, MAX_METADATA_BYTES, Root, marks};
use s3s::{S3Error, S3Result, dto::Timestamp, s3_error};
use serde::{Deserialize, Deserializer, Serialize, de::DeserializeOwned};
use time::OffsetDateTime;

/// A record is four bytes that name its kind and version, and then its fields in postcard's encoding.
pub trait Record: Serialize + DeserializeOwned {
    const MAGIC: &[u8; 4];

    fn encode(&self) -> S3Result<Bytes> {
        self.encode_for(&Facts::default())
    }

    fn encode_for(&self, facts: &Facts) -> S3Result<Bytes> {
        let bytes = postcard::to_extend(self, Self::MAGIC.to_vec()).map_err(S3Error::internal_error)?;
        match marks::marked_bytes(facts, &bytes) {
            ..=MAX_METADATA_BYTES => Ok(bytes.into()),
            _ => Err(s3_error!(MetadataTooLarge, "headers and tags are over the limit of {MAX_METADATA_BYTES} bytes")),
        }
    }

    /// `None` for a root that some other program wrote. The marks are read too. They make a record count only in a root
    /// of its kind, and an untyped one may end in a user's bytes that were taken for a write order.
    fn of(root: &Root) -> Option<Self> {
        postcard::from_bytes(marks::marked(&root.facts, &root.metadata).0.strip_prefix(Self::MAGIC)?).ok()
    }
}

/// Reads a field that was added at the end of a record. That of an earlier release ends before it.
pub fn if_there<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}

pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

pub fn timestamp(ms: u64) -> Timestamp {
    (SystemTime::UNIX_EPOCH + Duration::from_millis(ms.min(LAST_TIME_MS))).into()
}

/// A root's time in whole seconds, as in HTTP, so that a listing and a header agree.
pub fn modified(root: &Root) -> Timestamp {
    timestamp(root.time_ms / 1000 * 1000)
}

pub fn milliseconds(time: &Timestamp) -> u64 {
    (OffsetDateTime::from(time.clone()).unix_timestamp_nanos() / 1_000_000).try_into().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use gridvault_golden::Golden;

    use super::*;
    use crate::{
        bucket::{Closing, Deleted, Settings},
        multipart::{
            fate::{Claimed, State},
            parts::Part,
        },
        object::description::{Annotation, Description},
    };

    /// Endpoints of two releases read each other's records, so those are part of the level.
    #[test]
    fn r26_golden_records() {
        fn add<R: Record>(golden: &mut Golden) {
            golden.add::<R>(&format!("A record {}", R::MAGIC.escape_ascii()));
        }
        let mut golden = Golden::default();
        add::<Description>(&mut golden);
        add::<Annotation>(&mut golden);
        add::<Settings>(&mut golden);
        add::<Closing>(&mut golden);
        add::<Deleted>(&mut golden);
        add::<Part>(&mut golden);
        add::<State>(&mut golden);
        add::<Claimed>(&mut golden);
        golden.check("s3");
    }
}
