//! The plain fields of a root. Permissions and retention go by these, and never by the root's metadata.

use std::fmt;

use gridvault_block::{Epoch, ReceiptKey};
use serde::{Deserialize, Serialize};

use crate::{Error, Key, Result, Serial, Version};

/// What a version's writer says about it. The default describes a complete stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Facts {
    pub kind: Kind,
    pub completeness: Completeness,
    /// Whether a directory holds anything but directories. `None` if its writer did not say, and for other kinds.
    pub has_files: Option<bool>,
    pub order: Option<WriteOrder>,
    /// Whether any leaf is a delta, and so keeps the bytes of its base alive. The grid sets it, from the top's receipt.
    pub has_deltas: bool,
    /// Each byte of this directory's contents belongs to one of its files, so it keeps nothing of a deleted one. Only the
    /// writer of a sealed directory can tell.
    pub has_no_dead_bytes: bool,
    pub seal: Option<Box<Seal>>,
    /// Set in a copy of another grid's version.
    pub origin: Option<Box<Origin>>,
    /// How much of it the grid did not have before, if its writer says.
    pub new_percent: Option<u8>,
    /// Why its writer distrusts it. It restores as any other does, so no seal covers this.
    pub doubt: Option<Doubt>,
    /// Its token was revoked during its [probation](crate::expiry::PROBATION), so it never displaces another version. A
    /// gateway sets this as it lists the version, and a copy keeps it.
    pub is_disowned: bool,
    /// This directory expects no mounts. So its successor has none to check, even if it cannot read this one's catalog.
    pub has_no_mounts: bool,
    /// How many folders above this directory the point of the mount that holds it is expected. 0 for none.
    pub mount_above: u8,
    /// Hashes of the mounts that it lacks, keyed by its secret. It displaces only versions that lack each of them too.
    /// If no mount is in doubt, these are the [`Self::covered_mounts`] instead.
    pub missing_mounts: Box<[u64]>,
    /// Nobody has proved that it is what it seems, so it never displaces another version. Its writer may say so, and the
    /// grid does for a deleted original that returns. Nothing clears this, no seal covers it, and a copy keeps it.
    pub is_unproved: bool,
    /// Set in a copy whose original was still on probation, until an amendment [vouches](crate::Amendment::vouches) for it.
    pub awaits_source: bool,
    /// Where a directory was read, if its writer says: 8 bytes of a hash of the machine and the path, and 8 of one that also
    /// covers what was left out.
    pub place: Option<[u8; 16]>,
    /// A hash of the mounts that a directory has or misses, keyed by its secret. Retention compares versions by it. A backup has
    /// none if it has accepted whatever is missing, or if the one that it was compared with has none.
    pub mounts: Option<u64>,
    /// Set by a writer that has a token of a second grid too. No grid can check it. See [`crate::TwinKey`].
    pub signature: Option<[u8; 16]>,
}

impl Facts {
    pub const MAX_MISSING_MOUNTS: usize = 8;

    pub fn of(kind: Kind) -> Self {
        Self { kind, ..Self::default() }
    }

    pub fn may_have_mounts(&self) -> bool {
        self.kind == Kind::Directory && (!self.has_no_mounts || self.mount_above > 0)
    }

    /// Whether its successor must learn of its mounts, though its writer was too old to put it into the trail of its path.
    pub fn has_mounts_and_no_place(&self) -> bool {
        self.may_have_mounts() && self.place.is_none() && !self.is_unproved && self.origin.is_none()
    }

    pub fn may_lack_a_mount(&self) -> bool {
        matches!(self.doubt, Some(Doubt::MountMissing | Doubt::MountUnchecked))
    }

    /// The [`Self::mounts`] of the versions of which it has been found to lack none, its own among them. Releases up to
    /// 1870718e named none.
    pub fn covered_mounts(&self) -> &[u64] {
        if self.may_lack_a_mount() { &[] } else { &self.missing_mounts }
    }

    pub fn is_plain_version(&self) -> bool {
        self.seal.is_none() && self.completeness != Completeness::Unfinished
    }

    /// Whether the writer vouches for the version. No deleter lets any other take the place of one that is sound.
    pub fn is_sound(&self) -> bool {
        self.completeness == Completeness::Complete && self.doubt.is_none() && !self.is_unproved
    }

    /// Refuses facts that contradict each other.
    pub fn check(&self) -> Result<()> {
        let invalid = |why: &str| Err(Error::Invalid(why.into()));
        let Self { kind, completeness, has_files, seal, origin, new_percent, doubt, .. } = self;
        if *new_percent > Some(100) && *completeness != Completeness::Unfinished {
            return invalid("no more than all of a version can be new");
        }
        if *completeness == Completeness::Incomplete && !matches!(kind, Kind::Stream | Kind::Directory) {
            return invalid("only a stream or a directory can be incomplete");
        }
        if doubt.is_some() && !matches!(kind, Kind::Stream | Kind::Directory) {
            return invalid("only a stream or a directory can be distrusted");
        }
        if *completeness == Completeness::Unfinished && origin.is_some() {
            return invalid("an unfinished root cannot be copied");
        }
        if seal.is_some() && !matches!(kind, Kind::Stream | Kind::Directory) {
            return invalid("only a stream or a directory can be sealed");
        }
        if self.missing_mounts.len() > Self::MAX_MISSING_MOUNTS {
            return invalid(&format!("a version names {} missing mounts at most", Self::MAX_MISSING_MOUNTS));
        }
        if has_files.is_some() && *kind != Kind::Directory {
            return invalid("only a directory has files");
        }
        if self.place.is_some() && *kind != Kind::Directory {
            return invalid("only a directory has a place");
        }
        Ok(())
    }
}

