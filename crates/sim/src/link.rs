//! A client's connection to one gateway, in place of gRPC.
//!
//! Every call is checked and entered in the transcript at the gateway's end, where it takes the least time and where even
//! a reply that will be lost can be seen.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use gridvault_api::{
    AdminApi, Answer, BlockApi, Error, Gateway, Key, ListRequest, Listing, NewBlock, Order, Pace, Result, Root,
    RootRequest, Status, StoredBlock, Ticket, Version, Welcome,
};
use gridvault_block::{Address, Domain, Epoch, Receipt};
use tokio::time::sleep;

use crate::{
    Check,
    grid::Grid,
    world::{Miss, Process},
};

/// The connection is dropped when three pings in a row go unanswered.
const PING_EVERY: Duration = Duration::from_millis(500);
const PINGS: u32 = 3;

#[derive(Clone)]
pub struct Link {
    pub grid: Arc<Grid>,
    pub client: Arc<Process>,
    pub node: String,
}

impl Link {
    async fn call<T, F>(&self, work: impl FnOnce(Self, Arc<dyn Gateway>) -> F + Clone + Send + 'static) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send,
    {
        let link = self.clone();
        let answer = move || {
            let (process, gateway) = link.grid.gateway(&link.node)?;
            Some((process, async move { work(link, gateway).await }))
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.client.exchange(&self.node, answer.clone()) => outcome,
            () = self.pings_fail() => Err(Miss::Reset),
        };
        self.client.echo(&self.node, answer);
        if let Err(Miss::Silence) = outcome {
            sleep(PING_EVERY * PINGS).await;
        }
        outcome.unwrap_or_else(|_| Err(Error::Unavailable(format!("the connection to {} was lost", self.node))))
    }

    async fn pings_fail(&self) {
        let (wires, client) = (&self.grid.world.wires, &self.client.name);
        let mut missed = 0;
        while missed < PINGS {
            sleep(PING_EVERY).await;
            let cut = wires.is_cut(client, &self.node) || wires.is_cut(&self.node, client);
            missed = if cut || !self.grid.process(&self.node).is_running() { missed + 1 } else { 0 };
        }
    }

    fn expect(&self, check: Check) {
        if let Err(reason) = check {
            self.grid.world.fail(format!("{reason}, at {}", self.node));
        }
    }

    /// P4: a sound request fails only in a way that a retry can cure, or because its `oldest` epoch has truly passed.
    fn judge<T>(&self, call: &str, oldest: Option<Epoch>, outcome: Result<T>) -> Result<T> {
        self.grid.world.trace((call, outcome.is_ok()));
        let Err(error) = &outcome else { return outcome };
        tracing::debug!("{call} for {}: {error}", self.client.name);
        let fair = match error {
            Error::Unavailable(_) | Error::Overloaded | Error::Full => true,
            Error::Expired => oldest.is_some_and(|oldest| !self.grid.epoch().honours(oldest)),
            Error::Lost(_) | Error::NotFound(_) => self.grid.transcript.is_beyond_the_promise(),
            Error::Invalid(_) | Error::Denied(_) | Error::Conflict => false,
        };
        self.expect(if fair { Ok(()) } else { Err(format!("P4: {call} failed for good: {error:?}")) });
        outcome
    }
}

#[async_trait]
impl BlockApi for Link {
    async fn hello(&self) -> Result<Welcome> {
        self.call(|link, gateway| async move { link.judge("hello", None, gateway.hello().await) }).await
    }

    async fn query(&self, addresses: Vec<Address>) -> Result<Vec<Option<Receipt>>> {
        self.call(|link, gateway| async move { link.judge("query", None, gateway.query(addresses).await) }).await
    }

    async fn announce(&self, addresses: Vec<Address>) -> Result<Vec<Answer>> {
        self.call(|link, gateway| async move { link.judge("query", None, gateway.announce(addresses).await) }).await
    }

    async fn write(&self, blocks: Vec<NewBlock>, pace: Pace) -> Result<Vec<Receipt>> {
        self.grid.transcript.blocks_sent(&blocks);
        let oldest = blocks.iter().flat_map(|block| &block.children).map(|child| child.epoch).min();
        self.call(move |link, gateway| async move { link.judge("write", oldest, gateway.write(blocks, pace).await) })
            .await
    }

    async fn renew(&self, receipts: Vec<Receipt>) -> Result<Vec<Receipt>> {
        let oldest = receipts.iter().map(|receipt| receipt.epoch).min();
        self.call(move |link, gateway| async move { link.judge("renew", oldest, gateway.renew(receipts).await) }).await
    }

    async fn postpone(&self, oldest: Epoch) -> Result<Epoch> {
        self.call(move |link, gateway| async move { link.judge("postpone", None, gateway.postpone(oldest).await) })
            .await
    }

    /// Whether a block may be missing depends on the root that it is read for, so that is for the reader to judge.
    async fn read(&self, addresses: Vec<Address>) -> Result<Vec<StoredBlock>> {
        self.call(|link, gateway| async move {
            let blocks = gateway.read(addresses.clone()).await?;
            for (block, address) in blocks.iter().zip(addresses) {
                let verified = block.clone().verify(Domain::SHARED, address);
                link.expect(verified.map(drop).map_err(|bad| format!("P1: a read returned wrong bytes: {bad}")));
            }
            Ok(blocks)
        })
        .await
    }

    async fn write_root(&self, request: RootRequest) -> Result<Option<Root>> {
        let oldest = request.retain.iter().map(|retention| retention.receipt.epoch).chain([request.epoch]).min();
        self.call(move |link, gateway| async move {
            link.grid.transcript.root_asked(&request);
            let root = link.judge("write_root", oldest, gateway.write_root(request.clone()).await)?;
            link.expect(link.grid.transcript.root_acknowledged(&request, root.as_ref()));
            Ok(root)
        })
        .await
    }

    async fn look_up(&self, key: Key, version: Option<Version>) -> Result<Root> {
        self.call(move |link, gateway| async move {
            let began = link.grid.transcript.tick();
            let outcome = gateway.look_up(key.clone(), version).await;
            if !matches!(outcome, Ok(_) | Err(Error::NotFound(_))) {
                return link.judge("look_up", None, outcome);
            }
            link.expect(link.grid.transcript.looked_up(began, &key, version, outcome.as_ref().ok()));
            outcome
        })
        .await
    }

    async fn list(&self, request: ListRequest) -> Result<Listing> {
        let everything = request == ListRequest { all_versions: true, limit: request.limit, ..ListRequest::default() };
        self.call(move |link, gateway| async move {
            let began = link.grid.transcript.tick();
            let listing = link.judge("list", None, gateway.list(request).await)?;
            if everything && !listing.more {
                link.expect(link.grid.transcript.listed(began, &listing.roots));
            }
            Ok(listing)
        })
        .await
    }
}

#[async_trait]
impl AdminApi for Link {
    async fn status(&self) -> Result<Status> {
        self.call(|_, gateway| async move { gateway.status().await }).await
    }

    async fn view(&self) -> Result<Status> {
        self.call(|link, gateway| async move {
            let status = link.judge("status", None, gateway.view().await)?;
            link.expect(if status.collection.audit_failed { Err("P3: an audit failed".into()) } else { Ok(()) });
            Ok(status)
        })
        .await
    }

    async fn order(&self, order: Order) -> Result<Ticket> {
        self.call(|_, gateway| async move { gateway.order(order).await }).await
    }
}
