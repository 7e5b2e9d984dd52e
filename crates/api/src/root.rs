use std::{
    fmt,
    str::FromStr,
    time::{Duration, UNIX_EPOCH},
};

use bytes::Bytes;
use gridvault_block::{Address, Domain, Epoch, Receipt};
use serde::{Deserialize, Serialize};

use crate::{Error, Serial};

pub const MAX_KEY_BYTES: usize = 2048;
/// The limit on a root's metadata, and also on its annotation.
pub const MAX_METADATA_BYTES: usize = 8 << 10;
/// The most roots in one page of a listing.
pub const MAX_LISTED: usize = 1000;
/// A page of a listing ends with the root that takes it to this many bytes. See [`Root::listed_bytes`].
pub const MAX_LISTING_BYTES: usize = 512 << 10;

/// Keys that begin with this hold the records of programs that serve others, such as the S3 endpoint. To write one
/// takes an administrator, or a token that was made for them.
pub const RESERVED_KEYS: &str = ".gridvault/";

/// Clients take a version whose metadata begins with this to mean that its key has been deleted, as S3's delete markers
/// do. It hides the versions before it, so it takes the right to delete them.
pub const DELETE_MARKER: &[u8] = b"gvo\x01\x01";

/// A version whose metadata begins with this lacks something that its writer could not read. Retention never lets such
/// a version take the place of a complete one.
pub const INCOMPLETE_MARKER: &[u8] = b"incomplete ";

/// The name of a backup: 1 to [`MAX_KEY_BYTES`] bytes of UTF-8, without NUL.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Key(String);

impl Key {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn is_reserved(&self) -> bool {
        self.0.starts_with(RESERVED_KEYS)
    }

    /// The hash that decides which supernode keeps this key's roots.
    pub fn address(&self) -> Address {
        Address::of(Domain::SHARED, &[], self.0.as_bytes())
    }
}

impl TryFrom<String> for Key {
    type Error = Error;

    fn try_from(key: String) -> Result<Self, Error> {
        match key.len() {
            0 => Err(Error::Invalid("a key must not be empty".into())),
            _ if key.contains('\0') => Err(Error::Invalid("a key must not contain NUL".into())),
            1..=MAX_KEY_BYTES => Ok(Self(key)),
            bytes => Err(Error::Invalid(format!("a key of {bytes} bytes is over the limit of {MAX_KEY_BYTES}"))),
        }
    }
}

impl FromStr for Key {
    type Err = Error;

    fn from_str(key: &str) -> Result<Self, Error> {
        key.to_owned().try_into()
    }
}

impl std::borrow::Borrow<str> for Key {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Whether a prefix reaches a key, where that gives a right or deletes a backup. A prefix that ends in a letter or a
/// digit is a whole name: `web1` reaches `web1` and `web1/etc`, but not `web10`. Any other reaches all that begin so.
pub fn is_under(key: &str, prefix: &str) -> bool {
    let is_whole_name = prefix.ends_with(char::is_alphanumeric);
    key.strip_prefix(prefix).is_some_and(|rest| !is_whole_name || rest.is_empty() || rest.starts_with('/'))
}

/// Rises with each retention root of a key, and is never used for that key again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Version(pub u64);

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One version of a key. It keeps the tree under `address` from being collected until it is deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root {
    pub key: Key,
    pub version: Version,
    pub address: Address,
    /// The data in the tree's leaves.
    pub bytes: u64,
    /// When its leader took it, in milliseconds since 1970. Only keys, never versions, are ordered by it.
    pub time_ms: u64,
    /// What its writer said of it, such as how to restore it. Nobody can change this, locked or not.
    pub metadata: Bytes,
    /// What has been said of it since, such as S3's tags. Empty until an [`Amendment`] sets it. No restore needs it.
    pub annotation: Bytes,
    /// That of its blocks. Only an administrator sees roots of another domain than its own.
    pub domain: Domain,
    /// Who wrote it.
    pub token: Serial,
    /// Nobody can delete it before this time, in milliseconds since 1970. Zero if it has never been locked.
    pub locked_until_ms: u64,
    /// The same, except that an administrator can change it with an [`Amendment`].
    pub held_until_ms: u64,
}

impl Root {
    /// See [`INCOMPLETE_MARKER`].
    pub fn is_incomplete(&self) -> bool {
        self.metadata.starts_with(INCOMPLETE_MARKER)
    }

    /// The length of its key, its metadata and its annotation. All else has a fixed size.
    pub fn variable_bytes(&self) -> usize {
        self.key.0.len() + self.metadata.len() + self.annotation.len()
    }

    /// About what it takes in a listing.
    pub fn listed_bytes(&self) -> usize {
        128 + self.variable_bytes()
    }

    pub fn is_locked(&self, now_ms: u64) -> bool {
        now_ms < self.locked_until_ms.max(self.held_until_ms)
    }

    /// For whoever would delete it while it is locked.
    pub fn refusal(&self) -> Error {
        if self.held_until_ms > self.locked_until_ms {
            return Error::Denied(format!("version {} is under a hold", self.version));
        }
        Error::Denied(format!("version {} is locked until {}", self.version, self.lock_ends()))
    }

