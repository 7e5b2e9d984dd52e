//! Decides whether some block may be lost. While that is suspected, clients are not offered pointer blocks as
//! deduplication hits, so that an old loss cannot spread into new backups (R10).
//!
//! Suspicion can be raised from the map alone, before any leader has checked. Only a survey lifts it.

use std::collections::BTreeSet;

use super::HealthView;
use crate::{
    QUORUM, SLOTS,
    map::{Map, Slot},
    prefix::Prefix,
    region::Region,
};

pub struct Losses {
    /// The supernodes that may have lost blocks. The children of a split inherit the suspicion.
    suspected: BTreeSet<Prefix>,
}

impl Losses {
    /// The map does not say which supernode an earlier coordinator suspected, so each has to clear itself.
    pub fn new(map: &Map) -> Self {
        Self { suspected: map.loss_suspected.then_some(Prefix::ALL).into_iter().collect() }
    }

    pub fn suspected(&self) -> Region {
        Region::around(self.suspected.iter().copied())
    }

    /// Takes in the latest surveys, and says whether a loss is suspected.
    pub fn review(&mut self, map: &Map, health_view: &HealthView) -> bool {
        let suspected = map.supernodes.values().filter(|supernode| {
            let is_exposed = |slot: &&Slot| health_view.is_behind(slot) && health_view.source_of(slot).is_none();
            let exposed = supernode.slots.iter().filter(is_exposed).count() > SLOTS - QUORUM;
            let was_suspected = || supernode.prefix.lineage().any(|prefix| self.suspected.contains(&prefix));
            match health_view.survey(supernode) {
                Some(survey) if survey.suspects_a_loss() || (survey.undecided && was_suspected()) => true,
                // A survey may be older than the latest failure, but it says who holds what.
                Some(survey) => {
                    exposed && health_view.fragments(supernode, survey) < health_view.fragments_needed(supernode)
                }
                None => exposed || was_suspected(),
            }
        });
        self.suspected = suspected.map(|supernode| supernode.prefix).collect();
        !self.suspected.is_empty()
    }
}