/// How a version is to be read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// The tree's bytes are the content: a file, a command's output or a disk.
    #[default]
    Stream,
    /// Files, followed by their catalog.
    Directory,
    /// An S3 object whose id is its version's number.
    Object,
    /// An S3 object whose id is "null". S3 takes it to have replaced older versions, so writing it on top of some needs
    /// the permission to delete.
    NullObject,
    /// Clients treat the key as deleted. That hides the earlier versions, so writing one needs the permission to delete.
    DeleteMarker,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Completeness {
    #[default]
    Complete,
    /// It lacks something that its writer could not read. Retention never lets it take the place of a complete version.
    Incomplete,
    /// What an interrupted backup or copy had stored. It is no version of its key, and only a listing of
    /// [`crate::Shelf::Unfinished`] shows it. The next root of the same key and token takes its place.
    Unfinished,
}

/// Why a writer distrusts a backup that it has stored all the same. Roots store this, so a new variant goes at the end.
/// Of several reasons, a root has the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doubt {
    /// A reason that has no name here.
    Other,
    /// Files or names changed faster than they could be read.
    KeptChanging,
    MountMissing,
    /// The writer could not find out whether a mount is missing.
    MountUnchecked,
    /// It was to replace others, and came from a pipe, which does not tell whether its writer has failed.
    UntrustedPipe,
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Other => "its writer gave no reason",
            Self::KeptChanging => "files kept changing",
            Self::MountMissing => "a mount was missing",
            Self::MountUnchecked => "its mounts could not be checked",
            Self::UntrustedPipe => "its pipe may have been cut short",
        })
    }
}

/// Evidence of the order in which roots of different keys were written, which no wall clock can spoil. Epochs order all
/// roots, but only to some hours. Uptimes order exactly those that one machine wrote without a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteOrder {
    /// The latest epoch that the writer knew.
    pub epoch: Epoch,
    /// A random number that the writer's machine drew when it started, or 0 if it is unknown.
    pub boot: u64,
    pub uptime_ms: u64,
}

/// Authenticates a version to those who have its writer's secret. The grid cannot check it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// Names the secret, so that a wrong secret can be told from a forgery.
    pub secret: [u8; 16],
    pub mac: [u8; 32],
}

/// What a copy was in the grid to which it was first written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub grid: u64,
    pub id: VersionId,
    pub version: Version,
    pub began_ms: u64,
    pub time_ms: u64,
}

/// Names a version in any grid, as its number does only in one. It is a hash, so no writer can choose it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VersionId(pub [u8; 16]);

impl VersionId {
    /// Only the last of the `parts` may vary in length.
    pub fn from_parts(context: &str, parts: &[&[u8]]) -> Self {
        let mut id = [0; 16];
        blake3::Hasher::new_derive_key(context).update(&parts.concat()).finalize_xof().fill(&mut id);
        Self(id)
    }
}

impl fmt::Display for VersionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        data_encoding::HEXLOWER.encode_write(&self.0, f)
    }
}

/// What the clocks of a key's peers say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GridTime {
    /// The time by which versions are dated.
    pub signed: SignedTime,
    /// The time by which locks and probations end. A wrong time server does not move it ahead.
    pub earliest_ms: u64,
    /// The time from which a new lock or hold counts. A wrong time server does not move it back.
    pub latest_ms: u64,
}

/// A reading of the grid's clocks, signed for one token and one key. With it, a writer proves when its backup began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedTime {
    /// In milliseconds since 1970.
    pub time_ms: u64,
    pub mac: [u8; 16],
    /// For how long the backup had been running by then, by its writer's word, as when it began in an outage. The gateway
    /// takes this off the time, so it reaches no log.
    #[serde(skip)]
    pub late_ms: u64,
}

impl SignedTime {
    /// How far a writer's own word can move its start back.
    pub const MAX_LATE_MS: u64 = 3_600_000;

    /// Whether the backup began earlier than it can prove. It is then [unproved](Facts::is_unproved), since it would pass
    /// for newer than those that began after it.
    pub fn is_too_late(&self) -> bool {
        self.late_ms > Self::MAX_LATE_MS
    }

    /// The time at which the backup began. Call it after [`Self::check`], since the signature does not hold for that.
    pub fn moved_back(self) -> Self {
        Self { time_ms: self.time_ms.saturating_sub(self.late_ms.min(Self::MAX_LATE_MS)), late_ms: 0, ..self }
    }

    pub fn new(secret: &ReceiptKey, token: Serial, key: &Key, time_ms: u64) -> Self {
        // A key of its own, so that no signed time can pass for a receipt.
        let mut hasher = blake3::Hasher::new_keyed(&blake3::derive_key("gridvault signed time", &secret.0));
        hasher.update(&token.0.to_le_bytes()).update(&time_ms.to_le_bytes()).update(key.as_str().as_bytes());
        let mut mac = [0; 16];
        hasher.finalize_xof().fill(&mut mac);
        Self { time_ms, mac, late_ms: 0 }
    }

    pub fn check(&self, secret: &ReceiptKey, token: Serial, key: &Key) -> Result<()> {
        // The MACs are compared as integers, so the time taken does not reveal how many bytes matched.
        match u128::from_ne_bytes(Self::new(secret, token, key, self.time_ms).mac) == u128::from_ne_bytes(self.mac) {
            true => Ok(()),
            false => {
                Err(Error::Invalid("this grid did not tell that starting time to this token, for this key".into()))
            }
        }
    }
}
