//! The block API at one gateway, for tests that are about its answers and not about when they come.

use std::time::{Duration, Instant};

use async_trait::async_trait;
use gridvault_api::{
    AdminApi, AdminCommand, AdminReply, Answer, BlockApi, Error, GridInfo, IsAwaited, Key, ListRequest, Listing,
    NewBlock, Pace, QueryIntent, Reserve, Result, Root, RootRequest, Status, StoredBlock, Version,
};
use gridvault_block::{Address, Block, Epoch, Receipt};
use gridvault_grpc::Remote;

use super::TIMEOUT;

/// Repeats a call that fails as `Unavailable`, which any may on a busy machine (P4). Every other answer is passed on.
///
/// The commands that the second field picks are never answered, as if their supernodes were down.
pub struct Retrying(pub Remote, pub fn(&AdminCommand) -> bool);

async fn repeat<T, F: Future<Output = Result<T>>>(call: impl Fn() -> F) -> Result<T> {
    let started = Instant::now();
    loop {
        match call().await {
            Err(Error::Unavailable(why)) => assert!(started.elapsed() < TIMEOUT, "gave up on a call: {why}"),
            answer => return answer,
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[async_trait]
impl BlockApi for Retrying {
    gridvault_api::plain_calls! {
        admit, admit_read, reads_are_moving, check, time, ticket,
        void_tickets, take_leader_calls, link_counts
    }

    async fn hello(&self) -> Result<GridInfo> {
        repeat(|| self.0.hello()).await
    }

    async fn query(&self, addresses: Vec<Address>, intent: QueryIntent) -> Result<Vec<Answer>> {
        repeat(|| self.0.query(addresses.clone(), intent)).await
    }

    async fn write(&self, blocks: Vec<NewBlock>, pace: Pace) -> Result<Vec<Receipt>> {
        repeat(|| self.0.write(blocks.clone(), pace)).await
    }

    async fn renew(&self, receipts: Vec<Receipt>) -> Result<Vec<Receipt>> {
        repeat(|| self.0.renew(receipts.clone())).await
    }

    async fn derive(&self, receipt: Receipt, blocks: Vec<Block>) -> Result<Option<Vec<Receipt>>> {
        repeat(|| self.0.derive(receipt, blocks.clone())).await
    }

    async fn postpone(&self, oldest: Epoch) -> Result<Epoch> {
        repeat(|| self.0.postpone(oldest)).await
    }

    async fn read(&self, addresses: Vec<Address>, _: Reserve<'_>) -> Result<Vec<StoredBlock>> {
        repeat(|| self.0.read(addresses.clone(), &|_| Ok(()))).await
    }

    async fn commit(&self, blocks: Vec<NewBlock>, mut request: RootRequest, _: IsAwaited<'_>) -> Result<Option<Root>> {
        gridvault_api::write_carried(self, blocks, &mut request).await?;
        repeat(|| self.0.commit(Vec::new(), request.clone(), &|| true)).await
    }

    async fn look_up(&self, key: Key, version: Option<Version>) -> Result<Root> {
        repeat(|| self.0.look_up(key.clone(), version)).await
    }

    async fn bases(&self, key: Key) -> Result<Vec<Root>> {
        repeat(|| self.0.bases(key.clone())).await
    }

    async fn list(&self, request: ListRequest) -> Result<Listing> {
        repeat(|| self.0.list(request.clone())).await
    }
}

#[async_trait]
impl AdminApi for Retrying {
    async fn status(&self) -> Result<Status> {
        repeat(|| self.0.status()).await
    }

    async fn view(&self) -> Result<Status> {
        repeat(|| self.0.view()).await
    }

    async fn execute(&self, command: AdminCommand) -> Result<AdminReply> {
        if self.1(&command) {
            return Err(Error::Unavailable("its supernodes are down".into()));
        }
        repeat(|| self.0.execute(command.clone())).await
    }
}
