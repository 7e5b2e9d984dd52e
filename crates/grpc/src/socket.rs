use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Instant, Sleep, sleep, timeout},
};

/// A gateway from which nothing has come for this long, not even a beat of its pulse, is given up.
const LONGEST_SILENCE: Duration = Duration::from_millis(1400);
/// If it was this process that stood still, its timer fires before it has seen what arrived meanwhile.
const LAST_LOOK: Duration = Duration::from_millis(100);

/// The bytes that have passed through some sockets, framing included.
#[derive(Debug, Default)]
pub struct Traffic {
    sent: AtomicU64,
    received: AtomicU64,
}

impl Traffic {
    pub fn sent_bytes(&self) -> u64 {
        self.sent.load(Relaxed)
    }

    pub fn received_bytes(&self) -> u64 {
        self.received.load(Relaxed)
    }
}

/// A client's socket, which counts its traffic and fails when the gateway falls silent.
pub struct Socket {
    stream: TcpStream,
    traffic: Arc<Traffic>,
    alarm: Pin<Box<Sleep>>,
    overdue: bool,
    backed_up: bool,
}

impl Socket {
    pub async fn connect(endpoint: &str, traffic: Arc<Traffic>) -> io::Result<Self> {
        let stream = timeout(LONGEST_SILENCE + LAST_LOOK, TcpStream::connect(endpoint)).await??;
        stream.set_nodelay(true)?;
        Ok(Self { stream, traffic, alarm: Box::pin(sleep(LONGEST_SILENCE)), overdue: false, backed_up: false })
    }

    fn heard(&mut self) {
        self.alarm.as_mut().reset(Instant::now() + LONGEST_SILENCE);
        self.overdue = false;
    }

    fn poll_silence<T>(&mut self, context: &mut Context<'_>) -> Poll<io::Result<T>> {
        loop {
            ready!(self.alarm.as_mut().poll(context));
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
