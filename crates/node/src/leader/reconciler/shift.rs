//! Which of a survey's chores are done before the next survey, and how many at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use gridvault_block::Address;
use gridvault_protocol::{
    chores::{Chore, Urgency},
    manifest::{ContainerId, Location},
    state::State,
};
use gridvault_wire::Fault;
use tokio::time::Instant;

use crate::leader::Leader;

/// Listing a container's blocks takes a pass over the index, so one pass lists them for many chores: for this part of
/// all blocks, which costs 3 bytes for each that is stored, or else for a number that costs little.
const BLOCKS_PER_LISTED: usize = 32;
const MIN_LISTED: usize = 1 << 17;
/// And for at most this many chores, or more in a supernode that has so many containers for each.
const CHORES_PER_SHIFT: usize = 64;
const CONTAINERS_PER_CHORE: usize = 32;
const CHORES_AT_ONCE: usize = 3;
/// No new chore is begun after this long, since something more pressing may have come up. It is longer
/// in a large supernode, or most of the time would go into listing.
const SHIFT: Duration = Duration::from_secs(2);
const SHIFT_PER_LISTING: u32 = 8;

#[derive(Default)]
pub struct Done {
    /// Of the last chore that failed.
    pub failure: Option<Fault>,
    pub reexamined: usize,
    pub rotten_slots: BTreeSet<u8>,
}

/// The blocks of some containers, in the order in which they lie.
type BlocksByContainer = BTreeMap<ContainerId, Vec<(Address, Location)>>;

impl Leader {
    pub(super) async fn work_a_shift(&self, state: Arc<State>, mut chores: Vec<Chore>) -> Done {
        // A scheduled scrub comes last, is in no hurry, and is nearly always under way. So it holds less memory.
        let unhurried = matches!(chores.first(), Some(Chore::Fill { urgency: Urgency::Low, .. }));
        let at_once = if unhurried { 1 } else { CHORES_AT_ONCE };
        let compulsory = count_compulsory(&chores);
        chores.truncate(count_worth_listing(&state, &chores, at_once).max(compulsory));

        let listing_began = Instant::now();
        let (snapshot, containers) = (state.clone(), chores.iter().flat_map(containers_of).copied().collect());
        let listed = self.context.host.compute(move || list_blocks(&snapshot, containers)).await;
        let shift = SHIFT.max(SHIFT_PER_LISTING * listing_began.elapsed());

        let work = async |chore: &Chore| {
            let blocks = containers_of(chore).iter().filter_map(|id| listed.get(id)).flatten().copied().collect();
            self.do_chore(&state, chore, blocks).await
        };
        let (began, mut done) = (Instant::now(), Done::default());
        let (mut waiting, mut running) = (chores.iter().enumerate(), FuturesUnordered::new());
        loop {
            while running.len() < at_once
                && let Some((_, chore)) =
                    waiting.next().filter(|(index, _)| *index < compulsory || began.elapsed() < shift)
            {
                running.push(async move { (chore, work(chore).await) });
            }
            match running.next().await {
                None => return done,
                Some((chore, Ok(rotten_slots))) => {
                    done.reexamined += usize::from(matches!(chore, Chore::Reexamine(_)));
                    done.rotten_slots.extend(rotten_slots);
                }
                Some((chore, Err(fault))) => {
                    tracing::debug!(prefix = ?self.supernode.prefix, ?chore, %fault, "a chore is put off");
                    done.failure = Some(fault);
                }
            }
        }
    }
}

/// Reexaminations are few, and count only if all of them are done in one go. If they come first, they are all begun,
/// however long that takes and however much they list.
fn count_compulsory(chores: &[Chore]) -> usize {
    let is_reexamination = |chore: &Chore| matches!(chore, Chore::Reexamine(_));
    match chores.first() {
        Some(Chore::Reexamine(_)) => chores.iter().rposition(is_reexamination).map_or(0, |last| last + 1),
        _ => 0,
    }
}

/// How many of the first chores one pass over the index should serve.
fn count_worth_listing(state: &State, chores: &[Chore], at_once: usize) -> usize {
    let mut room = (state.index.len() / BLOCKS_PER_LISTED * at_once / CHORES_AT_ONCE).max(MIN_LISTED);
    let fits = |chore: &&Chore| {
        let containers = containers_of(chore).iter().filter_map(|id| state.index.containers().get(id));
        let left = room.saturating_sub(containers.map(|container| container.blocks as usize).sum());
        std::mem::replace(&mut room, left) > 0
    };
    let most = CHORES_PER_SHIFT.max(state.index.containers().len() / CONTAINERS_PER_CHORE);
    chores.iter().take(most).take_while(fits).count()
}

fn containers_of(chore: &Chore) -> &[ContainerId] {
    match chore {
        Chore::Fill { container, .. } | Chore::Reexamine(container) => std::slice::from_ref(container),
        Chore::Rewrite(sources) | Chore::Regroup(sources) => sources,
        Chore::Close | Chore::CheckLog(_) | Chore::Checkpoint { .. } => &[],
    }
}

fn list_blocks(state: &State, containers: BTreeSet<ContainerId>) -> BlocksByContainer {
    let mut listed = BlocksByContainer::new();
    for (address, entry) in state.index.range(..).take_while(|_| !containers.is_empty()) {
        if containers.contains(&entry.location.container) {
            listed.entry(entry.location.container).or_default().push((address, entry.location));
        }
    }
    for blocks in listed.values_mut() {
        blocks.sort_unstable_by_key(|(_, location)| location.offset);
        blocks.shrink_to_fit();
    }
    listed
}
