//! Wraps a request's body on its way to `s3s`: gives it nothing before the request has been accepted, limits how much
//! it may buffer, and drains the body of a refused request.

use std::{
    future::poll_fn,
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Bytes, BytesMut};
use hyper::{
    HeaderMap,
    body::{Body, Frame, Incoming, SizeHint},
    header::{EXPECT, TRANSFER_ENCODING},
};
use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep, timeout};

/// A limit on each chunk of an `aws-chunked` body, since `s3s` buffers a whole chunk however long it claims to be.
const MAX_CHUNK_BYTES: usize = 8 << 20;
/// An allowance for read-ahead and for the chunks' framing.
const SPARE_BYTES: usize = 256 << 10;
/// The approximate memory overhead of a frame, apart from its data.
const FRAME_BYTES: usize = 64;
/// A body may take as long as its link needs, while its memory counts against its token. But it must bring this many
/// bytes in each such time.
const LEAST_BYTES: usize = 4 << 10;
const SILENCE_TIMEOUT: Duration = Duration::from_secs(120);
pub const STALLED: &str = "the body has stopped arriving";
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether a body's length is known only once it has ended.
pub fn has_no_length(headers: &HeaderMap) -> bool {
    headers.contains_key(TRANSFER_ENCODING) && !headers.contains_key("x-amz-decoded-content-length")
}

/// The bytes that have been read from the socket since the request's handler last consumed any.
#[derive(Clone, Default)]
pub struct Backlog(Arc<AtomicUsize>);

impl Backlog {
    pub fn clear(&self) {
        self.0.store(0, Relaxed);
    }
}

#[derive(Clone)]
pub struct Shared(Arc<Mutex<State>>);

struct State {
    body: Incoming,
    is_accepted: bool,
    backlog: Backlog,
    most_backlog_bytes: usize,
    deadline: Option<Pin<Box<Sleep>>>,
    /// What has arrived since the deadline was set.
    recent_bytes: usize,
    /// When the handler took the last frame, unless it has since asked for the next.
    taken: Option<Instant>,
    /// The client sent `Expect: 100-continue`, and sends nothing until the body is first read.
    is_held_back: bool,
    has_ended: bool,
    /// The whole body, if the endpoint has read it and `s3s` has yet to.
    read_ahead: Option<Bytes>,
}

impl Shared {
    pub fn new(headers: &HeaderMap, body: Incoming) -> Self {
        let (is_held_back, has_ended) = (headers.contains_key(EXPECT), body.is_end_stream());
        let length = headers.get("x-amz-decoded-content-length").and_then(|it| it.to_str().ok()?.parse().ok());
        let most_backlog_bytes = length.unwrap_or(usize::MAX).min(MAX_CHUNK_BYTES) / 8 * 9 + SPARE_BYTES;
        Self(Arc::new(Mutex::new(State {
            body,
            is_accepted: false,
            backlog: Backlog::default(),
            most_backlog_bytes,
            deadline: None,
            recent_bytes: 0,
            taken: None,
            is_held_back,
            has_ended,
            read_ahead: None,
        })))
    }

    /// Lets the body be read, once the grid has accepted the request's token.
    pub fn accept(&self) {
        self.0.lock().is_accepted = true;
    }

    pub fn backlog(&self) -> Backlog {
        self.0.lock().backlog.clone()
    }

    /// Reads the whole body, and keeps it for `s3s` to read again. `None` if it is longer than `most_bytes`.
    pub async fn read_ahead(&self, most_bytes: usize) -> io::Result<Option<Bytes>> {
        let (mut body, mut all) = (self.clone(), BytesMut::new());
        while let Some(frame) = poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await {
            all.extend_from_slice(&frame?.into_data().unwrap_or_default());
            if all.len() > most_bytes {
                return Ok(None);
            }
        }
        let all = all.freeze();
        self.0.lock().read_ahead = Some(all.clone());
        Ok(Some(all))
    }

    /// Drains the rest of the body, and returns whether the connection can take another request. It cannot after one
    /// that was not accepted, or such requests could keep it open for ever.
    ///
    /// Most clients read no reply until they have sent everything, and would see only a reset if the rest were left
    /// unread.
    pub async fn finish(&self) -> bool {
        // No `100 Continue` was sent, as happens with an empty body. botocore would misread the next reply on this
        // connection.
        if self.0.lock().is_held_back {
            return false;
        }
        let drain = poll_fn(|context| {
            let mut state = self.0.lock();
            while !state.has_ended {
                match ready!(Pin::new(&mut state.body).poll_frame(context)) {
                    Some(Ok(_)) => {}
                    Some(Err(_)) => return Poll::Ready(false),
                    None => state.has_ended = true,
                }
            }
            Poll::Ready(state.is_accepted)
        });
        timeout(DRAIN_TIMEOUT, drain).await.unwrap_or(false)
    }
}

