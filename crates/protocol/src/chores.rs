//! What a leader should do next about its survey's findings, most pressing first (R13).

use std::{collections::BTreeSet, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    QUORUM, SLOTS,
    manifest::{ContainerId, MAX_CONTAINER_BLOCKS},
    map::{Scrub, Settings, Supernode},
    regroup,
    state::{Container, State},
    survey::{Finding, Holdings, Standing},
};

/// An inherited container is deleted only when all its heirs have rewritten it. So that a nearly full grid can split,
/// no heir gets more than this many containers ahead of the others.
const MAX_CONTAINERS_AHEAD: usize = 16;
/// A grid that is never quiet regroups all the same, once this many groups are waiting: nearly two of the design's nights.
const MAX_GROUPS_WAITING: usize = 16;

/// How much of a node's budget some background work may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// A scheduled scrub.
    Low,
    Normal,
    /// One fragment to spare.
    High,
    /// None to spare.
    Critical,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Chore {
    /// Have these slots' owners verify their files of a container, and fetch what they lack.
    Fill {
        container: ContainerId,
        slots: Vec<u8>,
        urgency: Urgency,
    },
    /// The same on all 12, and then record which of its damaged blocks are whole.
    Reexamine(ContainerId),
    /// Copy the sound blocks of these containers into a new one.
    Rewrite(Vec<ContainerId>),
    /// The same into several, each with its own range of origins.
    Regroup(Vec<ContainerId>),
    /// Close the open container, since only closed ones are checked or rewritten.
    Close,
    CheckLog(u8),
    Checkpoint {
        thorough: bool,
    },
}

pub struct Situation<'a> {
    pub state: &'a State,
    pub supernode: &'a Supernode,
    pub holdings: &'a [Holdings; SLOTS],
    pub findings: &'a [Finding],
    pub settings: &'a Settings,
    pub scrub: &'a Scrub,
    /// Files in which a reader has found a bad fragment.
    pub suspects: &'a BTreeSet<(ContainerId, u8)>,
    /// All 12 have taken the term's first batch, so records can be written.
    pub open: bool,
    /// It is time for another look at the damaged blocks.
    pub reexamine: bool,
    /// An operator is waiting for space.
    pub thorough: bool,
    /// Backups are coming in.
    pub busy: bool,
    /// Since this node last served a backup or a restore.
    pub quiet_for: Duration,
}

#[derive(Debug, Default)]
pub struct Chores {
    pub list: Vec<Chore>,
    /// Every file in reach has been checked in the present scrub pass.
    pub scrubbed: bool,
    /// There is too little left to gain from compaction.
    pub compacted: bool,
    /// Some container is due to be compacted or regrouped, though that may have to wait for other work.
    pub rewriting: bool,
}

/// The length of one peer's file at which a container is closed.
pub fn container_length(settings: &Settings) -> u32 {
    (settings.container_bytes / QUORUM as u64).clamp(1, 64 << 20) as u32
}

