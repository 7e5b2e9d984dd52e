//! A request's body on its way to `s3s`: how much of it may pile up there, and what becomes of one that is refused.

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

use bytes::Bytes;
use hyper::{
    HeaderMap,
    body::{Body, Frame, Incoming, SizeHint},
    header::EXPECT,
};
use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep, timeout};

/// `s3s` gathers each chunk of an `aws-chunked` body whole, however long its sender says that it is.
const MAX_CHUNK_BYTES: usize = 8 << 20;
/// For what is read ahead, and for the framing.
const SPARE_BYTES: usize = 256 << 10;
/// About what it takes to keep a frame, apart from its data.
const FRAME_BYTES: usize = 64;
/// For a backlog to be taken up: for a chunk, or all of an XML document, to arrive.
const BACKLOG_PATIENCE: Duration = Duration::from_secs(120);
const DRAIN_PATIENCE: Duration = Duration::from_secs(2);

/// The bytes that have been read from the socket since any were last taken up by the request's handler.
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
    backlog: Backlog,
    most_backlog_bytes: usize,
    deadline: Option<Pin<Box<Sleep>>>,
    /// The client sends nothing until the body is first asked for.
    is_held_back: bool,
    has_ended: bool,
}

impl Shared {
    pub fn new(headers: &HeaderMap, body: Incoming) -> Self {
        let (is_held_back, has_ended) = (headers.contains_key(EXPECT), body.is_end_stream());
        let length = headers.get("x-amz-decoded-content-length").and_then(|it| it.to_str().ok()?.parse().ok());
        let most_backlog_bytes = length.unwrap_or(usize::MAX).min(MAX_CHUNK_BYTES) / 8 * 9 + SPARE_BYTES;
        Self(Arc::new(Mutex::new(State {
            body,
            backlog: Backlog::default(),
            most_backlog_bytes,
            deadline: None,
            is_held_back,
            has_ended,
        })))
    }

    pub fn backlog(&self) -> Backlog {
        self.0.lock().backlog.clone()
    }

    /// Whether the connection can take another request.
    ///
    /// Most clients read no reply until they have sent all, and would see only a reset if the rest were left unread.
    pub async fn finish(&self) -> bool {
        // An empty body is never asked for, and botocore misreads the next reply on a connection where it was not.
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
            Poll::Ready(true)
        });
        timeout(DRAIN_PATIENCE, drain).await.unwrap_or(false)
    }
}

impl Body for Shared {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let state = &mut *self.0.lock();
        if state.has_ended {
            return Poll::Ready(None);
        }
        state.is_held_back = false;
        let deadline = state.deadline.get_or_insert_with(|| Box::pin(sleep(BACKLOG_PATIENCE)));
        if state.backlog.0.fetch_max(1, Relaxed) == 0 {
            deadline.as_mut().reset(Instant::now() + BACKLOG_PATIENCE);
        }
        let frame = match Pin::new(&mut state.body).poll_frame(context) {
            Poll::Pending => {
                return deadline.as_mut().poll(context).map(|()| Some(Err(io::ErrorKind::TimedOut.into())));
            }
            Poll::Ready(Some(frame)) => frame.map_err(io::Error::other)?,
            Poll::Ready(None) => {
                state.has_ended = true;
                return Poll::Ready(None);
            }
        };
        let bytes = FRAME_BYTES + frame.data_ref().map_or(0, Bytes::len);
        Poll::Ready(Some(match state.backlog.0.fetch_add(bytes, Relaxed) < state.most_backlog_bytes {
            true => Ok(frame),
            false => Err(io::Error::other("a chunk is longer than the body, or than the limit of 8 MiB")),
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.0.lock().has_ended
    }

    fn size_hint(&self) -> SizeHint {
        self.0.lock().body.size_hint()
    }
}
