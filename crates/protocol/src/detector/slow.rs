//! The detector's verdicts on nodes that answer, and yet hold up writes; and the probation that follows any failure.
//!
//! A disk is *slow* in one of four ways:
//!
//! - Its service time is far above that of its peers. Every batch goes to all 12 peers, so they are under like load.
//! - Its node answers heartbeats far later than its peers' nodes, and not because it is computing.
//! - It is *stalled*: commits are waiting for it, and it completes nothing.
//! - It is *stuck*: it keeps a leader waiting for far longer than its queue explains. This catches whatever the other
//!   evidence misses, such as a network that passes only small packets.
//!
//! The first three must outlast a write-back of the disk's files. They are still measured once the disk has been
//! replaced, so it gets no slot back until it has recovered.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
    time::Duration,
};

use super::{
    Detector, Node,
    timeouts::{FORGIVEN_AFTER, PROBATION, REPLACE_EVERY, SLOW_HEARTBEAT, SLOW_SYNC, SLOWEST_SYNC, STALLED, STUCK},
};
use crate::{
    QUORUM, SLOTS,
    id_map::IdMap,
    map::{Holder, Map, Mount, Slot, Supernode},
    placement::HealthView,
    prefix::Prefix,
    report::DiskReport,
};

/// A disk is slow at this many times its peers' time, and has recovered at half of that.
const SLOW_FACTOR: u32 = 4;
/// A peer is allowed this many turns in its disk's queue beyond [`STUCK`], since joining a term takes several.
const STUCK_FACTOR: u32 = 8;
/// The files of a slot that its batches write to: a log and a container.
const FILES_PER_SLOT: u32 = 2;
const MAX_FAILURES: u32 = 6;
/// Measured slowness counts as this many failures, since it tends to come back with the load.
const SLOW_FAILURES: u32 = 5;

type Times = IdMap<Holder, Duration>;

/// The evidence of slowness at one moment.
#[derive(Default)]
pub struct Slowness {
    /// The slow disks, each with the least number of failures that this counts as.
    disks: BTreeMap<Holder, u32>,
    /// For how long each must stay slow. The kernel's write-back of a disk's files is work that nobody counts, and
    /// takes less time than a sync of each file would.
    must_last: Times,
    /// The service times of the disks whose syncs are slow.
    sync_times: Times,
    /// The supernodes with a stuck peer, each with the disk to blame. That is the leader's if more than 3 are stuck.
    stuck: Vec<(Prefix, Holder)>,
    /// The number of terms that are not open.
    opening: usize,
}

#[derive(Clone, Default)]
pub(super) struct SlowDisks {
    /// Since when each disk has seemed slow.
    since: Times,
    /// The disks whose evidence has passed the rate limit.
    blamed: BTreeSet<Holder>,
    to_replace: BTreeSet<Holder>,
    stuck: BTreeSet<Prefix>,
    /// The disks that are on a long probation. They are tested throughout it, and held to a stricter standard.
    recovering: BTreeSet<Holder>,
    /// For those whose syncs were slow, their service time when the probation began.
    found_slow_at: Times,
    /// While the rate limit applies, when the next disk may be blamed.
    next_turn: Option<Duration>,
    probation: BTreeMap<Holder, Probation>,
}

#[derive(Clone)]
struct Probation {
    mount: Mount,
    failures: u32,
    ends: Duration,
}

