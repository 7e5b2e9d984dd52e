//! Scans a tree depth first, and tells whether it has stood still since.

use std::{
    collections::{HashMap, HashSet},
    hash::{DefaultHasher, Hash, Hasher},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    time::SystemTime,
};

use gridvault_os::{Volume, stalls::watched};
use rayon::{ThreadPool, prelude::*};

use super::{Listed, Look, Top, system};
use crate::{
    BackupOptions, Entry, Problem, Stamp, caches,
    catalog::MAX_DEPTH,
    inventory::{Inventory, Seen, State},
    items::Item,
    names::os_name,
    omissions::Omissions,
    stamps::{is_from_a_clock, wait_out_ticks},
    trust::FROZEN,
};

const NAMES_IN_JOB: usize = 16;
const DIRECTORIES_AT_ONCE: usize = 4096;
/// A name that is listed this many times, and is absent right after each, does not just come and go.
const MAX_LISTINGS: usize = 4;

pub(crate) fn scan(top: &Top, options: &BackupOptions) -> io::Result<Inventory> {
    let inventory = Inventory {
        items: Default::default(),
        last_changes: HashMap::new(),
        has_a_fresh_stamp: false,
        began: SystemTime::now(),
        volumes: Default::default(),
        emptied: HashSet::new(),
        problems: Vec::new(),
    };
    let (mut scan, looker) = (Scan { inventory, way: Vec::new() }, Looker { top, options, threads: crate::threads()? });
    let first = watched("", || looker.complete(&top.0, system::look(&top.0, true)?, true))?;
    scan.visit(&looker, PathBuf::new(), first)?;
    while let Some(above) = scan.way.last_mut() {
        match above.rest.next() {
            Some(found) => {
                let path = above.path.join(found.look.entry.os_name());
                scan.visit(&looker, path, found)?;
            }
            None => drop(scan.way.pop()),
        }
    }
    Ok(scan.inventory)
}

struct Scan {
    inventory: Inventory,
    /// The directories that the scan is in.
    way: Vec<Entered>,
}

struct Entered {
    path: PathBuf,
    /// Its device, and its number there.
    number: (u64, u64),
    /// `None` unless its volume keeps true times and numbers.
    volume_group: Option<u8>,
    rest: std::vec::IntoIter<Found>,
}

struct Found {
    look: Look,
    /// It is the top, or a volume is mounted on it.
    is_a_top: bool,
    why_no_attributes: Option<io::Error>,
}

impl Scan {
    fn visit(&mut self, looker: &Looker, path: PathBuf, found: Found) -> io::Result<()> {
        let (Found { look: Look { mut entry, device, identity }, is_a_top, why_no_attributes }, options) =
            (found, looker.options);
        entry.depth = self.way.len() as u16;
        let (Inventory { items, volumes, problems, emptied, .. }, is_the_top) =
            (&mut self.inventory, self.way.is_empty());
        problems.extend(why_no_attributes.map(|why| options.missing_attributes(&path, why)));
        let is_beyond = is_a_top && !is_the_top && options.one_file_system;
        let volume_group = match self.way.last() {
            Some(above) if !is_a_top || is_beyond => above.volume_group,
            _ => watched(&path, || system::true_volume(&looker.top.at(&path))).map(|number| {
                volumes.add(
                    &path,
                    if options.frozen_snapshot { FROZEN } else { Volume { mounting: number, home: number } },
                )
            }),
        };
        let (is_true, number) = (volume_group.is_some(), (device, identity.inode));
        entry.link = entry.link.filter(|_| is_true);
        entry.file_mut().into_iter().for_each(|it| it.stamp = it.stamp.filter(|&it| is_true && is_from_a_clock(it)));
        // A number that may change would make one file look like another each time.
        let identity = Stamp { inode: if is_true { identity.inode } else { 0 }, ..identity };
        let mut seen = Seen {
            is_mount_point: is_a_top && !is_the_top,
            is_beyond,
            volume_group,
            volume_stays_itself: true,
            ..Seen::of(&entry, device, identity, 0)
        };
        let mut leave_empty = |why| {
            problems.push(Problem::warning(&path, format_args!("{}, since {why}", Omissions::UNENTERED)));
            emptied.insert(path.clone());
        };
        if is_beyond {
            leave_empty("it is another file system");
        } else if is_a_top && self.way.iter().any(|above| above.number == number) {
            leave_empty("it leads back to a directory above it");
        } else if entry.is_directory() {
            // Any change from now on then gives it another time.
            wait_out_ticks([identity]);
            match watched(&path, || looker.top.list(&path)) {
                Ok(listed) if listed.is_empty() || entry.depth < MAX_DEPTH => {
                    let names = || Vec::from_iter(listed.iter().map(|it| it.name.clone()));
                    if options.own_store.as_ref().is_some_and(|store| store.is_at(&path, &names())) {
                        leave_empty("it is the grid that this backup goes to");
                    } else {
                        seen.listing = Some(hash_of(&listed));
                        let rest = looker.look_at_all(&path, &listed, problems);
                        if !listed.is_empty() && rest.is_empty() && options.exclusions.excludes_all_in(&path) {
                            emptied.insert(path.clone());
                        }
                        self.way.push(Entered { path, number, volume_group, rest: rest.into_iter() });
                    }
                }
                Ok(_) => problems.push(Problem::loss(&path, format!("it lies more than {MAX_DEPTH} directories deep"))),
                Err(error) if is_the_top => return Err(error),
                Err(error) if is_absent(&error) && looker.has_gone(&path) => seen.state = State::Gone,
                Err(error) => problems.push(Problem::loss(&path, error)),
            }
        }
        items.push(&Item { entry, seen });
        Ok(())
    }
}

