//! Standard input and output that fail if they were closed, as by `<&-` and `>&-`.
//!
//! Rust hides that twice. Before `main`, its runtime opens `/dev/null` in the place of a closed descriptor; and
//! `std::io::stdout` takes a write that fails with `EBADF` for a success. A `put` would then store nothing, and a `get`
//! would restore to nowhere, and both would exit 0.

use std::{fs::File, io};
#[cfg(unix)]
use std::{
    os::fd::AsRawFd,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

/// Whether stdin and stdout, in that order, were closed when the process started.
#[cfg(unix)]
static WAS_CLOSED: [AtomicBool; 2] = [const { AtomicBool::new(false) }; 2];

pub fn stdin() -> io::Result<File> {
    duplicate(io::stdin(), "stdin")
}

/// Standard output, unbuffered.
pub fn stdout() -> io::Result<File> {
    duplicate(io::stdout(), "stdout")
}

#[cfg(windows)]
fn duplicate(stream: impl std::os::windows::io::AsHandle, name: &str) -> io::Result<File> {
    if std::os::windows::io::AsRawHandle::as_raw_handle(&stream.as_handle()).is_null() {
        return Err(io::Error::other(format!("{name} is closed")));
    }
    Ok(stream.as_handle().try_clone_to_owned()?.into())
}

#[cfg(unix)]
fn duplicate(stream: impl std::os::fd::AsFd, name: &str) -> io::Result<File> {
    let descriptor = stream.as_fd();
    if WAS_CLOSED[descriptor.as_raw_fd() as usize].load(Relaxed) {
        return Err(io::Error::other(format!("{name} is closed")));
    }
    Ok(descriptor.try_clone_to_owned()?.into())
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
mod before_main {
    use nix::libc::{AF_UNIX, F_GETFD, SOCK_CLOEXEC, SOCK_STREAM, fcntl, socket};

    use super::{Relaxed, WAS_CLOSED};

    // SAFETY: the loader calls the functions in this section before Rust's runtime starts, and this one needs no runtime.
    #[used]
    #[unsafe(link_section = ".init_array")]
    static NOTE_CLOSED: extern "C" fn() = note_closed;

    /// Records which descriptors are closed, and fills each gap with an unconnected socket. Unlike `/dev/null`, that
    /// cannot be read, written or reopened as `/dev/stdin`, and a child process finds the descriptor closed too.
    extern "C" fn note_closed() {
        for (descriptor, was_closed) in (0..).zip(&WAS_CLOSED) {
            // SAFETY: it takes no pointers, and changes nothing.
            if unsafe { fcntl(descriptor, F_GETFD) } == -1 {
                was_closed.store(true, Relaxed);
                // SAFETY: it takes no pointers. It gets the lowest free descriptor, which is this one.
                unsafe { socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0) };
            }
        }
    }
}
