use std::{
    convert::Infallible,
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{StreamExt, stream};
use gridvault_api::{Gate, Grant, Serial};
use gridvault_block::Domain;
use gridvault_tls::{Acceptor, Guest, HandshakeLimiter};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use hyper::{
    HeaderMap, Request, Response,
    body::{Body as _, Frame, Incoming},
    header::{AUTHORIZATION, HeaderValue},
    server::conn::http2,
    service::service_fn,
};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Notify, OwnedSemaphorePermit},
    task::JoinSet,
    time::{sleep, timeout},
};
use tonic::{Status, body::Body};
use tower::ServiceExt;

use crate::{
    DOMAIN_HEADER, FRAME_BYTES, MAX_REQUEST_BYTES,
    admission::{Admission, Allowance, Kind, MAX_CONNECTIONS, Share, declared_bytes},
    errors::to_status,
    proto::{blocks_server::BlocksServer, operator_server::OperatorServer},
    services::Services,
};

const OPERATOR: &str = "/gridvault.v1.Operator/";
/// An order is parsed before its sender's role is checked, and may take several times its length once parsed.
const MAX_COMMAND_BYTES: usize = 128 << 10;
const MAX_STREAMS: u32 = 256;
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// After which a request that is still trickling in gives up its room.
const LONGEST_CALL: Duration = Duration::from_secs(300);

