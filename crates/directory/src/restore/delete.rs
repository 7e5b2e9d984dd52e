//! Removes from a directory what a version lacks, where that shows that it was not there.
//!
//! So all stays that the backup excluded or did not enter, and all that lies in another file system, or did then. No
//! symbolic link is followed. A version whose lacks prove nothing is refused.

use std::{
    collections::HashSet,
    ffi::OsStr,
    io,
    ops::Range,
    os::{
        fd::{AsFd, OwnedFd},
        unix::ffi::OsStrExt,
    },
    path::{Path, PathBuf},
};

use gridvault_os::stalls::{step, unwatched, watched};
use rustix::{
    fs::{AtFlags, fchmod, statat, unlinkat},
    io::Errno,
};

use super::{make_writable, survey::is_a_disk_in_use};
use crate::{
    Catalog, Problem,
    boundary::{Glimpse, is_mounted_file, mount_at_a_glimpse},
    catalog::MAX_DEPTH,
    cursor::Cursor,
    metadata::describe,
    restoring::{DryRun, LOST_AND_FOUND, Spared},
    scan::{excludes_at_a_glimpse, is_part_of_a_cache, names_in},
};

pub(crate) struct Deleter<'a> {
    cursor: Cursor<'a>,
    catalog: &'a Catalog,
    spared: &'a Spared,
    /// The mount of the top.
    home: u64,
    dry_run: Option<DryRun>,
    in_the_way: Vec<PathBuf>,
    pub deleted: usize,
    pub problems: Vec<Problem>,
}

/// What becomes of a name that the version lacks.
enum Verdict {
    Stays,
    Goes,
    /// A directory, which goes if all in it does.
    Depends,
}

impl<'a> Deleter<'a> {
    pub fn new(
        top: &'a OwnedFd,
        catalog: &'a Catalog,
        spared: &'a Spared,
        dry_run: Option<DryRun>,
    ) -> io::Result<Self> {
        let home = ground(top, "".as_ref())?.and_then(|(_, mount)| mount);
        let home = home.ok_or_else(|| io::Error::other("--delete needs Linux 5.8, to tell where mounts are"))?;
        Ok(Self {
            cursor: Cursor::new(top),
            catalog,
            spared,
            home,
            dry_run,
            in_the_way: Vec::new(),
            deleted: 0,
            problems: Vec::new(),
        })
    }

    /// Counts a file that has the name of one of the version's directories. The restore itself removes it.
    pub fn note_replaced(&mut self, path: &Path) {
        self.dry_run.iter_mut().for_each(|tell| unwatched(|| tell(path)));
        self.deleted += 1;
    }

    /// Finds the directories that have the names of the version's files, and changes nothing. Returns the first that could
    /// not be emptied.
    pub fn find_the_way(&mut self, chosen: &[Range<usize>]) -> Option<PathBuf> {
        for index in self.within_reach(chosen).filter(|&index| !self.catalog.entries()[index].is_directory()) {
            let (path, name) = (self.catalog.path(index), self.catalog.entries()[index].os_name());
            let glimpse = |cursor: &mut Cursor| Glimpse::of(cursor.enter(path.parent()?).ok()?, name).ok()?;
            self.in_the_way.extend(watched(&path, || glimpse(&mut self.cursor)).map(|_| path.clone()));
        }
        let (real, deleted) = (self.dry_run.replace(Box::new(|_| {})), self.deleted);
        let in_the_way = self.in_the_way.clone();
        let stays = |path: &PathBuf| self.spared.exclusions.excludes("".as_ref(), path, true) || !self.empty(path, &[]);
        let blocked = in_the_way.into_iter().find(stays);
        (self.dry_run, self.deleted) = (real, deleted);
        blocked
    }

    /// Empties those directories, so that the files can replace them.
    pub fn clear_the_way(&mut self) {
        std::mem::take(&mut self.in_the_way).iter().for_each(|path| _ = self.empty(path, &[]));
    }

    /// Removes what the chosen directories hold and the version does not.
    pub fn delete_others(&mut self, chosen: &[Range<usize>]) {
        let (catalog, mut children) =
            (self.catalog, Vec::from_iter(chosen.iter().cloned().flatten().filter(|it| *it > 0)));
        children.sort_by_key(|&index| catalog.parent(index));
        for index in self.within_reach(chosen).filter(|&index| catalog.entries()[index].is_directory()) {
            let own = children[children.partition_point(|&it| catalog.parent(it) < index)..].iter();
            let own = own.take_while(|&&it| catalog.parent(it) == index).map(|&it| &*catalog.entries()[it].name);
            self.empty(&catalog.path(index), &Vec::from_iter(own));
        }
    }

