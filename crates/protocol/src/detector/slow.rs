//! The verdict on disks whose nodes answer, and that yet hold up writes; and the probation that follows any failure.
//!
//! A disk is *slow* if one of three delays is far above its median among the disks that have slots. None of them grows
//! with a queue, so disks under different loads can be compared:
//!
//! - its service time, for a commit or for a read;
//! - the time for which it has completed nothing, while commits were waiting;
//! - the time by which its node is late with heartbeats, beyond what it has spent computing.
//!
//! They are still measured once the disk has been replaced, so it gets no slot back until it has recovered. As a last
//! resort, a disk is also slow if it is *stuck*: it keeps a leader waiting for far longer than its queue explains. That
//! catches what the rest misses, such as a network that passes only small packets. So throughout the
//! probation that follows, the disk's node has to echo large messages.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    Detector, MIN_WITNESSES, Node,
    timeouts::{
        CUT_OFF, FORGIVEN_AFTER, LATE, PROBATION, REPLACE_EVERY, SILENT, SLOW_HEARTBEAT, SLOW_READ, SLOW_SYNC,
        SLOWEST_SYNC, STALLED, STUCK,
    },
};
use crate::{
    QUORUM, SLOTS,
    id_map::IdMap,
    map::{DiskId, Holder, Map, Mount, NodeId, Supernode},
    placement::HealthView,
    prefix::Prefix,
    report::Timing,
};

const SLOW_FACTOR: u32 = 4;
/// A peer is allowed this many turns in its disk's queue beyond [`STUCK`], since joining a term takes several.
const STUCK_FACTOR: u32 = 8;
/// The files of a slot that its batches write to: a log and a container.
const FILES_PER_SLOT: u32 = 2;
const MAX_FAILURES: u32 = 6;
/// Measured slowness counts as this many failures, since it tends to come back with the load.
const SLOW_FAILURES: u32 = 5;

/// What the detector remembers of one mount of a disk.
#[derive(Clone, Default)]
pub(super) struct Disk {
    mount: Option<Mount>,
    failures: u32,
    probation_ends: Duration,
    seems_slow_since: Option<Duration>,
    is_slow: bool,
    /// It is on a long probation, throughout which it is timed by test writes.
    is_tested: bool,
    /// It has been found stuck, and has been on probation ever since.
    was_stuck: bool,
    /// The service time for which it was put on that probation, if that was the reason.
    found_slow_at: Option<Duration>,
}

/// The evidence of slowness at one moment.
#[derive(Default)]
pub struct Slowness {
    disks: BTreeMap<Holder, Evidence>,
    /// The supernodes that wait for each of the disks that are stuck.
    stuck: Vec<(Prefix, Holder)>,
    /// The number of terms that are not open.
    opening: usize,
}

#[derive(Clone, Copy, Default)]
struct Evidence {
    /// The least number of failures that it counts as.
    failures: u32,
    /// For how long the disk must stay slow. The kernel's write-back of a disk's files is work that nobody counts, and
    /// takes less time than a sync of each file would.
    must_last: Duration,
    service_time: Option<Duration>,
}

