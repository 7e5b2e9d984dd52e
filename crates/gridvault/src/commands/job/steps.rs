//! Runs a job's steps on Linux, each as a process of its own, and ends them early.

use std::{
    ffi::OsString,
    io,
    process::{ExitStatus, Stdio},
    time::Duration,
};

use anyhow::{Context, anyhow, ensure};
use rustix::process::{Signal, kill_process_group};
use tokio::{
    process::{Child, Command},
    signal::unix::{self, SignalKind},
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{backup::LAST_WORDS_TIMEOUT, claim::Claim, offspring::Offspring};
use crate::{
    commands::{
        console::note,
        producer::{end_with_this_thread, in_a_new_session, inherit},
        signals::unless_ignored,
    },
    units::Span,
};

/// How long a step that has been told to end has before it is killed.
const GRACE: Duration = Duration::from_secs(20);

/// All that it starts gets the `claim`, since a dump may run on when the job is killed, and spoil that of the next run.
pub async fn first_script(text: Option<&str>, claim: &Claim, stop: &mut Stop) -> anyhow::Result<()> {
    let Some(text) = text else { return Ok(()) };
    let mut script = bash(text);
    // LVM's commands would complain of the descriptors.
    inherit(script.env("LVM_SUPPRESS_FD_WARNINGS", "1").as_std_mut(), claim.descriptors());
    let status = stop.wait_for(start(&mut script)?).await?;
    ensure!(status.success(), status);
    Ok(())
}

/// Nothing stops this one, since it undoes what the first has done.
pub async fn last_script(text: Option<&str>, claim: &Claim, stop: &mut Stop) -> anyhow::Result<()> {
    let Some(text) = text else { return Ok(()) };
    let ((mut one, stdout), (mut other, stderr)) = (relay(io::stdout())?, relay(io::stderr())?);
    let mut script = holding(claim, text).stdout(stdout).stderr(stderr).spawn()?;
    let id = script.id().unwrap_or_default();
    let status = loop {
        tokio::select! {
            biased;
            status = script.wait() => break status?,
            () = stop.signalled() => note(format_args!("Waiting for `after` to finish, as process group {id}")),
        }
    };
    let _ = timeout(LAST_WORDS_TIMEOUT, futures::future::join(one.wait(), other.wait())).await;
    ensure!(status.success(), status);
    Ok(())
}

fn bash(script: &str) -> Command {
    let mut bash = Command::new("bash");
    // Without `pipefail`, a dump that fails into `gzip` would count as a success.
    bash.args(["-eo", "pipefail", "-c", script]).stdin(Stdio::null());
    bash
}

/// A script that runs on even if the job is killed.
fn lasting_bash(script: &str) -> Command {
    let mut bash = bash(script);
    in_a_new_session(bash.as_std_mut());
    bash
}

/// A lasting script whose parent keeps the `claim` until it ends, also if the job is killed. The script itself must not get
/// the claim, or a service that it starts would keep the job from ever running again.
fn holding(claim: &Claim, script: &str) -> Command {
    let descriptors = claim.descriptors();
    let close = String::from_iter(descriptors.iter().map(|descriptor| format!(" {descriptor}<&-")));
    // Without `exit`, bash would let its last command take its place.
    let mut parent = lasting_bash(&format!("\"$@\"{close}; exit"));
    let script = bash(script);
    parent.arg("after").arg(script.as_std().get_program()).args(script.as_std().get_args());
    inherit(parent.as_std_mut(), descriptors);
    parent
}

/// A way to `output` that stays open once its terminal or its reader has gone, when a script would end at its next `echo`.
/// It outlives the job if need be, since a service that the script starts may write to it.
fn relay(output: impl Into<Stdio>) -> io::Result<(Child, io::PipeWriter)> {
    let ((reader, writer), mut relay) = (io::pipe()?, lasting_bash("cat || exec cat >/dev/null"));
    Ok((relay.stdin(reader).stdout(output).stderr(Stdio::null()).spawn()?, writer))
}

/// This program's file may have been replaced by an upgrade meanwhile.
pub fn this_program(name: &OsString) -> io::Result<Command> {
    let mut program = Command::new("/proc/self/exe");
    program.arg0(name);
    Ok(program)
}

/// Any text is a script to bash.
pub fn check_script(_: &str) -> anyhow::Result<()> {
    Ok(())
}

/// Each step leads a session, so that it can be ended with all that it has started, and waits for no terminal.
pub fn start(command: &mut Command) -> io::Result<Child> {
    end_with_this_thread(command.as_std_mut());
    in_a_new_session(command.as_std_mut());
    command.spawn()
}

/// What ends a step early.
pub struct Stop {
    signals: Vec<unix::Signal>,
    deadline: Option<Instant>,
}

impl Stop {
    pub fn new(after: Option<Span>) -> io::Result<Self> {
        let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::quit()].into_iter();
        let signals = kinds.map(unix::signal).chain(unless_ignored(SignalKind::hangup()).transpose());
        let deadline = after.and_then(|after| Instant::now().checked_add(after.duration()));
        Ok(Self { signals: signals.collect::<io::Result<_>>()?, deadline })
    }

    async fn signalled(&mut self) {
        futures::future::select_all(self.signals.iter_mut().map(|signal| Box::pin(signal.recv()))).await;
    }

    pub async fn wait_for(&mut self, mut step: Child) -> anyhow::Result<ExitStatus> {
        let mut offspring = Offspring::of(step.id().context("it has no process id")? as i32);
        let deadline = self.deadline;
        let why = tokio::select! {
            biased;
            status = step.wait() => return Ok(status?),
            () = self.signalled() => "it was told to stop",
            () = sleep_until(deadline.unwrap_or(Instant::now())), if deadline.is_some() => "it has run into `stop_after`",
        };
        for signal in [Signal::TERM, Signal::KILL] {
            offspring.groups().into_iter().for_each(|group| _ = kill_process_group(group, signal));
            let all_have_ended = async {
                let _ = step.wait().await;
                while !offspring.groups().is_empty() {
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
