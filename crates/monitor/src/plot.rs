//! Turns samples of counters into the rates and quantiles that the page plots.

use gridvault_protocol::trend::{Sample, Span};
use serde::Serialize;

#[derive(Serialize)]
pub struct Plot {
    seconds: u64,
    points: Vec<Point>,
}

/// What happened between two samples.
#[derive(Serialize)]
struct Point {
    /// How many seconds before the newest sample the interval ended. `seconds` is its length.
    age: f64,
    seconds: f64,
    /// In bytes a second, before compression.
    written: u64,
    duplicate: u64,
    read: u64,
    write_median_ms: Option<f64>,
    write_p99_ms: Option<f64>,
    read_p99_ms: Option<f64>,
    pending_bytes: u64,
}

impl Plot {
    pub fn new(span: Span, samples: &[Sample]) -> Self {
        let now_ms = samples.last().map_or(0, |newest| newest.at_ms);
        let point = |(from, to): (&Sample, &Sample)| {
            let (served, seconds) = (to.served.since(&from.served), to.at_ms.saturating_sub(from.at_ms) as f64 / 1e3);
            let rate = |bytes: u64| (bytes as f64 / seconds) as u64;
            Point {
                age: now_ms.saturating_sub(to.at_ms) as f64 / 1e3,
                seconds,
                written: rate(served.writes.bytes),
                duplicate: rate(served.queries.bytes),
                read: rate(served.reads.bytes),
                write_median_ms: served.writes.quantile_ms(0.5),
                write_p99_ms: served.writes.quantile_ms(0.99),
                read_p99_ms: served.reads.quantile_ms(0.99),
                pending_bytes: to.pending_bytes,
            }
        };
        Self {
            seconds: span.length_ms() / 1000,
            points: samples.iter().zip(samples.iter().skip(1)).map(point).collect(),
        }
    }
}

/// How fast the blocks grow, before parity.
#[derive(Debug, PartialEq, Serialize)]
pub struct Growth {
    bytes_a_day: i64,
    /// How long that was measured for.
    seconds: u64,
}

impl Growth {
    /// It compares samples that are a day apart once there are such, since backups come by night and are collected by day.
    /// It takes the median, since a sample from the middle of a failover lacks some supernodes.
    pub fn of(samples: &[Sample]) -> Option<Self> {
        const DAY_MS: u64 = 86_400_000;
        const SHORTEST_MS: u64 = 60_000;
        let span_ms = Some(samples.last()?.at_ms.saturating_sub(samples[0].at_ms)).filter(|it| *it >= SHORTEST_MS)?;
        let gap_ms = if span_ms > DAY_MS + DAY_MS / 12 { DAY_MS } else { span_ms / 4 * 3 };
        let pace = |from: &Sample| {
            let to = samples.iter().find(|to| to.at_ms.saturating_sub(from.at_ms) >= gap_ms)?;
            let bytes = to.compressed_bytes as f64 - from.compressed_bytes as f64;
            Some((bytes * DAY_MS as f64 / (to.at_ms - from.at_ms) as f64) as i64)
        };
        let mut paces = Vec::from_iter(samples.iter().map_while(pace));
        paces.sort_unstable();
        Some(Self { bytes_a_day: *paces.get(paces.len() / 2).filter(|_| paces.len() >= 3)?, seconds: span_ms / 1000 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_is_that_of_whole_days_whatever_the_hour_and_in_spite_of_failovers() {
        // Each night adds 600 in six hours, and each noon frees 500.
        let sample = |hour: u64| {
            let bytes = 9000 + 100 * (hour / 24) + 100 * (hour % 24).min(6) - if hour % 24 >= 12 { 500 } else { 0 };
            Sample {
                at_ms: hour * 3_600_000,
                compressed_bytes: if hour.is_multiple_of(17) { 0 } else { bytes },
                ..Sample::default()
            }
        };
        for first in 0..24 {
            let growth = Growth::of(&Vec::from_iter((first..=first + 48).map(sample)));
            assert_eq!(growth, Some(Growth { bytes_a_day: 100, seconds: 48 * 3600 }));
        }
        assert_eq!(Growth::of(&[sample(1), sample(2)]), None);
    }
}
