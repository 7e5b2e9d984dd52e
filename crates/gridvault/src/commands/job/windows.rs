//! Runs a job's steps on Windows, each as a process of its own, and ends them early.

use std::{
    env,
    ffi::OsString,
    fs::File,
    io,
    os::windows::io::{BorrowedHandle, OwnedHandle},
    path::{Path, PathBuf},
    pin::Pin,
    process::{ExitStatus, Stdio},
};

use anyhow::{Context, anyhow, ensure};
use futures::FutureExt;
use gridvault_windows::processes::{Family, claim};
use tokio::{
    process::{Child, Command},
    time::{Instant, sleep_until},
};
use xxhash_rust::xxh3::xxh3_64;

use super::lines::commands;
use crate::{commands::signals::interruption, units::Span};

/// Ctrl-C does not reach such a process.
const CREATE_NEW_PROCESS_GROUP: u32 = 0x200;

/// Keeps two runs of one job apart. The steps need none, since they end with the job.
pub struct Claim {
    _name: OwnedHandle,
}

impl Claim {
    pub fn new(_: File, path: &Path) -> anyhow::Result<Self> {
        let path = std::fs::canonicalize(path)?.to_string_lossy().to_lowercase();
        let name = claim(&format!("gridvault-job-{:016x}", xxh3_64(path.as_bytes())))?;
        Ok(Self { _name: name.context("it is still running")? })
    }
}

pub fn check_script(text: &str) -> anyhow::Result<()> {
    commands(text).map(drop)
}

pub async fn first_script(text: Option<&str>, _: &Claim, stop: &mut Stop) -> anyhow::Result<()> {
    for line in commands(text.unwrap_or_default())? {
        let status = stop.wait_for(start(&mut shell(line)?)?).await?;
        ensure!(status.success(), status);
    }
    Ok(())
}

/// Only the end of the job stops this one, since it undoes what the first has done.
pub async fn last_script(text: Option<&str>, claim: &Claim, _: &mut Stop) -> anyhow::Result<()> {
    first_script(text, claim, &mut Stop { signal: Box::pin(std::future::pending()), deadline: None }).await
}

fn shell(line: &str) -> anyhow::Result<Command> {
    let windows = PathBuf::from(env::var_os("SystemRoot").context("SystemRoot is not set")?);
    let mut shell = Command::new(windows.join(r"System32\cmd.exe"));
    shell.raw_arg(format!("/d /s /c \"{line}\"")).stdin(Stdio::null());
    Ok(shell)
}

pub fn this_program(_: &OsString) -> io::Result<Command> {
    env::current_exe().map(Command::new)
}

pub fn start(command: &mut Command) -> io::Result<Child> {
    command.creation_flags(CREATE_NEW_PROCESS_GROUP).kill_on_drop(true).spawn()
}

/// What ends a step early.
pub struct Stop {
    signal: Pin<Box<dyn Future<Output = anyhow::Error>>>,
    deadline: Option<Instant>,
}

impl Stop {
    pub fn new(after: Option<Span>) -> io::Result<Self> {
        let deadline = after.and_then(|after| Instant::now().checked_add(after.duration()));
        Ok(Self { signal: Box::pin(interruption()?.fuse()), deadline })
    }

    pub async fn wait_for(&mut self, mut step: Child) -> anyhow::Result<ExitStatus> {
        // SAFETY: the handle is open for as long as the step has not been waited for.
        #[allow(unsafe_code)]
        let family = Family::of(unsafe { BorrowedHandle::borrow_raw(step.raw_handle().context("it has no process")?) });
        // A process that has ended joins nothing.
        let family = match (family, step.try_wait()?) {
            (Err(_), Some(status)) => return Ok(status),
            (family, _) => family?,
        };
        let deadline = self.deadline;
        let why = tokio::select! {
            biased;
            // A service that it has started runs on.
            status = step.wait() => return Ok(family.release().and(status)?),
            _ = &mut self.signal => "it was told to stop",
            () = sleep_until(deadline.unwrap_or(Instant::now())), if deadline.is_some() => "it has run into `stop_after`",
        };
        family.kill()?;
        step.wait().await?;
        Err(anyhow!(why))
    }
}
