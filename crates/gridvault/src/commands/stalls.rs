//! Names a source or a target that does not answer, and gives up on it after `--timeout`.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use gridvault_os::stalls::{unwatched, watched};

use super::console::note;

/// How long a read takes before it is named. It is named again each time that its wait has doubled.
const NAMED_AFTER: Duration = Duration::from_secs(10);

/// Does `work`, which reads or writes the file or the directory at `top`.
pub async fn unless_stalled<T, E: Into<anyhow::Error>>(
    top: &Path,
    timeout: Duration,
    work: impl Future<Output = Result<T, E>>,
) -> anyhow::Result<T> {
    let whole = |path: PathBuf| PathBuf::from_iter(top.components().chain(path.components()));
    let mut named_at = Duration::ZERO;
    let on_wait = |path, waited: Duration| {
        if waited < NAMED_AFTER {
            named_at = Duration::ZERO;
        } else if waited >= 2 * named_at {
            note(format_args!("Waiting for {:?} ({} s so far)", whole(path), waited.as_secs()));
            named_at = waited;
        }
    };
    tokio::select! {
        biased;
        outcome = work => outcome.map_err(Into::into),
        path = gridvault_os::stalls::first_stall(timeout, on_wait) => anyhow::bail!(
            "{:?} has not answered for {} s; mend its mount, leave it out, or raise --timeout",
            whole(path),
            timeout.as_secs()
        ),
    }
}

/// Like [`unless_stalled`], for `work` that blocks on the file system of `path`.
pub async fn touch<T: Send + 'static>(
    path: &Path,
    timeout: Duration,
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let own_path = path.to_owned();
    let work = move || patient_with_a_pipe(&own_path, work);
    unless_stalled(path, timeout, tokio::task::spawn_blocking(|| watched("", work))).await?
}

/// For watched `work` on `path`. A pipe waits for its other end, and for no file system.
pub fn patient_with_a_pipe<T>(path: &Path, work: impl FnOnce() -> T) -> T {
    #[cfg(unix)]
    let is_a_pipe = path.metadata().is_ok_and(|about| std::os::unix::fs::FileTypeExt::is_fifo(&about.file_type()));
    // To look at a pipe there is to connect to it.
    #[cfg(windows)]
    let is_a_pipe = path.to_string_lossy().to_ascii_lowercase().starts_with(r"\\.\pipe\");
    if is_a_pipe { unwatched(work) } else { work() }
}
