//! A client that has a token of two grids signs its versions, and so knows them for its own when a sync has copied them.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, future::try_join};
use gridvault_api::{
    AdminCommand, AdminReply, Issued, Key, Retention, Root, Serial, Series, SiteCommand, Sites, Ties, TwinKey,
};
use gridvault_block::{Domain, Salt};

use crate::{Client, Result, error::invalid};

/// How many keys are searched for what a client has stored at its other site.
const KEYS_SEARCHED: usize = 10_000;

impl Client {
    pub fn with_twin_key(&self, twin_key: Option<TwinKey>) -> Self {
        Self { twin_key, ..self.clone() }
    }

    /// Whether this client, whose token here is `token`, has made the version's content at either of its sites.
    pub fn has_written(&self, root: &Root, token: Serial) -> bool {
        root.is_written_by(token) || self.has_signed(root)
    }

    pub(crate) fn has_signed(&self, root: &Root) -> bool {
        self.twin_key.as_ref().is_some_and(|key| key.has_signed(root))
    }

    /// Call this last, since the signature covers the seal.
    pub(crate) fn sign(&self, key: &Key, salt: Salt, mut retention: Retention) -> Retention {
        let Some(twin_key) = &self.twin_key else { return retention };
        let Retention { receipt, facts, metadata, series, .. } = retention.clone();
        let (address, bytes) = (receipt.address, receipt.subtree.bytes);
        let series = series.unwrap_or_else(|| Series::of(key, facts.kind));
        let root = Root { series, salt, address, bytes, facts, metadata, ..Root::blank(key.clone()) };
        retention.facts.signature = Some(twin_key.sign(&root));
        retention
    }

    /// Whether this grid has versions that the client has signed, and none of the newest is sealed.
    pub(crate) async fn is_known_as_plain(&self) -> Result<bool> {
        let Some(twin_key) = &self.twin_key else { return Ok(false) };
        let seal_of_own =
            |root: Root| std::future::ready(Ok(twin_key.has_signed(&root).then_some(root.facts.seal.is_some())));
        let are_sealed: Vec<bool> =
            self.list("", false).take(KEYS_SEARCHED).try_filter_map(seal_of_own).try_collect().await?;
        Ok(!are_sealed.is_empty() && !are_sealed.contains(&true))
    }

    /// What the grid knows of other sites.
    pub async fn sites(&self) -> Result<Sites> {
        match self.execute(AdminCommand::Sites(SiteCommand::Read)).await? {
            AdminReply::Sites(sites) => Ok(sites),
            _ => Err(invalid("the grid did not tell of other sites")),
        }
    }

    /// `None` from a grid that is below level 13, and so stores none.
    pub async fn ties(&self) -> Result<Option<Ties>> {
        match self.execute(AdminCommand::Sites(SiteCommand::ReadTies)).await {
            Ok(AdminReply::Ties(ties)) => Ok(Some(ties)),
            Ok(_) => Err(invalid("the grid did not tell of its ties to other sites")),
            Err(crate::Error::Refused(gridvault_api::Error::Invalid(_))) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// See [`AdminCommand::ListTokens`].
    pub async fn tokens(&self) -> Result<Vec<Issued>> {
        match self.execute(AdminCommand::ListTokens).await? {
            AdminReply::Tokens(tokens) => Ok(tokens),
            _ => Err(invalid("the grid did not answer with its tokens")),
        }
    }

    /// Whether a domain of this grid, which has the salts `held`, may take the copies of one that has the salts `offered`.
    /// A twin reads all of its domain, so a standby takes only those of the same tenant, with which it shares a salt.
    pub async fn may_take_copies(&self, domain: Domain, held: &[Salt], offered: &[Salt]) -> Result<bool> {
        if held.len() == 1 || offered.iter().any(|salt| held.contains(salt)) {
            return Ok(true);
        }
        let (tokens, sites) = try_join(self.tokens(), self.sites()).await?;
        let is_a_twin = |token: &Issued| sites.twins.get(&token.grant.serial).is_some_and(|twin| twin.is_home);
        Ok(!tokens.iter().any(|token| token.grant.domain == domain && !token.revoked && is_a_twin(token)))
    }

    /// See [`SiteCommand::ListFingerprints`].
    pub async fn fingerprints(&self) -> Result<BTreeMap<Domain, u64>> {
        match self.execute(AdminCommand::Sites(SiteCommand::ListFingerprints)).await? {
            AdminReply::Fingerprints(fingerprints) => Ok(fingerprints),
            _ => Err(invalid("the grid did not answer with its fingerprints")),
        }
    }

    /// The time by which the marks of syncs are dated. Any key's peers will do.
    pub async fn any_time_ms(&self) -> Result<u64> {
        self.time_ms(&"sync".parse().map_err(crate::Error::Refused)?).await
    }
}
