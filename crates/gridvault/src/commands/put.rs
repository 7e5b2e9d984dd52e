use std::{
    fs::File,
    io,
    os::fd::AsFd,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use anyhow::Context;
use gridvault_api::Key;
use gridvault_client::{Progress, PutOptions};
use gridvault_grpc::Traffic;
use serde_json::json;

use super::console::{self, named, note, pace, size};
use crate::connect::GridArgs;

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name, such as db1/nightly
    key: Key,
    /// What to store [default: stdin]
    file: Option<PathBuf>,
    /// Retire the key's older versions in the same step
    #[arg(long)]
    replace: bool,
    /// Print key, version, address, bytes, new_bytes and sent_bytes as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let traffic = Arc::<Traffic>::default();
    let client = grid.counted_client(traffic.clone())?;
    let file = open(args.file.as_deref())?;
    let bar = console::bar(file.metadata().ok().filter(|about| about.is_file()).map(|about| about.len()));
    let progress = Arc::<Progress>::default();
    let options = PutOptions { replace: args.replace, progress: progress.clone(), ..PutOptions::default() };

    console::widen_pipe(&file);
    let pieces = gridvault_os::pieces(file, client.options().piece_bytes());
    let started = Instant::now();
    let update = |bar: &indicatif::ProgressBar| {
        bar.set_position(progress.done_bytes());
        bar.set_message(format!("({} new)", size(progress.new_bytes())));
    };
    let stored = console::showing(bar, update, client.put_blocking(&args.key, pieces, options))
        .await
        .with_context(|| format!("cannot store {}", console::shown(&args.key)))?;

    let (root, sent_bytes) = (&stored.root, traffic.sent_bytes());
    let (pace, new, sent) = (pace(stored.bytes, started.elapsed()), size(stored.new_bytes), size(sent_bytes));
    note(format_args!("Stored {}: {pace}, {new} new, {sent} sent", named(root)));
    if args.json {
        console::print(json!({
            "key": root.key,
            "version": root.version,
            "address": root.address.to_string(),
            "bytes": stored.bytes,
            "new_bytes": stored.new_bytes,
            "sent_bytes": sent_bytes,
        }))?;
    }
    Ok(())
}

fn open(path: Option<&Path>) -> anyhow::Result<File> {
    match path.filter(|path| *path != "-") {
        Some(path) => {
            anyhow::ensure!(!path.is_dir(), "{} is a folder; pipe it in through tar", path.display());
            File::open(path).with_context(|| format!("cannot open {}", path.display()))
        }
        None => Ok(io::stdin().as_fd().try_clone_to_owned().context("cannot read stdin")?.into()),
    }
}
