//! Whether a backup that has failed midway can read its input again from the first byte.
//!
//! What a pipe has given is gone. To go on with the rest would store a part as if it were the whole.

use std::{
    cell::{Cell, RefCell},
    ffi::OsString,
    fs::File,
    io::{IsTerminal, Seek, SeekFrom},
};

use super::{
    feed::{Feed, has_ended, names_a_pipe},
    producer::Producer,
};
use crate::stdio;

pub struct Rerun {
    /// A job has given this process a stdin with nothing else in it than the configuration.
    is_stdin_spent: bool,
    obstacle: Cell<Option<&'static str>>,
    /// Stdin, if it is a file, and where that began.
    stdin: RefCell<Option<(File, u64)>>,
    /// Whether there is a standby to turn to.
    pub is_possible: bool,
    command: RefCell<Option<Family>>,
}

impl Rerun {
    pub fn new(in_job: bool) -> Self {
        let stdin = stdio::stdin().ok().filter(can_be_read_again);
        let stdin = stdin.and_then(|mut file| file.stream_position().ok().map(|start| (file, start)));
        Self {
            is_stdin_spent: in_job,
            obstacle: Cell::default(),
            stdin: stdin.into(),
            is_possible: false,
            command: RefCell::default(),
        }
    }

    /// Call this before anything of `input` can be lost.
    pub fn note_input(&self, input: &File) {
        if !can_be_read_again(input) {
            self.obstacle.set(Some("a pipe cannot be read again. Run it again, or name the pipe's writer after --"));
        }
    }

    /// Starts the command as [`Producer::start`] does. Only its user can know whether it `is_repeatable`.
    pub fn start(
        &self,
        program: &OsString,
        arguments: &[OsString],
        is_repeatable: bool,
    ) -> anyhow::Result<(File, Producer)> {
        let feed = Feed::of(arguments, self.is_stdin_spent)?;
        if !is_repeatable {
            self.obstacle.set(Some(
                "its command has begun, and a second run may give less. Run it again; if that is always safe, add --rerun",
            ));
            return Producer::start(program, arguments, feed);
        }
        let gives_the_same = |stdin: File| stdin.is_terminal() || can_be_read_again(&stdin) || has_ended(&stdin);
        if !self.is_stdin_spent && !stdio::stdin().map_or(true, gives_the_same) {
            self.obstacle.set(Some(
                "its command may have read the pipe that is stdin. Run it again; if the command reads nothing, add </dev/null",
            ));
        } else if arguments.iter().any(names_a_pipe) {
            self.obstacle.set(Some("its command may have read the pipe that it names. Run it again"));
        }
        match self.is_possible.then(Family::watch).transpose() {
            Ok(family) => *self.command.borrow_mut() = family,
            Err(_) => self.obstacle.set(Some("what its command has started cannot be stopped here. Run it again")),
        }
        Producer::start(program, arguments, feed)
    }

    /// Ends the command, and puts stdin back to where it began. The error says why the input cannot be had again.
    pub async fn prepare(&self) -> Result<(), String> {
        self.obstacle.get().map_or(Ok(()), Err)?;
        if let Some(command) = self.command.take() {
            let ended = tokio::task::spawn_blocking(move || command.stop()).await.unwrap_or_else(|it| Err(it.into()));
            ended.map_err(|why| format!("its command cannot be stopped: {why}"))?;
        }
        let rewound = self.stdin.take().map(|(mut stdin, start)| stdin.seek(SeekFrom::Start(start)));
        rewound.transpose().map(drop).map_err(|why| format!("stdin cannot be read again: {why}"))
    }
}

/// A command, and all that it starts. Any that lived on could take a part of stdin from the next run, or hold its locks.
struct Family {
    /// What this process had before, such as the shell's `>(tee log)`.
    #[cfg(target_os = "linux")]
    strangers: Vec<rustix::process::Pid>,
}

#[cfg(target_os = "linux")]
impl Family {
    /// From now on, a process whose parent ends becomes this one's child.
    fn watch() -> std::io::Result<Self> {
        nix::sys::prctl::set_child_subreaper(true)?;
        Ok(Self { strangers: super::job::offspring::descendants(&[])? })
    }

    fn stop(self) -> std::io::Result<()> {
        use std::time::{Duration, Instant};

        use rustix::process::{Signal, kill_process};
        const GRACE: Duration = Duration::from_secs(20);
        let (living, mut empty_looks) = (|| super::job::offspring::descendants(&self.strangers), 0);
        for signal in [Signal::TERM, Signal::KILL] {
            let (began, mut told) = (Instant::now(), std::collections::HashSet::new());
            while began.elapsed() < GRACE {
                let living = living()?;
                // One look is not one moment, and can miss a process whose parent has just ended.
                empty_looks = if living.is_empty() { empty_looks + 1 } else { 0 };
                if empty_looks == 3 {
                    return Ok(());
                }
                living.into_iter().filter(|pid| told.insert(*pid)).for_each(|pid| _ = kill_process(pid, signal));
                std::thread::sleep(Duration::from_millis(20));
            }
        }
        Err(std::io::Error::other("some of its processes still run"))
    }
}

#[cfg(not(target_os = "linux"))]
impl Family {
    fn watch() -> std::io::Result<Self> {
        Err(std::io::ErrorKind::Unsupported.into())
    }

    fn stop(self) -> std::io::Result<()> {
        Ok(())
    }
}

#[cfg(target_os = "linux")]
fn can_be_read_again(file: &File) -> bool {
    use std::os::unix::fs::{FileTypeExt, MetadataExt};
    let is_null =
        |about: &std::fs::Metadata| about.file_type().is_char_device() && about.rdev() == rustix::fs::makedev(1, 3);
    file.metadata().is_ok_and(|about| about.is_file() || about.file_type().is_block_device() || is_null(&about))
}

#[cfg(not(target_os = "linux"))]
fn can_be_read_again(_: &File) -> bool {
    false
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{io::Write, os::fd::OwnedFd};

    use super::*;

    #[tokio::test]
    async fn no_input_is_read_again_that_would_give_less_than_before() {
        let (reader, mut writer) = std::io::pipe().unwrap();
        let pipe = File::from(OwnedFd::from(reader));
        assert!(!has_ended(&pipe));
        writer.write_all(b"x").unwrap();
        drop(writer);
        assert!(!has_ended(&pipe));
        for (input, is_repeatable) in
            [(pipe, false), (tempfile::tempfile().unwrap(), true), (File::open("/dev/zero").unwrap(), false)]
        {
            let rerun = Rerun { stdin: RefCell::default(), ..Rerun::new(true) };
            rerun.note_input(&input);
            assert_eq!(rerun.prepare().await.is_ok(), is_repeatable);
        }
    }
}
