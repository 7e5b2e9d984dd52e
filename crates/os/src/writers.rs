//! Asks the kernel whether anybody can be writing to a file.

use std::os::fd::{AsFd, AsRawFd};

use nix::{errno::Errno, libc};

use crate::FileSystem;

const F_SETSIG: libc::c_int = 10;

/// Whether a regular file is open or mapped for writing, or has a write in flight. If not, its content cannot change
/// unless its times do. `None` on any other file system, and unless the caller is root or owns the file.
pub fn has_writers(file: impl AsFd) -> Option<bool> {
    FileSystem::of(&file).is_native().then(|| is_open_for_writing(file))?
}

/// The kernel grants a read lease only if there is no writer. The lease is given up at once. An overlay overlooks a
/// mapping whose descriptor has been closed.
#[allow(unsafe_code)]
pub fn is_open_for_writing(file: impl AsFd) -> Option<bool> {
    // SAFETY: the descriptor is open, and these commands take a number and touch no memory.
    let control = |command, value: libc::c_int| {
        Errno::result(unsafe { libc::fcntl(file.as_fd().as_raw_fd(), command, value) }).map(drop)
    };
    // A writer that comes meanwhile raises a signal. This one is ignored, whereas the usual SIGIO would kill.
    control(F_SETSIG, libc::SIGURG).ok()?;
    match control(libc::F_SETLEASE, libc::F_RDLCK) {
        Ok(()) => control(libc::F_SETLEASE, libc::F_UNLCK).ok().map(|()| false),
        Err(errno) => (errno == Errno::EAGAIN).then_some(true),
    }
}
