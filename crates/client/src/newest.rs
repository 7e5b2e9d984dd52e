//! A client that has a standby may have stored its newest version there, where its first site has yet to hear of it (P2).

use std::collections::{BTreeMap, BTreeSet};

use futures::{TryFutureExt, TryStreamExt, future::try_join};
use gridvault_api::{Key, ListRequest, Root, Serial, Shelf, VersionId};

use crate::{Client, Error, Result, sync::tombstones};

/// How far the standby's clocks may be ahead of the first site's, and raise no doubt.
const MAX_SKEW_MS: u64 = 60_000;

/// Which versions are compared.
#[derive(Clone, Copy)]
pub enum Among<'a> {
    /// Those of one key that had been stored at this time.
    Key(&'a Key, u64),
    /// Those of the keys that begin with this.
    Keys(&'a str),
}

/// A version of the standby that the first site has never had, and that is not known to be older than its newest.
#[derive(Clone, Debug, PartialEq)]
pub enum AtStandby {
    /// This client has signed it, and it is the newer.
    Newer(Root),
    /// This client has signed it, and nothing tells whether it is newer than the first site's, which comes second.
    Unordered(Root, Box<Root>),
    /// This client has signed it, and its date is in the future or against its order. So no time can choose a version.
    Misdated(Root),
    /// Somebody else has made it, so it does not count.
    Unsigned(Root),
}

/// An error, and the site at which it arose.
#[derive(Debug)]
pub struct SiteError {
    pub is_at_standby: bool,
    pub error: Error,
}

impl Client {
    /// Asks this client's first site and its `standby`, where its token is `twin`. A key is left out if the first site has its newest version.
    pub async fn ask_both(
        &self,
        standby: &Client,
        twin: Serial,
        among: Among<'_>,
    ) -> Result<BTreeMap<Key, AtStandby>, SiteError> {
        let at = |is_at_standby| move |error| SiteError { is_at_standby, error };
        let (mut here, mut there) =
            try_join(self.among(among).map_err(at(false)), standby.among(among).map_err(at(true))).await?;
        let present = BTreeSet::from_iter(here.iter().map(|root| root.id));
        let lacking = Vec::from_iter(there.iter().filter(|root| !present.contains(&root.id)));
        let known = &present | &self.deleted(among, &lacking).await.map_err(at(false))?;
        let mut bearers = BTreeMap::<_, BTreeSet<_>>::new();
        here.iter().chain(&there).for_each(|root| _ = bearers.entry(root.facts.signature).or_default().insert(root.id));
        // A signature covers no id or date, so another token could store an old version anew with it.
        let is_own = |root: &Root| match root.is_copy() {
            true => self.has_signed(root) && bearers[&root.facts.signature].len() == 1,
            false => self.has_signed(root) && root.token == twin,
        };
        if let Among::Key(key, at_ms) = among
            && at_ms < u64::MAX
        {
            let now_ms = self.time_ms(key).await.map_err(at(false))?;
            let mut own = there.iter().filter(|root| !known.contains(&root.id) && is_own(root));
            if let Some(root) = own.find(|root| is_misdated(root, now_ms, &here, &there)) {
                return Ok([(key.clone(), AtStandby::Misdated(root.clone()))].into());
            }
            [&mut here, &mut there].into_iter().for_each(|roots| roots.retain(|root| root.time_ms <= at_ms));
        }
        let newest_here = BTreeMap::from_iter(here.iter().map(|root| (&root.key, root)));
        let judge = |of_key: &[Root]| {
            let key = &of_key[0].key;
            Some((key.clone(), judge(newest_here.get(key).copied(), of_key, &known, is_own)?))
        };
        Ok(there.chunk_by(|a, b| a.key == b.key).filter_map(judge).collect())
    }

    /// Those of one key are together, the oldest first.
    async fn among(&self, among: Among<'_>) -> Result<Vec<Root>> {
        let mut roots: Vec<Root> = match among {
            Among::Key(key, _) => self.list_one(key, true).try_collect().await?,
            Among::Keys(prefix) => self.list(prefix, true).try_collect().await?,
        };
        roots.retain(|root| !root.key.is_reserved());
        roots.sort_by(|a, b| (&a.key, a.order()).cmp(&(&b.key, b.order())));
        Ok(roots)
    }

    /// Those of `roots` that this grid has deleted.
    async fn deleted(&self, among: Among<'_>, roots: &[&Root]) -> Result<BTreeSet<VersionId>> {
        if roots.is_empty() {
            return Ok(BTreeSet::new());
        }
        let on = async |shelf| match among {
            Among::Key(key, _) => {
                let request = ListRequest { shelf, all_versions: true, ..ListRequest::default() };
                self.pages_of(key.clone(), request).try_collect().await
            }
            Among::Keys(prefix) => tombstones(self, self.grid_info().await?.domain, shelf, prefix, roots).await,
        };
        let (originals, copies) = try_join(on(Shelf::DeletedOriginals), on(Shelf::DeletedCopies)).await?;
        Ok(originals.iter().chain(&copies).map(|tombstone| tombstone.id).collect())
    }
}

/// Whether the first site's time, or the order of the versions at either site, speaks against the date of the standby's `root`.
fn is_misdated(root: &Root, now_ms: u64, here: &[Root], there: &[Root]) -> bool {
    let contradicts =
        |other: &Root, is_later: bool| root.time_ms != other.time_ms && is_later != (root.time_ms > other.time_ms);
    root.time_ms > now_ms.saturating_add(MAX_SKEW_MS)
        || here.iter().any(|other| root.counts_later_than(other).is_some_and(|is_later| contradicts(other, is_later)))
        || there.iter().any(|other| contradicts(other, root.order() > other.order()))
}

/// `there` are the standby's versions of one key, the oldest first. The first site has, or has deleted, the `known` ones.
fn judge(
    newest_here: Option<&Root>,
    there: &[Root],
    known: &BTreeSet<VersionId>,
    is_signed: impl Fn(&Root) -> bool,
) -> Option<AtStandby> {
    let its_copy = newest_here.and_then(|newest| there.iter().find(|it| it.id == newest.id));
    let is_later = |root: &Root| match (its_copy, newest_here) {
        (Some(copy), _) if root.order() > copy.order() => (!copy.may_be_newer_than(root)).then_some(true),
        (Some(copy), _) => (!root.may_be_newer_than(copy)).then_some(false),
        (None, Some(newest)) => root.later_than(newest),
        (None, None) => Some(true),
    };
    let rivals = || there.iter().rev().filter(|root| !known.contains(&root.id) && is_later(root) != Some(false));
    let Some(own) = rivals().find(|root| is_signed(root)) else {
        return rivals().next().cloned().map(AtStandby::Unsigned);
    };
    Some(match newest_here.filter(|_| is_later(own).is_none()) {
        Some(newest) => AtStandby::Unordered(own.clone(), newest.clone().into()),
        None => AtStandby::Newer(own.clone()),
    })
}
