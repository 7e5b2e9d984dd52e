//! R13: how a disk's time is spent, by clients and by background work.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What a disk did this long ago counts `1 / e` as much as what it does now.
const MEMORY: Duration = Duration::from_secs(5);

/// The recent share of the time in which some work of one kind was under way, so seeks count as well as bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gauge {
    under_way: u32,
    share: f64,
    as_of: Duration,
}

impl Gauge {
    pub fn begin(&mut self, now: Duration) {
        *self = Self { under_way: self.under_way + 1, share: self.share(now), as_of: now };
    }

    pub fn end(&mut self, now: Duration) {
        *self = Self { under_way: self.under_way - 1, share: self.share(now), as_of: now };
    }

    fn share(&self, now: Duration) -> f64 {
        let present = f64::from(self.under_way.min(1));
        present + (self.share - present) * (-now.saturating_sub(self.as_of).div_duration_f64(MEMORY)).exp()
    }
}

/// Recent shares of a disk's time, of which [`u16::MAX`] is all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    clients: u16,
    background: u16,
}

impl Load {
    pub fn of(clients: &Gauge, background: &Gauge, now: Duration) -> Self {
        let [clients, background] = [clients, background].map(|it| (it.share(now) * f64::from(u16::MAX)) as u16);
        Self { clients, background }
    }
}
