//! Finds the backups that a new one follows: the versions of its key, and those of earlier nights under other keys.

use std::future::ready;

use futures::TryStreamExt;
use gridvault_api::{self as api, Key, ListRequest, Root};

use crate::{Client, Error, Result, session::Session};

impl Client {
    /// Whether `root` is most likely a version of the same source as `key`. What looks like a time of day may be a host's
    /// number, so it counts only among this token's own keys.
    pub fn is_of_series(&self, key: &Key, root: &Root) -> bool {
        let is_own = self.own_token.is_none_or(|token| root.is_written_by(token));
        !root.is_unfinished() && (root.key.differs_only_in_date(key) || is_own && root.key.differs_only_in_moment(key))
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
        let belongs = |root: &Root| ready(root.domain == domain && self.is_of_series(key, root));
        let mut series: Vec<Root> = match key.before_moment() {
            Some(prefix) => {
                self.pages(ListRequest { prefix: prefix.into(), ..request }).try_filter(belongs).try_collect().await?
            }
            None => self.list_one(key, true).try_filter(belongs).try_collect().await?,
        };
        let is_one_key = series.iter().all(|root| root.key == *key);
        series.sort_by_key(|root| std::cmp::Reverse(((!is_one_key).then_some(root.time_ms), root.order())));
        Ok(series)
    }

    pub(crate) async fn refuse_to_follow_a_sealed_version(&self, key: &Key) -> Result<()> {
        let Some(Root { key, version, .. }) = self.sealed_predecessor(key).await? else { return Ok(()) };
        let why = "is sealed, but this backup has no --secret; if plain text is meant, pass --unsealed";
        Err(Error::Refused(api::Error::Denied(format!("{:?} version {version} {why}", key.as_str()))))
    }

    /// The newest version of that series, if it is sealed.
    async fn sealed_predecessor(&self, key: &Key) -> Result<Option<Root>> {
        let is_sealed = |root: &Root| root.facts.seal.is_some();
        if key.before_moment().is_none() {
            return Ok(self.newest_own(key).await?.filter(is_sealed));
        }
        let mut offered = self.bases(key).await?;
        offered.retain(|root| self.is_of_series(key, root));
        let is_outage = !Session::new(self).faults().await?.down.is_empty();
        // Every sealed version is offered as a base, unless it is out of reach. A small plain one that has followed it is not.
        if !(offered.iter().any(is_sealed) || is_outage && offered.is_empty()) {
            return Ok(None);
        }
        match self.list_series(key, is_outage).await?.into_iter().next() {
            None if is_outage => Err(Error::TimedOut(api::Error::Unavailable(
                "a supernode is down, and no earlier night is in reach to show that this one needs no secret; if it needs \
                 none, pass --unsealed"
                    .into(),
            ))),
            newest => Ok(newest.filter(is_sealed)),
        }
    }
}
