//! The gRPC server: accepts connections, authenticates each call, and applies admission control.

use std::{
    future::poll_fn,
    io,
    pin::pin,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use gridvault_api::{Gate, Grant, Role, Serial};
use gridvault_block::Domain;
use gridvault_tls::{Acceptor, HandshakeLimiter, PendingHandshake};
use h2::{Ping, PingPong, server::SendResponse};
use http_body_util::{BodyStream, StreamBody};
use hyper::{
    HeaderMap, Request, Response,
    body::{Body as _, Frame},
    header::{AUTHORIZATION, HeaderValue},
    http::request::Parts,
};
use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Notify, OwnedSemaphorePermit},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, body::Body};
use tower::ServiceExt;

#[cfg(target_os = "linux")]
use crate::intake::LONGEST_SILENCE;
use crate::{
    CALLS_HEADER, DOMAIN_HEADER, GRID_HEADER, MAX_REQUEST_BYTES,
    admission::{Admission, Admitted, ConnectionShare, Kind, MAX_CONNECTIONS, TokenAllowance, holding},
    backlog::Backlog,
    errors::to_status,
    header_table::EmptyTable,
    intake::{Arrival, Intake},
    proto::{blocks_server::BlocksServer, operator_server::OperatorServer},
    services::Services,
    streams::{self, Frames, RequestBody, WINDOW_BYTES},
};

const ENCODING_HEADER: &str = "grpc-encoding";
const OPERATOR: &str = "/gridvault.v1.Operator/";
/// The size limit of an admin command. It is small because a reader may send one, and it may take several times its
/// length once parsed.
const MAX_COMMAND_BYTES: usize = 128 << 10;
/// Leaves room for the connections that have yet to show a token, and for those of the authority.
const MAX_SOCKETS: usize = MAX_CONNECTIONS + 4096;
const MAX_STREAMS: u32 = 256;
/// The largest frame of a request, which is the least that HTTP/2 allows. Any connection can make the gateway hold a
/// frame that never ends, before it has shown a token.
const FRAME_BYTES: u32 = 16 << 10;
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// The most of a connection's replies that wait in TLS, where they are no longer charged to anybody.
const UNSENT_BYTES: usize = 128 << 10;
const PING_EVERY: Duration = Duration::from_secs(10);
/// The timeout of a ping, which only cleans up after clients that are idle and frozen. It is long because a ping waits
/// behind the replies. The memory of a client that is frozen in the middle of a call is freed after [`LONGEST_SILENCE`].
const PING_TIMEOUT: Duration = Duration::from_secs(600);

/// Serves clients until the future is dropped, which also closes their connections.
pub async fn serve(listener: TcpListener, gate: Arc<dyn Gate>, tls: Acceptor) -> io::Result<()> {
    let (admission, handshake_limiter) = (Admission::new(), HandshakeLimiter::default());
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            biased;
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < MAX_SOCKETS => match accepted {
                Ok((socket, client)) => {
                    let caller = Arc::new(Caller::new(gate.clone(), admission.clone()));
                    let (handshake, tls) = (handshake_limiter.enter(client.ip()), tls.clone());
                    connections.spawn(async move {
                        let outcome = tokio::select! {
                            biased;
                            outcome = handle_connection(socket, tls, caller.clone()) => outcome,
                            outcome = caller.until_rejected(handshake) => outcome,
                        };
                        if let Err(error) = outcome {
                            tracing::debug!(%client, %error, "a client's connection failed");
                        }
                    });
                }
                Err(error) => {
                    // The process is most likely out of file descriptors, which is temporary.
                    tracing::warn!(%error, "cannot accept a client");
                    sleep(Duration::from_millis(100)).await;
                }
            },
        }
    }
}

