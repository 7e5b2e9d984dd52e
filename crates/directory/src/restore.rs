//! Restores a directory backup. It creates directories from the top down, then files in stream order, then links and
//! devices, and last sets the directories' modes and times from the bottom up. What is right already stays.

mod delete;
pub(crate) mod draft;
mod keep;
pub(crate) mod plan;
mod survey;

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ffi::OsStr,
    fs, io,
    ops::Range,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    path::{Path, PathBuf},
    sync::Arc,
};

use gridvault_api::Root;
use gridvault_client::{Client, Fingerprinter};
use gridvault_os::{
    FileSystem,
    stalls::{unwatched, watched},
};
use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::{
    fs::{
        AtFlags, FileType, Mode, OFlags, Timespec, Timestamps, Uid, chmod, fchmod, fchown, fstat, futimens, linkat,
        makedev, mkdirat, mknodat, statat, symlinkat, unlinkat,
    },
    io::Errno,
    process::geteuid,
};

use self::{
    delete::Deleter,
    keep::{LaterNames, leads_to},
    plan::Planner,
    survey::Survey,
};
use crate::{
    Browser, Catalog, Choice, Entry, Error, Kind, Problem, Progress, RestoreOptions, Restored, Result, Time, blocking,
    catalog::steps,
    cursor::{Cursor, open, open_top, stat_afresh},
    metadata::{Handle, in_proc},
    privacy::{lets_in_more, narrow_unknown_acls},
    restoring::{Prepared, is_partial},
    scan::names_in,
    target::{Target, make_finished_directory, replace},
    write::write_files,
};

const NO_LINKS: [Errno; 5] = [Errno::XDEV, Errno::PERM, Errno::NOTSUP, Errno::NOSYS, Errno::MLINK];

/// Restores what lies at `paths` in the backup to the same paths under `target`.
///
/// Whatever differs from the entry of its name is replaced. All else that is in `target` stays, unless it is to be
/// deleted. If `target` exists, it
/// keeps its own owner, mode and attributes: it may be a shared directory such as `/tmp`. But it must not let in
/// users whom the backup's top kept out. All that is restored is durable when this returns.
pub async fn restore(
    client: &Client,
    root: &Root,
    target: &Path,
    paths: &[PathBuf],
    RestoreOptions { privileges, into_mounts, delete }: RestoreOptions,
    progress: Arc<Progress>,
) -> Result<Restored> {
    let browser = Browser::open(client, root).await?;
    let Prepared { choice, reach, spared, dry_run } = Prepared::new(&browser, root, target, paths, delete).await?;
    let Choice { mut catalog, chosen: ranges, missing, .. } = choice;
    let (client, root, target) = (client.clone(), root.clone(), target.to_owned());
    // The thread runs on if this future is dropped, but only until the process ends.
    let when_dropped = ReadOnly::default();
    let read_only = when_dropped.clone();
    let restoring = move || {
        let (chosen, is_dry_run) = (ranges.iter().cloned().flatten(), dry_run.is_some());
        let mut ways = Vec::from_iter(ranges.iter().map(|range| range.start));
        ways.dedup_by_key(|index| catalog.parent(*index));
        let foreign = crate::foreign::drop_others(&mut catalog);
        narrow_unknown_acls(&mut catalog, &missing);
        let left_out = privileges.apply(&mut catalog, chosen.clone())?;
        ways.iter().try_for_each(|&index| check_the_way(&catalog, &target, index))?;
        let (top, kept_mode) = match open_existing(&target) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
            Err(_) if is_dry_run => return Ok(Restored::default()),
            Err(_) => make_top(&target, &catalog.entries()[0])?,
            Ok(existing) => existing,
        };
        let mut destination = Target {
            lists: browser.lists().clone(),
            top,
            reach,
            kept_mode,
            partly_read: missing.iter().map(|lost| steps(&lost.path).collect()).collect(),
            partial_names: catalog
                .entries()
                .iter()
                .filter(|it| is_partial(&it.name))
                .map(|it| it.name.clone())
                .collect(),
            all_names: HashMap::new(),
            catalog,
            progress,
            problems: Vec::from_iter(foreign).into(),
            failed: Mutex::new(left_out),
            file_systems: Mutex::default(),
        };
        let Survey { left_alone, replaced } = destination.survey(&target, into_mounts)?;
        destination.failed.lock().extend(left_alone);
        destination.refuse_disks_in_use(&target)?;
        // Root gives each directory that it restores to its right owner before it writes there.
        if !geteuid().is_root() {
            destination.refuse_strangers(&target, chosen.clone())?;
        }
        ways.iter().try_for_each(|&index| destination.keep_private(&target, index, is_dry_run))?;
        if ways != [0] && kept_mode.is_some() && !is_dry_run {
            destination.find_all_names(&browser);
        }
        drop(browser);
        let deleter = spared.as_ref().map(|it| Deleter::new(&destination.top, &destination.catalog, it, dry_run));
        let mut deleter = deleter.transpose()?;
        if let Some(deleter) = &mut deleter {
            if let Some(blocked) = deleter.find_the_way(&ranges) {
                return Err(Error::Occupied(target.join(blocked)));
            }
            replaced.into_iter().for_each(|index| deleter.note_replaced(&destination.catalog.path(index)));
        }
        if let Some(mut deleter) = deleter.take_if(|_| is_dry_run) {
            deleter.clear_the_way();
            deleter.delete_others(&ranges);
            return Ok(Restored { deleted: deleter.deleted, problems: deleter.problems, ..Restored::default() });
        }
        destination.restore(&client, &root, &ranges, &read_only, deleter.as_mut())?;
        let (deleted, mut problems) = deleter.map(|it| (it.deleted, it.problems)).unwrap_or_default();
        problems.extend(destination.problems.into_inner());
        let torn = chosen.clone().filter(|&index| destination.catalog.entries()[index].is_torn);
        let why = "it kept changing while it was backed up, so it may be a mixture";
        problems.extend(torn.map(|index| Problem::warning(&destination.catalog.path(index), why)));
        problems.sort_by(|a, b| a.path.cmp(&b.path));
        let unmade = destination.failed.into_inner();
        let files = chosen.filter(|index| *index > 0 && !unmade.contains(index)).count();
        Ok(Restored { files, deleted, problems, missing })
    };
    blocking(|| watched("", restoring)).await
}

