use std::{
    io,
    sync::Arc,
    task::{Context, Poll},
};

use futures::future::BoxFuture;
use hyper::{
    Request, Response, Uri,
    body::Incoming,
    client::conn::http2::{Builder, SendRequest},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio_util::task::AbortOnDropHandle;
use tonic::body::Body;

use crate::{
    FRAME_BYTES, Traffic,
    errors::root_cause,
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
    pulse: Option<Arc<AbortOnDropHandle<()>>>,
}

impl Connection {
    pub async fn open(endpoint: &str, origin: Uri, traffic: Arc<Traffic>) -> io::Result<Self> {
        let socket = Socket::connect(endpoint, traffic).await?;
        let (sender, driver) = Builder::new(TokioExecutor::new())
            .max_frame_size(FRAME_BYTES)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            // An error's message is a header, and may quote a long key.
            .max_header_list_size(256 << 10)
            .handshake(TokioIo::new(socket))
            .await
            .map_err(io::Error::other)?;
        tokio::spawn(driver);

        // The pulse is awaited before any other call is made, or it could be queued behind megabytes of writes.
        let mut client = BlocksClient::with_origin(Self { sender: sender.clone(), pulse: None }, origin);
        let mut beats =
            client.pulse(PulseRequest {}).await.map_err(|status| io::Error::other(root_cause(&status)))?.into_inner();
        let pulse = tokio::spawn(async move { while let Ok(Some(_)) = beats.message().await {} });
        Ok(Self { sender, pulse: Some(Arc::new(AbortOnDropHandle::new(pulse))) })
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

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        Box::pin(self.sender.send_request(request))
    }
}
