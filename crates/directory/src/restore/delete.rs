//! Removes from a directory what a version lacks, where that shows that it was not there.
//!
//! So all stays that the backup excluded or did not enter, and all that lies in another file system, or did then. No
//! symbolic link is followed. A version whose lacks prove nothing is refused.

use std::{
    collections::HashSet,
    ffi::OsStr,
    io,
    ops::Range,
    os::{fd::OwnedFd, unix::ffi::OsStrExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use gridvault_api::Root;
use gridvault_client::Client;
use gridvault_os::stalls::{step, unwatched, watched};
use rustix::{
    fs::{AtFlags, fchmod, statat, unlinkat},
    io::Errno,
};

use super::make_writable;
use crate::{
    Browser, Catalog, OwnStore, Problem, Result, blocking,
    boundary::{Glimpse, is_mounted_file, mount_at_a_glimpse},
    catalog::MAX_DEPTH,
    cursor::{Cursor, open_top},
    metadata::describe,
    restoring::Spared,
    scan::{excludes_at_a_glimpse, is_part_of_a_cache, names_in},
};

/// What `fsck` needs at the top of a file system.
const LOST_AND_FOUND: &str = "lost+found";

/// Tells `on_path` what a restore with these arguments would delete, and changes nothing. A directory comes after what it
/// holds. Returns what would stand in the way.
pub async fn to_be_deleted(
    client: &Client,
    root: &Root,
    target: &Path,
    paths: &[PathBuf],
    own_store: Arc<dyn OwnStore>,
    mut on_path: impl FnMut(&Path) + Send + 'static,
) -> Result<Vec<Problem>> {
    let (browser, target) = (Browser::open(client, root).await?, target.to_owned());
    let (spared, choice) = (Spared::by(&browser, root, own_store).await?, browser.choose(paths).await?);
    let list = move || {
        let top = match open_top(&target) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            top => top?,
        };
        let mut deleter = Deleter::new(&top, &choice.catalog, &spared, Some(&mut on_path))?;
        deleter.clear_the_way(&choice.chosen);
        deleter.delete_others(&choice.chosen);
        Ok(deleter.problems)
    };
    blocking(|| watched("", list)).await
}

pub(crate) struct Deleter<'a> {
    cursor: Cursor<'a>,
    catalog: &'a Catalog,
    spared: &'a Spared,
    /// The device and the mount of the top.
    home: (u64, Option<u64>),
    /// If it is set, this is told of each path, and nothing is changed.
    dry_run: Option<&'a mut dyn FnMut(&Path)>,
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
        dry_run: Option<&'a mut dyn FnMut(&Path)>,
    ) -> io::Result<Self> {
        let home = ground(top, "".as_ref())?.filter(|(_, mount)| mount.is_some());
        let home = home.ok_or_else(|| io::Error::other("--delete needs Linux 5.8, to tell where mounts are"))?;
        Ok(Self { cursor: Cursor::new(top), catalog, spared, home, dry_run, deleted: 0, problems: Vec::new() })
    }

    /// Empties the directories that have the names of the version's files, so that those can replace them.
    pub fn clear_the_way(&mut self, chosen: &[Range<usize>]) {
        for index in self.within_reach(chosen).filter(|&index| !self.catalog.entries()[index].is_directory()) {
            let (path, name) = (self.catalog.path(index), self.catalog.entries()[index].os_name());
            let above = path.parent().unwrap_or(&path);
            let is_in_the_way = |cursor: &mut Cursor| {
                let stat = statat(cursor.enter(above).ok()?, name, AtFlags::SYMLINK_NOFOLLOW).ok()?;
                Some(describe(&stat).is_directory())
            };
            if watched(&path, || is_in_the_way(&mut self.cursor)) == Some(true)
                && !self.spared.exclusions.excludes(above, name.as_ref(), true)
            {
                self.empty(&path, &[]);
            }
        }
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
                let why = match watched(&path, || self.open(&path)) {
                    Ok(Err(why)) => Some(why),
                    _ => (index > 0 && entry.is_mount_point).then_some("it was another file system"),
                };
                is_spared[index] = why.inspect(|why| self.spare(&path, why)).is_some();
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
        if self.spared.unentered.contains(path) {
            return Ok(Err("its backup did not enter it"));
        }
        // A mount may hang, so it is not opened. Nor may one have taken the directory's place in between.
        let above = self.cursor.enter(path.parent().unwrap_or(path))?.try_clone_to_owned()?;
        if ground(&above, path.file_name().unwrap_or_default())?.is_some_and(|it| it != self.home) {
            return Ok(Err(FOREIGN));
        }
        let directory = self.cursor.open_directory(path)?;
        if ground(&directory, "".as_ref())? != Some(self.home) {
            return Ok(Err(FOREIGN));
        }
        let names = names_in(&directory)?;
        Ok(if self.spared.own_store.is_at(path, &names) { Err("it is the grid") } else { Ok((directory, names)) })
    }

    /// Removes all from a directory but the sorted names that are `wanted`.
    fn empty(&mut self, top: &Path, wanted: &[&[u8]]) {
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
        if is_mounted_file(directory, name)
            || mount_at_a_glimpse(directory, name).is_some_and(|it| Some(it) != self.home.1)
        {
            self.spare(&path.join(name), "it is another file system");
            return Ok(Verdict::Stays);
        }
        let entry = describe(&statat(directory, name, AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT)?);
        let is_the_systems = path == "" && name == LOST_AND_FOUND && entry.is_directory();
        Ok(if excludes(entry.is_directory()) || is_the_systems || is_part_of_a_cache(directory, name, &entry) {
            Verdict::Stays
        } else if entry.is_directory() {
            Verdict::Depends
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
