//! The caller's end of a connection.

use std::{
    collections::HashMap,
    convert::Infallible,
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use gridvault_platform::{Endpoint, Lane};
use gridvault_tls::Connector;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWriteExt},
    sync::oneshot,
};

use super::{
    frame::{self, Frame},
    outbox::Outbox,
    stream,
};

/// A link without calls for this long is closed. In a large grid, their probes would add up.
const LONGEST_IDLE: Duration = Duration::from_secs(30);

type Outcome = Result<Bytes, String>;

/// Its outbox holds only the requests of callers who are still waiting, so it cannot outgrow what they hold anyway.
#[derive(Default)]
pub struct Link {
    outbox: Outbox,
    calls: Mutex<Calls>,
}

#[derive(Default)]
struct Calls {
    waiting: HashMap<u64, oneshot::Sender<Outcome>>,
    started: u64,
    closed: bool,
}

/// Dropping it takes its request back, unless that has been sent.
pub struct Call {
    link: Arc<Link>,
    number: u64,
    place: u64,
    outcome: oneshot::Receiver<Outcome>,
}

impl Link {
    /// Starts to connect, with a first call already waiting.
    pub fn open(to: Endpoint, tls: Connector, lane: Lane, request: Bytes) -> (Weak<Self>, Call) {
        let link = Arc::new(Self::default());
        let opened = (Arc::downgrade(&link), link.start(&mut link.calls.lock(), request));
        super::counts::count(129);
        tokio::spawn(async move {
            if let Err(error) = link.run(&to, &tls, lane).await {
                tracing::debug!(to, ?lane, %error, "a connection failed");
                super::counts::count(130);
                link.fail(&error);
            }
        });
        opened
    }

    /// `None` if the link has closed.
    pub fn call(self: &Arc<Self>, request: &Bytes) -> Option<Call> {
        let mut calls = self.calls.lock();
        (!calls.closed).then(|| self.start(&mut calls, request.clone()))
    }

    fn start(self: &Arc<Self>, calls: &mut Calls, body: Bytes) -> Call {
        let (done, outcome) = oneshot::channel();
        let number = calls.started;
        calls.started += 1;
        calls.waiting.insert(number, done);
        Call { link: self.clone(), number, place: self.outbox.push(Frame { call: number, body }), outcome }
    }

    async fn run(&self, to: &str, tls: &Connector, lane: Lane) -> io::Result<()> {
        let (reader, mut writer) = stream::connect(to, tls).await?;
        writer.write_all(&frame::greeting(lane)).await?;
        tokio::select! {
            Err(error) = self.outbox.send(writer) => Err(error),
            Err(error) = self.receive(reader) => Err(error),
            () = self.close_when_idle() => Ok(()),
        }
    }

    async fn receive(&self, mut from: impl AsyncRead + Unpin) -> io::Result<Infallible> {
        loop {
            let Frame { call, body } = Frame::read(&mut from).await?;
            let caller = self.calls.lock().waiting.remove(&call);
            if let Some(caller) = caller {
                drop(caller.send(Ok(body)));
            }
        }
    }

    async fn close_when_idle(&self) {
        loop {
            let started = self.calls.lock().started;
            tokio::time::sleep(LONGEST_IDLE).await;
            let mut calls = self.calls.lock();
            if calls.started == started && calls.waiting.is_empty() {
                calls.closed = true;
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
        (&mut self.outcome).await.unwrap_or_else(|_| Err("the process is ending".into()))
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.link.outbox.withdraw(self.place);
        self.link.calls.lock().waiting.remove(&self.number);
    }
}
