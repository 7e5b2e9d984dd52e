//! Which stored blocks can be read right now, and so may be used for deduplication.
//!
//! A block is *out of reach* if fewer than nine of its fragments are on disks that work and answer. Writers are told
//! that it is missing, so that a new backup never depends on a block that cannot be restored (R6). The reconciler finds
//! the containers that have such blocks, and the write path looks them up here. The same goes for the blocks of a
//! container that is in [quarantine](crate::quarantine).

use std::collections::{BTreeMap, BTreeSet};

use gridvault_block::{Address, Domain};
use gridvault_protocol::{
    SLOTS,
    manifest::ContainerId,
    report::Spread,
    state::{Entry, Offer, State},
    survey::Finding,
};
use parking_lot::Mutex;
use tokio::sync::watch;

#[derive(Default)]
pub struct Reach {
    /// The containers that have blocks out of reach, each with the offset up to which it is in reach. `None` until all
    /// 12 owners have answered an inventory.
    out_of_reach: watch::Sender<Option<BTreeMap<ContainerId, u32>>>,
    /// The sets of disks that hold what is in reach.
    relied_on: Mutex<BTreeSet<Spread>>,
    /// The containers in quarantine, each with the slots whose owners have not verified it since.
    quarantined: Mutex<BTreeMap<ContainerId, BTreeSet<u8>>>,
    /// The containers whose quarantines were the last to be lifted.
    just_lifted: Mutex<Vec<ContainerId>>,
}

impl Reach {
    pub fn note(&self, findings: &[Finding]) {
        *self.relied_on.lock() = findings.iter().filter_map(Finding::relied_on).collect();
        let reach = |finding: &Finding| Some((finding.id, finding.shortage.as_ref()?.reach));
        self.out_of_reach.send_replace(Some(findings.iter().filter_map(reach).collect()));
    }

    pub fn relied_on(&self) -> BTreeSet<Spread> {
        self.relied_on.lock().clone()
    }

    pub fn is_known(&self) -> bool {
        self.out_of_reach.borrow().is_some()
    }

    pub async fn until_known(&self) {
        drop(self.out_of_reach.subscribe().wait_for(Option::is_some).await);
    }

    /// Returns whether the container was not in quarantine yet.
    pub fn quarantine(&self, container: ContainerId) -> bool {
        let mut quarantined = self.quarantined.lock();
        let is_new = !quarantined.contains_key(&container);
        quarantined.entry(container).or_insert_with(|| (0..SLOTS as u8).collect());
        is_new
    }

    /// Notes owners that have a good fragment of each undamaged block, by a check that began during the quarantine.
    pub fn note_verified(&self, container: ContainerId, slots: &[u8]) {
        self.quarantined.lock().entry(container).and_modify(|unverified| unverified.retain(|it| !slots.contains(it)));
    }

    pub fn lift_quarantines(&self, containers: &[ContainerId]) {
        if !containers.is_empty() {
            *self.just_lifted.lock() = containers.to_vec();
            self.quarantined.lock().retain(|it, _| !containers.contains(it));
        }
    }

    pub fn was_just_lifted(&self, container: ContainerId) -> bool {
        self.just_lifted.lock().contains(&container)
    }

    pub fn quarantined(&self) -> BTreeMap<ContainerId, BTreeSet<u8>> {
        self.quarantined.lock().clone()
    }

    pub fn is_quarantined(&self, container: ContainerId) -> bool {
        self.quarantined.lock().contains_key(&container)
    }

    pub fn has_quarantine(&self) -> bool {
        !self.quarantined.lock().is_empty()
    }

    /// Whether a writer may be told that the block is stored.
    pub fn offer(&self, state: &State, domain: Domain, address: &Address) -> Offer {
        match state.offer(domain, address) {
            Offer::Hit(entry) | Offer::AfterTouch(entry) if !self.is_in_reach(&entry) => Offer::Missing,
            offer => offer,
        }
    }

    /// Whether the block is stored, undamaged and within reach, so that no new copy of it is needed.
    pub fn is_sound(&self, state: &State, address: &Address) -> bool {
        state.index.get(address).is_some_and(|entry| self.is_in_reach(&entry)) && state.index.damage(address).is_none()
    }

    fn is_in_reach(&self, Entry { location, .. }: &Entry) -> bool {
        let reach = self.out_of_reach.borrow().as_ref().and_then(|it| it.get(&location.container).copied());
        let is_readable = reach.is_none_or(|reach| location.end() <= reach) && !self.is_quarantined(location.container);
        is_readable || location.payload.fragments_needed() == 0
    }
}
