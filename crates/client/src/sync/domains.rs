//! What a sync asks about domains. It must do without their names while the supernode that keeps those is down.

use std::{collections::BTreeMap, pin::pin};

use futures::{FutureExt, TryStreamExt, future::try_join};
use gridvault_api::{AdminCommand, AdminReply, DomainInfo, DomainSettings, Shelf};
use gridvault_block::Domain;

use super::{Run, invalid, listing::tombstones, plan::comes_from, source::Source};
use crate::{Client, Error, Result};

impl Client {
    /// The domains that the token sees. `None` if the supernode that keeps their names stays down.
    pub async fn domains_unless_down(&self) -> Result<Option<BTreeMap<String, DomainInfo>>> {
        self.unless_down(list(self)).await?.filter(|it| !matches!(it, Err(Error::TimedOut(_)))).transpose()
    }

    /// Waits for work that needs every supernode. `None` if one stays down.
    pub async fn unless_down<T>(&self, work: impl Future<Output = T>) -> Result<Option<T>> {
        let source = Source::new(self);
        tokio::select! {
            biased;
            outcome = source.unless_down(work.map(Ok)) => outcome,
            error = source.watch() => Err(error),
        }
    }

    /// Whether one of the two clients' domains has copies that bear the other's salt, and the other has never heard of any
    /// of them. A grid that has been rolled back gives a domain's number, and so its salt, to the next new domain.
    pub async fn is_a_stranger_to(&self, other: &Client) -> Result<bool> {
        let (ours, theirs) = try_join(self.grid_info(), other.grid_info()).await?;
        let mut has_copies = false;
        for (holder, owner, info) in [(self, other, theirs), (other, self, ours)] {
            let mut roots = pin!(holder.list("", true));
            while let Some(copy) = roots.try_next().await? {
                if !comes_from(&copy, &info) || copy.salt != info.salt {
                    continue;
                }
                has_copies = true;
                let mut is_known = owner.versions(&copy.key, false).await?.iter().any(|root| root.id == copy.id);
                for shelf in [Shelf::DeletedOriginals, Shelf::DeletedCopies] {
                    is_known = is_known || !tombstones(owner, info.domain, shelf, "", &[&copy]).await?.is_empty();
                }
                if is_known {
                    return Ok(false);
                }
            }
        }
        Ok(has_copies)
    }
}

impl Run<'_> {
    pub async fn source_settings(&self) -> Result<DomainSettings> {
        Ok(self.source.unless_down(settings_of(&self.source.client, self.from.domain)).await?.unwrap_or_default())
    }
}

pub(super) async fn settings_of(client: &Client, domain: Domain) -> Result<DomainSettings> {
    Ok(list(client).await?.into_values().find(|it| it.number == domain).map(|it| it.settings).unwrap_or_default())
}

async fn list(client: &Client) -> Result<BTreeMap<String, DomainInfo>> {
    match client.execute(AdminCommand::ListDomains).await? {
        AdminReply::Domains(domains) => Ok(domains),
        _ => Err(invalid("the grid did not name its domains")),
    }
}