    /// The chosen entries, except those at or under a directory that is to be left alone as a whole.
    fn within_reach(&mut self, chosen: &[Range<usize>]) -> impl Iterator<Item = usize> + use<> {
        let mut is_spared = vec![false; self.catalog.entries().len()];
        for (index, entry) in self.catalog.entries().iter().enumerate() {
            is_spared[index] = is_spared[self.catalog.parent(index)];
            if entry.is_directory() && !is_spared[index] {
                let path = self.catalog.path(index);
                let was_a_mount = index > 0 && entry.is_mount_point || self.spared.reach.mounts.contains(&path);
                let why = match watched(&path, || self.open(&path)) {
                    Ok(Err(why)) => Some(why),
                    _ => was_a_mount.then_some("it was another file system"),
                };
                is_spared[index] = why.inspect(|why| self.spare(&path, why)).is_some() || path == *LOST_AND_FOUND;
            }
        }
        Vec::from_iter(chosen.iter().cloned().flatten().filter(|&index| !is_spared[index])).into_iter()
    }

    fn spare(&mut self, path: &Path, why: &str) {
        let problem = Problem::warning(path, format_args!("nothing in it is deleted, since {why}"));
        if !self.problems.contains(&problem) {
            self.problems.push(problem);
        }
    }

    /// The directory and its names, or why all in it stays.
    #[expect(clippy::type_complexity)]
    fn open(&mut self, path: &Path) -> io::Result<Result<(OwnedFd, Vec<Box<[u8]>>), &'static str>> {
        const FOREIGN: &str = "it is another file system";
        if self.spared.reach.unentered.contains(path) {
            return Ok(Err("its backup did not enter it"));
        }
        // A mount may hang, so it is not opened. Nor may one have taken the directory's place in between.
        let above = self.cursor.enter(path.parent().unwrap_or(path))?.try_clone_to_owned()?;
        let (outer_device, was_entered) =
            (ground(&above, "".as_ref())?.map(|it| it.0), self.spared.reach.subvolumes.contains(path));
        let home = self.home;
        let is_home = |(device, mount)| mount == Some(home) && (Some(device) == outer_device || was_entered);
        if !ground(&above, path.file_name().unwrap_or_default())?.is_none_or(is_home) {
            return Ok(Err(FOREIGN));
        }
        let directory = self.cursor.open_directory(path)?;
        if !ground(&directory, "".as_ref())?.is_some_and(is_home) {
            return Ok(Err(FOREIGN));
        }
        let names = names_in(&directory)?;
        Ok(if self.spared.own_store.is_at(path, &names) { Err("it is the grid") } else { Ok((directory, names)) })
    }

    /// Removes all from a directory but the sorted names that are `wanted`. Returns whether nothing else is left.
    fn empty(&mut self, top: &Path, wanted: &[&[u8]]) -> bool {
        // Each directory is visited, and once more when all that it holds has been.
        let (mut to_do, mut holding) = (vec![(top.to_owned(), false)], HashSet::<PathBuf>::new());
        while let Some((path, is_visited)) = to_do.pop() {
            let outcome = watched(&path, || match is_visited {
                false => {
                    to_do.extend((path != top).then(|| (path.clone(), true)));
                    self.visit(&path, if path == top { wanted } else { &[] }, &mut to_do)
                }
                true if holding.remove(&path) => Ok(false),
                true => {
                    let above = self.cursor.open_directory(path.parent().unwrap_or(&path))?;
                    self.remove(&above, &path, AtFlags::REMOVEDIR).map(|()| true)
                }
            });
            let is_absent =
                |it: &io::Error| matches!(Errno::from_io_error(it), Some(Errno::NOENT | Errno::NOTDIR | Errno::LOOP));
            let is_clear = outcome.unwrap_or_else(|error| {
                // Before a restore, a directory of the version may be missing, or be a file.
                self.problems.extend((!is_absent(&error)).then(|| undeleted(&path, error)));
                false
            });
            if !is_clear {
                holding.extend(if is_visited { path.parent().map(PathBuf::from) } else { Some(path) });
            }
        }
        !holding.contains(top)
    }

    /// Removes the files in a directory, and adds its directories to `to_do`. Returns whether nothing else is left.
    fn visit(&mut self, path: &Path, wanted: &[&[u8]], to_do: &mut Vec<(PathBuf, bool)>) -> io::Result<bool> {
        if path.components().count() > MAX_DEPTH.into() {
            return Err(io::Error::other(format!("it lies more than {MAX_DEPTH} directories deep")));
        }
        let (directory, names) = match self.open(path)? {
            Ok(opened) => opened,
            Err(why) => {
                self.spare(path, why);
                return Ok(false);
            }
        };
        let others = Vec::from_iter(names.iter().filter(|name| wanted.binary_search(&&name[..]).is_err()));
        let is_respelt = |name: &&[u8]| {
            names.binary_search_by(|it| it[..].cmp(name)).is_err()
                && statat(&directory, *name, AtFlags::SYMLINK_NOFOLLOW).err() != Some(Errno::NOENT)
        };
        if !others.is_empty() && wanted.iter().any(is_respelt) {
            return Err(io::Error::other("its file system spells names in another way than the version does"));
        }
        let mut is_clear = true;
        for name in others.into_iter().map(|name| OsStr::from_bytes(name)) {
            step();
            let own_path = path.join(name);
            let outcome = self.judge(&directory, path, name).and_then(|verdict| {
                match verdict {
                    Verdict::Stays => is_clear = false,
                    Verdict::Goes => self.remove(&directory, &own_path, AtFlags::empty())?,
                    Verdict::Depends => to_do.push((own_path.clone(), false)),
                }
                Ok(())
            });
            if let Some(error) = outcome.err().filter(|error| error.kind() != io::ErrorKind::NotFound) {
                self.problems.push(undeleted(&own_path, error));
                is_clear = false;
            }
        }
        Ok(is_clear)
    }

    fn judge(&mut self, directory: &OwnedFd, path: &Path, name: &OsStr) -> io::Result<Verdict> {
        let excludes = |is_directory| self.spared.exclusions.excludes(path, name.as_ref(), is_directory);
        if excludes_at_a_glimpse(excludes, directory, name) {
            return Ok(Verdict::Stays);
        }
        if self.spared.needed.contains(&path.join(name)) {
            self.problems.push(Problem::warning(&path.join(name), "it is not deleted, since this command needs it"));
            return Ok(Verdict::Stays);
        }
        if is_mounted_file(directory, name) || mount_at_a_glimpse(directory, name).is_some_and(|it| it != self.home) {
            self.spare(&path.join(name), "it is another file system");
            return Ok(Verdict::Stays);
        }
        let entry = describe(&statat(directory, name, AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT)?);
        let is_the_systems = path == "" && name == LOST_AND_FOUND && entry.is_directory();
        Ok(if excludes(entry.is_directory()) || is_the_systems || is_part_of_a_cache(directory, name, &entry) {
            Verdict::Stays
        } else if entry.is_directory() {
            Verdict::Depends
        } else if is_a_disk_in_use(directory.as_fd(), name) {
            return Err(io::Error::other("a machine has it open as its disk"));
        } else {
            Verdict::Goes
        })
    }

    /// `directory` holds the last name of `path`.
    fn remove(&mut self, directory: &OwnedFd, path: &Path, flags: AtFlags) -> io::Result<()> {
        if let Some(tell) = &mut self.dry_run {
            unwatched(|| tell(path));
        } else {
            let mode = make_writable(directory);
            let removed = unlinkat(directory, path.file_name().unwrap_or_default(), flags);
            mode.map_or(Ok(()), |mode| fchmod(directory, mode)).and(removed)?;
        }
        self.deleted += 1;
        Ok(())
    }
}

fn undeleted(path: &Path, why: io::Error) -> Problem {
    Problem::loss(path, format_args!("cannot delete what the version lacks: {why}"))
}

/// The device and the mount of a directory.
fn ground(above: &OwnedFd, name: &OsStr) -> io::Result<Option<(u64, Option<u64>)>> {
    Ok(Glimpse::of(above, name)?.map(|glimpse| (glimpse.device(), glimpse.mount())))
}
