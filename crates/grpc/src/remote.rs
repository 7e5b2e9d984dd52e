//! The gRPC client: implements the API's traits by calling a remote gateway.

use std::{
    error::Error as _,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use async_trait::async_trait;
use gridvault_api::{
    AdminApi, AdminCommand, AdminReply, AdmitOutcome, Answer, BlockApi, Error, GridInfo, GridTime, IsAwaited, Key,
    LinkCounts, ListRequest, Listing, NewBlock, Pace, QueryIntent, ReadIntent, Result, Root, RootRequest, RootTicket,
    Status, StoredBlock, Version, WriteIntent,
};
use gridvault_block::{Address, Block, Child, Epoch, Receipt};
use hyper::{Uri, http::uri::Authority};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    ClientCredentials, MAX_REPLY_BYTES, Traffic,
    bulk::{self, InPieces},
    connection::Connection,
    convert::{Wire, from_document, to_document},
    errors::{from_status, unreachable},
    postponing::Postponing,
    proto::{self, blocks_client::BlocksClient, operator_client::OperatorClient, postpone_request::Span},
};

/// A gateway in another process, reached over one connection that is made when it is needed.
///
/// If the gateway dies, freezes or is cut off, calls fail with [`Error::Unavailable`] within about 1.5 s. That takes
/// longer on a slow link that has lately had gaps of its own.
pub struct Remote {
    endpoint: String,
    origin: Uri,
    credentials: ClientCredentials,
    traffic: Arc<Traffic>,
    congested_bytes: Arc<AtomicU64>,
    broken_calls: AtomicU64,
    withdrawals: Postponing,
    /// The epoch of each postponement that is on its way.
    postponing: Mutex<Vec<Epoch>>,
    /// The latest attempt to connect. Calls that are made while it is in progress share its outcome.
    attempt: Mutex<Arc<OnceCell<Result<Connection>>>>,
}

/// Arranges for a postponement to be withdrawn, however its call ends, unless another backup's call is still on its way.
struct Withdrawal<'a> {
    remote: &'a Remote,
    blocks: BlocksClient<Connection>,
    oldest: Epoch,
}

impl<'a> Withdrawal<'a> {
    fn new(remote: &'a Remote, blocks: BlocksClient<Connection>, oldest: Epoch) -> Self {
        let mut postponing = remote.postponing.lock();
        postponing.push(oldest);
        remote.withdrawals.cancel(oldest);
        Self { remote, blocks, oldest }
    }
}

impl Drop for Withdrawal<'_> {
    fn drop(&mut self) {
        let mut postponing = self.remote.postponing.lock();
        if let Some(own) = postponing.iter().position(|oldest| *oldest == self.oldest) {
            postponing.swap_remove(own);
        }
        if postponing.contains(&self.oldest) {
            return;
        }
        let mut blocks = self.blocks.clone();
        let request = proto::PostponeRequest { oldest: self.oldest.0, span: Span::Withdrawn.into() };
        self.remote.withdrawals.withdraw_soon(self.oldest, async move { drop(blocks.postpone(request).await) });
    }
}

impl Remote {
    /// `endpoint` is `host:port`.
    pub fn new(endpoint: &str, credentials: &ClientCredentials, traffic: Arc<Traffic>) -> Result<Self> {
        let origin = (endpoint.parse::<Authority>().ok().filter(|authority| authority.port().is_some()))
            .and_then(|authority| Uri::builder().scheme("http").authority(authority).path_and_query("/").build().ok())
            .ok_or_else(|| Error::Invalid(format!("a gateway is given as host:port, not as {endpoint:?}")))?;
        Ok(Self {
            endpoint: endpoint.into(),
            origin,
            credentials: credentials.clone(),
            traffic,
            congested_bytes: Arc::default(),
            broken_calls: AtomicU64::new(0),
            withdrawals: Postponing::default(),
            postponing: Mutex::default(),
            attempt: Mutex::default(),
        })
    }

    async fn connection(&self) -> Result<Connection> {
        let attempt = {
            let mut attempt = self.attempt.lock();
            if attempt.get().is_some_and(|outcome| outcome.as_ref().map_or(true, Connection::is_closed)) {
                *attempt = Arc::default();
            }
            attempt.clone()
        };
        attempt.get_or_init(|| self.open()).await.clone()
    }

