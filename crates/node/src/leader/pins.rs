//! New containers that peers may have files of, and that the state does not name yet. They must not be released (R11).

use std::collections::BTreeSet;

use gridvault_protocol::{manifest::ContainerId, map::Term};
use parking_lot::Mutex;

#[derive(Default)]
pub struct Pins(Mutex<NewContainers>);

#[derive(Default)]
struct NewContainers {
    next: u32,
    pinned: BTreeSet<ContainerId>,
    /// Those of them whose record is in the batch in flight, or else will never be written.
    abandoned: BTreeSet<ContainerId>,
}

impl Pins {
    /// It starts pinned.
    pub fn new_container(&self, term: Term) -> ContainerId {
        let mut containers = self.0.lock();
        let id = ContainerId { term, number: containers.next };
        containers.next += 1;
        containers.pinned.insert(id);
        id
    }

    /// Only once the record that names it has been applied, or is certain never to be written.
    pub fn unpin(&self, id: ContainerId) {
        self.0.lock().pinned.remove(&id);
    }

    /// For a container whose record was proposed in vain. It stays pinned until the next batch shows what came of that.
    pub fn abandon(&self, id: ContainerId) {
        self.0.lock().abandoned.insert(id);
    }

    /// Once a batch, with new blocks in `container` if it has any, is in the published state.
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
