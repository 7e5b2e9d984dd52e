//! The reconciler: a control loop that makes a supernode's disks hold what its chain and the map say they should.
//!
//! Each pass is a *survey*: ask every disk what it has (`inventory`), compare that with the state, and list the
//! maintenance tasks that are due. The loop then runs the most urgent tasks (`schedule`, `maintenance`), and surveys
//! again. Repair, moves, scrubbing, compaction, checkpoints and the rewriting after a split are all such tasks.
//!
//! The reconciler also tells disks which files they may delete (`release`). It remembers nothing from one term to the
//! next. What can be read is decided in `protocol/health`, and which tasks are due in `protocol/maintenance`.

mod inventory;
mod last_batch;
mod maintenance;
mod release;
mod rescue;
mod rewrite;
mod schedule;

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU8, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, channel::mpsc};
use gridvault_platform::Host;
use gridvault_protocol::{
    SLOTS,
    domains::Domains,
    health::{Agenda, Event, FailedReads, Look, Surveyed},
    limits::Limits,
    maintenance::{Conversion, Lull, MaintenanceTask, TaskPlanner, striped_containers},
    manifest::ContainerId,
    map::{Map, Position, Supernode},
    release::{HeldFile, passed_on, redundant, to_take_over},
    report::Survey,
    state::State,
    survey::{Finding, Holdings, NEARLY_FULL_PERCENT},
};
use gridvault_wire::Fault;
use parking_lot::Mutex;
use tokio::time::Instant;

use self::{
    maintenance::UnwrittenRun,
    schedule::{Backlog, Kind, Lingerer, hold_back},
};
use super::{
    chain::{Chain, Snapshot},
    reach::Reach,
    sequencer::Sequencer,
};
use crate::{
    Node, budget::Budget, coordinator_link::CoordinatorLink, gather::BlockReader, local_map::LocalMap, rpc::Rpc,
};

/// The pause after an inventory in which too few disks answered.
const INVENTORY_PAUSE: Duration = Duration::from_millis(100);
/// The pause between surveys while something is wrong that this leader cannot repair by itself.
const RETRY_PAUSE: Duration = Duration::from_millis(300);
/// The pause between surveys while nothing is wrong, but the leader is waiting for others to finish something.
const WAITING_PAUSE: Duration = Duration::from_millis(900);
const HEALTHY_PAUSE: Duration = Duration::from_secs(5);
/// While nothing is urgent, surveys are so many times further apart than the [least](least_pause).
const UNHURRIED: u32 = 10;
/// The most that is added to [`HEALTHY_PAUSE`] while nothing is written.
const IDLE_PAUSE: Duration = Duration::from_secs(25);

/// A survey costs in proportion to the number of containers. With pauses in the same proportion, surveys that no event
/// has asked for cost a full supernode no more a second than a small one.
fn least_pause(state: &State) -> Duration {
    Duration::from_millis(state.index.containers().len() as u64)
}

/// When all is well, a survey is only a precaution.
fn healthy_pause(state: &State) -> Duration {
    HEALTHY_PAUSE.max(UNHURRIED * least_pause(state))
}

/// Harm to any supernode may concern the disks of all others.
fn tells_of_harm(newer: &Map, map: &Map) -> bool {
    (newer.loss_suspected && !map.loss_suspected) || FailedReads::newest(newer) >= Some(map.version)
}

pub struct Reconciler {
    host: Arc<dyn Host>,
    map: Arc<LocalMap>,
    coordinators: Arc<CoordinatorLink>,
    rpc: Arc<Rpc>,
    budget: Arc<Budget>,
    block_reader: Arc<BlockReader>,
    limits: Limits,
    chain: Arc<Chain>,
    sequencer: Arc<Sequencer>,
    reach: Arc<Reach>,
    backlog: Mutex<Backlog>,
    /// Whether the last survey saw all 12 owners with this term's log, and with all of the checkpoint before the log.
    logs_whole: AtomicBool,
    /// See [`redundant`]. As of the last survey, which counted so many damaged blocks.
    redundant: Mutex<(BTreeSet<HeldFile>, usize)>,
    /// See [`to_take_over`]. As of the last survey.
    to_take_over: Mutex<BTreeSet<HeldFile>>,
    has_checkpointed: AtomicBool,
    /// The epoch of the last checkpoint of this term that kept no older run.
    rewritten_in: Mutex<gridvault_block::Epoch>,
    /// The least `free_percent` of any owner at the last inventory.
    free_percent: AtomicU8,
    unwritten_run: Mutex<Option<UnwrittenRun>>,
    /// The domains' settings by which the last survey went.
    surveyed_domains: Mutex<Domains>,
}

