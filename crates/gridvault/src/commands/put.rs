//! `gridvault put`: stores a file, stdin or a command's output as a new version of a key.

use std::{
    ffi::OsString,
    fs::File,
    io::{self, IsTerminal, Seek, SeekFrom},
    os::unix::fs::FileTypeExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::Context;
use gridvault_api::{Key, Root, Until};
use gridvault_client::{Client, Error, Progress, PutOptions, Stored};
use gridvault_grpc::{ClientConfig, Traffic};
use indicatif::ProgressBar;
use serde_json::json;

use super::{
    console::{self, named, note, pace, shown, size},
    producer::Producer,
    target::{DomainArg, Scope},
};
use crate::{connect::GridArgs, stdio};

const LARGE_BYTES: u64 = 16 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name, such as db1/nightly
    key: Key,
    /// What to store [default: stdin]
    file: Option<PathBuf>,
    /// Run this command, and store its output only if it exits 0. Safer than a pipe, which hides its writer's failure
    #[arg(last = true, conflicts_with = "file")]
    command: Vec<OsString>,
    #[command(flatten)]
    version: VersionArgs,
    /// Print key, version, address, bytes, new_bytes, sent_bytes and calls (to supernodes) as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    domain: DomainArg,
}

/// What the new version builds on, and whether and how it is retained.
#[derive(clap::Args)]
pub struct VersionArgs {
    /// Delete the key's older versions in the same step
    #[arg(long)]
    replace: bool,
    /// For this long, nobody can delete this version, not even an administrator
    #[arg(long, value_name = "DURATION", value_parser = crate::units::parse_lock_duration)]
    lock_for: Option<Duration>,
    /// Store even an empty directory, or empty input on top of a version that is not empty
    #[arg(long)]
    allow_empty: bool,
    /// Build on this key's newest version [default: that of KEY, or of a key like it, such as last night's]
    #[arg(long, value_name = "KEY")]
    base: Option<Key>,
}

impl VersionArgs {
    pub fn options(&self, config: &ClientConfig, key: &Key) -> anyhow::Result<PutOptions> {
        // The grid would refuse too, but only after the whole backup had been sent.
        if let Some(grant) = config.grant() {
            let allowed = if self.replace { grant.may_delete(key) } else { grant.may_retain(key) };
            allowed.with_context(|| format!("cannot store {}", shown(key)))?;
        }
        Ok(PutOptions {
            replace: self.replace,
            refuse_empty: !self.allow_empty,
            lock: self.lock_for.map(Until::After),
            base: self.base.clone(),
            ..PutOptions::default()
        })
    }
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let Scope { config, client, traffic, .. } = args.domain.connect(grid).await?;
    let options = args.version.options(&config, &args.key)?;
    let (file, producer) = match args.command.split_first() {
        Some((program, arguments)) => Producer::start(program, arguments).map(|(output, it)| (output, Some(it)))?,
        None => (open(args.file.as_deref())?, None),
    };
    if file.is_terminal() {
        note(format_args!("Storing what you type as {}. End with Ctrl-D, or give up with Ctrl-C.", shown(&args.key)));
    }
    let bar = console::bar(file.metadata().ok().filter(|about| about.is_file()).map(|about| about.len()));

    let (started, progress) = (Instant::now(), options.progress.clone());
    let stored = console::showing(bar, |bar| show(bar, &progress), put(&client, &args.key, file, producer, options))
        .await
        .with_context(|| format!("cannot store {}", shown(&args.key)))?;

    let (root, sent_bytes) = (&stored.root, traffic.sent_bytes());
    let (pace, new, sent) = (pace(stored.bytes, started.elapsed()), size(stored.new_bytes), size(sent_bytes));
    note(format_args!("Stored {}: {pace}, {new} new, {sent} sent{}", named(root), lock(root)));
    if args.json {
        print_summary(root, summary(&stored, &traffic))?;
    }
    Ok(())
}

