//! Asking a supernode's holders what they have, and learning from that which containers are out of reach (R6).

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use futures::future::join_all;
use gridvault_protocol::{
    QUORUM, SLOTS,
    map::Supernode,
    state::State,
    survey::{Finding, Holdings, Inventory, compare, summarize},
};
use gridvault_wire::{
    Fault,
    peer::{Shard, TakeInventory},
};

use super::LOOK_AGAIN_AFTER;
use crate::leader::Leader;

const INVENTORY_TIMEOUT: Duration = Duration::from_secs(2);
/// Before any block is called lost, previous owners that are late but alive are asked again, and given this long.
const LOSS_TIMEOUT: Duration = Duration::from_secs(20);

impl Leader {
    /// Asks the holders what they have. `None` if their answers say too little, or are already out of date.
    pub(super) async fn look(
        &self,
        holdings: &mut [Holdings; SLOTS],
        state: &State,
        open: bool,
        supernode: &Supernode,
    ) -> Option<Vec<Finding>> {
        let mounted = |shard: &&Shard| self.peers.mounted[usize::from(shard.slot)];
        let owners = self.peers.shards.iter().filter(mounted).copied();
        holdings.iter_mut().for_each(|slot| (slot.silent, slot.previous_owners) = (true, Vec::new()));
        let had_joined = self.peers.who_has_joined();
        for (shard, inventory) in self.inventories(owners, self.coordinators.stretched(INVENTORY_TIMEOUT)).await {
            let slot = usize::from(shard.slot);
            if had_joined[slot] && !inventory.joined {
                self.peers.give_up(&Fault::Misdirected);
            }
            self.peers.note_room(slot, inventory.spare_bytes);
            (holdings[slot].owner, holdings[slot].silent) = (Some(inventory), false);
        }
        let heard = holdings.iter().filter(|slot| slot.owner.is_some()).count();
        if heard < if open { SLOTS } else { QUORUM } {
            return None;
        }

        let mut findings = compare(state, supernode, holdings);
        // Writers need not wait for previous owners, which may well be dead, if the owners alone have enough.
        if heard == SLOTS && !findings.iter().any(Finding::is_out_of_reach) {
            self.reconciler.out_of_reach.send_replace(Some(BTreeSet::new()));
        }
        let mut previous_owners: Vec<_> =
            Shard::all_of(supernode).filter(|shard| !shard.is_owners(supernode)).collect();
        for timeout in [INVENTORY_TIMEOUT, LOSS_TIMEOUT] {
            let answers = self.inventories(previous_owners.iter().copied(), timeout).await;
            if !answers.is_empty() {
                for (shard, held) in answers {
                    previous_owners.retain(|previous_owner| *previous_owner != shard);
                    holdings[usize::from(shard.slot)].previous_owners.push((shard.holder, held));
                }
                findings = compare(state, supernode, holdings);
            }
            previous_owners.retain(|previous_owner| {
                self.rpc.hearing.has_heard_within(previous_owner.holder.node, INVENTORY_TIMEOUT)
            });
            if previous_owners.is_empty() || summarize(state, supernode, holdings, &findings).lost_blocks == 0 {
                break;
            }
        }

        // A container that was emptied meanwhile may have been deleted, and would seem lost.
        let now = self.chain()?.state;
        if !findings.iter().all(|finding| now.index.containers().contains_key(&finding.id)) {
            return None;
        }
        if heard == SLOTS {
            let out_of_reach = findings.iter().filter(|finding| finding.is_out_of_reach()).map(|finding| finding.id);
            self.reconciler.out_of_reach.send_replace(Some(out_of_reach.collect()));
        }
        Some(findings)
    }

    async fn inventories(&self, shards: impl Iterator<Item = Shard>, timeout: Duration) -> Vec<(Shard, Inventory)> {
        let ask = async |shard: Shard| {
            let (node, request) = (shard.holder.node, TakeInventory(shard));
            let inventory = tokio::select! {
                biased;
                inventory = self.rpc.ask(node, &request, timeout) => inventory,
                fault = self.rpc.until_silent(node) => Err(fault),
            };
            if let Err(Fault::Unreachable(_)) = inventory {
                self.rpc.shunned.add(shard.holder.node);
            }
            Some((shard, inventory.ok()?))
        };
        join_all(shards.map(ask)).await.into_iter().flatten().collect()
    }

    /// Maintenance tasks may begin when nine peers have answered, and take minutes. Writers wait for all twelve, but
    /// not for that.
    pub(super) async fn finish_first_look(&self) -> Infallible {
        let mut holdings = Default::default();
        while self.reconciler.out_of_reach.borrow().is_none() {
            let chain = self.chain_where(|chain| chain.open).await;
            let Ok(supernode) = self.in_map() else { break };
            self.look(&mut holdings, &chain.state, true, &supernode).await;
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
        std::future::pending().await
    }
}