/// The top, and the mode that it keeps.
fn open_existing(target: &Path) -> io::Result<(OwnedFd, Option<Mode>)> {
    let top = open_top(target)?;
    let mode = Mode::from_raw_mode(stat_afresh(&top, "".as_ref())?.st_mode);
    Ok((top, Some(mode)))
}

/// Like [`open_existing`]. Its new owner could put a link in its place, so it is not opened by its name.
fn make_top(target: &Path, entry: &Entry) -> io::Result<(OwnedFd, Option<Mode>)> {
    let above = target.parent().filter(|above| *above != "").unwrap_or(".".as_ref());
    fs::create_dir_all(above)?;
    match make_finished_directory(open_top(above)?.as_fd(), target.file_name().unwrap_or(".".as_ref()), entry) {
        Err(Errno::EXIST) => open_existing(target),
        made => Ok((made?, None)),
    }
}

/// What lies above the chosen path is not being restored, so it is never replaced.
fn check_the_way(catalog: &Catalog, target: &Path, chosen: usize) -> Result<()> {
    let Ok(top) = open_top(target) else { return Ok(()) };
    let mut cursor = Cursor::new(&top);
    for index in Vec::from_iter(catalog.ancestors(chosen).skip(1)).into_iter().rev() {
        match cursor.enter(&catalog.path(index)) {
            Ok(_) => {}
            Err(error) if error.kind() == io::ErrorKind::NotFound => break,
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Err(error.into()),
            Err(_) => return Err(Error::InTheWay(target.join(catalog.path(index)))),
        }
    }
    Ok(())
}

/// Opens a directory, also one whose mode keeps its owner out, as an earlier restore may have left it.
fn open_even_if_closed(above: BorrowedFd, name: &OsStr) -> rustix::io::Result<OwnedFd> {
    match open(above, name, OFlags::RDONLY | OFlags::DIRECTORY) {
        Err(Errno::ACCESS) => {
            let closed = open(above, name, OFlags::PATH | OFlags::DIRECTORY)?;
            chmod(in_proc(&closed), Mode::from_raw_mode(fstat(&closed)?.st_mode) | Mode::RWXU)
                .or(Err(Errno::ACCESS))?;
            open(&closed, ".".as_ref(), OFlags::RDONLY | OFlags::DIRECTORY)
        }
        opened => opened,
    }
}

/// Lets an ordinary user write in a directory of their own. Returns the mode that it had, if that has changed.
fn make_writable(directory: &OwnedFd) -> Option<Mode> {
    let mode = Mode::from_raw_mode(fstat(directory).ok()?.st_mode);
    (!geteuid().is_root() && !mode.contains(Mode::WUSR) && fchmod(directory, mode | Mode::WUSR).is_ok()).then_some(mode)
}

