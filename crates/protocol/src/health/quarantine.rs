//! Quarantines: from a failed read of a container until nine owners have verified their files of it (R10).
//!
//! | Quarantined | The map's note | Writers | A reader may be told "lost" |
//! |---|---|---|---|
//! | Yes | None yet, or one that has been cleared | Are told that its blocks are missing | No |
//! | Yes | Stands | Likewise, in later terms too | Yes |
//! | No | Cleared, and about to leave the map | May rely on it | No |

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridvault_block::Address;

use super::{Effect, File, Surveyed, damaged::LOOK_EVERY};
use crate::{
    QUORUM, SLOTS,
    maintenance::MaintenanceTask,
    manifest::{ContainerId, Location},
    map::Holder,
    report::PossibleLoss,
    state::State,
    survey::{Limit, undamaged_blocks},
};

/// Orders the beginnings of checks and of quarantines. A check says nothing of rot that a later read has met.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Check(u64);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Quarantine {
    since: Check,
    /// The slots whose owners have not verified the container since.
    unverified: BTreeSet<u8>,
    /// The slots whose last fill lacked undamaged blocks, while no record could be written. Those count as lost (R6).
    failed_fills: BTreeMap<u8, FailedFill>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct FailedFill {
    blocks: Vec<Address>,
    /// The holders that did not answer the file's owner.
    silent: BTreeSet<Holder>,
    retry_at: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Quarantines {
    open: BTreeMap<ContainerId, Quarantine>,
    /// The map's notes.
    notes: BTreeMap<ContainerId, u64>,
    /// Those of them that the coordinator may drop at any moment.
    cleared: BTreeSet<(ContainerId, u64)>,
    latest: Check,
}

impl Quarantines {
    pub fn has(&self, container: ContainerId) -> bool {
        self.open.contains_key(&container)
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// Whether the map has a note on the container, and will keep it until a check that is still to end.
    pub fn is_noted(&self, container: ContainerId) -> bool {
        self.notes.get(&container).is_some_and(|note| !self.cleared.contains(&(container, *note)))
    }

    pub fn cleared(&self) -> Vec<(ContainerId, u64)> {
        self.cleared.iter().copied().collect()
    }

    pub fn unverified(&self) -> impl Iterator<Item = File> {
        self.open.iter().flat_map(|(container, it)| {
            it.unverified.iter().chain(it.failed_fills.keys()).map(|slot| (*container, *slot))
        })
    }

    pub fn follow(&mut self, notes: BTreeMap<ContainerId, u64>) -> Vec<Effect> {
        self.cleared.retain(|(container, note)| notes.get(container) == Some(note));
        self.notes = notes;
        let standing = self.notes.keys().filter(|container| self.is_noted(**container));
        let due = BTreeSet::from_iter(standing.chain(self.open.keys()).copied());
        due.into_iter().flat_map(|container| self.begin(container)).collect()
    }

    /// Quarantines the container, unless it is in quarantine.
    pub fn begin(&mut self, container: ContainerId) -> Vec<Effect> {
        if self.has(container) { self.report(container).into_iter().collect() } else { self.begin_afresh(container) }
    }

    /// Quarantines the container. What has been verified so far, or is being verified, counts for nothing.
    pub fn begin_afresh(&mut self, container: ContainerId) -> Vec<Effect> {
        self.latest.0 += 1;
        let before = self.open.remove(&container);
        let survey = before.is_none().then_some(Effect::Survey);
        survey.inspect(|_| crate::mark("a quarantined container"));
        let failed_fills = before.map(|it| it.failed_fills).unwrap_or_default();
        self.open
            .insert(container, Quarantine { since: self.latest, unverified: (0..SLOTS as u8).collect(), failed_fills });
        survey.into_iter().chain(self.report(container)).collect()
    }

    fn report(&self, container: ContainerId) -> Option<Effect> {
        (!self.is_noted(container)).then_some(Effect::Report(container))
    }

    pub fn begin_check(&self) -> Check {
        self.latest
    }

    /// Notes owners that have a good fragment of each undamaged block.
    pub fn note_verified(&mut self, container: ContainerId, slots: impl Iterator<Item = u8>, check: Check) {
        let Some(quarantine) = self.open.get_mut(&container) else { return };
        for slot in slots {
            quarantine.failed_fills.remove(&slot);
            if check >= quarantine.since {
                quarantine.unverified.remove(&slot);
            }
        }
        self.end_where(|_, it| it.is_over());
    }

    /// Ends the quarantines of containers that are gone, or whose blocks the log all calls damaged.
    pub fn end_those_of_no_use(&mut self, state: &State) {
        if !self.open.is_empty() {
            let undamaged = undamaged_blocks(state);
            self.end_where(|container, it| it.is_over() || !undamaged.contains_key(&container));
        }
    }

    fn end_where(&mut self, is_over: impl Fn(ContainerId, &Quarantine) -> bool) {
        for (container, _) in self.open.extract_if(.., |container, it| is_over(*container, it)) {
            self.cleared.extend(self.notes.get(&container).map(|note| (container, *note)));
        }
    }

    /// Notes the undamaged blocks, if any, that a slot's owner could not get for its file of a quarantined container.
    pub fn note_fill(
        &mut self,
        file: File,
        lacking: Vec<(Address, Location)>,
        silent: &BTreeSet<Holder>,
        now: Duration,
    ) {
        let Some(Quarantine { failed_fills, .. }) = self.open.get_mut(&file.0) else { return };
        let blocks = Vec::from_iter(lacking.into_iter().map(|(address, _)| address));
        match blocks[..] {
            [] => failed_fills.remove(&file.1),
            _ => failed_fills.insert(file.1, FailedFill { blocks, silent: silent.clone(), retry_at: now + LOOK_EVERY }),
        };
    }

    /// Ends the pauses after failed fills, because the next try may do better.
    pub fn retry_now(&mut self) {
        let failed_fills = self.open.values_mut().flat_map(|it| it.failed_fills.values_mut());
        failed_fills.for_each(|failure| failure.retry_at = Duration::ZERO);
    }

    /// Also forgets the failures of fills that are no longer due, which nothing would ever correct.
    pub fn put_off_fills(&mut self, tasks: &mut Vec<MaintenanceTask>, now: Duration) {
        let mut due = BTreeSet::new();
        tasks.retain_mut(|task| {
            let MaintenanceTask::Fill { container, slots, .. } = task else { return true };
            let Some(quarantine) = self.open.get(container) else { return true };
            due.extend(slots.iter().map(|slot| (*container, *slot)));
            slots.retain(|slot| quarantine.failed_fills.get(slot).is_none_or(|failure| failure.retry_at <= now));
            !slots.is_empty()
        });
        for (container, quarantine) in &mut self.open {
            quarantine.failed_fills.retain(|slot, _| due.contains(&(*container, *slot)));
        }
    }

    /// The blocks of failed fills that the survey does not already show as damaged or out of reach. Each counts once.
    pub fn losses(&self, surveyed: Surveyed) -> Vec<PossibleLoss> {
        let (Surveyed { state, supernode, .. }, mut counted, mut losses) = (surveyed, BTreeSet::new(), Vec::new());
        for (&container, quarantine) in &self.open {
            let Some(finding) = surveyed.finding(container) else { continue };
            let reach = finding.shortage.as_ref().map_or(Limit::NONE, |shortage| shortage.reach);
            for FailedFill { blocks, silent, .. } in quarantine.failed_fills.values() {
                let is_uncounted = |address: &&Address| {
                    let location = state.index.get(address).map(|entry| entry.location);
                    location.is_some_and(|it| it.container == container && reach.covers(&it))
                        && state.index.damage(address).is_none()
                        && counted.insert(**address)
                };
                let blocks = blocks.iter().filter(is_uncounted).count() as u64;
                let unheard = supernode.holders().filter(|(_, holder)| silent.contains(holder)).collect();
                losses.extend((blocks > 0).then_some(PossibleLoss { blocks, slots_needed: 1, unheard }));
            }
        }
        losses
    }
}

impl Quarantine {
    fn is_over(&self) -> bool {
        self.unverified.len() <= SLOTS - QUORUM && self.failed_fills.is_empty()
    }
}
