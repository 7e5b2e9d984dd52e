//! Conversion: recoding the blocks that do not have the parity which their domain has chosen.

use std::collections::BTreeSet;

use gridvault_api::Parity;

use super::{MaintenanceTask, TaskPlanner};
use crate::{
    SLOTS,
    domains::Domains,
    manifest::ContainerId,
    state::{Entry, State},
    survey::{Holdings, Inventory, Possession},
};

/// Which blocks a supernode may convert just now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Conversion {
    #[default]
    BothWays,
    /// Only from 8+4 to 9+3, which frees space.
    Shrinking,
}

impl Conversion {
    /// Blocks are not made larger while a disk is nearly full, since backups need that room (R13).
    pub fn with_room_on(holdings: &[Holdings; SLOTS]) -> Self {
        let is_scarce = holdings.iter().filter_map(Holdings::answering).any(Inventory::is_nearly_full);
        if is_scarce { Self::Shrinking } else { Self::BothWays }
    }

    fn allows(self, parity: Parity) -> bool {
        self == Self::BothWays || parity == Parity::Three
    }

    /// The parity that a block is to get, unless it stays as it is.
    pub fn of(self, entry: &Entry, domains: &Domains) -> Option<Parity> {
        let (needed, chosen) = (entry.location.payload.fragments_needed(), domains.of(entry.shape.domain).parity);
        (needed > 0 && needed != chosen.data_fragments() && self.allows(chosen)).then_some(chosen)
    }

    /// The compressed size of the blocks that are to be converted. This reads no index entry.
    pub fn bytes(self, state: &State, domains: &Domains) -> u64 {
        let chosen = state.index.usage.iter().map(|(domain, usage)| (domains.of(domain).parity, usage));
        let allowed = chosen.filter(|(parity, _)| self.allows(*parity));
        let all = allowed.map(|(parity, usage)| usage.unconverted_bytes(parity)).fold(0, u64::saturating_add);
        // Damaged blocks stay as they are until they are healed or collected, and nothing waits for them.
        let damaged = state.index.damaged().filter(|(_, _, entry)| self.of(entry, domains).is_some());
        all.saturating_sub(damaged.map(|(_, _, entry)| u64::from(entry.location.payload.compressed_bytes)).sum())
    }

    /// The containers of those blocks. This takes a pass over the whole index.
    pub fn containers(self, state: &State, domains: &Domains) -> BTreeSet<ContainerId> {
        let due = state.index.range(..).filter(|(_, entry)| self.of(entry, domains).is_some());
        due.filter(|(address, _)| state.index.damage(address).is_none()).map(|(_, it)| it.location.container).collect()
    }
}

impl TaskPlanner<'_> {
    /// Conversion can take weeks. So it makes way for whatever an operator is waiting for, and for an absent owner, which
    /// would have to fetch all the new containers when it returns.
    pub(super) fn conversions(&self) -> Vec<MaintenanceTask> {
        if self.thorough || self.in_reach().any(|finding| finding.owners.contains(&Possession::Lacks)) {
            return Vec::new();
        }
        let due = self.in_reach().rev().filter(|finding| self.unconverted.contains(&finding.id));
        let due = due.filter(|finding| finding.can_be_emptied() || self.conversion == Conversion::BothWays);
        // A split converts what it rewrites, but leaves a container that has lost a block.
        let due = due.filter(|finding| !self.state.inherits(finding.id) || finding.has_lost_blocks);
        let (open, closed): (Vec<_>, Vec<_>) = due.partition(|finding| self.is_open(finding.id));
        let convert = |task| match task {
            MaintenanceTask::Rewrite(sources) => MaintenanceTask::Convert(sources, self.conversion),
            other => other,
        };
        let conversions = self.group_into_rewrites(closed).filter(|task| self.fits(task)).map(convert);
        let conversions = conversions.take(self.most_rewrites());
        open.iter().map(|_| MaintenanceTask::Close).chain(conversions).collect()
    }
}
