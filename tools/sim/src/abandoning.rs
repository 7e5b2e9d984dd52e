//! What an operator does once six disks of a supernode are gone for good (R22): abandons it, and writes the lost blocks
//! again from a copy that is kept elsewhere.

use std::collections::{BTreeMap, BTreeSet};

use futures::{FutureExt, future::BoxFuture};
use gridvault_api::{
    self as api, AbandonCost, AdminCommand, AdminReply, Answer, BlockApi, NewBlock, Pace, QueryIntent, Root,
    StoredBlock,
};
use gridvault_block::{Address, Receipt};
use gridvault_client::Error;
use gridvault_protocol::prefix::Prefix;

use crate::{Check, user::User};

/// Returns once the grid has recorded it.
pub async fn abandon(user: &User, prefix: Prefix) -> Result<AbandonCost, Error> {
    let preview = user.client.execute(AdminCommand::PreviewAbandon { prefix: prefix.to_string() }).await?;
    let AdminReply::WouldAbandon(cost) = preview else { panic!("{preview:?} is no preview") };
    user.client.execute(AdminCommand::Abandon { prefix: prefix.to_string(), term: cost.term }).await?;
    Ok(cost)
}

/// The blocks of some backups, as a second grid would have them.
#[derive(Default)]
pub struct OffSite(BTreeMap<Address, StoredBlock>);

impl OffSite {
    pub(crate) async fn copy(user: &User, roots: &[Root]) -> Check<Self> {
        let (mut copy, mut edge) = (Self::default(), BTreeSet::from_iter(roots.iter().map(|root| root.address)));
        while !edge.is_empty() {
            let asked = &Vec::from_iter(edge.iter().copied().take(256));
            let blocks = user.call(|link| async move { link.read(asked.clone(), &|_| Ok(())).await }).await;
            for (address, block) in asked.iter().zip(blocks.map_err(|error| format!("P1: no copy was made: {error}"))?)
            {
                edge.extend(block.children.iter().map(|child| child.address));
                copy.0.insert(*address, block);
            }
            edge.retain(|address| !copy.0.contains_key(address));
        }
        Ok(copy)
    }

    /// Asks for the tree from the top down, and writes each block that is no hit. It writes no root.
    pub(crate) async fn heal(&self, user: &User, root: &Root) -> Check<Receipt> {
        loop {
            match self.receipts(&user.in_domain(root.domain), vec![root.address]).await {
                Err(api::Error::Expired) => {}
                outcome => {
                    return outcome
                        .map(|tops| tops[0])
                        .map_err(|error| format!("R22: {root:?} was not healed: {error}"));
                }
            }
        }
    }

    fn receipts<'a>(&'a self, user: &'a User, addresses: Vec<Address>) -> BoxFuture<'a, api::Result<Vec<Receipt>>> {
        let store = move |(address, hit): (Address, Answer)| async move {
            if let Answer::Stored(hit) = hit {
                return Ok(hit);
            }
            let StoredBlock { children, compressed } = self.0[&address].clone();
            let children = self.receipts(user, children.iter().map(|child| child.address).collect()).await?;
            let block = &NewBlock { address, children, compressed };
            Ok(user.call(|link| async move { link.write(vec![block.clone()], Pace::Prompt).await }).await?[0])
        };
        let all = async move {
            let asked = &addresses;
            let hits = match asked.is_empty() {
                true => Vec::new(),
                false => user.call(|link| async move { link.query(asked.clone(), QueryIntent::Find).await }).await?,
            };
            futures::future::try_join_all(addresses.into_iter().zip(hits).map(store)).await
        };
        all.boxed()
    }
}
