//! Request metrics: counters and latency histograms of what a gateway has served since its process started.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The upper bounds of the latency histogram's buckets. One more bucket has no bound.
pub const BOUNDS_MS: [u64; 14] = [1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000, 10_000, 30_000];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    /// For queries, `bytes` is the size of the subtrees that were already stored, and so did not have to be sent.
    pub queries: Calls,
    pub writes: Calls,
    pub reads: Calls,
    pub roots: Calls,
    /// The requests that the gateway has sent to leaders, for calls of any kind, retries included.
    pub leader_calls: u64,
}

/// Counters wrap, since a client can describe 2^64 bytes in a few dozen blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calls {
    /// The calls that ended in an error, or were abandoned by their caller.
    pub failed: u64,
    /// Before compression.
    pub bytes: u64,
    /// The total duration of the calls that succeeded.
    pub micros: u64,
    /// The number of successful calls in each bucket of [`BOUNDS_MS`].
    pub classes: [u64; BOUNDS_MS.len() + 1],
}

impl Served {
    pub fn plus(&self, other: &Self) -> Self {
        self.combine(other, u64::wrapping_add)
    }

    pub fn since(&self, earlier: &Self) -> Self {
        self.combine(earlier, u64::wrapping_sub)
    }

    fn combine(&self, other: &Self, with: fn(u64, u64) -> u64) -> Self {
        let combine = |a: &Calls, b: &Calls| Calls {
            failed: with(a.failed, b.failed),
            bytes: with(a.bytes, b.bytes),
            micros: with(a.micros, b.micros),
            classes: std::array::from_fn(|class| with(a.classes[class], b.classes[class])),
        };
        Self {
            queries: combine(&self.queries, &other.queries),
            writes: combine(&self.writes, &other.writes),
            reads: combine(&self.reads, &other.reads),
            roots: combine(&self.roots, &other.roots),
            leader_calls: with(self.leader_calls, other.leader_calls),
        }
    }
}

impl Calls {
    pub fn note_success(&mut self, bytes: u64, took: Duration) {
        self.bytes = self.bytes.wrapping_add(bytes);
        self.micros = self.micros.wrapping_add(took.as_micros() as u64);
        self.classes[BOUNDS_MS.partition_point(|bound| Duration::from_millis(*bound) < took)] += 1;
    }

    pub fn succeeded(&self) -> u64 {
        self.classes.into_iter().fold(0, u64::wrapping_add)
    }

    /// Estimates the milliseconds within which that share of the calls was answered, if there were any.
    pub fn quantile_ms(&self, share: f64) -> Option<f64> {
        let mut rank = share * self.succeeded() as f64;
        for (class, calls) in self.classes.into_iter().enumerate().filter(|(_, calls)| *calls > 0) {
            if rank <= calls as f64 {
                let from = class.checked_sub(1).map_or(0, |below| BOUNDS_MS[below]);
                let to = BOUNDS_MS.get(class).copied().unwrap_or(from);
                return Some(from as f64 + (to - from) as f64 * rank / calls as f64);
            }
            rank -= calls as f64;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_lies_in_the_class_of_the_call_that_it_stands_for() {
        let mut calls = Calls::default();
        assert_eq!(calls.quantile_ms(0.5), None);
        (0..98).for_each(|_| calls.note_success(0, Duration::from_millis(7)));
        (0..2).for_each(|_| calls.note_success(0, Duration::from_secs(99)));
        assert!((5.0..=10.0).contains(&calls.quantile_ms(0.5).unwrap()));
        assert_eq!(calls.quantile_ms(0.99), Some(30_000.0));
    }
}
