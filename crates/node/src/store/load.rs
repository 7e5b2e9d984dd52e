//! Measures how much of a disk's time its clients and its background work take (R13).

use gridvault_protocol::maintenance::{Gauge, Inflow, Load, Urgency};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Store, Work};
use crate::budget::rest;

pub(super) struct Gauges {
    clients: Mutex<Gauge>,
    /// By urgency.
    background: [Mutex<Gauge>; Urgency::Awaited as usize + 1],
    inflow: Mutex<Inflow>,
    started: Instant,
}

impl Gauges {
    pub fn new() -> Self {
        Self {
            clients: Mutex::default(),
            background: Default::default(),
            inflow: Mutex::default(),
            started: Instant::now(),
        }
    }

    fn begin<'a>(&self, gauge: &'a Mutex<Gauge>) -> UnderWay<'a> {
        gauge.lock().begin(self.started.elapsed());
        UnderWay(gauge, self.started)
    }
}

/// Work counts until this is dropped.
pub struct UnderWay<'a>(&'a Mutex<Gauge>, Instant);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.lock().end(self.1.elapsed());
    }
}

impl Store {
    /// Notes that a backup or a restore is waiting for this disk.
    pub fn serve_a_client(&self) -> UnderWay<'_> {
        self.gauges.begin(&self.gauges.clients)
    }

    /// Notes a commit of so many bytes of backups.
    pub fn note_inflow(&self, bytes: usize) {
        self.gauges.inflow.lock().note_commit(bytes, self.gauges.started.elapsed());
    }

    /// See [`Inflow`].
    pub fn takes_only_a_trickle(&self) -> bool {
        self.gauges.inflow.lock().is_a_trickle(self.gauges.started.elapsed())
    }

    /// Does a `piece` of background work [in turn](Self::in_turn), and charges its time to the budget of its urgency.
    pub async fn in_background<T>(&self, urgency: Urgency, piece: impl Future<Output = T>) -> T {
        let timed = async {
            let _under_way = self.gauges.begin(&self.gauges.background[urgency as usize]);
            piece.await
        };
        self.in_turn(Work::Background, timed).await
    }

    /// Waits until the disk's budget has time for more work of this urgency.
    pub async fn rest(&self, urgency: Urgency) {
        rest(self.load(urgency), urgency).await;
    }

    /// Whether this is a hard disk that its clients keep busy.
    pub fn is_arm_busy(&self) -> bool {
        self.is_contended() && self.is_busy()
    }

    /// See [`Load::is_busy`].
    pub fn is_busy(&self) -> bool {
        self.load(Urgency::Awaited).is_busy()
    }

    pub fn load(&self, urgency: Urgency) -> Load {
        let Gauges { clients, background, started, .. } = &self.gauges;
        Load::of(&clients.lock(), &background[urgency as usize].lock(), started.elapsed())
    }
}
