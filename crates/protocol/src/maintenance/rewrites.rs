//! Compaction: chooses the containers to rewrite, whether to finish a split, to reclaim garbage, or to merge small
//! ones.

use std::collections::BTreeSet;

use super::{MaintenanceTask, REWRITES_AHEAD, TaskPlanner};
use crate::{
    manifest::{ContainerId, MAX_CONTAINER_BLOCKS},
    state::Container,
    survey::{Finding, NEARLY_FULL_PERCENT, Possession},
};

/// A container from before a split is deleted only when all the children have rewritten their share. To let a nearly
/// full grid split, no child gets more than this many containers ahead of the others.
pub const MAX_CONTAINERS_AHEAD: usize = 16;

/// With a quarter of garbage, each byte that is freed costs three that are copied. That is worth it on any disk.
const AMPLE_GARBAGE_PERCENT: u8 = 25;
/// Here it costs nineteen. Below this, only `gridvault gc` compacts.
const LEAST_GARBAGE_PERCENT: u8 = 5;

/// The thresholds at which compaction is worth its cost.
struct CompactionThresholds {
    garbage_percent: u64,
    small_containers: usize,
}

impl CompactionThresholds {
    const NOTHING: Self = Self { garbage_percent: u64::MAX, small_containers: usize::MAX };
}

