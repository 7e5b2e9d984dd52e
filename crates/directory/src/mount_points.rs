//! Notices a mount that is missing, which otherwise looks like a directory whose files have all been deleted.
//!
//! A catalog marks each mount point that has files. If the next backup finds one of those empty, it lists it as missing.
//! That passes the expectation on from night to night, until the files are back or the user accepts their absence.

use std::{
    collections::HashSet,
    io,
    path::{Path, PathBuf},
};

use crate::{Problem, Result, Severity, inventory::Inventory, items::Item, spooled::Spooled};

/// Part of the format, since later backups recognise a missing mount by it.
const MISSING: &str = "a mount point that had files has none; if that is meant, pass --allow-empty";

/// The paths at which the backup after this one expects mounted files.
pub(crate) fn expected_after(backup: &Spooled) -> Result<Vec<PathBuf>> {
    let (mut names, mut expected) = (Vec::new(), Vec::new());
    let missing = backup.for_each(|entry, _, _| {
        if entry.is_directory() && entry.depth > 0 {
            names.truncate(usize::from(entry.depth) - 1);
            names.push(entry.os_name().to_owned());
            expected.extend(entry.is_mount_point.then(|| PathBuf::from_iter(&names)));
        }
        Ok(())
    })?;
    let missing = missing.into_iter().filter(|problem| problem.what == MISSING);
    expected.extend(missing.map(|problem| relative(&problem).to_owned()));
    Ok(expected)
}

fn relative(problem: &Problem) -> &Path {
    problem.path.strip_prefix(".").unwrap_or(&problem.path)
}

/// Returns the mount points that have files, and records those of the `expected` that are empty as missing.
pub(crate) fn check(inventory: &mut Inventory, expected: &[PathBuf]) -> io::Result<HashSet<PathBuf>> {
    let Inventory { items, problems, emptied, .. } = inventory;
    let (mut with_files, mut empty) = (HashSet::new(), HashSet::<&Path>::new());
    if !items.has.mount_point && expected.is_empty() {
        return Ok(with_files);
    }
    // A mount that has broken cannot even be looked up, and may be gone by the next backup.
    let losses = problems.iter().filter(|it| it.severity == Severity::Loss).map(relative);
    let watched = HashSet::<&Path>::from_iter(expected.iter().map(PathBuf::as_path));
    let mut without_files = Vec::<(u16, PathBuf)>::new();
    items.for_each(|path, Item { entry, seen }| {
        without_files.retain(|(depth, _)| *depth < entry.depth);
        if !entry.is_directory() {
            with_files.extend(without_files.drain(..).map(|(_, path)| path));
        } else if seen.is_mount_point && entry.depth > 0 {
            with_files.extend(losses.clone().any(|lost| lost.starts_with(path)).then(|| path.into()));
            without_files.push((entry.depth, path.into()));
        }
        if !empty.is_empty() {
            path.parent().map(|above| empty.remove(above));
        }
        if entry.is_directory() && !seen.is_beyond && !emptied.contains(path) {
            empty.extend(watched.get(path));
        }
    })?;
    let lost = HashSet::<&Path>::from_iter(losses.chain(empty));
    // A mount point inside a missing mount is expected too, once that is back.
    let missing = expected.iter().filter(|path| path.ancestors().any(|above| lost.contains(above)));
    let missing = Vec::from_iter(missing.map(|path| Problem::new(Severity::Gap, path, MISSING)));
    problems.extend(missing);
    Ok(with_files)
}
