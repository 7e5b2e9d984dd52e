//! The successors that a deletion names in other keys, of which its own key's leader knows nothing (R24).

use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::{Key, Result, Root, RootRequest, Version, VersionName};
use gridvault_wire::leader::LookUp;

use super::{Asker, Gateway, tickets};

const LOOKUPS_AT_ONCE: usize = 16;

impl Gateway {
    /// Dooms the request if one of them is gone. Otherwise the request gets a ticket that is older than the lookups, by
    /// which whoever deletes a successor afterwards can stop it (R2).
    pub(super) async fn check_successors(&self, request: &mut RootRequest) -> Result<()> {
        let successors = request.displace.as_ref().map_or(&[][..], |it| &it.successors_elsewhere);
        if successors.is_empty() {
            return Ok(());
        }
        successors.iter().try_for_each(|(key, _)| self.grant.may_name(key.as_str()))?;
        if request.ticket.is_none() {
            request.ticket = Some(tickets::take(&self.router, self.grant.domain, &request.key).await?);
        }
        let lookups = Vec::from_iter(successors.iter().map(|(key, name)| self.stands(key, *name, successors)));
        if !stream::iter(lookups).buffer_unordered(LOOKUPS_AT_ONCE).try_all(std::future::ready).await? {
            gridvault_protocol::mark("a deletion whose successor in another key is gone");
            request.doom();
        }
        Ok(())
    }

    /// Whether the version is live, and hidden by no delete marker but one of those that the caller has `seen`.
    async fn stands(&self, key: &Key, name: VersionName, seen: &[(Key, VersionName)]) -> Result<bool> {
        Ok(match self.find_own(key, None).await? {
            None => false,
            Some(newest) if newest.name() == name => true,
            Some(newest) if newest.is_delete_marker() && !seen.contains(&(key.clone(), newest.name())) => false,
            Some(_) => self.find_own(key, Some(name.version)).await?.is_some_and(|root| root.name() == name),
        })
    }

    async fn find_own(&self, key: &Key, version: Option<Version>) -> Result<Option<Root>> {
        let by = std::sync::Arc::new((*self.grant).clone().within(self.grant.domain)?);
        let look_up = |leader| LookUp { leader, by: by.clone(), key: key.clone(), version };
        Asker::new(&self.router, &by).ask_about(key.address(), look_up).await
    }
}
