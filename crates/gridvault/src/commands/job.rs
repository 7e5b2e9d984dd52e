//! `gridvault job`: runs the backup that a file describes, with scripts before and after it.
//!
//! The backup is a process of its own. So however it ends, it holds nothing open when the last script runs, and its failure
//! is reported.

use std::{
    ffi::OsString,
    fs::File,
    io,
    path::{Path, PathBuf},
    process::{ExitStatus, Stdio},
    time::Duration,
};

use anyhow::{Context, anyhow, bail, ensure};
use clap::Parser;
use gridvault_tls::read_small_text;
use rustix::process::{Pid, Signal, kill_process_group, test_kill_process_group};
use serde::Deserialize;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader},
    process::{Child, ChildStderr, Command},
    signal::unix::{self, SignalKind},
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{console::note, get::ignores_hangup, producer::end_with_this_thread};
use crate::{Cli, exit::Passed, units::Span};

const MAX_LINE_BYTES: u64 = 64 << 10;
/// How long a step that has been told to end has before it is killed.
const GRACE: Duration = Duration::from_secs(20);
/// How long the backup's last words are awaited. A program that it has started may keep their pipe open.
const LAST_WORDS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// A TOML file with `run`, and perhaps `before`, `after`, `stop_after` and `random_delay`
    file: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Job {
    run: Vec<String>,
    before: Option<String>,
    after: Option<String>,
    stop_after: Option<Span>,
    random_delay: Option<Span>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let unusable = || format!("cannot use the job {}", args.file.display());
    let file = File::open(&args.file).with_context(unusable)?;
    let job = Job::read(&file).with_context(unusable)?;
    let line = job.command_line(&args.file).with_context(unusable)?;
    let Cli { command, grid, .. } = Cli::try_parse_from(&line).with_context(unusable)?;
    let (key, domain) = match &command {
        crate::Command::Client(super::Command::Backup(backup)) => (&backup.key, &backup.domain),
        crate::Command::Client(super::Command::Put(put)) if put.reads_stdin() => {
            bail!("{}: a job has no stdin, so `put` needs a file, or \"--\" and a command", unusable())
        }
        crate::Command::Client(super::Command::Put(put)) => (&put.key, &put.domain),
        _ => bail!("{}: `run` must begin with \"backup\" or \"put\", and then the key", unusable()),
    };
    // A second run would take the first one's snapshot away.
    ensure!(!matches!(file.try_lock(), Err(std::fs::TryLockError::WouldBlock)), "{}: it is still running", unusable());
    sleep(job.random_delay.map_or(Duration::ZERO, |longest| longest.duration().mul_f64(rand::random()))).await;
    domain.connect_for_content(&grid).await?.client.reporting(key, job.run(&line)).await
}

impl Job {
    fn read(file: &File) -> anyhow::Result<Self> {
        Ok(toml::from_str(&read_small_text(file)?)?)
    }

    /// That of this process, with the backup in the place of `job FILE`. So options such as `--secret` are passed on.
    fn command_line(&self, file: &Path) -> anyhow::Result<Vec<OsString>> {
        let mut line = Vec::from_iter(std::env::args_os());
        for own in [file, "job".as_ref()] {
            line.iter().rposition(|word| word == own).map(|place| line.remove(place));
        }
        line.retain(|word| word != "--");
        let [verb, key, rest @ ..] = &self.run[..] else { bail!("`run` needs at least a command and a key") };
        ensure!(!verb.starts_with('-') && !key.starts_with('-'), "in `run`, options come after the key");
        let key = key.replace("{host}", &nix::unistd::gethostname()?.to_string_lossy());
        ensure!(!key.contains(['{', '}', '$', '`']), "no shell reads the key, and only {{host}} is filled in: {key}");
        line.extend([verb, &key].into_iter().chain(rest).map(OsString::from));
        Ok(line)
    }

    async fn run(&self, line: &[OsString]) -> anyhow::Result<()> {
        let mut stop = Stop::new(self.stop_after)?;
        let outcome = async {
            script(self.before.as_deref(), &mut stop).await.context("`before` has failed, so nothing is stored")?;
            back_up(line, &mut stop).await
        };
        let outcome = outcome.await;
        stop.deadline = None;
        let cleaned_up = script(self.after.as_deref(), &mut stop).await;
        match (outcome, cleaned_up) {
            (Ok(()), cleaned_up) => cleaned_up.context("the backup is stored, but `after` has failed"),
            (Err(first), Err(second)) => Err(first.context(format!("`after` has failed ({second}), and before that"))),
            (Err(first), Ok(())) => Err(first),
        }
    }
}

async fn script(text: Option<&str>, stop: &mut Stop) -> anyhow::Result<()> {
    let Some(text) = text else { return Ok(()) };
    // Without `pipefail`, a dump that fails into `gzip` would count as a success.
    let status = stop.wait_for(start(Command::new("bash").args(["-eo", "pipefail", "-c", text]))?).await?;
    ensure!(status.success(), status);
    Ok(())
}

async fn back_up(line: &[OsString], stop: &mut Stop) -> anyhow::Result<()> {
    // The program's file may have been replaced by an upgrade meanwhile.
    let mut backup = start(Command::new("/proc/self/exe").arg0(&line[0]).args(&line[1..]).stderr(Stdio::piped()))?;
    let last_words = tokio::spawn(pass_on(backup.stderr.take().context("it has no stderr")?));
    let status = stop.wait_for(backup).await?;
    let last_words = timeout(LAST_WORDS_TIMEOUT, last_words).await.ok().and_then(Result::ok).flatten();
    let is_printed = last_words.is_some();
    let why = last_words.unwrap_or_else(|| format!("the backup has ended with {status}"));
    ensure!(status.success(), Passed { code: status.code().map_or(1, |code| code as u8), why, is_printed });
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

/// Each step leads a process group, so that it can be ended with all that it has started.
fn start(command: &mut Command) -> io::Result<Child> {
    end_with_this_thread(command.stdin(Stdio::null()).process_group(0).as_std_mut());
    command.spawn()
}

/// What ends a step early.
struct Stop {
    signals: Vec<unix::Signal>,
    deadline: Option<Instant>,
}

impl Stop {
    fn new(after: Option<Span>) -> io::Result<Self> {
        let kinds = [SignalKind::interrupt(), SignalKind::terminate()].into_iter();
        let signals = kinds.chain((!ignores_hangup()).then(SignalKind::hangup)).map(unix::signal);
        let deadline = after.and_then(|after| Instant::now().checked_add(after.duration()));
        Ok(Self { signals: signals.collect::<io::Result<_>>()?, deadline })
    }

    async fn wait_for(&mut self, mut step: Child) -> anyhow::Result<ExitStatus> {
        let group = step.id().and_then(|id| Pid::from_raw(id as i32)).context("it has no process id")?;
        let signalled = futures::future::select_all(self.signals.iter_mut().map(|signal| Box::pin(signal.recv())));
        let why = tokio::select! {
            biased;
            status = step.wait() => return Ok(status?),
            _ = signalled => "it was told to stop",
            () = sleep_until(self.deadline.unwrap_or(Instant::now())), if self.deadline.is_some() => "it has run into `stop_after`",
        };
        for signal in [Signal::TERM, Signal::KILL] {
            let _ = kill_process_group(group, signal);
            let all_have_ended = async {
                let _ = step.wait().await;
                while test_kill_process_group(group).is_ok() {
                    sleep(Duration::from_millis(50)).await;
                }
            };
            if timeout(GRACE, all_have_ended).await.is_ok() {
                break;
            }
        }
        Err(anyhow!(why))
    }
}