/// Gives directories back the modes that they had before [`make_writable`], however the restore ends.
#[derive(Clone, Default)]
struct ReadOnly(Arc<Mutex<Vec<Reopened>>>);

struct Reopened {
    top: Arc<OwnedFd>,
    path: PathBuf,
    mode: Mode,
}

impl ReadOnly {
    fn close(&self) -> Vec<Problem> {
        let close = |Reopened { top, path, mode }| {
            let closed = Cursor::new(&top).open_directory(&path).and_then(|directory| Ok(fchmod(directory, mode)?));
            closed.err().map(|why| Problem::loss(&path, why))
        };
        let reopened = std::mem::take(&mut *self.0.lock());
        reopened.into_iter().filter_map(close).collect()
    }
}

impl Drop for ReadOnly {
    fn drop(&mut self) {
        self.close();
    }
}

impl Target {
    fn restore(
        &self,
        client: &Client,
        root: &Root,
        ranges: &[Range<usize>],
        read_only: &ReadOnly,
        mut deleter: Option<&mut Deleter>,
    ) -> Result<()> {
        let (entries, mut cursor) = (self.catalog.entries(), Cursor::leaping(&self.top));
        let (mut directories, mut files, mut others, mut links) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        // Create the missing parents of the chosen paths. Those that exist are left as they are.
        let above = BTreeSet::from_iter(ranges.iter().flat_map(|range| self.catalog.ancestors(range.start).skip(1)));
        let chosen = ranges.iter().cloned().flatten();
        let top = Arc::new(self.top.try_clone()?);
        let reopen = |index, directory: &OwnedFd| {
            let reopened = |mode| Reopened { top: top.clone(), path: self.catalog.path(index), mode };
            let reopened = make_writable(directory).map(reopened);
            read_only.0.lock().extend(reopened);
        };
        cursor.open_directory("".as_ref()).iter().for_each(|directory| reopen(0, directory));
        let mut new_ways = Vec::new();
        for &index in &above {
            let is_absent =
                cursor.enter(&self.catalog.path(index)).is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
            if is_absent {
                let made = self.locate(&mut cursor, index).and_then(|(above, entry)| {
                    match make_finished_directory(above, entry.os_name(), entry) {
                        Err(Errno::EXIST) => Ok(()),
                        made => Ok(made.map(drop)?),
                    }
                });
                self.note(index, made);
            }
            new_ways.extend((is_absent || index == 0 && self.kept_mode.is_none()).then_some(index));
            let directory = cursor.open_directory(&self.catalog.path(index));
            directory.iter().for_each(|directory| reopen(index, directory));
            self.will_write_in(directory);
        }
        let mut by_directory = Vec::from_iter(chosen.clone().filter(|&index| index > 0));
        by_directory.sort_by_key(|&index| self.catalog.parent(index));
        let mut firsts = HashMap::new();
        for index in chosen.filter(|index| !self.failed.lock().contains(index)) {
            let identity = entries[index].link_identity();
            let first = identity.map_or(index, |identity| *firsts.entry(identity).or_insert(index));
            match entries[index].kind {
                _ if first != index => links.push((index, first)),
                Kind::Directory => directories.push(index),
                Kind::File(_) => files.push(index),
                _ => others.push(index),
            }
        }

        directories.sort_by_key(|&index| entries[index].depth);
        let levels = directories.chunk_by(|&a, &b| entries[a].depth == entries[b].depth);
        let threads = crate::threads()?;
        let in_parallel = |level: &[usize], step: fn(&Self, &mut Cursor, usize) -> io::Result<()>| {
            let step = |cursor: &mut Cursor, &index: &usize| {
                self.note(index, watched(self.catalog.path(index), || step(self, cursor, index)))
            };
            unwatched(|| threads.install(|| level.par_iter().for_each_init(|| Cursor::leaping(&self.top), step)));
        };
        levels.clone().for_each(|level| in_parallel(level, Self::make_directory));
        deleter.iter_mut().for_each(|deleter| deleter.clear_the_way());
        let mut later_names = LaterNames::new();
        links.iter().for_each(|&(index, first)| later_names.entry(first).or_default().push(index));
        let (reader, fingerprinter) = (&client.open(root), Fingerprinter::new(&rand::random::<[u8; 32]>()));
        let planner = Planner {
            target: self,
            reader,
            has_deltas: root.facts.has_deltas,
            threads: &threads,
            later_names: &later_names,
            fingerprinter,
        };
        unwatched(|| write_files(&planner, files))?;
        if !links.is_empty() {
            // A link may replace a file, so its data must be durable first.
            self.sync()?;
        }
        others.retain(|&index| self.kept_mode.is_none() || !self.keep_other(&mut cursor, index, &later_names));
        others.into_iter().for_each(|index| self.note(index, self.make_other(&mut cursor, index)));
        let (mut source, mut copies) = (Cursor::leaping(&self.top), Vec::new());
        for (index, first) in links {
            match self.make_link(&mut cursor, index, &mut source, first) {
                Ok(false) if entries[index].file().is_some() => copies.push(index),
                Ok(false) => self.note(index, self.make_other(&mut cursor, index)),
                outcome => self.note(index, outcome.map(drop)),
            }
        }
        unwatched(|| write_files(&planner, copies))?;
        for names in by_directory.chunk_by(|&a, &b| self.catalog.parent(a) == self.catalog.parent(b)) {
            self.note_merged_names(&mut cursor, names);
        }
        if let Some(deleter) = deleter {
            // What the version lacks may be the only copy of what has failed, or is not yet durable.
            if self.problems.lock().iter().any(Problem::is_missing) {
                let why = "what the version lacks is not deleted, since not all of it has been restored";
                self.problems.lock().push(Problem::warning("".as_ref(), why));
            } else {
                self.sync()?;
                deleter.delete_others(ranges);
            }
        }
        let unclosed = read_only.close();
        self.problems.lock().extend(unclosed);
        levels.rev().chain(new_ways.chunks(1).rev()).for_each(|level| in_parallel(level, Self::finish_directory));
        Ok(self.sync()?)
    }

