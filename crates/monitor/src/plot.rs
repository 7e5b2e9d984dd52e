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
