//! Trails: the last backups of a series, and those of one directory on one machine. A backup reads them to learn whether
//! a secret or a mount is missing, and so needs no listing.
//!
//! A gateway adds a step before it sends the root. If the trail is out of reach, the root's own supernode takes the step
//! over, and adds it as soon as it can. A step may name a key whose backup then failed, or has since been deleted.

use gridvault_block::{Address, Domain};
use serde::{Deserialize, Serialize};

use crate::{Facts, Key, Kind, Serial, Series};

/// A trail remembers this many keys.
pub const MAX_STEPS: usize = 8;
/// The mark of a prefix stands for its first folders, so that a key has few to ask about.
const MARKED_FOLDERS: usize = 4;

/// The [`Facts::place`] of the directory at this path on this machine, for a backup that leaves out what `scope` says.
pub fn place_of(machine: &[u8], path: &[u8], scope: &[u8]) -> [u8; 16] {
    let (mut hasher, mut place) = (blake3::Hasher::new_derive_key("gridvault place"), [0; 16]);
    hasher.update(blake3::hash(machine).as_bytes()).update(path).finalize_xof().fill(&mut place[..Trail::PATH_BYTES]);
    hasher.update(&[0]).update(scope).finalize_xof().fill(&mut place[Trail::PATH_BYTES..]);
    place
}

/// Names a trail within a domain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trail {
    Series(Series),
    /// See [`Facts::place`].
    Place([u8; 16]),
}

impl Trail {
    /// So much of a place stands for its machine and path.
    pub(crate) const PATH_BYTES: usize = 8;

    /// That of all backups of the place's path, and that of those which leave the same out. Without the second, a job that
    /// leaves a mount out would hide it from one that does not.
    pub fn both_of(place: [u8; 16]) -> [Self; 2] {
        let mut path = place;
        path[Self::PATH_BYTES..].fill(0);
        [path, place].map(Self::Place)
    }

    pub fn homes(&self, domain: Domain) -> Homes {
        let (context, name) = match self {
            Self::Series(series) => ("gridvault trail of a series", series.as_str().as_bytes()),
            Self::Place(place) => ("gridvault trail of a place", &place[..]),
        };
        Homes::of(context, &[&domain.0.to_le_bytes(), name].concat())
    }
}

/// The three addresses at which a trail is kept, or the mark of a token that has sealed. Writers and readers each need
/// two, so a reader meets every write, and one supernode that is down stops neither.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Homes(pub [Address; 3]);

impl Homes {
    pub const QUORUM: usize = 2;

    pub fn of_token(token: Serial) -> Self {
        Self::of("gridvault token that seals", &token.0.to_le_bytes())
    }

    /// Where a token is marked whose plain backups have been accepted. Each lies beside its like of [`Self::of_token`].
    pub fn of_plain_token(token: Serial) -> Self {
        Self(Self::of_token(token).0.map(Self::beside))
    }

    /// An address of the same supernode.
    pub fn beside(mut home: Address) -> Address {
        home.0[31] ^= 1;
        home
    }

    /// A mark at any one of these says that two of [`Self::of_token`] have theirs, and two of [`Self::of_prefix`].
    pub fn of_marked_token(token: Serial, domain: Domain) -> Self {
        Self::of("gridvault token that is marked", &[&token.0.to_le_bytes()[..], &domain.0.to_le_bytes()].concat())
    }

    /// Where it is marked that some token with this prefix has sealed.
    pub fn of_prefix(domain: Domain, prefix: &str) -> Self {
        let mut folders = Vec::from_iter(prefix.split('/'));
        if !prefix.ends_with(char::is_alphanumeric) {
            folders.pop();
        }
        folders.truncate(MARKED_FOLDERS);
        Self::of_folders(domain, &folders)
    }

