//! What the grid spends, worked out from the counters that its nodes report.
//!
//! A node's counters start again with its process, and cannot be read while it is down. So they are read now and then
//! during a phase, and only their rises are added up: a node that dies takes at most one interval's work with it.

use std::collections::BTreeMap;

use gridvault_api::{Health, Status, Usage};

/// What the grid did during a phase, and what it held at the end.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct GridUse {
    pub cpu_ms: u64,
    pub disk_reads: u64,
    pub disk_syncs: u64,
    pub disk_written_bytes: u64,
    pub batches: u64,
    pub node_calls: u64,
    pub context_switches: u64,
    /// The growth of `compressed_bytes`.
    pub new_compressed_bytes: u64,
    pub terms_ended: u64,
    /// The readings in which the status said `unavailable`.
    pub unavailable: u64,
    /// The sum of each node's peak since it started.
    pub peak_memory_bytes: u64,
    pub nodes_up: usize,
    pub blocks: u64,
    pub compressed_bytes: u64,
    pub stored_bytes: u64,
}

impl GridUse {
    pub fn add_after(&mut self, later: Self) {
        *self = Self {
            cpu_ms: self.cpu_ms + later.cpu_ms,
            disk_reads: self.disk_reads + later.disk_reads,
            disk_syncs: self.disk_syncs + later.disk_syncs,
            disk_written_bytes: self.disk_written_bytes + later.disk_written_bytes,
            batches: self.batches + later.batches,
            node_calls: self.node_calls + later.node_calls,
            context_switches: self.context_switches + later.context_switches,
            new_compressed_bytes: self.new_compressed_bytes + later.new_compressed_bytes,
            terms_ended: self.terms_ended + later.terms_ended,
            unavailable: self.unavailable + later.unavailable,
            peak_memory_bytes: self.peak_memory_bytes.max(later.peak_memory_bytes),
            ..later
        };
    }
}

pub(crate) struct GridMeter {
    /// The last counters of each node. `None` for one that has been down since the start, and may only be frozen.
    seen: BTreeMap<String, Option<Usage>>,
    /// The last term of each supernode, by its prefix.
    terms: BTreeMap<String, u64>,
    compressed_bytes_at_start: u64,
    used: GridUse,
}

impl GridMeter {
    pub fn start(status: &Status) -> Self {
        let seen = status.nodes.iter().map(|node| (node.name.clone(), node.up.then_some(node.usage))).collect();
        let mut meter = Self {
            seen,
            terms: BTreeMap::new(),
            compressed_bytes_at_start: status.compressed_bytes,
            used: GridUse::default(),
        };
        meter.read(status);
        meter
    }

    pub fn read(&mut self, status: &Status) {
        let used = &mut self.used;
        let (mut memory_bytes, mut nodes_up) = (0, 0);
        for node in status.nodes.iter().filter(|node| node.up && node.usage != Usage::default()) {
            let now = node.usage;
            let before = match self.seen.insert(node.name.clone(), Some(now)) {
                Some(Some(before)) if !has_restarted(before, now) => before,
                Some(None) => now,
                Some(Some(_)) | None => Usage::default(),
            };
            used.cpu_ms += now.cpu_ms - before.cpu_ms;
            used.disk_reads += now.disk_reads - before.disk_reads;
            used.disk_syncs += now.disk_syncs - before.disk_syncs;
            used.disk_written_bytes += now.disk_written_bytes - before.disk_written_bytes;
            used.batches += now.batches - before.batches;
            used.node_calls += now.node_calls - before.node_calls;
            used.context_switches += now.context_switches - before.context_switches;
            memory_bytes += now.peak_memory_bytes;
            nodes_up += 1;
        }
        for supernode in &status.supernodes {
            let last = self.terms.entry(supernode.prefix.clone()).or_insert(supernode.term);
            used.terms_ended += supernode.term.saturating_sub(*last);
            *last = supernode.term.max(*last);
        }
        used.unavailable += u64::from(status.health == Health::Unavailable);
        *used = GridUse {
            new_compressed_bytes: status.compressed_bytes.saturating_sub(self.compressed_bytes_at_start),
            peak_memory_bytes: used.peak_memory_bytes.max(memory_bytes),
            nodes_up,
            blocks: status.blocks,
            compressed_bytes: status.compressed_bytes,
            stored_bytes: status.stored_bytes,
            ..*used
        };
    }

    pub fn used(&self) -> GridUse {
        self.used
    }
}

fn has_restarted(before: Usage, now: Usage) -> bool {
    now.cpu_ms < before.cpu_ms
        || now.disk_reads < before.disk_reads
        || now.disk_syncs < before.disk_syncs
        || now.disk_written_bytes < before.disk_written_bytes
        || now.batches < before.batches
        || now.node_calls < before.node_calls
        || now.context_switches < before.context_switches
}

#[cfg(test)]
mod tests {
    use gridvault_api::{NodeStatus, SupernodeStatus};

    use super::*;

    /// Each row is a reading of every node's CPU time, with 0 for one that is down.
    fn cpu_ms(readings: &[&[u64]]) -> u64 {
        let node = |(number, &cpu_ms): (usize, &u64)| NodeStatus {
            name: number.to_string(),
            up: cpu_ms > 0,
            usage: Usage { cpu_ms, ..Usage::default() },
            ..NodeStatus::default()
        };
        let status = |row: &[u64]| Status { nodes: row.iter().enumerate().map(node).collect(), ..Status::default() };
        let mut meter = GridMeter::start(&status(readings[0]));
        readings[1..].iter().for_each(|row| meter.read(&status(row)));
        meter.used().cpu_ms
    }

    #[test]
    fn a_term_is_counted_once_even_if_a_gateway_has_an_older_map() {
        let status = |term| {
            let supernodes = vec![SupernodeStatus { prefix: "0".into(), term, ..SupernodeStatus::default() }];
            Status { supernodes, ..Status::default() }
        };
        let mut meter = GridMeter::start(&status(5));
        [7, 6, 8].into_iter().for_each(|term| meter.read(&status(term)));
        assert_eq!(meter.used().terms_ended, 3);
    }

    #[test]
    fn work_is_counted_once_whatever_happens_to_a_node() {
        assert_eq!(cpu_ms(&[&[100], &[130], &[0]]), 30, "killed");
        assert_eq!(cpu_ms(&[&[100], &[130], &[0], &[135]]), 35, "frozen");
        assert_eq!(cpu_ms(&[&[100], &[130], &[5]]), 35, "restarted");
        assert_eq!(cpu_ms(&[&[0], &[900], &[910]]), 10, "frozen before the start");
        assert_eq!(cpu_ms(&[&[100], &[110, 7]]), 17, "added");
    }
}
