//! A leader's side of [`crate::attest`]: whether the disks on which its last survey relies still work.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use gridvault_protocol::{
    QUORUM, SLOTS,
    map::{Holder, Supernode, Term},
    report::Spread,
};
use gridvault_wire::{
    Fault,
    peer::{Attest, Attestation},
};

use super::Leader;
use crate::attest::{self, Attested};

/// Long, since a disk that is merely busy is worth waiting for. A silent node is given up much sooner.
const TIMEOUT: Duration = Duration::from_secs(8);

impl Leader {
    /// R6: succeeds if each container that counts as in reach had nine working disks at some time after the call.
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
        let mut spreads = self.reach.relied_on();
        spreads.insert(attest::owners(&self.chain.supernode));

        let holders = BTreeSet::from_iter(spreads.iter().flatten().flatten().map(|(holder, _)| *holder));
        let ask = |holder| attest::ask(&self.rpc, Attest { holder, terms: vec![(prefix, term)] }, TIMEOUT);
        let mut answers: FuturesUnordered<_> = holders.into_iter().map(ask).collect();
        let mut attested = Attested::default();
        while let Some((holder, answer)) = answers.next().await {
            let Ok(answer) = answer else { continue };
            if !self.heed_quarantines(holder, &answer) {
                continue;
            }
            attested.add(holder, answer.mount);
            if spreads.iter().all(|spread| attested.can_read(spread)) {
                return true;
            }
        }
        false
    }

    /// R10: takes over the quarantines that an owner names, since the reader may not have reached this leader. Returns
    /// whether all are in force now. One that has just been lifted is left to the next inventory: the owner may have yet
    /// to hear of that, and under load no quarantine would ever end.
    fn heed_quarantines(&self, holder: Holder, Attestation { mount, quarantined, .. }: &Attestation) -> bool {
        if quarantined.is_empty() || !attest::is_owner(&self.chain.supernode, holder, *mount) {
            return true;
        }
        for &(_, container) in quarantined {
            if !self.reach.was_just_lifted(container) && self.reach.quarantine(container) {
                self.reconciler.wake();
            }
        }
        quarantined.iter().all(|(_, container)| self.reach.is_quarantined(*container))
    }

    /// R10: the sets of disks, other than the 12 owners, that hold some container. `None` unless this is the leader of
    /// `term`, its survey has shown that nothing is lost, and no read has failed that is still to be looked into.
    pub fn spreads_if_whole(&self, term: Term) -> Option<Vec<Spread>> {
        let survey = self.reconciler.last_survey().filter(|_| self.chain.supernode.term == term)?;
        let is_whole = !survey.suspects_a_loss() && !survey.undecided && !self.reach.has_quarantine();
        let owners = attest::owners(&self.chain.supernode);
        is_whole.then(|| {
            survey.spreads.into_iter().chain(survey.unconfirmed_spreads).filter(|spread| *spread != owners).collect()
        })
    }
}
