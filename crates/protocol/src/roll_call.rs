//! Roll calls: evidence, gathered once for every backup that is waiting to commit, of which supernodes are whole (R10).
//!
//! A roll call asks each node once. A supernode *passes* if answers that were given after the roll call began show that
//!
//! 1. its leader knows of no loss,
//! 2. nine of its owners work, and know of no later term, whose leader might know better, and
//! 3. nine disks work of each other set on which that leader relies.
//!
//! Any other supernode has *failed*. That says nothing of any one block: the gateway then asks about each. Whoever takes
//! the roll call, and however old its map is, a supernode passes only on that evidence.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{
    QUORUM,
    id_map::IdMap,
    lineage::MapId,
    map::{DiskId, Holder, Map, Mount, NodeId, Supernode, Term},
    prefix::Prefix,
    region::Region,
    report::Spread,
};

/// The outcome of a roll call.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roll {
    /// Covers every supernode that has failed.
    pub failed: Region,
    /// Some leader has said that a block may be lost. Supernodes also fail for a moment whenever their terms change.
    pub knows_of_a_loss: bool,
    /// Several commits have shared this roll call, or one shortly before.
    pub is_crowded: bool,
}

/// A node's answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Presence {
    /// The disks that have shown, since the question came, that they work.
    pub disks: Vec<(DiskId, Mount)>,
    /// Some other disk was still trying.
    pub has_late_disk: bool,
    /// The terms in which the node is an owner. `None` if it has the caller's map.
    pub terms: Option<BTreeSet<(Prefix, Term)>>,
    /// The word of each of the node's leaders that has surveyed its disks: the sets of disks, other than the 12 owners,
    /// that hold some container. `None` if a block may be lost.
    pub whole: BTreeMap<(Prefix, Term), Option<Vec<Spread>>>,
}

/// The [`Presence::terms`] of a node that has `map` and these mounts.
pub fn terms_of(map: &Map, asked_by: MapId, mounts: &[Mount]) -> Option<BTreeSet<(Prefix, Term)>> {
    let is_own = |it: &&Supernode| it.slots.iter().any(|slot| slot.mount.is_some_and(|mount| mounts.contains(&mount)));
    (map.id() != asked_by).then(|| map.supernodes.values().filter(is_own).map(|it| (it.prefix, it.term)).collect())
}

/// The answers to one roll call.
#[derive(Default)]
pub struct Tally {
    working: IdMap<NodeId, BTreeMap<DiskId, Mount>>,
    answers: IdMap<NodeId, Presence>,
}

impl Tally {
    pub fn note(&mut self, node: NodeId, presence: Presence) {
        self.working.entry(node).or_default().extend(presence.disks.iter().copied());
        self.answers.insert(node, presence);
    }

    /// Call this before asking again, perhaps by a newer map. What the disks have shown still counts.
    pub fn forget_terms(&mut self) {
        self.answers.clear();
    }

    /// The mounts of `node` that need not be asked again.
    pub fn heard(&self, node: NodeId) -> Vec<Mount> {
        self.working.get(&node).into_iter().flat_map(BTreeMap::values).copied().collect()
    }

    fn working_mount(&self, holder: Holder) -> Option<Mount> {
        self.working.get(&holder.node)?.get(&holder.disk).copied()
    }

    /// `supernode` must be of the map by which the nodes were last asked.
    pub fn passes(&self, supernode: &Supernode) -> bool {
        let term = (supernode.prefix, supernode.term);
        let answer = |holder: Holder| self.answers.get(&holder.node);
        let Some(Some(spreads)) = self.word_on(supernode) else { return false };
        let works = |(holder, mount): &(Holder, Mount)| self.working_mount(*holder) == Some(*mount);
        let confirms = |(holder, _): &(Holder, Mount)| {
            answer(*holder).is_some_and(|it| it.terms.as_ref().is_none_or(|terms| terms.contains(&term)))
        };
        let owners = supernode.slots.iter().filter_map(|slot| Some((slot.owner, slot.mount?)));
        owners.filter(works).filter(confirms).count() >= QUORUM
            && spreads.iter().all(|spread| spread.iter().flatten().copied().filter(works).count() >= QUORUM)
    }

    /// Whether asking again would be in vain.
    pub fn is_ruled_out(&self, supernode: &Supernode) -> bool {
        self.word_on(supernode).is_some_and(Option::is_none)
    }

    /// Whether its leader has answered without vouching for it, so that no other answer can make it pass.
    pub fn has_failed(&self, supernode: &Supernode) -> bool {
        self.answers.contains_key(&supernode.leading_slot().owner.node)
            && self.word_on(supernode).is_none_or(Option::is_none)
    }

    fn word_on(&self, supernode: &Supernode) -> Option<&Option<Vec<Spread>>> {
        self.answers.get(&supernode.leading_slot().owner.node)?.whole.get(&(supernode.prefix, supernode.term))
    }

    /// Whether the supernode may have failed only because a disk was slow.
    pub fn awaits_a_disk(&self, supernode: &Supernode) -> bool {
        let unheard =
            supernode.slots.iter().flat_map(|slot| slot.holders()).filter(|it| self.working_mount(*it).is_none());
        unheard.filter_map(|holder| self.answers.get(&holder.node)).any(|answer| answer.has_late_disk)
    }
}

/// What the roll calls of one caller have shown. They are numbered as they begin, and may overlap. A supernode that passes
/// one has passed all earlier ones too, since the evidence was gathered after those began.
#[derive(Default)]
pub struct Ledger {
    /// The latest roll call that each supernode has passed.
    passed: BTreeMap<Prefix, u64>,
    failures: BTreeMap<Prefix, Failure>,
    /// The latest roll call that has been answered at all.
    answered: u64,
}

