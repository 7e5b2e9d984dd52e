//! Tells from a gateway's pulse whether a connection's link is congested, and counts the bytes that it carries then.
//!
//! A beat waits in the same queue as the replies, so it is late if that queue is long. And it says how many bytes the
//! gateway has received, so it shows the queue in the other direction too, whatever buffers and proxies lie between.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{PACKET_BYTES, Traffic};

/// A beat is late once the previous one is this old.
const LATE_AFTER: Duration = Duration::from_millis(600);
/// A beat that comes this long after the previous one, or later, has not been held up together with it.
const ON_TIME_FROM: Duration = Duration::from_millis(300);
/// A spell shows that the link is slow once it has this many counts, and has lasted this long. A gateway's hiccup ends
/// in a single burst.
const SLOW_AFTER: (u32, Duration) = (3, Duration::from_millis(500));

/// The gauge of one connection.
pub struct Congestion {
    pub traffic: Arc<Traffic>,
    /// The total for all the connections that have been made to this gateway.
    congested_bytes: Arc<AtomicU64>,
    sent_bytes: AtomicU64,
    last_beat: Mutex<Option<Beat>>,
    spell: Mutex<Option<Spell>>,
}

/// A time of congestion without a break.
#[derive(Clone, Copy)]
struct Spell {
    began: Instant,
    counts: u32,
    bytes: u64,
    is_slow: bool,
}

#[derive(Clone, Copy)]
struct Beat {
    at: Instant,
    received_bytes: u64,
    /// The gateway had yet to receive some of what had been sent.
    is_behind: bool,
}

impl Congestion {
    pub fn new(traffic: Arc<Traffic>, congested_bytes: Arc<AtomicU64>) -> Self {
        Self {
            traffic,
            congested_bytes,
            sent_bytes: AtomicU64::new(0),
            last_beat: Mutex::default(),
            spell: Mutex::default(),
        }
    }

    /// `is_limited` says that the client's own limit holds the next bytes back, which is as a slow link would.
    pub fn note_sent(&self, bytes: u64, is_limited: bool) {
        self.sent_bytes.fetch_add(bytes, Relaxed);
        if is_limited {
            self.count(bytes);
        }
    }

    pub fn note_received(&self, bytes: u64, is_limited: bool) {
        if is_limited || self.last_beat.lock().is_some_and(|beat| beat.at.elapsed() > LATE_AFTER) {
            self.count(bytes);
        }
    }

    /// Notes a beat, by which the gateway has `received_bytes` of this connection.
    pub fn note_beat(&self, received_bytes: u64) {
        let is_behind = self.sent_bytes.load(Relaxed).saturating_sub(received_bytes) >= PACKET_BYTES;
        let before = self.last_beat.lock().replace(Beat { at: Instant::now(), received_bytes, is_behind });
        match before {
            Some(before) if before.is_behind && is_behind => {
                self.count(received_bytes.saturating_sub(before.received_bytes));
            }
            Some(before) if (ON_TIME_FROM..=LATE_AFTER).contains(&before.at.elapsed()) => *self.spell.lock() = None,
            _ => {}
        }
    }

    pub fn has_pulse(&self) -> bool {
        self.last_beat.lock().is_some()
    }

    /// Whether the link was slow when this connection was last heard.
    pub fn is_slow(&self) -> bool {
        self.spell.lock().is_some_and(|spell| spell.is_slow)
    }

    fn count(&self, bytes: u64) {
        if bytes < PACKET_BYTES {
            return;
        }
        self.congested_bytes.fetch_add(bytes, Relaxed);
        let mut spell = self.spell.lock();
        let spell = spell.get_or_insert(Spell { began: Instant::now(), counts: 0, bytes: 0, is_slow: false });
        (spell.counts, spell.bytes) = (spell.counts.saturating_add(1), spell.bytes.saturating_add(bytes));
        let lasted = spell.began.elapsed();
        spell.is_slow = spell.counts >= SLOW_AFTER.0 && lasted >= SLOW_AFTER.1;
        if spell.is_slow {
            self.traffic.note_slow_link(spell.bytes as f64 / lasted.as_secs_f64());
        }
    }
}
