//! The client side of a peer connection: multiplexes calls, and matches replies to them.
//!
//! A link stays open until it fails, and sets no timer while it is idle. The larger a grid is, the more seldom any two
//! of its nodes talk, and a TLS handshake costs as much as several calls.

use std::{
    collections::HashMap,
    convert::Infallible,
    io,
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use gridvault_platform::{Endpoint, Lane, Message};
use gridvault_tls::Connector;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWriteExt},
    sync::{Notify, oneshot},
    time::{Instant, timeout},
};

use super::{
    frame::{self, Frame},
    queue::SendQueue,
    stream,
};

const RESOLVE_EVERY: Duration = Duration::from_secs(20);
/// While a call is waiting, a keepalive frame is sent if nothing else has been sent for this long.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(2);

type Outcome = Result<Bytes, String>;

/// One connection. Its queue needs no limit, since it holds only the requests of callers that are still waiting.
#[derive(Default)]
pub struct Link {
    queue: SendQueue,
    calls: Mutex<Calls>,
    /// When the last bytes arrived of a reply that is not yet whole.
    last_arrival: Mutex<Option<Instant>>,
    used: Notify,
}

#[derive(Default)]
struct Calls {
    waiting: HashMap<u64, oneshot::Sender<Outcome>>,
    started: u64,
    /// Includes calls that were dropped after they were sent, since their requests may still wait for room in the lane.
    unanswered: usize,
    last_sent: Option<Instant>,
    closed: bool,
}

impl Calls {
    /// Notes that a request has been answered or withdrawn, and returns its caller if that still waits.
    fn settle(&mut self, number: u64) -> Option<oneshot::Sender<Outcome>> {
        self.unanswered = self.unanswered.saturating_sub(1);
        self.waiting.remove(&number)
    }
}

/// A call in flight. Dropping it withdraws the request, unless that has already been sent.
pub struct Call {
    link: Arc<Link>,
    number: u64,
    place: u64,
    outcome: oneshot::Receiver<Outcome>,
}

impl Link {
    /// Starts to connect, with a first call already waiting.
    pub fn open(to: Endpoint, tls: Connector, lane: Lane, request: Message) -> (Weak<Self>, Call) {
        let link = Arc::new(Self::default());
        let opened = (Arc::downgrade(&link), link.start(&mut link.calls.lock(), request));
        tokio::spawn(async move {
            let Err(error) = link.run(&to, &tls, lane).await;
            tracing::debug!(to, ?lane, %error, "a connection failed");
            link.fail(&error);
        });
        opened
    }

    /// Gives the request back if the link has closed.
    pub fn call(self: &Arc<Self>, request: Message) -> Result<Call, Message> {
        let mut calls = self.calls.lock();
        if calls.closed { Err(request) } else { Ok(self.start(&mut calls, request)) }
    }

    /// Gives the link to another lane, unless it has closed or some request has had no reply yet.
    pub fn change_lane_if_idle(&self, lane: Lane) -> bool {
        let calls = self.calls.lock();
        let is_idle = calls.unanswered == 0 && !calls.closed;
        if is_idle {
            self.queue.push(Frame::change_to(lane));
        }
        is_idle
    }

    pub fn reply_in_transit(&self) -> Option<Duration> {
        self.last_arrival.lock().map(|at| at.elapsed())
    }

    fn start(self: &Arc<Self>, calls: &mut Calls, body: Message) -> Call {
        let (done, outcome) = oneshot::channel();
        let number = calls.started;
        calls.started += 1;
        calls.unanswered += 1;
        calls.last_sent = Some(Instant::now());
        calls.waiting.insert(number, done);
        self.used.notify_one();
        Call { link: self.clone(), number, place: self.queue.push(Frame { call: number, body }), outcome }
    }

    fn send_keepalive_if_quiet(&self) {
        let mut calls = self.calls.lock();
        if calls.last_sent.is_none_or(|sent| sent.elapsed() >= KEEPALIVE_AFTER) && self.queue.is_empty() {
            calls.last_sent = Some(Instant::now());
            self.queue.push(Frame::KEEPALIVE);
        }
    }

    async fn run(&self, to: &str, tls: &Connector, lane: Lane) -> io::Result<Infallible> {
        let (address, (reader, mut writer)) = stream::connect(to, tls).await?;
        writer.write_all(&frame::greeting(lane)).await?;
        tokio::select! {
            Err(error) = self.queue.send(writer) => Err(error),
            Err(error) = self.receive(reader) => Err(error),
            () = self.until_moved(to, address) => Err(io::Error::other("its name has come to stand for another address")),
        }
    }

    async fn receive(&self, mut from: impl AsyncRead + Unpin) -> io::Result<Infallible> {
        let note_arrival = || *self.last_arrival.lock() = Some(Instant::now());
        loop {
            let Frame { call, body } = Frame::read_noting(&mut from, note_arrival).await?;
            *self.last_arrival.lock() = None;
            let caller = self.calls.lock().settle(call);
            if let Some(caller) = caller {
                drop(caller.send(Ok(body)));
            }
        }
    }

    /// Returns once the name `to` no longer stands for `address`. Another node may have that address, and answer every
    /// call. Only a link that is in use looks its name up.
    async fn until_moved(&self, to: &str, address: SocketAddr) {
        if to.parse::<SocketAddr>().is_ok() {
            return std::future::pending().await;
        }
        loop {
            self.used.notified().await;
            tokio::time::sleep(RESOLVE_EVERY).await;
            if crate::resolve(to).await.is_ok_and(|now| !now.contains(&address)) {
                return;
            }
        }
    }

    fn fail(&self, error: &io::Error) {
        let why = match error.kind() {
            io::ErrorKind::UnexpectedEof => "it closed the connection".into(),
            _ => error.to_string(),
        };
        let mut calls = self.calls.lock();
        calls.closed = true;
        calls.waiting.drain().for_each(|(_, caller)| drop(caller.send(Err(why.clone()))));
    }
}

impl Call {
    pub async fn reply(mut self) -> Outcome {
        loop {
            match timeout(KEEPALIVE_AFTER, &mut self.outcome).await {
                Ok(outcome) => return outcome.unwrap_or_else(|_| Err("the process is ending".into())),
                Err(_) => self.link.send_keepalive_if_quiet(),
            }
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let is_withdrawn = self.link.queue.withdraw(self.place);
        let mut calls = self.link.calls.lock();
        drop(if is_withdrawn { calls.settle(self.number) } else { calls.waiting.remove(&self.number) });
    }
}
