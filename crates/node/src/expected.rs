//! The blocks that this node's leaders have lately called missing, to a client that means to write them.
//!
//! When thousands of machines get the same update, they all find the same new blocks within moments. This lets all but
//! the first put off sending them. It is only a hint, and nothing waits for it: it may be lost, full or wrong.

use std::{collections::BTreeSet, time::Duration};

use gridvault_block::{Address, Domain};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A block is remembered for one to two of these.
const PERIOD: Duration = Duration::from_secs(1);
const MAX_IN_PERIOD: usize = 1 << 16;

#[derive(Default)]
pub struct Expected(Mutex<Periods>);

#[derive(Default)]
struct Periods {
    young: BTreeSet<(Domain, u64)>,
    old: BTreeSet<(Domain, u64)>,
    born: Option<Instant>,
}

impl Expected {
    /// Returns whether it was expected already. No domain learns of another's announcements (R1).
    pub fn note(&self, domain: Domain, address: &Address) -> bool {
        let (Periods { young, old, born }, now) = (&mut *self.0.lock(), Instant::now());
        let age = now - *born.get_or_insert(now);
        if age >= PERIOD || young.len() >= MAX_IN_PERIOD {
            (*old, *born) = (std::mem::take(young), Some(now));
            if age >= 2 * PERIOD {
                old.clear();
            }
        }
        let name = (domain, address.0.last_chunk().copied().map_or(0, u64::from_le_bytes));
        old.contains(&name) || !young.insert(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_announcement_is_seen_only_in_its_domain_and_for_a_moment() {
        let (expected, address) = (Expected::default(), Address([7; 32]));
        assert_eq!([1, 1, 2].map(|domain| expected.note(Domain(domain), &address)), [false, true, false]);
        tokio::time::sleep(2 * PERIOD).await;
        assert!(!expected.note(Domain(1), &address));
    }
}