impl Detector {
    /// Gathers the evidence for [`Self::review_slowness`]. It is a step of its own because it scans every slot.
    pub fn find_slowness(&self, map: &Map, health_view: &HealthView) -> Slowness {
        let timing = |holder| health_view.disk(holder).map(|disk| disk.timing).unwrap_or_default();
        let unknown = Node::default();
        let node = |holder: Holder| self.nodes.get(&holder.node).unwrap_or(&unknown);
        // Each of these scans every slot, and most are not needed unless some disk is doubtful.
        let usual = |time: &dyn Fn(Holder) -> Duration| usual_among_peers(map, health_view, time);
        let means = LazyCell::new(|| usual(&|it| timing(it).mean));
        let commits = LazyCell::new(|| usual(&|it| timing(it).commit));
        let waits = LazyCell::new(|| usual(&|it| timing(it).delay.max(timing(it).stalled_for)));
        let heartbeats = LazyCell::new(|| usual(&|it| node(it).idle_delays.mean()));

        let mut slowness = Slowness::default();
        for (holder, DiskReport { timing, .. }) in health_view.working_disks() {
            // A disk that has been replaced makes only test writes, each of which is like one small commit.
            let (factor, syncs): (_, &dyn Deref<Target = Times>) = match self.slow.recovering.contains(&holder) {
                true => (SLOW_FACTOR / 2, &commits),
                false => (SLOW_FACTOR, &means),
            };
            let exceeds = |time: Duration, allowance: Duration, usual: &dyn Deref<Target = Times>| {
                time > allowance && time - allowance > usual[&holder].saturating_mul(factor)
            };
            // A busy node is as late to see that a commit is done as it is to see a heartbeat.
            let allowance = SLOW_SYNC + node(holder).round_trips.mean();
            // Load makes its peers' commits longer, which must not pass for a recovery: it must have got faster itself.
            let is_no_faster = self
                .slow
                .found_slow_at
                .get(&holder)
                .is_some_and(|then| timing.typical > *then / 2 && timing.typical > allowance + means[&holder]);
            let has_slow_syncs = is_no_faster || exceeds(timing.typical, allowance, syncs);
            if has_slow_syncs {
                slowness.sync_times.insert(holder, timing.typical);
            }
            if has_slow_syncs
                || exceeds(node(holder).idle_delays.typical(), self.latency.stretch(SLOW_HEARTBEAT), &heartbeats)
                || exceeds(timing.stalled_for, self.latency.pad(STALLED), &waits)
            {
                let slots = map.slots().filter(|slot| slot.owner == holder).count() as u32;
                slowness.disks.insert(holder, SLOW_FAILURES);
                slowness
                    .must_last
                    .insert(holder, commits[&holder].min(SLOWEST_SYNC).saturating_mul(FILES_PER_SLOT * slots));
            }
        }
        for supernode in map.supernodes.values() {
            slowness.opening += usize::from(!health_view.is_open(supernode));
            let mut stuck = self.stuck_peers(supernode, health_view);
            let unexplained = |it: &&Holder| !slowness.disks.contains_key(it) && !self.cut_off.contains(&it.node);
            if stuck.iter().filter(unexplained).count() > SLOTS - QUORUM {
                stuck = vec![supernode.leading_slot().owner];
            } else {
                stuck.iter().for_each(|holder| _ = slowness.disks.entry(*holder).or_insert(1));
            }
            slowness.stuck.extend(stuck.into_iter().map(|holder| (supernode.prefix, holder)));
        }
        slowness
    }

    fn stuck_peers(&self, supernode: &Supernode, health_view: &HealthView) -> Vec<Holder> {
        let awaited = health_view.chain(supernode).into_iter().flat_map(|chain| &chain.awaited);
        let stuck = awaited.filter_map(|&(index, waited)| {
            let slot = supernode.slots.get(usize::from(index)).filter(|slot| health_view.serves(slot))?;
            let queued = health_view.disk(slot.owner)?.timing.delay.saturating_mul(STUCK_FACTOR);
            (waited.saturating_sub(queued) > self.latency.stretch(STUCK)).then_some(slot.owner)
        });
        stuck.collect()
    }

    /// Turns evidence into verdicts, at a limited rate. When many nodes seem slow at once, or one after another, or
    /// during a large failover, the cause is likely to be one that they share, and that stand-ins would share too.
    pub fn review_slowness(&mut self, slowness: Slowness, now: Duration) {
        let Slowness { mut disks, must_last, sync_times, stuck, opening } = slowness;
        let slow = &mut self.slow;
        slow.since = disks.keys().map(|holder| (*holder, slow.since.get(holder).copied().unwrap_or(now))).collect();
        let has_lasted = |it: &Holder| must_last.get(it).is_none_or(|time| now >= slow.since[it].saturating_add(*time));
        disks.retain(|holder, _| slow.recovering.contains(holder) || has_lasted(holder));
        let stuck: Vec<_> = stuck.into_iter().filter(|(_, it)| disks.contains_key(it) || has_lasted(it)).collect();
        let accused: BTreeSet<_> = disks.keys().chain(stuck.iter().map(|(_, holder)| holder)).copied().collect();
        slow.blamed.extend(&slow.recovering);
        slow.blamed.retain(|holder| accused.contains(holder));
        let mut new: BTreeSet<_> = accused.difference(&slow.blamed).map(|holder| holder.node).collect();
        let lately: BTreeSet<_> = slow.on_probation(now).map(|it| it.node).chain(new.iter().copied()).collect();
        let (few, nodes) = (SLOTS - QUORUM, self.nodes.len());
        let is_general = new.len() > few.max(nodes / 10) || lately.len() > (2 * few).max(nodes / 40) || opening > nodes;
        if is_general && !new.is_empty() {
            crate::mark("a general stall");
            let has_turn = slow.next_turn.take_if(|turn| *turn <= now).is_some();
            slow.next_turn.get_or_insert(now + REPLACE_EVERY);
            new = new.into_iter().take(has_turn.into()).collect();
        } else {
            slow.next_turn = None;
        }
        slow.blamed.extend(accused.into_iter().filter(|holder| new.contains(&holder.node)));

        slow.stuck = stuck.into_iter().filter(|(_, holder)| slow.blamed.contains(holder)).map(|it| it.0).collect();
        slow.to_replace = disks.keys().copied().filter(|holder| slow.blamed.contains(holder)).collect();
        for (holder, probation) in &mut slow.probation {
            if slow.to_replace.contains(holder) || self.cut_off.contains(&holder.node) {
                probation.extend(disks.get(holder).copied().unwrap_or(1), now);
            }
        }
        let is_long = |holder: &Holder| slow.probation[holder].failures >= SLOW_FAILURES;
        slow.recovering = slow.on_probation(now).filter(is_long).collect();
        let found_slow_at = |it: &Holder| Some((*it, *slow.found_slow_at.get(it).or(sync_times.get(it))?));
        slow.found_slow_at = slow.recovering.iter().filter_map(found_slow_at).collect();
    }

