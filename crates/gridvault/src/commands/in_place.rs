//! `get --in-place`: makes a file or a device equal to a version, and fetches only the leaves that differ from it.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    ops::Range,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use gridvault_client::{Leaf, TreeReader};
use gridvault_os::{
    FileExt, check_written, drop_cache, expect_length, is_open_for_writing, runs_of_zeros, stalls::watched,
};
use indicatif::ProgressBar;
use tokio::{runtime::Handle, task::spawn_blocking};

use super::{
    console,
    get::{
        FLUSH_EVERY_BYTES,
        system::{drop_set_id, is_block_device, lock, open_device, start_flushing, sync_name, true_size},
    },
    signals::interruption,
    sparse::{Destination, SparseWriter},
    stalls::{touch, unless_stalled},
};

/// So much is compared before any of it is fetched. It bounds the list of what differs.
const SECTION_BYTES: u64 = 16 << 30;
/// A thread compares this much at a time.
const JOB_BYTES: u64 = 4 << 20;
const JOBS_AT_ONCE: usize = 8;

const HALF_DONE: &str = "is half restored, and holds neither its old content nor the version; \
                         do not use it before the same command has finished";

struct Target {
    file: File,
    is_device: bool,
    /// How much it held when it was opened.
    old_bytes: u64,
    version_bytes: u64,
    has_changed: AtomicBool,
}

/// Returns how many of the version's `bytes` were there already.
pub async fn restore(reader: TreeReader, bytes: u64, path: &Path, timeout: Duration) -> anyhow::Result<u64> {
    let (interruption, owned) = (interruption()?, path.to_owned());
    let opening = touch(path, timeout, move || Target::open(&owned, bytes));
    let target = Arc::new(opening.await.with_context(|| format!("cannot write {}", path.display()))?);
    let restoring = async {
        let found = unless_stalled(path, timeout, target.clone().mend(reader, bytes)).await?;
        let (target, path) = (target.clone(), path.to_owned());
        spawn_blocking(move || target.finish(&path, bytes)).await??;
        Ok(found)
    };
    let outcome = tokio::select! {
        outcome = restoring => outcome,
        why = interruption => Err(why),
    };
    outcome.map_err(|why| match target.has_changed.load(SeqCst) {
        true => why.context(format!("{} {HALF_DONE}", path.display())),
        false => why.context(format!("nothing has been written to {}", path.display())),
    })
}

impl Target {
    fn open(path: &Path, bytes: u64) -> anyhow::Result<Self> {
        let mut options = File::options();
        let (file, is_device) = match fs::metadata(path) {
            Ok(kind) if is_block_device(&kind) => (open_device(options.read(true).write(true), path, bytes)?, true),
            Ok(kind) if kind.is_file() => {
                let is_in_use = is_open_for_writing(&File::open(path)?) == Some(true);
                ensure!(!is_in_use, "another program has it open for writing; stop that first");
                (options.read(true).write(true).open(path)?, false)
            }
            Ok(_) => bail!("--in-place needs a regular file or a block device"),
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
            // A link that leads nowhere may have been planted, and is not followed.
            Err(_) => {
                let new = options.read(true).write(true).create_new(true).open(path)?;
                // The lock lasts as long as any copy of the descriptor.
                lock(new.try_clone()?, true)?;
                (new, false)
            }
        };
        Ok(Self { old_bytes: true_size(&file)?, version_bytes: bytes, file, is_device, has_changed: false.into() })
    }

    async fn mend(self: Arc<Self>, reader: TreeReader, bytes: u64) -> anyhow::Result<u64> {
        let (bar, mut found) = (console::bar(Some(bytes)), 0);
        for start in (0..bytes).step_by(SECTION_BYTES as usize) {
            let section = start..bytes.min(start + SECTION_BYTES);
            let ranges = self.differing(&reader, section.clone(), &bar).await?;
            found += length(&section) - ranges.iter().map(length).sum::<u64>();
            if !ranges.is_empty() {
                let (target, reader, bar) = (self.clone(), reader.clone(), bar.clone());
                // The flag is set first, since the thread runs on after an interruption.
                let mut download = reader.get_ranges(ranges.clone());
                let first = download.next().await?.unwrap_or_default();
                self.has_changed.store(true, SeqCst);
                spawn_blocking(move || target.write(first, download, ranges, &bar)).await??;
            }
        }
        Ok(found)
    }

