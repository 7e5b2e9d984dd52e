//! Asks the grid for the earlier backups that a stream may build on.

use std::collections::BTreeSet;

use gridvault_api::{Key, MAX_BASES, Root, Version};
use gridvault_block::{MAX_DATA_BYTES, Salt};

use crate::{
    Chunking, Error, Result,
    roots::{look_up, newest_own},
    session::Session,
};

/// Where to look for a base.
#[derive(Clone, Copy)]
pub(crate) struct BaseHint<'a> {
    /// The key that is being written.
    pub key: &'a Key,
    /// A key that the caller names as the base. Its newest version is tried first.
    pub named: Option<&'a Key>,
    /// A version of the named key, or else of `key`, which is then the only candidate.
    pub version: Option<Version>,
    /// About where in the base the stream begins, if it is only a part of a backup.
    pub offset: u64,
    /// The length of such a part, beyond which the base is not read ahead.
    pub max_bytes: u64,
    /// What an interrupted backup has left may be a candidate. It is then the first.
    pub resumes: bool,
}

impl<'a> BaseHint<'a> {
    /// For a whole backup.
    pub fn of(key: &'a Key) -> Self {
        Self { key, named: None, version: None, offset: 0, max_bytes: u64::MAX, resumes: false }
    }
}

/// Asks the grid for the backups that a stream may build on, the likeliest first.
async fn offered(session: &Session, hint: BaseHint<'_>) -> Result<Vec<Root>> {
    let mut roots = Vec::new();
    if hint.version.is_some() {
        roots.push(look_up(session, hint.named.unwrap_or(hint.key), hint.version).await?);
    } else {
        if let Some(key) = hint.named {
            roots.extend(or_nothing(newest_own(session, key).await)?);
        }
        let similar = session.call(|gateway| async move { gateway.bases(hint.key.clone()).await }).await;
        roots.extend(or_nothing(similar)?);
        roots.retain(|root| hint.resumes || !root.is_unfinished());
        roots.sort_by_key(|root| !root.is_unfinished());
    }
    Ok(roots)
}

/// A base has more bytes than this. The top of a smaller backup may be a leaf. Reading that takes nine fragments, which may be
/// out of reach for days, while a pointer block takes none.
pub(crate) fn least_bytes(chunking: Chunking) -> u64 {
    chunking.mean_segment_bytes().min(MAX_DATA_BYTES as u64)
}

/// Those of the [`offered`] backups that a stream with this salt can use.
pub(crate) async fn find_candidates(session: &Session, salt: Salt, hint: BaseHint<'_>) -> Result<Vec<Root>> {
    let (roots, mut tops) = (offered(session, hint).await?, BTreeSet::new());
    let min_bytes = least_bytes(session.client.options.chunking);
    let is_usable = |root: &Root| root.salt == salt && root.bytes > min_bytes && session.client.may_share_leaves(root);
    Ok(roots.into_iter().filter(|root| is_usable(root) && tops.insert(root.address)).take(MAX_BASES).collect())
}

/// The salt for a new tree: that of its likeliest base, with which it could otherwise share no block.
pub(crate) async fn choose_salt(session: &Session, hint: BaseHint<'_>) -> Result<Salt> {
    let own = session.salt().await?;
    let salts = session.client.gateways.salts();
    if salts == [own] {
        return Ok(own);
    }
    Ok(offered(session, hint).await?.iter().map(|root| root.salt).find(|salt| salts.contains(salt)).unwrap_or(own))
}

/// A backup goes on without what it cannot get of a base, unless the grid does not answer at all.
pub(crate) fn or_nothing<T: Default>(outcome: Result<T>) -> Result<T> {
    match outcome {
        Err(error) if !matches!(error, Error::TimedOut(_)) => {
            tracing::debug!(%error, "going on without a part of the base");
            Ok(T::default())
        }
        outcome => outcome,
    }
}
