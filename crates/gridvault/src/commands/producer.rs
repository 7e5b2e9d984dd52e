//! The command of `put KEY -- COMMAND`, whose output is a backup only if the command succeeds.
//!
//! No signal is caught. One that ends this process, such as Ctrl-C, leaves no root behind, and ends the command too.

use std::{
    ffi::OsString,
    fs::File,
    io,
    os::fd::OwnedFd,
    process::{Child, Command},
};

use anyhow::Context;

pub struct Producer {
    name: String,
    child: Child,
}

impl Producer {
    /// Also returns the command's stdout. Its stdin and stderr are ours. Call it on the main thread: the command is
    /// ended when the calling thread is.
    pub fn start(program: &OsString, arguments: &[OsString]) -> anyhow::Result<(File, Self)> {
        let (name, (output, writer)) = (program.display().to_string(), io::pipe()?);
        let mut command = Command::new(program);
        end_with_this_thread(command.args(arguments).stdout(writer));
        let child = command.spawn().with_context(|| format!("cannot run {name}"))?;
        Ok((OwnedFd::from(output).into(), Self { name, child }))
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

/// Or a dump that nobody reads would keep its locks until it next wrote something.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn end_with_this_thread(command: &mut Command) {
    use std::os::unix::process::CommandExt;

    use nix::sys::{prctl::set_pdeathsig, signal::Signal};
    // SAFETY: it makes one system call, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(|| Ok(set_pdeathsig(Signal::SIGTERM)?)) };
}

#[cfg(not(target_os = "linux"))]
fn end_with_this_thread(_: &mut Command) {}
