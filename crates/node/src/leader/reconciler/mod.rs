//! The one loop that makes a supernode's disks what its chain and the map say: ask, compare, do the maintenance tasks,
//! and again.
//!
//! Repair, moves, scrubbing, compaction and the rewriting after a split are all maintenance tasks of this loop.

mod look;
mod maintenance;
mod release;
mod shift;
mod strays;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use gridvault_protocol::{
    SLOTS,
    maintenance::{MaintenanceTask, Situation},
    manifest::ContainerId,
    map::{Holder, Map, Position, Supernode},
    report::{PossibleLoss, Survey},
    state::{Damage, State},
    survey::{Finding, Holdings, Possession, summarize},
};
use gridvault_wire::{Fault, leader::Suspect, peer::Shard};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

use self::strays::Strays;
use super::{Chain, Leader};

/// After a look in which too few holders answered.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// Between surveys, while something is amiss that this leader cannot mend by itself.
const SHORT_REST: Duration = Duration::from_millis(300);
/// While nothing is amiss, but it waits for others to finish something.
const WAITING_REST: Duration = Duration::from_millis(900);
const LONG_REST: Duration = Duration::from_secs(5);
/// Added to that, for as long as nothing is written.
const IDLE_REST: Duration = Duration::from_secs(25);
const REEXAMINE_EVERY: Duration = Duration::from_secs(20);
const MAX_SUSPECTS: usize = 1024;

#[derive(Default)]
pub struct Reconciler {
    survey: Mutex<Option<Survey>>,
    /// Containers with fewer than 9 holders in reach. `None` until every owner has been heard.
    out_of_reach: watch::Sender<Option<BTreeSet<ContainerId>>>,
    /// Files in which a reader has found a bad fragment.
    suspects: Mutex<BTreeSet<(ContainerId, u8)>>,
    /// For each container that has been reexamined since its last loss, the holders that some owner did not reach.
    missed: Mutex<BTreeMap<ContainerId, BTreeSet<Holder>>>,
    strays: Mutex<Strays>,
    /// All 12 owners have been seen with this term's log, and all of the checkpoint that it follows.
    logs_whole: AtomicBool,
    woken: Notify,
}

impl Reconciler {
    pub fn wake(&self) {
        self.woken.notify_one();
    }

    pub fn survey(&self) -> Option<Survey> {
        let strays = self.strays.lock().wanted();
        let has_leads = !strays.is_empty() || !self.suspects.lock().is_empty();
        self.survey.lock().clone().map(|survey| Survey {
            check_pending: survey.check_pending || has_leads,
            strays,
            ..survey
        })
    }

    pub async fn first_look(&self) {
        drop(self.out_of_reach.subscribe().wait_for(Option::is_some).await);
    }

    pub fn is_out_of_reach(&self, container: ContainerId) -> bool {
        self.out_of_reach.borrow().as_ref().is_some_and(|containers| containers.contains(&container))
    }

    pub fn suspects_a_loss(&self) -> bool {
        self.survey.lock().as_ref().is_some_and(Survey::suspects_a_loss)
    }

    /// See [`Survey::unconfirmed_blocks`].
    fn unconfirmed_blocks(&self, state: &State) -> u64 {
        let examined = self.missed.lock();
        let unconfirmed = state.index.damaged().filter(|(_, damage, _)| *damage == Damage::Unconfirmed);
        unconfirmed.filter(|(_, _, entry)| examined.contains_key(&entry.location.container)).count() as u64
    }