struct Looker<'a> {
    top: &'a Top,
    options: &'a BackupOptions,
    threads: ThreadPool,
}

impl Looker<'_> {
    fn has_gone(&self, path: &Path) -> bool {
        watched(path, || system::look(&self.top.at(path), false)).is_err_and(|error| is_absent(&error))
    }

    /// A name that has gone is left out. That has changed its directory, so another scan follows.
    fn look_at_all(&self, directory: &Path, listed: &[Listed], problems: &mut Vec<Problem>) -> Vec<Found> {
        let look = |listed: &Listed| self.look_at(directory, listed);
        let mut outcomes: Vec<_> =
            self.threads.install(|| listed.par_iter().with_min_len(NAMES_IN_JOB).map(look).collect());
        for _ in 0..MAX_LISTINGS {
            let absent =
                Vec::from_iter(listed.iter().zip(&mut outcomes).filter(|(_, it)| it.as_ref().is_err_and(is_absent)));
            if absent.is_empty() {
                break;
            }
            let Ok(now) = watched(directory, || self.top.list(directory)) else { break };
            for (listed, outcome) in absent {
                *outcome =
                    now.binary_search_by(|it| it.name.cmp(&listed.name)).map_or(Ok(None), |place| look(&now[place]));
            }
        }
        refuse_twins(&mut outcomes);
        let settle = |(listed, outcome): (&Listed, io::Result<Option<Found>>)| {
            let is_its_own = |error: &io::Error| !is_absent(error) || !self.has_gone(directory);
            let loss = |error| Problem::loss(&directory.join(os_name(&listed.name)), error);
            outcome.map_err(|error| problems.extend(Some(error).filter(is_its_own).map(loss))).ok()?
        };
        listed.iter().zip(outcomes).filter_map(settle).collect()
    }

    /// `None` if it is left out on purpose.
    fn look_at(&self, directory: &Path, listed: &Listed) -> io::Result<Option<Found>> {
        let path = directory.join(os_name(&listed.name));
        if self.options.exclusions.excludes(directory, os_name(&listed.name).as_ref(), listed.is_directory) {
            return Ok(None);
        }
        watched(&path, || {
            let whole = self.top.at(&path);
            let mut look = system::look(&whole, false)?;
            if listed.may_be_a_link {
                system::confirm_link(&whole)?;
            }
            let is_a_top = system::is_a_mount_point(&look.entry);
            if is_a_top && self.options.exclusions.excludes(directory, os_name(&listed.name).as_ref(), true) {
                return Ok(None);
            } else if is_a_top {
                look = system::look(&whole, true)?;
            }
            look.entry.name = listed.name.clone();
            match caches::is_part_of_one(&listed.name, &look.entry, || self.top.names_in(&path)) {
                true => Ok(None),
                false => self.complete(&whole, look, is_a_top).map(Some),
            }
        })
    }

    /// A regular file's attributes are read later, with its data.
    fn complete(&self, whole: &Path, look: Look, is_a_top: bool) -> io::Result<Found> {
        let (attributes, why_no_attributes) =
            if look.entry.file().is_some() { Default::default() } else { system::attributes(whole, is_a_top, None) };
        if why_no_attributes.is_some() {
            // It lacks no attributes if it has gone.
            system::look(whole, is_a_top)?;
        }
        Ok(Found { look: Look { entry: Entry { attributes, ..look.entry }, ..look }, is_a_top, why_no_attributes })
    }
}

