//! The one loop that makes a supernode's disks what its chain and the map say: ask, compare, do the chores, and again.
//!
//! It also answers holders that ask what they may delete, since that rests on the same knowledge (R11).

use std::{
    collections::BTreeSet,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use gridvault_protocol::{
    QUORUM, SLOTS,
    chores::{Chore, Situation},
    manifest::ContainerId,
    map::{Holder, Map, Supernode},
    report::Survey,
    state::State,
    survey::{Finding, Holdings, Inventory, Standing, compare, summarize},
};
use gridvault_wire::{
    Fault,
    leader::{AskRelease, Release, Suspect},
    peer::{Seat, Sweep, TakeInventory},
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

use super::{Chain, Leader, OPENING_PATIENCE};
use crate::{
    context::within,
    gather::{is_owner, seats},
};

const INVENTORY_PATIENCE: Duration = Duration::from_secs(2);
/// Before any block is called lost, formers that are late but alive are asked again, and given this long.
const LOSS_PATIENCE: Duration = Duration::from_secs(20);
/// Between surveys, while something is amiss that this leader cannot mend by itself.
const SHORT_REST: Duration = Duration::from_millis(300);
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
    pub(super) suspects: Mutex<BTreeSet<(ContainerId, u8)>>,
    /// All 12 owners have been seen with this term's log, and all of the checkpoint that it follows.
    logs_whole: AtomicBool,
    woken: Notify,
}

impl Reconciler {
    pub fn wake(&self) {
        self.woken.notify_one();
    }

    pub fn survey(&self) -> Option<Survey> {
        let suspicious = !self.suspects.lock().is_empty();
        self.survey.lock().clone().map(|survey| Survey { mending: survey.mending || suspicious, ..survey })
    }

    pub async fn first_look(&self) {
        drop(self.out_of_reach.subscribe().wait_for(Option::is_some).await);
    }

    pub fn is_out_of_reach(&self, container: ContainerId) -> bool {
        self.out_of_reach.borrow().as_ref().is_some_and(|containers| containers.contains(&container))
    }

    pub fn has_lost_blocks(&self) -> bool {
        self.survey.lock().as_ref().is_some_and(|survey| survey.lost_blocks > 0)
    }
}

/// What the loop carries from one survey to the next.
#[derive(Default)]
struct Memory {
    holdings: [Holdings; SLOTS],
    /// When every damaged block had last been looked at.
    reexamined: Option<Instant>,
    /// Those that answered the survey before.
    formers: BTreeSet<Holder>,
}

impl Memory {
    /// A former that has come back may hold what a damaged block lacks, and must not be dropped before that is known.
    fn note_formers(&mut self) {
        let formers = self.holdings.iter().flat_map(|slot| &slot.formers).map(|(holder, _)| *holder).collect();
        if !self.formers.is_superset(&formers) {
            self.reexamined = None;
        }
        self.formers = formers;
    }
}

/// What to do after a survey.
enum Next {
    Work(Arc<State>, Vec<Chore>),
    Rest(Duration),
}

impl Leader {
    pub(super) async fn reconcile(self: Arc<Self>) {
        let mut memory = Memory::default();
        loop {
            let chain = self.chain_where(|_| true).await;
            let (Ok(map), Ok(supernode)) = (self.context.map(), self.in_map()) else { return };
            let position = chain.state.position;
            let rest = match self.survey(&mut memory, chain, &map, &supernode).await {
                Next::Rest(rest) => rest,
                Next::Work(state, chores) => {
                    let reexaminations = chores.iter().filter(|chore| matches!(chore, Chore::Reexamine(_))).count();
                    let done = tokio::select! {
                        biased;
                        done = self.do_chores(state, chores) => done,
                        never = self.finish_first_look() => match never {},
                    };
                    done.rotten_slots.iter().for_each(|slot| memory.holdings[usize::from(*slot)].distrusted = true);
                    if reexaminations > 0 && done.reexamined == reexaminations {
                        memory.reexamined = Some(Instant::now());
                    }
                    if done.failed { SHORT_REST } else { continue }
                }
            };
            let concerns_us = |newer: &Map| {
                newer.supernodes.get(&supernode.prefix) != Some(&supernode)
                    || (&newer.scrub, newer.collection.ordered) != (&map.scrub, map.collection.ordered)
            };
            let rested = async {
                tokio::time::sleep(rest).await;
                if rest >= LONG_REST {
                    drop(tokio::time::timeout(IDLE_REST, self.chain_where(|now| now.state.position != position)).await);
                }
            };
            tokio::select! {
                biased;
                () = self.reconciler.woken.notified() => {}
                _ = self.context.map_where(concerns_us) => {}
                () = rested => {}
            }
        }
    }

    /// Chores may begin when nine peers have answered, and take minutes. Writers wait for all twelve, but not for that.
    async fn finish_first_look(&self) -> Infallible {
        let mut holdings = Default::default();
        while self.reconciler.out_of_reach.borrow().is_none() {
            let chain = self.chain_where(|chain| chain.open).await;
            let Ok(supernode) = self.in_map() else { break };
            self.look(&mut holdings, &chain.state, true, &supernode).await;
            tokio::time::sleep(SHORT_REST / 3).await;
        }
        std::future::pending().await
    }

    async fn survey(
        &self,
        memory: &mut Memory,
        Chain { state, open }: Chain,
        map: &Map,
        supernode: &Supernode,
    ) -> Next {
        let Some(findings) = self.look(&mut memory.holdings, &state, open, supernode).await else {
            return Next::Rest(SHORT_REST / 3);
        };
        memory.note_formers();
        let holdings = &memory.holdings;
        let has_log = |slot: &Holdings| slot.owner.as_ref().is_some_and(|it| it.joined && it.log_checked.is_some());
        self.reconciler.logs_whole.store(holdings.iter().all(has_log), Relaxed);
        let suspects = {
            let mut suspects = self.reconciler.suspects.lock();
            let held = |id, slot: u8| {
                let finding = findings.iter().find(|finding| finding.id == id && !finding.is_out_of_reach());
                finding.is_some_and(|finding| {
                    finding.owners.get(usize::from(slot)).is_some_and(|owner| *owner != Standing::Lacks)
                })
            };
            suspects.retain(|&(id, slot)| held(id, slot));
            suspects.clone()
        };
        let before = self.reconciler.survey.lock().clone().unwrap_or_default();
        let ordered = map.collection.ordered;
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
            busy: self.context.budget.is_busy(),
            quiet_for: self.context.budget.quiet_for(),
        };
        let chores = situation.chores();

        let unswept = self.nudge_holders(&state, supernode, holdings).await;
        let mut survey = summarize(&state, supernode, holdings, &findings);
        let out_of_reach = |id| self.reconciler.is_out_of_reach(id);
        let damage_in_reach = state.index.damaged().any(|(_, _, entry)| !out_of_reach(entry.location.container));
        survey.mending = memory.reexamined.is_none() && damage_in_reach;
        survey.rewriting = chores.rewriting || unswept;
        survey.scrubbed = if chores.scrubbed { scrub.pass } else { before.scrubbed };
        let compacted = thorough && chores.compacted && !unswept;
        survey.compacted = if compacted { ordered } else { before.compacted.max(map.collection.compacted) };
        let amiss = unswept || survey.mending || self.peers.any_full() || holdings.iter().any(|slot| slot.silent);
        let waiting = !survey.unreached_homes.is_empty()
            || !open
            || (thorough && !compacted)
            || state.index.containers().keys().any(|id| id.term < state.born);
        *self.reconciler.survey.lock() = Some(survey);

        match chores.list[..] {
            [_, ..] => Next::Work(state, chores.list),
            [] if amiss => Next::Rest(SHORT_REST),
            [] if waiting => Next::Rest(SHORT_REST * 3),
            // A survey costs in proportion to the containers, and when all is well it is only a precaution.
            [] => Next::Rest(LONG_REST + Duration::from_millis(findings.len() as u64)),
        }
    }

    /// Asks the holders what they have. `None` if their answers say too little, or are already out of date.
    async fn look(
        &self,
        holdings: &mut [Holdings; SLOTS],
        state: &State,
        open: bool,
        supernode: &Supernode,
    ) -> Option<Vec<Finding>> {
        let mounted = |seat: &&Seat| self.peers.mounted[usize::from(seat.slot)];
        let owners = self.peers.seats.iter().filter(mounted).copied();
        holdings.iter_mut().for_each(|slot| (slot.silent, slot.formers) = (true, Vec::new()));
        let had_joined = self.peers.who_has_joined();
        for (seat, inventory) in self.inventories(owners, self.context.stretched(INVENTORY_PATIENCE)).await {
            let slot = usize::from(seat.slot);
            if had_joined[slot] && !inventory.joined {
                self.peers.give_up(&Fault::Misdirected);
            }
            self.peers.note_room(slot, inventory.spare_bytes);
            (holdings[slot].owner, holdings[slot].silent) = (Some(inventory), false);
        }
        let heard = holdings.iter().filter(|slot| slot.owner.is_some()).count();
        if heard < if open { SLOTS } else { QUORUM } {
            return None;
        }

        let mut findings = compare(state, supernode, holdings);
        // Writers need not wait for formers, which may well be dead, if the owners alone have enough.
        if heard == SLOTS && !findings.iter().any(Finding::is_out_of_reach) {
            self.reconciler.out_of_reach.send_replace(Some(BTreeSet::new()));
        }
        let mut formers: Vec<_> = seats(supernode).filter(|seat| !is_owner(supernode, seat)).collect();
        for patience in [INVENTORY_PATIENCE, LOSS_PATIENCE] {
            let answers = self.inventories(formers.iter().copied(), patience).await;
            if !answers.is_empty() {
                for (seat, held) in answers {
                    formers.retain(|former| *former != seat);
                    holdings[usize::from(seat.slot)].formers.push((seat.holder, held));
                }
                findings = compare(state, supernode, holdings);
            }
            formers.retain(|former| self.context.hearing.has_heard_within(former.holder.node, INVENTORY_PATIENCE));
            if formers.is_empty() || summarize(state, supernode, holdings, &findings).lost_blocks == 0 {
                break;
            }
        }

        // A container that was emptied meanwhile may have been deleted, and would seem lost.
        let now = self.chain()?.state;
        if !findings.iter().all(|finding| now.index.containers().contains_key(&finding.id)) {
            return None;
        }
        if heard == SLOTS {
            let out_of_reach = findings.iter().filter(|finding| finding.is_out_of_reach()).map(|finding| finding.id);
            self.reconciler.out_of_reach.send_replace(Some(out_of_reach.collect()));
        }
        Some(findings)
    }

    async fn inventories(&self, seats: impl Iterator<Item = Seat>, patience: Duration) -> Vec<(Seat, Inventory)> {
        let ask = async |seat: Seat| {
            let (node, request) = (seat.holder.node, TakeInventory(seat));
            let inventory = tokio::select! {
                biased;
                inventory = self.context.ask(node, &request, patience) => inventory,
                fault = self.context.until_silent(node) => Err(fault),
            };
            if let Err(Fault::Unreachable(_)) = inventory {
                self.context.shunned.add(seat.holder.node);
            }
            Some((seat, inventory.ok()?))
        };
        join_all(seats.map(ask)).await.into_iter().flatten().collect()
    }

    /// Tells those that have files which the chain no longer names. Returns whether any of those is ours alone.
    async fn nudge_holders(&self, state: &State, supernode: &Supernode, holdings: &[Holdings; SLOTS]) -> bool {
        let (pinned, now) = (self.sequencer.pinned(), self.chain());
        let state = now.as_ref().map_or(state, |chain| &chain.state);
        let (mut nudges, mut unswept) = (Vec::new(), false);
        for seat in seats(supernode) {
            let slot = &holdings[usize::from(seat.slot)];
            let former = slot.formers.iter().find(|(holder, _)| *holder == seat.holder).map(|(_, inventory)| inventory);
            let inventory = if is_owner(supernode, &seat) { slot.answering() } else { former };
            let Some(inventory) = inventory else { continue };
            let needed = |id: &ContainerId| pinned.contains(id) || state.index.containers().contains_key(id);
            let spare: Vec<_> = inventory.containers.iter().filter(|(id, _)| !needed(id)).collect();
            unswept |= is_owner(supernode, &seat) && spare.iter().any(|(_, held)| !held.shared);
            if !spare.is_empty() {
                nudges.push(async move { self.context.ask(seat.holder.node, &Sweep(seat), SHORT_REST).await });
            }
        }
        join_all(nudges).await;
        unswept
    }

    pub async fn suspect(self: Arc<Self>, Suspect { files, .. }: Suspect) -> Result<(), Fault> {
        let mut suspects = self.reconciler.suspects.lock();
        let room = MAX_SUSPECTS.saturating_sub(suspects.len());
        suspects.extend(files.into_iter().take(room));
        self.reconciler.wake();
        Ok(())
    }

    pub async fn release(self: Arc<Self>, request: AskRelease) -> Result<Release, Fault> {
        let AskRelease { term, map_version, holder, chain, files, .. } = request;
        within(OPENING_PATIENCE, "the map", self.context.map_where(|map| map.version >= map_version)).await?;
        let supernode = self.in_map().ok().filter(|supernode| supernode.term == term).ok_or(Fault::Fenced)?;
        // A rebuilt map may have taken a rescue back, and the next may keep a batch that this leader's state lacks.
        if self.supernode.predecessor.is_none() && supernode.start != self.supernode.start {
            return Err(Fault::Fenced);
        }
        // In this order: a container is unpinned only after the state that names it has been published.
        let pinned = self.sequencer.pinned();
        let Chain { state, open } = within(OPENING_PATIENCE, "the leader", self.chain_where(|_| true)).await?;
        let caught_up = self.reconciler.survey().filter(|survey| !survey.mending).map(|survey| survey.caught_up);

        let mut ask_again = false;
        let release = |&(id, slot): &(ContainerId, u8)| {
            let Some(holders) = supernode.slots.get(usize::from(slot)) else { return false };
            if id.term > term || pinned.contains(&id) {
                return false;
            }
            if !state.index.containers().contains_key(&id) {
                return true;
            }
            if holders.holders().any(|counted_on| counted_on == holder) {
                return false;
            }
            // That the map has dropped this holder is not enough: this leader must have seen the owner's copy.
            let replaced = caught_up.is_some_and(|caught_up| caught_up[usize::from(slot)]);
            ask_again |= !replaced;
            replaced
        };
        let files = files.iter().map(release).collect();
        // Once the term is open all 12 owners have the log, under this very prefix, but perhaps not its checkpoint.
        let safe = open && self.reconciler.logs_whole.load(Relaxed);
        let spare_log = chain != supernode.prefix || supernode.slots.iter().all(|slot| slot.owner != holder);
        Ok(Release { files, log: spare_log && safe, ask_again: ask_again || (spare_log && !safe) })
    }
}
