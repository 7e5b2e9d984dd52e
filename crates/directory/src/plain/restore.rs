//! Restores a directory by paths: directories from the top down, then files in the stream's order, then links, and last the
//! directories' own times and access lists from the bottom up.

use std::{
    collections::{HashMap, HashSet},
    fs, io,
    ops::Range,
    path::{Component, Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
};

use bytes::Bytes;
use gridvault_api::Root;
use gridvault_client::Client;
use gridvault_os::{
    FileExt,
    stalls::{step, unwatched, watched},
};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::{
    Listed, Top,
    delete::{Deleter, rehearse},
    open_top,
    place::{Way, refusal, unless_taken},
    system,
};
use crate::{
    Browser, Catalog, Choice, Entry, Error, File, Kind, Problem, Progress, RestoreOptions, Restored, Result, blocking,
    foreign,
    live::Live,
    names::{os_path, quoted},
    restoring::{Prepared, Spared},
};

/// Each has a download of its own.
const MAX_WRITERS: usize = 4;
const BATCH_BYTES: u64 = 16 << 20;
const MAX_FILES_IN_BATCH: usize = 512;

/// Gives these ranges of the stream, piece by piece, and then `None`.
pub(super) type Fetch<'a> = &'a (dyn Fn(Vec<Range<u64>>) -> Pieces + Sync);
pub(super) type Pieces = Box<dyn FnMut() -> Result<Option<Bytes>>>;

/// Restores what lies at `paths` in the backup to the same paths under `target`. Whatever has the name of an entry is
/// replaced, and all else stays, unless it is to be deleted. If `target` exists, it keeps its own access list and attributes.
pub async fn restore(
    client: &Client,
    root: &Root,
    target: &Path,
    paths: &[PathBuf],
    RestoreOptions { delete, .. }: RestoreOptions,
    progress: Arc<Progress>,
) -> Result<Restored> {
    let (browser, target) = (Browser::open(client, root).await?, &system::anchored(target)?);
    let Prepared { choice, spared, dry_run, .. } = Prepared::new(&browser, root, target, paths, delete).await?;
    let (reader, target, runtime) = (client.open(root), target.to_owned(), Handle::current());
    let fetch = move |ranges| -> Pieces {
        let runtime = runtime.clone();
        let mut download = runtime.block_on(async { reader.get_ranges(ranges) });
        Box::new(move || Ok(unwatched(|| runtime.block_on(download.next()))?))
    };
    let restoring = move || match spared.as_ref().zip(dry_run) {
        Some((spared, tell)) => rehearse(choice, &target, spared, tell),
        None => write(choice, &target, &fetch, spared.as_ref(), &progress),
    };
    blocking(|| watched("", restoring)).await
}

pub(super) fn write(
    Choice { mut catalog, chosen, missing, .. }: Choice,
    target: &Path,
    fetch: Fetch,
    spared: Option<&Spared>,
    progress: &Progress,
) -> Result<Restored> {
    let mut plan = vec![Plan::default(); catalog.entries.len()];
    chosen.iter().cloned().flatten().for_each(|index| plan[index].is_chosen = true);
    for (index, entry) in catalog.entries.iter().enumerate() {
        plan[index].is_private = plan[catalog.parent(index)].is_private || is_closed(entry);
    }
    let problems = Vec::from_iter(foreign::drop_others(&mut catalog)).into();
    let whole = system::anchored(target)?;
    plan[0].is_new = fs::symlink_metadata(&whole).is_err();
    if plan[0].is_new {
        whole.parent().map(fs::create_dir_all).transpose()?;
        system::create_directory(&whole, plan[0].is_private)?;
    }
    let mut target = Target { top: open_top(&whole)?, catalog, plan, progress, problems, failed: Mutex::default() };
    target.make_directories()?;
    let mut deleter = spared.map(|spared| Deleter::new(&target.top, &target.catalog, spared, None));
    deleter.iter_mut().for_each(|deleter| deleter.clear_the_way(&chosen));
    target.make_files_and_links(fetch)?;
    if let Some(deleter) = &mut deleter {
        // What the version lacks may be the only copy of what has failed.
        if target.problems.lock().iter().any(Problem::is_missing) {
            let why = "what the version lacks is not deleted, since not all of it has been restored";
            target.problems.lock().push(Problem::warning("".as_ref(), why));
        } else {
            deleter.delete_others(&chosen);
        }
    }
    target.finish_directories();
    let (deleted, mut problems) = deleter.map(|it| (it.deleted, it.problems)).unwrap_or_default();
    problems.append(&mut target.problems.lock());
    let torn = chosen.iter().cloned().flatten().filter(|&index| target.catalog.entries[index].is_torn);
    let why = "it kept changing while it was backed up, so it may be a mixture";
    problems.extend(torn.map(|index| Problem::warning(&target.catalog.path(index), why)));
    problems.sort_by(|a, b| a.path.cmp(&b.path));
    let files = chosen.into_iter().flatten().filter(|&index| index > 0 && !target.has_failed(index)).count();
    Ok(Restored { files, deleted, problems, missing })
}

/// Whether it may keep any user out. A catalog from Windows has such modes throughout.
fn is_closed(entry: &Entry) -> bool {
    let wanted = if entry.is_directory() { 0o055 } else { 0o044 };
    entry.mode & wanted != wanted || entry.attributes.iter().any(|it| it.name.starts_with(b"system."))
}

#[derive(Clone, Default)]
struct Plan {
    /// Otherwise it is a directory on the way to what is.
    is_chosen: bool,
    /// It or a directory above it [may keep a user out](is_closed). So it is made for this user alone, unless it gets an
    /// access list of its own.
    is_private: bool,
    /// A directory that this restore has made.
    is_new: bool,
    /// What its directory lists under exactly its name.
    old: Option<Listed>,
}

struct Target<'a> {
    top: Top,
    catalog: Catalog,
    plan: Vec<Plan>,
    progress: &'a Progress,
    problems: Mutex<Vec<Problem>>,
    failed: Mutex<HashSet<usize>>,
}

