//! Limits the connections that have not yet authenticated, as a defence against slowloris attacks.
//!
//! Callers that connect and then stall must not use up a port's connections. So the limiter always accepts a new
//! connection, and when it is full evicts the oldest connection of the IP address that has the most. If addresses tie,
//! the oldest connection among them is evicted.

use std::{cmp::Reverse, collections::BTreeMap, net::IpAddr, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

const MAX_PENDING: usize = 1024;
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct HandshakeLimiter(Arc<Mutex<Handshakes>>);

#[derive(Default)]
struct Handshakes {
    by_address: BTreeMap<IpAddr, BTreeMap<u64, CancellationToken>>,
    present: usize,
    entered: u64,
}

/// A connection that has not authenticated yet. Dropping it frees its place.
pub struct PendingHandshake {
    handshake_limiter: HandshakeLimiter,
    place: (IpAddr, u64),
    deadline: Instant,
    evicted: CancellationToken,
}

impl HandshakeLimiter {
    pub fn enter(&self, address: IpAddr) -> PendingHandshake {
        let (mut handshakes, evicted) = (self.0.lock(), CancellationToken::new());
        if handshakes.present >= MAX_PENDING {
            handshakes.evict_one();
        }
        handshakes.present += 1;
        handshakes.entered += 1;
        let number = handshakes.entered;
        handshakes.by_address.entry(address).or_default().insert(number, evicted.clone());
        PendingHandshake {
            handshake_limiter: self.clone(),
            place: (address, number),
            deadline: Instant::now() + TIMEOUT,
            evicted,
        }
    }
}

impl Handshakes {
    fn evict_one(&mut self) -> Option<()> {
        let (address, own) = self.by_address.iter().max_by_key(|(_, own)| (own.len(), Reverse(own.keys().next())))?;
        self.remove((*address, *own.keys().next()?)).map(|handshake| handshake.cancel())
    }

    fn remove(&mut self, (address, number): (IpAddr, u64)) -> Option<CancellationToken> {
        let own = self.by_address.get_mut(&address)?;
        let handshake = own.remove(&number)?;
        if own.is_empty() {
            self.by_address.remove(&address);
        }
        self.present -= 1;
        Some(handshake)
    }
}

impl PendingHandshake {
    /// Runs `proof`, which authenticates the caller. Fails if that takes too long, or if the connection is evicted.
    pub async fn authenticate<T>(self, proof: impl Future<Output = std::io::Result<T>>) -> std::io::Result<T> {
        let why = tokio::select! {
            biased;
            proved = proof => return proved,
            () = self.evicted.cancelled() => "too many connections are waiting to authenticate",
            () = sleep_until(self.deadline) => "it did not authenticate in time",
        };
        Err(std::io::Error::other(why))
    }
}

impl Drop for PendingHandshake {
    fn drop(&mut self) {
        self.handshake_limiter.0.lock().remove(self.place);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_flood_from_one_address_pushes_out_only_its_own() {
        let handshake_limiter = HandshakeLimiter::default();
        let honest = handshake_limiter.enter([10, 0, 0, 1].into());
        let flood: Vec<_> = (0..3 * MAX_PENDING).map(|_| handshake_limiter.enter([10, 0, 0, 2].into())).collect();
        let waiting = flood.iter().filter(|handshake| !handshake.evicted.is_cancelled()).count();
        assert!(!honest.evicted.is_cancelled() && waiting == MAX_PENDING - 1);
        drop((honest, flood));
        assert_eq!(handshake_limiter.0.lock().present, 0);
    }

    #[tokio::test]
    async fn a_flood_from_many_addresses_pushes_out_the_oldest() {
        let handshake_limiter = HandshakeLimiter::default();
        let attacker = |number: usize| handshake_limiter.enter(std::net::Ipv4Addr::from_bits(number as u32).into());
        let flood: Vec<_> = (0..MAX_PENDING).map(attacker).collect();
        let honest = handshake_limiter.enter([10, 0, 0, 1].into());
        let _more: Vec<_> = (MAX_PENDING..MAX_PENDING + 100).map(attacker).collect();
        assert!(flood[0].evicted.is_cancelled() && !honest.evicted.is_cancelled());
    }
}
