//! Keeps two runs of one job apart, since the second would spoil the first one's dump or snapshot.

use std::{
    fs::{File, TryLockError},
    os::unix::ffi::OsStrExt,
    path::{Path, absolute},
};

use anyhow::{Context, ensure};
use nix::{
    fcntl::{FcntlArg, fcntl},
    libc,
};
use xxhash_rust::xxh3::xxh3_64;

const TAKEN: &str = "it is still running";

/// Locks the job's file, which may have other names, and its name, which an editor may give to another file. The locks
/// last as long as any process has the returned files open.
pub fn claim(file: File, path: &Path) -> anyhow::Result<Vec<File>> {
    ensure!(!matches!(file.try_lock(), Err(TryLockError::WouldBlock)), TAKEN);
    let path = absolute(path)?;
    // Each process means another job by `/dev/stdin`.
    let Some((folder, name)) = path.parent().zip(path.file_name()).filter(|_| path != *"/dev/stdin") else {
        return Ok(vec![file]);
    };
    let folder = File::open(folder).context("cannot open its folder, to lock its name there")?;
    // The name stands for one byte of its folder. That needs no right to write, and leaves no file behind. A folder takes
    // only shared locks, so this takes one, and then asks whether anybody else has too.
    let byte = |kind| libc::flock {
        l_type: kind as _,
        l_whence: libc::SEEK_SET as _,
        l_start: (xxh3_64(name.as_bytes()) >> 2) as _,
        l_len: 1,
        l_pid: 0,
    };
    fcntl(&folder, FcntlArg::F_OFD_SETLK(&byte(libc::F_RDLCK)))?;
    let mut other = byte(libc::F_WRLCK);
    fcntl(&folder, FcntlArg::F_OFD_GETLK(&mut other))?;
    ensure!(libc::c_int::from(other.l_type) == libc::F_UNLCK, TAKEN);
    Ok(vec![file, folder])
}