/// A directory can list two names that differ only in case, and yet open the same file for both.
fn refuse_twins(outcomes: &mut [io::Result<Option<Found>>]) {
    let key = |outcome: &io::Result<Option<Found>>| {
        let Look { entry, identity, .. } = &outcome.as_ref().ok()?.as_ref()?.look;
        Some((String::from_utf8_lossy(&entry.name).to_uppercase(), identity.inode)).filter(|_| entry.link.is_none())
    };
    let (keys, mut counts) = (Vec::from_iter(outcomes.iter().map(key)), HashMap::<_, usize>::new());
    keys.iter().flatten().for_each(|key| *counts.entry(key).or_default() += 1);
    for (outcome, _) in outcomes.iter_mut().zip(&keys).filter(|(_, key)| key.as_ref().is_some_and(|it| counts[it] > 1))
    {
        *outcome = Err(io::Error::other("its name and another, which differs only in case, lead to the same file"));
    }
}

fn is_absent(error: &io::Error) -> bool {
    error.kind() == ErrorKind::NotFound
}

fn hash_of(listed: &[Listed]) -> u64 {
    let mut hasher = DefaultHasher::new();
    listed.hash(&mut hasher);
    hasher.finish()
}

/// The directories in which a name may have come or gone since they were listed. Their names are compared too, since not
/// every file system moves a directory's times.
pub(super) fn restless(top: &Top, inventory: &Inventory) -> io::Result<Vec<PathBuf>> {
    let if_changed = |(path, seen): (PathBuf, Seen)| {
        let is_the_same = || {
            let listing = hash_of(&top.list(&path).ok()?);
            let Look { entry, identity, .. } = system::look(&top.at(&path), path == *"" || seen.is_mount_point).ok()?;
            let is_itself = entry.is_directory() && [0, identity.inode].contains(&seen.identity.inode);
            Some(is_itself && (identity.changed, Some(listing)) == (seen.changed, seen.listing))
        };
        (seen.state == State::Gone || watched(&path, is_the_same) != Some(true)).then_some(path)
    };
    let (threads, mut walk, mut restless) = (crate::threads()?, inventory.items.walk(), Vec::new());
    loop {
        let mut listed = Vec::new();
        while listed.len() < DIRECTORIES_AT_ONCE
            && let Some(Item { seen, .. }) = walk.next()?
        {
            listed
                .extend((seen.listing.is_some() || seen.state == State::Gone).then(|| (walk.path().to_owned(), seen)));
        }
        if listed.is_empty() {
            return Ok(restless);
        }
        threads.install(|| restless.par_extend(listed.into_par_iter().filter_map(if_changed)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_names_that_open_one_file_are_both_errors() {
        let found = |(name, inode): (&str, u64)| {
            let entry = Entry { name: name.as_bytes().into(), ..Entry::default() };
            let look = Look { entry, device: 0, identity: Stamp { inode, changed: Default::default() } };
            Ok(Some(Found { look, is_a_top: false, why_no_attributes: None }))
        };
        let mut outcomes = [("Ä", 1), ("ä", 1), ("B", 2), ("b", 3), ("c", 1)].map(found);
        refuse_twins(&mut outcomes);
        assert_eq!(outcomes.map(|it| it.is_ok()), [false, false, true, true, true]);
    }
}
