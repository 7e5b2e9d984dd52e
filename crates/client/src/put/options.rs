//! What a caller asks of a put.

use std::{
    fmt::Debug,
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    future::{BoxFuture, Shared},
    stream::BoxStream,
};
use gridvault_api::{Key, Kind, Retention, Root, Series, SignedTime, Until, Version};
use gridvault_block::Salt;

use super::{
    base::candidates::BaseHint,
    scan::{findings::Findings, source::Piece},
};
use crate::{Cache, Progress, session::Session};

/// It is first polled when the put is ready to commit.
pub type LateProtection = Shared<BoxFuture<'static, Option<Protection>>>;

#[derive(Clone, Copy, Debug)]
pub enum Protection {
    Lock(Until),
    /// See [`Root::held_until_ms`].
    Hold {
        until_ms: u64,
    },
}

#[derive(Clone, Debug, Default)]
pub struct PutOptions {
    /// Delete the key's older versions in the same step.
    ///
    /// Off by default: if the source was bad, no good version is left (journal 069). Set it to free space where only
    /// the newest version matters. The gain was not measured.
    pub replace: bool,
    /// Fail if the stream is empty, which most often means that its source failed, unless the key's newest version is too.
    ///
    /// Off by default, since an empty stream is valid, as an S3 object for one. Set it for backups, as the command line
    /// does, so that a failed source displaces no good version (journal 069). The gain was not measured.
    pub refuse_empty: bool,
    /// The source's failure could pass for its end, as a pipe's does. See [`gridvault_api::Facts::is_unproved`].
    pub is_unproved: bool,
    /// Write no version unless this holds, and fail with [`gridvault_api::Error::Conflict`].
    ///
    /// Off by default, since a backup is a new version. Set it for a key that must be written once (journal 5500).
    pub only_if: Option<gridvault_api::Condition>,
    /// The versions of the series are not copies of one source, so the morning check compares none with the one before.
    ///
    /// Off by default, since that comparison finds missing mounts and ransomware. Set it for the files of a log (journal 5500).
    pub is_unrelated: bool,
    /// A retention lock: nobody can delete the new version before this time.
    ///
    /// Off by default, since nobody can lift a lock. Set it for backups that must outlast a stolen token (journal 026).
    /// The gain was not measured.
    pub lock: Option<Until>,
    /// The version gets this in place of `lock`, and then replaces no other.
    ///
    /// Off by default. Set it for a protection that must be looked up, such as an S3 bucket's (journal 5786).
    pub protection: Option<LateProtection>,
    /// The key whose newest version is likeliest to share data with this backup. Without it, the backup builds on the
    /// newest version of its own key, or of a key that resembles it.
    ///
    /// Off by default, since that mostly finds last night's. Set it, to save calls and space, for keys that rotate or
    /// whose dates are not recognised (journal 093). The gain was not measured.
    pub base: Option<Key>,
    /// Build on this version alone, of `base` or else of the backup's own key. It must exist.
    ///
    /// Off by default, since the newest version is mostly the best base. Set it with `heal`, so that lost blocks go
    /// back to the homes that an older version gave them (journal 089). The gain was not measured.
    pub base_version: Option<Version>,
    /// Write no root: only send the blocks that the grid lacks, and fail unless this version is then whole
    /// and holds this data.
    ///
    /// Off by default, since it makes no backup. Set it to mend a version that has lost blocks (journal 235). The gain
    /// was not measured.
    pub heal: Option<Root>,
    /// The salt of the version from which the source takes any [`Piece::Stored`]. All blocks of a tree must have the same.
    /// Without it, the backup takes the salt of its likeliest base.
    pub salt: Option<Salt>,
    pub kind: Kind,
    /// What is known of the source beforehand. It can add to that with a [`Piece::Findings`].
    pub findings: Findings,
    /// The series that the backup belongs to, if that is not [`Series::of`] its key.
    pub series: Option<Series>,
    /// See [`gridvault_api::Facts::place`].
    pub place: Option<[u8; 16]>,
    /// What [`Client::time`](crate::Client::time) said when the backup began. Retention goes by it. It may be filled while the backup runs.
    ///
    /// Off by default, since it costs a call that reads twelve clocks; the version is then dated by its end. Set it for
    /// backups that may last past midnight (journal 1002). The cost was not measured.
    pub began: Arc<OnceLock<SignedTime>>,
    /// With `replace`: the key's newest version when the backup began, or version 0. Those that have come since are spared,
    /// since no clock proves that they began earlier. It may be filled while the backup runs.
    pub replaces_through: Arc<OnceLock<Version>>,
    /// When this backup began. `replace` then also spares the versions that are dated as having begun later.
    ///
    /// Off by default, since it costs a call that reads twelve clocks. Set it if backups of one key may overlap, as the
    /// command line does (journal 2407).
    pub started: Option<tokio::time::Instant>,
    /// Opaque bytes that are stored and returned with the root.
    pub metadata: Bytes,
    /// Gives the number of this machine's boot, and its uptime. With it, the root has a [`WriteOrder`](gridvault_api::WriteOrder).
    ///
    /// Off by default, since this crate does not know the operating system. Set it for backups that expire as a series
    /// of keys, so that a wrong clock cannot expire the newest. It costs 32 bytes in each root (journal 230). The gain
    /// was not measured.
    pub uptime: Option<fn() -> (u64, Duration)>,
    /// Has the last word, once the whole stream is stored and before the root is written.
    ///
    /// Off by default, since only the caller can check its source. Set it for a file or device that may change while it
    /// is read, so that no mixture is stored (journal 232). Neither the gain nor the cost of a second reading was
    /// measured.
    pub last_check: Option<Arc<dyn LastCheck>>,
    /// Where to remember how the stream was cut and named, for the next backup of its key.
    ///
    /// Off by default, since this crate has no files of its own. Set it for backups that recur: it saves a third of a later
    /// night's CPU time (journal 1221).
    pub cache: Option<Arc<dyn Cache>>,
    /// Write no deltas, and take none over from an earlier version. Otherwise a put with a `cache` writes them.
    ///
    /// Off by default, since deltas save most of what a database sends (journal 1380). Set it if overwritten bytes must
    /// not live on in a delta's base, or for readers of release 0.1.
    pub whole: bool,
    /// Keep what has been sent from garbage collection for a week, and build on what an interrupted backup has left.
    ///
    /// Off by default, since it takes room for a put that nobody may repeat. Set it for backups: one that is stopped ten
    /// times then sends its bytes about once (journal 1580).
    pub is_resumable: bool,
    /// Added to what a resumable put keeps.
    pub trailer: Option<Arc<dyn Trailer>>,
    /// The counters that the put updates. Do not share them between puts.
    pub progress: Arc<Progress>,
}

