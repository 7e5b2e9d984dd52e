//! Detects whether a disk is a hard disk or an SSD, from how long its reads take. What a device reports is unreliable:
//! virtual disks all claim to rotate, and a volume may be throttled to any rate.

use std::time::{Duration, Instant};

use crate::kernel::MAX_READS;

/// The time allowed for one read. A hard disk takes five times as long, and an SSD a fortieth.
const ALLOWANCE: Duration = Duration::from_millis(2);
/// The most unused allowance that fast reads can save up, so that a hiccup is not mistaken for seeking.
const MAX_CREDIT: Duration = Duration::from_millis(300);
const FIRST_CREDIT: Duration = Duration::from_millis(40);
/// A disk that has yet to earn credit is tried with so many reads at once, which a hard disk does in a sixth of a second.
const TRIAL_READS: usize = 16;
/// The pause between trials of a disk that seeks. It doubles each time.
const SHORTEST_REST: Duration = Duration::from_secs(10);
const LONGEST_REST: Duration = Duration::from_secs(600);

pub(crate) struct Seeks {
    credit: Duration,
    next_trial: Instant,
    rest: Duration,
}

impl Default for Seeks {
    fn default() -> Self {
        Self { credit: FIRST_CREDIT, next_trial: Instant::now(), rest: SHORTEST_REST }
    }
}

impl Seeks {
    /// How many small reads the disk may be given at once, or 0 if it seeks.
    pub fn reads_at_once(&self) -> usize {
        match self.credit {
            _ if Instant::now() < self.next_trial => 0,
            credit if credit < MAX_CREDIT / 3 => TRIAL_READS,
            _ => MAX_READS,
        }
    }

    pub fn note(&mut self, reads: usize, took: Duration) {
        match (self.credit + ALLOWANCE * reads as u32).checked_sub(took) {
            Some(credit) if credit >= MAX_CREDIT => (self.credit, self.rest) = (MAX_CREDIT, SHORTEST_REST),
            Some(credit) => self.credit = credit,
            None => self.give_up(),
        }
    }

    pub fn give_up(&mut self) {
        (self.credit, self.next_trial) = (FIRST_CREDIT, Instant::now() + self.rest);
        self.rest = LONGEST_REST.min(2 * self.rest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hard_disk_fails_its_first_trial_and_an_ssd_is_forgiven_a_hiccup() {
        let mut hard = Seeks::default();
        hard.note(hard.reads_at_once(), Duration::from_millis(100));
        assert_eq!(hard.reads_at_once(), 0);

        let mut ssd = Seeks::default();
        for millis in [5, 5, 5, 5, 5, 5, 5, 250, 5] {
            ssd.note(ssd.reads_at_once(), Duration::from_millis(millis));
        }
        assert_eq!(ssd.reads_at_once(), MAX_READS);
    }
}
