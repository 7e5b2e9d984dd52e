//! The coordinator's view of the grid's health: the nodes' latest reports, without whatever the map shows to be stale.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridvault_api::Parity;

use super::{Sideline, membership::missing_disks};
use crate::{
    detector::timeouts::{SILENT, STALLED},
    id_map::IdMap,
    map::{DiskId, Holder, Map, Mount, NodeId, Slot, Supernode},
    prefix::Prefix,
    report::{ChainReport, Condition, Contents, DiskReport, NodeReport, Spread, Survey, Timing},
    status::hangs,
};

/// The nodes that must both last for a slot to count. They differ only while it is not known how far a move has got.
pub type Keepers = [NodeId; 2];

/// The slots on which some of a supernode's blocks depend, and how many of those the blocks need.
pub struct Holding {
    pub slots: Vec<Keepers>,
    pub needed: usize,
}

#[derive(Clone, Debug, Default)]
pub struct HealthView {
    up: IdMap<NodeId, ()>,
    /// The disks that were reported, have not failed and are not forgotten.
    disks: IdMap<Holder, DiskReport>,
    /// See [`DiskReport::remounting`].
    remounting: BTreeSet<Holder>,
    /// Working disks that the map does not list under the node that has them.
    spares: BTreeSet<DiskId>,
    chains: IdMap<Prefix, ChainReport>,
    /// The footprint that a slot of all addresses would have, going by the leaders that have reported.
    footprint_of_all: f64,
    headroom_of_all: f64,
    /// Likewise, the space that such a slot would take.
    pub(crate) slot_bytes_of_all: f64,
    /// Whether some supernode has 8+4 blocks, or some domain has chosen that.
    pub(super) uses_parity_four: bool,
    /// The supernodes that have passed a [self-survey](crate::self_survey).
    self_surveyed: BTreeSet<Prefix>,
    /// The disks that the map lists under a node that is up, and that the node does not have, not even as failed.
    pub(super) missing: BTreeSet<Holder>,
    /// The absent homes that would be full again as soon as they had the logs of their slots back.
    cramped: BTreeSet<Holder>,
    /// Disks that are reported to work, but whose devices do not answer. What they hold is not counted on.
    pub(crate) unresponsive: BTreeSet<Holder>,
    /// Disks that have recently failed or been slow. They keep their slots, and get others only as a last resort.
    pub on_probation: BTreeSet<Holder>,
    /// Those of them that have been slow, or have failed twice, each with whether its whole node was late.
    pub offenders: BTreeMap<Holder, bool>,
    /// Those of [`Map::sidelined`] that have not been mounted again, and are still owed slots or trust.
    pub sidelined: BTreeMap<Holder, Sideline>,
    /// Nodes that answer the coordinator, but not the other nodes.
    pub cut_off: BTreeSet<NodeId>,
    /// Nodes that do not answer the coordinator, and that the other nodes have not been found to miss.
    pub disputed: BTreeSet<NodeId>,
    /// Those of the disputed nodes that most other nodes hear at this moment.
    pub heard_by_others: BTreeSet<NodeId>,
    /// Pairs of nodes that are up and cannot reach each other, in both orders.
    pub broken_links: BTreeSet<(NodeId, NodeId)>,
    /// Disks that answer, but are to be replaced because they hold up writes.
    pub slow: BTreeSet<Holder>,
    /// Supernodes whose writes have long been waiting for a peer that answers pings.
    pub stuck: BTreeSet<Prefix>,
}