async fn handle_connection(socket: TcpStream, tls: Acceptor, caller: Arc<Caller>) -> io::Result<()> {
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(LONGEST_SILENCE))?;
    let stream = tls.accept_with_buffer(caller.intake.counting(socket), UNSENT_BYTES).await?;
    let ((reader, writer), backlog) = (tokio::io::split(stream), Backlog::default());
    let mut connection = h2::server::Builder::new()
        .max_frame_size(FRAME_BYTES)
        .max_header_list_size(MAX_HEADER_BYTES)
        .header_table_size(0)
        .max_concurrent_streams(MAX_STREAMS)
        // A client may abandon all its calls at once without being taken for an attacker.
        .max_pending_accept_reset_streams(MAX_STREAMS as usize)
        .initial_window_size(WINDOW_BYTES as u32)
        // With less, requests that wait for admission could use up the window that the admitted ones need.
        .initial_connection_window_size(2 * MAX_STREAMS * WINDOW_BYTES as u32)
        .handshake(tokio::io::join(EmptyTable::new(reader, backlog.clone()), writer))
        .await
        .map_err(io::Error::other)?;
    let mut frozen = pin!(until_frozen(connection.ping_pong(), &caller.intake));
    let mut unread = pin!(caller.has_too_many_errors.notified());
    loop {
        let accepted = tokio::select! {
            biased;
            () = &mut frozen => return Err(io::Error::other("it has not answered a ping")),
            () = &mut unread => return Err(io::Error::other("its token has left too many errors unread")),
            accepted = connection.accept() => accepted.transpose().map_err(io::Error::other)?,
            () = backlog.next_turn() => continue,
        };
        let Some((request, respond)) = accepted else { return Ok(()) };
        let (head, body) = request.into_parts();
        match caller.screen(head) {
            Ok(call) => drop(tokio::spawn(caller.clone().serve_call(call, Frames::new(body, &backlog), respond))),
            Err(status) => caller.send_error(None, respond, status.into_http()),
        }
    }
}

/// Pings a connection whenever it is silent, and returns if it does not answer.
async fn until_frozen(mut pings: Option<PingPong>, intake: &Intake) {
    loop {
        let before = intake.bytes();
        sleep(PING_EVERY).await;
        if let Some(pings) = pings.as_mut().filter(|_| intake.bytes() == before)
            && timeout(PING_TIMEOUT, pings.ping(Ping::opaque())).await.is_err()
        {
            return;
        }
    }
}

/// What happens to a call's work when its client hangs up.
#[derive(Clone, Copy, PartialEq)]
enum OnHangUp {
    /// The call is dropped. It only waits, or keeps a charge of its own behind the API.
    Cancel,
    /// The call keeps its memory until it ends, since other nodes or threads go on working for it.
    Finish,
}

/// How a method is admitted, unless the grant's role forbids it. The gateway checks the rest of the caller's rights.
fn classify(method: &str, grant: &Grant) -> Result<(Option<Kind>, OnHangUp), Status> {
    use OnHangUp::{Cancel, Finish};
    let (read, store) = (|| grant.require(Role::Read, "read backups"), || grant.require(Role::Append, "store backups"));
    let (allowed, kind, on_hang_up) = match method {
        // The heartbeat bypasses admission control, so that an overloaded gateway does not look dead.
        "Blocks/Pulse" => return Ok((None, Cancel)),
        "Blocks/Hello" => (Ok(()), Kind::Other, Cancel),
        "Blocks/Admit" => (store(), Kind::Admit, Cancel),
        "Blocks/Write" => (store(), Kind::Write, Cancel),
        "Blocks/Commit" => (store(), Kind::Write, Finish),
        "Blocks/Query" | "Blocks/Renew" | "Blocks/Derive" => (store(), Kind::Other, Finish),
        "Blocks/Ticket" => (store(), Kind::Other, Finish),
        "Blocks/VoidTickets" => (grant.require(Role::Write, "void tickets"), Kind::List, Finish),
        "Blocks/Postpone" => (store(), Kind::Other, Cancel),
        // A reader gets as far as the gateway, since only that can put its refused deletion into the audit log.
        "Blocks/WriteRoot" => (grant.require(Role::Read, "store or delete backups"), Kind::Other, Finish),
        "Blocks/AdmitRead" | "Blocks/ReadsAreMoving" => (read(), Kind::Admit, Cancel),
        "Blocks/Read" => (read(), Kind::Read, Finish),
        "Blocks/LookUp" | "Blocks/Time" | "Blocks/Bases" | "Blocks/Check" => (read(), Kind::Other, Finish),
        "Blocks/List" => (read(), Kind::List, Finish),
        "Operator/Status" | "Operator/View" => (grant.may_watch(), Kind::List, Finish),
        // A reader may list the domains.
        "Operator/Execute" => (grant.require(Role::Read, "administer the grid"), Kind::List, Finish),
        _ => return Err(Status::unimplemented("")),
    };
    allowed.map(|()| (Some(kind), on_hang_up)).map_err(to_status)
}

