//! A gateway that records all that passes through it, so the client library's calls are judged like our own.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use gridvault_api::{
    AdminApi, AdminCommand, AdminReply, AdmitOutcome, Answer, BlockApi, Error, Grant, GridInfo, IsAwaited, Key,
    ListRequest, Listing, NewBlock, Pace, QueryIntent, ReadIntent, Reserve, Result, Root, RootRequest, Status,
    StoredBlock, Version, WriteIntent,
};
use gridvault_block::{Address, Block, Epoch, Home, Receipt, Salt};
use gridvault_grpc::Remote;

use crate::record::{Event, Held, Id, Locks, Recorder, Sent, SentRoot, Time, now};

/// A gateway is meant to give up "after a few seconds".
const CALL_LIMIT: Duration = Duration::from_secs(10);

pub struct Tap {
    pub remote: Arc<Remote>,
    pub recorder: Arc<Recorder>,
    pub client: String,
    pub endpoint: String,
    pub salt: Salt,
    pub grant: Arc<Grant>,
}

/// Records a call even if its caller walks away, since it may still take effect.
struct Call<'a, T, F: FnOnce(Result<&T>) -> Event> {
    tap: &'a Tap,
    start: Time,
    describe: Option<F>,
    answer: std::marker::PhantomData<fn(&T)>,
}

impl<T, F: FnOnce(Result<&T>) -> Event> Call<'_, T, F> {
    fn finish(&mut self, answer: Result<&T>) {
        if let Some(describe) = self.describe.take() {
            self.tap.recorder.add(self.start, &self.tap.client, &self.tap.endpoint, describe(answer));
        }
    }
}

impl<T, F: FnOnce(Result<&T>) -> Event> Drop for Call<'_, T, F> {
    fn drop(&mut self) {
        self.finish(Err(Error::Unavailable("abandoned by the caller".into())));
    }
}

pub async fn limited<T>(call: impl Future<Output = Result<T>>) -> Result<T> {
    let answer = tokio::time::timeout(CALL_LIMIT, call).await;
    answer.unwrap_or_else(|_| Err(Error::Unavailable(format!("no answer in {CALL_LIMIT:?}"))))
}

impl Tap {
    async fn record<T>(
        &self,
        call: impl Future<Output = Result<T>>,
        describe: impl FnOnce(Result<&T>) -> Event,
    ) -> Result<T> {
        let mut open = Call { tap: self, start: now(), describe: Some(describe), answer: std::marker::PhantomData };
        let answer = limited(call).await;
        open.finish(answer.as_ref().map_err(Error::clone));
        answer
    }

    /// The address that the block would have at `home`.
    fn hash(&self, block: &StoredBlock, home: Home) -> Id {
        let data = block.compressed.decompress();
        data.map_or(Id(0), |data| {
            Address::of_decoded(block.compressed.codec, self.salt, &block.children, &data).at(home).into()
        })
    }
}

fn ids(addresses: &[Address]) -> Vec<Id> {
    addresses.iter().map(|&address| address.into()).collect()
}

fn held(receipts: &[Receipt]) -> Vec<Held> {
    receipts.iter().map(Held::from).collect()
}

#[async_trait]
impl BlockApi for Tap {
    gridvault_api::plain_calls! {
        check, time, ticket, void_tickets, take_leader_calls
    }

    fn link_counts(&self) -> Option<gridvault_api::LinkCounts> {
        self.remote.link_counts()
    }

    async fn hello(&self) -> Result<GridInfo> {
        self.record(self.remote.hello(), |answer| Event::Epoch { answer: answer.map(|grid_info| grid_info.epoch.0) })
            .await
    }

    /// `Expected` and `Stalled` claim nothing, and so are recorded like a miss.
    async fn query(&self, addresses: Vec<Address>, intent: QueryIntent) -> Result<Vec<Answer>> {
        let ids = ids(&addresses);
        self.record(self.remote.query(addresses, intent), |answer| Event::Query {
            ids,
            answer: answer.map(|hits| hits.iter().map(|hit| hit.receipt().map(Held::from)).collect()),
        })
        .await
    }

    async fn admit(&self, intent: WriteIntent) -> Result<AdmitOutcome> {
        let first = intent.addresses.first().map(|&address| address.into());
        self.record(self.remote.admit(intent), |answer| Event::Admit { first, answer: answer.copied() }).await
    }

    async fn write(&self, new: Vec<NewBlock>, pace: Pace) -> Result<Vec<Receipt>> {
        let blocks = new.iter().map(|block| Sent { id: block.address.into(), children: held(&block.children) });
        let blocks = blocks.collect();
        let bytes = new.iter().map(|block| u64::from(block.compressed.data_bytes)).sum();
        self.record(self.remote.write(new, pace), |answer| Event::Write {
            blocks,
            bytes,
            answer: answer.map(|r| held(r)),
        })
        .await
    }