    /// In RFC 3339.
    pub fn lock_ends(&self) -> String {
        rfc3339(self.locked_until_ms.saturating_add(999))
    }
}

/// The end of the year 9999. RFC 3339 goes no further, though a wrong clock or a long lock may.
pub const LAST_TIME_MS: u64 = 253_402_300_799_000;

/// In whole seconds, rounded down.
pub fn rfc3339(time_ms: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time_ms.min(LAST_TIME_MS))).to_string()
}

/// Drawn at random by the client, once for each root request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub [u8; 16]);

/// Retains a tree, deletes versions, or does both in one step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootRequest {
    /// With `epoch`, the same in every retry. The grid remembers it for as long as it honours that epoch.
    pub id: RequestId,
    /// The grid's epoch just before the first attempt.
    pub epoch: Epoch,
    pub key: Key,
    pub retain: Option<Retention>,
    pub delete: Option<Deletion>,
    /// Unless this holds at the request's place in the chain, nothing is done and the answer is [`Error::Conflict`].
    pub only_if: Option<Condition>,
    pub lock: Option<Lock>,
    /// The hold on the version that it retains, or 0. [`crate::Grant::longest_lock`] bounds it as it does a lock.
    pub held_until_ms: u64,
    /// Comes alone, and only from an administrator.
    pub amend: Option<Amendment>,
}

impl RootRequest {
    /// One that asks for nothing yet.
    pub fn blank(id: RequestId, epoch: Epoch, key: Key) -> Self {
        Self { id, epoch, key, retain: None, delete: None, only_if: None, lock: None, held_until_ms: 0, amend: None }
    }

    /// The length of its key, and of the metadata or the annotations in it. All else has a fixed size.
    pub fn variable_bytes(&self) -> usize {
        let retained = self.retain.as_ref().map_or(0, |retention| retention.metadata.len());
        let amended = self.amend.as_ref().map_or(0, |amendment| amendment.was.len() + amendment.annotation.len());
        self.key.0.len() + retained + amended
    }
}

/// Changes a version's annotation and its hold, but never its tree, its metadata or its lock. Each change is logged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    pub version: Version,
    /// Unless this is its annotation, the answer is [`Error::Conflict`], so no amendment undoes another unseen.
    pub was: Bytes,
    /// The same for its hold, if the amendment rests on that.
    pub was_held_until_ms: Option<u64>,
    pub annotation: Bytes,
    /// See [`Root::held_until_ms`].
    pub held_until_ms: u64,
}

impl Amendment {
    /// Sets the hold on a version, or with 0 lifts it, and keeps its annotation.
    pub fn hold(root: &Root, held_until_ms: u64) -> Self {
        let (was, annotation) = (root.annotation.clone(), root.annotation.clone());
        Self { version: root.version, was, was_held_until_ms: None, annotation, held_until_ms }
    }
}

/// What a key's newest live version must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Absent,
    Newest(Version),
}

impl Condition {
    /// That a lookup would still find this.
    pub fn still(newest: Option<Version>) -> Self {
        newest.map_or(Self::Absent, Self::Newest)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// For the top of the tree.
    pub receipt: Receipt,
    /// The client's own, returned with the root. At most [`MAX_METADATA_BYTES`].
    pub metadata: Bytes,
}

/// A retention lock. While it lasts, a request that would delete its version is refused as a whole, whoever sends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    /// `None` for the version that the request retains. Otherwise the request does nothing else, returns that version,
    /// and is refused if it would shorten a lock.
    pub version: Option<Version>,
    pub until: Until,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Until {
    /// From now by the grid's clocks, whatever the client's says.
    After(Duration),
    /// In milliseconds since 1970.
    At { time_ms: u64 },
}

/// Names versions that the client has seen, so that a late delivery cannot delete a newer backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deletion {
    Only(Version),
    Through(Version),
}

impl Deletion {
    pub fn names(self, version: Version) -> bool {
        match self {
            Self::Only(only) => version == only,
            Self::Through(highest) => version <= highest,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListRequest {
    /// Only keys that begin with this. At most [`MAX_KEY_BYTES`].
    pub prefix: String,
    /// Every live version of each key, not just its newest in each domain.
    pub all_versions: bool,
    /// The last root of the page before.
    pub after: Option<(Key, Version)>,
    /// At most this many roots. Zero, or anything over [`MAX_LISTED`], means that limit.
    pub limit: u32,
    /// Leave out the keys of supernodes that cannot answer, rather than fail. For taking stock after a disaster.
    pub partial: bool,
}

impl ListRequest {
    pub fn page_size(&self) -> usize {
        if self.limit == 0 { MAX_LISTED } else { MAX_LISTED.min(self.limit as usize) }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub roots: Vec<Root>,
    /// Whether another page may follow.
    pub more: bool,
}

impl Listing {
    /// The first of `roots`: at most `size`, and none after the one that takes the page to `max_bytes`.
    pub fn page_of<'a>(roots: impl IntoIterator<Item = &'a Root>, size: usize, max_bytes: usize) -> Self {
        let (mut page, mut bytes) = (Self::default(), 0);
        for root in roots {
            if page.roots.len() >= size || bytes >= max_bytes {
                return Self { more: true, ..page };
            }
            bytes += root.listed_bytes();
            page.roots.push(root.clone());
        }
        page
    }

    pub fn bytes(&self) -> usize {
        self.roots.iter().map(Root::listed_bytes).sum()
    }
}
