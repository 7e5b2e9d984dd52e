//! Prometheus metrics. They are computed at each scrape from what the daemon keeps anyway, so the data path knows
//! nothing of Prometheus.
//!
//! No label names a supernode: there are thousands, and each split would end one series and begin two.

mod grid;
mod node;

use std::{fmt, sync::Arc};

use gridvault_api::LastNight;
use procfs::{WithCurrentSystemInfo, process::Process};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric, text},
    metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};

use crate::{Readings, SyncReadings};

pub fn encode(readings: Readings, last_night: Option<Arc<LastNight>>, ready: bool) -> Result<String, fmt::Error> {
    let (mut registry, mut text) = (Registry::default(), String::new());
    registry.register_collector(Box::new(Scrape { readings, last_night, ready }));
    text::encode(&mut text, &registry).map(|()| text)
}

#[derive(Debug)]
struct Scrape {
    readings: Readings,
    last_night: Option<Arc<LastNight>>,
    ready: bool,
}

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let out = &mut MetricWriter(encoder);
        let role = match self.readings {
            Readings::Node { .. } => "node",
            Readings::Sync(_) => "sync",
            _ => "coordinator",
        };
        let labels = [("role", role), ("version", env!("CARGO_PKG_VERSION"))];
        let mut build = out.0.encode_descriptor("gridvault_build", "Role and version.", None, MetricType::Info)?;
        build.encode_info(&labels)?;
        out.flag("gridvault_ready", "1 if the process is ready, as /readyz says.", self.ready)?;
        process(out)?;
        if role == "coordinator" {
            let help = "1 if the coordinator cannot act, because its registry is empty, old or another grid's.";
            out.flag("gridvault_coordinator_needs_rebuild", help, matches!(self.readings, Readings::Ungoverned))?;
        }
        let active = "1 if this coordinator is the active one, and exports the grid's metrics.";
        match &self.readings {
            Readings::Node { report, missing_disks } => node::encode(out, report, *missing_disks),
            Readings::Active(status, domains) => out
                .flag("gridvault_coordinator_active", active, true)
                .and(grid::encode(out, status))
                .and(grid::domains(out, domains))
                .and(grid::jobs(out, self.last_night.as_deref())),
            Readings::Sync(readings) => sync(out, readings),
            Readings::StandingBy | Readings::Ungoverned => out.flag("gridvault_coordinator_active", active, false),
        }
    }
}

fn sync(out: &mut MetricWriter, readings: &SyncReadings) -> fmt::Result {
    let lag = "Time since the start of the last run that left nothing out. Older versions are at the target.";
    out.gauge("gridvault_sync_lag_seconds", lag, readings.lag.as_secs())?;
    out.gauge(
        "gridvault_sync_failed_versions",
        "Versions that the last run could not sync.",
        readings.failed_versions,
    )?;
    let waiting = "Changes of settings, and revocations, that wait for the target's administrator.";
    out.gauge("gridvault_sync_waiting_changes", waiting, readings.waiting_changes)?;
    out.counter("gridvault_sync_copied_versions", "Versions copied.", readings.copied_versions as f64)?;
    out.counter("gridvault_sync_sent_bytes", "Bytes sent to the target.", readings.sent_bytes as f64)
}

/// Process metrics, under the names that every Prometheus client library uses.
fn process(out: &mut MetricWriter) -> fmt::Result {
    let Ok((stat, files)) = Process::myself().and_then(|this| Ok((this.stat()?, this.fd_count()?))) else {
        return Ok(());
    };
    let seconds = |ticks: u64| ticks as f64 / procfs::ticks_per_second() as f64;
    let started = procfs::boot_time_secs().unwrap_or(0) + seconds(stat.starttime) as u64;
    out.counter("process_cpu_seconds", "CPU time used.", seconds(stat.utime + stat.stime))?;
    out.gauge("process_resident_memory_bytes", "Resident memory.", stat.rss_bytes().get())?;
    out.gauge("process_open_fds", "Open files and sockets.", files as u64)?;
    out.gauge("process_start_time_seconds", "Start time of the process, in Unix time.", started)
}

/// Writes one metric for each call. Values are written as floats, which is how Prometheus stores them.
struct MetricWriter<'a>(DescriptorEncoder<'a>);

impl MetricWriter<'_> {
    fn counter(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        ConstCounter::new(value).encode(self.0.encode_descriptor(name, help, None, MetricType::Counter)?)
    }

    fn gauge(&mut self, name: &str, help: &str, value: u64) -> fmt::Result {
        ConstGauge::new(value as f64).encode(self.0.encode_descriptor(name, help, None, MetricType::Gauge)?)
    }

    fn flag(&mut self, name: &str, help: &str, value: bool) -> fmt::Result {
        self.gauge(name, help, value.into())
    }

    /// A 1 for each set of labels.
    fn flags<'a, const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        mut labels: impl Iterator<Item = [(&'a str, &'a str); N]>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        labels.try_for_each(|labels| ConstGauge::new(1.0).encode(family.encode_family(&labels)?))
    }

    fn counters(&mut self, name: &str, help: &str, label: &str, series: impl Series) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        series.each(|key, value| ConstCounter::new(value).encode(family.encode_family(&[(label, key)])?))
    }

    fn gauges(&mut self, name: &str, help: &str, label: &str, series: impl Series) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        series.each(|key, value| ConstGauge::new(value).encode(family.encode_family(&[(label, key)])?))
    }
}

/// A value for each value of one label.
trait Series {
    fn each(self, write: impl FnMut(&str, f64) -> fmt::Result) -> fmt::Result;
}

impl<K: AsRef<str>, I: IntoIterator<Item = (K, u64)>> Series for I {
    fn each(self, mut write: impl FnMut(&str, f64) -> fmt::Result) -> fmt::Result {
        self.into_iter().try_for_each(|(key, value)| write(key.as_ref(), value as f64))
    }
}
