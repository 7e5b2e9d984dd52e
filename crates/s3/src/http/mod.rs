//! The HTTP server: connections, timeouts, and the checks that come before a request is authenticated.

mod allowed;
mod connections;
mod document;
mod hosts;
mod incoming;
mod request_id;
mod screen;
mod signature;
mod verified;
mod xml_reply;

use std::{convert::Infallible, panic::AssertUnwindSafe, sync::Arc, time::Duration};

use futures::FutureExt;
use gridvault_tls::{Acceptor, HandshakeLimiter};
use hyper::{
    Request, Response, StatusCode,
    body::Incoming,
    header::{CONNECTION, HeaderValue},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use s3s::{Body, s3_error, service::S3Service};
use tokio::{
    net::{TcpListener, TcpStream},
    time::{Instant, sleep},
};
use tracing::Instrument;

use self::{connections::Connections, request_id::RequestId};
pub use self::{
    connections::Permit,
    document::check_document,
    hosts::Hosts,
    incoming::{Backlog, STALLED, Shared as SharedBody, has_no_length},
    screen::{Head, check_head, signed_hash},
    verified::{Relay, Verified, as_sent},
};
use crate::{
    memory::RequestMemory,
    vigil::{Link, Vigil},
};

/// How long a request's head may take to arrive, and so also how long an idle connection is kept.
const HEAD_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a client may go without taking any of a reply. The kernel times that: on a slow link, a full socket may take
/// far longer to have room for the next write.
#[cfg(target_os = "linux")]
const WRITE_TIMEOUT: Duration = Duration::from_secs(120);
/// The longest head, and the most that is read from a socket at once.
const BUFFER_BYTES: usize = 128 << 10;
/// The most of a reply that waits in TLS, and again in the socket. Otherwise those would take megabytes that nobody
/// reads, and that count against no token.
const UNSENT_BYTES: usize = 128 << 10;

/// See [`Vigil::sent`] and [`Link::sent`].
#[derive(Clone)]
pub struct Sent(pub Instant);

pub async fn serve(
    listener: TcpListener,
    tls: Acceptor,
    service: S3Service,
    vigil: Arc<Vigil>,
    memory_bytes: u64,
) -> Infallible {
    let (handshake_limiter, connections) = (HandshakeLimiter::default(), Connections::new(memory_bytes));
    loop {
        let (socket, from) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let (handshake, permit) = (handshake_limiter.enter(from.ip()), connections.permit());
        let (tls, service, vigil) = (tls.clone(), service.clone(), vigil.clone());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = open(socket, tls, service, &vigil, permit.clone()) => {}
                Err(error) = handshake.authenticate(permit.until_taken().map(Ok)) => tracing::debug!(%error, %from, "closing"),
                () = permit.until_revoked() => tracing::debug!(%from, "closing: the token has been revoked"),
            }
        });
    }
}

async fn open(socket: TcpStream, tls: Acceptor, service: S3Service, vigil: &Vigil, permit: Arc<Permit>) {
    // A failure only makes the connection slower.
    let _ = socket.set_nodelay(true);
    #[cfg(target_os = "linux")]
    let Ok(()) = socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(WRITE_TIMEOUT)) else { return };
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES as u32);
    let Ok(socket) = tls.accept_with_buffer(socket, UNSENT_BYTES).await else { return };
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_TIMEOUT).max_buf_size(BUFFER_BYTES).max_headers(256);
    // Otherwise hyper may copy a reply into a buffer of its own, and let go of the memory that is reserved for it.
    http.writev(true);
    let link = Mutex::new(Link::default());
    let answer = service_fn(|request| async {
        let id = RequestId::new();
        let span = tracing::info_span!("request", id = id.as_str());
        let mut response = answer(request, &service, vigil, &link, permit.clone(), &id).instrument(span).await;
        link.lock().note_answer();
        id.stamp(&mut response);
        Ok::<_, Infallible>(response)
    });
    if let Err(error) = http.serve_connection(TokioIo::new(socket), answer).await {
        tracing::debug!(%error, "a connection has ended");
    }
}

async fn answer(
    request: Request<Incoming>,
    service: &S3Service,
    vigil: &Vigil,
    link: &Mutex<Link>,
    permit: Arc<Permit>,
    id: &RequestId,
) -> Response<Body> {
    let (mut head, body) = request.into_parts();
    let mut prepared = screen::prepare(&mut head);
    let dates = prepared.as_ref().ok().and_then(|parsed| parsed.dates(&head.headers));
    head.extensions.insert(Sent(vigil.sent(dates.as_ref()).min(link.lock().sent(dates.as_ref()))));
    if let Some(dates) = &dates {
        prepared = vigil.check(dates).await.and(prepared);
    }
    let body = incoming::Shared::new(&head.headers, body);
    let memory = RequestMemory::default();
    head.extensions.insert(memory.clone());
    head.extensions.insert(permit);
    head.extensions.insert(body.backlog());
    head.extensions.insert(body.clone());
    let response = match prepared {
        Ok(parsed) => {
            head.extensions.insert(Arc::new(parsed));
            // `s3s` verifies no request without a length. `Relay` puts such a body back.
            let shown = if has_no_length(&head.headers) { Body::empty() } else { Body::http_body(body.clone()) };
            let call = service.call(Request::from_parts(head, shown));
            match AssertUnwindSafe(call).catch_unwind().await {
                Ok(response) => response.ok().map(xml_reply::corrected),
                Err(_) => s3_error!(InternalError, "the endpoint has a bug; see its log").to_http_response().ok(),
            }
        }
        Err(refusal) => refusal.to_http_response().ok(),
    };
    let mut response = response.and_then(|response| counted(id.note_error(response), memory)).unwrap_or_else(|| {
        let mut failure = Response::new(Body::empty());
        *failure.status_mut() = StatusCode::INTERNAL_SERVER_ERROR;
        failure
    });
    if !body.finish().await {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

/// Makes a reply that is whole in memory count against its token until it has been sent.
fn counted(mut response: Response<Body>, memory: RequestMemory) -> Option<Response<Body>> {
    if let Some(reply) = response.body().bytes().filter(|reply| !reply.is_empty()) {
        match memory.keep_for(reply) {
            Ok(reply) => *response.body_mut() = reply.into(),
            Err(busy) => return busy.to_http_response().ok(),
        }
    }
    Some(response)
}
