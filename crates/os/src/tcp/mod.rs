//! The transport between the processes of a grid: multiplexed remote procedure calls over TCP.
//!
//! A process has at most one connection to each lane of each other process that it calls. Any number of calls share it,
//! and their replies come in any order. All the frames that are waiting go out in one system call, so the busier a pair
//! of nodes is, the less each message costs.
//!
//! A lane that has no connection takes over an idle one from another lane. In a large grid most pairs of nodes seldom
//! talk, so one connection and one TLS handshake serve all their lanes.

mod frame;
mod lanes;
mod link;
mod queue;
mod server;
mod stream;

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use gridvault_platform::{Endpoint, Lane, MAX_MESSAGE_BYTES, Message, Network, Service, Unreachable};
use gridvault_tls::{Acceptor, Connector};
use parking_lot::{Mutex, RwLock};
use tokio::{net::TcpListener, sync::oneshot};

use self::{
    lanes::{LANES, Lanes},
    link::{Call, Link},
};

/// The link of each lane to one process.
#[derive(Default)]
struct Links([Option<Weak<Link>>; LANES.len()]);

impl Links {
    fn of(&self, lane: Lane) -> Option<Arc<Link>> {
        self.0[lanes::number(lane)].as_ref()?.upgrade()
    }

    /// A lane whose own link has failed takes no other, since that may be dead too without having noticed. The control
    /// lane keeps its link, so that failure detection does not depend on new connections.
    fn own_or_idle(&mut self, lane: Lane) -> Option<Arc<Link>> {
        let gives_way = |other: &Lane| {
            *other != Lane::Control && self.of(*other).is_some_and(|link| link.change_lane_if_idle(lane))
        };
        if self.0[lanes::number(lane)].is_none()
            && let Some(other) = LANES.into_iter().find(gives_way)
        {
            self.0.swap(lanes::number(lane), lanes::number(other));
        }
        self.of(lane)
    }
}

#[derive(Default)]
pub struct TcpNetwork {
    connector: Connector,
    acceptor: Acceptor,
    links: Mutex<HashMap<Endpoint, Links>>,
    /// This process's own endpoint and service, so that its calls to itself can skip the socket.
    own: RwLock<Option<(Endpoint, Weak<Lanes>)>>,
}

impl TcpNetwork {
    /// Without TLS.
    pub fn new() -> Arc<Self> {
        Arc::default()
    }

    pub fn with_tls(connector: Connector, acceptor: Acceptor) -> Arc<Self> {
        Arc::new(Self { connector, acceptor, ..Self::default() })
    }

    /// Serves calls with `service` until the future is dropped. This process's own calls to `endpoint` skip the socket.
    pub async fn serve(&self, listener: TcpListener, endpoint: Endpoint, service: Arc<dyn Service>) {
        let lanes = Arc::new(Lanes::new(service));
        *self.own.write() = Some((endpoint, Arc::downgrade(&lanes)));
        server::accept(listener, self.acceptor.clone(), lanes).await;
    }

    fn served_here(&self, to: &str) -> Option<Arc<Lanes>> {
        self.own.read().as_ref().filter(|(endpoint, _)| endpoint == to)?.1.upgrade()
    }

    fn start_call(&self, to: &str, lane: Lane, mut request: Message) -> Call {
        let mut links = self.links.lock();
        if let Some(link) = links.get_mut(to).and_then(|links| links.own_or_idle(lane)) {
            match link.call(request) {
                Ok(call) => return call,
                Err(unsent) => request = unsent,
            }
        }
        let (link, call) = Link::open(to.into(), self.connector.clone(), lane, request);
        links.entry(to.into()).or_default().0[lanes::number(lane)] = Some(link);
        call
    }
}

#[async_trait]
impl Network for TcpNetwork {
    async fn call(&self, to: &str, lane: Lane, request: Message) -> Result<Bytes, Unreachable> {
        let outcome = if request.length() > MAX_MESSAGE_BYTES {
            Err(format!("a request of {} bytes is too long to send", request.length()))
        } else if let Some(lanes) = self.served_here(to) {
            let (done, reply) = oneshot::channel();
            lanes.dispatch(lane, request.joined(), |reply| drop(done.send(reply))).await;
            reply.await.map(Message::joined).map_err(|_| "the process is ending".into())
        } else {
            self.start_call(to, lane, request).reply().await
        };
        outcome.map_err(|why| Unreachable { to: to.into(), why })
    }

    fn reply_in_transit(&self, to: &str, lane: Lane) -> Option<Duration> {
        self.links.lock().get(to)?.of(lane)?.reply_in_transit()
    }
}
