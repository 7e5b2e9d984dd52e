//! Finds the backups that a new one follows: the versions of its key, and those of earlier nights under other keys.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
};

use futures::TryStreamExt;
use gridvault_api::{self as api, Key, ListRequest, Root};

use crate::{Client, Error, Result, session::Session};

impl Client {
    /// Those of `roots` that are most likely versions of the same source as `key`. What looks like a time of day may be a
    /// host's number. So another token's keys count only if this one has none, as when it has replaced that, and not on this date.
    pub fn series_among(&self, key: &Key, mut roots: Vec<Root>) -> Vec<Root> {
        roots.retain(|root| may_be_of_series(key, root));
        let is_own = |root: &Root| {
            root.key.differs_only_in_date(key) || self.own_token.is_none_or(|token| root.is_written_by(token))
        };
        let (has_own, dates) = (roots.iter().any(is_own), key.dates());
        roots.retain(|root| if has_own { is_own(root) } else { dates.is_empty() || root.key.dates() != dates });
        roots
    }

    /// All versions of that series in this client's own domain, the newest first. For a key with a date, every supernode
    /// is asked.
    pub async fn series(&self, key: &Key) -> Result<Vec<Root>> {
        self.list_series(key, false).await
    }

    /// If `partial`, it leaves out the earlier nights whose supernodes are down.
    async fn list_series(&self, key: &Key, partial: bool) -> Result<Vec<Root>> {
        let request = ListRequest { all_versions: true, is_patient: true, partial, ..ListRequest::default() };
        let domain = Session::new(self).grid_info().await?.domain;
        let belongs = |root: &Root| ready(root.domain == domain && may_be_of_series(key, root));
        let listed: Vec<Root> = match key.before_moment() {
            Some(prefix) => {
                self.pages(ListRequest { prefix: prefix.into(), ..request }).try_filter(belongs).try_collect().await?
            }
            None => self.list_one(key, true).try_filter(belongs).try_collect().await?,
        };
        let mut series = self.series_among(key, listed);
        let is_one_key = series.iter().all(|root| root.key == *key);
        series.sort_by_key(|root| std::cmp::Reverse(((!is_one_key).then_some(root.time_ms), root.order())));
        Ok(without_neighbours(key, series))
    }

    /// The newest version of each of the key's [kin](Key::differences_from) that is in reach, the newest first. A key that has no
    /// series may follow any of them, since a number may be a date of an unknown form.
    pub async fn kin(&self, key: &Key) -> Result<Vec<Root>> {
        let Some(prefix) = key.before_kin_differ() else { return Ok(Vec::new()) };
        let request = ListRequest { prefix: prefix.into(), is_patient: true, partial: true, ..ListRequest::default() };
        let domain = Session::new(self).grid_info().await?.domain;
        let is_kin = |root: &Root| ready(root.domain == domain && root.key.differences_from(key).is_some());
        let mut kin: Vec<Root> = self.pages(request).try_filter(is_kin).try_collect().await?;
        kin.sort_by_key(|root| std::cmp::Reverse(root.time_ms));
        Ok(kin)
    }

    /// Sorts [`Self::kin`] into lines that differ from `key` in the same numbers. No key says which of its numbers count nights,
    /// so it may continue the line of the newest, or any that differs in as few numbers as can be. Returns those.
    fn nearest_kin(key: &Key, kin: Vec<Root>) -> Vec<Vec<Root>> {
        let differences = |root: &Root| root.key.differences_from(key).unwrap_or_default();
        let (newest, mut lines) = (kin.first().map(differences), BTreeMap::<_, Vec<_>>::new());
        kin.into_iter().for_each(|root| lines.entry(differences(&root)).or_default().push(root));
        let fewest = lines.keys().map(Vec::len).min();
        lines.retain(|numbers, _| Some(numbers.len()) == fewest || Some(numbers) == newest.as_ref());
        lines.into_values().collect()
    }

    /// Whether versions of that series may be those of two sources, so that only its listing tells which comes before `key`.
    pub fn may_be_of_neighbours(key: &Key, versions: &[Root]) -> bool {
        let (own, others): (Vec<_>, Vec<_>) = versions.iter().partition(|root| root.key.differs_only_in_date(key));
        others.iter().any(|other| !own.is_empty() || !has_same_letters(&other.key, key))
    }

