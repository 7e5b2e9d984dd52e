//! Which of two paired domains has the contract that the other takes.
//!
//! Only the target's own records say that it follows the source: its domain's statement, or else its twins. Salts say nothing of that: after a sync each way, either
//! domain has the other's, and the source's administrator can claim any.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_api::{Issued, Sites};
use gridvault_block::Domain;

use super::routes::Route;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lead {
    /// The target's domain follows the source's.
    Source,
    /// The source's domain follows the target's, which takes nothing from it.
    Target,
    /// Nobody has said, so every change waits.
    Unstated,
    /// Likewise, but the source's domain may be the target's standby, or the target's follows a third. So that no routine
    /// acceptance wipes a first site's contract, the changes are offered only with `--domain`.
    Doubtful,
    /// The target's domain holds the copies of several, and takes the contract of none.
    Shared,
}

/// `tokens` and `sites` are the target's.
pub fn of_each<'a>(source_grid: u64, tokens: &[Issued], sites: &Sites, routes: &'a [Route]) -> Vec<(&'a Route, Lead)> {
    let twins = BTreeSet::from_iter(tokens.iter().filter_map(|token| {
        let twin = sites.twins.get(&token.grant.serial).filter(|twin| twin.grid == source_grid)?;
        Some((token.grant.domain, twin.is_home))
    }));
    let mut sources = BTreeMap::<Domain, usize>::new();
    routes.iter().for_each(|route| *sources.entry(route.theirs.number).or_default() += 1);
    let lead = |Route { own, theirs, .. }: &Route| {
        let [is_source_home, is_target_home] = [true, false].map(|is_home| twins.contains(&(theirs.number, is_home)));
        let (target_follows, source_follows) =
            (theirs.follows == Some(own.salts[0]), own.follows == Some(theirs.salts[0]));
        match (is_source_home, is_target_home) {
            _ if sources[&theirs.number] > 1 => Lead::Shared,
            // The target was filled from its standby, and has since become its clients' first site.
            (false, true) if target_follows => Lead::Doubtful,
            _ if target_follows => Lead::Source,
            (false, _) if is_target_home || source_follows => Lead::Target,
            _ if source_follows || theirs.follows.is_some() => Lead::Doubtful,
            (true, false) => Lead::Source,
            _ if own.salts.contains(&theirs.salts[0]) => Lead::Doubtful,
            _ => Lead::Unstated,
        }
    };
    routes.iter().map(|route| (route, lead(route))).collect()
}