/// Answers clients until it is dropped, which ends their connections too.
pub async fn serve(listener: TcpListener, gate: Arc<dyn Gate>, tls: Acceptor) -> io::Result<()> {
    let (admission, handshake_limiter) = (Admission::new(), HandshakeLimiter::default());
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            biased;
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((socket, client)) => {
                    let caller = Arc::new(Caller::new(gate.clone(), admission.clone()));
                    let (guest, tls) = (handshake_limiter.enter(client.ip()), tls.clone());
                    connections.spawn(async move {
                        let outcome = tokio::select! {
                            biased;
                            outcome = converse(socket, tls, caller.clone()) => outcome,
                            outcome = caller.until_unwelcome(guest) => outcome,
                        };
                        if let Err(error) = outcome {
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

async fn converse(socket: TcpStream, tls: Acceptor, caller: Arc<Caller>) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let service = service_fn(move |request| {
        let caller = caller.clone();
        async move {
            let answer = timeout(LONGEST_CALL, caller.answer(request)).await;
            let answer = answer.unwrap_or_else(|_| Err(Status::unavailable("the call took too long")));
            Ok::<_, Infallible>(answer.unwrap_or_else(Status::into_http))
        }
    });
    let stream = tls.accept(socket).await?;
    http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .max_frame_size(FRAME_BYTES)
        .max_concurrent_streams(MAX_STREAMS)
        // A client may abandon all its calls at once without being taken for an attacker.
        .max_pending_accept_reset_streams(MAX_STREAMS as usize)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        // With less, requests that wait for admission could use up the window that the admitted ones need.
        .initial_connection_window_size(2 * MAX_STREAMS * STREAM_WINDOW_BYTES)
        .keep_alive_interval(Duration::from_secs(10))
        .keep_alive_timeout(Duration::from_secs(20))
        .serve_connection(TokioIo::new(stream), service)
        .await
        .map_err(io::Error::other)
}

/// The gateway, as one connection sees it.
struct Caller {
    gate: Arc<dyn Gate>,
    admission: Arc<Admission>,
    share: Share,
    /// The first token that it showed. The connection counts as that one's, and ends with it.
    owner: OnceLock<(Serial, Arc<Allowance>, OwnedSemaphorePermit)>,
    has_owner: Notify,
    /// Usually the same, but a proxy may pass on the calls of many.
    latest: Mutex<Option<Arc<Bearer>>>,
}

/// Whoever has shown a good token.
struct Bearer {
    authorization: Option<HeaderValue>,
    domain: Option<Domain>,
    services: Arc<Services>,
    allowance: Arc<Allowance>,
}

impl Caller {
    fn new(gate: Arc<dyn Gate>, admission: Arc<Admission>) -> Self {
        let (share, owner, has_owner, latest) = Default::default();
        Self { gate, admission, share, owner, has_owner, latest }
    }

    async fn until_unwelcome(&self, guest: Guest) -> io::Result<()> {
        let owner = async {
            self.has_owner.notified().await;
            self.owner.get().map(|(serial, ..)| *serial).ok_or(io::ErrorKind::PermissionDenied.into())
        };
        self.gate.revocation(guest.prove(owner).await?).await;
        Err(io::Error::other("its token has been revoked"))
    }

    fn bearer(&self, headers: &HeaderMap) -> Result<Arc<Bearer>, Status> {
        let (authorization, domain) = (headers.get(AUTHORIZATION), chosen_domain(headers)?);
        let mut latest = self.latest.lock();
        if let Some(bearer) =
            latest.as_ref().filter(|it| it.authorization.as_ref() == authorization && it.domain == domain)
        {
            return Ok(bearer.clone());
        }
        // So that the time which that comparison takes cannot be tried again and again.
        *latest = None;
        let token = authorization.and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
        let grant = self.gate.authenticate(token).map_err(to_status)?;
        let allowance = self.admission.allowance(&grant);
        if self.owner.get().is_none() {
            let owner = (grant.serial, allowance.clone(), allowance.connect()?);
            self.owner.get_or_init(|| owner);
            self.has_owner.notify_one();
        }
        let grant = domain.into_iter().try_fold(grant, Grant::within).map_err(to_status)?;
        let services = Arc::new(Services(self.gate.gateway(grant)));
        Ok(latest
            .insert(Arc::new(Bearer { authorization: authorization.cloned(), domain, services, allowance }))
            .clone())
    }

    async fn answer(&self, request: Request<Incoming>) -> Result<Response<Body>, Status> {
        if !request.uri().path().starts_with("/gridvault.v1.") {
            return Err(Status::unimplemented("this gateway serves only version 1 of the API, gridvault.v1"));
        }
        let bearer = self.bearer(request.headers())?;
        let call = bearer.allowance.call()?;
        let kind = match request.uri().path() {
            // An overloaded gateway is not a dead one.
            "/gridvault.v1.Blocks/Pulse" => {
                let beats = bearer.route(request.map(Body::new), 0).await;
                return Ok(beats.map(|beats| Body::new(beats.map_frame(move |frame| (frame, &call).0))));
            }
            "/gridvault.v1.Blocks/Write" => Kind::Write,
            "/gridvault.v1.Blocks/Read" => Kind::Read,
            "/gridvault.v1.Blocks/List" => Kind::List,
            path if path.starts_with(OPERATOR) => Kind::List,
            _ => Kind::Other,
        };
        let (mut head, body) = request.into_parts();
        let mut body = body.into_data_stream();
        let start = body.next().await.transpose().map_err(|error| Status::from_error(error.into()))?;
        let start = start.unwrap_or_default();
        let declared = declared_bytes(&start);
        let room = Arc::new(bearer.allowance.admit(&self.share, kind, declared).await?);
        head.extensions.insert(room.clone());
        // A second message would take memory that nobody has been charged for.
        let mut unread = declared;
        let body = stream::iter([Ok(start)]).chain(body).map(move |data| {
            let data = data.map_err(|error| Status::from_error(error.into()))?;
            unread = unread.checked_sub(data.len()).ok_or_else(|| Status::out_of_range("the request is too long"))?;
            Ok::<_, Status>(Frame::data(data))
        });
        let reply = bearer.route(Request::from_parts(head, Body::new(StreamBody::new(body))), MAX_REQUEST_BYTES).await;
        // An error is headers alone, and must be seen to be: gRPC's own libraries take an empty body for a broken one.
        if reply.body().is_end_stream() {
            return Ok(reply);
        }
        let cover = move |frame: Result<Frame<_>, Status>| match frame?.into_data() {
            Ok(bytes) => room.cover(bytes).map(Frame::data),
            Err(trailers) => Ok(trailers),
        };
        Ok(reply.map(|body| Body::new(StreamBody::new(BodyStream::new(body).map(cover)))))
    }
}

fn chosen_domain(headers: &HeaderMap) -> Result<Option<Domain>, Status> {
    let number = |value: &HeaderValue| value.to_str().ok()?.parse().ok().map(Domain);
    let malformed = || Status::invalid_argument(format!("{DOMAIN_HEADER} takes the number of a domain"));
    headers.get(DOMAIN_HEADER).map(|value| number(value).ok_or_else(malformed)).transpose()
}

impl Bearer {
    async fn route(&self, request: Request<Body>, most_bytes: usize) -> Response<Body> {
        let services = self.services.clone();
        let Ok(reply) = if request.uri().path().starts_with(OPERATOR) {
            OperatorServer::from_arc(services).max_decoding_message_size(MAX_COMMAND_BYTES).oneshot(request).await
        } else {
            BlocksServer::from_arc(services).max_decoding_message_size(most_bytes).oneshot(request).await
        };
        reply
    }
}
