//! Authentication and authorization. Every call of a client passes through here, whichever protocol it came by.
//!
//! Only retention locks and a token's quota are left for the leader to check, since they depend on the chain's state.

use std::{pin::Pin, sync::Arc};

use async_trait::async_trait;
use gridvault_api::{
    Action, AdminApi, AdminCommand, AdminReply, AdmitOutcome, Answer, BlockApi, Error, Gate, Grant, GridInfo, GridTime,
    IsAwaited, Key, ListRequest, Listing, NewBlock, Pace, QueryIntent, ReadIntent, Reserve, Result, Retention, Role,
    Root, RootRequest, RootTicket, Serial, Series, SiteCommand, Status, StoredBlock, Token, TokenKey, Version,
    WriteIntent,
};
use gridvault_block::{Address, Block, Epoch, Receipt};

use super::Gateway;
use crate::Node;

/// Turns a client's token into a gateway that has that token's rights.
pub struct NodeGate {
    pub node: Arc<Node>,
    /// `None` if the grid asks for no tokens.
    pub key: Option<TokenKey>,
}

impl Gate for NodeGate {
    fn authenticate(&self, token: Option<&str>) -> Result<Grant> {
        match (&self.key, token) {
            // No token says which grid the client means, and it may have this node's address from the other one.
            (None, _) if self.node.is_a_stranger() => {
                Err(Error::Unavailable("this node belongs to another grid than its coordinators govern".into()))
            }
            (None, _) => Ok(Grant::founder()),
            (Some(key), Some(token)) => {
                let token: Token = token.parse()?;
                let (grant, map) = (key.verify(&token)?, self.node.map.current()?);
                if !map.serves(token.stated_grid(), &grant) {
                    // The error is retryable, so that the client tries its other gateways.
                    return Err(Error::Unavailable("this node belongs to another grid than the token does".into()));
                }
                map.admits(&grant).map(|()| grant)
            }
            (Some(_), None) => Err(Error::Denied("this grid needs a token; see `gridvault token create`".into())),
        }
    }

    fn revocation(&self, serial: Serial) -> Pin<Box<dyn Future<Output = ()> + Send>> {
        let map = self.node.map.clone();
        Box::pin(async move { drop(map.wait_until(|map| map.access.revoked.contains(&serial)).await) })
    }

    fn grid(&self) -> Option<u64> {
        self.node.map().map(|map| map.grid.0)
    }

    fn gateway(&self, grant: Grant) -> Arc<dyn gridvault_api::Gateway> {
        Arc::new(Guard(Gateway::new(&self.node, grant, self.key.clone())))
    }
}

/// A gateway that checks the caller's rights before each call.
struct Guard(Gateway);

impl Guard {
    /// The caller's grant, unless the current map no longer admits it.
    fn grant(&self) -> Result<&Grant> {
        self.0.router.map.current()?.admits(&self.0.grant).map(|()| &*self.0.grant)
    }

    fn reader(&self) -> Result<&Grant> {
        self.grant().and_then(|grant| grant.require(Role::Read, "read backups").map(|()| grant))
    }

    fn writer(&self) -> Result<&Grant> {
        self.0.router.map.current()?.access.admits_writes_of(self.grant()?).map(|()| &*self.0.grant)
    }

    /// Receipts hold back garbage collection, so a caller that may only read gets no receipts.
    fn may_store(&self) -> Result<()> {
        self.writer()?.require(Role::Append, "store backups")
    }
}

/// A token must not write into another's series. A copy of such a version is kept all the same, in the series of its key.
fn check_series(grant: &Grant, key: &Key, Retention { series, facts, .. }: &mut Retention) -> Result<()> {
    let is_foreign = |series: &mut Series| grant.may_retain(series.as_key()).is_err();
    match series.take_if(is_foreign).filter(|series| facts.origin.is_none() && *series != Series::of(key, facts.kind)) {
        Some(series) => Err(Error::Denied(format!(
            "the series {:?} is reserved, or does not lie under the prefix {:?} of the token {}",
            series.as_str(),
            grant.prefix,
            grant.name
        ))),
        None => Ok(()),
    }
}

#[async_trait]
impl BlockApi for Guard {
    async fn hello(&self) -> Result<GridInfo> {
        self.grant()?;
        self.0.hello().await
    }

    async fn query(&self, addresses: Vec<Address>, intent: QueryIntent) -> Result<Vec<Answer>> {
        self.may_store()?;
        self.0.query(addresses, intent).await
    }

    async fn admit(&self, intent: WriteIntent) -> Result<AdmitOutcome> {
        self.may_store()?;
        self.0.admit(intent).await
    }

    async fn write(&self, blocks: Vec<NewBlock>, pace: Pace) -> Result<Vec<Receipt>> {
        self.may_store()?;
        self.0.write(blocks, pace).await
    }

    async fn renew(&self, receipts: Vec<Receipt>) -> Result<Vec<Receipt>> {
        self.may_store()?;
        self.0.renew(receipts).await
    }