impl PutOptions {
    /// The series of a backup of `key` with these options.
    pub fn series_of(&self, key: &Key) -> Series {
        self.series.clone().unwrap_or_else(|| Series::of(key, self.kind))
    }

    pub(super) fn hint<'a>(&'a self, key: &'a Key) -> BaseHint<'a> {
        BaseHint {
            named: self.base.as_ref(),
            version: self.base_version,
            resumes: self.is_resumable,
            ..BaseHint::of(key)
        }
    }
}

/// Checks that what a source gave is fit to be a version. It may take long: the receipts are renewed meanwhile.
pub trait LastCheck: Debug + Send + Sync {
    fn run(self: Arc<Self>) -> BoxFuture<'static, io::Result<()>>;

    /// Asked after the check has passed. If not, the version is [unproved](gridvault_api::Facts::is_unproved).
    fn is_proved(&self) -> bool {
        true
    }
}

/// Ends the stream of an unfinished backup with whatever its source needs to go on, such as a catalog.
pub trait Trailer: Debug + Send + Sync {
    /// The source's first `stored_bytes` are stored, and other bytes follow them up to `offset`, where the trailer begins.
    /// Returns the root's metadata, and the trailer.
    fn after(&self, stored_bytes: u64, offset: u64) -> (Bytes, BoxStream<'static, io::Result<Piece>>);
}

/// One put, as those see it that write its roots.
#[derive(Clone, Copy)]
pub(crate) struct Backup<'a> {
    pub session: &'a Session,
    pub key: &'a Key,
    pub salt: Salt,
    /// By this machine's clock.
    pub began_ms: u64,
    pub options: &'a PutOptions,
}

impl Backup<'_> {
    /// Makes `retention` that of a root of this backup under `key`, and seals it if the client has a secret.
    pub fn sign(&self, key: &Key, retention: Retention) -> Retention {
        self.session.client.seal(key, self.salt, self.began_ms, Retention { salt: Some(self.salt), ..retention })
    }
}