impl Detector {
    /// Gathers the evidence for [`Self::review_slowness`]. It is a step of its own because it scans every slot.
    pub fn find_slowness(&self, map: &Map, health_view: &HealthView) -> Slowness {
        let mut slots = IdMap::<Holder, u32>::default();
        map.slots().for_each(|slot| *slots.entry(slot.owner).or_default() += 1);
        let disks =
            || health_view.working_disks().filter_map(|(it, disk)| Some((it, disk.timing, self.nodes.get(&it.node)?)));
        let median = |delay: fn(Timing, &Node) -> Duration| {
            let owners = disks().filter(|(holder, ..)| slots.contains_key(holder));
            let mut delays: Vec<_> = owners.map(|(_, timing, node)| delay(timing, node)).collect();
            delays.sort_unstable();
            delays.get(delays.len() / 2).copied().unwrap_or_default()
        };
        let (service, commit) = (median(|disk, _| disk.mean), median(|disk, _| disk.commit));
        // A disk that has made few commits has no typical time for one yet.
        let usual_commit = commit.max(service);
        let wait = median(|disk, _| disk.delay.max(disk.stalled_for));
        let heartbeat = median(|_, node| node.idle_delays.mean());
        let exceeds = |delay: Duration, allowance, usual| delay.saturating_sub(allowance) / SLOW_FACTOR > usual;

        let mut slowness = Slowness::default();
        for (holder, Timing { typical, stalled_for, read, commit: own_commit, .. }, node) in disks() {
            let tested = self.disks.get(&holder).filter(|disk| disk.is_tested);
            // A busy node is as late to see that a commit is done as it is to see a heartbeat.
            let allowance = SLOW_SYNC + node.round_trips.mean();
            // A test write is like a whole commit. But load makes the others' commits longer, which must not pass for
            // a recovery: the disk must also have got faster itself.
            let is_no_faster = |then: Duration| typical > then / 2 && typical.saturating_sub(allowance) > service;
            let has_slow_syncs = exceeds(typical, allowance, if tested.is_some() { usual_commit } else { service })
                || tested.and_then(|disk| disk.found_slow_at).is_some_and(is_no_faster);
            // A read may have to wait for a commit, and the commits are judged by themselves.
            if has_slow_syncs
                || exceeds(read, SLOW_READ + own_commit + node.round_trips.mean(), service)
                || exceeds(stalled_for, self.latency.pad(STALLED), wait)
                || exceeds(node.idle_delays.typical(), self.latency.stretch(SLOW_HEARTBEAT), heartbeat)
            {
                let must_last = commit.min(SLOWEST_SYNC) * FILES_PER_SLOT * *slots.get(&holder).unwrap_or(&0);
                // A test write that slow reads have held up sets no mark. The disk might never get twice as fast.
                let service_time = (has_slow_syncs && tested.is_none()).then_some(typical);
                slowness.disks.insert(holder, Evidence { failures: SLOW_FAILURES, must_last, service_time });
            }
        }
        for supernode in map.supernodes.values() {
            slowness.opening += usize::from(!health_view.is_open(supernode));
            let mut stuck = self.stuck_peers(supernode, health_view);
            // The leader is likelier to be at fault than more than three of its peers.
            let unexplained = |it: &&Holder| !slowness.disks.contains_key(it) && !self.cut_off.contains(&it.node);
            if stuck.iter().filter(unexplained).count() > SLOTS - QUORUM {
                stuck = vec![supernode.leading_slot().owner];
            }
            for holder in stuck {
                slowness.disks.entry(holder).or_default();
                slowness.stuck.push((supernode.prefix, holder));
            }
        }
        slowness
    }

    fn stuck_peers(&self, supernode: &Supernode, health_view: &HealthView) -> Vec<Holder> {
        let awaited = health_view.chain(supernode).into_iter().flat_map(|chain| &chain.awaited);
        let stuck = awaited.filter_map(|&(index, waited)| {
            let slot = supernode.slots.get(usize::from(index)).filter(|slot| health_view.serves(slot))?;
            let queued = health_view.disk(slot.owner)?.timing.delay.saturating_mul(STUCK_FACTOR);
            let timeout = if self.cannot_call.contains(&slot.owner.node) { SILENT } else { STUCK };
            (waited.saturating_sub(queued) > self.latency.stretch(timeout)).then_some(slot.owner)
        });
        stuck.collect()
    }

    /// Turns evidence into verdicts, at a limited rate. When many nodes seem slow at once, or one after another, or
    /// during a large failover, the cause is likely to be one that they share, and that stand-ins would share too.
    pub fn review_slowness(&mut self, Slowness { mut disks, stuck, opening }: Slowness, now: Duration) {
        let (mut new, mut lately) = (BTreeSet::new(), BTreeSet::new());
        for (holder, disk) in &mut self.disks {
            let evidence = disks.get(holder);
            disk.seems_slow_since = evidence.map(|_| disk.seems_slow_since.unwrap_or(now));
            disk.is_slow = evidence.is_some() && (disk.is_slow || disk.is_tested);
            match evidence.zip(disk.seems_slow_since).filter(|_| !disk.is_slow) {
                Some((evidence, since)) if now < since + evidence.must_last => _ = disks.remove(holder),
                due => new.extend(due.map(|_| holder.node)),
            }
            lately.extend((new.contains(&holder.node) || now < disk.probation_ends).then_some(holder.node));
        }
        let (few, nodes) = (SLOTS - QUORUM, self.nodes.len());
        let is_general = new.len() > few.max(nodes / 10) || lately.len() > (2 * few).max(nodes / 40) || opening > nodes;
        if is_general && !new.is_empty() {
            crate::mark("a general stall");
            let has_turn = self.next_turn.take_if(|turn| *turn <= now).is_some();
            self.next_turn.get_or_insert(now + REPLACE_EVERY);
            new = new.into_iter().take(has_turn.into()).collect();
        } else {
            self.next_turn = None;
        }
        let stay_stuck: BTreeSet<_> =
            self.disks_where(|disk| disk.was_stuck).filter(|it| self.misses_all(it.node, LATE) > 0).collect();
        for (holder, disk) in &mut self.disks {
            let verdict = disks.get(holder).filter(|_| disk.is_slow || new.contains(&holder.node));
            // A node that can call nobody would be stuck as soon as it had to fetch a log.
            let is_unfit = self.cut_off.contains(&holder.node) || self.cannot_call.contains(&holder.node);
            if verdict.is_some() || is_unfit || stay_stuck.contains(holder) {
                disk.fail(verdict.map_or(0, |evidence| evidence.failures), now);
            }
            (disk.is_slow, disk.is_tested) =
                (verdict.is_some(), now < disk.probation_ends && disk.failures >= SLOW_FAILURES);
            disk.found_slow_at =
                disk.found_slow_at.or(verdict.and_then(|it| it.service_time)).filter(|_| disk.is_tested);
            disk.was_stuck |= disk.is_slow && stuck.iter().any(|(_, it)| it == holder);
            disk.was_stuck &= now < disk.probation_ends;
        }
        let is_slow = |holder: &Holder| self.disks.get(holder).is_some_and(|disk| disk.is_slow);
        self.stuck = stuck.into_iter().filter(|(_, holder)| is_slow(holder)).map(|(prefix, _)| prefix).collect();
    }