    async fn renew(&self, old: Vec<Receipt>) -> Result<Vec<Receipt>> {
        let receipts = held(&old);
        self.record(self.remote.renew(old), |answer| Event::Renew { receipts, answer: answer.map(|r| held(r)) }).await
    }

    async fn derive(&self, receipt: Receipt, blocks: Vec<Block>) -> Result<Option<Vec<Receipt>>> {
        let children = blocks.iter().flat_map(|block| &block.children).map(|child| child.address.into()).collect();
        self.record(self.remote.derive(receipt, blocks), |answer| Event::Derive {
            receipt: (&receipt).into(),
            children,
            answer: answer.map(|derived| derived.as_deref().map(held)),
        })
        .await
    }

    async fn postpone(&self, oldest: Epoch) -> Result<Epoch> {
        self.record(self.remote.postpone(oldest), |answer| Event::Epoch { answer: answer.map(|epoch| epoch.0) }).await
    }

    async fn admit_read(&self, intent: ReadIntent) -> Result<AdmitOutcome> {
        let first = intent.first.into();
        self.record(self.remote.admit_read(intent), |answer| Event::AdmitRead { first, answer: answer.copied() }).await
    }

    async fn reads_are_moving(&self) -> Result<bool> {
        limited(self.remote.reads_are_moving()).await
    }

    async fn read(&self, addresses: Vec<Address>, _: Reserve<'_>) -> Result<Vec<StoredBlock>> {
        let ids = ids(&addresses);
        // A block that was not asked for is recorded too, so that the checker sees it.
        let homes =
            Vec::from_iter(addresses.iter().map(Address::home)).into_iter().chain(std::iter::repeat(Home::default()));
        self.record(self.remote.read(addresses, &|_| Ok(())), |answer| Event::Read {
            ids,
            bytes: answer.iter().flat_map(|blocks| *blocks).map(|block| u64::from(block.compressed.data_bytes)).sum(),
            answer: answer.map(|blocks| blocks.iter().zip(homes).map(|(block, home)| self.hash(block, home)).collect()),
        })
        .await
    }

    async fn commit(&self, blocks: Vec<NewBlock>, mut sent: RootRequest, _: IsAwaited<'_>) -> Result<Option<Root>> {
        gridvault_api::write_carried(self, blocks, &mut sent).await?;
        let retain = sent.retention();
        let request = SentRoot {
            id: Id::of(&sent.id.0),
            epoch: sent.epoch.0,
            key: sent.key.to_string(),
            retain: retain.map(|retain| ((&retain.receipt).into(), String::from_utf8_lossy(&retain.metadata).into())),
            delete: sent.deletion(),
            only_if: sent.only_if,
            locks: match sent.action {
                gridvault_api::Action::Lock { version, .. } => Some(Locks::Old(version)),
                _ => sent.lock().map(|_| Locks::New),
            },
        };
        self.record(self.remote.commit(Vec::new(), sent, &|| true), |answer| Event::WriteRoot {
            request,
            answer: answer.map(|root| root.as_ref().map(Into::into)),
        })
        .await
    }

    async fn look_up(&self, asked: Key, version: Option<Version>) -> Result<Root> {
        let key = asked.to_string();
        self.record(self.remote.look_up(asked, version), |answer| Event::LookUp {
            key,
            version,
            answer: answer.map(Into::into),
        })
        .await
    }

    async fn bases(&self, asked: Key) -> Result<Vec<Root>> {
        let key = asked.to_string();
        self.record(self.remote.bases(asked), |answer| Event::Bases {
            key,
            prefix: self.grant.prefix.clone(),
            domain: self.grant.domain,
            answer: answer.map(|roots| roots.iter().map(|root| (root.into(), root.domain)).collect()),
        })
        .await
    }

    /// Recorded by the caller, which has all the pages.
    async fn list(&self, request: ListRequest) -> Result<Listing> {
        limited(self.remote.list(request)).await
    }
}

#[async_trait]
impl AdminApi for Tap {
    async fn status(&self) -> Result<Status> {
        self.record(self.remote.status(), |answer| Event::Status { answer: answer.map(Into::into) }).await
    }

    async fn execute(&self, command: AdminCommand) -> Result<AdminReply> {
        self.record(self.remote.execute(command.clone()), |answer| Event::AdminCommand {
            command,
            answer: answer.map(drop),
        })
        .await
    }
}