    /// The newest of a `series`. If its key may name another source, also the newest that has `key`'s own time.
    pub fn latest<'a>(key: &Key, mut series: impl Iterator<Item = &'a Root>) -> Vec<&'a Root> {
        let Some(newest) = series.next() else { return Vec::new() };
        let is_own = |root: &&Root| root.key.differs_only_in_date(key);
        let own = if is_own(&newest) { None } else { series.find(is_own) };
        [newest].into_iter().chain(own).collect()
    }

    pub async fn refuse_to_follow_a_sealed_version(&self, key: &Key, base: Option<&Key>) -> Result<()> {
        let mut sealed = self.sealed_predecessor(key).await?;
        if let Some(base) = base.filter(|_| sealed.is_none()) {
            sealed = self.newest_own(base).await?.filter(|root| root.facts.seal.is_some());
        }
        let Some(Root { key, version, .. }) = sealed else { return Ok(()) };
        let why = "is sealed, but this backup has no --secret; if plain text is meant, pass --unsealed";
        Err(Error::Refused(api::Error::Denied(format!("{:?} version {version} {why}", key.as_str()))))
    }

    /// The newest version of that series, if it is sealed.
    async fn sealed_predecessor(&self, key: &Key) -> Result<Option<Root>> {
        let is_sealed = |root: &Root| root.facts.seal.is_some();
        let has_sealed_kin =
            |bases: &[Root]| bases.iter().any(|root| is_sealed(root) && root.key.differences_from(key).is_some());
        if key.before_moment().is_none() {
            return match self.newest_own(key).await? {
                None if key.before_kin_differ().is_some() && has_sealed_kin(&self.bases(key).await?) => {
                    self.sealed_kin(key).await
                }
                newest => Ok(newest.filter(is_sealed)),
            };
        }
        let bases = self.bases(key).await?;
        let (has_sealed_kin, offered) = (has_sealed_kin(&bases), self.series_among(key, bases));
        let is_outage = !Session::new(self).faults().await?.down.is_empty();
        // Every sealed version is offered as a base, unless it is out of reach. A small plain one that has followed it is not.
        let has_other_words = |root: &Root| !root.key.differs_only_in_date(key) && !has_same_letters(&root.key, key);
        // Nor is one whose hint a key with other words has taken.
        let may_be_first = offered.is_empty() && (is_outage || has_sealed_kin);
        if !(may_be_first || offered.iter().any(|root| is_sealed(root) || has_other_words(root))) {
            return Ok(None);
        }
        match &self.list_series(key, is_outage).await?[..] {
            [] if is_outage => Err(Error::TimedOut(api::Error::Unavailable(
                "a supernode is down, and no earlier night is in reach to show that this one needs no secret; if it needs \
                 none, pass --unsealed"
                    .into(),
            ))),
            [] => self.sealed_kin(key).await,
            series => Ok(Self::latest(key, series.iter()).into_iter().find(|root| is_sealed(root)).cloned()),
        }
    }

    /// A sealed version that the first key of a series may follow.
    async fn sealed_kin(&self, key: &Key) -> Result<Option<Root>> {
        let mut kin = self.kin(key).await?;
        let is_own = |root: &Root| self.own_token.is_none_or(|token| root.is_written_by(token));
        if kin.iter().any(is_own) {
            kin.retain(is_own);
        }
        let newest = Self::nearest_kin(key, kin).into_iter().filter_map(|line| line.into_iter().next());
        Ok(newest.filter(|root| root.facts.seal.is_some()).max_by_key(|root| root.time_ms))
    }
}

fn may_be_of_series(key: &Key, root: &Root) -> bool {
    !root.is_unfinished() && (root.key.differs_only_in_date(key) || root.key.differs_only_in_moment(key))
}

/// Leaves out the sources that run beside `key`'s. `vm/DATE/1002` is one to `vm/DATE/1001` once they share two dates, since
/// on one it may be a run by hand. `home/may/DATE` is one to `home/jan/DATE` at once, since no date has two names.
fn without_neighbours(key: &Key, mut series: Vec<Root>) -> Vec<Root> {
    let (own, others): (Vec<_>, Vec<_>) = series.iter().map(|it| &it.key).partition(|it| it.differs_only_in_date(key));
    let own_dates = BTreeSet::from_iter(own.into_iter().chain([key]).map(Key::dates).filter(|it| !it.is_empty()));
    let mut shared = BTreeMap::<String, BTreeSet<Key>>::new();
    for other in others.into_iter().filter(|other| own_dates.contains(&other.dates())) {
        shared.entry(other.job_name()).or_default().insert(other.clone());
    }
    shared.retain(|_, keys| keys.len() > 1 || keys.iter().any(|other| !has_same_letters(other, key)));
    series.retain(|root| !shared.contains_key(&root.key.job_name()));
    series
}

fn has_same_letters(one: &Key, other: &Key) -> bool {
    let [one, other] = [one, other].map(|key| key.as_str().bytes().filter(u8::is_ascii_alphabetic));
    one.eq(other)
}