impl Target<'_> {
    fn has_failed(&self, index: usize) -> bool {
        self.failed.lock().contains(&index)
    }

    fn attempt(&self, index: usize, work: impl FnOnce(&Path, &Entry) -> io::Result<()>) {
        let path = self.catalog.path(index);
        if let Err(error) = watched(&path, || work(&path, &self.catalog.entries[index])) {
            self.failed.lock().insert(index);
            self.problems.lock().push(Problem::loss(&path, error));
        }
    }

    fn warn(&self, path: &Path, outcome: io::Result<()>) {
        self.problems.lock().extend(outcome.err().map(|why| Problem::warning(path, why)));
    }

    /// Also notes what is there of each entry, and fails those that cannot be.
    fn make_directories(&mut self) -> Result<()> {
        let (mut plan, mut way) = (std::mem::take(&mut self.plan), Way::new(&self.top));
        way.enter("".as_ref())?;
        // Of each directory on the way to the present entry.
        let mut listings = vec![self.top.list("".as_ref())?];
        for (index, entry) in self.catalog.entries.iter().enumerate().skip(1) {
            if self.has_failed(self.catalog.parent(index)) {
                self.failed.lock().insert(index);
                continue;
            }
            listings.truncate(entry.depth.into());
            let (listed, own) = (&listings[listings.len() - 1], &mut plan[index]);
            own.old = listed.binary_search_by(|it| it.name.cmp(&entry.name)).ok().map(|place| listed[place].clone());
            if !own.is_chosen && own.old.as_ref().is_some_and(|old| !old.is_directory) {
                return Err(Error::InTheWay(self.top.at(&self.catalog.path(index))));
            }
            self.attempt(index, |path, entry| {
                if let Some(why) = refusal(&entry.name).filter(|_| cfg!(any(windows, test))) {
                    let and_all = if entry.is_directory() { ", so nothing in it is restored" } else { "" };
                    return Err(io::Error::other(format!("{why}{and_all}")));
                } else if entry.is_directory() {
                    own.is_new = self.make_directory(&mut way, path, own)?;
                    listings.push(if own.is_new { Vec::new() } else { self.top.list(path)? });
                }
                Ok(())
            });
        }
        self.plan = plan;
        Ok(())
    }

    /// Returns whether it is new.
    fn make_directory(&self, way: &mut Way, path: &Path, Plan { old, is_private, .. }: &Plan) -> io::Result<bool> {
        let whole = self.top.at(path);
        let above = way.enter(path.parent().unwrap_or(path))?;
        if old.as_ref().is_some_and(|old| old.may_be_a_link) {
            system::confirm_link(&whole)?;
            if matches!(system::look(&whole, false)?.entry.kind, Kind::Symlink(_)) {
                return Err(io::Error::other("a link or a mount point is in its place, so nothing in it is restored"));
            }
        }
        let is_new = old.as_ref().is_none_or(|old| !old.is_directory);
        if is_new {
            old.as_ref().map(|_| system::remove(&whole, above)).transpose()?;
            system::create_directory(&whole, *is_private).map_err(unless_taken)?;
        }
        way.enter(path).map(|_| is_new)
    }

    fn make_files_and_links(&self, fetch: Fetch) -> Result<()> {
        let (entries, mut firsts) = (&self.catalog.entries, HashMap::new());
        let (mut files, mut hard_links, mut others) = (Vec::new(), Vec::new(), Vec::new());
        for (index, entry) in
            entries.iter().enumerate().filter(|(index, it)| !it.is_directory() && !self.has_failed(*index))
        {
            match entry.file().map(|file| (file, entry.link_identity().map(|it| *firsts.entry(it).or_insert(index)))) {
                Some((file, Some(first))) if first != index => hard_links.push((index, file, first)),
                Some((file, _)) => files.push((index, file)),
                None => others.push(index),
            }
        }
        self.write_files(files, fetch)?;
        let (mut way, mut source, mut copies) = (Way::new(&self.top), Way::new(&self.top), Vec::new());
        for (index, file, first) in hard_links {
            let (path, original) = (self.catalog.path(index), self.catalog.path(first));
            let link = |draft: &Path, _: &fs::File| {
                source.enter(original.parent().unwrap_or(&original))?;
                fs::hard_link(self.top.at(&original), draft)
            };
            // The name of one that has failed may lead to another file.
            if self.has_failed(first) {
                copies.push((index, file));
            } else if let Err(why) = watched(&path, || way.put(&path, self.plan[index].old.as_ref(), link)) {
                let why = format!("it cannot be a link to {}, so it is copied: {why}", quoted(&original));
                self.warn(&path, Err(io::Error::other(why)));
                copies.push((index, file));
            }
        }
        self.write_files(copies, fetch)?;
        let directories = (0..entries.len()).filter(|&index| !others.is_empty() && entries[index].is_directory());
        let directories = HashSet::<_>::from_iter(directories.map(|index| self.catalog.path(index)));
        for index in others {
            self.attempt(index, |path, entry| {
                let Kind::Symlink(target) = &entry.kind else {
                    return Err(io::Error::other("pipes, sockets and devices cannot be made on this system"));
                };
                let leads_to_a_directory = resolve(path, target).is_some_and(|it| directories.contains(&it));
                let make = |draft: &Path, _: &fs::File| system::make_link(draft, entry, target, leads_to_a_directory);
                way.put(path, self.plan[index].old.as_ref(), make)?;
                self.warn(path, system::open_to_set(&self.top.at(path), false).and_then(|it| system::set(&it, entry)));
                Ok(())
            });
        }
        Ok(())
    }

    /// Fails only if a download does.
    fn write_files(&self, mut files: Vec<(usize, &File)>, fetch: Fetch) -> Result<()> {
        files.sort_by_key(|(_, file)| (file.data_bytes() > 0).then_some(file.place));
        let (mut count, mut bytes) = (0, 0);
        // Only copies of hard links overlap.
        let belong_together = |(_, one): &(usize, &File), (_, next): &(usize, &File)| {
            (count, bytes) = (count + 1, bytes + one.data_bytes());
            let follows = one.data_bytes() == 0 || one.range().end <= next.place;
            let fits = follows && count < MAX_FILES_IN_BATCH && bytes + next.data_bytes() <= BATCH_BYTES;
            (count, bytes) = if fits { (count, bytes) } else { (0, 0) };
            fits
        };
        let batches = &Mutex::new(Vec::from_iter(files.chunk_by(belong_together)).into_iter());
        let write = || {
            let mut way = Way::new(&self.top);
            let written =
                std::iter::from_fn(|| batches.lock().next()).try_for_each(|it| self.write_batch(&mut way, it, fetch));
            written.inspect_err(|_| *batches.lock() = Default::default())
        };
        unwatched(|| {
            thread::scope(|scope| {
                let writers = Vec::from_iter((0..crate::thread_count().min(MAX_WRITERS)).map(|_| scope.spawn(write)));
                writers
                    .into_iter()
                    .try_for_each(|it| it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            })
        })
    }

    fn write_batch(&self, way: &mut Way, files: &[(usize, &File)], fetch: Fetch) -> Result<()> {
        let mut ranges = Live::default();
        files.iter().for_each(|(_, file)| ranges.add(file.range()));
        let mut feed = Feed { pieces: fetch(ranges.into_ranges()), piece: Bytes::new(), left: 0, failure: None };
        for &(index, file) in files {
            // What an earlier file has left, since it failed.
            while feed.left > 0 && feed.take(feed.left).is_ok() {}
            feed.left = file.data_bytes();
            self.attempt(index, |path, entry| {
                let Plan { old, is_private, .. } = &self.plan[index];
                let output = way.put(path, old.as_ref(), |draft, directory| {
                    let output = system::create_file(draft, directory, *is_private, !file.holes.is_empty())?;
                    for Range { mut start, end } in file.extents() {
                        while start < end {
                            let piece = feed.take(end - start)?;
                            output.write_all_at(&piece, start)?;
                            step();
                            start += piece.len() as u64;
                            self.progress.done.fetch_add(piece.len() as u64, Relaxed);
                        }
                    }
                    output.set_len(file.bytes)?;
                    system::write_streams(draft, &output, entry)?;
                    unwatched(|| output.sync_all()).map(|()| output)
                })?;
                self.warn(path, system::set(&output, entry));
                // Its name, times and access list have come after its data.
                unwatched(|| output.sync_all())
            });
            feed.failure.take().map_or(Ok(()), Err)?;
        }
        Ok(())
    }

    fn finish_directories(&self) {
        let mut way = Way::new(&self.top);
        for (index, Plan { is_chosen, is_new, .. }) in self.plan.iter().enumerate().rev() {
            let is_due = *is_new || *is_chosen && index > 0;
            if is_due && self.catalog.entries[index].is_directory() && !self.has_failed(index) {
                self.attempt(index, |path, entry| {
                    let whole = self.top.at(path);
                    system::write_streams(&whole, way.enter(path)?, entry)?;
                    self.warn(path, system::open_to_set(&whole, index == 0).and_then(|it| system::set(&it, entry)));
                    Ok(())
                });
            }
        }
    }
}

/// Where a link leads within the backup, if no other link is on the way.
fn resolve(link: &Path, target: &[u8]) -> Option<PathBuf> {
    let mut path = link.parent().filter(|_| !target.starts_with(b"/"))?.to_owned();
    for step in os_path(target).components() {
        match step {
            Component::Normal(name) => path.push(name),
            Component::ParentDir => path.pop().then_some(())?,
            _ => {}
        }
    }
    Some(path)
}

/// What is fetched for a batch, file after file.
struct Feed {
    pieces: Pieces,
    piece: Bytes,
    /// What the present file has yet to take.
    left: u64,
    failure: Option<Error>,
}

impl Feed {
    /// Takes at least one byte, and at most `most`.
    fn take(&mut self, most: u64) -> io::Result<Bytes> {
        while self.piece.is_empty() && self.failure.is_none() {
            match (self.pieces)().and_then(|piece| Ok(piece.ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?)) {
                Ok(piece) => self.piece = piece,
                Err(error) => self.failure = Some(error),
            }
        }
        let taken = self.piece.split_to((self.piece.len() as u64).min(most) as usize);
        self.left -= taken.len() as u64;
        if taken.is_empty() { Err(io::Error::other("the download failed")) } else { Ok(taken) }
    }
}
