//! Scheduling of maintenance tasks: how many of a survey's tasks run before the next survey, and how many at once.
//!
//! A task may wait for its budget for any time, so one that outlasts its time slice is not given up. It *lingers*:
//! surveys go on beside it, and so does more urgent work.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, channel::mpsc::UnboundedSender, future::BoxFuture, stream::FuturesUnordered};
use gridvault_block::Address;
use gridvault_protocol::{
    maintenance::{MaintenanceTask, Urgency},
    manifest::{ContainerId, Location},
    state::State,
};
use gridvault_wire::Fault;
use tokio::time::{Instant, sleep, sleep_until};

use super::{RETRY_PAUSE, Reconciler, UNHURRIED, least_pause};
use crate::leader::chain::Snapshot;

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
/// Tasks that are still running this many time slices after the end of theirs are left to linger.
const SLICES_TO_LINGER: u32 = 4;

/// Takes the tasks that linger, and runs them beside the reconciler's loop.
pub type Lingerer<'a> = UnboundedSender<BoxFuture<'a, ()>>;

/// While a task lingers, no other of its kind begins. That bounds the tasks under way, and none is begun twice.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Fill(Urgency),
    OverdueScrub,
    CheckPreviousOwner,
    Reexamination,
    Rewrite,
    Close,
    CheckLog,
    Checkpoint,
}

const SCHEDULED_SCRUB: Kind = Kind::Fill(Urgency::Low);

impl Kind {
    fn of(task: &MaintenanceTask) -> Self {
        match task {
            MaintenanceTask::Fill { urgency, .. } => Self::Fill(*urgency),
            MaintenanceTask::Reexamine { .. } | MaintenanceTask::FillDamaged { .. } => Self::Reexamination,
            MaintenanceTask::OverdueScrub { .. } => Self::OverdueScrub,
            MaintenanceTask::CheckPreviousOwner { .. } => Self::CheckPreviousOwner,
            MaintenanceTask::Rewrite(_) | MaintenanceTask::Convert(..) | MaintenanceTask::Stripe(_) => Self::Rewrite,

            MaintenanceTask::Rescue { .. } | MaintenanceTask::RecordLostLists { .. } => Self::Fill(Urgency::High),
            MaintenanceTask::Close => Self::Close,
            MaintenanceTask::CheckLog(_) => Self::CheckLog,
            MaintenanceTask::Checkpoint { .. } => Self::Checkpoint,
        }
    }
}

/// What earlier time slices have left behind.
#[derive(Default)]
pub struct Backlog {
    pub lingering: Vec<Kind>,
    /// The slots in which tasks have found bit rot since the last survey.
    pub rotten_slots: BTreeSet<u8>,
    /// The fills and rewrites whose last try failed, and when.
    failed: BTreeMap<(Kind, ContainerId), Instant>,
    /// Whether the last turn went to the tasks that have failed.
    is_retrying: bool,
}

impl Backlog {
    pub fn failed_rewrites(&self) -> BTreeSet<ContainerId> {
        self.failed.keys().filter(|(kind, _)| *kind == Kind::Rewrite).map(|(_, id)| *id).collect()
    }

    /// If the most urgent task has failed before, it may fail for ever, and take its whole time slice to do so. The
    /// tasks that have failed then take turns with the rest, and with each other.
    pub fn take_turns(&mut self, tasks: &mut [MaintenanceTask]) {
        if self.failed.is_empty() {
            return;
        }
        let due: BTreeSet<_> = tasks.iter().flat_map(subjects_of).collect();
        self.failed.retain(|subject, _| due.contains(subject));
        let failed_at = |task: &MaintenanceTask| subjects_of(task).filter_map(|it| self.failed.get(&it)).max().copied();
        if tasks.first().and_then(failed_at).is_some() {
            self.is_retrying = !self.is_retrying;
            tasks.sort_by_cached_key(|task| (failed_at(task).is_some() != self.is_retrying, failed_at(task)));
        }
    }
}

/// Leaves out the tasks of a kind that lingers, and those that are less urgent. Returns whether there were any.
pub fn hold_back(tasks: &mut Vec<MaintenanceTask>, lingering: &[Kind]) -> bool {
    let (due, lingers) = (tasks.len(), |task: &MaintenanceTask| lingering.contains(&Kind::of(task)));
    // After a restart, a disk can take an hour to check all its logs, and one that hangs never seals its checkpoint.
    // That is no reason for other work to wait. Nor is a scrub, or a rewrite that has gone ahead of repairs.
    let makes_way = |kind| {
        matches!(kind, Kind::Checkpoint | Kind::CheckLog | Kind::Rewrite)
            || matches!(kind, Kind::OverdueScrub | Kind::CheckPreviousOwner | SCHEDULED_SCRUB)
    };
    tasks.retain(|task| !lingers(task) || !makes_way(Kind::of(task)));
    tasks.truncate(tasks.iter().position(lingers).unwrap_or(due));
    tasks.len() < due
}

