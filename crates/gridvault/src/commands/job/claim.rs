//! Keeps two runs of one job apart, since the second would spoil the first one's dump or snapshot.

use std::{
    fs::{File, TryLockError},
    os::{
        fd::{AsRawFd, RawFd},
        unix::ffi::OsStrExt,
    },
    path::{Path, absolute},
};

use anyhow::{Context, ensure};
use nix::{
    fcntl::{FcntlArg, fcntl},
    libc,
};
use xxhash_rust::xxh3::xxh3_64;

const TAKEN: &str = "it is still running";

/// The locks on a job's file, which may have other names, and on its name, which an editor may give to another file.
///
/// Dropping it ends them. If the job is killed instead, they last as long as any process has [its descriptors](Self::descriptors).
pub struct Claim {
    file: File,
    /// With the byte that stands for the name. That needs no right to write, and leaves no file behind.
    folder: Option<(File, libc::off_t)>,
}

impl Claim {
    pub fn new(file: File, path: &Path) -> anyhow::Result<Self> {
        ensure!(!matches!(file.try_lock(), Err(TryLockError::WouldBlock)), TAKEN);
        let path = absolute(path)?;
        // Each process means another job by `/dev/stdin`.
        let Some((folder, name)) = path.parent().zip(path.file_name()).filter(|_| path != *"/dev/stdin") else {
            return Ok(Self { file, folder: None });
        };
        let folder = File::open(folder).context("cannot open its folder, to lock its name there")?;
        let byte = (xxh3_64(name.as_bytes()) >> 2) as _;
        // A folder takes only shared locks, so this takes one, and then asks whether anybody else has too.
        fcntl(&folder, FcntlArg::F_OFD_SETLK(&lock(byte, libc::F_RDLCK)))?;
        let mut other = lock(byte, libc::F_WRLCK);
        fcntl(&folder, FcntlArg::F_OFD_GETLK(&mut other))?;
        ensure!(libc::c_int::from(other.l_type) == libc::F_UNLCK, TAKEN);
        Ok(Self { file, folder: Some((folder, byte)) })
    }

    pub fn descriptors(&self) -> Vec<RawFd> {
        [&self.file].into_iter().chain(self.folder.iter().map(|(folder, _)| folder)).map(File::as_raw_fd).collect()
    }
}

/// Closing would not do, since a service that `before` has started has the descriptors too.
impl Drop for Claim {
    fn drop(&mut self) {
        let _ = self.file.unlock();
        if let Some((folder, byte)) = &self.folder {
            let _ = fcntl(folder, FcntlArg::F_OFD_SETLK(&lock(*byte, libc::F_UNLCK)));
        }
    }
}

fn lock(byte: libc::off_t, kind: libc::c_int) -> libc::flock {
    libc::flock { l_type: kind as _, l_whence: libc::SEEK_SET as _, l_start: byte, l_len: 1, l_pid: 0 }
}