impl Situation<'_> {
    pub fn chores(&self) -> Chores {
        let writable = self.open && self.holdings.iter().all(|holdings| holdings.answering().is_some());
        let rewrites = if writable { self.rewrites() } else { Vec::new() };
        let scrubbing = self.scrubbing();
        let checkpoint = (writable && self.wants_checkpoint()).then_some(Chore::Checkpoint { thorough: self.thorough });
        let (scrubbed, compacted) = (scrubbing.is_empty(), writable && rewrites.is_empty() && checkpoint.is_none());

        let (urgent, repairs): (Vec<_>, Vec<_>) = self
            .repairs(&rewrites)
            .partition(|chore| matches!(chore, Chore::Fill { urgency, .. } if *urgency > Urgency::Normal));
        let reexaminations = self.reexaminations().filter(|_| writable && self.reexamine).collect();
        let logs = self.owners_where(|_, holdings| {
            holdings.answering().is_some_and(|owner| owner.joined && owner.log_checked.is_none())
        });
        // An owner that is still fetching the last checkpoint could not seal the next.
        let checkpoint = checkpoint.filter(|_| logs.is_empty());
        let logs = logs.into_iter().map(Chore::CheckLog).collect();
        let regrouping = rewrites.is_empty().then(|| self.regrouping()).flatten();
        let rewriting = !writable || !rewrites.is_empty() || regrouping.is_some();
        // It makes nothing safer and frees nothing, so it waits for all that does.
        let regrouping = regrouping.filter(|_| compacted && !self.thorough).into_iter().collect();
        let lists =
            [urgent, reexaminations, logs, checkpoint.into_iter().collect(), repairs, rewrites, scrubbing, regrouping];
        Chores {
            list: lists.into_iter().flatten().filter(|chore| writable || *chore != Chore::Close).collect(),
            scrubbed,
            compacted,
            rewriting,
        }
    }

    fn in_reach(&self) -> impl DoubleEndedIterator<Item = &Finding> {
        self.findings.iter().filter(|finding| !finding.is_out_of_reach())
    }

    fn owners_where(&self, test: impl Fn(usize, &Holdings) -> bool) -> Vec<u8> {
        let slots = self.holdings.iter().enumerate();
        slots
            .filter(|(slot, holdings)| holdings.answering().is_some() && test(*slot, holdings))
            .map(|(slot, _)| slot as u8)
            .collect()
    }

    fn is_open(&self, id: ContainerId) -> bool {
        self.state.index.open().is_some_and(|(open, _)| open == id)
    }

    fn is_inherited(&self, id: ContainerId) -> bool {
        id.term < self.state.born
    }

    fn fill(&self, container: ContainerId, slots: Vec<u8>, urgency: Urgency) -> Option<Chore> {
        match slots[..] {
            [] => None,
            _ if self.is_open(container) => Some(Chore::Close),
            _ => Some(Chore::Fill { container, slots, urgency }),
        }
    }

    /// Containers with the fewest fragments first.
    fn repairs(&self, rewrites: &[Chore]) -> impl Iterator<Item = Chore> {
        let mut rewritten = BTreeSet::<ContainerId>::new();
        for chore in rewrites {
            if let Chore::Rewrite(sources) = chore {
                rewritten.extend(sources);
            }
        }
        let mut findings: Vec<_> = self.in_reach().collect();
        findings.sort_by_key(|finding| finding.fragments());
        findings.into_iter().filter_map(move |finding| {
            let urgency = match finding.fragments() - QUORUM {
                0 => Urgency::Critical,
                1 => Urgency::High,
                _ => Urgency::Normal,
            };
            let slots = self.owners_where(|slot, holdings| match finding.owners[slot] {
                Standing::Lacks if urgency == Urgency::Critical => true,
                Standing::Lacks if self.supernode.slots[slot].home.is_some() => false,
                // A rewrite brings the owner its share too, and spares it a file that is about to be dropped.
                Standing::Lacks if urgency == Urgency::Normal && rewritten.contains(&finding.id) => false,
                Standing::Lacks => urgency == Urgency::High || holdings.answering().is_some_and(|owner| !owner.full),
                Standing::Unproven => true,
                Standing::Holds(_) => self.suspects.contains(&(finding.id, slot as u8)),
            });
            self.fill(finding.id, slots, urgency)
        })
    }

    fn reexaminations(&self) -> impl Iterator<Item = Chore> {
        let mut containers: BTreeSet<_> =
            self.state.index.damaged().map(|(_, _, entry)| entry.location.container).collect();
        for finding in self.findings.iter().filter(|finding| finding.is_out_of_reach()) {
            containers.remove(&finding.id);
        }
        containers.into_iter().map(|id| if self.is_open(id) { Chore::Close } else { Chore::Reexamine(id) })
    }

    fn scrubbing(&self) -> Vec<Chore> {
        let due = |checked: Option<u64>| checked < Some(self.scrub.pass);
        let urgency = if self.scrub.ordered { Urgency::Normal } else { Urgency::Low };
        let logs = self.owners_where(|_, holdings| {
            holdings
                .answering()
                .is_some_and(|owner| owner.joined && owner.log_checked.is_some() && due(owner.log_checked))
        });
        let containers = self.in_reach().rev().filter_map(|finding| {
            let slots = self.owners_where(|slot, _| match finding.owners[slot] {
                Standing::Lacks => false,
                Standing::Unproven => true,
                Standing::Holds(checked) => due(checked),
            });
            self.fill(finding.id, slots, urgency)
        });
        logs.into_iter().map(Chore::CheckLog).chain(containers).collect()
    }

    /// Inherited containers, oldest first; then the emptiest; then small ones, merged.
    fn rewrites(&self) -> Vec<Chore> {
        let full = self.holdings.iter().filter_map(Holdings::answering).any(|owner| owner.full);
        let behind = self.findings.iter().any(|finding| finding.owners.contains(&Standing::Lacks));
        // The share of a container that must be garbage for its rewriting to be worth the work.
        let (worth_percent, worth_merging) = match (self.thorough, full, behind) {
            (true, ..) => (1, 2),
            (_, true, _) => (5, usize::MAX),
            // At a half, each byte freed costs one copied; at a quarter, three, which can wait for the day.
            (_, _, false) if self.busy => (50, 8),
            (_, _, false) => (25, 8),
            (_, _, true) => (u64::MAX, usize::MAX),
        };
        let garbage_percent =
            |container: &Container| u64::from(container.garbage_bytes()) * 100 / u64::from(container.length.max(1));

        let own = self.in_reach().rev().filter(|finding| !self.is_inherited(finding.id));
        let (mut wasteful, tidy): (Vec<_>, Vec<_>) =
            own.partition(|finding| garbage_percent(&finding.container) >= worth_percent);
        wasteful.sort_by_key(|finding| std::cmp::Reverse(garbage_percent(&finding.container)));
        if !full {
            // Neighbours are packed together, which keeps what regrouping has gained.
            wasteful.sort_by_key(|finding| regroup::by_span(&finding.container));
        }
        let is_small = |finding: &&Finding| {
            let Container { length, blocks, .. } = finding.container;
            length < container_length(self.settings) / 4
                && blocks < MAX_CONTAINER_BLOCKS / 4
                && !self.is_open(finding.id)
        };
        let mut small: Vec<_> = tidy.into_iter().filter(is_small).collect();
        small.sort_by_key(|finding| regroup::by_span(&finding.container));

        let open = self.state.index.open().filter(|(_, open)| garbage_percent(open) >= worth_percent);
        let mut chores: Vec<_> = open.map(|_| Chore::Close).into_iter().collect();
        chores.extend(self.pack(self.inherited()));
        chores.extend(self.pack(wasteful.into_iter().filter(|finding| !self.is_open(finding.id))));
        if small.len() >= worth_merging {
            chores
                .extend(self.pack(small).filter(|chore| matches!(chore, Chore::Rewrite(sources) if sources.len() > 1)));
        }
        chores
    }

    /// It is due when every owner has room and all that it should, and the clients have left.
    fn regrouping(&self) -> Option<Chore> {
        let full = self.holdings.iter().filter_map(Holdings::answering).any(|owner| owner.full);
        let settled = |finding: &Finding| !finding.owners.contains(&Standing::Lacks) && !self.is_inherited(finding.id);
        if full || !self.findings.iter().all(settled) {
            return None;
        }
        // A damaged block would stay behind, and its container would be chosen again and again.
        let damaged: BTreeSet<_> = self.state.index.damaged().map(|(_, _, entry)| entry.location.container).collect();
        let movable = self.in_reach().filter(|finding| !self.is_open(finding.id) && !damaged.contains(&finding.id));
        let groups = regroup::groups(movable.map(|finding| (finding.id, finding.container)).collect());
        let due = self.quiet_for >= self.settings.regroup_after || groups.len() >= MAX_GROUPS_WAITING;
        groups.into_iter().next().filter(|_| due).map(Chore::Regroup)
    }

    /// Those that this heir may rewrite now.
    fn inherited(&self) -> impl Iterator<Item = &Finding> {
        let held = self.holdings.iter().filter_map(Holdings::answering).flat_map(|owner| &owner.containers);
        let done = held.filter(|(id, held)| held.shared && !self.state.index.containers().contains_key(*id));
        let awaiting_others: BTreeSet<_> = done.map(|(id, _)| *id).collect();
        // Whatever is older than the newest of those may be what the others are waiting for.
        let mut allowance = MAX_CONTAINERS_AHEAD.saturating_sub(awaiting_others.len());
        self.in_reach().rev().take_while(move |finding| {
            let ahead = awaiting_others.last().is_none_or(|newest| finding.id > *newest);
            let allowed = !ahead || allowance > 0;
            allowance -= usize::from(ahead && allowed);
            self.is_inherited(finding.id) && allowed
        })
    }

    /// Groups sources, in order, into rewrites of about one container each.
    fn pack<'f>(&self, sources: impl IntoIterator<Item = &'f Finding>) -> impl Iterator<Item = Chore> {
        let mut groups: Vec<Vec<ContainerId>> = Vec::new();
        let (mut bytes, mut blocks) = (0, 0);
        for Finding { id, container, .. } in sources {
            (bytes, blocks) = (bytes + container.live_bytes, blocks + container.blocks);
            match groups.last_mut() {
                Some(group) if bytes <= container_length(self.settings) && blocks <= MAX_CONTAINER_BLOCKS => {
                    group.push(*id)
                }
                _ => {
                    groups.push(vec![*id]);
                    (bytes, blocks) = (container.live_bytes, container.blocks);
                }
            }
        }
        groups.into_iter().map(Chore::Rewrite)
    }

    fn wants_checkpoint(&self) -> bool {
        self.holdings.iter().filter_map(Holdings::answering).any(|owner| {
            let least_bytes = if self.thorough { 1024 } else { self.settings.checkpoint_after_bytes };
            owner.checkpoint.is_due(owner.log_bytes, self.state, least_bytes, self.thorough)
        })
    }
}

