//! A client's TCP socket, with a failure detector for the gateway and counters of its traffic.

use std::{
    io::{self, IoSlice},
    net::SocketAddr,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Instant, Sleep, sleep, timeout},
};

use crate::{Limit, PULSE_EVERY, congestion::Congestion, limit::Throttle};

/// A gateway that has sent nothing for this long, not even its heartbeat, is considered dead.
const LONGEST_SILENCE: Duration = Duration::from_millis(1400);
/// A gap this long, followed by more data, suggests a saturated network. Failing over and sending everything again
/// would add to the load, so for [`LATENESS_LASTS`] the timeout is raised to a multiple of the gap, less the
/// pause between heartbeats, which says nothing about the network.
const LATE: Duration = Duration::from_millis(800);
const LATENESS_LASTS: Duration = Duration::from_secs(10);
const LONGEST_SILENCE_WHEN_LATE: Duration = Duration::from_secs(8);
/// On a congested link, TCP backs off for many seconds after it has lost a few packets in a row, and what is in flight
/// took long to send. So for [`CONGESTION_LASTS`] gaps are remembered for as long, and may raise the timeout further.
/// It is also at least the time that the link needs for [`BLOCK_BYTES`], which is the least that a failover would waste.
const LONGEST_SILENCE_WHEN_CONGESTED: Duration = Duration::from_secs(30);
const CONGESTION_LASTS: Duration = Duration::from_secs(60);
const BLOCK_BYTES: f64 = 65_536.0;
/// A grace period after the timeout. If this process was itself paused, its timer fires before it has seen the data
/// that arrived meanwhile.
const GRACE_PERIOD: Duration = Duration::from_millis(100);

/// Counts the bytes that a set of sockets has sent and received, including framing, and the calls to supernodes
/// that their requests have caused.
#[derive(Debug, Default)]
pub struct Traffic {
    sent: AtomicU64,
    received: AtomicU64,
    leader_calls: AtomicU64,
    /// The longest recent silence on any of the sockets, and when it ended.
    lateness: Mutex<Option<(Duration, Instant)>>,
    /// The rate of the socket that has last been found congested, in bytes per second, and when that was.
    slow_link: Mutex<Option<(f64, Instant)>>,
    /// When the first and the last of the connections timed out that have been tried since one was opened.
    failed_openings: Mutex<Option<(Instant, Instant)>>,
}

impl Traffic {
    pub fn sent_bytes(&self) -> u64 {
        self.sent.load(Relaxed)
    }

    pub fn received_bytes(&self) -> u64 {
        self.received.load(Relaxed)
    }

    /// As the gateways report them with their replies. So the last calls of a gateway that has died are missing.
    pub fn leader_calls(&self) -> u64 {
        self.leader_calls.load(Relaxed)
    }

    pub(crate) fn add_leader_calls(&self, calls: u64) {
        self.leader_calls.fetch_add(calls, Relaxed);
    }

    pub(crate) fn note_slow_link(&self, bytes_per_second: f64) {
        *self.slow_link.lock() = Some((bytes_per_second, Instant::now()));
    }

    /// How long the link needs for a block, if it has lately been congested.
    fn block_time(&self) -> Option<Duration> {
        let (rate, _) = self.slow_link.lock().filter(|(_, at)| at.elapsed() < CONGESTION_LASTS)?;
        Some(Duration::from_secs_f64(BLOCK_BYTES / rate.max(1.0)))
    }

    fn note_gap(&self, gap: Duration) {
        if gap > LATE && gap > self.recent_gap() / 2 {
            *self.lateness.lock() = Some((gap, Instant::now()));
        }
    }

    fn recent_gap(&self) -> Duration {
        let lasts = if self.block_time().is_some() { CONGESTION_LASTS } else { LATENESS_LASTS };
        self.lateness.lock().filter(|(_, ended)| ended.elapsed() < lasts).map_or(Duration::ZERO, |(gap, _)| gap)
    }

    pub(crate) fn note_opened(&self) {
        *self.failed_openings.lock() = None;
    }

    fn note_failed_opening(&self) {
        let (first, now) = (self.opening_fails_since(), Instant::now());
        *self.failed_openings.lock() = Some((first.unwrap_or(now), now));
    }

    fn opening_fails_since(&self) -> Option<Instant> {
        self.failed_openings.lock().filter(|(_, last)| last.elapsed() < LATENESS_LASTS).map(|(first, _)| first)
    }

    /// The timeout of each step in opening a connection. It grows while none can be opened, since on a link that others
    /// have filled a round trip takes seconds.
    fn opening_timeout(&self) -> Duration {
        let failing = self.opening_fails_since().map_or(Duration::ZERO, |since| since.elapsed());
        self.timeout().max(failing.min(LONGEST_SILENCE_WHEN_LATE))
    }

    fn timeout(&self) -> Duration {
        let for_gaps = 4 * self.recent_gap().saturating_sub(PULSE_EVERY);
        match self.block_time() {
            None => for_gaps.clamp(LONGEST_SILENCE, LONGEST_SILENCE_WHEN_LATE),
            Some(block_time) => for_gaps.max(block_time).clamp(LONGEST_SILENCE, LONGEST_SILENCE_WHEN_CONGESTED),
        }
    }
}