    /// A file system that ignores case, or normalizes names, may have let one of a directory's entries replace another.
    /// It may also just keep the spelling that a name had before the restore, which loses nothing.
    fn note_merged_names(&self, cursor: &mut Cursor, indexes: &[usize]) {
        let made = Vec::from_iter(indexes.iter().copied().filter(|index| !self.failed.lock().contains(index)));
        let directory = cursor.open_directory(&self.catalog.path(self.catalog.parent(indexes[0])));
        let Ok((listed, directory)) = directory.and_then(|it| Ok((names_in(&it)?, it))) else { return };
        let name = |index: usize| &self.catalog.entries()[index].name;
        let unlisted = Vec::from_iter(made.iter().filter(|&&index| listed.binary_search(name(index)).is_err()));
        if unlisted.is_empty() {
            return;
        }
        let folded = |index: usize| String::from_utf8_lossy(name(index)).to_lowercase();
        let mut spellings = HashMap::<_, usize>::new();
        made.iter().for_each(|&index| *spellings.entry(folded(index)).or_default() += 1);
        // Whatever its rules are, two names then lead to one inode, though they were not links to one file.
        let inode = |index| statat(&directory, &**name(index), AtFlags::SYMLINK_NOFOLLOW).ok().map(|it| it.st_ino);
        let mut files = HashMap::<_, HashSet<_>>::new();
        for &index in &made {
            files.entry(inode(index)).or_default().insert(self.catalog.entries()[index].link_identity().ok_or(index));
        }
        let shares_inode = |index| files.get(&inode(index)).is_some_and(|files| files.len() > 1);
        let is_merged = |index| listed.len() < made.len() || spellings[&folded(index)] > 1 || shares_inode(index);
        for &index in unlisted.into_iter().filter(|&&index| is_merged(index)) {
            let why = "the file system takes its name for another of the backup's, and holds only one of them";
            self.note(index, Err(io::Error::other(why)));
        }
    }

