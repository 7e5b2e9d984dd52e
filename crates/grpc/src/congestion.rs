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
const RECENT: Duration = Duration::from_secs(10);

/// The gauge of one connection.
pub struct Congestion {
    pub traffic: Arc<Traffic>,
    /// The total for all the connections that have been made to this gateway.
    congested_bytes: Arc<AtomicU64>,
    sent_bytes: AtomicU64,
    last_beat: Mutex<Option<Beat>>,
    last_counted: Mutex<Option<Instant>>,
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
            last_counted: Mutex::default(),
        }
    }

    pub fn note_sent(&self, bytes: u64) {
        self.sent_bytes.fetch_add(bytes, Relaxed);
    }

    pub fn note_received(&self, bytes: u64) {
        if self.last_beat.lock().is_some_and(|beat| beat.at.elapsed() > LATE_AFTER) {
            self.count(bytes);
        }
    }

    /// Notes a beat, by which the gateway has `received_bytes` of this connection.
    pub fn note_beat(&self, received_bytes: u64) {
        let is_behind = self.sent_bytes.load(Relaxed).saturating_sub(received_bytes) >= PACKET_BYTES;
        let before = self.last_beat.lock().replace(Beat { at: Instant::now(), received_bytes, is_behind });
        if let Some(before) = before.filter(|before| before.is_behind && is_behind) {
            self.count(received_bytes.saturating_sub(before.received_bytes));
        }
    }

    /// Whether this very connection has been congested in the last few seconds.
    pub fn is_recent(&self) -> bool {
        self.last_counted.lock().is_some_and(|at| at.elapsed() < RECENT)
    }

    fn count(&self, bytes: u64) {
        if bytes >= PACKET_BYTES {
            self.congested_bytes.fetch_add(bytes, Relaxed);
            *self.last_counted.lock() = Some(Instant::now());
            self.traffic.note_congestion();
        }
    }
}