/// The latest failure of a supernode that has not passed since.
#[derive(Clone, Copy)]
struct Failure {
    call: u64,
    /// When the first of its failures in a row was asked for.
    since: Duration,
    is_ruled_out: bool,
    awaits_a_disk: bool,
}

impl Ledger {
    /// Notes how the `supernodes` have fared that roll call number `call` has `asked` about.
    pub fn note(&mut self, call: u64, supernodes: &[&Supernode], tally: &Tally, asked: Duration) {
        self.answered = self.answered.max(call);
        for supernode in supernodes {
            let (prefix, before) = (supernode.prefix, self.failures.get(&supernode.prefix).copied());
            let is_news = before.is_none_or(|it| it.call <= call) && !self.has_passed(call, prefix);
            if tally.passes(supernode) {
                let passed = self.passed.entry(prefix).or_default();
                *passed = call.max(*passed);
                if is_news {
                    self.failures.remove(&prefix);
                }
            } else if is_news {
                let (is_ruled_out, awaits_a_disk) = (tally.is_ruled_out(supernode), tally.awaits_a_disk(supernode));
                let since = before.map_or(asked, |it| it.since);
                self.failures.insert(prefix, Failure { call, since, is_ruled_out, awaits_a_disk });
            }
        }
    }

    /// The child of a split has passed if its parent has.
    fn has_passed(&self, call: u64, prefix: Prefix) -> bool {
        prefix.lineage().any(|it| self.passed.get(&it).is_some_and(|passed| *passed >= call))
    }

    /// The supernodes that have passed neither this roll call nor a later one.
    pub fn unproven<'m>(&self, call: u64, map: &'m Map) -> Vec<&'m Supernode> {
        map.supernodes.values().filter(|it| !self.has_passed(call, it.prefix)).collect()
    }

    pub fn answered(&self) -> u64 {
        self.answered
    }

    /// The outcome of a roll call, unless it is worth going on. A failure has every backup's tree walked, so a supernode is
    /// waited for if it may soon pass. One that has been failing for longer than `patience` is not, since it would delay
    /// every commit.
    pub fn outcome(&self, call: u64, began: Duration, patience: Duration, map: &Map, now: Duration) -> Option<Roll> {
        let unproven = self.unproven(call, map);
        let failures = || unproven.iter().map(|it| self.failures.get(&it.prefix).filter(|it| it.call >= call));
        let may_pass = |it: &Failure| !it.is_ruled_out && (it.awaits_a_disk || now < it.since + patience);
        let goes_on = now < began + patience && failures().any(|it| it.is_none_or(may_pass));
        (self.answered >= call && !goes_on).then(|| Roll {
            failed: Region::around(unproven.iter().map(|it| it.prefix)),
            knows_of_a_loss: failures().flatten().any(|it| it.is_ruled_out),
            is_crowded: false,
        })
    }
}

#[cfg(test)]
mod tests {
    use gridvault_block::ReceiptKey;

    use super::*;
    use crate::{
        map::{GridId, Settings},
        placement::{self, tests::alike},
    };

    const SECOND: Duration = Duration::from_secs(1);

    fn map() -> Map {
        let reports = Vec::from_iter(alike(0..16));
        placement::form(GridId(1), ReceiptKey([0; 32]), Default::default(), Settings::default(), 0, &reports).unwrap()
    }

    /// All disks work, and the leaders vouch for all supernodes but the one that has not been surveyed.
    fn ask(ledger: &mut Ledger, map: &Map, call: u64, unsurveyed: Option<usize>, asked: Duration) {
        let (mut tally, supernodes) = (Tally::default(), Vec::from_iter(map.supernodes.values()));
        let vouched = supernodes.iter().enumerate().filter(|(index, _)| Some(*index) != unsurveyed);
        let whole = BTreeMap::from_iter(vouched.map(|(_, it)| ((it.prefix, it.term), Some(Vec::new()))));
        for slot in map.slots() {
            let disks = vec![(slot.owner.disk, slot.mount.unwrap())];
            tally.note(slot.owner.node, Presence { disks, whole: whole.clone(), ..Presence::default() });
        }
        ledger.note(call, &supernodes, &tally, asked);
    }

    #[test]
    fn r10_a_pass_counts_for_earlier_roll_calls_and_for_no_later_one() {
        let (map, mut ledger) = (map(), Ledger::default());
        let unproven = |ledger: &Ledger| [1, 2, 3].map(|call| ledger.unproven(call, &map).len());
        ask(&mut ledger, &map, 2, Some(0), SECOND);
        assert_eq!(unproven(&ledger), [1, 1, map.supernodes.len()]);
        ask(&mut ledger, &map, 1, Some(1), SECOND);
        assert_eq!(unproven(&ledger), [0, 1, map.supernodes.len()]);
        assert_eq!(ledger.outcome(3, SECOND, SECOND, &map, 9 * SECOND), None);
    }

    #[test]
    fn a_supernode_is_waited_for_only_while_its_failure_is_young() {
        let (map, mut ledger) = (map(), Ledger::default());
        let ends = [1, 2, 3, 4].map(|call| {
            let now = SECOND * call;
            ask(&mut ledger, &map, call.into(), Some(usize::from(call == 4)), now);
            ledger.outcome(call.into(), now, 2 * SECOND, &map, now).is_some()
        });
        assert_eq!(ends, [false, false, true, false]);
    }
}
