//! What a node says of itself.

use std::fmt;

use gridvault_protocol::{
    report::{DiskReport, NodeReport},
    served::{BOUNDS_MS, Served},
};
use prometheus_client::{encoding::NoLabelSet, metrics::MetricType};

use super::Sheet;

#[rustfmt::skip]
pub fn encode(out: &mut Sheet, report: &NodeReport, missing_disks: usize) -> fmt::Result {
    let NodeReport { usage, served, .. } = report;
    let disks = |read: fn(&DiskReport) -> u64| report.disks.iter().map(move |disk| (format!("{:016x}", disk.id.0), read(disk)));
    out.gauge("gridvault_node_map_version", "The version of its map.", report.map.map_or(0, |(_, version)| version))?;
    out.gauge("gridvault_node_leading", "Supernodes that it leads.", report.leading.len() as u64)?;
    out.flag("gridvault_node_probed", "A coordinator has probed it lately.", report.coordinator.is_some())?;
    out.gauge("gridvault_node_missing_disks", "Disks that it was given, and could not open.", missing_disks as u64)?;
    out.gauges("gridvault_disk_capacity_bytes", "What it may store on a disk.", "disk", disks(|it| it.capacity_bytes))?;
    out.gauges("gridvault_disk_used_bytes", "What it stores on a disk.", "disk", disks(|it| it.used_bytes))?;
    out.gauges("gridvault_disk_full", "Only the disk's reserve is left.", "disk", disks(|it| it.full.into()))?;
    out.gauges("gridvault_disk_failed", "A write or a sync has failed.", "disk", disks(|it| it.failed.into()))?;
    out.counter("gridvault_disk_reads", "Reads from all its disks.", usage.disk_reads as f64)?;
    out.counter("gridvault_disk_syncs", "Syncs of all its disks.", usage.disk_syncs as f64)?;
    out.counter("gridvault_disk_written_bytes", "Written to all its disks.", usage.disk_written_bytes as f64)?;
    out.counter("gridvault_gateway_written_bytes", "Taken from clients, before compression.", served.writes.bytes as f64)?;
    out.counter("gridvault_gateway_duplicate_bytes", "Asked about, and found stored.", served.queries.bytes as f64)?;
    out.counter("gridvault_gateway_read_bytes", "Given to clients, before compression.", served.reads.bytes as f64)?;
    calls(out, served)
}

fn calls(out: &mut Sheet, served: &Served) -> fmt::Result {
    let kinds = [("query", served.queries), ("write", served.writes), ("read", served.reads), ("root", served.roots)];
    let failed = kinds.map(|(kind, calls)| (kind, calls.failed));
    out.counters("gridvault_gateway_failed_calls", "Calls that failed or were abandoned.", "call", failed)?;

    let help = "How long the calls that succeeded took.";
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
