//! Backups of disks: sources that can say where their holes are, and perhaps what has changed (`docs/disks.md`).
//!
//! A hypervisor's *dirty bitmap* marks all that has been written since the bitmap began. A version that was taken at
//! that moment records the bitmap's name, as its *checkpoint*. A later backup then reads what the bitmap marks, and
//! takes the other leaves over from that *previous* version. It gives the very leaves that a full read would.
//!
//! `checkpoints` names the bitmaps and finds the previous version, and this file falls back on a full read whenever that
//! cannot be used. `cutter` decides on each leaf, and `reader` reads ahead for it. `twice` is for a disk that may change.

mod checkpoints;
mod cutter;
mod reader;
mod twice;

use std::{io, ops::Range};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future::BoxFuture, stream};
use gridvault_api::{Key, Root};

use self::cutter::{Cutter, Sample};
pub use self::{
    checkpoints::{Bitmaps, Unchecked},
    twice::ReadTwice,
};
use crate::{Client, Error, Piece, PutOptions, Result, Stored, put::scan::source::Source, session::Session};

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

/// Why a disk is read in full, and not by its bitmap.
#[derive(Debug, thiserror::Error)]
pub enum FullRead {
    #[error("no bitmap of this token began with the key's newest version; if last night's has another key, use --base")]
    NoCheckpoint,
    #[error("the export lacks the bitmap that began with the last version; a crash or a new overlay ends a bitmap")]
    NotOffered,
    #[error("the disk had {0} bytes at that checkpoint, and has another size now")]
    Resized(u64),
    #[error(
        "the disk's image or backing files are not known to be as they were at the last backup, as after a restart"
    )]
    OtherChain,
    #[error("the disk has changed near byte {0}, which the bitmap does not mark")]
    Unmarked(u64),
    #[error("the version with that checkpoint has been deleted meanwhile, or is not whole")]
    NotWhole,
    #[error("the version with that checkpoint has deltas, and this one is to have none")]
    HasDeltas,
}

impl Client {
    /// Stores `disk` as a new version of `key`, without reading its holes.
    pub async fn put_disk(&self, key: &Key, disk: &dyn Disk, options: PutOptions) -> Result<Stored> {
        self.put_leaves_of(key, disk, None, options).await
    }

    /// Like [`Self::put_disk`], but also skips what the old bitmap says is unchanged, and records the new one in the place
    /// of any metadata. If the old one cannot be used, calls `on_full_read` and then reads the whole disk.
    pub async fn put_changes(
        &self,
        key: &Key,
        disk: &dyn Disk,
        bitmaps: Bitmaps,
        options: PutOptions,
        on_full_read: impl FnOnce(FullRead) + Send,
    ) -> Result<Stored> {
        on_full_read(match bitmaps.previous_of(disk) {
            Ok(previous) if options.whole && previous.facts.has_deltas => {
                // The full read that follows ends a series of unchecked versions, so this is the last chance to check them.
                let compared = match bitmaps.unchecked() {
                    Some(_) => {
                        let pieces = self.pieces_of(disk, Some((previous.clone(), Sample::All))).await?;
                        pieces.try_for_each(|_| std::future::ready(Ok(()))).await
                    }
                    None => Ok(()),
                };
                compared.map_or_else(reason_for_full_read, |()| Ok(FullRead::HasDeltas))?
            }
            Ok(previous) => {
                let sample = if bitmaps.is_check_due() { Sample::All } else { Sample::Some };
                let (base, metadata) = (Some(previous.key.clone()), self.checkpoint(&bitmaps, sample != Sample::All));
                let options =
                    PutOptions { base, base_version: None, metadata, salt: Some(previous.salt), ..options.clone() };
                match self.put_leaves_of(key, disk, Some((previous.clone(), sample)), options).await {
                    Ok(stored) => return Ok(stored),
                    Err(error) => reason_for_full_read(error)?,
                }
            }
            Err(reason) => reason,
        });
        options.progress.start_again();
        self.put_disk(key, disk, PutOptions { metadata: self.checkpoint(&bitmaps, false), ..options }).await
    }

    async fn put_leaves_of(
        &self,
        key: &Key,
        disk: &dyn Disk,
        previous: Option<(Root, Sample)>,
        put: PutOptions,
    ) -> Result<Stored> {
        let pieces = self.pieces_of(disk, previous).await?.map_err(io::Error::other);
        let reread = |range| disk.read(range);
        let source = Source::stream(self, pieces.boxed(), put.progress.clone());
        self.put_from(key, source, Some(&reread), put).await.map_err(|error| match error {
            Error::Input(cause) => cause.downcast().unwrap_or_else(Error::Input),
            error => error,
        })
    }

    async fn pieces_of<'a>(
        &self,
        disk: &'a dyn Disk,
        previous: Option<(Root, Sample)>,
    ) -> Result<impl Stream<Item = Result<Piece>> + Send + use<'a>> {
        let reads = self.for_optional_reads().await?;
        let cutter = Cutter::new(Session::new(&reads.client), disk, previous);
        let pieces = stream::try_unfold(cutter, |mut cutter| async move {
            io::Result::Ok(cutter.next().await?.map(|piece| (piece, cutter)))
        });
        Ok(pieces.map_err(move |cause| reads.judge(cause.downcast().unwrap_or_else(Error::Input))))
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
