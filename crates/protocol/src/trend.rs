//! Time series for the grid's web page: the totals of the nodes' reports, at three resolutions.
//!
//! The active coordinator gets every report anyway, so this costs no messages. The samples are kept in memory only.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{
    map::{Mount, NodeId},
    report::NodeReport,
    served::Served,
};

const SAMPLES: usize = 300;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Span {
    #[default]
    Minutes,
    Hours,
    Days,
}

impl Span {
    const ALL: [Self; 3] = [Self::Minutes, Self::Hours, Self::Days];

    pub fn length_ms(self) -> u64 {
        match self {
            Self::Minutes => 10 * 60_000,
            Self::Hours => 2 * 3_600_000,
            Self::Days => 48 * 3_600_000,
        }
    }

    fn is_due(self, last: Option<&Sample>, now_ms: u64) -> bool {
        last.is_none_or(|last| now_ms.saturating_sub(last.at_ms) >= self.length_ms() / SAMPLES as u64)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// The time by a monotonic clock, whose zero is arbitrary.
    pub at_ms: u64,
    /// What all gateways have served since the first sample.
    pub served: Served,
    pub stored_bytes: u64,
    /// The size of all blocks before parity. Unlike `stored_bytes`, it stays as it is while a node is down.
    pub compressed_bytes: u64,
    pub pending_bytes: u64,
}

#[derive(Default)]
pub struct Trend {
    /// Each node's last counters, and a mount id that reveals whether the node has restarted.
    counted: BTreeMap<NodeId, (Option<Mount>, Served)>,
    spans: [VecDeque<Sample>; 3],
}

impl Trend {
    /// Takes a sample if one is due. `reports` are those of the nodes that are up.
    pub fn observe<'a>(&mut self, now_ms: u64, reports: impl IntoIterator<Item = (&'a NodeId, &'a NodeReport)>) {
        let last = self.spans[0].back();
        if !Span::Minutes.is_due(last, now_ms) {
            return;
        }
        let served = last.map(|last| last.served).unwrap_or_default();
        let mut sample = Sample { at_ms: now_ms, served, ..Sample::default() };
        for (node, report) in reports {
            let mount = report.disks.first().map(|disk| disk.mount);
            // What a process did before it was first seen cannot be placed in time, and is left out.
            if let Some((before, counted)) = self.counted.insert(*node, (mount, report.served))
                && before == mount
            {
                sample.served = sample.served.plus(&report.served.since(&counted));
            }
            let (disks, surveys) = (report.disks.iter(), report.leading.iter().flat_map(|chain| &chain.survey));
            sample.stored_bytes = disks.map(|disk| disk.used_bytes).fold(sample.stored_bytes, u64::saturating_add);
            let compressed = report.leading.iter().filter_map(|chain| Some(chain.contents?.compressed_bytes));
            sample.compressed_bytes = compressed.fold(sample.compressed_bytes, u64::saturating_add);
            sample.pending_bytes = surveys.map(|it| it.pending_bytes).fold(sample.pending_bytes, u64::saturating_add);
        }
        for (span, samples) in Span::ALL.into_iter().zip(&mut self.spans) {
            if span.is_due(samples.back(), now_ms) {
                samples.drain(..samples.len().saturating_sub(SAMPLES));
                samples.push_back(sample.clone());
            }
        }
    }

    /// The samples of a span, oldest first. The last is always the newest sample taken, whatever the span.
    pub fn samples(&self, span: Span) -> Vec<Sample> {
        let samples = &self.spans[span as usize];
        let newest = self.spans[0].back().filter(|newest| samples.back() != Some(newest));
        samples.iter().chain(newest).cloned().collect()
    }
}
