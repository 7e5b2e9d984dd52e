//! A leader's side of [`crate::attest`]: whether the disks on which its last survey relies still work.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use gridvault_protocol::{
    QUORUM, SLOTS,
    map::{Supernode, Term},
    report::Spread,
};
use gridvault_wire::{Fault, peer::Attest};

use super::Leader;
use crate::attest::{self, Attested};

/// Long, since a disk that is merely busy is worth waiting for. A silent node is given up much sooner.
const TIMEOUT: Duration = Duration::from_secs(8);

impl Leader {
    /// R6: succeeds if nine owners, and enough disks of each container in reach, worked at some time after the call.
    pub(super) async fn check_holders(&self) -> Result<(), Fault> {
        if self.holders_check.run(|_| self.holders_attest()).await {
            return Ok(());
        }
        // The next survey finds which containers are out of reach. Writers are then told that their blocks are missing.
        self.reconciler.wake();
        Err(Fault::NotNow(format!("fewer than {QUORUM} of the {SLOTS} disks that hold a stored block answer")))
    }

    async fn holders_attest(&self) -> bool {
        let Supernode { prefix, term, .. } = self.chain.supernode;
        let (mut spreads, owners) = (self.reach.read().relied_on().clone(), attest::owners(&self.chain.supernode));
        spreads.insert(owners);

        let holders = BTreeSet::from_iter(spreads.iter().flatten().flatten().map(|(holder, _)| *holder));
        let ask = |holder| attest::ask(&self.rpc, Attest { holder, terms: vec![(prefix, term)] }, TIMEOUT);
        let mut answers: FuturesUnordered<_> = holders.into_iter().map(ask).collect();
        let mut attested = Attested::default();
        while let Some((holder, answer)) = answers.next().await {
            match answer {
                Ok(answer) => attested.add(holder, answer.mount),
                // The others will say so too, except the one that the term has ended for.
                Err(Fault::Fenced) => return false,
                Err(_) => continue,
            }
            if attested.count(&owners) >= QUORUM && spreads.iter().all(|spread| attested.can_read(spread)) {
                return true;
            }
        }
        false
    }

    /// R10: the sets of disks, other than the 12 owners, that hold some container. `None` unless this is the leader of
    /// `term`, its survey has shown that nothing is lost, and no read has failed that is still to be looked into.
    pub fn spreads_if_whole(&self, term: Term) -> Option<Vec<Spread>> {
        let snapshot = self.chain.snapshot().filter(|_| self.chain.supernode.term == term)?;
        let mut spreads = self.reach.read().spreads_if_whole(&snapshot.state, &self.chain.supernode)?;
        let owners = attest::owners(&self.chain.supernode);
        spreads.retain(|spread| *spread != owners);
        Some(spreads)
    }
}
