//! Lets a command clean up when it is told to end.

use std::{fs, io};

use anyhow::anyhow;
use tokio::signal::unix::{SignalKind, signal};

/// Catches the signals from now on. The future gives the first of them as an error.
pub fn interruption() -> io::Result<impl Future<Output = anyhow::Error>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    // Catching the hangup would undo `nohup`, which has it ignored.
    let mut hangup = (!ignores_hangup()).then(|| signal(SignalKind::hangup())).transpose()?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => anyhow!("interrupted"),
            _ = terminate.recv() => anyhow!("terminated"),
            Some(()) = async { hangup.as_mut()?.recv().await } => anyhow!("hung up"),
        }
    })
}

/// Whether this process was started with SIGHUP ignored. The kernel's mask has that signal in its lowest bit.
pub fn ignores_hangup() -> bool {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| u128::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    mask.is_none_or(|mask| mask & 1 == 1)
}
