//! One run of the `gridvault` command.

use std::{
    fs,
    io::{self, Read, Write},
    path::Path,
    process::{self, Child, Stdio},
    thread,
    time::{Duration, Instant},
};

use serde_json::Value;

use super::{BINARY, TIMEOUT};

pub struct Command(process::Command);

pub struct Outcome {
    line: String,
    /// `None` after a signal.
    pub code: Option<i32>,
    pub stdout: Vec<u8>,
    pub stderr: String,
    pub peak_memory_bytes: u64,
}

impl Command {
    pub(super) fn new(line: &str, config: &Path, folder: &Path) -> Self {
        Self::of(BINARY, line.split_whitespace(), config, folder)
    }

    /// A line for `sh`, in which `gridvault` is the program under test.
    pub(super) fn shell(line: &str, config: &Path, folder: &Path) -> Self {
        let script = format!(r#"PATH=$(dirname "$0"):$PATH; {line}"#);
        Self::of("sh", ["-c", &script, BINARY], config, folder)
    }

    fn of<'a>(program: &str, arguments: impl IntoIterator<Item = &'a str>, config: &Path, folder: &Path) -> Self {
        let mut command = process::Command::new(program);
        command.args(arguments).env("GRIDVAULT_CONFIG", config).current_dir(folder);
        command.env("XDG_CACHE_HOME", folder.join("grid/cache"));
        command.env("XDG_STATE_HOME", Path::new(env!("CARGO_TARGET_TMPDIR")).join("state"));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        Self(command)
    }

    /// One that is not a word.
    pub fn argument(mut self, argument: &str) -> Self {
        self.0.arg(argument);
        self
    }

    pub fn writing_to(mut self, stdout: impl Into<Stdio>) -> Self {
        self.0.stdout(stdout);
        self
    }

    pub fn logging_to(mut self, stderr: impl Into<Stdio>) -> Self {
        self.0.stderr(stderr);
        self
    }

    pub fn spawn(mut self) -> Child {
        self.0.spawn().unwrap()
    }

    /// Its input is empty, and no pipe.
    pub fn run(mut self) -> Outcome {
        self.0.stdin(Stdio::null());
        self.feed(io::empty())
    }

    pub fn feed(self, input: impl Read + Send) -> Outcome {
        let mut stdout = Vec::new();
        let outcome = self.pipe(input, &mut stdout);
        Outcome { stdout, ..outcome }
    }

    pub fn pipe(self, input: impl Read + Send, output: &mut (impl Write + Send)) -> Outcome {
        let line = format!("{:?}", self.0.get_args().collect::<Vec<_>>());
        let mut child = self.spawn();
        let (stdin, stdout) = (child.stdin.take(), child.stdout.take().unwrap());
        let stderr = child.stderr.take().unwrap();
        thread::scope(|scope| {
            // A command that fails stops reading, and its exit code says so.
            scope.spawn(move || {
                drop(stdin.map(|mut to| io::copy(&mut io::BufReader::with_capacity(1 << 20, input), &mut to)))
            });
            scope.spawn(move || io::copy(&mut io::BufReader::with_capacity(1 << 20, stdout), output).unwrap());
            let stderr = scope.spawn(|| io::read_to_string(stderr).unwrap());
            let (code, peak_memory_bytes) = watch(&mut child);
            Outcome { line, code, stdout: Vec::new(), stderr: stderr.join().unwrap(), peak_memory_bytes }
        })
    }
}

/// Returns the exit code and the peak memory. Kills a command that hangs.
fn watch(child: &mut Child) -> (Option<i32>, u64) {
    let (started, mut peak_kib) = (Instant::now(), 0);
    loop {
        let status = fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap_or_default();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()?.parse().ok());
        peak_kib = peak.unwrap_or(peak_kib);
        if let Some(status) = child.try_wait().unwrap() {
            return (status.code(), peak_kib << 10);
        }
        if started.elapsed() > 2 * TIMEOUT {
            child.kill().unwrap();
        }
        thread::sleep(Duration::from_millis(5));
    }
}

impl Outcome {
    #[track_caller]
    pub fn exits(self, code: i32) -> Self {
        let stdout = String::from_utf8_lossy(&self.stdout[..self.stdout.len().min(2000)]);
        assert_eq!(self.code, Some(code), "gridvault {}\n{}\n{stdout}", self.line, self.stderr);
        self
    }

    #[track_caller]
    pub fn succeeds(self) -> Self {
        self.exits(0)
    }

    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_slice(&self.succeeds().stdout).unwrap()
    }

    #[track_caller]
    pub fn json_lines(self) -> Vec<Value> {
        let text = String::from_utf8(self.succeeds().stdout).unwrap();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// All that it said, on either stream.
    pub fn text(&self) -> String {
        format!("{}{}", String::from_utf8_lossy(&self.stdout), self.stderr)
    }
}