impl Body for Shared {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let state = &mut *self.0.lock();
        if !state.is_accepted {
            return Poll::Ready(Some(Err(io::Error::other("the request has not been accepted"))));
        }
        if state.has_ended {
            return Poll::Ready(state.read_ahead.take().map(Frame::data).map(Ok));
        }
        state.is_held_back = false;
        let deadline = state.deadline.get_or_insert_with(|| Box::pin(sleep(SILENCE_TIMEOUT)));
        let taken = state.taken.take();
        if state.recent_bytes >= LEAST_BYTES {
            state.recent_bytes = 0;
            deadline.as_mut().reset(Instant::now() + SILENCE_TIMEOUT);
        } else if let Some(taken) = taken {
            // The handler may have waited for the grid, which is not the client's silence.
            let later = deadline.deadline() + taken.elapsed();
            deadline.as_mut().reset(later);
        }
        let frame = match Pin::new(&mut state.body).poll_frame(context) {
            Poll::Pending => {
                return deadline
                    .as_mut()
                    .poll(context)
                    .map(|()| Some(Err(io::Error::new(io::ErrorKind::TimedOut, STALLED))));
            }
            Poll::Ready(Some(frame)) => frame.map_err(io::Error::other)?,
            Poll::Ready(None) => {
                state.has_ended = true;
                return Poll::Ready(None);
            }
        };
        // `s3s` reads only the trailers inside an `aws-chunked` body, and would ignore a checksum in an HTTP trailer.
        let data = frame.data_ref().ok_or_else(|| io::Error::other("HTTP trailers are not supported"))?;
        state.recent_bytes += data.len();
        state.taken = Some(Instant::now());
        let bytes = FRAME_BYTES + data.len();
        Poll::Ready(Some(match state.backlog.0.fetch_add(bytes, Relaxed) < state.most_backlog_bytes {
            true => Ok(frame),
            false => Err(io::Error::other("a chunk is longer than the body, or than the limit of 8 MiB")),
        }))
    }

    fn is_end_stream(&self) -> bool {
        let state = self.0.lock();
        state.has_ended && state.read_ahead.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        let state = self.0.lock();
        state.read_ahead.as_ref().map_or_else(|| state.body.size_hint(), |all| SizeHint::with_exact(all.len() as u64))
    }
}

#[cfg(test)]
mod tests {
    use hyper::{Request, Response, server::conn::http1, service::service_fn};
    use hyper_util::rt::TokioIo;
    use tokio::io::AsyncWriteExt;

    use super::*;

    /// Whether a body of 40 pieces is taken, if they are of `bytes` each and come a minute apart.
    async fn is_taken(bytes: usize) -> bool {
        let ((mut client, server), taken) = (tokio::io::duplex(1 << 20), &Mutex::new(false));
        let answer = service_fn(async |request: Request<Incoming>| {
            let body = Shared::new(&HeaderMap::new(), request.into_body());
            body.accept();
            *taken.lock() = body.read_ahead(usize::MAX).await.is_ok();
            Err::<Response<String>, _>("done")
        });
        let send = async {
            client.write_all(format!("PUT / HTTP/1.1\r\ncontent-length: {}\r\n\r\n", 40 * bytes).as_bytes()).await?;
            for _ in 0..40 {
                sleep(Duration::from_secs(59)).await;
                client.write_all(&vec![0; bytes]).await?;
            }
            io::Result::Ok(())
        };
        let _ = tokio::join!(http1::Builder::new().serve_connection(TokioIo::new(server), answer), send);
        *taken.lock()
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_may_take_as_long_as_a_slow_link_needs_but_may_not_drip() {
        assert!(is_taken(4 << 10).await);
        assert!(!is_taken(100).await);
    }

    #[tokio::test(start_paused = true)]
    async fn the_time_that_a_handler_spends_on_the_grid_is_not_its_clients_silence() {
        let ((mut client, server), frames) = (tokio::io::duplex(1 << 20), &Mutex::new(0));
        let answer = service_fn(async |request: Request<Incoming>| {
            let mut body = Shared::new(&HeaderMap::new(), request.into_body());
            body.accept();
            while let Some(Ok(_)) = poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await {
                *frames.lock() += 1;
                if *frames.lock() == 1 {
                    sleep(2 * SILENCE_TIMEOUT).await;
                }
            }
            Err::<Response<String>, _>("done")
        });
        let send = async {
            client.write_all(b"PUT / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n").await?;
            client.write_all(b"1\r\na\r\n1\r\nb\r\n1\r\nc\r\n1\r\nd\r\n0\r\n\r\n").await
        };
        let _ = tokio::join!(http1::Builder::new().serve_connection(TokioIo::new(server), answer), send);
        assert_eq!(*frames.lock(), 4);
    }
}
