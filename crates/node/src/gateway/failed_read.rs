//! What follows a read that has found too few fragments: who is told, and whether the block is called lost.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use futures::future::join_all;
use gridvault_api::{Error, Result};
use gridvault_block::Address;
use gridvault_protocol::{
    health::FailedRead,
    locate::BlockLocation,
    map::{Map, Supernode},
};
use gridvault_wire::{
    control::ConfirmLoss,
    leader::{Located, Unreadable},
    peer::{Reach, Shard},
};
use tokio::time::timeout;

use super::{
    read::Reader,
    router::{by_supernode, supernode_of},
};
use crate::{
    failed_reads::{REPORT_TIMEOUT, tell_owners},
    gather::{Purpose, Shortfall},
};

const CONFIRM_TIMEOUT: Duration = Duration::from_secs(2);

/// A failed read, with the holders that sent corrupt fragments for it.
pub(super) struct Failure {
    pub read: FailedRead,
    pub rotten: Vec<Shard>,
}

impl Reader<'_> {
    /// R10: tells the leaders. Until the grid has taken a failure in, the owners and this node's heartbeats keep it too.
    /// Returns whether it has taken all of them in.
    pub(super) async fn report_failed_reads(&self, map: &Map, failures: Vec<Failure>) -> Result<bool> {
        let report = async |(supernode, indexes): (&Supernode, Vec<usize>)| {
            let reads = Vec::from_iter(indexes.iter().map(|index| failures[*index].read));
            let told = self.router.ask_leader(supernode, |leader| Unreadable { leader, reads: reads.clone() });
            let untold = match timeout(REPORT_TIMEOUT, told).await {
                Ok(Ok(true)) => return true,
                Ok(Ok(false)) => &[][..],
                _ => &reads,
            };
            let containers = Vec::from_iter(BTreeSet::from_iter(reads.iter().map(|read| read.location.container)));
            untold.iter().for_each(|read| self.router.unnoted.lock().add(supernode.prefix, read.location.container));
            let rotten = Vec::from_iter(indexes.iter().flat_map(|index| &failures[*index].rotten).copied());
            tell_owners(&self.router.rpc, supernode, &containers, untold, &rotten).await;
            false
        };
        let groups = by_supernode(map, failures.iter().map(|it| it.read.address).enumerate())?;
        Ok(!join_all(groups.into_iter().map(report)).await.contains(&false))
    }

    /// Chooses the error for a block with too few fragments. Whoever is told of a loss deletes the backup, or makes
    /// another that must not rely on the lost copy. So the block is called lost only if
    ///
    /// - the holders that did not answer could not make up for what it lacks,
    /// - the grid has taken the failure in (R10),
    /// - a coordinator knows of no disk that has come back and is not read yet (R20), and
    /// - the block has not moved meanwhile.
    pub(super) async fn diagnose(
        &self,
        map: &Map,
        address: Address,
        place: &BlockLocation,
        shortfall: &Shortfall,
        is_taken_in: bool,
    ) -> Result<Infallible> {
        let supernode = supernode_of(map, &address)?;
        let Shortfall { found, needed, .. } = shortfall;
        let why = format!("block {address} has only {found} of the {needed} fragments that it needs");
        let in_reach = || Error::Unavailable(format!("{why} in reach"));
        let in_doubt = |shortfall: &Shortfall| shortfall.might_be_met(|shard| !map.is_forgotten(shard.holder));
        if in_doubt(shortfall) {
            return Err(in_reach());
        }
        let confirmed = match is_taken_in {
            true => self.confirm_loss(supernode).await,
            false => Err("the grid has yet to record that".into()),
        };
        // Read again, since a fragment that was moving between two holders could have been missed at both.
        let again =
            self.block_reader.gather(supernode, &place.copies, Purpose::Client(Reach::Exact, self.grant.serial)).await;
        if !again.iter().all(|gathered| gathered.as_ref().is_err_and(|shortfall| !in_doubt(shortfall))) {
            return Err(in_reach());
        }
        Err(match self.locate_at_leader(supernode, &[address], true).await {
            Ok(now) if now == [Located { term: supernode.term, location: place.clone() }] => match confirmed {
                Ok(()) => Error::Lost(why),
                Err(doubt) => Error::Unavailable(format!("{why}, but {doubt}")),
            },
            Err(collected @ Error::NotFound(_)) => collected,
            _ => in_reach(),
        })
    }

    /// Fails with the reason why the loss may not stand.
    async fn confirm_loss(&self, supernode: &Supernode) -> Result<(), String> {
        let (coordinators, holders) = (&self.router.coordinators, supernode.holders().collect());
        let request = ConfirmLoss { prefix: supernode.prefix, holders };
        tokio::select! {
            biased;
            () = coordinators.until_lost() => Err("no coordinator is at work to take in any disk that has come back".into()),
            answer = coordinators.ask_active(&request, coordinators.stretched(CONFIRM_TIMEOUT)) => {
                answer.map_err(|error| error.to_string())
            }
        }
    }
}
