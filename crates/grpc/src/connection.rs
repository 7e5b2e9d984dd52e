use std::{
    sync::Arc,
    task::{Context, Poll},
};

use futures::future::BoxFuture;
use gridvault_api::{Error, Result};
use gridvault_block::Domain;
use hyper::{
    Request, Response, Uri,
    body::Incoming,
    client::conn::http2::{Builder, SendRequest},
    header::{AUTHORIZATION, HeaderValue},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio_util::task::AbortOnDropHandle;
use tonic::body::Body;

use crate::{
    DOMAIN_HEADER, FRAME_BYTES, Pass, Traffic,
    errors::{from_status, unreachable},
    proto::{PulseRequest, blocks_client::BlocksClient},
    socket::Socket,
};

/// Room for a whole reply, so that a caller who is slow to take it does not keep the gateway's memory in use.
const STREAM_WINDOW_BYTES: u32 = 16 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

/// One HTTP/2 connection to a gateway, with its pulse. It closes when the last clone is dropped.
#[derive(Clone)]
pub struct Connection {
    sender: SendRequest<Body>,
    authorization: Option<HeaderValue>,
    domain: Option<Domain>,
    pulse: Option<Arc<AbortOnDropHandle<()>>>,
}

impl Connection {
    pub async fn open(endpoint: &str, origin: Uri, pass: &Pass, traffic: Arc<Traffic>) -> Result<Self> {
        let connect = async { pass.tls.connect(Socket::connect(endpoint, traffic).await?).await };
        let socket = connect.await.map_err(|error| unreachable(endpoint, error))?;
        let (sender, driver) = Builder::new(TokioExecutor::new())
            .max_frame_size(FRAME_BYTES)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            // An error's message is a header, and may quote a long key.
            .max_header_list_size(256 << 10)
            .handshake(TokioIo::new(socket))
            .await
            .map_err(|error| unreachable(endpoint, error))?;
        tokio::spawn(driver);

        // The pulse is awaited before any other call is made, or it could be queued behind megabytes of writes.
        let bare = Self { sender, authorization: pass.authorization.clone(), domain: pass.domain, pulse: None };
        let mut client = BlocksClient::with_origin(bare.clone(), origin);
        let mut beats = client
            .pulse(PulseRequest {})
            .await
            .map_err(|status| match from_status(status, endpoint) {
                refused @ (Error::Denied(_) | Error::Unavailable(_) | Error::Overloaded) => refused,
                other => unreachable(endpoint, other),
            })?
            .into_inner();
        let pulse = tokio::spawn(async move { while let Ok(Some(_)) = beats.message().await {} });
        Ok(Self { pulse: Some(Arc::new(AbortOnDropHandle::new(pulse))), ..bare })
    }

    pub fn is_closed(&self) -> bool {
        self.sender.is_closed() || self.pulse.as_ref().is_some_and(|pulse| pulse.is_finished())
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
        request.headers_mut().extend(self.authorization.clone().map(|token| (AUTHORIZATION, token)));
        request.headers_mut().extend(self.domain.map(|domain| (DOMAIN_HEADER, domain.0.into())));
        Box::pin(self.sender.send_request(request))
    }
}