#[cfg(test)]
mod tests {
    use gridvault_block::Origin;

    use super::*;
    use crate::{
        manifest::{Location, Record},
        map::{DiskId, Holder, Mount, NodeId, Slot},
        state::tests::{Chain, FRAGMENT, at, container, leaf},
        survey::{Held, Inventory, compare},
    };

    /// For one full container for each of `fragments`, which so many owners hold. All span the same origins.
    fn chores(fragments: &[usize], change: impl FnOnce(&mut Situation)) -> Chores {
        let mut chain = Chain::new();
        for number in 0..2 * fragments.len() as u32 {
            let location = Location { origin: Origin(number % 2), ..at(container(1, number / 2), number % 2) };
            chain.append([leaf(number, location)]);
        }
        chain.append([Record::Close]);
        let state = chain.state;
        let holdings = std::array::from_fn(|slot| {
            let held = state.index.containers().iter().filter(|(id, _)| slot < fragments[id.number as usize]);
            let containers = held.map(|(id, it)| (*id, Held { length: it.length, checked: Some(0), shared: false }));
            let empty = Inventory { joined: true, log_checked: Some(0), ..Inventory::empty(Mount(0)) };
            Holdings { owner: Some(Inventory { containers: containers.collect(), ..empty }), ..Holdings::default() }
        });
        let owner = Holder { node: NodeId(0), disk: DiskId(0) };
        let slots = std::array::from_fn(|_| Slot { owner, mount: None, formers: Vec::new(), home: None });
        let (prefix, start) = (state.prefix, state.position);
        let supernode = Supernode { predecessor: None, prefix, term: start.term.next(), start, leader: 0, slots };
        let mut situation = Situation {
            state: &state,
            supernode: &supernode,
            holdings: &holdings,
            findings: &compare(&state, &supernode, &holdings),
            settings: &Settings { container_bytes: 2 * u64::from(FRAGMENT) * QUORUM as u64, ..Settings::default() },
            scrub: &Scrub::default(),
            suspects: &BTreeSet::new(),
            open: true,
            reexamine: false,
            thorough: false,
            busy: false,
            quiet_for: Duration::ZERO,
        };
        change(&mut situation);
        situation.chores()
    }

    #[test]
    fn r13_containers_with_the_fewest_fragments_are_filled_first() {
        let fill = |number, lacking_from: u8, urgency| Chore::Fill {
            container: container(1, number),
            slots: (lacking_from..12).collect(),
            urgency,
        };
        assert_eq!(
            chores(&[10, 9, 12, 10, 11], |_| {}).list,
            [
                fill(1, 9, Urgency::Critical),
                fill(3, 10, Urgency::High),
                fill(0, 10, Urgency::High),
                fill(4, 11, Urgency::Normal)
            ]
        );
    }

    #[test]
    fn a_regrouping_that_waits_only_for_a_collection_to_end_is_due() {
        assert!(!chores(&[12; 4], |_| {}).rewriting);
        let waiting = chores(&[12; 4], |situation| (situation.quiet_for, situation.thorough) = (Duration::MAX, true));
        assert!(waiting.list.is_empty() && waiting.compacted && waiting.rewriting, "{waiting:?}");
    }
}
