//! Backups of disks: sources that can say where their holes are, and perhaps what has changed (`docs/disks.md`).
//!
//! A hypervisor's *dirty bitmap* marks all that has been written since the bitmap began. A version that was taken at
//! that moment records the bitmap's name, as its *checkpoint*. A later backup then reads what the bitmap marks, and
//! takes the other leaves over from that *previous* version. It gives the very leaves that a full read would.
//!
//! `checkpoints` finds the previous version, and this file falls back on a full read whenever that cannot be used.
//! `cutter` decides on each leaf, and `reader` reads ahead for it.

mod checkpoints;
mod cutter;
mod reader;

use std::{io, ops::Range};

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, future::BoxFuture, stream};
use gridvault_api::{Key, Root, Serial};

pub use self::checkpoints::is_note_of_reuse;
use self::cutter::Cutter;
use crate::{Client, Error, PutOptions, Result, Stored, session::Session};

/// A disk whose size and content stay the same for the whole backup.
pub trait Disk: Send + Sync {
    fn bytes(&self) -> u64;

    /// The name of the dirty bitmap that [`Self::extents`] reports, if there is one.
    fn bitmap(&self) -> Option<&str>;

    /// Describes all of `range`.
    fn extents(&self, range: Range<u64>) -> BoxFuture<'_, io::Result<Extents>>;

    /// Reads exactly `range`. The read begins at once, not when the future is first polled.
    fn read(&self, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>>;
}

/// What is known about a range of a disk. Each list is in order, and its ranges are not empty and do not overlap.
#[derive(Clone, Debug, Default)]
pub struct Extents {
    /// The ranges that are certain to read as zeros.
    pub holes: Vec<Range<u64>>,
    /// The ranges that the bitmap marks.
    pub dirty: Vec<Range<u64>>,
}

#[derive(Clone, Debug, Default)]
pub struct DiskOptions {
    /// Options for the stream. Their metadata is ignored, since the root's metadata holds the checkpoint.
    pub put: PutOptions,
    /// The name of a dirty bitmap that began with this version.
    ///
    /// Off by default, since only the caller knows that a bitmap began. Set it whenever one did, under a name never
    /// used before (journal 405). With 1% changed in writes of 64 KiB, the next backup then read 3.9% of the disk
    /// (journal 111).
    pub checkpoint: Option<String>,
    /// How many images of a backing chain hold the disk's data, if that is known. It is recorded with the checkpoint.
    /// An overlay that lacks a bitmap is exported with that of its backing file, which marks none of its writes.
    ///
    /// Off by default, since only the disk's server knows it. Set it for every disk that may get an overlay, so that
    /// such a bitmap is noticed (journal 246). The gain was not measured.
    pub chain_depth: Option<u32>,
    /// Believe only a checkpoint that this token recorded. Otherwise an attacker who forged one backup could choose the
    /// unchanged content of all later backups, long after being revoked.
    ///
    /// Off by default, since the client does not know its own token. Set it whenever the grid has tokens (journal 111).
    /// The gain was not measured.
    pub token: Option<Serial>,
}

/// Why a disk is read in full although it has a bitmap.
#[derive(Debug, thiserror::Error)]
pub enum FullRead {
    #[error(
        "this token has not recorded that checkpoint under this key; if it did under another, name that with --base"
    )]
    NoCheckpoint,
    #[error("that name has been given to more than one checkpoint, so it is not known when the bitmap began")]
    Reused,
    #[error("{0} has a checkpoint of that name too, and the bitmap may have begun with that one")]
    Rival(Key),
    #[error("the disk had {0} bytes at that checkpoint, and has another size now")]
    Resized(u64),
    #[error("the disk's backing chain is not known to be as at that checkpoint, so the bitmap may be a backing file's")]
    OtherChain,
    #[error("the disk has changed near byte {0}, which the bitmap does not mark; was it made anew under its old name?")]
    Unmarked(u64),
    #[error("the version with that checkpoint has been deleted meanwhile, or is not whole")]
    NotWhole,
}

impl Client {
    /// Stores `disk` as a new version of `key`, without reading its holes, or what its bitmap says is unchanged. If the
    /// bitmap cannot be used, calls `on_full_read` and then reads the whole disk.
    pub async fn put_disk(
        &self,
        key: &Key,
        disk: &dyn Disk,
        options: DiskOptions,
        on_full_read: impl FnOnce(FullRead) + Send,
    ) -> Result<Stored> {
        let mut put = PutOptions { metadata: Bytes::new(), ..options.put.clone() };
        if let Some(name) = &options.checkpoint {
            put.metadata = self.announce_checkpoint(key, name, &options).await?;
        }
        if let Some(bitmap) = disk.bitmap() {
            let by_bitmap = self.find_previous(key, disk, bitmap, &options).and_then(|previous| {
                let put = PutOptions { base: Some(previous.key.clone()), base_version: None, ..put.clone() };
                self.put_leaves_of(key, disk, Some(previous), put)
            });
            match by_bitmap.await {
                Ok(stored) => return Ok(stored),
                Err(error) => on_full_read(reason_for_full_read(error)?),
            }
            put.progress.start_again();
        }
        self.put_leaves_of(key, disk, None, put).await
    }

    async fn put_leaves_of(
        &self,
        key: &Key,
        disk: &dyn Disk,
        previous: Option<Root>,
        put: PutOptions,
    ) -> Result<Stored> {
        let pieces = stream::try_unfold(Cutter::new(Session::new(self), disk, previous), |mut cutter| async move {
            Ok(cutter.next().await?.map(|piece| (piece, cutter)))
        });
        let reread = |range| disk.read(range);
        self.put_rereadable(key, pieces.boxed(), Some(&reread), put).await.map_err(|error| match error {
            Error::Input(cause) => cause.downcast().unwrap_or_else(Error::Input),
            error => error,
        })
    }
}

/// Returns the error itself if a full read would not help. After any of the others, no root has been written.
fn reason_for_full_read(error: Error) -> Result<FullRead> {
    match error {
        Error::Input(cause) => cause.downcast().map_err(Error::Input),
        // A leaf that is lost (R10) or collected gets no receipt. A full read sends it again, which heals it.
        Error::Broken(_) | Error::NotAStream => Ok(FullRead::NotWhole),
        error if error.is_expired() => Ok(FullRead::NotWhole),
        error => Err(error),
    }
}