    /// Creates a directory, which stays private until `finish_directory` sets its mode.
    fn make_directory(&self, cursor: &mut Cursor, index: usize) -> io::Result<()> {
        let (above, entry) = self.locate(cursor, index)?;
        let name = if index == 0 { ".".as_ref() } else { entry.os_name() };
        let make = || match index > 0 && self.is_a_stand_in(index) {
            true => make_finished_directory(above, name, entry).map(|made| _ = make_writable(&made)),
            false => mkdirat(above, name, Mode::RWXU),
        };
        match make() {
            Err(Errno::EXIST) => {}
            made => return Ok(made?),
        }
        match open_even_if_closed(above, name) {
            Ok(there) => {
                self.will_write_in(there.try_clone());
                // The next restore would keep whatever mode an interrupted one had left the top with.
                if index == 0 && geteuid().is_root() {
                    return Ok(());
                }
                // Ignore a failure: another user's directory may be writable all the same.
                // Its files must not be open meanwhile to those whom its own mode is going to keep out.
                let allowed = if index == 0 { Mode::all() } else { Mode::from_raw_mode((entry.mode | 0o7000).into()) };
                let owner = (index > 0).then(|| Uid::from_raw_unchecked(entry.user));
                let _ = owner.filter(|_| entry.user != u32::MAX).map(|owner| fchown(&there, Some(owner), None));
                let mode = Mode::from_raw_mode(fstat(&there)?.st_mode) & allowed | Mode::RWXU;
                let _ = fchmod(&there, mode);
                if index > 0 && lets_in_more(&there, entry)? {
                    let _ = fchmod(&there, mode - Mode::RWXG - Mode::RWXO);
                }
                let path = self.catalog.path(index);
                if index > 0 && !self.partly_read.contains(&path) {
                    let failure = Handle::Open(&there).remove_other_attributes(entry).err();
                    self.problems.lock().extend(failure.map(|why| Problem::warning(&path, why)));
                }
                Ok(())
            }
            Err(Errno::NOTDIR | Errno::LOOP) => {
                unlinkat(above, name, AtFlags::empty())?;
                Ok(make()?)
            }
            Err(error) => {
                self.will_write_in(Err(error.into()));
                Err(error.into())
            }
        }
    }

    fn finish_directory(&self, cursor: &mut Cursor, index: usize) -> io::Result<()> {
        let directory = cursor.open_directory(&self.catalog.path(index))?;
        match self.kept_mode.filter(|_| index == 0) {
            // Neither call is allowed on somebody else's directory, which `make_directory` could not change either.
            Some(mode) => {
                let Time { seconds, nanoseconds } = self.catalog.entries()[index].modified;
                let time = Timespec { tv_sec: seconds, tv_nsec: nanoseconds.into() };
                let _ = fchmod(&directory, mode);
                let _ = futimens(&directory, &Timestamps { last_access: time, last_modification: time });
            }
            None => self.apply(index, Handle::Open(&directory)),
        }
        Ok(())
    }

    fn make_other(&self, cursor: &mut Cursor, index: usize) -> io::Result<()> {
        let (directory, entry) = self.locate(cursor, index)?;
        let (kind, device) = match entry.kind {
            Kind::Symlink(_) => (FileType::Symlink, 0),
            Kind::CharacterDevice(major, minor) => (FileType::CharacterDevice, makedev(major, minor)),
            Kind::BlockDevice(major, minor) => (FileType::BlockDevice, makedev(major, minor)),
            Kind::Socket => (FileType::Socket, 0),
            _ => (FileType::Fifo, 0),
        };
        let make = |name: &OsStr| {
            match &entry.kind {
                Kind::Symlink(target) => symlinkat(&**target, directory, name),
                _ => mknodat(directory, name, kind, Mode::empty(), device),
            }?;
            open(directory, name, OFlags::PATH)
        };
        replace(directory, entry.os_name(), make, |made| {
            let stat = fstat(&made)?;
            if FileType::from_raw_mode(stat.st_mode) != kind || stat.st_nlink != 1 {
                return Err(io::Error::other("somebody else has replaced it"));
            }
            self.apply(index, Handle::Located(&made));
            Ok(())
        })
    }

    /// Returns false if the entry has to be made like any other, since it cannot be a link.
    fn make_link(&self, cursor: &mut Cursor, index: usize, source: &mut Cursor, first: usize) -> io::Result<bool> {
        if self.failed.lock().contains(&first) {
            return Err(io::Error::other(format!("it is a link to {:?}, which failed", self.catalog.path(first))));
        }
        let ((directory, entry), (source, original)) = (self.locate(cursor, index)?, self.locate(source, first)?);
        let is_linked =
            |file| leads_to(directory, entry.os_name(), &file) && FileSystem::of(source).keeps_true_inodes();
        if statat(source, original.os_name(), AtFlags::SYMLINK_NOFOLLOW).is_ok_and(is_linked) {
            return Ok(true);
        }
        let link = |name: &OsStr| linkat(source, original.os_name(), directory, name, AtFlags::empty());
        match replace(directory, entry.os_name(), link, Ok) {
            // The names now lie on two file systems, or on one that has no hard links, or not so many.
            Err(refusal) if Errno::from_io_error(&refusal).is_some_and(|it| NO_LINKS.contains(&it)) => {
                let why =
                    format!("it is a copy of {:?}, since it cannot be a link: {refusal}", self.catalog.path(first));
                self.problems.lock().push(Problem::warning(&self.catalog.path(index), why));
                Ok(false)
            }
            outcome => outcome.map(|()| true),
        }
    }
}
