//! Whether the command of `put KEY -- COMMAND` may have taken a cut pipe for the end of its input.
//!
//! In `dump | gridvault put KEY -- gzip`, gzip exits 0 however the dump has ended. But cron, ssh and `while read` give a pipe
//! to commands that read none. So nothing stands between the command and the pipe: one that still has a byte or a writer when
//! the command is done has not shown it an end.

use std::{ffi::OsString, fs::File, io, process::Stdio, sync::Arc, time::SystemTime};

use futures::future::BoxFuture;
use gridvault_client::LastCheck;
use gridvault_os::About;

use crate::stdio;

/// What a command can read.
#[derive(Debug)]
pub struct Feed {
    stdin: Stdin,
    names_a_pipe: bool,
}

#[derive(Debug)]
enum Stdin {
    Harmless,
    Pipe(File),
    /// A pipe had ended before the command began, as when a dump cannot even connect. The command gets this empty file in its
    /// place, whose time of access tells whether it has tried to read.
    StandIn(File),
}

impl Feed {
    /// Call this before the command starts. A job has given this process a stdin that `is_spent`.
    pub fn of(arguments: &[OsString], is_spent: bool) -> io::Result<Self> {
        let stdin = match stdio::stdin().ok().filter(|it| !is_spent && About::of(it).is_ok_and(|about| about.is_pipe)) {
            None => Stdin::Harmless,
            Some(pipe) if ends_at_once(&pipe) => stand_in_for(&pipe)?.map_or(Stdin::Harmless, Stdin::StandIn),
            Some(pipe) => Stdin::Pipe(pipe),
        };
        Ok(Self { stdin, names_a_pipe: arguments.iter().any(names_a_pipe) })
    }

    pub fn stdin(&self) -> io::Result<Stdio> {
        match &self.stdin {
            Stdin::StandIn(file) => Ok(file.try_clone()?.into()),
            Stdin::Harmless | Stdin::Pipe(_) => Ok(Stdio::inherit()),
        }
    }
}

impl LastCheck for Feed {
    fn run(self: Arc<Self>) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(async { Ok(()) })
    }

    fn is_proved(&self) -> bool {
        let has_seen_no_end = match &self.stdin {
            Stdin::Harmless => true,
            Stdin::Pipe(pipe) => !has_ended(pipe),
            Stdin::StandIn(file) => file.metadata().and_then(|it| it.accessed()).ok() == Some(SystemTime::UNIX_EPOCH),
        };
        has_seen_no_end && !self.names_a_pipe
    }
}

/// Whether a pipe or a socket is empty, and has no writer.
#[cfg(target_os = "linux")]
pub fn has_ended(pipe: &File) -> bool {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    let mut polled = [PollFd::new(pipe, PollFlags::RDHUP)];
    let is_hung_up = rustix::io::retry_on_intr(|| poll(&mut polled, Some(&Timespec::default()))) == Ok(1);
    is_hung_up && rustix::io::ioctl_fionread(pipe) == Ok(0)
}

/// A program that starts this one with a pipe which it does not use may close that only a moment later.
#[cfg(target_os = "linux")]
fn ends_at_once(pipe: &File) -> bool {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    const GRACE: Timespec = Timespec { tv_sec: 0, tv_nsec: 500_000_000 };
    let _ = poll(&mut [PollFd::new(pipe, PollFlags::IN | PollFlags::RDHUP)], Some(&GRACE));
    has_ended(pipe)
}

/// `None` for the pipe with which cron or sshd has begun the session. No dump has failed to fill that one, and a command such as
/// ssh reads it unasked.
#[cfg(target_os = "linux")]
fn stand_in_for(pipe: &File) -> io::Result<Option<File>> {
    // The id is 0 if the session began outside this process's namespace, which rustix cannot express.
    let session = nix::unistd::getsid(None)?;
    if is_the_same(&pipe.metadata()?, &format!("/proc/{session}/fd/0")) && !is_begun_within_another(session) {
        return Ok(None);
    }
    let file = File::from(rustix::fs::memfd_create("stdin", rustix::fs::MemfdFlags::CLOEXEC)?);
    file.set_times(std::fs::FileTimes::new().set_accessed(SystemTime::UNIX_EPOCH))?;
    Ok(Some(file))
}

/// As by `dump | su -c` or `dump | setsid`, which pass their own stdin on. Another user's descriptors cannot be seen, but the
/// names of its programs can.
#[cfg(target_os = "linux")]
fn is_begun_within_another(session: nix::unistd::Pid) -> bool {
    const PASS_IT_ON: [&str; 10] = ["su", "runuser", "sudo", "setsid", "sh", "ash", "bash", "dash", "ksh", "zsh"];
    let status = std::fs::read_to_string(format!("/proc/{session}/status")).unwrap_or_default();
    let parent = status.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap_or_default().trim();
    let program = std::fs::read_to_string(format!("/proc/{parent}/comm"));
    let has_the_same_stdin = |own| is_the_same(&own, &format!("/proc/{parent}/fd/0"));
    program.map_or(true, |it| PASS_IT_ON.contains(&it.trim()))
        || std::fs::metadata("/dev/stdin").is_ok_and(has_the_same_stdin)
}

#[cfg(target_os = "linux")]
fn is_the_same(about: &std::fs::Metadata, path: &str) -> bool {
    use std::os::unix::fs::MetadataExt;
    std::fs::metadata(path).is_ok_and(|other| (about.dev(), about.ino()) == (other.dev(), other.ino()))
}

/// As the shell's `<(...)` does, also after an option's `=`. `>(...)` and `/dev/stdout` are no inputs.
#[cfg(target_os = "linux")]
pub fn names_a_pipe(argument: &OsString) -> bool {
    use std::os::unix::fs::{FileTypeExt, MetadataExt};
    let text = argument.to_string_lossy();
    let paths = [text.split_once('=').map_or(&*text, |(_, value)| value).as_ref(), argument.as_os_str()];
    let is_an_output =
        |about: &std::fs::Metadata| ["/dev/stdout", "/dev/stderr"].iter().any(|it| is_the_same(about, it));
    paths.iter().any(|path| {
        // A descriptor's link has the mode with which that was opened.
        std::fs::metadata(path).is_ok_and(|about| about.file_type().is_fifo() && !is_an_output(&about))
            && std::fs::symlink_metadata(path).is_ok_and(|link| link.mode() & 0o444 != 0)
    })
}

#[cfg(windows)]
pub use gridvault_windows::files::{pipe_has_ended as ends_at_once, pipe_has_ended as has_ended};

#[cfg(windows)]
fn stand_in_for(_: &File) -> io::Result<Option<File>> {
    Ok(None)
}

#[cfg(windows)]
pub fn names_a_pipe(argument: &OsString) -> bool {
    argument.to_string_lossy().contains(r"\\.\pipe\")
}
