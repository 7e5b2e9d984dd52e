//! Starts, identifies and stops background processes that outlive the command that started them.

use std::{
    ffi::{OsStr, OsString},
    fs::{self, File},
    io,
    os::unix::process::CommandExt,
    path::Path,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde::{Deserialize, Serialize};

/// Identifies one process. A pid alone may have been reused, so the boot id and the start time are kept too.
#[derive(Serialize, Deserialize)]
pub struct Process {
    pid: i32,
    boot: String,
    started_ticks: u64,
}

#[derive(PartialEq)]
enum Life {
    /// Alive, though perhaps frozen by SIGSTOP.
    Running,
    /// Killed, but it may still hold its ports and its locks.
    Dying,
    Gone,
}

impl Process {
    /// Starts `command`, a program and its arguments, with its output going to the end of `log`.
    pub fn spawn(command: &[OsString], working_folder: &Path, log: &Path) -> anyhow::Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        let mut detach = Command::new(std::env::current_exe()?);
        detach.args(["local", "detach", "--"]).args(command).current_dir(working_folder);
        let pid = detach.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?.id().try_into()?;
        Ok(Self { pid, boot: boot(), started_ticks: Stat::of(pid).context("cannot read /proc")?.started_ticks })
    }

    pub fn pid(&self) -> i32 {
        self.pid
    }

    pub fn is_running(&self) -> bool {
        self.life() == Life::Running
    }

    pub fn is_dying(&self) -> bool {
        self.life() == Life::Dying
    }

    fn life(&self) -> Life {
        match Stat::of(self.pid).filter(|stat| stat.started_ticks == self.started_ticks && boot() == self.boot) {
            None | Some(Stat { zombie: true, threads: ..=1, .. }) => Life::Gone,
            Some(stat) if stat.zombie || self.has_been_killed() => Life::Dying,
            Some(_) => Life::Running,
        }
    }

    fn has_been_killed(&self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).unwrap_or_default();
        let pending =
            status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
        pending.is_some_and(|signals| signals & 1 << (Signal::SIGKILL as u32 - 1) != 0)
    }

    fn signal(&self, signal: Signal) {
        if self.is_running() {
            // The result is ignored: callers check whether the process has ended.
            let _ = kill(Pid::from_raw(self.pid), signal);
        }
    }
}

/// From `/proc/PID/stat`.
struct Stat {
    zombie: bool,
    threads: u64,
    started_ticks: u64,
}

impl Stat {
    fn of(pid: i32) -> Option<Self> {
        let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // Skip the process's name, which is in parentheses and may hold any character.
        let fields: Vec<&str> = text.rsplit_once(')')?.1.split_whitespace().collect();
        let number = |index: usize| fields.get(index)?.parse().ok();
        Some(Self { zombie: matches!(*fields.first()?, "Z" | "X"), threads: number(17)?, started_ticks: number(19)? })
    }
}

fn boot() -> String {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default().trim().into()
}

/// Leaves the caller's terminal, closes inherited descriptors, and executes `program`. Returns only on failure.
///
/// This is a separate subcommand because doing it between fork and exec would need unsafe code.
pub fn detach(program: &OsStr, arguments: &[OsString]) -> io::Error {
    let _ = nix::unistd::setsid();
    let entries = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let descriptors: Vec<i32> = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
    for inherited in descriptors.into_iter().filter(|&descriptor| descriptor > 2) {
        let _ = nix::unistd::close(inherited);
    }
    let error = Command::new(program).args(arguments).exec();
    io::Error::new(error.kind(), format!("cannot run {}: {error}", program.display()))
}

pub fn stop(processes: &[&Process]) -> anyhow::Result<()> {
    // A frozen process acts on SIGTERM only after SIGCONT.
    for process in processes {
        process.signal(Signal::SIGTERM);
        process.signal(Signal::SIGCONT);
    }
    wait_until_gone(processes, Duration::from_secs(2));
    processes.iter().for_each(|process| process.signal(Signal::SIGKILL));
    ensure!(wait_until_gone(processes, Duration::from_secs(60)), "some processes will not end; is a disk stuck?");
    Ok(())
}

/// Returns whether all the processes ended in time.
pub fn wait_until_gone(processes: &[&Process], timeout: Duration) -> bool {
    let started = Instant::now();
    while processes.iter().any(|process| process.life() != Life::Gone) {
        if started.elapsed() > timeout {
            return false;
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_zombie_nor_a_later_owner_of_the_pid_is_running() {
        let mut child = Command::new("sleep").arg("600").spawn().unwrap();
        let pid = child.id() as i32;
        let process = Process { pid, boot: boot(), started_ticks: Stat::of(pid).unwrap().started_ticks };
        assert!(process.is_running());
        assert!(!Process { pid, boot: boot(), started_ticks: process.started_ticks - 1 }.is_running());
        process.signal(Signal::SIGSTOP);
        stop(&[&process]).unwrap();
        assert!(Stat::of(pid).unwrap().zombie && !process.is_running());
        child.wait().unwrap();
    }
}
