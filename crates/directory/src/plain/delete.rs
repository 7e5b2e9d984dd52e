//! Removes from a directory what a version lacks, where that shows that it was not there. No link is followed.

use std::{
    collections::{BTreeMap, HashSet},
    io,
    ops::Range,
    path::{Path, PathBuf},
};

use gridvault_os::stalls::{unwatched, watched};

use super::{Listed, Top, open_top, place::Way, system};
use crate::{
    Catalog, Choice, Kind, Problem, Restored, Result, caches,
    names::os_name,
    restoring::{DryRun, Spared},
};

pub(super) fn rehearse(choice: Choice, target: &Path, spared: &Spared, mut tell: DryRun) -> Result<Restored> {
    let top = match open_top(target) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Restored::default()),
        top => top?,
    };
    let mut deleter = Deleter::new(&top, &choice.catalog, spared, Some(&mut tell));
    deleter.clear_the_way(&choice.chosen);
    deleter.delete_others(&choice.chosen);
    Ok(Restored { deleted: deleter.deleted, problems: deleter.problems, ..Restored::default() })
}

pub(super) struct Deleter<'a> {
    top: &'a Top,
    catalog: &'a Catalog,
    spared: &'a Spared,
    /// If it is set, this is told of each path, and nothing is changed.
    dry_run: Option<&'a mut dyn FnMut(&Path)>,
    pub deleted: usize,
    pub problems: Vec<Problem>,
    noted: HashSet<PathBuf>,
}

impl<'a> Deleter<'a> {
    pub fn new(
        top: &'a Top,
        catalog: &'a Catalog,
        spared: &'a Spared,
        dry_run: Option<&'a mut dyn FnMut(&Path)>,
    ) -> Self {
        Self { top, catalog, spared, dry_run, deleted: 0, problems: Vec::new(), noted: HashSet::new() }
    }

    /// Empties the directories that have the names of the version's files, so that those can replace them.
    pub fn clear_the_way(&mut self, chosen: &[Range<usize>]) {
        self.in_each_directory(chosen, |deleter, way, path, listed, own| {
            let is_a_file = |name: &[u8]| own.get(name).is_some_and(|&is_directory| !is_directory);
            for it in listed.iter().filter(|it| it.is_directory && !it.may_be_a_link && is_a_file(&it.name)) {
                if !deleter.spared.exclusions.excludes(path, os_name(&it.name).as_ref(), true) {
                    deleter.empty(way, &path.join(os_name(&it.name)));
                }
            }
        });
    }

    /// Removes what the chosen directories hold and the version does not.
    pub fn delete_others(&mut self, chosen: &[Range<usize>]) {
        self.in_each_directory(chosen, |deleter, way, path, listed, own| {
            listed.iter().filter(|it| !own.contains_key(&*it.name)).for_each(|it| _ = deleter.delete(way, path, it));
        });
    }

    /// Visits those of the chosen directories that are there, with what each holds, and the version's names in it.
    fn in_each_directory(
        &mut self,
        chosen: &[Range<usize>],
        visit: impl Fn(&mut Self, &mut Way, &Path, &[Listed], &Own),
    ) {
        let (catalog, mut way) = (self.catalog, Way::new(self.top));
        let (entries, mut is_chosen) = (catalog.entries(), vec![false; catalog.entries().len()]);
        chosen.iter().cloned().flatten().for_each(|index| is_chosen[index] = true);
        let mut own = vec![Own::new(); entries.len()];
        for (index, entry) in entries.iter().enumerate().skip(1) {
            own[catalog.parent(index)].insert(&entry.name, entry.is_directory());
        }
        let mut is_there = vec![false; entries.len()];
        // For each directory on the way, what it holds.
        let mut listings = Vec::<Vec<Listed>>::new();
        for (index, entry) in entries.iter().enumerate().filter(|(_, entry)| entry.is_directory()) {
            listings.truncate(entry.depth.into());
            let is_listed = |listed: &Vec<Listed>| {
                let place = listed.binary_search_by(|it| it.name.cmp(&entry.name));
                place.is_ok_and(|place| listed[place].is_directory && !listed[place].may_be_a_link)
            };
            if index == 0
                || is_there[catalog.parent(index)] && !entry.is_mount_point && listings.last().is_some_and(is_listed)
            {
                let path = catalog.path(index);
                if let Some(listed) = self.list(&mut way, &path) {
                    is_there[index] = true;
                    if is_chosen[index] {
                        visit(self, &mut way, &path, &listed, &own[index]);
                    }
                    listings.push(listed);
                }
            }
        }
    }

    /// `None` if all in it stays.
    fn list(&mut self, way: &mut Way, path: &Path) -> Option<Vec<Listed>> {
        let listed = watched(path, || way.enter(path).and_then(|_| self.top.list(path)));
        let listed = listed.map_err(|why| self.note(undeleted(path, why))).ok()?;
        let names = Vec::from_iter(listed.iter().map(|it| it.name.clone()));
        let why = match self.spared.own_store.is_at(path, &names) {
            true => "it is the grid",
            false if self.spared.reach.unentered.contains(path) => "its backup did not enter it",
            false if self.spared.reach.mounts.contains(path) => "it was another file system",
            false => return Some(listed),
        };
        self.note(Problem::warning(path, format_args!("nothing in it is deleted, since {why}")));
        None
    }

    fn note(&mut self, problem: Problem) {
        // A directory is listed once to clear the way, and once to delete.
        if self.noted.insert(problem.path.clone()) {
            self.problems.push(problem);
        }
    }

    /// Returns whether nothing is left in it.
    fn empty(&mut self, way: &mut Way, path: &Path) -> bool {
        const MAX_DEPTH: usize = 256;
        if path.iter().count() > MAX_DEPTH {
            self.note(undeleted(path, io::Error::other(format!("it lies more than {MAX_DEPTH} directories deep"))));
            return false;
        }
        self.list(way, path).is_some_and(|listed| listed.iter().filter(|it| !self.delete(way, path, it)).count() == 0)
    }

    /// Returns whether it has gone.
    fn delete(&mut self, way: &mut Way, directory: &Path, listed: &Listed) -> bool {
        let path = directory.join(os_name(&listed.name));
        let (top, whole) = (self.top, self.top.at(&path));
        let mut delete = || {
            if self.spared.exclusions.excludes(directory, os_name(&listed.name).as_ref(), listed.is_directory)
                || self.spared.needed.contains(&path)
            {
                return Ok(false);
            }
            way.enter(directory)?;
            if listed.may_be_a_link {
                system::confirm_link(&whole)?;
            }
            let entry = system::look(&whole, false)?.entry;
            if system::is_a_mount_point(&entry)
                || caches::is_part_of_one(&listed.name, &entry, || top.names_in(&path))
                || entry.kind == Kind::Directory && !self.empty(way, &path)
            {
                return Ok(false);
            }
            let above = way.enter(directory)?;
            match &mut self.dry_run {
                Some(tell) => unwatched(|| tell(&path)),
                None => system::remove(&whole, above)?,
            }
            self.deleted += 1;
            Ok(true)
        };
        watched(&path, &mut delete).unwrap_or_else(|why| {
            self.note(undeleted(&path, why));
            false
        })
    }
}

/// The version's names in one directory, each with whether it is a directory's.
type Own<'a> = BTreeMap<&'a [u8], bool>;

fn undeleted(path: &Path, why: io::Error) -> Problem {
    Problem::loss(path, format_args!("cannot delete what the version lacks: {why}"))
}
