//! Notices a mount that is missing, which otherwise looks like a directory whose files have all been deleted.
//!
//! A catalog marks each mount point that has files. If the next backup finds one of those empty or not mounted, it lists it
//! as missing. That passes the expectation on from night to night, until the files are back or the user accepts their
//! absence. A backup that cannot read what is expected is distrusted, and the next looks past it.

use std::{
    collections::{BTreeSet, HashSet},
    io,
    path::{Path, PathBuf},
};

use gridvault_api::Root;
use gridvault_client::Client;

use crate::{
    BackupOptions, Problem, Result, Severity,
    inventory::Inventory,
    items::Item,
    mount_sources::{Origins, path_above},
    predecessors::Predecessors,
    reuse::Previous,
    spooled::Spooled,
    trust::{Trust, Volumes},
};

/// Part of the format, since later backups recognise a missing mount by it.
const MISSING: &str = "a mount point that had files has none; if that is meant, pass --allow-empty";
const MISSING_ABOVE: &str = "the mount that held this directory is missing; if that is meant, pass --allow-empty";

/// The mount points at which a backup expects files.
#[derive(Clone, Default)]
pub(crate) struct Expected {
    paths: BTreeSet<PathBuf>,
    /// How many folders above the top the mount point that holds it lies, unless that is `/` or the top itself.
    pub above: Option<u8>,
    origins: Origins,
    /// Like `above`, for the mount that holds the top now, once its origin has been checked.
    holder: Option<u8>,
    /// Of a backup by release 0.2.0, which did not record that, but did record the top's volume.
    without_above: Option<Trust>,
    /// The [`gridvault_api::Facts::mounts`] of the earlier backups, and those that they cover. `None` if one has none, or if
    /// they are not looked for.
    pub covered: Option<BTreeSet<u64>>,
    /// No earlier backup was found.
    pub is_first: bool,
    /// The last backup of the same machine and path is out of reach, though that of the series is not.
    pub is_place_unknown: bool,
    /// Why there may be others.
    pub unknown: Option<String>,
}

impl Expected {
    /// Adds what these backups expect.
    pub async fn add(&mut self, client: &Client, earlier: &Predecessors, previous: Option<&Previous>) -> Result<()> {
        self.is_place_unknown = earlier.is_place_unknown;
        self.is_first = earlier.roots.is_empty() && earlier.above.is_none();
        let with_mounts = earlier.roots.iter().map(|root| &root.facts).filter(|facts| facts.may_have_mounts());
        let covered = with_mounts.flat_map(|facts| facts.covered_mounts().iter().chain(&facts.mounts)).copied();
        self.covered = earlier.roots.iter().all(|root| root.facts.mounts.is_some()).then(|| covered.collect());
        // Nothing shows who wrote a plain version, but it can only add a doubt.
        let plain = client.with_sealing(None);
        let reader = |root: &Root| if root.facts.seal.is_none() { &plain } else { client };
        let above = earlier.roots.iter().map(|root| root.facts.mount_above).chain(earlier.above);
        self.above = above.filter(|steps| *steps > 0).chain(self.above).min();
        earlier
            .roots
            .iter()
            .filter_map(|root| reader(root).metadata_to_build_on(root))
            .for_each(|it| self.origins.add(&it));
        for root in earlier.roots.iter().filter(|root| !root.facts.has_no_mounts) {
            if let Some(trust) = Trust::of(reader(root), root).filter(Trust::has_no_place) {
                self.without_above = Some(trust);
            }
            let paths = match previous.filter(|it| it.root.address == root.address) {
                Some(previous) => expected_after(&previous.catalog),
                None => Spooled::fetch(reader(root), root).await.and_then(|catalog| expected_after(&catalog)),
            };
            // Nobody could ever restore a file from a catalog that makes no sense.
            if !matches!(paths, Err(crate::Error::Malformed(_))) {
                self.paths.extend(paths?);
            }
        }
        Ok(())
    }

    /// Records as missing each mount that shows a folder beneath its disk. Returns what the root's metadata is to end with.
    /// `above` is that of the mount which holds the top now.
    pub fn check_origins(&mut self, scanned: &mut Inventory, above: Option<u8>) -> io::Result<Vec<u8>> {
        let points = self.paths.iter().cloned().chain(self.above.map(path_above)).collect();
        let (next, beneath) = self.origins.check(scanned, &points, above)?;
        for path in beneath {
            let why = "its mount shows another folder than it did, as a bind mount does whose disk is missing";
            let (path, what) =
                if self.paths.contains(&path) { (path, MISSING) } else { (PathBuf::new(), MISSING_ABOVE) };
            scanned.problems.extend([Problem::new(Severity::Gap, &path, what), Problem::warning(&path, why)]);
        }
        (self.origins, self.holder) = (next, above.or(self.above));
        Ok(self.origins.to_bytes())
    }

    /// A name for the mounts that are `present` or missing, and for what they show. It stays the same while one is away.
    pub fn name_with(&self, problems: &[Problem], present: &HashSet<PathBuf>) -> Vec<u8> {
        let missing = problems.iter().filter(|problem| problem.what == MISSING).map(|it| relative(it).to_owned());
        let all = present.iter().cloned().chain(missing).collect();
        [name_of_all(&all), self.origins.name_of(all.iter().chain(&self.holder.map(path_above)))].concat()
    }

