//! Lets a large file outlive a restore that is interrupted, so that the next one goes on with it.
//!
//! A *draft* is the unfinished file under a private name beside its own. Whoever writes one holds its lock.

use std::os::fd::{BorrowedFd, OwnedFd};

use rustix::{
    fs::{AtFlags, CWD, FileType, FlockOperation, OFlags, flock, fstat, linkat, statat, unlinkat},
    process::geteuid,
};
use xxhash_rust::xxh3::xxh3_64;

use super::keep::has_zeros_in_holes;
use crate::{
    Entry, File,
    cursor::open,
    metadata::{Handle, in_proc},
};

/// A smaller file is soon fetched again.
const MIN_BYTES: u64 = 16 << 20;

pub(crate) struct Draft<'a> {
    directory: BorrowedFd<'a>,
    entry: &'a Entry,
    file: &'a File,
    pub name: String,
}

impl<'a> Draft<'a> {
    /// `None` if the entry gets no draft.
    pub fn of(directory: BorrowedFd<'a>, entry: &'a Entry) -> Option<Self> {
        let file = entry.file().filter(|file| file.data_bytes() >= MIN_BYTES)?;
        Some(Self { directory, entry, file, name: format!(".gridvault-{:016x}.partial", xxh3_64(&entry.name)) })
    }

    /// Opens and locks the draft, unless another restore is writing it. What cannot become the file is removed: others
    /// may have it open, or it has data where the file has none.
    pub fn take(&self) -> Option<OwnedFd> {
        let named = || statat(self.directory, &self.name, AtFlags::SYMLINK_NOFOLLOW).ok();
        named().filter(|stat| FileType::from_raw_mode(stat.st_mode).is_file())?;
        let draft = open(self.directory, self.name.as_ref(), OFlags::RDWR | OFlags::NONBLOCK | OFlags::NOCTTY).ok()?;
        flock(&draft, FlockOperation::NonBlockingLockExclusive).ok()?;
        let stat = fstat(&draft).ok().filter(|stat| named().is_some_and(|it| it.st_ino == stat.st_ino))?;
        let is_fit = stat.st_mode == FileType::RegularFile.as_raw_mode() | 0o600
            && (stat.st_uid, stat.st_nlink) == (geteuid().as_raw(), 1)
            && stat.st_size as u64 <= self.file.bytes
            && has_zeros_in_holes(&draft, self.file, stat.st_size as u64)
            && Handle::Open(&draft).remove_other_attributes(self.entry).is_ok();
        if !is_fit {
            self.remove();
        }
        is_fit.then_some(draft)
    }

    /// Makes a file without a name the draft. Returns whether it now is.
    pub fn begin(&self, unnamed: &OwnedFd) -> bool {
        flock(unnamed, FlockOperation::NonBlockingLockExclusive)
            .and_then(|()| linkat(CWD, in_proc(unnamed), self.directory, &self.name, AtFlags::SYMLINK_FOLLOW))
            .is_ok()
    }

    /// The caller holds the lock.
    pub fn remove(&self) {
        let _ = unlinkat(self.directory, &self.name, AtFlags::empty());
    }
}
