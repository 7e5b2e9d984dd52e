//! Runs the command of `put KEY -- COMMAND`, whose output becomes a backup only if the command succeeds.
//!
//! No signal is caught. A signal that ends this process, such as Ctrl-C, leaves no root behind and ends the command
//! too.

#[cfg(unix)]
use std::os::fd::{BorrowedFd, OwnedFd as Owned, RawFd};
#[cfg(windows)]
use std::os::windows::io::OwnedHandle as Owned;
use std::{
    ffi::OsString,
    fs::File,
    io,
    process::{Child, Command},
    sync::Arc,
};

use anyhow::Context;

use super::feed::Feed;

pub struct Producer {
    name: String,
    child: Child,
    pub feed: Arc<Feed>,
}

impl Producer {
    /// Starts the command, and returns its stdout too. It inherits our stdin and stderr. Call this on the main thread,
    /// because the command is terminated when the calling thread ends.
    pub fn start(program: &OsString, arguments: &[OsString], feed: Feed) -> anyhow::Result<(File, Self)> {
        let (name, (output, writer)) = (program.display().to_string(), io::pipe()?);
        let mut command = Command::new(program);
        end_with_this_thread(command.args(arguments).stdin(feed.stdin()?).stdout(writer));
        let child = command.spawn().with_context(|| format!("cannot run {name}"))?;
        Ok((Owned::from(output).into(), Self { name, child, feed: feed.into() }))
    }

    /// Waits for the command to end, and fails unless it has exited 0.
    pub fn finish(mut self) -> io::Result<()> {
        match self.child.wait()? {
            status if status.success() => Ok(()),
            status => {
                Err(io::Error::other(format!("{} failed ({status}), so nothing is stored or deleted", self.name)))
            }
        }
    }
}

/// Has the kernel send SIGTERM to the command when this thread ends. Otherwise a database dump that nobody reads would
/// keep its locks until its next write.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub fn end_with_this_thread(command: &mut Command) {
    use std::os::unix::process::CommandExt;

    use nix::sys::{prctl::set_pdeathsig, signal::Signal};
    // SAFETY: it makes one system call, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(|| Ok(set_pdeathsig(Signal::SIGTERM)?)) };
}

#[cfg(not(target_os = "linux"))]
pub fn end_with_this_thread(_: &mut Command) {}

/// The command then leads a process group, and has no controlling terminal.
#[cfg(unix)]
#[allow(unsafe_code)]
pub fn in_a_new_session(command: &mut Command) {
    use std::os::unix::process::CommandExt;
    // SAFETY: it makes one system call, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
}

/// The command then has these descriptors too. They must stay open until it has been spawned.
#[cfg(unix)]
#[allow(unsafe_code)]
pub fn inherit(command: &mut Command, descriptors: Vec<RawFd>) {
    use std::os::unix::process::CommandExt;

    use rustix::io::{FdFlags, fcntl_setfd};
    // SAFETY: the descriptors are open. It makes one system call for each, and neither allocates nor takes a lock.
    unsafe {
        command.pre_exec(move || {
            Ok(descriptors.iter().try_for_each(|&it| fcntl_setfd(BorrowedFd::borrow_raw(it), FdFlags::empty()))?)
        })
    };
}
