use std::{
    fs::File,
    io::{self, Read},
    os::fd::AsFd,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::Instant,
};

use anyhow::Context;
use bytes::Bytes;
use gridvault_api::Key;
use gridvault_client::{Progress, PutOptions};
use gridvault_grpc::Traffic;
use serde_json::json;

use super::console::{self, named, note, pace, size};
use crate::connect::GridArgs;

const PIECE_BYTES: usize = 1 << 20;
const MOST_SPARE_PIECES: usize = 12;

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

    let started = Instant::now();
    let update = |bar: &indicatif::ProgressBar| {
        bar.set_position(progress.done_bytes());
        bar.set_message(format!("({} new)", size(progress.new_bytes())));
    };
    let stored = console::showing(bar, update, client.put_blocking(&args.key, pieces(file), options))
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

fn pieces(mut file: File) -> impl Iterator<Item = io::Result<Bytes>> + Send {
    console::widen_pipe(&file);
    // Fresh memory costs about as much as hashing it, so buffers come back.
    let (home, spare) = mpsc::sync_channel(MOST_SPARE_PIECES);
    let mut more = true;
    std::iter::from_fn(move || {
        more.then(|| {
            let mut bytes = spare.try_recv().unwrap_or_else(|_| Vec::with_capacity(PIECE_BYTES));
            bytes.clear();
            more = file.by_ref().take(PIECE_BYTES as u64).read_to_end(&mut bytes)? == PIECE_BYTES;
            Ok(Bytes::from_owner(Buffer { bytes, home: home.clone() }))
        })
    })
}

struct Buffer {
    bytes: Vec<u8>,
    home: mpsc::SyncSender<Vec<u8>>,
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let _ = self.home.try_send(std::mem::take(&mut self.bytes));
    }
}