/// A call that its token may make.
struct Call {
    bearer: Arc<Bearer>,
    /// A copy of the little that is needed of the headers.
    head: Request<()>,
    kind: Option<Kind>,
    on_hang_up: OnHangUp,
    _counted: OwnedSemaphorePermit,
}

/// The server's state for one connection.
struct Caller {
    gate: Arc<dyn Gate>,
    admission: Arc<Admission>,
    share: ConnectionShare,
    intake: Intake,
    /// The first valid token on the connection. The connection counts towards that token's limit, and is closed when
    /// the token is revoked.
    owner: OnceLock<(Serial, Arc<TokenAllowance>, [OwnedSemaphorePermit; 2])>,
    has_owner: Notify,
    has_too_many_errors: Notify,
    has_revoked_guest: Notify,
    /// A cache of the latest authentication. It is usually the owner's, but a proxy may forward the calls of many
    /// tokens.
    latest: Mutex<Option<Arc<Bearer>>>,
}

/// A caller that has presented a valid token.
struct Bearer {
    authorization: Option<HeaderValue>,
    domain: Option<Domain>,
    grant: Grant,
    services: Arc<Services>,
    allowance: Arc<TokenAllowance>,
}

impl Caller {
    fn new(gate: Arc<dyn Gate>, admission: Arc<Admission>) -> Self {
        let (share, intake, owner, has_owner, has_too_many_errors, has_revoked_guest, latest) = Default::default();
        Self { gate, admission, share, intake, owner, has_owner, has_too_many_errors, has_revoked_guest, latest }
    }

    /// Fails when the connection must be closed: it has not authenticated in time, or its token has been revoked.
    async fn until_rejected(&self, handshake: PendingHandshake) -> io::Result<()> {
        let owner = async {
            self.has_owner.notified().await;
            self.owner.get().map(|(serial, ..)| *serial).ok_or(io::ErrorKind::PermissionDenied.into())
        };
        let owner = handshake.authenticate(owner).await?;
        tokio::select! {
            biased;
            () = self.gate.revocation(owner) => {}
            () = self.has_revoked_guest.notified() => {}
        }
        Err(io::Error::other("its token has been revoked"))
    }

    /// Until the result is dropped, a revocation of this token closes the connection too, although another owns it. Or
    /// a revoked token could keep its memory for ever, with calls that trickle in or replies that it does not take.
    fn watch_if_guest(self: &Arc<Self>, serial: Serial) -> Option<Arc<AbortOnDropHandle<()>>> {
        self.owner.get().filter(|(owner, ..)| *owner != serial)?;
        let (caller, revocation) = (self.clone(), self.gate.revocation(serial));
        let watch = revocation.map(move |()| caller.has_revoked_guest.notify_one());
        Some(AbortOnDropHandle::new(tokio::spawn(watch)).into())
    }