    /// A loss is recorded even if previous owners were silent (R6), so it is in doubt unless a repair has heard all of
    /// them.
    fn doubts_of_records(&self, state: &State, supernode: &Supernode) -> Vec<PossibleLoss> {
        let mut missed = self.missed.lock();
        missed.retain(|id, _| state.index.containers().contains_key(id));
        let mut blocks = BTreeMap::<_, u64>::new();
        for (_, _, entry) in state.index.damaged().filter(|(_, damage, _)| *damage == Damage::Lost) {
            *blocks.entry(missed.get(&entry.location.container)).or_default() += 1;
        }
        let doubt = |(missed, blocks): (Option<&BTreeSet<Holder>>, u64)| {
            let previous_owners = Shard::all_of(supernode).filter(|shard| !shard.is_owners(supernode));
            let unheard = previous_owners.filter(|shard| missed.is_none_or(|missed| missed.contains(&shard.holder)));
            PossibleLoss { blocks, slots_needed: 1, unheard: unheard.map(|shard| (shard.slot, shard.holder)).collect() }
        };
        blocks.into_iter().map(doubt).collect()
    }

    /// Forgets the suspects that no fill could mend, and returns the rest.
    fn suspects_among(&self, findings: &[Finding]) -> BTreeSet<(ContainerId, u8)> {
        let is_held = |&(id, slot): &(ContainerId, u8)| {
            let finding = findings.iter().find(|finding| finding.id == id && !finding.is_out_of_reach());
            let owner = finding.and_then(|finding| finding.owners.get(usize::from(slot)));
            owner.is_some_and(|owner| *owner != Possession::Lacks)
        };
        let mut suspects = self.suspects.lock();
        suspects.retain(is_held);
        suspects.clone()
    }
}

/// What the loop carries from one survey to the next.
#[derive(Default)]
struct Memory {
    holdings: [Holdings; SLOTS],
    /// When every damaged block had last been looked at.
    reexamined: Option<Instant>,
    /// Those that answered the survey before.
    previous_owners: BTreeSet<Holder>,
}

impl Memory {
    /// A previous owner that has come back may hold what a damaged block lacks, and must not be dropped before that is
    /// known.
    fn note_previous_owners(&mut self) {
        let previous_owners =
            self.holdings.iter().flat_map(|slot| &slot.previous_owners).map(|(holder, _)| *holder).collect();
        if !self.previous_owners.is_superset(&previous_owners) {
            self.reexamined = None;
        }
        self.previous_owners = previous_owners;
    }
}

/// What to do after a survey.
enum Next {
    Work(Arc<State>, Vec<MaintenanceTask>),
    Rest(Duration),
}

impl Leader {
    pub(super) async fn reconcile(self: Arc<Self>) {
        let mut memory = Memory::default();
        loop {
            let chain = self.chain_where(|_| true).await;
            let (Ok(map), Ok(supernode)) = (self.map.current(), self.in_map()) else { return };
            let position = chain.state.position;
            let rest = match self.survey(&mut memory, chain, &map, &supernode).await {
                Next::Rest(rest) => rest,
                Next::Work(state, tasks) => match self.work(&mut memory, state, tasks).await {
                    Ok(()) => continue,
                    Err(_) => SHORT_REST,
                },
            };
            let concerns_us = |newer: &Map| {
                newer.supernodes.get(&supernode.prefix) != Some(&supernode)
                    || (&newer.scrub, newer.collection.requested) != (&map.scrub, map.collection.requested)
            };
            tokio::select! {
                biased;
                () = self.reconciler.woken.notified() => {}
                _ = self.map.wait_until(concerns_us) => {}
                () = self.rest(rest, position) => {}
            }
        }
    }

    /// Fails if any of the maintenance tasks did.
    async fn work(&self, memory: &mut Memory, state: Arc<State>, tasks: Vec<MaintenanceTask>) -> Result<(), Fault> {
        let reexaminations = tasks.iter().filter(|task| matches!(task, MaintenanceTask::Reexamine(_))).count();
        let done = tokio::select! {
            biased;
            done = self.work_a_shift(state, tasks) => done,
            never = self.finish_first_look() => match never {},
        };
        done.rotten_slots.iter().for_each(|slot| memory.holdings[usize::from(*slot)].distrusted = true);
        if reexaminations > 0 && done.reexamined == reexaminations {
            memory.reexamined = Some(Instant::now());
        }
        done.failure.map_or(Ok(()), Err)
    }

