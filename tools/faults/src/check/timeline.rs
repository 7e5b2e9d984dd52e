//! Draws throughput, latency and errors over time, under the faults that were in force.

use super::{Violation, service::error_of};
use crate::{
    faults::{Fault, seconds},
    record::{Entry, Event, SECOND, Time},
};

const LEFT: f64 = 70.0;
const WIDTH: f64 = 1200.0;
const PANEL: f64 = 110.0;
const GAP: f64 = 34.0;
const LANE: f64 = 15.0;
const MAX_BUCKETS: Time = 600;
const COLOURS: [&str; 3] = ["#1f6fb2", "#d9822b", "#3a9653"];

/// The calls of one kind that ended in one stretch of time.
#[derive(Clone, Default)]
struct Bucket {
    bytes: u64,
    errors: u64,
    latencies: Vec<Time>,
}

struct Canvas {
    start: Time,
    span: Time,
    /// How far down it has been filled.
    y: f64,
    shapes: Vec<String>,
}

pub fn draw(entries: &[Entry], faults: &[Fault], violations: &[Violation]) -> String {
    let start = entries.iter().map(|entry| entry.start).min().unwrap_or(0);
    let span = entries.iter().map(|entry| entry.end.saturating_sub(start)).max().unwrap_or(0).max(SECOND);
    let step = span.div_ceil(MAX_BUCKETS).next_multiple_of(SECOND);
    let mut kinds = [(); 3].map(|()| vec![Bucket::default(); (span / step + 1) as usize]);
    for entry in entries {
        let (kind, bytes) = match entry.event {
            Event::Read { bytes, .. } => (0, bytes),
            Event::Write { bytes, .. } => (1, bytes),
            Event::WriteRoot { .. } | Event::LookUp { .. } => (2, 0),
            _ => continue,
        };
        let bucket = &mut kinds[kind][(entry.end.saturating_sub(start) / step) as usize];
        if error_of(&entry.event).is_some_and(|error| error.is_retryable()) {
            bucket.errors += 1;
        } else {
            bucket.bytes += bytes;
            bucket.latencies.push(entry.end.saturating_sub(entry.start));
        }
    }
    kinds.iter_mut().flatten().for_each(|bucket| bucket.latencies.sort_unstable());

    let mut canvas = Canvas { start, span, y: 30.0, shapes: Vec::new() };
    for (index, name) in ["reads", "writes", "roots"].into_iter().enumerate() {
        canvas.text(LEFT + 60.0 * index as f64, 18.0, &format!("fill='{}'", COLOURS[index]), name);
    }
    canvas.lanes(faults);
    let (top, each) = (canvas.y, seconds(step));
    let slowest =
        |bucket: &Bucket| bucket.latencies.get(bucket.latencies.len() * 99 / 100).map_or(0.0, |&t| seconds(t));
    canvas.panel("MB/s", &kinds, |bucket| bucket.bytes as f64 / 1e6 / each);
    canvas.panel("calls answered a second", &kinds, |bucket| bucket.latencies.len() as f64 / each);
    canvas.panel("99th percentile of latency, in seconds", &kinds, slowest);
    canvas.panel("retryable errors a second", &kinds, |bucket| bucket.errors as f64 / each);
    for fault in faults {
        canvas.band(fault.start, fault.end, top, canvas.y - top, "fill='#888' opacity='0.1'", &fault.what);
    }
    for violation in violations.iter().take(200) {
        if let Some(entry) = entries.get(violation.entry) {
            canvas.band(entry.end, entry.end, top, canvas.y - top, "fill='#d11'", &violation.detail);
        }
    }
    for tick in (0..=span).step_by(span.div_ceil(12).next_multiple_of(10 * SECOND) as usize) {
        canvas.text(canvas.x(start + tick), canvas.y + 16.0, "text-anchor='middle'", &format!("{} s", tick / SECOND));
    }
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' width='{}' height='{}' font-family='sans-serif' font-size='11'>\n\
         <rect width='100%' height='100%' fill='white'/>\n{}\n</svg>\n",
        WIDTH + 2.0 * LEFT,
        canvas.y + 30.0,
        canvas.shapes.join("\n")
    )
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}

impl Canvas {
    fn x(&self, time: Time) -> f64 {
        LEFT + WIDTH * time.saturating_sub(self.start).min(self.span) as f64 / self.span as f64
    }

    fn text(&mut self, x: f64, y: f64, style: &str, text: &str) {
        self.shapes.push(format!("<text x='{x:.1}' y='{y:.1}' {style}>{}</text>", escape(text)));
    }

    fn band(&mut self, start: Time, end: Time, y: f64, height: f64, style: &str, title: &str) {
        let (x, width, title) = (self.x(start), (self.x(end) - self.x(start)).max(1.0), escape(title));
        self.shapes.push(format!(
            "<rect x='{x:.1}' y='{y}' width='{width:.1}' height='{height}' {style}><title>{title}</title></rect>"
        ));
    }

    /// Each fault goes in the first lane that has room for it and for its first word.
    fn lanes(&mut self, faults: &[Fault]) {
        let mut faults: Vec<_> = faults.iter().collect();
        faults.sort_by_key(|fault| fault.start);
        let mut filled_to: Vec<f64> = Vec::new();
        for fault in faults {
            let (x, word) = (self.x(fault.start), fault.what.split(' ').next().unwrap_or_default());
            let lane = filled_to.iter().position(|&filled| filled < x).unwrap_or(filled_to.len());
            filled_to.resize(filled_to.len().max(lane + 1), 0.0);
            filled_to[lane] = self.x(fault.end).max(x + 6.5 * word.len() as f64);
            let y = self.y + LANE * lane as f64;
            self.band(fault.start, fault.end, y, LANE - 2.0, "fill='#f3cfc6'", &fault.what);
            self.text(x + 1.0, y + 10.0, "pointer-events='none'", word);
        }
        self.y += LANE * filled_to.len() as f64;
    }

    fn panel(&mut self, title: &str, kinds: &[Vec<Bucket>; 3], value: impl Fn(&Bucket) -> f64) {
        let (top, bottom) = (self.y + GAP, self.y + GAP + PANEL);
        let most = kinds.iter().flatten().map(&value).fold(0.1, f64::max);
        self.text(LEFT, top - 6.0, "font-weight='bold'", title);
        self.text(LEFT - 6.0, top + 8.0, "text-anchor='end'", &format!("{most:.1}"));
        self.text(LEFT - 6.0, bottom, "text-anchor='end'", "0");
        self.band(self.start, self.start + self.span, top, PANEL, "fill='none' stroke='#bbb'", title);
        for (buckets, colour) in kinds.iter().zip(COLOURS) {
            let point = |(index, bucket)| {
                let x = LEFT + WIDTH * (index as f64 + 0.5) / buckets.len() as f64;
                format!("{x:.1},{:.1}", bottom - PANEL * value(bucket) / most)
            };
            let points = buckets.iter().enumerate().map(point).collect::<Vec<_>>().join(" ");
            self.shapes.push(format!("<polyline fill='none' stroke='{colour}' points='{points}'/>"));
        }
        self.y = bottom;
    }
}