    /// A node that answers calls and can make none gets stuck whenever it has to fetch a log. So one that has been stuck
    /// is asked to ping a few others, and its probation lasts while it hears none of them. So is one that misses all
    /// those whom it pings, to tell this from a broken link.
    pub fn test_calls(&self, node: NodeId, now: Duration) -> impl Iterator<Item = NodeId> {
        let is_in_doubt = !self.stuck_disks(node).is_empty() || self.misses_all(node, CUT_OFF) > 0;
        let count = if is_in_doubt { MIN_WITNESSES } else { 0 };
        self.up().map(|(id, _)| id).filter(move |id| *id != node && self.is_prompt(*id, now)).take(count)
    }

    /// Puts a disk on probation for a reason of the coordinator's own: it was full, or failed to lead.
    pub fn put_on_probation(&mut self, holder: Holder, now: Duration) {
        self.disks.entry(holder).and_modify(|disk| disk.fail(0, now));
    }

    /// The node's disks that have been found slow. They get no writes to be measured by, so it should test them.
    pub fn slow_disks(&self, node: NodeId) -> Vec<DiskId> {
        self.disks_of(node).filter(|(_, disk)| disk.is_tested).map(|(holder, _)| holder.disk).collect()
    }

    /// The node's disks that are on probation for having been stuck.
    pub fn stuck_disks(&self, node: NodeId) -> Vec<Holder> {
        self.disks_of(node).filter(|(_, disk)| disk.was_stuck).map(|(holder, _)| *holder).collect()
    }

    fn disks_of(&self, node: NodeId) -> impl Iterator<Item = (&Holder, &Disk)> {
        self.disks.range(Holder { node, disk: DiskId(0) }..).take_while(move |(holder, _)| holder.node == node)
    }

    /// Adds the verdicts to a view of the nodes that are up.
    pub fn annotate(&self, health_view: &mut HealthView, now: Duration) {
        health_view.cut_off.clone_from(&self.cut_off);
        health_view.disputed.clone_from(&self.disputed);
        health_view.heard_by_others = self.disputed.intersection(&self.heard).copied().collect();
        health_view.broken_links.clone_from(&self.broken_links);
        health_view.stuck.clone_from(&self.stuck);
        health_view.slow = self.disks_where(|disk| disk.is_slow).collect();
        health_view.on_probation = self.disks_where(|disk| now < disk.probation_ends).collect();
    }

    fn disks_where(&self, test: impl Fn(&Disk) -> bool) -> impl Iterator<Item = Holder> {
        self.disks.iter().filter(move |(_, disk)| test(disk)).map(|(holder, _)| *holder)
    }
}

impl Disk {
    /// Notes that the disk is up, perhaps in a node that `has_returned` from being down. Says if it has a new mount.
    pub fn note_mount(&mut self, mount: Mount, has_returned: bool, now: Duration) -> bool {
        match self.mount.replace(mount) {
            Some(before) if before != mount => {
                *self = Self { mount: Some(mount), probation_ends: now + PROBATION, ..Self::default() };
                return true;
            }
            // It was frozen or cut off, which is likelier to happen again than a restart is.
            Some(_) if has_returned => self.fail(0, now),
            _ => {}
        }
        false
    }

    /// A failure during probation starts it afresh. One that comes after it also doubles it.
    fn fail(&mut self, min_failures: u32, now: Duration) {
        let before = if now > self.probation_ends + FORGIVEN_AFTER { 0 } else { self.failures };
        self.failures = (before + u32::from(now >= self.probation_ends)).clamp(min_failures.max(1), MAX_FAILURES);
        self.probation_ends = now + PROBATION * (1 << self.failures);
    }
}