    /// A long rest goes on for as long as the chain stays where it was `surveyed`.
    async fn rest(&self, rest: Duration, surveyed: Position) {
        tokio::time::sleep(rest).await;
        if rest >= LONG_REST {
            drop(tokio::time::timeout(IDLE_REST, self.chain_where(|now| now.state.position != surveyed)).await);
        }
    }

    async fn survey(
        &self,
        memory: &mut Memory,
        Chain { state, open }: Chain,
        map: &Map,
        supernode: &Supernode,
    ) -> Next {
        let Some(findings) = self.look(&mut memory.holdings, &state, open, supernode).await else {
            return Next::Rest(LOOK_AGAIN_AFTER);
        };
        memory.note_previous_owners();
        let holdings = &memory.holdings;
        let has_log = |slot: &Holdings| slot.owner.as_ref().is_some_and(|it| it.joined && it.log_checked.is_some());
        self.reconciler.logs_whole.store(holdings.iter().all(has_log), Relaxed);
        let suspects = self.reconciler.suspects_among(&findings);
        let before = self.reconciler.survey.lock().clone().unwrap_or_default();
        let ordered = map.collection.requested;
        let thorough = state.epoch() >= ordered && before.compacted.max(map.collection.compacted) < ordered;
        let reexamine = memory.reexamined.is_none_or(|when| when.elapsed() >= REEXAMINE_EVERY);
        let (settings, scrub, open) = (&map.settings, &map.scrub, open && !self.peers.is_broken());
        let situation = Situation {
            state: &state,
            supernode,
            holdings,
            findings: &findings,
            settings,
            scrub,
            suspects: &suspects,
            open,
            reexamine,
            thorough,
            checkpoint_overdue: self.is_checkpoint_overdue(),
            busy: self.budget.is_busy(),
            quiet_for: self.budget.quiet_for(),
        };
        let tasks = situation.tasks();

        let unswept = self.nudge_holders(&state, supernode, holdings).await;
        let mut survey = summarize(&state, supernode, holdings, &findings);
        survey.possible_losses.extend(self.reconciler.doubts_of_records(&state, supernode));
        survey.unconfirmed_blocks = self.reconciler.unconfirmed_blocks(&state);
        let out_of_reach = |id| self.reconciler.is_out_of_reach(id);
        let damage_in_reach = state.index.damaged().any(|(_, _, entry)| !out_of_reach(entry.location.container));
        survey.check_pending = memory.reexamined.is_none() && damage_in_reach;
        survey.undecided |= survey.check_pending && state.index.damaged().any(|(_, it, _)| it == Damage::Unconfirmed);
        survey.rewriting = tasks.rewriting || unswept;
        survey.scrubbed = if tasks.scrubbed { scrub.pass } else { before.scrubbed };
        let compacted = thorough && tasks.compacted && !unswept;
        survey.compacted = if compacted { ordered } else { before.compacted.max(map.collection.compacted) };
        let amiss = unswept || survey.check_pending || self.peers.any_full() || holdings.iter().any(|slot| slot.silent);
        let waiting = !survey.unreached_homes.is_empty() || !open || (thorough && !compacted) || survey.inherits;
        *self.reconciler.survey.lock() = Some(survey);
        self.reconciler.strays.lock().note_surveyed(supernode, &state);

        match tasks.list[..] {
            [_, ..] => Next::Work(state, tasks.list),
            [] if amiss => Next::Rest(SHORT_REST),
            [] if waiting => Next::Rest(WAITING_REST),
            // A survey costs in proportion to the containers, and when all is well it is only a precaution.
            [] => Next::Rest(LONG_REST + Duration::from_millis(findings.len() as u64)),
        }
    }

    pub async fn suspect(self: Arc<Self>, Suspect { files, .. }: Suspect) -> Result<(), Fault> {
        let mut suspects = self.reconciler.suspects.lock();
        let room = MAX_SUSPECTS.saturating_sub(suspects.len());
        suspects.extend(files.into_iter().take(room));
        self.reconciler.wake();
        Ok(())
    }
}