    /// They include [`Self::of_prefix`] for each prefix that `key` is under.
    pub fn of_prefixes_over(domain: Domain, key: &Key) -> Vec<Self> {
        let folders = Vec::from_iter(key.as_str().split('/').take(MARKED_FOLDERS));
        (0..=folders.len()).map(|depth| Self::of_folders(domain, &folders[..depth])).collect()
    }

    fn of_folders(domain: Domain, folders: &[&str]) -> Self {
        Self::of("gridvault prefix that seals", &[&domain.0.to_le_bytes(), folders.join("/").as_bytes()].concat())
    }

    /// They lie in different quarters of the address space.
    fn of(context: &str, name: &[u8]) -> Self {
        let hash = blake3::derive_key(context, name);
        Self([0, 1, 2].map(|quarter| {
            let mut home = hash;
            home[0] ^= quarter << 6;
            Address(home)
        }))
    }
}

/// Whose sealed backups suggest that a plain one has forgotten its secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sealer {
    ThisToken,
    /// One whose prefix covers the key. It counts only until this token has made a plain backup.
    OtherToken,
}

/// One backup in a trail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub key: Key,
    pub is_sealed: bool,
    /// `None` unless it is a directory.
    pub mounts: Option<Mounts>,
}

/// What a directory's successor has to look for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mounts {
    /// Whether its catalog may name mount points.
    pub within: bool,
    /// See [`Facts::mount_above`].
    pub above: u8,
}

impl Step {
    /// `None` for what is no backup.
    pub fn of(key: &Key, facts: &Facts) -> Option<Self> {
        let is_a_backup = matches!(facts.kind, Kind::Stream | Kind::Directory) && !key.is_reserved();
        let mounts = Mounts { within: !facts.has_no_mounts, above: facts.mount_above };
        let mounts = (facts.kind == Kind::Directory).then_some(mounts);
        let step = || Self { key: key.clone(), is_sealed: facts.seal.is_some(), mounts };
        (is_a_backup && facts.completeness != crate::Completeness::Unfinished).then(step)
    }

    /// Whether the next backup may be refused or distrusted because of this one.
    pub fn raises_a_guard(&self) -> bool {
        self.is_sealed || self.mounts.is_some_and(|mounts| mounts != Mounts::default())
    }
}

/// What a trail holds: the newest first, each with its time in milliseconds since 1970, and no key twice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steps(pub Vec<(u64, Step)>);

impl Steps {
    pub fn newest(&self) -> Option<&Step> {
        self.0.first().map(|(_, step)| step)
    }

    /// Whether older steps may have been dropped.
    pub fn is_full(&self) -> bool {
        self.0.len() >= MAX_STEPS
    }
}

impl FromIterator<(u64, Step)> for Steps {
    fn from_iter<I: IntoIterator<Item = (u64, Step)>>(steps: I) -> Self {
        let mut steps = Vec::from_iter(steps);
        // Of two steps with the same time, the stricter counts.
        steps.sort_by_key(|(time_ms, step)| std::cmp::Reverse((*time_ms, step.is_sealed, step.raises_a_guard())));
        let mut keys = std::collections::BTreeSet::new();
        Self(steps.into_iter().filter(|(_, step)| keys.insert(step.key.clone())).take(MAX_STEPS).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_asks_about_every_prefix_that_covers_it_and_about_no_neighbours() {
        let asks = |key: &str, prefix| {
            Homes::of_prefixes_over(Domain(1), &key.parse().unwrap()).contains(&Homes::of_prefix(Domain(1), prefix))
        };
        for key in ["web1", "web1/db-17/night-9", "/a//b-/c/d/e/f.1", "é-ü/ß"] {
            let prefixes = (0..=key.len()).filter_map(|end| key.get(..end)).filter(|it| crate::is_under(key, it));
            prefixes.for_each(|prefix| assert!(asks(key, prefix), "{key} under {prefix}"));
        }
        assert!(!asks("web10/db", "web1") && !asks("web1/db", "web2/") && !asks("web1/db", "web1/etc/"));
    }
}