impl TaskPlanner<'_> {
    /// Inherited containers, oldest first; then those with much garbage; then small ones, merged.
    pub(super) fn rewrites(&self) -> Vec<MaintenanceTask> {
        let thresholds = self.thresholds();
        let garbage_percent =
            |container: &Container| u64::from(container.garbage_bytes()) * 100 / u64::from(container.length.max(1));

        let is_wasteful = |container: &Container| {
            garbage_percent(container) >= thresholds.garbage_percent || (self.erasing && container.garbage_bytes() > 0)
        };

        let own = self.rewritable().rev().filter(|finding| !self.state.inherits(finding.id));
        let (mut wasteful, tidy): (Vec<_>, Vec<_>) =
            own.partition(|finding| is_wasteful(&finding.container) || (self.erasing && self.has_void_tail(finding)));
        if self.worthwhile_percent() < AMPLE_GARBAGE_PERCENT || self.busy {
            // Scarce room or time needs the most free space for the least copying. Otherwise containers stay in the order
            // in which they were made, so that neighbours are merged.
            wasteful.sort_by_key(|finding| std::cmp::Reverse(garbage_percent(&finding.container)));
        }
        let is_small = |finding: &&Finding| {
            let Container { length, blocks, .. } = finding.container;
            length < self.settings.container_length() / 4
                && blocks < MAX_CONTAINER_BLOCKS / 4
                && !self.is_open(finding.id)
        };
        let small: Vec<_> = tidy.into_iter().filter(is_small).collect();

        let open = self.state.index.open_container().filter(|(_, open)| is_wasteful(open));
        let mut tasks: Vec<_> = open.map(|_| MaintenanceTask::Close).into_iter().collect();
        tasks.extend(self.group_into_rewrites(self.inherited()));
        tasks.extend(self.group_into_rewrites(wasteful.into_iter().filter(|finding| !self.is_open(finding.id))));
        if small.len() >= thresholds.small_containers {
            tasks.extend(
                self.group_into_rewrites(small)
                    .filter(|task| matches!(task, MaintenanceTask::Rewrite(sources) if sources.len() > 1)),
            );
        }
        tasks
    }

    /// Whether some file of a closed container goes on with a batch that was never acknowledged.
    fn has_void_tail(&self, Finding { id, container, .. }: &Finding) -> bool {
        let mut files = self.owners().filter_map(|owner| owner.containers.get(id));
        !self.is_open(*id) && files.any(|held| held.length > container.length)
    }

    fn thresholds(&self) -> CompactionThresholds {
        let is_behind = || self.findings.iter().any(|finding| finding.owners.contains(&Possession::Lacks));
        if self.thorough {
            CompactionThresholds { garbage_percent: 1, small_containers: 2 }
        } else if self.any_nearly_full() {
            CompactionThresholds { garbage_percent: LEAST_GARBAGE_PERCENT.into(), ..CompactionThresholds::NOTHING }
        } else if is_behind() {
            CompactionThresholds::NOTHING
        } else {
            // The dearer half of the work waits for a quiet time.
            let garbage_percent = u64::from(self.worthwhile_percent()) * if self.busy { 2 } else { 1 };
            CompactionThresholds { garbage_percent, small_containers: 8 }
        }
    }

    /// How much garbage makes a container worth compacting at a quiet time. It falls with the fullest owner's free space,
    /// so the garbage that is left alone is always less than the room that backups have before a disk is nearly full.
    fn worthwhile_percent(&self) -> u8 {
        self.free_percent().saturating_sub(NEARLY_FULL_PERCENT).clamp(LEAST_GARBAGE_PERCENT, AMPLE_GARBAGE_PERCENT)
    }

    /// With less room, compaction begins at less garbage, and makes stripes of most containers anyway.
    pub(super) fn has_ample_room(&self) -> bool {
        self.worthwhile_percent() == AMPLE_GARBAGE_PERCENT
    }

    fn free_percent(&self) -> u8 {
        self.owners().map(|owner| owner.free_percent).min().unwrap_or(100)
    }

    /// How many rewrites may follow one survey. Their sources are deleted only after the next, and until then the copies
    /// must not take the room that backups need.
    pub(super) fn most_rewrites(&self) -> usize {
        match self.free_percent() {
            50.. => usize::MAX,
            free => (self.findings.len() * usize::from(free.max(NEARLY_FULL_PERCENT)) / 400).max(REWRITES_AHEAD),
        }
    }

    /// The containers from before a split that this supernode may rewrite now.
    fn inherited(&self) -> impl Iterator<Item = &Finding> {
        let held = self.owners().flat_map(|owner| &owner.containers).filter(|(_, held)| !held.is_kept_for_damage);
        let done = held.filter(|(id, held)| held.shared && !self.state.index.containers().contains_key(*id));
        let awaiting_others: BTreeSet<_> = done.map(|(id, _)| *id).collect();
        // `awaiting_others` are containers that this supernode has rewritten and a sibling has yet to. Only going past
        // the newest of them counts as getting ahead. A sibling may be waiting for an older container, and holding back
        // there too would deadlock.
        let mut allowance = MAX_CONTAINERS_AHEAD.saturating_sub(awaiting_others.len());
        // A sibling never gives up a container in which it has a block that is out of reach, so waiting may be in vain.
        // Going ahead takes no room that the sibling needs, since a rewrite that frees space may use more (R13).
        if self.loss_suspected {
            allowance = MAX_CONTAINERS_AHEAD;
        }
        self.rewritable().rev().take_while(move |finding| {
            let ahead = awaiting_others.last().is_none_or(|newest| finding.id > *newest);
            let allowed = !ahead || allowance > 0;
            allowance -= usize::from(ahead && allowed);
            self.state.inherits(finding.id) && allowed
        })
    }

    /// Whether every owner has room for the container that a rewrite makes.
    pub(super) fn fits(&self, task: &MaintenanceTask) -> bool {
        let MaintenanceTask::Rewrite(sources) = task else { return true };
        let containers = sources.iter().filter_map(|id| self.state.index.containers().get(id));
        let length = containers.map(|container| u64::from(container.live_bytes)).sum();
        self.owners().all(|owner| {
            let files = sources.iter().filter_map(|id| owner.containers.get(id));
            let freed = files.filter(|held| !held.is_kept_for_others).map(|held| u64::from(held.length)).sum();
            length <= owner.room.for_rewrite(length, freed)
        })
    }

    /// Groups sources, in order, into rewrites of about one container each, or less if an owner is short of room.
    pub(super) fn group_into_rewrites<'f>(
        &self,
        sources: impl IntoIterator<Item = &'f Finding>,
    ) -> impl Iterator<Item = MaintenanceTask> {
        let half_the_room = self.owners().map(|owner| u32::try_from(owner.room.growth / 2).unwrap_or(u32::MAX));
        let most_bytes = half_the_room.fold(self.settings.container_length(), u32::min);
        let mut groups: Vec<Vec<ContainerId>> = Vec::new();
        let (mut bytes, mut blocks) = (0, 0);
        for Finding { id, container, .. } in sources {
            (bytes, blocks) = (bytes + container.live_bytes, blocks + container.blocks);
            match groups.last_mut() {
                Some(group) if bytes <= most_bytes && blocks <= MAX_CONTAINER_BLOCKS => group.push(*id),
                _ => {
                    groups.push(vec![*id]);
                    (bytes, blocks) = (container.live_bytes, container.blocks);
                }
            }
        }
        groups.into_iter().map(MaintenanceTask::Rewrite)
    }

    pub(super) fn any_nearly_full(&self) -> bool {
        self.owners().any(|owner| owner.is_nearly_full())
    }
}
