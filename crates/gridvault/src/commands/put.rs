use std::{
    fs::File,
    io::{self, IsTerminal, Seek, SeekFrom},
    os::{fd::AsFd, unix::fs::FileTypeExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Context;
use gridvault_api::{Key, Until};
use gridvault_client::{Client, Error, Progress, PutOptions, Stored};
use gridvault_grpc::ClientConfig;
use indicatif::ProgressBar;
use serde_json::json;

use super::{
    console::{self, named, note, pace, shown, size},
    target::{DomainArg, Scope},
};
use crate::connect::GridArgs;

const LARGE_BYTES: u64 = 16 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name, such as db1/nightly
    key: Key,
    /// What to store [default: stdin]
    file: Option<PathBuf>,
    #[command(flatten)]
    terms: Terms,
    /// Print key, version, address, bytes, new_bytes and sent_bytes as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    domain: DomainArg,
}

/// How the new version is retained.
#[derive(clap::Args)]
pub struct Terms {
    /// Retire the key's older versions in the same step
    #[arg(long)]
    replace: bool,
    /// Until then nobody, an administrator included, can retire this version
    #[arg(long, value_name = "DURATION", value_parser = crate::units::parse_duration)]
    lock_for: Option<Duration>,
}

impl Terms {
    pub fn options(&self, config: &ClientConfig, key: &Key) -> anyhow::Result<PutOptions> {
        // The grid would refuse too, but only after the whole backup had been sent.
        if let Some(grant) = config.grant() {
            let allowed = if self.replace { grant.may_retire(key) } else { grant.may_retain(key) };
            allowed.with_context(|| format!("cannot store {}", shown(key)))?;
        }
        Ok(PutOptions { replace: self.replace, lock: self.lock_for.map(Until::After), ..PutOptions::default() })
    }
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let Scope { config, client, traffic, .. } = args.domain.connect(grid).await?;
    let options = args.terms.options(&config, &args.key)?;
    let file = open(args.file.as_deref())?;
    if file.is_terminal() {
        note(format_args!("Storing what you type as {}. End with Ctrl-D, or give up with Ctrl-C.", shown(&args.key)));
    }
    let bar = console::bar(file.metadata().ok().filter(|about| about.is_file()).map(|about| about.len()));

    let (started, progress) = (Instant::now(), options.progress.clone());
    let stored = console::showing(bar, |bar| show(bar, &progress), put(&client, &args.key, file, options))
        .await
        .with_context(|| format!("cannot store {}", shown(&args.key)))?;

    let (root, sent_bytes) = (&stored.root, traffic.sent_bytes());
    let (pace, new, sent) = (pace(stored.bytes, started.elapsed()), size(stored.new_bytes), size(sent_bytes));
    note(format_args!("Stored {}: {pace}, {new} new, {sent} sent", named(root)));
    if args.json {
        console::print(summary(&stored, sent_bytes))?;
    }
    Ok(())
}

async fn put(client: &Client, key: &Key, file: File, options: PutOptions) -> gridvault_client::Result<Stored> {
    let piece_bytes = client.options().piece_bytes();
    if console::widen_pipe(&file) {
        return client.put_blocking(key, super::pipe::pieces(file, piece_bytes).map_err(Error::Input)?, options).await;
    }
    let Some(start) = start_if_large(&file) else {
        return client.put_blocking(key, gridvault_os::pieces(file, piece_bytes), options).await;
    };
    let file = Arc::new(file);
    let (mut shared, read) = (file.clone(), move |at, bytes| gridvault_os::piece_at(&file, start + at, bytes));
    let stored = client.put_seekable(key, read, options).await?;
    // Whoever reads the same stdin next must find it used up.
    drop(shared.seek(SeekFrom::Start(start + stored.bytes)));
    Ok(stored)
}

/// Where a disk, or a file that is worth several cores, has been read to.
fn start_if_large(mut file: &File) -> Option<u64> {
    let about = file.metadata().ok()?;
    let is_large = about.file_type().is_block_device() || (about.is_file() && about.len() >= LARGE_BYTES);
    file.stream_position().ok().filter(|_| is_large)
}

pub fn show(bar: &ProgressBar, progress: &Progress) {
    bar.set_position(progress.done_bytes());
    bar.set_message(format!("({} new)", size(progress.new_bytes())));
}

pub fn summary(stored: &Stored, sent_bytes: u64) -> serde_json::Value {
    let root = &stored.root;
    json!({
        "key": root.key,
        "version": root.version,
        "address": root.address.to_string(),
        "bytes": stored.bytes,
        "new_bytes": stored.new_bytes,
        "sent_bytes": sent_bytes,
        "locked_until": (root.locked_until_ms > 0).then(|| root.lock_ends()),
    })
}

fn open(path: Option<&Path>) -> anyhow::Result<File> {
    match path.filter(|path| *path != "-") {
        Some(path) => {
            anyhow::ensure!(!path.is_dir(), "{} is a directory; `gridvault backup` stores those", path.display());
            File::open(path).with_context(|| format!("cannot open {}", path.display()))
        }
        None => Ok(io::stdin().as_fd().try_clone_to_owned().context("cannot read stdin")?.into()),
    }
}
