//! A leader's side of [`crate::quarantine`]: from a failed read until nine owners have verified the container.
//!
//! The whole container is quarantined, since rot seldom ends where the read did.

use std::collections::BTreeSet;

use gridvault_protocol::{
    QUORUM, SLOTS,
    manifest::ContainerId,
    survey::{Holdings, Inventory},
};
use gridvault_wire::{Fault, leader::Unreadable};

use super::Reconciler;
use crate::quarantine::tell_peers;

impl Reconciler {
    /// Takes a reader's report. It is no news if writers are already told that the block is missing, or if the reader
    /// has looked for a copy that is no longer in use.
    pub async fn note_unreadable(&self, Unreadable { copies, .. }: Unreadable) -> Result<(), Fault> {
        let state = self.chain.state().await?;
        let news = copies.iter().filter(|(address, location)| {
            state.index.get(address).is_some_and(|entry| entry.location == *location)
                && self.reach.is_sound(&state, address)
        });
        self.quarantine(news.map(|(_, location)| location.container).collect()).await;
        Ok(())
    }

    pub(super) async fn quarantine(&self, containers: BTreeSet<ContainerId>) {
        let new = Vec::from_iter(containers.into_iter().filter(|container| self.reach.quarantine(*container)));
        if !new.is_empty() {
            gridvault_protocol::mark("a quarantined container");
            self.wake();
            tell_peers(&self.rpc, &self.chain.supernode, new, Vec::new()).await;
        }
    }

    /// Lifts the quarantines that are over, has the owners' nodes remember the rest, and makes suspects of the files
    /// that are still to be verified.
    pub(super) async fn review_quarantines(&self, holdings: &[Holdings; SLOTS]) {
        let Some(snapshot) = self.chain.snapshot() else { return };
        let (mut impose, mut lift) = (Vec::new(), Vec::new());
        for (container, unverified) in self.reach.quarantined() {
            if unverified.len() <= SLOTS - QUORUM || !snapshot.state.index.containers().contains_key(&container) {
                lift.push(container);
                continue;
            }
            let is_unaware = |owner: &Inventory| !owner.quarantined.contains(&container);
            impose.extend(holdings.iter().filter_map(Holdings::answering).any(is_unaware).then_some(container));
            let due = unverified.into_iter().filter(|slot| holdings[usize::from(*slot)].answering().is_some());
            self.suspects.lock().extend(due.map(|slot| (container, slot)));
        }
        // Lifted here first, so that a report that comes in meanwhile is not taken for an old one.
        self.reach.lift_quarantines(&lift);
        if !impose.is_empty() || !lift.is_empty() {
            tell_peers(&self.rpc, &self.chain.supernode, impose, lift).await;
        }
    }
}
