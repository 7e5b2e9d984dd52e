//! Scheduling of maintenance tasks: how many of a survey's tasks run before the next survey, and how many at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use gridvault_block::Address;
use gridvault_protocol::{
    maintenance::{MaintenanceTask, Urgency},
    manifest::{ContainerId, Location},
    state::State,
};
use gridvault_wire::Fault;
use tokio::time::Instant;

use super::Reconciler;

/// Listing a container's blocks takes a pass over the whole index, so one pass lists the blocks for many tasks. It
/// lists one in this many of all blocks, which costs 3 bytes of memory per stored block, or [`MIN_LISTED`] if that is
/// more.
const BLOCKS_PER_LISTED: usize = 32;
const MIN_LISTED: usize = 1 << 17;
/// One time slice runs at most this many tasks, or one for every [`CONTAINERS_PER_TASK`] containers if that is more.
const TASKS_PER_SLICE: usize = 64;
const CONTAINERS_PER_TASK: usize = 32;
const TASKS_AT_ONCE: usize = 3;
/// No new task is begun after this long, since something more urgent may have come up. In a large supernode the slice
/// is [`SLICE_PER_LISTING`] times as long as the listing took, or most of the time would go into listing.
const TIME_SLICE: Duration = Duration::from_secs(2);
const SLICE_PER_LISTING: u32 = 8;

#[derive(Default)]
pub struct SliceResult {
    /// The error of the last task that failed.
    pub failure: Option<Fault>,
    pub reexamined: usize,
    /// Every [`MaintenanceTask::FillDamaged`] has been tried. One that failed waits for its next turn, since it may
    /// well be waiting for an owner that is away, and must not hold up other repairs for that long.
    pub filled_damaged: bool,
    pub rotten_slots: BTreeSet<u8>,
}

/// The blocks of some containers, in the order in which they lie.
type BlocksByContainer = BTreeMap<ContainerId, Vec<(Address, Location)>>;

impl Reconciler {
    /// Runs the first of `tasks`, which are sorted by urgency, for one time slice.
    pub(super) async fn run_time_slice(&self, state: Arc<State>, mut tasks: Vec<MaintenanceTask>) -> SliceResult {
        // A scheduled scrub comes last, is in no hurry, and is nearly always under way. It runs one task at a time, to
        // hold less memory.
        let unhurried = matches!(tasks.first(), Some(MaintenanceTask::Fill { urgency: Urgency::Low, .. }));
        let at_once = if unhurried { 1 } else { TASKS_AT_ONCE };
        let compulsory = count_compulsory(&tasks);
        let is_damaged = |task: &MaintenanceTask| matches!(task, MaintenanceTask::FillDamaged { .. });
        let mut damaged_left = tasks.iter().filter(|task| is_damaged(task)).count();
        tasks.truncate(count_worth_listing(&state, &tasks, at_once).max(compulsory));

        let listing_began = Instant::now();
        let (snapshot, containers) = (state.clone(), tasks.iter().flat_map(containers_of).copied().collect());
        let listed = self.host.compute(move || list_blocks(&snapshot, containers)).await;
        let time_slice = TIME_SLICE.max(SLICE_PER_LISTING * listing_began.elapsed());

        let work = async |task: &MaintenanceTask| {
            let blocks = containers_of(task).iter().filter_map(|id| listed.get(id)).flatten().copied().collect();
            self.run_task(&state, task, blocks).await
        };
        let (began, mut done) = (Instant::now(), SliceResult::default());
        let (mut waiting, mut running) = (tasks.iter().enumerate(), FuturesUnordered::new());
        loop {
            while running.len() < at_once
                && let Some((_, task)) =
                    waiting.next().filter(|(index, _)| *index < compulsory || began.elapsed() < time_slice)
            {
                running.push(async move { (task, work(task).await) });
            }
            let Some((task, outcome)) = running.next().await else { return done };
            if is_damaged(task) {
                damaged_left -= 1;
                done.filled_damaged = damaged_left == 0;
            }
            match outcome {
                Ok(rotten_slots) => {
                    done.reexamined += usize::from(matches!(task, MaintenanceTask::Reexamine(_)));
                    done.rotten_slots.extend(rotten_slots);
                }
                Err(fault) => {
                    let prefix = self.chain.supernode.prefix;
                    tracing::debug!(?prefix, ?task, %fault, "a maintenance task is put off");
                    done.failure = Some(fault);
                }
            }
        }
    }
}

/// How many of the first tasks must run, however long they take and however many blocks they list. Reexaminations of
/// damaged blocks count only if all are done in one time slice, so if they come first, all of them must run.
fn count_compulsory(tasks: &[MaintenanceTask]) -> usize {
    let is_reexamination =
        |task: &MaintenanceTask| matches!(task, MaintenanceTask::Reexamine(_) | MaintenanceTask::FillDamaged { .. });
    match tasks.first() {
        Some(first) if is_reexamination(first) => tasks.iter().rposition(is_reexamination).map_or(0, |last| last + 1),
        _ => 0,
    }
}

/// How many of the first maintenance tasks one pass over the index should serve.
fn count_worth_listing(state: &State, tasks: &[MaintenanceTask], at_once: usize) -> usize {
    let mut allowance = (state.index.len() / BLOCKS_PER_LISTED * at_once / TASKS_AT_ONCE).max(MIN_LISTED);
    let fits = |task: &&MaintenanceTask| {
        let containers = containers_of(task).iter().filter_map(|id| state.index.containers().get(id));
        let left = allowance.saturating_sub(containers.map(|container| container.blocks as usize).sum());
        std::mem::replace(&mut allowance, left) > 0
    };
    let most = TASKS_PER_SLICE.max(state.index.containers().len() / CONTAINERS_PER_TASK);
    tasks.iter().take(most).take_while(fits).count()
}

fn containers_of(task: &MaintenanceTask) -> &[ContainerId] {
    match task {
        MaintenanceTask::Fill { container, .. }
        | MaintenanceTask::Reexamine(container)
        | MaintenanceTask::FillDamaged { container, .. } => std::slice::from_ref(container),
        MaintenanceTask::Rewrite(sources) => sources,
        MaintenanceTask::Close | MaintenanceTask::CheckLog(_) | MaintenanceTask::Checkpoint { .. } => &[],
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
