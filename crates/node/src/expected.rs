//! Deduplication of uploads in flight: the blocks that this node's leaders have just reported missing to a client that
//! intends to write them.
//!
//! When thousands of machines get the same update, their backups all find the same new blocks within moments. Knowing
//! which blocks are on their way lets every client but the first put off sending them. This is only a hint, and no
//! leader waits for an expected block, so entries may be dropped or wrong.

use std::{collections::BTreeSet, time::Duration};

use gridvault_block::{Address, Domain};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A block is remembered for between one and two periods.
const PERIOD: Duration = Duration::from_secs(1);
const MAX_IN_PERIOD: usize = 1 << 16;

#[derive(Default)]
pub struct Expected(Mutex<Periods>);

#[derive(Default)]
struct Periods {
    current: BTreeSet<(Domain, u64)>,
    previous: BTreeSet<(Domain, u64)>,
    began: Option<Instant>,
}

impl Expected {
    /// Returns whether a block is expected. If the caller `will_write` it, it is from now on. No deduplication domain
    /// learns of another domain's announcements (R1).
    pub fn look_up(&self, domain: Domain, address: &Address, will_write: bool) -> bool {
        let (Periods { current, previous, began }, now) = (&mut *self.0.lock(), Instant::now());
        let age = now - *began.get_or_insert(now);
        if age >= PERIOD || current.len() >= MAX_IN_PERIOD {
            (*previous, *began) = (std::mem::take(current), Some(now));
            if age >= 2 * PERIOD {
                previous.clear();
            }
        }
        let key = (domain, address.fingerprint());
        previous.contains(&key) || if will_write { !current.insert(key) } else { current.contains(&key) }
    }
}

#[cfg(test)]
mod tests {
    use gridvault_block::Home;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_announcement_is_seen_only_in_its_domain_and_for_a_moment() {
        let (expected, address) = (Expected::default(), Address([7; 32]));
        assert_eq!([1, 1, 2].map(|domain| expected.look_up(Domain(domain), &address, true)), [false, true, false]);
        assert!(!expected.look_up(Domain(1), &address.at(Home([0, 0])), true));
        tokio::time::sleep(2 * PERIOD).await;
        assert!(!expected.look_up(Domain(1), &address, true));
    }
}
