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
    peer::{Seat, TakeInventory},
};

use super::LOOK_AGAIN_AFTER;
use crate::leader::Leader;

const INVENTORY_PATIENCE: Duration = Duration::from_secs(2);
/// Before any block is called lost, formers that are late but alive are asked again, and given this long.
const LOSS_PATIENCE: Duration = Duration::from_secs(20);

impl Leader {
    /// Asks the holders what they have. `None` if their answers say too little, or are already out of date.
    pub(super) async fn look(
        &self,
        holdings: &mut [Holdings; SLOTS],
        state: &State,
        open: bool,
        supernode: &Supernode,
    ) -> Option<Vec<Finding>> {
        let mounted = |seat: &&Seat| self.peers.mounted[usize::from(seat.slot)];
        let owners = self.peers.seats.iter().filter(mounted).copied();
        holdings.iter_mut().for_each(|slot| (slot.silent, slot.formers) = (true, Vec::new()));
        let had_joined = self.peers.who_has_joined();
        for (seat, inventory) in self.inventories(owners, self.context.stretched(INVENTORY_PATIENCE)).await {
            let slot = usize::from(seat.slot);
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
        // Writers need not wait for formers, which may well be dead, if the owners alone have enough.
        if heard == SLOTS && !findings.iter().any(Finding::is_out_of_reach) {
            self.reconciler.out_of_reach.send_replace(Some(BTreeSet::new()));
        }
        let mut formers: Vec<_> = Seat::all_of(supernode).filter(|seat| !seat.is_owners(supernode)).collect();
        for patience in [INVENTORY_PATIENCE, LOSS_PATIENCE] {
            let answers = self.inventories(formers.iter().copied(), patience).await;
            if !answers.is_empty() {
                for (seat, held) in answers {
                    formers.retain(|former| *former != seat);
                    holdings[usize::from(seat.slot)].formers.push((seat.holder, held));
                }
                findings = compare(state, supernode, holdings);
            }
            formers.retain(|former| self.context.hearing.has_heard_within(former.holder.node, INVENTORY_PATIENCE));
            if formers.is_empty() || summarize(state, supernode, holdings, &findings).lost_blocks == 0 {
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

    async fn inventories(&self, seats: impl Iterator<Item = Seat>, patience: Duration) -> Vec<(Seat, Inventory)> {
        let ask = async |seat: Seat| {
            let (node, request) = (seat.holder.node, TakeInventory(seat));
            let inventory = tokio::select! {
                biased;
                inventory = self.context.ask(node, &request, patience) => inventory,
                fault = self.context.until_silent(node) => Err(fault),
            };
            if let Err(Fault::Unreachable(_)) = inventory {
                self.context.shunned.add(seat.holder.node);
            }
            Some((seat, inventory.ok()?))
        };
        join_all(seats.map(ask)).await.into_iter().flatten().collect()
    }

    /// Chores may begin when nine peers have answered, and take minutes. Writers wait for all twelve, but not for that.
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