impl Reconciler {
    pub fn new(node: &Node, chain: Arc<Chain>, sequencer: Arc<Sequencer>, reach: Arc<Reach>) -> Self {
        Self {
            host: node.host.clone(),
            map: node.map.clone(),
            coordinators: node.coordinators.clone(),
            rpc: node.rpc.clone(),
            budget: node.budget.clone(),
            block_reader: node.block_reader.clone(),
            limits: node.config.limits,
            chain,
            sequencer,
            reach,
            backlog: Mutex::default(),
            logs_whole: AtomicBool::new(false),
            redundant: Mutex::default(),
            to_take_over: Mutex::default(),
            has_checkpointed: AtomicBool::new(false),
            rewritten_in: Mutex::default(),
            free_percent: AtomicU8::new(100),
            unwritten_run: Mutex::default(),
            surveyed_domains: Mutex::default(),
        }
    }

    /// Surveys and repairs until the term ends.
    pub async fn run(&self) {
        let (lingerer, lingering) = mpsc::unbounded();
        tokio::select! {
            biased;
            () = self.keep_surveying(&lingerer) => {}
            () = self.read_last_batch().then(|()| std::future::pending()) => {}
            () = lingering.for_each_concurrent(None, |tasks| tasks) => {}
        }
    }

    async fn keep_surveying<'a>(&'a self, lingerer: &Lingerer<'a>) {
        let mut history = History::default();
        loop {
            // Read before the state, or a task that finishes during the survey would seem to be due again.
            history.lingering = self.backlog.lock().lingering.clone();
            let snapshot = self.chain.snapshot_where(|_| true).await;
            let (Ok(map), Ok(supernode)) = (self.map.current(), self.chain.in_map()) else { return };
            let (position, stored_bytes) = (snapshot.state.position, snapshot.state.index.compressed_bytes());
            let was_open = snapshot.open;
            let news = || self.until_news(&map, &supernode);
            let pause = match self.survey(&mut history, snapshot, &map, &supernode).await {
                Next::Pause(pause) => pause,
                Next::Work(surveyed, tasks) => match self.work(&mut history, surveyed, tasks, news(), lingerer).await {
                    Ok(()) => continue,
                    Err(_) => RETRY_PAUSE,
                },
            };
            tokio::select! {
                biased;
                () = news() => {}
                _ = self.chain.snapshot_where(|now| now.open), if !was_open => {}
                () = self.until_room_has_shrunk(&history.holdings, stored_bytes) => {}
                () = self.pause(pause, position, map.loss_suspected) => {}
            }
        }
    }

    /// Waits for an event that outdates the survey which went by `map`.
    async fn until_news(&self, map: &Map, supernode: &Supernode) {
        let concerns_us = |newer: &Map| {
            newer.supernodes.get(&supernode.prefix) != Some(supernode)
                || newer.domains.differ_in_parity(&map.domains)
                || tells_of_harm(newer, map)
                || (&newer.scrub, newer.collection.requested) != (&map.scrub, map.collection.requested)
        };
        tokio::select! {
            biased;
            () = self.reach.until_a_survey_is_due() => {}
            _ = self.map.wait_until(concerns_us) => {}
        }
    }

    /// Runs the most urgent of the tasks, and fails if any of those failed.
    async fn work<'a>(
        &'a self,
        history: &mut History,
        surveyed: Snapshot,
        tasks: Vec<MaintenanceTask>,
        news: impl Future<Output = ()>,
        lingerer: &Lingerer<'a>,
    ) -> Result<(), Fault> {
        let reexaminations = tasks.iter().filter(|task| matches!(task, MaintenanceTask::Reexamine { .. })).count();
        let began = Instant::now();
        let done = tokio::select! {
            biased;
            done = self.run_time_slice(surveyed, tasks, news, lingerer) => done,
            never = self.keep_taking_inventory(&mut history.holdings) => match never {},
        };
        if reexaminations > 0 && done.reexamined == reexaminations {
            self.reach.handle(Event::Looked(Look::Reexamination, began.elapsed()));
        }
        if done.filled_damaged {
            self.reach.handle(Event::Looked(Look::Partial, began.elapsed()));
        }
        done.failure.map_or(Ok(()), Err)
    }

    /// Sleeps between surveys. A healthy supernode sleeps on, for up to [`IDLE_PAUSE`], while its chain stays at
    /// `surveyed`. It does not while a loss is suspected, since the map could then not tell it of another.
    async fn pause(&self, pause: Duration, surveyed: Position, loss_suspected: bool) {
        tokio::time::sleep(pause).await;
        if pause >= HEALTHY_PAUSE && !loss_suspected {
            let written = self.chain.snapshot_where(|now| now.state.position != surveyed);
            drop(tokio::time::timeout(IDLE_PAUSE, written).await);
        }
    }

    /// Waits until backups may have taken a quarter of the free space that `holdings` show, which they can do in less than
    /// a pause if the disks are small. Supernodes grow alike, so this one's growth from `stored_bytes` stands for all.
    async fn until_room_has_shrunk(&self, holdings: &[Holdings; SLOTS], stored_bytes: u64) {
        let free = holdings.iter().filter_map(Holdings::answering).map(|owner| owner.free_percent).min();
        let Some(free) = free.filter(|percent| *percent < 50) else { return std::future::pending().await };
        let limit = stored_bytes + stored_bytes / 400 * u64::from(free.max(NEARLY_FULL_PERCENT));
        tokio::time::sleep(INVENTORY_PAUSE).await;
        self.chain.snapshot_where(|now| now.state.index.compressed_bytes() > limit).await;
    }

    /// Takes an inventory, publishes what it shows, and decides what to do next.
    async fn survey(
        &self,
        history: &mut History,
        Snapshot { state, open: has_opened }: Snapshot,
        map: &Map,
        supernode: &Supernode,
    ) -> Next {
        let rotten_slots = std::mem::take(&mut self.backlog.lock().rotten_slots);
        rotten_slots.into_iter().for_each(|slot| history.holdings[usize::from(slot)].distrusted = true);
        let Some(findings) = self.take_inventory(&mut history.holdings, &state, supernode).await else {
            return Next::Pause(INVENTORY_PAUSE);
        };
        let holdings = &history.holdings;
        let has_log = |slot: &Holdings| slot.answering().is_some_and(|it| it.joined && it.log_checked.is_some());
        self.logs_whole.store(holdings.iter().all(has_log), Relaxed);
        let surveyed = Surveyed { state: &state, supernode, holdings, findings: &findings };
        let latest = self.chain.snapshot().map_or(state.clone(), |latest| latest.state);
        self.reach.handle(Event::Surveyed { surveyed, latest: &latest, map });
        let Agenda { suspects, reexamine, unconfirmed } = self.reach.read().agenda(surveyed, self.reach.now());
        let before = self.last_survey().unwrap_or_default();
        // Garbage collection that an admin has asked for is followed by one thorough compaction.
        let requested = map.collection.requested;
        let thorough = state.epoch() >= requested && before.compacted.max(map.collection.compacted) < requested;
        let (settings, scrub, open) = (&map.settings, &map.scrub, has_opened && !self.chain.peers.is_broken());
        let failed_rewrites = self.backlog.lock().failed_rewrites();
        let conversion = Conversion::with_room_on(holdings);
        let convertible_bytes = conversion.bytes(&state, &map.domains);
        let unconverted = match open && convertible_bytes > 0 {
            true => self.find_unconverted(&state, map, conversion).await,
            false => BTreeSet::new(),
        };
        let planner = TaskPlanner {
            state: &state,
            supernode,
            holdings,
            findings: &findings,
            unconfirmed: &unconfirmed,
            settings,
            scrub,
            suspects: &suspects,
            failed_rewrites: &failed_rewrites,
            conversion,
            unconverted: &unconverted,
            loss_suspected: map.loss_suspected,
            open,
            reexamine,
            thorough,
            erasing: thorough && map.is_erasing(),
            log_unerased: thorough && map.is_erasing() && *self.rewritten_in.lock() < map.erasure,
            checkpoint_overdue: self.sequencer.is_checkpoint_overdue(),
            checkpoint_lacks_room: self.unwritten_run.lock().is_some_and(|run| run.lacks_room),
            busy: self.budget.is_busy(),
        };
        let mut tasks = planner.tasks();
        self.reach.write().put_off_failed_fills(&mut tasks.list, self.reach.now());
        self.reach.write().add_checks_of_previous_owners(&mut tasks.list, surveyed);
        let wants_checkpoint = planner.wants_checkpoint();

        let unswept = self.prompt_sweeps(&state, supernode, holdings).await;
        // What striping has left to sweep is no work that anybody waits for.
        history.is_striping &= unswept && !tasks.rewriting;
        let awaits_sweep = unswept && !history.is_striping;
        if !unswept && !tasks.rewriting {
            history.is_striping = self.add_stripings(&planner, &state, &mut history.striped, &mut tasks.list).await;
        }
        let unreadable = self.unreadable_homes(map, surveyed).await;
        let mut survey = self.reach.read().summarize(surveyed, unconfirmed);
        survey.unreached_absent_owners.extend(unreadable);
        *self.to_take_over.lock() = if survey.lost_blocks > 0 { to_take_over(surveyed) } else { BTreeSet::new() };
        let is_sure =
            !survey.superseded.is_empty() && suspects.is_empty() && self.reach.read().has_examined_all_losses(surveyed);
        *self.redundant.lock() = match is_sure {
            true => (
                redundant(surveyed, &survey.superseded, &self.reach.read().taken_over()),
                state.index.damaged().count(),
            ),
            false if suspects.is_empty() && !map.loss_suspected => (passed_on(surveyed), 0),
            false => Default::default(),
        };
        survey.awaits_checkpoint = wants_checkpoint && !self.has_checkpointed.load(Relaxed);
        survey.awaits_close = tasks.awaits_close;
        survey.rewriting = tasks.rewriting || awaits_sweep;
        survey.lacks_room = tasks.lacks_room && !unswept;
        survey.unconverted_bytes = match conversion {
            Conversion::BothWays => convertible_bytes,
            Conversion::Shrinking => Conversion::BothWays.bytes(&state, &map.domains),
        };
        survey.conversion_lacks_room = survey.unconverted_bytes > 0 && convertible_bytes == 0 && !survey.rewriting;
        // The present pass is undone again if the margin comes to count a disk that it has not read.
        let earlier_pass = before.scrubbed.min(scrub.pass.saturating_sub(1));
        survey.scrubbed = tasks.scrubbed.done.unwrap_or_default().max(earlier_pass);
        survey.unscrubbed_bytes = tasks.scrubbed.unread_bytes.into_iter().filter(|_| scrub.requested).collect();
        let compacted = thorough && tasks.compacted && !unswept;
        survey.compacted = if compacted { requested } else { before.compacted.max(map.collection.compacted) };
        let needs_retry =
            unswept || survey.check_pending || self.chain.peers.any_full() || !surveyed.all_owners_answer();
        let waiting =
            !survey.unreached_absent_owners.is_empty() || !open || (thorough && !compacted) || survey.inherits;
        let waiting = waiting || survey.lacks_room;
        self.reach.handle(Event::Summarized(surveyed, Box::new(survey)));
        self.surveyed_domains.lock().clone_from(&map.domains);

        // While blocks are out of reach or unconverted, each survey reads the whole index.
        let reads_index = findings.iter().any(Finding::is_out_of_reach) || !unconverted.is_empty();
        let blocks_read = if reads_index { state.index.len() } else { 0 };
        // Writers wait until a term's health is known.
        let listing = if self.reach.read().is_known() { least_pause(&state) } else { Duration::ZERO };
        let counting = listing.max(Duration::from_micros(blocks_read as u64));
        self.backlog.lock().take_turns(&mut tasks.list);
        let is_held_up = hold_back(&mut tasks.list, &history.lingering);
        match tasks.list[..] {
            [_, ..] => Next::Work(Snapshot { state, open: has_opened }, tasks.list),
            [] if is_held_up => Next::Pause(healthy_pause(&state).max(counting)),
            [] if needs_retry => Next::Pause(RETRY_PAUSE.max(counting)),
            [] if waiting => Next::Pause(WAITING_PAUSE.max(counting)),
            [] => Next::Pause(healthy_pause(&state)),
        }
    }

    /// Returns whether there are any. The index is read only if some containers are not known to be `striped`.
    async fn add_stripings(
        &self,
        planner: &TaskPlanner<'_>,
        state: &Arc<State>,
        striped: &mut BTreeSet<ContainerId>,
        tasks: &mut Vec<MaintenanceTask>,
    ) -> bool {
        let lull = match !planner.busy && self.budget.idle_for() >= self.limits.stripe_after {
            true => Lull::Standstill,
            false if self.chain.disk.store.takes_only_a_trickle() => Lull::Trickle,
            false => return false,
        };
        if planner.stripings(tasks, striped, &self.limits, lull).is_empty() {
            return false;
        }
        let (state, limits) = (state.clone(), self.limits);
        *striped = self.host.compute_bulk(move || striped_containers(&state, &limits)).await;
        let stripings = planner.stripings(tasks, striped, &limits, lull);
        let has_some = !stripings.is_empty();
        if has_some {
            gridvault_protocol::mark("striping at an idle time");
            // A scheduled scrub goes on beside them.
            tasks.truncate(1);
            tasks.extend(stripings);
        }
        has_some
    }

    async fn find_unconverted(&self, state: &Arc<State>, map: &Map, conversion: Conversion) -> BTreeSet<ContainerId> {
        let (state, domains) = (state.clone(), map.domains.clone());
        self.host.compute(move || conversion.containers(&state, &domains)).await
    }

    /// Cuts short the pause before the next survey.
    pub fn wake(&self) {
        self.reach.ask_for_a_survey();
    }

    /// See [`gridvault_protocol::health::SupernodeHealth::survey`].
    pub fn last_survey(&self) -> Option<Survey> {
        let (snapshot, supernode) = (self.chain.snapshot()?, self.chain.in_map());
        // The grid must not seem settled between a change of parity and the next survey.
        let changed = self.map.current().ok().filter(|map| map.domains.differ_in_parity(&self.surveyed_domains.lock()));
        let mut survey =
            self.reach.read().survey(&snapshot.state, supernode.as_ref().unwrap_or(&self.chain.supernode))?;
        if let Some(map) = changed {
            survey.unconverted_bytes =
                Conversion::BothWays.bytes(&snapshot.state, &map.domains).max(survey.unconverted_bytes);
            survey.conversion_lacks_room = false;
        }
        // R20: a conversion that has been called off may still take effect.
        if survey.unconverted_bytes == 0 {
            survey.unconverted_bytes = self.chain.weakening_bytes();
        }
        Some(survey)
    }
}

/// What the loop carries from one survey to the next.
#[derive(Default)]
struct History {
    holdings: [Holdings; SLOTS],
    /// The kinds of task that were lingering when the survey began.
    lingering: Vec<Kind>,
    /// See [`striped_containers`].
    striped: BTreeSet<ContainerId>,
    /// The last rewrites were only for stripes.
    is_striping: bool,
}

/// What to do after a survey.
enum Next {
    Work(Snapshot, Vec<MaintenanceTask>),
    Pause(Duration),
}
