//! Decides whether some block may be lost. While that is suspected, clients are not offered pointer blocks as
//! deduplication hits, so that an old loss cannot spread into new backups (R10).
//!
//! Suspicion can be raised from the map alone, before any leader has checked. Only a survey lifts it.

use std::collections::BTreeSet;

use super::HealthView;
use crate::{
    QUORUM, SLOTS,
    map::{Map, Slot, Supernode},
    prefix::Prefix,
    region::Region,
    report::Survey,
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
            let exposed = supernode.slots.iter().filter(|slot| is_exposed(slot, health_view)).count() > SLOTS - QUORUM;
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

fn is_exposed(slot: &Slot, health_view: &HealthView) -> bool {
    health_view.is_behind(slot) && health_view.source_of(slot).is_none()
}

/// Whether four slots may lack an acknowledged batch, or hide it from their leader. With fewer, a batch that cannot be
/// read is missing from a disk that would have it, and so was never acknowledged (R6).
fn has_four_in_doubt(supernode: &Supernode, health_view: &HealthView) -> bool {
    let unheard = health_view.survey(supernode).map_or(&[][..], |survey| &survey.unheard);
    let is_in_doubt = |(index, slot): &(u8, &Slot)| {
        is_exposed(slot, health_view) || slot.holders().any(|holder| unheard.contains(&(*index, holder)))
    };
    (0..).zip(&supernode.slots).filter(is_in_doubt).count() > SLOTS - QUORUM
}

fn has_an_unreadable_batch(survey: &Survey) -> bool {
    survey.has_short_batch || survey.unconfirmed_blocks > 0
}

/// Whether the supernode has a last batch that cannot be read, and that may have been acknowledged all the same.
pub fn may_hide_a_batch(map: &Map, supernode: &Supernode, health_view: &HealthView) -> bool {
    health_view.survey(supernode).is_some_and(has_an_unreadable_batch)
        && (map.doubts_last_batches || has_four_in_doubt(supernode, health_view))
}

/// The next [`Map::doubts_last_batches`]. The map must remember the doubt, since the slots soon catch up on all else.
pub fn doubts_last_batches(map: &Map, health_view: &HealthView) -> bool {
    map.supernodes.values().any(|supernode| {
        health_view.survey(supernode).is_none_or(|survey| survey.undecided || has_an_unreadable_batch(survey))
            && (map.doubts_last_batches || has_four_in_doubt(supernode, health_view))
    })
}
