//! What a sync costs on one disk, which decides whether a direct write is worth one of its own or is better written
//! twice.

use std::time::Duration;

/// A hard disk writes more in the time of one sync than any batch brings it, and so is never bypassed.
const QUICK_SYNC: Duration = Duration::from_millis(3);
/// Far less than any disk writes, since an SSD that is merely busy should still be bypassed.
const BYTES_IN_A_MS: u128 = 32 << 10;

pub struct SyncTimes {
    /// A busy disk is slow too, so only the best tells what kind it is.
    quickest: Duration,
    /// A volume whose operations are rationed, as in a cloud, is quick only until its ration is spent.
    lately: Duration,
}

impl SyncTimes {
    pub fn new() -> Self {
        Self { quickest: Duration::MAX, lately: Duration::ZERO }
    }

    pub fn note(&mut self, sync: Duration) {
        self.quickest = self.quickest.min(sync);
        self.lately = (self.lately * 7 + sync) / 8;
    }

    pub fn is_worth_a_sync(&self, bytes: usize) -> bool {
        self.quickest <= QUICK_SYNC && bytes as u128 >= self.lately.as_millis() * BYTES_IN_A_MS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bypasses_after(syncs_ms: &[u64]) -> bool {
        let mut times = SyncTimes::new();
        syncs_ms.iter().cycle().take(50).for_each(|ms| times.note(Duration::from_millis(*ms)));
        times.is_worth_a_sync(256 << 10)
    }

    #[test]
    fn an_ssd_is_bypassed_and_neither_a_hard_disk_nor_a_rationed_volume_is() {
        assert_eq!([&[1, 6][..], &[8], &[1, 1, 90]].map(bypasses_after), [true, false, false]);
    }
}