/// A client's socket, which counts and limits its traffic, and fails when the gateway falls silent.
pub struct Socket {
    stream: TcpStream,
    traffic: Arc<Traffic>,
    congestion: Arc<Congestion>,
    /// It is fixed when the socket is made, or it would grow as fast as the silence.
    opening_timeout: Duration,
    alarm: Pin<Box<Sleep>>,
    heard_at: Instant,
    overdue: bool,
    backed_up: bool,
    sending: Throttle,
    receiving: Throttle,
}

impl Socket {
    /// Resolves a host name. The addresses are shuffled, which spreads the name's clients over them.
    pub async fn resolve(endpoint: &str) -> io::Result<Vec<SocketAddr>> {
        let mut addresses = gridvault_os::resolve(endpoint).await?;
        addresses.shuffle(&mut rand::rng());
        Ok(addresses)
    }

    pub async fn connect(address: SocketAddr, congestion: Arc<Congestion>, limit: Option<&Limit>) -> io::Result<Self> {
        let traffic = congestion.traffic.clone();
        let connected = timeout(traffic.opening_timeout() + GRACE_PERIOD, TcpStream::connect(address)).await;
        let stream = connected.inspect_err(|_| traffic.note_failed_opening())??;
        stream.set_nodelay(true)?;
        let [sending, receiving] = Limit::throttles(limit);
        Ok(Self {
            stream,
            opening_timeout: traffic.opening_timeout(),
            traffic,
            congestion,
            alarm: Box::pin(sleep(LONGEST_SILENCE)),
            heard_at: Instant::now(),
            overdue: false,
            backed_up: false,
            sending,
            receiving,
        })
    }

    fn heard(&mut self) {
        let now = Instant::now();
        self.traffic.note_gap(now - std::mem::replace(&mut self.heard_at, now));
        self.alarm.as_mut().reset(now + LONGEST_SILENCE);
        self.overdue = false;
    }

    fn poll_silence<T>(&mut self, context: &mut Context<'_>) -> Poll<io::Result<T>> {
        loop {
            ready!(self.alarm.as_mut().poll(context));
            let least = if self.congestion.has_pulse() { Duration::ZERO } else { self.opening_timeout };
            let deadline = self.heard_at + self.traffic.timeout().max(least);
            if Instant::now() < deadline {
                self.alarm.as_mut().reset(deadline);
                continue;
            }
            if std::mem::replace(&mut self.overdue, true) {
                // A link whose every gap is longer than the timeout would otherwise never be seen to have any.
                if self.congestion.is_slow() {
                    self.traffic.note_gap(self.heard_at.elapsed());
                } else if !self.congestion.has_pulse() {
                    self.traffic.note_failed_opening();
                }
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, "it has fallen silent")));
            }
            self.alarm.as_mut().reset(Instant::now() + GRACE_PERIOD);
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let before = into.filled().len();
        let allowance = ready!(self.receiving.poll_allowance(context));
        if Pin::new(&mut (&mut self.stream).take(allowance as u64)).poll_read(context, into)?.is_pending() {
            return self.poll_silence(context);
        }
        let bytes = (into.filled().len() - before) as u64;
        self.traffic.received.fetch_add(bytes, Relaxed);
        let is_limited = self.receiving.spend(bytes as usize);
        self.congestion.note_received(bytes, is_limited);
        self.heard();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let allowance = ready!(self.sending.poll_allowance(context));
        let stream = Pin::new(&mut self.stream);
        let written = match slices.iter().find(|slice| !slice.is_empty()) {
            Some(first) if slices.iter().map(|slice| slice.len()).sum::<usize>() > allowance => {
                stream.poll_write(context, &first[..first.len().min(allowance)])?
            }
            _ => stream.poll_write_vectored(context, slices)?,
        };
        let Poll::Ready(written) = written else {
            // HTTP/2 stops reading while it has a frame that it cannot write, so the timeout is checked here too.
            self.backed_up = true;
            return self.poll_silence(context);
        };
        if std::mem::take(&mut self.backed_up) {
            // Space in a full socket means that the other end has acknowledged data, so it is alive.
            self.heard();
        }
        self.traffic.sent.fetch_add(written as u64, Relaxed);
        let is_limited = self.sending.spend(written);
        self.congestion.note_sent(written as u64, is_limited);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn one_hiccup_leaves_time_to_fail_over_within_3_s_and_a_saturated_network_gets_much_longer() {
        let timeout_after = |gap_ms| {
            let lateness = Mutex::new(Some((Duration::from_millis(gap_ms), Instant::now())));
            Traffic { lateness, ..Traffic::default() }.timeout()
        };
        assert!(timeout_after(1000) < Duration::from_millis(2500));
        assert!(timeout_after(1400) >= Duration::from_secs(4));
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_gateway_is_given_longer_only_behind_a_link_that_has_been_seen_to_be_slow() {
        let timeout_after = async |packets, every_ms| {
            let congestion = Congestion::new(Arc::default(), Arc::default());
            congestion.note_beat(0);
            sleep(LATE).await;
            for _ in 0..packets {
                congestion.note_received(1400, false);
                sleep(Duration::from_millis(every_ms)).await;
            }
            congestion.traffic.timeout()
        };
        assert_eq!(timeout_after(9, 1).await, LONGEST_SILENCE, "a hiccup");
        assert_eq!(timeout_after(999, 10).await, LONGEST_SILENCE, "1 Mbit/s");
        assert!(timeout_after(999, 44).await < Duration::from_millis(2100), "256 kbit/s");
        assert!(timeout_after(9, 350).await > Duration::from_secs(10), "an eighth of that");
    }
}