    fn bearer(&self, headers: &HeaderMap) -> Result<Arc<Bearer>, Status> {
        let (authorization, domain) = (headers.get(AUTHORIZATION), chosen_domain(headers)?);
        let mut latest = self.latest.lock();
        if let Some(bearer) =
            latest.as_ref().filter(|it| it.authorization.as_ref() == authorization && it.domain == domain)
        {
            return Ok(bearer.clone());
        }
        // The comparison above is not constant-time. Clearing the cache keeps an attacker from timing it repeatedly.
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
        let services = Arc::new(Services(self.gate.gateway(grant.clone()), Default::default(), self.intake.clone()));
        Ok(latest
            .insert(Arc::new(Bearer { authorization: authorization.cloned(), domain, grant, services, allowance }))
            .clone())
    }

    /// Decides from a call's headers whether it may go on. Nothing is held for it yet.
    fn screen(&self, head: Parts) -> Result<Call, Status> {
        let Some(method) = head.uri.path().strip_prefix("/gridvault.v1.") else {
            return Err(Status::unimplemented("this gateway serves only version 1 of the API, gridvault.v1"));
        };
        let bearer = self.bearer(&head.headers)?;
        let (kind, on_hang_up) = classify(method, &bearer.grant)?;
        let mut copy = Request::post(head.uri.path()).extension(self.intake.clone());
        if let Some(encoding) = head.headers.get(ENCODING_HEADER) {
            copy = copy.header(ENCODING_HEADER, &encoding.as_bytes()[..encoding.len().min(32)]);
        }
        let head = copy.body(()).map_err(|error| Status::invalid_argument(error.to_string()))?;
        Ok(Call { _counted: bearer.allowance.call()?, bearer, head, kind, on_hang_up })
    }

    async fn serve_call(self: Arc<Self>, call: Call, body: Frames, mut respond: SendResponse<Bytes>) {
        let (arrival, admitted) = (Arrival::default(), OnceLock::<Arc<Admitted>>::new());
        let watch = self.watch_if_guest(call.bearer.grant.serial);
        let abandoned = async {
            drop(poll_fn(|context| respond.poll_reset(context)).await);
            if let Some(admitted) = admitted.get().filter(|_| call.on_hang_up == OnHangUp::Finish) {
                admitted.note_hang_up();
                std::future::pending().await
            }
        };
        let answer = tokio::select! {
            biased;
            () = abandoned => return,
            // Boxed, so that a pulse does not keep the memory of the largest handler.
            answer = Box::pin(self.answer(&call, body, &arrival, &admitted)) => answer,
            why = self.intake.until_overdue(&arrival) => Err(Status::unavailable(why)),
        };
        let reply = answer.unwrap_or_else(Status::into_http);
        // An error reply must stay headers-only, because gRPC libraries treat an empty body as a broken one.
        if reply.body().is_end_stream() {
            return self.send_error(Some(&call.bearer.allowance), respond, reply);
        }
        let admitted = admitted.into_inner();
        let hold_until_sent = move |frame: Result<Frame<_>, Status>| match (frame?.into_data(), &admitted) {
            (Ok(bytes), Some(admitted)) => admitted.hold_until_sent(holding(bytes, watch.clone())).map(Frame::data),
            (Ok(beat), None) => Ok(Frame::data(beat)),
            (Err(trailers), _) => Ok(trailers),
        };
        let reply = reply.map(|body| Body::new(StreamBody::new(BodyStream::new(body).map(hold_until_sent))));
        drop(streams::send(respond, reply).await);
    }