    /// The ranges of `section` that are not known to be right, in order.
    async fn differing(
        self: &Arc<Self>,
        reader: &TreeReader,
        section: Range<u64>,
        bar: &ProgressBar,
    ) -> anyhow::Result<Vec<Range<u64>>> {
        let there = section.start..self.old_bytes.clamp(section.start, section.end);
        // The cache may have what the drive has not. A leaf whose pages cannot be dropped counts as differing.
        let (target, range) = (self.clone(), there.clone());
        let uncache = move || target.file.sync_data().map(|()| drop_cache(&target.file, target.is_device, range));
        let cached = spawn_blocking(uncache).await?.context("cannot sync it")?;
        let is_uncached = |leaf: &&Leaf| {
            let Range { start, end } = leaf.part.range();
            cached.get(cached.partition_point(|it| it.end <= start)).is_none_or(|it| it.start >= end)
        };
        let mut walk = reader.leaves(vec![there]);
        let (mut jobs, mut right) = (stream::FuturesOrdered::new(), Vec::<Range<u64>>::new());
        let mut note = |held: Vec<Range<u64>>| {
            for leaf in held {
                let leaf = leaf.start.max(section.start)..leaf.end.min(section.end);
                bar.inc(length(&leaf));
                match right.last_mut().filter(|last| last.end == leaf.start) {
                    Some(last) => last.end = leaf.end,
                    None => right.push(leaf),
                }
            }
        };
        while let Some(leaves) = walk.next().await? {
            let leaves = Vec::from_iter(leaves.iter().filter(is_uncached).cloned());
            for job in leaves.chunk_by(|a, b| a.part.offset / JOB_BYTES == b.part.offset / JOB_BYTES) {
                if jobs.len() == JOBS_AT_ONCE {
                    note(jobs.try_next().await?.unwrap_or_default());
                }
                let (target, job) = (self.clone(), job.to_vec());
                jobs.push_back(spawn_blocking(move || watched("", || target.held(&job))));
            }
        }
        while let Some(held) = jobs.next().await {
            note(held?);
        }
        let starts = [section.start].into_iter().chain(right.iter().map(|range| range.end));
        let ends = right.iter().map(|range| range.start).chain([section.end]);
        Ok(starts.zip(ends).map(|(start, end)| start..end).filter(|range| !range.is_empty()).collect())
    }

    /// The ranges of those leaves that it holds. What cannot be read differs: a disk may mend a sector when it is written.
    fn held(&self, leaves: &[Leaf]) -> Vec<Range<u64>> {
        let (span, mut buffer) = (leaves[0].part.offset..leaves[leaves.len() - 1].part.range().end, Vec::new());
        let is_a_hole = span.end <= self.old_bytes
            && leaves.iter().all(Leaf::is_zeros)
            && gridvault_os::is_a_hole(&self.file, span);
        let is_held = |leaf: &&Leaf| {
            let mut has_it = || {
                buffer.resize(length(&leaf.part.range()) as usize, 0);
                self.file.read_exact_at(&mut buffer, leaf.part.offset).ok()?;
                Some(if leaf.is_zeros() { runs_of_zeros(&buffer, 0).all(|run| run.0) } else { leaf.holds(&buffer) })
            };
            is_a_hole || has_it() == Some(true)
        };
        leaves.iter().filter(is_held).map(|leaf| leaf.part.range()).collect()
    }

    fn write(
        &self,
        mut rest: bytes::Bytes,
        mut download: gridvault_client::Download,
        ranges: Vec<Range<u64>>,
        bar: &ProgressBar,
    ) -> anyhow::Result<()> {
        watched("", || drop_set_id(&self.file)).context("cannot drop its set-id bits")?;
        if !self.is_device {
            watched("", || expect_length(&self.file, self.version_bytes)).context("cannot write it out")?;
        }
        let (runtime, mut writer) = (Handle::current(), SparseWriter::new(self.file.try_clone()?, Destination::Device));
        let (mut flushed, mut unflushed_bytes) = (ranges[0].start, 0);
        for range in ranges {
            watched("", || writer.skip_to(range.start)).context("cannot write it out")?;
            while writer.position < range.end {
                if rest.is_empty() {
                    rest = runtime.block_on(download.next())?.context("the download ends early")?;
                }
                let piece = rest.split_to((rest.len() as u64).min(range.end - writer.position) as usize);
                bar.inc(piece.len() as u64);
                unflushed_bytes += piece.len() as u64;
                watched("", || writer.write(&[piece])).context("cannot write it out")?;
                if unflushed_bytes >= FLUSH_EVERY_BYTES {
                    start_flushing(&self.file, flushed..writer.position);
                    (flushed, unflushed_bytes) = (writer.position, 0);
                }
            }
        }
        watched("", || writer.finish()).map(drop).context("cannot write it out")
    }

    /// It syncs even if nothing has differed, since an earlier run may have been killed before its own sync.
    fn finish(&self, path: &Path, bytes: u64) -> io::Result<()> {
        if self.is_device {
            return self.file.sync_all();
        }
        if true_size(&self.file)? != bytes {
            self.has_changed.store(true, SeqCst);
            drop_set_id(&self.file)?;
            self.file.set_len(bytes)?;
        }
        check_written(&self.file)?;
        sync_name(&self.file, std::path::absolute(path)?.parent().unwrap_or(path))
    }
}

fn length(range: &Range<u64>) -> u64 {
    range.end - range.start
}
