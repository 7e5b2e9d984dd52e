//! The first step of a survey: asking a supernode's disks what they have, and learning from the answers which
//! containers are out of reach (R6).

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

use super::{INVENTORY_PAUSE, Reconciler};

const INVENTORY_TIMEOUT: Duration = Duration::from_secs(2);
/// Before any block is called lost, previous owners that are late but alive are asked again, and given this long.
const LOSS_TIMEOUT: Duration = Duration::from_secs(20);

impl Reconciler {
    /// Updates `holdings` from the inventories of the owners and previous owners, and compares them with the state.
    /// Returns `None` if too few disks answered, or if the state has changed in a way that makes the answers
    /// misleading.
    pub(super) async fn take_inventory(
        &self,
        holdings: &mut [Holdings; SLOTS],
        state: &State,
        supernode: &Supernode,
    ) -> Option<Vec<Finding>> {
        let mounted = |shard: &&Shard| self.chain.peers.mounted[usize::from(shard.slot)];
        let owners = self.chain.peers.shards.iter().filter(mounted).copied();
        holdings.iter_mut().for_each(|slot| (slot.silent, slot.previous_owners) = (true, Vec::new()));
        let had_joined = self.chain.peers.who_has_joined();
        for (shard, inventory) in self.inventories(owners, self.coordinators.stretched(INVENTORY_TIMEOUT)).await {
            let slot = usize::from(shard.slot);
            if had_joined[slot] && !inventory.joined {
                self.chain.peers.mark_broken(&Fault::Misdirected);
            }
            self.chain.peers.note_spare_bytes(slot, inventory.spare_bytes);
            (holdings[slot].owner, holdings[slot].silent) = (Some(inventory), false);
        }
        let heard = holdings.iter().filter(|slot| slot.owner.is_some()).count();
        if heard < QUORUM {
            return None;
        }

        let mut findings = compare(state, supernode, holdings);
        // If the owners alone have enough fragments, writers need not wait for previous owners, which may well be dead.
        if heard == SLOTS && !findings.iter().any(Finding::is_out_of_reach) {
            self.reach.set_out_of_reach(BTreeSet::new());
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
            previous_owners
                .retain(|previous_owner| self.rpc.has_answered_within(previous_owner.holder.node, INVENTORY_TIMEOUT));
            if previous_owners.is_empty() || summarize(state, supernode, holdings, &findings).lost_blocks == 0 {
                break;
            }
        }

        // A container that was emptied meanwhile may have been deleted, and would seem lost.
        let now = self.chain.snapshot()?.state;
        if !findings.iter().all(|finding| now.index.containers().contains_key(&finding.id)) {
            return None;
        }
        if heard == SLOTS {
            let out_of_reach = findings.iter().filter(|finding| finding.is_out_of_reach()).map(|finding| finding.id);
            self.reach.set_out_of_reach(out_of_reach.collect());
        }
        Some(findings)
    }

    async fn inventories(&self, shards: impl Iterator<Item = Shard>, timeout: Duration) -> Vec<(Shard, Inventory)> {
        let ask = async |shard: Shard| {
            let (node, request) = (shard.holder.node, TakeInventory(shard));
            let inventory = tokio::select! {
                biased;
                inventory = self.rpc.download(node, &request, timeout) => inventory,
                fault = self.rpc.until_silent(node) => Err(fault),
            };
            if let Err(Fault::Unreachable(_)) = inventory {
                self.rpc.shunned.add(shard.holder.node);
            }
            Some((shard, inventory.ok()?))
        };
        join_all(shards.map(ask)).await.into_iter().flatten().collect()
    }

    /// Runs beside the maintenance tasks, and repeats the inventory until all 12 owners have answered. Writers wait for
    /// that inventory, and must not also wait for the tasks, which can begin with nine answers and take minutes.
    pub(super) async fn finish_first_inventory(&self) -> Infallible {
        let mut holdings = Default::default();
        while !self.reach.is_known() {
            let snapshot = self.chain.snapshot_where(|snapshot| snapshot.open).await;
            let Ok(supernode) = self.chain.in_map() else { break };
            self.take_inventory(&mut holdings, &snapshot.state, &supernode).await;
            tokio::time::sleep(INVENTORY_PAUSE).await;
        }
        std::future::pending().await
    }
}
