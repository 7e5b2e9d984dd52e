//! A link whose calls pass through the network, its faults and the guard, but not through the transcript, which knows only
//! one grid's blocks and versions.

use std::sync::Arc;

use async_trait::async_trait;
use futures::future::BoxFuture;
use gridvault_api::{
    AdminApi, AdminCommand, AdminReply, AdmitOutcome, Answer, BlockApi, GridInfo, GridTime, IsAwaited, Key,
    ListRequest, Listing, NewBlock, Pace, QueryIntent, ReadIntent, Reserve, Result, Root, RootRequest, Status,
    StoredBlock, Version, WriteIntent,
};
use gridvault_block::{Address, Block, Epoch, Receipt};

use crate::link::Link;

/// Is shown each page of a listing before the client is.
pub type PageHook = Arc<dyn Fn(&Listing) -> BoxFuture<'static, ()> + Send + Sync>;

/// With a hook, each page of several keys has one root.
pub(super) struct Unchecked(pub Link, pub Option<PageHook>);

macro_rules! forward {
    ($link:expr, $call:ident($($argument:expr),*)) => {
        $link.0.call_unchecked(move |_, gateway| async move { gateway.$call($($argument),*).await }).await
    };
}

#[async_trait]
impl BlockApi for Unchecked {
    gridvault_api::plain_calls! {
        reads_are_moving, ticket, void_tickets, take_leader_calls,
        link_counts
    }

    async fn hello(&self) -> Result<GridInfo> {
        forward!(self, hello())
    }

    async fn query(&self, addresses: Vec<Address>, intent: QueryIntent) -> Result<Vec<Answer>> {
        forward!(self, query(addresses, intent))
    }

    async fn admit(&self, intent: WriteIntent) -> Result<AdmitOutcome> {
        forward!(self, admit(intent))
    }

    async fn write(&self, blocks: Vec<NewBlock>, pace: Pace) -> Result<Vec<Receipt>> {
        forward!(self, write(blocks, pace))
    }

    async fn renew(&self, receipts: Vec<Receipt>) -> Result<Vec<Receipt>> {
        forward!(self, renew(receipts))
    }

    async fn derive(&self, receipt: Receipt, blocks: Vec<Block>) -> Result<Option<Vec<Receipt>>> {
        forward!(self, derive(receipt, blocks))
    }

    async fn postpone(&self, oldest: Epoch) -> Result<Epoch> {
        forward!(self, postpone(oldest))
    }

    async fn admit_read(&self, intent: ReadIntent) -> Result<AdmitOutcome> {
        forward!(self, admit_read(intent))
    }

    async fn read(&self, addresses: Vec<Address>, _: Reserve<'_>) -> Result<Vec<StoredBlock>> {
        forward!(self, read(addresses, &|_| Ok(())))
    }

    async fn commit(&self, blocks: Vec<NewBlock>, mut request: RootRequest, _: IsAwaited<'_>) -> Result<Option<Root>> {
        gridvault_api::write_carried(self, blocks, &mut request).await?;
        forward!(self, commit(Vec::new(), request, &|| true))
    }

    async fn check(&self, tops: Vec<Address>, _: IsAwaited<'_>) -> Result<()> {
        forward!(self, check(tops, &|| true))
    }

    async fn look_up(&self, key: Key, version: Option<Version>) -> Result<Root> {
        forward!(self, look_up(key, version))
    }

    async fn bases(&self, key: Key) -> Result<Vec<Root>> {
        forward!(self, bases(key))
    }

    async fn time(&self, key: Key) -> Result<GridTime> {
        forward!(self, time(key))
    }

    async fn list(&self, request: ListRequest) -> Result<Listing> {
        let Some(hook) = self.1.as_ref().filter(|_| !request.for_one_key) else { return forward!(self, list(request)) };
        let request = ListRequest { limit: 1, ..request };
        let page = forward!(self, list(request))?;
        hook(&page).await;
        Ok(page)
    }
}

#[async_trait]
impl AdminApi for Unchecked {
    async fn status(&self) -> Result<Status> {
        forward!(self, status())
    }

    async fn execute(&self, command: AdminCommand) -> Result<AdminReply> {
        forward!(self, execute(command))
    }
}