    async fn derive(&self, receipt: Receipt, blocks: Vec<Block>) -> Result<Option<Vec<Receipt>>> {
        self.may_store()?;
        self.0.derive(receipt, blocks).await
    }

    async fn postpone(&self, oldest: Epoch) -> Result<Epoch> {
        self.may_store()?;
        self.0.postpone(oldest).await
    }

    async fn admit_read(&self, intent: ReadIntent) -> Result<AdmitOutcome> {
        self.reader()?;
        self.0.admit_read(intent).await
    }

    async fn reads_are_moving(&self) -> Result<bool> {
        self.reader()?;
        self.0.reads_are_moving().await
    }

    async fn read(&self, addresses: Vec<Address>, reserve: Reserve<'_>) -> Result<Vec<StoredBlock>> {
        self.reader()?;
        self.0.read(addresses, reserve).await
    }

    async fn commit(
        &self,
        blocks: Vec<NewBlock>,
        mut request: RootRequest,
        is_awaited: IsAwaited<'_>,
    ) -> Result<Option<Root>> {
        let grant = self.writer()?;
        if request.displaces_versions()
            && let Err(denied) = grant.may_delete(&request.key)
        {
            self.0.lookout().note_refused_deletion(&request.key).await;
            return Err(denied);
        }
        if request.amendment().is_some() && grant.may_copy(&request.key).is_err() {
            grant.require(Role::Admin, "amend a version")?;
        }
        match request.retention().and_then(|retention| retention.facts.origin.as_ref()) {
            Some(_) => grant.may_copy(&request.key)?,
            None => grant.may_retain(&request.key)?,
        }
        if let Action::Retain(retention) = &mut request.action {
            check_series(grant, &request.key, retention)?;
        }
        self.0.commit(blocks, request, is_awaited).await
    }

    async fn check(&self, tops: Vec<Address>, is_awaited: IsAwaited<'_>) -> Result<()> {
        self.reader()?;
        self.0.check(tops, is_awaited).await
    }

    async fn look_up(&self, key: Key, version: Option<Version>) -> Result<Root> {
        self.reader()?.may_name(key.as_str())?;
        self.0.look_up(key, version).await
    }

    async fn bases(&self, key: Key) -> Result<Vec<Root>> {
        self.reader()?.may_name(key.as_str())?;
        self.0.bases(key).await
    }

    async fn time(&self, key: Key) -> Result<GridTime> {
        self.reader()?;
        self.0.time(key).await
    }

    async fn ticket(&self, key: Key) -> Result<RootTicket> {
        self.may_store()?;
        self.0.ticket(key).await
    }

    async fn void_tickets(&self) -> Result<()> {
        self.grant()?.require(Role::Write, "void tickets")?;
        self.0.void_tickets().await
    }

    async fn list(&self, mut request: ListRequest) -> Result<Listing> {
        let grant = self.reader()?;
        // A listing that is wider than the token's prefix is narrowed to that prefix, and not refused.
        if grant.prefix.starts_with(&request.prefix) {
            request.prefix.clone_from(&grant.prefix);
        }
        grant.may_name(&request.prefix)?;
        self.0.list(request).await
    }

    fn take_leader_calls(&self) -> u64 {
        self.0.take_leader_calls()
    }

    fn link_counts(&self) -> Option<gridvault_api::LinkCounts> {
        None
    }
}

#[async_trait]
impl AdminApi for Guard {
    async fn status(&self) -> Result<Status> {
        self.grant()?.may_watch()?;
        Ok(self.0.status().await?.shown_to(&self.0.grant))
    }

    async fn view(&self) -> Result<Status> {
        self.grant()?.may_watch()?;
        Ok(self.0.view().await?.shown_to(&self.0.grant))
    }

    async fn execute(&self, command: AdminCommand) -> Result<AdminReply> {
        if matches!(
            command,
            AdminCommand::ListDomains
                | AdminCommand::ListJobs
                | AdminCommand::ReadTrail(_)
                | AdminCommand::Sites(SiteCommand::Read)
        ) {
            self.reader()?;
        } else if let AdminCommand::Sites(SiteCommand::NoteSync(_)) = &command {
            // A mark speaks of the keys of every prefix.
            let grant = self.grant()?;
            grant.may_name("")?;
            (grant.role != Role::Copy).then(|| grant.require(Role::DomainAdmin, "note a sync")).transpose()?;
        } else if let AdminCommand::BeginPlain { key, .. } = &command {
            self.writer()?.may_retain(key)?;
        } else if command == AdminCommand::ListLeaders {
            self.grant()?.require(Role::Append, "write blocks")?;
        } else if let AdminCommand::ReportJob(report) = &command {
            self.grant()?.may_retain(&report.key)?;
            report.series.iter().try_for_each(|series| self.grant()?.may_retain(series.as_key()))?;
        } else if command == AdminCommand::ListUsage {
            // The figures cover the keys of every prefix.
            self.reader()?.may_name("")?;
        } else {
            self.grant()?.require(Role::Admin, "administer the grid")?;
        }
        self.0.execute(command).await
    }
}
