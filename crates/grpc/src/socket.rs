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
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpStream, lookup_host},
    time::{Instant, Sleep, sleep, timeout},
};

/// A gateway from which nothing has come for this long, not even its pulse, is given up.
const LONGEST_SILENCE: Duration = Duration::from_millis(1400);
/// A gateway that speaks again after this long was probably behind a saturated network. Leaving it, and sending all
/// again, would add to that. So for a while, silence is borne for some multiple of the gap.
const LATE: Duration = Duration::from_millis(800);
const LATENESS_LASTS: Duration = Duration::from_secs(10);
const LONGEST_SILENCE_WHEN_LATE: Duration = Duration::from_secs(8);
/// If it was this process that stood still, its timer fires before it has seen what arrived meanwhile.
const LAST_LOOK: Duration = Duration::from_millis(100);

/// The bytes that have passed through some sockets, framing included.
#[derive(Debug, Default)]
pub struct Traffic {
    sent: AtomicU64,
    received: AtomicU64,
    /// The worst recent gap on any of them, and when it ended.
    lateness: Mutex<Option<(Duration, Instant)>>,
}

impl Traffic {
    pub fn sent_bytes(&self) -> u64 {
        self.sent.load(Relaxed)
    }

    pub fn received_bytes(&self) -> u64 {
        self.received.load(Relaxed)
    }

    fn recent_gap(&self) -> Duration {
        self.lateness
            .lock()
            .filter(|(_, ended)| ended.elapsed() < LATENESS_LASTS)
            .map_or(Duration::ZERO, |(gap, _)| gap)
    }

    fn timeout(&self) -> Duration {
        (4 * self.recent_gap()).clamp(LONGEST_SILENCE, LONGEST_SILENCE_WHEN_LATE)
    }
}

/// A client's socket, which counts its traffic and fails when the gateway falls silent.
pub struct Socket {
    stream: TcpStream,
    traffic: Arc<Traffic>,
    alarm: Pin<Box<Sleep>>,
    heard_at: Instant,
    overdue: bool,
    backed_up: bool,
}

impl Socket {
    /// In a random order, which spreads the clients of one name over its addresses.
    pub async fn resolve(endpoint: &str, traffic: &Traffic) -> io::Result<Vec<SocketAddr>> {
        let mut addresses: Vec<_> = timeout(traffic.timeout() + LAST_LOOK, lookup_host(endpoint)).await??.collect();
        addresses.shuffle(&mut rand::rng());
        Ok(addresses)
    }

    pub async fn connect(address: SocketAddr, traffic: Arc<Traffic>) -> io::Result<Self> {
        let stream = timeout(traffic.timeout() + LAST_LOOK, TcpStream::connect(address)).await??;
        stream.set_nodelay(true)?;
        Ok(Self {
            stream,
            traffic,
            alarm: Box::pin(sleep(LONGEST_SILENCE)),
            heard_at: Instant::now(),
            overdue: false,
            backed_up: false,
        })
    }

    fn heard(&mut self) {
        let now = Instant::now();
        let gap = now - std::mem::replace(&mut self.heard_at, now);
        if gap > LATE && gap > self.traffic.recent_gap() / 2 {
            *self.traffic.lateness.lock() = Some((gap, now));
        }
        self.alarm.as_mut().reset(now + LONGEST_SILENCE);
        self.overdue = false;
    }

    fn poll_silence<T>(&mut self, context: &mut Context<'_>) -> Poll<io::Result<T>> {
        loop {
            ready!(self.alarm.as_mut().poll(context));
            let borne_until = self.heard_at + self.traffic.timeout();
            if Instant::now() < borne_until {
                self.alarm.as_mut().reset(borne_until);
                continue;
            }
            if std::mem::replace(&mut self.overdue, true) {
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, "it has fallen silent")));
            }
            self.alarm.as_mut().reset(Instant::now() + LAST_LOOK);
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let before = into.filled().len();
        if Pin::new(&mut self.stream).poll_read(context, into)?.is_pending() {
            return self.poll_silence(context);
        }
        self.traffic.received.fetch_add((into.filled().len() - before) as u64, Relaxed);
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
        let Poll::Ready(written) = Pin::new(&mut self.stream).poll_write_vectored(context, slices)? else {
            // HTTP/2 stops reading while it owes the gateway a frame that it cannot write, so watch here too.
            self.backed_up = true;
            return self.poll_silence(context);
        };
        if std::mem::take(&mut self.backed_up) {
            // Room in a socket that was full was made by the other end.
            self.heard();
        }
        self.traffic.sent.fetch_add(written as u64, Relaxed);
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