    async fn open(&self) -> Result<Connection> {
        let (endpoint, origin, credentials) = (self.endpoint.clone(), self.origin.clone(), self.credentials.clone());
        let (traffic, congested_bytes) = (self.traffic.clone(), self.congested_bytes.clone());
        let opening = async move { Connection::open(&endpoint, origin, &credentials, traffic, &congested_bytes).await };
        let Some(runtime) = bulk::runtime_for(&self.traffic) else { return opening.await };
        AbortOnDropHandle::new(runtime.spawn(opening)).await.map_err(|ended| unreachable(&self.endpoint, ended))?
    }

    async fn blocks(&self) -> Result<BlocksClient<Connection>> {
        let client = BlocksClient::with_origin(self.connection().await?, self.origin.clone());
        Ok(client.max_decoding_message_size(MAX_REPLY_BYTES))
    }

    async fn operator(&self) -> Result<OperatorClient<Connection>> {
        let client = OperatorClient::with_origin(self.connection().await?, self.origin.clone());
        Ok(client.max_decoding_message_size(MAX_REPLY_BYTES))
    }

    fn reply<T>(&self, outcome: Result<tonic::Response<T>, tonic::Status>) -> Result<T> {
        if outcome.as_ref().is_err_and(|status| status.source().is_some()) {
            self.broken_calls.fetch_add(1, Relaxed);
        }
        outcome.map(tonic::Response::into_inner).map_err(|status| from_status(status, &self.endpoint))
    }
}

fn admit_outcome(reply: proto::AdmitReply) -> AdmitOutcome {
    match reply.turn() {
        proto::admit_reply::Turn::Granted => AdmitOutcome::Granted,
        proto::admit_reply::Turn::Queued => AdmitOutcome::Queued,
        proto::admit_reply::Turn::Stalled => AdmitOutcome::Stalled,
    }
}

#[async_trait]
impl BlockApi for Remote {
    async fn hello(&self) -> Result<GridInfo> {
        Wire::decode(self.reply(self.blocks().await?.hello(proto::HelloRequest { knows_secrets: true }).await)?)
    }

    async fn query(&self, addresses: Vec<Address>, intent: QueryIntent) -> Result<Vec<Answer>> {
        let (will_write, is_probe) = (intent == QueryIntent::Announce, intent == QueryIntent::Probe);
        let request = proto::QueryRequest { addresses: addresses.encode(), will_write, is_probe };
        let decode = |proto::query_reply::Answer { receipt, expected, stalled }| {
            let absent = match (stalled, expected) {
                (true, _) => Answer::Stalled,
                (false, true) => Answer::Expected,
                (false, false) => Answer::Missing,
            };
            Ok(Option::decode(receipt)?.map_or(absent, Answer::Stored))
        };
        self.reply(self.blocks().await?.query(request).await)?.answers.into_iter().map(decode).collect()
    }

    async fn admit(&self, WriteIntent { stream, addresses, cost }: WriteIntent) -> Result<AdmitOutcome> {
        let request = proto::AdmitRequest { stream, addresses: addresses.encode(), cost: cost as u32 };
        self.reply(self.blocks().await?.admit(request).await).map(admit_outcome)
    }

    async fn write(&self, blocks: Vec<NewBlock>, pace: Pace) -> Result<Vec<Receipt>> {
        let mut request = tonic::Request::new(proto::WriteRequest::default());
        request
            .extensions_mut()
            .insert(InPieces(proto::WriteRequest { blocks: blocks.encode(), bulk: pace == Pace::Bulk }));
        Wire::decode(self.reply(self.blocks().await?.write(request).await)?.receipts)
    }

    async fn renew(&self, receipts: Vec<Receipt>) -> Result<Vec<Receipt>> {
        let request = proto::RenewRequest { receipts: receipts.encode() };
        Wire::decode(self.reply(self.blocks().await?.renew(request).await)?.receipts)
    }

    async fn derive(&self, receipt: Receipt, blocks: Vec<Block>) -> Result<Option<Vec<Receipt>>> {
        let children: Vec<_> = blocks.iter().flat_map(|block| block.children.iter().copied()).collect();
        let request = proto::DeriveRequest { receipt: Some(receipt.encode()), blocks: blocks.encode() };
        let reply = self.reply(self.blocks().await?.derive(request).await)?;
        if reply.declined {
            return Ok(None);
        }
        let (macs, rest) = reply.macs.as_chunks();
        if macs.len() != children.len() || !rest.is_empty() {
            return Err(Error::Invalid("the gateway did not derive one receipt for each child".into()));
        }
        let derived = |(Child { address, subtree }, &mac)| Receipt { address, subtree, mac, ..receipt };
        Ok(Some(children.into_iter().zip(macs).map(derived).collect()))
    }

