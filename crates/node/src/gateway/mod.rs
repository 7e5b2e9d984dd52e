//! The public API, as every node serves it. It keeps nothing that a client would miss on moving to another.
//!
//! This is where hostile input ends: limits and receipts are checked here, and nodes trust each other from here on.

mod admin;
mod admin_commands;
mod guard;
mod list;
mod postponements;
mod reach;
mod read;
mod retries;
mod roots;
mod route;
mod scatter;
mod status_poll;

use std::sync::Arc;

use async_trait::async_trait;
use gridvault_api::{
    Answer, BlockApi, Error, Grant, GridInfo, Key, ListRequest, Listing, MAX_ADDRESSES, MAX_DECOMPRESSED_BYTES,
    MAX_WRITE_BYTES, NewBlock, Pace, Reserve, Result, Root, RootRequest, StoredBlock, TokenKey, Version,
};
use gridvault_block::{Address, BadBlock, Epoch, MAX_DATA_BYTES, Receipt, Subtree};
use gridvault_platform::Host;
use gridvault_protocol::{
    manifest::Shape,
    map::{Map, Membership},
};
use gridvault_wire::leader::{Announce, Query, Renew, Upload, Write};

pub use self::{guard::NodeGate, postponements::Postponements, status_poll::bear_witness};
use crate::{
    coordinator_link::CoordinatorLink, gather::BlockReader, local_map::LocalMap, meter::Meter, relay::Relay, rpc::Rpc,
    write_throttle::WriteThrottle,
};

/// A client is told of at most this many other gateways.
const GATEWAYS_NAMED: usize = 32;

pub struct Gateway {
    pub host: Arc<dyn Host>,
    pub map: Arc<LocalMap>,
    pub coordinators: Arc<CoordinatorLink>,
    pub rpc: Arc<Rpc>,
    pub block_reader: Arc<BlockReader>,
    pub meter: Arc<Meter>,
    pub write_throttle: Arc<WriteThrottle>,
    pub relay: Arc<Relay>,
    pub postponements: Arc<Postponements>,
    /// Of the caller that this gateway serves. `guard.rs` has checked each call against it.
    pub grant: Arc<Grant>,
    pub token_key: Option<TokenKey>,
}

impl Gateway {
    /// Begins a call that may hand out receipts, which the grid should give the caller time to renew.
    fn begin(&self, items: usize) -> Result<Arc<Map>> {
        check_count(items)?;
        let map = self.map.current()?;
        self.postponements.note(map.collection.epoch);
        Ok(map)
    }

    /// R1: a receipt is the only proof that a block's whole subtree is stored.
    fn check_receipt(&self, map: &Map, receipt: &Receipt) -> Result<()> {
        match map.receipt_key.issued(receipt, self.grant.domain) {
            true => Ok(()),
            false => Err(Error::Invalid(format!("the receipt for {} was not issued by this grid", receipt.address))),
        }
    }

    fn upload(&self, map: &Map, NewBlock { address, children, compressed, origin }: NewBlock) -> Result<Upload> {
        let largest = compressed.bytes.len().max(compressed.data_bytes as usize);
        if largest > MAX_DATA_BYTES {
            return Err(BadBlock::TooLarge(largest).into());
        }
        let subtree = Subtree::of(compressed.data_bytes as usize, &children)?;
        children.iter().try_for_each(|receipt| self.check_receipt(map, receipt))?;
        let oldest_receipt = children.iter().map(|receipt| receipt.epoch).min();
        let children = (!children.is_empty()).then(|| children.iter().map(|receipt| receipt.address).collect());
        Ok(Upload {
            address,
            shape: Shape { domain: self.grant.domain, subtree, children },
            oldest_receipt,
            compressed,
            origin,
        })
    }

    fn postpone_for<'a>(&self, receipts: impl IntoIterator<Item = &'a Receipt>) {
        if let Some(oldest) = receipts.into_iter().map(|receipt| receipt.epoch).min() {
            self.postponements.note(oldest);
        }
    }
}

fn check_count(items: usize) -> Result<()> {
    match items {
        ..=MAX_ADDRESSES => Ok(()),
        _ => Err(Error::Invalid(format!("a request for {items} blocks is over the limit of {MAX_ADDRESSES}"))),
    }
}

#[async_trait]
impl BlockApi for Gateway {
    async fn hello(&self) -> Result<GridInfo> {
        let map = self.begin(0)?;
        let active: Vec<_> = map.nodes.values().filter(|member| member.membership == Membership::Active).collect();
        let from = self.host.random() as usize % active.len().max(1);
        // From all over the grid: nodes that joined together are often in one rack.
        let count = active.len().min(GATEWAYS_NAMED);
        let named = (0..count).map(|step| active[(from + step * active.len() / count) % active.len()]);
        let gateways = named.map(|member| member.info.gateway_endpoint.clone()).collect();
        Ok(GridInfo { domain: self.grant.domain, epoch: map.collection.epoch, gateways })
    }

