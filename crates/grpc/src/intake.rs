//! Times the calls of one connection at the server. A request may take as long as its link needs, while its memory stays
//! charged to its token, but it may not fall silent.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite},
    time::{Instant, sleep},
};
use tokio_util::io::InspectReader;

use crate::PACKET_BYTES;

/// A client is given up after it has sent nothing of a request, or taken nothing of a reply, for this long.
pub const LONGEST_SILENCE: Duration = Duration::from_secs(30);
/// A call fails and frees its memory if it has waited this long for anything but its link.
const LONGEST_CALL: Duration = Duration::from_secs(300);
const TICK: Duration = Duration::from_secs(1);

/// Counts the bytes that a connection has received. It counts below HTTP/2, since one frame may take minutes.
#[derive(Clone, Default)]
pub struct Intake(Arc<AtomicU64>);

/// Whether a call is waiting for more of its request.
#[derive(Clone, Default)]
pub struct Arrival(Arc<AtomicBool>);

impl Arrival {
    pub fn set_awaited(&self, is_awaited: bool) {
        self.0.store(is_awaited, Relaxed);
    }
}

impl Intake {
    pub fn counting<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> impl AsyncRead + AsyncWrite + Unpin + use<S> {
        let count = self.0.clone();
        InspectReader::new(socket, move |bytes: &[u8]| _ = count.fetch_add(bytes.len() as u64, Relaxed))
    }

    pub fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// Returns, with the reason, when a call that begins now is to be given up.
    pub async fn until_overdue(&self, arrival: &Arrival) -> &'static str {
        let (mut seen, mut waited, mut silent) = (self.bytes(), Duration::ZERO, Duration::ZERO);
        loop {
            let began = Instant::now();
            sleep(TICK).await;
            let is_awaited = arrival.0.load(Relaxed);
            if !is_awaited || self.bytes() - seen >= PACKET_BYTES {
                (seen, silent) = (self.bytes(), Duration::ZERO);
            }
            // A pause of this process is not the client's silence.
            if is_awaited {
                silent += TICK
            } else {
                waited += began.elapsed()
            }
            if silent >= LONGEST_SILENCE {
                return "the request has stopped arriving";
            }
            if waited >= LONGEST_CALL {
                return "the call took too long";
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a call lasts whose request trickles in for `arriving`, and then either is complete or stops.
    async fn lifetime(arriving: Duration, completes: bool) -> u64 {
        let (intake, arrival, began) = (Intake::default(), Arrival::default(), Instant::now());
        arrival.set_awaited(true);
        let trickle = async {
            while began.elapsed() < arriving {
                intake.0.fetch_add(1400, Relaxed);
                sleep(Duration::from_secs(5)).await;
            }
            arrival.set_awaited(!completes);
        };
        tokio::join!(intake.until_overdue(&arrival), trickle);
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_may_trickle_for_an_hour_but_may_not_stop() {
        let hour = Duration::from_secs(3600);
        assert!((3620..3640).contains(&lifetime(hour, false).await));
        assert!((3890..3910).contains(&lifetime(hour, true).await));
    }
}
