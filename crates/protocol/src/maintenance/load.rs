//! R13: the budget of a disk's time. Background work may have what clients leave idle, and at least a share that goes by
//! its urgency. It *rests* between two pieces for as long as the disk takes to get back to that.
//!
//! Each urgency has its own share. If all had one, a piece of a millisecond would rest for a second whenever more urgent
//! work was under way.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Urgency;
use crate::survey::NEARLY_FULL_PERCENT;

/// What a disk did this long ago counts `1 / e` as much as what it does now.
const MEMORY: Duration = Duration::from_secs(5);
/// No rest is longer than the least share takes to add up to this, even after a piece that has hung.
const LONGEST_DEBT: Duration = Duration::from_millis(200);
/// Clients that keep a disk busy for this share of the time leave none to work that can wait: a batch waits for the worst of 12.
const BUSY: f64 = 0.2;
/// With this much room, nothing that frees space is in a hurry.
const AMPLE_FREE_PERCENT: u8 = 20;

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
    /// The work of one urgency.
    background: u16,
}

impl Load {
    pub fn of(clients: &Gauge, background: &Gauge, now: Duration) -> Self {
        let [clients, background] = [clients, background].map(|it| (it.share(now) * f64::from(u16::MAX)) as u16);
        Self { clients, background }
    }

    /// A load that demands as long a rest as either.
    pub fn worse(self, other: Self) -> Self {
        Self { clients: self.clients.max(other.clients), background: self.background.max(other.background) }
    }

    /// Whether clients leave the disk no time for work that can wait.
    pub fn is_busy(self) -> bool {
        f64::from(self.clients) >= BUSY * f64::from(u16::MAX)
    }

    /// How long work that has used the disk, or is about to, must wait before its next piece.
    pub fn rest(self, urgency: Urgency) -> Duration {
        let least_share: f64 = match urgency {
            Urgency::Deferrable => 1.0 / 16.0,
            // A scrub of a disk that is never idle then takes about a month.
            Urgency::Low => 1.0 / 12.0,
            Urgency::Normal => 1.0 / 4.0,
            Urgency::High => 1.0 / 2.0,
            Urgency::Critical => 2.0 / 3.0,
            Urgency::Awaited => 1.0,
        };
        let [clients, background] = [self.clients, self.background].map(|it| f64::from(it) / f64::from(u16::MAX));
        // With a fifth of the time, work is already in the way of nearly every batch. More of it adds little to their wait.
        let idle = 1.0 - if urgency >= Urgency::Normal { clients } else { clients / BUSY };
        let excess = background / least_share.max(idle);
        MEMORY.mul_f64(excess.max(1.0).ln()).min(LONGEST_DEBT.div_f64(least_share))
    }
}

impl Urgency {
    /// The claim on the disks' time of a rewrite or a move, given the least [`free_percent`](crate::survey::Inventory) of its
    /// owners. A disk that does fill up takes no backups, and so is idle.
    pub fn of_freeing_space(free_percent: u8) -> Self {
        match free_percent {
            ..NEARLY_FULL_PERCENT => Self::High,
            NEARLY_FULL_PERCENT..AMPLE_FREE_PERCENT => Self::Normal,
            _ => Self::Deferrable,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The percentage of ten minutes that each worker gets of one arm, in pieces of 20 ms, while clients take theirs.
    fn shares<const N: usize>(clients_percent: u32, workers: [Urgency; N]) -> [u32; N] {
        const PIECE: Duration = Duration::from_millis(20);
        let (mut clients, mut background) = (Gauge::default(), [Gauge::default(); Urgency::Awaited as usize + 1]);
        let (mut due, mut pieces) = ([Duration::ZERO; N], [0; N]);
        for turn in 0..30_000 {
            let (now, then) = (PIECE * turn, PIECE * (turn + 1));
            if turn * clients_percent % 100 < clients_percent {
                clients.begin(now);
                clients.end(then);
            } else if let Some(next) = (0..N).filter(|it| due[*it] <= now).min_by_key(|it| due[*it]) {
                let background = &mut background[workers[next] as usize];
                background.begin(now);
                background.end(then);
                due[next] = then + Load::of(&clients, background, then).rest(workers[next]);
                pieces[next] += 1;
            }
        }
        pieces.map(|it: u32| it.div_ceil(300))
    }

    #[test]
    fn r13_background_work_gets_an_idle_disk_whole_and_a_busy_one_by_its_urgency() {
        use Urgency::*;
        assert_eq!(shares(0, [Deferrable]), [100]);
        assert!(shares(2, [Deferrable])[0] > 80);
        assert!((6..=8).contains(&shares(30, [Deferrable])[0]));
        assert!((68..=70).contains(&shares(30, [Normal])[0]));
    }

    /// A client's wait includes the time of the piece ahead of it, so both can count at once.
    #[test]
    fn r13_clients_that_always_wait_leave_each_urgency_its_least_share() {
        use Urgency::*;
        for (urgency, percent) in [(Deferrable, 6), (Low, 8), (Normal, 25), (High, 50), (Critical, 66)] {
            let rest = |percent: u16| Load { clients: u16::MAX, background: u16::MAX / 100 * percent }.rest(urgency);
            assert!(rest(percent).is_zero() && !rest(percent + 1).is_zero(), "{urgency:?}");
        }
    }

    #[test]
    fn r13_no_crowd_of_lesser_work_holds_up_an_urgent_repair_and_none_of_it_starves() {
        let mut workers = [Urgency::Deferrable; 21];
        workers[0] = Urgency::Critical;
        let shares = shares(30, workers);
        assert!(shares[0] >= 30 && shares.iter().all(|share| *share > 0), "{shares:?}");
    }
}
