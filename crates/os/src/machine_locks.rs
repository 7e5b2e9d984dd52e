//! Takes part in QEMU's locking of disks, which `O_EXCL` knows nothing of.
//!
//! There a shared lock on a byte from 100 on says that somebody uses the disk in some way, and one from 200 on that nobody
//! else may. A file system without locks shows no machine.

use std::{ops::Range, os::fd::AsFd};

use nix::{
    errno::Errno,
    fcntl::{FcntlArg, fcntl},
    libc,
};

use crate::is_open_for_writing;

const USES: Range<libc::off_t> = 100..200;
const FORBIDS: Range<libc::off_t> = 200..300;

/// Keeps machines from opening the file while it is open, and returns whether nobody else has locked it. A file that is only
/// going to be replaced is not used.
pub fn keep_machines_out(file: impl AsFd, is_used: bool) -> bool {
    let both = USES.start..FORBIDS.end;
    let (own, others) = if is_used { (both.clone(), both) } else { (FORBIDS, USES) };
    let taken = fcntl(&file, FcntlArg::F_OFD_SETLK(&lock(libc::F_RDLCK, own)));
    !matches!(taken, Err(Errno::EAGAIN | Errno::EACCES)) && start_of_a_lock(&file, others).is_none()
}

/// A lock on the whole file is some other program's. And any reader can take one, so there must be a writer too.
pub fn is_written_by_a_machine(file: impl AsFd) -> bool {
    start_of_a_lock(&file, USES).is_some_and(|start| USES.contains(&start)) && is_open_for_writing(&file) != Some(false)
}

fn start_of_a_lock(file: impl AsFd, within: Range<libc::off_t>) -> Option<libc::off_t> {
    let mut found = lock(libc::F_WRLCK, within);
    fcntl(file, FcntlArg::F_OFD_GETLK(&mut found)).ok()?;
    (libc::c_int::from(found.l_type) != libc::F_UNLCK).then_some(found.l_start)
}

fn lock(kind: libc::c_int, Range { start, end }: Range<libc::off_t>) -> libc::flock {
    libc::flock { l_type: kind as _, l_whence: libc::SEEK_SET as _, l_start: start, l_len: end - start, l_pid: 0 }
}
