//! Roots: the named, versioned references that keep a backup's tree of blocks from garbage collection. Also the
//! requests that list them.

use std::{
    collections::BTreeSet,
    fmt,
    str::FromStr,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use bytes::Bytes;
use gridvault_block::{Address, Domain, Salt};
use serde::{Deserialize, Serialize};

use crate::{Completeness, Day, Digests, Error, Facts, Kind, Serial, Series, VersionId, marks};

pub const MAX_KEY_BYTES: usize = 2048;
/// The limit on a root's metadata, and also on its annotation.
pub const MAX_METADATA_BYTES: usize = 8 << 10;
/// The most roots in one page of a listing.
pub const MAX_LISTED: usize = 1000;
/// A page of a listing ends with the root that takes it to this many bytes. See [`Root::listed_bytes`].
pub const MAX_LISTING_BYTES: usize = 512 << 10;

/// Keys with this prefix hold the records of services such as the S3 endpoint. Only an administrator, or a token whose
/// own prefix begins with it, may write them.
pub const RESERVED_KEYS: &str = ".gridvault/";
/// The reserved keys that hold the settings of S3 buckets. The rest of such a key is the bucket's name.
pub const BUCKET_KEYS: &str = ".gridvault/s3/buckets/";
/// See [`Root::spare_key`].
const SPARE_OF: &str = "/.spare-of/";

/// The name of a backup: 1 to [`MAX_KEY_BYTES`] bytes of UTF-8, without NUL.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Key(Arc<str>);

impl Key {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn is_reserved(&self) -> bool {
        self.0.starts_with(RESERVED_KEYS)
    }

    /// The S3 bucket whose settings this key holds, if any.
    pub fn configured_bucket(&self) -> Option<&str> {
        self.0.strip_prefix(BUCKET_KEYS)
    }

    /// The hash that decides which supernode keeps this key's roots.
    pub fn address(&self) -> Address {
        Address::of(Salt::default(), &[], self.0.as_bytes())
    }
}

impl TryFrom<String> for Key {
    type Error = Error;

    fn try_from(key: String) -> Result<Self, Error> {
        match key.len() {
            0 => Err(Error::Invalid("a key must not be empty".into())),
            _ if key.contains('\0') => Err(Error::Invalid("a key must not contain NUL".into())),
            1..=MAX_KEY_BYTES => Ok(Self(key.into())),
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

/// Whether `key` lies under `prefix`, for the purpose of permissions and deletions.
///
/// A prefix that ends in a letter or a digit matches whole path components: `web1` matches `web1` and `web1/etc`, but
/// not `web10`. Any other prefix matches every key that begins with it.
pub fn is_under(key: &str, prefix: &str) -> bool {
    let is_whole_name = prefix.ends_with(char::is_alphanumeric);
    key.strip_prefix(prefix).is_some_and(|rest| !is_whole_name || rest.is_empty() || rest.starts_with('/'))
}

/// A key's version number. It rises with each retention root of the key, and is never reused for that key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Version(pub u64);

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One version of a key. Until it is deleted, it protects the tree under `address` from garbage collection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root {
    pub key: Key,
    /// What its writer stated, or else [`Series::of`] its key.
    pub series: Series,
    pub version: Version,
    pub id: VersionId,
    pub address: Address,
    /// The total size of the data in the tree's leaves.
    pub bytes: u64,
    /// When the root was accepted, in milliseconds since 1970: for a copy, by its first grid. Use it to compare different
    /// keys only: the versions of one key go by [`Root::order`], whatever the clocks say.
    pub time_ms: u64,
    /// When the backup began by the grid's clocks, if its writer proved that with a [`crate::SignedTime`]. Otherwise `time_ms`.
    pub began_ms: u64,
    pub facts: Facts,
    /// Opaque bytes from the writer, such as how to restore the backup. They can never be changed.
    pub metadata: Bytes,
    /// Opaque bytes that an [`crate::Amendment`] can set later, such as S3's tags. No restore depends on them.
    pub annotation: Bytes,
    /// The domain of the tree's blocks. Only an administrator sees roots of other domains than its own.
    pub domain: Domain,
    /// The salt of the tree, which a reader needs to check the blocks against their addresses.
    pub salt: Salt,
    /// The token that wrote the root.
    pub token: Serial,
    /// Whether that token may have been one that can add versions, but not delete them.
    pub by_append: bool,
    /// Nobody can delete the version before this time, in milliseconds since 1970. Zero if it has never been locked.
    pub locked_until_ms: u64,
    /// Like `locked_until_ms`, except that an administrator can change or lift a hold with an [`crate::Amendment`].
    pub held_until_ms: u64,
    /// Whether the hold was set in this grid, and not copied from another. A sync never shortens such a hold.
    pub has_own_hold: bool,
    /// Whether the lock was set or extended after the version had arrived. Only such a lock of a copy goes back.
    pub was_locked_later: bool,
    /// Whether it came with a lock. Disk formats 5 to 11 did not note that.
    pub was_locked_on_arrival: bool,
    /// When this grid accepted the root. It differs from `time_ms` only for a copy, or if the wall clocks were behind the
    /// guarded time. Ages count from this.
    pub arrived_ms: u64,
    /// Set in a copy that was not known to be its key's newest version when it arrived. See [`crate::precedence`].
    pub behind: Option<Behind>,
}

/// The place of a copy that is older than its number says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Behind {
    /// It is just older than this version, which may be gone. With its own number, it went on top.
    pub version: Version,
    /// Orders the copies that are behind one version.
    pub rank: u64,
}

impl Root {
    /// A root whose other fields are all zero or empty, for the caller to fill in. It is a series by itself.
    pub fn blank(key: Key) -> Self {
        Self {
            series: key.clone().into(),
            key,
            version: Version(0),
            id: VersionId::default(),
            address: Address([0; 32]),
            bytes: 0,
            time_ms: 0,
            began_ms: 0,
            facts: Facts::default(),
            metadata: Bytes::new(),
            annotation: Bytes::new(),
            domain: Domain::default(),
            salt: Salt::default(),
            token: Serial(0),
            by_append: false,
            locked_until_ms: 0,
            held_until_ms: 0,
            has_own_hold: false,
            was_locked_later: false,
            was_locked_on_arrival: false,
            arrived_ms: 0,
            behind: None,
        }
    }

    /// Sorts the versions of one key and domain, the oldest first.
    pub fn order(&self) -> (Behind, Version) {
        (self.behind.unwrap_or(Behind { version: self.version, rank: u64::MAX }), self.version)
    }

    /// Whether this token has made the version's content. It has only passed on that of a copy.
    pub fn is_written_by(&self, token: Serial) -> bool {
        self.token == token && !self.is_copy()
    }

    pub fn is_unfinished(&self) -> bool {
        self.facts.completeness == Completeness::Unfinished
    }

    /// The key of this version's *spare*: an unfinished root with the same content, from which a restore takes the deltas
    /// that have lost a base.
    pub fn spare_key(&self) -> Result<Key, Error> {
        format!("{}{SPARE_OF}{}", self.key, self.version).try_into()
    }

    /// If this is a spare, the version for as long as which it is kept.
    pub fn spare_of(&self) -> Option<(Key, Version)> {
        Self::spared_by(&self.key).filter(|_| self.is_unfinished())
    }

    /// The version whose spares have this key.
    pub fn spared_by(key: &Key) -> Option<(Key, Version)> {
        let (key, number) = key.as_str().rsplit_once(SPARE_OF)?;
        Some((key.parse().ok()?, Version(number.parse().ok()?)))
    }

    /// A delete marker that a lifecycle rule has made. It speaks only of the versions that this grid had then.
    pub fn is_marker_of_a_rule(&self) -> bool {
        self.is_delete_marker() && self.token == Serial::RETENTION
    }

    pub fn is_copy(&self) -> bool {
        self.facts.origin.is_some()
    }

    pub fn is_incomplete(&self) -> bool {
        self.facts.completeness != Completeness::Complete
    }

    /// Whether it may take the place of a good version, as far as its fields tell.
    pub fn is_good(&self) -> bool {
        self.facts.is_sound() && self.facts.has_files != Some(false) && !self.is_delete_marker()
    }

    /// Whether this is a directory whose writer did not say if it has files. A larger one, with room for some 400,000
    /// directories, is taken to have some.
    pub fn may_be_hollow(&self) -> bool {
        self.facts.kind == Kind::Directory && self.facts.has_files.is_none() && self.bytes <= 16 << 20
    }

    /// Whether this is a program's own record, and no backup: under a reserved key, or the note that a disk's checkpoint has
    /// been reused. Retention leaves those alone.
    pub fn is_a_record(&self) -> bool {
        self.key.is_reserved() || self.bytes == 0 && self.key.as_str().contains("/.reused-checkpoint/")
    }

    pub fn is_delete_marker(&self) -> bool {
        self.facts.kind == Kind::DeleteMarker
    }

    /// The total length of the key, the series, the metadata and the annotation. The other fields have a fixed size.
    pub fn variable_bytes(&self) -> usize {
        self.key.0.len()
            + self.series.charged_bytes(&self.key)
            + marks::marked_bytes(&self.facts, &self.metadata)
            + self.annotation.len()
    }

    /// The approximate size of the root in a listing.
    pub fn listed_bytes(&self) -> usize {
        192 + self.variable_bytes() + self.series.as_str().len().min(self.key.0.len())
    }

    pub fn is_locked(&self, now_ms: u64) -> bool {
        now_ms < self.locked_until_ms.max(self.held_until_ms)
    }

    /// The error for an attempt to delete this version while it is locked or held.
    pub fn refusal(&self) -> Error {
        if self.held_until_ms > self.locked_until_ms {
            return Error::Denied(format!("version {} is under a hold", self.version));
        }
        Error::Denied(format!("version {} is locked until {}", self.version, self.lock_ends()))
    }

    /// The end of the lock in RFC 3339, rounded up to a second.
    pub fn lock_ends(&self) -> String {
        rfc3339(self.locked_until_ms.saturating_add(999))
    }
}

/// The end of the year 9999. RFC 3339 goes no further, though a wrong clock or a long lock may.
pub const LAST_TIME_MS: u64 = 253_402_300_799_000;

/// Formats a time in milliseconds since 1970, rounded down to a second.
pub fn rfc3339(time_ms: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time_ms.min(LAST_TIME_MS))).to_string()
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListRequest {
    /// Only keys that begin with this. At most [`MAX_KEY_BYTES`].
    pub prefix: String,
    /// Every live version of each key, not just its newest in each domain.
    ///
    /// Off by default, for short pages; set it to see older versions. Not measured, and no journal entry.
    pub all_versions: bool,
    /// The last root of the previous page.
    pub after: Option<(Key, Version)>,
    /// That root's domain. Without it, a caller who sees several domains is shown its key again if the root is gone.
    pub after_domain: Option<Domain>,
    /// At most this many roots. Zero, or anything over [`MAX_LISTED`], means that limit.
    pub limit: u32,
    /// Skip the keys of unavailable supernodes instead of failing. This shows what is left after a disaster.
    ///
    /// Off by default, since a missing key would pass for a deleted one. Set it only where an incomplete list does no
    /// harm. Nothing was measured, and there is no journal entry.
    pub partial: bool,
    /// Where a supernode cannot prove its answer, answer from the longest of its logs that can be reached (R7).
    ///
    /// Off by default: the answer may be stale, or show a version that will be voided and whose number is then used
    /// again. Set it only to get data out after a disaster, and never to decide on a write (journal 1042).
    pub last_known: bool,
    /// Ask only the supernode of the key that equals `prefix`, so that the others may be down. Longer keys may be missing.
    pub for_one_key: bool,
    /// With `for_one_key` and `all_versions`: only that key's versions which come just before this one in [`Root::order`],
    /// in one page. It may be short, and is empty only if there are none.
    pub older_than: Option<Version>,
    /// The caller can wait half a second, which spares a large grid a call to every node.
    ///
    /// Off by default, for callers that make many listings in a row. Set it for one that many clients make (journal 1660).
    pub is_patient: bool,
    /// Any but the default needs `all_versions`.
    pub shelf: Shelf,
    /// Unless it is empty, only the versions that began on these days, or the tombstones that were made on them. It needs
    /// `all_versions`.
    pub days: BTreeSet<Day>,
}

/// What a listing shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shelf {
    #[default]
    Versions,
    Unfinished,
    /// The copies that have been deleted, as far as the grid remembers. Each has only its key, number, id, start and domain, and
    /// as `time_ms` the time of its deletion. If `by_append` is set, it also tells its token, its arrival, and whether it is
    /// disowned.
    DeletedCopies,
    /// No roots, but the [`Listing::digests`] of the versions and the deleted copies. They cover the keys that are
    /// [under](is_under) the prefix and not reserved, in one page.
    Digests,
    /// Like `DeletedCopies`, for the versions that were first written to this grid. Of reserved keys, it has only those
    /// of buckets.
    DeletedOriginals,
    /// Those of either shelf that were deleted soon after they came, and are [disowned](Facts::is_disowned).
    DeletedDisowned,
}

impl ListRequest {
    /// Makes this the request for the page that follows `last`.
    pub fn resume_after(&mut self, last: &Root) {
        (self.after, self.after_domain) = (Some((last.key.clone(), last.version)), Some(last.domain));
    }

    /// What a listing is sorted by. Newest versions go by their domains, whose order no write can change between pages.
    pub fn place_of<'a>(&self, root: &'a Root) -> (&'a Key, u64) {
        (&root.key, if self.all_versions { root.version.0 } else { root.domain.0.into() })
    }

    pub fn page_size(&self) -> usize {
        if self.limit == 0 { MAX_LISTED } else { MAX_LISTED.min(self.limit as usize) }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub roots: Vec<Root>,
    /// Whether another page may follow.
    pub more: bool,
    pub digests: Digests,
}

impl Listing {
    /// Takes one page from the start of `roots`. The page ends after `size` roots, or with the root that takes it to
    /// `max_bytes`.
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
