//! The fragments that a previous owner has salvaged from around bad sectors.
//!
//! A drive can need minutes to prove a sector bad, and no repair waits for that long. An owner then writes its file anew,
//! but a previous owner never does. So it keeps what it has found for the repair's next try.

use std::collections::BTreeMap;

use bytes::Bytes;
use gridvault_protocol::map::Term;
use gridvault_wire::peer::{FragmentSpan, FragmentsRead};
use parking_lot::Mutex;

const MAX_BYTES: usize = 16 << 20;
/// What an entry takes besides its fragment.
const ENTRY_BYTES: usize = 128;

/// How long a finding holds. The files change only with the term, but read errors may pass, so each scrub looks again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Period {
    pub term: Term,
    pub scrub_pass: u64,
}

#[derive(Default)]
pub(super) struct SalvagedFragments(Mutex<BTreeMap<(Period, FragmentSpan), Option<Bytes>>>);

impl SalvagedFragments {
    pub fn note(&self, period: Period, spans: &[FragmentSpan], read: FragmentsRead) {
        let mut known = self.0.lock();
        if known.keys().map(|(_, span)| span.length as usize + ENTRY_BYTES).sum::<usize>() > MAX_BYTES {
            known.clear();
        }
        let fragments = read.into_fragments().map(|fragment| fragment.as_deref().map(Bytes::copy_from_slice));
        known.extend(spans.iter().map(|span| (period, *span)).zip(fragments));
    }

    /// `None` unless all of the fragments are known, and fit in a reply.
    pub fn recall(&self, period: Period, spans: &[FragmentSpan]) -> Option<FragmentsRead> {
        let (known, mut places, mut bytes) = (self.0.lock(), Vec::new(), Vec::new());
        for span in spans {
            let (start, fragment) =
                (bytes.len() as u32, known.get(&(period, *span)).filter(|_| bytes.len() < MAX_BYTES)?);
            bytes.extend_from_slice(fragment.as_deref().unwrap_or_default());
            places.push(fragment.as_ref().map(|_| start..bytes.len() as u32));
        }
        Some(FragmentsRead {
            places,
            unread: Vec::new(),
            has_errors: true,
            has_failed: false,
            has_a_queue: false,
            gateway_is_free: false,
            took_ms: 0,
            load: Default::default(),
            bytes: bytes.into(),
        })
    }
}
