//! Lets a command clean up when it is told to end.

use std::io;

use anyhow::anyhow;
#[cfg(unix)]
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Catches the signals from now on. The future gives the first of them as an error.
#[cfg(unix)]
pub fn interruption() -> io::Result<impl Future<Output = anyhow::Error>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let (mut interrupt, mut hangup) = (unless_ignored(SignalKind::interrupt())?, unless_ignored(SignalKind::hangup())?);
    Ok(async move {
        tokio::select! {
            Some(()) = async { interrupt.as_mut()?.recv().await } => anyhow!("interrupted"),
            _ = terminate.recv() => anyhow!("terminated"),
            Some(()) = async { hangup.as_mut()?.recv().await } => anyhow!("hung up"),
        }
    })
}

#[cfg(windows)]
pub fn interruption() -> io::Result<impl Future<Output = anyhow::Error>> {
    use tokio::signal::windows::{ctrl_break, ctrl_c, ctrl_close, ctrl_shutdown};
    let (mut interrupt, mut pause, mut close, mut shutdown) =
        (ctrl_c()?, ctrl_break()?, ctrl_close()?, ctrl_shutdown()?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => anyhow!("interrupted"),
            _ = pause.recv() => anyhow!("interrupted"),
            _ = close.recv() => anyhow!("hung up"),
            _ = shutdown.recv() => anyhow!("terminated"),
        }
    })
}

/// `None` if this process was started with the signal ignored, as by `nohup`. To catch it would undo that.
#[cfg(unix)]
pub fn unless_ignored(kind: SignalKind) -> io::Result<Option<Signal>> {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| u128::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (kind.as_raw_value() - 1) & 1 == 0).then(|| signal(kind)).transpose()
}
