//! Finds old copies of disks in supernodes that have too few disks up to be fenced (R5).
//!
//! Copies show only in a supernode that has written since they were made. If they are started one by one, the others
//! would go on with them before that one had its nine.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridvault_api::Grant;
use gridvault_protocol::{
    QUORUM, SLOTS,
    map::{Map, Mount, Supernode},
    placement::{Ending, HealthView},
    prefix::Prefix,
};
use gridvault_wire::{
    ask,
    peer::{Shard, Testify},
};
use parking_lot::Mutex;

use crate::shared::Shared;

const TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// Whether each mount lacks a batch that the present term has acknowledged. `None` while it is being asked.
type Answers = Arc<Mutex<BTreeMap<Mount, Option<bool>>>>;

#[derive(Default)]
pub struct OldCopies(BTreeMap<Prefix, Answers>);

impl OldCopies {
    /// Asks the disks that have come up where their logs end, and forgets those that have gone.
    pub fn look(&mut self, shared: &Arc<Shared>, map: &Map, health_view: &HealthView) {
        let mut before = std::mem::take(&mut self.0);
        for supernode in map.supernodes.values().filter(|it| !health_view.is_open(it)) {
            let mounts = Vec::from_iter(supernode.slots.iter().filter_map(|slot| health_view.mount(slot.owner)));
            let answers = before.remove(&supernode.prefix).unwrap_or_default();
            answers.lock().retain(|mount, _| mounts.contains(mount));
            let is_up_to_fencing = Ending::of(map, supernode).is_possible_with(mounts.len()) && !are_old(&answers);
            if !is_up_to_fencing && !supernode.slots.iter().any(|slot| health_view.serves(slot)) {
                ask_new_mounts(shared, map, health_view, supernode, &answers);
                self.0.insert(supernode.prefix, answers);
            }
        }
    }

    pub fn shown_by(&self) -> impl Iterator<Item = &Prefix> {
        self.0.iter().filter(|(_, answers)| are_old(answers)).map(|(prefix, _)| prefix)
    }
}

/// Up to three old copies are an ordinary fault.
fn are_old(answers: &Answers) -> bool {
    let answers = Vec::from_iter(answers.lock().values().flatten().copied());
    answers.len() > SLOTS - QUORUM && !answers.contains(&false)
}

fn ask_new_mounts(shared: &Arc<Shared>, map: &Map, health_view: &HealthView, supernode: &Supernode, answers: &Answers) {
    let &Supernode { prefix, term, start, ref slots, .. } = supernode;
    let acknowledged = shared.watch.lock().acknowledged.for_ending(map, prefix, term);
    // An owner that is new in this term may rightly lack an earlier term's batch.
    for (slot, holder) in (0..).zip(slots.iter().map(|slot| slot.owner)).filter(|_| acknowledged.term == term) {
        let Some((mount, endpoint)) = health_view.mount(holder).zip(map.endpoint(holder.node)) else { continue };
        if answers.lock().contains_key(&mount) {
            continue;
        }
        answers.lock().insert(mount, None);
        let testify = Testify { shard: Shard { holder, prefix, term, slot }, start, by: Grant::authority().into() };
        let (caller, answers, endpoint) = (shared.clone(), answers.clone(), endpoint.to_owned());
        shared.spawn(async move {
            match ask(caller.network(), &endpoint, &testify, TIMEOUT).await {
                Ok(testified) => answers.lock().insert(mount, Some(testified.last < acknowledged)),
                Err(_) => {
                    tokio::time::sleep(RETRY_AFTER).await;
                    answers.lock().remove(&mount)
                }
            };
        });
    }
}