    /// Sets `admitted` before any work begins.
    async fn answer(
        &self,
        Call { bearer, head, kind, .. }: &Call,
        body: Frames,
        arrival: &Arrival,
        admitted: &OnceLock<Arc<Admitted>>,
    ) -> Result<Response<Body>, Status> {
        arrival.set_awaited(true);
        let (mut request, mut body) = (head.clone(), RequestBody::begin(body).await?);
        arrival.set_awaited(false);
        let Some(kind) = *kind else {
            let mut beats = bearer.route(request.map(|()| body.open(arrival.clone())), 0).await;
            beats.headers_mut().extend(self.gate.grid().map(|grid| (GRID_HEADER, grid.into())));
            return Ok(beats);
        };
        let memory = bearer.allowance.admit(&self.share, kind, &mut body).await?;
        request.extensions_mut().insert(admitted.get_or_init(|| memory.into()).clone());
        let mut reply = bearer.route(request.map(|()| body.open(arrival.clone())), MAX_REQUEST_BYTES).await;
        reply.headers_mut().insert(CALLS_HEADER, bearer.services.0.take_leader_calls().into());
        Ok(reply)
    }

    /// Sends a reply that has only headers. It is charged to the call's token, or else to the connection's, until it has
    /// been written. If the token has left too many unread, the connection is closed instead.
    fn send_error(&self, token: Option<&TokenAllowance>, mut respond: SendResponse<Bytes>, reply: Response<Body>) {
        let (mut reply, token) = (reply.map(drop), token.or(self.owner.get().map(|(_, owner, _)| &**owner)));
        let text_bytes = reply.headers().values().map(HeaderValue::len).sum();
        let Some(charge) = self.admission.charge_error(token, text_bytes) else {
            return self.has_too_many_errors.notify_one();
        };
        if let Some(code) = reply.headers_mut().get_mut(Status::GRPC_STATUS)
            && let Ok(charged) = HeaderValue::from_maybe_shared(holding(code.as_bytes().to_vec().into(), charge))
        {
            *code = charged;
            // Or header compression would remember the value, and the charge with it.
            code.set_sensitive(true);
        }
        drop(respond.send_response(reply, true));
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

#[cfg(test)]
mod tests {
    use std::pin::Pin;

    use gridvault_api::{Error, Gateway};

    use super::*;

    struct Shut;

    impl Gate for Shut {
        fn authenticate(&self, _: Option<&str>) -> gridvault_api::Result<Grant> {
            Err(Error::Denied("shut".into()))
        }

        fn revocation(&self, _: Serial) -> Pin<Box<dyn Future<Output = ()> + Send>> {
            Box::pin(std::future::pending())
        }

        fn gateway(&self, _: Grant) -> Arc<dyn Gateway> {
            unreachable!()
        }
    }

    #[test]
    fn every_method_of_the_api_is_served() {
        let mut service = "";
        for line in include_str!("../proto/gridvault.proto").lines() {
            match Vec::from_iter(line.trim().split([' ', '(']))[..] {
                ["service", name, ..] => service = name,
                ["rpc", name, ..] => {
                    assert!(classify(&format!("{service}/{name}"), &Grant::founder()).is_ok(), "{name}")
                }
                _ => {}
            }
        }
    }

    #[tokio::test]
    async fn an_error_is_charged_until_it_has_been_written() {
        let (near, far) = tokio::io::duplex(1 << 20);
        let (mut client, driver) = h2::client::handshake(far).await.unwrap();
        tokio::spawn(driver);
        let mut connection = h2::server::handshake(near).await.unwrap();
        let caller = Caller::new(Arc::new(Shut), Admission::new());
        for is_written in [true, false] {
            let mut calls = Vec::new();
            for _ in 0..20 {
                let call = client.send_request(Request::post("http://grid/").body(()).unwrap(), true).unwrap();
                calls.push((call, connection.accept().await.unwrap().unwrap().1));
            }
            for (_call, respond) in calls {
                let mut error = Status::internal("").into_http();
                error.headers_mut().insert("padding", HeaderValue::from_bytes(&vec![b'a'; 1 << 20]).unwrap());
                caller.send_error(None, respond, error);
                while is_written && caller.admission.charge_error(None, 15 << 20).is_none() {
                    drop(connection.accept().now_or_never());
                    tokio::task::yield_now().await;
                }
            }
            assert_eq!(caller.has_too_many_errors.notified().now_or_never().is_none(), is_written);
        }
    }
}
