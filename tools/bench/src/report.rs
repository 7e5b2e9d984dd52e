//! The figures of a phase. A GB is 10^9 bytes. A ratio with nothing to divide by is `null`.

use std::{fmt, time::Duration};

use serde::Serialize;

use crate::{
    grid_meter::GridUse,
    totals::{Completion, Totals},
};

const GB: f64 = 1e9;
const MB: f64 = 1e6;
const MIB: f64 = (1 << 20) as f64;

#[derive(Clone, Debug, Serialize)]
pub struct Phase {
    pub name: String,
    /// Milliseconds since 1970, to line it up with faults.
    pub started_ms: u64,
    pub seconds: f64,
    /// Backups that were acknowledged, or restores that were right. Only these count in the figures below.
    pub completed: u64,
    pub failed: u64,
    /// Restores that returned wrong bytes.
    pub wrong: u64,
    pub logical_bytes: u64,
    pub bytes_per_second: f64,
    pub completed_per_second: f64,
    pub latency_seconds: Option<Spread>,
    /// Each one's completion time divided by its size.
    pub seconds_per_gb: Option<Spread>,
    /// The longest that a backup waited for one answer, retries included, or a restore for its next bytes.
    pub longest_stall_seconds: f64,
    /// Requests that gateways have sent to supernodes for the clients, retries and expiry included.
    pub calls: u64,
    pub calls_per_gb: Option<f64>,
    /// The times of the probes beside an overload.
    pub lookup_seconds: Option<Spread>,
    pub small_backup_seconds: Option<Spread>,
    pub clients: Clients,
    /// Only the leading shard meters the grid.
    pub grid: Option<Grid>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Spread {
    pub median: f64,
    /// Where the slowest 1% begin.
    pub p99: f64,
    pub worst: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Clients {
    pub cpu_seconds: f64,
    pub cpu_seconds_per_gb: Option<f64>,
    /// For making and comparing the data. It is not part of `cpu_seconds`.
    pub data_cpu_seconds: f64,
    pub peak_memory_bytes: u64,
    /// In blocks that the grid did not have, before compression.
    pub new_bytes: u64,
    /// On the sockets.
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Grid {
    /// Of the nodes, for whatever they did meanwhile. Coordinators and the registry are not counted.
    pub cpu_seconds: f64,
    pub cpu_seconds_per_gb: Option<f64>,
    /// The sum of each node's peak since it started.
    pub peak_memory_bytes: u64,
    /// The new compressed bytes, less any that were collected meanwhile.
    // The JSON fields keep their first names, so that the reports of any two versions can be compared.
    #[serde(rename = "new_packed_bytes")]
    pub new_compressed_bytes: u64,
    pub disk_written_bytes: u64,
    pub disk_syncs: u64,
    pub disk_reads: u64,
    pub disk_reads_per_mib: Option<f64>,
    pub batches: u64,
    /// The requests that nodes have sent to nodes.
    pub node_calls: u64,
    pub context_switches: u64,
    /// By failovers and moves. A split does not count.
    pub terms_ended: u64,
    /// How many readings of the status said `unavailable`.
    pub unavailable: u64,
    /// This and the rest are as at the end of the phase.
    pub nodes_up: usize,
    pub blocks: u64,
    #[serde(rename = "packed_bytes")]
    pub compressed_bytes: u64,
    pub stored_bytes: u64,
}

impl Phase {
    pub(crate) fn new(name: &str, started_ms: u64, totals: &Totals, grid: Option<GridUse>) -> Self {
        let logical_bytes: u64 = totals.completed.iter().map(|one| one.bytes).sum();
        let per = |amount: f64, unit: f64| (logical_bytes > 0).then(|| amount * unit / logical_bytes as f64);
        let seconds = totals.elapsed.as_secs_f64().max(1e-9);
        let took = |one: &Completion| one.took.as_secs_f64();
        let sized = totals.completed.iter().filter(|one| one.bytes > 0);
        let cpu_seconds = totals.cpu.saturating_sub(totals.data_cpu).as_secs_f64();
        Self {
            name: name.into(),
            started_ms,
            seconds,
            completed: totals.completed.len() as u64,
            failed: totals.failed,
            wrong: totals.wrong,
            logical_bytes,
            bytes_per_second: logical_bytes as f64 / seconds,
            completed_per_second: totals.completed.len() as f64 / seconds,
            latency_seconds: Spread::of(totals.completed.iter().map(took).collect()),
            seconds_per_gb: Spread::of(sized.map(|one| took(one) * GB / one.bytes as f64).collect()),
            longest_stall_seconds: totals.longest_stall.as_secs_f64(),
            calls: totals.calls,
            calls_per_gb: per(totals.calls as f64, GB),
            lookup_seconds: Spread::of(totals.lookups.iter().map(Duration::as_secs_f64).collect()),
            small_backup_seconds: Spread::of(totals.small_backups.iter().map(Duration::as_secs_f64).collect()),
            clients: Clients {
                cpu_seconds,
                cpu_seconds_per_gb: per(cpu_seconds, GB),
                data_cpu_seconds: totals.data_cpu.as_secs_f64(),
                peak_memory_bytes: totals.peak_memory_bytes,
                new_bytes: totals.new_bytes,
                sent_bytes: totals.sent_bytes,
                received_bytes: totals.received_bytes,
            },
            grid: grid.map(|grid| Grid {
                cpu_seconds: grid.cpu_ms as f64 / 1e3,
                cpu_seconds_per_gb: per(grid.cpu_ms as f64 / 1e3, GB),
                peak_memory_bytes: grid.peak_memory_bytes,
                new_compressed_bytes: grid.new_compressed_bytes,
                disk_written_bytes: grid.disk_written_bytes,
                disk_syncs: grid.disk_syncs,
                disk_reads: grid.disk_reads,
                disk_reads_per_mib: per(grid.disk_reads as f64, MIB),
                batches: grid.batches,
                node_calls: grid.node_calls,
                context_switches: grid.context_switches,
                terms_ended: grid.terms_ended,
                unavailable: grid.unavailable,
                nodes_up: grid.nodes_up,
                blocks: grid.blocks,
                compressed_bytes: grid.compressed_bytes,
                stored_bytes: grid.stored_bytes,
            }),
        }
    }
}

impl Spread {
    fn of(mut values: Vec<f64>) -> Option<Self> {
        values.sort_by(f64::total_cmp);
        let worst = *values.last()?;
        let at = |percent: usize| values[(values.len() * percent).div_ceil(100) - 1];
        Some(Self { median: at(50), p99: at(99), worst })
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mb = |bytes: u64| format!("{:.1} MB", bytes as f64 / MB);
        let ratio = |ratio: Option<f64>| ratio.map_or("-".into(), |ratio| format!("{ratio:.2}"));
        let Self { name, seconds, completed, failed, wrong, clients, .. } = self;
        write!(f, "{name}: {:.0} MB/s, {} in {seconds:.2} s", self.bytes_per_second / MB, mb(self.logical_bytes))?;
        writeln!(f, "; {completed} done ({:.0}/s), {failed} failed, {wrong} wrong", self.completed_per_second)?;
        if let (Some(latency), Some(per_gb)) = (self.latency_seconds, self.seconds_per_gb) {
            write!(f, "  time     median {:.1} ms, slowest 1% {:.1} ms", latency.median * 1e3, latency.p99 * 1e3)?;
            write!(f, "; by size {:.1} and {:.1} s/GB", per_gb.median, per_gb.p99)?;
            writeln!(f, "; longest stall {:.2} s", self.longest_stall_seconds)?;
        }
        if let (Some(lookups), Some(small)) = (self.lookup_seconds, self.small_backup_seconds) {
            write!(f, "  probes   lookups: median {:.3} s, slowest 1% {:.3} s", lookups.median, lookups.p99)?;
            writeln!(f, "; small backups: median {:.3} s, slowest {:.3} s", small.median, small.worst)?;
        }
        write!(f, "  clients  {} CPU s/GB, peak {}", ratio(clients.cpu_seconds_per_gb), mb(clients.peak_memory_bytes))?;
        write!(f, "; {} new, {} sent", mb(clients.new_bytes), mb(clients.sent_bytes))?;
        writeln!(
            f,
            ", {} received; {:.2} CPU s for the data left out",
            mb(clients.received_bytes),
            clients.data_cpu_seconds
        )?;
        writeln!(f, "  calls    {} to supernodes, {} a GB", self.calls, ratio(self.calls_per_gb))?;
        let Some(grid) = &self.grid else { return Ok(()) };
        write!(f, "  grid     {} CPU s/GB, peak {}", ratio(grid.cpu_seconds_per_gb), mb(grid.peak_memory_bytes))?;
        write!(f, " on {} nodes; {} new compressed", grid.nodes_up, mb(grid.new_compressed_bytes))?;
        writeln!(f, "; {} terms ended", grid.terms_ended)?;
        write!(f, "  work     {} batches, {} calls between nodes", grid.batches, grid.node_calls)?;
        writeln!(f, ", {} context switches", grid.context_switches)?;
        write!(f, "  disks    {} written, {} syncs", mb(grid.disk_written_bytes), grid.disk_syncs)?;
        write!(f, ", {} reads/MiB", ratio(grid.disk_reads_per_mib))?;
        writeln!(f, "; holding {} compressed in {}", mb(grid.compressed_bytes), mb(grid.stored_bytes))
    }
}