fn subjects_of(task: &MaintenanceTask) -> impl Iterator<Item = (Kind, ContainerId)> {
    let kind = Kind::of(task);
    task.containers().iter().filter(move |_| kind != Kind::Reexamination).map(move |id| (kind, *id))
}

#[derive(Default)]
pub struct SliceResult {
    /// The error of the last task that failed.
    pub failure: Option<Fault>,
    pub reexamined: usize,
    /// Every [`MaintenanceTask::FillDamaged`] has been tried. One that failed waits for its next turn, since it may
    /// well be waiting for an owner that is away, and must not hold up other repairs for that long.
    pub filled_damaged: bool,
}

/// The blocks of some containers, in the order in which they lie.
type BlocksByContainer = BTreeMap<ContainerId, Vec<(Address, Location)>>;

impl Reconciler {
    /// Runs the first of `tasks`, which are sorted by urgency, for one time slice.
    pub(super) async fn run_time_slice<'a>(
        &'a self,
        Snapshot { state, open }: Snapshot,
        mut tasks: Vec<MaintenanceTask>,
        news: impl Future<Output = ()>,
        lingerer: &Lingerer<'a>,
    ) -> SliceResult {
        // A scheduled scrub is in no hurry, and is nearly always under way. It runs one task at a time, to hold less
        // memory. Beside other work it runs only one, and the next survey does not wait for that.
        let is_scrub = |task: &MaintenanceTask| Kind::of(task) == SCHEDULED_SCRUB;
        let unhurried = tasks.first().is_some_and(is_scrub) && !tasks.iter().any(|it| Kind::of(it) == Kind::Rewrite);
        let mut has_scrub = false;
        tasks.retain(|task| unhurried || !is_scrub(task) || !std::mem::replace(&mut has_scrub, true));
        let at_once = if unhurried { 1 } else { TASKS_AT_ONCE };
        let compulsory = count_compulsory(&tasks);
        let is_damaged = |task: &MaintenanceTask| matches!(task, MaintenanceTask::FillDamaged { .. });
        let mut damaged_left = tasks.iter().filter(|task| is_damaged(task)).count();
        let reexaminations = tasks.iter().filter(|task| matches!(task, MaintenanceTask::Reexamine { .. })).count();
        let is_verdict_awaited = reexaminations > 0 && !self.reach.read().has_been_reexamined();
        tasks.truncate(count_worth_listing(&state, &tasks, at_once).max(compulsory));

        let listing_began = Instant::now();
        let (snapshot, containers) =
            (state.clone(), tasks.iter().flat_map(MaintenanceTask::containers).copied().collect());
        let listed = self.host.compute(move || list_blocks(&snapshot, containers)).await;
        let time_slice = TIME_SLICE.max(SLICE_PER_LISTING * listing_began.elapsed());

        // Commits wait for a reexamination, which only the survey of an open term plans. Tasks that are not held up by
        // their budget may finish first, so that this survey shows what they have done.
        let awaits_opening = !open && (state.index.has_tail() || state.index.damaged().next().is_some());
        let mut has_opened = pin!(self.chain.snapshot_where(|now| now.open).then(|_| sleep(RETRY_PAUSE)));
        let (began, mut done) = (Instant::now(), SliceResult::default());
        // A survey of many containers costs more than a slice of work. So the slice goes on, unless there is news.
        let mut ends_at = began + time_slice.max(least_pause(&state) * if unhurried { UNHURRIED } else { 1 });
        let (is_prolonged, mut news) = (ends_at > began + time_slice, pin!(news.fuse()));
        let cut_short = |ends_at: Instant| Instant::now().clamp(began + time_slice, ends_at);
        let (mut waiting, mut running, mut kinds) =
            (tasks.into_iter().enumerate(), FuturesUnordered::new(), Vec::new());
        loop {
            while running.len() < at_once
                && let Some((_, task)) =
                    waiting.next().filter(|(index, _)| *index < compulsory || Instant::now() < ends_at)
            {
                let blocks = task.containers().iter().filter_map(|id| listed.get(id)).flatten().copied().collect();
                kinds.push(Kind::of(&task));
                running.push(self.attempt(state.clone(), task, blocks).boxed());
            }
            if !unhurried && kinds == [SCHEDULED_SCRUB] {
                break;
            }
            let may_linger = !kinds.contains(&Kind::Reexamination);
            let finished = tokio::select! {
                biased;
                finished = running.next() => finished,
                () = &mut news, if is_prolonged => {
                    ends_at = cut_short(ends_at);
                    continue;
                }
                () = sleep_until(ends_at + SLICES_TO_LINGER * time_slice), if may_linger => break,
                () = &mut has_opened, if may_linger && awaits_opening => break,
            };
            let Some((task, outcome)) = finished else { return done };
            remove_one(&mut kinds, &task);
            if is_damaged(&task) {
                damaged_left -= 1;
                done.filled_damaged = damaged_left == 0;
            }
            match outcome {
                Ok(()) => done.reexamined += usize::from(matches!(task, MaintenanceTask::Reexamine { .. })),
                Err(fault) => (done.failure, ends_at) = (Some(fault), cut_short(ends_at)),
            }
            // Commits learn the outcome from the next survey.
            if is_verdict_awaited && done.reexamined == reexaminations {
                break;
            }
        }
        gridvault_protocol::mark("a maintenance task that lingers");
        self.backlog.lock().lingering.extend(kinds);
        let finish = async move {
            while let Some((task, _)) = running.next().await {
                remove_one(&mut self.backlog.lock().lingering, &task);
                self.wake();
            }
        };
        drop(lingerer.unbounded_send(finish.boxed()));
        done
    }

    /// Runs a task, and notes its outcome in the backlog.
    async fn attempt(
        &self,
        state: Arc<State>,
        task: MaintenanceTask,
        blocks: Vec<(Address, Location)>,
    ) -> (MaintenanceTask, Result<(), Fault>) {
        let outcome = self.run_task(&state, &task, blocks).await;
        let mut backlog = self.backlog.lock();
        match &outcome {
            Ok(rotten_slots) => {
                backlog.rotten_slots.extend(rotten_slots);
                subjects_of(&task).for_each(|subject| _ = backlog.failed.remove(&subject));
            }
            Err(fault) => {
                tracing::debug!(prefix = ?self.chain.supernode.prefix, ?task, %fault, "a maintenance task is put off");
                backlog.failed.extend(subjects_of(&task).map(|subject| (subject, Instant::now())));
            }
        }
        (task, outcome.map(drop))
    }
}

