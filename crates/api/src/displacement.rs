//! The one way to delete versions because others have taken their place (R24).

use serde::{Deserialize, Serialize};

use crate::{Error, Key, Result, Root, Version, VersionId};

/// The most versions that one [`Displacement`] deletes.
pub const MAX_DISPLACED: usize = 1000;
/// The most successors that it names, of all keys together.
pub const MAX_SUCCESSORS: usize = 1000;

/// One very version of a key. The number finds it, and the id tells it from one that has got that number after a rollback.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionName {
    pub version: Version,
    pub id: VersionId,
}

/// Deletes versions of a request's key, unless one of their successors is gone. Then nothing is deleted, and the reply is
/// [`Error::Conflict`]. All are versions of the caller's own domain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Displacement {
    /// In the order of their numbers. Those that are gone already are passed over.
    pub versions: Vec<VersionName>,
    /// Those of the same key. Its leader looks for them as it deletes.
    pub successors: Vec<VersionName>,
    /// The versions are copies, and go because their originals have been deleted. Their tombstones are then those of
    /// originals, and do not keep that grid from copying them again, should it get them back.
    pub is_copied: bool,
    /// The successors of other keys. The gateway looks them up, so they reach neither the leader nor its log.
    #[serde(skip)]
    pub successors_elsewhere: Vec<(Key, VersionName)>,
}

impl Root {
    pub fn name(&self) -> VersionName {
        VersionName { version: self.version, id: self.id }
    }
}

impl Displacement {
    /// The requests that delete `doomed`, which are of one key. Send each only once the one before it has succeeded, so
    /// that a delete marker outlasts what it hides. Of too many `successors`, the last are named.
    pub fn all_of(doomed: &[&Root], successors: &[&Root]) -> Vec<Self> {
        let mut doomed = doomed.to_vec();
        doomed.sort_by_key(|root| root.order());
        let of = |some: &[&Root]| {
            let mut new = Self { versions: some.iter().map(|root| root.name()).collect(), ..Self::default() };
            new.versions.sort_by_key(|name| name.version);
            for root in &successors[successors.len().saturating_sub(MAX_SUCCESSORS)..] {
                match root.key == some[0].key {
                    true => new.successors.push(root.name()),
                    false => new.successors_elsewhere.push((root.key.clone(), root.name())),
                }
            }
            new
        };
        doomed.chunks(MAX_DISPLACED).map(of).collect()
    }

    /// Refuses what is over a limit, or makes no sense in a request on `key`.
    pub fn check(&self, key: &Key) -> Result<()> {
        let Self { versions, successors, successors_elsewhere, is_copied: _ } = self;
        if !(1..=MAX_DISPLACED).contains(&versions.len()) || !versions.is_sorted_by(|a, b| a.version < b.version) {
            let why = format!("a displacement deletes 1 to {MAX_DISPLACED} versions, in the order of their numbers");
            return Err(Error::Invalid(why));
        }
        if successors.len() + successors_elsewhere.len() > MAX_SUCCESSORS {
            return Err(Error::Invalid(format!("a displacement names {MAX_SUCCESSORS} successors at most")));
        }
        let is_deleted = |name: &VersionName| versions.binary_search_by_key(&name.version, |it| it.version).is_ok();
        if successors.iter().any(is_deleted) || successors_elsewhere.iter().any(|it| it.0 == *key && is_deleted(&it.1))
        {
            return Err(Error::Invalid("a version cannot be its own successor".into()));
        }
        Ok(())
    }

    /// What it takes in a log, roughly.
    pub fn logged_bytes(&self) -> usize {
        (self.versions.len() + self.successors.len()) * size_of::<VersionName>()
    }
}
