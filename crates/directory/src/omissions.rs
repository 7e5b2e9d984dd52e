//! What a backup left out on purpose. Only with this record does a name that a version lacks show that the tree lacked it.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::{
    Exclusions, Problem,
    catalog::steps,
    names::{os_path, path_bytes},
};

/// The order of the fields is the stored format.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Omissions {
    /// The [translations](Exclusions::translations) of its patterns.
    pub exclusions: Vec<String>,
    /// The directories that are stored empty, such as other file systems.
    unentered: Vec<Vec<u8>>,
    /// Names kept changing, so what was moved during the backup may be missing.
    pub may_lack_moved: bool,
}

impl Omissions {
    /// How the warnings begin that tell of the last two.
    pub const UNENTERED: &str = "what it holds is left out";
    pub const RESTLESS: &str = "names kept changing";

    pub fn of(exclusions: &Exclusions, problems: &[Problem]) -> Self {
        let saying = |start| problems.iter().filter(move |problem| problem.what.starts_with(start));
        let path = |problem: &Problem| path_bytes(&PathBuf::from_iter(steps(&problem.path))).into_owned();
        Self {
            exclusions: exclusions.translations().map(String::from).collect(),
            unentered: saying(Self::UNENTERED).map(path).collect(),
            may_lack_moved: saying(Self::RESTLESS).next().is_some(),
        }
    }

    pub fn unentered(&self) -> impl Iterator<Item = PathBuf> {
        self.unentered.iter().map(|path| os_path(path))
    }
}
