//! Which of a survey's spreads need only eight fragments, in a supernode that has blocks of both parities. A survey reads
//! no index entry, and so takes all of them to need nine.

use std::collections::BTreeSet;

use gridvault_api::Parity;

use crate::{QUORUM, report::Spread, state::State, survey::Finding};

/// Whether [`parity_four_spreads`] could raise the margin. That takes containers with different numbers of fragments.
pub fn may_raise_the_margin(state: &State, findings: &[Finding]) -> bool {
    state.index.weakest_parity() == Some(Parity::Three)
        && state.index.parity_four_bytes() > 0
        && findings.iter().any(|finding| finding.fragments() != findings[0].fragments())
        && !findings.iter().any(Finding::is_out_of_reach)
}

/// This takes a pass over the whole index.
pub fn parity_four_spreads(state: &State, findings: &[Finding]) -> Vec<Spread> {
    let mut need_nine = BTreeSet::new();
    let locations = state.index.range(..).map(|(_, entry)| entry.location);
    need_nine.extend(locations.filter(|it| it.payload.fragments_needed() == QUORUM).map(|it| it.container));
    let relied_on = findings.iter().filter(|finding| need_nine.contains(&finding.id)).map(|finding| finding.spread);
    let relied_on = BTreeSet::from_iter(relied_on.chain(crate::survey::wider_spreads(findings)));
    BTreeSet::from_iter(findings.iter().map(|finding| finding.spread)).difference(&relied_on).copied().collect()
}
