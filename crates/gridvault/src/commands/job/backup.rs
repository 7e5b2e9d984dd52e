//! Runs a job's backup as a process of its own, and passes on what it says.

use std::{ffi::OsString, process::Stdio, time::Duration};

use anyhow::{Context, ensure};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    process::ChildStderr,
    time::timeout,
};

use super::steps::{Stop, start, this_program};
use crate::{commands::console::note, exit::Passed};

const MAX_LINE_BYTES: u64 = 64 << 10;
/// How long a step's last words are awaited. A program that it has started may keep their pipe open.
pub const LAST_WORDS_TIMEOUT: Duration = Duration::from_secs(2);

/// `inputs` are what the backup reads from its stdin, in place of its configuration and its secret.
pub async fn back_up(line: &[OsString], inputs: String, stop: &mut Stop) -> anyhow::Result<()> {
    let mut program = this_program(&line[0])?;
    program.arg("--in-job").args(&line[1..]);
    let mut backup = start(program.stdin(Stdio::piped()).stderr(Stdio::piped()))?;
    let mut stdin = backup.stdin.take().context("it has no stdin")?;
    tokio::spawn(async move { stdin.write_all(inputs.as_bytes()).await });
    let last_words = tokio::spawn(pass_on(backup.stderr.take().context("it has no stderr")?));
    let status = stop.wait_for(backup).await?;
    let last_words = timeout(LAST_WORDS_TIMEOUT, last_words).await.ok().and_then(Result::ok).flatten();
    let is_printed = last_words.is_some();
    let why = last_words.unwrap_or_else(|| format!("the backup has ended with {status}"));
    ensure!(
        status.success(),
        Passed { code: status.code().and_then(|code| code.try_into().ok()).unwrap_or(1), why, is_printed }
    );
    Ok(())
}

/// Copies the backup's messages, and returns the one that says why it has failed.
async fn pass_on(stderr: ChildStderr) -> Option<String> {
    let (mut stderr, mut line, mut why) = (BufReader::new(stderr), Vec::new(), None);
    while (&mut stderr).take(MAX_LINE_BYTES).read_until(b'\n', &mut line).await.is_ok_and(|bytes| bytes > 0) {
        let text = String::from_utf8_lossy(line.trim_ascii_end());
        note(format_args!("{text}"));
        why = text.strip_prefix("gridvault: ").map(String::from).or(why);
        line.clear();
    }
    why
}
