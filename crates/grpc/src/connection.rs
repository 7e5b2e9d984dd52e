//! A client's HTTP/2 connection to a gateway.

use std::{
    net::SocketAddr,
    sync::{Arc, atomic::AtomicU64},
    task::{Context, Poll},
    time::Duration,
};

use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use gridvault_api::{Error, Result};
use gridvault_block::Domain;
use hyper::{
    Request, Response, Uri,
    body::Incoming,
    client::conn::http2::{Builder, SendRequest},
    header::{AUTHORIZATION, HeaderValue},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use tonic::body::Body;

use crate::{
    CALLS_HEADER, ClientCredentials, DOMAIN_HEADER, GRID_HEADER, Traffic,
    bulk::InPieces,
    congestion::Congestion,
    cork::Corked,
    errors::{describe, from_status, unreachable},
    proto::{PulseRequest, blocks_client::BlocksClient},
    socket::Socket,
};

/// The largest frame of a reply. HTTP/2's default of 16 KiB would cost a system call for every quarter of a block.
const FRAME_BYTES: u32 = 512 << 10;
/// The flow-control window fits a whole reply, so that a slow caller does not keep the gateway's memory in use.
const STREAM_WINDOW_BYTES: u32 = 16 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;
/// How much of each write is encoded before the socket has room for it.
const SEND_BUFFER_BYTES: usize = 256 << 10;
/// How long to try one address of a host name before also trying the next.
const HEAD_START: Duration = Duration::from_millis(250);

/// One HTTP/2 connection to a gateway, with its heartbeat (the `Pulse` call). It closes when the last clone is dropped.
#[derive(Clone)]
pub struct Connection {
    sender: SendRequest<Body>,
    authorization: Option<HeaderValue>,
    domain: Option<Domain>,
    traffic: Arc<Traffic>,
    pulse: Option<Arc<AbortOnDropHandle<()>>>,
}

impl Connection {
    /// A host name may resolve to many nodes, some of them dead or frozen. The first that answers is used.
    pub async fn open(
        endpoint: &str,
        origin: Uri,
        credentials: &ClientCredentials,
        traffic: Arc<Traffic>,
        congested_bytes: &Arc<AtomicU64>,
    ) -> Result<Self> {
        let addresses = Socket::resolve(endpoint).await.map_err(|error| unreachable(endpoint, error))?;
        let congestion = || Arc::new(Congestion::new(traffic.clone(), congested_bytes.clone()));
        let open = |address| Self::open_at(address, endpoint, origin.clone(), credentials, congestion());
        first_to_answer(addresses.into_iter().map(open).collect())
            .await
            .unwrap_or_else(|| Err(unreachable(endpoint, "the name has no address")))
    }

    async fn open_at(
        address: SocketAddr,
        endpoint: &str,
        origin: Uri,
        credentials: &ClientCredentials,
        congestion: Arc<Congestion>,
    ) -> Result<Self> {
        let socket = Socket::connect(address, congestion.clone(), credentials.limit.as_ref());
        let connect = async { credentials.tls.connect(socket.await?).await };
        let socket = connect.await.map_err(|error| unreachable(endpoint, describe(&error)))?;
        let (sender, driver) = Builder::new(TokioExecutor::new())
            .max_frame_size(FRAME_BYTES)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_send_buf_size(SEND_BUFFER_BYTES)
            // An error's message is a header, and may quote a long key.
            .max_header_list_size(256 << 10)
            .handshake(TokioIo::new(Corked::new(socket)))
            .await
            .map_err(|error| unreachable(endpoint, error))?;
        tokio::spawn(driver);

        // The heartbeat is started before any other call, or it could be queued behind megabytes of writes.
        let bare = Self {
            sender,
            authorization: credentials.authorization.clone(),
            domain: credentials.domain,
            traffic: congestion.traffic.clone(),
            pulse: None,
        };
        let mut client = BlocksClient::with_origin(bare.clone(), origin);
        let reply = client.pulse(PulseRequest {}).await.map_err(|status| match from_status(status, endpoint) {
            refused @ (Error::Denied(_) | Error::Unavailable(_) | Error::Overloaded) => refused,
            other => unreachable(endpoint, other),
        })?;
        let grid = reply.metadata().get(GRID_HEADER.as_str()).and_then(|grid| grid.to_str().ok()?.parse().ok());
        grid.map_or(Ok(()), |grid| credentials.keep_to(grid)).map_err(|why| unreachable(endpoint, why))?;
        let mut beats = reply.into_inner();
        congestion.traffic.note_opened();
        congestion.note_beat(0);
        let pulse = tokio::spawn(async move {
            while let Ok(Some(beat)) = beats.message().await {
                congestion.note_beat(beat.received_bytes);
            }
        });
        Ok(Self { pulse: Some(Arc::new(AbortOnDropHandle::new(pulse))), ..bare })
    }

    pub fn is_closed(&self) -> bool {
        self.sender.is_closed() || self.pulse.as_ref().is_some_and(|pulse| pulse.is_finished())
    }
}

/// Happy Eyeballs (RFC 8305): starts each attempt when the previous one has failed or had its head start. Returns the
/// first answer, even if that is a refusal, or else the last failure. `None` if there are no attempts.
async fn first_to_answer<T>(attempts: Vec<impl Future<Output = Result<T>>>) -> Option<Result<T>> {
    let (mut waiting, mut running, mut failure) = (attempts.into_iter().peekable(), FuturesUnordered::new(), None);
    loop {
        running.extend(waiting.next());
        let head_start = if waiting.peek().is_some() { HEAD_START } else { Duration::MAX };
        match timeout(head_start, running.next()).await {
            Ok(Some(Err(error @ Error::Unavailable(_)))) => failure = Some(Err(error)),
            Ok(outcome) => return outcome.or(failure),
            Err(_) => {}
        }
    }
}

impl tower::Service<Request<Body>> for Connection {
    type Response = Response<Incoming>;
    type Error = hyper::Error;
    type Future = BoxFuture<'static, hyper::Result<Self::Response>>;

    /// Always ready: a call on a closed connection fails by itself, and says why.
    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<hyper::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, mut request: Request<Body>) -> Self::Future {
        if let Some(write) = request.extensions_mut().remove::<InPieces>() {
            *request.body_mut() = write.into_body();
        }
        request.headers_mut().extend(self.authorization.clone().map(|token| (AUTHORIZATION, token)));
        request.headers_mut().extend(self.domain.map(|domain| (DOMAIN_HEADER, domain.0.into())));
        let (reply, traffic) = (self.sender.send_request(request), self.traffic.clone());
        Box::pin(async move {
            let reply = reply.await?;
            let calls = reply.headers().get(CALLS_HEADER).and_then(|calls| calls.to_str().ok()?.parse().ok());
            traffic.add_leader_calls(calls.unwrap_or(0));
            Ok(reply)
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn frozen() -> BoxFuture<'static, Result<u8>> {
        std::future::pending().boxed()
    }

    fn ends(outcome: Result<u8>) -> BoxFuture<'static, Result<u8>> {
        std::future::ready(outcome).boxed()
    }

    #[tokio::test]
    async fn dead_and_frozen_addresses_of_a_name_do_not_hide_a_live_one() {
        let (dead, denied) = (Error::Unavailable("dead".into()), Error::Denied("revoked".into()));
        let race = async |attempts| timeout(Duration::from_secs(60), first_to_answer(attempts)).await.unwrap();
        assert_eq!(race(vec![frozen(), ends(Err(dead.clone())), frozen(), ends(Ok(4))]).await, Some(Ok(4)));
        assert_eq!(race(vec![frozen(), ends(Err(denied.clone()))]).await, Some(Err(denied)));
        assert_eq!(race(vec![ends(Err(dead.clone())), ends(Err(dead.clone()))]).await, Some(Err(dead)));
        assert_eq!(race(Vec::new()).await, None);
    }
}