    /// If the top's volume is not the one that release 0.2.0 saw, a mount nearer than the one `found` may have failed since.
    pub fn after_a_look_at(&self, top: &Path, found: Option<u8>, volumes: &Volumes) -> Self {
        let mut expected = self.clone();
        if self.without_above.as_ref().is_some_and(|trust| !trust.has_same_top(volumes)) {
            match found.unwrap_or(top.iter().skip(1).count().try_into().unwrap_or(u8::MAX)) {
                0 => {}
                1 => _ = expected.paths.insert(PathBuf::new()),
                steps => expected.above = expected.above.or(Some(steps - 1)),
            }
        }
        expected
    }
}

fn name(path: &Path) -> Vec<u8> {
    [b"/", path.as_os_str().as_encoded_bytes(), &[0]].concat()
}

fn name_of_all(mounts: &HashSet<PathBuf>) -> Vec<u8> {
    [b'!'].into_iter().chain(BTreeSet::from_iter(mounts).into_iter().flat_map(|it| name(it))).collect()
}

/// A backup that may lack others besides also gets a name for "all but those that are `present`".
pub(crate) fn names_of_missing(problems: &[Problem], present: Option<&HashSet<PathBuf>>) -> Vec<Vec<u8>> {
    let missing = BTreeSet::from_iter(problems.iter().filter(|it| is_about_a_missing_one(it)).map(relative));
    let others = present.map(name_of_all);
    let mut names = Vec::from_iter(missing.into_iter().map(name).chain(others));
    // A missing mount makes a root incomplete and distrusted, which would hide that it is so for another reason too.
    for (severity, name) in [(Severity::Doubt, "doubt"), (Severity::Gap, "gap"), (Severity::Loss, "loss")] {
        let has_it = problems.iter().any(|it| it.severity == severity && !is_about_a_missing_one(it));
        names.extend((has_it && !names.is_empty()).then(|| name.as_bytes().to_vec()));
    }
    names
}

pub(crate) fn is_about_a_missing_one(problem: &Problem) -> bool {
    problem.what == MISSING || problem.what == MISSING_ABOVE
}

/// If the mount that holds the top has failed, a login or a service may have made that folder again.
pub(crate) fn check_above(expected: &Expected, found: Option<u8>) -> Option<Problem> {
    let is_missing = expected.above.is_some_and(|expected| found.is_none_or(|found| found > expected));
    is_missing.then(|| Problem::new(Severity::Gap, "".as_ref(), MISSING_ABOVE))
}

/// The paths at which the backup after this one expects mounted files.
fn expected_after(backup: &Spooled) -> Result<Vec<PathBuf>> {
    let (mut names, mut expected) = (Vec::new(), Vec::new());
    let missing = backup.for_each(|entry, _, _| {
        if entry.is_directory() {
            names.truncate(usize::from(entry.depth));
            names.push(entry.os_name().to_owned());
        }
        let above = || PathBuf::from_iter(names.iter().take(entry.depth.into()));
        expected.extend(entry.is_mount_point.then(|| above().join(entry.os_name())));
        Ok(())
    })?;
    let missing = missing.into_iter().filter(|problem| problem.what == MISSING);
    expected.extend(missing.map(|problem| relative(&problem).to_owned()));
    Ok(expected)
}

fn relative(problem: &Problem) -> &Path {
    problem.path.strip_prefix(".").unwrap_or(&problem.path)
}

/// Returns the mount points that have files. Records as missing those of the `expected` that have none or are not mounted,
/// unless they are left out on purpose.
pub(crate) fn check(
    inventory: &mut Inventory,
    expected: &Expected,
    BackupOptions { exclusions, one_file_system, .. }: &BackupOptions,
) -> io::Result<HashSet<PathBuf>> {
    let Inventory { items, problems, emptied, .. } = inventory;
    let (mut with_files, mut present, mut beyond) = (HashSet::new(), HashSet::<PathBuf>::new(), HashSet::new());
    if !items.has.mount_point && expected.paths.is_empty() {
        return Ok(with_files);
    }
    // A mount that has broken cannot even be looked up, and may be gone by the next backup.
    let lost = HashSet::<&Path>::from_iter(problems.iter().filter(|it| it.severity == Severity::Loss).map(relative));
    let mut without_files = Vec::<(u16, PathBuf)>::new();
    // Whoever keeps to one file system misses no mount whose folder has gone with it.
    let mut given_up = HashSet::<&Path>::from_iter(expected.paths.iter().filter(|_| *one_file_system).map(|it| &**it));
    items.for_each(|path, Item { entry, seen }| {
        given_up.remove(path);
        without_files.retain(|(depth, _)| *depth < entry.depth);
        if !entry.is_directory() {
            with_files.extend(without_files.drain(..).map(|(_, path)| path));
            with_files.extend(seen.is_mount_point.then(|| path.into()));
        } else if seen.is_beyond {
            beyond.insert(path.to_owned());
        } else if seen.is_mount_point {
            with_files.extend(lost.iter().any(|lost| lost.starts_with(path)).then(|| path.into()));
            without_files.push((entry.depth, path.into()));
        }
        if entry.is_directory() && emptied.contains(path) {
            present.extend(without_files.iter().map(|(_, path)| path.clone()));
        }
    })?;
    present.extend(with_files.iter().cloned());
    let is_left_out = |path: &Path| beyond.contains(path) || path != "" && exclusions.excludes("".as_ref(), path, true);
    let is_missing = |path: &&PathBuf| {
        path.ancestors().any(|above| lost.contains(above))
            || !present.contains(*path) && !given_up.contains(path.as_path()) && !path.ancestors().any(is_left_out)
    };
    let missing = expected.paths.iter().filter(is_missing).map(|path| Problem::new(Severity::Gap, path, MISSING));
    problems.extend(Vec::from_iter(missing));
    Ok(with_files)
}
