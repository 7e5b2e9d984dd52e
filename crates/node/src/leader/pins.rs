//! Pins: protection for new containers that are still being written.
//!
//! A disk may delete a container that the state does not name (R11). A new container has files on the peers before the
//! record that names it is applied, so it is pinned until then. The leader never *releases* a pinned container, that
//! is, never gives a disk permission to delete it.

use std::collections::BTreeSet;

use gridvault_protocol::{manifest::ContainerId, map::Term};
use parking_lot::Mutex;

#[derive(Default)]
pub struct Pins(Mutex<NewContainers>);

#[derive(Default)]
struct NewContainers {
    next: u32,
    pinned: BTreeSet<ContainerId>,
    /// Pinned containers whose proposal failed. The record is either in the batch in flight, or will never be written.
    abandoned: BTreeSet<ContainerId>,
}

impl Pins {
    /// Allocates the id of a new container, and pins it.
    pub fn new_container(&self, term: Term) -> ContainerId {
        let mut containers = self.0.lock();
        let id = ContainerId { term, number: containers.next };
        containers.next += 1;
        containers.pinned.insert(id);
        id
    }

    /// Call this only once the record that names the container has been applied, or is certain never to be written.
    pub fn unpin(&self, id: ContainerId) {
        self.0.lock().pinned.remove(&id);
    }

    /// Call this if proposing the container's record failed. The record may still be in the batch in flight, so the
    /// container stays pinned until the next batch has been applied.
    pub fn abandon(&self, id: ContainerId) {
        self.0.lock().abandoned.insert(id);
    }

    /// Call this once a batch is in the published state. `container` holds the batch's new blocks, if it has any.
    pub fn unpin_after_batch(&self, container: Option<ContainerId>) {
        let NewContainers { pinned, abandoned, .. } = &mut *self.0.lock();
        for id in std::mem::take(abandoned).into_iter().chain(container) {
            pinned.remove(&id);
        }
    }

    pub fn pinned(&self) -> BTreeSet<ContainerId> {
        self.0.lock().pinned.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_abandoned_container_is_pinned_until_the_next_batch_and_no_longer() {
        let pins = Pins::default();
        let [abandoned, still_copying] = [(); 2].map(|()| pins.new_container(Term(1)));
        pins.abandon(abandoned);
        assert_eq!(pins.pinned(), [abandoned, still_copying].into());
        pins.unpin_after_batch(None);
        assert_eq!(pins.pinned(), [still_copying].into());
    }
}