    async fn postpone(&self, oldest: Epoch) -> Result<Epoch> {
        let mut blocks = self.blocks().await?;
        let _withdrawal = Withdrawal::new(self, blocks.clone(), oldest);
        let request = proto::PostponeRequest { oldest: oldest.0, span: Span::UntilWithdrawn.into() };
        Ok(Epoch(self.reply(blocks.postpone(request).await)?.epoch))
    }

    async fn admit_read(&self, ReadIntent { stream, first, blocks }: ReadIntent) -> Result<AdmitOutcome> {
        let request = proto::AdmitReadRequest { stream, first: first.encode(), blocks: blocks as u32 };
        self.reply(self.blocks().await?.admit_read(request).await).map(admit_outcome)
    }

    async fn reads_are_moving(&self) -> Result<bool> {
        Ok(self.reply(self.blocks().await?.reads_are_moving(proto::ReadsAreMovingRequest {}).await)?.moving)
    }

    /// The gateway bounds its own memory.
    async fn read(&self, addresses: Vec<Address>, _: gridvault_api::Reserve<'_>) -> Result<Vec<StoredBlock>> {
        let request = proto::ReadRequest { addresses: addresses.encode(), reads_packed: true };
        Wire::decode(self.reply(self.blocks().await?.read(request).await)?.blocks)
    }

    /// The gateway sees for itself when its client hangs up. `Commit` takes the right to store, and `WriteRoot` need not.
    async fn commit(
        &self,
        blocks: Vec<NewBlock>,
        root: RootRequest,
        _is_awaited: IsAwaited<'_>,
    ) -> Result<Option<Root>> {
        if blocks.is_empty() {
            return Wire::decode(self.reply(self.blocks().await?.write_root(root.encode()).await)?.root);
        }
        let request = proto::CommitRequest { blocks: blocks.encode(), root: Some(root.encode()) };
        Wire::decode(self.reply(self.blocks().await?.commit(request).await)?.root)
    }

    async fn check(&self, tops: Vec<Address>, _is_awaited: IsAwaited<'_>) -> Result<()> {
        self.reply(self.blocks().await?.check(proto::CheckRequest { tops: tops.encode() }).await).map(drop)
    }

    async fn look_up(&self, key: Key, version: Option<Version>) -> Result<Root> {
        let request = proto::LookUpRequest { key: key.to_string(), version: version.map(|version| version.0) };
        Wire::decode(self.reply(self.blocks().await?.look_up(request).await)?)
    }

    async fn bases(&self, key: Key) -> Result<Vec<Root>> {
        let request = proto::BasesRequest { key: key.to_string() };
        let reply = self.reply(self.blocks().await?.bases(request).await)?;
        Wire::decode(Vec::from_iter(reply.unfinished.into_iter().chain(reply.roots)))
    }

    async fn time(&self, key: Key) -> Result<GridTime> {
        Wire::decode(self.reply(self.blocks().await?.time(proto::TimeRequest { key: key.to_string() }).await)?)
    }

    async fn ticket(&self, key: Key) -> Result<RootTicket> {
        let reply = self.reply(self.blocks().await?.ticket(proto::TicketRequest { key: key.to_string() }).await)?;
        Ok(RootTicket(reply.ticket))
    }

    async fn void_tickets(&self) -> Result<()> {
        self.reply(self.blocks().await?.void_tickets(proto::VoidTicketsRequest {}).await).map(drop)
    }

    async fn list(&self, request: ListRequest) -> Result<Listing> {
        Wire::decode(self.reply(self.blocks().await?.list(request.encode()).await)?)
    }

    fn link_counts(&self) -> Option<LinkCounts> {
        let (congested_bytes, broken_calls) = (self.congested_bytes.load(Relaxed), self.broken_calls.load(Relaxed));
        Some(LinkCounts { congested_bytes, broken_calls })
    }

    fn take_leader_calls(&self) -> u64 {
        0
    }
}

#[async_trait]
impl AdminApi for Remote {
    async fn status(&self) -> Result<Status> {
        from_document(&self.reply(self.operator().await?.status(proto::StatusRequest {}).await)?)
    }

    async fn view(&self) -> Result<Status> {
        from_document(&self.reply(self.operator().await?.view(proto::StatusRequest {}).await)?)
    }

    async fn execute(&self, command: AdminCommand) -> Result<AdminReply> {
        from_document(&self.reply(self.operator().await?.execute(to_document(&command)?).await)?)
    }
}
