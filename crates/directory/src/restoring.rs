//! What a restore is told and what it tells, on any system.

use std::{
    collections::HashSet,
    path::PathBuf,
    sync::{Arc, atomic::AtomicU64},
};

use gridvault_api::{Doubt, Root};

use crate::{Browser, Error, Exclusions, OwnStore, Problem, Result};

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

#[derive(Debug, Default)]
pub struct RestoreOptions {
    pub privileges: Privileges,
    /// Also removes what the version lacks, but not the grid's own folder, which this recognizes.
    pub delete: Option<Arc<dyn OwnStore>>,
}

/// Counts the bytes of files.
#[derive(Debug, Default)]
pub struct Progress {
    pub done: AtomicU64,
    /// Those of them that were in the directory already.
    pub found: AtomicU64,
}

#[derive(Debug)]
pub struct Restored {
    /// The number of entries of every kind, not counting the top directory.
    pub files: usize,
    /// Counted like `files`.
    pub deleted: usize,
    pub problems: Vec<Problem>,
    /// What should have been restored too, but could not be read when the backup was made.
    pub missing: Vec<Problem>,
}

/// What must stay, though a version lacks it.
pub(crate) struct Spared {
    pub exclusions: Exclusions,
    pub unentered: HashSet<PathBuf>,
    pub own_store: Arc<dyn OwnStore>,
}

impl Spared {
    pub async fn by(browser: &Browser, root: &Root, own_store: Arc<dyn OwnStore>) -> Result<Self> {
        let refuse = |why| Err(Error::ProvesNoAbsence(why));
        if root.is_incomplete() || !browser.missing().await?.is_empty() {
            return refuse("it is incomplete");
        }
        let Some(omissions) = browser.omissions().await? else {
            return refuse("it does not record what its backup left out, as those of earlier releases do not");
        };
        if omissions.may_lack_moved {
            return refuse("it may lack files that were moved during its backup");
        } else if root.facts.doubt.is_some_and(|doubt| doubt != Doubt::KeptChanging) {
            return refuse("its backup could not tell that it was whole");
        } else if root.facts.has_files != Some(true) {
            return refuse("it has no files, like a mount point whose mount has failed");
        }
        let unentered = omissions.unentered().collect();
        Ok(Self { exclusions: Exclusions::of_translations(omissions.exclusions)?, unentered, own_store })
    }
}
