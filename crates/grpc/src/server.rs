use std::{convert::Infallible, io, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use gridvault_api::Gateway;
use http_body_util::{BodyExt, StreamBody};
use hyper::{
    Request, Response,
    body::{Frame, Incoming},
    server::conn::http2,
    service::service_fn,
};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{sleep, timeout},
};
use tonic::{Status, body::Body};
use tower::ServiceExt;

use crate::{
    FRAME_BYTES, MAX_REQUEST_BYTES,
    admission::{Admission, Kind, Share},
    proto::{blocks_server::BlocksServer, operator_server::OperatorServer},
    services::Services,
};

const MOST_CONNECTIONS: usize = 8192;
const MOST_STREAMS: u32 = 256;
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// After which a request that is still trickling in gives up its room.
const LONGEST_CALL: Duration = Duration::from_secs(300);

/// Answers clients until it is dropped, which ends their connections too.
pub async fn serve(listener: TcpListener, gateway: Arc<dyn Gateway>) -> io::Result<()> {
    let services = Arc::new(Services(gateway));
    let admission = Admission::new();
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            biased;
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < MOST_CONNECTIONS => match accepted {
                Ok((stream, client)) => {
                    let caller = Caller { services: services.clone(), share: admission.share() };
                    connections.spawn(async move {
                        if let Err(error) = converse(stream, Arc::new(caller)).await {
                            tracing::debug!(%client, %error, "a client's connection failed");
                        }
                    });
                }
                Err(error) => {
                    // Most likely out of file descriptors, which passes.
                    tracing::warn!(%error, "cannot accept a client");
                    sleep(Duration::from_millis(100)).await;
                }
            },
        }
    }
}

async fn converse(stream: TcpStream, caller: Arc<Caller>) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let service = service_fn(move |request| {
        let caller = caller.clone();
        async move {
            let answer = timeout(LONGEST_CALL, caller.answer(request)).await;
            let answer = answer.unwrap_or_else(|_| Err(Status::unavailable("the call took too long")));
            Ok::<_, Infallible>(answer.unwrap_or_else(Status::into_http))
        }
    });
    http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .max_frame_size(FRAME_BYTES)
        .max_concurrent_streams(MOST_STREAMS)
        // A client may abandon all its calls at once without being taken for an attacker.
        .max_pending_accept_reset_streams(MOST_STREAMS as usize)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        // With less, requests that wait for admission could use up the window that the admitted ones need.
        .initial_connection_window_size(2 * MOST_STREAMS * STREAM_WINDOW_BYTES)
        .keep_alive_interval(Duration::from_secs(10))
        .keep_alive_timeout(Duration::from_secs(20))
        .serve_connection(TokioIo::new(stream), service)
        .await
        .map_err(io::Error::other)
}

/// The gateway, as one connection sees it.
struct Caller {
    services: Arc<Services>,
    share: Share,
}

impl Caller {
    async fn answer(&self, request: Request<Incoming>) -> Result<Response<Body>, Status> {
        let kind = match request.uri().path() {
            // An overloaded gateway is not a dead one.
            "/gridvault.v1.Blocks/Pulse" => return Ok(self.route(request.map(Body::new), 0).await),
            "/gridvault.v1.Blocks/Write" => Kind::Write,
            "/gridvault.v1.Blocks/Read" => Kind::Read,
            _ => Kind::Other,
        };
        let (head, body) = request.into_parts();
        let mut body = body.into_data_stream();
        let start = body.next().await.transpose().map_err(|error| Status::from_error(error.into()))?;
        let start = start.unwrap_or_default();
        let room = Arc::new(self.share.admit(kind, &start).await?);
        let body = StreamBody::new(stream::iter([Ok(start)]).chain(body).map(|data| data.map(Frame::data)));
        let reply = self.route(Request::from_parts(head, Body::new(body)), MAX_REQUEST_BYTES).await;
        Ok(reply.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(|bytes| room.cover(bytes))))))
    }

    async fn route(&self, request: Request<Body>, most_bytes: usize) -> Response<Body> {
        let services = self.services.clone();
        let Ok(reply) = if request.uri().path().starts_with("/gridvault.v1.Operator/") {
            OperatorServer::from_arc(services).max_decoding_message_size(most_bytes).oneshot(request).await
        } else {
            BlocksServer::from_arc(services).max_decoding_message_size(most_bytes).oneshot(request).await
        };
        reply
    }
}
