//! What a backup left out on purpose. Only with this record does a name that a version lacks show that the tree lacked it.

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use crate::{
    Exclusions, Problem,
    catalog::steps,
    inventory::Seen,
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
    /// Older backups end before this.
    #[serde(skip_deserializing)]
    grounds: Grounds,
}

/// Where a tree lay. The order of the fields is the stored format.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Grounds {
    /// The mount points that were entered, with files or without.
    mounts: Vec<Vec<u8>>,
    /// Likewise the directories that had another device than the one above them, in the same mount.
    subvolumes: Vec<Vec<u8>>,
    /// The top's absolute path.
    source: String,
    /// Of each directory on the way to the last item.
    #[serde(skip)]
    devices: Vec<u64>,
}

impl Grounds {
    pub fn at(source: &Path) -> Self {
        Self { source: source.to_string_lossy().into(), ..Self::default() }
    }

    /// Call this for each directory, in the order of the catalog.
    pub fn note(&mut self, path: &Path, depth: u16, seen: &Seen) {
        self.devices.truncate(depth.into());
        match self.devices.last().filter(|_| !seen.is_beyond) {
            Some(_) if seen.is_mount_point => self.mounts.push(path_bytes(path).into()),
            Some(&above) if above != seen.identity.device => self.subvolumes.push(path_bytes(path).into()),
            _ => {}
        }
        self.devices.push(seen.identity.device);
    }
}

/// How far a backup reached. All is empty that its version does not record.
#[derive(Clone, Default)]
pub(crate) struct Reach {
    pub unentered: HashSet<PathBuf>,
    pub mounts: HashSet<PathBuf>,
    pub subvolumes: HashSet<PathBuf>,
    pub source: PathBuf,
}

impl Omissions {
    /// How the warnings begin that tell of the last two.
    pub const UNENTERED: &str = "what it holds is left out";
    pub const RESTLESS: &str = "names kept changing";

    pub fn of(exclusions: &Exclusions, problems: &[Problem], grounds: Grounds) -> Self {
        let saying = |start| problems.iter().filter(move |problem| problem.what.starts_with(start));
        let path = |problem: &Problem| path_bytes(&PathBuf::from_iter(steps(&problem.path))).into_owned();
        Self {
            exclusions: exclusions.translations().map(String::from).collect(),
            unentered: saying(Self::UNENTERED).map(path).collect(),
            may_lack_moved: saying(Self::RESTLESS).next().is_some(),
            grounds,
        }
    }

    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (first, rest) = postcard::take_from_bytes(bytes)?;
        Ok(if rest.is_empty() { first } else { Self { grounds: postcard::from_bytes(rest)?, ..first } })
    }

    pub fn reach(&self) -> Reach {
        let set = |paths: &[Vec<u8>]| paths.iter().map(|path| os_path(path)).collect();
        let Grounds { mounts, subvolumes, source, .. } = &self.grounds;
        Reach {
            unentered: set(&self.unentered),
            mounts: set(mounts),
            subvolumes: set(subvolumes),
            source: source.into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn releases_with_and_without_the_grounds_read_each_others_omissions() {
        let old = (vec!["*.tmp".to_owned()], vec![b"proc".to_vec()], false);
        let mut omissions = Omissions::decode(&postcard::to_stdvec(&old).unwrap()).unwrap();
        assert_eq!((omissions.reach().unentered, omissions.reach().source), (["proc".into()].into(), "".into()));
        omissions.grounds = Grounds { mounts: vec![b"srv".into()], ..Grounds::at("/".as_ref()) };
        let new = postcard::to_stdvec(&omissions).unwrap();
        assert_eq!(postcard::from_bytes(&new), Ok(old));
        assert_eq!(Omissions::decode(&new).unwrap().reach().mounts, ["srv".into()].into());
    }
}
