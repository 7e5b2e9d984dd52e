//! Measures a disk's fsync latency, to decide whether a direct write is worth its own sync or should go through the
//! journal and be written twice.

use std::time::Duration;

/// A disk that never syncs this quickly is a hard disk. There a sync costs more than writing any batch twice, so the
/// journal is never bypassed.
const QUICK_SYNC: Duration = Duration::from_millis(3);
/// The write speed assumed when a sync is weighed against a second write. It is far below that of any disk, so that an
/// SSD that is merely busy still bypasses the journal.
const BYTES_PER_MS: u128 = 32 << 10;

pub struct SyncTimes {
    /// The quickest sync so far that has grown a file. A busy SSD is slow too, so only the best time tells what kind of disk
    /// this is. A hard disk too can overwrite quickly, if the sector happens to be coming round.
    quickest: Duration,
    /// A moving average of recent syncs. A cloud volume with an IOPS limit is quick only until its credit is spent.
    recent_average: Duration,
}

impl SyncTimes {
    pub fn new() -> Self {
        Self { quickest: Duration::MAX, recent_average: Duration::ZERO }
    }

    pub fn note(&mut self, sync: Duration, has_grown: bool) {
        if has_grown {
            self.quickest = self.quickest.min(sync);
        }
        self.recent_average = (self.recent_average * 7 + sync) / 8;
    }

    pub fn is_hard_disk(&self) -> bool {
        self.quickest > QUICK_SYNC
    }

    /// Whether it pays to write more, so that syncs need no commit of the file system. It does not on a disk whose time
    /// goes into bytes, and not into seeks.
    pub fn is_worth_padding(&self) -> bool {
        self.is_hard_disk() && (QUICK_SYNC..self.quickest.saturating_mul(3)).contains(&self.recent_average)
    }

    pub fn is_worth_a_sync(&self, bytes: usize) -> bool {
        !self.is_hard_disk() && bytes as u128 >= self.recent_average.as_millis() * BYTES_PER_MS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bypasses_after(syncs_ms: &[u64]) -> bool {
        let mut times = SyncTimes::new();
        syncs_ms.iter().cycle().take(50).for_each(|ms| times.note(Duration::from_millis(*ms), true));
        times.is_worth_a_sync(256 << 10)
    }

    #[test]
    fn an_ssd_is_bypassed_and_neither_a_hard_disk_nor_a_rationed_volume_is() {
        assert_eq!([&[1, 6][..], &[8], &[1, 1, 90]].map(bypasses_after), [true, false, false]);
    }

    #[test]
    fn a_lucky_overwrite_makes_no_ssd_of_a_hard_disk() {
        let mut times = SyncTimes::new();
        times.note(Duration::from_millis(16), true);
        times.note(Duration::from_millis(1), false);
        assert!(times.is_hard_disk());
    }
}
