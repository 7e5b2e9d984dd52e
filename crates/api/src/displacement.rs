//! The one way to delete versions because others have taken their place (R24).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Error, Key, MAX_WRITE_BYTES, Result, Root, Version, VersionId};

/// The most versions that one [`Displacement`] deletes.
pub const MAX_DISPLACED: usize = 1000;
/// The most successors that its key's leader looks for.
pub const MAX_SUCCESSORS: usize = 1000;
/// More than a name takes in a request, besides its key.
const NAME_BYTES: usize = 64;

/// One very version of a key. The number finds it, and the id tells it from one that has got that number after a rollback.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionName {
    pub version: Version,
    pub id: VersionId,
}

/// Deletes versions of a request's key, unless one of their successors is gone. Then nothing is deleted, and the reply is
/// [`Error::Conflict`]. All are versions of the caller's own domain.
///
/// It is [`Error::Denied`] if it would delete a delete marker and leave an older object on top, unless it
/// [`is_copied`](Self::is_copied) and has that object among its `successors`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Displacement {
    /// In the order of their numbers. Those that are gone already are passed over.
    pub versions: Vec<VersionName>,
    /// Those of the same key. Its leader looks for them as it deletes.
    pub successors: Vec<VersionName>,
    /// The versions are copies, and go because their originals have been deleted. Their tombstones are then those of
    /// originals, and do not keep that grid from copying them again, should it get them back.
    pub is_copied: bool,
    /// Its judge does not know which versions [lack proof](Root::lacks_proof). It is [`Error::Denied`] if a successor does.
    pub ignores_proof: bool,
    /// Any further successors. The gateway has their leaders look for them, so they do not reach that of
    /// the request.
    #[serde(skip)]
    pub successors_elsewhere: Vec<(Key, VersionName)>,
    /// Versions of other keys that go for the same successors. Each key is a deletion by itself, so after an error some may
    /// have lost their versions, while the successors still stood.
    #[serde(skip)]
    pub versions_elsewhere: Vec<(Key, VersionName)>,
}

impl Root {
    pub fn name(&self) -> VersionName {
        VersionName { version: self.version, id: self.id }
    }

    /// Whether it is [unproved](crate::Facts::is_unproved), or a copy that [awaits its source](crate::Facts::awaits_source).
    pub fn lacks_proof(&self) -> bool {
        self.facts.is_unproved || self.facts.awaits_source
    }
}

impl Displacement {
    /// The requests that delete `doomed`, all on the key of the first. Send each only once the one before it has succeeded,
    /// so that a delete marker outlasts what it hides.
    pub fn all_of(doomed: &[&Root], successors: &[&Root]) -> Vec<Self> {
        let mut in_order = doomed.to_vec();
        in_order.sort_by_key(|root| (&root.key, root.order()));
        let of = |some: &[&Root]| {
            let mut new = Self::default();
            for root in some {
                match root.key == doomed[0].key {
                    true => new.versions.push(root.name()),
                    false => new.versions_elsewhere.push((root.key.clone(), root.name())),
                }
            }
            new.versions.sort_by_key(|name| name.version);
            for root in successors {
                match root.key == doomed[0].key && new.successors.len() < MAX_SUCCESSORS {
                    true => new.successors.push(root.name()),
                    false => new.successors_elsewhere.push((root.key.clone(), root.name())),
                }
            }
            new
        };
        in_order.chunks(MAX_DISPLACED).map(of).collect()
    }

    pub fn reaches_elsewhere(&self) -> bool {
        !self.successors_elsewhere.is_empty() || !self.versions_elsewhere.is_empty()
    }

    /// All that it deletes, in a request on `key`.
    pub fn all_versions<'a>(&'a self, key: &'a Key) -> impl Iterator<Item = (&'a Key, VersionName)> {
        with_keys(key, &self.versions, &self.versions_elsewhere)
    }

    pub fn all_successors<'a>(&'a self, key: &'a Key) -> impl Iterator<Item = (&'a Key, VersionName)> {
        with_keys(key, &self.successors, &self.successors_elsewhere)
    }

    /// Refuses what is over a limit, or makes no sense in a request on `key`.
    pub fn check(&self, key: &Key) -> Result<()> {
        let Self { versions, successors, successors_elsewhere, versions_elsewhere, is_copied: _, ignores_proof: _ } =
            self;
        let count = versions.len() + versions_elsewhere.len();
        let doomed = BTreeSet::from_iter(self.all_versions(key).take(MAX_DISPLACED).map(|(key, it)| (key, it.version)));
        if count == 0 || doomed.len() < count || !versions.is_sorted_by_key(|name| name.version) {
            let why = format!("a displacement deletes 1 to {MAX_DISPLACED} versions, in the order of their numbers");
            return Err(Error::Invalid(why));
        }
        if successors.len() > MAX_SUCCESSORS {
            return Err(Error::Invalid(format!(
                "a displacement names {MAX_SUCCESSORS} successors without a key at most"
            )));
        }
        let elsewhere = successors_elsewhere.iter().chain(versions_elsewhere);
        if elsewhere.map(|(key, _)| key.as_str().len() + NAME_BYTES).sum::<usize>() > MAX_WRITE_BYTES {
            return Err(Error::Invalid(format!(
                "the names of the {} versions that are to stay take over {MAX_WRITE_BYTES} bytes; keep fewer in one series",
                successors.len() + successors_elsewhere.len()
            )));
        }
        if self.all_successors(key).any(|(key, name)| doomed.contains(&(key, name.version))) {
            return Err(Error::Invalid("a version cannot be its own successor".into()));
        }
        Ok(())
    }

    /// What it counts as, towards quotas.
    pub fn charged_bytes(&self) -> usize {
        (self.versions.len() + self.successors.len()) * size_of::<VersionName>()
    }
}

fn with_keys<'a>(
    key: &'a Key,
    own: &'a [VersionName],
    others: &'a [(Key, VersionName)],
) -> impl Iterator<Item = (&'a Key, VersionName)> {
    own.iter().map(move |name| (key, *name)).chain(others.iter().map(|(key, name)| (key, *name)))
}
