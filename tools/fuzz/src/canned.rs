//! A gateway that hands out the blocks that it was given, whatever they are, and refuses all else.

use std::collections::BTreeMap;

use async_trait::async_trait;
use gridvault_api::{Pace, *};
use gridvault_block::{Address, Block, Domain, Epoch, Receipt};

#[derive(Default)]
pub struct Canned(pub BTreeMap<Address, StoredBlock>);

fn refuse<T>() -> Result<T> {
    Err(Error::NotFound("it is not among the canned blocks".into()))
}

#[async_trait]
impl BlockApi for Canned {
    gridvault_api::plain_calls! {
        admit, admit_read, reads_are_moving, check, bases, time,
        ticket, void_tickets, take_leader_calls, link_counts
    }

    async fn hello(&self) -> Result<GridInfo> {
        Ok(GridInfo {
            requires_secret: false,
            domain: Domain::SHARED,
            grid: 7,
            other_salts: Vec::new(),
            salt: Default::default(),
            placement: Default::default(),
            loss_suspected: false,
            lacks_lists: false,
            slow_gateways: Vec::new(),
            gateway: String::new(),
            abandoned: Vec::new(),
            down: Vec::new(),
            epoch: Epoch::FIRST,
            gateways: Vec::new(),
        })
    }

    async fn read(&self, addresses: Vec<Address>, _: Reserve<'_>) -> Result<Vec<StoredBlock>> {
        addresses.iter().map(|address| self.0.get(address).cloned().map_or_else(refuse, Ok)).collect()
    }

    async fn query(&self, _: Vec<Address>, _: QueryIntent) -> Result<Vec<Answer>> {
        refuse()
    }

    async fn write(&self, _: Vec<NewBlock>, _: Pace) -> Result<Vec<Receipt>> {
        refuse()
    }

    async fn renew(&self, _: Vec<Receipt>) -> Result<Vec<Receipt>> {
        refuse()
    }

    async fn derive(&self, _: Receipt, _: Vec<Block>) -> Result<Option<Vec<Receipt>>> {
        Ok(None)
    }

    async fn postpone(&self, _: Epoch) -> Result<Epoch> {
        refuse()
    }

    async fn commit(&self, _: Vec<NewBlock>, _: RootRequest, _: IsAwaited<'_>) -> Result<Option<Root>> {
        refuse()
    }

    async fn look_up(&self, _: Key, _: Option<Version>) -> Result<Root> {
        refuse()
    }

    async fn list(&self, _: ListRequest) -> Result<Listing> {
        refuse()
    }
}

#[async_trait]
impl AdminApi for Canned {
    async fn status(&self) -> Result<Status> {
        refuse()
    }

    async fn execute(&self, _: AdminCommand) -> Result<AdminReply> {
        refuse()
    }
}
