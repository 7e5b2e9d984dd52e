//! Maps S3's names to keys. Objects are ordinary keys, and the endpoint's own records lie under a reserved prefix that
//! only administrators can reach.

use gridvault_api::Key;
use s3s::{S3Result, s3_error};

pub const BUCKETS: &str = gridvault_api::BUCKET_KEYS;
pub const UPLOADS: &str = ".gridvault/s3/uploads/";
pub const PARTS: &str = ".gridvault/s3/parts/";
/// Separates an object's key from an upload's id. It sorts first, so uploads are listed in the order of their objects.
pub const BEFORE_ID: char = '\u{1}';
const ID_DIGITS: usize = 32;

fn key(text: String) -> S3Result<Key> {
    Key::try_from(text).map_err(|why| s3_error!(InvalidArgument, "{why}"))
}

pub fn object(bucket: &str, name: &str) -> S3Result<Key> {
    match name.len() {
        0 => Err(s3_error!(InvalidArgument, "an object's name must not be empty")),
        1..=1024 => key(format!("{bucket}/{name}")),
        _ => Err(s3_error!(KeyTooLongError)),
    }
}

pub fn bucket_of(object: &Key) -> &str {
    object.as_str().split('/').next().unwrap_or_default()
}

pub fn bucket(name: &str) -> S3Result<Key> {
    key(format!("{BUCKETS}{name}"))
}

/// A multipart upload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UploadName {
    pub object: Key,
    pub id: String,
}

impl UploadName {
    /// Names a new upload. Ids sort by creation time.
    pub fn fresh(object: Key, now_ms: u64) -> Self {
        Self { object, id: format!("{:032x}", u128::from(now_ms) << 80 | rand::random::<u128>() >> 48) }
    }

    pub fn new(bucket: &str, name: &str, id: &str) -> S3Result<Self> {
        if id.len() != ID_DIGITS || !id.bytes().all(|digit| digit.is_ascii_hexdigit()) {
            return Err(s3_error!(NoSuchUpload));
        }
        Ok(Self { object: object(bucket, name)?, id: id.to_owned() })
    }

    pub fn of_record(key: &Key) -> Option<Self> {
        Self::parse(key.as_str().strip_prefix(UPLOADS)?)
    }

    /// Parses a part's key into its upload and its part number.
    pub fn of_part(key: &Key) -> Option<(Self, u16)> {
        let (upload, number) = key.as_str().strip_prefix(PARTS)?.rsplit_once('/')?;
        Some((Self::parse(upload)?, number.parse().ok()?))
    }

    fn parse(text: &str) -> Option<Self> {
        let (object, id) = text.rsplit_once(BEFORE_ID)?;
        Some(Self { object: object.parse().ok()?, id: id.to_owned() })
    }

    pub fn record(&self) -> S3Result<Key> {
        key(format!("{UPLOADS}{}{BEFORE_ID}{}", self.object, self.id))
    }

    /// The prefix of the keys of all the upload's parts.
    pub fn parts(&self) -> String {
        format!("{PARTS}{}{BEFORE_ID}{}/", self.object, self.id)
    }

    pub fn part(&self, number: u16) -> S3Result<Key> {
        key(format!("{}{number:05}", self.parts()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upload_is_found_again_from_its_keys_whatever_its_object_is_called() {
        for name in ["a", "a/00001", "a\u{1}b/", "größe"] {
            let upload = UploadName::fresh(object("bucket", name).unwrap(), 7);
            assert_eq!(UploadName::new("bucket", name, &upload.id).unwrap(), upload);
            assert_eq!(UploadName::of_record(&upload.record().unwrap()), Some(upload.clone()));
            assert_eq!(UploadName::of_part(&upload.part(10_000).unwrap()), Some((upload, 10_000)));
        }
    }
}
