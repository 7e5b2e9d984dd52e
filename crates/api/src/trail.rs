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
/// Likewise for a prefix that ends within a name, as `web1-` does.
const MARKED_SEPARATORS: usize = 4;

/// The [`Facts::place`] of the directory at this path on this machine, for a backup that leaves out what `scope` says.
pub fn place_of(machine: &[u8], path: &[u8], scope: &[u8]) -> [u8; 16] {
    let (mut hasher, mut place) = (blake3::Hasher::new_derive_key("gridvault place"), [0; 16]);
    hasher.update(blake3::hash(machine).as_bytes()).update(path).finalize_xof().fill(&mut place[..Trail::PATH_BYTES]);
    hasher.update(&[0]).update(scope).finalize_xof().fill(&mut place[Trail::PATH_BYTES..]);
    place
}

/// Names a trail within a domain.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trail {
    Series(Series),
    /// See [`Facts::place`]. A hash of another name stands for each of the other kinds of trail.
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

    /// All that a version is noted in. `series` is `None` if its writer has stated none.
    pub fn all_of(key: &Key, series: Option<&Series>, facts: &Facts, token: Serial) -> Vec<Self> {
        // The versions of a single key need no trail.
        let series = series.cloned().or(Some(Series::of(key, facts.kind)).filter(|series| series.as_key() != key));
        let mut all = Vec::from_iter(series.map(Self::Series));
        all.extend(facts.place.into_iter().flat_map(Self::both_of));
        if facts.seal.is_some() {
            all.extend(Self::of_shape(key));
            all.extend(Self::of_folder(key).filter(|_| facts.origin.is_some()));
        }
        if facts.has_mounts_and_no_place() {
            all.extend(Self::both_without_place(key, token));
        }
        all
    }

    /// The sealed backups whose keys have this one's [shape](Key::shape).
    pub fn of_shape(key: &Key) -> Option<Self> {
        key.shape().map(|shape| Self::named("gridvault trail of a shape", shape.as_bytes()))
    }

    /// The sealed versions in this key's first folder, or with its first word, of whose token no prefix is known.
    pub fn of_folder(key: &Key) -> Option<Self> {
        let key = key.as_str();
        let end = key.find('/').or_else(|| key.find(|c: char| !c.is_alphanumeric()))?;
        Some(Self::named("gridvault trail of a folder", &key.as_bytes()[..end]))
    }

    /// The directories with mounts of clients that were too old to state a place: this token's, and those beside this key.
    pub fn both_without_place(key: &Key, token: Serial) -> [Self; 2] {
        let folder = key.as_str().rsplit_once('/').map_or("", |(folder, _)| folder);
        [
            Self::named("gridvault trail of a token, without places", &token.0.to_le_bytes()),
            Self::named("gridvault trail of a folder, without places", folder.as_bytes()),
        ]
    }

    fn named(context: &str, name: &[u8]) -> Self {
        let hash = blake3::derive_key(context, name);
        Self::Place(std::array::from_fn(|at| hash[at]))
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
/// two, so a reader meets every write, and one supernode that is down stops neither. A home that has been abandoned has
/// forgotten its writes, and is not one of a reader's two.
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
        if let Some(name) = cuts_within_names(prefix).find(|cut| *cut == prefix) {
            return Self::of_marked_name(domain, name);
        }
        let mut folders = Vec::from_iter(prefix.split('/'));
        if !prefix.ends_with(char::is_alphanumeric) {
            folders.pop();
        }
        folders.truncate(MARKED_FOLDERS);
        Self::of_marked_name(domain, &folders.join("/"))
    }

    /// They include [`Self::of_prefix`] for each prefix that `key` is under.
    pub fn of_prefixes_over(domain: Domain, key: &Key) -> Vec<Self> {
        let folders = Vec::from_iter(key.as_str().split('/').take(MARKED_FOLDERS));
        let whole = (0..=folders.len()).map(|depth| Self::of_marked_name(domain, &folders[..depth].join("/")));
        whole.chain(cuts_within_names(key.as_str()).map(|cut| Self::of_marked_name(domain, cut))).collect()
    }

    fn of_marked_name(domain: Domain, name: &str) -> Self {
        Self::of("gridvault prefix that seals", &[&domain.0.to_le_bytes(), name.as_bytes()].concat())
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

/// The first beginnings of `text` that end in a separator other than `/`.
fn cuts_within_names(text: &str) -> impl Iterator<Item = &str> {
    let separators = text.match_indices(|c: char| !c.is_alphanumeric() && c != '/').take(MARKED_SEPARATORS);
    separators.map(|(at, separator)| &text[..at + separator.len()])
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
        for key in ["web1", "web1/db-17/night-9", "/a//b-/c/d/e/f.1", "é-ü/ß", "a-b-c-d-e-f/g-"] {
            let prefixes = (0..=key.len()).filter_map(|end| key.get(..end)).filter(|it| crate::is_under(key, it));
            prefixes.for_each(|prefix| assert!(asks(key, prefix), "{key} under {prefix}"));
        }
        assert!(!asks("web2-db", "web1-") && !asks("a/web2-db", "a/web1-"));
        assert!(!asks("web10/db", "web1") && !asks("web1/db", "web2/") && !asks("web1/db", "web1/etc/"));
    }
}