    async fn query(&self, addresses: Vec<Address>) -> Result<Vec<Option<Receipt>>> {
        self.begin(addresses.len())?;
        let timing = self.meter.begin(|served| &mut served.queries);
        let query = |leader, addresses| Query { leader, domain: self.grant.domain, addresses };
        let receipts = self.scatter(&addresses, |address| *address, query).await?;
        self.postpone_for(receipts.iter().flatten());
        timing.succeeded(receipts.iter().flatten().map(|receipt| receipt.subtree.bytes));
        Ok(receipts)
    }

    async fn announce(&self, addresses: Vec<Address>) -> Result<Vec<Answer>> {
        self.begin(addresses.len())?;
        let timing = self.meter.begin(|served| &mut served.queries);
        let announce = |leader, addresses| Announce(Query { leader, domain: self.grant.domain, addresses });
        let answers = self.scatter(&addresses, |address| *address, announce).await?;
        self.postpone_for(answers.iter().filter_map(Answer::receipt));
        timing.succeeded(answers.iter().filter_map(Answer::receipt).map(|receipt| receipt.subtree.bytes));
        Ok(answers)
    }

    async fn write(&self, blocks: Vec<NewBlock>, pace: Pace) -> Result<Vec<Receipt>> {
        let map = self.begin(blocks.len())?;
        let weight: usize = blocks.iter().map(NewBlock::weight).sum();
        if weight > MAX_WRITE_BYTES {
            return Err(Error::Invalid(format!("a write of {weight} bytes is over the limit of {MAX_WRITE_BYTES}")));
        }
        let uploads = blocks.into_iter().map(|block| self.upload(&map, block)).collect::<Result<Vec<_>>>()?;
        let decompressed: usize = uploads.iter().map(|upload| upload.compressed.data_bytes as usize).sum();
        if decompressed > MAX_DECOMPRESSED_BYTES {
            let why = format!(
                "a write that decompresses to {decompressed} bytes is over the limit of {MAX_DECOMPRESSED_BYTES}"
            );
            return Err(Error::Invalid(why));
        }
        let timing = self.meter.begin(|served| &mut served.writes);
        let _turn = self.write_throttle.pass(weight, pace).await;
        let receipts =
            self.scatter(&uploads, |upload| upload.address, |leader, uploads| Write { leader, uploads, pace }).await?;
        self.postpone_for(&receipts);
        timing.succeeded(receipts.iter().filter(|it| it.subtree.height == 0).map(|leaf| leaf.subtree.bytes));
        Ok(receipts)
    }

    async fn renew(&self, receipts: Vec<Receipt>) -> Result<Vec<Receipt>> {
        let map = self.begin(receipts.len())?;
        receipts.iter().try_for_each(|receipt| self.check_receipt(&map, receipt))?;
        let renewed =
            self.scatter(&receipts, |receipt| receipt.address, |leader, receipts| Renew { leader, receipts }).await?;
        self.postpone_for(&renewed);
        Ok(renewed)
    }

    async fn postpone(&self, oldest: Epoch) -> Result<Epoch> {
        let epoch = self.map.current()?.collection.epoch;
        if epoch.honours(oldest) {
            self.postponements.note(oldest.min(epoch));
        }
        Ok(epoch)
    }

    async fn read(&self, addresses: Vec<Address>) -> Result<Vec<StoredBlock>> {
        self.read_within(addresses, &|_| Ok(())).await
    }

    async fn read_within(&self, addresses: Vec<Address>, reserve: Reserve<'_>) -> Result<Vec<StoredBlock>> {
        check_count(addresses.len())?;
        let timing = self.meter.begin(|served| &mut served.reads);
        let blocks = self.read_blocks(&addresses, reserve).await.map_err(|error| self.coordinators.explain(error))?;
        timing.succeeded(blocks.iter().map(|block| block.compressed.data_bytes.into()));
        Ok(blocks)
    }

    async fn write_root(&self, request: RootRequest) -> Result<Option<Root>> {
        let map = self.map.current()?;
        roots::check_form(&request)?;
        request.retain.iter().try_for_each(|retention| self.check_receipt(&map, &retention.receipt))?;
        let timing = self.meter.begin(|served| &mut served.roots);
        self.deliver_root(&request).await.inspect(|_| timing.succeeded([]))
    }

    async fn look_up(&self, key: Key, version: Option<Version>) -> Result<Root> {
        self.find_root(&key, version).await
    }

    async fn list(&self, request: ListRequest) -> Result<Listing> {
        self.list_page(&request).await
    }
}
