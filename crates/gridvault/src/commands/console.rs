//! Terminal output for the commands: results on stdout, and progress bars and summaries on stderr.

use std::{
    fmt::Display,
    fs::File,
    io::{self, IsTerminal, Write},
    sync::{LazyLock, Mutex},
    time::{Duration, Instant},
};

use anyhow::Context;
use bytesize::ByteSize;
use gridvault_api::{Key, Root};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::stdio;

const REDRAW_EVERY: Duration = Duration::from_millis(100);

/// Prints a line of the result. Returns false if the reader has closed the pipe, as `head` does, which is no error.
pub fn print(line: impl Display) -> anyhow::Result<bool> {
    static STDOUT: LazyLock<io::Result<File>> = LazyLock::new(stdio::stdout);
    let mut stdout = STDOUT.as_ref().context("cannot write to stdout")?;
    let line = format!("{line}\n");
    // A console of Windows takes UTF-16, which the standard library sees to.
    let is_a_console = cfg!(windows) && stdout.is_terminal();
    match if is_a_console { io::stdout().write_all(line.as_bytes()) } else { stdout.write_all(line.as_bytes()) } {
        Ok(()) => Ok(true),
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
        Err(error) => Err(error).context("cannot write to stdout"),
    }
}

/// If stdout is a file, makes it readable by its owner only. Call this before printing a secret.
#[cfg(windows)]
pub fn keep_stdout_private() {
    let is_open = |file: &File| !gridvault_windows::security::is_private(file).unwrap_or(false);
    if stdio::stdout().is_ok_and(|file| gridvault_os::About::of(&file).is_ok_and(|it| it.is_file) && is_open(&file)) {
        note("Others may be able to read this secret, unless its file lies in a folder of your own.");
    }
}

#[cfg(unix)]
pub fn keep_stdout_private() {
    use std::os::unix::fs::PermissionsExt;
    if let Ok(file) = stdio::stdout()
        && file.metadata().is_ok_and(|about| about.is_file())
        && let Err(error) = file.set_permissions(std::fs::Permissions::from_mode(0o600))
    {
        note(format_args!("Others may be able to read this secret: {error}"));
    }
}

/// Prints a line that is not part of the result to stderr. A failure to write is ignored.
pub fn note(line: impl Display) {
    // In one call, so that commands which share a log do not mix their lines.
    let _ = io::stderr().write_all(format!("{line}\n").as_bytes());
}

/// Says what the command is waiting for: first after a few seconds, and then less and less often.
pub fn waiting(why: &dyn Display, waited: Duration) {
    const FIRST_AFTER: Duration = Duration::from_secs(3);
    const LONGEST_GAP: Duration = Duration::from_secs(60);
    // Shared by the whole process, because many requests of one command may be waiting at once.
    static LAST_SAID: Mutex<Option<Instant>> = Mutex::new(None);
    let Ok(mut last_said) = LAST_SAID.lock() else { return };
    let gap = (waited / 2).clamp(FIRST_AFTER, LONGEST_GAP);
    if waited >= FIRST_AFTER && last_said.is_none_or(|said| said.elapsed() >= gap) {
        *last_said = Some(Instant::now());
        let wipe_bar = if io::stderr().is_terminal() { "\r\x1b[K" } else { "" };
        note(format_args!("{wipe_bar}Waiting for the grid ({} s so far): {why}", waited.as_secs()));
    }
}

pub fn size(bytes: u64) -> String {
    ByteSize(bytes).display().iec().to_string()
}

/// Such as `3.2 GiB in 4.0 s (819.2 MiB/s)`.
pub fn pace(bytes: u64, time: Duration) -> String {
    let seconds = time.as_secs_f64();
    format!("{} in {seconds:.1} s ({}/s)", size(bytes), size((bytes as f64 / seconds.max(1e-3)) as u64))
}

/// What a restore's summary adds for the bytes that it did not have to fetch.
pub fn found(bytes: u64) -> String {
    if bytes == 0 { String::new() } else { format!(", of which {} was there already", size(bytes)) }
}

/// Such as `1 node` and `2 nodes`.
pub fn count(number: usize, thing: &str) -> String {
    format!("{number} {thing}{}", if number == 1 { "" } else { "s" })
}

/// Escapes control characters. Any client may have chosen the key, so it must not be able to control the terminal or to
/// look like a second line.
pub fn shown(key: &Key) -> String {
    escaped(key.as_str())
}

pub fn escaped(text: &str) -> String {
    let shown = |c: char| if c.is_control() { c.escape_default().to_string() } else { c.to_string() };
    text.chars().map(shown).collect()
}

pub fn named(root: &Root) -> String {
    let flaw = match (root.is_incomplete(), root.facts.doubt) {
        (true, _) => " (incomplete)",
        (false, Some(_)) => " (distrusted)",
        (false, None) => "",
    };
    format!("{} version {}{flaw}", shown(&root.key), root.version)
}

/// A progress bar. It is drawn only on a terminal, and is erased when dropped.
pub fn bar(total_bytes: Option<u64>) -> ProgressBar {
    match total_bytes {
        Some(total) => {
            styled(ProgressBar::new(total), "{bar:30} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left {msg}")
        }
        None => styled(ProgressBar::no_length(), "{spinner} {bytes}, {bytes_per_sec} {msg}"),
    }
}

pub fn spinner() -> ProgressBar {
    styled(ProgressBar::no_length(), "{spinner} {elapsed} {wide_msg}")
}

fn styled(bar: ProgressBar, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).unwrap_or_else(|_| ProgressStyle::default_bar());
    bar.with_style(style).with_finish(ProgressFinish::AndClear)
}

/// Keeps `bar` up to date until `work` is done.
pub async fn showing<T>(bar: ProgressBar, update: impl Fn(&ProgressBar), work: impl Future<Output = T>) -> T {
    let mut work = std::pin::pin!(work);
    while !bar.is_hidden() {
        match tokio::time::timeout(REDRAW_EVERY, &mut work).await {
            Ok(outcome) => return outcome,
            Err(_) => update(&bar),
        }
    }
    work.await
}

/// Lines up the columns: those named in `numeric` to the right, the others to the left.
pub fn table(rows: &[Vec<String>], numeric: &[usize]) -> String {
    let width = |column| rows.iter().filter_map(|row| row.get(column)).map(|cell: &String| cell.chars().count()).max();
    let widths: Vec<usize> = (0..).map_while(width).collect();
    let line = |row: &Vec<String>| {
        let cells = row.iter().zip(&widths).enumerate().map(|(column, (cell, &width))| {
            if numeric.contains(&column) { format!("{cell:>width$}") } else { format!("{cell:width$}") }
        });
        cells.collect::<Vec<_>>().join("  ").trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

/// Enlarges a pipe's buffer, because at the default 64 KiB the time goes into waking the reader and the writer. Returns
/// false if `file` is not a pipe, or cannot be enlarged.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn widen_pipe(file: &File) -> bool {
    #[cfg(target_os = "linux")]
    return nix::fcntl::fcntl(file, nix::fcntl::FcntlArg::F_SETPIPE_SZ(1 << 20)).is_ok();
    #[cfg(not(target_os = "linux"))]
    false
}

/// Whoever asks for the newest version has not chosen it, and may not know that it can be cut short.
pub fn warn_if_unproved(newest: &Root) {
    if newest.facts.is_unproved {
        note(format_args!(
            "warning: {} is unproved, as when it came from a pipe, so it may lack data; `gridvault ls --versions` shows the \
             older ones",
            named(newest)
        ));
    }
}
