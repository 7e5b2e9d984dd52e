//! The transport between the processes of a grid: multiplexed remote procedure calls over TCP.
//!
//! A process has one connection to each lane of each other process that it calls. Any number of calls share it, and
//! their replies come in any order. All the frames that are waiting go out in one system call, so the busier a pair
//! of nodes is, the less each message costs.

mod frame;
mod lanes;
mod link;
mod queue;
mod server;
mod stream;

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use async_trait::async_trait;
use bytes::Bytes;
use gridvault_platform::{Endpoint, Lane, MAX_MESSAGE_BYTES, Network, Service, Unreachable};
use gridvault_tls::{Acceptor, Connector};
use parking_lot::{Mutex, RwLock};
use tokio::{net::TcpListener, sync::oneshot};

use self::{
    lanes::{LANES, Lanes},
    link::{Call, Link},
};

#[derive(Default)]
pub struct TcpNetwork {
    connector: Connector,
    acceptor: Acceptor,
    links: Mutex<HashMap<Endpoint, [Weak<Link>; LANES.len()]>>,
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

    fn start_call(&self, to: &str, lane: Lane, request: Bytes) -> Call {
        let mut links = self.links.lock();
        let link = links.get(to).and_then(|lanes| lanes[lanes::number(lane)].upgrade());
        if let Some(call) = link.and_then(|link| link.call(&request)) {
            return call;
        }
        let (link, call) = Link::open(to.into(), self.connector.clone(), lane, request);
        links.entry(to.into()).or_default()[lanes::number(lane)] = link;
        call
    }
}

#[async_trait]
impl Network for TcpNetwork {
    async fn call(&self, to: &str, lane: Lane, request: Bytes) -> Result<Bytes, Unreachable> {
        let _count = Count(usize::from(request.get(1).copied().unwrap_or(0)), request.len(), std::time::Instant::now());
        let outcome = if request.len() > MAX_MESSAGE_BYTES {
            Err(format!("a request of {} bytes is too long to send", request.len()))
        } else if let Some(lanes) = self.served_here(to) {
            let (done, reply) = oneshot::channel();
            lanes.dispatch(lane, request, |reply| drop(done.send(reply))).await;
            reply.await.map_err(|_| "the process is ending".into())
        } else {
            self.start_call(to, lane, request).reply().await
        };
        outcome.map_err(|why| Unreachable { to: to.into(), why })
    }
}

// TEMPORARY
struct Count(usize, usize, std::time::Instant);
static COUNTS: Mutex<[[u64; 3]; 256]> = Mutex::new([[0; 3]; 256]);
impl Drop for Count {
    fn drop(&mut self) {
        static ONCE: std::sync::Once = std::sync::Once::new();
        ONCE.call_once(|| drop(std::thread::spawn(|| loop {
            std::thread::sleep(std::time::Duration::from_secs(1));
            let c = std::mem::replace(&mut *COUNTS.lock(), [[0; 3]; 256]);
            let v: Vec<_> = c.iter().enumerate().filter(|it| it.1[0] > 0).map(|(k, c)| [k as u64, c[0], c[1], c[2]]).collect();
            if !v.is_empty() { eprintln!("{}", format!("COUNTS {} {v:?}", std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64())); }
        })));
        let c = &mut COUNTS.lock()[self.0];
        c[0] += 1; c[1] += self.1 as u64; c[2] += self.2.elapsed().as_micros() as u64;
    }
}