async fn put(
    client: &Client,
    key: &Key,
    file: File,
    producer: Option<Producer>,
    options: PutOptions,
) -> gridvault_client::Result<Stored> {
    let piece_bytes = client.options().piece_bytes();
    let opened = Opened::of(&file).map_err(Error::Input)?;
    let Some(start) = start_if_large(&file) else {
        // A command that has failed, or a file that has shrunk, ends its stream with an error, so no root is written.
        let finish = move || producer.map_or_else(|| opened.check_size(), Producer::finish);
        let ending = std::iter::once_with(finish).filter_map(Result::err).map(Err);
        if console::widen_pipe(&file) {
            let pieces = super::pipe::pieces(file, piece_bytes).map_err(Error::Input)?;
            return client.put_blocking(key, pieces.chain(ending), options).await;
        }
        return client.put_blocking(key, gridvault_os::pieces(file, piece_bytes).chain(ending), options).await;
    };
    let read = move |at, bytes| {
        let piece = gridvault_os::piece_at(&opened.file, start + at, bytes)?;
        if piece.len() < bytes { opened.check_size().map(|()| piece) } else { Ok(piece) }
    };
    let stored = client.put_seekable(key, read, options).await?;
    // Positioned reads have not moved the offset. Move it, for whichever program reads the same stdin next.
    drop((&file).seek(SeekFrom::Start(start + stored.bytes)));
    Ok(stored)
}

/// The input, and its size when it was opened.
struct Opened {
    file: File,
    bytes: u64,
}

impl Opened {
    fn of(file: &File) -> io::Result<Self> {
        let about = file.metadata()?;
        Ok(Self { file: file.try_clone()?, bytes: if about.is_file() { about.len() } else { 0 } })
    }

    /// Fails if the file has shrunk, as when the next dump has begun to overwrite it. Call this at the end of the
    /// input.
    fn check_size(&self) -> io::Result<()> {
        match self.file.metadata()?.len() < self.bytes {
            true => Err(io::Error::other("the file has shrunk while it was read, so nothing is stored or deleted")),
            false => Ok(()),
        }
    }
}

/// The current offset, if the input is a block device or a file that is large enough to be read by several cores.
fn start_if_large(mut file: &File) -> Option<u64> {
    let about = file.metadata().ok()?;
    let is_large = about.file_type().is_block_device() || (about.is_file() && about.len() >= LARGE_BYTES);
    file.stream_position().ok().filter(|_| is_large)
}

pub fn show(bar: &ProgressBar, progress: &Progress) {
    bar.set_position(progress.done_bytes());
    bar.set_message(format!("({} new)", size(progress.new_bytes())));
}

/// The suffix of the "Stored" line that says how long the version is locked. Empty if it is not locked.
pub fn lock(root: &Root) -> String {
    if root.locked_until_ms > 0 { format!("; locked until {}", root.lock_ends()) } else { String::new() }
}

pub fn print_summary(root: &Root, summary: serde_json::Value) -> anyhow::Result<()> {
    console::print(summary).map(drop).with_context(|| format!("{} is stored, but its summary is lost", named(root)))
}

pub fn summary(stored: &Stored, traffic: &Traffic) -> serde_json::Value {
    let root = &stored.root;
    json!({
        "key": root.key,
        "version": root.version,
        "address": root.address.to_string(),
        "bytes": stored.bytes,
        "new_bytes": stored.new_bytes,
        "sent_bytes": traffic.sent_bytes(),
        "calls": traffic.leader_calls(),
        "locked_until": (root.locked_until_ms > 0).then(|| root.lock_ends()),
    })
}

fn open(path: Option<&Path>) -> anyhow::Result<File> {
    match path.filter(|path| *path != "-") {
        Some(path) => {
            anyhow::ensure!(!path.is_dir(), "{} is a directory; `gridvault backup` stores those", path.display());
            File::open(path).with_context(|| format!("cannot open {}", path.display()))
        }
        None => stdio::stdin().context("cannot read the input"),
    }
}