fn remove_one(kinds: &mut Vec<Kind>, task: &MaintenanceTask) {
    if let Some(index) = kinds.iter().position(|kind| *kind == Kind::of(task)) {
        kinds.swap_remove(index);
    }
}

/// How many of the first tasks must run, however long they take and however many blocks they list. Reexaminations of
/// damaged blocks count only if all are done in one time slice, so if they come first, all of them must run.
fn count_compulsory(tasks: &[MaintenanceTask]) -> usize {
    let is_reexamination = |task: &MaintenanceTask| Kind::of(task) == Kind::Reexamination;
    match tasks.first() {
        Some(first) if is_reexamination(first) => tasks.iter().rposition(is_reexamination).map_or(0, |last| last + 1),
        _ => 0,
    }
}

/// How many of the first maintenance tasks one pass over the index should serve.
fn count_worth_listing(state: &State, tasks: &[MaintenanceTask], at_once: usize) -> usize {
    let mut allowance = (state.index.len() / BLOCKS_PER_LISTED * at_once / TASKS_AT_ONCE).max(MIN_LISTED);
    let fits = |task: &&MaintenanceTask| {
        let containers = task.containers().iter().filter_map(|id| state.index.containers().get(id));
        let left = allowance.saturating_sub(containers.map(|container| container.blocks as usize).sum());
        std::mem::replace(&mut allowance, left) > 0
    };
    let most = TASKS_PER_SLICE.max(state.index.containers().len() / CONTAINERS_PER_TASK);
    tasks.iter().take(most).take_while(fits).count()
}

fn list_blocks(state: &State, containers: BTreeSet<ContainerId>) -> BlocksByContainer {
    let mut listed = BlocksByContainer::new();
    for (address, entry) in state.index.range(..).take_while(|_| !containers.is_empty()) {
        if containers.contains(&entry.location.container) {
            listed.entry(entry.location.container).or_default().push((address, entry.location));
        }
    }
    for blocks in listed.values_mut() {
        blocks.sort_unstable_by_key(|(_, location)| location.order());
        blocks.shrink_to_fit();
    }
    listed
}
