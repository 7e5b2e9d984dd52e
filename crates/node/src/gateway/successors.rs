//! The successors that a deletion names in other keys, of which its own key's leader knows nothing (R24).

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::{Error, Grant, Key, Kind, Result, Root, RootRequest, RootTicket, Version, VersionName};
use gridvault_block::Domain;
use gridvault_wire::leader::{LookUp, TicketUse};
use tokio::time::timeout;

use super::{Asker, Gateway, router::Router, tickets};

const LOOKUPS_AT_ONCE: usize = 16;
/// A leader that does not answer in this time is about to be deposed, and its tickets end with its term.
const VOIDING_TIMEOUT: Duration = Duration::from_secs(3);

/// Stops the domain's displacements that are under way with a ticket. No supernode that is down holds the caller up for long.
pub(super) async fn stop_displacements(router: &Router, domain: Domain) {
    drop(timeout(VOIDING_TIMEOUT, tickets::void_all(router, (domain, TicketUse::Displacement))).await);
}

impl Gateway {
    pub(crate) async fn displacement_ticket(&self, key: &Key) -> Result<RootTicket> {
        tickets::take(&self.router, (self.grant.domain, TicketUse::Displacement), key).await
    }

    /// The domain in which the request may take a successor away from a deletion in another key. Since stopping those takes
    /// a call to every leader, it is done only in the series that the grid judges together, and for whoever asks.
    pub(super) fn domain_to_stop(&self, request: &RootRequest) -> Result<Option<Domain>> {
        // S3 frees its own objects with a ticket, or as it writes another. Those are in no policy's series.
        let frees_objects = match &request.retain {
            Some(retention) => matches!(retention.facts.kind, Kind::Object | Kind::NullObject),
            None => request.ticket.is_some(),
        };
        if request.displace.is_some() || frees_objects || !request.displaces_versions() {
            return Ok(None);
        }
        let domain = request.stops_displacements_in.unwrap_or(self.grant.domain);
        Grant::clone(&self.grant).within(domain)?;
        let is_joint = self.router.map.current()?.domains.of(domain).judges_with_others(&request.key);
        Ok((is_joint || request.stops_displacements_in.is_some()).then_some(domain))
    }

    /// Dooms the request if one of them is gone. Otherwise the request gets a ticket that is older than the lookups, by
    /// which whoever deletes a successor afterwards can stop it (R2).
    pub(super) async fn check_successors(&self, request: &mut RootRequest) -> Result<()> {
        let successors = request.displace.as_ref().map_or(&[][..], |it| &it.successors_elsewhere);
        if successors.is_empty() {
            return Ok(());
        }
        successors.iter().try_for_each(|(key, _)| self.grant.may_name(key.as_str()))?;
        if request.ticket.is_none() {
            request.ticket = Some(self.displacement_ticket(&request.key).await?);
        }
        let lookups = Vec::from_iter(successors.iter().map(|(key, name)| self.stands(key, *name, successors)));
        if !stream::iter(lookups).buffer_unordered(LOOKUPS_AT_ONCE).try_all(std::future::ready).await? {
            gridvault_protocol::mark("a deletion whose successor in another key is gone");
            request.doom(Error::Conflict);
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
        let by = Arc::new(Grant::clone(&self.grant).within(self.grant.domain)?);
        let look_up = |leader| LookUp { leader, by: by.clone(), key: key.clone(), version };
        Asker::new(&self.router, &by).ask_about(key.address(), look_up).await
    }
}
