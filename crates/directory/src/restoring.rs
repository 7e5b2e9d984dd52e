//! What a restore is told and what it tells, on any system.

use std::{
    collections::HashSet,
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, atomic::AtomicU64},
};

use gridvault_api::{Doubt, Root};

use crate::{
    Browser, Choice, Error, Exclusions, OwnStore, Problem, Result, blocking, caches,
    names::{name_bytes, quoted},
    omissions::{Omissions, Reach},
};

/// What `fsck` needs at the top of a file system.
pub(crate) const LOST_AND_FOUND: &str = "lost+found";

/// What a restore does with set-id programs, capabilities and devices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Privileges {
    /// Restore nothing if there are any.
    #[default]
    Refuse,
    Keep,
    /// Restore programs without them, and no device.
    Drop,
}

#[derive(Default)]
pub struct RestoreOptions {
    pub privileges: Privileges,
    /// Also write into a mount that has files, where the backup had no mount.
    ///
    /// Off by default, since the version may have the old files that the mount covers. Set it if a folder has been moved
    /// to a disk of its own since the backup (journal 5310).
    pub into_mounts: bool,
    /// Also removes what the version lacks.
    pub delete: Option<Deleting>,
}

pub struct Deleting {
    /// Recognizes the grid's own folder, which stays.
    pub own_store: Arc<dyn OwnStore>,
    /// The files that the client runs with, which stay too.
    pub needed: Vec<PathBuf>,
    /// Delete even in a directory that does not look like the one that was backed up.
    ///
    /// Off by default, since the folder above is easily named by mistake. Set it if all names have changed (journal 5310).
    pub allow_unrelated: bool,
    pub dry_run: Option<DryRun>,
}

/// Is told each path that would be deleted, and a directory after what it holds. Nothing is changed then, and the restore
/// is refused if the real one would be.
pub(crate) type DryRun = Box<dyn FnMut(&Path) + Send>;

/// Counts the bytes of files.
#[derive(Debug, Default)]
pub struct Progress {
    pub done: AtomicU64,
    /// Those of them that were in the directory already.
    pub found: AtomicU64,
}

#[derive(Debug, Default)]
pub struct Restored {
    /// The number of entries of every kind, not counting the top directory.
    pub files: usize,
    /// Counted like `files`.
    pub deleted: usize,
    pub problems: Vec<Problem>,
    /// What should have been restored too, but could not be read when the backup was made.
    pub missing: Vec<Problem>,
}

/// What a restore knows before it changes anything.
pub(crate) struct Prepared {
    pub choice: Choice,
    pub reach: Reach,
    /// Only if it is to delete.
    pub spared: Option<Spared>,
    pub dry_run: Option<DryRun>,
}

/// What must stay, though a version lacks it.
pub(crate) struct Spared {
    pub exclusions: Exclusions,
    pub reach: Reach,
    pub own_store: Arc<dyn OwnStore>,
    /// Those of [`Deleting::needed`] that lie in the target, relative to that.
    pub needed: Vec<PathBuf>,
}

impl Prepared {
    pub async fn new(
        browser: &Browser,
        root: &Root,
        target: &Path,
        paths: &[PathBuf],
        delete: Option<Deleting>,
    ) -> Result<Self> {
        let omissions = match browser.omissions().await {
            // The files can be restored without them.
            Err(Error::Malformed(_) | Error::Grid(gridvault_client::Error::Broken(_))) if delete.is_none() => None,
            omissions => omissions?,
        };
        let reach = omissions.as_ref().map(Omissions::reach).unwrap_or_default();
        let Some(Deleting { own_store, needed, allow_unrelated, dry_run }) = delete else {
            return Ok(Self { choice: browser.choose(paths).await?, reach, spared: None, dry_run: None });
        };
        let exclusions = exclusions_if_it_proves_absence(browser, root, omissions).await?;
        let (choice, target) = (browser.choose(paths).await?, target.to_owned());
        if choice.has_patterns {
            return Err(Error::DeletingByPattern);
        }
        let mut spared = Spared { exclusions, reach: reach.clone(), own_store, needed: Vec::new() };
        let look = move || {
            // What is absent has nothing to delete, and the restore itself names any other trouble.
            if let Ok(target) = target.canonicalize() {
                spared.needed = needed.iter().flat_map(|file| names_within(file, &target)).collect();
                if !allow_unrelated && choice.chosen.first().is_some_and(|range| range.start == 0) {
                    spared.refuse_if_unrelated(&choice, &target)?;
                }
            }
            Ok(Self { choice, reach, spared: Some(spared), dry_run })
        };
        blocking(|| gridvault_os::stalls::watched("", look)).await
    }
}

