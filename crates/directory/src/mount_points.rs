//! Notices a mount that is missing, which otherwise looks like a directory whose files have all been deleted.
//!
//! A catalog marks each mount point that has files. If the next backup finds one of those empty, it lists it as missing.
//! That passes the expectation on from night to night, until the files are back or the user accepts their absence.

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
};

use crate::{Encoded, Problem, Result, Severity, inventory::Inventory};

/// Part of the format, since later backups recognise a missing mount by it.
const MISSING: &str = "a mount point that had files has none; if that is meant, pass --allow-empty";

/// The paths at which the backup after this one expects mounted files.
pub(crate) fn expected_after(backup: &Encoded) -> Result<Vec<PathBuf>> {
    let (mut decoder, mut names, mut expected) = (backup.entries(), Vec::new(), Vec::new());
    for entry in decoder.by_ref() {
        let entry = entry?;
        if entry.is_directory() && entry.depth > 0 {
            names.truncate(usize::from(entry.depth) - 1);
            names.push(entry.os_name().to_owned());
            expected.extend(entry.is_mount_point.then(|| PathBuf::from_iter(&names)));
        }
    }
    let missing = decoder.missing()?.into_iter().filter(|problem| problem.what == MISSING);
    expected.extend(missing.map(|problem| relative(&problem).to_owned()));
    Ok(expected)
}

fn relative(problem: &Problem) -> &Path {
    problem.path.strip_prefix(".").unwrap_or(&problem.path)
}

/// Marks the mount points that have files, and records those of the `expected` that are empty as missing.
pub(crate) fn check(inventory: &mut Inventory, expected: &[PathBuf]) {
    let Inventory { catalog, seen, problems, emptied, .. } = inventory;
    for index in (1..seen.len()).filter(|&index| seen[index].is_mount_point) {
        let (path, depth) = (catalog.path(index), catalog.entries[index].depth);
        let mut under = catalog.entries[index + 1..].iter().take_while(|entry| entry.depth > depth);
        catalog.entries[index].is_mount_point = under.any(|entry| !entry.is_directory())
            || problems.iter().any(|it| it.severity == Severity::Loss && relative(it).starts_with(&path));
    }
    let is_empty = |path: &&PathBuf| {
        let alone = catalog.find_exactly(path).ok().filter(|found| found.len() == 1).map(|found| found.start);
        alone.is_some_and(|it| catalog.entries[it].is_directory() && !seen[it].is_beyond) && !emptied.contains(*path)
    };
    // A mount that has broken cannot even be looked up, and may be gone by the next backup.
    let lost = problems.iter().filter(|it| it.severity == Severity::Loss).map(relative);
    let lost = HashSet::<&Path>::from_iter(lost.chain(expected.iter().filter(is_empty).map(PathBuf::as_path)));
    // A mount point inside a missing mount is expected too, once that is back.
    let missing = expected.iter().filter(|path| path.ancestors().any(|above| lost.contains(above)));
    let missing = Vec::from_iter(missing.map(|path| Problem::new(Severity::Gap, path, MISSING)));
    problems.extend(missing);
}