impl HealthView {
    /// `reports` are those of the nodes that are up.
    pub fn new<'a>(map: &Map, reports: impl IntoIterator<Item = (&'a NodeId, &'a NodeReport)>) -> Self {
        let mut health_view = Self::default();
        let reports = reports.into_iter();
        health_view.chains.reserve(map.supernodes.len() * reports.size_hint().0 / map.nodes.len().max(1));
        for (&node, report) in reports {
            health_view.up.insert(node, ());
            for disk in &report.disks {
                let holder = Holder { node, disk: disk.id };
                if !disk.failed && !map.is_forgotten(holder) {
                    health_view.disks.insert(holder, *disk);
                } else if !disk.failed {
                    health_view.spares.insert(disk.id);
                } else if disk.remounting && !map.is_forgotten(holder) {
                    health_view.remounting.insert(holder);
                }
            }
            health_view.missing.extend(missing_disks(map, node, report));
            for chain in &report.leading {
                let Some(supernode) = map.supernodes.get(&chain.prefix) else { continue };
                let slot = supernode.leading_slot();
                if chain.term == supernode.term && slot.owner.node == node && health_view.serves(slot) {
                    health_view.chains.insert(chain.prefix, chain.clone());
                }
            }
        }
        health_view.disks.sort_unstable_keys();
        let lasts = |(it, sideline): &(Holder, Sideline)| {
            !sideline.is_over() && health_view.mount(*it).is_none_or(|it| it == sideline.mount)
        };
        health_view.sidelined = map.sidelined.iter().map(|(it, sideline)| (*it, *sideline)).filter(lasts).collect();
        let known = || health_view.chains.values().filter_map(|chain| Some((chain.prefix, chain.contents?)));
        let shares = known().map(|(prefix, _)| prefix.share()).sum::<f64>().max(f64::MIN_POSITIVE);
        let of_all = |size: fn(&Contents) -> u64| known().map(|(_, it)| size(&it) as f64).sum::<f64>() / shares;
        [health_view.footprint_of_all, health_view.slot_bytes_of_all, health_view.headroom_of_all] =
            [Contents::slot_footprint, Contents::slot_bytes, Contents::headroom].map(of_all);
        let mut owed = BTreeMap::<Holder, u64>::new();
        for supernode in map.supernodes.values() {
            for home in supernode.slots.iter().filter_map(|slot| slot.absent_owner) {
                let owed = owed.entry(home).or_default();
                *owed = owed.saturating_add(health_view.slot_headroom(supernode.prefix));
            }
        }
        let is_cramped = |(home, owed): &(Holder, u64)| {
            health_view.disk(*home).is_some_and(|disk| disk.used_bytes.saturating_add(*owed) > disk.limit_bytes)
        };
        health_view.cramped = owed.into_iter().filter(is_cramped).map(|(home, _)| home).collect();
        let mut contents = health_view.chains.values().filter_map(|chain| chain.contents);
        health_view.uses_parity_four = contents.any(|it| it.parity_four_bytes > 0) || map.domains.has_parity_four();
        health_view
    }

    pub fn mark_unresponsive(&mut self, test: impl Fn(Holder, &DiskReport) -> bool) {
        self.unresponsive = self.working_disks().filter(|(it, disk)| test(*it, disk)).map(|(it, _)| it).collect();
    }

    /// Whether the disk is up and working, and nothing says that its device does not answer.
    fn responds(&self, holder: Holder) -> bool {
        self.disk(holder).is_some() && !self.unresponsive.contains(&holder)
    }

    /// Whether the disk is up, and has not failed or been slow lately.
    pub fn is_trusted(&self, holder: Holder) -> bool {
        self.disk(holder).is_some() && !self.on_probation.contains(&holder) && !self.sidelined.contains_key(&holder)
    }

    /// Whether the disk is sidelined, and its turn to have its slot in this supernode back has not come.
    pub fn is_kept_from(&self, holder: Holder, prefix: Prefix) -> bool {
        self.sidelined.get(&holder).is_some_and(|sideline| !sideline.admits(prefix))
    }

    /// Whether the drive itself hangs, fails reads or is slow with them, so that its fragments are of little use.
    pub(super) fn is_ailing(&self, holder: Holder) -> bool {
        let ails = |it: Timing| it.stalled_for >= STALLED || !it.read.is_zero();
        let is_starved = self.sidelined.get(&holder).is_some_and(|sideline| sideline.is_starved);
        self.disk(holder)
            .is_some_and(|disk| hangs(disk) || disk.timing.answers_no_read || (!is_starved && ails(disk.timing)))
    }

    /// Whether the leader has found that it cannot read from the slot's absent home.
    pub(super) fn is_home_unreached(&self, supernode: &Supernode, index: usize) -> bool {
        self.survey(supernode).is_some_and(|survey| survey.unreached_absent_owners.contains(&(index as u8)))
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.up.contains_key(&node)
    }

    /// The disk's report, or `None` unless the disk is up and working.
    pub fn disk(&self, holder: Holder) -> Option<&DiskReport> {
        self.disks.get(&holder)
    }

    /// Whether nothing is known against reading from the disk. This decides what is called out of reach, never what is
    /// relied on.
    pub fn may_be_read(&self, holder: Holder) -> bool {
        self.disk(holder).is_some() || self.remounting.contains(&holder)
    }

    pub fn working_disks(&self) -> impl Iterator<Item = (Holder, &DiskReport)> {
        self.disks.iter().map(|(holder, disk)| (*holder, disk))
    }

    /// The nodes that are up and have a working disk.
    pub fn working_nodes(&self) -> BTreeSet<NodeId> {
        self.disks.keys().map(|holder| holder.node).collect()
    }

    /// Whether some node that is up has this disk, or a copy of it of any age, and does not use it.
    pub fn has_spare(&self, disk: DiskId) -> bool {
        self.spares.contains(&disk)
    }

    pub fn mount(&self, holder: Holder) -> Option<Mount> {
        self.disk(holder).map(|disk| disk.mount)
    }

    /// Whether the slot's owner is up under the mount that the term names.
    pub fn serves(&self, slot: &Slot) -> bool {
        slot.mount.is_some() && self.mount(slot.owner) == slot.mount
    }

    pub fn all_serve(&self, slots: &[Slot]) -> bool {
        slots.iter().all(|slot| self.serves(slot))
    }

    /// Whether the disk is up, and yet holds up the writes of any supernode that it is a peer in.
    pub fn holds_up_writes(&self, holder: Holder) -> bool {
        self.slow.contains(&holder)
            || self.cut_off.contains(&holder.node)
            || self.sidelined.get(&holder).is_some_and(|sideline| sideline.back_through.is_none())
    }

    /// For how long the slot's owner has completed no work, or has given its leader no sign of progress.
    pub fn blocked_for(&self, supernode: &Supernode, index: u8) -> Duration {
        let awaited = self.chain(supernode).into_iter().flat_map(|chain| &chain.awaited).find(|(at, _)| *at == index);
        let stalled = self.disk(supernode.slots[usize::from(index)].owner).map(|disk| disk.timing.stalled_for);
        stalled.max(awaited.map(|(_, waited)| *waited)).unwrap_or_default()
    }

    /// Whether some node that is up cannot reach this one.
    pub fn has_broken_link(&self, node: NodeId) -> bool {
        self.broken_links.range((node, NodeId(0))..).next().is_some_and(|(from, _)| *from == node)
    }

    /// How many of the slots' owners are up, and cannot be reached from `node`.
    pub fn unreachable_from(&self, node: NodeId, slots: &[Slot]) -> usize {
        slots.iter().filter(|slot| self.broken_links.contains(&(node, slot.owner.node))).count()
    }

    /// Whether there is no point in waiting for this disk: it is forgotten, or its node is up without it.
    pub fn is_gone(&self, map: &Map, holder: Holder) -> bool {
        map.is_forgotten(holder) || (self.is_up(holder.node) && self.disk(holder).is_none())
    }

    /// The leader's report on the current term.
    pub fn chain(&self, supernode: &Supernode) -> Option<&ChainReport> {
        self.chains.get(&supernode.prefix).filter(|chain| chain.term == supernode.term)
    }

    pub fn is_open(&self, supernode: &Supernode) -> bool {
        self.chain(supernode).is_some_and(|chain| chain.condition == Condition::Open)
    }

    pub fn contents(&self, supernode: &Supernode) -> Option<Contents> {
        self.chain(supernode)?.contents
    }

    pub fn survey(&self, supernode: &Supernode) -> Option<&Survey> {
        self.chain(supernode)?.survey.as_ref()
    }

    /// The space that each slot of the supernode takes on a disk, or zero if that is not known.
    pub fn slot_bytes(&self, prefix: Prefix) -> u64 {
        let contents = self.chains.get(&prefix).and_then(|chain| chain.contents);
        contents.map_or(0, |contents| contents.slot_bytes())
    }

    /// How much nearer to full a slot brings a disk. Between two terms, that is estimated from the other supernodes.
    pub(crate) fn slot_footprint(&self, prefix: Prefix) -> u64 {
        let contents = self.chains.get(&prefix).and_then(|chain| chain.contents);
        contents.map_or((self.footprint_of_all * prefix.share()) as u64, |contents| contents.slot_footprint())
    }

    /// The part of that which a disk needs just to be the slot's owner: for its log, and the room beside that.
    pub(super) fn slot_headroom(&self, prefix: Prefix) -> u64 {
        let contents = self.chains.get(&prefix).and_then(|chain| chain.contents);
        let headroom = contents.map_or((self.headroom_of_all * prefix.share()) as u64, |contents| contents.headroom());
        headroom.saturating_add(headroom / 2)
    }

    /// Whether the disk is full, or would be with the logs that stand-ins keep for it.
    pub(crate) fn lacks_room(&self, holder: Holder) -> bool {
        self.disk(holder).is_some_and(|disk| disk.full) || self.cramped.contains(&holder)
    }

    /// At most how many bytes the owner of a slot that has changed hands has yet to get, and their footprint. A stand-in
    /// gets them only if its home stays away.
    pub(super) fn to_be_copied(&self, supernode: &Supernode, index: usize) -> (u64, u64) {
        let (slot, prefix) = (&supernode.slots[index], supernode.prefix);
        let (bytes, footprint) = (self.slot_bytes(prefix), self.slot_footprint(prefix));
        match self.survey(supernode).filter(|survey| self.serves(slot) && !survey.unjoined.contains(&(index as u8))) {
            _ if slot.absent_owner.is_some_and(|home| self.disk(home).is_some()) => (0, 0),
            Some(survey) if survey.caught_up[index] => (0, 0),
            Some(survey) if (1..bytes).contains(&survey.pending_bytes) => {
                (survey.pending_bytes, (footprint as f64 * survey.pending_bytes as f64 / bytes as f64) as u64)
            }
            _ => (bytes, footprint),
        }
    }

    /// Whether the disk is up, and yet would hardly take a write just now.
    pub(super) fn is_blocked(&self, holder: Holder) -> bool {
        self.cut_off.contains(&holder.node) || self.disk(holder).is_some_and(|disk| disk.timing.stalled_for >= SILENT)
    }

    /// Whether the disk is blocked, or has been slow or has failed twice within the last seconds.
    pub(super) fn is_suspect(&self, holder: Holder) -> bool {
        self.is_blocked(holder) || self.slow.contains(&holder) || self.offenders.contains_key(&holder)
    }

    /// The nodes whose fragments in `spread` still count. Those of a disk that has since been remounted do not (R8).
    pub fn holding(&self, spread: &Spread) -> impl Iterator<Item = NodeId> {
        let live = spread.iter().flatten().filter(|(holder, mount)| self.mount(*holder) == Some(*mount));
        live.filter(|(holder, _)| !self.unresponsive.contains(holder)).map(|(holder, _)| holder.node)
    }

    /// The previous owner that has whatever the slot's owner lacks, if both still work. See [`Slot::moved_from`].
    pub(crate) fn source_of(&self, slot: &Slot) -> Option<Holder> {
        let (source, mount) = (*slot.previous_owners.last()?, slot.moved_from?);
        (self.serves(slot) && self.mount(source) == Some(mount) && self.responds(source)).then_some(source)
    }

    /// Each set of slots on which some of the supernode's blocks depend. The margin and `node forget` go by this, so it
    /// has only what a disk that works now has shown under its present mount: in this term's survey or, until there is
    /// one, in an earlier term's.
    pub fn holdings(&self, supernode: &Supernode) -> Vec<Holding> {
        let survey = self.survey(supernode);
        let has_joined = |index: usize| survey.is_some_and(|survey| !survey.unjoined.contains(&(index as u8)));
        // Roots are in the log. An owner that has not been seen to join has it too, unless the map shows it as behind.
        let keepers_of_log = |(index, slot): (usize, &Slot)| match has_joined(index) || !self.is_behind(slot) {
            _ if !self.serves(slot) || !self.responds(slot.owner) => None,
            true => Some([slot.owner.node; 2]),
            false => Some([slot.owner.node, self.source_of(slot)?.node]),
        };
        let log = supernode.slots.iter().enumerate().filter_map(keepers_of_log).collect();
        let verified = |spread: &Spread| {
            let mut spread = *spread;
            for (index, fragment) in (0..).zip(&mut spread) {
                let is_unverified = survey.is_some_and(|survey| survey.unverified.contains(&index));
                fragment.take_if(|(holder, _)| is_unverified && *holder == supernode.slots[usize::from(index)].owner);
                fragment.take_if(|(holder, _)| survey.is_some_and(|survey| survey.doubted.contains(&(index, *holder))));
                let unreached = supernode.slots[usize::from(index)].absent_owner;
                fragment.take_if(|(holder, _)| {
                    Some(*holder) == unreached && self.is_home_unreached(supernode, index.into())
                });
            }
            self.holding(&spread).map(|node| [node; 2]).collect()
        };
        let needed = self.fragments_needed(supernode);
        let mut holdings = vec![Holding { slots: log, needed }];
        if let Some(survey) = survey {
            let holding = |spread| Holding { slots: verified(spread), needed: survey.needed_of(spread, needed) };
            holdings.extend(survey.spreads.iter().map(holding));
            holdings.extend(survey.unconfirmed_spreads.iter().map(|it| Holding { slots: verified(it), needed }));
        }
        holdings
    }

    /// The most fragments that any of the supernode's blocks may need. One without data must not lower the margin of a
    /// grid whose data is all coded 8+4, nor raise that of any other.
    pub fn fragments_needed(&self, supernode: &Supernode) -> usize {
        let without_data = if self.uses_parity_four { Parity::Four } else { Parity::Three };
        let parity = self.contents(supernode).map(|contents| contents.weakest_parity().unwrap_or(without_data));
        // 8+4 blocks that are being converted may need nine at any moment.
        let is_converting = self.survey(supernode).is_some_and(|survey| survey.unconverted_bytes > 0);
        parity.filter(|_| !is_converting).unwrap_or(Parity::Three).data_fragments()
    }

    /// Whether the disks that work have shown enough fragments of every block. That includes the blocks of an interrupted
    /// write: they were probably never acknowledged, but that is a guess, and an operator wipes what the grid lets go (R6).
    pub(super) fn has_shown_enough(&self, map: &Map, supernode: &Supernode) -> bool {
        let has_enough = |holding: &Holding| holding.slots.len() >= holding.needed;
        !self.has_unreadable_blocks(supernode)
            && (self.self_surveyed.contains(&supernode.prefix)
                || (!self.may_have_lost_blocks(map, supernode) && self.holdings(supernode).iter().all(has_enough)))
    }

    fn has_unreadable_blocks(&self, supernode: &Supernode) -> bool {
        self.survey(supernode).is_some_and(|survey| survey.lost_blocks > 0 || survey.unconfirmed_blocks > 0)
    }

    /// Whether the owners might show what no leader has.
    pub fn needs_a_self_survey(&self, map: &Map, supernode: &Supernode) -> bool {
        self.uses_parity_four
            && self.contents(supernode).and_then(|it| it.weakest_parity()) != Some(Parity::Three)
            && supernode.slots.iter().filter(|slot| self.responds(slot.owner)).count() >= Parity::Four.data_fragments()
            && !self.has_unreadable_blocks(supernode)
            && !self.has_shown_enough(map, supernode)
    }

    pub fn note_self_survey(&mut self, prefix: Prefix, passed: &[Holder]) {
        if passed.iter().all(|owner| self.responds(*owner)) {
            crate::mark("a supernode that has surveyed itself");
            self.self_surveyed.insert(prefix);
        }
    }

    /// The fewest fragments that any of the supernode's blocks is known to have. This is what operators are told.
    pub fn known_fragments(&self, supernode: &Supernode) -> usize {
        self.holdings(supernode).iter().map(|holding| holding.slots.len()).min().unwrap_or(0)
    }

    /// Like [`Self::known_fragments`], but counts only the logs of owners that have joined the present term.
    pub fn fragments(&self, supernode: &Supernode, survey: &Survey) -> usize {
        let slots = (0..).zip(&supernode.slots);
        let logs = slots.filter(|(index, slot)| self.serves(slot) && !survey.unjoined.contains(index)).count();
        survey.spreads.iter().map(|spread| self.holding(spread).count()).fold(logs, usize::min)
    }

    /// Until its term has a survey, a supernode may be the one for whose sake the map suspects a loss.
    pub fn may_have_lost_blocks(&self, map: &Map, supernode: &Supernode) -> bool {
        self.survey(supernode).map_or(map.loss_suspected, |survey| survey.lost_blocks > 0)
    }

    /// Whether the supernode has yet to rewrite its share of the containers from before a split.
    pub fn is_splitting(&self, supernode: &Supernode) -> bool {
        let has_inherited = self.contents(supernode).is_some_and(|contents| contents.inherited_bytes > 0);
        self.survey(supernode).map_or(has_inherited, |it| it.inherits || (has_inherited && !it.suspects_a_loss()))
    }

    /// Whether a previous owner of the slot is in the map only because blocks are lost. See [`Survey::superseded`].
    pub fn is_superseded(&self, supernode: &Supernode, index: usize, holder: Holder) -> bool {
        let is_listed = |survey: &Survey| !survey.check_pending && survey.superseded.contains(&(index as u8, holder));
        self.survey(supernode).is_some_and(is_listed) && self.serves(&supernode.slots[index])
    }

    /// Whether the slot's owner may still have something to take over from a previous owner.
    pub fn is_moving(&self, supernode: &Supernode, index: usize) -> bool {
        let losing = self.survey(supernode).filter(|survey| survey.lost_blocks > 0);
        let is_away = |holder| losing.is_some_and(|survey| survey.unheard.contains(&(index as u8, holder)));
        let mut previous_owners = supernode.slots[index].previous_owners.iter();
        previous_owners.any(|holder| !is_away(*holder) && !self.is_superseded(supernode, index, *holder))
    }

    /// Whether a slot's owner is in a node that lacks a previous owner of that slot, and has yet to make up for it.
    pub(super) fn is_rebuilding_a_missing_disk(&self, supernode: &Supernode, index: usize) -> bool {
        let slot = &supernode.slots[index];
        slot.previous_owners.iter().any(|it| it.node == slot.owner.node && self.missing.contains(it))
            && self.survey(supernode).is_none_or(|survey| !survey.caught_up[index] || survey.lost_blocks > 0)
    }

    /// Like [`Self::is_behind`], but previous owners that are [superseded](Self::is_superseded) do not count.
    pub(super) fn may_lack_fragments(&self, supernode: &Supernode, index: usize) -> bool {
        let slot = &supernode.slots[index];
        let is_superseded = |holder: &Holder| self.is_superseded(supernode, index, *holder);
        self.is_behind(slot) && (slot.previous_owners.is_empty() || !slot.previous_owners.iter().all(is_superseded))
    }

    /// Whether the slot's owner is down, or may lack some of its fragments.
    pub fn is_behind(&self, slot: &Slot) -> bool {
        self.disk(slot.owner).is_none() || slot.unproven || !slot.previous_owners.is_empty()
    }
}
