//! The metrics that a node exports about itself: its disks, and the requests that its gateway has served.

use std::fmt;

use gridvault_protocol::{
    report::{DiskReport, NodeReport},
    served::{BOUNDS_MS, Served},
};
use prometheus_client::{encoding::NoLabelSet, metrics::MetricType};

use super::MetricWriter;

#[rustfmt::skip]
pub fn encode(out: &mut MetricWriter, report: &NodeReport, missing_disks: usize) -> fmt::Result {
    let NodeReport { usage, served, .. } = report;
    let disks = |read: fn(&DiskReport) -> u64| report.disks.iter().map(move |disk| (format!("{:016x}", disk.id.0), read(disk)));
    out.gauge("gridvault_node_map_version", "The version of the node's map.", report.map.map_or(0, |(_, version)| version))?;
    out.gauge("gridvault_node_leading", "Supernodes that the node leads.", report.leading.len() as u64)?;
    out.flag("gridvault_node_probed", "1 if a coordinator has probed the node recently.", report.coordinator.is_some())?;
    out.gauge("gridvault_node_missing_disks", "Configured disks that the node could not open.", missing_disks as u64)?;
    out.flags("gridvault_node_failed_folder", "1 for each folder whose disk is absent, has failed or hangs.", report.failed_folders.iter().map(|it| [("folder", &*it.folder)]))?;
    out.gauges("gridvault_disk_capacity_bytes", "Capacity of the disk.", "disk", disks(|it| it.capacity_bytes))?;
    out.gauges("gridvault_disk_used_bytes", "Space used on the disk.", "disk", disks(|it| it.used_bytes))?;
    out.gauges("gridvault_disk_limit_bytes", "What the space used may grow to before the disk is full.", "disk", disks(|it| it.limit_bytes))?;
    out.gauges("gridvault_disk_full", "1 if only the disk's reserve is left.", "disk", disks(|it| it.full.into()))?;
    out.gauges("gridvault_disk_failed", "1 if a write or a sync has failed on the disk.", "disk", disks(|it| it.failed.into()))?;
    out.counter("gridvault_disk_reads", "Reads from all the node's disks.", usage.disk_reads as f64)?;
    out.counter("gridvault_disk_syncs", "Syncs of all the node's disks.", usage.disk_syncs as f64)?;
    out.counter("gridvault_disk_written_bytes", "Bytes written to all the node's disks.", usage.disk_written_bytes as f64)?;
    out.counter("gridvault_gateway_written_bytes", "Bytes written by clients, before compression.", served.writes.bytes as f64)?;
    out.counter("gridvault_gateway_duplicate_bytes", "Deduplicated bytes: queried by clients and found stored.", served.queries.bytes as f64)?;
    out.counter("gridvault_gateway_read_bytes", "Bytes read by clients, before compression.", served.reads.bytes as f64)?;
    out.counter("gridvault_gateway_leader_calls", "Requests sent to supernodes' leaders for clients.", served.leader_calls as f64)?;
    calls(out, served)
}

fn calls(out: &mut MetricWriter, served: &Served) -> fmt::Result {
    let kinds = [("query", served.queries), ("write", served.writes), ("read", served.reads), ("root", served.roots)];
    let failed = kinds.map(|(kind, calls)| (kind, calls.failed));
    out.counters("gridvault_gateway_failed_calls", "Calls that failed or were abandoned.", "call", failed)?;

    let help = "Latency of successful calls.";
    let mut family = out.0.encode_descriptor("gridvault_gateway_call_seconds", help, None, MetricType::Histogram)?;
    kinds.into_iter().try_for_each(|(kind, calls)| {
        let bounds = BOUNDS_MS.into_iter().map(|bound| bound as f64 / 1e3).chain([f64::INFINITY]);
        let (buckets, seconds) = (Vec::from_iter(bounds.zip(calls.classes)), calls.micros as f64 / 1e6);
        family.encode_family(&[("call", kind)])?.encode_histogram::<NoLabelSet>(
            seconds,
            calls.succeeded(),
            &buckets,
            None,
        )
    })
}