async fn exclusions_if_it_proves_absence(
    browser: &Browser,
    root: &Root,
    omissions: Option<Omissions>,
) -> Result<Exclusions> {
    let refuse = |why| Err(Error::ProvesNoAbsence(why));
    if root.is_incomplete() || !browser.missing().await?.is_empty() {
        return refuse("it is incomplete");
    }
    let Some(omissions) = omissions else {
        return refuse("it does not record what its backup left out, as those of earlier releases do not");
    };
    if omissions.may_lack_moved {
        return refuse("it may lack files that were moved during its backup");
    } else if root.facts.doubt.is_some_and(|doubt| doubt != Doubt::KeptChanging) {
        return refuse("its backup could not tell that it was whole");
    } else if root.facts.has_files != Some(true) {
        return refuse("it has no files, like a mount point whose mount has failed");
    }
    Exclusions::of_translations(omissions.exclusions)
}

/// The file's path relative to `top`, and that of the link that it was named by.
fn names_within(file: &Path, top: &Path) -> Vec<PathBuf> {
    let as_named = || Some(std::path::absolute(file).ok()?.parent()?.canonicalize().ok()?.join(file.file_name()?));
    let names = [file.canonicalize().ok(), as_named()].into_iter().flatten();
    names.filter_map(|name| Some(name.strip_prefix(top).ok()?.into())).collect()
}

impl Spared {
    /// Users of `tar` name the folder above the one that they mean. But a snapshot lies inside the tree that it shows too,
    /// and then most names agree.
    fn refuse_if_unrelated(&self, Choice { catalog, .. }: &Choice, target: &Path) -> Result<()> {
        let source = &self.reach.source;
        let listing = match fs::read_dir(target) {
            _ if source == target => return Ok(()),
            Err(error) if error.kind() == io::ErrorKind::NotADirectory => return Ok(()),
            listing => listing?,
        };
        let own = HashSet::<&[u8]>::from_iter(catalog.entries().iter().filter(|it| it.depth == 1).map(|it| &*it.name));
        let (mut common, mut others) = (0, 0);
        for listed in listing {
            gridvault_os::stalls::step();
            let name = listed?.file_name();
            if name == LOST_AND_FOUND || name == caches::FOLDER || is_partial(&name_bytes(&name)) {
                continue;
            } else if own.contains(&*name_bytes(&name)) {
                common += 1;
            } else if !self.exclusions.excludes("".as_ref(), name.as_ref(), false) {
                others += 1;
            }
        }
        if others > 0 && others >= common && source.starts_with(target) {
            Err(Error::Unrelated(format!("the backup was made of {}, which lies inside the directory", quoted(source))))
        } else if others > common && 2 * common <= own.len() {
            let why =
                format!("the directory has only {common} of the version's {} names, and {others} others", own.len());
            Err(Error::Unrelated(why))
        } else {
            Ok(())
        }
    }
}

/// Whether a restore might give this name to what it has not finished.
pub(crate) fn is_partial(name: &[u8]) -> bool {
    name.starts_with(b".gridvault-") && name.ends_with(b".partial")
}
