//! Where connections wait until they have shown who they are.
//!
//! Strangers who connect and then dawdle must not use up a port's connections. So the handshake limiter never stops
//! taking more: when it is full, the address that has most guests in it loses its oldest. Among equals, the oldest of
//! all goes.

use std::{cmp::Reverse, collections::BTreeMap, net::IpAddr, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

const MAX_GUESTS: usize = 1024;
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct HandshakeLimiter(Arc<Mutex<Guests>>);

#[derive(Default)]
struct Guests {
    by_address: BTreeMap<IpAddr, BTreeMap<u64, CancellationToken>>,
    present: usize,
    entered: u64,
}

/// Dropping it frees its place.
pub struct Guest {
    handshake_limiter: HandshakeLimiter,
    place: (IpAddr, u64),
    deadline: Instant,
    shown_out: CancellationToken,
}

impl HandshakeLimiter {
    pub fn enter(&self, address: IpAddr) -> Guest {
        let (mut guests, shown_out) = (self.0.lock(), CancellationToken::new());
        if guests.present >= MAX_GUESTS {
            guests.show_one_out();
        }
        guests.present += 1;
        guests.entered += 1;
        let number = guests.entered;
        guests.by_address.entry(address).or_default().insert(number, shown_out.clone());
        Guest {
            handshake_limiter: self.clone(),
            place: (address, number),
            deadline: Instant::now() + TIMEOUT,
            shown_out,
        }
    }
}

impl Guests {
    fn show_one_out(&mut self) -> Option<()> {
        let (address, own) = self.by_address.iter().max_by_key(|(_, own)| (own.len(), Reverse(own.keys().next())))?;
        self.remove((*address, *own.keys().next()?)).map(|guest| guest.cancel())
    }

    fn remove(&mut self, (address, number): (IpAddr, u64)) -> Option<CancellationToken> {
        let own = self.by_address.get_mut(&address)?;
        let guest = own.remove(&number)?;
        if own.is_empty() {
            self.by_address.remove(&address);
        }
        self.present -= 1;
        Some(guest)
    }
}

impl Guest {
    /// Waits for the caller to prove itself, unless it takes too long or its place is needed.
    pub async fn prove<T>(self, proof: impl Future<Output = std::io::Result<T>>) -> std::io::Result<T> {
        let why = tokio::select! {
            biased;
            proved = proof => return proved,
            () = self.shown_out.cancelled() => "too many strangers are waiting",
            () = sleep_until(self.deadline) => "it did not say who it is",
        };
        Err(std::io::Error::other(why))
    }
}

impl Drop for Guest {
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
        let flood: Vec<_> = (0..3 * MAX_GUESTS).map(|_| handshake_limiter.enter([10, 0, 0, 2].into())).collect();
        let waiting = flood.iter().filter(|guest| !guest.shown_out.is_cancelled()).count();
        assert!(!honest.shown_out.is_cancelled() && waiting == MAX_GUESTS - 1);
        drop((honest, flood));
        assert_eq!(handshake_limiter.0.lock().present, 0);
    }

    #[tokio::test]
    async fn a_flood_from_many_addresses_pushes_out_the_oldest() {
        let handshake_limiter = HandshakeLimiter::default();
        let stranger = |number: usize| handshake_limiter.enter(std::net::Ipv4Addr::from_bits(number as u32).into());
        let flood: Vec<_> = (0..MAX_GUESTS).map(stranger).collect();
        let honest = handshake_limiter.enter([10, 0, 0, 1].into());
        let _more: Vec<_> = (MAX_GUESTS..MAX_GUESTS + 100).map(stranger).collect();
        assert!(flood[0].shown_out.is_cancelled() && !honest.shown_out.is_cancelled());
    }
}