    /// Puts a disk on probation for a reason of the coordinator's own: it was full, or failed to lead.
    pub fn put_on_probation(&mut self, holder: Holder, now: Duration) {
        self.slow.probation.entry(holder).and_modify(|probation| probation.extend(1, now));
    }

    /// The disks that have been found slow. They get no writes to be measured by, so their nodes should test them.
    pub fn slow_disks(&self) -> impl Iterator<Item = Holder> {
        self.slow.recovering.iter().copied()
    }
}

/// For each working disk, the median `time` of the busiest supernode that it is a holder in, or that of the whole grid.
fn usual_among_peers(map: &Map, health_view: &HealthView, time: impl Fn(Holder) -> Duration) -> Times {
    let median = |mut times: Vec<Duration>| {
        times.sort_unstable();
        times.get(times.len() / 2).copied().unwrap_or_default()
    };
    let times: Times = health_view.working_disks().map(|(holder, _)| (holder, time(holder))).collect();
    let of_grid = median(times.values().copied().collect());
    let mut usual: Times = times.keys().map(|holder| (*holder, of_grid)).collect();
    for supernode in map.supernodes.values() {
        let of_peers = median(supernode.slots.iter().filter_map(|slot| times.get(&slot.owner).copied()).collect());
        for holder in supernode.slots.iter().flat_map(Slot::holders) {
            usual.entry(holder).and_modify(|usual| *usual = of_peers.max(*usual));
        }
    }
    usual
}

impl SlowDisks {
    /// Notes a disk that is up, perhaps in a node that `has_returned` from being down. Says if it has a new mount.
    pub fn note_mount(&mut self, holder: Holder, mount: Mount, has_returned: bool, now: Duration) -> bool {
        let Some(probation) = self.probation.get_mut(&holder) else {
            self.probation.insert(holder, Probation { mount, failures: 0, ends: now });
            return false;
        };
        let is_remounted = probation.mount != mount;
        if is_remounted {
            *probation = Probation { mount, failures: 0, ends: now + PROBATION };
        } else if has_returned {
            // It was frozen or cut off, which is likelier to happen again than a restart is.
            probation.extend(1, now);
        }
        is_remounted
    }

    fn on_probation(&self, now: Duration) -> impl Iterator<Item = Holder> {
        self.probation.iter().filter(move |(_, probation)| now < probation.ends).map(|(holder, _)| *holder)
    }

    pub fn annotate(&self, health_view: &mut HealthView, now: Duration) {
        health_view.on_probation = self.on_probation(now).collect();
        health_view.slow.clone_from(&self.to_replace);
        health_view.stuck.clone_from(&self.stuck);
    }
}

impl Probation {
    /// A failure during probation starts it afresh. One that comes after it also doubles it.
    fn extend(&mut self, min_failures: u32, now: Duration) {
        let before = if now > self.ends + FORGIVEN_AFTER { 0 } else { self.failures };
        self.failures = (before + u32::from(now >= self.ends)).clamp(min_failures, MAX_FAILURES);
        self.ends = now + PROBATION * (1 << self.failures);
    }
}
