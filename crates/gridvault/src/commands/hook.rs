//! Runs the hook of `put --export-with`, which starts a dirty bitmap and exports the disk (`docs/disks.md`).
//!
//! A hook cleans up when its input ends. So it does that however this process ends, by `SIGKILL` too.

use std::{
    ffi::OsString,
    io::{BufRead, BufReader, Read, Write},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, bail, ensure};
use gridvault_client::Bitmaps;

const BUILT_IN: [(&str, &str); 2] = [
    ("qemu", include_str!("../../../../packaging/hooks/qemu")),
    ("libvirt", include_str!("../../../../packaging/hooks/libvirt")),
];
const MAX_LINE_BYTES: u64 = 4096;

pub struct Hook {
    name: String,
    child: Child,
}

/// What a hook says once its export is ready.
#[derive(Debug, PartialEq)]
pub struct Ready {
    pub uri: String,
    /// A word that changes whenever a backing file does. With it, the hook promises that the old bitmap, if it is offered,
    /// is the disk's own and not a backing file's.
    pub backing: Option<String>,
}

impl Ready {
    pub fn parse(line: &[u8]) -> anyhow::Result<Self> {
        let text = str::from_utf8(line).ok().and_then(|text| text.strip_suffix('\n'));
        match text.unwrap_or_default().split_whitespace().collect::<Vec<_>>()[..] {
            [uri, ref rest @ ..] if uri.starts_with("nbd") && rest.len() <= 1 => {
                Ok(Self { uri: uri.into(), backing: rest.first().map(|&word| word.into()) })
            }
            _ if line.is_empty() => bail!("it has printed no URI"),
            _ => bail!("its first line must be an NBD URI, and is {:.200?}", String::from_utf8_lossy(line)),
        }
    }
}

impl Hook {
    pub fn start(words: &[OsString], prefix: &str, bitmaps: &Bitmaps) -> anyhow::Result<Self> {
        let (hook, arguments) = words.split_first().context("no hook is named")?;
        let name = hook.display().to_string();
        let mut command = Command::new(hook);
        if let Some((_, script)) = BUILT_IN.iter().find(|(built_in, _)| hook == built_in) {
            command = Command::new("bash");
            command.args(["-c", script, &name]);
        }
        command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped());
        command.env("GRIDVAULT_BITMAP_PREFIX", prefix).env("GRIDVAULT_NEW_BITMAP", bitmaps.new_name());
        command.env("GRIDVAULT_OLD_BITMAP", bitmaps.old_name().unwrap_or_default());
        let advice = || {
            format!(
                "cannot run the hook {name:?}; give `qemu`, `libvirt` or a program, with each argument as a word of its own"
            )
        };
        Ok(Self { child: command.spawn().with_context(advice)?, name })
    }

    /// Waits for as long as the hook takes, which may be waiting for another disk's backup to end.
    pub async fn until_ready(&mut self) -> anyhow::Result<Ready> {
        let mut output = BufReader::new(self.child.stdout.take().context("the hook has been asked before")?);
        let (read, has_read) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || {
            let mut line = Vec::new();
            let reading = output.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line);
            let ready = reading.map_err(Into::into).and_then(|_| Ready::parse(&line));
            let is_ready = ready.is_ok();
            drop(read.send(ready));
            // What else a working hook prints must neither block it nor end it.
            if is_ready {
                drop(std::io::copy(&mut output, &mut std::io::stderr()));
            }
        });
        has_read.await?.with_context(|| format!("the hook {} has exported nothing", self.name))
    }

    /// Has the hook end its export, and tells it whether the version was acknowledged. Fails unless it then exits 0.
    pub fn finish(mut self, is_stored: bool) -> anyhow::Result<()> {
        if let Some(mut input) = self.child.stdin.take().filter(|_| is_stored) {
            // A hook that has ended already is judged by its status.
            drop(input.write_all(b"stored\n"));
        }
        let status = self.child.wait()?;
        ensure!(status.success(), "the hook {} failed ({status})", self.name);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_line_with_a_uri_says_that_an_export_is_ready() {
        for (line, backing) in [("nbd://a/b\n", None), (" nbd://a/b \r\n", None), ("nbd://a/b 7f\n", Some("7f".into()))]
        {
            assert_eq!(Ready::parse(line.as_bytes()).unwrap(), Ready { uri: "nbd://a/b".into(), backing });
        }
        for line in [&b"nbd://a/b"[..], b"\n", b"Starting\n", b"nbd://a b c\n", b"nbd://\xff\n"] {
            assert!(Ready::parse(line).is_err(), "{line:?}");
        }
    }
}
