//! Hands the jobs of an abandoned supernode to the one that has taken its place (R22).
//!
//! The map has room for only some of them, so all wait in the registry, where the next coordinator finds them too. The map
//! says that jobs are lacking until all have arrived. If some have been lost, it says so until an operator dismisses them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use gridvault_api::{Error, Grant};
use gridvault_protocol::{map::Map, placement::Remains, prefix::Prefix, state::JobChange};
use gridvault_wire::{Fault, ask, jobs::ChangeJob};
use tokio::time::sleep;

use crate::{shared::Shared, store::StoreError};

const JOBS_AT_ONCE: usize = 64;
const TIMEOUT: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(250);

/// A supernode's prefix, and the number of the life that an abandonment has ended.
pub type Life = (Prefix, u8);

/// Whether none was left out for lack of room, and those that have yet to arrive.
pub type SavedJobs = (bool, Vec<JobChange>);

/// A failure must not keep a grid from going on, and only leaves its jobs unknown.
pub async fn save(shared: &Shared, life: Life, remains: &Remains) {
    let jobs = (remains.has_all_jobs, remains.jobs.clone());
    if let Err(error) = shared.coordinator.store.write_jobs(shared.map().grid, life, &jobs).await {
        tracing::warn!("the jobs of a supernode that is being abandoned may be lost: {error}");
    }
}

pub async fn keep_handing_over(shared: Arc<Shared>) {
    let (mut maps, mut begun) = (shared.maps.subscribe(), BTreeSet::new());
    loop {
        let lacking = maps.borrow_and_update().abandonments.lacking_jobs.clone();
        for life in lacking.into_iter().filter(|life| begun.insert(*life)) {
            let task_shared = shared.clone();
            shared.spawn(async move {
                while hand_over(&task_shared, life).await.is_err() {
                    sleep(PAUSE).await;
                }
            });
        }
        if maps.changed().await.is_err() {
            return;
        }
    }
}

async fn hand_over(shared: &Shared, life: Life) -> Result<(), StoreError> {
    let (store, grid) = (&shared.coordinator.store, shared.map().grid);
    let Some((are_all, changes)) = store.read_jobs(grid, life).await? else { return Ok(()) };
    for some in changes.chunks(JOBS_AT_ONCE) {
        while join_all(some.iter().map(|change| send(shared, life, change))).await.contains(&None) {
            sleep(PAUSE).await;
        }
    }
    store.write_jobs(grid, life, &(are_all, Vec::new())).await?;
    shared.handed_over.lock().extend(are_all.then_some(life));
    shared.wake.notify_one();
    Ok(())
}

/// `None` if it is to be sent again, which does no harm.
async fn send(shared: &Shared, (_, ended): Life, change: &JobChange) -> Option<()> {
    let map = shared.map();
    let (node, leader) = map.supernode_of(&change.home()).filter(|it| it.term.life() > ended)?.leader()?;
    let request = ChangeJob { leader, by: Grant::authority().into(), change: change.clone(), audit_event: None };
    match shared.unless_down(node, ask(shared.network(), map.endpoint(node)?, &request, TIMEOUT)).await {
        // An administrator may have set another schedule meanwhile.
        Ok(()) | Err(Fault::Refused(Error::Invalid(_))) => Some(()),
        Err(_) => None,
    }
}

/// Has the draft say of the jobs that have arrived that they are lacking no more.
pub fn draft(shared: &Shared, map: &mut Map) {
    let handed_over = shared.handed_over.lock();
    if !handed_over.is_disjoint(&map.abandonments.lacking_jobs) {
        Arc::make_mut(&mut map.abandonments).lacking_jobs.retain(|life| !handed_over.contains(life));
    }
}
