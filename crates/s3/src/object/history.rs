//! Which of a key's versions S3 may replace or delete without being given their ids: only those that it wrote itself.

use std::{collections::BTreeMap, pin::pin};

use futures::TryStreamExt;
use gridvault_api::{Deletion, Key, ListRequest, Root, RootTicket, Version};
use gridvault_client::Change;

use super::description::{Description, Naming};
use crate::{bucket::Versioning, caller::Caller, errors::InS3Terms, record::Record};

/// A key's versions, up to one that was found to be the newest.
#[derive(Default)]
pub struct History {
    /// The versions that S3 wrote, the oldest first.
    own: Vec<Version>,
    /// Those of them that were written with the id "null". Only an older release can have left more than one.
    pub nulls: Vec<Version>,
    /// Whether any must stay: one that another program wrote, as `put` and `backup` do, or the copy of a version with an
    /// id. Its own bucket would have kept that one, whatever the settings are here.
    pub has_backups: bool,
    /// Those of `own` that have a lock or a hold, and when that ends.
    locks: BTreeMap<Version, u64>,
}

/// What a write that replaces the key's object does with the older versions.
#[derive(Debug, Default, PartialEq)]
pub struct Replacement {
    /// Deleted in the same step as the write.
    pub delete: Option<Deletion>,
    /// Deleted after it, one by one, since backups or locked versions lie between them.
    pub leftovers: Vec<Version>,
    /// What the write may be called, if it lands directly on top of the versions that were seen.
    pub naming: Naming,
    /// Goes with every request that deletes any of them.
    pub ticket: Option<RootTicket>,
}

impl History {
    /// A search takes memory, so it is spared for the usual object, which is its key's only version.
    pub async fn up_to(caller: &Caller, newest: &Root) -> s3s::S3Result<Self> {
        let mut history = Self::default();
        if Description::of(newest).is_some_and(|it| it.naming == Naming::Alone)
            && !newest.is_copy()
            && !has_a_copy(caller, &newest.key).await?
        {
            history.add(newest);
            return history.without_ended_locks(caller, &newest.key).await;
        }
        let add_if_older = |root: Root| {
            if root.order() < newest.order() {
                history.add(&root);
            }
        };
        for_each_version(caller, &newest.key, add_if_older).await?;
        history.add(newest);
        history.without_ended_locks(caller, &newest.key).await
    }

    async fn without_ended_locks(mut self, caller: &Caller, key: &Key) -> s3s::S3Result<Self> {
        if !self.locks.is_empty() {
            let now_ms = caller.client.grid_time(key).await.s3()?.earliest_ms;
            self.locks.retain(|_, until_ms| now_ms < *until_ms);
        }
        Ok(self)
    }

    pub fn has_locks(&self) -> bool {
        !self.locks.is_empty()
    }

    fn add(&mut self, root: &Root) {
        let Some(description) = Description::of(root).filter(|it| it.is_null() || !root.is_copy()) else {
            self.has_backups = true;
            return;
        };
        self.own.push(root.version);
        self.locks.extend(root.is_locked(0).then_some((root.version, root.locked_until_ms.max(root.held_until_ms))));
        self.nulls.extend(description.is_null().then_some(root.version));
    }

    /// Deletes all that S3 wrote, from a key that has nothing else. A version's word that it is alone is never trusted
    /// with older ones, since a client of the block API can write any metadata on top of a backup.
    pub fn deletion_of_all(&self) -> Option<Deletion> {
        match self.own[..] {
            [] => None,
            [only] => Some(Deletion::Only(only)),
            [.., newest] => Some(Deletion::Through(newest)),
        }
    }

    /// The id "null" passes only to a write that removes its holder in the same step. Otherwise it could pass back, and
    /// a deletion that is sent again would delete two versions.
    pub fn replacement(mut self, versioning: Versioning, ticket: Option<RootTicket>) -> Replacement {
        let replaced = if versioning == Versioning::Never { self.own.clone() } else { self.nulls.clone() };
        // A refused deletion is logged, and looks like the work of a thief.
        if replaced.iter().any(|version| self.locks.contains_key(version)) {
            let leftovers = replaced.into_iter().filter(|version| !self.locks.contains_key(version)).collect();
            return Replacement { delete: None, leftovers, naming: Naming::Numbered, ticket };
        }
        if !self.has_backups && replaced == self.own {
            return Replacement {
                delete: self.deletion_of_all(),
                leftovers: Vec::new(),
                naming: Naming::Alone,
                ticket,
            };
        }
        let null = self.nulls.pop();
        Replacement {
            delete: null.map(Deletion::Only),
            leftovers: replaced.into_iter().filter(|&version| Some(version) != null).collect(),
            naming: if self.nulls.is_empty() { Naming::Null } else { Naming::Numbered },
            ticket,
        }
    }
}

/// Whether either of a key's first two versions is a copy. A copy replaces nothing, so a version that was written alone may
/// have company after all.
async fn has_a_copy(caller: &Caller, key: &Key) -> s3s::S3Result<bool> {
    let request =
        ListRequest { prefix: key.to_string(), all_versions: true, for_one_key: true, limit: 2, ..Default::default() };
    Ok(caller.client.list_page(&request).await.s3()?.roots.iter().any(|root| root.key == *key && root.is_copy()))
}

/// Visits a key's versions, in the order of their numbers.
pub async fn for_each_version(caller: &Caller, key: &Key, mut visit: impl FnMut(Root)) -> s3s::S3Result<()> {
    let _reservation = caller.memory.reserve_for_a_search().await?;
    let mut roots = pin!(caller.client.list_one(key, true));
    while let Some(root) = roots.try_next().await.s3()? {
        visit(root);
    }
    Ok(())
}

/// The write has succeeded, whatever becomes of this. A version that is locked stays, and the next write tries again.
pub async fn delete_leftovers(caller: &Caller, key: &Key, leftovers: &[Version], ticket: Option<RootTicket>) {
    for &version in leftovers {
        let change = Change { ticket, ..Deletion::Only(version).into() };
        if let Err(error) = caller.client.change(key, change).await {
            tracing::warn!(%error, %key, %version, "a version that was replaced stays");
        }
    }
}
